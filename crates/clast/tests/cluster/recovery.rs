//! `clast cluster recover`, after most voters of a group have lost their replicas.

mod backups;
mod bucket_names;
#[cfg(feature = "fault-injection")]
mod failed_metadata_disks;
mod finalization;
mod histories;
mod old_groups;
mod orphaned_volumes;
mod returning_holders;
mod returning_keys;
mod revoked_nodes;
mod unreferenced;
mod unscanned_volumes;

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use bytes::Bytes;
use clast_client::{Client, ClientConfig, Request};
use clast_gateway::AccessKeyPair;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use http::Method;
use serde_json::{Value, json};

use crate::restarts::{copy_directory, read_slot_files};

const BUCKET: &str = "archive";
const RECOVER: [&str; 3] = ["cluster", "recover", "--json"];

/// Starts a cluster in which every volume holds a few objects, and stores objects `0..4`.
async fn start_cluster(options: &[&str]) -> TestCluster {
    let common = ["--gateways=1", "--volume-size=1MiB", "--cache-size=0"];
    let cluster = TestCluster::start_small(crate::PROGRAM, &[&common, options].concat());
    cluster.run_command(&["bucket", "create", BUCKET]);
    put_objects(&cluster, BUCKET, 0..4).await;
    cluster
}

fn generate_content(index: u64) -> Bytes {
    Content::new(index).generate_bytes(400_000)
}

/// Returns a part of one full stripe, which is stored in an archive volume.
fn generate_long_part() -> Bytes {
    Content::new(99).generate_bytes(2 << 20)
}

/// Returns a miniSEED 2 record of 100 samples at 1 Hz from 2024-01-01T12:00:00.
fn build_miniseed_record(channel: &str) -> Bytes {
    let mut record = format!("000001D STA01  {channel}XX").into_bytes();
    let start_time = [2024, 1, 12 << 8, 0, 0];
    let sample_layout = [100, 1, 1, 0, 1, 0, 0, 64, 48];
    let blockette = [1000, 0, 0x0301, 9 << 8];
    let fields: Vec<u16> = [&start_time[..], &sample_layout, &blockette].concat();
    record.extend(fields.into_iter().flat_map(u16::to_be_bytes));
    record.resize(512, 0);
    record.into()
}

async fn put_objects(cluster: &TestCluster, bucket: &str, indices: Range<u64>) {
    let client = cluster.create_client(0);
    for index in indices {
        wait_until(&format!("object {index} is stored"), async || {
            (client
                .put_object(bucket, &index.to_string(), generate_content(index))
                .await)
                .is_ok()
        })
        .await;
    }
}

/// Reads the objects, and fails at any answer other than their bytes or "unavailable".
async fn verify_objects(cluster: &TestCluster, bucket: &str, indices: Range<u64>) {
    let client = cluster.create_client(0);
    for index in indices {
        wait_until(
            &format!("object {index} is readable"),
            async || match client.get_object(bucket, &index.to_string()).await {
                Ok(bytes) => {
                    assert!(bytes == generate_content(index), "object {index} changed");
                    true
                }
                Err(error) => {
                    assert!(error.is_retryable(), "object {index}: {error}");
                    false
                }
            },
        )
        .await;
    }
}

/// Asserts that the gateway gives no answer that an incomplete catalog would make wrong.
async fn assert_catalog_closed(cluster: &TestCluster) {
    let client = cluster.create_client(0);
    let (read, listing, write) = tokio::join!(
        client.get_object(BUCKET, "absent"),
        client.list_objects(BUCKET, ""),
        client.put_object(BUCKET, "0", "other".into()),
    );
    let errors = [read.map(drop), listing.map(drop), write.map(drop)].map(Result::unwrap_err);
    for error in errors {
        // A conflict is right too: the gateway may have cached the manifest.
        let is_conflict = error
            .status()
            .is_some_and(|status| [409, 412].contains(&status.as_u16()));
        assert!(error.is_retryable() || is_conflict, "{error}");
    }
}

fn create_reader(cluster: &TestCluster) -> Client {
    let output = cluster.run_command(&["key", "create", "--read", BUCKET, "--json"]);
    let pair: AccessKeyPair = serde_json::from_str(&output).unwrap();
    let endpoint = &cluster.load_cluster_file().gateways[0].endpoint;
    let config = ClientConfig::new(endpoint, &pair.access_key, &pair.secret_key);
    Client::new(config).unwrap()
}

