//! Rows with few terms, computed while the tile of a dense product is in the L1 cache.

use super::simd::Simd;

/// A combination of a few inputs and dense outputs of a product.
#[derive(Clone, Debug)]
pub(crate) struct SparseRow {
    /// Each weight with its index into the inputs followed by the dense outputs.
    pub terms: Vec<(u8, usize)>,
}

impl SparseRow {
    /// Overwrites the first `VECTORS` vectors of `output`. `get_source` resolves an index.
    #[inline(always)]
    pub(super) fn multiply<'a, S: Simd, const VECTORS: usize>(
        &self,
        simd: S,
        get_source: impl Fn(usize) -> &'a [u8],
        output: &mut [u8],
    ) {
        let mut sums = [simd.zero(); VECTORS];
        for &(weight, index) in &self.terms {
            let factor = simd.prepare_factor(weight);
            let source = &get_source(index)[..VECTORS * S::WIDTH];
            for (vector, sum) in sums.iter_mut().enumerate() {
                let operand = simd.prepare_operand(simd.load(&source[vector * S::WIDTH..]));
                *sum = simd.add(*sum, simd.multiply(factor, operand));
            }
        }
        let output = &mut output[..VECTORS * S::WIDTH];
        for (vector, &sum) in sums.iter().enumerate() {
            simd.store(&mut output[vector * S::WIDTH..], sum);
        }
    }
}
