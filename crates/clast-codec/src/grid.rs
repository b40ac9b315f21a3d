//! Systematic matrices for layouts with cross groups.
//!
//! The default grid has these rows, with one column per group and one line per cross group:
//!
//! ```text
//! x u u u u u      u  a unit row
//! u x u u u u      x  the sum of the other rows of its cross group
//! u u x u u u      d  a dense row
//! u u u x u u      s  a combination of the other rows of its group, with no zero weight
//! u u u u x u
//! u u u u u x
//! u u d d d x
//! d d s s s s      outside the cross groups
//! s s
//! ```

use std::sync::LazyLock;

use crate::span::Solver;
use crate::{Layout, LayoutKind, Matrix, Profile, SlotSet};

/// A parity-check matrix of the default grid, with one check per line in hexadecimal. A local search
/// found it, because a random one has about 12 fatal losses.
const STORED_CHECKS: &str = include_str!("grid-32-50.txt");

/// Returns the certified matrix that is stored for `layout`, if there is one.
pub(crate) fn get_stored_matrix(layout: Layout) -> Option<&'static Matrix> {
    static MATRIX: LazyLock<Matrix> = LazyLock::new(|| {
        let layout = Profile::DEFAULT.get_layout(LayoutKind::Grid);
        let checks = (STORED_CHECKS.lines())
            .map(|line| hex::decode(line).expect("STORED_CHECKS is hexadecimal"));
        build_systematic_matrix(
            layout.expect("the default profile has a grid"),
            &Vec::from_iter(checks),
        )
    });
    (layout.kind() == LayoutKind::Grid && layout.profile().has_code_of(Profile::DEFAULT))
        .then(|| &*MATRIX)
}

/// Solves `checks` for the rows that are not unit rows.
fn build_systematic_matrix(layout: Layout, checks: &[Vec<u8>]) -> Matrix {
    let get_column = |slot: usize| Vec::from_iter(checks.iter().map(|check| check[slot]));
    let unit_slots = find_unit_slots(layout);
    let coded_slots = SlotSet::from_iter(0..layout.slot_count()) - unit_slots;
    let columns = Matrix::from_rows(checks.len(), coded_slots.iter().map(get_column));
    let solver = Solver::new(checks.len(), columns.rows());
    let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
    for (symbol, unit_slot) in unit_slots.iter().enumerate() {
        matrix.row_mut(unit_slot)[symbol] = 1;
        let weights = (solver.solve_weights(&get_column(unit_slot)))
            .expect("the columns of coded_slots are independent");
        for (slot, weight) in coded_slots.iter().zip(weights) {
            matrix.row_mut(slot)[symbol] = weight;
        }
    }
    matrix
}

/// Iterates over the `x` slot of each cross group.
pub(crate) fn iter_sum_slots(layout: Layout) -> impl Iterator<Item = usize> {
    (0..layout.cross_group_count()).map(move |cross_group| {
        let group = cross_group.min(layout.group_count() - 1);
        layout.group_slots(group).start + cross_group
    })
}

/// Returns the `u` slots: the first `symbol_count` that are neither `x` nor `s`, line by line.
pub(crate) fn find_unit_slots(layout: Layout) -> SlotSet {
    let sum_slots = SlotSet::from_iter(iter_sum_slots(layout));
    let mut slots = Vec::from_iter(
        (layout.iter_groups())
            .flat_map(|slots| slots.start..slots.end - 1)
            .filter(|&slot| !sum_slots.contains(slot)),
    );
    slots.sort_by_key(|&slot| slot - layout.group_slots(layout.group_of(slot)).start);
    slots.into_iter().take(layout.symbol_count()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{certify, combine_rows, draw_matrix};

    fn get_default_grid() -> Layout {
        Profile::DEFAULT.get_layout(LayoutKind::Grid).unwrap()
    }

    #[test]
    fn stored_matrix_is_certified() {
        let matrix = get_stored_matrix(get_default_grid()).unwrap();
        assert_eq!(certify(get_default_grid(), matrix), Ok(()));
    }

    #[test]
    fn stored_and_drawn_matrices_have_the_documented_rows() {
        let layout = get_default_grid();
        let drawn = draw_matrix(layout, &mut rand::rng());
        for matrix in [get_stored_matrix(layout).unwrap(), &drawn] {
            let describe_slot = |slot| matrix.unit_symbol(slot).map_or('-', |_| 'u');
            let groups =
                (layout.iter_groups()).map(|slots| String::from_iter(slots.map(describe_slot)));
            assert_eq!(
                Vec::from_iter(groups).join(" "),
                "-uuuuuu-- u-uuuuu-- uu-uuu-- uuu-uu-- uuuu-u-- uuuuu---"
            );
            assert!(
                (0..50)
                    .filter_map(|slot| matrix.unit_symbol(slot))
                    .eq(0..32)
            );
            for cross_group in 0..layout.cross_group_count() {
                let slots = layout.cross_group_slots(cross_group);
                let rows = Vec::from_iter(slots.map(|slot| matrix.row(slot)));
                assert_eq!(combine_rows(&[1; 6], &rows), [0; 32]);
            }
        }
    }
}
