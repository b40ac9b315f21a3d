//! Requests to combiners, and the nodes that recoded reads avoid after a failure.
//!
//! A failed request does not show whether the combiner or a source is at fault. So it only selects how
//! runs are fetched, and has no effect on direct reads or on repair.

use std::time::{Duration, SystemTime};

use clast_planner::{NodeId, SiteId};
use clast_protocol::{Combine, CombineSource, IoReport, ReadClaims, SlotError, SourceError};
use clast_rpc::{CallError, TransportError};
use clast_runtime::cluster::get_peer;
use clast_runtime::peers::{OpenRequest, Role};
use tokio::time::Instant;

use super::holders::{Combiners, SumRequest, SumResponse};
use super::request::{MAX_QUEUE_DELAY, RecordSource, is_node_failure};
use super::window::IndexSet;

/// Shorter runs cost less to send than their ticket costs to verify.
const MIN_RUN_LENGTH: u64 = 16 << 10;
/// Also the clock skew above which sources refuse tickets, and are read directly.
const TICKET_LIFETIME: Duration = Duration::from_mins(1);
/// A combiner waits this much longer than twice the greatest queue delay of its sources. It then
/// names a silent source before its own answer is overdue.
const SOURCE_TIMEOUT_MARGIN: Duration = Duration::from_millis(600);

impl RecordSource<'_> {
    fn get_holder_id(&self, slot: usize) -> NodeId {
        self.locate_record(slot, 0).1
    }

    fn build_combine(&self, request: &SumRequest, receiver: &str) -> Option<Combine> {
        let slots = &request.sums.slots;
        let sources = slots.iter().enumerate().map(|(column, &slot)| {
            Some(CombineSource {
                peer: get_peer(self.get_holder(slot)?),
                slot_file: self.locate_record(slot, 0).0,
                weights: request.sums.weights.iter().map(|row| row[column]).collect(),
            })
        });
        let sources: Vec<_> = sources.collect::<Option<_>>()?;
        let claims = ReadClaims {
            receiver: receiver.to_owned(),
            slot_files: sources.iter().map(|source| source.slot_file).collect(),
            range: self.window.get_record_range(request.chunks.clone()),
            nonce: rand::random(),
            expires_at: (SystemTime::now() + TICKET_LIFETIME).into(),
        };
        let queue_delays = slots.iter().map(|&slot| self.get_load(slot).queue_delay);
        Some(Combine {
            sources,
            ticket: self.cluster.bundle.gateway_keys()?.sign_ticket(&claims),
            range: claims.range,
            source_timeout: SOURCE_TIMEOUT_MARGIN + 2 * queue_delays.max()?,
        })
    }

    fn record_combiner_failure(&self, request: &SumRequest) {
        self.metrics.failed_sums.inc();
        let combiner = self.get_holder_id(request.combiner_slot);
        self.peer_health.record_failure(combiner, Role::Combiner);
    }

    /// Records what a combiner reports about its sources, and returns those that failed.
    fn record_source_results(
        &self,
        open_requests: Vec<(usize, OpenRequest)>,
        results: Vec<Result<IoReport, SourceError>>,
    ) -> IndexSet {
        let mut failed_slots = 0;
        for ((slot, open_request), result) in open_requests.into_iter().zip(results) {
            failed_slots |= IndexSet::from(result.is_err()) << slot;
            match result {
                Ok(mut report) => {
                    // Only a node's own report may make this gateway refuse reads.
                    let limit = MAX_QUEUE_DELAY.max(self.get_load(slot).queue_delay);
                    report.queue_delay = report.queue_delay.min(limit);
                    open_request.record_relayed_report(report);
                }
                Err(SourceError::Failed(SlotError::Overloaded { .. })) => {}
                Err(error) => {
                    let (file, node) = self.locate_record(slot, 0);
                    tracing::debug!(?file, %error, "a combiner omitted a source");
                    self.peer_health.record_failure(node, Role::Source);
                }
            }
        }
        failed_slots
    }
}

impl Combiners for RecordSource<'_> {
    fn get_recoding_site(&self, slot: usize) -> Option<SiteId> {
        let holder = self.get_holder(slot)?;
        let range = self.window.get_record_range(0..self.window.reads.len());
        let may_recode = range.end - range.start >= MIN_RUN_LENGTH
            && self.is_in_other_site(holder)
            && !self.peer_health.has_failed(holder.id, Role::Source);
        may_recode.then_some(holder.site)
    }

    fn choose_combiner(&self, slots: &[usize]) -> usize {
        let combiner = slots.iter().min_by_key(|&&slot| {
            let time =
                (self.peer_health).find_failure_expiry(self.get_holder_id(slot), Role::Combiner);
            (time, rand::random::<u32>())
        });
        *combiner.expect("a sum has sources")
    }

    async fn read_sums(&self, request: SumRequest) -> SumResponse {
        let Some(combiner) = self.get_holder(request.combiner_slot) else {
            return SumResponse::Failed;
        };
        let Some(combine) = self.build_combine(&request, &combiner.name) else {
            return SumResponse::Failed;
        };
        let (peer, peer_health) = (get_peer(combiner), self.peer_health);
        let open_request = |&slot| Some((slot, self.open_request(slot)?));
        let Some(open_requests) = request.sums.slots.iter().map(open_request).collect() else {
            return SumResponse::Failed;
        };
        let call = self.call_holder(&peer, &combine, Vec::new());
        let start_time = Instant::now();
        match call.await {
            Ok((results, payload)) => {
                let bytes = payload.get_bytes().clone();
                tracing::trace!(node = combiner.name, length = bytes.len(),
                    latency = ?start_time.elapsed(), ?results, "received sums");
                let slowest_report = (results.iter().flatten().copied())
                    .max_by_key(|report| report.queue_delay.saturating_add(report.service_time));
                self.time_response(
                    request.combiner_slot,
                    true,
                    start_time,
                    slowest_report.unwrap_or_default(),
                );
                self.count_response(combiner, bytes.len() as u64);
                let omitted_slots = self.record_source_results(open_requests, results);
                if bytes.len() == request.compute_length(self.window) {
                    if omitted_slots != 0 {
                        self.record_combiner_failure(&request);
                    }
                    return SumResponse::Sums {
                        bytes,
                        omitted_slots,
                    };
                }
            }
            Err(error) => {
                tracing::debug!(node = combiner.name, %error, "a combiner failed");
                let is_rejection = matches!(error, CallError::NotSent(TransportError::Rejected(_)));
                if is_node_failure(&error) && !is_rejection {
                    peer_health.record_connection_error(combiner);
                    return SumResponse::Unreachable(request.combiner_slot);
                }
            }
        }
        self.record_combiner_failure(&request);
        SumResponse::Failed
    }

    fn report_overdue_sums(&self, request: &SumRequest) {
        self.record_combiner_failure(request);
    }

    fn report_wrong_sums(&self, request: &SumRequest) {
        let (slots, combiner_slot) = (&request.sums.slots, request.combiner_slot);
        tracing::warn!(volume = %self.volume.id, ?slots, combiner_slot, "a read found a wrong sum");
        self.record_combiner_failure(request);
        for &slot in slots {
            (self.peer_health).record_failure(self.get_holder_id(slot), Role::Source);
        }
    }
}
