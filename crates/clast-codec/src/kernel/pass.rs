//! The innermost loops of a product: a few inputs stay in registers while they are added to many sums.

use super::LINE_LENGTH;
use super::simd::Simd;

/// The number of consecutive vectors that share the load of a weight.
pub(super) const STEP_VECTOR_COUNT: usize = 4;

/// Computes `sum = addend + weights * inputs`. `addend` may equal `sum`.
#[derive(Clone, Copy)]
pub(super) struct RowUpdate {
    pub weights: *const u8,
    pub addend: *const u8,
    pub sum: *mut u8,
}

/// Applies `updates` to `length` bytes of `inputs`, starting at `offset`.
pub(super) struct Pass<'a> {
    /// Between 1 and `PASS_INPUT_COUNT` rows.
    pub inputs: &'a [*const u8],
    pub offset: usize,
    pub length: usize,
    pub updates: &'a [RowUpdate],
    /// The index of the first input's weight in each update.
    pub first_column: usize,
    /// Ranges of `length` bytes, which need not be valid. They are prefetched between the updates.
    pub prefetches: &'a [*const u8],
}

impl Pass<'_> {
    /// # Safety
    /// `length` must be a multiple of `VECTORS` vectors. The inputs after `offset`, the addends and
    /// the sums must be valid for `length` bytes, and each update must have a weight for each input.
    #[inline(always)]
    pub(super) unsafe fn apply_updates<S: Simd, const VECTORS: usize>(&self, simd: S) {
        // SAFETY: the caller's guarantees are those of `add_inputs`.
        unsafe {
            match self.inputs.len() {
                count if count > S::PASS_INPUT_COUNT => unreachable!("pass has {count} inputs"),
                1 => self.add_inputs::<S, 1, VECTORS>(simd),
                2 => self.add_inputs::<S, 2, VECTORS>(simd),
                3 => self.add_inputs::<S, 3, VECTORS>(simd),
                4 => self.add_inputs::<S, 4, VECTORS>(simd),
                5 => self.add_inputs::<S, 5, VECTORS>(simd),
                _ => self.add_inputs::<S, 6, VECTORS>(simd),
            }
        }
    }

    #[inline(always)]
    unsafe fn add_inputs<S: Simd, const INPUTS: usize, const VECTORS: usize>(&self, simd: S) {
        let inputs: [*const u8; INPUTS] = self.inputs.try_into().expect("expected INPUTS inputs");
        let mut position = 0;
        while position < self.length {
            let prefetch_range = |start: *const u8| {
                for line in 0..VECTORS * S::WIDTH / LINE_LENGTH {
                    simd.prefetch(start.wrapping_add(position + line * LINE_LENGTH));
                }
            };
            let mut operands = [[simd.prepare_operand(simd.zero()); VECTORS]; INPUTS];
            for (operands, input) in operands.iter_mut().zip(inputs) {
                for (vector, operand) in operands.iter_mut().enumerate() {
                    let offset = self.offset + position + vector * S::WIDTH;
                    // SAFETY: the vector is within the `length` bytes that the caller guarantees.
                    *operand =
                        simd.prepare_operand(unsafe { simd.load_unchecked(input.add(offset)) });
                }
            }
            let mut prefetches = self.prefetches.iter().copied();
            for update in self.updates {
                if let Some(start) = prefetches.next() {
                    prefetch_range(start);
                }
                // SAFETY: the caller guarantees the weights, and `length` bytes of both rows.
                unsafe { update.add_products(simd, &operands, self.first_column, position) };
            }
            for start in prefetches {
                prefetch_range(start);
            }
            position += VECTORS * S::WIDTH;
        }
    }
}

impl RowUpdate {
    /// # Safety
    /// `addend` and `sum` must be valid for `VECTORS` vectors after `position`, and `weights` for
    /// `INPUTS` bytes after `first_column`.
    #[inline(always)]
    unsafe fn add_products<S: Simd, const INPUTS: usize, const VECTORS: usize>(
        self,
        simd: S,
        operands: &[[S::Operand; VECTORS]; INPUTS],
        first_column: usize,
        position: usize,
    ) {
        let mut sums = [simd.zero(); VECTORS];
        // SAFETY: every access is within the ranges that the caller guarantees.
        unsafe {
            for (vector, sum) in sums.iter_mut().enumerate() {
                *sum = simd.load_unchecked(self.addend.add(position + vector * S::WIDTH));
            }
            for (column, operands) in operands.iter().enumerate() {
                let factor = simd.prepare_factor(*self.weights.add(first_column + column));
                for (sum, &operand) in sums.iter_mut().zip(operands) {
                    *sum = simd.add(*sum, simd.multiply(factor, operand));
                }
            }
            for (vector, &sum) in sums.iter().enumerate() {
                simd.store_unchecked(self.sum.add(position + vector * S::WIDTH), sum);
            }
        }
    }
}
