//! The network steps of a transfer, for one span of records: stream it, and audit it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, RepairCounters};
use clast_planner::repair::{Chain, RangePlan, RepairPriority, Substitution, Target};
use clast_planner::{Node, NodeId, SlotFileId, SlotIndex, Volume};
use clast_protocol::{
    BeginTrace, ChainError, ChainHop, ChainPlan, ChainReport, ChainRun, ChainTarget, EndTrace,
    IoClass, RecordSpan, TraceId,
};
use clast_rpc::{FormatVersion, Payload};
use clast_runtime::audit::{AuditError, AuditSubject, audit_range, get_batch_length};
use clast_runtime::cluster::get_peer;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;

use super::admission::{AdmissionDelay, ChainAdmission};
use super::silence::wait_until_silent;
use super::stalls::{HOP_TIMEOUT, MIN_HOP_TIMEOUT};
use super::{Coordinator, wait_for_view};

/// The length of all outputs of a hop in a traced run. The hop retains them and its inputs.
const TRACE_LENGTH: u64 = 8 << 20;
/// Short enough that it cannot make the outage of a helper look like a stall.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a span must be streamed again.
pub(super) struct SpanFailure {
    pub chain_index: usize,
    pub error: ChainError,
    /// A node that failed a request which involves no other node.
    pub unreachable_node: Option<NodeId>,
    /// Whether the chains ran for long enough that a timeout may have expired.
    pub is_stall: bool,
    /// The end of the unaudited prefix that all targets of the span had stored by then.
    pub stored_end: Option<u64>,
}

impl SpanFailure {
    pub fn has_invalid_data(&self) -> bool {
        matches!(
            self.error,
            ChainError::BadEdge { .. } | ChainError::BadDelivery { .. }
        )
    }
}

/// The unaudited result of a span's chains.
pub(super) struct StreamReport {
    /// The offset at which each chain ended.
    pub ends: Vec<u64>,
    /// The bytes that all targets received.
    pub length: u64,
    /// Excludes the wait for tokens and permits.
    pub duration: Duration,
    /// The nodes that withheld a permit until the timeout.
    pub overruled_nodes: Vec<NodeId>,
    /// Whether a chain has waited for the rate of a node.
    pub is_throttled: bool,
}

/// How a chain waited for its permits.
#[derive(Default)]
struct AdmissionWait {
    duration: Duration,
    delay: AdmissionDelay,
}

/// A prefix of `plan.range`. The helpers choose its end, because only they know record boundaries.
pub(super) struct RepairSpan<'a> {
    pub coordinator: &'a Coordinator,
    pub view: Arc<ClusterView>,
    /// The volume with `substitutions` applied.
    pub volume: Arc<Volume>,
    pub substitutions: Vec<Substitution>,
    pub plan: RangePlan,
    /// The targets that no chain of `plan` produces.
    pub omitted_slots: Vec<SlotIndex>,
    /// One for each chain if the span is traced, otherwise empty.
    pub traces: Vec<TraceId>,
    pub class: IoClass,
    pub hop_timeout: Duration,
    /// The helpers that `plan` has only if nothing can replace them. Their silence ends no chain.
    pub avoided_helpers: BTreeSet<NodeId>,
}

