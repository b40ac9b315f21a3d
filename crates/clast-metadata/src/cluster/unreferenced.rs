//! The reversible marks on ranges to which nothing seems to refer, and their release (I10).

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_planner::{NodeId, RangeSet, VolumeEpoch, VolumeId, WriteEpoch};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::nodes::load_node;
use super::volume_store::{interrupt_volume, load_volume, modify_volume};
use super::volumes::ReleaseRanges;
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Command;

/// Sets or clears the `unreferenced` mark of `ranges`.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetUnreferencedMarks {
    pub volume: VolumeId,
    /// The volume's current write epoch in the entry by which the offsets were chosen.
    pub write_epoch: WriteEpoch,
    pub ranges: RangeSet,
    pub is_marked: bool,
}

impl Command for SetUnreferencedMarks {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::UNREFERENCED_MARKS
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        modify_volume(transaction, self.volume, |volume| {
            if self.write_epoch != volume.current_write_epoch() {
                return Err(Rejection::Conflict.into());
            }
            if self.is_marked {
                volume.mark_unreferenced(&self.ranges);
            } else if !volume.unreferenced.intersection(&self.ranges).is_empty() {
                volume.unreferenced = volume.unreferenced.difference(&self.ranges);
                // Rejects every release and reconciliation that was planned with the mark.
                interrupt_volume(volume);
            }
            Ok(())
        })?;
        Ok(())
    }
}

/// Applies `release` if its ranges have been marked without interruption since a search of the catalog
/// found no reference. No write is acknowledged with a chunk in a marked range.
///
/// Format 2 has no marks. Its logs have this command for ranges that stayed undecodable instead.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseUndecodableRanges {
    pub release: ReleaseRanges,
    /// The epoch of the volume before the search. A repair or a cleared mark raises it.
    pub epoch: VolumeEpoch,
    /// In format 2, the revision of each holder that was unreadable before the search.
    pub node_revisions: BTreeMap<NodeId, u64>,
}

impl Command for ReleaseUndecodableRanges {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        let volume = load_volume(transaction, self.release.volume)?;
        let unmarked =
            (self.release.ranges.difference(&volume.released)).difference(&volume.unreferenced);
        let requires_marks = transaction.get_format_version() >= FormatVersion::UNREFERENCED_MARKS;
        if volume.epoch != self.epoch || (requires_marks && !unmarked.is_empty()) {
            return Err(Rejection::Conflict.into());
        }
        for (node, revision) in self.node_revisions {
            if load_node(transaction, node)?.revision != revision {
                return Err(Rejection::Conflict.into());
            }
        }
        self.release.apply(transaction, profile)
    }
}
