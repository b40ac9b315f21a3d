//! Stops changes to slot files while the metadata is known to be older than they are.

use std::collections::BTreeSet;
use std::time::Duration;

use clast_metadata::{MetadataClient, MetadataError};
use clast_planner::VolumeId;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::names::format_names;

/// Covers the check that follows the return of a node.
const CONCLUSION_TIMEOUT: Duration = Duration::from_secs(6);

/// What this process has found out about the history of the metadata.
#[derive(Clone, Default, PartialEq)]
pub enum HistoryState {
    #[default]
    Unchecked,
    /// No reachable slot file contradicts the metadata, but too many are unchecked to destroy data on its word.
    /// Has a description of what is unchecked.
    Inconclusive(String),
    /// Like [`Self::Inconclusive`], and a lost history may have published keys that no check can find: in the
    /// tails of `volumes` or, if there are none, in a volume that the table lacks.
    Suspected {
        reason: String,
        volumes: BTreeSet<VolumeId>,
    },
    /// The checked slot files rule out a lost history, or an operator has given up the others.
    Consistent,
    /// Has a description of the proof. Final, because a recovery restarts the process.
    Lost(String),
}

/// The latest [`HistoryState`]. A clone refers to the same state.
#[derive(Clone, Default)]
pub struct HistoryGuard(watch::Sender<HistoryState>);

impl HistoryGuard {
    /// Records the `result` of a check. Only a proof of a lost history replaces a conclusive result.
    pub fn record_result(&self, result: HistoryState) {
        self.0.send_modify(|state| {
            if !matches!(state, HistoryState::Consistent | HistoryState::Lost(_))
                || matches!(result, HistoryState::Lost(_))
            {
                *state = result;
            }
        });
    }

    /// Records `proof` of a lost history, and logs the first one.
    pub fn record_proof(&self, proof: String) {
        if self.check_history().is_ok() {
            tracing::error!(
                proof,
                "the metadata is older than the slot files; run `clast cluster recover`"
            );
            self.record_result(HistoryState::Lost(proof));
        }
    }

    /// Compares every shard with what `cluster` has recorded of it, and then calls [`Self::check_history`].
    /// Fails if a shard does not answer.
    pub async fn check_shards(&self, metadata: &MetadataClient) -> Result<(), MetadataError> {
        let shards = 0..metadata.raft().get_catalog_shard_count();
        if let Some(proof) = metadata.find_outdated_shard(shards).await? {
            self.record_proof(proof);
        }
        self.check_history()
    }

    /// Fails if slot files have proven a lost history.
    pub fn check_history(&self) -> Result<(), MetadataError> {
        self.format_lost_history()
            .map_or(Ok(()), |message| Err(MetadataError::Unavailable(message)))
    }

    /// Returns whether enough slot files have been checked to destroy data on the metadata's word (I10).
    pub fn is_history_consistent(&self) -> bool {
        *self.0.borrow() == HistoryState::Consistent
    }

    /// Waits briefly for a conclusive result. Without one, it returns what is unchecked.
    pub async fn describe_unchecked_files(&self) -> Option<String> {
        let conclusion = self.wait_for_history(|state| {
            matches!(state, HistoryState::Consistent | HistoryState::Lost(_))
        });
        timeout(CONCLUSION_TIMEOUT, conclusion).await.err()?;
        match &*self.0.borrow() {
            HistoryState::Unchecked => Some("the first check has not ended".to_owned()),
            HistoryState::Inconclusive(reason) | HistoryState::Suspected { reason, .. } => {
                Some(reason.clone())
            }
            HistoryState::Consistent | HistoryState::Lost(_) => None,
        }
    }

    /// Waits for the first check, and then calls [`Self::check_history`].
    pub async fn confirm_history(&self) -> Result<(), MetadataError> {
        self.wait_for_history(|state| *state != HistoryState::Unchecked)
            .await;
        self.check_history()
    }

    /// Like [`Self::confirm_history`], for an answer that depends on the absence of a key or a bucket.
    pub async fn confirm_absence(&self) -> Result<(), MetadataError> {
        self.confirm_history().await?;
        self.check_suspicion()
    }

    /// Fails while the catalog may lack keys whose manifest copies cannot be decoded.
    pub fn check_suspicion(&self) -> Result<(), MetadataError> {
        let HistoryState::Suspected { reason, volumes } = &*self.0.borrow() else {
            return Ok(());
        };
        let volumes = Vec::from_iter(volumes.iter().map(VolumeId::to_string));
        let remedy = match format_names(volumes.iter()) {
            Some(ids) => format!(
                "keys may be at the end of volume {ids}, and {reason}. Start the absent nodes. If they \
                 cannot return, run `clast volume finalize ID --accept-data-loss` for each such volume; \
                 if a backup was restored, its later keys are then reported as absent"
            ),
            None => format!(
                "keys may be in a volume that it lacks, and {reason}. Start the absent nodes. If they \
                 cannot return, run `clast cluster remove` for them"
            ),
        };
        Err(MetadataError::Unavailable(format!(
            "The metadata may be from a backup, so listings, time queries and unknown keys are refused: {remedy}."
        )))
    }

    /// Returns whether the tail of `volume` causes [`HistoryState::Suspected`].
    pub fn is_volume_suspected(&self, volume: VolumeId) -> bool {
        matches!(&*self.0.borrow(), HistoryState::Suspected { volumes, .. } if volumes.contains(&volume))
    }

    pub(crate) async fn wait_for_history(&self, predicate: impl FnMut(&HistoryState) -> bool) {
        drop(self.0.subscribe().wait_for(predicate).await);
    }

    /// Returns the status notice, while an inconclusive result keeps this gateway from freeing space.
    pub fn format_inconclusive_history(&self) -> Option<String> {
        if let Err(MetadataError::Unavailable(message)) = self.check_suspicion() {
            return Some(message);
        }
        let HistoryState::Inconclusive(reason) = &*self.0.borrow() else {
            return None;
        };
        Some(format!(
            "This gateway frees no space and expires no upload until it can rule out that the \
             metadata is from a backup, and {reason}. Start or remove the absent nodes."
        ))
    }

    /// Returns the message for operators and clients, if the history is lost.
    pub fn format_lost_history(&self) -> Option<String> {
        let HistoryState::Lost(proof) = &*self.0.borrow() else {
            return None;
        };
        Some(format!(
            "The metadata is older than the slot files: {proof}. Writes, listings and repairs are \
             stopped. Run `clast cluster recover` to restore the missing keys."
        ))
    }
}
