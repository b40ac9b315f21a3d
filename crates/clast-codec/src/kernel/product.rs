//! The product of a small coefficient matrix and long rows of bytes.
//!
//! The symbols of a chunk are a power of two apart, so they map to the same cache sets, and the
//! hardware prefetcher cannot follow that many streams. The loops therefore read few rows at a time.
//! The outer loop takes a *strip* of every row, and the next a *block* of outputs, whose partial sums
//! fit the L1 cache. Each [`Pass`] adds a few inputs to all those sums, and prefetches its share of
//! the next strip, which spreads the memory traffic evenly over the arithmetic.

use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::Aligned;
use super::pass::{Pass, RowUpdate, STEP_VECTOR_COUNT};
use super::portable::Portable;
use super::simd::{MAX_PASS_INPUT_COUNT, Operation, Simd};

const STRIP_LENGTH: usize = 1024;
/// Gives the partial sums of a block different offsets within a page.
const SCRATCH_STRIDE: usize = STRIP_LENGTH + 320;
const BLOCK_ROW_COUNT: usize = 11;
/// The number of sparse rows that can join the updates of one pass.
const MAX_SPARSE_ROW_COUNT: usize = 64;
/// The number of dense outputs in a pass that adds them to sparse rows.
const SPARSE_PASS_INPUT_COUNT: usize = 2;

static ZERO_STRIP: Aligned<[u8; STRIP_LENGTH]> = Aligned([0; STRIP_LENGTH]);

type Updates = ArrayVec<RowUpdate, { BLOCK_ROW_COUNT + MAX_SPARSE_ROW_COUNT }>;

/// A matrix product whose shapes have been checked.
pub(crate) struct Product<'a> {
    coefficients: &'a [u8],
    /// Row-major, with one column for each input and then for each dense output.
    sparse_coefficients: &'a [u8],
    /// The inputs, the dense outputs and the sparse outputs. Outputs are borrowed exclusively.
    rows: Vec<*const u8>,
    borrowed_rows: PhantomData<&'a mut [u8]>,
    input_count: usize,
    dense_count: usize,
    /// The length of every row.
    length: usize,
    accumulate: bool,
}

/// A sparse row that has a nonzero weight for an input of a pass.
struct SparseUpdate {
    first_column: usize,
    row: usize,
    /// Whether no earlier pass writes the row.
    is_first: bool,
}

impl<'a> Product<'a> {
    pub(crate) fn new(
        coefficients: &'a [u8],
        inputs: &'a [&[u8]],
        outputs: &'a mut [&mut [u8]],
    ) -> Self {
        Self::with_sparse_rows(coefficients, &[], inputs, outputs, &mut [])
    }

    /// Also overwrites `sparse_outputs` with combinations of `inputs` and `outputs`, of which
    /// passes with only zero weights cost nothing.
    pub(crate) fn with_sparse_rows(
        coefficients: &'a [u8],
        sparse_coefficients: &'a [u8],
        inputs: &'a [&[u8]],
        outputs: &'a mut [&mut [u8]],
        sparse_outputs: &'a mut [&mut [u8]],
    ) -> Self {
        let (input_count, dense_count, sparse_count) =
            (inputs.len(), outputs.len(), sparse_outputs.len());
        assert!(sparse_count <= MAX_SPARSE_ROW_COUNT);
        assert!(
            Some(coefficients.len()) == dense_count.checked_mul(input_count)
                && Some(sparse_coefficients.len())
                    == sparse_count.checked_mul(input_count + dense_count),
            "expected one coefficient per output and input"
        );
        let (mut rows, mut length) = (
            Vec::with_capacity(input_count + dense_count + sparse_count),
            None,
        );
        let mut check_row = |row: *const [u8]| {
            let length = *length.get_or_insert(row.len());
            assert!(
                row.len() == length,
                "every input and output must have length {length}"
            );
            row.cast::<u8>()
        };
        rows.extend(inputs.iter().map(|&input| check_row(input)));
        rows.extend(
            outputs
                .iter_mut()
                .map(|output| check_row(&raw mut **output)),
        );
        rows.extend(
            sparse_outputs
                .iter_mut()
                .map(|output| check_row(&raw mut **output)),
        );
        Self {
            coefficients,
            sparse_coefficients,
            rows,
            borrowed_rows: PhantomData,
            input_count,
            dense_count,
            length: length.unwrap_or(0),
            accumulate: false,
        }
    }

