//! Volumes whose creation committed without their gateway learning of it, so that they have no files.

use std::time::Duration;

use clast_gateway::status::VolumeReport;
use clast_planner::{VolumeClass, VolumeId};

use super::histories::connect_as_gateway;
use super::*;

const OPTIONS: [&str; 3] = ["--nodes=9", "--catalog-shards=1", "--volume-size=64MiB"];

/// Shorter than the 3 minutes after which the collector seals any staging volume.
const SEAL_TIMEOUT: Duration = Duration::from_secs(150);

/// Creates a volume in the session of gateway-0, once its pool is full.
async fn create_orphaned_volume(cluster: &TestCluster, class: VolumeClass) -> u64 {
    let mut volumes = Vec::<VolumeReport>::new();
    wait_until("two archive volumes are open", async || {
        volumes = cluster.get_report("volumes", &[]).await;
        volumes.retain(|volume| volume.owner.is_some() && volume.class.is_archive());
        volumes.len() == 2
    })
    .await;
    let (_, _, metadata) = connect_as_gateway(cluster, "node-0");
    let open = metadata.get_volume(VolumeId(volumes[0].id)).await.unwrap();
    let holders = open.iter_nodes().collect();
    let creation = metadata.create_volume(
        open.owner.unwrap(),
        class,
        open.layout,
        open.matrix,
        holders,
    );
    creation.await.unwrap().id.0
}

#[tokio::test]
async fn idle_gateway_seals_its_orphaned_volumes() {
    let cluster = start_cluster(&OPTIONS).await;
    for class in [VolumeClass::Staging, VolumeClass::Archive] {
        let id = create_orphaned_volume(&cluster, class).await;
        let seal = wait_until("the volume is sealed", async || {
            let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
            (volumes.iter()).all(|volume| volume.id != id || volume.owner.is_none())
        });
        tokio::time::timeout(SEAL_TIMEOUT, seal).await.unwrap();
    }
}

#[tokio::test]
async fn volume_whose_files_were_never_created_is_reconciled() {
    let cluster = start_cluster(&OPTIONS).await;
    let id = create_orphaned_volume(&cluster, VolumeClass::Archive).await;
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    // The client learns the active format from its first response.
    let volume = metadata.get_volume(VolumeId(id)).await.unwrap();
    metadata.mark_volume_unreconciled(volume.id).await.unwrap();
    super::returning_holders::wait_until_adopted(&cluster, BUCKET, 0..4).await;
}
