//! Detects metadata that is older than the slot files, as after every voter was restored from a backup.
//!
//! Raft cannot notice that. Acknowledged data then looks like an uncommitted tail, a superseded file
//! or the part of an expired upload, and new volumes would get the names of existing files. So a
//! gateway compares the slot files with the metadata before it changes any. While they prove a lost
//! history it changes none, which also preserves the proof for other gateways and for the recovery.

mod proof;
mod tail;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Node, NodeId, VolumeId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(super) use self::proof::SlotFileSurvey;
use super::slot_files::iter_live_nodes;
use crate::context::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a starting gateway waits for enough nodes and shards to complete its first check.
const FIRST_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// The least time between two later checks, each of which sends a request to every node.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// What this process has found out about the history of the metadata.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum HistoryState {
    #[default]
    Unchecked,
    /// No reachable slot file contradicts the metadata, but too many are unchecked to rule it out.
    Inconclusive,
    /// At most the tolerated number of holders was missing in a check that found no contradiction.
    Consistent,
    /// Has a description of the proof. Final, because a recovery restarts the process.
    Lost(String),
}

pub(crate) type HistoryWatch = watch::Sender<HistoryState>;

impl Context {
    /// Fails if slot files have proven a lost history.
    pub(crate) fn check_history(&self) -> Result<(), MetadataError> {
        self.format_lost_history()
            .map_or(Ok(()), |message| Err(MetadataError::Unavailable(message)))
    }

    /// Returns whether enough slot files have been checked to destroy data on the metadata's word (I10).
    pub(crate) fn is_history_consistent(&self) -> bool {
        *self.history_state.borrow() == HistoryState::Consistent
    }

    /// Waits for the first check, and then calls [`Self::check_history`].
    pub(crate) async fn confirm_history(&self) -> Result<(), MetadataError> {
        self.wait_for_history(|state| *state != HistoryState::Unchecked)
            .await;
        self.check_history()
    }

    /// Spawns a task that changes or judges slot files. It starts after the first check, and is dropped if
    /// a history turns out to be lost.
    pub(crate) fn spawn_after_history_check(
        self: &Arc<Self>,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let (context, task) = (self.clone(), Box::pin(task));
        self.spawn(async move {
            if context.confirm_history().await.is_ok() {
                tokio::select! {
                    () = context.wait_for_history(|state| matches!(state, HistoryState::Lost(_))) => {}
                    () = task => {}
                }
            }
        });
    }

    async fn wait_for_history(&self, predicate: impl FnMut(&HistoryState) -> bool) {
        drop(self.history_state.subscribe().wait_for(predicate).await);
    }

    fn format_lost_history(&self) -> Option<String> {
        let HistoryState::Lost(proof) = &*self.history_state.borrow() else {
            return None;
        };
        Some(format!(
            "The metadata is older than the slot files: {proof}. Writes, listings and repairs are \
             stopped. Run `clast cluster recover` to restore the missing keys."
        ))
    }
}

/// Returns the status notice about a lost history, if slot files have proven one.
pub(crate) fn describe_lost_history(context: &Context, _: &ClusterView) -> Option<String> {
    context.format_lost_history()
}

/// Checks the files of all nodes at the start, and again whenever a node that was missing answers.
/// Only that node lists all its files. The others list the volumes in which some file was ahead.
pub(crate) async fn monitor_history(context: Arc<Context>) {
    let (profile, deadline) = (context.profile, Instant::now() + FIRST_CHECK_TIMEOUT);
    let (mut listed_nodes, mut volumes, mut has_failed) = (BTreeSet::new(), BTreeSet::new(), false);
    while context.check_history().is_ok() {
        let view = context.cluster.get_view();
        let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
        listed_nodes.retain(|&id| view.topology().get_node(id).is_some_and(Node::is_up));
        let (old_nodes, new_nodes): (Vec<_>, Vec<_>) =
            (nodes.iter().copied()).partition(|node| listed_nodes.contains(&node.id));
        let mut survey = SlotFileSurvey::default();
        survey.add_nodes(&context, &new_nodes, None).await;
        if has_failed || !survey.nodes.is_empty() {
            volumes.extend(survey.list_volumes(&view));
            survey.add_nodes(&context, &old_nodes, Some(volumes)).await;
            let result = (check_survey(&context, &survey, |_| true).await)
                .inspect_err(|error| tracing::debug!(%error, "the check of the slot files failed"));
            has_failed = result.is_err();
            // These count as missing, so the next check includes their tails again.
            for silent_holder in result.unwrap_or_default() {
                survey.nodes.remove(&silent_holder);
            }
            (volumes, listed_nodes) = (survey.list_volumes(&view), survey.nodes);
        }
        let is_complete = !has_failed
            && listed_nodes.len() + profile.tolerance() >= nodes.len().max(profile.slot_count());
        let mut delay = POLL_INTERVAL;
        if is_complete || Instant::now() >= deadline {
            delay = MIN_CHECK_INTERVAL;
            let missing_holders = view.topology().nodes().filter(|node| {
                !listed_nodes.contains(&node.id) && view.count_node_volumes(node.id) > 0
            });
            let result = match has_failed || missing_holders.count() > profile.tolerance() {
                true => HistoryState::Inconclusive,
                false => HistoryState::Consistent,
            };
            context.history_state.send_modify(|state| {
                if matches!(state, HistoryState::Unchecked | HistoryState::Inconclusive) {
                    *state = result;
                }
            });
        }
        sleep(delay).await;
    }
}

/// Checks the files of `holders` before a volume is created on them, or before the volume
/// `reopened` is truncated. Returns the holders that did not answer, without which nothing is checked.
pub(crate) async fn check_holders(
    context: &Context,
    view: &ClusterView,
    holders: &[NodeId],
    reopened: Option<VolumeId>,
) -> Result<Vec<NodeId>, MetadataError> {
    let nodes = Vec::from_iter((holders.iter()).filter_map(|&id| view.topology().get_node(id)));
    let mut survey = SlotFileSurvey::default();
    let volumes = BTreeSet::from_iter(reopened);
    survey.add_nodes(context, &nodes, Some(volumes)).await;
    let mut silent_holders = holders.to_vec();
    silent_holders.retain(|holder| !survey.nodes.contains(holder));
    if silent_holders.is_empty() {
        return check_survey(context, &survey, |id| Some(id) == reopened).await;
    }
    Ok(silent_holders)
}

/// Fails if `survey` proves a lost history. Otherwise keeps each tail of a volume that `is_selected`,
/// if a lost history may have committed it. Returns the holders that did not answer an audit.
async fn check_survey(
    context: &Context,
    survey: &SlotFileSurvey,
    is_selected: impl Fn(VolumeId) -> bool,
) -> Result<Vec<NodeId>, MetadataError> {
    let view = context.cluster.refresh().await?;
    if context.cluster.has_rolled_back() {
        let message = "the cluster group has returned to an earlier state";
        return Err(MetadataError::Unavailable(message.to_owned()));
    }
    let tails = survey.find_tails(context.profile, &view, is_selected);
    if let Some(proof) = survey.prove_lost_history(context, &view, &tails).await? {
        tracing::error!(
            proof,
            "the metadata is older than the slot files; run `clast cluster recover`"
        );
        context
            .history_state
            .send_replace(HistoryState::Lost(proof));
    }
    context.check_history()?;
    let mut silent_holders = Vec::new();
    for tail in &tails {
        // One holder causes at most one timeout.
        if !(tail.files.iter()).any(|(node, _)| silent_holders.contains(&node.id)) {
            silent_holders.extend(tail.keep_records(context).await?);
        }
    }
    Ok(silent_holders)
}
