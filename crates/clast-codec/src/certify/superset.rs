//! Decides whether a set of slots that may exceed the tolerance contains a fatal loss.

use std::ops::ControlFlow;

use crate::span::Solver;
use crate::{Layout, Matrix};

/// A set of slots, one bit each.
pub(super) type SlotMask = u64;

/// Breaks with the support of a codeword that lies within `superset` and within the tolerance.
///
/// `checks` are the global checks, scaled so that every local coefficient is 1.
#[cold]
pub(super) fn check_superset(
    layout: Layout,
    checks: &[Vec<u8>],
    superset: SlotMask,
) -> ControlFlow<Vec<usize>> {
    let supports = compute_supports(layout, checks, superset);
    if let Some(support) = supports
        .iter()
        .find(|support| support.len() <= layout.tolerance())
    {
        return ControlFlow::Break(support.clone());
    }
    // A combination of several codewords can be lighter than each, but then it omits some slot
    // of the first.
    if let [first, _, ..] = &supports[..] {
        for slot in first {
            check_superset(layout, checks, superset & !(1 << slot))?;
        }
    }
    ControlFlow::Continue(())
}

/// Returns the supports of a basis of the codewords that are zero outside `superset`.
fn compute_supports(layout: Layout, checks: &[Vec<u8>], superset: SlotMask) -> Vec<Vec<usize>> {
    let slots: Vec<usize> = (0..layout.slot_count())
        .filter(|slot| superset >> slot & 1 == 1)
        .collect();
    let mut columns = Matrix::zero(slots.len(), layout.group_count() + checks.len());
    for (index, &slot) in slots.iter().enumerate() {
        let (local, global) = columns.row_mut(index).split_at_mut(layout.group_count());
        local[layout.group_of(slot)] = 1;
        for (element, check) in global.iter_mut().zip(checks) {
            *element = check[slot];
        }
    }
    let codewords = Solver::new(columns.column_count(), columns.rows()).into_dependencies();
    codewords
        .into_iter()
        .map(|codeword| {
            slots
                .iter()
                .zip(codeword)
                .filter_map(|(&slot, element)| (element != 0).then_some(slot))
                .collect()
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Elimination expresses slots 3 and 4 by slots 0 to 2, so both basis codewords have weight 4.
    #[test]
    fn light_combination_of_heavy_codewords_is_found() {
        let layout = crate::Profile::new(6, 2, 5, 2, 384).unwrap().group_layout();
        for (last_point, expected) in [(7, Some(vec![3, 4])), (9, None)] {
            let checks = [vec![0, 1, 0, 2, 2], vec![0, 0, 1, 7, last_point]];
            assert_eq!(
                check_superset(layout, &checks, 0b11111).break_value(),
                expected
            );
        }
    }
}
