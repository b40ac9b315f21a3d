//! Encodes stripes into records and sends them to all holders of one open volume.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{Encoder, TagKey, hash_chunk};
use clast_metadata::ChunkRef;
use clast_planner::{ChunkAddress, NodeId, RangeSet, SlotFileId, Topology, Volume};
use clast_protocol::record::{ChunkIdentity, ChunkKind, RecordBuilder, get_record_length};
use clast_protocol::{Append, Deallocate, IoClass, OpenSlot, SlotError};
use clast_rpc::{CallError, Method, Payload, Peer, TransportError};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::compute::run_job;
use clast_runtime::peers::PeerHealth;
use futures::future::{Fuse, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::stripe::StripeData;
use crate::progress::{MAX_TRANSFER_DURATION, run_while_progressing};

/// An append fails when its holder has answered no earlier request of this gateway for this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// A holder has stalled when it takes this much longer than twice the time that most holders took.
/// A relative limit detects a stuck disk quickly, but tolerates a cluster that is slow as a whole.
const STALL_MARGIN: Duration = Duration::from_secs(3);

/// The same margin for a holder that answers no probe either.
const SILENCE_MARGIN: Duration = Duration::from_millis(300);

/// A stripe with the position of its first record in the volume's record space.
#[derive(Clone)]
pub(super) struct PositionedStripe {
    pub(super) kind: ChunkKind,
    pub(super) offset: u64,
    pub(super) data: StripeData,
}

/// Consecutive encoded chunks. Each holder receives whole stripes in one append.
pub(super) struct Batch {
    /// Never empty. The reservations of the data must last as long as the records.
    chunks: Vec<(ChunkRef, StripeData)>,
    /// The parts of the records, by slot.
    records: Vec<Vec<Bytes>>,
}

impl Batch {
    /// Adds `next`, whose first chunk follows the last of this batch.
    pub(super) fn merge_batch(&mut self, next: Self) {
        self.chunks.extend(next.chunks);
        for (records, next_records) in self.records.iter_mut().zip(next.records) {
            records.extend(next_records);
        }
    }

    /// Returns the bytes that each holder receives.
    pub(super) fn get_slot_length(&self) -> usize {
        self.records[0].iter().map(Bytes::len).sum()
    }
}

/// Some holders failed or stalled, so the volume cannot continue.
#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub(super) struct HolderError {
    pub(super) nodes: Vec<NodeId>,
    pub(super) is_disk_full: bool,
    /// Whether the nodes only lag behind the others.
    pub(super) is_slow: bool,
    cause: String,
}

/// The connection to the holders of a volume in one write epoch.
pub(super) struct Appender {
    cluster: Arc<ClusterHandle>,
    peer_health: PeerHealth,
    /// The table entry at the time of opening.
    pub(super) volume: Volume,
    peers: Vec<Peer>,
    encoder: Encoder,
    key_id: u32,
    tag_key: Arc<TagKey>,
    /// Appends wait for these while they answer, because the next volume would have them too.
    required_nodes: HashSet<NodeId>,
}

impl Appender {
    /// Makes the current write epoch of `volume` durable on all its holders (I9).
    pub(super) async fn open(
        cluster: Arc<ClusterHandle>,
        peer_health: PeerHealth,
        topology: &Topology,
        volume: Volume,
        (key_id, tag_key): (u32, Arc<TagKey>),
        required_nodes: HashSet<NodeId>,
    ) -> Result<Self, HolderError> {
        let peers = volume.slots.iter().map(|slot| {
            let peer = topology.get_node(slot.node).map(get_peer);
            peer.ok_or_else(|| HolderError {
                nodes: vec![slot.node],
                is_disk_full: false,
                is_slow: false,
                cause: format!("holder {} is not in the node table", slot.node),
            })
        });
        let (write_epoch, length) = (volume.current_write_epoch(), volume.committed_length);
        let mut appender = Self {
            peers: peers.collect::<Result<_, _>>()?,
            encoder: Encoder::new(volume.get_layout(cluster.profile), &volume.matrix),
            cluster,
            peer_health,
            volume,
            key_id,
            tag_key,
            required_nodes: HashSet::new(),
        };
        let volume = &appender.volume;
        let build_request = |slot_file: SlotFileId| OpenSlot {
            slot_file,
            write_epoch,
            length,
            optional_tail_length: volume
                .get_optional_tail_length(&volume.slots[slot_file.slot.as_usize()]),
            layout: volume.layout,
            history: appender.cluster.get_history(),
        };
        let payloads = vec![Payload::empty(); appender.peers.len()];
        appender.call_holders(build_request, payloads).await?;
        appender.required_nodes = required_nodes;
        Ok(appender)
    }

