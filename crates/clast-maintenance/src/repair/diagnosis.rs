//! Finds the cause of a failed span.
//!
//! Errors that a chain relays are only hints, because any hop can invent them. The gateway acts on
//! what a node tells it directly: audits of stored slots, and the trace of a rerun. It follows the
//! trace upstream while each hop blames its input. The first hop that does not is contradicted by
//! its receiver, so one of those two is faulty.

use std::ops::Range;
use std::time::Duration;

use clast_codec::AuditSeed;
use clast_metadata::{Finding, FindingKind, MetadataError};
use clast_planner::repair::{Chain, Hop};
use clast_planner::{NodeId, SlotIndex};
use clast_protocol::{AuditTrace, ChainError, ChainPlan, InputFault, TraceId, TraceSide};
use clast_rpc::Payload;
use clast_runtime::audit::{AUDIT_TIMEOUT, get_batch_length, verify_proof};
use futures::future::try_join_all;

use super::failures::Suspect;
use super::span::{RepairSpan, SpanFailure};
use super::stalls::HOP_TIMEOUT;
use crate::integrity::ObservedSlot;

/// Gives a restarting node time before a failed span is repeated. A crashed one is silent by then.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The cause of a failed span.
#[derive(Debug)]
pub(super) enum Diagnosis {
    /// Helpers have bad stored ranges, which the volume table now lists.
    Damage(Vec<(SlotIndex, Range<u64>)>),
    /// A part of the span was released after it was planned.
    Released,
    /// A traced run failed at this node or edge.
    Suspect(Suspect),
    /// This helper is silent or down.
    Outage(NodeId),
    /// The run was not traced.
    Unknown,
}

