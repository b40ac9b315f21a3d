//! A stripe on its way from a request body to a manifest.
//!
//! Its bytes are kept in file order, in one pooled buffer per section. The symbols of its chunks are
//! slices of those buffers, so interleaving copies only the blocks that span two sections, and joining
//! stripes copies nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{Hash, Profile, hash_symbol};
use clast_metadata::Stripe;
use clast_planner::stripe::{BlockPosition, StripeGeometry, StripeLayout};
use clast_protocol::IoClass;

use super::FileId;
use super::section::{Reservation, Section};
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
    /// The complete sections.
    sections: Vec<Section>,
    partial_section: Option<Buffer>,
    reservation: Arc<Reservation>,
}

impl StripeBuffer {
    pub(super) fn new(profile: Profile, length: usize, reservation: Reservation) -> Self {
        Self {
            profile,
            length,
            filled_length: 0,
            sections: Vec::new(),
            partial_section: None,
            reservation: Arc::new(reservation),
        }
    }

    pub(super) fn get_missing_length(&self) -> usize {
        self.length - self.filled_length
    }

    pub(super) fn get_complete_sections(&self) -> &[Section] {
        &self.sections
    }

    /// Appends `bytes`, which must not exceed the length of the stripe.
    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        assert!(bytes.len() <= self.get_missing_length());
        let section_length = self.profile.chunk_size();
        while !bytes.is_empty() {
            let mut buffer = (self.partial_section.take())
                .unwrap_or_else(|| Buffer::acquire(self.get_missing_length().min(section_length)));
            let unfilled = &mut buffer[self.filled_length % section_length..];
            let (copied, remainder) = bytes.split_at(unfilled.len().min(bytes.len()));
            unfilled[..copied.len()].copy_from_slice(copied);
            (self.filled_length, bytes) = (self.filled_length + copied.len(), remainder);
            if copied.len() < unfilled.len() {
                self.partial_section = Some(buffer);
            } else {
                let reservation = Arc::clone(&self.reservation);
                (self.sections).push(Section::new(self.profile, buffer.into_bytes(), reservation));
            }
        }
    }

    /// Iterates over the bytes collected so far.
    pub(super) fn iter_filled_slices(&self) -> impl Iterator<Item = &[u8]> {
        let partial_length = self.filled_length % self.profile.chunk_size();
        let partial = (self.partial_section.as_ref()).map(|buffer| &buffer[..partial_length]);
        self.sections.iter().map(AsRef::as_ref).chain(partial)
    }

    /// Returns the complete stripe, with `geometry` or else with that of a new stripe.
    pub fn into_stripe(self, geometry: Option<StripeGeometry>) -> StripeData {
        assert_eq!(self.filled_length, self.length);
        let slices = self.sections.into_iter().map(|section| {
            let range = 0..section.as_bytes().len();
            (section, range)
        });
        StripeData::new(self.profile, slices, geometry)
    }
}

/// The bytes of one stripe. Their reservations last until the last clone is dropped.
#[derive(Clone)]
pub struct StripeData {
    profile: Profile,
    pub(super) layout: StripeLayout,
    /// Whether the stripe is committed at once, instead of waiting to share a later commit.
    pub(super) is_awaited: bool,
    pub(super) io_class: IoClass,
    /// `None` for a manifest copy or time index of one chunk.
    pub file_id: Option<FileId>,
    extents: Arc<[Extent]>,
}

/// The `range` of `section` that is at `offset` of a stripe.
struct Extent {
    offset: usize,
    section: Section,
    range: Range<usize>,
}

impl StripeData {
    fn new(
        profile: Profile,
        slices: impl Iterator<Item = (Section, Range<usize>)>,
        geometry: Option<StripeGeometry>,
    ) -> Self {
        let mut length = 0;
        let extents = Arc::from_iter(slices.map(|(section, range)| {
            let offset = length;
            length += range.len();
            Extent {
                offset,
                section,
                range,
            }
        }));
        let prefix = &extents[0].section.as_bytes()[extents[0].range.clone()];
        let geometry =
            geometry.unwrap_or_else(|| StripeGeometry::for_content(profile, length as u64, prefix));
        assert_eq!(geometry.length(), length as u64);
        Self {
            profile,
            layout: StripeLayout::new(profile, geometry),
            is_awaited: true,
            io_class: IoClass::Append,
            file_id: None,
            extents,
        }
    }