    /// Returns once the chunks of `batch` are durable on all holders.
    pub(super) async fn append_batch(
        self: Arc<Self>,
        batch: Batch,
    ) -> Result<Vec<ChunkRef>, HolderError> {
        let Batch { chunks, records } = batch;
        let references = Vec::from_iter(chunks.iter().map(|&(reference, _)| reference));
        let class = (chunks.iter()).fold(IoClass::Background, |class, (_, data)| {
            class.min(data.io_class)
        });
        let build_request = |slot_file| Append {
            slot_file,
            write_epoch: self.volume.current_write_epoch(),
            offset: references[0].address.offset,
            class,
        };
        let payloads = records.into_iter().map(Payload::from).collect();
        self.call_holders(build_request, payloads).await?;
        Ok(references)
    }

    /// Asks each holder once to free `range`, which this write epoch must never commit. A holder
    /// that knows a later write epoch refuses (I9).
    pub(super) async fn deallocate_range(&self, range: Range<u64>) {
        let ranges = RangeSet::from(vec![(range.start, range.end)]);
        let calls = self.volume.iter_slots().map(|(slot, _)| {
            let request = Deallocate {
                slot_file: self.volume.get_slot_file(slot),
                write_epoch: self.volume.current_write_epoch(),
                ranges: ranges.clone(),
                history: self.cluster.get_history(),
            };
            let (rpc, peer) = (&self.cluster.rpc, &self.peers[slot.as_usize()]);
            async move {
                rpc.call(peer, &request, Payload::empty(), CALL_TIMEOUT)
                    .await
            }
        });
        join_all(calls).await;
    }

    /// Encodes the chunks of `stripe` in parallel.
    pub(super) async fn encode_stripe(self: Arc<Self>, stripe: PositionedStripe) -> Batch {
        let jobs = (0..stripe.data.geometry().depth()).map(|index| {
            let (appender, stripe) = (Arc::clone(&self), stripe.clone());
            run_job(move || appender.encode_chunk(stripe, index))
        });
        let mut chunks = join_all(jobs).await.into_iter();
        let mut batch = chunks.next().expect("a stripe has a chunk");
        chunks.for_each(|chunk| batch.merge_batch(chunk));
        batch
    }

    /// Computes each slot's record of the chunk at `index` of `stripe`. CPU-bound.
    fn encode_chunk(&self, stripe: PositionedStripe, index: usize) -> Batch {
        let (profile, matrix) = (self.cluster.profile, &self.volume.matrix);
        let length = stripe.data.layout.chunk_length();
        let (symbols, symbol_hashes) = stripe.data.build_symbols(index);
        let identity = ChunkIdentity {
            kind: stripe.kind,
            key_id: self.key_id,
            address: ChunkAddress {
                volume: self.volume.id,
                write_epoch: self.volume.current_write_epoch(),
                offset: stripe.offset + (index * get_record_length(&profile, length)) as u64,
                length: length as u32,
            },
            chunk_hash: hash_chunk(length, symbol_hashes),
        };
        let tag_context = identity.get_tag_context();
        let tags = self.tag_key.tag_fragments(&tag_context, matrix, &symbols);
        let fragments = self.encoder.encode(&symbols);
        let builder = RecordBuilder::new(&profile, &identity, symbol_hashes);
        let build_record = |(slot, fragment)| {
            Vec::from(builder.build_record(matrix.row(slot), &tags[slot], fragment))
        };
        let reference = ChunkRef {
            address: identity.address,
            hash: identity.chunk_hash,
        };
        Batch {
            records: fragments
                .into_iter()
                .enumerate()
                .map(build_record)
                .collect(),
            chunks: vec![(reference, stripe.data.clone())],
        }
    }

