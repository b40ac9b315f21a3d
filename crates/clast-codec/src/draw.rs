//! Random coding matrices and random combinations.

use rand::Rng;

use crate::grid::{find_unit_slots, get_stored_matrix, iter_sum_slots};
use crate::{Layout, LayoutKind, Matrix, certify, combine_rows};

/// Draws a combination of `rows` in which every weight is nonzero.
pub fn draw_combination(rows: &[&[u8]], rng: &mut impl Rng) -> Vec<u8> {
    let weights: Vec<u8> = rows.iter().map(|_| rng.random_range(1..=u8::MAX)).collect();
    combine_rows(&weights, rows)
}

/// Draws a row for `slot` that combines the other rows of its group, with no zero weight.
pub fn draw_fresh_row(layout: Layout, matrix: &Matrix, slot: usize, rng: &mut impl Rng) -> Vec<u8> {
    let others = (layout.group_slots(layout.group_of(slot))).filter(|&other| other != slot);
    draw_combination(&Vec::from_iter(others.map(|other| matrix.row(other))), rng)
}

/// Draws a systematic matrix with the layout's local checks, without certifying it.
///
/// The unit rows are in symbol order, and the last row of each group is a random combination of the others.
pub fn draw_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
    match layout.kind() {
        LayoutKind::Groups => draw_group_matrix(layout, rng),
        LayoutKind::Grid => draw_grid_matrix(layout, rng),
    }
}

/// Each group starts with its share of the unit rows, and dense random rows follow.
fn draw_group_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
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
        matrix.set_row(last_slot, &draw_fresh_row(layout, &matrix, last_slot, rng));
    }
    matrix
}

/// Draws the dense rows and the last row of each group at random.
fn draw_grid_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
    let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
    let unit_slots = find_unit_slots(layout);
    for slot in (0..layout.slot_count()).filter(|&slot| !unit_slots.contains(slot)) {
        rng.fill(matrix.row_mut(slot));
    }
    for (symbol, slot) in unit_slots.iter().enumerate() {
        matrix.row_mut(slot)[symbol] = 1;
    }
    for (cross_group, sum_slot) in iter_sum_slots(layout).enumerate() {
        let others = (layout.cross_group_slots(cross_group)).filter(|&slot| slot != sum_slot);
        let rows = Vec::from_iter(others.map(|slot| matrix.row(slot)));
        matrix.set_row(sum_slot, &combine_rows(&vec![1; rows.len()], &rows));
    }
    for slot in layout.iter_groups().map(|slots| slots.end - 1) {
        matrix.set_row(slot, &draw_fresh_row(layout, &matrix, slot, rng));
    }
    matrix
}

/// Returns a systematic matrix that [`certify`] accepts: the stored one for the default grid, and
/// otherwise the first result of [`draw_matrix`] that passes.
///
/// [`Profile::new`](crate::Profile::new) accepts only parameters for which a draw is likely to pass.
pub fn draw_certified_matrix(layout: Layout, rng: &mut impl Rng) -> Matrix {
    if let Some(matrix) = get_stored_matrix(layout) {
        return matrix.clone();
    }
    loop {
        let matrix = draw_matrix(layout, rng);
        if certify(layout, &matrix).is_ok() {
            return matrix;
        }
    }
}
