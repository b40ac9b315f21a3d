//! Tells `clast put` and `clast verify` whether a stored file is readable and satisfies P1.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::{Hash, Profile};
use clast_metadata::{ChunkRef, FileName, KeyState, Stripe, StripeList, TimeRange};
use clast_runtime::cluster::MAX_CONCURRENT_LOOKUP_COUNT;
use clast_stripes::read::ReadError;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::{ObjectError, Objects};

/// Bounds the duration of one request: 1 GiB in the default profile.
const PAGE_CHUNK_COUNT: usize = 256;
const MAX_CONCURRENT_READS: usize = 2;
const COPY_TIMEOUT: Duration = Duration::from_secs(5);

/// Asks which of several small files satisfy P1.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchInspectionRequest {
    /// The bucket of `keys`.
    pub bucket: String,
    /// Only the first [`Self::MAX_KEY_COUNT`] are inspected.
    pub keys: Vec<String>,
}

impl BatchInspectionRequest {
    /// The number of keys that one request inspects.
    pub const MAX_KEY_COUNT: usize = 128;
    /// A key with more chunks, including those of its time index and manifest copy, is not inspected.
    const MAX_CHUNKS_PER_KEY: usize = 8;
}

/// The answer to a [`BatchInspectionRequest`]. It omits degraded keys and those that were not inspected.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BatchInspectionReport {
    /// The keys that do not exist.
    pub absent: HashSet<String>,
    /// The keys that satisfy P1.
    pub durable: HashMap<String, DurableFile>,
}

/// What a client needs to compare a stored file with its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DurableFile {
    /// The hash of the file's sections.
    pub content_hash: Hash,
    /// Each part starts a new section.
    pub part_sizes: Vec<u64>,
    /// Determines the length and the hash of a section.
    pub profile: Profile,
    /// A file without a time index has no miniSEED records.
    pub has_time_index: bool,
    /// What the uploader has stated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_range: Option<TimeRange>,
}

/// The condition of consecutive chunks of a file, its time index and its manifest copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InspectionReport {
    /// Whether every slot has each of the chunks, as an acknowledgement requires.
    pub durable: bool,
    /// Why a chunk of the file or its time index cannot be read, if so.
    pub read_error: Option<String>,
    /// The index of the first chunk that was not inspected, if there is one.
    pub next_chunk: Option<usize>,
}

impl Objects {
    /// Has the holders verify one page of the chunks of the key `name`, from the index
    /// `first_chunk`. Degraded chunks are also read, on the memory share of `access_key`.
    pub async fn inspect_object(
        &self,
        name: &FileName,
        first_chunk: usize,
        access_key: &str,
    ) -> Result<InspectionReport, ObjectError> {
        let copy_chunks = if first_chunk == 0 {
            self.find_copy_chunks(name).await?
        } else {
            Some(Arc::default())
        };
        let manifest = self.reload_manifest(name).await?;
        let mut page = Vec::from_iter(manifest.iter_chunks().skip(first_chunk));
        let next_chunk = (page.len() > PAGE_CHUNK_COUNT).then(|| first_chunk + PAGE_CHUNK_COUNT);
        page.truncate(PAGE_CHUNK_COUNT);
        let chunks = [&page[..], copy_chunks.as_deref().unwrap_or_default()].concat();
        let degraded = self.inspect_redundancy(chunks).await?;
        page.retain(|chunk| degraded.contains(&chunk.address));
        Ok(InspectionReport {
            durable: degraded.is_empty() && copy_chunks.is_some(),
            read_error: self
                .find_read_error(page, &manifest.stripes, access_key)
                .await?,
            next_chunk,
        })
    }

