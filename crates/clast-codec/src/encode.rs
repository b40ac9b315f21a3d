//! Encoding that uses the group structure.
//!
//! A unit row needs no work. A row that depends on the other rows of its group is computed from
//! their fragments instead of from all symbols. For the default profile that is 10 x 32 + 6 x 7 =
//! 362 products per byte position, where a dense encoder needs 16 x 32 = 512.

use std::borrow::Cow;

use bytes::Bytes;
use clast_buffer::fill_buffers;

use crate::kernel::Product;
use crate::profile::extract_symbol;
use crate::{Kernel, Layout, Matrix, Profile, solve_weights};

/// Splits `chunk` into the profile's symbols. Only symbols that need zero padding are copied.
pub fn split_chunk(profile: Profile, chunk: &Bytes) -> Vec<Bytes> {
    let symbol_length = profile.symbol_length(chunk.len());
    (0..profile.symbol_count())
        .map(|index| match extract_symbol(chunk, symbol_length, index) {
            Cow::Borrowed(symbol) => chunk.slice_ref(symbol),
            Cow::Owned(symbol) => symbol.into(),
        })
        .collect()
}

/// Where a slot's fragment comes from, as an index into the list that the variant names.
#[derive(Clone, Copy, Debug)]
enum Source {
    Symbol(usize),
    DenseRow(usize),
    LocalRow(usize),
}

/// Computes all fragments of a chunk. One encoder serves every chunk of a matrix.
#[derive(Clone, Debug)]
pub struct Encoder {
    sources: Vec<Source>,
    dense_rows: Matrix,
    /// The rows that are computed from unit and dense rows of their group, as weights of the
    /// symbols and then of the dense rows.
    local_rows: Matrix,
}

impl Encoder {
    /// Plans the encoding for `matrix`, which need not be systematic or certified.
    ///
    /// # Panics
    /// If `matrix` does not have one row per slot of `layout`.
    pub fn new(layout: Layout, matrix: &Matrix) -> Self {
        assert_eq!(
            matrix.row_count(),
            layout.slot_count(),
            "expected one row per slot"
        );
        let symbol_count = matrix.column_count();
        let (mut sources, mut dense_slots, mut local_terms) = (Vec::new(), Vec::new(), Vec::new());
        for group in 0..layout.group_count() {
            let (mut input_rows, mut input_indices) = (Vec::new(), Vec::new());
            for slot in layout.group_slots(group) {
                let row = matrix.row(slot);
                if let Some(symbol) = matrix.unit_symbol(slot) {
                    sources.push(Source::Symbol(symbol));
                    input_indices.push(symbol);
                } else if let Some(weights) = solve_weights(&input_rows, row) {
                    sources.push(Source::LocalRow(local_terms.len()));
                    local_terms.push(weights.into_iter().zip(input_indices.clone()));
                    continue;
                } else {
                    sources.push(Source::DenseRow(dense_slots.len()));
                    input_indices.push(symbol_count + dense_slots.len());
                    dense_slots.push(slot);
                }
                input_rows.push(row);
            }
        }
        let mut local_rows = Matrix::zero(local_terms.len(), symbol_count + dense_slots.len());
        for (row, terms) in local_terms.into_iter().enumerate() {
            for (weight, column) in terms {
                local_rows.row_mut(row)[column] ^= weight;
            }
        }
        Self {
            sources,
            dense_rows: matrix.select_rows(dense_slots),
            local_rows,
        }
    }

    /// Returns one payload per slot. Unit rows share the memory of `symbols`; the other payloads
    /// come from the buffer pool.
    ///
    /// # Panics
    /// If there is not one symbol per matrix column, or if their lengths differ.
    pub fn encode(&self, symbols: &[Bytes]) -> Vec<Bytes> {
        assert_eq!(
            symbols.len(),
            self.dense_rows.column_count(),
            "expected one symbol per matrix column"
        );
        let inputs: Vec<&[u8]> = symbols.iter().map(AsRef::as_ref).collect();
        let dense_count = self.dense_rows.row_count();
        let coded_count = dense_count + self.local_rows.row_count();
        let coded = fill_buffers(coded_count, symbols[0].len(), |outputs| {
            let (dense, local) = outputs.split_at_mut(dense_count);
            let (dense_rows, local_rows) = (self.dense_rows.as_bytes(), self.local_rows.as_bytes());
            let product = Product::with_sparse_rows(dense_rows, local_rows, &inputs, dense, local);
            Kernel::selected().execute(product);
        });
        self.sources
            .iter()
            .map(|source| match *source {
                Source::Symbol(index) => symbols[index].clone(),
                Source::DenseRow(index) => coded[index].clone(),
                Source::LocalRow(index) => coded[dense_count + index].clone(),
            })
            .collect()
    }
}
