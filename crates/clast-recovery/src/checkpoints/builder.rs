//! Stores checkpoints of the records that none covers yet, in a serving gateway.
//!
//! A pass keeps no state: it derives its work from the list in `cluster`. Two gateways that cover the
//! same records only waste space.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_metadata::{ChunkRef, ClusterView, MetadataError};
use clast_objects::{ManifestAssembler, ObjectError};
use clast_planner::{ChunkAddress, RangeSet, Volume, VolumeId, WriteEpoch};
use clast_protocol::IoClass;
use clast_protocol::record::{ChunkIdentity, ChunkKind};
use clast_rpc::FormatVersion;
use clast_rpc::encoding::encode;
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditSubject, audit_batch, get_batch_length};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_runtime::compute::run_job;
use clast_runtime::worker::Worker;
use clast_stripes::pending::PendingChunk;
use clast_stripes::read::Reader;
use clast_stripes::write::Writer;
use clast_waveform::read_directory;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::{Checkpoint, CheckpointedCopy, RecordRanges, encode_section};
use crate::reconcile::find_known_holes;
use crate::runs::get_record_range;

/// The first pass, and the one after a failure, wait for the interval divided by this number.
const RETRY_DIVISOR: u32 = 12;
/// With one audit at a time, this bounds the load of a pass.
const MAX_CONCURRENT_READ_COUNT: usize = 4;
/// Bounds the memory of a pass and of a recovery. A checkpoint ends with the record that reaches it.
const MAX_CONTENT_LENGTH: usize = 32 << 20;
/// Bounds the length of a descriptor.
const MAX_RANGE_COUNT: usize = 4096;

/// Stores the checkpoints of the volumes that are assigned to this gateway.
pub struct CheckpointBuilder {
    /// The gateway's identity and clients.
    pub cluster: Arc<ClusterHandle>,
    /// Reads the manifest copies and the time indices.
    pub reader: Reader,
    /// Stores the content of the checkpoints.
    pub writer: Arc<Writer>,
}

/// A checkpoint that is not stored yet.
#[derive(Default)]
struct Draft {
    records: BTreeMap<(VolumeId, WriteEpoch), RangeSet>,
    range_count: usize,
    /// The encoded copies, by section index.
    sections: BTreeMap<u32, Vec<Bytes>>,
    content_length: usize,
}

impl CheckpointBuilder {
    /// Returns the worker that runs a pass every `interval`.
    pub fn into_worker(self, interval: Duration) -> Worker {
        let passes = async move {
            let retry_delay = interval / RETRY_DIVISOR;
            loop {
                sleep(retry_delay).await;
                if self.cluster.rpc.get_active_format() < FormatVersion::CHECKPOINTS {
                    continue;
                }
                match self.run_pass().await {
                    Ok(()) => sleep(interval - retry_delay).await,
                    Err(error) => tracing::warn!(%error, "storing a checkpoint will be retried"),
                }
            }
        };
        Worker::new(passes).require_history_check()
    }

    async fn run_pass(&self) -> Result<(), ObjectError> {
        let (view, mut covered) = self.load_covered_ranges().await?;
        // A pass can take days, during which it must not keep a view in memory.
        let ids = Vec::from_iter(view.archive_volumes().map(|volume| volume.id));
        drop(view);
        let mut draft = Draft::default();
        for id in ids {
            tokio::task::coop::consume_budget().await;
            let view = self.cluster.get_view();
            if let Some(volume) = view.get_volume(id)
                && !volume.is_unreconciled()
                && is_assigned(&self.cluster, &view, id.0)
            {
                let covered = covered.remove(&id).unwrap_or_default();
                self.scan_volume(&view, volume, covered, &mut draft).await?;
            }
        }
        // A checkpoint of only the previous one's chunks would make an idle archive grow.
        if draft.content_length > 0 {
            self.store_checkpoint(draft).await?;
        }
        Ok(())
    }

    /// Returns a view, and the ranges that intact checkpoints cover in it. Deletes the other checkpoints.
    async fn load_covered_ranges(
        &self,
    ) -> Result<(Arc<ClusterView>, BTreeMap<VolumeId, RangeSet>), MetadataError> {
        let (cluster, metadata) = (&self.cluster, &self.cluster.metadata);
        let entries = metadata.list_checkpoints().await?;
        // This view has the chunks of every listed checkpoint.
        let view = cluster.refresh_view().await?;
        let mut covered = BTreeMap::<_, RangeSet>::new();
        for entry in entries {
            tokio::task::coop::consume_budget().await;
            match Checkpoint::verify_entry(&cluster.keys.manifest_mac, &entry) {
                Some(checkpoint) if checkpoint.is_intact(cluster.profile, &view) => {
                    for records in checkpoint.records {
                        if let Some(volume) = view.get_volume(records.volume) {
                            let ranges = records.find_committed_ranges(volume);
                            covered.entry(volume.id).or_default().extend(ranges.iter());
                        }
                    }
                }
                checkpoint => {
                    // Nothing else refers to these chunks, and a recovery can do without them (I10).
                    if let Some(Checkpoint { chunks, .. }) = checkpoint {
                        let addresses = chunks.iter().map(|chunk| chunk.address).collect();
                        metadata.queue_unreferenced_chunks(0, addresses).await?;
                    }
                    metadata.delete_checkpoint(entry.mac).await?;
                    tracing::warn!(mac = %entry.mac, "deleted an unusable checkpoint");
                }
            }
        }
        Ok((view, covered))
    }

