//! Writes degraded stripes again, in a volume that has all its slots. A stripe moves whole, so that
//! its records stay adjacent.

use std::collections::BTreeSet;

use clast_metadata::{Manifest, Stripe, StripeList};
use clast_node::record::ChunkKind;
use clast_planner::ChunkAddress;
use futures::{StreamExt, TryStreamExt, stream};

use super::{ObjectError, Objects};
use crate::admission::INTERNAL_ACCESS_KEY;
use crate::release::PendingChunk;

const MAX_CONCURRENT_COPIES: usize = 8;

impl Objects {
    /// Replaces the stripes of `manifest` that have a `degraded` chunk, and returns the new chunks.
    ///
    /// The content is read from `source`, which may have other stripes, or else from
    /// `manifest` itself.
    pub(super) async fn relocate_chunks(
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
    async fn relocate_list(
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
                let chunks = self.rewrite_stripe(&stripe, kind, content.clone(), offset);
                chunks.await.map(|chunks| (index, chunks))
            })
            .buffer_unordered(MAX_CONCURRENT_COPIES);
        let mut stripes = Vec::from_iter(stripes.iter().cloned());
        while let Some((index, chunks)) = results.try_next().await? {
            let references = chunks.iter().map(PendingChunk::get_reference);
            stripes[index] = Stripe::new(stripes[index].geometry(), references);
            copies.extend(chunks);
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
        content: StripeList,
        offset: u64,
    ) -> Result<Vec<PendingChunk>, ObjectError> {
        let length = stripe.length();
        let reservation = self.writer.reserve_memory(length as usize).await?;
        let range = offset..offset + length;
        let read = self.reader.read_bytes(content, range, INTERNAL_ACCESS_KEY);
        let data = reservation.attach_bytes(read.await?);
        let copies = vec![self.writer.store_pending_chunk(kind, data).await?];
        let hashes = copies.iter().map(|copy| copy.get_reference().hash);
        if !hashes.eq(stripe.chunks().iter().map(|chunk| chunk.hash)) {
            // `content` is known to have these bytes, so this says nothing about the key.
            return Err(ObjectError::Unavailable(format!(
                "the {length} bytes that were read at offset {offset} do not match their chunk hashes"
            )));
        }
        Ok(copies)
    }
}
