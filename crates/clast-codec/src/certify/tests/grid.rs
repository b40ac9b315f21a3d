//! The same comparisons for layouts with cross groups.

use std::collections::BTreeSet;

use super::*;
use crate::layout::GridShape;
use crate::{LayoutKind, RankTracker, draw_combination};

/// Codes for `create_layout`, with a count of long groups and one of cross groups. Each has dense
/// checks, and random draws often pass and fail.
const MARGINAL_GRIDS: [([usize; 4], [usize; 2]); 6] = [
    ([6, 3, 5, 7], [0, 4]),
    ([6, 3, 5, 8], [1, 3]),
    ([6, 3, 5, 8], [1, 4]),
    ([4, 4, 3, 7], [0, 2]),
    ([7, 4, 4, 7], [0, 3]),
    ([6, 5, 3, 7], [0, 2]),
];

fn create_grid((code, [long_group_count, cross_group_count]): ([usize; 4], [usize; 2])) -> Layout {
    let shape = GridShape {
        long_group_count,
        cross_group_count,
        site_tolerance: 0,
    };
    Layout::with_grid(create_layout(code).profile(), shape)
}

fn get_default_grid() -> Layout {
    Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap()
}

/// Returns whether no local check has exactly one slot of `loss`.
fn is_stopping_set(layout: Layout, loss: SlotSet) -> bool {
    (layout.iter_local_checks()).all(|check| (check & loss).len() != 1)
}

/// Returns a basis of the vectors that are zero outside `slots` and satisfy `checks`.
fn solve_checks(checks: &[Vec<u8>], slots: SlotSet, slot_count: usize) -> Vec<Vec<u8>> {
    let get_column =
        |slot: usize| Vec::from_iter(checks.iter().map(|check| check[slot]).chain([0]));
    let columns = Matrix::from_rows(checks.len() + 1, slots.iter().map(get_column));
    let solutions = Solver::new(columns.column_count(), columns.rows()).into_dependencies();
    let expand = |solution| expand_elements(slots, solution, slot_count);
    solutions.into_iter().map(expand).collect()
}

fn expand_elements(slots: SlotSet, elements: Vec<u8>, slot_count: usize) -> Vec<u8> {
    let mut expanded = vec![0; slot_count];
    (slots.iter().zip(elements)).for_each(|(slot, element)| expanded[slot] = element);
    expanded
}

/// Returns the local checks of `matrix`, followed by dense ones that complete them to a basis.
fn list_checks(layout: Layout, matrix: &Matrix) -> Vec<Vec<u8>> {
    let local_checks = layout.iter_local_checks().map(|slots| {
        let check = compute_local_check(matrix, slots.iter()).unwrap();
        expand_elements(slots, check, layout.slot_count())
    });
    let mut span = RankTracker::new(layout.slot_count());
    let checks = local_checks.chain(compute_checks(matrix).unwrap());
    checks.filter(|check| span.insert(check)).collect()
}

/// Returns a matrix with a codeword that is nonzero exactly in the stopping set `support`.
///
/// It changes few columns of `checks`, because a random matrix of the default grid has other fatal losses.
fn plant_grid_codeword(
    layout: Layout,
    checks: &[Vec<u8>],
    support: SlotSet,
    rng: &mut impl Rng,
) -> Matrix {
    let (slot_count, local_count) = (layout.slot_count(), layout.iter_local_checks().count());
    let mut changed_slots = SlotSet::EMPTY;
    for _ in 0..1000 {
        changed_slots.insert(support.iter().choose(rng).unwrap());
        let find_changed_slot = |check: &[u8]| changed_slots.iter().find(|&slot| check[slot] != 0);
        let kept_checks =
            (checks[..local_count].iter()).filter(|check| find_changed_slot(check).is_none());
        let basis = solve_checks(&Vec::from_iter(kept_checks.cloned()), support, slot_count);
        let codeword = draw_combination(&Vec::from_iter(basis.iter().map(Vec::as_slice)), rng);
        if codeword.iter().filter(|&&element| element != 0).count() < support.len() {
            continue;
        }
        let mut planted = checks.to_vec();
        for check in &mut planted {
            let products =
                (check.iter().zip(&codeword)).map(|(&left, &right)| field::multiply(left, right));
            let syndrome = products.fold(0, |sum, product| sum ^ product);
            let slot = find_changed_slot(check)
                .or(changed_slots.iter().next())
                .unwrap();
            check[slot] ^= field::multiply(syndrome, field::invert(codeword[slot]));
        }
        let columns = solve_checks(&planted, (0..slot_count).collect(), slot_count);
        let get_row = |slot: usize| Vec::from_iter(columns.iter().map(|column| column[slot]));
        let matrix = Matrix::from_rows(columns.len(), (0..slot_count).map(get_row));
        if compute_group_coefficients(layout, &matrix).is_ok() {
            return matrix;
        }
    }
    panic!("no valid matrix has a codeword in {support:?}");
}

