//! Recoveries without any Raft directory, repeated recoveries, and processes of other histories.

use clast_harness::process::Signal;
use clast_metadata::MetadataClient;
use clast_planner::{SlotIndex, VolumeId, WriteEpoch};
use clast_protocol::{Deallocate, DeleteSlot, OpenSlot, SlotError};
use clast_raft::RaftClient;
use clast_rpc::{Bundle, CallError, Payload, Peer, TransportConfig};

use super::*;

/// Kills every process, and deletes all state except the slot files and the files named in `kept`.
pub fn lose_metadata(cluster: &TestCluster, kept: &[&str]) {
    cluster.run_dev("kill", &["--all"]);
    for entry in fs::read_dir(cluster.directory().join("data")).unwrap() {
        let path = entry.unwrap().path();
        if path.is_file() {
            fs::remove_file(path).unwrap();
            continue;
        }
        fs::remove_dir_all(path.join("raft")).ok();
        for file in fs::read_dir(path).unwrap().map(Result::unwrap) {
            if file.path().is_file() && !kept.iter().any(|&name| file.file_name() == name) {
                fs::remove_file(file.path()).unwrap();
            }
        }
    }
}

/// Starts `names` with the servers' default `may_bootstrap`, which `clast dev` overrides.
fn start_with_defaults(cluster: &TestCluster, names: &[String]) {
    let mut command = Command::new(cluster.program());
    command
        .args(["dev", "start", "--dir"])
        .arg(cluster.directory())
        .args(names);
    let output = command.env("CLAST_MAY_BOOTSTRAP", "true").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn wait_for_log(cluster: &TestCluster, name: &str, text: &str) {
    let path = cluster.directory().join(format!("logs/{name}.log"));
    wait_until(&format!("{name} logs {text:?}"), async || {
        fs::read_to_string(&path).is_ok_and(|log| log.contains(text))
    })
    .await;
}

#[tokio::test]
async fn slot_files_veto_a_new_cluster_and_suffice_for_repeated_recoveries() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let nodes = list_running_nodes(&cluster);
    for object_count in [4, 24] {
        lose_metadata(&cluster, &["identity.toml"]);
        start_with_defaults(&cluster, &nodes);
        wait_for_log(&cluster, "node-0", "run `clast cluster recover`").await;
        let old_files = list_slot_files(&cluster);
        wait_for_nodes(&cluster).await;
        let report = run_recovery(&cluster, &["--apply"]);
        assert_eq!(report["object_count"], object_count, "{report}");

        cluster.run_dev("start", &["gateway-0"]);
        put_objects(&cluster, BUCKET, object_count..object_count + 20).await;
        verify_objects(&cluster, BUCKET, 0..object_count + 20).await;
        let get_epoch = |&(volume, _): &(u64, u64)| VolumeId(volume).get_recovery_epoch();
        let new_files = &list_slot_files(&cluster) - &old_files;
        assert!(new_files.iter().map(get_epoch).min() > old_files.iter().map(get_epoch).max());
    }
}

