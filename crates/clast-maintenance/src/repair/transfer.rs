//! Fills and audits the staged slot files of a volume.
//!
//! Each group, or each slot that its cross group can restore, advances on its own, span by span, and audits one span while it streams the next.
//! The helpers are planned anew for every span, so a helper that dies, stalls or has a damaged
//! range costs at most two spans. What a chain has stored before a helper stops answering is audited
//! and kept.
//!
//! A span that fails for no visible reason is repeated in short traced spans. They fill the targets
//! like any other, so a liar must either let the transfer advance or expose one of its edges.
//! Those spans have no sources, so a trace has one path upstream, and helpers of a version that
//! refuses sources can take part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::repair::{
    Chain, ChainConstraints, ChainPlanner, PartialPlan, RangePlan, RepairPriority, Target,
    find_ranges_beyond_tolerance,
};
use clast_planner::{NodeId, Topology, Transfer, Volume};
use clast_protocol::{ChainError, IoClass, TraceId};
use clast_runtime::audit::get_batch_length;
use futures::future::OptionFuture;

use super::diagnosis::Diagnosis;
use super::failures::{count_failed_peers, exclude_suspect};
use super::omission::{Omissions, audit_omitted_ranges, deallocate_omitted_ranges, is_written_off};
use super::reverification::ReverifiedRanges;
use super::silence::is_silent;
use super::span::{RepairSpan, SpanFailure, StreamReport};
use super::stalls::StallHistory;
use super::throttle::get_node_length_limit;
use super::{Coordinator, RepairError, may_omit_ranges};

/// A transfer that advances tries excluded helpers again this long after its last failure, because
/// excluding a group neighbour replaces a chain within a site by one across all sites.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(300);
/// How often the audited prefix is committed, which bounds the work that a takeover repeats.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
/// With many transfers, the `cluster` group gets one checkpoint in this time.
const CLUSTER_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(50);

/// Returns once all transfers of `volume` are durable and audited over its committed length, except
/// for the returned ranges, which the volume table then lists.
pub(super) async fn run_transfers(
    coordinator: &Coordinator,
    volume: &Arc<Volume>,
    reverified: &ReverifiedRanges,
    is_move: bool,
) -> Result<Omissions, RepairError> {
    // An audited prefix is never written again, so only transfers with equal ones share a chain.
    let mut groups = BTreeMap::<_, Vec<&Transfer>>::new();
    let layout = volume.get_layout(coordinator.cluster.profile);
    let lost = volume.find_unavailable_slots(coordinator.cluster.get_view().topology());
    for transfer in &volume.transfers {
        let slot = transfer.slot.as_usize();
        // A slot with a cross group of its own shares no helper, so it need not share their failures.
        let cross_group = layout.cross_group_of(slot).filter(|&cross_group| {
            (lost.iter())
                .all(|other| other == slot || layout.cross_group_of(other) != Some(cross_group))
        });
        groups
            .entry((
                (layout.group_of(slot), cross_group),
                transfer.audited_length,
            ))
            .or_default()
            .push(transfer);
    }
    let mut runs = Vec::new();
    for ((_, audited_length), transfers) in groups {
        let incomplete = transfers
            .iter()
            .filter(|transfer| !transfer.omitted.is_empty());
        let transfer = GroupTransfer {
            omitted: incomplete
                .map(|transfer| (transfer.generation, transfer.omitted.clone()))
                .collect(),
            coordinator,
            volume,
            reverified,
            is_move,
            stalls: StallHistory::default(),
            transfers,
            audited_length,
            checkpoint_time: Instant::now(),
            constraints: ChainConstraints::default(),
            trace_end: 0,
            failure_time: Instant::now(),
            failure_count: 0,
        };
        runs.push(transfer.transfer_spans());
    }
    let omissions = futures::future::try_join_all(runs).await?;
    Ok(omissions.into_iter().flatten().collect())
}

/// With one row in transit, a linear chain sends as much as one with sources, and no hop receives from all others.
fn has_one_row(plan: &RangePlan) -> bool {
    plan.chains.iter().all(|chain| chain.targets.len() == 1)
}

struct GroupTransfer<'a> {
    coordinator: &'a Coordinator,
    volume: &'a Arc<Volume>,
    reverified: &'a ReverifiedRanges,
    is_move: bool,
    stalls: StallHistory,
    transfers: Vec<&'a Transfer>,
    audited_length: u64,
    /// The ranges below `audited_length` that have no records.
    omitted: Omissions,
    checkpoint_time: Instant,
    /// What this transfer has learned. Bad edges that the cluster knows are added to each plan.
    constraints: ChainConstraints,
    /// Spans that start before this offset are traced.
    trace_end: u64,
    failure_time: Instant,
    /// The number of failures since `audited_length` last advanced.
    failure_count: usize,
}

