//! Chooses the slots from which to read some symbols of a chunk.
//!
//! A symbol comes from its unit row if that slot responds. Otherwise it is decoded, and the cheapest
//! inputs follow from the order in which rows are offered to the solver: rows that are fetched
//! anyway, the symbol's own group, then the other groups. That yields one coded row when the rest
//! of the chunk is fetched, the group's other rows for a small read, and k rows as the fallback.

use clast_codec::{DecodePlan, Matrix, Profile, RankTracker};

/// What one read knows about a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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
#[derive(Clone)]
pub struct ReadPlan {
    /// Every slot whose fragment is needed, ascending, whether already requested or not.
    pub slots: Vec<usize>,
    /// Computes the symbols that are not read from their unit rows, if there are any.
    pub decode_plan: Option<DecodePlan>,
}

/// Plans the read of `symbols`, given one status for each row of `matrix`.
///
/// Returns `None` if the slots that have not failed do not span `symbols`.
pub fn plan_read(
    profile: Profile,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
) -> Option<ReadPlan> {
    plan_without_late_slots(profile, matrix, statuses, symbols).or_else(|| {
        // Replacing only some late slots would add load and still leave the read waiting.
        let await_late = |&status| match status {
            SlotStatus::Late => SlotStatus::Requested,
            other => other,
        };
        let statuses: Vec<_> = statuses.iter().map(await_late).collect();
        plan_without_late_slots(profile, matrix, &statuses, symbols)
    })
}

fn plan_without_late_slots(
    profile: Profile,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    symbols: &[usize],
) -> Option<ReadPlan> {
    let mut unit_slots = vec![None; profile.symbol_count()];
    for (slot, status) in statuses.iter().enumerate() {
        if matches!(status, SlotStatus::Requested | SlotStatus::Available)
            && let Some(symbol) = matrix.unit_symbol(slot)
        {
            unit_slots[symbol] = Some(slot);
        }
    }
    let mut slots: Vec<_> = symbols
        .iter()
        .filter_map(|&symbol| unit_slots[symbol])
        .collect();
    let mut missing_symbols = symbols.to_vec();
    missing_symbols.retain(|&symbol| unit_slots[symbol].is_none());
    let mut decode_plan = None;
    if !missing_symbols.is_empty() {
        let candidates = order_candidates(profile, matrix, statuses, &slots, &missing_symbols);
        let plan = DecodePlan::new(matrix, &candidates, &missing_symbols).ok()?;
        slots.extend(plan.input_slots());
        decode_plan = Some(plan);
    }
    slots.sort_unstable();
    slots.dedup();
    Some(ReadPlan { slots, decode_plan })
}

/// Lists the possible inputs for decoding `missing_symbols`, cheapest first.
fn order_candidates(
    profile: Profile,
    matrix: &Matrix,
    statuses: &[SlotStatus],
    direct_slots: &[usize],
    missing_symbols: &[usize],
) -> Vec<usize> {
    let is_home_group: Vec<_> = (0..profile.group_count())
        .map(|group| spans_any_symbol(matrix, profile.group_slots(group), missing_symbols))
        .collect();
    let compute_cost = |slot: usize| {
        let tier = match statuses[slot] {
            SlotStatus::Requested => 0,
            SlotStatus::Available if direct_slots.contains(&slot) => 0,
            SlotStatus::Available => 1,
            SlotStatus::Suspect => 2,
            SlotStatus::Late | SlotStatus::Failed => return None,
        };
        let is_coded = matrix.unit_symbol(slot).is_none();
        Some((tier, !is_home_group[profile.group_of(slot)], is_coded))
    };
    let mut candidates: Vec<_> = (0..statuses.len())
        .filter_map(|slot| Some((compute_cost(slot)?, slot)))
        .collect();
    candidates.sort_unstable();
    candidates.into_iter().map(|(_, slot)| slot).collect()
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
        draw_matrix(PROFILE, &mut ChaCha8Rng::seed_from_u64(1))
    }

    /// Plans a healthy read, applies `changes`, and returns the slots that the next plan adds.
    fn find_added_slots(symbols: &[usize], changes: &[(usize, SlotStatus)]) -> Vec<usize> {
        let matrix = create_matrix();
        let mut statuses = [Available; 48];
        let first_plan = plan_read(PROFILE, &matrix, &statuses, symbols).unwrap();
        assert_eq!(first_plan.slots.len(), symbols.len());
        assert!(first_plan.decode_plan.is_none());
        first_plan
            .slots
            .iter()
            .for_each(|&slot| statuses[slot] = Requested);
        changes
            .iter()
            .for_each(|&(slot, status)| statuses[slot] = status);
        let mut slots = plan_read(PROFILE, &matrix, &statuses, symbols)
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
            let group_slots = PROFILE.group_slots(PROFILE.group_of(slot));
            draw_combination(
                &Vec::from_iter(group_slots.map(|slot| original.row(slot))),
                &mut rng,
            )
        });
        let matrix = Matrix::from_rows(32, rows);
        for symbol in 0..32 {
            let plan = plan_read(PROFILE, &matrix, &[Available; 48], &[symbol]).unwrap();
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
            let plan = plan_read(PROFILE, &matrix, &statuses, &symbols);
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
