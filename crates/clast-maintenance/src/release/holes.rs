//! Asks the holders which marked ranges their files lack.
//!
//! A recovery does not audit every file, so an entry can list files for a range that its lost history released.
//! It also lists retained and salvaged files that no longer exist.

use std::collections::BTreeSet;
use std::ops::Range;

use clast_codec::RankTracker;
use clast_planner::{Node, NodeId, RangeSet, SlotFileId, SlotIndex, Topology, Volume};
use clast_protocol::{Probe, SlotError};
use clast_rpc::{CallError, Payload};
use clast_runtime::audit::{
    AUDIT_TIMEOUT, AuditError, AuditSubject, audit_batch, get_batch_length,
};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

/// The row of a file, and the marked ranges in which it may have records.
struct Source<'a> {
    row: &'a [u8],
    ranges: RangeSet,
}

/// Returns the marked ranges of `volume` that its slots, retained files and salvaged files together
/// cannot decode. A file that gives no answer, or has a read error, keeps its records (I11).
///
/// `topology` must be no older than `volume`. With `may_be_outdated`, a file that does not exist also
/// keeps its records, because a lost history may have copied them to a file that `volume` does not list.
pub(super) async fn find_audited_holes(
    cluster: &ClusterHandle,
    topology: &Topology,
    volume: &Volume,
    may_be_outdated: bool,
) -> RangeSet {
    // A full list may have dropped a salvaged file that exists.
    if volume.is_unreconciled() || volume.salvaged_files.len() >= volume.slots.len() {
        return RangeSet::default();
    }
    let marks = &volume.unreferenced;
    let get_row = |slot: SlotIndex| volume.matrix.row(slot.as_usize());
    let slot_audits = Vec::from_iter(volume.iter_slots().map(|(index, slot)| async move {
        let mut ranges = marks.difference(&slot.damaged);
        if let Some(node) = topology.get_node(slot.node).filter(|node| node.is_up()) {
            let subject = AuditSubject::for_slot(volume, index, node);
            (remove_missing_ranges(cluster, &subject, &mut ranges).await).ok();
        }
        let row = get_row(index);
        Source { row, ranges }
    }));
    let retained_files = (volume.retained_files.iter())
        .map(|file| (file.get_id(volume.id), file.node, get_row(file.slot)));
    let salvaged_files =
        (volume.salvaged_files.iter()).map(|file| (file.id, file.node, file.row.as_slice()));
    let kept_files = retained_files.chain(salvaged_files);
    let file_audits = Vec::from_iter(kept_files.map(|(id, node, row)| async move {
        let ranges = audit_kept_file(cluster, topology, volume, id, node, row).await;
        let ranges = ranges.or_else(|| may_be_outdated.then(|| marks.clone()));
        ranges.map(|ranges| Source { row, ranges })
    }));
    let mut sources = join_all(slot_audits).await;
    sources.extend(join_all(file_audits).await.into_iter().flatten());
    find_undecodable_ranges(cluster.profile.symbol_count(), marks, &sources)
}

/// Returns the marked ranges in which `slot_file` may have records, or `None` if it does not exist.
/// A retained file can have more ranges than `volume` lists for it.
async fn audit_kept_file(
    cluster: &ClusterHandle,
    topology: &Topology,
    volume: &Volume,
    slot_file: SlotFileId,
    node: NodeId,
    row: &[u8],
) -> Option<RangeSet> {
    let (node, mut ranges) = (topology.get_node(node)?, volume.unreferenced.clone());
    if !node.is_up() {
        return Some(ranges);
    }
    let subject = AuditSubject {
        slot_file,
        row,
        ..AuditSubject::for_slot(volume, slot_file.slot, node)
    };
    // A node that started without one of its disks answers `NotFound` for the superseded files there.
    let boot_id = probe_all_disks(cluster, node).await;
    let result = remove_missing_ranges(cluster, &subject, &mut ranges).await;
    let is_absent = matches!(
        result,
        Err(AuditError::Call(CallError::Remote(SlotError::NotFound)))
    ) && boot_id.is_some()
        && probe_all_disks(cluster, node).await == boot_id;
    (!is_absent).then_some(ranges)
}

/// Returns the boot ID of `node` if it is ready and all its disks are serving.
async fn probe_all_disks(cluster: &ClusterHandle, node: &Node) -> Option<u64> {
    let peer = get_peer(node);
    let call = (cluster.rpc).call(&peer, &Probe, Payload::empty(), AUDIT_TIMEOUT);
    let (report, _) = call.await.ok()?;
    let has_all_disks = !report.directories.is_empty()
        && (report.directories.iter()).all(|directory| directory.disk.state.is_serving());
    (report.ready && has_all_disks).then_some(report.boot_id)
}

/// Removes from `ranges` what the file of `subject` lacks. After an error, the rest stays in `ranges`.
async fn remove_missing_ranges(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    ranges: &mut RangeSet,
) -> Result<(), AuditError> {
    let length = get_batch_length(cluster.profile);
    for mut range in Vec::from_iter(ranges.iter()) {
        while !range.is_empty() {
            let (report, _) =
                audit_batch(cluster, subject, range.clone(), length, AUDIT_TIMEOUT).await?;
            range.start = report.end;
            if !report.has_read_errors {
                (report.damaged.into_iter()).for_each(|hole| ranges.remove(hole));
            }
        }
    }
    Ok(())
}

/// Returns the parts of `marks` in which the rows of `sources` have a rank below `symbol_count`.
fn find_undecodable_ranges(symbol_count: usize, marks: &RangeSet, sources: &[Source]) -> RangeSet {
    let ranges = sources.iter().flat_map(|source| source.ranges.iter());
    let edges = (ranges.chain(marks.iter())).flat_map(|range| [range.start, range.end]);
    let edges = BTreeSet::from_iter(edges);
    let is_undecodable = |range: &Range<u64>| {
        let mut tracker = RankTracker::new(symbol_count);
        let mut present = (sources.iter()).filter(|source| source.ranges.contains(range.start));
        !present.any(|source| tracker.insert(source.row) && tracker.rank() == symbol_count)
    };
    let segments = (edges.iter().zip(edges.iter().skip(1))).map(|(&start, &end)| start..end);
    RangeSet::from_iter(segments.filter(is_undecodable)).intersection(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_range_is_undecodable_only_where_all_sources_lack_rank() {
        let create_source = |row, start, end| Source {
            row,
            ranges: vec![(start, end)].into(),
        };
        let sources = [
            create_source(&[1, 0], 0, 30),
            create_source(&[0, 1], 0, 10),
            create_source(&[2, 0], 10, 20),
            create_source(&[1, 1], 20, 40),
        ];
        let marks = RangeSet::from(vec![(0, 40), (50, 60)]);
        assert_eq!(
            find_undecodable_ranges(2, &marks, &sources),
            vec![(10, 20), (30, 40), (50, 60)].into()
        );
    }
}
