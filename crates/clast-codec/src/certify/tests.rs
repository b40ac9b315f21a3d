//! The certifier against plain enumeration, and against codewords planted in larger codes.

mod grid;

use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{Profile, SlotSet, combine_rows, draw_certified_matrix, draw_fresh_row, draw_matrix};

/// (symbol count, group count, group size, tolerance) for which random draws often pass and fail.
const MARGINAL_CODES: [[usize; 4]; 6] = [
    [5, 3, 4, 6],
    [8, 2, 8, 7],
    [10, 3, 5, 3],
    [5, 5, 3, 8],
    [12, 2, 8, 3],
    [8, 4, 4, 6],
];

fn create_layout([symbol_count, group_count, group_size, tolerance]: [usize; 4]) -> Layout {
    Profile::new(
        symbol_count,
        group_count,
        group_size,
        tolerance,
        256 * symbol_count,
    )
    .unwrap()
    .group_layout()
}

fn is_fatal(matrix: &Matrix, lost_slots: &[usize]) -> bool {
    let survivors = (0..matrix.row_count()).filter(|slot| !lost_slots.contains(slot));
    matrix.select_rows(survivors).compute_rank() < matrix.column_count()
}

fn list_subsets(slot_count: usize, size: usize) -> impl Iterator<Item = Vec<usize>> {
    (0u32..1 << slot_count)
        .filter(move |mask| mask.count_ones() as usize == size)
        .map(move |mask| {
            (0..slot_count)
                .filter(|slot| mask >> slot & 1 == 1)
                .collect()
        })
}

fn certify_by_enumeration(layout: Layout, matrix: &Matrix) -> bool {
    let checks_are_valid = layout.iter_local_checks().all(|check| {
        let subsets = check.iter().map(|slot| check - SlotSet::from_iter([slot]));
        (subsets.chain([check]))
            .all(|slots| matrix.select_rows(slots.iter()).compute_rank() == check.len() - 1)
    });
    checks_are_valid
        && !list_subsets(layout.slot_count(), layout.tolerance())
            .any(|loss| is_fatal(matrix, &loss))
}

/// Checks the verdict, and that a reported loss is really fatal and within the tolerance.
fn check_verdict(
    layout: Layout,
    matrix: &Matrix,
    verdict: &Result<(), CertifyError>,
    expected_pass: bool,
) {
    assert_eq!(
        verdict.is_ok(),
        expected_pass,
        "{layout:?}: {verdict:?} for {matrix:?}"
    );
    if let Err(CertifyError::FatalLoss { slots }) = verdict {
        assert!(
            slots.len() <= layout.tolerance() && is_fatal(matrix, slots),
            "{layout:?}: {slots:?}"
        );
    }
}

fn certify_with_every_kernel(layout: Layout, matrix: &Matrix) -> Result<(), CertifyError> {
    let verdicts = Vec::from_iter(
        Kernel::detect_supported()
            .into_iter()
            .map(|kernel| certify_with_kernel(kernel, layout, matrix, None)),
    );
    assert!(
        verdicts.iter().all(|verdict| *verdict == verdicts[0]),
        "{verdicts:?}"
    );
    verdicts[0].clone()
}

fn iter_mintable_slots(layout: Layout) -> impl Iterator<Item = usize> {
    (0..layout.slot_count()).filter(move |&slot| layout.cross_group_of(slot).is_none())
}

fn replace_with_fresh_row(
    layout: Layout,
    matrix: &Matrix,
    slot: usize,
    rng: &mut impl Rng,
) -> Matrix {
    let mut updated = matrix.clone();
    updated.set_row(slot, &draw_fresh_row(layout, matrix, slot, rng));
    updated
}

