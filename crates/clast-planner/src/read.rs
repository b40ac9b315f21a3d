//! Chooses the slots from which to read some symbols of a chunk.
//!
//! A symbol comes from its unit row if that slot responds. Otherwise it is decoded, from the rows
//! that are fetched anyway and as few others as possible. That is one coded row when the rest of the
//! chunk is fetched, the other rows of the cheapest local checks in a *local* recovery, and the k
//! cheapest independent rows in a *global* one.

use std::time::Duration;

use clast_codec::{DecodePlan, Layout, Matrix, RankTracker, SlotSet};

/// A global recovery would wait for the slowest of k disks, so it asks this many more.
const SPARE_SLOT_COUNT: usize = 2;
/// What any further run costs, beside its estimated wait: about one read of a hard disk.
pub const RUN_COST: Duration = Duration::from_millis(15);

/// What one read knows about a slot, in descending order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotStatus {
    /// Its fragment has arrived or is expected on time.
    Requested,
    /// Not requested, and expected to respond.
    Available,
    /// Not requested, and likely to fail. Used only if the slots above do not suffice.
    Suspect,
    /// Requested but overdue. Awaited only if no other slots suffice.
    Late,
    /// It cannot supply a valid fragment.
    Failed,
}

/// A set of slots that yields the symbols of a read.
#[derive(Clone, Default)]
pub struct ReadPlan {
    /// Every slot whose fragment is needed, ascending, whether already requested or not.
    pub slots: Vec<usize>,
    /// Each symbol that is read from its unit row, with the slot of that row.
    pub direct_slots: Vec<(usize, usize)>,
    /// Computes the other symbols, if there are any.
    pub decode_plan: Option<DecodePlan>,
    /// Whether decoding adds slots outside the local checks of its symbols.
    pub is_global: bool,
    /// Slots outside `slots`, each of which can replace an input of `decode_plan` that is slow.
    pub spare_slots: Vec<usize>,
}

/// Plans the read of `symbols`, given one status for each row of `matrix`.
///
/// `estimate_costs` returns the cost of reading each slot, and is called only for a recovery.
/// Returns `None` if the slots that have not failed do not span `symbols`.
pub fn plan_read(
    layout: Layout,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
    estimate_costs: impl Fn() -> Vec<Duration>,
) -> Option<ReadPlan> {
    plan_without_late_slots(layout, matrix, statuses, symbols, &estimate_costs).or_else(|| {
        // Replacing only some late slots would add load and still leave the read waiting.
        let await_late = |&status| match status {
            SlotStatus::Late => SlotStatus::Requested,
            other => other,
        };
        let statuses: Vec<_> = statuses.iter().map(await_late).collect();
        plan_without_late_slots(layout, matrix, &statuses, symbols, &estimate_costs)
    })
}

fn plan_without_late_slots(
    layout: Layout,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
    estimate_costs: &dyn Fn() -> Vec<Duration>,
) -> Option<ReadPlan> {
    let mut unit_slots = vec![None; layout.symbol_count()];
    for (slot, status) in statuses.iter().enumerate() {
        if matches!(status, SlotStatus::Requested | SlotStatus::Available)
            && let Some(symbol) = matrix.unit_symbol(slot)
        {
            unit_slots[symbol] = Some(slot);
        }
    }
    let (mut plan, mut missing_symbols) = (ReadPlan::default(), Vec::new());
    for &symbol in symbols {
        match unit_slots[symbol] {
            Some(slot) => plan.direct_slots.push((symbol, slot)),
            None => missing_symbols.push(symbol),
        }
    }
    plan.slots
        .extend(plan.direct_slots.iter().map(|&(_, slot)| slot));
    if !missing_symbols.is_empty() {
        let mut statuses = statuses.to_vec();
        plan.slots
            .iter()
            .for_each(|&slot| statuses[slot] = SlotStatus::Requested);
        plan.add_recovery(
            layout,
            matrix,
            &statuses,
            &missing_symbols,
            &estimate_costs(),
        )?;
    }
    plan.slots.sort_unstable();
    plan.slots.dedup();
    Some(plan)
}

impl ReadPlan {
    /// Returns whether `slot` has the unit row of a symbol of the read.
    pub fn is_direct(&self, slot: usize) -> bool {
        self.direct_slots.iter().any(|&(_, other)| other == slot)
    }

