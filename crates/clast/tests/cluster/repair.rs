//! Automatic repair. The gateways' caches are off, so every read reaches the nodes.

mod grid;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use clast_client::{Client, Request};
use clast_gateway::status::{SlotReport, StatusReport, VolumeReport};
use clast_harness::faults::LinkRule;
use clast_harness::process::Signal;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_planner::{GatewayId, rendezvous::select_gateways};
use http::Method;

use crate::PROGRAM;
use crate::slot_files::{get_slot_path, read_records};

const BUCKET: &str = "repair";
const OBJECT_COUNT: usize = 12;
const COMMON_OPTIONS: [&str; 6] = [
    "--cache-size",
    "0",
    "--repair-delay",
    "3s",
    "--site-outage-delay",
    "5s",
];

/// A cluster that stores `OBJECT_COUNT` objects.
struct Fixture {
    cluster: TestCluster,
    object_length: usize,
}

impl Fixture {
    async fn store_objects(cluster: TestCluster, object_length: usize) -> Self {
        // These tests account for every slot that changes its holder.
        cluster.disable_rebalancing();
        let fixture = Self {
            cluster,
            object_length,
        };
        let client = fixture.cluster.create_client(0);
        client.create_bucket(BUCKET).await.unwrap();
        for index in 0..OBJECT_COUNT {
            client
                .put_object(BUCKET, &index.to_string(), fixture.generate_object(index))
                .await
                .unwrap();
        }
        fixture
    }

    /// Each site gets two spare nodes, because I3 allows no borrowing with three sites.
    async fn start_small(options: &[&str]) -> Self {
        let options = [
            &COMMON_OPTIONS[..],
            &["--nodes", "15", "--volume-size", "1MiB"],
            options,
        ]
        .concat();
        Self::store_objects(TestCluster::start_small(PROGRAM, &options), 1_500_000).await
    }

    fn generate_object(&self, index: usize) -> Bytes {
        Content::new(index as u64).generate_bytes(self.object_length + index * 1001)
    }

    async fn verify_objects(&self) {
        let client = self.cluster.create_client(0);
        for index in 0..OBJECT_COUNT {
            let actual = client.get_object(BUCKET, &index.to_string()).await.unwrap();
            assert!(
                actual == self.generate_object(index),
                "object {index} has wrong content"
            );
        }
    }

    async fn get_status(&self) -> StatusReport {
        self.cluster.get_report("status", &[]).await
    }

