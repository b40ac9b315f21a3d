//! Stores the manifest copies that failed requests left out.
//!
//! Such a key may already be visible, and a client that synchronizes a directory then does not write
//! it again.

use std::time::Duration;

use super::{ObjectError, Objects};

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_COUNT: usize = 2048;

impl Objects {
    /// Refuses a new key while too many earlier ones lack their copy.
    pub(super) fn check_copy_retries(&self) -> Result<(), ObjectError> {
        match self.copy_retries.len() {
            ..MAX_RETRY_COUNT => Ok(()),
            count => Err(ObjectError::Unavailable(format!(
                "{count} manifest copies are not stored yet"
            ))),
        }
    }

    /// Like [`Self::retry_manifest_copy`], after an insert with an unknown outcome. These take at
    /// most half of the limit, so that one unavailable shard does not stop writes to the others.
    pub(super) fn retry_uncertain_copy(&self, bucket: &str, key: &str) {
        if self.copy_retries.len() < MAX_RETRY_COUNT / 2 {
            self.retry_manifest_copy(bucket, key);
        }
    }

    /// Stores a copy of the manifest of `key` in the background, if there is one.
    pub(super) fn retry_manifest_copy(&self, bucket: &str, key: &str) {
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
        match self.get_manifest(bucket, key).await? {
            Some(manifest) => self.store_manifest_copy(&manifest, None).await,
            None => Ok(()),
        }
    }
}
