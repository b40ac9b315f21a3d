//! Calls that keep the status of the cluster true.

use std::net::{Ipv4Addr, SocketAddr};

use clast_planner::Timestamp;
use clast_raft::GroupId;

use super::{MetadataClient, Result, Transport};
use crate::catalog::manifests::GetManifest;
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

    /// Returns whether the calling node is listed as down, or is retired.
    pub async fn is_listed_as_down(&self) -> Result<bool> {
        // No node is registered at this address.
        self.needs_registration((Ipv4Addr::UNSPECIFIED, 0).into())
            .await
    }

    /// Makes a linearizable read of one row of `group`.
    pub async fn send_test_query(&self, group: GroupId) -> Result<()> {
        match group {
            GroupId::Cluster => self.query_cluster(GetSettings {}).await.map(drop),
            GroupId::Catalog(shard) => {
                let (bucket, key) = Default::default();
                self.query_shard(shard, GetManifest { bucket, key })
                    .await
                    .map(drop)
            }
        }
    }
}
