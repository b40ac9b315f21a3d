//! Asks one holder what it has. Its answer is *present*, *absent* or *unknown* (I11).
//!
//! Records are absent only on evidence: the holder says so, its port refuses connections, or the
//! view lists it as down. Silence and overload are no evidence, so the request is repeated until one of
//! those appears or [`ANSWER_TIMEOUT`] expires.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use clast_codec::{AuditSeed, Profile};
use clast_common::byte_limit::ByteLimit;
use clast_common::retry::Backoff;
use clast_metadata::{ChunkRef, ClusterView};
use clast_planner::{Node, NodeId, SlotIndex, Volume};
use clast_protocol::{Audit, AuditReport, IoClass, NodeReport, RecordSpan, SlotError};
use clast_rpc::{CallError, Payload, TransportError};
use clast_runtime::cluster::{ClusterHandle, get_peer, wait_for_view};
use clast_runtime::damage::{DamageReport, DamageReporter};
use clast_runtime::peers::PeerHealth;
use clast_stripes::read::get_record_range;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::ObjectError;

/// Twice the time that the failure detector needs for a hung node, and below the 30 s after which
/// some clients give up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(25);
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The bytes that all checks of a gateway may have requested from one holder.
const MAX_PENDING_BYTES: usize = 16 << 20;
/// What a shorter request counts as.
const MIN_REQUEST_COST: u64 = 512 << 10;

/// Keeps checks waiting in the gateway, where they have no timeout, instead of in a disk's queue.
#[derive(Default)]
pub(crate) struct CheckLimits(Mutex<HashMap<NodeId, ByteLimit>>);

impl CheckLimits {
    fn get_limit(&self, node: NodeId) -> ByteLimit {
        let create_limit = || ByteLimit::new(MAX_PENDING_BYTES);
        ByteLimit::clone(self.0.lock().entry(node).or_insert_with(create_limit))
    }
}

/// A holder that is listed as up neither confirmed nor denied that it has its records.
#[derive(Debug, thiserror::Error)]
#[error("the redundancy of the stored chunks is unknown, because {node} did not answer: {cause}")]
pub(crate) struct UnknownRedundancy {
    node: String,
    cause: CallError<SlotError>,
    /// Whether the holder sent no response at all, not even one that reports an overload.
    pub is_silent: bool,
}

