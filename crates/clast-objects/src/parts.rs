//! Records the parts of a multipart upload in the catalog.
//!
//! A long or copied part has its stripes by then. A short one is usually still in memory, and shares a
//! stripe and a catalog command with the other parts of its group (see `part_groups`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_metadata::{
    Checksum, ChunkRef, MetadataError, Part, Rejection, StripeList, UniqueId, UploadRef,
};
use clast_planner::{Timestamp, VolumeClass};
use clast_protocol::IoClass;
use clast_protocol::record::ChunkKind;
use clast_stripes::pending::PendingChunk;
use clast_stripes::write::{BufferedPart, Content, RetentionGuard, StagedCopy};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::part_groups::{Arrival, plan_groups};
use crate::{MAX_PART_NUMBER, ObjectError, Objects, QuotaSubject, mac};

/// How long a gateway remembers a group's stripe for the completion of its upload.
const RECENT_STRIPE_LIFETIME: Duration = Duration::from_secs(30);

/// A request for a part, from its start until [`Objects::commit_part`].
pub struct IncomingPart {
    arrival: Arrival<WaitingPart>,
    number: u32,
}

impl IncomingPart {
    /// The upload of the part.
    pub fn upload(&self) -> &UploadRef {
        &self.arrival.upload
    }
}

/// A part that the catalog does not have yet.
struct NewPart {
    record: Part,
    /// The chunks that were written for this part alone.
    chunks: Vec<PendingChunk>,
    encoded_index: Option<Bytes>,
}

/// A short part in a batch.
pub(crate) struct WaitingPart {
    part: NewPart,
    buffer: BufferedPart,
    reply: oneshot::Sender<Result<(), ObjectError>>,
}

/// What this gateway knows about the stripes that it has just written for groups.
#[derive(Default)]
pub(crate) struct RecentStripes(Mutex<BTreeMap<UniqueId, Vec<RecentStripe>>>);

pub(crate) struct RecentStripe {
    pub(crate) chunks: Vec<ChunkRef>,
    /// Every holder has stored `chunks` since this time.
    pub(crate) start_time: Instant,
    /// Lets the completion rewrite a staged stripe without reading it.
    pub(crate) staged_data_guard: Option<RetentionGuard>,
}

impl RecentStripes {
    fn insert_stripe(self: &Arc<Self>, upload_id: UniqueId, stripe: RecentStripe) {
        let (table, chunk) = (Arc::downgrade(self), stripe.chunks[0]);
        self.0.lock().entry(upload_id).or_default().push(stripe);
        tokio::spawn(async move {
            tokio::time::sleep(RECENT_STRIPE_LIFETIME).await;
            let table = table.upgrade()?;
            let mut uploads = table.0.lock();
            let stripes = uploads.get_mut(&upload_id)?;
            stripes.retain(|stripe| stripe.chunks[0] != chunk);
            stripes.is_empty().then(|| uploads.remove(&upload_id))
        });
    }

    pub(crate) fn take_stripes(&self, upload_id: UniqueId) -> Vec<RecentStripe> {
        self.0.lock().remove(&upload_id).unwrap_or_default()
    }
}

impl Objects {
    /// Announces part `number` of `upload`, so that its concurrent parts can wait for it.
    pub fn start_part(&self, upload: UploadRef, number: u32) -> Result<IncomingPart, ObjectError> {
        if !(1..=MAX_PART_NUMBER).contains(&number) {
            return Err(ObjectError::InvalidPartNumber {
                part_number: number,
            });
        }
        let arrival = self.part_batches.register_arrival(upload);
        Ok(IncomingPart { arrival, number })
    }