    /// Has the holders verify the keys of `request`. The records of files that were
    /// uploaded together are close to each other, so one request per holder covers many of them.
    pub async fn inspect_batch(
        &self,
        mut request: BatchInspectionRequest,
    ) -> Result<BatchInspectionReport, ObjectError> {
        request.keys.truncate(BatchInspectionRequest::MAX_KEY_COUNT);
        let names = Vec::from_iter(
            request
                .keys
                .iter()
                .map(|key| FileName::new(&request.bucket, key)),
        );
        let mut lookups = stream::iter(names)
            .map(|name| async move {
                let state = self.cluster.metadata.get_key_state(name.clone()).await?;
                let state = state.map(|state| self.authenticate_state(&name, state));
                state.transpose().map(|state| (name.key, state))
            })
            .buffer_unordered(MAX_CONCURRENT_LOOKUP_COUNT);
        let (mut report, mut states) = (BatchInspectionReport::default(), Vec::new());
        while let Some((key, state)) = lookups.try_next().await? {
            if state.is_none() {
                report.absent.insert(key);
            }
            // Only a published state has a copy.
            states.extend(state.filter(|state| {
                !state.copy_chunks.is_empty()
                    && state.iter_chunks().count() <= BatchInspectionRequest::MAX_CHUNKS_PER_KEY
            }));
        }
        let chunks = states.iter().flat_map(KeyState::iter_chunks).collect();
        let degraded = self.inspect_redundancy(chunks).await?;
        states.retain(|state| {
            state
                .iter_chunks()
                .all(|chunk| !degraded.contains(&chunk.address))
        });
        for KeyState { manifest, .. } in states {
            let file = DurableFile {
                content_hash: manifest.content_hash,
                part_sizes: manifest.part_sizes,
                profile: self.cluster.profile,
                has_time_index: !manifest.attachments.is_empty(),
                time_range: manifest.attributes.time_range,
            };
            report.durable.insert(manifest.key, file);
        }
        Ok(report)
    }

    /// Reads `chunks` without the cache, and returns the cause if one is unreadable. Those that form
    /// one of `stripes` are read together.
    ///
    /// A read also fails on busy disks. That is an error, because it says nothing about the chunk.
    pub(crate) async fn find_read_error(
        &self,
        chunks: Vec<ChunkRef>,
        stripes: &StripeList,
        access_key: &str,
    ) -> Result<Option<String>, ObjectError> {
        let reads = stream::iter(group_chunks(chunks, stripes))
            .map(|stripe| async move {
                let result = self.reader.check_stripe(&stripe, access_key).await;
                result.map_err(|error| (stripe, error))
            })
            .buffer_unordered(MAX_CONCURRENT_READS);
        let Err((stripe, error)) = reads.try_collect::<()>().await else {
            return Ok(None);
        };
        if let ReadError::Unavailable(cause) = &error {
            for &chunk in stripe.chunks() {
                if self.is_undecodable(chunk).await? {
                    return Ok(Some(cause.clone()));
                }
            }
        }
        Err(error.into())
    }

    /// Returns the chunks of the key's copy, or `None` if it has none and none can be stored now.
    async fn find_copy_chunks(
        &self,
        name: &FileName,
    ) -> Result<Option<Arc<[ChunkRef]>>, ObjectError> {
        let state = self.load_state(name).await?;
        let result = tokio::time::timeout(COPY_TIMEOUT, self.publish_state(state)).await;
        Ok(result
            .ok()
            .and_then(Result::ok)
            .map(|state| state.copy_chunks))
    }
}

/// Returns those of `stripes` that consist of `chunks`, and a plain stripe for each other chunk.
fn group_chunks(chunks: Vec<ChunkRef>, stripes: &StripeList) -> Vec<Stripe> {
    let mut ungrouped: HashSet<_> = chunks.into_iter().collect();
    let mut groups = Vec::new();
    for stripe in stripes.iter() {
        if stripe
            .chunks()
            .iter()
            .all(|chunk| ungrouped.contains(chunk))
        {
            for chunk in stripe.chunks() {
                ungrouped.remove(chunk);
            }
            groups.push(stripe.clone());
        }
    }
    groups.extend(ungrouped.into_iter().map(Stripe::from));
    groups
}