    /// Adds the records of `volume` outside `skipped` to `draft`. Audits one slot, and further slots
    /// for the ranges that any could not prove.
    async fn scan_volume(
        &self,
        view: &ClusterView,
        volume: &Volume,
        mut skipped: RangeSet,
        draft: &mut Draft,
    ) -> Result<(), ObjectError> {
        let (cluster, profile) = (&self.cluster, self.cluster.profile);
        skipped.extend(volume.released.iter());
        skipped.extend(find_known_holes(profile, volume).iter());
        let mut slots = Vec::from_iter(volume.iter_slots());
        slots.rotate_left(volume.id.0 as usize % volume.slots.len());
        for (index, slot) in slots {
            let node = view.topology().get_node(slot.node);
            let Some(node) = node.filter(|_| slot.is_available(view.topology())) else {
                continue;
            };
            let subject = AuditSubject {
                class: IoClass::Background,
                ..AuditSubject::for_slot(volume, index, node)
            };
            let length = get_batch_length(profile);
            'slot: for mut range in skipped.find_gaps(0..volume.committed_length) {
                while !range.is_empty() {
                    let audit =
                        audit_batch(cluster, &subject, range.clone(), length, AUDIT_TIMEOUT);
                    let Ok((report, _)) = audit.await else {
                        break 'slot;
                    };
                    range.start = report.end;
                    let records = report.records.iter();
                    skipped.extend(records.map(|record| get_record_range(profile, record.address)));
                    self.add_records(report.records, draft).await?;
                }
            }
        }
        Ok(())
    }

    /// Adds the proven `records` to `draft`, and stores that whenever it is full.
    async fn add_records(
        &self,
        records: Vec<ChunkIdentity>,
        draft: &mut Draft,
    ) -> Result<(), ObjectError> {
        let mut results = stream::iter(records)
            .map(|record| async move { (record.address, self.read_copies(record).await) })
            .buffered(MAX_CONCURRENT_READ_COUNT);
        while let Some((address, copies)) = results.next().await {
            if let Some(copies) = copies {
                self.add_record(address, copies, draft);
            }
            if draft.content_length >= MAX_CONTENT_LENGTH || draft.range_count >= MAX_RANGE_COUNT {
                self.store_checkpoint(mem::take(draft)).await?;
            }
        }
        Ok(())
    }

    /// Returns every copy in `record`, or `None` if a recovery must read the record itself: a copy
    /// or its time index is unreadable, or has further segments in other records.
    async fn read_copies(&self, record: ChunkIdentity) -> Option<Vec<CheckpointedCopy>> {
        let mut copies = Vec::new();
        if record.kind != ChunkKind::ManifestCopy {
            return Some(copies);
        }
        let (address, hash) = (record.address, record.chunk_hash);
        let chunk = ChunkRef { address, hash };
        let content = self.reader.read_chunk(&chunk).await.ok()?;
        let mut assembler = ManifestAssembler::new(self.cluster.keys.manifest_mac);
        for copy in run_job(move || assembler.add_chunk(&content)).await {
            let copy = copy.ok()?;
            let directory = read_directory(&self.reader, &copy.manifest).await.ok()?;
            let directory = directory.filter(|directory| {
                let mut attachments = copy.manifest.attachments.iter();
                !attachments.any(|attachment| attachment.inline.starts_with(directory))
            });
            copies.push(CheckpointedCopy {
                chunk,
                is_shared: copy.is_shared,
                manifest: copy.manifest,
                exclusion: copy.exclusion,
                directory,
            });
        }
        (!copies.is_empty()).then_some(copies)
    }

    fn add_record(&self, address: ChunkAddress, copies: Vec<CheckpointedCopy>, draft: &mut Draft) {
        let (metadata, range) = (
            &self.cluster.metadata,
            get_record_range(self.cluster.profile, address),
        );
        let ranges = (draft.records)
            .entry((address.volume, address.write_epoch))
            .or_default();
        let is_adjacent = (range.start.checked_sub(1)).is_some_and(|end| ranges.contains(end));
        draft.range_count += usize::from(!is_adjacent);
        ranges.insert(range);
        for copy in copies {
            let index = match copy.manifest.revision {
                0 => metadata.compute_shard(&copy.manifest.bucket, &copy.manifest.key),
                _ => metadata.raft().get_catalog_shard_count(),
            };
            let encoded = Bytes::from(encode(&copy));
            draft.content_length += encoded.len();
            draft.sections.entry(index).or_default().push(encoded);
        }
    }

    async fn store_checkpoint(&self, draft: Draft) -> Result<(), ObjectError> {
        let (metadata, sections) = (&self.cluster.metadata, draft.sections);
        let shard_count = metadata.raft().get_catalog_shard_count();
        let copy_count: usize = sections.values().map(Vec::len).sum();
        let (content, section_ends) = run_job(move || {
            let mut content = Vec::new();
            let section_ends = Vec::from_iter((0..=shard_count).map(|index| {
                content.extend(encode_section(
                    sections.get(&index).map_or(&[], Vec::as_slice),
                ));
                content.len() as u64
            }));
            (content, section_ends)
        })
        .await;
        let chunks = (self.writer)
            .store_chunks(ChunkKind::Attachment, &content, IoClass::Background)
            .await?;
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("fail_checkpoint") {
            return Err(ObjectError::Unavailable(
                "fail_checkpoint is set".to_owned(),
            ));
        }
        let records = draft.records.into_iter();
        let checkpoint = Checkpoint {
            records: Vec::from_iter(records.map(|((volume, write_epoch), ranges)| RecordRanges {
                volume,
                write_epoch,
                ranges,
            })),
            section_ends,
            chunks: chunks
                .into_iter()
                .map(PendingChunk::into_retained)
                .collect(),
        };
        let entry = checkpoint.sign_entry(&self.cluster.keys.manifest_mac);
        metadata.record_checkpoint(entry).await?;
        let byte_count = content.len();
        tracing::info!(copy_count, byte_count, "stored a checkpoint");
        Ok(())
    }
}
