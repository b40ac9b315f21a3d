//! Completes the rows of a volume's surviving slot files to a certified matrix (I1).
//!
//! A missing slot has no data, so it may get any row that certifies: repair produces whichever row
//! the volume table names.

use std::sync::Arc;

use clast_codec::{Matrix, Profile, RankTracker, certify, draw_combination, draw_matrix};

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
    let draws = (0..draw_count).map(|_| draw_missing_rows(profile, rows));
    let mut candidates = overlaid.into_iter().chain(draws);
    candidates
        .find(|matrix| certify(profile, matrix).is_ok())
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

/// Fills each group's span with the rows of a new systematic matrix, so that unit rows return where
/// they can, and fills its last slot with a combination.
fn draw_missing_rows(profile: Profile, rows: &[Option<&[u8]>]) -> Matrix {
    let rng = &mut rand::rng();
    let mut matrix = overlay_rows(draw_matrix(profile, rng), rows);
    for slots in (0..profile.group_count()).map(|group| profile.group_slots(group)) {
        let (mut filled, missing): (Vec<_>, Vec<_>) = slots.partition(|&slot| rows[slot].is_some());
        let mut span = RankTracker::new(profile.symbol_count());
        for &slot in &filled {
            span.insert(matrix.row(slot));
        }
        for slot in missing {
            if span.rank() < profile.group_size() - 1 {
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
