//! The parts of the status and volume reports that describe repair in progress.

use clast_metadata::ClusterView;
use clast_planner::{Topology, Transfer, Volume};
use serde::{Deserialize, Serialize};

/// A volume whose last repair or drain failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StuckVolumeReport {
    /// The volume ID.
    pub id: u64,
    /// The last error.
    pub reason: String,
}

/// A replacement of a slot that has not been committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TransferReport {
    /// The index of the slot.
    pub slot: usize,
    /// The name of the future holder.
    pub node: String,
    /// The generation in the name of the staged file.
    pub generation: u64,
    /// The offset from which another gateway would resume.
    pub audited_length: u64,
}

/// Returns the number of stuck volumes, and those of them that the live gateways name.
pub fn describe_stuck_volumes(view: &ClusterView) -> (usize, Vec<StuckVolumeReport>) {
    let (mut count, mut reports) = (0, Vec::new());
    for list in view
        .live_gateways()
        .filter_map(|id| view.get_stuck_volumes(id))
    {
        count += list.count;
        reports.extend(list.reasons.iter().map(|(id, reason)| StuckVolumeReport {
            id: id.0,
            reason: reason.clone(),
        }));
    }
    reports.sort_by_key(|report| report.id);
    (count, reports)
}

pub fn describe_transfers(topology: &Topology, volume: &Volume) -> Vec<TransferReport> {
    let describe_transfer = |transfer: &Transfer| {
        Some(TransferReport {
            slot: transfer.slot.as_usize(),
            node: topology.get_node(transfer.node)?.name.clone(),
            generation: transfer.generation.0,
            audited_length: transfer.audited_length,
        })
    };
    volume
        .transfers
        .iter()
        .filter_map(describe_transfer)
        .collect()
}