    /// Returns the number of requests of `class` that the disks of all running nodes have served.
    async fn count_disk_requests(&self, class: &str) -> f64 {
        let file = self.cluster.load_cluster_file();
        let client = Client::new(file.get_client_config(&file.gateways[0].admin_endpoint)).unwrap();
        let request = Request::new(Method::GET, "/metrics/nodes");
        let response = client.send_request(&request).await.unwrap();
        let label = format!("class=\"{class}\"");
        (str::from_utf8(response.body()).unwrap().lines())
            .filter(|line| line.starts_with("clast_node_queue_requests") && line.contains(&label))
            .map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap())
            .sum()
    }

    /// Returns the bytes that the chains of all gateways have delivered, by their number of helpers.
    async fn count_bytes_by_helper_count(&self) -> BTreeMap<usize, u64> {
        let (file, mut totals) = (self.cluster.load_cluster_file(), BTreeMap::new());
        for gateway in &file.gateways {
            let client = Client::new(file.get_client_config(&gateway.admin_endpoint)).unwrap();
            let request = Request::new(Method::GET, "/metrics/gateway");
            let response = client.send_request(&request).await.unwrap();
            for line in str::from_utf8(response.body()).unwrap().lines() {
                if let Some(sample) = line.strip_prefix("clast_repair_chain_bytes_total{helpers=\"")
                {
                    let (helper_count, byte_count) = sample.split_once("\"} ").unwrap();
                    *totals.entry(helper_count.parse().unwrap()).or_default() +=
                        byte_count.parse::<u64>().unwrap();
                }
            }
        }
        totals
    }

    async fn list_volumes(&self) -> Vec<VolumeReport> {
        self.cluster.get_report("volumes", &[]).await
    }

    async fn get_longest_volume(&self) -> VolumeReport {
        let volumes = self.list_volumes().await.into_iter();
        volumes
            .max_by_key(|volume| (volume.committed_length, volume.id))
            .unwrap()
    }

    /// Returns the holders of `slots` in the longest volume.
    async fn get_holders(&self, slots: impl IntoIterator<Item = usize>) -> Vec<String> {
        let volume = self.get_longest_volume().await;
        slots
            .into_iter()
            .map(|slot| volume.slots[slot].node.clone())
            .collect()
    }

    /// Returns two nodes that share a group in a volume of each gateway, so that both gateways
    /// need the second node to repair the first.
    async fn find_neighbours_of_both_coordinators(&self) -> [String; 2] {
        let mut coordinators = BTreeMap::<_, BTreeSet<_>>::new();
        let volumes = self.list_volumes().await.into_iter();
        for volume in volumes.filter(|volume| volume.committed_length > 0) {
            let coordinator = select_gateways(volume.id, [1, 2].map(GatewayId), 1)[0];
            for first in &volume.slots {
                let is_neighbour =
                    |slot: &&SlotReport| slot.group == first.group && slot.node != first.node;
                for second in volume.slots.iter().filter(is_neighbour) {
                    let pair = [first.node.clone(), second.node.clone()];
                    coordinators.entry(pair).or_default().insert(coordinator);
                }
            }
        }
        coordinators.retain(|_, gateways| gateways.len() == 2);
        coordinators
            .into_keys()
            .next()
            .expect("no two nodes share a group in volumes of both gateways")
    }

    fn get_slot_path(&self, volume: &VolumeReport, index: usize) -> PathBuf {
        get_slot_path(&self.cluster, volume, index)
    }

    async fn wait_until_only_current_files_remain(&self) {
        wait_until("the slot files are those of the volume table", async || {
            let nodes = self.cluster.load_cluster_file().nodes;
            let entries = nodes
                .iter()
                .flat_map(|node| fs::read_dir(node.data_directory.join("volumes")).unwrap());
            let mut paths: BTreeSet<_> = entries.map(|entry| entry.unwrap().path()).collect();
            // An empty volume needs no files until it is opened.
            let has_all_files = self.list_volumes().await.iter().all(|volume| {
                (0..volume.slots.len()).all(|index| {
                    paths.remove(&self.get_slot_path(volume, index)) || volume.committed_length == 0
                })
            });
            has_all_files && paths.is_empty()
        })
        .await;
    }

    async fn wait_until_down_nodes_are_replaced(&self, down_count: usize) {
        wait_until("the nodes that are down hold no slot", async || {
            let status = self.get_status().await;
            status.nodes_down == down_count && status.degraded_volume_count == 0
        })
        .await;
    }

    async fn wait_until_voters_are_replaced(&self) {
        let nodes: BTreeSet<_> = self
            .cluster
            .load_cluster_file()
            .nodes
            .into_iter()
            .map(|node| node.name)
            .collect();
        wait_until("every Raft group has all its voters", async || {
            let status = self.get_status().await;
            status.raft_groups.iter().all(|group| {
                group.voters.len() == status.profile.voter_count()
                    && group.voters.iter().all(|voter| nodes.contains(voter))
            })
        })
        .await;
    }
}

fn has_unit_row(slot: &SlotReport) -> bool {
    slot.coefficients.trim_matches('0') == "1"
}

