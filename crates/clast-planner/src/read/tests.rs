use clast_codec::{LayoutKind, Profile, draw_combination, draw_matrix};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{SlotStatus::*, *};

const GROUPS: Layout = Profile::DEFAULT.group_layout();

fn create_matrix() -> Matrix {
    draw_matrix(GROUPS, &mut ChaCha8Rng::seed_from_u64(1))
}

fn get_equal_costs() -> Vec<Duration> {
    vec![Duration::ZERO; GROUPS.slot_count()]
}

#[test]
fn global_recovery_avoids_expensive_slots_and_has_spares() {
    let mut statuses = [Available; 48];
    statuses[..2].fill(Failed);
    let is_expensive = |slot: usize| slot < 8 || slot.is_multiple_of(8);
    let get_costs =
        || Vec::from_iter((0..48).map(|slot| Duration::from_secs(is_expensive(slot).into())));
    let plan = plan_read(GROUPS, &create_matrix(), &statuses, &[0], get_costs).unwrap();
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
    let first_plan = plan_read(GROUPS, &matrix, &statuses, symbols, get_equal_costs).unwrap();
    assert_eq!(first_plan.slots.len(), symbols.len());
    assert!(first_plan.decode_plan.is_none());
    first_plan
        .slots
        .iter()
        .for_each(|&slot| statuses[slot] = Requested);
    changes
        .iter()
        .for_each(|&(slot, status)| statuses[slot] = status);
    let mut slots = plan_read(GROUPS, &matrix, &statuses, symbols, get_equal_costs)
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
        let group_slots = GROUPS.group_slots(GROUPS.group_of(slot));
        draw_combination(
            &Vec::from_iter(group_slots.map(|slot| original.row(slot))),
            &mut rng,
        )
    });
    let matrix = Matrix::from_rows(32, rows);
    for symbol in 0..32 {
        let plan = plan_read(
            GROUPS,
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
    for layout in Profile::DEFAULT.iter_layouts() {
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let (matrix, slot_count) = (draw_matrix(layout, &mut rng), layout.slot_count());
        let mut plan_count = 0;
        for _ in 0..500 {
            let choices = [Requested, Available, Suspect, Late, Failed, Failed];
            let statuses =
                Vec::from_iter((0..slot_count).map(|_| *choices.choose(&mut rng).unwrap()));
            let symbols = [rng.random_range(0..32)];
            let unfailed_slots = (0..slot_count).filter(|&slot| statuses[slot] != Failed);
            let plan = plan_read(layout, &matrix, &statuses, &symbols, || {
                vec![Duration::ZERO; slot_count]
            });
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
            (50..480).contains(&plan_count),
            "{plan_count} of 500 cases have a plan"
        );
    }
}

fn create_grid() -> (Layout, Matrix) {
    let layout = Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap();
    (
        layout,
        draw_matrix(layout, &mut ChaCha8Rng::seed_from_u64(1)),
    )
}

/// Plans a read of the unit rows in `slots` of a grid without `failed_slots`.
fn plan_grid_read(slots: &[usize], failed_slots: SlotSet, expensive_slots: SlotSet) -> ReadPlan {
    let (layout, matrix) = create_grid();
    let statuses = Vec::from_iter((0..50).map(|slot| {
        if failed_slots.contains(slot) {
            Failed
        } else {
            Available
        }
    }));
    let symbols = Vec::from_iter(slots.iter().filter_map(|&slot| matrix.unit_symbol(slot)));
    let get_costs = || {
        Vec::from_iter(
            (0..50).map(|slot| Duration::from_secs(expensive_slots.contains(slot).into())),
        )
    };
    plan_read(layout, &matrix, &statuses, &symbols, get_costs).unwrap()
}

#[test]
fn grid_recovers_any_run_of_a_failed_site_from_its_cross_group() {
    let (layout, matrix) = create_grid();
    for slot in (0..50).filter(|&slot| matrix.unit_symbol(slot).is_some()) {
        let site = layout.group_slots(layout.group_of(slot)).collect();
        let plan = plan_grid_read(&[slot], site, SlotSet::EMPTY);
        let cross_group = layout.cross_group_slots(layout.cross_group_of(slot).unwrap());
        assert!(
            !plan.is_global
                && plan
                    .slots
                    .into_iter()
                    .eq(cross_group.filter(|&other| other != slot))
        );
    }
}

#[test]
fn grid_avoids_the_check_with_an_expensive_slot() {
    let plan = plan_grid_read(&[1], SlotSet::from_iter([1]), SlotSet::from_iter([19]));
    assert_eq!(plan.slots, [0, 2, 3, 4, 5, 6, 7, 8]);
}

#[test]
fn grid_combines_two_checks_if_both_of_a_slot_have_another_loss() {
    let plan = plan_grid_read(&[1], SlotSet::from_iter([1, 2, 19]), SlotSet::EMPTY);
    assert!(
        !plan.is_global && plan.slots.len() == 11,
        "{:?}",
        plan.slots
    );
}

#[test]
fn whole_grid_stripe_takes_one_coded_row_for_each_loss() {
    let (layout, _) = create_grid();
    for site in layout.iter_groups() {
        let plan = plan_grid_read(&Vec::from_iter(0..50), site.collect(), SlotSet::EMPTY);
        assert_eq!(plan.slots.len(), 32);
    }
}
