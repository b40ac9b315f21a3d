//! Server-side copies, which share the chunks of their source unless those are degraded.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use clast_metadata::{ChunkRef, Manifest, ObjectAttributes};
use clast_planner::split_range;
use futures::TryStreamExt;

use super::commit::Draft;
use super::redundancy::Evidence;
use super::{Committed, ObjectError, Objects, validate_key};
use crate::compute::run_job;
use crate::read::ReadError;
use crate::waveform::ingest::StoredIndex;
use crate::waveform::read_directory;
use crate::write::{Content, ContentObserver, ContentRequest, ReceiveError};

impl Objects {
    /// Gives the content of `source` another name, under the rules of [`Self::commit_object`].
    ///
    /// No data moves, except for degraded chunks (P1).
    pub async fn copy_object(
        &self,
        source: &Arc<Manifest>,
        bucket: &str,
        key: &str,
        attributes: ObjectAttributes,
    ) -> Result<Committed, ObjectError> {
        validate_key(key)?;
        let source = &self.refresh_manifest(source).await;
        let draft = Draft {
            bucket,
            key,
            stripes: source.stripes.clone(),
            content_hash: source.content_hash,
            pending_chunks: Vec::new(),
            index: StoredIndex {
                attachments: source.attachments.clone(),
                directory: read_directory(&self.reader, source).await?,
                pending_chunks: Vec::new(),
            },
            part_sizes: source.part_sizes.clone(),
            crc64: source.crc64,
            etag: source.etag.clone(),
            attributes,
        };
        self.commit_draft(draft, Evidence::None, None).await
    }

    /// Shows the content of `source` to `observer`.
    pub async fn observe_object<O: ContentObserver>(
        &self,
        source: &Manifest,
        access_key: &str,
        observer: O,
    ) -> Result<O, ReadError> {
        let body = self
            .reader
            .read_range(source.stripes.clone(), 0..source.size, access_key)
            .await?;
        let observe_buffer = |mut observer: O, bytes: Bytes| {
            run_job(move || {
                observer.observe(&bytes);
                Ok(observer)
            })
        };
        body.try_fold(observer, observe_buffer).await
    }

    /// Like [`Self::write_content`], with `range` of `source` as the body.
    ///
    /// The range is always read, for `observer`. It is stored again only if its chunk boundaries
    /// differ from those of the source, or one of its chunks is degraded.
    pub async fn copy_content<O: ContentObserver>(
        &self,
        source: &Manifest,
        range: Range<u64>,
        access_key: &str,
        observer: O,
    ) -> Result<(Content, O), ReceiveError<ReadError>> {
        let shared_chunks = self
            .find_sharable_chunks(source, range.clone())
            .await
            .map_err(|error| ReceiveError::Body(ReadError::Unavailable(error.to_string())))?;
        let body = self
            .reader
            .read_range(source.stripes.clone(), range.clone(), access_key)
            .await
            .map_err(ReceiveError::Body)?;
        let request = ContentRequest {
            size: range.end - range.start,
            access_key,
            shared_chunks,
        };
        self.writer.write_content(body, request, observer).await
    }

    /// Returns the chunks of `range`, if they are aligned with it and none is degraded (P1).
    async fn find_sharable_chunks(
        &self,
        source: &Manifest,
        range: Range<u64>,
    ) -> Result<Option<Vec<ChunkRef>>, ObjectError> {
        if !source.stripes.is_plain() {
            return Ok(None);
        }
        let chunks = Vec::from_iter(source.stripes.iter_chunks());
        let chunk_size = self.context.profile.chunk_size();
        let Some(chunks) = find_aligned_chunks(&chunks, range, chunk_size) else {
            return Ok(None);
        };
        let degraded = self.find_degraded_chunks(chunks.clone(), Evidence::None);
        Ok(degraded.await?.is_empty().then_some(chunks))
    }
}

/// Returns the chunks that an upload of `range` would produce, if `chunks` has them all.
fn find_aligned_chunks(
    chunks: &[ChunkRef],
    range: Range<u64>,
    chunk_size: usize,
) -> Option<Vec<ChunkRef>> {
    let mut chunks = chunks.iter().copied();
    let mut skipped_length = range.start;
    while skipped_length > 0 {
        skipped_length = skipped_length.checked_sub(chunks.next()?.address.length.into())?;
    }
    split_range(range, chunk_size as u64)
        .map(|range| {
            chunks
                .next()
                .filter(|chunk| u64::from(chunk.address.length) == range.end - range.start)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use clast_codec::Hash;
    use clast_planner::ChunkAddress;

    use super::*;

    #[test]
    fn chunks_are_shared_only_if_every_boundary_agrees() {
        let chunks = [4, 4, 1, 4, 2].map(|length| ChunkRef {
            address: ChunkAddress {
                length,
                ..ChunkAddress::from_bytes(&[0; ChunkAddress::ENCODED_LENGTH])
            },
            hash: Hash::default(),
        });
        for (range, indices) in [(0..8, 0..2), (4..9, 1..3), (9..15, 3..5)] {
            assert_eq!(
                find_aligned_chunks(&chunks, range, 4).unwrap(),
                chunks[indices]
            );
        }
        for range in [1..5, 0..7, 4..13, 0..15] {
            assert_eq!(find_aligned_chunks(&chunks, range, 4), None);
        }
    }
}
