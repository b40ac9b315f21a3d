//! Fills and audits the staged slot files of a volume.
//!
//! Each group advances on its own, span by span, and audits one span while it streams the next.
//! The helpers are planned anew for every span, so a helper that dies, stalls or has a damaged
//! range costs at most two spans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_planner::repair::{Chain, ChainPlanner, RangePlan, Target, UnrepairableRange};
use clast_planner::{Transfer, Volume};
use futures::future::OptionFuture;

use super::RepairError;
use super::coordinator::Coordinator;
use super::failures::{FailureHistory, Suspect};
use super::span::{Span, SpanFailure};
use crate::context::DamageReport;

/// The number of consecutive failures after which the volume returns to the queue.
const MAX_FAILURE_COUNT: usize = 32;
/// Gives a restarting node, or the failure detector, time before a failed span is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How often the audited prefix is committed, which bounds the work that a takeover repeats.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);

/// Returns once all transfers of `volume` are durable and audited over its committed length.
pub(super) async fn run_transfers(
    coordinator: &Coordinator,
    volume: &Arc<Volume>,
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
            transfers,
            audited_length,
            checkpoint_time: Instant::now(),
            history: FailureHistory::default(),
            failure_count: 0,
        };
        runs.push(transfer.transfer_spans());
    }
    futures::future::try_join_all(runs).await.map(drop)
}

struct GroupTransfer<'a> {
    coordinator: &'a Coordinator,
    volume: &'a Arc<Volume>,
    transfers: Vec<&'a Transfer>,
    audited_length: u64,
    checkpoint_time: Instant,
    history: FailureHistory,
    /// The number of failures since `audited_length` last advanced.
    failure_count: usize,
}

impl<'a> GroupTransfer<'a> {
    async fn transfer_spans(mut self) -> Result<(), RepairError> {
        let length = self.volume.committed_length;
        let mut unaudited: Option<(Span, u64)> = None;
        loop {
            let next_span = match unaudited {
                Some((_, end)) if end == length => None,
                Some((_, end)) => Some(self.plan_span(end)?),
                None => Some(self.plan_span(self.audited_length)?),
            };
            let audit = unaudited
                .as_ref()
                .map(|(span, end)| span.audit_targets(*end));
            let stream = next_span.as_ref().map(Span::stream_records);
            let (audit_result, stream_result) =
                tokio::join!(OptionFuture::from(audit), OptionFuture::from(stream));

            let audited_end = unaudited.take().map(|(_, end)| end);
            if let Some(Err(failure)) = audit_result {
                self.handle_failure(failure).await?;
                continue;
            }
            match audited_end {
                Some(end) if end == length => return Ok(()),
                Some(end) => self.record_progress(end).await,
                None => {}
            }
            match stream_result.transpose() {
                Ok(end) => unaudited = next_span.zip(end),
                Err(failure) => self.handle_failure(failure).await?,
            }
        }
    }

    /// Plans the first unreleased span at or after `offset`. If there is none, the span is empty
    /// and only extends the staged files to the committed length.
    fn plan_span(&self, offset: u64) -> Result<Span<'a>, UnrepairableRange> {
        let context = &self.coordinator.context;
        let view = context.cluster.get_view();
        // Damaged and released ranges change without a new epoch.
        let current = view.get_volume(self.volume.id);
        let volume = current
            .filter(|current| current.epoch == self.volume.epoch)
            .unwrap_or(self.volume);
        let planner = ChainPlanner {
            profile: context.profile,
            topology: view.topology(),
            volume,
            exclusions: &self.history.get_exclusions(Instant::now()),
        };
        let targets: Vec<_> = self.transfers.iter().copied().map(Target::from).collect();
        let length = volume.committed_length;
        let plan = match volume.released.find_gaps(offset..length).into_iter().next() {
            Some(range) => planner.plan_range(&targets, range)?,
            None => RangePlan {
                range: length..length,
                chains: vec![Chain {
                    hops: Vec::new(),
                    targets,
                }],
            },
        };
        Ok(Span {
            coordinator: self.coordinator,
            topology: Arc::clone(view.topology()),
            volume: Arc::clone(volume),
            plan,
        })
    }

    async fn record_progress(&mut self, audited_length: u64) {
        self.audited_length = audited_length;
        self.failure_count = 0;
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
    async fn handle_failure(&mut self, failure: SpanFailure) -> Result<(), RepairError> {
        let SpanFailure {
            message,
            damage,
            suspect,
        } = failure;
        let offset = self.audited_length;
        tracing::warn!(volume = %self.volume.id, offset, ?suspect, ?damage, error = message, "repair span failed");
        for (slot, range) in &damage {
            self.history.record_damage(*slot, range.clone());
            let file = self.volume.get_slot_file(*slot);
            self.coordinator.context.report_damage(DamageReport {
                file,
                range: range.clone(),
            });
        }
        if damage.is_empty() {
            self.record_suspect(suspect)?;
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.failure_count += 1;
        if self.failure_count == MAX_FAILURE_COUNT {
            return Err(RepairError::NoProgress {
                offset,
                failure_count: self.failure_count,
            });
        }
        Ok(())
    }

    fn record_suspect(&mut self, suspect: Suspect) -> Result<(), RepairError> {
        if !self.history.record_failure(suspect, Instant::now()) {
            return Ok(());
        }
        match suspect {
            Suspect::Newcomer(node) => Err(RepairError::NewcomerFailed { node }),
            // If deliveries from different senders fail, the newcomer is their common cause.
            Suspect::Edge { receiver, .. }
                if self
                    .transfers
                    .iter()
                    .any(|transfer| transfer.node == receiver) =>
            {
                self.record_suspect(Suspect::Newcomer(receiver))
            }
            Suspect::Helper(_) | Suspect::Edge { .. } => Ok(()),
        }
    }
}
