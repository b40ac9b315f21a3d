//! The only mapping between the bytes of a file and the symbols of its chunks.
//!
//! A *stripe* of *depth* D is a range of a file that is stored in D chunks of k symbols. Its bytes
//! are cut into at most k x D *blocks* of one symbol each, and block b is symbol
//! (b div D + rotation) mod k of chunk b mod D. The holder of a unit row thus has D consecutive
//! blocks in D consecutive records, a *run*, which it reads with one seek.
//!
//! A *plain* stripe has depth 1 and rotation 0, so its only chunk equals its bytes.
//!
//! The content hash does not depend on stripes. It covers *sections*: `chunk_size` consecutive
//! bytes of an uploaded part, each hashed like the chunk of a plain stripe.

use std::ops::Range;

use clast_codec::{Hash, Profile, hash_chunk_bytes};
use serde::{Deserialize, Serialize};

/// The greatest `max_depth` of [`split_stripes`].
pub const MAX_NOMINAL_DEPTH: usize = 32;

/// The greatest depth of any stripe. Only the last stripe of a body exceeds the nominal depth.
pub const MAX_DEPTH: usize = 2 * MAX_NOMINAL_DEPTH;

/// The number of bytes at the start of a stripe that determine its rotation.
pub const ROTATION_PREFIX_LENGTH: usize = 4096;

/// Splits `length` bytes into stripes of `max_depth` full chunks.
///
/// The last stripe absorbs the remainder, which alone would have short runs. At `max_depth` 1 the
/// remainder is a stripe of its own, so that every stripe is plain.
pub fn split_stripes(
    profile: Profile,
    length: u64,
    max_depth: usize,
) -> impl Iterator<Item = Range<u64>> + Clone {
    let full_length = profile.chunk_size() as u64 * max_depth as u64;
    let stripe_count = if max_depth == 1 || length < full_length {
        length.div_ceil(full_length)
    } else {
        length / full_length
    };
    (1..=stripe_count).map(move |number| {
        let (start, is_last) = ((number - 1) * full_length, number == stripe_count);
        start..if is_last { length } else { start + full_length }
    })
}

/// Hashes the sections of `bytes`, which start at a section boundary.
pub fn hash_sections(profile: Profile, bytes: &[u8]) -> Vec<Hash> {
    let sections = bytes.chunks(profile.chunk_size());
    Vec::from_iter(sections.map(|section| hash_chunk_bytes(profile, section)))
}

/// The stored parameters of a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StripeGeometry {
    length: u64,
    depth: u8,
    rotation: u8,
}

/// A geometry that no stripe of a profile has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a stripe of {} bytes cannot have depth {} and rotation {} in this profile",
    .0.length, .0.depth, .0.rotation
)]
pub struct GeometryError(pub StripeGeometry);

impl StripeGeometry {
    /// The length of the result of [`Self::to_bytes`].
    pub const ENCODED_LENGTH: usize = 10;

    /// Returns the geometry of `length` bytes in the fewest chunks, with `rotation` modulo k.
    ///
    /// # Panics
    ///
    /// If `length` exceeds [`MAX_DEPTH`] chunks.
    pub fn new(profile: Profile, length: u64, rotation: usize) -> Self {
        let depth = compute_depth(profile, length);
        assert!(depth <= MAX_DEPTH as u64, "a stripe has {length} bytes");
        Self {
            length,
            depth: depth as u8,
            rotation: (rotation % profile.symbol_count()) as u8,
        }
    }

    /// Returns the geometry for writing `length` bytes that start with `prefix`.
    ///
    /// The rotation is a hash of the first [`ROTATION_PREFIX_LENGTH`] bytes, so the headers of files
    /// are on different disks, and equal stripes have equal chunks. A single chunk is plain.
    pub fn for_content(profile: Profile, length: u64, prefix: &[u8]) -> Self {
        if length <= profile.chunk_size() as u64 {
            return Self::new_plain(length);
        }
        let hash = blake3::hash(&prefix[..prefix.len().min(ROTATION_PREFIX_LENGTH)]);
        let [low, high, ..] = *hash.as_bytes();
        Self::new(profile, length, u16::from_le_bytes([low, high]).into())
    }

    /// Returns the geometry of one chunk that has `length` bytes of a file in order.
    pub const fn new_plain(length: u64) -> Self {
        Self {
            length,
            depth: 1,
            rotation: 0,
        }
    }

    /// The number of file bytes, without padding.
    pub const fn length(self) -> u64 {
        self.length
    }

    /// The number of chunks.
    pub const fn depth(self) -> usize {
        self.depth as usize
    }

    /// The symbol index of the first run.
    pub const fn rotation(self) -> usize {
        self.rotation as usize
    }

    /// Returns whether the stripe is one chunk that equals its bytes, as in format 1.
    pub const fn is_plain(self) -> bool {
        self.depth == 1 && self.rotation == 0
    }

    /// Encodes the big-endian length, the depth and the rotation.
    pub fn to_bytes(self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        let [length @ .., depth, rotation] = &mut bytes;
        (*length, *depth, *rotation) = (self.length.to_be_bytes(), self.depth, self.rotation);
        bytes
    }

    /// Decodes the result of [`Self::to_bytes`]. [`StripeLayout::try_new`] validates it.
    pub fn from_bytes(bytes: &[u8; Self::ENCODED_LENGTH]) -> Self {
        let [length @ .., depth, rotation] = *bytes;
        Self {
            length: u64::from_be_bytes(length),
            depth,
            rotation,
        }
    }
}

