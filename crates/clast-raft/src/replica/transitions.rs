//! The transitions that invariant I7 allows a replica. Each holds the lifecycle lock.

use openraft::EntryPayload;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};

use super::{DELETION_FILE, IDENTITY_FILE, Replica};
use crate::protocol::{LogSummary, Refusal, ReplicaReport, Resume};
use crate::storage::move_directory;
use crate::types::{Entry, LogId, Members, Membership, ReplicaId, Vote};

/// The latest IDs that a replica records, besides those that its memberships list.
pub(super) const MAX_INCARNATION_COUNT: usize = 32;

impl Replica {
    /// Runs the replica under a new ID, which no membership lists yet.
    pub(crate) async fn start_incarnation(&self, started_by: &str) -> Result<ReplicaId, Refusal> {
        let mut lifecycle = self.lock_lifecycle().await?;
        let id = ReplicaId::generate();
        let mut identity = lifecycle.identity.clone();
        identity.started_by = Some(started_by.to_owned());
        identity.incarnations.push(id);
        // A cold start needs the IDs that the memberships list, however many were not promoted since.
        if let Some(old_count @ 1..) = identity
            .incarnations
            .len()
            .checked_sub(MAX_INCARNATION_COUNT)
            && let Ok(log) = self.summarize_log().await
        {
            let recent_ids = identity.incarnations.split_off(old_count);
            identity.incarnations.retain(|id| {
                let mut memberships = std::iter::once(&log.effective).chain(&log.preceding);
                memberships.any(|membership| membership.get_node(id).is_some())
            });
            identity.incarnations.extend(recent_ids);
        }
        identity
            .write(&self.directory)
            .await
            .map_err(Refusal::from_transient)?;
        lifecycle.identity = identity;
        lifecycle.fenced_term = None;
        self.stop_instance().await;
        self.start_instance(id, None).await?;
        tracing::info!(group = %self.group, %id, "started a new incarnation");
        Ok(id)
    }

    /// Writes the group's first entry, which is the same on all `voters`, if the log is empty.
    ///
    /// Only a replica that was started as one of `voters` accepts it, so a repeated request can never
    /// create an empty copy of the group on wiped or damaged nodes.
    pub(crate) async fn initialize_log(&self, voters: Members) -> Result<(), Refusal> {
        let lifecycle = self.lock_lifecycle().await?;
        if !lifecycle
            .identity
            .incarnations
            .iter()
            .any(|id| voters.contains_key(id))
            || lifecycle.identity.lost_log_id.is_some()
        {
            return Err(Refusal::UnknownReplica);
        }
        if self.summarize_log().await?.last_log_id.is_some() {
            return Ok(());
        }
        let membership = Membership::new(vec![voters.keys().copied().collect()], voters)
            .map_err(|error| Refusal::Rejected(error.to_string()))?;
        let log_id = LogId::new(Vote::new(0, ReplicaId::RESERVED).leader_id, 0);
        self.run_while_stopped(async {
            if self.summarize_log().await?.last_log_id.is_none() {
                let entry = Entry {
                    log_id,
                    payload: EntryPayload::Membership(membership),
                };
                self.log
                    .clone()
                    .blocking_append([entry])
                    .await
                    .map_err(Refusal::from_transient)?;
            }
            Ok(())
        })
        .await
    }

    /// Durably moves to `term`, after which no earlier leader or candidate can count this replica.
    pub(crate) async fn fence_term(&self, term: u64) -> Result<ReplicaReport, Refusal> {
        let mut lifecycle = self.lock_lifecycle().await?;
        let report = self
            .run_while_stopped(async {
                let report = self.build_report(&lifecycle).await?;
                if report.log.term >= term {
                    return Err(Refusal::Unavailable(format!(
                        "term {term} is not above the current term {}",
                        report.log.term
                    )));
                }
                let vote = Vote::new(term, ReplicaId::RESERVED);
                self.log
                    .clone()
                    .save_vote(&vote)
                    .await
                    .map_err(Refusal::from_transient)?;
                Ok(report)
            })
            .await?;
        lifecycle.fenced_term = Some(term);
        Ok(report)
    }

    /// Runs the replica under an ID that it had before, as the cold start that fenced it decided.
    pub(crate) async fn resume_incarnation(&self, request: Resume) -> Result<(), Refusal> {
        let Resume {
            term,
            id,
            best_log_id,
            ..
        } = request;
        let lifecycle = self.lock_lifecycle().await?;
        if lifecycle.fenced_term != Some(term) || !lifecycle.identity.incarnations.contains(&id) {
            return Err(Refusal::Unavailable(format!(
                "replica {id} is not fenced at term {term}"
            )));
        }
        if self
            .get_instance()
            .is_none_or(|instance| instance.id != id || instance.is_behind())
        {
            self.stop_instance().await;
            self.start_instance(id, best_log_id).await?;
            tracing::info!(group = %self.group, %id, term, "resumed after a cold start");
        }
        Ok(())
    }

    /// Closes the replica and makes its directory invalid, if `is_obsolete` holds once it has stopped.
    pub(crate) async fn invalidate_if(
        &self,
        is_obsolete: impl Fn(&LogSummary) -> bool,
    ) -> Result<bool, Refusal> {
        let _lifecycle = self.lock_lifecycle().await?;
        if !is_obsolete(&self.summarize_log().await?) {
            return Ok(false);
        }
        // If an entry arrives in between, the replica stays stopped until its leader starts it again.
        self.stop_instance().await;
        if !is_obsolete(&self.summarize_log().await?) {
            return Ok(false);
        }
        move_directory(
            &self.directory.join(IDENTITY_FILE),
            &self.directory.join(DELETION_FILE),
        )
        .await
        .map_err(Refusal::from_transient)?;
        self.closed.cancel();
        let (store_closed, directory) = (self.store.closed.clone(), self.directory.clone());
        tokio::spawn(async move {
            store_closed.cancelled().await;
            if let Err(error) = tokio::fs::remove_dir_all(&directory).await {
                tracing::warn!(directory = %directory.display(), %error, "cannot delete a replica");
            }
        });
        Ok(true)
    }

    /// Runs `operation` with exclusive access to the storage, then restarts the instance, if any.
    async fn run_while_stopped<T>(
        &self,
        operation: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let stopped = self
            .stop_instance()
            .await
            .map(|instance| (instance.id, instance.best_log_id));
        let result = operation.await;
        if let Some((id, best_log_id)) = stopped {
            self.start_instance(id, best_log_id).await?;
        }
        result
    }
}
