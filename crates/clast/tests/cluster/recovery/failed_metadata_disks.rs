//! A recovery while nodes run without their metadata disks.

use super::*;
use crate::metadata_disks::start_node;

#[tokio::test]
async fn nodes_without_a_metadata_disk_contribute_their_slots() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let nodes = list_running_nodes(&cluster);
    let failed_nodes = &nodes[..6];
    let get_mount_point = |name: &str| cluster.directory().join(format!("{name}-ssd"));
    let get_absent_store = |name: &str| cluster.directory().join(format!("{name}-raft"));
    cluster.run_dev("kill", &["--all"]);
    for name in failed_nodes {
        let (data_directory, path) = (cluster.get_data_directory(name), get_mount_point(name));
        fs::rename(data_directory.join("raft"), get_absent_store(name)).unwrap();
        let record = format!("directory = {path:?}\nmount_point = {path:?}");
        fs::write(data_directory.join("metadata-directory.toml"), record).unwrap();
        start_node(&cluster, name, Some(&path));
    }
    cluster.run_dev("start", &nodes[6..]);

    let plan = wait_for_nodes(&cluster).await;
    let errors = plan["groups"][0]["storage_errors"].as_object().unwrap();
    for name in failed_nodes {
        assert!(
            errors[name].to_string().contains("is not mounted"),
            "{plan}"
        );
    }
    let preview = cluster.run_command(&["cluster", "recover"]);
    assert_eq!(preview.matches("is not mounted").count(), 6, "{preview}");
    let report = run_recovery(&cluster, &["--apply"]);
    assert_eq!(report["unreachable_nodes"], json!([]), "{report}");
    assert_eq!(report["object_count"], 4, "{report}");

    // The disks return with a quorum of superseded replicas, and no other node can tell them so.
    cluster.run_dev("kill", &["--all"]);
    for name in failed_nodes {
        let path = get_mount_point(name);
        fs::create_dir(&path).unwrap();
        fs::rename(get_absent_store(name), path.join("raft")).unwrap();
        start_node(&cluster, name, Some(&path));
    }
    let plan = wait_for_nodes(&cluster).await;
    assert_eq!(plan["groups"][0]["quorum"], "lost", "{plan}");
    cluster.run_dev("up", &[] as &[&str]);
    verify_objects(&cluster, BUCKET, 0..4).await;
}