fn list_running_nodes(cluster: &TestCluster) -> Vec<String> {
    let nodes = cluster.load_cluster_file().nodes.into_iter();
    nodes
        .filter_map(|node| node.pid.map(|_| node.name))
        .collect()
}

/// Returns the directories of the replicas on `node` whose group's name starts with `prefix`.
fn list_replicas(cluster: &TestCluster, node: &str, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(cluster.get_data_directory(node).join("raft/replicas")).unwrap();
    (entries.map(Result::unwrap))
        .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
        .map(|entry| entry.path())
        .collect()
}

fn delete_replicas(cluster: &TestCluster, nodes: &[String], prefix: &str) {
    for path in nodes
        .iter()
        .flat_map(|node| list_replicas(cluster, node, prefix))
    {
        fs::remove_dir_all(path).unwrap();
    }
}

fn run_recovery(cluster: &TestCluster, options: &[&str]) -> Value {
    let output = cluster.try_command(&[&RECOVER, options].concat());
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Returns the first preview in which every running node has answered.
async fn wait_for_nodes(cluster: &TestCluster) -> Value {
    let (node_count, mut plan) = (list_running_nodes(cluster).len(), Value::Null);
    wait_until("every node answers", async || {
        plan = serde_json::from_slice(&cluster.try_command(&RECOVER).stdout).unwrap_or_default();
        plan["reachable_nodes"]
            .as_array()
            .is_some_and(|nodes| nodes.len() == node_count)
    })
    .await;
    plan
}

fn assert_recovery_refused(cluster: &TestCluster) {
    let output = cluster.try_command(&["cluster", "recover", "--apply"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("still has a quorum"),
        "{message}"
    );
}

/// Returns the volume ID and the generation of every slot file on the running nodes.
fn list_slot_files(cluster: &TestCluster) -> BTreeSet<(u64, u64)> {
    let list_files =
        |node: String| fs::read_dir(cluster.get_data_directory(&node).join("volumes")).unwrap();
    let parse_name = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let fields = Vec::from_iter(name.strip_suffix(".slot")?.split('-'));
        Some((fields[0].parse().ok()?, fields[2].parse().ok()?))
    };
    let entries = list_running_nodes(cluster).into_iter().flat_map(list_files);
    entries.flatten().filter_map(parse_name).collect()
}

#[tokio::test]
async fn survivor_that_is_behind_is_reconciled_with_the_slot_files() {
    let cluster = start_cluster(&["--nodes=9", "--repair-mode=fresh", "--repair-delay=1s"]).await;
    let client = cluster.create_client(0);
    client.create_upload(BUCKET, "open").await.unwrap();
    let [valid_reader, revoked_reader] = [(); 2].map(|()| create_reader(&cluster));
    cluster.run_command(&["bucket", "anonymous-read", BUCKET, "on"]);
    client.create_bucket("embargoed").await.unwrap();
    cluster.run_command(&[
        "bucket",
        "anonymous-read",
        "embargoed",
        "on",
        "--from=2100-01-01",
    ]);
    // The chunks of these repeated writes are released after the backup is taken.
    put_objects(&cluster, BUCKET, 0..4).await;
    let survivor_directory = cluster.get_data_directory("node-4").join("raft");
    let backup_directory = cluster.directory().join("old-raft");
    cluster.run_dev("kill", &["node-4"]);
    copy_directory(&survivor_directory, &backup_directory);
    cluster.run_dev("start", &["node-4"]);

    // The backup misses revocations, appends, volumes, a key rotation, a bucket, a node and repairs.
    let revoked_key = &revoked_reader.config().access_key;
    cluster.run_command(&["key", "revoke", revoked_key]);
    cluster.run_command(&["bucket", "anonymous-read", BUCKET, "off"]);
    put_objects(&cluster, BUCKET, 4..12).await;
    cluster.run_command(&["cluster", "rotate-tag-key"]);
    client.create_bucket("late").await.unwrap();
    put_objects(&cluster, "late", 12..20).await;
    let lost_site = cluster.load_cluster_file().nodes.remove(8).site;
    cluster.run_dev("add", &["--site", &lost_site]);
    cluster.run_dev("destroy", &["node-8"]);
    cluster.wait_until_repaired().await;

    let nodes = list_running_nodes(&cluster);
    let old_files = list_slot_files(&cluster);
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes, "");
    fs::remove_dir_all(&survivor_directory).unwrap();
    fs::rename(backup_directory, survivor_directory).unwrap();
    cluster.run_dev("start", &nodes);

    let plan = wait_for_nodes(&cluster).await;
    for group in plan["groups"].as_array().unwrap() {
        assert_eq!(
            (&group["quorum"], &group["source"]),
            (&json!("lost"), &json!("node-4"))
        );
    }
    assert_eq!(
        run_recovery(&cluster, &[]),
        plan,
        "the preview had an effect"
    );

    let report = run_recovery(&cluster, &["--apply"]);
    assert_eq!(report["object_count"], 20, "{report}");
    assert!(
        report["restored_manifest_count"].as_u64() >= Some(16),
        "{report}"
    );
    assert_eq!(report["added_buckets"], json!(["late"]));
    assert_eq!(
        report["aborted_uploads"],
        json!([{"bucket": BUCKET, "key": "open"}])
    );
    assert!(
        report["added_volumes"][0].is_u64() && report["updated_volumes"][0].is_u64(),
        "{report}"
    );

    cluster.run_dev("start", &["gateway-0"]);
    put_objects(&cluster, "late", 20..32).await;
    cluster.wait_until_repaired().await;
    let last_generation = old_files.iter().map(|&(_, generation)| generation).max();
    let new_files = &list_slot_files(&cluster) - &old_files;
    assert!(new_files.iter().map(|&(_, generation)| generation).min() > last_generation);
    assert_recovery_refused(&cluster);
    cluster.run_command(&["scrub", "--wait"]);
    let status: Value = cluster.get_report("status", &[]).await;
    assert_eq!(status["nodes_quarantined"], 0);

    assert_eq!(report["suspended"]["public_buckets"], json!([BUCKET]));
    assert_eq!(
        report["suspended"]["scheduled_buckets"],
        json!({"embargoed": 4_102_444_800_000_u64})
    );
    for bucket in [BUCKET, "embargoed"] {
        let setting: Value = cluster
            .get_report("buckets/anonymous-read", &[("bucket", bucket)])
            .await;
        assert_eq!(setting, json!({"bucket": bucket, "anonymous_read": false}));
    }
    let assert_refused = async |reader: &Client, expected| {
        let error = reader.get_object(BUCKET, "0").await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_refused(&valid_reader, "suspended").await;
    assert_refused(&revoked_reader, "suspended").await;
    cluster.run_command(&["key", "revoke", revoked_key]);
    let output = cluster.try_command(&["key", "resume", revoked_key]);
    crate::cli::assert_failure(&output, &["revoked permanently"]);
    cluster.run_command(&["key", "resume", "--all"]);
    assert_refused(&revoked_reader, "revoked").await;
    assert!(valid_reader.get_object(BUCKET, "0").await.unwrap() == generate_content(0));

    // The reconciled matrices tolerate the full number of losses.
    cluster.run_dev("kill", &["node-0", "node-1", "node-2"]);
    verify_objects(&cluster, BUCKET, 0..12).await;
    verify_objects(&cluster, "late", 12..32).await;
}

#[tokio::test]
async fn release_that_the_survivor_missed_is_found_although_it_has_the_records() {
    let cluster = start_cluster(&["--nodes=9"]).await;
    let client = cluster.create_client(0);
    let upload = client.create_upload(BUCKET, "aborted").await.unwrap();
    // The part spans enough volumes for the survivor to be the default choice for some scan.
    let part = Content::new(99).generate_bytes(24 << 20);
    client
        .upload_part(BUCKET, "aborted", &upload, 1, part)
        .await
        .unwrap();
    cluster.run_dev("kill", &["node-4"]);

    wait_until("the upload is aborted", async || {
        client
            .abort_upload(BUCKET, "aborted", &upload)
            .await
            .is_ok()
    })
    .await;
    let nodes = list_running_nodes(&cluster);
    wait_until("the other holders have deallocated the part", async || {
        nodes.iter().all(|node| {
            let bytes = read_slot_files(&cluster.get_data_directory(node)).concat();
            bytes.iter().filter(|&&byte| byte != 0).count() < 450_000
        })
    })
    .await;
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes, "");
    cluster.run_dev("start", &[&nodes[..], &["node-4".to_owned()]].concat());
    wait_for_nodes(&cluster).await;
    run_recovery(&cluster, &["--apply"]);

    cluster.run_dev("start", &["gateway-0"]);
    verify_objects(&cluster, BUCKET, 0..4).await;
    cluster.wait_until_repaired().await;
    let scrub: Value =
        serde_json::from_str(&cluster.run_command(&["scrub", "--wait", "--json"])).unwrap();
    assert_eq!(scrub["damaged_slot_count"], 0);
    assert_eq!(scrub["skipped_slot_count"], 0);
}

