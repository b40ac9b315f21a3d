//! Commits what a probe says about a node's disks.
//!
//! The node is untrusted. It can describe only its own directories, within fixed lengths, and take
//! only its own files out of service, which it could also do by not answering.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{
    Disk, DiskDrain, DiskDrainState, DiskId, MAX_DISK_COUNT, Node, NodeDisks, SlotFileId, Timestamp,
};
use clast_protocol::{DirectoryReport, DiskContent, NodeReport, ReloadDiskDrains};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};

const RELOAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Commits the disks of `report` if they differ from those of `node`, which was read before the
/// probe was sent.
pub async fn commit_disks(
    cluster: &ClusterHandle,
    node: &Node,
    report: &NodeReport,
) -> Result<(), MetadataError> {
    if !report.directories.is_empty() && !report.draining_disks.keys().eq(node.disks.drains.keys())
    {
        reload_drains(cluster, node).await;
    }
    let view = cluster.get_view();
    let is_own_file = |file| is_listed_file(&view, node, file);
    match plan_disks(&node.disks, report, is_own_file, Timestamp::now()) {
        Some(disks) => cluster.metadata.update_disks(node, disks).await,
        None => Ok(()),
    }
}

/// Returns whether the volume table has `file` on `node`.
pub(crate) fn is_listed_file(view: &ClusterView, node: &Node, file: SlotFileId) -> bool {
    view.get_volume(file.volume)
        .is_some_and(|volume| volume.iter_files().any(|entry| entry == (file, node.id)))
}

/// Asks `node` to read which of its disks are draining. After a failure, its next probe asks again.
pub(crate) async fn reload_drains(cluster: &ClusterHandle, node: &Node) {
    let peer = get_peer(node);
    let call = (cluster.rpc).call(&peer, &ReloadDiskDrains, Payload::empty(), RELOAD_TIMEOUT);
    if let Err(error) = call.await {
        tracing::debug!(node = node.name, %error, "a node did not reload its disk drains");
    }
}

/// Iterates over the directories of `report` that are distinct and within the limits.
pub fn iter_valid_directories(report: &NodeReport) -> impl Iterator<Item = &DirectoryReport> {
    let mut paths = BTreeSet::new();
    (report.directories.iter().take(MAX_DISK_COUNT))
        .filter(move |entry| entry.disk.has_valid_lengths() && paths.insert(&entry.disk.directory))
}

/// Returns what `report` makes of `committed`, or `None` if that is not worth a commit.
fn plan_disks(
    committed: &NodeDisks,
    report: &NodeReport,
    is_own_file: impl Fn(SlotFileId) -> bool,
    now: Timestamp,
) -> Option<NodeDisks> {
    let entries = Vec::from_iter(iter_valid_directories(report).map(|entry| entry.disk.clone()));
    // A starting node lists no directory until it has read their records.
    if entries.is_empty() {
        return None;
    }
    // Only the restart check tells a node which files it lacks.
    let mut down_slots = match report.ready {
        true => Default::default(),
        false => committed.down_slots.clone(),
    };
    for file in report.down_slots.iter().filter(|&&file| is_own_file(file)) {
        let since = committed.down_slots.get(&file.generation).copied();
        let since = since.filter(|&since| !super::liveness::is_postdated(since, now));
        down_slots.insert(file.generation, since.unwrap_or(now));
    }
    let has_disk = |id: DiskId| entries.iter().any(|disk| disk.get_id() == Some(id));
    let drains: BTreeMap<_, _> = (committed.drains.iter().filter(|&(&id, _)| has_disk(id)))
        .map(|(id, drain)| {
            (
                *id,
                plan_drain(drain, report.draining_disks.get(id), &is_own_file),
            )
        })
        .collect();
    let is_unchanged = down_slots == committed.down_slots
        && drains == committed.drains
        && (entries.iter().map(round_entry)).eq(committed.entries.iter().map(round_entry));
    (!is_unchanged).then_some(NodeDisks {
        entries,
        down_slots,
        drains,
    })
}

/// Returns what a node's entry for a draining disk, if it has one, makes of `committed`.
fn plan_drain(
    committed: &DiskDrain,
    reported: Option<&Option<DiskContent>>,
    is_own_file: impl Fn(SlotFileId) -> bool,
) -> DiskDrain {
    let mut drain = committed.clone();
    match reported {
        None => drain.state = DiskDrainState::Requested,
        // The disk is not in use, and has what it had.
        Some(None) => {}
        Some(Some(content)) => {
            drain.has_metadata_store = content.has_metadata_store;
            drain.state = match content.files.is_empty() {
                true => DiskDrainState::Empty,
                false => DiskDrainState::Confirmed,
            };
            let own_files = content.files.iter().filter(|&&file| is_own_file(file));
            let files = BTreeSet::from_iter(own_files.map(|file| file.generation));
            // A union could grow without limit.
            if !files.is_subset(&drain.files) {
                drain.files = files;
            }
        }
    }
    drain
}

/// Rounds the error count, so that a disk with many bad sectors causes few commits.
fn round_entry(disk: &Disk) -> Disk {
    let error_count = disk.error_count.checked_ilog2().map_or(0, |log| 1 << log);
    Disk {
        error_count,
        ..disk.clone()
    }
}