    /// Returns a new stripe with the given range of each of `sources`, whose memory it shares.
    ///
    /// # Panics
    /// If the ranges have no byte.
    pub fn concatenate(sources: &[(Self, Range<u64>)]) -> Self {
        let slices = sources.iter().flat_map(|(data, range)| {
            let slices = data.iter_slices(range.start as usize..range.end as usize);
            slices.map(|(section, range)| (section.clone(), range))
        });
        Self::new(sources[0].0.profile, slices, None)
    }

    pub(super) fn geometry(&self) -> StripeGeometry {
        self.layout.geometry()
    }

    /// Returns the bytes in file order.
    pub(super) fn list_slices(&self) -> Vec<&[u8]> {
        let slices = self.iter_slices(0..self.geometry().length() as usize);
        Vec::from_iter(slices.map(|(section, range)| &section.as_bytes()[range]))
    }

    /// Iterates over the ranges of sections whose concatenation is `range` of the stripe.
    fn iter_slices(&self, range: Range<usize>) -> impl Iterator<Item = (&Section, Range<usize>)> {
        let first_index = (self.extents)
            .partition_point(|extent| extent.offset + extent.range.len() <= range.start);
        self.extents[first_index..].iter().map_while(move |extent| {
            let start = extent.range.start + range.start.saturating_sub(extent.offset);
            let end = (extent.range.start + range.end.saturating_sub(extent.offset))
                .min(extent.range.end);
            (start < end).then_some((&extent.section, start..end))
        })
    }

    /// Returns the symbols of the chunk with index `chunk`, and their hashes. CPU-bound.
    pub(super) fn build_symbols(&self, chunk: usize) -> (Vec<Bytes>, Vec<Hash>) {
        (0..self.profile.symbol_count())
            .map(|symbol| {
                self.extract_block(self.layout.get_block_range(BlockPosition { chunk, symbol }))
            })
            .unzip()
    }

    /// Returns `range` of the stripe, padded with zeros to the block length, and its hash.
    fn extract_block(&self, range: Range<usize>) -> (Bytes, Hash) {
        let block_length = self.layout.block_length();
        let mut block = Vec::new();
        for (section, range) in self.iter_slices(range) {
            if range.len() == block_length {
                let hash = section.hash_block(range.start, block_length);
                return (section.as_bytes().slice(range), hash);
            }
            block.reserve_exact(block_length - block.len());
            block.extend_from_slice(&section.as_bytes()[range]);
        }
        block.resize(block_length, 0);
        let hash = hash_symbol(&block);
        (block.into(), hash)
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::split_chunk;
    use clast_planner::stripe::hash_sections;
    use rand::{Rng, SeedableRng};

    use super::super::memory::MemoryBudget;
    use super::*;

    fn assert_symbols(data: &StripeData, bytes: &[u8]) {
        assert_eq!(data.list_slices().concat(), bytes);
        for chunk in 0..data.geometry().depth() {
            let mut expected = vec![0; data.layout.chunk_length()];
            data.layout.fill_chunk(bytes, chunk, &mut expected);
            let symbols = split_chunk(data.profile, &expected.into());
            let hashes = Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol)));
            assert_eq!(data.build_symbols(chunk), (symbols, hashes));
        }
    }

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
            let mut observed = Vec::new();
            let hashes = (buffer.get_complete_sections().iter())
                .map(|section| section.compute_hash(|slice| observed.extend_from_slice(slice)));
            assert_eq!(Vec::from_iter(hashes), hash_sections(profile, &bytes));
            assert_eq!(observed, bytes);
            let data = buffer.into_stripe(None);
            assert_symbols(&data, &bytes);

            // The first rotation keeps the symbols of the sections, if the stripe is full.
            for offset in [length.min(256), rng.random_range(0..length)] {
                let ranges = [offset as u64..length as u64, 0..offset as u64];
                let joined = StripeData::concatenate(&ranges.map(|range| (data.clone(), range)));
                assert_symbols(&joined, &[&bytes[offset..], &bytes[..offset]].concat());
            }
        }
    }
}
