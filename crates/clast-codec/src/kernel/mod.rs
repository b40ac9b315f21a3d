//! GF(2^8) matrix kernels, selected at run time.
//!
//! Each instruction set implements [`simd::Simd`], a handful of vector operations. The loops over
//! them are written once, and are inlined into one entry point per instruction set. This module
//! holds all of the crate's `unsafe` code.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
mod compression;
#[cfg(target_arch = "x86_64")]
mod gfni;
#[cfg(target_arch = "aarch64")]
mod neon;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod nibble;
mod pass;
mod portable;
mod product;
mod rows;
mod simd;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

pub(crate) use compression::Compression;
pub(crate) use product::Product;
pub(crate) use rows::{Elimination, LINE_LENGTH, Line, Ratios, flatten_lines};
use simd::{Operation, Simd};

const OVERRIDE_VARIABLE: &str = "CLAST_KERNEL";

/// A value that starts on a cache line.
#[derive(Clone, Copy, Debug)]
#[repr(C, align(64))]
pub(crate) struct Aligned<T>(pub T);

/// An implementation of the field arithmetic that this CPU supports. All give identical results.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(Backend);

#[derive(Clone, Copy, Debug)]
enum Backend {
    #[cfg(target_arch = "x86_64")]
    Gfni(gfni::Gfni),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "aarch64")]
    Neon(neon::Neon),
    Portable,
}

impl Kernel {
    /// Lists the kernels that this CPU supports, fastest first.
    pub fn detect_supported() -> Vec<Self> {
        let backends = [
            #[cfg(target_arch = "x86_64")]
            gfni::Gfni::detect().map(Backend::Gfni),
            #[cfg(target_arch = "x86_64")]
            avx2::Avx2::detect().map(Backend::Avx2),
            #[cfg(target_arch = "aarch64")]
            neon::Neon::detect().map(Backend::Neon),
            Some(Backend::Portable),
        ];
        backends.into_iter().flatten().map(Self).collect()
    }

    /// The kernel that this process uses: the one that the environment variable `CLAST_KERNEL`
    /// names, or the fastest if it is unset or empty.
    ///
    /// # Panics
    /// If `CLAST_KERNEL` names no supported kernel. Call [`Kernel::try_selected`] at start-up to
    /// report that as an error.
    pub fn selected() -> Self {
        Self::try_selected().unwrap_or_else(|error| panic!("{error}"))
    }

    /// Like [`Kernel::selected`], but returns an error for an invalid `CLAST_KERNEL`.
    pub fn try_selected() -> Result<Self, KernelError> {
        static SELECTED: LazyLock<Result<Kernel, KernelError>> = LazyLock::new(|| {
            Kernel::find_by_name(
                &std::env::var_os(OVERRIDE_VARIABLE)
                    .unwrap_or_default()
                    .to_string_lossy(),
            )
        });
        SELECTED.clone()
    }

    fn find_by_name(name: &str) -> Result<Self, KernelError> {
        let name = name.trim();
        let supported = Self::detect_supported();
        let found = supported
            .iter()
            .find(|kernel| name.is_empty() || kernel.name().eq_ignore_ascii_case(name));
        found.copied().ok_or_else(|| KernelError {
            name: name.to_owned(),
            supported: supported.into_iter().map(Self::name).collect(),
        })
    }

    /// One of `gfni` (AVX-512 with GFNI), `avx2`, `neon` and `portable`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Backend::Gfni(_) => "gfni",
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2(_) => "avx2",
            #[cfg(target_arch = "aarch64")]
            Backend::Neon(_) => "neon",
            Backend::Portable => "portable",
        }
    }

    #[inline]
    pub(crate) fn execute(self, operation: impl Operation) {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Backend::Gfni(simd) => simd.execute(operation),
            #[cfg(target_arch = "x86_64")]
            Backend::Avx2(simd) => simd.execute(operation),
            #[cfg(target_arch = "aarch64")]
            Backend::Neon(simd) => simd.execute(operation),
            Backend::Portable => portable::Portable.execute(operation),
        }
    }
}

/// `CLAST_KERNEL` names no kernel that this CPU supports.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{OVERRIDE_VARIABLE} is {name:?}, but this CPU supports only: {}", supported.join(", "))]
pub struct KernelError {
    name: String,
    supported: Vec<&'static str>,
}

/// Computes `outputs[i] = sum(coefficients[i * inputs.len() + j] * inputs[j])`, byte by byte.
///
/// The buffers may have any length and alignment; 64-byte alignment is fastest.
///
/// # Panics
/// If the buffers' lengths differ, or if there is not one coefficient per output and input.
pub fn multiply(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    Kernel::selected().execute(Product::new(coefficients, inputs, outputs));
}

/// Like [`multiply`], but adds (XORs) the result to `outputs`.
pub fn multiply_add(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    Kernel::selected().execute(Product::new(coefficients, inputs, outputs).with_accumulation());
}
