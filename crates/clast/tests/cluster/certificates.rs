//! Certificate revocation, renewal and tag key rotation, over HTTPS.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::time::Duration;

use clast_codec::Profile;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_protocol::Probe;
use clast_protocol::record::Record;
use clast_rpc::{Bundle, Client, Payload, Peer, TransportConfig};
use serde_json::Value;

use crate::PROGRAM;
use crate::restarts::read_slot_files;

const BUCKET: &str = "certificates";
const OBJECT_LENGTH: usize = 600_000;

pub fn load_bundle(cluster: &TestCluster, name: &str) -> Bundle {
    Bundle::load(&cluster.directory().join(format!("credentials/{name}.toml"))).unwrap()
}

pub fn create_rpc_client(cluster: &TestCluster, name: &str) -> Client {
    Client::new(&load_bundle(cluster, name), TransportConfig::default())
}

pub fn get_node_address(cluster: &TestCluster, name: &str) -> SocketAddr {
    let path = cluster.directory().join(format!("config/{name}.toml"));
    let config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    config["listen"].as_str().unwrap().parse().unwrap()
}

/// Makes a call that only gateways may make, and returns its error message, if any.
async fn probe_node(cluster: &TestCluster, client: &Client, name: &str) -> Result<(), String> {
    let peer = Peer::new(name, get_node_address(cluster, name));
    let call = client.call(&peer, &Probe, Payload::empty(), Duration::from_secs(60));
    call.await.map(drop).map_err(|error| error.to_string())
}

async fn wait_until_revoked(cluster: &TestCluster, client: &Client, node: &str) {
    wait_until("the node refuses the revoked certificate", async || {
        probe_node(cluster, client, node)
            .await
            .is_err_and(|error| error.contains("is revoked"))
    })
    .await;
}

fn get_authority_option(cluster: &TestCluster) -> String {
    format!("--dir={}/credentials", cluster.directory().display())
}

/// Restarts the process `name` with a new bundle.
fn renew_bundle(cluster: &TestCluster, name: &str, options: &[&str]) {
    let directory = cluster.directory().join("credentials");
    cluster.run_dev("kill", &[name]);
    fs::remove_file(directory.join(format!("{name}.toml"))).unwrap();
    let authority = get_authority_option(cluster);
    let command = [
        "cluster",
        "issue",
        &authority,
        name,
        "--output-dir",
        directory.to_str().unwrap(),
    ];
    cluster.run_command(&[&command, options].concat());
    cluster.run_dev("start", &[name]);
}

#[track_caller]
fn assert_refused(cluster: &TestCluster, arguments: &[&str], expected: &str) {
    crate::cli::assert_failure(&cluster.try_command(arguments), &[expected]);
}

async fn put_object(cluster: &TestCluster, index: u64) {
    let client = cluster.create_client(0);
    let content = Content::new(index).generate_bytes(OBJECT_LENGTH);
    wait_until("the gateway accepts a write", async || {
        client.create_bucket(BUCKET).await.is_ok()
            && client
                .put_object(BUCKET, &index.to_string(), content.clone())
                .await
                .is_ok()
    })
    .await;
}

async fn assert_readable(cluster: &TestCluster, index: u64) {
    let actual = cluster
        .create_client(1)
        .get_object(BUCKET, &index.to_string())
        .await;
    assert!(actual.unwrap() == Content::new(index).generate_bytes(OBJECT_LENGTH));
}