async fn verify_single_loss_repair(fixture: &Fixture) {
    // The last slot of a group has a coded row, so at least one fresh row is drawn.
    let slot_count = fixture.get_longest_volume().await.slots.len();
    let victims = fixture.get_holders([slot_count - 1]).await;
    let volumes_before = fixture.list_volumes().await;
    fixture.cluster.run_dev("destroy", &victims);
    fixture.cluster.wait_until_repaired().await;

    let (mut expected_bytes, mut lost_slot_count) = (BTreeMap::new(), 0);
    for (before, after) in volumes_before.iter().zip(fixture.list_volumes().await) {
        for (old, new) in before.slots.iter().zip(&after.slots) {
            let is_lost = victims.contains(&old.node);
            assert_eq!(new.site, old.site);
            assert_eq!(new.node != old.node, is_lost);
            assert_eq!(
                new.coefficients != old.coefficients,
                is_lost && !has_unit_row(old) && old.cross_group.is_none()
            );
            if is_lost && after.committed_length > 0 {
                let group_size = before
                    .slots
                    .iter()
                    .filter(|slot| slot.group == old.group)
                    .count();
                *expected_bytes.entry(group_size - 1).or_default() += after.committed_length;
            }
            lost_slot_count += u64::from(is_lost);
        }
    }
    let repair = fixture.get_status().await.repair;
    println!("one loss: {repair:?}");
    assert_eq!(repair.restored_bytes, expected_bytes.values().sum::<u64>());
    assert!(
        repair.fresh_slot_count > 0
            && repair.fresh_slot_count + repair.exact_slot_count >= lost_slot_count
    );
    assert_eq!(fixture.count_bytes_by_helper_count().await, expected_bytes);
    assert_eq!(repair.cross_site_bytes, 0);
    let read_bytes: u64 = expected_bytes
        .iter()
        .map(|(&count, bytes)| count as u64 * bytes)
        .sum();
    let ratio = (repair.transferred_bytes + repair.audit_bytes) as f64 / read_bytes as f64;
    assert!(
        (1.0..=1.07).contains(&ratio),
        "{ratio} bytes were sent per byte that the helpers read"
    );
}

async fn verify_single_loss_and_two_bursts(layout: &str) {
    let options = [&COMMON_OPTIONS[..], &["--layout", layout]].concat();
    let fixture = Fixture::store_objects(TestCluster::start(PROGRAM, &options), 40 << 20).await;
    verify_single_loss_repair(&fixture).await;
    fixture.verify_objects().await;

    // One whole group, and the rest from another.
    let volume = fixture.get_longest_volume().await;
    assert_eq!(volume.layout.name(), layout);
    fixture
        .cluster
        .run_dev("destroy", &fixture.get_holders(0..10).await);
    for slots in volume.slots[..10].chunk_by(|left, right| left.site == right.site) {
        fixture.cluster.run_dev(
            "add",
            &[
                "--site",
                &slots[0].site,
                "--count",
                &slots.len().to_string(),
            ],
        );
    }
    fixture.cluster.wait_until_repaired().await;
    fixture.wait_until_voters_are_replaced().await;
    println!("eleven losses: {:?}", fixture.get_status().await.repair);

    // Under 32 original slots of the longest volume remain, so its reads need recoded ones.
    fixture
        .cluster
        .run_dev("kill", &fixture.get_holders(16..26).await);
    fixture.verify_objects().await;
}

#[tokio::test]
async fn default_profile_recodes_one_loss_within_its_site_and_survives_two_bursts_of_ten() {
    verify_single_loss_and_two_bursts("groups").await;
}

#[tokio::test]
async fn a_returning_node_costs_no_repair_unless_it_lost_its_files() {
    let fixture = Fixture::start_small(&["--repair-delay", "1h"]).await;
    let victims = fixture.get_holders([0]).await;
    fixture.cluster.run_dev("kill", &victims);
    wait_until("the node is down", async || {
        fixture.get_status().await.degraded_volume_count > 0
    })
    .await;
    fixture.cluster.run_dev("start", &victims);
    fixture.cluster.wait_until_repaired().await;
    assert_eq!(fixture.get_status().await.repair.transferred_bytes, 0);

    let expected = read_records(&fixture.get_slot_path(&fixture.get_longest_volume().await, 0));
    fixture.cluster.run_dev("kill", &victims);
    fs::remove_dir_all(fixture.cluster.get_data_directory(&victims[0])).unwrap();
    fixture.cluster.run_dev("start", &victims);
    fixture.wait_until_only_current_files_remain().await;
    assert_eq!(fixture.get_holders([0]).await, victims);
    assert!(
        read_records(&fixture.get_slot_path(&fixture.get_longest_volume().await, 0)) == expected
    );
}

