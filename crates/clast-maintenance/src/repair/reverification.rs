//! Finds intact data in lost slots, damaged ranges and superseded files.
//!
//! Marks of loss and damage are never withdrawn, and disks that are absent for a minute can set more
//! of them than a volume tolerates. What passes a new audit may serve as a helper, and is still replaced.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use clast_planner::repair::{AuditedFiles, find_ranges_beyond_tolerance};
use clast_planner::{
    NodeId, RangeSet, RetainedFile, Slot, SlotFileId, SlotIndex, SlotState, Topology, Volume,
    VolumeId,
};
use clast_protocol::IoClass;
use clast_runtime::audit::{AuditError, AuditSubject};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::integrity::visit_valid_ranges;

/// How long the retries of a repair rely on an earlier audit instead of reading the file again.
const RESULT_LIFETIME: Duration = Duration::from_hours(1);

/// The marked ranges and superseded files that have passed an audit.
#[derive(Default)]
pub(super) struct ReverifiedRanges {
    slots: BTreeMap<SlotIndex, RangeSet>,
    pub files: AuditedFiles,
}

impl ReverifiedRanges {
    /// Returns `volume` without the marks on these ranges, for planning chains.
    pub fn clear_marks<'a>(&self, volume: &'a Volume) -> Cow<'a, Volume> {
        let mut cleared = Cow::Borrowed(volume);
        for (index, ranges) in &self.slots {
            let slot = &mut cleared.to_mut().slots[index.as_usize()];
            slot.damaged = get_marked_ranges(volume, slot).difference(ranges);
            slot.state = SlotState::Active;
        }
        cleared
    }
}

fn get_marked_ranges(volume: &Volume, slot: &Slot) -> RangeSet {
    let mut ranges = slot.damaged.clone();
    if slot.state == SlotState::Lost {
        ranges.extend(volume.released.find_gaps(0..volume.committed_length));
    }
    ranges
}

/// Audits marked ranges and superseded files, and remembers the ranges that passed.
#[derive(Default)]
pub(super) struct Reverifier {
    results: Mutex<HashMap<SlotFileId, (Instant, RangeSet)>>,
}

impl Reverifier {
    /// Audits the ranges beyond the tolerance. Even where the other slots have enough rank, a single
    /// one that stalls could make them insufficient.
    pub async fn audit_volume(
        &self,
        cluster: &ClusterHandle,
        topology: &Topology,
        volume: &Volume,
    ) -> ReverifiedRanges {
        (self.results.lock()).retain(|_, (time, _)| time.elapsed() < RESULT_LIFETIME);
        let needed = &find_ranges_beyond_tolerance(cluster.profile, topology, volume);
        let audit_file = |slot_file: SlotFileId, node: NodeId, row: Vec<u8>, ranges: RangeSet| async move {
            let subject = AuditSubject {
                peer: get_peer(
                    topology
                        .get_node(node)
                        .filter(|node| node.is_file_up(slot_file.generation))?,
                ),
                slot_file,
                row: &row,
                class: IoClass::Repair,
                volume,
            };
            self.find_valid_ranges(cluster, &subject, ranges.intersection(needed))
                .await
        };
        let get_row = |slot: SlotIndex| volume.matrix.row(slot.as_usize()).to_vec();
        // That includes omitted ranges, which an earlier attempt of the transfer may have filled.
        let slot_audits = volume.iter_slots().map(|(index, slot)| async move {
            let ranges = get_marked_ranges(volume, slot);
            let audit = audit_file(
                volume.get_slot_file(index),
                slot.node,
                get_row(index),
                ranges,
            );
            Some((index, audit.await?))
        });
        let retained_audits = volume.retained_files.iter().map(|file| async move {
            let (id, row) = (file.get_id(volume.id), get_row(file.slot));
            // The file also has the ranges that its slot has lost since it was retained.
            let ranges = audit_file(id, file.node, row, needed.clone()).await?;
            Some(RetainedFile { ranges, ..*file })
        });
        let salvaged_audits = volume.salvaged_files.iter().map(|file| async move {
            let ranges = audit_file(file.id, file.node, file.row.clone(), needed.clone()).await?;
            Some((file.clone(), ranges))
        });
        let (slots, retained, salvaged) = tokio::join!(
            join_all(slot_audits),
            join_all(retained_audits),
            join_all(salvaged_audits)
        );
        ReverifiedRanges {
            slots: slots.into_iter().flatten().collect(),
            files: AuditedFiles {
                retained: retained.into_iter().flatten().collect(),
                salvaged: salvaged.into_iter().flatten().collect(),
            },
        }
    }

    /// Makes the next repair of `volume` audit its files again.
    pub fn discard_results(&self, volume: VolumeId) {
        self.results.lock().retain(|file, _| file.volume != volume);
    }

    /// Returns the parts of `ranges` that pass an audit, or `None` if there are none.
    async fn find_valid_ranges(
        &self,
        cluster: &ClusterHandle,
        subject: &AuditSubject<'_>,
        ranges: RangeSet,
    ) -> Option<RangeSet> {
        let (time, verified) = self.results.lock().get(&subject.slot_file).cloned().unzip();
        let mut verified = verified.unwrap_or_default().intersection(&ranges);
        let unverified = ranges.difference(&verified);
        if let Err(error) = add_verified_ranges(cluster, subject, unverified, &mut verified).await {
            tracing::debug!(slot_file = ?subject.slot_file, %error, "audit failed");
        }
        if verified.is_empty() {
            return None;
        }
        let result = (time.unwrap_or_else(Instant::now), verified.clone());
        self.results.lock().insert(subject.slot_file, result);
        Some(verified)
    }
}

/// Adds the valid parts of `ranges` to `verified`. After an error, nothing is known about the rest.
pub(super) async fn add_verified_ranges(
    cluster: &ClusterHandle,
    subject: &AuditSubject<'_>,
    ranges: RangeSet,
    verified: &mut RangeSet,
) -> Result<(), AuditError> {
    let add_range = |range| {
        verified.insert(range);
        ControlFlow::Continue(())
    };
    visit_valid_ranges(cluster, subject, &ranges, add_range).await
}
