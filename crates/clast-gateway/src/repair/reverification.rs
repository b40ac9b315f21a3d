//! Finds intact data among the slots and ranges that the volume table lists as lost or damaged.
//!
//! Those marks are never withdrawn, and disks that are absent for a minute can set more of them than
//! a volume tolerates. What passes a new audit may serve as a helper, and is still replaced.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use clast_planner::{RangeSet, Slot, SlotFileId, SlotIndex, SlotState, Topology, Volume};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::audit::{AUDIT_TIMEOUT, AuditSubject, audit_range, get_batch_length};
use crate::context::Context;

/// How long the retries of a repair rely on an earlier audit instead of reading the file again.
const RESULT_LIFETIME: Duration = Duration::from_hours(1);

/// The marked ranges of each slot that have passed an audit.
#[derive(Default)]
pub(super) struct ReverifiedRanges(BTreeMap<SlotIndex, RangeSet>);

impl ReverifiedRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `volume` without the marks on these ranges, for planning chains.
    pub fn clear_marks<'a>(&self, volume: &'a Volume) -> Cow<'a, Volume> {
        let mut cleared = Cow::Borrowed(volume);
        for (index, ranges) in &self.0 {
            let slot = &mut cleared.to_mut().slots[index.as_usize()];
            slot.damaged = get_marked_ranges(volume, slot);
            slot.state = SlotState::Active;
            ranges.iter().for_each(|range| slot.damaged.remove(range));
        }
        cleared
    }
}

fn get_marked_ranges(volume: &Volume, slot: &Slot) -> RangeSet {
    let mut ranges = slot.damaged.clone();
    if slot.state == SlotState::Lost {
        for range in volume.released.find_gaps(0..volume.committed_length) {
            ranges.insert(range);
        }
    }
    ranges
}

/// Audits marked ranges, and remembers those that passed.
#[derive(Default)]
pub(super) struct Reverifier {
    results: Mutex<HashMap<SlotFileId, (Instant, RangeSet)>>,
}

impl Reverifier {
    pub async fn audit_volume(
        &self,
        context: &Context,
        topology: &Topology,
        volume: &Volume,
    ) -> ReverifiedRanges {
        (self.results.lock()).retain(|_, (time, _)| time.elapsed() < RESULT_LIFETIME);
        let audits = volume
            .iter_slots()
            .map(|(index, _)| self.audit_slot(context, topology, volume, index));
        ReverifiedRanges(join_all(audits).await.into_iter().flatten().collect())
    }

    async fn audit_slot(
        &self,
        context: &Context,
        topology: &Topology,
        volume: &Volume,
        index: SlotIndex,
    ) -> Option<(SlotIndex, RangeSet)> {
        let (slot, slot_file) = (&volume.slots[index.as_usize()], volume.get_slot_file(index));
        let holder = topology.get_node(slot.node).filter(|node| node.is_up())?;
        let subject = AuditSubject::for_slot(volume, index, holder);
        let (time, verified) = self.results.lock().get(&slot_file).cloned().unzip();
        let mut verified = verified.unwrap_or_default();
        let marked = get_marked_ranges(volume, slot);
        let ranges = marked
            .iter()
            .flat_map(|range| verified.find_gaps(range))
            .collect();
        add_verified_ranges(context, &subject, ranges, &mut verified).await;
        if verified.is_empty() {
            return None;
        }
        let result = (time.unwrap_or_else(Instant::now), verified.clone());
        self.results.lock().insert(slot_file, result);
        Some((index, verified))
    }
}

/// Adds the valid parts of `ranges` to `verified`, until a batch fails or exceeds its timeout.
async fn add_verified_ranges(
    context: &Context,
    subject: &AuditSubject<'_>,
    ranges: Vec<Range<u64>>,
    verified: &mut RangeSet,
) {
    for mut range in ranges {
        while !range.is_empty() {
            let audit = audit_range(
                context,
                subject,
                range.clone(),
                get_batch_length(context.profile),
            );
            let Ok(Ok(outcome)) = timeout(AUDIT_TIMEOUT, audit).await else {
                return;
            };
            verified.insert(range.start..outcome.end);
            outcome
                .damaged
                .into_iter()
                .for_each(|range| verified.remove(range));
            range.start = outcome.end;
        }
    }
}
