//! Establishes P1 for stored files without an upload. One request checks many small ones.

use std::collections::HashMap;

use clast_client::Client;
use clast_objects::{
    BatchInspectionReport, BatchInspectionRequest, RestorationReport, RestorationRequest,
};
use tokio::sync::OnceCell;

use super::transfer::{FileTransfer, Outcome};
use crate::object_url::ObjectUrl;

const MAX_BATCHED_FILE_SIZE: u64 = 1 << 20;

/// Inspects a batch when the first of its files is checked.
pub(super) struct BatchInspector {
    batch_indices: HashMap<String, usize>,
    batches: Vec<(BatchInspectionRequest, OnceCell<BatchInspectionReport>)>,
}

impl BatchInspector {
    pub fn new<'a>(bucket: &str, files: impl Iterator<Item = &'a FileTransfer>) -> Self {
        let small_files = files.filter(|file| file.size() <= MAX_BATCHED_FILE_SIZE);
        let keys = Vec::from_iter(small_files.map(|file| file.url.key.clone()));
        let (mut batch_indices, mut batches) = (HashMap::new(), Vec::new());
        for keys in keys.chunks(BatchInspectionRequest::MAX_KEY_COUNT) {
            batch_indices.extend(keys.iter().map(|key| (key.clone(), batches.len())));
            let request = BatchInspectionRequest {
                bucket: bucket.to_owned(),
                keys: keys.to_vec(),
            };
            batches.push((request, OnceCell::new()));
        }
        Self {
            batch_indices,
            batches,
        }
    }

    /// Returns the report on the batch of `key`, if it is in one. A failed request yields an empty report.
    pub async fn fetch_report(&self, client: &Client, key: &str) -> Option<&BatchInspectionReport> {
        let (request, report) = &self.batches[*self.batch_indices.get(key)?];
        let inspect_batch = async || {
            client
                .post_command("inspection", request)
                .await
                .unwrap_or_default()
        };
        Some(report.get_or_init(inspect_batch).await)
    }
}

/// Returns `None` if only an upload can restore the file at `url`.
pub(super) async fn ensure_durability(
    client: &Client,
    url: &ObjectUrl,
) -> anyhow::Result<Option<Outcome>> {
    if let Some(outcome) = restore_file(client, url).await {
        return Ok(Some(outcome));
    }
    // An inspection needs no write permission, and fails if the holders are merely busy.
    let inspection = url.inspect_chunks(client).await?;
    Ok(inspection.durable.then_some(Outcome::Skipped))
}

/// Has a gateway write the degraded stripes of the file at `url` again. Returns `None` if that fails.
async fn restore_file(client: &Client, url: &ObjectUrl) -> Option<Outcome> {
    let (mut next_chunk, mut outcome) = (Some(0), Outcome::Skipped);
    while let Some(chunk) = next_chunk {
        let ObjectUrl { bucket, key } = url.clone();
        let request = RestorationRequest { bucket, key, chunk };
        let report: RestorationReport = client.post_command("restoration", &request).await.ok()?;
        if report.error.is_some() {
            return None;
        }
        if report.restored {
            outcome = Outcome::Restored;
        }
        next_chunk = report.next_chunk;
    }
    Some(outcome)
}
