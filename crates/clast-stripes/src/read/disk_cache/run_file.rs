//! The file of one cached run.
//!
//! Record i belongs to chunk i of the stripe, and has the chunk's symbol hashes and then one symbol.
//! A symbol that was never fetched is a hole, so a short read stores and reads only what it touches.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{Hash, Profile, hash_chunk, hash_symbol};

use crate::read::window::{ChunkRead, Symbol, SymbolMap, copy_symbol, iter_indices};

/// The unit of [`MetadataExt::blocks`].
const STAT_BLOCK_SIZE: u64 = 512;

/// Derived from the chunk hashes of a stripe and a symbol index, so entries need no invalidation.
pub(super) type RunKey = u64;

/// The records that a read needs from one file.
pub(super) struct RunRead {
    pub key: RunKey,
    profile: Profile,
    symbol_index: usize,
    /// The same for all chunks of a stripe.
    chunk_length: usize,
    /// The index in the stripe and the hash of each chunk, ascending. Never empty.
    chunks: Vec<(usize, Hash)>,
}

impl RunRead {
    /// `reads` must list all chunks of each stripe, as those of a segment do.
    pub fn split_reads(profile: Profile, reads: &[ChunkRead]) -> Vec<Self> {
        let mut runs = Vec::new();
        for stripe in reads.chunk_by(|left, right| left.stripe_key == right.stripe_key) {
            let mut hasher = blake3::Hasher::new();
            for read in stripe {
                hasher.update(read.chunk.hash.as_bytes());
            }
            let mut stripe_key = [0; size_of::<RunKey>()];
            hasher.finalize_xof().fill(&mut stripe_key);
            let symbols = stripe.iter().fold(0, |set, read| set | read.symbols);
            runs.extend(iter_indices(symbols).map(|symbol_index| {
                Self {
                    key: RunKey::from_le_bytes(stripe_key).wrapping_add(symbol_index as u64),
                    profile,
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

    pub fn iter_chunk_indices(&self) -> impl Iterator<Item = usize> {
        self.chunks.iter().map(|&(index, _)| index)
    }

    /// Returns the symbols of this run, which must all be in `symbols`.
    pub fn select_symbols(&self, symbols: &SymbolMap) -> Vec<Symbol> {
        let get_symbol = |&(_, hash)| symbols[&(hash, self.symbol_index)].clone();
        self.chunks.iter().map(get_symbol).collect()
    }

    fn get_header_length(&self) -> usize {
        self.profile.symbol_count() * Hash::LENGTH
    }

    fn get_record_length(&self) -> usize {
        self.get_header_length() + self.profile.symbol_length(self.chunk_length)
    }

    /// Returns the distance from the start of the first record to the end of the last.
    pub fn get_span_length(&self) -> usize {
        (self.chunks[self.chunks.len() - 1].0 + 1 - self.chunks[0].0) * self.get_record_length()
    }

    /// Returns the verified symbols in `file`, and the number of records that failed verification.
    pub fn read_symbols(&self, file: &File) -> io::Result<(SymbolMap, u64)> {
        let (first_index, record_length) = (self.chunks[0].0, self.get_record_length());
        let offset = (first_index * record_length) as u64;
        let bytes = read_zero_padded(file, offset, self.get_span_length())?;
        let (mut symbols, mut corrupt_count) = (SymbolMap::new(), 0);
        for &(index, chunk_hash) in &self.chunks {
            let start = (index - first_index) * record_length;
            let mut header = bytes.slice(start..start + record_length);
            let bytes = header.split_off(self.get_header_length());
            let hashes = Arc::<[Hash]>::from_iter(header.as_chunks().0.iter().copied().map(Hash));
            if hash_chunk(self.chunk_length, &hashes) == chunk_hash
                && hash_symbol(&bytes) == hashes[self.symbol_index]
            {
                symbols.insert((chunk_hash, self.symbol_index), Symbol { bytes, hashes });
            } else if header.iter().any(|&byte| byte != 0) {
                corrupt_count += 1;
            }
        }
        // The memory cache charges only for the symbols, so they must not keep a longer buffer.
        if symbols.len() * record_length < bytes.len() {
            for symbol in symbols.values_mut() {
                symbol.bytes = copy_symbol(&symbol.bytes);
            }
        }
        Ok((symbols, corrupt_count))
    }

    /// Stores the result of [`Self::select_symbols`], and returns the space that `file` then takes.
    pub fn write_symbols(&self, file: &File, symbols: &[Symbol]) -> io::Result<u64> {
        for (index, symbol) in self.iter_chunk_indices().zip(symbols) {
            let offset = (index * self.get_record_length()) as u64;
            // With the header last, an unfinished record counts as a hole and not as corrupt.
            file.write_all_at(&symbol.bytes, offset + self.get_header_length() as u64)?;
            let header = Vec::from_iter(symbol.hashes.iter().map(|hash| hash.0));
            file.write_all_at(header.as_flattened(), offset)?;
        }
        // Some file systems count blocks only after writeback.
        let written_length = (symbols.len() * self.get_record_length()) as u64;
        Ok(get_allocated_size(&file.metadata()?).max(written_length))
    }
}

/// Returns the space that a file with `metadata` takes.
pub(super) fn get_allocated_size(metadata: &std::fs::Metadata) -> u64 {
    metadata.blocks() * STAT_BLOCK_SIZE
}

fn read_zero_padded(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let (mut buffer, mut filled_length) = (Buffer::acquire(length), 0);
    while filled_length < length
        && let count @ 1.. =
            file.read_at(&mut buffer[filled_length..], offset + filled_length as u64)?
    {
        filled_length += count;
    }
    buffer[filled_length..].fill(0);
    Ok(buffer.into_bytes())
}
