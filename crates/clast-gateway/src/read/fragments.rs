//! Turns untrusted records into verified symbols (I6).
//!
//! The manifest's chunk hash authenticates the symbol hashes in the first intact record header, and
//! those authenticate each symbol, whether it was read or decoded. A symbol is hashed as it arrives,
//! while it is still in the CPU cache. Tags only attribute a mismatch after decoding to its inputs.

use std::ops::Range;

use bytes::Bytes;
use clast_codec::{DecodePlan, Hash, Matrix, hash_chunk, hash_symbol};
use clast_node::record::Record;

use super::window::{IndexSet, SymbolMap, Window, collect_indices, copy_symbol, iter_indices};

/// A record is malformed, belongs to another chunk, or does not match the hash tree.
#[derive(Debug)]
pub(super) struct VerificationError;

/// Decoded symbols do not match the hash tree.
#[derive(Debug)]
pub(super) struct DecodeMismatch {
    /// The index of the chunk in its window.
    pub chunk: usize,
    /// The inputs whose tags are invalid.
    pub corrupt_slots: Vec<usize>,
}

/// The records received for one window, and the symbols verified so far.
pub(super) struct FragmentSet<'a> {
    window: Window<'a>,
    matrix: &'a Matrix,
    chunks: Vec<ChunkFragments>,
    /// Only `insert_symbol` adds to it.
    symbols: SymbolMap,
    pub decoded_count: u64,
}

struct ChunkFragments {
    missing_symbols: IndexSet,
    /// Empty until a header has matched the chunk hash.
    symbol_hashes: Vec<Hash>,
    received_slots: IndexSet,
    /// One entry for each slot.
    records: Vec<Option<Record>>,
}

impl<'a> FragmentSet<'a> {
    pub fn new(window: Window<'a>, matrix: &'a Matrix) -> Self {
        let chunks = window.reads.iter().map(|read| ChunkFragments {
            missing_symbols: read.symbols,
            symbol_hashes: Vec::new(),
            received_slots: 0,
            records: vec![None; matrix.row_count()],
        });
        Self {
            window,
            matrix,
            chunks: chunks.collect(),
            symbols: SymbolMap::new(),
            decoded_count: 0,
        }
    }

    /// Returns the symbols that some chunk still lacks.
    pub fn get_missing_symbols(&self) -> IndexSet {
        (self.chunks.iter()).fold(0, |set, chunk| set | chunk.missing_symbols)
    }

    /// Returns the chunks that still lack `symbol`.
    pub fn find_chunks_without(&self, symbol: usize) -> IndexSet {
        let is_missing = |&index: &usize| self.chunks[index].missing_symbols & 1 << symbol != 0;
        collect_indices((0..self.chunks.len()).filter(is_missing))
    }

    pub fn into_symbols(self) -> SymbolMap {
        self.symbols
    }

    /// Inserts the records of `chunks` from `slot`, and returns the chunks whose record is invalid.
    pub fn insert_run(&mut self, slot: usize, chunks: Range<usize>, bytes: &Bytes) -> IndexSet {
        let start_offset = self.window.get_record_range(chunks.clone()).start;
        let needed_chunks =
            (self.matrix.unit_symbol(slot)).map_or(0, |symbol| self.find_chunks_without(symbol));
        let is_needed_whole = collect_indices(chunks.clone()) & !needed_chunks == 0;
        collect_indices(chunks.filter(|&chunk| {
            let position = self.window.reads[chunk].chunk.address.offset - start_offset;
            let bytes = bytes.slice(position as usize..);
            self.insert_record(slot, chunk, &bytes, is_needed_whole)
                .is_err()
        }))
    }

    fn insert_record(
        &mut self,
        slot: usize,
        chunk: usize,
        bytes: &Bytes,
        may_share_buffer: bool,
    ) -> Result<(), VerificationError> {
        let record = self.parse_record(chunk, bytes)?;
        if record.coefficients() != self.matrix.row(slot) {
            return Err(VerificationError);
        }
        if let Some(index) = self.matrix.unit_symbol(slot)
            && self.chunks[chunk].missing_symbols & 1 << index != 0
        {
            let symbol = if may_share_buffer {
                record.share_payload()
            } else {
                copy_symbol(record.payload())
            };
            self.insert_symbol(chunk, index, symbol)?;
        }
        self.chunks[chunk].records[slot] = Some(record);
        self.chunks[chunk].received_slots |= 1 << slot;
        Ok(())
    }

