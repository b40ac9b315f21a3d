//! Replaces nodes under read and write load until no original node or voter is left.
//!
//! `CLAST_CHURN_REPLACEMENT_COUNT=1000` selects the long form, on the default profile.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_client::{Client, NodeEntry};
use clast_codec::Profile;
use clast_gateway::status::{StatusReport, VolumeReport};
use clast_harness::process::{ResourceUsage, measure_resources};
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

use crate::PROGRAM;

const BUCKET: &str = "churn";
/// Bounds the data, which slow rounds would otherwise increase and so slow down further.
const WRITES_PER_ROUND: usize = 4;
const READ_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SITE_DEVIATION: f64 = 0.15;

#[derive(Clone, Copy)]
struct Scale {
    profile: Profile,
    options: &'static str,
    replacement_count: usize,
    initial_object_count: usize,
    write_interval: Duration,
    /// The most bytes on disk per byte of file data, in the layout with the fewest slots.
    max_disk_ratio: f64,
    /// The growth of all nodes in a run that ends before the memtables of the Raft replicas are full.
    warm_up_mib: u64,
}

impl Scale {
    fn from_environment() -> Self {
        match std::env::var("CLAST_CHURN_REPLACEMENT_COUNT") {
            Ok(count) => Self {
                profile: Profile::DEFAULT,
                options: "--volume-size 48MiB",
                replacement_count: count.parse().unwrap(),
                initial_object_count: 100,
                write_interval: Duration::from_secs(1),
                max_disk_ratio: 1.55,
                warm_up_mib: 0,
            },
            Err(_) => Self {
                profile: Profile::SMALL,
                options: "--profile small --nodes 12 --sites 3 --volume-size 1MiB",
                replacement_count: 15,
                initial_object_count: 100,
                write_interval: Duration::from_millis(400),
                // The code needs 2.25, and the headers of these short slot files add 5%.
                max_disk_ratio: 2.4,
                warm_up_mib: 48,
            },
        }
    }

    fn generate_object(&self, index: usize) -> Bytes {
        Content::new(index as u64).generate_bytes(2 * self.profile.chunk_size())
    }

    async fn put_object(&self, client: &Client, index: usize) -> bool {
        let key = index.to_string();
        let result = client
            .put_object(BUCKET, &key, self.generate_object(index))
            .await;
        result
            .inspect_err(|error| println!("write {index}: {error}"))
            .is_ok()
    }

    async fn verify_object(&self, client: &Client, index: usize) {
        let actual = client.get_object(BUCKET, &index.to_string()).await.unwrap();
        assert!(
            actual == self.generate_object(index),
            "object {index} has wrong content"
        );
    }

    /// Reads and writes until `write_permits` is closed, and returns the number of stored objects.
    /// Every read must succeed. A refused write is repeated (P4).
    async fn apply_load(self, clients: [Client; 2], write_permits: Arc<Semaphore>) -> usize {
        let object_count = AtomicUsize::new(self.initial_object_count);
        let get_object_count = || object_count.load(Ordering::Relaxed);
        let (mut read_count, mut refusal_count) = (0, 0);
        let write_objects = async {
            while let Ok(permit) = write_permits.acquire().await {
                permit.forget();
                let index = get_object_count();
                while !self.put_object(&clients[index % 2], index).await {
                    refusal_count += 1;
                    assert!(
                        refusal_count < 100 + self.replacement_count,
                        "too many writes were refused"
                    );
                    tokio::time::sleep(self.write_interval).await;
                }
                object_count.store(index + 1, Ordering::Relaxed);
                tokio::time::sleep(self.write_interval).await;
            }
        };
        let read_objects = async {
            while !write_permits.is_closed() {
                let index = rand::random_range(0..get_object_count());
                self.verify_object(&clients[read_count % 2], index).await;
                read_count += 1;
                tokio::time::sleep(READ_INTERVAL).await;
            }
        };
        tokio::join!(write_objects, read_objects);
        let write_count = get_object_count() - self.initial_object_count;
        println!("{read_count} reads, {write_count} writes, {refusal_count} refused writes");
        get_object_count()
    }
}

