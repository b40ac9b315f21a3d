//! Encodes stripes into records and sends them to all holders of one open volume.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{Encoder, TagKey, hash_chunk};
use clast_metadata::ChunkRef;
use clast_planner::{
    ChunkAddress, NodeId, RangeSet, Slot, SlotFileId, Topology, Volume, WriteEpoch,
};
use clast_protocol::record::{ChunkIdentity, ChunkKind, RecordBuilder, get_record_length};
use clast_protocol::{Append, Deallocate, IoClass, OpenSlot, SlotError};
use clast_rpc::{CallError, Method, Payload, Peer, TransportError};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::compute::run_job;
use clast_runtime::peers::AppendResponse;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::holders::{HolderPolicy, MAX_OUTAGE_DURATION, MIN_LAG, StallMonitor};
use super::stripe::StripeData;
use crate::progress::{MAX_TRANSFER_DURATION, run_while_progressing};

/// An append fails when its holder has answered no earlier request of this gateway for this long.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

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
    cause: String,
}

/// The connection to the holders of a volume in one write epoch.
pub(super) struct Appender {
    cluster: Arc<ClusterHandle>,
    policy: HolderPolicy,
    /// The table entry at the time of opening.
    pub(super) volume: Volume,
    peers: Vec<Peer>,
    encoder: Encoder,
    key_id: u32,
    tag_key: Arc<TagKey>,
}

impl Appender {
    /// Makes the current write epoch of `volume` durable on all its holders (I9).
    pub(super) async fn open(
        policy: HolderPolicy,
        topology: &Topology,
        volume: Volume,
        (key_id, tag_key): (u32, Arc<TagKey>),
    ) -> Result<Self, HolderError> {
        let peers = volume.slots.iter().map(|slot| {
            let peer = topology.get_node(slot.node).map(get_peer);
            peer.ok_or_else(|| HolderError {
                nodes: vec![slot.node],
                is_disk_full: false,
                cause: format!("holder {} is not in the node table", slot.node),
            })
        });
        let (write_epoch, length) = (volume.current_write_epoch(), volume.committed_length);
        let cluster = Arc::clone(&policy.cluster);
        let appender = Self {
            peers: peers.collect::<Result<_, _>>()?,
            encoder: Encoder::new(volume.get_layout(cluster.profile), &volume.matrix),
            cluster,
            policy,
            volume,
            key_id,
            tag_key,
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
        // Volumes are never deleted, so one that has just been created is worth a longer wait.
        let min_lag = match write_epoch {
            WriteEpoch(1) => MAX_OUTAGE_DURATION,
            _ => MIN_LAG,
        };
        (appender.call_holders(build_request, payloads, min_lag, |_, ()| {})).await?;
        Ok(appender)
    }

    /// Returns once the chunks of `batch` are durable on all holders.
    pub(super) async fn append_batch(
        self: Arc<Self>,
        batch: Batch,
    ) -> Result<Vec<ChunkRef>, HolderError> {
        let length = batch.get_slot_length() as u64;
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
        let (start_time, mut reports) = (Instant::now(), Vec::new());
        let add_report = |slot, report| reports.push((slot, report, start_time.elapsed()));
        let result = (self.call_holders(build_request, payloads, MIN_LAG, add_report)).await;
        let view = self.cluster.get_view();
        let responses = reports.into_iter().filter_map(|(slot, report, latency)| {
            let slot: &Slot = &self.volume.slots[slot];
            Some(AppendResponse {
                node: view.topology().get_node(slot.node)?,
                file: slot.generation,
                report,
                latency,
            })
        });
        (self.policy.peer_health).record_append(&Vec::from_iter(responses), length, start_time);
        result.map(|()| references)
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
            chunk_hash: hash_chunk(length, &symbol_hashes),
        };
        let tag_context = identity.get_tag_context();
        let tags = self.tag_key.tag_fragments(&tag_context, matrix, &symbols);
        let fragments = self.encoder.encode(&symbols);
        let builder = RecordBuilder::new(&profile, &identity, &symbol_hashes);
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

    /// Calls all holders concurrently, and fails as soon as one of them fails, or stalls by at least
    /// `min_lag`. The next volumes avoid that holder.
    async fn call_holders<M: Method<Error = SlotError>>(
        &self,
        build_request: impl Fn(SlotFileId) -> M,
        payloads: Vec<Payload>,
        min_lag: Duration,
        mut handle_response: impl FnMut(usize, M::Response),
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
        let (holders, start_time) = (Vec::from_iter(self.volume.iter_nodes()), Instant::now());
        let monitor = StallMonitor::new(&self.policy, &holders);
        let collect_responses = async {
            while let Some((slot, result)) = calls.next().await {
                let (response, _) = result.map_err(|error| {
                    self.policy.record_failure(holders[slot]);
                    HolderError {
                        is_disk_full: error == CallError::Remote(SlotError::DiskFull),
                        ..self.describe_failure(vec![holders[slot]], error)
                    }
                })?;
                handle_response(slot, response);
                monitor.record_response(holders[slot]);
            }
            Ok(())
        };
        tokio::select! {
            biased;
            result = collect_responses => result,
            nodes = monitor.wait_for_stall(min_lag) => {
                let cause = format!("no response in {:.1?}", start_time.elapsed());
                Err(self.describe_failure(nodes, cause))
            }
        }
    }

    fn describe_failure(&self, nodes: Vec<NodeId>, cause: impl std::fmt::Display) -> HolderError {
        let holders = self.volume.iter_nodes().zip(&self.peers);
        let peers = holders.filter(|(node, _)| nodes.contains(node));
        let names = Vec::from_iter(peers.map(|(_, peer)| peer.to_string()));
        HolderError {
            nodes,
            is_disk_full: false,
            cause: format!("{}: {cause}", names.join(", ")),
        }
    }
}
