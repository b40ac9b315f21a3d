//! The JSON documents about scrub and findings. Add fields, but do not rename them.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use clast_metadata::{ClusterView, FileName, Finding, FindingKind, ScrubScope};
use clast_planner::repair::list_active_transfers;
use clast_planner::{Membership, NodeId, Timestamp, Volume};
use clast_runtime::cluster::ClusterHandle;
use serde::{Deserialize, Serialize};

use super::VolumeLoss;
use super::scrub_schedule::{ScrubSchedule, Selection};
use crate::pacing::get_scrub_interval;

/// The progress of the scrub. Counts of slots and bytes cover each volume's latest pass.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    /// The time between two passes over a volume.
    pub interval_seconds: u64,
    /// The number of volumes.
    pub volume_count: usize,
    /// The target of the latest request for a scrub, unless it was cancelled.
    #[serde(default)]
    pub target: Option<ScrubTarget>,
    /// The number of volumes for which the latest request for a scrub still waits.
    pub pending_volume_count: usize,
    /// The number of volumes without a complete pass in the last two intervals.
    pub overdue_volume_count: usize,
    /// The bytes that passes under way have left to audit, over all slots.
    pub remaining_bytes: u64,
    /// When the least recently scrubbed volume completed a pass, if any volume has.
    pub oldest_pass_time: Option<String>,
    /// The number of slots in which the scrub found damage.
    pub damaged_slot_count: usize,
    /// The number of slots that were unavailable or gave no proof.
    pub skipped_slot_count: usize,
    /// Whether the latest request selects slots with records, and all of them were skipped.
    #[serde(default)]
    pub is_target_skipped: bool,
    /// The number of slots that have a damaged range now, outside the undecodable ones.
    pub unrepaired_slot_count: usize,
    /// The number of volumes with a range that the usable slots cannot decode now.
    #[serde(default)]
    pub undecodable_volume_count: usize,
    /// The number of those volumes whose whole loss is acknowledged.
    #[serde(default)]
    pub acknowledged_volume_count: usize,
    /// The number of slots that are being repaired or moved now.
    pub active_transfer_count: usize,
    /// The sum of the checkpoints of all transfers.
    #[serde(default)]
    pub checkpointed_bytes: u64,
}

/// The quarantined nodes and each node's latest findings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FindingsReport {
    /// The member nodes in quarantine.
    pub quarantined_nodes: Vec<QuarantineReport>,
    /// The pairs of nodes that chains avoid.
    pub bad_edges: Vec<[String; 2]>,
    /// The findings, oldest first.
    pub findings: Vec<FindingReport>,
}

/// One quarantined node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuarantineReport {
    /// The node's name.
    pub node: String,
    /// The decisive finding, or `None` if an operator imposed the quarantine.
    pub cause: Option<FindingReport>,
}

/// One observation of damaged or forged data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindingReport {
    /// The time in RFC 3339 format.
    pub time: String,
    /// What was observed.
    pub kind: FindingKind,
    /// The name of the slot's holder.
    pub node: String,
    /// The name of the receiver, if the finding is about an edge.
    pub peer: Option<String>,
    /// The volume ID.
    pub volume: u64,
    /// The slot index.
    pub slot: usize,
    /// The affected range of record space.
    pub range: Range<u64>,
}

/// A superseded slot file that is kept for the ranges which its replacement lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainedFileReport {
    /// The slot index.
    pub slot: usize,
    /// The name of the node that has the file.
    pub node: String,
    /// The generation in the name of the file.
    pub generation: u64,
    /// The ranges of record space for which it is kept.
    pub ranges: Vec<Range<u64>>,
}

/// The command that imposes or lifts a quarantine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuarantineRequest {
    /// The node's name.
    pub node: String,
    /// The new state.
    pub is_quarantined: bool,
}

/// Reports the progress of the scrub in `view`.
pub fn describe_scrub(
    cluster: &ClusterHandle,
    default_interval: Duration,
    view: &ClusterView,
) -> ScrubReport {
    let (schedule, now) = (
        ScrubSchedule::new(get_scrub_interval(cluster, default_interval), view),
        Timestamp::now(),
    );
    let mut report = ScrubReport {
        interval_seconds: schedule.interval.as_secs(),
        volume_count: view.volume_count(),
        target: ScrubTarget::from_view(view),
        ..ScrubReport::default()
    };
    let (mut oldest_time, mut has_audited_slot) = (None, false);
    for volume in view.volumes() {
        let progress = view.get_scrub_progress(volume.id);
        let selection = schedule.find_pending_selection(volume, progress);
        report.pending_volume_count += usize::from(selection.is_some());
        let loss = VolumeLoss::new(cluster.profile, view, volume.id);
        report.acknowledged_volume_count += usize::from(loss.is_acknowledged());
        let undecodable = loss.undecodable;
        report.undecodable_volume_count += usize::from(!undecodable.is_empty());
        report.unrepaired_slot_count += volume
            .slots
            .iter()
            .filter(|slot| {
                !volume
                    .get_referenced_damage(slot)
                    .difference(&undecodable)
                    .is_empty()
            })
            .count();
        report.active_transfer_count +=
            list_active_transfers(cluster.profile, view.topology(), volume).len();
        report.checkpointed_bytes += volume
            .transfers
            .iter()
            .map(|transfer| transfer.audited_length)
            .sum::<u64>();
        if let Some(progress) = progress {
            report.remaining_bytes +=
                count_remaining_bytes(volume, Selection::Volume, progress.next_offset);
            report.overdue_volume_count += usize::from(schedule.is_overdue(progress, now));
            report.damaged_slot_count += progress.damaged_slots.len();
            report.skipped_slot_count += progress.skipped_slots.len();
            if let Some(pass) = schedule.find_partial_pass(progress) {
                report.damaged_slot_count += pass
                    .damaged_slots
                    .difference(&progress.damaged_slots)
                    .count();
                report.skipped_slot_count += pass
                    .skipped_slots
                    .difference(&progress.skipped_slots)
                    .count();
                report.remaining_bytes += selection.map_or(0, |selection| {
                    count_remaining_bytes(volume, selection, pass.next_offset)
                });
            }
            if let Some(is_skipped) = schedule.is_selection_skipped(volume, progress) {
                report.is_target_skipped |= is_skipped;
                has_audited_slot |= !is_skipped;
            }
            oldest_time = progress.completed_at.into_iter().chain(oldest_time).min();
        }
    }
    report.is_target_skipped &= !has_audited_slot;
    report.oldest_pass_time = oldest_time.map(format_time);
    report
}