impl<'a> GroupTransfer<'a> {
    async fn transfer_spans(mut self) -> Result<Omissions, RepairError> {
        let length = self.volume.committed_length;
        let mut unaudited: Option<(RepairSpan, Vec<u64>)> = None;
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
            let stream = next_span.as_ref().map(RepairSpan::stream_records);
            let (audit_result, stream_result) =
                tokio::join!(OptionFuture::from(audit), OptionFuture::from(stream));

            match unaudited.take().zip(audit_result) {
                // The next span's result is discarded, because its start is not verified.
                Some(((span, _), Err(failure))) => {
                    self.handle_failure(&span, failure).await?;
                    continue;
                }
                // A file whose tail is omitted needs one more span, which extends it.
                Some(((span, _), Ok(end))) if end == length && span.omitted_slots.is_empty() => {
                    return self.commit_omissions().await;
                }
                Some(((span, _), Ok(end))) => self.record_progress(&span, end).await,
                None => {}
            }
            match next_span.zip(stream_result) {
                Some((span, Ok(report))) => {
                    #[cfg(feature = "fault-injection")]
                    if clast_faults::is_fault_set("hang_before_repair_audit") {
                        clast_faults::record_event("repair_hung", &self.volume.id);
                        std::future::pending::<()>().await;
                    }
                    self.record_rate(&span, &report);
                    unaudited = Some((span, report.ends));
                }
                Some((span, Err(failure))) => {
                    let stored_end = failure.stored_end;
                    self.handle_failure(&span, failure).await?;
                    if let Some(end) = stored_end
                        && span.audit_targets(&[end]).await.is_ok()
                    {
                        tracing::info!(volume = %self.volume.id, end, "kept the prefix of a failed span");
                        self.record_progress(&span, end).await;
                    }
                }
                None => {}
            }
        }
    }

    fn record_rate(&mut self, span: &RepairSpan<'_>, report: &StreamReport) {
        (self.stalls.avoided_helpers).extend(&report.overruled_nodes);
        self.constraints.excludes_sources |= report.is_throttled && has_one_row(&span.plan);
        // A move gets little of a busy disk, and the hops of a traced span read one after another.
        if !self.is_move && !span.is_traced() {
            let chains = span.plan.chains.iter();
            let last_hops = chains.filter_map(|chain| Some(chain.hops.last()?.node));
            (self.stalls).record_span(report.length, report.duration, last_hops);
        }
    }

    fn select_class(&self, view: &ClusterView, volume: &Volume) -> IoClass {
        let profile = self.coordinator.cluster.profile;
        if self.is_move {
            IoClass::Background
        } else if RepairPriority::new(profile, volume, view.topology()).is_urgent() {
            IoClass::UrgentRepair
        } else {
            IoClass::Repair
        }
    }

    /// Plans the first unreleased span at or after `offset`. If there is none, the span is empty
    /// and only extends the staged files to the committed length.
    fn plan_span(&self, offset: u64) -> Result<RepairSpan<'a>, RepairError> {
        let view = self.coordinator.cluster.get_view();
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
        let mut avoided_helpers = self.stalls.avoided_helpers.clone();
        let peer_health = &self.coordinator.peer_health;
        avoided_helpers.extend(
            volume
                .iter_nodes()
                .filter(|&node| is_silent(peer_health, node)),
        );
        avoided_helpers.extend(self.list_slow_helpers(view.topology(), volume));
        let partial = match volume.released.find_gaps(offset..length).into_iter().next() {
            Some(range) => {
                let plan_chains = |is_linear| {
                    let range = range.clone();
                    self.plan_chains(&view, volume, &targets, range, is_linear, &avoided_helpers)
                };
                match plan_chains(is_traced)? {
                    partial if self.overloads_hop(&view, &partial.plan) => plan_chains(true)?,
                    partial => partial,
                }
            }
            None => RangePlan {
                range: length..length,
                chains: vec![Chain {
                    hops: Vec::new(),
                    targets,
                }],
            }
            .into(),
        };
        self.check_fresh_rows(&view, volume, &partial)?;
        let (plan, mut volume) = (partial.plan, Arc::clone(volume));
        for substitution in &partial.substitutions {
            substitution.apply_to(Arc::make_mut(&mut volume));
        }
        let traced_chains = plan.chains.iter().filter(|_| is_traced);
        Ok(RepairSpan {
            coordinator: self.coordinator,
            traces: traced_chains.map(|_| TraceId(rand::random())).collect(),
            substitutions: partial.substitutions,
            omitted_slots: partial.omitted_slots,
            class: self.select_class(&view, &volume),
            avoided_helpers,
            hop_timeout: self.stalls.get_hop_timeout(),
            volume,
            view,
            plan,
        })
    }

    /// Returns whether the rate of a hop with sources would shorten the span, although `plan` could be linear.
    fn overloads_hop(&self, view: &ClusterView, plan: &RangePlan) -> bool {
        let max_length = get_batch_length(self.coordinator.cluster.profile);
        has_one_row(plan)
            && get_node_length_limit(view, &plan.chains)
                < max_length.min(plan.range.end - plan.range.start)
    }

    /// Returns the holders whose link or site is slow. If a newcomer is slow too, the fault may be the
    /// link between its site and the others, which a chain within that site does not use.
    fn list_slow_helpers(&self, topology: &Topology, volume: &Volume) -> Vec<NodeId> {
        let find_slow_site = |id| {
            let node = topology.get_node(id)?;
            (self.coordinator.peer_health.is_slow(node)).then_some(node.site)
        };
        let newcomers = self.transfers.iter().map(|transfer| transfer.node);
        let exempt_sites = Vec::from_iter(newcomers.filter_map(find_slow_site));
        (volume.slots.iter().map(|slot| slot.node))
            .filter(|&node| find_slow_site(node).is_some_and(|site| !exempt_sites.contains(&site)))
            .collect()
    }

    /// Fails if a transfer has a fresh row although the fragments of the old one may be needed.
    fn check_fresh_rows(
        &self,
        view: &ClusterView,
        volume: &Volume,
        partial: &PartialPlan,
    ) -> Result<(), RepairError> {
        let profile = self.coordinator.cluster.profile;
        let is_fresh =
            |transfer: &Transfer| transfer.row != volume.matrix.row(transfer.slot.as_usize());
        if volume.transfers.iter().any(is_fresh)
            && !(partial.omitted_slots.is_empty()
                && partial.substitutions.is_empty()
                && find_ranges_beyond_tolerance(profile, view.topology(), volume).is_empty())
        {
            return Err(RepairError::ExactRowsRequired);
        }
        Ok(())
    }

    fn plan_chains(
        &self,
        view: &ClusterView,
        volume: &Volume,
        targets: &[Target],
        range: Range<u64>,
        is_linear: bool,
        avoided_helpers: &BTreeSet<NodeId>,
    ) -> Result<PartialPlan, RepairError> {
        let volume = &*self.reverified.clear_marks(volume);
        let cluster = &self.coordinator.cluster;
        let build_planner = |constraints| ChainPlanner {
            profile: cluster.profile,
            topology: view.topology(),
            volume,
            constraints,
        };
        let mut constraints = self.constraints.clone();
        constraints.excludes_sources |= is_linear;
        for node in volume.iter_nodes() {
            let peers = view
                .get_findings(node)
                .into_iter()
                .flat_map(|findings| &findings.bad_peers);
            constraints.edges.extend(peers.map(|&peer| (node, peer)));
        }
        let mut preferred = constraints.clone();
        preferred.helpers.extend(avoided_helpers);
        // A slow helper, or an edge that failed in another transfer, is better than no repair.
        let planner = build_planner(&self.constraints);
        build_planner(&preferred)
            .plan_range(targets, range.clone())
            .or_else(|_| build_planner(&constraints).plan_range(targets, range.clone()))
            .or_else(|_| planner.plan_range(targets, range.clone()))
            .map(PartialPlan::from)
            .or_else(|error| {
                if may_omit_ranges(cluster) {
                    let constraints = &ChainConstraints {
                        skips_missing_helpers: is_written_off(cluster.profile, view, volume),
                        ..self.constraints.clone()
                    };
                    let planner = ChainPlanner {
                        constraints,
                        ..planner
                    };
                    planner.plan_partial_range(targets, range, &self.reverified.files)
                } else {
                    Err(error)
                }
            })
            .map_err(|error| {
                self.find_newcomer(|node| count_failed_peers(&self.constraints.edges, node) > 0)
                    .map_or(error.into(), |node| RepairError::NewcomerFailed { node })
            })
    }

    fn find_newcomer(&self, predicate: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        self.transfers
            .iter()
            .map(|transfer| transfer.node)
            .find(|&node| predicate(node))
    }

    async fn record_progress(&mut self, span: &RepairSpan<'_>, audited_length: u64) {
        for transfer in &self.transfers {
            if span.omitted_slots.contains(&transfer.slot) {
                let ranges = self.omitted.entry(transfer.generation).or_default();
                ranges.insert(span.plan.range.start..audited_length);
            }
        }
        self.audited_length = audited_length;
        self.failure_count = 0;
        if self.failure_time.elapsed() > AVOIDANCE_DURATION {
            self.failure_time = Instant::now();
            self.stalls = StallHistory::default();
            self.constraints = ChainConstraints::default();
        }
        let interval = CLUSTER_CHECKPOINT_INTERVAL * span.view.count_transferring_volumes() as u32;
        if self.checkpoint_time.elapsed() < interval.max(MIN_CHECKPOINT_INTERVAL) {
            return;
        }
        if let Err(error) = self.commit_checkpoint().await {
            tracing::debug!(volume = %self.volume.id, %error, "repair checkpoint failed");
        }
        self.checkpoint_time = Instant::now();
    }

    async fn commit_checkpoint(&self) -> Result<(), MetadataError> {
        let generations = self.transfers.iter().map(|transfer| transfer.generation);
        let metadata = &self.coordinator.cluster.metadata;
        metadata
            .record_repair_progress(
                self.volume.id,
                self.volume.epoch,
                generations.collect(),
                self.audited_length,
                self.omitted.clone(),
            )
            .await
    }

    /// Records the omitted ranges, without which the commit would count the slots as complete (I2).
    async fn commit_omissions(mut self) -> Result<Omissions, RepairError> {
        let cluster = &self.coordinator.cluster;
        let invalid = audit_omitted_ranges(cluster, self.volume, &mut self.omitted).await;
        if !self.omitted.is_empty() {
            self.commit_checkpoint().await?;
            deallocate_omitted_ranges(cluster, self.volume.id, &invalid).await?;
        }
        Ok(self.omitted)
    }

    /// Updates the constraints for the next plan, or fails if these targets should be given up.
    async fn handle_failure(
        &mut self,
        span: &RepairSpan<'_>,
        failure: SpanFailure,
    ) -> Result<(), RepairError> {
        let (profile, offset) = (self.coordinator.cluster.profile, span.plan.range.start);
        let diagnosis = span.diagnose_failure(&failure).await?;
        tracing::warn!(volume = %self.volume.id, offset, ?diagnosis, error = failure.error.to_string(), "repair span failed");
        match diagnosis {
            Diagnosis::Damage(damage) => {
                for (slot, range) in damage {
                    self.constraints
                        .ranges
                        .entry(slot)
                        .or_default()
                        .insert(range);
                }
            }
            Diagnosis::Released => {}
            Diagnosis::Outage(node) => self.stalls.record_outage(node),
            Diagnosis::Suspect(suspect) => {
                // Otherwise one node could cause a timeout on each of `tolerance + 1` edges.
                if failure.is_stall {
                    self.stalls.avoided_helpers.extend(suspect.get_nodes());
                }
                if !(failure.is_stall && self.stalls.has_short_timeout()) {
                    exclude_suspect(&mut self.constraints, suspect, profile.tolerance());
                }
                self.stalls.restore_timeout();
            }
            Diagnosis::Unknown => {
                if failure.is_stall
                    && let ChainError::HopUnreachable { hop, .. } = failure.error
                {
                    let hops = &span.plan.chains[failure.chain_index].hops;
                    self.stalls.avoided_helpers.insert(hops[hop].node);
                }
                self.trace_end = offset + get_batch_length(profile);
                self.constraints.excludes_sources = true;
            }
        }
        if let Some(node) = self.find_newcomer(|node| self.constraints.helpers.contains(&node)) {
            return Err(RepairError::NewcomerFailed { node });
        }
        self.failure_time = Instant::now();
        self.failure_count += 1;
        // More than damage in every slot and `tolerance` colluders can cause.
        if self.failure_count > self.volume.slots.len() + (profile.tolerance() + 1).pow(2) {
            return Err(RepairError::NoProgress {
                offset,
                failure_count: self.failure_count,
            });
        }
        Ok(())
    }
}
