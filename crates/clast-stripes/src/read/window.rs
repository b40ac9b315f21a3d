//! What a fetch needs from which chunks, and which of those chunks share their requests.

use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{Hash, Profile};
use clast_metadata::ChunkRef;
use clast_planner::VolumeId;
use clast_protocol::MAX_READ_LENGTH;
use clast_protocol::record::{get_header_length, get_record_length};

/// A set of symbols of a chunk, of slots of a volume or of chunks of a window, with one bit each.
pub(super) type IndexSet = u64;

/// A verified symbol.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Symbol {
    pub bytes: Bytes,
    /// The hashes of all symbols of its chunk, with which a stored copy can be verified again.
    pub hashes: Arc<[Hash]>,
}

/// Verified symbols by chunk hash and symbol index.
pub(super) type SymbolMap = HashMap<(Hash, usize), Symbol>;

/// Iterates over `set` in ascending order.
pub(super) fn iter_indices(mut set: IndexSet) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let index = (set != 0).then(|| set.trailing_zeros() as usize)?;
        set &= set - 1;
        Some(index)
    })
}

pub(super) fn collect_indices(indices: impl IntoIterator<Item = usize>) -> IndexSet {
    indices.into_iter().fold(0, |set, index| set | 1 << index)
}

/// Returns the shortest range that contains the nonempty `set`.
pub(super) fn get_index_range(set: IndexSet) -> Range<usize> {
    set.trailing_zeros() as usize..set.ilog2() as usize + 1
}

/// Returns the range that the record of `chunk` occupies in each slot file.
pub fn get_record_range(profile: Profile, chunk: &ChunkRef) -> Range<u64> {
    let length = get_record_length(&profile, chunk.address.length as usize);
    chunk.address.offset..chunk.address.offset + length as u64
}

/// Copies `symbol`, so that it does not keep the rest of its response allocated.
pub(super) fn copy_symbol(symbol: &[u8]) -> Bytes {
    let mut buffer = Buffer::acquire(symbol.len());
    buffer.copy_from_slice(symbol);
    buffer.into_bytes()
}

/// The symbols that a read needs from one chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct ChunkRead {
    pub chunk: ChunkRef,
    /// May be empty, for a chunk whose record lies between needed ones.
    pub symbols: IndexSet,
    /// The hash of the first chunk of its stripe, under which the cache keeps the stripe's runs.
    pub stripe_key: Hash,
}

impl ChunkRead {
    /// Returns this read without the symbols that are in `symbols`.
    pub fn exclude_symbols(self, symbols: &SymbolMap) -> Self {
        let is_missing = |&index: &usize| !symbols.contains_key(&(self.chunk.hash, index));
        Self {
            symbols: collect_indices(iter_indices(self.symbols).filter(is_missing)),
            ..self
        }
    }
}

/// Chunks whose records are adjacent in one volume, so that one request per holder reads them.
#[derive(Clone, Copy)]
pub(super) struct Window<'a> {
    pub profile: Profile,
    /// The first and the last one have symbols.
    pub reads: &'a [ChunkRead],
}

impl<'a> Window<'a> {
    /// Splits `reads` into the fewest windows.
    pub fn split_reads(profile: Profile, mut reads: &'a [ChunkRead]) -> Vec<Self> {
        let mut windows = Vec::new();
        while let Some(start) = reads.iter().position(|read| read.symbols != 0) {
            reads = &reads[start..];
            let address = reads[0].chunk.address;
            let (mut end_offset, mut chunk_count) = (address.offset, 1);
            for (index, read) in reads.iter().enumerate().take(IndexSet::BITS as usize) {
                let range = get_record_range(profile, &read.chunk);
                if read.chunk.address.volume != address.volume
                    || range.start != end_offset
                    || range.end - address.offset > MAX_READ_LENGTH
                {
                    break;
                }
                end_offset = range.end;
                if read.symbols != 0 {
                    chunk_count = index + 1;
                }
            }
            windows.push(Self {
                profile,
                reads: &reads[..chunk_count],
            });
            reads = &reads[chunk_count..];
        }
        windows
    }

    /// Returns one window for each chunk that has symbols.
    pub fn split_chunks(self) -> Vec<Self> {
        let chunks = self.reads.chunks(1).filter(|reads| reads[0].symbols != 0);
        chunks.map(|reads| Self { reads, ..self }).collect()
    }

    pub fn get_volume_id(self) -> VolumeId {
        self.reads[0].chunk.address.volume
    }

    /// Returns the range that the records of `chunks` occupy in each slot file.
    pub fn get_record_range(self, chunks: Range<usize>) -> Range<u64> {
        let last_chunk = &self.reads[chunks.end - 1].chunk;
        self.reads[chunks.start].chunk.address.offset
            ..get_record_range(self.profile, last_chunk).end
    }

    /// Returns the range of the fragment of `chunk` in a run that starts with `first_chunk`.
    pub fn locate_fragment(self, first_chunk: usize, chunk: usize) -> Range<usize> {
        let [first, address] = [first_chunk, chunk].map(|index| self.reads[index].chunk.address);
        let start = (address.offset - first.offset) as usize + get_header_length(&self.profile);
        start..start + self.profile.symbol_length(address.length as usize)
    }

    /// Returns the ranges of the needed symbols in the run of `chunks` of the unit row of `symbol`.
    pub fn locate_symbols(self, chunks: Range<usize>, symbol: usize) -> Vec<Range<usize>> {
        let needed = (chunks.clone()).filter(|&chunk| self.reads[chunk].symbols & 1 << symbol != 0);
        Vec::from_iter(needed.map(|chunk| self.locate_fragment(chunks.start, chunk)))
    }

    /// Returns the total length of the records of `chunks` in one slot file.
    pub fn sum_record_lengths(self, chunks: IndexSet) -> usize {
        let lengths = iter_indices(chunks).map(|index| self.reads[index].chunk.address.length);
        lengths
            .map(|length| get_record_length(&self.profile, length as usize))
            .sum()
    }
}
