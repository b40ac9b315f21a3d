//! A node's part in restoring a group that has lost its quorum. [`crate::client`] coordinates it.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tokio::time::timeout;

use super::Host;
use crate::GroupId;
use crate::protocol::{FenceGroup, HostReport, Refusal, ReplicaReport, RestoreGroup};
use crate::replica::{Replica, ReplicaIdentity};
use crate::storage::STALL_TIMEOUT;

impl Host {
    /// Whether a recovery has superseded `replica`, which then never runs again.
    pub(super) fn is_superseded(&self, replica: &Replica) -> bool {
        (self.peers.fences).is_superseded(replica.group, replica.bootstrap_id)
    }

    /// Answers whatever the state of the metadata disk, because a recovery needs the node's slots.
    pub(super) async fn handle_describe(&self) -> Result<HostReport, Refusal> {
        let groups = self.client.list_groups();
        let reports = groups.map(async |group| (group, self.describe_replica(group).await));
        let (mut replicas, mut storage_errors) = (BTreeMap::new(), BTreeMap::new());
        for (group, result) in join_all(reports).await {
            match result {
                Ok(report) => replicas.extend(report.map(|report| (group, report))),
                Err(refusal) => drop(storage_errors.insert(group, refusal.to_string())),
            }
        }
        if self.shutdown.is_cancelled() && !self.failure.initialized() {
            return Err(Refusal::from_transient("the node is shutting down"));
        }
        Ok(HostReport {
            member: self.member.clone(),
            may_vote: self.may_vote,
            origin: self.client.discovery.get_origin(),
            data_recovery_epoch: self.config.data.recovery_epoch,
            fences: self.peers.fences.list_tickets(),
            replicas,
            storage_errors,
            tombstones: self.tombstones.read().clone(),
            contacts: self.peers.list_contacts(),
        })
    }

    async fn describe_replica(&self, group: GroupId) -> Result<Option<ReplicaReport>, Refusal> {
        self.check_storage(group)?;
        let Some(replica) = self.get_stored_replica(group) else {
            return Ok(None);
        };
        match timeout(STALL_TIMEOUT, replica.get_report()).await {
            Ok(Err(Refusal::UnknownReplica)) => self.check_storage(group).map(|()| None),
            Ok(result) => result.map(Some),
            Err(_) => Err(Refusal::Unavailable(self.describe_stall())),
        }
    }

    /// Stores the fence, stops the replica that it supersedes, and reports its now final log.
    ///
    /// A node that reports no log need not write to its metadata disk. Its `history` files have the
    /// fence if that disk returns with a replica.
    pub(super) async fn handle_fence_group(
        &self,
        request: FenceGroup,
    ) -> Result<Option<ReplicaReport>, Refusal> {
        let is_usable = self.check_storage(request.group).is_ok();
        let fences = &self.peers.fences;
        fences.insert_tickets(vec![request.ticket.clone()]);
        if !fences.list_tickets().contains(&request.ticket) {
            return Err(Refusal::Rejected(format!(
                "another recovery of group {} is running",
                request.group
            )));
        }
        self.store_history().await;
        if let Some(voter) = request.first_voter {
            self.client.discovery.add_voter(request.group, voter);
        }
        let Some(replica) = self.get_stored_replica(request.group).filter(|_| is_usable) else {
            return Ok(None);
        };
        (fences.store_tickets().await).map_err(Refusal::from_transient)?;
        if self.is_superseded(&replica) {
            replica.stop().await;
        }
        replica.get_report().await.map(Some)
    }

    /// Makes this node the only voter of the restored group, with its log or an empty one.
    pub(super) async fn handle_restore_group(
        self: &Arc<Self>,
        request: RestoreGroup,
    ) -> Result<(), Refusal> {
        let (group, bootstrap_id) = (request.group, request.bootstrap_id);
        let _guard = self.lock_replica_set(group).await?;
        let fenced_epoch = self.peers.fences.get_epoch(group);
        if bootstrap_id.recovery_epoch != fenced_epoch || fenced_epoch == 0 {
            return Err(Refusal::Rejected(format!(
                "group {group} is not fenced at recovery epoch {}",
                bootstrap_id.recovery_epoch
            )));
        }
        self.replace_damaged_replica(group).await?;
        let replica = match self.get_stored_replica(group) {
            Some(replica) if self.is_superseded(&replica) => replica,
            Some(_) => return Err(Refusal::Rejected(format!("{group} is already restored"))),
            None => {
                self.create_replica(ReplicaIdentity::new(group, bootstrap_id))
                    .await?
            }
        };
        let restore = replica.restore_group(bootstrap_id, self.member.clone(), request.command);
        self.add_replica(restore.await?);
        self.peers.mark_cluster_seen();
        tracing::warn!(%group, recovery_epoch = fenced_epoch, "restored a group as its only voter");
        Ok(())
    }
}
