//! Folded audits: a short proof that many stored fragments are all valid.
//!
//! The verifier sends a fresh seed, which expands to 8 weights per record. The prover returns the 8
//! weighted sums (*folds*) of its records' tags and payloads; shorter payloads are extended with
//! zeros. The verifier computes the same sums of the records' masks and checks each fold as it
//! would check one fragment.
//!
//! # Security
//!
//! *An honest prover with polluted records.* Record `j` has the error `e[j] = tag + U(payload) +
//! mask`, which is nonzero unless the record is valid or a tag was forged. A fold passes when
//! `sum(weight[j] * e[j]) = 0`. If the records were fixed **before the seed was revealed**, at most
//! one of the 256 values of a bad record's weight satisfies that. The folds are independent, so the
//! audit passes with probability at most 2^-64. Weights are uniform and may be zero; the bound
//! includes that case.
//!
//! *A dishonest prover.* By the argument in the `tag` module, any response other than the true folds
//! of the true fragments is a forgery. A record with a false context or length has an unknown mask,
//! so it passes only if its 8 weights are all zero. The proof shows that the prover could obtain the
//! folds after it learned the seed. It does not show where the data was stored, nor that the prover
//! keeps it afterwards.
//!
//! The caller must check that the records it passes to the verifier are the ones it expects.

use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::kernel::{Aligned, LINE_LENGTH, Line, flatten_lines};
use crate::{Tag, TagKey, multiply_add};

const FOLD_COUNT: usize = 8;
/// The number of records per kernel call.
const BATCH_SIZE: usize = 32;

/// The challenge of one audit. It must be unpredictable to the prover and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditSeed(#[serde(with = "serde_bytes")] pub [u8; 32]);

impl AuditSeed {
    /// Draws a seed from a cryptographically secure generator.
    pub fn generate() -> Self {
        Self(rand::rng().random())
    }
}

#[derive(Debug)]
struct WeightStream(blake3::OutputReader);

impl WeightStream {
    fn new(seed: &AuditSeed) -> Self {
        Self(
            blake3::Hasher::new_derive_key("clast v1 audit weights")
                .update(&seed.0)
                .finalize_xof(),
        )
    }

    /// Draws the next record's weights, adds its weighted `tag` to `sums`, and returns the weights.
    fn fold_tag(&mut self, tag: Tag, sums: &mut [Tag; FOLD_COUNT]) -> [u8; FOLD_COUNT] {
        let mut weights = [0; FOLD_COUNT];
        self.0.fill(&mut weights);
        for (sum, weight) in sums.iter_mut().zip(weights) {
            sum.add_scaled(weight, tag);
        }
        weights
    }
}

/// Folds stored fragments into a proof for [`TagKey::verify_audit`]. It needs no key.
///
/// If any fragment was invalid before the seed was known, the proof is accepted with probability
/// about 2^-64.
#[derive(Debug)]
pub struct AuditProver {
    weights: WeightStream,
    tags: [Tag; FOLD_COUNT],
    payloads: [Vec<Line>; FOLD_COUNT],
    max_length: usize,
}

impl AuditProver {
    /// Starts a proof for the challenge `seed`.
    pub fn new(seed: &AuditSeed) -> Self {
        Self {
            weights: WeightStream::new(seed),
            tags: Default::default(),
            payloads: Default::default(),
            max_length: 0,
        }
    }

    /// Adds the next record. Payload lengths may differ between records.
    pub fn add_record(&mut self, payload: &[u8], tag: Tag) {
        self.add_records(&[(payload, tag)]);
    }

    /// Adds the next records. Consecutive payloads of equal length share one pass over the folds,
    /// so this is faster than repeating [`add_record`](Self::add_record).
    pub fn add_records(&mut self, records: &[(&[u8], Tag)]) {
        let runs = records.chunk_by(|left, right| left.0.len() == right.0.len());
        for batch in runs.flat_map(|run| run.chunks(BATCH_SIZE)) {
            let weights: Vec<_> = batch
                .iter()
                .map(|&(_, tag)| self.weights.fold_tag(tag, &mut self.tags))
                .collect();
            let coefficients: Vec<u8> = (0..FOLD_COUNT)
                .flat_map(|fold| weights.iter().map(move |record| record[fold]))
                .collect();
            let inputs: Vec<&[u8]> = batch.iter().map(|&(payload, _)| payload).collect();
            let length = inputs[0].len();
            self.max_length = self.max_length.max(length);
            let line_count = self.max_length.div_ceil(LINE_LENGTH);
            let mut outputs = self.payloads.each_mut().map(|payload| {
                payload.resize(line_count, Aligned([0; LINE_LENGTH]));
                &mut flatten_lines(payload)[..length]
            });
            multiply_add(&coefficients, &inputs, &mut outputs);
        }
    }

    /// Returns the proof: for each of 8 folds, a tag and a payload as long as the longest record.
    pub fn finish(self) -> Vec<u8> {
        let mut proof = Vec::with_capacity(FOLD_COUNT * (Tag::LENGTH + self.max_length));
        for (tag, mut payload) in self.tags.iter().zip(self.payloads) {
            proof.extend_from_slice(&tag.0);
            proof.extend_from_slice(&flatten_lines(&mut payload)[..self.max_length]);
        }
        proof
    }
}

impl TagKey {
    /// Whether `proof` shows that every record is the valid fragment with coefficients `row`.
    ///
    /// `records` gives each record's context and payload length, in the prover's order.
    #[must_use]
    pub fn verify_audit(
        &self,
        seed: &AuditSeed,
        row: &[u8],
        records: impl IntoIterator<Item = (impl AsRef<[u8]>, usize)>,
        proof: &[u8],
    ) -> bool {
        let mut weights = WeightStream::new(seed);
        let mut masks = [Tag::default(); FOLD_COUNT];
        let mut max_length = 0;
        for (context, length) in records {
            let Some(mask) = self.derive_row_mask(context.as_ref(), row, length) else {
                return false;
            };
            weights.fold_tag(mask, &mut masks);
            max_length = max_length.max(length);
        }
        let fold_length = Tag::LENGTH + max_length;
        proof.len() == FOLD_COUNT * fold_length
            && proof.chunks(fold_length).zip(masks).all(|(fold, mask)| {
                fold.split_first_chunk()
                    .is_some_and(|(tag, payload)| self.verify_masked(mask, payload, Tag(*tag)))
            })
    }
}
