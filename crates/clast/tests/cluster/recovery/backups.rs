//! Every voter's Raft store is restored from a backup, so that the slot files are newer than the metadata.

use clast_gateway::status::VolumeReport;
use clast_harness::process::Signal;

use super::*;
use crate::slot_files::get_slot_path;

/// A copy of the Raft stores of all nodes, taken at one instant.
pub struct ClusterBackup {
    pub nodes: Vec<String>,
}

impl ClusterBackup {
    pub fn create(cluster: &TestCluster) -> Self {
        let nodes = list_running_nodes(cluster);
        cluster.signal_processes(&nodes, Signal::STOP);
        for node in &nodes {
            let source = cluster.get_data_directory(node).join("raft");
            copy_directory(&source, &cluster.directory().join(node));
        }
        cluster.signal_processes(&nodes, Signal::CONT);
        Self { nodes }
    }

    /// Restarts the nodes with their old stores, and returns their slot files as they were meanwhile.
    pub fn restore_stores(&self, cluster: &TestCluster) -> Vec<Vec<u8>> {
        cluster.run_dev("kill", &self.nodes);
        for node in &self.nodes {
            let target = cluster.get_data_directory(node).join("raft");
            fs::remove_dir_all(&target).unwrap();
            fs::rename(cluster.directory().join(node), target).unwrap();
        }
        let contents = self.read_slot_files(cluster);
        cluster.run_dev("start", &self.nodes);
        contents
    }

    /// Gives the stopped nodes their old replicas of the groups whose names start with `prefix`.
    pub fn restore_replicas(&self, cluster: &TestCluster, prefix: &str) {
        delete_replicas(cluster, &self.nodes, prefix);
        for node in &self.nodes {
            let target = cluster.get_data_directory(node).join("raft/replicas");
            let entries = fs::read_dir(cluster.directory().join(node).join("replicas")).unwrap();
            for entry in entries.map(Result::unwrap) {
                if entry.file_name().to_string_lossy().starts_with(prefix) {
                    fs::rename(entry.path(), target.join(entry.file_name())).unwrap();
                }
            }
        }
    }

    fn read_slot_files(&self, cluster: &TestCluster) -> Vec<Vec<u8>> {
        (self.nodes.iter())
            .flat_map(|node| read_slot_files(&cluster.get_data_directory(node)))
            .collect()
    }
}

/// Loses the metadata of objects `4..20`, and recovers it.
async fn recover_from_backup(volume_size_option: &str, restarts_gateway: bool) {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=2", volume_size_option]).await;
    let client = cluster.create_client(0);
    client.create_upload(BUCKET, "open").await.unwrap();
    let backup = ClusterBackup::create(&cluster);
    put_objects(&cluster, BUCKET, 4..20).await;
    if restarts_gateway {
        cluster.run_dev("kill", &["gateway-0"]);
    }
    let slot_files = backup.restore_stores(&cluster);
    if restarts_gateway {
        cluster.run_dev("up", &[] as &[&str]);
    }

    let mut status = Value::Null;
    wait_until("the status asks for a recovery", async || {
        status = cluster.get_report("status", &[]).await;
        status["notices"][0]["kind"] == "lost_history"
    })
    .await;
    assert_eq!(status["verdict"]["safety"], "unknown");
    assert!(
        status["notices"]
            .to_string()
            .contains("clast cluster recover")
    );
    assert_catalog_closed(&cluster).await;
    // The lost history may have withdrawn this key, revoked an access key, or added records.
    let query = Request::new(Method::GET, "/fdsnws/dataselect/1/query")
        .with_query("station", "STA01")
        .with_query("start", "2024-01-01")
        .with_query("end", "2024-01-02");
    let export = Request::new(Method::GET, "/clast-admin/v1/keys/export");
    for request in [Request::new(Method::GET, "/archive/0"), query, export] {
        // A running gateway may find the proof just before the rollback makes it restart.
        let mut status = None;
        wait_until("the gateway answers", async || {
            status = client.send_request(&request).await.unwrap_err().status();
            status.is_some()
        })
        .await;
        assert_eq!(status, Some(http::StatusCode::SERVICE_UNAVAILABLE));
    }
    let overwrite = client.put_object(BUCKET, "4", "other".into()).await;
    assert!(overwrite.is_err_and(|error| error.is_retryable()));
    let empty_overwrite = client.put_object(BUCKET, "5", Bytes::new()).await;
    assert!(empty_overwrite.is_err_and(|error| error.is_retryable()));
    assert!(backup.read_slot_files(&cluster) == slot_files);

    assert!(wait_for_nodes(&cluster).await["lost_history"].is_string());
    let report = run_recovery(&cluster, &["--apply"]);
    assert_eq!(report["object_count"], 20, "{report}");
    assert_eq!(report["aborted_uploads"][0]["key"], "open");
    put_objects(&cluster, BUCKET, 20..24).await;
    verify_objects(&cluster, BUCKET, 0..24).await;
    assert_recovery_refused(&cluster);
}

