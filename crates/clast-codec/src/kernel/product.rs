//! The product of a small coefficient matrix and long rows of bytes.
//!
//! The loops are those of a blocked matrix multiplication. The outer loop takes a *tile*: 256 bytes
//! of every row. Within a tile, a *block* of a few outputs stays in registers while all inputs are
//! read, so each load and each coefficient serves several products.
//!
//! The symbols of a chunk are a power of two apart, so the same tile of all of them maps to the same
//! cache sets, and the hardware prefetcher cannot follow that many streams. A tile that several
//! blocks read is therefore first copied to a contiguous buffer, and each block prefetches its share
//! of a later tile, which spreads the memory traffic evenly over the arithmetic.

use std::ops::Range;

use super::block::Block;
use super::portable::Portable;
use super::simd::{Operation, Simd};
use super::{Aligned, LINE_LENGTH, SparseRow};

const TILE_LENGTH: usize = 256;
const PREFETCH_DISTANCE: usize = 2 * TILE_LENGTH;
/// Inputs are packed if their count exceeds the associativity of an L1 cache and fits the buffer.
const PACKED_INPUT_COUNTS: Range<usize> = 9..65;

/// A matrix product whose shapes have been checked.
pub(crate) struct Product<'a, 'b> {
    coefficients: &'a [u8],
    inputs: &'a [&'a [u8]],
    outputs: &'a mut [&'b mut [u8]],
    sparse_rows: &'a [SparseRow],
    sparse_outputs: &'a mut [&'b mut [u8]],
    /// The length of every input and output.
    length: usize,
    accumulate: bool,
    prefetch_distance: usize,
}

