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

/// The manifest copies that every slot of their volume has, by key.
#[derive(Default)]
pub(super) struct ManifestCopies {
    copies: BTreeMap<String, Vec<Manifest>>,
    /// The records that some slots have zeroed, which only a release can justify.
    zeroed_records: BTreeSet<Address>,
}

impl ManifestCopies {
    /// Adds the copies in `chunk`.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> anyhow::Result<()> {
        for copy in Manifest::decode_copies(chunk)? {
            self.copies.entry(copy.key.clone()).or_default().push(copy);
        }
        Ok(())
    }

    pub fn add_zeroed_record(&mut self, address: Address) {
        self.zeroed_records.insert(address);
    }

    /// Checks that the latest manifest of no key refers to a zeroed record.
    pub fn check_zeroed_records(&self) -> anyhow::Result<()> {
        for (key, copies) in &self.copies {
            let latest =
                (copies.iter()).filter(|copy| !copies.iter().any(|other| other.supersedes(copy)));
            for address in latest.flat_map(Manifest::iter_addresses) {
                ensure!(
                    !self.zeroed_records.contains(&address),
                    "a slot has no record at {address:?}, which belongs to {key}"
                );
            }
        }
        Ok(())
    }

    /// Checks that each of `files` has a copy, and none of a writer that lost the race for its key.
    pub fn check_files(&self, files: &[TestFile], history: &History) -> anyhow::Result<()> {
        for TestFile { key, .. } in files {
            let copies = (self.copies.get(key))
                .with_context(|| format!("no volume has a copy of the manifest of {key}"))?;
            let actual = BTreeSet::from_iter(copies.iter().map(|copy| copy.crc64));
            let expected = history.lock_checker().keys[key].compute_candidate_checksums();
            ensure!(
                actual.is_subset(&expected),
                "the manifest copies of {key} have the checksums {actual:?}, expected {expected:?}"
            );
        }
        Ok(())
    }
}
