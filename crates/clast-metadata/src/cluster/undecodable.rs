//! The release of undecodable ranges in which a search of the catalog has found no reference.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_planner::{NodeId, VolumeEpoch};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::nodes::load_node;
use super::volume_store::load_volume;
use super::volumes::ReleaseRanges;
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Command;

/// Applies `release` unless its ranges may have been complete at any time since the search. A write
/// that was in progress could then have been acknowledged with chunks in them.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseUndecodableRanges {
    pub release: ReleaseRanges,
    /// The epoch of the volume before the search. A repair raises it.
    pub epoch: VolumeEpoch,
    /// The revision of each holder that was unreadable before the search. Its return raises it.
    pub node_revisions: BTreeMap<NodeId, u64>,
}

impl Command for ReleaseUndecodableRanges {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        if load_volume(transaction, self.release.volume)?.epoch != self.epoch {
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
