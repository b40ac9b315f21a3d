//! Decides whether a write to an existing key repeats its bytes.
//!
//! The content hash depends on part boundaries, and a CRC can be forged. When the hashes differ
//! but size and CRC agree, one of the two is read and hashed with the other's boundaries. That is
//! the new write as long as it has its chunks, because the stored object may be unreadable.

use bytes::Bytes;
use clast_codec::{Hash, hash_chunk_bytes, hash_file};
use clast_metadata::Manifest;
use clast_planner::split_range;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::compute::run_job;
use futures::TryStreamExt;

use crate::{ObjectError, Objects};

/// What identifies the bytes of a write.
pub(crate) struct Fingerprint {
    pub(crate) content_hash: Hash,
    pub(crate) part_sizes: Vec<u64>,
    pub(crate) crc64: u64,
}

impl From<&Manifest> for Fingerprint {
    fn from(manifest: &Manifest) -> Self {
        Self {
            content_hash: manifest.content_hash,
            part_sizes: manifest.part_sizes.clone(),
            crc64: manifest.crc64,
        }
    }
}

impl Fingerprint {
    /// Returns whether `manifest` has these bytes, or `None` if only reading them can tell.
    fn compare_content(&self, manifest: &Manifest) -> Option<bool> {
        if manifest.content_hash == self.content_hash {
            return Some(true);
        }
        let differs = manifest.size != self.part_sizes.iter().sum::<u64>()
            || manifest.crc64 != self.crc64
            || manifest.part_sizes == self.part_sizes;
        differs.then_some(false)
    }
}

/// Returns whether two manifests have the same bytes as far as they show. Content hashes alone do
/// not, because they depend on the part sizes.
pub fn have_equal_checksums(left: &Manifest, right: &Manifest) -> bool {
    Fingerprint::from(left).compare_content(right) != Some(false)
}

impl Objects {
    /// Fails with [`ObjectError::Conflict`] if the manifest of `key` alone shows that a write of
    /// `proposed` will be refused. It reads no fragments.
    pub(crate) async fn check_destination(
        &self,
        bucket: &str,
        key: &str,
        proposed: &Fingerprint,
        requires_absent_key: bool,
    ) -> Result<(), ObjectError> {
        match self.get_manifest(bucket, key).await? {
            Some(stored)
                if requires_absent_key || proposed.compare_content(&stored) == Some(false) =>
            {
                Err(ObjectError::Conflict)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `manifest` has the bytes that `expected` describes.
    pub(crate) async fn has_same_content(
        &self,
        manifest: &Manifest,
        expected: &Fingerprint,
    ) -> Result<bool, ObjectError> {
        if let Some(is_same) = expected.compare_content(manifest) {
            return Ok(is_same);
        }
        Ok(self.hash_as_parts(manifest, &expected.part_sizes).await? == expected.content_hash)
    }

    /// Returns the content hash that `manifest` would have if it had been uploaded as `part_sizes`.
    async fn hash_as_parts(
        &self,
        manifest: &Manifest,
        part_sizes: &[u64],
    ) -> Result<Hash, ObjectError> {
        let profile = self.cluster.profile;
        let (stripes, range) = (manifest.stripes.clone(), 0..manifest.size);
        let mut body = (self.reader.read_range(stripes, range, INTERNAL_ACCESS_KEY)).await?;
        let mut unconsumed = Bytes::new();
        let mut section_hashes = Vec::new();
        for &part_size in part_sizes {
            for range in split_range(0..part_size, profile.chunk_size() as u64) {
                let length = (range.end - range.start) as usize;
                let _reservation = self
                    .writer
                    .reserve_buffer(length, INTERNAL_ACCESS_KEY)
                    .await?;
                let mut section = Vec::with_capacity(length);
                while section.len() < length {
                    if unconsumed.is_empty() {
                        unconsumed = body.try_next().await?.ok_or(ObjectError::Conflict)?;
                    }
                    let copied_length = unconsumed.len().min(length - section.len());
                    section.extend_from_slice(&unconsumed.split_to(copied_length));
                }
                section_hashes.push(run_job(move || hash_chunk_bytes(profile, &section)).await);
            }
        }
        Ok(hash_file(section_hashes))
    }
}
