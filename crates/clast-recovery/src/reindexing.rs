//! Gives the keys that were restored without the rows of their time index those rows, or a new index.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{FileName, OPEN_SHARD_EPOCH};
use clast_objects::{ObjectError, Objects};
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_stripes::read::Reader;
use tokio::time::{Instant, sleep};

use crate::catalog::Rebuild;
use crate::objects::are_decodable;

/// The interval between two passes is the age of the gateway, within these bounds. A recovery restarts it.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INTERVAL: Duration = Duration::from_secs(30);

/// Serves the shards of this gateway, until it shuts down.
pub(crate) async fn reindex_keys(cluster: Arc<ClusterHandle>, reader: Reader, objects: Objects) {
    let (metadata, start_time) = (&cluster.metadata, Instant::now());
    loop {
        sleep(start_time.elapsed().clamp(MIN_INTERVAL, MAX_INTERVAL)).await;
        for shard in 0..metadata.raft().get_catalog_shard_count() {
            if !is_assigned(&cluster, &cluster.get_view(), shard.into()) {
                continue;
            }
            for name in metadata
                .list_unindexed_keys(shard)
                .await
                .unwrap_or_default()
            {
                if let Err(error) = reindex_key(&cluster, &reader, &objects, &name).await {
                    tracing::warn!(name.bucket, name.key, %error, "rebuilding a lost time index will be retried");
                }
            }
        }
    }
}

async fn reindex_key(
    cluster: &ClusterHandle,
    reader: &Reader,
    objects: &Objects,
    name: &FileName,
) -> Result<(), ObjectError> {
    let manifest = objects.load_state(name).await?.manifest;
    let is_rebuildable = are_decodable(cluster, manifest.stripes.iter_chunks());
    let (epochs, mut holes, mut report) = (BTreeMap::new(), Default::default(), Default::default());
    let rebuild = Rebuild::new(cluster, reader.clone(), &epochs, &mut holes, &mut report);
    // This inserts the rows if the index has become readable, and otherwise updates its state.
    rebuild
        .restore_manifest(OPEN_SHARD_EPOCH, manifest, None)
        .await?;
    if is_rebuildable && !rebuild.unindexed.into_inner().is_empty() {
        objects.restore_key(name).await?;
    }
    Ok(())
}
