//! Chooses the slots from which to read some symbols of a chunk.
//!
//! A symbol comes from its unit row if that slot responds. Otherwise it is decoded, from the rows
//! that are fetched anyway and as few others as possible. That is one coded row when the rest of the
//! chunk is fetched, the other rows of the symbol's group in a *local* recovery, and the k cheapest
//! independent rows in a *global* one.

use std::time::Duration;

use clast_codec::{DecodePlan, Matrix, Profile, RankTracker};

/// A global recovery would wait for the slowest of k disks, so it asks this many more.
const SPARE_SLOT_COUNT: usize = 2;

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
    /// Whether decoding adds slots outside the groups of its symbols.
    pub is_global: bool,
    /// Slots outside `slots`, each of which can replace an input of `decode_plan` that is slow.
    pub spare_slots: Vec<usize>,
}

/// Plans the read of `symbols`, given one status for each row of `matrix`.
///
/// `estimate_costs` returns the cost of reading each slot, and is called only for a recovery.
/// Returns `None` if the slots that have not failed do not span `symbols`.
pub fn plan_read(
    profile: Profile,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
    estimate_costs: impl Fn() -> Vec<Duration>,
) -> Option<ReadPlan> {
    plan_without_late_slots(profile, matrix, statuses, symbols, &estimate_costs).or_else(|| {
        // Replacing only some late slots would add load and still leave the read waiting.
        let await_late = |&status| match status {
            SlotStatus::Late => SlotStatus::Requested,
            other => other,
        };
        let statuses: Vec<_> = statuses.iter().map(await_late).collect();
        plan_without_late_slots(profile, matrix, &statuses, symbols, &estimate_costs)
    })
}

fn plan_without_late_slots(
    profile: Profile,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
    estimate_costs: &dyn Fn() -> Vec<Duration>,
) -> Option<ReadPlan> {
    let mut unit_slots = vec![None; profile.symbol_count()];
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
            profile,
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
        profile: Profile,
        matrix: &Matrix,
        statuses: &[SlotStatus],
        symbols: &[usize],
        costs: &[Duration],
    ) -> Option<()> {
        let is_home_group: Vec<_> = (0..profile.group_count())
            .map(|group| {
                spans_any_symbol(matrix, profile.group_layout().group_slots(group), symbols)
            })
            .collect();
        let is_foreign = |slot| !is_home_group[profile.group_layout().group_of(slot)];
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
            && 2 * list_new_slots(&plan).len() > profile.symbol_count().max(2 * symbols.len())
        {
            candidates.retain(|&slot| statuses[slot] == SlotStatus::Available);
            self.add_spare_slots(profile, &candidates);
        }
        self.decode_plan = Some(plan);
        Some(())
    }

    fn add_spare_slots(&mut self, profile: Profile, candidates: &[usize]) {
        for &slot in candidates {
            let is_unused =
                |slot: &usize| !self.slots.contains(slot) && !self.spare_slots.contains(slot);
            // The last row of a group could replace only the rows of that group.
            let group_slots = profile
                .group_layout()
                .group_slots(profile.group_layout().group_of(slot));
            if self.spare_slots.len() < SPARE_SLOT_COUNT
                && is_unused(&slot)
                && group_slots.filter(is_unused).count() > 1
            {
                self.spare_slots.push(slot);
            }
        }
    }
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
mod tests {
    use clast_codec::{draw_combination, draw_matrix};
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::{SlotStatus::*, *};

    const PROFILE: Profile = Profile::DEFAULT;

    fn create_matrix() -> Matrix {
        draw_matrix(PROFILE.group_layout(), &mut ChaCha8Rng::seed_from_u64(1))
    }

    fn get_equal_costs() -> Vec<Duration> {
        vec![Duration::ZERO; PROFILE.group_layout().slot_count()]
    }

    #[test]
    fn global_recovery_avoids_expensive_slots_and_has_spares() {
        let mut statuses = [Available; 48];
        statuses[..2].fill(Failed);
        let is_expensive = |slot: usize| slot < 8 || slot.is_multiple_of(8);
        let get_costs =
            || Vec::from_iter((0..48).map(|slot| Duration::from_secs(is_expensive(slot).into())));
        let plan = plan_read(PROFILE, &create_matrix(), &statuses, &[0], get_costs).unwrap();
        assert!(plan.is_global && plan.slots.len() <= 32);
        assert_eq!(plan.spare_slots.len(), SPARE_SLOT_COUNT);
        assert!(
            !plan
                .slots
                .into_iter()
                .chain(plan.spare_slots)
                .any(is_expensive)
        );
    }

