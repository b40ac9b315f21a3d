//! Calls about run-time settings, retired nodes and stuck volumes.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;

use clast_planner::{
    GatewayId, GatewaySession, Membership, Node, NodeId, SlotFileId, Timestamp, VolumeId,
};
use clast_rpc::FormatVersion;

use super::cluster::retry_on_conflict;
use super::{MetadataClient, Result, Transport};
use crate::catalog::copy_index::ListVolumeCopies;
use crate::catalog::volume_files::ListVolumeFiles;
use crate::cluster::gateways::RenewLease;
use crate::cluster::membership::ChangeMembership;
use crate::cluster::nodes::GetNode;
use crate::cluster::retirement::{ListRemovals, NeedsRegistration, RetireNode};
use crate::cluster::settings::{GetSettings, ReplaceSettings};
use crate::cluster::stuck_volumes::ReportStuckVolumes;
use crate::{
    ClusterSettings, FileName, GatewayRecord, MAX_PAGE_LENGTH, MetadataError, NodeRemoval,
    NodeUpdate, Rejection, StuckVolumes,
};

impl<T: Transport> MetadataClient<T> {
    /// Applies `modify` to the current settings atomically, and returns the result.
    pub async fn update_settings(
        &self,
        modify: impl Fn(&mut ClusterSettings),
    ) -> Result<ClusterSettings> {
        retry_on_conflict(|| async {
            let current = self.query_cluster(GetSettings {}).await?;
            let mut settings = current;
            modify(&mut settings);
            if settings != current {
                settings.revision = current.revision + 1;
                self.propose_to_cluster(ReplaceSettings { settings })
                    .await?;
            }
            Ok(settings)
        })
        .await
    }

    /// Gives `membership` to all of `nodes`, which the caller has found safe while `remaining_nodes`
    /// are active. Fails with [`Rejection::Conflict`], and changes none, if one of those no longer is.
    ///
    /// Before format 16 it changes the nodes one by one, without that condition.
    pub async fn change_membership(
        &self,
        nodes: &[NodeId],
        membership: Membership,
        remaining_nodes: &BTreeSet<NodeId>,
    ) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let prepare_update = |node| async move {
            let entry = self.query_cluster(GetNode { node }).await?;
            if entry.membership == Membership::Removed && membership != Membership::Removed {
                return Err(MetadataError::from(Rejection::NodeRemoved));
            }
            Ok(NodeUpdate {
                membership: Some(membership),
                ..NodeUpdate::new(&entry)
            })
        };
        retry_on_conflict(|| async {
            let updates = Vec::from_iter(nodes.iter().copied().map(prepare_update));
            self.propose_to_cluster(ChangeMembership {
                updates: futures::future::try_join_all(updates).await?,
                remaining_nodes: remaining_nodes.clone(),
            })
            .await
        })
        .await
    }

    /// Sets or removes the maintenance window of each of `nodes`.
    pub async fn set_maintenance_end(
        &self,
        nodes: &[NodeId],
        end_time: Option<Timestamp>,
    ) -> Result<()> {
        let set_fields =
            |update: &mut NodeUpdate| update.maintenance_end = end_time.or(Some(Timestamp(0)));
        let updates = nodes
            .iter()
            .map(|&node| self.update_current_node(node, set_fields));
        futures::future::try_join_all(updates).await.map(drop)
    }

    /// Takes `node` out of the node table, unless its entry has changed or it holds or receives a
    /// slot. A node that is being removed also stays while it has a retained or salvaged file outside
    /// `examined_files`. Returns whether it is retired.
    pub async fn retire_node(&self, node: &Node, examined_files: &[SlotFileId]) -> Result<bool> {
        self.propose_to_cluster(RetireNode {
            node: node.id,
            revision: node.revision,
            examined_files: examined_files.to_vec(),
            time: self.records_removals().then(Timestamp::now),
        })
        .await
    }

    /// Returns the latest finished removals of nodes, oldest first.
    pub async fn list_removals(&self) -> Result<Vec<NodeRemoval>> {
        if !self.records_removals() {
            return Ok(Vec::new());
        }
        self.query_cluster(ListRemovals {}).await
    }

    fn records_removals(&self) -> bool {
        self.transport.get_active_format() >= FormatVersion::DISK_DRAINS
    }

    /// Ends `session` permanently. Its gateway is not listed until it registers again.
    pub async fn remove_gateway(&self, session: GatewaySession) -> Result<()> {
        let renewal_count = GatewayRecord::REMOVED_RENEWAL_COUNT;
        self.propose_to_cluster(RenewLease {
            session,
            renewal_count,
            condition: None,
        })
        .await?;
        self.expire_lease(session, renewal_count).await.map(drop)
    }

    /// Returns whether the calling node must register again to be part of the cluster.
    pub async fn needs_registration(&self, address: SocketAddr) -> Result<bool> {
        self.query_cluster(NeedsRegistration { address }).await
    }

    /// Replaces the list of the volumes that `gateway` fails to repair.
    pub async fn report_stuck_volumes(
        &self,
        gateway: GatewayId,
        volumes: StuckVolumes,
    ) -> Result<()> {
        self.propose_to_cluster(ReportStuckVolumes { gateway, volumes })
            .await
    }

    /// Lists the offsets and keys of the first manifest copies of `shard` in `range` of `volume`. After
    /// a recovery, a listed key may have another copy or may not exist.
    pub async fn list_volume_copies(
        &self,
        shard: u32,
        volume: VolumeId,
        range: Range<u64>,
    ) -> Result<Vec<(u64, FileName)>> {
        self.query_shard(shard, ListVolumeCopies { volume, range })
            .await
    }

    /// Lists the files after `start_after` that have a chunk in `volume`. A page that is shorter
    /// than [`MAX_PAGE_LENGTH`] is the last.
    pub async fn list_volume_files(
        &self,
        volume: VolumeId,
        start_after: FileName,
    ) -> Result<Vec<FileName>> {
        let query = ListVolumeFiles {
            volume,
            start_after,
        };
        let mut names = self.query_all_shards(query).await?;
        names.sort_unstable();
        names.truncate(MAX_PAGE_LENGTH);
        Ok(names)
    }
}
