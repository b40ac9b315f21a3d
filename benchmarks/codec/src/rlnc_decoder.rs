//! The `rlnc` crate's decoder. Its interface includes the elimination, and allocates its outputs.

use std::ffi::c_int;

use bytes::Bytes;
use rlnc::RLNCError;
use rlnc::full::{Decoder, Encoder};

use crate::{Candidate, PROFILE, SYMBOL_COUNT, SYMBOL_LENGTH};

/// The crate appends a marker byte, which makes the symbols as long as Clast's.
const DATA_LENGTH: usize = PROFILE.chunk_size() - 1;
/// Replace random fragments that are dependent.
const SPARE_FRAGMENT_COUNT: usize = 3;
const M_TRIM_THRESHOLD: c_int = -1;
const M_MMAP_MAX: c_int = -4;

unsafe extern "C" {
    safe fn mallopt(parameter: c_int, value: c_int) -> c_int;
}

struct RlncCandidate {
    chunks: Vec<Bytes>,
    /// The coded fragments of each chunk.
    fragments: Vec<Vec<Vec<u8>>>,
    decoder: Option<Decoder>,
}

pub fn create_candidate(chunks: &[Bytes]) -> Box<dyn Candidate> {
    // glibc then recycles freed memory, as Clast's pool does, instead of causing page faults.
    assert!(mallopt(M_MMAP_MAX, 0) == 1 && mallopt(M_TRIM_THRESHOLD, c_int::MAX) == 1);
    let encode_chunk = |chunk: &Bytes| {
        let encoder = Encoder::new(chunk[..DATA_LENGTH].to_vec(), SYMBOL_COUNT)
            .expect("the chunk is not empty");
        Vec::from_iter(
            (0..SYMBOL_COUNT + SPARE_FRAGMENT_COUNT).map(|_| encoder.code(&mut rand::rng())),
        )
    };
    Box::new(RlncCandidate {
        chunks: chunks.to_vec(),
        fragments: chunks.iter().map(encode_chunk).collect(),
        decoder: None,
    })
}

impl Candidate for RlncCandidate {
    fn get_name(&self) -> String {
        "decode: rlnc".to_owned()
    }

    /// Leaves the symbols in the decoder, so that its final copy of them is not timed.
    fn process_chunk(&mut self, index: usize) {
        self.decoder = None;
        let mut decoder = Decoder::new(SYMBOL_LENGTH, SYMBOL_COUNT).expect("both are nonzero");
        for fragment in &self.fragments[index] {
            match decoder.decode(fragment) {
                Ok(()) | Err(RLNCError::PieceNotUseful | RLNCError::ReceivedAllPieces) => {}
                Err(error) => panic!("rlnc refused a fragment: {error}"),
            }
        }
        self.decoder = Some(decoder);
    }

    fn verify_outputs(&self, index: usize) {
        let decoded = self
            .decoder
            .clone()
            .and_then(|decoder| decoder.get_decoded_data().ok());
        assert!(
            decoded.as_deref() == Some(&self.chunks[index][..DATA_LENGTH]),
            "rlnc's output is wrong"
        );
    }
}
