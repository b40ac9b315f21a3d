//! Completes the rows of a volume's surviving slot files to a certified matrix (I1).
//!
//! A missing slot has no data, so it may get any row that certifies: repair produces whichever row
//! the volume table names.

use std::ops::{BitOr, Range};
use std::sync::Arc;

use clast_codec::{
    CertifyError, Layout, LayoutKind, Matrix, RankTracker, SlotSet, certify, draw_certified_matrix,
    draw_combination, draw_fresh_row, draw_matrix,
};
use rand::Rng;
use rand::seq::IteratorRandom;

const MAX_DRAW_COUNT: usize = 32;
/// The rows of a certified matrix of the default grid need far fewer: see journal/certifier.md.
const MAX_REDRAW_COUNT: usize = 4096;

/// Returns a certified matrix with the known `rows`. It keeps the other rows of `base`, a certified
/// matrix of `layout`, if it can. The error has the slots of which one must give up its known row.
pub(crate) fn complete_matrix(
    layout: Layout,
    base: Option<&Arc<Matrix>>,
    rows: &[Option<&[u8]>],
) -> Result<Arc<Matrix>, SlotSet> {
    // The rows in cross groups are the same in every certified draw, and repair never changes them.
    let grid_base = (base.is_none() && layout.kind() == LayoutKind::Grid)
        .then(|| Arc::new(draw_certified_matrix(layout, &mut rand::rng())));
    let base = base.or(grid_base.as_ref());
    let overlaid = base.map(|base| overlay_rows(Matrix::clone(base), rows));
    if let Some(base) = base.filter(|&base| Some(&**base) == overlaid.as_ref()) {
        return Ok(base.clone());
    }
    let known_slots = SlotSet::from_iter((0..rows.len()).filter(|&slot| rows[slot].is_some()));
    if layout.kind() == LayoutKind::Grid
        && let Some(matrix) = overlaid
    {
        return redraw_missing_rows(layout, matrix, known_slots).map(Arc::new);
    }
    let draw_count = if rows.contains(&None) {
        MAX_DRAW_COUNT
    } else {
        1
    };
    // A repair can give a neighbour a row with which the unit row of a missing slot never certifies.
    let draws =
        (0..draw_count).map(|index| draw_missing_rows(layout, rows, index < MAX_DRAW_COUNT / 2));
    let mut candidates = overlaid.into_iter().chain(draws);
    let matrix = candidates.find(|matrix| certify(layout, matrix).is_ok());
    matrix.map(Arc::new).ok_or(known_slots)
}