#[tokio::test]
async fn revoked_processes_are_excluded_until_their_bundles_are_renewed() {
    let cluster = TestCluster::start_small(PROGRAM, &["--https"]);
    put_object(&cluster, 0).await;
    let authority = get_authority_option(&cluster);
    assert_refused(
        &cluster,
        &["cluster", "revoke", &authority, "gatway-1"],
        "--allow-unregistered",
    );
    let foreign_authority = format!("--dir={}/foreign", cluster.directory().display());
    cluster.run_command(&["cluster", "init", &foreign_authority]);
    assert_refused(&cluster, &["cluster", "init", &foreign_authority], "exists");
    assert_refused(
        &cluster,
        &["cluster", "revoke", &foreign_authority, "gateway-1"],
        "did not sign",
    );
    let error = probe_node(&cluster, &create_rpc_client(&cluster, "node-1"), "node-0").await;
    assert!(error.unwrap_err().contains("role node may not call"));

    let old_gateway = create_rpc_client(&cluster, "gateway-0");
    probe_node(&cluster, &old_gateway, "node-11").await.unwrap();
    cluster.run_command(&["cluster", "revoke", &authority, "gateway-0"]);
    wait_until_revoked(&cluster, &old_gateway, "node-11").await;
    cluster.run_dev("kill", &["node-11"]);
    fs::remove_dir_all(cluster.get_data_directory("node-11")).unwrap();
    cluster.run_dev("start", &["node-11"]);
    wait_until_revoked(&cluster, &old_gateway, "node-11").await;
    renew_bundle(&cluster, "gateway-0", &["--role=gateway", "--site=site-0"]);
    cluster.wait_until_repaired().await;

    let status: Value = cluster.get_report("status", &[]).await;
    let group = &status["raft_groups"][0];
    let voter = group["leader"]
        .as_str()
        .or(group["voters"][0].as_str())
        .unwrap();
    cluster.run_command(&["cluster", "revoke", &authority, voter]);
    wait_until(
        "the running but revoked node is down and no longer votes",
        async || {
            let status: Value = cluster.get_report("status", &[]).await;
            let voters = status["raft_groups"][0]["voters"].as_array().unwrap();
            status["nodes_down"] == 1 && !voters.contains(&voter.into())
        },
    )
    .await;
    put_object(&cluster, 1).await;
    let nodes = cluster.load_cluster_file().nodes;
    let site = &nodes.iter().find(|node| node.name == voter).unwrap().site;
    renew_bundle(&cluster, voter, &["--no-vote", "--site", site]);
    cluster.wait_until_repaired().await;
    assert_readable(&cluster, 0).await;
    assert_readable(&cluster, 1).await;
}

#[tokio::test]
async fn data_under_each_tag_key_is_read_audited_and_repaired() {
    let cluster = TestCluster::start_small(PROGRAM, &["--https", "--nodes=9", "--cache-size=0"]);
    let rotation = ["cluster", "rotate-tag-key"];
    put_object(&cluster, 0).await;
    cluster.run_command(&rotation);
    put_object(&cluster, 1).await;
    let get_options = |site| ["--role=gateway", "--secret-generation=1", "--site", site];
    renew_bundle(&cluster, "gateway-0", &get_options("site-0"));
    assert_refused(&cluster, &rotation, "gateway-1 needs a bundle");
    renew_bundle(&cluster, "gateway-1", &get_options("site-1"));
    cluster.run_command(&rotation);
    put_object(&cluster, 2).await;

    // Every node holds a slot of every volume, and a restored slot is committed after an audit.
    let directory = cluster.get_data_directory("node-4");
    cluster.run_dev("kill", &["node-4"]);
    fs::remove_dir_all(&directory).unwrap();
    cluster.run_dev("start", &["node-4"]);
    wait_until("three slots are restored", async || {
        let status: Value = cluster.get_report("status", &[]).await;
        let get_count = |name| status["repair"][name].as_u64().unwrap();
        get_count("fresh_slot_count") + get_count("exact_slot_count") >= 3
    })
    .await;
    cluster.wait_until_repaired().await;
    let key_ids: BTreeSet<_> = read_slot_files(&directory)
        .into_iter()
        .map(|records| {
            Record::parse(&Profile::SMALL, &records.into())
                .unwrap()
                .identity()
                .key_id
        })
        .collect();
    assert_eq!(key_ids, [0, 1, 65_536].into());
    for index in 0..3 {
        assert_readable(&cluster, index).await;
    }
}