impl RepairSpan<'_> {
    pub fn is_traced(&self) -> bool {
        !self.traces.is_empty()
    }

    /// Runs the chains within the limits on rates and concurrency.
    pub async fn stream_records(&self) -> Result<StreamReport, SpanFailure> {
        let Coordinator {
            cluster,
            throttle,
            metrics,
            ..
        } = self.coordinator;
        let RangePlan { range, chains } = &self.plan;
        let (topology, max_length) = (self.view.topology(), self.get_length_limit());
        let tokens = throttle.acquire_tokens(cluster, topology, &self.plan, max_length);
        let length_limit = self.measure_phase("site_rate", tokens).await;
        let runs = (0..chains.len()).map(|index| self.stream_chain(index, length_limit));
        let reports = try_join_all(runs).await.inspect_err(|_| {
            metrics.chain_failures.inc();
        })?;
        let (ends, durations, waits): (Vec<u64>, Vec<Duration>, Vec<AdmissionWait>) =
            reports.into_iter().collect();
        let queue_delay = waits.iter().map(|wait| wait.duration).max();
        let duration = durations.into_iter().max().unwrap_or_default();
        let length = (ends.iter().zip(chains))
            .map(|(&end, chain)| self.get_output_length(chain, end))
            .sum();
        tracing::debug!(volume = %self.volume.id, offset = range.start, length, ?duration, ?queue_delay, "span streamed");
        Ok(StreamReport {
            ends,
            length,
            duration,
            is_throttled: waits.iter().any(|wait| wait.delay.is_throttled),
            overruled_nodes: waits
                .iter()
                .filter_map(|wait| wait.delay.overruled_node)
                .collect(),
        })
    }

    /// Audits every target up to the end of its own chain (I5), so that a false end fails only the
    /// chain that reported it. Returns the record boundary up to which all targets are audited.
    pub async fn audit_targets(&self, ends: &[u64]) -> Result<u64, SpanFailure> {
        let mut audits = Vec::new();
        for (chain_index, chain) in self.plan.chains.iter().enumerate() {
            for target in 0..chain.targets.len() {
                audits.push(self.audit_target(chain_index, target, ends[chain_index]));
            }
        }
        #[cfg(feature = "fault-injection")]
        audits.retain(|_| !clast_faults::is_fault_set("skip_repair_audit"));
        self.measure_phase("audit", try_join_all(audits)).await?;
        Ok(ends.iter().copied().fold(self.plan.range.end, u64::min))
    }

    /// Returns the index of a hop once its node is silent or down, long before a request times out.
    pub async fn wait_for_helper_failure(&self, chain: &Chain) -> usize {
        let cluster = &self.coordinator.cluster;
        let mut silent_hops: FuturesUnordered<_> = (0..chain.hops.len())
            .filter(|&index| !self.avoided_helpers.contains(&chain.hops[index].node))
            .map(|index| async move {
                wait_until_silent(
                    &self.coordinator.peer_health,
                    self.get_node(chain.hops[index].node),
                )
                .await;
                index
            })
            .collect();
        let find_down_hop = |view: &ClusterView| {
            let is_up = |node| view.topology().get_node(node).is_some_and(Node::is_up);
            chain.hops.iter().position(|hop| !is_up(hop.node))
        };
        tokio::select! {
            Some(index) = silent_hops.next() => index,
            index = wait_for_view(cluster, find_down_hop) => index,
        }
    }

    /// Returns the chain's end, its duration without the wait for its permits, and that wait.
    async fn stream_chain(
        &self,
        chain_index: usize,
        length_limit: u64,
    ) -> Result<(u64, Duration, AdmissionWait), SpanFailure> {
        let chain = &self.plan.chains[chain_index];
        let mut plan = self.build_chain_plan(chain_index);
        plan.span.length_limit = length_limit;
        let (start_time, mut wait) = (Instant::now(), AdmissionWait::default());
        let result = self.run_chain(chain_index, &plan, &mut wait).await;
        let duration = start_time.elapsed().saturating_sub(wait.duration);
        let report = result.map_err(|failure| SpanFailure {
            is_stall: duration >= MIN_HOP_TIMEOUT,
            ..failure
        })?;
        *self.coordinator.unreported_traffic.lock() += RepairCounters {
            transferred_bytes: report.traffic.transferred_bytes,
            cross_site_bytes: report.traffic.cross_site_bytes,
            chain_count: u64::from(!chain.hops.is_empty()),
            helper_count: chain.hops.len() as u64,
            ..RepairCounters::default()
        };
        if !chain.hops.is_empty() {
            let labels = [("helpers", chain.hops.len())];
            (self.coordinator.metrics.chain_bytes.get_or_create(&labels))
                .inc_by(self.get_output_length(chain, report.end));
        }
        Ok((report.end, duration, wait))
    }

    /// Holds the permits only while the helpers work, and stores the wait for them in `wait`.
    async fn run_chain(
        &self,
        chain_index: usize,
        plan: &ChainPlan,
        wait: &mut AdmissionWait,
    ) -> Result<ChainReport, SpanFailure> {
        let (cluster, chain) = (&self.coordinator.cluster, &self.plan.chains[chain_index]);
        let to_failure = |error| self.build_failure(chain_index, error);
        self.warm_up_links(plan);
        let opening = ChainRun::begin_transfers(
            &cluster.rpc,
            plan,
            self.volume.committed_length,
            self.volume.layout,
        );
        let run = (self.measure_phase("open", opening).await).map_err(to_failure)?;

        let margin =
            RepairPriority::new(cluster.profile, &self.volume, self.view.topology()).margin;
        let admission = ChainAdmission::new(self.coordinator, chain, plan);
        let (arrival_time, mut start_time) = (Instant::now(), None);
        let stream = async {
            let permit = admission.acquire_permit(margin, &mut wait.delay);
            let _permit = self.measure_phase("admission", permit).await;
            start_time = Some(Instant::now());
            self.begin_trace(chain_index, plan).await?;
            let clock_lag = *self.coordinator.clock_lag.lock();
            let streaming = run.stream_records(&cluster.keys.gateway, clock_lag);
            let site = plan.targets[0].site;
            let is_local = plan.hops.iter().all(|hop| hop.site == site);
            let phase = if is_local {
                "site_chain"
            } else {
                "cross_site_chain"
            };
            (self.measure_phase(phase, streaming).await).map_err(to_failure)
        };
        let result = tokio::select! {
            result = stream => result,
            hop = self.wait_for_helper_failure(chain) => {
                Err(self.build_helper_failure(chain_index, hop, "node is silent or down".to_owned()))
            }
        };
        wait.duration = start_time.unwrap_or_else(Instant::now) - arrival_time;
        let report = match result {
            Ok(report) => report,
            Err(mut failure) => {
                // A traced span is short, and other errors can be those of a target or of the data.
                if self.plan.chains.len() == 1
                    && !self.is_traced()
                    && matches!(failure.error, ChainError::HopUnreachable { .. })
                {
                    let interruption =
                        tokio::time::timeout(INTERRUPT_TIMEOUT, run.interrupt_transfers());
                    failure.stored_end = interruption.await.ok().flatten();
                }
                return Err(failure);
            }
        };
        let syncing = run.finish_transfers(report.end);
        (self.measure_phase("sync", syncing).await).map_err(to_failure)?;
        Ok(report)
    }

    /// Does not wait, because the chain's own requests find any fault.
    fn warm_up_links(&self, plan: &ChainPlan) {
        let rpc = &self.coordinator.cluster.rpc;
        if rpc.get_active_format() < FormatVersion::WARM_LINKS {
            return;
        }
        for (peer, request) in plan.iter_warm_ups() {
            let (rpc, peer) = (rpc.clone(), peer.clone());
            self.coordinator.tasks.spawn(async move {
                drop(
                    rpc.call(&peer, &request, Payload::empty(), HOP_TIMEOUT)
                        .await,
                );
            });
        }
    }

    async fn measure_phase<T>(&self, phase: &'static str, work: impl Future<Output = T>) -> T {
        (self
            .coordinator
            .metrics
            .measure_phase(self.volume.id, phase, work))
        .await
    }

    /// Returns the bytes that the targets of `chain` receive if it ends at `end`.
    fn get_output_length(&self, chain: &Chain, end: u64) -> u64 {
        (end - self.plan.range.start) * chain.targets.len() as u64
    }

    async fn begin_trace(&self, chain_index: usize, plan: &ChainPlan) -> Result<(), SpanFailure> {
        let Some(trace) = plan.trace else {
            return Ok(());
        };
        let rpc = &self.coordinator.cluster.rpc;
        let calls = (0..plan.hops.len()).map(|hop| async move {
            rpc.call(
                &plan.hops[hop].peer,
                &BeginTrace { trace },
                Payload::empty(),
                HOP_TIMEOUT,
            )
            .await
            .map_err(|error| self.build_helper_failure(chain_index, hop, error.to_string()))
        });
        try_join_all(calls).await.map(drop)
    }

    async fn audit_target(
        &self,
        chain_index: usize,
        target: usize,
        end: u64,
    ) -> Result<(), SpanFailure> {
        let entry = &self.plan.chains[chain_index].targets[target];
        let subject = AuditSubject {
            peer: get_peer(self.get_node(entry.node)),
            slot_file: self.get_staged_file(entry),
            row: &entry.row,
            volume: &self.volume,
            class: self.class,
        };
        let range = self.plan.range.start..end;
        let message = match audit_range(&self.coordinator.cluster, &subject, range, u64::MAX).await
        {
            Ok(outcome) if outcome.damaged.is_empty() => {
                self.coordinator.unreported_traffic.lock().audit_bytes += outcome.proof_bytes;
                return Ok(());
            }
            Ok(outcome) => format!("staged file is damaged in range {:?}", outcome.damaged[0]),
            Err(AuditError::Call(error)) => {
                let message = format!("audit request failed: {error}");
                return Err(self.build_failure(
                    chain_index,
                    ChainError::TargetUnreachable { target, message },
                ));
            }
            Err(error) => error.to_string(),
        };
        self.coordinator.metrics.audit_failures.inc();
        Err(self.build_failure(chain_index, ChainError::BadDelivery { target, message }))
    }

    fn build_failure(&self, chain_index: usize, error: ChainError) -> SpanFailure {
        let Chain { hops, targets } = &self.plan.chains[chain_index];
        let unreachable_target = match error {
            ChainError::TargetUnreachable { target, .. }
            | ChainError::TargetFailed { target, .. } => Some(target),
            ChainError::BadDelivery { target, .. } if hops.is_empty() => Some(target),
            _ => None,
        };
        SpanFailure {
            chain_index,
            error,
            unreachable_node: unreachable_target.map(|target| targets[target].node),
            is_stall: false,
            stored_end: None,
        }
    }

    fn build_helper_failure(&self, chain_index: usize, hop: usize, message: String) -> SpanFailure {
        SpanFailure {
            chain_index,
            error: ChainError::HopUnreachable { hop, message },
            unreachable_node: Some(self.plan.chains[chain_index].hops[hop].node),
            is_stall: false,
            stored_end: None,
        }
    }

    pub fn build_chain_plan(&self, chain_index: usize) -> ChainPlan {
        let chain = &self.plan.chains[chain_index];
        let hops = chain.hops.iter().map(|hop| ChainHop {
            peer: get_peer(self.get_node(hop.node)),
            site: self.get_node(hop.node).site,
            slot_file: self.get_helper_file(hop.slot),
            row: self.volume.matrix.row(hop.slot.as_usize()).to_vec(),
            weights: hop.weights.clone(),
        });
        let targets = chain.targets.iter().map(|target| ChainTarget {
            peer: get_peer(self.get_node(target.node)),
            site: self.get_node(target.node).site,
            slot_file: self.get_staged_file(target),
            row: target.row.clone(),
        });
        ChainPlan {
            epoch: self.volume.epoch,
            hops: hops.collect(),
            targets: targets.collect(),
            span: RecordSpan {
                range: self.plan.range.clone(),
                length_limit: self.get_length_limit(),
                write_epochs: self.volume.write_epochs.clone(),
            },
            hop_timeout: self.hop_timeout,
            class: self.class,
            trace: self.traces.get(chain_index).copied(),
        }
    }

    fn get_length_limit(&self) -> u64 {
        let batch_length = get_batch_length(self.coordinator.cluster.profile);
        let target_count: usize = self
            .plan
            .chains
            .iter()
            .map(|chain| chain.targets.len())
            .sum();
        if self.is_traced() {
            batch_length.min(TRACE_LENGTH / target_count as u64)
        } else {
            batch_length
        }
    }

    fn get_node(&self, id: NodeId) -> &Node {
        self.view
            .topology()
            .get_node(id)
            .expect("the span was planned from this view")
    }

    fn get_helper_file(&self, slot: SlotIndex) -> SlotFileId {
        let substitution = self.substitutions.iter().find(|source| source.slot == slot);
        substitution.map_or(self.volume.get_slot_file(slot), |source| source.file)
    }

    fn get_staged_file(&self, target: &Target) -> SlotFileId {
        let transfer = self
            .volume
            .transfers
            .iter()
            .find(|transfer| transfer.slot == target.slot);
        self.volume
            .get_transfer_file(transfer.expect("every target has a transfer"))
    }
}

impl Drop for RepairSpan<'_> {
    /// Frees the traces. A hop that misses the request frees its trace after a timeout.
    fn drop(&mut self) {
        let cluster = &self.coordinator.cluster;
        for (chain, &trace) in self.plan.chains.iter().zip(&self.traces) {
            for hop in &chain.hops {
                let (rpc, peer) = (cluster.rpc.clone(), get_peer(self.get_node(hop.node)));
                self.coordinator.tasks.spawn(async move {
                    drop(
                        rpc.call(&peer, &EndTrace { trace }, Payload::empty(), HOP_TIMEOUT)
                            .await,
                    );
                });
            }
        }
    }
}
