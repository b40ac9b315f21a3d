//! A stripe on its way from a request body to a manifest.
//!
//! Its bytes are kept in file order, in one pooled buffer per section. The symbols of its chunks are
//! slices of those buffers, so interleaving copies only the blocks that span two sections.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{Hash, Profile, hash_chunk_bytes, hash_symbol};
use clast_metadata::Stripe;
use clast_planner::stripe::{BlockPosition, StripeGeometry, StripeLayout};
use clast_protocol::IoClass;
use clast_runtime::admission::Permit;
use clast_runtime::compute::run_job;
use futures::future::join_all;

use super::FileId;
use crate::pending::PendingChunk;

/// A committed stripe. Dropping `chunks` releases its space.
#[derive(Debug)]
pub struct PendingStripe {
    pub stripe: Stripe,
    pub chunks: Vec<PendingChunk>,
}

/// Collects the bytes of one stripe.
pub struct StripeBuffer {
    profile: Profile,
    length: usize,
    filled_length: usize,
    sections: Vec<Buffer>,
    reservation: Reservation,
}

impl StripeBuffer {
    pub(super) fn new(profile: Profile, length: usize, reservation: Reservation) -> Self {
        Self {
            profile,
            length,
            filled_length: 0,
            sections: Vec::new(),
            reservation,
        }
    }

    pub(super) fn get_missing_length(&self) -> usize {
        self.length - self.filled_length
    }

    /// Appends `bytes`, which must not exceed the length of the stripe.
    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        assert!(bytes.len() <= self.get_missing_length());
        while !bytes.is_empty() {
            let output = self.extend_section(bytes.len());
            let (copied, remainder) = bytes.split_at(output.len());
            output.copy_from_slice(copied);
            bytes = remainder;
        }
    }

    /// Returns up to `max_length` of the missing bytes, which the caller must overwrite.
    fn extend_section(&mut self, max_length: usize) -> &mut [u8] {
        let section_length = self.profile.chunk_size();
        let index = self.filled_length / section_length;
        if index == self.sections.len() {
            let length = self.get_missing_length().min(section_length);
            self.sections.push(Buffer::acquire(length));
        }
        let unfilled = &mut self.sections[index][self.filled_length % section_length..];
        let length = unfilled.len().min(max_length);
        self.filled_length += length;
        &mut unfilled[..length]
    }

    /// Iterates over the bytes collected so far.
    pub(super) fn iter_filled_slices(&self) -> impl Iterator<Item = &[u8]> {
        let starts = (0..).step_by(self.profile.chunk_size());
        (self.sections.iter().zip(starts))
            .map(|(section, start)| &section[..section.len().min(self.filled_length - start)])
    }

    /// Returns the complete stripe, with `geometry` or else with that of a new stripe.
    pub fn into_stripe(self, geometry: Option<StripeGeometry>) -> StripeData {
        assert_eq!(self.filled_length, self.length);
        let (profile, length) = (self.profile, self.length as u64);
        let sections = Vec::from_iter(self.sections.into_iter().map(Buffer::into_bytes));
        let geometry =
            geometry.unwrap_or_else(|| StripeGeometry::for_content(profile, length, &sections[0]));
        assert_eq!(geometry.length(), length);
        StripeData {
            layout: StripeLayout::new(profile, geometry),
            is_awaited: true,
            io_class: IoClass::Append,
            file_id: None,
            shared: Arc::new(SharedBytes {
                profile,
                sections,
                symbol_hashes: vec![OnceLock::new(); geometry.depth()],
                _reservation: self.reservation,
            }),
        }
    }
}

/// The bytes of one stripe. Its reservation lasts until the last clone is dropped.
#[derive(Clone)]
pub struct StripeData {
    pub(super) layout: StripeLayout,
    /// Whether the stripe is committed at once, instead of waiting to share a later commit.
    pub(super) is_awaited: bool,
    pub(super) io_class: IoClass,
    /// `None` for a manifest copy or time index of one chunk.
    pub file_id: Option<FileId>,
    shared: Arc<SharedBytes>,
}

struct SharedBytes {
    profile: Profile,
    sections: Vec<Bytes>,
    /// By chunk.
    symbol_hashes: Vec<OnceLock<Vec<Hash>>>,
    _reservation: Reservation,
}

