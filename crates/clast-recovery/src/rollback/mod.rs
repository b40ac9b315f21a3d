//! Detects metadata that is older than the slot files, as after every voter was restored from a backup.
//!
//! Raft cannot notice that. Acknowledged data then looks like an uncommitted tail, a superseded file
//! or the part of an expired upload, and new volumes would get the names of existing files. So a
//! gateway compares the slot files with the metadata before it changes any. While they prove a lost
//! history it changes none, which also preserves the proof for other gateways and for the recovery.
//!
//! A shard that is older than `cluster` leaves no such trace. Its [position](clast_metadata::ShardPosition) shows it.

mod absent_nodes;
mod cold_start;
mod copies;
mod open_cluster;
mod proof;
mod tail;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Node, NodeId, VolumeId};
use clast_rpc::FormatVersion;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::history::{HistoryGuard, HistoryState};
use clast_runtime::names::format_names;
use clast_stripes::write::HolderCheck;
use tokio::time::{Instant, sleep, timeout};

use self::absent_nodes::{assess_absent_nodes, is_loss_accepted};
use self::cold_start::may_precede_cold_start;
pub(crate) use self::copies::compare_with_shard;
pub(crate) use self::open_cluster::{TailAction, examine_tails};
use self::proof::{Comparison, SlotFileSurvey};
use super::slot_files::iter_live_nodes;
use super::volume_marks::{compare_marks_of_nodes, store_volume_mark};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a starting gateway waits for enough nodes and shards to complete its first check.
const FIRST_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time between two later checks, each of which sends a request to every node.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the delay that a shard without a quorum adds to each check.
const SHARD_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Compares the slot files with the metadata, and records the result in `history`.
#[derive(Clone)]
pub struct HistoryChecker {
    pub cluster: Arc<ClusterHandle>,
    pub history: HistoryGuard,
}

impl HistoryChecker {
    /// Checks the files of all nodes at the start, and again whenever a node that was missing answers.
    /// Only that node lists all its files. The others list the volumes in which some file was ahead.
    /// The positions of the shards are checked in every round.
    pub async fn monitor_history(self) {
        let (profile, deadline) = (self.cluster.profile, Instant::now() + FIRST_CHECK_TIMEOUT);
        let (mut listed_nodes, mut volumes, mut has_failed) =
            (BTreeSet::new(), BTreeSet::new(), false);
        let (mut last_survey, mut is_first_round) = (SlotFileSurvey::default(), true);
        // Every lost history precedes this process, so the end of a reconciliation does not renew the risk.
        let accepted_volumes = BTreeSet::from_iter(
            (self.cluster.get_view().archive_volumes())
                .filter(|volume| volume.is_unreconciled())
                .map(|volume| volume.id),
        );
        while self.history.check_history().is_ok() {
            // This check would hide the planted bug from the history checker, which it is meant to test.
            #[cfg(feature = "fault-injection")]
            if clast_faults::is_fault_set("bug_vote_from_old_disk") {
                return self.history.record_result(HistoryState::Consistent);
            }
            let shard_check = self.history.check_shards(&self.cluster.metadata);
            let are_shards_checked =
                matches!(timeout(SHARD_CHECK_TIMEOUT, shard_check).await, Ok(Ok(())));
            let view = self.cluster.get_view();
            let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
            listed_nodes.retain(|&id| view.topology().get_node(id).is_some_and(Node::is_up));
            let (old_nodes, new_nodes): (Vec<_>, Vec<_>) =
                (nodes.iter().copied()).partition(|node| listed_nodes.contains(&node.id));
            let mut survey = SlotFileSurvey::default();
            // Requests wait for the first round, which needs all but `tolerance` nodes.
            let required_count = match std::mem::take(&mut is_first_round) {
                true => {
                    view.topology().nodes().len().max(profile.min_slot_count())
                        - profile.tolerance()
                }
                false => new_nodes.len(),
            };
            (survey.add_prompt_nodes(&self.cluster, &new_nodes, None, required_count)).await;
            if has_failed || !survey.nodes.is_empty() {
                volumes.extend(survey.list_volumes(&view));
                survey
                    .add_nodes(&self.cluster, &old_nodes, Some(volumes))
                    .await;
                let result = (self.check_survey(&survey, |_| true).await).inspect_err(
                    |error| tracing::debug!(%error, "the check of the slot files failed"),
                );
                has_failed = result.is_err();
                // These count as missing, so the next check includes their tails again.
                for silent_holder in result.unwrap_or_default() {
                    survey.nodes.remove(&silent_holder);
                }
                // Their disks may be mounted late, so they are listed until the result is conclusive.
                if !self.history.is_history_consistent() {
                    (survey.nodes).retain(|node| !survey.incomplete_nodes.contains(node));
                }
                (volumes, listed_nodes) = (survey.list_volumes(&view), survey.nodes.clone());
                last_survey = survey;
            }
            let is_complete = are_shards_checked
                && !has_failed
                && (&listed_nodes | &last_survey.incomplete_nodes).len() + profile.tolerance()
                    >= nodes.len().max(profile.min_slot_count());
            let mut delay = POLL_INTERVAL;
            if is_complete || Instant::now() >= deadline {
                delay = MIN_CHECK_INTERVAL;
                if !self.history.is_history_consistent() {
                    let assessment = self.assess_survey(
                        &last_survey,
                        &listed_nodes,
                        &accepted_volumes,
                        has_failed,
                    );
                    self.history.record_result(assessment.await);
                }
            }
            let (_, result) = tokio::join!(
                sleep(delay),
                timeout(delay, self.cluster.metadata.record_shard_positions())
            );
            if let Ok(Err(error)) = result {
                tracing::debug!(%error, "recording the positions of the shards will be retried");
            }
        }
    }