#[tokio::test]
#[cfg_attr(not(feature = "fault-injection"), ignore = "needs network faults")]
async fn repair_survives_its_newcomer_and_its_coordinator() {
    let fixture = Fixture::start_small(&["--repair-delay", "0s"]).await;
    let volume = fixture.get_longest_volume().await;
    let victim = &volume.slots[0];

    // Frames between the nodes of the victim's site are held, so a transfer starts but cannot end.
    let mut site_nodes = fixture.cluster.load_cluster_file().nodes;
    site_nodes.retain(|node| node.site == victim.site);
    let rule = LinkRule {
        senders: vec![victim.site.clone()],
        is_blocked: true,
        ..LinkRule::default()
    };
    for node in &site_nodes {
        fixture.cluster.set_fault(&node.name, "network", [&rule]);
    }
    fixture.cluster.run_dev("kill", &[&victim.node]);
    let mut transfers = Vec::new();
    wait_until("a transfer is under way", async || {
        transfers = fixture.get_longest_volume().await.transfers;
        !transfers.is_empty()
    })
    .await;
    let newcomer = transfers.remove(0).node;
    fixture
        .cluster
        .run_dev("kill", &[&newcomer, "gateway-0", "gateway-1"]);
    for node in &site_nodes {
        fixture.cluster.clear_fault(&node.name, "network");
    }
    fixture.cluster.run_dev("start", &["gateway-0"]);
    fixture.wait_until_down_nodes_are_replaced(2).await;
    fixture.verify_objects().await;

    fixture.cluster.run_dev("start", &[&newcomer, &victim.node]);
    fixture.wait_until_only_current_files_remain().await;
}

#[tokio::test]
async fn scrub_moves_and_urgent_repair_use_their_own_classes() {
    let fixture = Fixture::start_small(&["--repair-delay", "0s", "--scrub-interval", "300d"]).await;
    let holders = fixture.get_holders([0, 3]).await;
    let wait_for_requests = async |class, previous_count| {
        let has_grown = async || fixture.count_disk_requests(class).await > previous_count;
        wait_until(&format!("disks have served {class}"), has_grown).await;
        fixture.count_disk_requests(class).await
    };
    fixture.cluster.run_command(&["scrub", "--wait"]);
    let scrub_count = wait_for_requests("background", 0.0).await;
    fixture
        .cluster
        .run_command(&["cluster", "drain", &holders[0], "--wait"]);
    wait_for_requests("background", scrub_count).await;

    // One loss leaves the small profile within two of its tolerance.
    fixture.cluster.run_dev("kill", &holders[1..]);
    fixture.wait_until_down_nodes_are_replaced(1).await;
    wait_for_requests("urgent_repair", 0.0).await;
}

#[tokio::test]
#[cfg_attr(not(feature = "fault-injection"), ignore = "needs network faults")]
async fn a_helper_that_answers_only_gateways_is_avoided() {
    let fixture = Fixture::start_small(&["--repair-delay", "0s", "--volume-size", "64MiB"]).await;
    let holders = fixture.get_holders([0, 1]).await;
    let file = fixture.cluster.load_cluster_file();
    let rule = LinkRule {
        senders: file.nodes.iter().map(|node| node.name.clone()).collect(),
        is_blocked: true,
        ..LinkRule::default()
    };
    fixture.cluster.set_fault(&holders[1], "network", [rule]);
    fixture.cluster.run_dev("kill", &holders[..1]);
    wait_until("the lost slot is replaced", async || {
        fixture.get_holders([0]).await != holders[..1]
    })
    .await;
    assert!(fixture.get_status().await.repair.cross_site_bytes > 0);
    fixture.verify_objects().await;
}