/// A section that keeps the reservation of its stripe.
struct Section(Arc<SharedBytes>, usize);

impl AsRef<[u8]> for Section {
    fn as_ref(&self) -> &[u8] {
        &self.0.sections[self.1]
    }
}

impl StripeData {
    pub(super) fn geometry(&self) -> StripeGeometry {
        self.layout.geometry()
    }

    /// Returns the bytes in file order. Each item keeps the reservation.
    pub(super) fn list_sections(&self) -> Vec<Bytes> {
        (0..self.shared.sections.len())
            .map(|index| Bytes::from_owner(Section(Arc::clone(&self.shared), index)))
            .collect()
    }

    /// Returns the symbols of the chunk with index `chunk`, and their hashes. CPU-bound.
    pub(super) fn build_symbols(&self, chunk: usize) -> (Vec<Bytes>, &[Hash]) {
        let symbols = Vec::from_iter((0..self.shared.profile.symbol_count()).map(|symbol| {
            self.extract_block(self.layout.get_block_range(BlockPosition { chunk, symbol }))
        }));
        let hashes = self.shared.symbol_hashes[chunk]
            .get_or_init(|| symbols.iter().map(|symbol| hash_symbol(symbol)).collect());
        (symbols, hashes)
    }

    /// Returns `range` of the stripe, padded with zeros to the block length.
    fn extract_block(&self, range: Range<usize>) -> Bytes {
        let section_length = self.shared.profile.chunk_size();
        let mut block = Vec::new();
        while block.len() < range.len() {
            let offset = range.start + block.len();
            let mut bytes =
                self.shared.sections[offset / section_length].slice(offset % section_length..);
            bytes.truncate(range.end - offset);
            if bytes.len() == self.layout.block_length() {
                return bytes;
            }
            block.extend_from_slice(&bytes);
        }
        block.resize(self.layout.block_length(), 0);
        block.into()
    }

    /// Hashes the bytes of each section.
    pub(super) async fn hash_sections(&self) -> Vec<Hash> {
        let profile = self.shared.profile;
        let hash_section = |bytes: Bytes| run_job(move || hash_chunk_bytes(profile, &bytes));
        join_all(self.list_sections().into_iter().map(hash_section)).await
    }

    /// Returns the result of [`Self::hash_sections`] if the encoded chunks determine it.
    pub(super) fn derive_section_hashes(&self) -> Option<Vec<Hash>> {
        let hashes: Option<Vec<_>> = self
            .shared
            .symbol_hashes
            .iter()
            .map(OnceLock::get)
            .collect();
        let hashes = hashes?;
        (self.layout).derive_section_hashes(|position| hashes[position.chunk][position.symbol])
    }
}

/// One stripe's share of the budget, which returns to it on drop.
pub(super) struct Reservation {
    pub(super) _permit: Permit,
}

#[cfg(test)]
mod tests {
    use clast_codec::split_chunk;
    use clast_planner::stripe::hash_sections;
    use rand::{Rng, SeedableRng};

    use super::super::memory::MemoryBudget;
    use super::*;

    #[tokio::test]
    async fn symbols_and_section_hashes_agree_with_the_mapping_for_any_length() {
        let profile = Profile::new(4, 3, 3, 3, 1024).unwrap();
        let memory = MemoryBudget::with_size(profile, 1 << 20);
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for length in (1..17_000)
            .step_by(61)
            .chain((1..17).map(|depth| depth * 1024))
        {
            let bytes = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            let mut account = memory.open_account("key");
            let mut buffer = account.reserve_buffer(length).await.unwrap();
            for frame in bytes.chunks(rng.random_range(1..3000)) {
                buffer.append_bytes(frame);
            }
            let data = buffer.into_stripe(None);
            for chunk in 0..data.geometry().depth() {
                let mut expected = vec![0; data.layout.chunk_length()];
                data.layout.fill_chunk(&bytes, chunk, &mut expected);
                assert_eq!(
                    data.build_symbols(chunk).0,
                    split_chunk(profile, &expected.into())
                );
            }
            let expected = hash_sections(profile, &bytes);
            assert_eq!(data.hash_sections().await, expected);
            let is_derivable = data.layout.has_section_symbols();
            assert_eq!(
                data.derive_section_hashes(),
                is_derivable.then_some(expected)
            );
        }
    }
}
