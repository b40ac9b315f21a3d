//! Incremental Gaussian elimination on coefficient rows.

use crate::{field, multiply};

/// Tracks the span of a growing set of rows.
#[derive(Clone, Debug)]
pub struct RankTracker {
    column_count: usize,
    /// The length of a basis row. Columns after `column_count` take part in row operations but are
    /// never pivots.
    row_length: usize,
    /// Each row is 1 in its pivot column and 0 in the pivot columns of earlier rows.
    basis: Vec<u8>,
    pivots: Vec<usize>,
}

impl RankTracker {
    /// Creates a tracker of rank 0 for rows of `column_count` elements.
    pub fn new(column_count: usize) -> Self {
        Self {
            column_count,
            row_length: column_count,
            basis: Vec::new(),
            pivots: Vec::new(),
        }
    }

    /// Adds `row` to the span, and returns whether the rank grew.
    pub fn insert(&mut self, row: &[u8]) -> bool {
        self.insert_residual(&self.reduce_row(row))
    }

    /// Whether `row` is a linear combination of the inserted rows.
    pub fn contains(&self, row: &[u8]) -> bool {
        self.find_pivot(&self.reduce_row(row)).is_none()
    }

    /// The dimension of the span.
    pub fn rank(&self) -> usize {
        self.pivots.len()
    }

    fn reduce_row(&self, row: &[u8]) -> Vec<u8> {
        assert_eq!(
            row.len(),
            self.column_count,
            "row length must equal column_count"
        );
        let mut residual = vec![0; self.row_length];
        residual[..row.len()].copy_from_slice(row);
        for (index, &pivot) in self.pivots.iter().enumerate() {
            let factor = residual[pivot];
            field::add_scaled_row(
                &mut residual[pivot..],
                factor,
                &self.basis[index * self.row_length + pivot..],
            );
        }
        residual
    }

    fn find_pivot(&self, residual: &[u8]) -> Option<usize> {
        residual[..self.column_count]
            .iter()
            .position(|&element| element != 0)
    }

    fn insert_residual(&mut self, residual: &[u8]) -> bool {
        let Some(pivot) = self.find_pivot(residual) else {
            return false;
        };
        let start = self.basis.len();
        self.basis.extend_from_slice(residual);
        field::scale_row(
            &mut self.basis[start + pivot..],
            field::invert(residual[pivot]),
        );
        self.pivots.push(pivot);
        true
    }
}

/// Expresses targets as combinations of a fixed list of rows, by eliminating `[rows | identity]`.
pub(crate) struct Solver {
    tracker: RankTracker,
    dependencies: Vec<Vec<u8>>,
}

impl Solver {
    pub(crate) fn new<'a>(
        column_count: usize,
        rows: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> Self {
        let mut tracker = RankTracker {
            row_length: column_count + rows.len(),
            ..RankTracker::new(column_count)
        };
        let mut dependencies = Vec::new();
        for (index, row) in rows.enumerate() {
            let mut residual = tracker.reduce_row(row);
            residual[column_count + index] = 1;
            if !tracker.insert_residual(&residual) {
                dependencies.push(residual.split_off(column_count));
            }
        }
        Self {
            tracker,
            dependencies,
        }
    }

    pub(crate) fn rank(&self) -> usize {
        self.tracker.rank()
    }

    /// Returns one weight per row. A row that depends on earlier rows has weight 0.
    pub(crate) fn solve_weights(&self, target: &[u8]) -> Option<Vec<u8>> {
        let mut residual = self.tracker.reduce_row(target);
        self.tracker
            .find_pivot(&residual)
            .is_none()
            .then(|| residual.split_off(target.len()))
    }

    /// Returns a basis of the weight vectors that combine the rows to zero. The last nonzero
    /// weight of each is 1, and the others belong to rows that are independent of earlier rows.
    pub(crate) fn into_dependencies(self) -> Vec<Vec<u8>> {
        self.dependencies
    }
}

/// Finds weights with `sum(weights[i] * helper_rows[i]) == target`, or `None` if `target` is
/// outside the helpers' span.
///
/// Only the shortest prefix of `helper_rows` that spans `target` gets nonzero weights, so list the
/// cheapest helpers first.
pub fn solve_weights(helper_rows: &[&[u8]], target: &[u8]) -> Option<Vec<u8>> {
    Solver::new(target.len(), helper_rows.iter().copied()).solve_weights(target)
}

/// Returns `sum(weights[i] * rows[i])`. The rows may be coefficient vectors or payloads.
pub fn combine_rows(weights: &[u8], rows: &[&[u8]]) -> Vec<u8> {
    let mut combination = vec![0; rows.first().map_or(0, |row| row.len())];
    multiply(weights, rows, &mut [&mut combination]);
    combination
}
