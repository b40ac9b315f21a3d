//! Hashes a range of the state as it was at a log entry, so that replicas can compare it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::snapshot::scan_rows;
use super::store::PinnedRange;
use super::{ReadView, Store, StoreError};
use crate::types::{ComparisonStep, RowRange};

pub(crate) const COMPARISON_KEY: &str = "comparison";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RangeDigest {
    pub hash: u128,
    /// The smallest key after the range, or `None` if the state ends within it.
    pub end_key: Option<Bytes>,
}

impl ReadView {
    pub(crate) fn get_comparison_step(&self) -> Result<Option<ComparisonStep>, StoreError> {
        self.get_system_value(COMPARISON_KEY)
    }

    pub(crate) fn compute_digest(&self, range: &RowRange) -> Result<RangeDigest, StoreError> {
        hash_rows(scan_rows(self, &range.start_key), range.size)
    }
}

/// Hashes `rows` up to and including the one at which they reach `max_size` bytes.
pub(super) fn hash_rows(
    rows: impl Iterator<Item = fjall::Result<fjall::KvPair>>,
    max_size: u64,
) -> Result<RangeDigest, StoreError> {
    let (mut hasher, mut size, mut end_key) = (Xxh3Default::new(), 0, None);
    for row in rows {
        let (key, value) = row?;
        for bytes in [&key, &value] {
            hasher.update(&(bytes.len() as u64).to_le_bytes());
            hasher.update(bytes);
            size += bytes.len() as u64;
        }
        if size >= max_size {
            end_key = Some([&key[..], &[0]].concat().into());
            break;
        }
    }
    let hash = hasher.digest128();
    Ok(RangeDigest { hash, end_key })
}

impl Store {
    /// Keeps the current state, which ends with `step`, until it is hashed or the next step.
    pub(crate) fn pin_range(&self, step: ComparisonStep) {
        let view = self.get_view();
        self.pinned_range.send_replace(PinnedRange {
            index: view.applied_index,
            rows: step.range.map(|range| (range, view)),
        });
    }

    /// Waits for the step at log index `index`. Takes its range and state, unless a later step
    /// has replaced them. The state keeps every later memtable in memory, so it is returned only once.
    pub(crate) async fn wait_for_range(&self, index: u64) -> Option<(RowRange, ReadView)> {
        let mut receiver = self.pinned_range.subscribe();
        drop(receiver.wait_for(|pinned| pinned.index >= index).await);
        let mut rows = None;
        (self.pinned_range)
            .send_modify(|pinned| rows = pinned.rows.take_if(|_| pinned.index == index));
        rows
    }
}
