//! The S3 operations that can store given bytes under a key.

use std::time::Duration;

use anyhow::ensure;
use clast_client::{ClientError, Request};
use http::Method;

use super::checker::{Violation, ViolationKind};
use super::workload::{BUCKET, PendingUpload, TestFile, Workload};

const WRITE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub(super) enum WriteMethod {
    Put,
    Multipart,
    /// CompleteMultipartUpload of an upload that may be complete already.
    Completion(PendingUpload),
    /// CopyObject from this key, which has the same bytes.
    Copy(String),
}

impl Workload {
    /// Writes the first content of `file`, and returns whether that was acknowledged.
    pub async fn write_file(&self, gateway: usize, file: &TestFile, method: &WriteMethod) -> bool {
        let content_seed = file.content_seeds[0];
        match method {
            WriteMethod::Put => self.put_file(gateway, file, content_seed).await,
            WriteMethod::Multipart => match self.upload_parts(gateway, file).await {
                Some(upload) => self.complete_upload(gateway, file, &upload).await,
                None => false,
            },
            WriteMethod::Completion(upload) => self.complete_upload(gateway, file, upload).await,
            WriteMethod::Copy(source_key) => {
                let request = self.copy_object(gateway, source_key, &file.key);
                self.record_write(gateway, file, content_seed, request)
                    .await
            }
        }
    }

    /// Repeats [`Self::write_file`] until it is acknowledged.
    pub async fn store_file(
        &self,
        gateway: usize,
        file: &TestFile,
        method: &WriteMethod,
    ) -> Result<(), Violation> {
        let description = format!("{method:?} of {} through gateway {gateway}", file.key);
        self.history.record_note(description.clone());
        let attempt_write = async || {
            ensure!(
                self.write_file(gateway, file, method).await,
                "{description} fails: {}",
                self.history.get_last_error(&file.key)
            );
            Ok(())
        };
        self.history
            .wait_until(ViolationKind::Unavailable, WRITE_TIMEOUT, attempt_write)
            .await
    }

    /// Stores the parts of an upload that will never be completed, and returns it with its key.
    pub async fn start_unused_upload(
        &self,
        gateway: usize,
        length: u64,
    ) -> Option<(String, PendingUpload)> {
        // The checker knows no writer of the key, so the key must never exist.
        let mut file = self.declare_file(length, 0);
        file.content_seeds.push(u64::MAX);
        let upload = self.upload_parts(gateway, &file).await?;
        Some((file.key, upload))
    }

    /// Returns whether the abort was acknowledged.
    pub async fn abort_upload(&self, gateway: usize, key: &str, upload: &PendingUpload) -> bool {
        let result = self.clients[gateway]
            .abort_upload(BUCKET, key, &upload.id)
            .await;
        (self.history).record_note(format!("abort of the upload of {key}: {result:?}"));
        result.is_ok()
    }

    async fn copy_object(
        &self,
        gateway: usize,
        source_key: &str,
        key: &str,
    ) -> Result<(), ClientError> {
        let request = Request::for_object(Method::PUT, BUCKET, key)
            .with_header("x-amz-copy-source", format!("{BUCKET}/{source_key}"))
            .with_body(Vec::new());
        let response = self.clients[gateway].send_request(&request).await?;
        // S3 may report a failed copy in the body of a 200 response.
        let body = String::from_utf8_lossy(response.body());
        if body.contains("<CopyObjectResult") {
            Ok(())
        } else {
            Err(ClientError::InvalidResponse(body.into_owned()))
        }
    }
}
