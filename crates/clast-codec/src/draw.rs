//! Random coding matrices and random combinations.

use rand::Rng;

use crate::{Layout, Matrix, certify, combine_rows};

/// Draws a combination of `rows` in which every weight is nonzero.
pub fn draw_combination(rows: &[&[u8]], rng: &mut impl Rng) -> Vec<u8> {
    let weights: Vec<u8> = rows.iter().map(|_| rng.random_range(1..=u8::MAX)).collect();
    combine_rows(&weights, rows)
}

/// Draws a systematic matrix with the layout's group structure, without certifying it.
///
/// Each group starts with its share of the unit rows, in symbol order. Dense random rows follow,
/// and the last row is a random combination of the others.
pub fn draw_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
    let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
    let mut symbols = 0..layout.symbol_count();
    for group in 0..layout.group_count() {
        let slots = layout.group_slots(group);
        let last_slot = slots.end - 1;
        let dense_start = slots.start + symbols.len().div_ceil(layout.group_count() - group);
        for (slot, symbol) in (slots.start..dense_start).zip(&mut symbols) {
            matrix.row_mut(slot)[symbol] = 1;
        }
        for slot in dense_start..last_slot {
            rng.fill(matrix.row_mut(slot));
        }
        let rows: Vec<&[u8]> = (slots.start..last_slot)
            .map(|slot| matrix.row(slot))
            .collect();
        let combination = draw_combination(&rows, rng);
        matrix.set_row(last_slot, &combination);
    }
    matrix
}

/// Repeats [`draw_matrix`] until [`certify`] accepts the result.
///
/// [`Profile::new`](crate::Profile::new) accepts only parameters for which a draw is likely to pass.
pub fn draw_certified_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
    loop {
        let matrix = draw_matrix(layout, rng);
        if certify(layout, &matrix).is_ok() {
            return matrix;
        }
    }
}
