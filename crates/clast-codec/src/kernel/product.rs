//! The product of a small coefficient matrix and long rows of bytes.

use super::portable::Portable;
use super::simd::{Operation, Simd};

/// A matrix product whose shapes have been checked.
pub(super) struct Product<'a, 'b> {
    coefficients: &'a [u8],
    inputs: &'a [&'a [u8]],
    outputs: &'a mut [&'b mut [u8]],
    length: usize,
    accumulate: bool,
}

impl<'a, 'b> Product<'a, 'b> {
    pub(super) fn new(
        coefficients: &'a [u8],
        inputs: &'a [&'a [u8]],
        outputs: &'a mut [&'b mut [u8]],
        accumulate: bool,
    ) -> Self {
        assert_eq!(
            Some(coefficients.len()),
            outputs.len().checked_mul(inputs.len()),
            "expected one coefficient per output and input"
        );
        let mut lengths = inputs
            .iter()
            .map(|input| input.len())
            .chain(outputs.iter().map(|output| output.len()));
        let length = lengths.next().unwrap_or(0);
        assert!(
            lengths.all(|other| other == length),
            "every input and output must have length {length}"
        );
        Self {
            coefficients,
            inputs,
            outputs,
            length,
            accumulate,
        }
    }

    #[inline(always)]
    fn multiply_columns<S: Simd, const VECTORS: usize>(
        &mut self,
        simd: S,
        mut offset: usize,
    ) -> usize {
        while offset + VECTORS * S::WIDTH <= self.length {
            for first in (0..self.outputs.len()).step_by(4) {
                match self.outputs.len() - first {
                    1 => self.multiply_block::<S, 1, VECTORS>(simd, first, offset),
                    2 => self.multiply_block::<S, 2, VECTORS>(simd, first, offset),
                    3 => self.multiply_block::<S, 3, VECTORS>(simd, first, offset),
                    _ => self.multiply_block::<S, 4, VECTORS>(simd, first, offset),
                }
            }
            offset += VECTORS * S::WIDTH;
        }
        offset
    }

    #[inline(always)]
    fn multiply_block<S: Simd, const ROWS: usize, const VECTORS: usize>(
        &mut self,
        simd: S,
        first: usize,
        offset: usize,
    ) {
        let mut sums = [[simd.zero(); VECTORS]; ROWS];
        for (index, input) in self.inputs.iter().enumerate() {
            let input = &input[offset..][..VECTORS * S::WIDTH];
            for (row, sums) in sums.iter_mut().enumerate() {
                let factor = simd
                    .prepare_factor(self.coefficients[(first + row) * self.inputs.len() + index]);
                for (vector, sum) in sums.iter_mut().enumerate() {
                    let operand = simd.prepare_operand(simd.load(&input[vector * S::WIDTH..]));
                    *sum = simd.add(*sum, simd.multiply(factor, operand));
                }
            }
            simd.prefetch(input.as_ptr().wrapping_add(512));
        }
        for (row, sums) in sums.iter().enumerate() {
            for (vector, &sum) in sums.iter().enumerate() {
                let output = &mut self.outputs[first + row][offset + vector * S::WIDTH..];
                let sum = if self.accumulate {
                    simd.add(sum, simd.load(output))
                } else {
                    sum
                };
                simd.store(output, sum);
            }
        }
    }
}

impl Operation for Product<'_, '_> {
    #[inline(always)]
    fn run<S: Simd>(mut self, simd: S) {
        let offset = self.multiply_columns::<S, 4>(simd, 0);
        let offset = self.multiply_columns::<S, 1>(simd, offset);
        self.multiply_columns::<Portable, 1>(Portable, offset);
    }
}
