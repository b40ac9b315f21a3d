//! Requests for one chunk's records, and what their outcomes say about the holders.

use std::{collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use clast_codec::Profile;
use clast_metadata::ChunkRef;
use clast_node::{
    protocol::{IoClass, Read, SlotError},
    record::get_record_length,
};
use clast_planner::{Node, NodeId, SlotFileId, SlotIndex, Topology, Volume, read::SlotStatus};
use clast_rpc::{CallError, Payload, TransportError};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use super::fetch::Fetcher;
use crate::context::{DamageReport, get_peer};

/// Returns the range that the record of `chunk` occupies in each slot file.
pub(crate) fn get_record_range(profile: Profile, chunk: &ChunkRef) -> Range<u64> {
    let length = get_record_length(&profile, chunk.address.length as usize);
    chunk.address.offset..chunk.address.offset + length as u64
}

#[derive(Clone, Copy)]
pub(super) enum RequestError {
    /// The node or the slot file cannot be reached.
    Unavailable,
    /// The node has the slot file but did not supply a committed range of it.
    Damaged,
}

pub(super) type RequestResult = Result<Bytes, RequestError>;

/// Adjacent records whose fetches share one request per holder.
pub(super) struct RecordBatch {
    range: Range<u64>,
    responses: Mutex<HashMap<SlotFileId, Arc<OnceCell<RequestResult>>>>,
}

impl RecordBatch {
    pub fn new(range: Range<u64>) -> Self {
        Self {
            range,
            responses: Mutex::default(),
        }
    }
}

/// The holders of one chunk, according to one view of the cluster.
pub(super) struct RecordSource<'a> {
    pub fetcher: &'a Fetcher,
    pub topology: &'a Topology,
    pub volume: &'a Volume,
    pub chunk: &'a ChunkRef,
    pub deadline: Instant,
}