#[tokio::test]
async fn second_cluster_leaves_the_slot_files_of_the_first_alone() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let nodes = list_running_nodes(&cluster);
    cluster.disable_rebalancing();
    for site in ["site-0", "site-1", "site-2"] {
        cluster.run_dev("add", &["--site", site]);
    }
    let mut empty_nodes = list_running_nodes(&cluster);
    let [marked, unmarked] = [&nodes[7], &nodes[8]].map(String::clone);
    empty_nodes.retain(|node| ![&marked, &unmarked].contains(&node));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    fs::remove_file(cluster.get_data_directory(&unmarked).join("history")).unwrap();
    let backup_directory = cluster.directory().join("old-volumes");
    let volume_directory = cluster.get_data_directory("node-0").join("volumes");
    fs::rename(&volume_directory, &backup_directory).unwrap();
    for node in &empty_nodes {
        fs::remove_dir_all(cluster.get_data_directory(node)).unwrap();
    }
    let read_files =
        || [&marked, &unmarked].map(|node| read_slot_files(&cluster.get_data_directory(node)));
    let old_contents = read_files();

    start_with_defaults(&cluster, &empty_nodes);
    cluster.run_dev("start", &["gateway-0"]);
    let client = cluster.create_client(0);
    wait_until("the second cluster has a bucket", async || {
        client.create_bucket(BUCKET).await.is_ok()
    })
    .await;
    put_objects(&cluster, BUCKET, 4..8).await;
    cluster.run_dev("start", &[&marked, &unmarked]);
    wait_for_log(&cluster, &marked, "ignoring a second cluster").await;
    wait_for_log(&cluster, &unmarked, "did not create").await;

    // A member gets files of the first cluster, and a superseded file that shows a collection.
    let volumes: Value = cluster.get_report("volumes", &[]).await;
    let (volume, generation) = (&volumes[0]["id"], &volumes[0]["slots"][0]["generation"]);
    cluster.run_dev("kill", &["node-0", "gateway-0"]);
    let superseded_path = volume_directory.join(format!("{volume}-99-{generation}.slot"));
    fs::write(&superseded_path, "").unwrap();
    let old_paths = Vec::from_iter(fs::read_dir(backup_directory).unwrap().map(|entry| {
        let entry = entry.unwrap();
        let path = volume_directory.join(entry.file_name());
        fs::rename(entry.path(), &path).unwrap();
        path
    }));
    cluster.run_dev("start", &["node-0", "gateway-0"]);
    wait_until("the superseded file is deleted", async || {
        !superseded_path.exists()
    })
    .await;
    put_objects(&cluster, BUCKET, 8..12).await;
    assert!(old_paths.iter().all(|path| path.exists()));
    assert!(read_files() == old_contents);
}

#[tokio::test]
async fn volumes_stay_repairable_after_a_second_recovery_without_their_holders() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1", "--repair-delay=1s"]).await;
    let nodes = list_running_nodes(&cluster);
    // A placeholder is named after its slot and the site of its group, so these names recur.
    let file = cluster.load_cluster_file();
    let site_nodes = file.nodes.into_iter().filter(|node| node.site == "site-2");
    let victims = Vec::from_iter(site_nodes.take(2).map(|node| node.name));
    let others = Vec::from_iter(nodes.iter().filter(|node| !victims.contains(node)));
    let recover_without_victims = async || {
        cluster.run_dev("start", &others);
        wait_for_nodes(&cluster).await;
        run_recovery(&cluster, &["--apply"]);
        for node in &victims {
            fs::remove_dir_all(cluster.get_data_directory(node)).unwrap();
        }
        cluster.run_dev("start", &victims);
        cluster.wait_until_repaired().await;
    };
    cluster.run_dev("kill", &nodes);
    delete_replicas(&cluster, &nodes, "cluster");
    recover_without_victims().await;
    wait_for_log(&cluster, "gateway-0", "retired a node").await;

    let backup = RaftBackup::create(&cluster, "node-0");
    put_objects(&cluster, BUCKET, 4..40).await;
    backup.restore_as_only_survivor(&cluster, "cluster");
    recover_without_victims().await;
    cluster.run_dev("kill", &others[..3]);
    verify_objects(&cluster, BUCKET, 0..40).await;
}

/// Returns clients with the bundle of `gateway-0`, and the address of their seed `node`.
pub fn connect_as_gateway(
    cluster: &TestCluster,
    node: &str,
) -> (clast_rpc::Client, Peer, MetadataClient) {
    let read_setting = |name: &str, key: &str| {
        let path = cluster.directory().join(format!("config/{name}.toml"));
        let config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
        config[key].as_str().unwrap().to_owned()
    };
    let bundle = Bundle::load(read_setting("gateway-0", "bundle").as_ref()).unwrap();
    let peer = Peer::new(node, read_setting(node, "listen").parse().unwrap());
    let rpc = clast_rpc::Client::new(&bundle, TransportConfig::default());
    let metadata = MetadataClient::new(RaftClient::new(
        rpc.clone(),
        &bundle,
        vec![peer.address],
        None,
    ));
    (rpc, peer, metadata)
}

