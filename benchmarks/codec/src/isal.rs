//! ISA-L's Reed-Solomon code, with several memory layouts and call lengths.

use std::ffi::c_int;

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::Kernel;

use crate::oracle::verify_product;
use crate::{Candidate, PROFILE, ROW_PADDING, SYMBOL_COUNT, SYMBOL_LENGTH};

const POLYNOMIAL: u16 = 0x11D;
const TABLE_LENGTH: usize = 32;
const INPUT_COUNT: c_int = SYMBOL_COUNT as c_int;

#[link(name = "isal")]
unsafe extern "C" {
    fn gf_gen_cauchy1_matrix(matrix: *mut u8, row_count: c_int, column_count: c_int);
    fn ec_init_tables(input_count: c_int, output_count: c_int, matrix: *const u8, tables: *mut u8);
    fn ec_init_tables_base(
        input_count: c_int,
        output_count: c_int,
        matrix: *const u8,
        tables: *mut u8,
    );
    fn ec_encode_data(
        length: c_int,
        input_count: c_int,
        output_count: c_int,
        tables: *const u8,
        inputs: *const *const u8,
        outputs: *const *mut u8,
    );
    fn ec_encode_data_avx2(
        length: c_int,
        input_count: c_int,
        output_count: c_int,
        tables: *const u8,
        inputs: *const *const u8,
        outputs: *const *mut u8,
    );
}

struct IsalCandidate {
    operation: &'static str,
    row_stride: usize,
    /// ISA-L reads the inputs once for every 6 outputs, and short calls keep them in the cache.
    call_length: usize,
    /// Set if Clast is restricted to AVX2 too.
    uses_avx2: bool,
    coefficients: Vec<u8>,
    tables: Buffer,
    chunks: Vec<Bytes>,
    outputs: Buffer,
}

/// Decoding is a product with a dense 32 x 32 matrix. As for Clast, its inversion is not timed.
pub fn create_candidates(chunks: &[Bytes]) -> Vec<Box<dyn Candidate>> {
    let uses_avx2 = Kernel::selected().name() == "avx2";
    let initialize_tables = if uses_avx2 {
        ec_init_tables_base
    } else {
        ec_init_tables
    };
    let mut candidates: Vec<Box<dyn Candidate>> = Vec::new();
    for (operation, output_count) in [
        ("encode", PROFILE.group_layout().slot_count() - SYMBOL_COUNT),
        ("decode", SYMBOL_COUNT),
    ] {
        let row_count = SYMBOL_COUNT + output_count;
        let mut matrix = vec![0; row_count * SYMBOL_COUNT];
        // SAFETY: `matrix` has the stated shape.
        unsafe { gf_gen_cauchy1_matrix(matrix.as_mut_ptr(), row_count as c_int, INPUT_COUNT) };
        let coefficients = &matrix[SYMBOL_COUNT * SYMBOL_COUNT..];
        for row_stride in [SYMBOL_LENGTH, SYMBOL_LENGTH + ROW_PADDING] {
            for call_length in [1 << 10, 8 << 10, SYMBOL_LENGTH] {
                let mut tables = Buffer::acquire(coefficients.len() * TABLE_LENGTH);
                // SAFETY: `tables` has room for one table for each coefficient.
                unsafe {
                    initialize_tables(
                        INPUT_COUNT,
                        output_count as c_int,
                        coefficients.as_ptr(),
                        tables.as_mut_ptr(),
                    )
                };
                candidates.push(Box::new(IsalCandidate {
                    operation,
                    row_stride,
                    call_length,
                    uses_avx2,
                    coefficients: coefficients.to_vec(),
                    tables,
                    chunks: chunks.to_vec(),
                    outputs: Buffer::acquire(output_count * row_stride),
                }));
            }
        }
    }
    candidates
}

impl IsalCandidate {
    fn split_rows<'a>(&self, buffer: &'a [u8]) -> Vec<&'a [u8]> {
        Vec::from_iter(
            buffer
                .chunks_exact(self.row_stride)
                .map(|row| &row[..SYMBOL_LENGTH]),
        )
    }
}

impl Candidate for IsalCandidate {
    fn get_name(&self) -> String {
        let (padding, kibibytes) = (self.row_stride - SYMBOL_LENGTH, self.call_length >> 10);
        format!(
            "{}: ISA-L, padding {padding:3}, {kibibytes:3} KiB per call",
            self.operation
        )
    }

    fn process_chunk(&mut self, index: usize) {
        let encode_data = if self.uses_avx2 {
            ec_encode_data_avx2
        } else {
            ec_encode_data
        };
        let (length, output_count) = (
            self.call_length as c_int,
            (self.outputs.len() / self.row_stride) as c_int,
        );
        let (chunk, buffer) = (self.chunks[index].as_ptr(), self.outputs.as_mut_ptr());
        for start in (0..SYMBOL_LENGTH).step_by(self.call_length) {
            let offsets: [usize; SYMBOL_COUNT] =
                std::array::from_fn(|row| row * self.row_stride + start);
            let inputs = offsets.map(|offset| chunk.wrapping_add(offset));
            let outputs = offsets.map(|offset| buffer.wrapping_add(offset));
            // SAFETY: all inputs and the first `output_count` outputs have `length` bytes.
            unsafe {
                encode_data(
                    length,
                    INPUT_COUNT,
                    output_count,
                    self.tables.as_ptr(),
                    inputs.as_ptr(),
                    outputs.as_ptr(),
                )
            };
        }
    }

    fn verify_outputs(&self, index: usize) {
        let (inputs, outputs) = (
            self.split_rows(&self.chunks[index]),
            self.split_rows(&self.outputs),
        );
        verify_product(POLYNOMIAL, &self.coefficients, &inputs, &outputs);
    }
}
