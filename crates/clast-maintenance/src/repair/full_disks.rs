//! Finds transfers that may have filled their disk, although their newcomer has room on another.

use std::collections::BTreeSet;
use std::time::Duration;

use clast_planner::{NodeId, Topology, Volume};
use clast_protocol::{DirectoryReport, Probe};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};

const PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns whether every transfer of `volume` has one of `failed_newcomers`, and one of those could
/// put a new file on a better disk. A transfer that is resumed keeps its file, and so its disk.
pub(super) async fn needs_other_disk(
    cluster: &ClusterHandle,
    topology: &Topology,
    volume: &Volume,
    failed_newcomers: &BTreeSet<NodeId>,
) -> bool {
    let newcomers = Vec::from_iter(volume.transfers.iter().map(|transfer| transfer.node));
    if !newcomers.iter().all(|node| failed_newcomers.contains(node)) {
        return false;
    }
    for id in newcomers {
        let Some(peer) = topology.get_node(id).map(get_peer) else {
            continue;
        };
        let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), PROBE_TIMEOUT);
        if let Ok((report, _)) = call.await
            && fits_only_some_disks(&report.directories, volume.get_stored_length())
        {
            return true;
        }
    }
    false
}

fn fits_only_some_disks(directories: &[DirectoryReport], length: u64) -> bool {
    let mut sizes = directories.iter().filter_map(|report| report.usable_bytes);
    sizes.clone().any(|size| size < length) && sizes.any(|size| size >= length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfer_starts_again_only_if_one_disk_lacks_room_and_another_has_it() {
        for (sizes, expected) in [
            ([Some(9), Some(10)], true),
            ([Some(9), Some(9)], false),
            ([Some(10), Some(10)], false),
            ([None, Some(10)], false),
        ] {
            let directories = sizes.map(|usable_bytes| DirectoryReport {
                usable_bytes,
                ..Default::default()
            });
            assert_eq!(fits_only_some_disks(&directories, 10), expected);
        }
    }
}
