//! The unit in which a body is buffered and hashed: up to `chunk_size` consecutive bytes.
//!
//! The blocks of a full stripe are the symbols of its sections, so a section keeps their hashes for
//! every stripe that its bytes become a part of.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clast_codec::{Hash, Profile, extract_symbol, hash_chunk, hash_symbol};
use clast_runtime::admission::Permit;

/// One stripe's share of the budget, which returns to it on drop.
pub(super) struct Reservation {
    pub(super) _permit: Permit,
}

/// Clones share the bytes, and keep the reservation of the stripe that received them.
#[derive(Clone)]
pub(super) struct Section(Arc<SectionState>);

struct SectionState {
    bytes: Bytes,
    symbol_length: usize,
    symbol_hashes: Vec<OnceLock<Hash>>,
    _reservation: Arc<Reservation>,
}

impl AsRef<[u8]> for Section {
    fn as_ref(&self) -> &[u8] {
        &self.0.bytes
    }
}

impl Section {
    pub(super) fn new(profile: Profile, bytes: Bytes, reservation: Arc<Reservation>) -> Self {
        Self(Arc::new(SectionState {
            symbol_length: profile.symbol_length(bytes.len()),
            symbol_hashes: vec![OnceLock::new(); profile.symbol_count()],
            bytes,
            _reservation: reservation,
        }))
    }

    /// Slices of the result do not keep the reservation.
    pub(super) fn as_bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// Returns the hash of the `length` bytes at `offset`. CPU-bound, unless they are a hashed symbol.
    pub(super) fn hash_block(&self, offset: usize, length: usize) -> Hash {
        if length == self.0.symbol_length && offset.is_multiple_of(length) {
            self.get_symbol_hash(offset / length)
        } else {
            hash_symbol(&self.0.bytes[offset..][..length])
        }
    }

    /// Returns the section's leaf of the content hash. CPU-bound.
    ///
    /// `observe` gets the bytes in order, each slice while it is still in the CPU cache.
    pub(super) fn compute_hash(&self, mut observe: impl FnMut(&[u8])) -> Hash {
        let (bytes, symbol_count) = (&self.0.bytes, self.0.symbol_hashes.len());
        let mut symbols = bytes.chunks(self.0.symbol_length);
        let hashes = Vec::from_iter((0..symbol_count).map(|index| {
            let hash = self.get_symbol_hash(index);
            symbols.next().map(&mut observe);
            hash
        }));
        hash_chunk(bytes.len(), &hashes)
    }

    fn get_symbol_hash(&self, index: usize) -> Hash {
        let state = &*self.0;
        *state.symbol_hashes[index]
            .get_or_init(|| hash_symbol(&extract_symbol(&state.bytes, state.symbol_length, index)))
    }
}
