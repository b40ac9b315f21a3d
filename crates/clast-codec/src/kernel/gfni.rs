//! AVX-512 with GFNI, which multiplies or inverts 64 elements in one instruction.

// SAFETY, for every block in this file: `Gfni::detect` is the only constructor, so `self` proves
// that the CPU has the required features.

use std::arch::x86_64::*;

use super::simd::{Operation, Simd};

#[derive(Clone, Copy, Debug)]
pub(super) struct Gfni(());

impl Gfni {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("gfni"))
        .then_some(Self(()))
    }

    #[target_feature(enable = "avx512f,avx512bw,gfni")]
    fn execute_with_features(self, operation: impl Operation) {
        operation.run(self);
    }
}

impl Simd for Gfni {
    type Vector = __m512i;
    type Operand = __m512i;
    type Factor = __m512i;

    const WIDTH: usize = 64;
    const PASS_INPUT_COUNT: usize = 6;

    #[inline(always)]
    fn execute(self, operation: impl Operation) {
        unsafe { self.execute_with_features(operation) }
    }

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        unsafe { _mm512_setzero_si512() }
    }

    #[inline(always)]
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
        unsafe { _mm512_xor_si512(left, right) }
    }

    #[inline(always)]
    fn prepare_operand(self, vector: Self::Vector) -> Self::Operand {
        vector
    }

    #[inline(always)]
    fn prepare_factor(self, element: u8) -> Self::Factor {
        unsafe { _mm512_set1_epi8(element.cast_signed()) }
    }

    #[inline(always)]
    fn multiply(self, factor: Self::Factor, operand: Self::Operand) -> Self::Vector {
        unsafe { _mm512_gf2p8mul_epi8(factor, operand) }
    }

    #[inline(always)]
    fn divide(self, numerators: Self::Vector, denominators: Self::Vector) -> Self::Vector {
        const IDENTITY_BIT_MATRIX: i64 = 0x0102_0408_1020_4080;
        let inverses = unsafe {
            _mm512_gf2p8affineinv_epi64_epi8::<0>(
                denominators,
                _mm512_set1_epi64(IDENTITY_BIT_MATRIX),
            )
        };
        self.multiply(inverses, numerators)
    }

    #[inline(always)]
    fn prefetch(self, address: *const u8) {
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
    }
}
