//! Calls that keep the status of the cluster true.

use clast_raft::GroupId;

use super::{MetadataClient, Result, Transport};
use crate::catalog::manifests::GetManifest;
use crate::cluster::settings::GetSettings;

impl<T: Transport> MetadataClient<T> {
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
