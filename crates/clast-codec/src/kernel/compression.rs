//! The product of a matrix and many short, contiguous rows, which needs no strips or blocks.

use arrayvec::ArrayVec;

use super::LINE_LENGTH;
use super::pass::{Pass, RowUpdate, STEP_VECTOR_COUNT};
use super::simd::{MAX_PASS_INPUT_COUNT, Operation, Simd};

const MAX_OUTPUT_COUNT: usize = 16;
const PREFETCH_DISTANCE: usize = 8 << 10;

/// Computes `outputs[i] += sum(weights[i * stride + j] * inputs[j])`.
pub(crate) struct Compression<'a, const LENGTH: usize> {
    pub weights: &'a [u8],
    pub stride: usize,
    pub inputs: &'a [[u8; LENGTH]],
    /// At most 16.
    pub outputs: &'a mut [[u8; LENGTH]],
}

impl<const LENGTH: usize> Operation for Compression<'_, LENGTH> {
    #[inline(always)]
    fn run<S: Simd>(self, simd: S) {
        const { assert!(LENGTH.is_multiple_of(LINE_LENGTH)) };
        let mut updates = ArrayVec::<_, MAX_OUTPUT_COUNT>::new();
        for (row, output) in self.outputs.iter_mut().enumerate() {
            let weights = self.weights[row * self.stride..][..self.inputs.len()].as_ptr();
            let sum = output.as_mut_ptr();
            updates.push(RowUpdate {
                weights,
                addend: sum,
                sum,
            });
        }
        for (pass_index, rows) in self.inputs.chunks(S::PASS_INPUT_COUNT).enumerate() {
            let inputs: [*const u8; MAX_PASS_INPUT_COUNT] =
                std::array::from_fn(|index| rows.as_ptr().wrapping_add(index).cast());
            let prefetches = inputs.map(|input| input.wrapping_add(PREFETCH_DISTANCE));
            let pass = Pass {
                inputs: &inputs[..rows.len()],
                offset: 0,
                length: LENGTH,
                updates: &updates,
                first_column: pass_index * S::PASS_INPUT_COUNT,
                prefetches: if LENGTH > LINE_LENGTH {
                    &prefetches[..rows.len()]
                } else {
                    &[]
                },
            };
            // SAFETY: every row has `LENGTH` bytes, which each step divides, and the slicing above
            // has checked the weights.
            unsafe {
                if LENGTH.is_multiple_of(STEP_VECTOR_COUNT * S::WIDTH) {
                    pass.apply_updates::<S, STEP_VECTOR_COUNT>(simd);
                } else {
                    pass.apply_updates::<S, 1>(simd);
                }
            }
        }
    }
}
