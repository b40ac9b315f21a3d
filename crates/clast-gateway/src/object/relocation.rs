//! Copies chunks out of volumes that lost a holder while their upload was in progress.
//!
//! P1 holds at the acknowledgement, which can be hours after the first part was stored. Chunks on
//! a volume without all its slots are therefore written again before the manifest names them (I8).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use clast_metadata::{ChunkRef, ClusterView};
use clast_node::record::ChunkKind;
use clast_planner::{Volume, VolumeId};
use futures::{StreamExt, TryStreamExt, stream};

use super::commit::Draft;
use super::{ObjectError, Objects};
use crate::release::PendingChunk;
use crate::write::probe_nodes;

/// Holders that acknowledged an append this recently are not probed.
const PROBE_EXEMPTION_PERIOD: Duration = Duration::from_secs(1);

const MAX_CONCURRENT_COPIES: usize = 8;

/// More holders can fail during a copy, so the check is repeated up to this many times.
const MAX_CHECK_COUNT: usize = 5;

impl Objects {
    /// Applies [`Self::relocate_degraded_chunks`] to the content and attachments of `draft`.
    pub(super) async fn relocate_draft(
        &self,
        draft: &mut Draft<'_>,
        acknowledged_since: Option<Instant>,
    ) -> Result<Vec<PendingChunk>, ObjectError> {
        let chunks = &mut draft.chunks;
        chunks.extend(
            draft
                .index
                .attachments
                .iter()
                .flat_map(|attachment| attachment.chunks.iter()),
        );
        let copies = self
            .relocate_degraded_chunks(chunks, acknowledged_since)
            .await;
        for attachment in draft.index.attachments.iter_mut().rev() {
            attachment.chunks = chunks
                .split_off(chunks.len() - attachment.chunks.len())
                .into();
        }
        copies
    }

    /// Replaces the entries of `chunks` that are on degraded volumes, and returns the copies.
    ///
    /// `acknowledged_since` is a time after which every holder acknowledged an append, if known.
    async fn relocate_degraded_chunks(
        &self,
        chunks: &mut [ChunkRef],
        acknowledged_since: Option<Instant>,
    ) -> Result<Vec<PendingChunk>, ObjectError> {
        let mut all_copies = Vec::new();
        if acknowledged_since.is_some_and(|since| since.elapsed() < PROBE_EXEMPTION_PERIOD) {
            let view = self.context.cluster.get_view();
            let mut volumes = collect_volume_ids(chunks).into_iter();
            if volumes.all(|id| get_healthy_volume(&view, id).is_some()) {
                return Ok(all_copies);
            }
        }
        for _ in 0..MAX_CHECK_COUNT {
            let degraded_volumes = self.find_degraded_volumes(chunks).await?;
            if degraded_volumes.is_empty() {
                return Ok(all_copies);
            }
            tracing::info!(?degraded_volumes, "copying the chunks of an upload");
            let mut degraded_chunks: Vec<_> = chunks.iter().copied().enumerate().collect();
            degraded_chunks.retain(|(_, chunk)| degraded_volumes.contains(&chunk.address.volume));
            let mut copies = stream::iter(degraded_chunks)
                .map(|(index, chunk)| async move {
                    self.copy_chunk(chunk).await.map(|copy| (index, copy))
                })
                .buffer_unordered(MAX_CONCURRENT_COPIES);
            while let Some((index, copy)) = copies.try_next().await? {
                chunks[index] = copy.get_reference();
                all_copies.push(copy);
            }
        }
        Err(ObjectError::Unavailable(format!(
            "holders of the upload failed during each of {MAX_CHECK_COUNT} attempts to commit it"
        )))
    }

    /// Returns the volumes of `chunks` that the volume table or a probe shows to be degraded.
    async fn find_degraded_volumes(
        &self,
        chunks: &[ChunkRef],
    ) -> Result<BTreeSet<VolumeId>, ObjectError> {
        let view = self.context.cluster.refresh().await?;
        // A part's chunks are released only after the part has left its upload.
        let is_released = |chunk: &ChunkRef| {
            let volume = view.get_volume(chunk.address.volume);
            volume.is_some_and(|volume| volume.released.contains(chunk.address.offset))
        };
        if chunks.iter().any(is_released) {
            return Err(ObjectError::Unavailable(
                "a listed part was aborted or replaced, and its space released".into(),
            ));
        }
        let mut volumes = collect_volume_ids(chunks);
        let holders: BTreeSet<_> = (volumes.iter())
            .filter_map(|&id| get_healthy_volume(&view, id))
            .flat_map(|volume| volume.slots.iter().map(|slot| slot.node))
            .collect();
        let reports = probe_nodes(&self.context, view.topology(), &Vec::from_iter(holders)).await;
        let has_all_slots = |volume: &Volume| {
            volume.iter_slots().all(|(index, slot)| {
                let file = volume.get_slot_file(index);
                (reports.get(&slot.node)).is_some_and(|report| !report.lost_slots.contains(&file))
            })
        };
        volumes.retain(|&id| !get_healthy_volume(&view, id).is_some_and(has_all_slots));
        Ok(volumes)
    }

    async fn copy_chunk(&self, chunk: ChunkRef) -> Result<PendingChunk, ObjectError> {
        let length = chunk.address.length as usize;
        let reservation = self.writer.reserve_memory(length).await?;
        let data = reservation.attach_bytes(self.reader.read_chunk(&chunk).await?);
        Ok(self
            .writer
            .store_pending_chunk(ChunkKind::FileData, data)
            .await?)
    }
}

fn collect_volume_ids(chunks: &[ChunkRef]) -> BTreeSet<VolumeId> {
    chunks.iter().map(|chunk| chunk.address.volume).collect()
}

fn get_healthy_volume(view: &ClusterView, id: VolumeId) -> Option<&Volume> {
    let volume = view.get_volume(id)?;
    volume.is_healthy(view.topology()).then_some(volume)
}
