//! The network steps of a transfer, for one span of records: stream it, and audit it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::RepairCounters;
use clast_node::protocol::{
    ChainError, ChainHop, ChainPlan, ChainTarget, RecordSpan, SlotError, run_chain,
};
use clast_planner::repair::{Chain, Hop, RangePlan, Target};
use clast_planner::{Node, NodeId, SlotFileId, SlotIndex, Topology, Volume};
use clast_rpc::CallError;
use futures::future::{join_all, try_join_all};

use super::coordinator::Coordinator;
use super::failures::Suspect;
use super::wait_for_view;
use crate::audit::{AuditError, AuditSubject, audit_range};
use crate::context::get_peer;

/// The length of a span in full records. Its audit proof is then under 1% of its data.
const SPAN_RECORD_COUNT: u64 = 1024;
const HOP_TIMEOUT: Duration = Duration::from_secs(15);

/// Why a span must be streamed again.
pub(super) struct SpanFailure {
    pub message: String,
    /// Stored ranges of helpers that an audit has shown to be bad. They explain the failure.
    pub damage: Vec<(SlotIndex, Range<u64>)>,
    /// The presumed cause if `damage` is empty.
    pub suspect: Suspect,
}

/// A prefix of `plan.range`. The helpers choose its end, because only they know record boundaries.
pub(super) struct Span<'a> {
    pub coordinator: &'a Coordinator,
    pub topology: Arc<Topology>,
    pub volume: Arc<Volume>,
    pub plan: RangePlan,
}