#[tokio::test]
async fn unknown_volumes_stop_a_restarted_gateway_until_a_recovery() {
    recover_from_backup("--volume-size=1MiB", true).await;
}

#[tokio::test]
async fn unknown_keys_in_a_tail_stop_a_running_gateway_until_a_recovery() {
    recover_from_backup("--volume-size=64MiB", false).await;
}

const SLOT_HEADER_LENGTH: u64 = 4096;

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn preview_waits_for_the_restart_checks_of_the_nodes() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let backup = ClusterBackup::create(&cluster);
    put_objects(&cluster, BUCKET, 4..20).await;
    cluster.run_dev("kill", &["gateway-0"]);
    for node in &backup.nodes {
        cluster.set_fault(node, "restart_check_delay_ms", 10_000);
    }
    backup.restore_stores(&cluster);
    let plan = run_recovery(&cluster, &[]);
    assert!(plan["lost_history"].is_string(), "{plan}");
}

async fn fetch_volume(cluster: &TestCluster) -> VolumeReport {
    cluster.get_report("volumes/1", &[]).await
}

/// Starts a cluster that writes to volume 1, and returns it with the ID of an upload of key `open`.
async fn start_upload(node_count_option: &str) -> (TestCluster, String) {
    let options = [
        node_count_option,
        "--catalog-shards=1",
        "--volume-size=64MiB",
    ];
    let cluster = start_cluster(&options).await;
    let client = cluster.create_client(0);
    let upload = client.create_upload(BUCKET, "open").await.unwrap();
    (cluster, upload)
}

/// Uploads a part, and returns its range of volume 1.
async fn append_part(cluster: &TestCluster, upload: &str) -> Range<u64> {
    let (client, start) = (
        cluster.create_client(0),
        fetch_volume(cluster).await.committed_length,
    );
    (client.upload_part(BUCKET, "open", upload, 1, generate_long_part()))
        .await
        .unwrap();
    let range = start..fetch_volume(cluster).await.committed_length;
    assert!(!range.is_empty());
    range
}

fn set_slot_length(cluster: &TestCluster, volume: &VolumeReport, index: usize, length: u64) {
    let path = get_slot_path(cluster, volume, index);
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_len(SLOT_HEADER_LENGTH + length).unwrap();
}

/// Loses the metadata of one part, and returns its range. The holders of `absent_slots` do not return,
/// and the range is a hole in the files of `deallocated_slots`.
async fn create_tail(
    node_count_option: &str,
    absent_slots: &[usize],
    deallocated_slots: &[usize],
) -> (TestCluster, Range<u64>) {
    let (cluster, upload) = start_upload(node_count_option).await;
    let mut backup = ClusterBackup::create(&cluster);
    let tail = append_part(&cluster, &upload).await;
    let volume = fetch_volume(&cluster).await;
    cluster.run_dev("kill", &["gateway-0"]);
    for &index in absent_slots {
        cluster.run_dev("kill", &[&volume.slots[index].node]);
        backup
            .nodes
            .retain(|node| *node != volume.slots[index].node);
    }
    for &index in deallocated_slots {
        set_slot_length(&cluster, &volume, index, tail.start);
        set_slot_length(&cluster, &volume, index, tail.end);
    }
    backup.restore_stores(&cluster);
    cluster.run_dev("start", &["gateway-0"]);
    cluster.wait_until_repaired().await;
    put_objects(&cluster, BUCKET, 4..8).await;
    (cluster, tail)
}