#[tokio::test]
async fn groups_without_a_survivor_are_rebuilt_by_an_interrupted_recovery() {
    let cluster = start_cluster(&["--nodes=10", "--catalog-shards=1"]).await;
    let client = cluster.create_client(0);
    client.create_bucket("waveforms").await.unwrap();
    for channel in ["HHE", "HHN", "HHZ"] {
        client
            .put_object("waveforms", channel, build_miniseed_record(channel))
            .await
            .unwrap();
    }
    for (action, key) in [("exclude", "HHE"), ("exclude", "HHN"), ("include", "HHN")] {
        cluster.run_command(&["waveform", action, &format!("s3://waveforms/{key}")]);
    }
    for (prefix, object_count) in [("catalog", 4), ("cluster", 5)] {
        let mut nodes = list_running_nodes(&cluster);
        let holders = cluster.get_holders(BUCKET, "0").await;
        cluster.run_dev("kill", &nodes);
        delete_replicas(&cluster, &nodes, prefix);
        // The rebuilt node table never learns of this holder.
        nodes.retain(|node| prefix == "catalog" || *node != holders[0]);
        cluster.run_dev("start", &nodes);
        wait_for_nodes(&cluster).await;

        let mut recovery = Command::new(cluster.program())
            .args(["cluster", "recover", "--apply", "--cluster"])
            .arg(cluster.directory().join("cluster.json"))
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut steps = BufReader::new(recovery.stderr.take().unwrap()).lines();
        let second_step = steps.nth(1);
        recovery.kill().unwrap();
        recovery.wait().unwrap();
        assert!(!second_step.unwrap().unwrap().starts_with("error"));
        if prefix == "catalog" {
            assert_catalog_closed(&cluster).await;
        }

        let report = run_recovery(&cluster, &["--apply"]);
        assert_eq!(report["object_count"], object_count + 3, "{report}");
        put_objects(&cluster, BUCKET, object_count..object_count + 1).await;
        verify_objects(&cluster, BUCKET, 0..object_count + 1).await;
        cluster.wait_until_repaired().await;
    }
    cluster.run_command(&["bucket", "anonymous-read", "waveforms", "on"]);
    cluster.run_command(&["bucket", "waveforms", "waveforms", "on"]);
    let query = Request::new(Method::GET, "/fdsnws/dataselect/1/query")
        .with_query("station", "STA01")
        .with_query("start", "2024-01-01")
        .with_query("end", "2024-01-02");
    let client = cluster.create_client(0);
    assert_eq!(
        client.send_request(&query).await.unwrap().into_body(),
        ["HHN", "HHZ"].map(build_miniseed_record).concat()
    );
    assert_eq!(client.list_objects(BUCKET, "").await.unwrap().len(), 6);
    let overwrite = client.put_object(BUCKET, "0", "other".into()).await;
    assert!(overwrite.is_err_and(|error| !error.is_retryable()));
}

