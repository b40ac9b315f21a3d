//! Compares the manifest copies in slot files with what clients have seen (I8).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use clast_rpc::encoding::decode;
use serde::Deserialize;

use super::history::History;
use super::record_scanner::Address;
use super::workload::TestFile;

/// A big-endian address and a hash.
const CHUNK_REFERENCE_LENGTH: usize = 24 + 32;

#[derive(Deserialize)]
#[serde(untagged)]
enum CopyChunk {
    Segment { count: usize, bytes: Bytes },
    Shared { copies: Vec<SharedCopy> },
}

#[derive(Deserialize)]
struct SharedCopy {
    bytes: Bytes,
}

/// The packed chunk references of a manifest.
#[derive(Deserialize)]
#[serde(untagged)]
enum Stripes {
    Plain(Bytes),
    Interleaved { chunks: Bytes },
}

#[derive(Deserialize)]
pub(super) struct Manifest {
    pub key: String,
    crc64: u64,
    chunks: Stripes,
    #[serde(default)]
    recovery_epoch: u32,
    #[serde(default)]
    pub revision: u64,
}

impl Manifest {
    /// Decodes the copies in `chunk`. Every manifest of the workload fits in one chunk.
    pub fn decode_copies(chunk: &[u8]) -> anyhow::Result<Vec<Self>> {
        match decode(chunk)? {
            CopyChunk::Segment { count, bytes } => {
                ensure!(count == 1, "the copy has {count} segments, expected 1");
                Ok(vec![decode(&bytes)?])
            }
            CopyChunk::Shared { copies } => {
                copies.iter().map(|copy| Ok(decode(&copy.bytes)?)).collect()
            }
        }
    }

    /// Returns whether this is a later write or revision of the key than `other`.
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.recovery_epoch, self.revision) > (other.recovery_epoch, other.revision)
    }

    pub fn is_interleaved(&self) -> bool {
        matches!(self.chunks, Stripes::Interleaved { .. })
    }

    /// Iterates over the chunks of all stripes. No file of the workload has an attachment.
    pub fn iter_addresses(&self) -> impl Iterator<Item = Address> {
        let (Stripes::Plain(chunks) | Stripes::Interleaved { chunks }) = &self.chunks;
        chunks
            .chunks(CHUNK_REFERENCE_LENGTH)
            .map(|mut fields| Address {
                volume: fields.get_u64(),
                write_epoch: fields.get_u32(),
                offset: fields.get_u64(),
                chunk_length: fields.get_u32(),
            })
    }
}

/// What the slot files show of the keys.
#[derive(Default)]
pub(super) struct ManifestCopies {
    /// The file checksums that the copies of each key state.
    checksums: BTreeMap<String, BTreeSet<u64>>,
    latest_manifests: BTreeMap<String, Manifest>,
    /// The volume and offset of each aligned block that a finalized volume lacks in a marked range.
    holes: BTreeSet<(u64, u64)>,
}

impl ManifestCopies {
    /// Adds the copies in `chunk`.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> anyhow::Result<()> {
        for manifest in Manifest::decode_copies(chunk)? {
            let key = manifest.key.clone();
            (self.checksums.entry(key.clone()).or_default()).insert(manifest.crc64);
            if (self.latest_manifests.get(&key)).is_none_or(|known| manifest.supersedes(known)) {
                self.latest_manifests.insert(key, manifest);
            }
        }
        Ok(())
    }

    /// Records a block at which no chunk of a key may start.
    pub fn add_hole(&mut self, volume: u64, offset: u64) {
        self.holes.insert((volume, offset));
    }

    /// Checks that the latest manifest of `key` has no chunk in a hole.
    fn check_holes(&self, key: &str) -> anyhow::Result<()> {
        let manifest = self.latest_manifests.get(key).into_iter();
        for address in manifest.flat_map(Manifest::iter_addresses) {
            ensure!(
                !self.holes.contains(&(address.volume, address.offset)),
                "{key} refers to {address:?}, which is marked as unreferenced and zeroed"
            );
        }
        Ok(())
    }

    /// Checks that each of `files` has a copy, and none of a writer that lost the race for its key.
    pub fn check_files(&self, files: &[TestFile], history: &History) -> anyhow::Result<()> {
        for TestFile { key, .. } in files {
            self.check_holes(key)?;
            let actual = (self.checksums.get(key))
                .with_context(|| format!("no volume has a copy of the manifest of {key}"))?;
            let expected = history.lock_checker().keys[key].compute_candidate_checksums();
            ensure!(
                actual.is_subset(&expected),
                "the manifest copies of {key} have the checksums {actual:?}, expected {expected:?}"
            );
        }
        Ok(())
    }
}