    /// Makes `content` a part of its upload, replacing an earlier part of that number.
    pub async fn commit_part(
        &self,
        IncomingPart { arrival, number }: IncomingPart,
        content: Content,
        etag: String,
        checksum: Option<Checksum>,
    ) -> Result<(), ObjectError> {
        let mut part = NewPart {
            record: Part {
                number,
                id: UniqueId::generate(),
                size: content.size,
                crc64: content.crc64,
                etag,
                checksum,
                shares_chunks: content.pending_chunks.is_empty() && content.buffered_part.is_none(),
                section_hashes: content.section_hashes,
                stripes: content.stripes,
                stripe_offset: content.stripe_offset,
                attachments: content.index.attachments,
                created_at: Timestamp::now(),
                mac: [0; 32],
            },
            chunks: content.pending_chunks,
            encoded_index: content.index.directory,
        };
        part.chunks.extend(content.index.pending_chunks);
        let upload = arrival.upload.clone();
        let Some(buffer) = content.buffered_part else {
            drop(arrival);
            let subject = QuotaSubject::Part(&upload, number);
            let _quota_permit = self.acquire_quota(subject, content.size).await?;
            return (self.record_parts(&upload, vec![part], Vec::new(), content.staged_copy)).await;
        };
        let (reply, response) = oneshot::channel();
        let member = WaitingPart {
            part,
            buffer,
            reply,
        };
        if arrival.join_batch(member) {
            tokio::spawn(self.clone().store_batch(upload));
        }
        let describe_shutdown = |_| ObjectError::Unavailable("the gateway is shutting down".into());
        response.await.map_err(describe_shutdown)?
    }

    async fn store_batch(self, upload: UploadRef) {
        let is_memory_contended = || self.writer.has_memory_waiters();
        let mut members = (self
            .part_batches
            .collect_batch(&upload, is_memory_contended))
        .await;
        members.retain(|member| !member.reply.is_closed());
        members.sort_by_key(|member| member.part.record.number);
        let records = members.iter().map(|member| &member.part.record);
        let groups = plan_groups(
            &Vec::from_iter(records.map(|record| (record.number, record.size))),
            (self.writer.get_max_depth() * self.cluster.profile.chunk_size()) as u64,
            self.writer.get_min_long_part_size(),
        );
        let mut members = Vec::from_iter(members.into_iter().map(Some));
        let stores = groups.into_iter().map(|(indices, class)| {
            let group = indices.iter().filter_map(|&index| members[index].take());
            self.admit_group(&upload, group.collect(), class)
        });
        join_all(stores).await;
    }

    /// Stores `members` together if the quota of their bucket admits all of them, or else one by one.
    async fn admit_group(&self, upload: &UploadRef, members: Vec<WaitingPart>, class: VolumeClass) {
        let size = members.iter().map(|member| member.part.record.size).sum();
        if let Ok(_quota_permit) = self.admit_bytes(&upload.bucket, size).await {
            return self.store_group(upload, members, class).await;
        }
        let stores = members.into_iter().map(|member| async move {
            let Part { number, size, .. } = member.part.record;
            match self
                .acquire_quota(QuotaSubject::Part(upload, number), size)
                .await
            {
                Ok(_quota_permit) => {
                    self.store_group(upload, vec![member], VolumeClass::Staging)
                        .await
                }
                Err(error) => drop(member.reply.send(Err(error))),
            }
        });
        join_all(stores).await;
    }

