//! Keeps the records beyond a volume's committed length, which a lost history may have committed.

use clast_codec::Profile;
use clast_planner::{RangeSet, Volume};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::volume_store::VolumeFence;
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Command;

/// Extends a sealed volume to `length`, which every holder has (I2), and marks the added range as
/// unreferenced. Transfers are dropped, because they would end at the previous length.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeepTail {
    pub fence: VolumeFence,
    pub length: u64,
}

impl Command for KeepTail {
    type Response = Volume;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::KEPT_TAILS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |_, volume| {
            let start = volume.committed_length;
            if volume.owner.is_some() || volume.is_unreconciled() || self.length <= start {
                return Err(Rejection::Conflict.into());
            }
            volume.transfers.clear();
            volume.committed_length = self.length;
            volume.mark_unreferenced(&RangeSet::from(vec![(start, self.length)]));
            Ok(())
        })
    }
}