/// The test itself acts as the gateway, because a real one cannot be paused at a chosen request.
#[tokio::test]
async fn requests_of_a_gateway_that_was_paused_across_a_recovery_are_refused() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let stat: Value = cluster
        .get_report("stat", &[("bucket", BUCKET), ("key", "0")])
        .await;
    let id = VolumeId(stat["volumes"][0].as_u64().unwrap());
    let holder = cluster.get_holders(BUCKET, "0").await.remove(0);
    cluster.run_dev("kill", &["gateway-0"]);
    let (rpc, peer, metadata) = connect_as_gateway(&cluster, &holder);
    metadata.raft().pin_histories();
    let slot_file = metadata
        .get_volume(id)
        .await
        .unwrap()
        .get_slot_file(SlotIndex(0));
    let manifest = metadata.get_manifest(BUCKET, "0").await.unwrap().unwrap();

    let nodes = list_running_nodes(&cluster);
    cluster.run_dev("kill", &nodes);
    delete_replicas(&cluster, &nodes, "");
    cluster.run_dev("start", &nodes);
    wait_for_nodes(&cluster).await;
    run_recovery(&cluster, &["--apply"]);

    // Even the current entry and a later write epoch do not make the requests valid.
    let volume = metadata.get_volume(id).await.unwrap();
    let ranges = clast_planner::RangeSet::from(vec![(0, volume.committed_length)]);
    let results = tokio::join!(
        metadata.release_ranges(&volume, ranges.clone()),
        metadata.queue_unreferenced_chunks(0, vec![manifest.iter_chunks().next().unwrap().address]),
    );
    assert!(results.0.is_err() && results.1.is_err(), "{results:?}");
    assert_eq!(metadata.get_volume(id).await.unwrap(), volume);
    assert_eq!(metadata.list_unreferenced_chunks(0, 1).await.unwrap(), []);
    let (history, write_epoch) = (metadata.raft().get_history(), WriteEpoch(u32::MAX));
    let timeout = std::time::Duration::from_secs(60);
    let truncation = OpenSlot {
        slot_file,
        write_epoch,
        length: 0,
        optional_tail_length: 0,
        layout: volume.layout,
        history,
    };
    let deallocation = Deallocate {
        slot_file,
        write_epoch,
        ranges,
        history,
    };
    for result in [
        rpc.call(&peer, &truncation, Payload::empty(), timeout)
            .await,
        rpc.call(&peer, &deallocation, Payload::empty(), timeout)
            .await,
        rpc.call(
            &peer,
            &DeleteSlot { slot_file, history },
            Payload::empty(),
            timeout,
        )
        .await,
    ] {
        assert!(
            matches!(result, Err(CallError::Remote(SlotError::ForeignHistory))),
            "{result:?}"
        );
    }
}

/// An old copy of one voter's Raft directory.
pub struct RaftBackup {
    raft_directory: PathBuf,
    backup_directory: PathBuf,
}

impl RaftBackup {
    pub fn create(cluster: &TestCluster, node: &str) -> Self {
        let backup = Self {
            raft_directory: cluster.get_data_directory(node).join("raft"),
            backup_directory: cluster.directory().join("old-raft"),
        };
        cluster.signal_processes(&[node], Signal::STOP);
        copy_directory(&backup.raft_directory, &backup.backup_directory);
        cluster.signal_processes(&[node], Signal::CONT);
        backup
    }

    /// Kills every node, and deletes the other replicas of the groups that start with `prefix`.
    pub fn restore_as_only_survivor(self, cluster: &TestCluster, prefix: &str) {
        let nodes = list_running_nodes(cluster);
        cluster.run_dev("kill", &nodes);
        delete_replicas(cluster, &nodes, prefix);
        fs::remove_dir_all(&self.raft_directory).unwrap();
        fs::rename(self.backup_directory, self.raft_directory).unwrap();
    }
}
