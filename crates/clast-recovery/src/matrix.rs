//! Completes the rows of a volume's surviving slot files to a certified matrix (I1).
//!
//! A missing slot has no data, so it may get any row that certifies: repair produces whichever row
//! the volume table names.

use std::sync::Arc;

use clast_codec::{Matrix, Profile, RankTracker, certify, draw_combination, draw_matrix};
use rand::Rng;

const MAX_DRAW_COUNT: usize = 32;

/// Returns a certified matrix with the known `rows`. It keeps the other rows of the certified
/// matrix `base` if it can.
pub(crate) fn complete_matrix(
    profile: Profile,
    base: Option<&Arc<Matrix>>,
    rows: &[Option<&[u8]>],
) -> Option<Arc<Matrix>> {
    let overlaid = base.map(|base| overlay_rows(Matrix::clone(base), rows));
    if let Some(base) = base.filter(|&base| Some(&**base) == overlaid.as_ref()) {
        return Some(base.clone());
    }
    let draw_count = if rows.contains(&None) {
        MAX_DRAW_COUNT
    } else {
        1
    };
    // A repair can give a neighbour a row with which the unit row of a missing slot never certifies.
    let draws =
        (0..draw_count).map(|index| draw_missing_rows(profile, rows, index < MAX_DRAW_COUNT / 2));
    let mut candidates = overlaid.into_iter().chain(draws);
    candidates
        .find(|matrix| certify(profile.group_layout(), matrix).is_ok())
        .map(Arc::new)
}

fn overlay_rows(mut matrix: Matrix, rows: &[Option<&[u8]>]) -> Matrix {
    for (slot, row) in rows.iter().enumerate() {
        if let Some(row) = row {
            matrix.set_row(slot, row);
        }
    }
    matrix
}

/// Fills each group's span with new rows, and its last slot with a combination. If `is_systematic`,
/// unit rows return where they can.
fn draw_missing_rows(profile: Profile, rows: &[Option<&[u8]>], is_systematic: bool) -> Matrix {
    let rng = &mut rand::rng();
    let mut matrix = draw_matrix(profile.group_layout(), rng);
    if !is_systematic {
        (0..profile.group_layout().slot_count()).for_each(|slot| rng.fill(matrix.row_mut(slot)));
    }
    let mut matrix = overlay_rows(matrix, rows);
    for slots in (0..profile.group_count()).map(|group| profile.group_layout().group_slots(group)) {
        let (mut filled, missing): (Vec<_>, Vec<_>) = slots.partition(|&slot| rows[slot].is_some());
        let mut span = RankTracker::new(profile.symbol_count());
        for &slot in &filled {
            span.insert(matrix.row(slot));
        }
        for slot in missing {
            if span.rank() < profile.min_group_size() - 1 {
                span.insert(matrix.row(slot));
            } else if !span.contains(matrix.row(slot)) {
                let neighbours = Vec::from_iter(filled.iter().map(|&slot| matrix.row(slot)));
                let combination = draw_combination(&neighbours, rng);
                matrix.set_row(slot, &combination);
            }
            filled.push(slot);
        }
    }
    matrix
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn rows_of_a_certified_matrix_are_completed_although_a_unit_row_has_changed_its_slot() {
        let profile = Profile::SMALL;
        let matrix = clast_codec::draw_certified_matrix(
            profile.group_layout(),
            &mut ChaCha8Rng::seed_from_u64(1),
        );
        let mut rows = Vec::from_iter(
            (0..profile.group_layout().slot_count()).map(|slot| Some(matrix.row(slot))),
        );
        rows[0] = rows[1].take();
        let completed = complete_matrix(profile, None, &rows).unwrap();
        assert_eq!(completed.row(0), matrix.row(1));
    }
}