/// Destroys as many nodes as the profile tolerates, the oldest for one half and random ones for the
/// other, and waits until new nodes have their slots and Raft replicas.
async fn replace_nodes(cluster: &TestCluster, profile: Profile) {
    let mut nodes = cluster.load_cluster_file().nodes;
    nodes[profile.tolerance().div_ceil(2)..].shuffle(&mut rand::rng());
    nodes.truncate(profile.tolerance());
    nodes.sort_by_key(|node| node.site.clone());
    cluster.run_dev(
        "destroy",
        &Vec::from_iter(nodes.iter().map(|node| &node.name)),
    );
    for site_nodes in nodes.chunk_by(|left, right| left.site == right.site) {
        let count = site_nodes.len().to_string();
        cluster.run_dev("add", &["--site", &site_nodes[0].site, "--count", &count]);
    }
    let names = list_node_names(cluster);
    wait_until(
        "every slot and Raft replica is on a running node",
        async || {
            let status: StatusReport = cluster.get_report("status", &[]).await;
            let up_nodes = status.nodes.iter().filter(|node| node.is_up);
            BTreeSet::from_iter(up_nodes.map(|node| node.name.clone())) == names
                && status.degraded_volume_count == 0
                && status.raft_groups.iter().all(|group| {
                    group.voters.len() == profile.voter_count()
                        && group.voters.iter().all(|voter| names.contains(voter))
                })
        },
    )
    .await;
}

fn list_node_names(cluster: &TestCluster) -> BTreeSet<String> {
    let nodes = cluster.load_cluster_file().nodes.into_iter();
    nodes.map(|node| node.name).collect()
}

/// Returns the total resource use of the gateways, and that of the nodes.
fn sample_resources(cluster: &TestCluster) -> [ResourceUsage; 2] {
    let file = cluster.load_cluster_file();
    [
        measure_resources(file.gateways.iter().filter_map(|gateway| gateway.pid)).unwrap(),
        measure_resources(file.nodes.iter().filter_map(|node| node.pid)).unwrap(),
    ]
}

/// Compares the peak of the last third of the rounds with that of the first half, which includes
/// the warm-up. Growth in proportion to the replacements would double it.
fn verify_no_growth(samples: &[[ResourceUsage; 2]], warm_up_mib: u64) {
    for (index, (role, warm_up_mib)) in [("gateways", 0), ("nodes", warm_up_mib)]
        .into_iter()
        .enumerate()
    {
        let verify_resource = |name: &str, margin: u64, get_value: fn(ResourceUsage) -> u64| {
            let values = Vec::from_iter(samples.iter().map(|sample| get_value(sample[index])));
            let early_peak = values[..values.len().div_ceil(2)].iter().max().unwrap();
            let late_peak = values[values.len() * 2 / 3..].iter().max().unwrap();
            println!("{name} of all {role}: early peak {early_peak}, late peak {late_peak}");
            assert!(
                *late_peak <= early_peak * 4 / 3 + margin,
                "{name} of the {role}: {values:?}"
            );
        };
        verify_resource("descriptors", 0, |usage| usage.descriptor_count);
        verify_resource("anonymous MiB", warm_up_mib, |usage| {
            usage.anonymous_bytes >> 20
        });
    }
}

fn measure_slot_files(node: &NodeEntry) -> f64 {
    let entries = fs::read_dir(node.data_directory.join("volumes")).unwrap();
    // The collector may delete a file during the scan.
    let files = entries.filter_map(|entry| entry.ok()?.metadata().ok());
    files.map(|metadata| metadata.blocks() as f64 * 512.0).sum()
}

