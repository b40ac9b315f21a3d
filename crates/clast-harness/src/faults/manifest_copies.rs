//! Compares the manifest copies in slot files with what clients have seen (I8).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use bytes::Bytes;
use clast_rpc::encoding::decode;
use serde::Deserialize;

use super::history::History;
use super::workload::TestFile;

#[derive(Deserialize)]
struct Segment {
    count: usize,
    bytes: Bytes,
}

#[derive(Deserialize)]
struct Manifest {
    key: String,
    crc64: u64,
}

/// The file checksums that the copies of each key state.
#[derive(Default)]
pub(super) struct ManifestCopies(BTreeMap<String, BTreeSet<u64>>);

impl ManifestCopies {
    /// Adds the copy in `chunk`. Every manifest of the workload fits in one chunk.
    pub fn add_chunk(&mut self, chunk: &[u8]) -> anyhow::Result<()> {
        let Segment { count, bytes } = decode(chunk)?;
        ensure!(count == 1, "the copy has {count} segments, expected 1");
        let Manifest { key, crc64 } = decode(&bytes)?;
        self.0.entry(key).or_default().insert(crc64);
        Ok(())
    }

    /// Checks that each of `files` has a copy, and none of a writer that lost the race for its key.
    pub fn check_files(&self, files: &[TestFile], history: &History) -> anyhow::Result<()> {
        for TestFile { key, .. } in files {
            let actual = (self.0.get(key))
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
