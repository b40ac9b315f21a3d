//! Turns a surviving replica into the first replica of a restored group.

use bytes::Bytes;
use clast_rpc::FormatVersion;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{EntryPayload, LogIdOptionExt};

use super::{Replica, ReplicaIdentity};
use crate::protocol::Refusal;
use crate::types::{
    BootstrapId, Command, Entry, LogId, Member, Members, Membership, ReplicaId, Vote,
};

/// The recovery epoch is the high part of a term, so any log of a restored group is more advanced
/// than every log that the recovery superseded.
const EPOCH_TERM_SHIFT: u32 = 32;

impl Replica {
    /// Stops the Raft instance, if there is one.
    pub(crate) async fn stop(&self) {
        let _lifecycle = self.lifecycle.lock().await;
        self.stop_instance().await;
    }

    /// Appends `command` and a membership of `member` alone, closes this replica, and returns its
    /// running successor on the same store.
    ///
    /// The identity file changes last, so a crash before that leaves a superseded replica, which
    /// the next recovery restores again.
    pub(crate) async fn restore_group(
        &self,
        bootstrap_id: BootstrapId,
        member: Member,
        command: Bytes,
    ) -> Result<Self, Refusal> {
        let _lifecycle = self.lock_lifecycle().await?;
        self.stop_instance().await;
        let id = ReplicaId::generate();
        let membership = Membership::new(vec![[id].into()], Members::from([(id, member)]))
            .map_err(|error| Refusal::Rejected(error.to_string()))?;
        let summary = self.summarize_log().await?;
        let epoch_term = u64::from(bootstrap_id.recovery_epoch) << EPOCH_TERM_SHIFT;
        let vote = Vote::new(epoch_term.max(summary.term + 1), ReplicaId::RESERVED);
        // The survivor's log may end before the activation of the format that `command` has.
        let version = self.peers.rpc.get_active_format();
        let payloads = (version > FormatVersion::V1)
            .then_some(Command::ActivateFormat(version))
            .into_iter()
            .chain([Command::Machine(command)])
            .map(EntryPayload::Normal)
            .chain([EntryPayload::Membership(membership)]);
        let entries = (summary.last_log_id.next_index()..)
            .zip(payloads)
            .map(|(index, payload)| Entry {
                log_id: LogId::new(vote.leader_id, index),
                payload,
            });
        self.extend_log(summary.last_log_id, vote, entries.collect())
            .await
            .map_err(Refusal::from_transient)?;

        let identity = ReplicaIdentity {
            incarnations: vec![id],
            ..ReplicaIdentity::new(self.group, bootstrap_id)
        };
        identity
            .write(&self.directory)
            .await
            .map_err(Refusal::from_transient)?;
        let mut successor = Self::new(
            self.directory.clone(),
            identity,
            self.machine.clone(),
            self.store.clone(),
            self.log.clone(),
            self.peers.clone(),
        );
        successor.copy_source = self.copy_source.clone();
        successor.copy_target = self.copy_target.clone();
        successor.start_instance(id, None).await?;
        self.closed.cancel();
        Ok(successor)
    }

    async fn extend_log(
        &self,
        last_log_id: Option<LogId>,
        vote: Vote,
        entries: Vec<Entry>,
    ) -> std::io::Result<()> {
        let mut log = self.log.clone();
        // A crash during the installation of a snapshot leaves the state ahead of the log.
        if let Some(applied_log_id) = last_log_id
            && log.get_log_state().await?.last_log_id < last_log_id
        {
            log.purge(applied_log_id).await?;
            log.truncate_after(last_log_id).await?;
        }
        log.save_vote(&vote).await?;
        log.blocking_append(entries)
            .await
            .map_err(std::io::Error::other)
    }
}