fn compute_depth(profile: Profile, length: u64) -> u64 {
    length.div_ceil(profile.chunk_size() as u64).max(1)
}

/// The symbol that stores a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockPosition {
    /// The index of the chunk in its stripe.
    pub chunk: usize,
    /// The index of the symbol in that chunk.
    pub symbol: usize,
}

/// Consecutive blocks that are the same symbol of consecutive chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// The index of the symbol in each chunk.
    pub symbol: usize,
    /// The indices of the chunks in their stripe.
    pub chunks: Range<usize>,
    /// The requested bytes of the stripe that these blocks contain.
    pub bytes: Range<usize>,
}

/// A geometry applied to a profile. All byte offsets are relative to the start of the stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StripeLayout {
    geometry: StripeGeometry,
    symbol_count: usize,
    block_length: usize,
}

impl StripeLayout {
    /// Applies a `geometry` that was created for `profile`, such as that of an authentic manifest.
    pub fn new(profile: Profile, geometry: StripeGeometry) -> Self {
        let length = geometry.length as usize;
        Self {
            geometry,
            symbol_count: profile.symbol_count(),
            block_length: profile.symbol_length(length.div_ceil(geometry.depth()).max(1)),
        }
    }

    /// Like [`Self::new`], for an untrusted `geometry`.
    pub fn try_new(profile: Profile, geometry: StripeGeometry) -> Result<Self, GeometryError> {
        let is_valid = geometry.depth() <= MAX_DEPTH
            && u64::from(geometry.depth) == compute_depth(profile, geometry.length)
            && geometry.rotation() < profile.symbol_count();
        (is_valid.then(|| Self::new(profile, geometry))).ok_or(GeometryError(geometry))
    }

    /// The stored parameters.
    pub const fn geometry(self) -> StripeGeometry {
        self.geometry
    }

    /// The length of a block, which is the symbol length of every chunk.
    pub const fn block_length(self) -> usize {
        self.block_length
    }

    /// The number of blocks that contain file bytes. The other symbols are zero.
    pub const fn block_count(self) -> usize {
        (self.geometry.length as usize).div_ceil(self.block_length)
    }

    /// The length of every chunk. Unless the stripe is plain, it includes the zero padding.
    pub const fn chunk_length(self) -> usize {
        if self.geometry.is_plain() {
            self.geometry.length as usize
        } else {
            self.symbol_count * self.block_length
        }
    }

    /// Returns the symbol that stores the block with index `block`.
    pub const fn locate_block(self, block: usize) -> BlockPosition {
        let (depth, rotation) = (self.geometry.depth(), self.geometry.rotation());
        BlockPosition {
            chunk: block % depth,
            symbol: (block / depth + rotation) % self.symbol_count,
        }
    }

    /// Returns the bytes with which the symbol at `position` starts. The rest of it is zero.
    pub fn get_block_range(self, position: BlockPosition) -> Range<usize> {
        let run_index =
            (position.symbol + self.symbol_count - self.geometry.rotation()) % self.symbol_count;
        let start = (run_index * self.geometry.depth() + position.chunk) * self.block_length;
        let length = self.geometry.length as usize;
        start.min(length)..(start + self.block_length).min(length)
    }

    /// Iterates in file order over the runs that contain `range`.
    pub fn iter_runs(self, range: Range<usize>) -> impl Iterator<Item = Run> + Clone {
        let run_length = self.geometry.depth() * self.block_length;
        self.split_aligned(range, run_length).map(move |bytes| {
            let [first, last] = [bytes.start, bytes.end - 1]
                .map(|offset| self.locate_block(offset / self.block_length));
            Run {
                symbol: first.symbol,
                chunks: first.chunk..last.chunk + 1,
                bytes,
            }
        })
    }

    /// Iterates over the symbols, and the range within each, whose concatenation is `range`.
    pub fn iter_blocks(
        self,
        range: Range<usize>,
    ) -> impl Iterator<Item = (BlockPosition, Range<usize>)> + Clone {
        (self.split_aligned(range, self.block_length)).map(move |bytes| {
            let start = bytes.start % self.block_length;
            let position = self.locate_block(bytes.start / self.block_length);
            (position, start..start + bytes.len())
        })
    }

    /// Splits the part of `range` that is within the stripe at the multiples of `unit`.
    fn split_aligned(
        self,
        range: Range<usize>,
        unit: usize,
    ) -> impl Iterator<Item = Range<usize>> + Clone {
        let (start, end) = (range.start, range.end.min(self.geometry.length as usize));
        (start / unit..end.div_ceil(unit))
            .map(move |index| start.max(index * unit)..end.min((index + 1) * unit))
            .filter(|bytes| !bytes.is_empty())
    }

    /// Writes the chunk with index `chunk` to `output`, given all bytes of the `stripe`.
    ///
    /// # Panics
    ///
    /// If `stripe` or `output` has another length than the stripe or a chunk.
    pub fn fill_chunk(self, stripe: &[u8], chunk: usize, output: &mut [u8]) {
        assert_eq!(stripe.len() as u64, self.geometry.length);
        assert_eq!(output.len(), self.chunk_length());
        for (symbol, output) in output.chunks_mut(self.block_length).enumerate() {
            let block = &stripe[self.get_block_range(BlockPosition { chunk, symbol })];
            let (data, padding) = output.split_at_mut(block.len());
            data.copy_from_slice(block);
            padding.fill(0);
        }
    }
}

#[cfg(test)]
mod tests;