/// Returns the bytes of `selection` from `next_offset` on, over all its slots.
fn count_remaining_bytes(
    volume: &Volume,
    selection: Selection<'_>,
    next_offset: Option<u64>,
) -> u64 {
    let measure_remainder = |range: Range<u64>| {
        range
            .end
            .saturating_sub(next_offset.unwrap_or(u64::MAX).max(range.start))
    };
    let slot_count = volume.slots.len() as u64;
    match selection {
        Selection::Volume => measure_remainder(0..volume.committed_length) * slot_count,
        Selection::Slot(_) => measure_remainder(0..volume.committed_length),
        Selection::Ranges(ranges) => ranges.iter().map(measure_remainder).sum::<u64>() * slot_count,
    }
}

/// Reports the evidence in `view` about the member nodes.
pub fn describe_findings(view: &ClusterView) -> FindingsReport {
    let mut report = FindingsReport::default();
    let topology = view.topology();
    for node in topology
        .nodes()
        .filter(|node| node.membership != Membership::Removed)
    {
        let findings = view.get_findings(node.id);
        if node.quarantined {
            let cause = findings.and_then(|findings| findings.quarantine_cause.as_ref());
            report.quarantined_nodes.push(QuarantineReport {
                node: node.name.clone(),
                cause: cause.map(|finding| describe_finding(view, finding)),
            });
        }
        if let Some(findings) = findings {
            report.findings.extend(
                findings
                    .recent
                    .iter()
                    .map(|finding| describe_finding(view, finding)),
            );
            let peers = findings
                .bad_peers
                .range(node.id..)
                .filter_map(|&peer| topology.get_node(peer));
            report
                .bad_edges
                .extend(peers.map(|peer| [node.name.clone(), peer.name.clone()]));
        }
    }
    report
        .findings
        .sort_by(|left, right| left.time.cmp(&right.time));
    report
}

pub fn describe_retained_files(view: &ClusterView, volume: &Volume) -> Vec<RetainedFileReport> {
    let reports = volume.retained_files.iter().map(|file| RetainedFileReport {
        slot: file.slot.as_usize(),
        node: get_node_name(view, file.node),
        generation: file.generation.0,
        ranges: file.ranges.iter().collect(),
    });
    reports.collect()
}

fn describe_finding(view: &ClusterView, finding: &Finding) -> FindingReport {
    FindingReport {
        time: format_time(finding.time),
        kind: finding.kind,
        node: get_node_name(view, finding.node),
        peer: finding.peer.map(|peer| get_node_name(view, peer)),
        volume: finding.file.volume.0,
        slot: finding.file.slot.as_usize(),
        range: finding.range.clone(),
    }
}

pub(super) fn get_node_name(view: &ClusterView, id: NodeId) -> String {
    let node = view.topology().get_node(id);
    node.map_or_else(|| format!("(former node {id})"), |node| node.name.clone())
}

fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_millis(time.into()).to_string()
}

/// What an operator asks to scrub.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScrubTarget {
    /// Every volume.
    #[default]
    All,
    /// The slots of the node with this name.
    Node(String),
    /// The volume with this ID.
    Volume(u64),
    /// The files of `bucket` whose keys start with `key`.
    Prefix(FileName),
}

impl ScrubTarget {
    /// Returns the target of the latest request in `view`, unless there is none or it was cancelled.
    pub(super) fn from_view(view: &ClusterView) -> Option<Self> {
        let request = view.scrub_request();
        match &request.scope {
            None => (request.number > 0).then_some(Self::All),
            Some(ScrubScope::Cancelled) => None,
            Some(ScrubScope::Volume(id)) => Some(Self::Volume(id.0)),
            Some(ScrubScope::Node { node, .. }) => Some(Self::Node(get_node_name(view, *node))),
            Some(ScrubScope::Prefix { bucket, prefix, .. }) => {
                Some(Self::Prefix(FileName::new(bucket, prefix)))
            }
        }
    }
}

impl fmt::Display for ScrubTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => write!(formatter, "all volumes"),
            Self::Node(name) => write!(formatter, "node {name}"),
            Self::Volume(id) => write!(formatter, "volume {id}"),
            Self::Prefix(FileName { bucket, key }) => write!(formatter, "s3://{bucket}/{key}"),
        }
    }
}