    /// Adds the product to the dense outputs instead of overwriting them.
    pub(crate) fn with_accumulation(self) -> Self {
        Self {
            accumulate: true,
            ..self
        }
    }

    /// Lists the updates of sparse rows in the order of their passes.
    fn plan_sparse_updates(&self, pass_input_count: usize) -> Vec<SparseUpdate> {
        let column_count = self.input_count + self.dense_count;
        let mut updates = Vec::new();
        for (row, weights) in self.sparse_coefficients.chunks(column_count).enumerate() {
            let mut is_first = true;
            for columns in split_evenly(0..self.input_count, pass_input_count).chain(split_evenly(
                self.input_count..column_count,
                SPARSE_PASS_INPUT_COUNT,
            )) {
                let is_zero_row = is_first && columns.end == column_count;
                let first_column = columns.start;
                if is_zero_row || weights[columns].iter().any(|&weight| weight != 0) {
                    updates.push(SparseUpdate {
                        first_column,
                        row,
                        is_first,
                    });
                    is_first = false;
                }
            }
        }
        updates.sort_by_key(|update| update.first_column);
        updates
    }

    /// Computes all whole steps of `VECTORS` vectors after `start`, and returns their end.
    #[inline(always)]
    fn multiply_steps<S: Simd, const VECTORS: usize>(&self, simd: S, start: usize) -> usize {
        let end = self.length - (self.length - start) % (VECTORS * S::WIDTH);
        if start < end {
            let sparse_updates = self.plan_sparse_updates(S::PASS_INPUT_COUNT);
            for offset in (start..end).step_by(STRIP_LENGTH) {
                let strip = offset..end.min(offset + STRIP_LENGTH);
                // SAFETY: the strip is within the rows, and a step divides `STRIP_LENGTH`.
                unsafe { self.multiply_strip::<S, VECTORS>(simd, strip, &sparse_updates) };
            }
        }
        end
    }

    /// # Safety
    /// `strip` must be within `self.length`, at most `STRIP_LENGTH` long, and a multiple of
    /// `VECTORS` vectors.
    #[inline(always)]
    unsafe fn multiply_strip<S: Simd, const VECTORS: usize>(
        &self,
        simd: S,
        strip: Range<usize>,
        mut sparse_updates: &[SparseUpdate],
    ) {
        let mut scratch = MaybeUninit::<Aligned<[[u8; SCRATCH_STRIDE]; BLOCK_ROW_COUNT]>>::uninit();
        let scratch = scratch.as_mut_ptr().cast::<u8>();
        let (input_count, offset) = (self.input_count, strip.start);
        let mut updates = Updates::new();
        let blocks = split_evenly(0..self.dense_count, BLOCK_ROW_COUNT);
        let passes = split_evenly(0..input_count, S::PASS_INPUT_COUNT);
        let mut prefetched_inputs =
            self.rows[..input_count].chunks(input_count.div_ceil(blocks.len() * passes.len()));
        for block in blocks {
            let outputs = &self.rows[input_count..][block.clone()];
            let get_output = |index: usize| outputs[index].cast_mut().wrapping_add(offset);
            let mut prefetched_outputs = outputs.chunks(BLOCK_ROW_COUNT.div_ceil(passes.len()));
            updates.clear();
            updates.extend(block.clone().enumerate().map(|(index, row)| RowUpdate {
                weights: self.coefficients[row * input_count..].as_ptr(),
                addend: if self.accumulate {
                    get_output(index)
                } else {
                    ZERO_STRIP.0.as_ptr()
                },
                sum: scratch.wrapping_add(index * SCRATCH_STRIDE),
            }));
            for (pass_index, columns) in passes.clone().enumerate() {
                updates.truncate(block.len());
                if pass_index == 1 {
                    updates
                        .iter_mut()
                        .for_each(|update| update.addend = update.sum);
                }
                if columns.end == input_count {
                    for (index, update) in updates.iter_mut().enumerate() {
                        update.sum = get_output(index);
                    }
                }
                if block.start == 0 {
                    self.take_sparse_updates(
                        &mut sparse_updates,
                        columns.start,
                        offset,
                        &mut updates,
                    );
                }
                let mut prefetches =
                    ArrayVec::<_, { MAX_PASS_INPUT_COUNT + BLOCK_ROW_COUNT }>::new();
                for input in prefetched_inputs.next().unwrap_or_default() {
                    prefetches.push(input.wrapping_add(strip.end));
                }
                for output in prefetched_outputs.next().unwrap_or_default() {
                    prefetches.push(output.wrapping_add(strip.end));
                }
                let pass = self.build_pass(columns, &strip, &updates, &prefetches);
                // SAFETY: the caller guarantees the strip, the constructor has checked the weights,
                // and the first pass initializes the partial sums in `scratch`.
                unsafe { pass.apply_updates::<S, VECTORS>(simd) };
            }
        }
        if sparse_updates.is_empty() {
            return;
        }
        for columns in split_evenly(
            input_count..input_count + self.dense_count,
            SPARSE_PASS_INPUT_COUNT,
        ) {
            updates.clear();
            self.take_sparse_updates(&mut sparse_updates, columns.start, offset, &mut updates);
            let pass = self.build_pass(columns, &strip, &updates, &[]);
            // SAFETY: the caller guarantees the strip, and the constructor has checked the weights.
            unsafe { pass.apply_updates::<S, VECTORS>(simd) };
        }
    }

