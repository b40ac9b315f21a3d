//! The differences between points, modulo the differences of a prefix.

use crate::kernel::{Aligned, Elimination, LINE_LENGTH, Line, Ratios};
use crate::profile::MAX_SLOT_COUNT;
use crate::{Kernel, field};

/// A matrix with one row per remaining check and one column per pair of slots.
#[derive(Clone)]
pub(super) struct Table {
    lines: Vec<Line>,
    lines_per_row: usize,
    row_count: usize,
}

impl Table {
    pub(super) fn new(checks: &[Vec<u8>], pairs: &[[usize; 2]]) -> Self {
        let lines_per_row = pairs.len().div_ceil(LINE_LENGTH);
        let mut lines = vec![Aligned([0; LINE_LENGTH]); checks.len() * lines_per_row];
        for (row, check) in checks.iter().enumerate() {
            for (column, &[first, second]) in pairs.iter().enumerate() {
                lines[row * lines_per_row + column / LINE_LENGTH].0[column % LINE_LENGTH] =
                    check[first] ^ check[second];
            }
        }
        Self {
            lines,
            lines_per_row,
            row_count: checks.len(),
        }
    }

    fn get_row(&self, row: usize) -> &[Line] {
        &self.lines[row * self.lines_per_row..][..self.lines_per_row]
    }

    fn get_element(&self, row: usize, column: usize) -> u8 {
        self.lines[row * self.lines_per_row + column / LINE_LENGTH].0[column % LINE_LENGTH]
    }

    /// Returns the last row in which `column` is nonzero.
    pub(super) fn find_pivot(&self, column: usize) -> Option<usize> {
        (0..self.row_count).rfind(|&row| self.get_element(row, column) != 0)
    }

    /// Writes the quotient by `column` to `output`, which has one row fewer. `pivot` is the result
    /// of [`find_pivot`](Self::find_pivot).
    #[inline]
    pub(super) fn eliminate_column(
        &self,
        kernel: Kernel,
        column: usize,
        pivot: usize,
        output: &mut Self,
    ) {
        let inverse = field::invert(self.get_element(pivot, column));
        let mut factors = [0; MAX_SLOT_COUNT];
        for (row, factor) in factors[..pivot].iter_mut().enumerate() {
            *factor = field::multiply(inverse, self.get_element(row, column));
        }
        kernel.execute(Elimination {
            pivot_row: self.get_row(pivot),
            factors: &factors[..pivot],
            rows: &self.lines,
            outputs: &mut output.lines,
        });
        output.row_count = self.row_count - 1;
        for row in pivot..output.row_count {
            output.lines[row * self.lines_per_row..][..self.lines_per_row]
                .copy_from_slice(self.get_row(row + 1));
        }
    }

    /// Computes a key per column. Parallel columns get equal keys, and zero columns get 0.
    #[inline]
    pub(super) fn compute_keys(&self, kernel: Kernel, keys: &mut [[u16; LINE_LENGTH]]) {
        match self.row_count.checked_sub(1) {
            Some(last_row) => kernel.execute(Ratios {
                rows: [0, 1, 2].map(|row| self.get_row(last_row.min(row))),
                keys,
            }),
            None => keys.fill([0; LINE_LENGTH]),
        }
    }

    /// Returns the factor by which the column `right` is a multiple of `left`, if it is one. `left`
    /// is nonzero in the row `pivot`.
    pub(super) fn find_ratio(&self, left: usize, pivot: usize, right: usize) -> Option<u8> {
        let ratio = self.solve_weight(left, pivot, &[(right, 1)]);
        let is_multiple = (0..self.row_count).rev().all(|row| {
            field::multiply(ratio, self.get_element(row, left)) == self.get_element(row, right)
        });
        is_multiple.then_some(ratio)
    }

    /// Returns the weight with which `column` cancels, in the row `pivot`, the sum of `terms`, which
    /// are pairs of a column and its weight.
    pub(super) fn solve_weight(&self, column: usize, pivot: usize, terms: &[(usize, u8)]) -> u8 {
        let sum = terms.iter().fold(0, |sum, &(column, weight)| {
            sum ^ field::multiply(weight, self.get_element(pivot, column))
        });
        field::multiply(field::invert(self.get_element(pivot, column)), sum)
    }
}