#[tokio::test]
async fn losses_are_reported_and_returning_voters_are_fenced() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let victims = &list_running_nodes(&cluster)[3..];
    cluster.run_dev("kill", victims);
    let old_replicas = Vec::from_iter(
        victims
            .iter()
            .flat_map(|node| list_replicas(&cluster, node, "")),
    );

    let output = cluster.try_command(&[&RECOVER[..], &["--apply"]].concat());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let all_objects =
        Value::from_iter((0..4).map(|index| json!({"bucket": BUCKET, "key": index.to_string()})));
    assert!(!output.status.success() && report["is_complete"] == false);
    assert_eq!(report["losses"]["unreadable_objects"], all_objects);
    assert_catalog_closed(&cluster).await;

    // Six of nine voters would be enough for a cold start of the old groups.
    cluster.run_dev("start", victims);
    wait_until("the old replicas are deleted", async || {
        !old_replicas.iter().any(|path| path.exists())
    })
    .await;
    assert_catalog_closed(&cluster).await;
    run_recovery(&cluster, &["--apply"]);
    verify_objects(&cluster, BUCKET, 0..4).await;
    cluster.wait_until_repaired().await;

    cluster.run_dev("destroy", victims);
    let options = ["--apply", "--accept-data-loss", "--accept-lost-withdrawals"];
    let output = cluster.try_command(&[&RECOVER[..], &options[..2]].concat());
    crate::cli::assert_failure(&output, &["add --accept-lost-withdrawals"]);
    assert_catalog_closed(&cluster).await;
    let report = run_recovery(&cluster, &options);
    assert_eq!(report["losses"]["unreadable_objects"], all_objects);
    for site in ["site-0", "site-1", "site-2"] {
        cluster.run_dev("add", &["--site", site, "--count", "2"]);
    }
    put_objects(&cluster, BUCKET, 4..6).await;
    verify_objects(&cluster, BUCKET, 4..6).await;
    let lost_object = cluster.create_client(0).get_object(BUCKET, "0").await;
    assert!(lost_object.is_err_and(|error| error.is_retryable()));
}

