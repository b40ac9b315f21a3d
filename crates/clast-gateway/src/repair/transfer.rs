//! Fills and audits the staged slot files of a volume.
//!
//! Each group advances on its own, span by span, and audits one span while it streams the next.
//! The helpers are planned anew for every span, so a helper that dies, stalls or has a damaged
//! range costs at most two spans.
//!
//! A span that fails for no visible reason is repeated in short traced spans. They fill the targets
//! like any other, so a liar must either let the transfer advance or expose one of its edges.
//! Those spans have no sources, so a trace has one path upstream, and helpers of a version that
//! refuses sources can take part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::ClusterView;
use clast_node::protocol::TraceId;
use clast_planner::repair::{Chain, ChainPlanner, Exclusions, RangePlan, Target};
use clast_planner::{NodeId, Transfer, Volume};
use futures::future::OptionFuture;

use super::RepairError;
use super::coordinator::Coordinator;
use super::diagnosis::Diagnosis;
use super::failures::{count_failed_peers, exclude_suspect};
use super::reverification::ReverifiedRanges;
use super::span::{Span, SpanFailure};
use crate::audit::get_batch_length;

/// A transfer that advances tries excluded helpers again this long after its last failure, because
/// excluding a group neighbour replaces a chain within a site by one across all sites.
const EXCLUSION_DURATION: Duration = Duration::from_secs(300);
/// Gives a restarting node, or the failure detector, time before a failed span is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often the audited prefix is committed, which bounds the work that a takeover repeats.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once all transfers of `volume` are durable and audited over its committed length.
pub(super) async fn run_transfers(
    coordinator: &Coordinator,
    volume: &Arc<Volume>,
    reverified: &ReverifiedRanges,
) -> Result<(), RepairError> {
    // An audited prefix is never written again, so only transfers with equal ones share a chain.
    let mut groups = BTreeMap::<_, Vec<&Transfer>>::new();
    for transfer in &volume.transfers {
        let group = coordinator
            .context
            .profile
            .group_of(transfer.slot.as_usize());
        groups
            .entry((group, transfer.audited_length))
            .or_default()
            .push(transfer);
    }
    let mut runs = Vec::new();
    for ((_, audited_length), transfers) in groups {
        let transfer = GroupTransfer {
            coordinator,
            volume,
            reverified,
            transfers,
            audited_length,
            checkpoint_time: Instant::now(),
            exclusions: Exclusions::default(),
            trace_end: 0,
            failure_time: Instant::now(),
            failure_count: 0,
        };
        runs.push(transfer.transfer_spans());
    }
    futures::future::try_join_all(runs).await.map(drop)
}

struct GroupTransfer<'a> {
    coordinator: &'a Coordinator,
    volume: &'a Arc<Volume>,
    reverified: &'a ReverifiedRanges,
    transfers: Vec<&'a Transfer>,
    audited_length: u64,
    checkpoint_time: Instant,
    /// What this transfer has learned. Bad edges that the cluster knows are added to each plan.
    exclusions: Exclusions,
    /// Spans that start before this offset are traced.
    trace_end: u64,
    failure_time: Instant,
    /// The number of failures since `audited_length` last advanced.
    failure_count: usize,
}

impl<'a> GroupTransfer<'a> {
    async fn transfer_spans(mut self) -> Result<(), RepairError> {
        let length = self.volume.committed_length;
        let mut unaudited: Option<(Span, Vec<u64>)> = None;
        loop {
            let next_offset = match &unaudited {
                // The next span could overwrite records for which a traced chain is answerable.
                Some((span, _)) if span.is_traced() => None,
                Some((_, ends)) => ends.iter().copied().min().filter(|&end| end < length),
                None => Some(self.audited_length),
            };
            let next_span = next_offset
                .map(|offset| self.plan_span(offset))
                .transpose()?;
            let audit = unaudited
                .as_ref()
                .map(|(span, ends)| span.audit_targets(ends));
            let stream = next_span.as_ref().map(Span::stream_records);
            let (audit_result, stream_result) =
                tokio::join!(OptionFuture::from(audit), OptionFuture::from(stream));

            match unaudited.take().zip(audit_result) {
                // The next span's result is discarded, because its start is not verified.
                Some(((span, _), Err(failure))) => {
                    self.handle_failure(&span, failure).await?;
                    continue;
                }
                Some((_, Ok(end))) if end == length => return Ok(()),
                Some((_, Ok(end))) => self.record_progress(end).await,
                None => {}
            }
            match next_span.zip(stream_result) {
                Some((span, Ok(ends))) => unaudited = Some((span, ends)),
                Some((span, Err(failure))) => self.handle_failure(&span, failure).await?,
                None => {}
            }
        }
    }

