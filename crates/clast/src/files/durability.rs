//! Checks whether stored files satisfy P1, with one request for many small ones.

use std::collections::{HashMap, HashSet};

use clast_client::Client;
use clast_gateway::object::BatchInspectionRequest;
use tokio::sync::OnceCell;

use super::ObjectUrl;
use super::transfer::FileTransfer;

const MAX_BATCHED_FILE_SIZE: u64 = 1 << 20;

/// Inspects a batch when the first of its files is checked.
pub(super) struct DurabilityChecker {
    batch_indices: HashMap<String, usize>,
    /// Each request, and the durable keys among its own.
    batches: Vec<(BatchInspectionRequest, OnceCell<HashSet<String>>)>,
}

impl DurabilityChecker {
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

    /// A file that its batch does not confirm is inspected alone, which also reports any error.
    pub async fn is_durable(&self, client: &Client, url: &ObjectUrl) -> anyhow::Result<bool> {
        if let Some(&index) = self.batch_indices.get(&url.key) {
            let (request, durable_keys) = &self.batches[index];
            let inspect_batch = async || {
                client
                    .post_command("inspection", request)
                    .await
                    .unwrap_or_default()
            };
            if durable_keys
                .get_or_init(inspect_batch)
                .await
                .contains(&url.key)
            {
                return Ok(true);
            }
        }
        Ok(url.inspect_chunks(client).await?.durable)
    }
}