#[cfg(test)]
mod tests {
    use clast_planner::{Generation, MAX_DISK_TEXT_LENGTH};

    use super::*;

    const FOREIGN_GENERATION: u64 = 9;

    fn build_report(directories: &[String], down_generations: &[u64]) -> NodeReport {
        let describe_directory = |directory: &String| DirectoryReport {
            disk: Disk {
                directory: directory.clone(),
                ..Default::default()
            },
            ..Default::default()
        };
        let name_file = |&generation| SlotFileId {
            generation: Generation(generation),
            ..Default::default()
        };
        NodeReport {
            ready: true,
            directories: directories.iter().map(describe_directory).collect(),
            down_slots: down_generations.iter().map(name_file).collect(),
            ..Default::default()
        }
    }

    fn plan_at(committed: &NodeDisks, report: &NodeReport, now_ms: u64) -> Option<NodeDisks> {
        let is_own_file = |file: SlotFileId| file.generation.0 != FOREIGN_GENERATION;
        plan_disks(committed, report, is_own_file, Timestamp(now_ms))
    }

    #[test]
    fn an_own_slot_is_down_from_its_first_report_until_a_ready_node_omits_it() {
        let directories = ["/disk".to_owned()];
        let first_report = build_report(&directories, &[1, FOREIGN_GENERATION]);
        let disks = plan_at(&NodeDisks::default(), &first_report, 10).unwrap();
        assert_eq!(plan_at(&disks, &first_report, 20), None);
        let disks = plan_at(&disks, &build_report(&["/other".into()], &[1, 2]), 30).unwrap();
        let expected = [(1, 10), (2, 30)].map(|(id, time)| (Generation(id), Timestamp(time)));
        assert_eq!(disks.down_slots, expected.into());

        assert_eq!(plan_at(&disks, &build_report(&[], &[]), 40), None);
        for (ready, expected_count) in [(false, 2), (true, 0)] {
            let report = NodeReport {
                ready,
                ..build_report(&directories, &[])
            };
            let planned = plan_at(&disks, &report, 40).unwrap();
            assert_eq!(planned.down_slots.len(), expected_count);
        }
    }

    #[test]
    fn a_drain_is_committed_when_its_state_changes_or_it_gains_a_file() {
        use DiskDrainState::{Confirmed, Empty, Requested};

        let (id, mut report) = (DiskId(7), build_report(&["/disk".into()], &[]));
        report.directories[0].disk.identity = Some(clast_planner::DiskIdentity {
            id,
            mount_point: "/".into(),
        });
        let mut disks = plan_at(&NodeDisks::default(), &report, 0).unwrap();
        disks.drains.insert(id, DiskDrain::default());
        for (generations, expected) in [
            (None, None),
            (
                Some(vec![1, 2, FOREIGN_GENERATION]),
                Some((Confirmed, vec![1, 2])),
            ),
            (Some(vec![2]), None),
            (Some(vec![2, 3]), Some((Confirmed, vec![2, 3]))),
            (Some(vec![FOREIGN_GENERATION]), None),
            (Some(vec![]), Some((Empty, vec![2, 3]))),
            (None, None),
        ] {
            let content = generations.map(|generations: Vec<u64>| DiskContent {
                files: build_report(&[], &generations).down_slots,
                has_metadata_store: false,
            });
            report.draining_disks = [(id, content)].into();
            let planned = plan_at(&disks, &report, 0);
            let actual = planned.as_ref().map(|planned| {
                let drain = &planned.drains[&id];
                (
                    drain.state,
                    Vec::from_iter(drain.files.iter().map(|file| file.0)),
                )
            });
            assert_eq!(actual, expected);
            disks = planned.unwrap_or(disks);
        }
        report.draining_disks.clear();
        assert_eq!(
            plan_at(&disks, &report, 0).unwrap().drains[&id].state,
            Requested
        );

        // Only an operator starts a drain, and a replacement ends it.
        report
            .draining_disks
            .insert(DiskId(8), Some(DiskContent::default()));
        report.directories[0].disk.identity.as_mut().unwrap().id = DiskId(8);
        assert!(plan_at(&disks, &report, 0).unwrap().drains.is_empty());
    }

    #[test]
    fn a_report_cannot_grow_the_node_table_without_limit() {
        let mut directories = vec!["x".repeat(MAX_DISK_TEXT_LENGTH + 1), "0".into()];
        directories.extend((0..10_000).map(|index| index.to_string()));
        let disks = plan_at(&NodeDisks::default(), &build_report(&directories, &[]), 0);
        assert_eq!(disks.unwrap().entries.len(), MAX_DISK_COUNT - 2);
    }

    #[test]
    fn the_error_count_is_committed_when_it_doubles() {
        let (mut disks, mut commit_count) = (NodeDisks::default(), 0);
        let mut report = build_report(&["/disk".into()], &[]);
        for error_count in 1..=1024 {
            report.directories[0].disk.error_count = error_count;
            if let Some(planned) = plan_at(&disks, &report, 0) {
                (disks, commit_count) = (planned, commit_count + 1);
            }
        }
        assert_eq!((commit_count, disks.entries[0].error_count), (11, 1024));
    }
}