/// With `CLAST_TEST_PROFILE=default`, this destroys 12 of 23 voters in a cluster of 66 nodes.
#[tokio::test]
async fn service_resumes_after_a_majority_of_voters_is_destroyed() {
    let options: &[&str] = match std::env::var("CLAST_TEST_PROFILE").as_deref() {
        Ok("default") => &[
            "--profile=default",
            "--nodes=66",
            "--sites=6",
            "--volume-size=8MiB",
        ],
        // Five voters, and volumes that survive the loss of three holders.
        _ => &["--profile=2,3,3,1,262144"],
    };
    let cluster = start_cluster(options).await;
    put_objects(&cluster, BUCKET, 4..24).await;
    let status: Value = cluster.get_report("status", &[]).await;
    let mut voters: Vec<String> =
        serde_json::from_value(status["raft_groups"][0]["voters"].clone()).unwrap();
    let voter_count = voters.len();
    voters.truncate(voter_count / 2 + 1);
    cluster.run_dev("destroy", &voters);

    println!("{}", cluster.run_command(&["cluster", "recover"]));
    let report = run_recovery(&cluster, &["--apply"]);
    println!(
        "destroyed {} of {voter_count} voters: {report}",
        voters.len()
    );
    assert_eq!(report["recovered_groups"][0], "cluster");
    verify_objects(&cluster, BUCKET, 0..24).await;
    put_objects(&cluster, BUCKET, 24..28).await;
    cluster.wait_until_repaired().await;
    verify_objects(&cluster, BUCKET, 0..28).await;
}

#[tokio::test]
async fn status_is_unknown_while_a_catalog_shard_has_no_quorum() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    let victims = &list_running_nodes(&cluster)[3..];
    cluster.run_dev("kill", victims);
    delete_replicas(&cluster, victims, "catalog");
    cluster.run_dev("start", victims);
    let wait_for_safety = async |expected: &str| {
        wait_until(&format!("the safety is {expected}"), async || {
            let status: Value = cluster.get_report("status", &[]).await;
            status["is_current"] == true
                && status["nodes_up"] == 9
                && status["verdict"]["safety"] == expected
        })
        .await;
    };
    wait_for_safety("unknown").await;
    wait_for_nodes(&cluster).await;
    run_recovery(&cluster, &["--apply"]);
    wait_for_safety("safe").await;
}

#[tokio::test]
async fn idle_sole_voter_remains_the_leader() {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1"]).await;
    cluster.run_dev("kill", &["--all"]);
    cluster.run_dev("start", &["node-0"]);
    wait_for_nodes(&cluster).await;
    let output = cluster.try_command(&["cluster", "recover", "--apply"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--accept-data-loss"));
    // Longer than the leader lease.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for group in run_recovery(&cluster, &[])["groups"].as_array().unwrap() {
        assert!(group["quorum"] == "available" && group["is_unfinished"] == true);
    }
}