/// Draws a matrix with valid groups whose first column is nonzero exactly in `support`.
fn plant_codeword(layout: Layout, support: &[usize], rng: &mut impl Rng) -> Matrix {
    let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
    for slot in 0..layout.slot_count() {
        rng.fill(matrix.row_mut(slot));
        matrix.row_mut(slot)[0] = u8::from(support.contains(&slot)) * rng.random_range(1..=u8::MAX);
    }
    for group in 0..layout.group_count() {
        let slot = layout
            .group_slots(group)
            .max_by_key(|slot| support.contains(slot))
            .unwrap();
        let mut draws =
            std::iter::repeat_with(|| replace_with_fresh_row(layout, &matrix, slot, rng));
        matrix = draws
            .find(|updated| (updated.row(slot)[0] != 0) == support.contains(&slot))
            .unwrap();
    }
    matrix
}

/// Lists the ways to write `weight` as a descending sum of parts from 2 to `max_part`.
fn list_partitions(weight: usize, max_part: usize) -> Vec<Vec<usize>> {
    if weight == 0 {
        return vec![Vec::new()];
    }
    let prepend_part = |part| {
        list_partitions(weight - part, part)
            .into_iter()
            .map(move |rest| [vec![part], rest].concat())
    };
    (2..=max_part.min(weight)).flat_map(prepend_part).collect()
}

fn draw_support(layout: Layout, partition: &[usize], rng: &mut impl Rng) -> Vec<usize> {
    let mut groups = Vec::from_iter(0..layout.group_count());
    groups.shuffle(rng);
    partition
        .iter()
        .zip(groups)
        .flat_map(|(&count, group)| layout.group_slots(group).choose_multiple(rng, count))
        .collect()
}

#[test]
fn verdicts_match_enumeration() {
    check_draws_by_enumeration(MARGINAL_CODES.map(create_layout));
}

fn check_draws_by_enumeration(layouts: [Layout; 6]) {
    const DRAW_COUNT: usize = 100;
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for layout in layouts {
        let mut pass_count = 0;
        for _ in 0..DRAW_COUNT {
            let matrix = draw_matrix(layout, &mut rng);
            let expected = certify_by_enumeration(layout, &matrix);
            check_verdict(
                layout,
                &matrix,
                &certify_with_every_kernel(layout, &matrix),
                expected,
            );
            pass_count += usize::from(expected);
        }
        assert!(
            (5..=DRAW_COUNT - 5).contains(&pass_count),
            "{layout:?}: {pass_count} draws passed"
        );
    }
}

#[test]
fn verdicts_on_sparse_matrices_match_enumeration() {
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    for layout in [
        [4, 3, 3, 3],
        [4, 2, 3, 1],
        [4, 3, 3, 2],
        [3, 6, 2, 5],
        [4, 3, 4, 4],
        [5, 1, 6, 1],
    ]
    .map(create_layout)
    {
        let mut verdict_counts = [0; 2];
        for _ in 0..300 {
            let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
            for slot in 0..layout.slot_count() {
                matrix.row_mut(slot).fill_with(|| rng.random_range(0..3));
            }
            for slot in (0..layout.slot_count()).step_by(layout.max_group_size()) {
                matrix = replace_with_fresh_row(layout, &matrix, slot, &mut rng);
            }
            let expected = certify_by_enumeration(layout, &matrix);
            check_verdict(
                layout,
                &matrix,
                &certify_with_every_kernel(layout, &matrix),
                expected,
            );
            verdict_counts[usize::from(expected)] += 1;
        }
        assert!(
            !verdict_counts.contains(&0),
            "{layout:?}: {verdict_counts:?}"
        );
    }
}

#[test]
fn update_verdicts_match_enumeration() {
    check_updates_by_enumeration(MARGINAL_CODES.map(create_layout));
}