    /// Calls all holders concurrently, and fails as soon as one of them fails or stalls.
    async fn call_holders<M: Method<Error = SlotError>>(
        &self,
        build_request: impl Fn(SlotFileId) -> M,
        payloads: Vec<Payload>,
    ) -> Result<(), HolderError> {
        let mut calls = FuturesUnordered::new();
        for ((slot, _), payload) in self.volume.iter_slots().zip(payloads) {
            let request = build_request(self.volume.get_slot_file(slot));
            let (rpc, peer) = (&self.cluster.rpc, &self.peers[slot.as_usize()]);
            calls.push(async move {
                let connection = rpc.monitor_connection(peer, M::LANE);
                // Requests arrive in order, so once a later one is answered, this one is not queued.
                let final_time = OnceLock::new();
                let get_progress_time = || match connection.has_answered_later_call() {
                    true => *final_time.get_or_init(|| connection.get_receive_time()),
                    false => connection.get_receive_time(),
                };
                let result = run_while_progressing(
                    Instant::now() + CALL_TIMEOUT,
                    CALL_TIMEOUT,
                    get_progress_time,
                    rpc.call(peer, &request, payload, MAX_TRANSFER_DURATION),
                );
                let timeout_error = CallError::OutcomeUnknown(TransportError::Timeout);
                (slot.as_usize(), result.await.unwrap_or(Err(timeout_error)))
            });
        }
        let started_at = Instant::now();
        let pending_slots = Mutex::new(BTreeSet::from_iter(0..calls.len()));
        let mut stall = pin!(Fuse::terminated());
        loop {
            let response = tokio::select! {
                biased;
                response = calls.next() => response,
                slots = &mut stall => {
                    let slots: BTreeSet<usize> = slots;
                    let cause = format!("no response in {:.1?}", started_at.elapsed());
                    let is_silent = |&slot: &usize| self.peer_health.is_suspect(self.volume.slots[slot].node);
                    let is_slow = !slots.iter().any(is_silent);
                    return Err(HolderError { is_slow, ..self.describe_failure(slots, cause) });
                }
            };
            match response {
                None => return Ok(()),
                Some((slot, Ok(_))) => pending_slots.lock().remove(&slot),
                Some((slot, Err(error))) => {
                    return Err(HolderError {
                        is_disk_full: error == CallError::Remote(SlotError::DiskFull),
                        ..self.describe_failure([slot], error)
                    });
                }
            };
            if pending_slots.lock().len() == self.cluster.profile.tolerance() {
                stall.set(
                    self.wait_for_stall(&pending_slots, started_at.elapsed())
                        .fuse(),
                );
            }
        }
    }

    /// Returns those of `pending_slots` that have stalled, given that most holders took `duration`.
    async fn wait_for_stall(
        &self,
        pending_slots: &Mutex<BTreeSet<usize>>,
        duration: Duration,
    ) -> BTreeSet<usize> {
        sleep(duration + SILENCE_MARGIN).await;
        let (view, health) = (self.cluster.get_view(), &self.peer_health);
        let mut outages = FuturesUnordered::new();
        for &slot in &*pending_slots.lock() {
            if let Some(node) = view.topology().get_node(self.volume.slots[slot].node) {
                outages.push(health.wait_until_suspect(node));
            }
        }
        let find_silent_slots = async {
            while outages.next().await.is_some() {
                let mut slots = pending_slots.lock().clone();
                slots.retain(|&slot| health.is_suspect(self.volume.slots[slot].node));
                if !slots.is_empty() {
                    return slots;
                }
            }
            std::future::pending().await
        };
        let mut find_silent_slots = pin!(find_silent_slots);
        if let Ok(slots) = timeout(STALL_MARGIN - SILENCE_MARGIN, &mut find_silent_slots).await {
            return slots;
        }
        let mut slots = pending_slots.lock().clone();
        slots.retain(|&slot| !self.required_nodes.contains(&self.volume.slots[slot].node));
        match slots.is_empty() {
            true => find_silent_slots.await,
            false => slots,
        }
    }

    fn describe_failure(
        &self,
        slots: impl IntoIterator<Item = usize>,
        cause: impl std::fmt::Display,
    ) -> HolderError {
        let (nodes, names): (_, Vec<_>) = (slots.into_iter())
            .map(|slot| (self.volume.slots[slot].node, self.peers[slot].to_string()))
            .unzip();
        HolderError {
            nodes,
            is_disk_full: false,
            is_slow: false,
            cause: format!("{}: {cause}", names.join(", ")),
        }
    }
}
