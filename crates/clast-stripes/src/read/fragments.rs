//! Turns untrusted records into verified symbols (I6).
//!
//! The manifest's chunk hash authenticates the symbol hashes in the first intact record header, and
//! those authenticate each symbol, whether it was read or decoded. A symbol is hashed as it arrives,
//! while it is still in the CPU cache. Tags only attribute a mismatch after decoding to its inputs.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use clast_codec::{DecodePlan, Hash, Matrix, hash_chunk, hash_symbol};
use clast_protocol::record::{Record, get_header_length};
use clast_rpc::HashedPayload;

use super::window::{
    IndexSet, Symbol, SymbolMap, Window, collect_indices, copy_symbol, iter_indices,
};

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
    /// The requests whose sums must be removed.
    pub corrupt_requests: Vec<usize>,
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
    symbol_hashes: Arc<[Hash]>,
    /// Each with its slot, in ascending order.
    records: Vec<(usize, Record)>,
    /// Weighted sums of records, each with the index of its request.
    sums: Vec<(usize, Record)>,
}

/// Where an input of decoding came from.
#[derive(Clone, Copy, PartialEq, Eq)]
enum InputOrigin {
    Slot(usize),
    SumRequest(usize),
}

impl ChunkFragments {
    /// Iterates over the stored records, and then over the sums.
    fn iter_inputs(&self) -> impl Iterator<Item = (InputOrigin, &Record)> {
        let records =
            (self.records.iter()).map(|(slot, record)| (InputOrigin::Slot(*slot), record));
        let sums = self.sums.iter();
        records.chain(sums.map(|(index, record)| (InputOrigin::SumRequest(*index), record)))
    }

    /// The plan's input slots are indices in [`Self::iter_inputs`].
    fn plan_decoding(&self, symbol_count: usize) -> Option<DecodePlan> {
        let rows = self.iter_inputs().map(|(_, record)| record.coefficients());
        let matrix = Matrix::from_rows(symbol_count, rows);
        let symbols = Vec::from_iter(iter_indices(self.missing_symbols));
        DecodePlan::new(&matrix, &Vec::from_iter(0..matrix.row_count()), &symbols).ok()
    }
}