impl Span<'_> {
    /// Runs the chains, and returns the offset up to which all targets are durable.
    pub async fn stream_records(&self) -> Result<u64, SpanFailure> {
        let ends = try_join_all(
            self.plan
                .chains
                .iter()
                .map(|chain| self.stream_chain(chain)),
        )
        .await?;
        Ok(ends.into_iter().fold(self.plan.range.end, u64::min))
    }

    /// Audits every target from the start of the span to `end` (I5).
    pub async fn audit_targets(&self, end: u64) -> Result<(), SpanFailure> {
        let mut audits = Vec::new();
        for chain in &self.plan.chains {
            audits.extend(
                chain
                    .targets
                    .iter()
                    .map(|target| self.audit_target(chain, target, end)),
            );
        }
        try_join_all(audits).await.map(drop)
    }

    async fn stream_chain(&self, chain: &Chain) -> Result<u64, SpanFailure> {
        let context = &self.coordinator.context;
        let plan = self.build_chain_plan(chain);
        // The failure detector notices a paused helper long before the chain times out.
        let helper_failure = wait_for_view(context, |view| {
            chain
                .hops
                .iter()
                .position(|hop| !view.topology().is_readable(hop.node))
        });
        let result = tokio::select! {
            result = run_chain(&context.rpc, &context.keys.gateway, &plan) => result,
            hop = helper_failure => Err(ChainError::HopUnreachable { hop, message: "node is down".to_owned() }),
        };
        match result {
            Ok(report) => {
                *self.coordinator.unreported_traffic.lock() += RepairCounters {
                    transferred_bytes: report.traffic.transferred_bytes,
                    cross_site_bytes: report.traffic.cross_site_bytes,
                    chain_count: u64::from(!chain.hops.is_empty()),
                    helper_count: chain.hops.len() as u64,
                    ..RepairCounters::default()
                };
                Ok(report.end)
            }
            Err(error) => Err(self.diagnose_chain_error(chain, &error).await),
        }
    }

    async fn diagnose_chain_error(&self, chain: &Chain, error: &ChainError) -> SpanFailure {
        self.coordinator.metrics.chain_failures.inc();
        let mut damage = Vec::new();
        let suspect = match *error {
            ChainError::InvalidPlan { .. } => {
                unreachable!("the planner solved for the target rows: {error}")
            }
            ChainError::HopUnreachable { hop, .. } => Suspect::Helper(chain.hops[hop].node),
            ChainError::HopFailed { hop, .. } | ChainError::HopDamaged { hop, .. } => {
                // Other nodes relayed this error, so only the helper's own answer counts as damage.
                damage = self.find_helper_damage(&chain.hops[hop]).await;
                Suspect::Helper(chain.hops[hop].node)
            }
            ChainError::BadEdge { sender, .. } => Suspect::Edge {
                sender: chain.hops[sender].node,
                receiver: chain.hops[sender + 1].node,
            },
            ChainError::BadDelivery { target, .. } => {
                get_delivery_suspect(chain, &chain.targets[target])
            }
            ChainError::TargetUnreachable { target, .. }
            | ChainError::TargetFailed { target, .. } => {
                Suspect::Newcomer(chain.targets[target].node)
            }
        };
        SpanFailure {
            message: error.to_string(),
            damage,
            suspect,
        }
    }

    async fn audit_target(
        &self,
        chain: &Chain,
        target: &Target,
        end: u64,
    ) -> Result<(), SpanFailure> {
        let subject = AuditSubject {
            peer: get_peer(self.get_node(target.node)),
            slot_file: self.get_staged_file(target),
            row: &target.row,
            volume: &self.volume,
        };
        let range = self.plan.range.start..end;
        let message = match audit_range(&self.coordinator.context, &subject, range, u64::MAX).await
        {
            Ok(outcome) if outcome.damaged.is_empty() => {
                self.coordinator.unreported_traffic.lock().audit_bytes += outcome.proof_bytes;
                return Ok(());
            }
            Ok(outcome) => format!("staged file is damaged in range {:?}", outcome.damaged[0]),
            Err(AuditError::Call(error)) => format!("audit request failed: {error}"),
            Err(error) => {
                self.coordinator.metrics.audit_failures.inc();
                let damage =
                    join_all(chain.hops.iter().map(|hop| self.find_helper_damage(hop))).await;
                let suspect = get_delivery_suspect(chain, target);
                return Err(SpanFailure {
                    message: error.to_string(),
                    damage: damage.concat(),
                    suspect,
                });
            }
        };
        Err(SpanFailure {
            message,
            damage: Vec::new(),
            suspect: Suspect::Newcomer(target.node),
        })
    }

    /// Audits a helper's stored slot over the longest possible span. The end that a failed chain
    /// reported is not used, because it need not be a record boundary.
    async fn find_helper_damage(&self, hop: &Hop) -> Vec<(SlotIndex, Range<u64>)> {
        let subject = AuditSubject {
            peer: get_peer(self.get_node(hop.node)),
            slot_file: self.volume.get_slot_file(hop.slot),
            row: self.volume.matrix.row(hop.slot.as_usize()),
            volume: &self.volume,
        };
        let range = self.plan.range.clone();
        let result = audit_range(
            &self.coordinator.context,
            &subject,
            range.clone(),
            self.get_length_limit(),
        )
        .await;
        let damaged = match result {
            Ok(outcome) => outcome.damaged,
            Err(
                AuditError::InvalidLayout { .. }
                | AuditError::InvalidProof { .. }
                | AuditError::Call(CallError::Remote(SlotError::NotFound)),
            ) => vec![range],
            Err(AuditError::Call(_)) => Vec::new(),
        };
        damaged.into_iter().map(|range| (hop.slot, range)).collect()
    }

    fn build_chain_plan(&self, chain: &Chain) -> ChainPlan {
        let hops = chain.hops.iter().map(|hop| ChainHop {
            peer: get_peer(self.get_node(hop.node)),
            site: self.get_node(hop.node).site,
            slot_file: self.volume.get_slot_file(hop.slot),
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
            hop_timeout: HOP_TIMEOUT,
        }
    }

    fn get_length_limit(&self) -> u64 {
        SPAN_RECORD_COUNT * self.coordinator.context.profile.max_symbol_length() as u64
    }

    fn get_node(&self, id: NodeId) -> &Node {
        self.topology
            .get_node(id)
            .expect("nodes are never deleted from the topology")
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

fn get_delivery_suspect(chain: &Chain, target: &Target) -> Suspect {
    match chain.hops.last() {
        Some(hop) => Suspect::Edge {
            sender: hop.node,
            receiver: target.node,
        },
        None => Suspect::Newcomer(target.node),
    }
}