    /// Moves the updates of the pass that starts at `first_column` from `planned` to `updates`.
    #[inline(always)]
    fn take_sparse_updates(
        &self,
        planned: &mut &[SparseUpdate],
        first_column: usize,
        offset: usize,
        updates: &mut Updates,
    ) {
        let column_count = self.input_count + self.dense_count;
        while let [update, remaining @ ..] = planned
            && update.first_column == first_column
        {
            let sum = self.rows[column_count + update.row]
                .cast_mut()
                .wrapping_add(offset);
            updates.push(RowUpdate {
                weights: self.sparse_coefficients[update.row * column_count..].as_ptr(),
                addend: if update.is_first {
                    ZERO_STRIP.0.as_ptr()
                } else {
                    sum
                },
                sum,
            });
            *planned = remaining;
        }
    }

    #[inline(always)]
    fn build_pass<'b>(
        &'b self,
        columns: Range<usize>,
        strip: &Range<usize>,
        updates: &'b [RowUpdate],
        prefetches: &'b [*const u8],
    ) -> Pass<'b> {
        Pass {
            first_column: columns.start,
            inputs: &self.rows[columns],
            offset: strip.start,
            length: strip.len(),
            updates,
            prefetches,
        }
    }
}

impl Operation for Product<'_> {
    #[inline(always)]
    fn run<S: Simd>(self, simd: S) {
        if self.input_count == 0 {
            for output in self.rows.iter().filter(|_| !self.accumulate) {
                // SAFETY: every row is an output of `length` bytes.
                unsafe { output.cast_mut().write_bytes(0, self.length) };
            }
            return;
        }
        let offset = self.multiply_steps::<S, STEP_VECTOR_COUNT>(simd, 0);
        let offset = self.multiply_steps::<S, 1>(simd, offset);
        self.multiply_steps::<Portable, 1>(Portable, offset);
    }
}

/// Splits `range` into the fewest parts of at most `max_length`, longer parts first. An empty range
/// has one part. Groups divide the symbols in the same way, so that each usually takes one pass.
#[inline(always)]
fn split_evenly(
    range: Range<usize>,
    max_length: usize,
) -> impl ExactSizeIterator<Item = Range<usize>> + Clone {
    let part_count = range.len().div_ceil(max_length).max(1);
    let (length, longer_count) = (range.len() / part_count, range.len() % part_count);
    let get_start = move |index: usize| range.start + index * length + index.min(longer_count);
    (0..part_count).map(move |index| get_start(index)..get_start(index + 1))
}
