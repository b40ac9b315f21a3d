//! The innermost loop of a product: a few vectors of a few outputs, summed in registers.

use super::simd::Simd;

pub(super) struct Block<'a, 'b, Source> {
    /// Row-major, starting at the row of `outputs[0]`.
    pub coefficients: &'a [u8],
    pub sources: &'a [Source],
    pub source_offset: usize,
    pub outputs: &'a mut [&'b mut [u8]],
    pub output_offset: usize,
    pub accumulate: bool,
}

impl<Source: AsRef<[u8]>> Block<'_, '_, Source> {
    /// Computes `VECTORS` vectors of the first `ROWS` outputs.
    ///
    /// # Safety
    /// Every source must have `VECTORS` vectors after `source_offset`.
    #[inline(always)]
    pub(super) unsafe fn multiply<S: Simd, const ROWS: usize, const VECTORS: usize>(self, simd: S) {
        assert!(self.coefficients.len() >= ROWS * self.sources.len());
        let mut sums = [[simd.zero(); VECTORS]; ROWS];
        let paired_count = if S::HAS_TERNARY_XOR {
            self.sources.len() / 2 * 2
        } else {
            0
        };
        // SAFETY: the indices are below `sources.len()`; the rest is asserted or from the caller.
        unsafe {
            for pair in 0..paired_count / 2 {
                self.add_sources::<S, ROWS, VECTORS, 2>(simd, 2 * pair, &mut sums);
            }
            for index in paired_count..self.sources.len() {
                self.add_sources::<S, ROWS, VECTORS, 1>(simd, index, &mut sums);
            }
        }
        for (output, sums) in self.outputs[..ROWS].iter_mut().zip(&sums) {
            let output = &mut output[self.output_offset..][..VECTORS * S::WIDTH];
            for (vector, &sum) in sums.iter().enumerate() {
                let target = &mut output[vector * S::WIDTH..];
                let sum = if self.accumulate {
                    simd.add(sum, simd.load(target))
                } else {
                    sum
                };
                simd.store(target, sum);
            }
        }
    }

    /// Adds the products of `COUNT` sources, starting at `first_index`, to `sums`.
    ///
    /// # Safety
    /// Those sources must exist and have `VECTORS` vectors after `source_offset`, and there must be
    /// `ROWS` rows of coefficients.
    #[inline(always)]
    unsafe fn add_sources<S: Simd, const ROWS: usize, const VECTORS: usize, const COUNT: usize>(
        &self,
        simd: S,
        first_index: usize,
        sums: &mut [[S::Vector; VECTORS]; ROWS],
    ) {
        let mut operands = [[simd.prepare_operand(simd.zero()); VECTORS]; COUNT];
        for (index, operands) in operands.iter_mut().enumerate() {
            for (vector, operand) in operands.iter_mut().enumerate() {
                // SAFETY: the caller guarantees the source and its length.
                *operand = simd.prepare_operand(unsafe {
                    let source = self.sources.get_unchecked(first_index + index).as_ref();
                    simd.load_unchecked(source.as_ptr().add(self.source_offset + vector * S::WIDTH))
                });
            }
        }
        for (row, sums) in sums.iter_mut().enumerate() {
            let row_start = row * self.sources.len() + first_index;
            for (index, operands) in operands.iter().enumerate() {
                // SAFETY: the caller guarantees the row and the source index.
                let factor = simd
                    .prepare_factor(unsafe { *self.coefficients.get_unchecked(row_start + index) });
                for (sum, &operand) in sums.iter_mut().zip(operands) {
                    *sum = simd.add(*sum, simd.multiply(factor, operand));
                }
            }
        }
    }
}
