//! Dense matrices over GF(2^8).

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Hash, RankTracker};

/// A row-major matrix over GF(2^8). In a coding matrix, row `i` is the coefficient vector of slot `i`.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "UncheckedMatrix")]
pub struct Matrix {
    row_count: usize,
    column_count: usize,
    #[serde(with = "serde_bytes")]
    elements: Vec<u8>,
}

#[derive(Deserialize)]
struct UncheckedMatrix {
    row_count: usize,
    column_count: usize,
    #[serde(with = "serde_bytes")]
    elements: Vec<u8>,
}

impl TryFrom<UncheckedMatrix> for Matrix {
    type Error = String;

    fn try_from(matrix: UncheckedMatrix) -> Result<Self, String> {
        let UncheckedMatrix {
            row_count,
            column_count,
            elements,
        } = matrix;
        let has_empty_rows = row_count > 0 && column_count == 0;
        if has_empty_rows || row_count.checked_mul(column_count) != Some(elements.len()) {
            return Err(format!(
                "invalid matrix: {row_count} rows, {column_count} columns and {} elements",
                elements.len()
            ));
        }
        Ok(Self {
            row_count,
            column_count,
            elements,
        })
    }
}

impl Matrix {
    /// Creates a matrix of zeros.
    pub fn zero(row_count: usize, column_count: usize) -> Self {
        Self {
            row_count,
            column_count,
            elements: vec![0; row_count * column_count],
        }
    }

    /// Creates a matrix from its rows.
    ///
    /// # Panics
    /// If a row's length is not `column_count`.
    pub fn from_rows(
        column_count: usize,
        rows: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Self {
        let mut matrix = Self::zero(0, column_count);
        for row in rows {
            assert_eq!(
                row.as_ref().len(),
                column_count,
                "row length must equal column_count"
            );
            matrix.elements.extend_from_slice(row.as_ref());
            matrix.row_count += 1;
        }
        matrix
    }

    /// The number of rows.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// The number of columns.
    pub fn column_count(&self) -> usize {
        self.column_count
    }

    /// The row at `index`.
    pub fn row(&self, index: usize) -> &[u8] {
        &self.elements[index * self.column_count..][..self.column_count]
    }

    /// The row at `index`, mutably.
    pub fn row_mut(&mut self, index: usize) -> &mut [u8] {
        &mut self.elements[index * self.column_count..][..self.column_count]
    }

    /// Replaces the row at `index`.
    pub fn set_row(&mut self, index: usize, row: &[u8]) {
        self.row_mut(index).copy_from_slice(row);
    }

    /// The rows in order.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.row_count).map(|index| self.row(index))
    }

    /// Copies the rows at `indices` into a new matrix.
    pub fn select_rows(&self, indices: impl IntoIterator<Item = usize>) -> Self {
        Self::from_rows(
            self.column_count,
            indices.into_iter().map(|index| self.row(index)),
        )
    }

    /// The symbol that the row at `index` stores verbatim, if it is a unit row.
    pub fn unit_symbol(&self, index: usize) -> Option<usize> {
        let row = self.row(index);
        let element_sum: usize = row.iter().map(|&element| usize::from(element)).sum();
        if element_sum == 1 {
            row.iter().position(|&element| element == 1)
        } else {
            None
        }
    }

    /// The elements in row-major order.
    pub fn as_bytes(&self) -> &[u8] {
        &self.elements
    }

    /// Computes the dimension of the rows' span.
    pub fn compute_rank(&self) -> usize {
        let mut tracker = RankTracker::new(self.column_count);
        self.rows().filter(|row| tracker.insert(row)).count()
    }

    /// Returns whether the rows at `row_indices` have full rank, so that they decode every symbol.
    pub fn is_decodable_from(&self, row_indices: impl IntoIterator<Item = usize>) -> bool {
        let mut tracker = RankTracker::new(self.column_count);
        let mut rows = row_indices.into_iter().map(|index| self.row(index));
        rows.any(|row| tracker.insert(row) && tracker.rank() == self.column_count)
    }

    /// Hashes the shape and the elements.
    pub fn compute_hash(&self) -> Hash {
        let mut hasher = blake3::Hasher::new_derive_key("clast v1 matrix hash");
        hasher.update(&(self.column_count as u64).to_le_bytes());
        hasher.update(&self.elements);
        Hash(hasher.finalize().into())
    }
}

impl fmt::Debug for Matrix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_list()
            .entries(self.rows().map(hex::encode))
            .finish()
    }
}