impl From<UnknownRedundancy> for ObjectError {
    fn from(error: UnknownRedundancy) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Returns whether `error` shows that the holder cannot supply the requested records.
fn proves_absence(error: &CallError<SlotError>) -> bool {
    match error {
        CallError::Remote(error) => {
            !matches!(error, SlotError::Overloaded { .. } | SlotError::Timeout)
        }
        CallError::NotSent(error) | CallError::OutcomeUnknown(error) => {
            matches!(
                error,
                TransportError::ConnectionRefused(_) | TransportError::Protocol(_)
            )
        }
    }
}

/// Repeats `send_request`, which takes a timeout, until `node` answers. Returns `None` if an error
/// proves absence, or as soon as a view satisfies `is_down`.
async fn query_holder<T, F: Future<Output = Result<T, CallError<SlotError>>>>(
    cluster: &ClusterHandle,
    node: &Node,
    is_down: impl Fn(&ClusterView) -> bool,
    send_request: impl Fn(Duration) -> F,
) -> Result<Option<T>, UnknownRedundancy> {
    let attempts = async {
        let deadline = Instant::now() + ANSWER_TIMEOUT;
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut is_silent = true;
        loop {
            let retry_delay = backoff.draw_delay();
            let result = send_request(deadline - Instant::now()).await;
            is_silent &= !matches!(result, Err(CallError::Remote(_)));
            match result {
                Ok(response) => return Ok(Some(response)),
                Err(cause) if proves_absence(&cause) => {
                    tracing::debug!(node = node.name, %cause, "a holder lacks its records");
                    return Ok(None);
                }
                Err(cause) if Instant::now() + retry_delay >= deadline => {
                    let node = node.name.clone();
                    return Err(UnknownRedundancy {
                        node,
                        cause,
                        is_silent,
                    });
                }
                Err(_) => sleep(retry_delay).await,
            }
        }
    };
    tokio::select! {
        biased;
        () = wait_for_view(cluster, |view| is_down(view).then_some(())) => Ok(None),
        result = attempts => result,
    }
}

/// Returns the report of `node`, or `None` if it serves no slot.
pub(crate) async fn probe_holder(
    cluster: &ClusterHandle,
    peer_health: &PeerHealth,
    node: &Node,
) -> Result<Option<NodeReport>, UnknownRedundancy> {
    let is_down = |view: &ClusterView| !view.topology().is_readable(node.id);
    let send_probe = |timeout| peer_health.request_report(node, timeout);
    let report = query_holder(cluster, node, is_down, send_probe).await?;
    Ok(report.filter(|report| report.ready))
}

/// Returns those of the ascending chunks in `run` that `slot` has, and reports the others for repair.
///
/// The holder reads the records and verifies their checksums. As with an append, the gateway accepts
/// its answer: a proof would be larger than a short run, and the scrub detects a lie.
pub(crate) async fn find_valid_records(
    cluster: &ClusterHandle,
    damage_reporter: &DamageReporter,
    limits: &CheckLimits,
    volume: &Volume,
    slot: SlotIndex,
    run: &[ChunkRef],
) -> Result<HashSet<ChunkRef>, UnknownRedundancy> {
    let (mut remaining, mut valid_chunks) = (run, HashSet::new());
    // A report ends early on a busy disk, and where the tag key changes.
    while !remaining.is_empty() {
        let range = get_run_range(cluster.profile, remaining);
        let report = audit_range(cluster, limits, volume, slot, range.clone()).await?;
        let Some(report) = report.filter(|report| report.end <= range.end) else {
            return Ok(HashSet::new());
        };
        match remaining
            .partition_point(|chunk| get_record_range(cluster.profile, chunk).end <= report.end)
        {
            0 => return Ok(HashSet::new()),
            covered_count => remaining = &remaining[covered_count..],
        }
        valid_chunks.extend(report.records.iter().map(|record| ChunkRef {
            address: record.address,
            hash: record.chunk_hash,
        }));
    }
    for chunk in run.iter().filter(|chunk| !valid_chunks.contains(chunk)) {
        damage_reporter.report_damage(DamageReport {
            file: volume.get_slot_file(slot),
            range: get_record_range(cluster.profile, chunk),
            is_read_error: true,
        });
    }
    Ok(valid_chunks)
}

fn get_run_range(profile: Profile, run: &[ChunkRef]) -> Range<u64> {
    run[0].address.offset..get_record_range(profile, &run[run.len() - 1]).end
}

async fn audit_range(
    cluster: &ClusterHandle,
    limits: &CheckLimits,
    volume: &Volume,
    slot: SlotIndex,
    range: Range<u64>,
) -> Result<Option<AuditReport>, UnknownRedundancy> {
    let (view, entry) = (cluster.get_view(), &volume.slots[slot.as_usize()]);
    let Some(node) = view.topology().get_node(entry.node) else {
        return Ok(None);
    };
    let cost = (range.end - range.start).max(MIN_REQUEST_COST);
    let request = Audit {
        slot_file: volume.get_slot_file(slot),
        row: volume.matrix.row(slot.as_usize()).to_vec(),
        span: RecordSpan {
            length_limit: range.end - range.start,
            range,
            write_epochs: volume.write_epochs.clone(),
        },
        seed: AuditSeed::generate(),
        omits_proof: true,
        class: IoClass::Background,
    };
    let peer = get_peer(node);
    let is_down = |view: &ClusterView| !entry.is_available(view.topology());
    let limit = limits.get_limit(node.id);
    let _reservation = tokio::select! {
        biased;
        reservation = limit.reserve_bytes(cost as usize) => reservation,
        () = wait_for_view(cluster, |view| is_down(view).then_some(())) => return Ok(None),
    };
    let send_audit = |timeout| cluster.rpc.call(&peer, &request, Payload::empty(), timeout);
    let response = query_holder(cluster, node, is_down, send_audit).await?;
    Ok(response.map(|(report, _)| report))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_and_silence_prove_no_absence() {
        let queue_delay = Duration::from_secs(5);
        for (error, expected) in [
            (
                CallError::Remote(SlotError::Overloaded { queue_delay }),
                false,
            ),
            (CallError::NotSent(TransportError::Timeout), false),
            (CallError::OutcomeUnknown(TransportError::Timeout), false),
            (CallError::Remote(SlotError::NotFound), true),
            (CallError::Remote(SlotError::DiskStalled), true),
        ] {
            assert_eq!(proves_absence(&error), expected, "{error}");
        }
    }
}