impl<'a> FragmentSet<'a> {
    pub fn new(window: Window<'a>, matrix: &'a Matrix) -> Self {
        let chunks = window.reads.iter().map(|read| ChunkFragments {
            missing_symbols: read.symbols,
            symbol_hashes: Arc::default(),
            records: Vec::new(),
            sums: Vec::new(),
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
    pub fn insert_run(
        &mut self,
        slot: usize,
        chunks: Range<usize>,
        run: &HashedPayload,
    ) -> IndexSet {
        let needed_chunks =
            (self.matrix.unit_symbol(slot)).map_or(0, |symbol| self.find_chunks_without(symbol));
        let is_needed_whole = collect_indices(chunks.clone()) & !needed_chunks == 0;
        let first_chunk = chunks.start;
        collect_indices(chunks.filter(|&chunk| {
            let range = self.window.locate_fragment(first_chunk, chunk);
            (self.insert_record(slot, chunk, run, range, is_needed_whole)).is_err()
        }))
    }

    /// Inserts the record whose fragment is `range` of `run`.
    fn insert_record(
        &mut self,
        slot: usize,
        chunk: usize,
        run: &HashedPayload,
        range: Range<usize>,
        may_share_buffer: bool,
    ) -> Result<(), VerificationError> {
        let record_start = range.start - get_header_length(&self.window.profile);
        let record = self.parse_record(chunk, &run.get_bytes().slice(record_start..))?;
        if record.coefficients() != self.matrix.row(slot) {
            return Err(VerificationError);
        }
        if let Some(index) = self.matrix.unit_symbol(slot)
            && self.chunks[chunk].missing_symbols & 1 << index != 0
        {
            let mut symbol = run.get_bytes().slice(range.clone());
            if !may_share_buffer {
                symbol = copy_symbol(&symbol);
            }
            self.insert_symbol(chunk, index, symbol, run.hash_range(range))?;
        }
        let records = &mut self.chunks[chunk].records;
        match records.binary_search_by_key(&slot, |(slot, _)| *slot) {
            Ok(index) => records[index].1 = record,
            Err(index) => records.insert(index, (slot, record)),
        }
        Ok(())
    }

    /// Inserts the records of `chunks` for each of `rows` in turn.
    pub fn insert_sums(
        &mut self,
        request_index: usize,
        rows: &[Vec<u8>],
        chunks: Range<usize>,
        mut bytes: Bytes,
    ) -> Result<(), VerificationError> {
        for row in rows {
            for chunk in chunks.clone() {
                let record = self.parse_record(chunk, &bytes)?;
                if record.coefficients() != row {
                    return Err(VerificationError);
                }
                bytes.advance(record.length());
                self.chunks[chunk].sums.push((request_index, record));
            }
        }
        Ok(())
    }

    pub fn remove_sums(&mut self, request_index: usize) {
        for chunk in &mut self.chunks {
            chunk.sums.retain(|(index, _)| *index != request_index);
        }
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
            self.chunks[chunk].symbol_hashes = symbol_hashes.into();
        }
        Ok(record)
    }

    /// Keeps `symbol` if its `hash` is right. A record of `chunk` must have been parsed.
    fn insert_symbol(
        &mut self,
        chunk: usize,
        index: usize,
        symbol: Bytes,
        hash: Hash,
    ) -> Result<(), VerificationError> {
        let fragments = &mut self.chunks[chunk];
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_skip_read_verification") {
            Arc::make_mut(&mut fragments.symbol_hashes)[index] = hash;
        }
        if hash != fragments.symbol_hashes[index] {
            return Err(VerificationError);
        }
        fragments.missing_symbols &= !(1 << index);
        let symbol = Symbol {
            bytes: symbol,
            hashes: Arc::clone(&fragments.symbol_hashes),
        };
        self.symbols
            .insert((self.window.reads[chunk].chunk.hash, index), symbol);
        Ok(())
    }

    /// Completes each chunk that has a sum or at least `min_record_count` records, if they span its
    /// missing symbols. After a mismatch, the records for which `has_valid_tag` fails are removed.
    pub fn decode_chunks(
        &mut self,
        min_record_count: usize,
        has_valid_tag: impl Fn(&Record, &[u8]) -> bool,
    ) -> Result<(), DecodeMismatch> {
        // Consecutive chunks usually have the same records and lack the same symbols.
        let (mut plan_key, mut plan) = ((Vec::new(), 0), None);
        for chunk in 0..self.chunks.len() {
            let fragments = &self.chunks[chunk];
            let record_count = fragments.records.len();
            if fragments.missing_symbols == 0
                || (record_count < min_record_count && fragments.sums.is_empty())
            {
                continue;
            }
            let origins = fragments.iter_inputs().map(|(origin, _)| origin);
            let key = (origins.collect(), fragments.missing_symbols);
            if plan_key != key {
                (plan_key, plan) = (key, fragments.plan_decoding(self.matrix.column_count()));
            }
            if let Some(plan) = &plan {
                self.decode_chunk(chunk, plan, &has_valid_tag)?;
            }
        }
        Ok(())
    }

    fn list_inputs(&self, chunk: usize, plan: &DecodePlan) -> Vec<(InputOrigin, &Record)> {
        let inputs = Vec::from_iter(self.chunks[chunk].iter_inputs());
        Vec::from_iter(plan.input_slots().iter().map(|&index| inputs[index]))
    }

    fn decode_chunk(
        &mut self,
        chunk: usize,
        plan: &DecodePlan,
        has_valid_tag: impl Fn(&Record, &[u8]) -> bool,
    ) -> Result<(), DecodeMismatch> {
        let inputs = self.list_inputs(chunk, plan);
        let payloads = Vec::from_iter(inputs.iter().map(|(_, record)| record.payload()));
        let mut decoded = plan.symbols().iter().zip(plan.decode(&payloads));
        self.decoded_count += plan.symbols().len() as u64;
        if decoded.all(|(&index, symbol)| {
            let hash = hash_symbol(&symbol);
            self.insert_symbol(chunk, index, symbol, hash).is_ok()
        }) {
            return Ok(());
        }
        let [mut corrupt_slots, mut corrupt_requests, mut other_requests] =
            [const { Vec::new() }; 3];
        for (origin, record) in self.list_inputs(chunk, plan) {
            match (origin, has_valid_tag(record, record.coefficients())) {
                (InputOrigin::Slot(_), true) => {}
                (InputOrigin::Slot(slot), false) => corrupt_slots.push(slot),
                (InputOrigin::SumRequest(index), true) => other_requests.push(index),
                (InputOrigin::SumRequest(index), false) => corrupt_requests.push(index),
            }
        }
        if corrupt_slots.is_empty() && corrupt_requests.is_empty() {
            // A combiner that knows the tag key must not make the chunk unreadable.
            corrupt_requests = other_requests;
        }
        corrupt_requests.dedup();
        (self.chunks[chunk].records).retain(|(slot, _)| !corrupt_slots.contains(slot));
        Err(DecodeMismatch {
            chunk,
            corrupt_slots,
            corrupt_requests,
        })
    }
}
