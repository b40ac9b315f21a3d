//! The content of a manifest or part: stripes, each with its geometry and its chunks.
//!
//! A chunk is in general not a range of its file, so these types offer no file offset for one.

use std::ops::Range;
use std::sync::Arc;

use clast_codec::Profile;
use clast_planner::stripe::{StripeGeometry, StripeLayout};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::chunk_ref::packed;
use crate::ChunkRef;

/// A range of a file and the chunks that store it. Clones share the list of chunks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stripe {
    geometry: StripeGeometry,
    chunks: Arc<[ChunkRef]>,
}

impl Stripe {
    /// Creates a stripe.
    ///
    /// # Panics
    ///
    /// If the number of `chunks` is not the depth of `geometry`.
    pub fn new(geometry: StripeGeometry, chunks: impl IntoIterator<Item = ChunkRef>) -> Self {
        let chunks = Arc::from_iter(chunks);
        assert_eq!(chunks.len(), geometry.depth());
        Self { geometry, chunks }
    }

    /// The length, depth and rotation.
    pub fn geometry(&self) -> StripeGeometry {
        self.geometry
    }

    /// The chunks, in the order of [`clast_planner::stripe::BlockPosition::chunk`].
    pub fn chunks(&self) -> &[ChunkRef] {
        &self.chunks
    }

    /// The number of file bytes.
    pub fn length(&self) -> u64 {
        self.geometry.length()
    }

    /// Returns the mapping between the stripe's bytes and the symbols of its chunks.
    pub fn get_layout(&self, profile: Profile) -> StripeLayout {
        StripeLayout::new(profile, self.geometry)
    }
}

/// The plain stripe whose bytes are those of the chunk.
impl From<ChunkRef> for Stripe {
    fn from(chunk: ChunkRef) -> Self {
        let geometry = StripeGeometry::new_plain(chunk.address.length.into());
        Self::new(geometry, [chunk])
    }
}

/// Consecutive stripes, each with the offset of its first byte. Clones share the list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedStripes", into = "EncodedStripes")]
pub struct StripeList(Arc<[(u64, Stripe)]>);

impl StripeList {
    /// Returns the concatenation of `chunks`, such as those of an attachment.
    pub fn from_plain_chunks(chunks: impl IntoIterator<Item = ChunkRef>) -> Self {
        chunks.into_iter().map(Stripe::from).collect()
    }

    /// The number of file bytes.
    pub fn size(&self) -> u64 {
        (self.0.last()).map_or(0, |(start, stripe)| start + stripe.length())
    }

    /// Iterates over the stripes in file order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Stripe> + Clone {
        self.0.iter().map(|(_, stripe)| stripe)
    }

    /// Iterates over the stripes that overlap `range`, with the offset of the first byte of each.
    pub fn iter_range(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &Stripe)> + Clone {
        let first_index =
            (self.0).partition_point(|(start, stripe)| start + stripe.length() <= range.start);
        (self.0[first_index..].iter())
            .map(|(start, stripe)| (*start, stripe))
            .take_while(move |&(start, _)| start.max(range.start) < range.end)
    }

    /// Returns the stripe that contains the byte at `offset`, and the offset of its first byte.
    pub fn find_stripe(&self, offset: u64) -> Option<(u64, &Stripe)> {
        self.iter_range(offset..u64::MAX).next()
    }

    /// Iterates over the chunks of all stripes.
    pub fn iter_chunks(&self) -> impl Iterator<Item = ChunkRef> + Clone {
        self.iter().flat_map(Stripe::chunks).copied()
    }

    /// Returns the number of chunks.
    pub fn count_chunks(&self) -> usize {
        self.iter().map(|stripe| stripe.chunks.len()).sum()
    }

    /// Returns whether every stripe is plain, so that the chunks concatenate to the content.
    pub fn is_plain(&self) -> bool {
        self.iter().all(|stripe| stripe.geometry.is_plain())
    }

    /// Returns the earliest format that can store the list.
    pub fn get_required_format(&self) -> FormatVersion {
        if self.is_plain() {
            FormatVersion::V1
        } else {
            FormatVersion::INTERLEAVED_STRIPES
        }
    }

    /// Returns the number of bytes that the list occupies on the heap.
    pub fn compute_heap_size(&self) -> usize {
        let reference_count_bytes = self.0.len() * 2 * size_of::<usize>();
        size_of_val(&*self.0) + reference_count_bytes + self.count_chunks() * size_of::<ChunkRef>()
    }
}

impl FromIterator<Stripe> for StripeList {
    fn from_iter<I: IntoIterator<Item = Stripe>>(stripes: I) -> Self {
        let mut end = 0;
        Self(Arc::from_iter(stripes.into_iter().map(|stripe| {
            let start = end;
            end += stripe.length();
            (start, stripe)
        })))
    }
}

/// A plain list has the encoding of format 1. A format 1 decoder fails on any other, so it cannot
/// return interleaved chunks as file content.
#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "a packed list of chunks or stripes"
)]
enum EncodedStripes {
    Plain(#[serde(with = "packed")] Arc<[ChunkRef]>),
    Interleaved {
        #[serde(with = "serde_bytes")]
        geometries: Vec<u8>,
        #[serde(with = "packed")]
        chunks: Arc<[ChunkRef]>,
    },
}

impl From<StripeList> for EncodedStripes {
    fn from(stripes: StripeList) -> Self {
        let chunks = stripes.iter_chunks().collect();
        if stripes.is_plain() {
            return Self::Plain(chunks);
        }
        let geometries = (stripes.iter())
            .flat_map(|stripe| stripe.geometry.to_bytes())
            .collect();
        Self::Interleaved { geometries, chunks }
    }
}

impl TryFrom<EncodedStripes> for StripeList {
    type Error = &'static str;

    fn try_from(encoded: EncodedStripes) -> Result<Self, Self::Error> {
        const DEPTH_MISMATCH: &str = "the stripe depths do not match the number of chunks";
        let (geometries, chunks) = match encoded {
            EncodedStripes::Plain(chunks) => {
                return Ok(Self::from_plain_chunks(chunks.iter().copied()));
            }
            EncodedStripes::Interleaved { geometries, chunks } => (geometries, chunks),
        };
        let (geometries, []) = geometries.as_chunks() else {
            return Err("the last stripe geometry is truncated");
        };
        let (mut stripes, mut remaining, mut size) = (Vec::new(), &chunks[..], 0u64);
        for geometry in geometries.iter().map(StripeGeometry::from_bytes) {
            size = (size.checked_add(geometry.length())).ok_or("the stripe lengths overflow")?;
            let chunks = (remaining.split_off(..geometry.depth()))
                .filter(|chunks| !chunks.is_empty())
                .ok_or(DEPTH_MISMATCH)?;
            stripes.push(Stripe::new(geometry, chunks.iter().copied()));
        }
        if !remaining.is_empty() {
            return Err(DEPTH_MISMATCH);
        }
        let stripes = Self::from_iter(stripes);
        // The MAC of a plain list omits the geometries, so they must come from the chunk lengths.
        if stripes.is_plain() {
            return Err("a list of plain stripes has explicit geometries");
        }
        Ok(stripes)
    }
}
