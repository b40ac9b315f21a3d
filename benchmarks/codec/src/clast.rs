//! Clast as a gateway calls it: contiguous chunks, and outputs from a buffer pool.

use bytes::Bytes;
use clast_codec::{DecodePlan, Encoder, Matrix, draw_certified_matrix, split_chunk};

use crate::oracle::verify_product;
use crate::{Candidate, PROFILE, SYMBOL_COUNT};

const POLYNOMIAL: u16 = 0x11B;

enum Operation {
    Encode(Encoder),
    Decode(DecodePlan),
}

struct ClastCandidate {
    operation: Operation,
    /// The rows of the fragments.
    matrix: Matrix,
    /// The rows of each chunk.
    inputs: Vec<Vec<Bytes>>,
    outputs: Vec<Bytes>,
}

pub fn create_candidates(chunks: &[Bytes]) -> Vec<Box<dyn Candidate>> {
    let create_candidate = |operation, matrix| -> Box<dyn Candidate> {
        let split_rows = |chunk: &Bytes| split_chunk(PROFILE, &chunk.slice(..PROFILE.chunk_size()));
        Box::new(ClastCandidate {
            operation,
            matrix,
            inputs: chunks.iter().map(split_rows).collect(),
            outputs: Vec::new(),
        })
    };
    let systematic = draw_certified_matrix(PROFILE.group_layout(), &mut rand::rng());
    let slots = Vec::from_iter(0..PROFILE.group_layout().slot_count());
    let dense = Matrix::from_rows(
        SYMBOL_COUNT,
        slots.iter().map(|_| rand::random::<[u8; SYMBOL_COUNT]>()),
    );
    let plan = DecodePlan::new(&dense, &slots, &slots[..SYMBOL_COUNT])
        .expect("48 random rows have rank 32");
    let input_rows = Matrix::from_rows(
        SYMBOL_COUNT,
        plan.input_slots().iter().map(|&slot| dense.row(slot)),
    );
    vec![
        create_candidate(
            Operation::Encode(Encoder::new(PROFILE.group_layout(), &systematic)),
            systematic,
        ),
        create_candidate(Operation::Decode(plan), input_rows),
    ]
}

impl Candidate for ClastCandidate {
    fn get_name(&self) -> String {
        match self.operation {
            Operation::Encode(_) => "encode: Clast".to_owned(),
            Operation::Decode(_) => "decode: Clast".to_owned(),
        }
    }

    fn process_chunk(&mut self, index: usize) {
        self.outputs.clear();
        let inputs = &self.inputs[index];
        self.outputs = match &self.operation {
            Operation::Encode(encoder) => encoder.encode(inputs),
            Operation::Decode(plan) => {
                plan.decode(&Vec::from_iter(inputs.iter().map(AsRef::as_ref)))
            }
        };
    }

    fn verify_outputs(&self, index: usize) {
        let (symbols, fragments) = match self.operation {
            Operation::Encode(_) => (&self.inputs[index], &self.outputs),
            Operation::Decode(_) => (&self.outputs, &self.inputs[index]),
        };
        verify_product(POLYNOMIAL, self.matrix.as_bytes(), symbols, fragments);
    }
}
