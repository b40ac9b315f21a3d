//! Recovery of selected symbols from any fragments that span them.

use bytes::Bytes;
use clast_buffer::fill_buffers;

use crate::span::Solver;
use crate::{Matrix, multiply};

/// The available fragments do not determine a requested symbol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("symbol {symbol} is outside the span of the available fragments, which have rank {rank}")]
pub struct DecodeError {
    /// The first requested symbol that cannot be decoded.
    pub symbol: usize,
    /// The rank of the available rows.
    pub rank: usize,
}

/// The weights that compute some symbols from some slots. One plan serves every chunk that was
/// encoded with the same matrix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecodePlan {
    input_slots: Vec<usize>,
    symbols: Vec<usize>,
    coefficients: Vec<u8>,
}

impl DecodePlan {
    /// Plans to compute `symbols` from the fragments of `available_slots`, preferring earlier entries.
    pub fn new(
        matrix: &Matrix,
        available_slots: &[usize],
        symbols: &[usize],
    ) -> Result<Self, DecodeError> {
        let solver = Solver::new(
            matrix.column_count(),
            available_slots.iter().map(|&slot| matrix.row(slot)),
        );
        let solve_symbol = |&symbol: &usize| {
            let mut unit_row = vec![0; matrix.column_count()];
            unit_row[symbol] = 1;
            solver.solve_weights(&unit_row).ok_or(DecodeError {
                symbol,
                rank: solver.rank(),
            })
        };
        let weights: Vec<Vec<u8>> = symbols.iter().map(solve_symbol).collect::<Result<_, _>>()?;
        let used_indices: Vec<usize> = (0..available_slots.len())
            .filter(|&index| weights.iter().any(|row| row[index] != 0))
            .collect();
        Ok(Self {
            input_slots: used_indices
                .iter()
                .map(|&index| available_slots[index])
                .collect(),
            symbols: symbols.to_vec(),
            coefficients: weights
                .iter()
                .flat_map(|row| used_indices.iter().map(|&index| row[index]))
                .collect(),
        })
    }

    /// The slots whose fragments the plan reads: a subsequence of `available_slots`.
    pub fn input_slots(&self) -> &[usize] {
        &self.input_slots
    }

    /// The symbols that the plan computes.
    pub fn symbols(&self) -> &[usize] {
        &self.symbols
    }

    /// Iterates over one row per [symbol](Self::symbols), with a weight per [slot](Self::input_slots).
    pub fn iter_weights(&self) -> impl Iterator<Item = &[u8]> {
        self.coefficients.chunks(self.input_slots.len().max(1))
    }

    /// Iterates over the symbols, each with the slots that have a nonzero weight in it.
    pub fn iter_inputs(&self) -> impl Iterator<Item = (usize, impl Iterator<Item = usize>)> {
        let rows = self.iter_weights();
        self.symbols.iter().zip(rows).map(|(&symbol, weights)| {
            let inputs = self.input_slots.iter().zip(weights);
            (
                symbol,
                inputs.filter_map(|(&slot, &weight)| (weight != 0).then_some(slot)),
            )
        })
    }

    /// Computes one output per [symbol](Self::symbols) from one input per [slot](Self::input_slots).
    ///
    /// The inputs may be any byte range of the fragments; the outputs are that range of the symbols.
    pub fn decode_into(&self, inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
        assert_eq!(
            inputs.len(),
            self.input_slots.len(),
            "expected one input per input slot"
        );
        multiply(&self.coefficients, inputs, outputs);
    }

    /// Like [`decode_into`](Self::decode_into), with pooled output buffers.
    pub fn decode(&self, inputs: &[&[u8]]) -> Vec<Bytes> {
        let length = inputs.first().map_or(0, |input| input.len());
        fill_buffers(self.symbols.len(), length, |outputs| {
            self.decode_into(inputs, outputs)
        })
    }
}
