//! Finds intact data in lost slots, damaged ranges and retained files.
//!
//! Marks of loss and damage are never withdrawn, and disks that are absent for a minute can set more
//! of them than a volume tolerates. What passes a new audit may serve as a helper, and is still replaced.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use clast_planner::repair::find_ranges_beyond_tolerance;
use clast_planner::{
    NodeId, RangeSet, RetainedFile, Slot, SlotFileId, SlotIndex, SlotState, Topology, Volume,
    VolumeId,
};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::audit::{AuditSubject, get_batch_length};
use crate::context::{Context, get_peer};
use crate::integrity::inspect_file;

/// How long the retries of a repair rely on an earlier audit instead of reading the file again.
const RESULT_LIFETIME: Duration = Duration::from_hours(1);
/// Lets a hard disk search a whole slot for the end of one run of damage.
const SEARCH_TIMEOUT: Duration = Duration::from_hours(4);

/// The marked and retained ranges that have passed an audit.
#[derive(Default)]
pub(super) struct ReverifiedRanges {
    slots: BTreeMap<SlotIndex, RangeSet>,
    pub retained_files: Vec<RetainedFile>,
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

/// Audits marked and retained ranges, and remembers those that passed.
#[derive(Default)]
pub(super) struct Reverifier {
    results: Mutex<HashMap<SlotFileId, (Instant, RangeSet)>>,
}

impl Reverifier {
    /// Audits the ranges beyond the tolerance. Even where the other slots have enough rank, a single
    /// one that stalls could make them insufficient.
    pub async fn audit_volume(
        &self,
        context: &Context,
        topology: &Topology,
        volume: &Volume,
    ) -> ReverifiedRanges {
        (self.results.lock()).retain(|_, (time, _)| time.elapsed() < RESULT_LIFETIME);
        let needed = &find_ranges_beyond_tolerance(context.profile, topology, volume);
        let audit_file = |slot_file: SlotFileId, node: NodeId, ranges: RangeSet| async move {
            let subject = AuditSubject {
                peer: get_peer(topology.get_node(node).filter(|node| node.is_up())?),
                slot_file,
                row: volume.matrix.row(slot_file.slot.as_usize()),
                volume,
            };
            self.find_valid_ranges(context, &subject, ranges.intersection(needed))
                .await
        };
        let slot_audits = volume.iter_slots().map(|(index, slot)| async move {
            let ranges =
                get_marked_ranges(volume, slot).difference(&volume.get_omitted_ranges(index));
            Some((
                index,
                audit_file(volume.get_slot_file(index), slot.node, ranges).await?,
            ))
        });
        let retained_audits = volume.retained_files.iter().map(|file| async move {
            let ranges = audit_file(file.get_id(volume.id), file.node, file.ranges.clone()).await?;
            Some(RetainedFile { ranges, ..*file })
        });
        let (slots, retained_files) =
            tokio::join!(join_all(slot_audits), join_all(retained_audits));
        ReverifiedRanges {
            slots: slots.into_iter().flatten().collect(),
            retained_files: retained_files.into_iter().flatten().collect(),
        }
    }

    /// Makes the next repair of `volume` audit its files again.
    pub fn discard_results(&self, volume: VolumeId) {
        self.results.lock().retain(|file, _| file.volume != volume);
    }

    /// Returns the parts of `ranges` that pass an audit, or `None` if there are none.
    async fn find_valid_ranges(
        &self,
        context: &Context,
        subject: &AuditSubject<'_>,
        ranges: RangeSet,
    ) -> Option<RangeSet> {
        let (time, verified) = self.results.lock().get(&subject.slot_file).cloned().unzip();
        let mut verified = verified.unwrap_or_default().intersection(&ranges);
        add_verified_ranges(
            context,
            subject,
            ranges.difference(&verified),
            &mut verified,
        )
        .await;
        if verified.is_empty() {
            return None;
        }
        let result = (time.unwrap_or_else(Instant::now), verified.clone());
        self.results.lock().insert(subject.slot_file, result);
        Some(verified)
    }
}

/// Adds the valid parts of `ranges` to `verified`, until the node fails to answer.
async fn add_verified_ranges(
    context: &Context,
    subject: &AuditSubject<'_>,
    ranges: RangeSet,
    verified: &mut RangeSet,
) {
    let batch_length = get_batch_length(context.profile);
    for mut range in ranges.iter() {
        while !range.is_empty() {
            let result = inspect_file(
                context,
                subject,
                range.clone(),
                batch_length,
                SEARCH_TIMEOUT,
            )
            .await;
            let Ok(inspection) = result else {
                return;
            };
            verified.extend(inspection.damaged.find_gaps(range.start..inspection.end));
            range.start = inspection.end;
        }
    }
}