    /// Adds the cheaper of a local and a global recovery of `symbols`.
    fn add_recovery(
        &mut self,
        layout: Layout,
        matrix: &Matrix,
        statuses: &[SlotStatus],
        symbols: &[usize],
        costs: &[Duration],
    ) -> Option<()> {
        let local_slots = select_local_slots(layout, matrix, statuses, symbols, costs);
        let is_foreign = |slot| !local_slots.contains(slot);
        let list_new_slots = |plan: &DecodePlan| {
            let slots = plan.input_slots().iter().copied();
            Vec::from_iter(slots.filter(|&slot| statuses[slot] != SlotStatus::Requested))
        };
        // The solver prefers earlier candidates.
        let mut candidates = Vec::from_iter(
            (0..statuses.len()).filter(|&slot| statuses[slot] <= SlotStatus::Suspect),
        );
        candidates.sort_by_cached_key(|&slot| {
            (
                statuses[slot],
                is_foreign(slot),
                matrix.unit_symbol(slot).is_none(),
            )
        });
        let mut plan = DecodePlan::new(matrix, &candidates, symbols).ok()?;
        self.is_global = list_new_slots(&plan).into_iter().any(is_foreign);
        if self.is_global {
            candidates.sort_by_key(|&slot| (statuses[slot], costs[slot]));
            plan = DecodePlan::new(matrix, &candidates, symbols).ok()?;
        }
        self.slots.extend(plan.input_slots());
        if self.is_global
            && 2 * list_new_slots(&plan).len() > layout.symbol_count().max(2 * symbols.len())
        {
            candidates.retain(|&slot| statuses[slot] == SlotStatus::Available);
            self.add_spare_slots(layout, &candidates);
        }
        self.decode_plan = Some(plan);
        Some(())
    }

    fn add_spare_slots(&mut self, layout: Layout, candidates: &[usize]) {
        for &slot in candidates {
            let is_unused =
                |slot: &usize| !self.slots.contains(slot) && !self.spare_slots.contains(slot);
            // The last row of a local check could replace only the rows of that check.
            let has_other_unused_slot = |check: SlotSet| {
                !check.contains(slot) || check.iter().filter(is_unused).count() > 1
            };
            if self.spare_slots.len() < SPARE_SLOT_COUNT
                && is_unused(&slot)
                && layout.iter_local_checks().all(has_other_unused_slot)
            {
                self.spare_slots.push(slot);
            }
        }
    }
}

/// Returns the slots of the local checks from which `symbols` are recovered most cheaply.
fn select_local_slots(
    layout: Layout,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
    costs: &[Duration],
) -> SlotSet {
    let list_slots =
        |status| SlotSet::from_iter((0..statuses.len()).filter(|&slot| statuses[slot] == status));
    let mut selected = list_slots(SlotStatus::Requested);
    let usable = selected | list_slots(SlotStatus::Available);
    for &symbol in symbols {
        let unit_slot = (0..statuses.len()).find(|&slot| matrix.unit_symbol(slot) == Some(symbol));
        let get_cost = |slots: SlotSet| {
            (slots - selected)
                .iter()
                .map(|slot| RUN_COST + costs[slot])
                .sum::<Duration>()
        };
        let sources = match unit_slot {
            Some(slot) => layout.find_local_sources(slot, usable, get_cost),
            // A fresh row has replaced the unit row, within the span of its group.
            None => (layout.iter_groups())
                .find(|slots| spans_any_symbol(matrix, slots.clone(), &[symbol]))
                .map(SlotSet::from_iter),
        };
        selected = selected | sources.unwrap_or_default();
    }
    selected
}

fn spans_any_symbol(
    matrix: &Matrix,
    slots: impl Iterator<Item = usize>,
    symbols: &[usize],
) -> bool {
    let mut span = RankTracker::new(matrix.column_count());
    for slot in slots {
        span.insert(matrix.row(slot));
    }
    symbols.iter().any(|&symbol| {
        let mut unit_row = vec![0; matrix.column_count()];
        unit_row[symbol] = 1;
        span.contains(&unit_row)
    })
}

#[cfg(test)]
mod tests;