/// While `matrix` fails, redraws one missing row outside the cross groups on which the failure depends.
///
/// Each such row of the default grid passes with a probability of a fifth to a half, so drawing all
/// of them at once would hardly ever succeed.
fn redraw_missing_rows(
    layout: Layout,
    mut matrix: Matrix,
    known_slots: SlotSet,
) -> Result<Matrix, SlotSet> {
    let rng = &mut rand::rng();
    let select_mintable_slots = |slots: Range<usize>| {
        SlotSet::from_iter(slots.filter(|&slot| layout.cross_group_of(slot).is_none()))
    };
    for _ in 0..MAX_REDRAW_COUNT {
        let causes = match certify(layout, &matrix) {
            Ok(()) => return Ok(matrix),
            Err(CertifyError::Group { group }) => select_mintable_slots(layout.group_slots(group)),
            // The row of a lost slot cannot matter, nor that of a group without a lost slot.
            Err(CertifyError::FatalLoss { slots }) => {
                let groups = slots.iter().map(|&slot| layout.group_of(slot));
                let neighbours =
                    groups.map(|group| select_mintable_slots(layout.group_slots(group)));
                neighbours.fold(SlotSet::EMPTY, BitOr::bitor) - SlotSet::from_iter(slots)
            }
            Err(_) => SlotSet::EMPTY,
        };
        match (causes - known_slots).iter().choose(rng) {
            Some(slot) => matrix.set_row(slot, &draw_fresh_row(layout, &matrix, slot, rng)),
            None if causes.is_empty() => break,
            None => return Err(causes),
        }
    }
    Err(known_slots)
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
fn draw_missing_rows(layout: Layout, rows: &[Option<&[u8]>], is_systematic: bool) -> Matrix {
    let rng = &mut rand::rng();
    let mut matrix = draw_matrix(layout, rng);
    if !is_systematic {
        (0..layout.slot_count()).for_each(|slot| rng.fill(matrix.row_mut(slot)));
    }
    let mut matrix = overlay_rows(matrix, rows);
    for slots in layout.iter_groups() {
        let group_size = slots.len();
        let (mut filled, missing): (Vec<_>, Vec<_>) = slots.partition(|&slot| rows[slot].is_some());
        let mut span = RankTracker::new(layout.symbol_count());
        for &slot in &filled {
            span.insert(matrix.row(slot));
        }
        for slot in missing {
            if span.rank() < group_size - 1 {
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
    use clast_codec::{Profile, certify_update};
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn list_rows(matrix: &Matrix, absent_slots: SlotSet) -> Vec<Option<&[u8]>> {
        let rows = matrix.rows().enumerate();
        Vec::from_iter(rows.map(|(slot, row)| (!absent_slots.contains(slot)).then_some(row)))
    }

    fn list_mintable_slots(layout: Layout) -> Vec<usize> {
        Vec::from_iter(
            (0..layout.slot_count()).filter(|&slot| layout.cross_group_of(slot).is_none()),
        )
    }

    /// Returns the result of a repair of `slot` that is certified or, if `should_pass` is false, rejected.
    fn mint_row(
        layout: Layout,
        matrix: &Matrix,
        slot: usize,
        should_pass: bool,
        rng: &mut impl Rng,
    ) -> Matrix {
        let mut updated = matrix.clone();
        loop {
            updated.set_row(slot, &draw_fresh_row(layout, matrix, slot, rng));
            match certify_update(layout, matrix, &updated) {
                Ok(()) if should_pass => return updated,
                Err(CertifyError::FatalLoss { .. }) if !should_pass => return updated,
                _ => {}
            }
        }
    }

    #[test]
    fn rows_of_a_certified_matrix_are_completed_although_a_unit_row_has_changed_its_slot() {
        let layout = Profile::SMALL.group_layout();
        let matrix = draw_certified_matrix(layout, &mut ChaCha8Rng::seed_from_u64(1));
        let mut rows = list_rows(&matrix, SlotSet::EMPTY);
        rows[0] = rows[1].take();
        let completed = complete_matrix(layout, None, &rows).unwrap();
        assert_eq!(completed.row(0), matrix.row(1));
    }

    #[test]
    fn grid_with_minted_rows_keeps_every_known_row() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        for profile in [Profile::SMALL, Profile::DEFAULT] {
            let layout = profile.get_layout(LayoutKind::Grid).unwrap();
            let mintable_slots = list_mintable_slots(layout);
            let mut matrix = draw_certified_matrix(layout, rng);
            for absent_mintable_count in 0..=mintable_slots.len() {
                let outdated = Arc::new(matrix.clone());
                for &slot in &mintable_slots {
                    matrix = mint_row(layout, &matrix, slot, true, rng);
                }
                let slots =
                    (mintable_slots.iter().copied()).choose_multiple(rng, absent_mintable_count);
                let mut absent_slots = SlotSet::from_iter(slots);
                while absent_slots.len() < layout.tolerance() {
                    absent_slots.insert(rng.random_range(0..layout.slot_count()));
                }
                let rows = list_rows(&matrix, absent_slots);
                for base in [None, Some(&outdated)] {
                    let completed = complete_matrix(layout, base, &rows).unwrap();
                    assert_eq!(certify(layout, &completed), Ok(()));
                    assert_eq!(list_rows(&completed, absent_slots), rows);
                }
            }
        }
    }

    #[test]
    fn conflict_in_a_grid_names_only_slots_that_repair_redraws() {
        let rng = &mut ChaCha8Rng::seed_from_u64(3);
        let layout = Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap();
        let matrix = mint_row(layout, &draw_certified_matrix(layout, rng), 25, false, rng);
        let suspects =
            complete_matrix(layout, None, &list_rows(&matrix, SlotSet::EMPTY)).unwrap_err();
        assert!(suspects.contains(25), "{suspects:?}");
        assert!((suspects - SlotSet::from_iter(list_mintable_slots(layout))).is_empty());
        assert!(complete_matrix(layout, None, &list_rows(&matrix, suspects)).is_ok());
    }
}