/// Returns the allocated bytes of all slot files, and the largest relative difference between a
/// node's and the mean of its site.
fn measure_disk_use(cluster: &TestCluster) -> (f64, f64) {
    let mut sites = BTreeMap::<_, Vec<f64>>::new();
    for node in cluster.load_cluster_file().nodes {
        sites
            .entry(node.site.clone())
            .or_default()
            .push(measure_slot_files(&node));
    }
    let deviations = sites.values().flat_map(|sizes| {
        let mean = sizes.iter().sum::<f64>() / sizes.len() as f64;
        sizes.iter().map(move |size| (size / mean - 1.0).abs())
    });
    (
        sites.values().flatten().sum(),
        deviations.fold(0.0, f64::max),
    )
}

async fn wait_until_converged(cluster: &TestCluster, max_ratio: f64, file_bytes: usize) {
    let mut last_summary = String::new();
    wait_until(
        "dead nodes are retired, and disk use is minimal and balanced",
        async || {
            let status: StatusReport = cluster.get_report("status", &[]).await;
            let (disk_bytes, deviation) = measure_disk_use(cluster);
            let ratio = disk_bytes / file_bytes as f64;
            let summary = format!(
                "disk use {ratio:.3}x, site deviation {deviation:.3}, {} nodes, {} volumes",
                status.nodes.len(),
                status.volume_count
            );
            if last_summary != summary {
                println!("{summary}");
                last_summary = summary;
            }
            status.nodes_down == 0 && ratio <= max_ratio && deviation <= MAX_SITE_DEVIATION
        },
    )
    .await;
}

async fn run_churn(repair_mode: &str) {
    let scale = Scale::from_environment();
    let options = format!(
        "{} --repair-mode {repair_mode} --cache-size 0 --repair-delay 1s --site-outage-delay 1s \
         --voter-replacement-delay 2s",
        scale.options
    );
    let cluster = TestCluster::start(PROGRAM, &Vec::from_iter(options.split(' ')));
    cluster.run_command(&["cluster", "set", "--retirement-delay", "5s"]);
    let client = cluster.create_client(0);
    client.create_bucket(BUCKET).await.unwrap();
    let put_object = async |index| assert!(scale.put_object(&client, index).await);
    stream::iter(0..scale.initial_object_count)
        .for_each_concurrent(4, put_object)
        .await;

    let write_permits = Arc::new(Semaphore::new(0));
    let clients = [0, 1].map(|index| cluster.create_client(index));
    let load = tokio::spawn(scale.apply_load(clients, Arc::clone(&write_permits)));
    let (original_names, start_time) = (list_node_names(&cluster), Instant::now());
    let (mut replacement_count, mut samples) = (0, Vec::new());
    while replacement_count < scale.replacement_count
        || !original_names.is_disjoint(&list_node_names(&cluster))
    {
        assert!(!load.is_finished(), "the load failed");
        write_permits.add_permits(WRITES_PER_ROUND);
        replace_nodes(&cluster, scale.profile).await;
        replacement_count += scale.profile.tolerance();
        let (sample, elapsed) = (sample_resources(&cluster), start_time.elapsed());
        println!("{repair_mode}: {replacement_count} replacements in {elapsed:.0?}: {sample:?}");
        samples.push(sample);
    }
    write_permits.close();
    let object_count = load.await.unwrap();
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let slot_ratio = volumes[0].slots.len() as f64 / scale.profile.min_slot_count() as f64;
    wait_until_converged(
        &cluster,
        scale.max_disk_ratio * slot_ratio,
        object_count * scale.generate_object(0).len(),
    )
    .await;

    let status: StatusReport = cluster.get_report("status", &[]).await;
    println!("{repair_mode}: {:?}", status.repair);
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let mut holders = Vec::from_iter(volumes[0].slots.iter().map(|slot| &slot.node));
    holders.shuffle(&mut rand::rng());
    cluster.run_dev("kill", &holders[..scale.profile.tolerance()]);
    for index in 0..object_count {
        scale.verify_object(&client, index).await;
    }
    verify_no_growth(&samples, scale.warm_up_mib);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn systematic_mode_outlives_every_original_node() {
    run_churn("systematic").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fresh_mode_outlives_every_original_node() {
    run_churn("fresh").await;
}
