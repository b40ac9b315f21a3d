//! The number and size of the published objects of each bucket.
//!
//! Earlier formats kept no totals, so a cursor passes over the keys once. A publication updates the
//! totals only if its key is below the cursor. Both are commands, so each key is counted exactly once.

use std::collections::BTreeMap;

use bytes::Bytes;
use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::schema::{BUCKET_TOTALS, SUMMARIES, TOTALS_CURSOR};
use super::unfinished::load_unfinished_sizes;
use crate::Manifest;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::{Key, decode_leading_string};

/// Bounds the time for which one command delays the writes of its shard.
const KEYS_PER_COMMAND: usize = 2048;

/// The objects of one bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketTotals {
    /// The number of objects.
    pub object_count: u64,
    /// The sum of their sizes in bytes.
    pub size: u64,
}

impl BucketTotals {
    /// Adds `other`. Copies share their data, so no capacity bounds the sum of the sizes.
    pub fn add_totals(&mut self, other: Self) {
        self.object_count += other.object_count;
        self.size = self.size.saturating_add(other.size);
    }
}

/// Which keys the totals of a shard include.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TotalsCursor {
    /// None.
    #[default]
    Start,
    /// Those below this table key.
    Before(Bytes),
    /// All.
    End,
}

fn load_cursor(view: &ReadView) -> Outcome<TotalsCursor> {
    Ok(TOTALS_CURSOR.get(view, ())?.unwrap_or_default())
}

/// Accounts for the publication of `manifest` instead of `previous`.
pub(super) fn update_totals(
    transaction: &mut Transaction,
    previous: Option<&Manifest>,
    manifest: &Manifest,
) -> Outcome<()> {
    let bucket = &manifest.bucket;
    let is_included = match load_cursor(transaction)? {
        TotalsCursor::Start => false,
        TotalsCursor::Before(end) => (bucket, &manifest.key).to_key_bytes() < end,
        TotalsCursor::End => true,
    };
    if !is_included {
        return Ok(());
    }
    let mut totals = BUCKET_TOTALS.get(transaction, bucket)?.unwrap_or_default();
    totals.size = (totals.size).saturating_sub(previous.map_or(0, |previous| previous.size));
    totals.add_totals(BucketTotals {
        object_count: previous.is_none().into(),
        size: manifest.size,
    });
    BUCKET_TOTALS.put(transaction, bucket, &totals)
}

/// Adds the next keys to the totals if the shard's cursor is `expected`, and returns its cursor.
#[derive(Serialize, Deserialize)]
pub(crate) struct AdvanceTotals {
    pub expected: TotalsCursor,
}

impl Command for AdvanceTotals {
    type Response = TotalsCursor;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::ACCOUNTING
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<TotalsCursor> {
        let start = match load_cursor(transaction)? {
            cursor if cursor != self.expected => return Ok(cursor),
            TotalsCursor::End => return Ok(TotalsCursor::End),
            TotalsCursor::Start => Bytes::new(),
            TotalsCursor::Before(start) => start,
        };
        let mut cursor = TotalsCursor::End;
        let mut increments = BTreeMap::<String, BucketTotals>::new();
        for (index, entry) in SUMMARIES.scan_entries(transaction, &start[..])?.enumerate() {
            let (table_key, summary) = entry?;
            if index == KEYS_PER_COMMAND {
                cursor = TotalsCursor::Before(table_key.into());
                break;
            }
            let bucket = decode_leading_string(&table_key);
            increments
                .entry(bucket)
                .or_default()
                .add_totals(BucketTotals {
                    object_count: 1,
                    size: summary.size,
                });
        }
        for (bucket, mut totals) in increments {
            totals.add_totals(BUCKET_TOTALS.get(transaction, &bucket)?.unwrap_or_default());
            BUCKET_TOTALS.put(transaction, &bucket, &totals)?;
        }
        TOTALS_CURSOR.put(transaction, (), &cursor)?;
        Ok(cursor)
    }
}

/// The totals of one shard.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShardTotals {
    /// Which keys they include.
    pub cursor: TotalsCursor,
    /// By bucket name.
    pub buckets: BTreeMap<String, BucketTotals>,
    /// The bytes in open uploads and in keys that are not published yet, by bucket name.
    #[serde(default)]
    pub unfinished_sizes: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetTotals {
    /// The only bucket that the caller needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<String>,
}

impl Query for GetTotals {
    type Response = ShardTotals;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ShardTotals> {
        let bucket = self.bucket.as_deref();
        Ok(ShardTotals {
            cursor: load_cursor(view)?,
            buckets: BUCKET_TOTALS.load_by_name(view, bucket)?,
            unfinished_sizes: load_unfinished_sizes(view, bucket)?,
        })
    }
}