    /// Returns the result of a `survey` of `listed_nodes` that has given no proof. If its check `has_failed`,
    /// its decodable tails are unexamined. An operator has accepted the risk of `accepted_volumes`.
    async fn assess_survey(
        &self,
        survey: &SlotFileSurvey,
        listed_nodes: &BTreeSet<NodeId>,
        accepted_volumes: &BTreeSet<VolumeId>,
        has_failed: bool,
    ) -> HistoryState {
        let (cluster, view) = (&*self.cluster, self.cluster.get_view());
        let absent = assess_absent_nodes(cluster.profile, &view, survey, listed_nodes);
        let responders = &(listed_nodes | &survey.incomplete_nodes);
        let mut volumes = BTreeSet::new();
        for (volume, file_count) in absent.unchecked_volumes {
            let tail = survey.get_tail(&view, volume);
            // A lost history wrote in the current write epoch or a later one.
            let is_current = (tail.files.iter())
                .any(|(_, header)| header.write_epoch >= volume.current_write_epoch());
            // So few files may all be stale, so what they lack is no evidence.
            let lacks_witnesses = file_count <= cluster.profile.tolerance();
            // The audit of a suspected tail is not repeated. A voter may only have missed a request.
            if !accepted_volumes.contains(&volume.id)
                && (lacks_witnesses || is_current)
                && may_precede_cold_start(cluster, &view, volume, responders).await
                && (lacks_witnesses
                    || self.history.is_volume_suspected(volume.id)
                    || tail.may_have_copy(cluster).await)
            {
                volumes.insert(volume.id);
            }
        }
        for tail in survey.find_tails(cluster.profile, &view, |_| has_failed) {
            if !is_loss_accepted(&view, tail.volume)
                && may_precede_cold_start(cluster, &view, tail.volume, responders).await
            {
                volumes.insert(tail.volume.id);
            }
        }
        let may_hide_volume =
            absent.may_hold_unknown_volume && !self.confirm_volume_table(&view, listed_nodes).await;
        let reason = match format_names(absent.nodes.iter().map(|node| &node.name)) {
            _ if has_failed => "the tail of a volume could not be examined".to_owned(),
            Some(names) => format!("these nodes have not shown all their slot files: {names}"),
            None => "the running holders have lost their slot files".to_owned(),
        };
        if may_hide_volume || !volumes.is_empty() {
            HistoryState::Suspected { reason, volumes }
        } else if has_failed || absent.may_complete_proof {
            HistoryState::Inconclusive(reason)
        } else {
            HistoryState::Consistent
        }
    }