impl RecordSource<'_> {
    pub fn get_record_range(&self) -> Range<u64> {
        get_record_range(self.fetcher.context.profile, self.chunk)
    }

    fn locate_record(&self, slot: usize) -> (SlotFileId, NodeId) {
        self.volume
            .locate_record(SlotIndex::from_usize(slot), self.chunk.address.offset)
    }

    fn get_slot_file(&self, slot: usize) -> SlotFileId {
        self.locate_record(slot).0
    }

    fn get_holder(&self, slot: usize) -> Option<&Node> {
        self.topology.get_node(self.locate_record(slot).1)
    }

    fn build_request(&self, slot: usize, range: &Range<u64>) -> Read {
        Read {
            slot_file: self.get_slot_file(slot),
            offset: range.start,
            length: range.end - range.start,
            class: IoClass::ClientRead,
        }
    }

    /// Returns the status of `slot` before any request, and starts a breaker trial if one is due.
    ///
    /// A down or quarantined node, a lost slot and a damaged range are only suspect: the view may be
    /// stale, a disk may have returned, and whatever they return is verified.
    pub fn assess_slot(&self, slot: usize) -> SlotStatus {
        let entry = &self.volume.slots[slot];
        let breakers = &self.fetcher.context.circuit_breakers;
        if !entry.is_available(self.topology) || entry.damaged.overlaps(&self.get_record_range()) {
            SlotStatus::Suspect
        } else if breakers.is_suspect(entry.node) {
            if breakers.claim_trial(entry.node) {
                self.spawn_trial(slot);
            }
            SlotStatus::Suspect
        } else {
            SlotStatus::Available
        }
    }

    /// Tests in the background whether the holder of `slot` answers within the hedge delay.
    fn spawn_trial(&self, slot: usize) {
        let Some(holder) = self.get_holder(slot) else {
            return;
        };
        let (node, peer) = (holder.id, get_peer(holder));
        let request = self.build_request(slot, &self.get_record_range());
        let timeout = self.fetcher.hedge_policy.get_delay();
        let context = self.fetcher.context.clone();
        tokio::spawn(async move {
            match context
                .rpc
                .call(&peer, &request, Payload::empty(), timeout)
                .await
            {
                Err(error) if is_node_failure(&error) => {
                    context.circuit_breakers.record_failure(node)
                }
                _ => context.circuit_breakers.record_success(node),
            }
        });
    }

    /// Reads the chunk's record from `slot`, as a part of `batch` if that is given.
    pub async fn read_record(&self, slot: usize, batch: Option<&RecordBatch>) -> RequestResult {
        let range = self.get_record_range();
        if let Some(batch) = batch {
            let response = batch
                .responses
                .lock()
                .entry(self.get_slot_file(slot))
                .or_default()
                .clone();
            let to_position = |offset| (offset - batch.range.start) as usize;
            match response
                .get_or_init(|| self.read_range(slot, &batch.range))
                .await
            {
                Ok(bytes) => {
                    return Ok(bytes.slice(to_position(range.start)..to_position(range.end)));
                }
                Err(RequestError::Unavailable) => return Err(RequestError::Unavailable),
                // The damage may be confined to another record of the batch.
                Err(RequestError::Damaged) => {}
            }
        }
        self.read_range(slot, &range).await
    }

    async fn read_range(&self, slot: usize, range: &Range<u64>) -> RequestResult {
        let context = &self.fetcher.context;
        let holder = self.get_holder(slot).ok_or(RequestError::Unavailable)?;
        let request = self.build_request(slot, range);
        let started_at = Instant::now();
        let timeout = self.deadline - started_at;
        match context
            .rpc
            .call(&get_peer(holder), &request, Payload::empty(), timeout)
            .await
        {
            Ok((_, bytes)) if bytes.len() as u64 == request.length => {
                self.record_response(holder, started_at, request.length);
                Ok(bytes)
            }
            Ok(_)
            | Err(CallError::Remote(SlotError::OutOfRange { .. } | SlotError::Unreadable))
            | Err(CallError::OutcomeUnknown(TransportError::Protocol(_))) => {
                Err(RequestError::Damaged)
            }
            Err(error) => {
                tracing::debug!(node = holder.name, file = ?request.slot_file, %error, "read failed");
                if is_node_failure(&error) {
                    context.circuit_breakers.record_failure(holder.id);
                }
                Err(RequestError::Unavailable)
            }
        }
    }

    fn record_response(&self, holder: &Node, started_at: Instant, byte_count: u64) {
        let Fetcher {
            context,
            metrics,
            hedge_policy,
            ..
        } = self.fetcher;
        let latency = started_at.elapsed();
        if latency <= hedge_policy.get_delay() {
            context.circuit_breakers.record_success(holder.id);
        }
        hedge_policy.record_latency(latency);
        metrics.fetched_bytes.inc_by(byte_count);
        if self.topology.get_site_name(holder.site) != Some(&context.config.bundle.identity().site)
        {
            metrics.cross_site_bytes.inc_by(byte_count);
        }
    }

    /// Queues the chunk's record in `slot` for repair.
    pub fn report_damage(&self, slot: usize, is_read_error: bool) {
        let report = DamageReport {
            is_read_error,
            file: self.get_slot_file(slot),
            range: self.get_record_range(),
        };
        tracing::warn!(file = ?report.file, range = ?report.range, "a read found a damaged record");
        self.fetcher.metrics.corrupt_fragments.inc();
        self.fetcher.context.report_damage(report);
    }
}

/// Returns whether `error` concerns the whole node and not just one slot file.
fn is_node_failure(error: &CallError<SlotError>) -> bool {
    match error {
        CallError::Remote(error) => matches!(error, SlotError::NotReady),
        CallError::OutcomeUnknown(TransportError::Protocol(_)) => false,
        CallError::NotSent(_) | CallError::OutcomeUnknown(_) => true,
    }
}
