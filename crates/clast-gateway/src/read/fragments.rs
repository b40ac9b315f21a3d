//! Turns untrusted records into verified symbols (I6).
//!
//! The manifest's chunk hash authenticates the symbol hashes in the first intact record header, and
//! those authenticate each symbol, whether it was read or decoded. A symbol is hashed as it arrives,
//! while it is still in the CPU cache. Tags only attribute a mismatch after decoding to its inputs.

use bytes::Bytes;
use clast_codec::{DecodePlan, Hash, Matrix, Profile, hash_chunk, hash_symbol};
use clast_metadata::ChunkRef;
use clast_node::record::Record;

use crate::context::Context;

/// A record is malformed, belongs to another chunk, or does not match the hash tree.
#[derive(Debug)]
pub(super) struct VerificationError;

/// Decoded symbols do not match the hash tree.
#[derive(Debug)]
pub(super) struct DecodeMismatch {
    /// The inputs whose tags are invalid.
    pub corrupt_slots: Vec<usize>,
}

/// The records received for one chunk, and the symbols verified so far.
pub(super) struct FragmentSet<'a> {
    profile: Profile,
    matrix: &'a Matrix,
    chunk: &'a ChunkRef,
    /// The needed symbols, ascending.
    indices: &'a [usize],
    /// Empty until a header has matched the chunk hash.
    symbol_hashes: Vec<Hash>,
    /// One entry for each slot.
    records: Vec<Option<Record>>,
    /// One entry for each of `indices`. Only `insert_symbol` fills them.
    symbols: Vec<Option<Bytes>>,
}

impl<'a> FragmentSet<'a> {
    pub fn new(
        profile: Profile,
        matrix: &'a Matrix,
        chunk: &'a ChunkRef,
        indices: &'a [usize],
    ) -> Self {
        Self {
            profile,
            matrix,
            chunk,
            indices,
            symbol_hashes: Vec::new(),
            records: vec![None; profile.slot_count()],
            symbols: vec![None; indices.len()],
        }
    }

    pub fn has_record(&self, slot: usize) -> bool {
        self.records[slot].is_some()
    }

    /// Returns the needed symbols if all of them are verified.
    pub fn get_symbols(&self) -> Option<Vec<Bytes>> {
        self.symbols.iter().cloned().collect()
    }

    pub fn insert_record(&mut self, slot: usize, bytes: &Bytes) -> Result<(), VerificationError> {
        let record = Record::parse(&self.profile, bytes).map_err(|_| VerificationError)?;
        let identity = record.identity();
        if identity.address != self.chunk.address
            || identity.chunk_hash != self.chunk.hash
            || record.coefficients() != self.matrix.row(slot)
        {
            return Err(VerificationError);
        }
        if self.symbol_hashes.is_empty() {
            let symbol_hashes = record.get_symbol_hashes();
            if hash_chunk(self.chunk.address.length as usize, &symbol_hashes) != self.chunk.hash {
                return Err(VerificationError);
            }
            self.symbol_hashes = symbol_hashes;
        }
        if let Some(index) = self.matrix.unit_symbol(slot) {
            self.insert_symbol(index, record.share_payload())?;
        }
        self.records[slot] = Some(record);
        Ok(())
    }

    /// Verifies and keeps `symbol` if it is needed.
    fn insert_symbol(&mut self, index: usize, symbol: Bytes) -> Result<(), VerificationError> {
        if let Ok(position) = self.indices.binary_search(&index) {
            #[cfg(feature = "fault-injection")]
            if clast_faults::is_fault_set("bug_skip_read_verification") {
                self.symbol_hashes[index] = hash_symbol(&symbol);
            }
            if hash_symbol(&symbol) != self.symbol_hashes[index] {
                return Err(VerificationError);
            }
            self.symbols[position] = Some(symbol);
        }
        Ok(())
    }

    /// Runs `plan`, all of whose input records must have been inserted.
    pub fn decode_symbols(
        &mut self,
        plan: &DecodePlan,
        context: &Context,
    ) -> Result<(), DecodeMismatch> {
        let inputs: Vec<_> = plan
            .input_slots()
            .iter()
            .map(|&slot| self.get_record(slot).payload())
            .collect();
        let mut decoded = plan.symbols().iter().zip(plan.decode(&inputs));
        if decoded.all(|(&index, symbol)| self.insert_symbol(index, symbol).is_ok()) {
            return Ok(());
        }
        let mut corrupt_slots = plan.input_slots().to_vec();
        corrupt_slots
            .retain(|&slot| !context.has_valid_tag(self.get_record(slot), self.matrix.row(slot)));
        corrupt_slots
            .iter()
            .for_each(|&slot| self.records[slot] = None);
        Err(DecodeMismatch { corrupt_slots })
    }

    fn get_record(&self, slot: usize) -> &Record {
        self.records[slot]
            .as_ref()
            .expect("every input of the plan has a record")
    }
}
