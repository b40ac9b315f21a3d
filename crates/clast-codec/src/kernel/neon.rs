//! NEON: two 16-entry table lookups multiply 16 elements.

// SAFETY, for every block in this file: `Neon::detect` is the only constructor, so `self` proves
// that the CPU has the required features.

use std::arch::aarch64::*;

use super::nibble::get_nibble_products;
use super::simd::{Operation, Simd};

#[derive(Clone, Copy, Debug)]
pub(super) struct Neon(());

impl Neon {
    pub(super) fn detect() -> Option<Self> {
        std::arch::is_aarch64_feature_detected!("neon").then_some(Self(()))
    }

    #[target_feature(enable = "neon")]
    fn execute_with_features(self, operation: impl Operation) {
        operation.run(self);
    }
}

impl Simd for Neon {
    type Vector = uint8x16_t;
    type Operand = [uint8x16_t; 2];
    type Factor = [uint8x16_t; 2];

    const WIDTH: usize = 16;
    const PASS_INPUT_COUNT: usize = 3;

    #[inline(always)]
    fn execute(self, operation: impl Operation) {
        unsafe { self.execute_with_features(operation) }
    }

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        unsafe { vdupq_n_u8(0) }
    }

    #[inline(always)]
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector {
        unsafe { veorq_u8(left, right) }
    }

    #[inline(always)]
    fn prepare_operand(self, vector: Self::Vector) -> Self::Operand {
        unsafe { [vandq_u8(vector, vdupq_n_u8(0x0F)), vshrq_n_u8::<4>(vector)] }
    }

    #[inline(always)]
    fn prepare_factor(self, element: u8) -> Self::Factor {
        let [low, high] = get_nibble_products(element);
        [self.load(low), self.load(high)]
    }

    #[inline(always)]
    fn multiply(self, factor: Self::Factor, operand: Self::Operand) -> Self::Vector {
        unsafe {
            self.add(
                vqtbl1q_u8(factor[0], operand[0]),
                vqtbl1q_u8(factor[1], operand[1]),
            )
        }
    }
}
