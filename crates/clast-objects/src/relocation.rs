//! Writes degraded stripes again, in a volume that has all its slots. A stripe moves whole, so that
//! its records stay adjacent.

use std::collections::BTreeSet;
use std::ops::Range;

use clast_metadata::{Manifest, Stripe, StripeList};
use clast_planner::ChunkAddress;
use clast_planner::stripe::StripeGeometry;
use clast_protocol::record::ChunkKind;
use clast_runtime::compute::run_job;
use clast_stripes::pending::PendingChunk;
use clast_stripes::write::{FileId, PendingStripe, StripeData};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{ObjectError, Objects};

const MAX_CONCURRENT_COPIES: usize = 4;

/// The stripes that all rewrites of a gateway keep in read memory, which they share with clients.
pub(crate) const MAX_CONCURRENT_READS: usize = 4;

/// Rewrites have their own queue for memory, so that manifest copies do not wait behind whole stripes.
const REWRITE_ACCESS_KEY: &str = "(rewrite)";

/// Returns whether the stripes differ at most in the addresses of their chunks.
pub(crate) fn has_same_chunks(left: &Stripe, right: &Stripe) -> bool {
    let [left_hashes, right_hashes] =
        [left, right].map(|stripe| stripe.chunks().iter().map(|chunk| chunk.hash));
    left.geometry() == right.geometry() && left_hashes.eq(right_hashes)
}

impl Objects {
    /// Replaces the stripes of `manifest` that have a `degraded` chunk, and returns the new chunks.
    ///
    /// The content is read from `source`, which may have other stripes, or else from
    /// `manifest` itself.
    pub(crate) async fn relocate_chunks(
        &self,
        manifest: &mut Manifest,
        degraded: &BTreeSet<ChunkAddress>,
        source: Option<&Manifest>,
    ) -> Result<Vec<PendingChunk>, ObjectError> {
        let chunk_count = degraded.len();
        tracing::info!(
            manifest.bucket,
            manifest.key,
            chunk_count,
            "writing degraded chunks again"
        );
        #[cfg(feature = "fault-injection")]
        crate::faults::wait_while_set("pause_relocation").await;
        let mut copies = Vec::new();
        for attachment in &mut manifest.attachments {
            let content = StripeList::from_plain_chunks(attachment.chunks.iter().copied());
            let kind = ChunkKind::Attachment;
            let relocation = self.relocate_list(&content, &content, kind, degraded, &mut copies);
            attachment.chunks = relocation.await?.iter_chunks().collect();
        }
        let (stripes, content) = (&manifest.stripes, &source.unwrap_or(manifest).stripes);
        let kind = ChunkKind::FileData;
        let relocation = self.relocate_list(stripes, content, kind, degraded, &mut copies);
        manifest.stripes = relocation.await?;
        Ok(copies)
    }

    /// Returns `stripes` with the degraded ones replaced, and adds the new chunks to `copies`.
    pub(crate) async fn relocate_list(
        &self,
        stripes: &StripeList,
        content: &StripeList,
        kind: ChunkKind,
        degraded: &BTreeSet<ChunkAddress>,
        copies: &mut Vec<PendingChunk>,
    ) -> Result<StripeList, ObjectError> {
        let mut writes = Vec::new();
        for (index, (offset, stripe)) in stripes.iter_range(0..stripes.size()).enumerate() {
            if (stripe.chunks().iter()).any(|chunk| degraded.contains(&chunk.address)) {
                writes.push((index, stripe.clone(), offset));
            }
        }
        let mut results = stream::iter(writes)
            .map(|(index, stripe, offset)| async move {
                let copy = self.rewrite_stripe(&stripe, kind, content, offset);
                copy.await.map(|copy| (index, copy))
            })
            .buffer_unordered(MAX_CONCURRENT_COPIES);
        let mut stripes = Vec::from_iter(stripes.iter().cloned());
        while let Some((index, copy)) = results.try_next().await? {
            stripes[index] = copy.stripe;
            copies.extend(copy.chunks);
        }
        Ok(StripeList::from_iter(stripes))
    }

    /// Stores the bytes of `stripe`, which are at `offset` of `content`.
    ///
    /// The geometry is kept, and with it every chunk hash, by which copies find the replacements.
    async fn rewrite_stripe(
        &self,
        stripe: &Stripe,
        kind: ChunkKind,
        content: &StripeList,
        offset: u64,
    ) -> Result<PendingStripe, ObjectError> {
        if let Some(data) = self.writer.find_retained_data(stripe) {
            return Ok(self.writer.store_stripe(kind, data).await?);
        }
        let (length, geometry) = (stripe.length(), Some(stripe.geometry()));
        let ranges = vec![(content.clone(), offset..offset + length)];
        let mut data = self.read_stripe(ranges, geometry).await?;
        data.file_id = Some(FileId::from_stripes(content)).filter(|_| kind == ChunkKind::FileData);
        let copy = self.writer.store_stripe(kind, data).await?;
        if !has_same_chunks(stripe, &copy.stripe) {
            // `content` is known to have these bytes, so this says nothing about the key.
            return Err(ObjectError::Unavailable(format!(
                "the {length} bytes that were read at offset {offset} do not match their chunk hashes"
            )));
        }
        Ok(copy)
    }

    /// Reads the concatenated `ranges` into one stripe, with `geometry` or else with that of a new stripe.
    pub(crate) async fn read_stripe(
        &self,
        ranges: Vec<(StripeList, Range<u64>)>,
        geometry: Option<StripeGeometry>,
    ) -> Result<StripeData, ObjectError> {
        let length =
            (ranges.iter().map(|(_, range)| range.end - range.start)).sum::<u64>() as usize;
        // The read takes no write memory, so that it overlaps the appends of earlier stripes.
        let _read_permit = self.stripe_read_permits.acquire().await;
        let read = self.reader.read_buffers(ranges, REWRITE_ACCESS_KEY);
        let (blocks, _memory_permit) = read.await?;
        let mut buffer = self
            .writer
            .reserve_buffer(length, REWRITE_ACCESS_KEY)
            .await?;
        let job = run_job(move || {
            for block in blocks {
                buffer.append_bytes(&block);
            }
            buffer.into_stripe(geometry)
        });
        Ok(job.await)
    }
}
