//! Which buckets the FDSN services search when a request names no bucket.

use clast_codec::Profile;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::access::{store_bucket, update_bucket, was_recovered};
use super::schema::BUCKETS;
use crate::Bucket;
use crate::error::Outcome;
use crate::final_time::load_final_time;
use crate::recovery::RECOVERY_EPOCH;
use crate::request::Command;

/// Whether a bucket is served at `/fdsnws/`, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaveformMark {
    /// Served, because the bucket was created in format 1, which served every bucket.
    #[default]
    Unreviewed,
    /// Served: an administrator marked the bucket, or it is the cluster's first.
    On,
    /// Not served.
    Off,
    /// Not served: the survivor of a recovery had a mark, which the lost history may have removed.
    Suspended,
    /// Not served: a recovery created the bucket for the files that it found.
    Unknown,
}

impl WaveformMark {
    /// Returns whether the bucket is served at `/fdsnws/`.
    pub fn is_served(self) -> bool {
        matches!(self, Self::Unreviewed | Self::On)
    }

    /// Returns whether a recovery left the decision to an administrator.
    pub fn is_undecided(self) -> bool {
        matches!(self, Self::Suspended | Self::Unknown)
    }

    pub(super) fn is_unreviewed(&self) -> bool {
        *self == Self::Unreviewed
    }
}

impl Bucket {
    /// Returns whether the bucket is served at `/fdsnws/`, in the present or `as_of` a past time.
    pub fn is_served(&self, as_of: Option<Timestamp>) -> bool {
        let times = self.mark_change_times.iter();
        let later_count = times
            .filter(|&&time| as_of.is_some_and(|as_of| time > as_of))
            .count();
        !self.waveform_mark.is_undecided()
            && self.waveform_mark.is_served() == (later_count % 2 == 0)
    }
}

/// Returns the mark of a bucket that is about to be created.
pub(super) fn choose_initial_mark(view: &ReadView) -> Outcome<WaveformMark> {
    Ok(if view.get_format_version() < FormatVersion::V2 {
        WaveformMark::Unreviewed
    } else if RECOVERY_EPOCH.contains(view, ())? {
        WaveformMark::Unknown
    } else if !BUCKETS.scan_page(view, (), (), 1)?.is_empty() || was_recovered(view)? {
        // A recovery can lose empty buckets, after which an empty table does not imply a first one.
        WaveformMark::Off
    } else {
        WaveformMark::On
    })
}

/// Suspends every mark of a restored group. A history in format 1 cannot have removed one.
pub(super) fn suspend_marks(transaction: &mut Transaction) -> Outcome<()> {
    if transaction.get_format_version() < FormatVersion::V2 {
        return Ok(());
    }
    for mut bucket in BUCKETS.scan_all(transaction, ())? {
        if bucket.waveform_mark.is_served() {
            bucket.waveform_mark = WaveformMark::Suspended;
            bucket.revision += 1;
            store_bucket(transaction, &bucket)?;
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SetWaveformMark {
    pub name: String,
    pub revision: u64,
    pub is_served: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time: Option<Timestamp>,
}

impl Command for SetWaveformMark {
    type Response = WaveformMark;

    fn get_required_format(&self) -> FormatVersion {
        self.time.map_or(FormatVersion::V2, |_| FormatVersion::V17)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<WaveformMark> {
        let mark = if self.is_served {
            WaveformMark::On
        } else {
            WaveformMark::Off
        };
        let min_time =
            load_final_time(transaction)?.map(|time| Timestamp(time.0.saturating_add(1)));
        update_bucket(transaction, &self.name, self.revision, |bucket| {
            let is_change = match bucket.waveform_mark {
                // Nothing is known of its past, so the decision applies to that too.
                WaveformMark::Unknown => false,
                WaveformMark::Off => self.is_served,
                _ => !self.is_served,
            };
            if is_change && self.time.is_some() {
                let previous_time = bucket.mark_change_times.last().copied();
                bucket
                    .mark_change_times
                    .extend(self.time.max(min_time).max(previous_time));
            }
            bucket.waveform_mark = mark;
        })?;
        Ok(mark)
    }
}
