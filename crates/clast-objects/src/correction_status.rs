//! Tells an S3 read whether its key is excluded or superseded.
//!
//! The status arrives and is cached with the manifest. A correction is announced in the `cluster` group
//! before its publication, so a read asks the catalog again only if the local view has such a notice.

use std::sync::Arc;

use clast_metadata::{CorrectionStatus, Manifest};
use clast_rpc::FormatVersion;

use crate::cache::{CachedObject, CachedStatus};
use crate::{ObjectError, Objects, REFRESH_TIMEOUT};

impl Objects {
    /// Like [`Self::get_manifest`], with the key's status. That is the last known one if its shard does not answer.
    pub async fn get_manifest_and_status(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<(Arc<Manifest>, Arc<CorrectionStatus>)>, ObjectError> {
        let Some(CachedObject { manifest, status }) = self.find_object(bucket, key).await? else {
            return Ok(None);
        };
        let is_current = status.as_ref().is_some_and(|status| {
            status.confirm_status(self.cluster.get_view().correction_notices())
        });
        let is_supported =
            self.cluster.rpc.get_active_format() >= FormatVersion::CORRECTION_NOTICES;
        let status = match is_current || !is_supported {
            true => status,
            false => Box::pin(self.reload_status(&manifest)).await.or(status),
        };
        let status = status.map(|cached| cached.status.clone());
        Ok(Some((manifest, status.unwrap_or_default())))
    }

    async fn reload_status(&self, manifest: &Arc<Manifest>) -> Option<Arc<CachedStatus>> {
        let notice_number = self.get_notice_number();
        let lookup = (self.cluster.metadata).get_exclusion(&manifest.bucket, &manifest.key);
        let exclusion = tokio::time::timeout(REFRESH_TIMEOUT, lookup).await;
        let status = CachedStatus::new(manifest, exclusion.ok()?.ok()?.to_status(), notice_number);
        self.manifests.insert_object(CachedObject {
            manifest: manifest.clone(),
            status: Some(status.clone()),
        });
        Some(status)
    }

    pub(crate) fn get_notice_number(&self) -> u64 {
        self.cluster.get_view().correction_notices().latest_number()
    }
}
