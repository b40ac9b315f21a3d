//! Commits damaged ranges and lost slots that the volume table does not list yet.

use std::sync::Arc;

use clast_metadata::{ClusterView, FindingKind, MetadataError};
use clast_planner::{Node, NodeId, Slot, SlotFileId, SlotState, Volume};
use clast_protocol::IoClass;
use clast_runtime::audit::AUDIT_TIMEOUT;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReport;
use clast_runtime::worker::TaskGroup;
use futures::future::join_all;
use tokio::sync::mpsc;

use crate::integrity::{FindingCounters, ObservedSlot};

const MAX_BATCH_SIZE: usize = 128;

/// Commits damage reports, and classifies them by an audit.
#[derive(Clone)]
pub(super) struct DamageCommitter {
    pub cluster: Arc<ClusterHandle>,
    pub finding_counters: FindingCounters,
    pub tasks: TaskGroup,
}

impl DamageCommitter {
    /// Commits the reports of reads. One read can report many records, and a repair that knows only
    /// some of them chooses damaged helpers, so the waiting reports are committed together.
    pub(super) async fn commit_reports(self, mut receiver: mpsc::Receiver<DamageReport>) {
        let mut reports = Vec::new();
        while receiver.recv_many(&mut reports, MAX_BATCH_SIZE).await > 0 {
            merge_reports(&mut reports);
            let commits = reports.iter().map(|report| self.commit_report(report));
            for (result, report) in join_all(commits).await.into_iter().zip(reports.drain(..)) {
                if let Err(error) = result {
                    tracing::warn!(?report, %error, "cannot commit a damage report");
                }
            }
        }
    }

    async fn commit_report(&self, report: &DamageReport) -> Result<(), MetadataError> {
        let view = self.cluster.get_view();
        let volume = view.get_volume(report.file.volume).filter(|volume| {
            find_active_slot(volume, report.file)
                .is_some_and(|slot| !slot.damaged.covers(&report.range))
        });
        if let Some(volume) = volume.cloned() {
            self.cluster
                .metadata
                .mark_range_damaged(report.file, report.range.clone())
                .await?;
            self.tasks
                .spawn(self.clone().classify_report(view, volume, report.clone()));
            // The refreshed view filters out the queued duplicates of this report.
            self.cluster.refresh_view().await?;
        }
        Ok(())
    }

    /// Nodes serve reads unverified, so only an audit tells bit rot from a lie.
    async fn classify_report(
        self,
        view: Arc<ClusterView>,
        volume: Arc<Volume>,
        report: DamageReport,
    ) {
        let observed = ObservedSlot {
            cluster: &self.cluster,
            finding_counters: &self.finding_counters,
            view: &view,
            volume: &volume,
            slot: report.file.slot,
            class: IoClass::Repair,
        };
        let kind = match observed
            .inspect_range(report.range.clone(), u64::MAX, AUDIT_TIMEOUT)
            .await
        {
            // The range has been released.
            Ok(Some(inspection)) if inspection.end < report.range.end => return,
            Ok(Some(inspection)) if inspection.damaged.is_empty() && report.is_read_error => {
                FindingKind::Damage
            }
            Ok(Some(inspection)) if inspection.damaged.is_empty() => FindingKind::FalseRead,
            Ok(None) => FindingKind::Damage,
            // The inspection has recorded its own finding.
            Ok(Some(_)) | Err(_) => return,
        };
        observed
            .record_finding(observed.build_finding(kind, report.range))
            .await;
    }
}

/// Removes duplicates and joins adjacent read errors. Each invalid record is classified alone.
fn merge_reports(reports: &mut Vec<DamageReport>) {
    reports.sort_by_key(|report| (report.file.generation, report.range.start));
    reports.dedup_by(|next, previous| {
        let can_join = next.file == previous.file
            && next.is_read_error
            && previous.is_read_error
            && next.range.start <= previous.range.end;
        if can_join {
            previous.range.end = previous.range.end.max(next.range.end);
        }
        can_join || next == previous
    });
}

/// Commits the slot files that `node` reports as lost. The next probe repeats a failed commit.
pub(super) async fn commit_lost_slots(
    cluster: &ClusterHandle,
    node: &Node,
    mut files: Vec<SlotFileId>,
) {
    let view = cluster.get_view();
    files.retain(|&file| {
        view.get_volume(file.volume)
            .is_some_and(|volume| is_held_by(volume, file, node.id))
    });
    if files.is_empty() {
        return;
    }
    let slot_count = files.len();
    match cluster.metadata.mark_slots_lost(files).await {
        Ok(()) => tracing::warn!(node = node.name, slot_count, "a node has lost slot files"),
        Err(error) => tracing::debug!(node = node.name, %error, "cannot commit lost slots"),
    }
}

fn find_active_slot(volume: &Volume, file: SlotFileId) -> Option<&Slot> {
    let slot = volume.slots.get(file.slot.as_usize())?;
    (slot.generation == file.generation && slot.state == SlotState::Active).then_some(slot)
}

/// Nodes are untrusted, so a node may only declare its own files lost.
fn is_held_by(volume: &Volume, file: SlotFileId, node: NodeId) -> bool {
    find_active_slot(volume, file).is_some_and(|slot| slot.node == node)
        || volume.transfers.iter().any(|transfer| {
            (transfer.slot, transfer.generation, transfer.node)
                == (file.slot, file.generation, node)
        })
}

#[cfg(test)]
mod tests {
    use clast_codec::Matrix;
    use clast_planner::{Generation, SlotIndex, VolumeId};

    use super::*;

    #[test]
    fn only_adjacent_read_errors_of_one_file_are_joined() {
        let build_report = |(generation, range, is_read_error)| DamageReport {
            file: SlotFileId {
                generation: Generation(generation),
                ..Default::default()
            },
            range,
            is_read_error,
        };
        let separate = [
            (1, 3..4, true),
            (2, 4..5, true),
            (2, 5..6, false),
            (2, 6..7, false),
        ];
        let separate = separate.map(build_report);
        let adjacent = [(1, 1..2, true), (1, 0..1, true)].map(build_report);
        let mut reports = [&separate[..], &adjacent, &separate].concat();
        merge_reports(&mut reports);
        assert_eq!(reports[0], build_report((1, 0..2, true)));
        assert_eq!(reports[1..], separate);
    }

    #[test]
    fn node_may_only_report_its_own_current_file() {
        let slots = (0..2).map(|index| Slot::new(NodeId(index), Generation(7)));
        let volume = Volume::new(VolumeId(1), Arc::new(Matrix::zero(2, 1)), slots.collect());
        let file = volume.get_slot_file(SlotIndex(1));
        assert!(is_held_by(&volume, file, NodeId(1)));
        assert!(!is_held_by(&volume, file, NodeId(0)));

        let stale_file = SlotFileId {
            generation: Generation(6),
            ..file
        };
        assert!(!is_held_by(&volume, stale_file, NodeId(1)));
        let unknown_slot = SlotFileId {
            slot: SlotIndex(2),
            ..file
        };
        assert!(!is_held_by(&volume, unknown_slot, NodeId(1)));
    }
}
