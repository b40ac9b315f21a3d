//! Writes during a rolling upgrade, until the cluster has activated format 2.
//!
//! Format 1 has no reservations and no revisions. A key is visible before its copy is stored, so a
//! failed copy is retried in memory, and a repeated write of a degraded key is refused.

use std::time::Duration;

use clast_metadata::{CompletedParts, Exclusion, Manifest, MetadataError};

use super::commit::Proposal;
use super::comparison::Fingerprint;
use super::redundancy::Evidence;
use super::{Committed, ObjectError, Objects};

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_COUNT: usize = 2048;

impl Objects {
    /// Inserts the manifest of `proposal` if its key is absent, and stores a copy of the winner.
    pub(super) async fn commit_in_format1(
        &self,
        mut proposal: Proposal,
        completed: Option<CompletedParts>,
    ) -> Result<Committed, ObjectError> {
        self.check_copy_retries()?;
        let (metadata, insert) = (&self.context.metadata, self.build_insert(&mut proposal));
        let proposed @ Manifest { bucket, key, .. } = &proposal.manifest;
        let result = match completed {
            None => metadata.insert_manifest(insert).await,
            Some(CompletedParts { upload, parts }) => {
                metadata.complete_upload(&upload, parts, insert).await
            }
        };
        if let Err(MetadataError::Unavailable(_)) = result {
            self.retry_uncertain_copy(bucket, key);
        }
        let manifest = self.accept_manifest(bucket, key, result?)?;
        let created = manifest.write_id == proposed.write_id;
        if created {
            let copy = self.store_manifest_copy(&manifest, Exclusion::default());
            (copy.await).inspect_err(|_| self.retry_manifest_copy(bucket, key))?;
        } else {
            self.repeat_in_format1(&manifest, &proposed.into()).await?;
        }
        Ok(Committed { manifest, created })
    }

    /// Prepares the answer to the write `proposed`, for which the catalog holds an earlier write's
    /// `winner`. That write may have failed between its insert and its copy.
    pub(super) async fn repeat_in_format1(
        &self,
        winner: &Manifest,
        proposed: &Fingerprint,
    ) -> Result<(), ObjectError> {
        self.store_manifest_copy(winner, Exclusion::default())
            .await?;
        if !self.has_same_content(winner, proposed).await? {
            return Err(ObjectError::Conflict);
        }
        let degraded = self.find_degraded_chunks(winner.iter_chunks().collect(), Evidence::None);
        match degraded.await?.len() {
            0 => Ok(()),
            count => Err(ObjectError::Unavailable(format!(
                "{count} chunks of the key are degraded, and cannot be replaced until the cluster has activated format 2"
            ))),
        }
    }

    pub(super) async fn set_exclusion_in_format1(
        &self,
        manifest: &Manifest,
        is_excluded: bool,
    ) -> Result<(), ObjectError> {
        let (metadata, Manifest { bucket, key, .. }) = (&self.context.metadata, manifest);
        let exclusion = metadata.set_exclusion(bucket, key, is_excluded).await?;
        self.store_manifest_copy(manifest, exclusion).await?;
        Ok(())
    }

    /// Refuses a new key while too many earlier ones lack their copy.
    fn check_copy_retries(&self) -> Result<(), ObjectError> {
        match self.copy_retries.len() {
            ..MAX_RETRY_COUNT => Ok(()),
            count => Err(ObjectError::Unavailable(format!(
                "{count} manifest copies are not stored yet"
            ))),
        }
    }

    /// Like [`Self::retry_manifest_copy`], after an insert with an unknown outcome. These take at
    /// most half of the limit, so that one unavailable shard does not stop writes to the others.
    fn retry_uncertain_copy(&self, bucket: &str, key: &str) {
        if self.copy_retries.len() < MAX_RETRY_COUNT / 2 {
            self.retry_manifest_copy(bucket, key);
        }
    }

    /// Stores a copy of the manifest of `key` in the background, if there is one.
    fn retry_manifest_copy(&self, bucket: &str, key: &str) {
        let (objects, bucket, key) = (self.clone(), bucket.to_owned(), key.to_owned());
        self.context
            .spawn(self.copy_retries.track_future(async move {
                loop {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                    if objects
                        .copy_manifest_if_present(&bucket, &key)
                        .await
                        .is_ok()
                    {
                        return;
                    }
                }
            }));
    }

    async fn copy_manifest_if_present(&self, bucket: &str, key: &str) -> Result<(), ObjectError> {
        if let Some(manifest) = self.get_manifest(bucket, key).await? {
            self.store_manifest_copy(&manifest, Exclusion::default())
                .await?;
        }
        Ok(())
    }
}