    /// Returns whether more of `nodes` than the tolerance have a volume mark, and none has that of a volume
    /// which the table lacks. Records the proof if one has.
    async fn confirm_volume_table(&self, view: &ClusterView, nodes: &BTreeSet<NodeId>) -> bool {
        if self.cluster.rpc.get_active_format() < FormatVersion::V17 {
            return false;
        }
        let nodes = nodes.iter().filter_map(|&id| view.topology().get_node(id));
        let peers = Vec::from_iter(nodes.map(get_peer));
        let Ok(comparison) = compare_marks_of_nodes(&self.cluster, &peers, peers.len()).await
        else {
            return false;
        };
        if let Some(proof) = comparison.proof {
            self.history.record_proof(proof);
            return false;
        }
        comparison.mark_count > self.cluster.profile.tolerance()
    }

    /// Fails if `survey` proves a lost history. Otherwise keeps each tail of a volume that `is_selected`,
    /// if a lost history may have committed it. Returns the holders that did not answer an audit.
    async fn check_survey(
        &self,
        survey: &SlotFileSurvey,
        is_selected: impl Fn(VolumeId) -> bool,
    ) -> Result<Vec<NodeId>, MetadataError> {
        let view = self.cluster.refresh_view().await?;
        if self.cluster.watcher.has_rolled_back() {
            let message = "the cluster group has returned to an earlier state";
            return Err(MetadataError::Unavailable(message.to_owned()));
        }
        let tails = survey.find_tails(self.cluster.profile, &view, is_selected);
        let closed_shards = BTreeSet::new();
        let comparison = survey.compare_with_metadata(&self.cluster, &view, &tails, &closed_shards);
        if let Comparison::LostHistory(proof) = comparison.await? {
            self.history.record_proof(proof);
        }
        self.history.check_history()?;
        let mut silent_holders = Vec::new();
        for tail in &tails {
            // One holder causes at most one timeout.
            if !(tail.files.iter()).any(|(node, _)| silent_holders.contains(&node.id)) {
                silent_holders.extend(tail.keep_records(&self.cluster).await?);
            }
        }
        Ok(silent_holders)
    }
}

#[async_trait]
impl HolderCheck for HistoryChecker {
    async fn check_holders(
        &self,
        view: &ClusterView,
        holders: &[NodeId],
        reopened: Option<VolumeId>,
    ) -> Result<Vec<NodeId>, MetadataError> {
        let nodes = Vec::from_iter((holders.iter()).filter_map(|&id| view.topology().get_node(id)));
        let mut survey = SlotFileSurvey::default();
        let volumes = BTreeSet::from_iter(reopened);
        survey.add_nodes(&self.cluster, &nodes, Some(volumes)).await;
        let mut silent_holders = holders.to_vec();
        silent_holders.retain(|holder| !survey.nodes.contains(holder));
        #[cfg(feature = "fault-injection")]
        if reopened.is_none() {
            clast_objects::faults::wait_while_set("pause_volume_creation").await;
        }
        if silent_holders.is_empty() {
            return self.check_survey(&survey, |id| Some(id) == reopened).await;
        }
        Ok(silent_holders)
    }

    async fn record_creation(&self, id: VolumeId) {
        store_volume_mark(&self.cluster, id).await;
    }
}
