//! Restores the file order of an interleaved stripe from the fragments of its chunks.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use clast_codec::{Hash, hash_file};
use clast_planner::stripe::{StripeGeometry, StripeLayout};
use serde::Serialize;

use super::{CombineError, Fragment, FragmentBasis};

/// Describes a stripe to a decoder that has no manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct StripeDescriptor {
    /// The offset of the stripe's first byte in its file.
    pub file_offset: u64,
    /// The length, depth and rotation.
    #[serde(flatten)]
    pub geometry: StripeGeometry,
    /// [`hash_file`] of the stripe's chunk hashes, which binds the chunks and their order.
    pub hash: Hash,
}

/// The position of a chunk in an interleaved stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StripePosition {
    /// The stripe.
    pub stripe: StripeDescriptor,
    /// The index of the chunk in the stripe.
    pub chunk_index: u8,
}

impl StripePosition {
    pub(super) fn to_bytes(self) -> Vec<u8> {
        let stripe = self.stripe;
        let (offset, geometry) = (stripe.file_offset.to_le_bytes(), stripe.geometry.to_bytes());
        [&offset[..], &geometry, &stripe.hash.0, &[self.chunk_index]].concat()
    }

    /// Decodes the result of [`Self::to_bytes`] at the start of `bytes`, and returns the remainder.
    pub(super) fn parse_prefix(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (offset, bytes) = bytes.split_first_chunk()?;
        let (geometry, bytes) = bytes.split_first_chunk()?;
        let (hash, bytes) = bytes.split_first_chunk()?;
        let (&chunk_index, bytes) = bytes.split_first()?;
        let stripe = StripeDescriptor {
            file_offset: u64::from_le_bytes(*offset),
            geometry: StripeGeometry::from_bytes(geometry),
            hash: Hash(*hash),
        };
        Some((
            Self {
                stripe,
                chunk_index,
            },
            bytes,
        ))
    }
}

/// Collects fragments of the chunks of one stripe, which may be plain.
#[derive(Debug)]
pub struct StripeDecoder {
    stripe: Option<StripeDescriptor>,
    /// By chunk index.
    bases: BTreeMap<u8, FragmentBasis>,
}

impl StripeDecoder {
    /// Starts to decode the stripe of `first`.
    pub fn new(first: Fragment) -> Self {
        Self {
            stripe: first.get_stripe(),
            bases: BTreeMap::from([(get_chunk_index(&first), FragmentBasis::new(first))]),
        }
    }

    /// Adds a fragment of any chunk of the stripe.
    pub fn insert_fragment(&mut self, fragment: Fragment) -> Result<(), CombineError> {
        let profile = self.first_basis().records[0].profile();
        if fragment.get_stripe() != self.stripe || fragment.record.profile() != profile {
            return Err(CombineError::OtherStripe);
        }
        match self.bases.entry(get_chunk_index(&fragment)) {
            Entry::Occupied(entry) => entry.into_mut().insert_fragment(fragment)?,
            Entry::Vacant(entry) => _ = entry.insert(FragmentBasis::new(fragment)),
        }
        Ok(())
    }

    /// The fragments of the chunk with the lowest index.
    pub fn first_basis(&self) -> &FragmentBasis {
        self.bases
            .values()
            .next()
            .expect("a decoder has a fragment")
    }

    /// Returns the stripe's bytes in file order, verified against the hashes in the fragments.
    pub fn decode_stripe(&self) -> Result<Vec<u8>, CombineError> {
        let Some(StripeDescriptor { geometry, hash, .. }) = self.stripe else {
            return self.first_basis().decode_chunk();
        };
        let (chunk_count, depth) = (self.bases.len(), geometry.depth());
        if chunk_count < depth {
            return Err(CombineError::IncompleteStripe { chunk_count, depth });
        }
        let records = self.bases.values().map(|basis| &basis.records[0]);
        if hash_file(records.map(|record| record.identity().chunk_hash)) != hash {
            return Err(CombineError::StripeHashMismatch(hash));
        }
        let decode_chunk = |(&index, basis): (_, &FragmentBasis)| {
            (basis.decode_chunk()).map_err(|cause| CombineError::InChunk(index, Box::new(cause)))
        };
        let chunks: Vec<_> = self
            .bases
            .iter()
            .map(decode_chunk)
            .collect::<Result<_, _>>()?;
        let layout = StripeLayout::new(self.first_basis().records[0].profile(), geometry);
        let length = geometry.length() as usize;
        let mut bytes = Vec::with_capacity(length);
        for (position, range) in layout.iter_blocks(0..length) {
            let symbol = &chunks[position.chunk][position.symbol * layout.block_length()..];
            bytes.extend_from_slice(&symbol[range]);
        }
        Ok(bytes)
    }
}

fn get_chunk_index(fragment: &Fragment) -> u8 {
    fragment.position.map_or(0, |position| position.chunk_index)
}