impl<'a, 'b> Product<'a, 'b> {
    pub(crate) fn new(
        coefficients: &'a [u8],
        inputs: &'a [&'a [u8]],
        outputs: &'a mut [&'b mut [u8]],
    ) -> Self {
        assert_eq!(
            Some(coefficients.len()),
            outputs.len().checked_mul(inputs.len()),
            "expected one coefficient per output and input"
        );
        let mut lengths = inputs
            .iter()
            .map(|input| input.len())
            .chain(outputs.iter().map(|output| output.len()));
        let length = lengths.next().unwrap_or(0);
        assert!(
            lengths.all(|other| other == length),
            "every input and output must have length {length}"
        );
        Self {
            coefficients,
            inputs,
            outputs,
            length,
            sparse_rows: &[],
            sparse_outputs: &mut [],
            accumulate: false,
            prefetch_distance: PREFETCH_DISTANCE,
        }
    }

    /// Adds the product to the outputs instead of overwriting them.
    pub(crate) fn with_accumulation(self) -> Self {
        Self {
            accumulate: true,
            ..self
        }
    }

    /// Also overwrites each of `sparse_outputs` with the combination that its row gives.
    pub(crate) fn with_sparse_rows(
        self,
        sparse_rows: &'a [SparseRow],
        sparse_outputs: &'a mut [&'b mut [u8]],
    ) -> Self {
        Self {
            sparse_rows,
            sparse_outputs,
            ..self
        }
    }

    /// Sets the number of bytes from a tile of an input to the tile that is prefetched with it.
    pub(crate) fn with_prefetch_distance(self, prefetch_distance: usize) -> Self {
        Self {
            prefetch_distance,
            ..self
        }
    }

    /// Computes all whole tiles, and returns the offset at which they end.
    #[inline(always)]
    fn multiply_tiles<S: Simd, const VECTORS: usize>(&mut self, simd: S) -> usize {
        let end = self.length - self.length % TILE_LENGTH;
        let inputs = self.inputs;
        let blocking = Blocking::new::<S>(self);
        let offsets = (0..end).step_by(TILE_LENGTH);
        if PACKED_INPUT_COUNTS.contains(&inputs.len())
            && self.outputs.len() > S::BLOCK_ROW_COUNT
            && end > TILE_LENGTH
        {
            let mut buffer = Aligned([[0; TILE_LENGTH]; PACKED_INPUT_COUNTS.end - 1]);
            let packed = &mut buffer.0[..inputs.len()];
            for offset in offsets {
                for (tile, input) in packed.iter_mut().zip(inputs) {
                    tile.copy_from_slice(&input[offset..][..TILE_LENGTH]);
                }
                // SAFETY: the tile is within the outputs, and each packed input is one tile long.
                unsafe {
                    self.multiply_range::<S, VECTORS>(
                        simd,
                        blocking,
                        packed,
                        0,
                        offset..offset + TILE_LENGTH,
                    )
                };
            }
        } else {
            for offset in offsets {
                // SAFETY: the tile is within the inputs and outputs.
                unsafe {
                    self.multiply_range::<S, VECTORS>(
                        simd,
                        blocking,
                        inputs,
                        offset,
                        offset..offset + TILE_LENGTH,
                    )
                };
            }
        }
        end
    }

    /// Computes all whole vectors after `start`, and returns the offset at which they end.
    #[inline(always)]
    fn multiply_vectors<S: Simd>(&mut self, simd: S, start: usize) -> usize {
        let end = self.length - (self.length - start) % S::WIDTH;
        if start < end {
            // SAFETY: the range is a whole number of vectors within the inputs and outputs.
            unsafe {
                self.multiply_range::<S, 1>(
                    simd,
                    Blocking::new::<S>(self),
                    self.inputs,
                    start,
                    start..end,
                )
            };
        }
        end
    }

    /// Computes `range` of every output from the bytes of `sources` that start at `source_start`.
    ///
    /// # Safety
    /// `range` must be within `self.length`, and its length a multiple of `VECTORS` vectors. Every
    /// source must have that many bytes after `source_start`.
    #[inline(always)]
    unsafe fn multiply_range<S: Simd, const VECTORS: usize>(
        &mut self,
        simd: S,
        blocking: Blocking,
        sources: &[impl AsRef<[u8]>],
        source_start: usize,
        range: Range<usize>,
    ) {
        let mut prefetch_shares = self.inputs.chunks(blocking.prefetch_count);
        let mut coefficients = self.coefficients;
        for outputs in self.outputs.chunks_mut(blocking.row_count) {
            if VECTORS > 1 {
                for input in prefetch_shares.next().unwrap_or_default() {
                    prefetch_tile(simd, input, range.start + self.prefetch_distance);
                }
                for output in outputs.iter() {
                    prefetch_tile(simd, output, range.start + PREFETCH_DISTANCE);
                }
            }
            for step in (0..range.len()).step_by(VECTORS * S::WIDTH) {
                let block = Block {
                    coefficients,
                    sources,
                    source_offset: source_start + step,
                    outputs,
                    output_offset: range.start + step,
                    accumulate: self.accumulate,
                };
                // SAFETY: the caller guarantees `VECTORS` vectors after each step in the sources.
                unsafe {
                    match block.outputs.len() {
                        1 => block.multiply::<S, 1, VECTORS>(simd),
                        2 => block.multiply::<S, 2, VECTORS>(simd),
                        3 => block.multiply::<S, 3, VECTORS>(simd),
                        4 => block.multiply::<S, 4, VECTORS>(simd),
                        5 => block.multiply::<S, 5, VECTORS>(simd),
                        _ => unreachable!("BLOCK_ROW_COUNT is at most 5"),
                    }
                }
            }
            coefficients = &coefficients[outputs.len() * sources.len()..];
        }
        self.multiply_sparse_rows::<S, VECTORS>(simd, sources, source_start, range);
    }

    #[inline(always)]
    fn multiply_sparse_rows<S: Simd, const VECTORS: usize>(
        &mut self,
        simd: S,
        sources: &[impl AsRef<[u8]>],
        source_start: usize,
        range: Range<usize>,
    ) {
        let dense_outputs = &*self.outputs;
        for (row, output) in self.sparse_rows.iter().zip(&mut *self.sparse_outputs) {
            prefetch_tile(simd, output, range.start + PREFETCH_DISTANCE);
            for step in (0..range.len()).step_by(VECTORS * S::WIDTH) {
                let get_source = |index: usize| match sources.get(index) {
                    Some(source) => &source.as_ref()[source_start + step..],
                    None => &dense_outputs[index - sources.len()][range.start + step..],
                };
                row.multiply::<S, VECTORS>(simd, get_source, &mut output[range.start + step..]);
            }
        }
    }
}

impl Operation for Product<'_, '_> {
    #[inline(always)]
    fn run<S: Simd>(mut self, simd: S) {
        let offset = match S::BLOCK_VECTOR_COUNT {
            4 => self.multiply_tiles::<S, 4>(simd),
            _ => self.multiply_tiles::<S, 2>(simd),
        };
        let offset = self.multiply_vectors(simd, offset);
        self.multiply_vectors(Portable, offset);
    }
}

/// An even division of the work on a tile into blocks.
#[derive(Clone, Copy)]
struct Blocking {
    /// Outputs per block.
    row_count: usize,
    /// Prefetched inputs per block.
    prefetch_count: usize,
}

impl Blocking {
    fn new<S: Simd>(product: &Product) -> Self {
        let output_count = product.outputs.len().max(1);
        let block_count = output_count.div_ceil(S::BLOCK_ROW_COUNT);
        Self {
            row_count: output_count.div_ceil(block_count),
            prefetch_count: product.inputs.len().max(1).div_ceil(block_count),
        }
    }
}

#[inline(always)]
fn prefetch_tile(simd: impl Simd, row: &[u8], offset: usize) {
    for line in (0..TILE_LENGTH).step_by(LINE_LENGTH) {
        simd.prefetch(row.as_ptr().wrapping_add(offset + line));
    }
}