async fn assert_tail_is_kept(cluster: &TestCluster, tail: Range<u64>) {
    wait_until("the tail is committed, and every slot has it", async || {
        let volume = fetch_volume(cluster).await;
        let has_tail = |index| {
            let bytes = fs::read(get_slot_path(cluster, &volume, index)).unwrap_or_default();
            let [start, end] = [tail.start, tail.end].map(|offset| SLOT_HEADER_LENGTH + offset);
            (bytes.get(start as usize..end as usize))
                .is_some_and(|bytes| bytes.starts_with(b"CLRC"))
        };
        volume.committed_length >= tail.end && (0..volume.slots.len()).all(has_tail)
    })
    .await;
    assert_eq!(fetch_volume(cluster).await.unreferenced, [tail]);
    verify_objects(cluster, BUCKET, 0..8).await;
}

async fn wait_for_reopening(cluster: &TestCluster) {
    let is_open = async || fetch_volume(cluster).await.owner.is_some();
    wait_until("the volume is reopened", is_open).await;
}

#[tokio::test]
async fn tail_that_proves_no_lost_history_is_kept_as_unreferenced() {
    let (cluster, tail) = create_tail("--nodes=9", &[], &[]).await;
    wait_for_reopening(&cluster).await;
    assert_tail_is_kept(&cluster, tail).await;
}

#[tokio::test]
async fn kept_tail_is_repaired_in_a_later_file_and_in_one_with_a_hole() {
    let (cluster, tail) = create_tail("--nodes=12", &[8], &[4]).await;
    assert_tail_is_kept(&cluster, tail).await;
}

#[tokio::test]
async fn undecodable_tail_is_not_kept() {
    // The other four slots include a whole group, so they have rank 3 of 4.
    let (cluster, _) = create_tail("--nodes=9", &[], &[0, 1, 2, 7, 8]).await;
    wait_for_reopening(&cluster).await;
    assert_eq!(fetch_volume(&cluster).await.unreferenced, []);
    verify_objects(&cluster, BUCKET, 0..8).await;
}

/// A release of a kept tail leaves such a file, if it precedes the repair of that slot.
#[tokio::test]
async fn reopening_extends_a_file_that_lacks_only_a_released_tail() {
    let (cluster, upload) = start_upload("--nodes=9").await;
    let tail = append_part(&cluster, &upload).await;
    let client = cluster.create_client(0);
    client.abort_upload(BUCKET, "open", &upload).await.unwrap();
    wait_until("the part is released", async || {
        fetch_volume(&cluster).await.released.contains(&tail)
    })
    .await;
    let volume = fetch_volume(&cluster).await;
    cluster.run_dev("kill", &["gateway-0"]);
    set_slot_length(&cluster, &volume, 0, tail.start);
    cluster.run_dev("start", &["gateway-0"]);
    put_objects(&cluster, BUCKET, 4..8).await;

    wait_until("slot 0 has the committed length", async || {
        let path = get_slot_path(&cluster, &fetch_volume(&cluster).await, 0);
        (path.metadata()).is_ok_and(|file| file.len() >= SLOT_HEADER_LENGTH + tail.end)
    })
    .await;
    let generation = fetch_volume(&cluster).await.slots[0].generation;
    assert_eq!(generation, volume.slots[0].generation);
    verify_objects(&cluster, BUCKET, 0..8).await;
}
