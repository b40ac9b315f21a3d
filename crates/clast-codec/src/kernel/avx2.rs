//! AVX2: two 16-entry table lookups multiply 32 elements.

// SAFETY, for every block in this file: `Avx2::detect` is the only constructor, so `self` proves
// that the CPU has the required features.

use std::arch::x86_64::*;

use super::nibble::get_nibble_products;
use super::simd::{Operation, Simd};

#[derive(Clone, Copy, Debug)]
pub(super) struct Avx2(());

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    #[target_feature(enable = "avx2")]
    fn execute_with_features(self, operation: impl Operation) {
        operation.run(self);
    }
}

impl Simd for Avx2 {
    type Vector = __m256i;
    type Operand = [__m256i; 2];
    type Factor = [__m256i; 2];

    const WIDTH: usize = 32;
    const PASS_INPUT_COUNT: usize = 6;

    #[inline(always)]
    fn execute(self, operation: impl Operation) {
        unsafe { self.execute_with_features(operation) }
    }

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        unsafe { _mm256_setzero_si256() }
    }

    #[inline(always)]
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
        unsafe { _mm256_xor_si256(left, right) }
    }

    #[inline(always)]
    fn prepare_operand(self, vector: Self::Vector) -> Self::Operand {
        unsafe {
            let mask = _mm256_set1_epi8(0x0F);
            [
                _mm256_and_si256(vector, mask),
                _mm256_and_si256(_mm256_srli_epi16::<4>(vector), mask),
            ]
        }
    }

    #[inline(always)]
    fn prepare_factor(self, element: u8) -> Self::Factor {
        let [low, high] = get_nibble_products(element);
        unsafe {
            [
                _mm256_broadcastsi128_si256(_mm_loadu_si128(low.as_ptr().cast())),
                _mm256_broadcastsi128_si256(_mm_loadu_si128(high.as_ptr().cast())),
            ]
        }
    }

    #[inline(always)]
    fn multiply(self, factor: Self::Factor, operand: Self::Operand) -> Self::Vector {
        unsafe {
            self.add(
                _mm256_shuffle_epi8(factor[0], operand[0]),
                _mm256_shuffle_epi8(factor[1], operand[1]),
            )
        }
    }

    #[inline(always)]
    fn prefetch(self, address: *const u8) {
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }
}