impl RepairSpan<'_> {
    /// The start of the span must be a verified record boundary.
    pub async fn diagnose_failure(
        &self,
        failure: &SpanFailure,
    ) -> Result<Diagnosis, MetadataError> {
        let chain = &self.plan.chains[failure.chain_index];
        // A helper that withholds its batches can also withhold its audit.
        let timeout = match failure.error {
            ChainError::HopUnreachable { .. } if failure.is_stall => self.hop_timeout,
            _ => AUDIT_TIMEOUT,
        };
        let diagnosis = async {
            let damage = self
                .find_damage(self.select_audited_hops(chain, failure), timeout)
                .await?;
            let diagnosis = match self.traces.get(failure.chain_index) {
                _ if !damage.is_empty() => return Ok(Diagnosis::Damage(damage)),
                _ if self.has_released_range() => Diagnosis::Released,
                Some(&trace) => Diagnosis::Suspect(self.find_suspect(failure, trace).await),
                None => Diagnosis::Unknown,
            };
            if !failure.has_invalid_data() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Ok(diagnosis)
        };
        tokio::select! {
            biased;
            hop = self.wait_for_helper_failure(chain) => Ok(Diagnosis::Outage(chain.hops[hop].node)),
            diagnosis = diagnosis => diagnosis,
        }
    }

    fn has_released_range(&self) -> bool {
        let cluster = &self.coordinator.cluster;
        let Range { start, end } = self.plan.range;
        let range = start..end.min(start + get_batch_length(cluster.profile));
        let view = cluster.get_view();
        view.get_volume(self.volume.id)
            .is_some_and(|volume| volume.released.overlaps(&range))
    }

    fn select_audited_hops<'a>(&self, chain: &'a Chain, failure: &SpanFailure) -> &'a [Hop] {
        match failure.error {
            _ if failure.unreachable_node.is_some() => &[],
            _ if failure.has_invalid_data() || self.is_traced() => &chain.hops,
            ChainError::HopFailed { hop, .. } | ChainError::HopDamaged { hop, .. } => {
                &chain.hops[hop..=hop]
            }
            _ => &[],
        }
    }

    /// Audits the stored slots of `hops` over the longest possible span. The end that a failed
    /// chain reported is not used, because it need not be a record boundary.
    async fn find_damage(
        &self,
        hops: &[Hop],
        timeout: Duration,
    ) -> Result<Vec<(SlotIndex, Range<u64>)>, MetadataError> {
        let min_length = get_batch_length(self.coordinator.cluster.profile);
        let inspections = try_join_all(hops.iter().map(|hop| {
            self.observe_slot(hop)
                .inspect_range(self.plan.range.clone(), min_length, timeout)
        }));
        let mut damage = Vec::new();
        for (inspection, hop) in inspections.await?.into_iter().zip(hops) {
            let damaged = inspection.unwrap_or_default().damaged;
            damage.extend(damaged.iter().map(|range| (hop.slot, range)));
        }
        Ok(damage)
    }

    async fn find_suspect(&self, failure: &SpanFailure, trace: TraceId) -> Suspect {
        if let Some(node) = failure.unreachable_node {
            return Suspect::Node(node);
        }
        let chain = &self.plan.chains[failure.chain_index];
        let plan = self.build_chain_plan(failure.chain_index);
        // A receiver of `None` is this gateway, to which the last hop owed a report.
        let (mut receiver, mut fault) = match failure.error {
            ChainError::BadDelivery { target, .. } => {
                (Some(chain.targets[target].node), InputFault::Invalid)
            }
            ChainError::DeliveryFailed { target, .. } => {
                (Some(chain.targets[target].node), InputFault::Missing)
            }
            _ => (None, InputFault::Missing),
        };
        let mut index = chain.hops.len() - 1;
        while index > 0 {
            match self
                .audit_trace(&plan, trace, index, TraceSide::Input)
                .await
            {
                Ok(Some(input_fault)) if input_fault >= fault => {
                    (receiver, fault) = (Some(chain.hops[index].node), input_fault);
                }
                Ok(_) => break,
                Err(NoTrace) => return Suspect::Node(chain.hops[index].node),
            }
            index -= 1;
        }
        let hop = &chain.hops[index];
        let (sender, Some(receiver)) = (hop.node, receiver) else {
            return Suspect::Node(hop.node);
        };
        if fault == InputFault::Invalid {
            match self
                .audit_trace(&plan, trace, index, TraceSide::Output)
                .await
            {
                Ok(None) => self.record_edge(FindingKind::BadEdge, hop, receiver).await,
                Ok(Some(_)) => {
                    self.record_edge(FindingKind::BadOutput, hop, receiver)
                        .await
                }
                Err(NoTrace) => return Suspect::Node(sender),
            }
        }
        Suspect::Edge { sender, receiver }
    }

    /// Returns the fault that hop `index` shows or claims on one `side`.
    async fn audit_trace(
        &self,
        plan: &ChainPlan,
        trace: TraceId,
        index: usize,
        side: TraceSide,
    ) -> Result<Option<InputFault>, NoTrace> {
        let cluster = &self.coordinator.cluster;
        let seed = AuditSeed::generate();
        let (report, proofs) = cluster
            .rpc
            .call(
                &plan.hops[index].peer,
                &AuditTrace { trace, side, seed },
                Payload::empty(),
                HOP_TIMEOUT,
            )
            .await
            .map_err(|_| NoTrace)?;
        let rows = plan
            .compute_rows(index + usize::from(side == TraceSide::Output))
            .expect("the planner's weights have matching dimensions");
        let proof_length = proofs.len() / rows.len();
        let is_valid = rows.iter().enumerate().all(|(row_index, row)| {
            let proof = &proofs[row_index * proof_length..][..proof_length];
            verify_proof(cluster, &seed, row, &report.records, proof)
        });
        let claimed_fault = report.input_fault.filter(|_| side == TraceSide::Input);
        Ok(if is_valid {
            claimed_fault
        } else {
            Some(InputFault::Invalid)
        })
    }

    async fn record_edge(&self, kind: FindingKind, sender: &Hop, receiver: NodeId) {
        let observed = self.observe_slot(sender);
        let finding = Finding {
            peer: Some(receiver),
            ..observed.build_finding(kind, self.plan.range.clone())
        };
        observed.record_finding(finding).await;
    }

    fn observe_slot(&self, hop: &Hop) -> ObservedSlot<'_> {
        ObservedSlot {
            cluster: &self.coordinator.cluster,
            finding_counters: &self.coordinator.finding_counters,
            view: &self.view,
            volume: &self.volume,
            slot: hop.slot,
            class: self.class,
        }
    }
}

/// A hop did not answer for its trace.
struct NoTrace;
