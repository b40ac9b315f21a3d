//! The part of one run that a read needs, as the caches identify, store and verify it.
//!
//! Outside a gateway's memory, each symbol follows the symbol hashes of its chunk. Such a *cache record*
//! can be verified with the chunk hash alone (I6).

use std::{collections::HashMap, ops::Range, sync::Arc};

use clast_codec::{Hash, Profile, hash_chunk};
use clast_planner::VolumeId;
use clast_rpc::HashedPayload;
use serde::{Deserialize, Serialize};

use super::window::{ChunkRead, IndexSet, Symbol, SymbolMap, collect_indices, iter_indices};

/// Derived from the chunk hashes of a stripe and a symbol index, so entries need no invalidation.
pub(super) type RunKey = u64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RunRead {
    pub key: RunKey,
    /// Only the reading gateway needs it.
    #[serde(skip)]
    pub volume: VolumeId,
    pub symbol_index: usize,
    /// The same for all chunks of a stripe.
    pub chunk_length: usize,
    /// The index in the stripe and the hash of each chunk, ascending. Never empty.
    pub chunks: Vec<(usize, Hash)>,
}

impl RunRead {
    /// `reads` must list all chunks of each stripe, as those of a segment do.
    pub fn split_reads(reads: &[ChunkRead]) -> Vec<Self> {
        let mut runs = Vec::new();
        for stripe in reads.chunk_by(|left, right| left.stripe_key == right.stripe_key) {
            let symbols = stripe.iter().fold(0, |set, read| set | read.symbols);
            let mut hasher = blake3::Hasher::new();
            for read in stripe {
                hasher.update(read.chunk.hash.as_bytes());
            }
            let mut stripe_key = [0; size_of::<RunKey>()];
            hasher.finalize_xof().fill(&mut stripe_key);
            runs.extend(iter_indices(symbols).map(|symbol_index| {
                Self {
                    key: RunKey::from_le_bytes(stripe_key).wrapping_add(symbol_index as u64),
                    volume: stripe[0].chunk.address.volume,
                    symbol_index,
                    chunk_length: stripe[0].chunk.address.length as usize,
                    chunks: (stripe.iter().enumerate())
                        .filter(|(_, read)| read.symbols & 1 << symbol_index != 0)
                        .map(|(index, read)| (index, read.chunk.hash))
                        .collect(),
                }
            }));
        }
        runs
    }

    /// Divides the symbols of `reads` into those of `runs` and the others.
    pub fn partition_reads<'a>(
        reads: &[ChunkRead],
        runs: impl Iterator<Item = &'a Self>,
    ) -> (Vec<ChunkRead>, Vec<ChunkRead>) {
        let mut symbols_by_chunk = HashMap::<Hash, IndexSet>::new();
        for (hash, index) in runs.flat_map(Self::iter_symbol_keys) {
            *symbols_by_chunk.entry(hash).or_default() |= 1 << index;
        }
        let parts = reads.iter().map(|&read| {
            let selected = symbols_by_chunk.get(&read.chunk.hash).unwrap_or(&0);
            let select = |symbols| ChunkRead { symbols, ..read };
            (
                select(read.symbols & selected),
                select(read.symbols & !selected),
            )
        });
        parts.unzip()
    }

    pub fn iter_chunk_indices(&self) -> impl Iterator<Item = usize> {
        self.chunks.iter().map(|&(index, _)| index)
    }

    pub fn get_chunk_set(&self) -> IndexSet {
        collect_indices(self.iter_chunk_indices())
    }

    /// Returns the keys of this run's symbols in a [`SymbolMap`].
    pub fn iter_symbol_keys(&self) -> impl Iterator<Item = (Hash, usize)> {
        (self.chunks.iter()).map(|&(_, hash)| (hash, self.symbol_index))
    }

    /// Returns the symbols of this run, which must all be in `symbols`.
    pub fn select_symbols(&self, symbols: &SymbolMap) -> Vec<Symbol> {
        Vec::from_iter(self.iter_symbol_keys().map(|key| symbols[&key].clone()))
    }

    pub fn get_record_length(&self, profile: Profile) -> usize {
        get_header_length(profile) + profile.symbol_length(self.chunk_length)
    }

    /// Returns the range of each symbol in the concatenated cache records of this run.
    pub fn locate_symbols(&self, profile: Profile) -> Vec<Range<usize>> {
        let length = self.get_record_length(profile);
        let starts = (0..self.chunks.len()).map(|index| index * length);
        Vec::from_iter(starts.map(|start| start + get_header_length(profile)..start + length))
    }

    /// Returns the symbol at `range` of `records`, if it belongs to this run and to `chunk_hash`.
    pub fn verify_record(
        &self,
        profile: Profile,
        chunk_hash: Hash,
        records: &HashedPayload,
        range: Range<usize>,
    ) -> Option<Symbol> {
        let header = &records.get_bytes()[range.start - get_header_length(profile)..range.start];
        let hashes = Arc::<[Hash]>::from_iter(header.as_chunks().0.iter().copied().map(Hash));
        let is_valid = hash_chunk(self.chunk_length, &hashes) == chunk_hash
            && hashes.get(self.symbol_index) == Some(&records.hash_range(range.clone()));
        is_valid.then(|| Symbol {
            bytes: records.get_bytes().slice(range),
            hashes,
        })
    }
}

pub(super) fn get_header_length(profile: Profile) -> usize {
    profile.symbol_count() * Hash::LENGTH
}

/// Returns the part of the cache record of `symbol` that precedes its bytes.
pub(super) fn encode_header(symbol: &Symbol) -> Vec<u8> {
    Vec::from_iter(symbol.hashes.iter().map(|hash| hash.0)).into_flattened()
}
