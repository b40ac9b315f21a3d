//! Server-side copies, which share the stripes of their source unless those are degraded.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use clast_metadata::{Manifest, ObjectAttributes, StripeList};
use clast_runtime::compute::run_job;
use clast_stripes::read::ReadError;
use clast_stripes::write::{
    Content, ContentObserver, ContentRequest, ContentTarget, FileId, ReceiveError, StoredIndex,
};
use futures::TryStreamExt;

use crate::commit::NewObject;
use crate::redundancy::Evidence;
use crate::{Committed, ObjectError, Objects, validate_key};

impl Objects {
    /// Fails with [`ObjectError::Conflict`] if `key` exists and either `requires_absent_key` is set or
    /// its manifest shows other content than `source`. It reads no fragments.
    pub async fn check_copy_destination(
        &self,
        source: &Manifest,
        bucket: &str,
        key: &str,
        requires_absent_key: bool,
    ) -> Result<(), ObjectError> {
        self.check_destination(bucket, key, &source.into(), requires_absent_key)
            .await
    }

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
        let new_object = NewObject {
            bucket,
            key,
            stripes: source.stripes.clone(),
            content_hash: source.content_hash,
            pending_chunks: Vec::new(),
            confirmed_chunks: Vec::new(),
            index: StoredIndex {
                attachments: source.attachments.clone(),
                directory: self.indexer.read_directory(source).await?,
                pending_chunks: Vec::new(),
            },
            part_sizes: source.part_sizes.clone(),
            crc64: source.crc64,
            etag: source.etag.clone(),
            attributes,
        };
        self.commit_new_object(new_object, Instant::now(), None)
            .await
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
    /// The range is always read, for `observer`. It is stored again only if its stripes cannot be
    /// shared. The result is valid only as a part.
    pub async fn copy_content<O: ContentObserver>(
        &self,
        source: &Manifest,
        range: Range<u64>,
        access_key: &str,
        observer: O,
    ) -> Result<(Content, O), ReceiveError<ReadError>> {
        let shared_stripes = self
            .find_sharable_stripes(source, range.clone())
            .await
            .map_err(|error| ReceiveError::Body(ReadError::Unavailable(error.to_string())))?;
        let body = self
            .reader
            .read_range(source.stripes.clone(), range.clone(), access_key)
            .await
            .map_err(ReceiveError::Body)?;
        let size = range.end - range.start;
        let request = ContentRequest {
            target: ContentTarget::Part(FileId::from_stripes(&source.stripes)),
            size,
            index_builder: self.indexer.create_builder(self.cluster.profile, size),
            access_key,
            shared_stripes,
        };
        self.writer.write_content(body, request, observer).await
    }

    /// Returns the result of [`select_stripes`], unless one of the chunks is degraded (P1).
    async fn find_sharable_stripes(
        &self,
        source: &Manifest,
        range: Range<u64>,
    ) -> Result<Option<(StripeList, u64)>, ObjectError> {
        let (stripes, offset) = select_stripes(&source.stripes, range);
        let degraded = self.find_degraded_chunks(stripes.iter_chunks().collect(), Evidence::None);
        Ok(degraded.await?.is_empty().then_some((stripes, offset)))
    }
}

/// Returns those of `stripes` that overlap `range`, and the offset of `range` in them.
fn select_stripes(stripes: &StripeList, range: Range<u64>) -> (StripeList, u64) {
    let selected = stripes.iter_range(range.clone());
    let offset = selected
        .clone()
        .next()
        .map_or(0, |(start, _)| range.start - start);
    (selected.map(|(_, stripe)| stripe.clone()).collect(), offset)
}

#[cfg(test)]
mod tests {
    use clast_codec::Hash;
    use clast_metadata::ChunkRef;
    use clast_planner::ChunkAddress;

    use super::*;

    #[test]
    fn a_range_selects_the_chunks_that_it_overlaps() {
        let chunks = [4, 4, 1, 4, 2].map(|length| ChunkRef {
            address: ChunkAddress {
                length,
                ..ChunkAddress::from_bytes(&[0; ChunkAddress::ENCODED_LENGTH])
            },
            hash: Hash::default(),
        });
        let stripes = StripeList::from_plain_chunks(chunks);
        for (range, indices, expected_offset) in
            [(0..8, 0..2, 0), (4..9, 1..3, 0), (10..15, 3..5, 1)]
        {
            let (selected, offset) = select_stripes(&stripes, range);
            assert_eq!(Vec::from_iter(selected.iter_chunks()), chunks[indices]);
            assert_eq!(offset, expected_offset);
        }
    }
}