    /// Plans a healthy read, applies `changes`, and returns the slots that the next plan adds.
    fn find_added_slots(symbols: &[usize], changes: &[(usize, SlotStatus)]) -> Vec<usize> {
        let matrix = create_matrix();
        let mut statuses = [Available; 48];
        let first_plan = plan_read(PROFILE, &matrix, &statuses, symbols, get_equal_costs).unwrap();
        assert_eq!(first_plan.slots.len(), symbols.len());
        assert!(first_plan.decode_plan.is_none());
        first_plan
            .slots
            .iter()
            .for_each(|&slot| statuses[slot] = Requested);
        changes
            .iter()
            .for_each(|&(slot, status)| statuses[slot] = status);
        let mut slots = plan_read(PROFILE, &matrix, &statuses, symbols, get_equal_costs)
            .unwrap()
            .slots;
        slots.retain(|slot| !first_plan.slots.contains(slot));
        slots
    }

    #[test]
    fn hedge_adds_the_cheapest_completing_rows() {
        assert_eq!(
            find_added_slots(&Vec::from_iter(0..32), &[(0, Late)]).len(),
            1
        );
        assert_eq!(find_added_slots(&[0], &[(0, Late)]), Vec::from_iter(1..8));
        let global_slots = find_added_slots(&[0], &[(0, Late), (1, Suspect)]);
        assert!((8..=32).contains(&global_slots.len()) && !global_slots.contains(&1));
    }

    #[test]
    fn no_hedge_is_planned_when_every_slot_is_late() {
        let matrix = create_matrix();
        let unit_slots = (0..48).filter(|&slot| matrix.unit_symbol(slot).is_some());
        let changes: Vec<_> = unit_slots.map(|slot| (slot, Late)).collect();
        assert!(find_added_slots(&Vec::from_iter(0..32), &changes).is_empty());
    }

    #[test]
    fn small_read_stays_in_one_group_with_no_unit_row_left() {
        let (original, mut rng) = (create_matrix(), ChaCha8Rng::seed_from_u64(2));
        let rows = (0..48).map(|slot| {
            let group_slots = PROFILE
                .group_layout()
                .group_slots(PROFILE.group_layout().group_of(slot));
            draw_combination(
                &Vec::from_iter(group_slots.map(|slot| original.row(slot))),
                &mut rng,
            )
        });
        let matrix = Matrix::from_rows(32, rows);
        for symbol in 0..32 {
            let plan = plan_read(
                PROFILE,
                &matrix,
                &[Available; 48],
                &[symbol],
                get_equal_costs,
            )
            .unwrap();
            assert!(
                plan.slots.len() <= 7,
                "symbol {symbol} needs {:?}",
                plan.slots
            );
            assert_eq!(plan.decode_plan.unwrap().symbols(), [symbol]);
        }
    }

    #[test]
    fn plan_exists_exactly_when_the_unfailed_slots_span_the_symbol() {
        let (matrix, mut rng) = (create_matrix(), ChaCha8Rng::seed_from_u64(3));
        let mut plan_count = 0;
        for _ in 0..500 {
            let choices = [Requested, Available, Suspect, Late, Failed, Failed];
            let statuses: Vec<_> = (0..48)
                .map(|_| *choices.choose(&mut rng).unwrap())
                .collect();
            let symbols = [rng.random_range(0..32)];
            let unfailed_slots = (0..48).filter(|&slot| statuses[slot] != Failed);
            let plan = plan_read(PROFILE, &matrix, &statuses, &symbols, get_equal_costs);
            assert_eq!(
                plan.is_some(),
                spans_any_symbol(&matrix, unfailed_slots, &symbols)
            );
            if let Some(plan) = plan {
                assert!(plan.slots.iter().all(|&slot| statuses[slot] != Failed));
                assert!(spans_any_symbol(&matrix, plan.slots.into_iter(), &symbols));
                plan_count += 1;
            }
        }
        assert!(
            (50..450).contains(&plan_count),
            "{plan_count} of 500 cases have a plan"
        );
    }
}