    /// Stores `members` as one stripe, records them, and answers their requests.
    async fn store_group(&self, upload: &UploadRef, members: Vec<WaitingPart>, class: VolumeClass) {
        let (mut parts, mut buffers, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        let (is_shared, mut offset) = (members.len() > 1, 0);
        for mut member in members {
            member.part.record.stripe_offset = is_shared.then_some(offset);
            offset += member.part.record.size;
            parts.push(member.part);
            buffers.push(member.buffer);
            replies.push(member.reply);
        }
        let store = async {
            let start_time = Instant::now();
            let stored = self.writer.store_parts(buffers, class).await?;
            let recent = RecentStripe {
                chunks: stored.pending.stripe.chunks().to_vec(),
                start_time,
                staged_data_guard: (class == VolumeClass::Staging)
                    .then_some(stored.retention_guard),
            };
            self.recent_stripes.insert_stripe(upload.id, recent);
            // A cancelled request must not replace the part of its client's next one.
            let mut cancellations = replies.iter().map(oneshot::Sender::is_closed);
            parts.retain(|_| cancellations.next() == Some(false));
            if parts.is_empty() {
                return Ok(());
            }
            let stripes = StripeList::from_iter([stored.pending.stripe]);
            for part in &mut parts {
                part.record.stripes = stripes.clone();
            }
            (self.record_parts(upload, parts, stored.pending.chunks, stored.staged_copy)).await
        };
        let result = store.await;
        for reply in replies {
            let _ = reply.send(result.clone());
        }
    }

    /// Records `parts`, all of which have the same stripes. `chunks` belong to them together.
    async fn record_parts(
        &self,
        upload: &UploadRef,
        mut parts: Vec<NewPart>,
        chunks: Vec<PendingChunk>,
        staged_copy: Option<StagedCopy>,
    ) -> Result<(), ObjectError> {
        let mut result = self.submit_parts(upload, &mut parts, chunks).await;
        if result == Err(MetadataError::Rejected(Rejection::StagingVolumeFenced)) {
            let (stripes, chunks) =
                (self.rewrite_staged(&parts[0].record.stripes, staged_copy)).await?;
            for part in &mut parts {
                (part.record.id, part.record.stripes) = (UniqueId::generate(), stripes.clone());
                self.rewrite_index(part).await?;
            }
            result = self.submit_parts(upload, &mut parts, chunks).await;
        }
        match result {
            Err(MetadataError::Rejected(Rejection::InvalidArgument(reason))) => {
                Err(ObjectError::UploadTooLarge(reason))
            }
            result => Ok(result?),
        }
    }

    /// From here on the catalog decides whether `chunks` and those of `parts` are released.
    async fn submit_parts(
        &self,
        upload: &UploadRef,
        parts: &mut [NewPart],
        mut chunks: Vec<PendingChunk>,
    ) -> Result<(), MetadataError> {
        let records = Vec::from_iter(parts.iter_mut().map(|part| {
            chunks.append(&mut part.chunks);
            let mut record = part.record.clone();
            let chunk_hashes = record.stripes.iter_chunks().map(|chunk| chunk.hash);
            if chunk_hashes.eq(record.section_hashes.iter().copied()) {
                record.section_hashes.clear();
            }
            mac::sign_part(&self.cluster.keys.manifest_mac, upload, &mut record);
            record
        }));
        for chunk in chunks {
            chunk.into_retained();
        }
        self.cluster.metadata.put_parts(upload, records).await
    }

    /// Stores the staged `stripes`, which the catalog has refused, in an archive volume.
    async fn rewrite_staged(
        &self,
        stripes: &StripeList,
        staged_copy: Option<StagedCopy>,
    ) -> Result<(StripeList, Vec<PendingChunk>), ObjectError> {
        let (kind, mut chunks) = (ChunkKind::FileData, Vec::new());
        let data = OptionFuture::from(staged_copy.map(StagedCopy::load_data)).await;
        if let Some(data) = data.flatten() {
            let copy = self.writer.store_stripe(kind, data).await?;
            return Ok((StripeList::from_iter([copy.stripe]), copy.chunks));
        }
        let addresses = stripes.iter_chunks().map(|chunk| chunk.address).collect();
        let relocation = self.relocate_list(stripes, stripes, kind, &addresses, &mut chunks);
        Ok((relocation.await?, chunks))
    }

    /// Stores the time index of a refused `part` again, because the catalog has released its chunks.
    async fn rewrite_index(&self, part: &mut NewPart) -> Result<(), ObjectError> {
        if let (Some(attachment), Some(index)) =
            (part.record.attachments.first_mut(), &part.encoded_index)
            && !attachment.chunks.is_empty()
        {
            let store = (self.writer).store_chunks(ChunkKind::Attachment, index, IoClass::Append);
            part.chunks = store.await?;
            attachment.chunks = (part.chunks.iter().map(PendingChunk::get_reference)).collect();
        }
        Ok(())
    }
}
