//! Writes degraded chunks again, in a volume that has all its slots.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_metadata::{ChunkRef, Manifest};
use clast_node::record::ChunkKind;
use clast_planner::ChunkAddress;
use futures::{StreamExt, TryStreamExt, stream};

use super::{ObjectError, Objects};
use crate::admission::INTERNAL_ACCESS_KEY;
use crate::release::PendingChunk;

const MAX_CONCURRENT_COPIES: usize = 8;

impl Objects {
    /// Replaces the chunks of `manifest` that are `degraded`, and returns the new ones.
    ///
    /// The content is read from `source`, which may have other chunk boundaries, or else from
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
            let (content, chunks) = (Arc::clone(&attachment.chunks), &mut attachment.chunks);
            let relocation = self.relocate_list(chunks, content, ChunkKind::Attachment, degraded);
            copies.extend(relocation.await?);
        }
        let content = Arc::clone(&source.unwrap_or(manifest).chunks);
        let chunks = &mut manifest.chunks;
        let relocation = self.relocate_list(chunks, content, ChunkKind::FileData, degraded);
        copies.extend(relocation.await?);
        Ok(copies)
    }

    async fn relocate_list(
        &self,
        chunks: &mut Arc<[ChunkRef]>,
        content: Arc<[ChunkRef]>,
        kind: ChunkKind,
        degraded: &BTreeSet<ChunkAddress>,
    ) -> Result<Vec<PendingChunk>, ObjectError> {
        let (mut writes, mut offset) = (Vec::new(), 0);
        for (index, &chunk) in chunks.iter().enumerate() {
            if degraded.contains(&chunk.address) {
                writes.push((index, chunk, offset));
            }
            offset += u64::from(chunk.address.length);
        }
        let content = &content;
        let mut results = stream::iter(writes)
            .map(|(index, chunk, offset)| async move {
                let copy = self.rewrite_chunk(chunk, kind, Arc::clone(content), offset);
                copy.await.map(|copy| (index, copy))
            })
            .buffer_unordered(MAX_CONCURRENT_COPIES);
        let mut copies = Vec::new();
        while let Some((index, copy)) = results.try_next().await? {
            Arc::make_mut(chunks)[index] = copy.get_reference();
            copies.push(copy);
        }
        Ok(copies)
    }

    /// Stores the bytes of `chunk`, which are at `offset` of `content`.
    async fn rewrite_chunk(
        &self,
        chunk: ChunkRef,
        kind: ChunkKind,
        content: Arc<[ChunkRef]>,
        offset: u64,
    ) -> Result<PendingChunk, ObjectError> {
        let length = chunk.address.length;
        let reservation = self.writer.reserve_memory(length as usize).await?;
        let range = offset..offset + u64::from(length);
        let read = self.reader.read_bytes(content, range, INTERNAL_ACCESS_KEY);
        let data = reservation.attach_bytes(read.await?);
        let copy = self.writer.store_pending_chunk(kind, data).await?;
        if copy.get_reference().hash != chunk.hash {
            // `content` is known to have these bytes, so this says nothing about the key.
            return Err(ObjectError::Unavailable(format!(
                "the {length} bytes that were read at offset {offset} do not match their chunk hash"
            )));
        }
        Ok(copy)
    }
}