fn check_updates_by_enumeration(layouts: [Layout; 6]) {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let mut rejection_count = 0;
    for layout in layouts {
        let mut matrix = draw_certified_matrix(layout, &mut rng);
        for changed_count in [0, 1, 1, 1, 1, 2].repeat(20) {
            let slots = iter_mintable_slots(layout).choose_multiple(&mut rng, changed_count);
            let updated = slots.into_iter().fold(matrix.clone(), |matrix, slot| {
                replace_with_fresh_row(layout, &matrix, slot, &mut rng)
            });
            let expected = certify_by_enumeration(layout, &updated);
            check_verdict(
                layout,
                &updated,
                &certify_update(layout, &matrix, &updated),
                expected,
            );
            if expected {
                matrix = updated
            } else {
                rejection_count += 1
            }
        }
    }
    assert!(
        (30..570).contains(&rejection_count),
        "{rejection_count} of 600 changes were rejected"
    );
}

/// This code has enough checks that only the planted loss is fatal, so a skipped loss is detected.
#[test]
fn every_support_of_a_medium_code_is_searched() {
    let layout = create_layout([4, 4, 4, 8]);
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for support in (2..=layout.tolerance()).flat_map(|size| list_subsets(layout.slot_count(), size))
    {
        if support
            .chunk_by(|&left, &right| layout.group_of(left) == layout.group_of(right))
            .all(|group| group.len() > 1)
        {
            let matrix = plant_codeword(layout, &support, &mut rng);
            check_verdict(layout, &matrix, &certify(layout, &matrix), false);
        }
    }
}

#[test]
fn default_layout_rejects_codewords_of_weight_10_and_accepts_weight_11() {
    let layout = Profile::DEFAULT.group_layout();
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    for weight in (0..=11).chain([10; 4]) {
        for partition in list_partitions(weight, layout.max_group_size()) {
            let matrix = plant_codeword(
                layout,
                &draw_support(layout, &partition, &mut rng),
                &mut rng,
            );
            let verdict = if weight == 10 {
                certify_with_every_kernel(layout, &matrix)
            } else {
                certify(layout, &matrix)
            };
            assert!(
                matches!(verdict, Ok(()) | Err(CertifyError::FatalLoss { .. })),
                "{verdict:?}"
            );
            check_verdict(layout, &matrix, &verdict, weight == 11);
        }
    }
}

#[test]
fn default_layout_rejects_an_update_that_reduces_weight_11_to_10() {
    let layout = Profile::DEFAULT.group_layout();
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    for partition in vec![list_partitions(11, layout.max_group_size()); 10].concat() {
        // The first part is at least 3, so a fresh row in its group can cancel the first column.
        let support = draw_support(layout, &partition, &mut rng);
        let matrix = plant_codeword(layout, &support, &mut rng);
        let mut draws = std::iter::repeat_with(|| {
            replace_with_fresh_row(layout, &matrix, support[0], &mut rng)
        });
        let updated = draws
            .find(|updated| updated.row(support[0])[0] == 0)
            .unwrap();
        check_verdict(
            layout,
            &updated,
            &certify_update(layout, &matrix, &updated),
            false,
        );
    }
}

#[test]
fn invalid_groups_and_shapes_are_rejected() {
    let layout = Profile::DEFAULT.group_layout();
    let matrix = draw_certified_matrix(layout, &mut ChaCha8Rng::seed_from_u64(7));
    let six_helpers = Vec::from_iter((8..14).map(|slot| matrix.row(slot)));
    for row in [
        &combine_rows(&[7; 6], &six_helpers),
        matrix.row(8),
        matrix.row(40),
        &[0; 32],
    ] {
        let mut updated = matrix.clone();
        updated.set_row(15, row);
        assert_eq!(
            certify(layout, &updated),
            Err(CertifyError::Group { group: 1 })
        );
        assert_eq!(
            certify_update(layout, &matrix, &updated),
            Err(CertifyError::Group { group: 1 })
        );
    }
    assert_eq!(
        certify(Profile::SMALL.group_layout(), &matrix),
        Err(CertifyError::Shape {
            row_count: 48,
            column_count: 32
        })
    );
}
