//! Checkpoints: stored results of the scan for manifest copies, sorted by shard.
//!
//! A committed record never changes, so what a scan has found in it stays true. A checkpoint names
//! the records that a gateway has audited, and has every copy in them. It says nothing about any
//! other record or about the state of a shard, so it needs no coordination with writes, and the loss of one
//! only makes a recovery scan its records again. See journal/checkpoints.md.

mod builder;
mod replay;

use std::ops::Range;

use bytes::Bytes;
use clast_codec::{Hash, Profile};
use clast_metadata::{CheckpointEntry, ChunkRef, ClusterView, Exclusion, Manifest};
use clast_planner::{RangeSet, Volume, VolumeId, WriteEpoch};
use clast_rpc::encoding::{decode, encode};
use serde::{Deserialize, Serialize};

pub use self::builder::CheckpointBuilder;
use crate::runs::get_record_range;

/// Separates the key of these MACs from that of manifests. It names the version of [`Checkpoint`].
const MAC_CONTEXT: &str = "clast checkpoint 1";

/// The descriptor of a checkpoint.
///
/// Its content has one *section* for each shard, and a last one for the revised manifests of all
/// shards, whose chunks any shard may have to list by their hashes.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Checkpoint {
    /// The audited records. The sections have every manifest copy in them.
    records: Vec<RecordRanges>,
    /// The offset in the content at which each section ends.
    section_ends: Vec<u64>,
    /// The content. Reads verify it against these hashes.
    chunks: Vec<ChunkRef>,
}

/// Records of one write epoch. After a recovery of `cluster`, their offsets may have others.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct RecordRanges {
    volume: VolumeId,
    write_epoch: WriteEpoch,
    ranges: RangeSet,
}

/// An element of a section.
#[derive(Serialize, Deserialize)]
struct CheckpointedCopy {
    /// The chunk in which the copy was found.
    chunk: ChunkRef,
    /// Whether `chunk` also has the copies of other keys.
    is_shared: bool,
    manifest: Manifest,
    exclusion: Option<Exclusion>,
    /// The directory of the time index, unless `manifest` contains it.
    directory: Option<Bytes>,
}

impl Checkpoint {
    fn sign_entry(&self, mac_key: &[u8; 32]) -> CheckpointEntry {
        let descriptor = Bytes::from(encode(self));
        let mac = Hash(compute_mac(mac_key, &descriptor).into());
        CheckpointEntry { mac, descriptor }
    }

    /// Returns `None` unless a gateway with `mac_key` has signed `entry`.
    fn verify_entry(mac_key: &[u8; 32], entry: &CheckpointEntry) -> Option<Self> {
        // Comparisons with a `blake3::Hash` take constant time.
        (compute_mac(mac_key, &entry.descriptor) == entry.mac.0)
            .then(|| decode(&entry.descriptor).ok())?
    }

    fn get_section_range(&self, index: usize) -> Range<u64> {
        let start = index.checked_sub(1).map(|index| self.section_ends[index]);
        start.unwrap_or(0)..self.section_ends[index]
    }

    /// Returns whether `view` has every chunk as committed, and neither released nor marked.
    fn is_intact(&self, profile: Profile, view: &ClusterView) -> bool {
        self.chunks.iter().all(|ChunkRef { address, .. }| {
            let range = get_record_range(profile, *address);
            view.get_volume(address.volume).is_some_and(|volume| {
                RangeSet::from_iter(volume.get_committed_range(address.write_epoch)).covers(&range)
                    && !volume.released.overlaps(&range)
                    && !volume.unreferenced.overlaps(&range)
            })
        })
    }
}

impl RecordRanges {
    /// Returns the ranges in which `volume` has these records.
    fn find_committed_ranges(&self, volume: &Volume) -> RangeSet {
        let committed = RangeSet::from_iter(volume.get_committed_range(self.write_epoch));
        self.ranges.intersection(&committed)
    }
}

fn compute_mac(mac_key: &[u8; 32], descriptor: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key(MAC_CONTEXT, mac_key), descriptor)
}

/// Returns a section of the `encoded_copies`, each of which is a [`CheckpointedCopy`].
fn encode_section(encoded_copies: &[Bytes]) -> Vec<u8> {
    match encoded_copies {
        [] => Vec::new(),
        _ => lz4_flex::compress_prepend_size(&encode(&encoded_copies)),
    }
}

/// Decodes a section that is not empty.
fn decode_section(section: &[u8]) -> Option<Vec<CheckpointedCopy>> {
    let copies: Vec<Bytes> = decode(&lz4_flex::decompress_size_prepended(section).ok()?).ok()?;
    copies.iter().map(|copy| decode(copy).ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ranges() -> RecordRanges {
        RecordRanges {
            volume: VolumeId(1),
            write_epoch: WriteEpoch(1),
            ranges: vec![(0, 512), (1024, 4096)].into(),
        }
    }

    #[test]
    fn altered_or_foreign_entry_is_rejected() {
        let checkpoint = Checkpoint {
            records: vec![build_ranges()],
            section_ends: vec![0, 100],
            chunks: Vec::new(),
        };
        let entry = checkpoint.sign_entry(&[7; 32]);
        assert_eq!(Checkpoint::verify_entry(&[7; 32], &entry), Some(checkpoint));
        assert_eq!(Checkpoint::verify_entry(&[8; 32], &entry), None);
        for index in 0..entry.descriptor.len() {
            let mut descriptor = entry.descriptor.to_vec();
            descriptor[index] ^= 1;
            let altered = CheckpointEntry {
                mac: entry.mac,
                descriptor: descriptor.into(),
            };
            assert_eq!(Checkpoint::verify_entry(&[7; 32], &altered), None);
        }
    }

    #[test]
    fn offsets_that_another_write_epoch_has_reused_are_not_covered() {
        let matrix = std::sync::Arc::new(clast_codec::Matrix::zero(9, 4));
        let volume = Volume {
            committed_length: 8192,
            write_epochs: vec![(WriteEpoch(1), 0), (WriteEpoch(2), 2048)],
            ..Volume::new(VolumeId(1), matrix, Vec::new())
        };
        let ranges = build_ranges().find_committed_ranges(&volume);
        assert_eq!(ranges, vec![(0, 512), (1024, 2048)].into());
    }
}
