//! The interface between the generic loops and an instruction set.

use crate::field;

/// The largest [`Simd::WIDTH`].
const MAX_WIDTH: usize = 64;
/// The largest [`Simd::PASS_INPUT_COUNT`].
pub(super) const MAX_PASS_INPUT_COUNT: usize = 6;

/// A computation that is generic over the instruction set.
pub(crate) trait Operation {
    /// Implementations are `#[inline(always)]`, so that they compile with the target features of
    /// [`Simd::execute`].
    fn run<S: Simd>(self, simd: S);
}

/// Vector operations on field elements. A value of the type proves that the CPU supports them.
pub(crate) trait Simd: Copy {
    /// `WIDTH` field elements.
    type Vector: Copy;
    /// A vector prepared for multiplication by several factors.
    type Operand: Copy;
    /// A field element prepared for multiplication by several operands.
    type Factor: Copy;

    /// The number of bytes in a vector. It divides 64.
    const WIDTH: usize;
    /// The number of inputs in a pass, from 2 to [`MAX_PASS_INPUT_COUNT`].
    const PASS_INPUT_COUNT: usize;

    /// Runs `operation` in a function that has this instruction set enabled.
    fn execute(self, operation: impl Operation);

    fn zero(self) -> Self::Vector;
    fn add(self, left: Self::Vector, right: Self::Vector) -> Self::Vector;
    fn prepare_operand(self, vector: Self::Vector) -> Self::Operand;
    fn prepare_factor(self, element: u8) -> Self::Factor;
    fn multiply(self, factor: Self::Factor, operand: Self::Operand) -> Self::Vector;

    /// Divides element by element. Division by 0 gives 0.
    #[inline(always)]
    fn divide(self, numerators: Self::Vector, denominators: Self::Vector) -> Self::Vector {
        let (mut quotients, mut divisors) = ([0; MAX_WIDTH], [0; MAX_WIDTH]);
        self.store(&mut quotients, numerators);
        self.store(&mut divisors, denominators);
        for index in 0..Self::WIDTH {
            quotients[index] = field::multiply(field::invert(divisors[index]), quotients[index]);
        }
        self.load(&quotients)
    }

    /// Hints that the cache line at `address`, which need not be valid, will be read soon.
    #[inline(always)]
    fn prefetch(self, _address: *const u8) {}

    /// # Safety
    /// `source` must be valid for reads of `WIDTH` bytes.
    #[inline(always)]
    unsafe fn load_unchecked(self, source: *const u8) -> Self::Vector {
        const { assert!(size_of::<Self::Vector>() == Self::WIDTH) };
        // SAFETY: the caller guarantees the range, and every bit pattern is a valid vector.
        unsafe { source.cast::<Self::Vector>().read_unaligned() }
    }

    /// # Safety
    /// `target` must be valid for writes of `WIDTH` bytes.
    #[inline(always)]
    unsafe fn store_unchecked(self, target: *mut u8, vector: Self::Vector) {
        // SAFETY: the caller guarantees the range.
        unsafe { target.cast::<Self::Vector>().write_unaligned(vector) }
    }

    /// Reads the first `WIDTH` bytes of `source`.
    #[inline(always)]
    fn load(self, source: &[u8]) -> Self::Vector {
        // SAFETY: the slice has `WIDTH` bytes.
        unsafe { self.load_unchecked(source[..Self::WIDTH].as_ptr()) }
    }

    /// Writes the first `WIDTH` bytes of `target`.
    #[inline(always)]
    fn store(self, target: &mut [u8], vector: Self::Vector) {
        // SAFETY: the slice has `WIDTH` bytes.
        unsafe { self.store_unchecked(target[..Self::WIDTH].as_mut_ptr(), vector) }
    }
}