    /// Parses a record of `chunk`, and keeps its symbol hashes if they are the first.
    fn parse_record(&mut self, chunk: usize, bytes: &Bytes) -> Result<Record, VerificationError> {
        let record = Record::parse(&self.window.profile, bytes).map_err(|_| VerificationError)?;
        let (identity, expected) = (record.identity(), &self.window.reads[chunk].chunk);
        if identity.address != expected.address || identity.chunk_hash != expected.hash {
            return Err(VerificationError);
        }
        if self.chunks[chunk].symbol_hashes.is_empty() {
            let symbol_hashes = record.get_symbol_hashes();
            if hash_chunk(expected.address.length as usize, &symbol_hashes) != expected.hash {
                return Err(VerificationError);
            }
            self.chunks[chunk].symbol_hashes = symbol_hashes;
        }
        Ok(record)
    }

    /// Verifies and keeps `symbol`. A record of `chunk` must have been parsed.
    fn insert_symbol(
        &mut self,
        chunk: usize,
        index: usize,
        symbol: Bytes,
    ) -> Result<(), VerificationError> {
        let fragments = &mut self.chunks[chunk];
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_skip_read_verification") {
            fragments.symbol_hashes[index] = hash_symbol(&symbol);
        }
        if hash_symbol(&symbol) != fragments.symbol_hashes[index] {
            return Err(VerificationError);
        }
        fragments.missing_symbols &= !(1 << index);
        self.symbols
            .insert((self.window.reads[chunk].chunk.hash, index), symbol);
        Ok(())
    }

    /// Completes each chunk that has at least `min_record_count` records, if they span its missing
    /// symbols. After a mismatch, the records for which `has_valid_tag` fails are removed.
    pub fn decode_chunks(
        &mut self,
        min_record_count: usize,
        has_valid_tag: impl Fn(&Record, &[u8]) -> bool,
    ) -> Result<(), DecodeMismatch> {
        // Consecutive chunks usually have the same records and lack the same symbols.
        let (mut plan_key, mut plan) = ((0, 0), None);
        for chunk in 0..self.chunks.len() {
            let (slots, symbols) = (
                self.chunks[chunk].received_slots,
                self.chunks[chunk].missing_symbols,
            );
            if symbols == 0 || (slots.count_ones() as usize) < min_record_count {
                continue;
            }
            if plan_key != (slots, symbols) {
                (plan_key, plan) = ((slots, symbols), self.plan_decoding(slots, symbols));
            }
            if let Some(plan) = &plan {
                self.decode_chunk(chunk, plan, &has_valid_tag)?;
            }
        }
        Ok(())
    }

    fn plan_decoding(&self, slots: IndexSet, symbols: IndexSet) -> Option<DecodePlan> {
        let [slots, symbols] = [slots, symbols].map(|set| Vec::from_iter(iter_indices(set)));
        DecodePlan::new(self.matrix, &slots, &symbols).ok()
    }

    fn decode_chunk(
        &mut self,
        chunk: usize,
        plan: &DecodePlan,
        has_valid_tag: impl Fn(&Record, &[u8]) -> bool,
    ) -> Result<(), DecodeMismatch> {
        let slots = plan.input_slots().iter();
        let inputs = Vec::from_iter(slots.map(|&slot| self.get_record(chunk, slot).payload()));
        let mut decoded = plan.symbols().iter().zip(plan.decode(&inputs));
        self.decoded_count += plan.symbols().len() as u64;
        if decoded.all(|(&index, symbol)| self.insert_symbol(chunk, index, symbol).is_ok()) {
            return Ok(());
        }
        let mut corrupt_slots = plan.input_slots().to_vec();
        corrupt_slots
            .retain(|&slot| !has_valid_tag(self.get_record(chunk, slot), self.matrix.row(slot)));
        self.chunks[chunk].received_slots &= !collect_indices(corrupt_slots.iter().copied());
        Err(DecodeMismatch {
            chunk,
            corrupt_slots,
        })
    }

    fn get_record(&self, chunk: usize, slot: usize) -> &Record {
        (self.chunks[chunk].records[slot].as_ref()).expect("every input of the plan has a record")
    }
}
