//! Calls that keep the status of the cluster true.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use clast_planner::{Disk, DiskId, Node, NodeDisks, Timestamp};
use clast_raft::GroupId;
use clast_rpc::FormatVersion;

use super::{MetadataClient, Result, Transport};
use crate::catalog::manifests::GetManifest;
use crate::cluster::disks::{ListOwnDisks, ListOwnDrainingDisks, UpdateDisks};
use crate::cluster::registration::DescribeCaller;
use crate::cluster::settings::GetSettings;
use crate::cluster::shutdown::AnnounceShutdown;

impl<T: Transport> MetadataClient<T> {
    /// Marks the calling node, which is registered at `address`, as down. Needs format 2.
    pub async fn announce_shutdown(&self, address: SocketAddr) -> Result<()> {
        let caller = self.query_cluster(DescribeCaller {}).await?;
        let time = Timestamp::now();
        self.propose_to_cluster(AnnounceShutdown {
            caller,
            address,
            time,
        })
        .await
    }

    /// Replaces the disks of `node`, unless its entry has changed. Needs format 2.
    pub async fn update_disks(&self, node: &Node, disks: NodeDisks) -> Result<()> {
        let (node, revision) = (node.id, node.revision);
        self.propose_to_cluster(UpdateDisks {
            node,
            revision,
            disks,
        })
        .await
    }

    /// Returns the recorded disks of the calling node. Format 1 records none.
    pub async fn list_own_disks(&self) -> Result<Vec<Disk>> {
        // A node without data learns the active format from the leader that answers this.
        self.query_cluster(DescribeCaller {}).await?;
        if self.transport.get_active_format() < FormatVersion::V2 {
            return Ok(Vec::new());
        }
        self.query_cluster(ListOwnDisks {}).await
    }

    /// Returns the draining disks of the calling node.
    pub async fn list_own_draining_disks(&self) -> Result<BTreeSet<DiskId>> {
        if self.transport.get_active_format() < FormatVersion::DISK_DRAINS {
            return Ok(BTreeSet::new());
        }
        self.query_cluster(ListOwnDrainingDisks {}).await
    }

    /// Makes a linearizable read of one row of `group`.
    pub async fn send_test_query(&self, group: GroupId) -> Result<()> {
        match group {
            GroupId::Cluster => self.query_cluster(GetSettings {}).await.map(drop),
            GroupId::Catalog(shard) => {
                let (bucket, key) = Default::default();
                self.query_unverified_shard(shard, GetManifest { bucket, key })
                    .await
                    .map(drop)
            }
        }
    }
}
