//! One table lookup per element, for any CPU and for the bytes after the last whole vector.

use super::simd::{Operation, Simd};
use crate::field;

#[derive(Clone, Copy)]
pub(super) struct Portable;

impl Simd for Portable {
    type Vector = u8;
    type Operand = u8;
    type Factor = u8;

    const WIDTH: usize = 1;
    const PASS_INPUT_COUNT: usize = 4;

    #[inline(never)]
    fn execute(self, operation: impl Operation) {
        operation.run(self);
    }

    #[inline(always)]
    fn zero(self) -> u8 {
        0
    }

    #[inline(always)]
    fn add(self, left: u8, right: u8) -> u8 {
        left ^ right
    }

    #[inline(always)]
    fn prepare_operand(self, vector: u8) -> u8 {
        vector
    }

    #[inline(always)]
    fn prepare_factor(self, element: u8) -> u8 {
        element
    }

    #[inline(always)]
    fn multiply(self, factor: u8, operand: u8) -> u8 {
        field::multiply(factor, operand)
    }
}