/// Plants `support` until the certifier reports that loss, and not one that the planting added by chance.
fn check_planted_loss(layout: Layout, checks: &[Vec<u8>], support: SlotSet, rng: &mut impl Rng) {
    let is_reported = (0..200).any(|_| {
        let matrix = plant_grid_codeword(layout, checks, support, rng);
        let verdict = certify(layout, &matrix);
        check_verdict(layout, &matrix, &verdict, false);
        matches!(verdict, Err(CertifyError::FatalLoss { slots }) if support.iter().eq(slots.clone()))
    });
    assert!(is_reported, "{layout:?}: {support:?} was never reported");
}

#[test]
fn verdicts_match_enumeration() {
    check_draws_by_enumeration(MARGINAL_GRIDS.map(create_grid));
}

#[test]
fn update_verdicts_match_enumeration() {
    check_updates_by_enumeration(MARGINAL_GRIDS.map(create_grid));
}

#[test]
fn every_stopping_set_of_a_medium_grid_is_searched() {
    let layout = create_grid(([6, 4, 4, 8], [1, 3]));
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let checks = list_checks(layout, &draw_certified_matrix(layout, rng));
    let losses = (1..1 << layout.slot_count()).map(SlotSet);
    for loss in
        losses.filter(|&loss| loss.len() <= layout.tolerance() && is_stopping_set(layout, loss))
    {
        check_planted_loss(layout, &checks, loss, rng);
    }
}

/// A shape is the sorted slot counts of a loss in the groups and in the cross groups.
#[test]
fn default_grid_rejects_a_codeword_of_each_shape() {
    let layout = get_default_grid();
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let checks = list_checks(layout, &draw_certified_matrix(layout, rng));
    let mut groups = Vec::from_iter(layout.iter_local_checks());
    let cross_groups = groups.split_off(layout.group_count());
    let mut shapes = BTreeSet::new();
    for partition in (2..=10).flat_map(|weight| list_partitions(weight, 7)) {
        for sample_index in 0..50_000 {
            // A loss that is spread over many cross groups is seldom a stopping set.
            let omitted = cross_groups
                .iter()
                .choose_multiple(rng, 2 + sample_index % 6);
            let omitted = omitted
                .into_iter()
                .fold(SlotSet::EMPTY, |set, &slots| set | slots);
            groups.shuffle(rng);
            let choices = groups.iter().zip(&partition);
            let support =
                SlotSet::from_iter(choices.flat_map(|(&slots, &count)| {
                    (slots - omitted).iter().choose_multiple(rng, count)
                }));
            if support.len() < partition.iter().sum() || !is_stopping_set(layout, support) {
                continue;
            }
            let mut counts =
                Vec::from_iter(cross_groups.iter().map(|&check| (check & support).len()));
            counts.sort_unstable();
            if shapes.insert((partition.clone(), counts)) {
                check_planted_loss(layout, &checks, support, rng);
            }
        }
    }
    // A separate enumeration of all stopping sets found as many.
    assert_eq!(shapes.len(), 190);
}

#[test]
fn default_grid_has_the_same_verdicts_for_an_update_and_from_scratch() {
    let layout = get_default_grid();
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let mut matrix = draw_certified_matrix(layout, rng);
    let mut pass_count = 0;
    for slot in Vec::from_iter(iter_mintable_slots(layout)).repeat(25) {
        let updated = replace_with_fresh_row(layout, &matrix, slot, rng);
        let expected = certify(layout, &updated).is_ok();
        check_verdict(
            layout,
            &updated,
            &certify_update(layout, &matrix, &updated),
            expected,
        );
        if expected {
            (matrix, pass_count) = (updated, pass_count + 1);
        }
    }
    assert!(
        (40..120).contains(&pass_count),
        "{pass_count} of 200 draws passed"
    );
    assert_eq!(certify_with_every_kernel(layout, &matrix), Ok(()));
}

#[test]
fn certified_grids_survive_a_whole_group_and_the_site_tolerance() {
    let rng = &mut ChaCha8Rng::seed_from_u64(4);
    for profile in [Profile::SMALL, Profile::DEFAULT] {
        let layout = profile.get_layout(LayoutKind::Grid).unwrap();
        let matrix = draw_certified_matrix(layout, rng);
        let mut losses = BTreeSet::from_iter(layout.iter_groups().map(SlotSet::from_iter));
        for _ in 0..layout.site_tolerance().unwrap() {
            let extend_loss =
                |loss| (0..layout.slot_count()).map(move |slot| loss | SlotSet(1 << slot));
            losses = losses.into_iter().flat_map(extend_loss).collect();
        }
        for loss in losses {
            assert!(!is_fatal(&matrix, &Vec::from_iter(loss.iter())), "{loss:?}");
        }
    }
}

#[test]
fn fresh_row_in_a_cross_group_is_rejected() {
    let layout = get_default_grid();
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let matrix = draw_certified_matrix(layout, rng);
    let updated = replace_with_fresh_row(layout, &matrix, 12, rng);
    let expected = Err(CertifyError::CrossGroup { cross_group: 3 });
    assert_eq!(certify_update(layout, &matrix, &updated), expected);
}
