//! Keeps the records beyond a volume's committed length, which a lost history may have committed.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_planner::{RangeSet, SlotIndex, Volume};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::volume_store::VolumeFence;
use crate::Rejection;
use crate::error::{Outcome, ensure_argument};
use crate::request::Command;

/// Extends a sealed volume to `length`, and marks the added range as unreferenced. Transfers are
/// dropped, because they would end at the previous length.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeepTail {
    pub fence: VolumeFence,
    pub length: u64,
    /// The parts of the added range that each slot lacks (I2). A complete slot has no entry.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub damaged: BTreeMap<SlotIndex, RangeSet>,
}

impl Command for KeepTail {
    type Response = Volume;

    fn get_required_format(&self) -> FormatVersion {
        if self.damaged.is_empty() {
            FormatVersion::KEPT_TAILS
        } else {
            FormatVersion::TAIL_DAMAGE
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |_, volume| {
            let start = volume.committed_length;
            if volume.owner.is_some() || volume.is_unreconciled() || self.length <= start {
                return Err(Rejection::Conflict.into());
            }
            volume.transfers.clear();
            volume.committed_length = self.length;
            let tail = RangeSet::from(vec![(start, self.length)]);
            volume.mark_unreferenced(&tail);
            for (index, ranges) in &self.damaged {
                ensure_argument!(
                    index.as_usize() < volume.slots.len() && ranges.difference(&tail).is_empty(),
                    "slot {index} does not exist, or its damage {ranges:?} is outside the tail"
                );
                volume.slots[index.as_usize()].damaged.extend(ranges.iter());
            }
            Ok(())
        })
    }
}