#[tokio::test]
#[cfg_attr(not(feature = "fault-injection"), ignore = "needs network faults")]
async fn a_silent_helper_is_dropped_although_it_is_listed_as_up() {
    let fixture = Fixture::start_small(&["--repair-delay", "0s"]).await;
    let holders = fixture.find_neighbours_of_both_coordinators().await;
    let nodes = fixture.cluster.load_cluster_file().nodes.into_iter();
    let mut rule = LinkRule {
        senders: nodes.map(|node| node.name).collect(),
        is_blocked: true,
        ..LinkRule::default()
    };
    fixture.cluster.set_fault(&holders[1], "network", [&rule]);
    fixture.cluster.run_dev("kill", &holders[..1]);
    // A helper that is already known to be silent would be in no chain.
    wait_until("every repair has begun", async || {
        fixture.list_volumes().await.iter().all(|volume| {
            !volume.transfers.is_empty() || volume.slots.iter().all(|slot| slot.node != holders[0])
        })
    })
    .await;
    // The vote of gateway-1 keeps the helper up.
    rule.senders.push("gateway-0".to_owned());
    fixture.cluster.set_fault(&holders[1], "network", [&rule]);
    let log_path = fixture.cluster.directory().join("logs/gateway-0.log");
    wait_until("a chain drops the helper", async || {
        fs::read_to_string(&log_path)
            .unwrap()
            .contains("node is silent or down")
    })
    .await;
    wait_until("other sites replace it", async || {
        fixture.get_status().await.repair.cross_site_bytes > 0
    })
    .await;
    assert_eq!(fixture.get_status().await.nodes_down, 1);
    fixture.verify_objects().await;
}

#[tokio::test]
#[cfg_attr(not(feature = "fault-injection"), ignore = "needs a stalling helper")]
async fn a_stalled_chain_keeps_the_batch_that_it_has_stored() {
    let options = [
        "--cache-size",
        "0",
        "--repair-delay",
        "0s",
        "--nodes",
        "15",
        "--gateways",
        "1",
    ];
    let fixture =
        Fixture::store_objects(TestCluster::start_small(PROGRAM, &options), 3 << 20).await;
    let (cluster, volume) = (&fixture.cluster, fixture.get_longest_volume().await);
    let expected = read_records(&fixture.get_slot_path(&volume, 0));
    let neighbours = fixture.get_holders([1, 2]).await;
    for node in &neighbours {
        cluster.set_fault(node, "hang_after_first_batch", true);
    }
    cluster.run_dev("kill", &[&volume.slots[0].node]);
    let log_path = cluster.directory().join("logs/gateway-0.log");
    wait_until("the prefix is kept", async || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.contains("kept the prefix of a failed span")
    })
    .await;
    for node in &neighbours {
        cluster.clear_fault(node, "hang_after_first_batch");
    }
    fixture.wait_until_down_nodes_are_replaced(1).await;
    let delivered_bytes: u64 = fixture.count_bytes_by_helper_count().await.values().sum();
    let restored_bytes = fixture.get_status().await.repair.restored_bytes;
    assert!(delivered_bytes + (4 << 20) < restored_bytes);
    let path = fixture.get_slot_path(&fixture.get_longest_volume().await, 0);
    assert!(read_records(&path) == expected);
}

#[tokio::test]
async fn fresh_mode_replaces_every_unit_row_and_superseded_files_are_deleted() {
    let fixture = Fixture::start_small(&["--repair-mode", "fresh", "--repair-delay", "0s"]).await;
    for _ in 0..2 {
        let slots = fixture.get_longest_volume().await.slots.into_iter();
        let victims: Vec<_> = slots
            .filter(has_unit_row)
            .map(|slot| slot.node)
            .take(2)
            .collect();
        assert_eq!(victims.len(), 2);
        // A paused node does not run its restart check, so only the gateways can delete its files.
        fixture.cluster.signal_processes(&victims, Signal::STOP);
        fixture.wait_until_down_nodes_are_replaced(2).await;
        fixture.cluster.signal_processes(&victims, Signal::CONT);
        fixture.cluster.wait_until_repaired().await;
    }
    assert!(
        !fixture
            .get_longest_volume()
            .await
            .slots
            .iter()
            .any(has_unit_row)
    );
    fixture.wait_until_only_current_files_remain().await;
    fixture.verify_objects().await;
}