    /// Plans the first unreleased span at or after `offset`. If there is none, the span is empty
    /// and only extends the staged files to the committed length.
    fn plan_span(&self, offset: u64) -> Result<Span<'a>, RepairError> {
        let view = self.coordinator.context.cluster.get_view();
        if self
            .find_newcomer(|node| view.topology().get_node(node).is_none())
            .is_some()
        {
            return Err(RepairError::PlanObsolete);
        }
        // Damaged and released ranges change without a new epoch.
        let current = view.get_volume(self.volume.id);
        let volume = current
            .filter(|current| current.epoch == self.volume.epoch)
            .unwrap_or(self.volume);
        let targets: Vec<_> = self.transfers.iter().copied().map(Target::from).collect();
        let length = volume.committed_length;
        let is_traced = offset < self.trace_end;
        let plan = match volume.released.find_gaps(offset..length).into_iter().next() {
            Some(range) => self.plan_chains(&view, volume, &targets, range, is_traced)?,
            None => RangePlan {
                range: length..length,
                chains: vec![Chain {
                    hops: Vec::new(),
                    targets,
                }],
            },
        };
        let traced_chains = plan.chains.iter().filter(|_| is_traced);
        Ok(Span {
            coordinator: self.coordinator,
            traces: traced_chains.map(|_| TraceId(rand::random())).collect(),
            volume: Arc::clone(volume),
            view,
            plan,
        })
    }

    fn plan_chains(
        &self,
        view: &ClusterView,
        volume: &Volume,
        targets: &[Target],
        range: Range<u64>,
        is_traced: bool,
    ) -> Result<RangePlan, RepairError> {
        let volume = &*self.reverified.clear_marks(volume);
        let plan_range = |exclusions| {
            let planner = ChainPlanner {
                profile: self.coordinator.context.profile,
                topology: view.topology(),
                volume,
                exclusions,
            };
            planner.plan_range(targets, range.clone())
        };
        let mut exclusions = self.exclusions.clone();
        exclusions.excludes_sources |= is_traced;
        for node in volume.iter_nodes() {
            let peers = view
                .get_findings(node)
                .into_iter()
                .flat_map(|findings| &findings.bad_peers);
            exclusions.edges.extend(peers.map(|&peer| (node, peer)));
        }
        // An edge that failed in another transfer is better than no repair.
        plan_range(&exclusions)
            .or_else(|_| plan_range(&self.exclusions))
            .map_err(|error| {
                self.find_newcomer(|node| count_failed_peers(&self.exclusions.edges, node) > 0)
                    .map_or(error.into(), |node| RepairError::NewcomerFailed { node })
            })
    }

    fn find_newcomer(&self, predicate: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.transfers
            .iter()
            .map(|transfer| transfer.node)
            .find(|&node| predicate(node))
    }

    async fn record_progress(&mut self, audited_length: u64) {
        self.audited_length = audited_length;
        self.failure_count = 0;
        if self.failure_time.elapsed() > EXCLUSION_DURATION {
            self.exclusions = Exclusions::default();
        }
        if self.checkpoint_time.elapsed() < CHECKPOINT_INTERVAL {
            return;
        }
        let generations = self
            .transfers
            .iter()
            .map(|transfer| transfer.generation)
            .collect();
        let metadata = &self.coordinator.context.metadata;
        if let Err(error) = metadata
            .record_repair_progress(
                self.volume.id,
                self.volume.epoch,
                generations,
                audited_length,
            )
            .await
        {
            tracing::debug!(volume = %self.volume.id, %error, "repair checkpoint failed");
        }
        self.checkpoint_time = Instant::now();
    }

    /// Updates the exclusions for the next plan, or fails if these targets should be given up.
    async fn handle_failure(
        &mut self,
        span: &Span<'_>,
        failure: SpanFailure,
    ) -> Result<(), RepairError> {
        let (profile, offset) = (self.coordinator.context.profile, span.plan.range.start);
        let diagnosis = span.diagnose_failure(&failure).await?;
        tracing::warn!(volume = %self.volume.id, offset, ?diagnosis, error = failure.error.to_string(), "repair span failed");
        if !matches!(diagnosis, Diagnosis::Damage(_)) && !failure.has_invalid_data() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        match diagnosis {
            Diagnosis::Damage(damage) => {
                for (slot, range) in damage {
                    self.exclusions
                        .ranges
                        .entry(slot)
                        .or_default()
                        .insert(range);
                }
            }
            Diagnosis::Released => {}
            Diagnosis::Suspect(suspect) => {
                exclude_suspect(&mut self.exclusions, suspect, profile.tolerance())
            }
            Diagnosis::Unknown => {
                self.trace_end = offset + get_batch_length(profile);
                self.exclusions.excludes_sources = true;
            }
        }
        if let Some(node) = self.find_newcomer(|node| self.exclusions.helpers.contains(&node)) {
            return Err(RepairError::NewcomerFailed { node });
        }
        self.failure_time = Instant::now();
        self.failure_count += 1;
        // More than damage in every slot and `tolerance` colluders can cause.
        if self.failure_count > profile.slot_count() + (profile.tolerance() + 1).pow(2) {
            return Err(RepairError::NoProgress {
                offset,
                failure_count: self.failure_count,
            });
        }
        Ok(())
    }
}
