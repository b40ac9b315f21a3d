//! Joins, drains, removals, failed disks and interrupted transfers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Instant;

use bytes::Bytes;
use clast_gateway::status::{NodeReport, StatReport, StatusReport, VolumeReport};
use clast_harness::process::Signal;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_maintenance::membership::{MembershipReport, SettingsReport, TransferReport};

use crate::PROGRAM;

const BUCKET: &str = "membership";
const OBJECT_COUNT: u64 = 12;

struct Fixture {
    cluster: TestCluster,
}

fn split_words(text: &str) -> Vec<&str> {
    text.split(' ').collect()
}

fn generate_object(index: u64) -> Bytes {
    Content::new(index).generate_bytes(1 << 20)
}

impl Fixture {
    fn start(options: &str) -> Self {
        let options = format!("--cache-size 0 --voter-replacement-delay 2s {options}");
        let cluster = TestCluster::start_small(PROGRAM, &split_words(&options));
        Self { cluster }
    }

    async fn store_objects(&self) {
        let client = self.cluster.create_client(0);
        client.create_bucket(BUCKET).await.unwrap();
        for index in 0..OBJECT_COUNT {
            let key = index.to_string();
            client
                .put_object(BUCKET, &key, generate_object(index))
                .await
                .unwrap();
        }
    }

    async fn verify_objects(&self, gateway_index: usize) {
        let client = self.cluster.create_client(gateway_index);
        for index in 0..OBJECT_COUNT {
            let actual = client.get_object(BUCKET, &index.to_string()).await.unwrap();
            assert!(
                actual == generate_object(index),
                "object {index} has wrong content"
            );
        }
    }

    fn run_command(&self, command: &str) -> String {
        let output = self.cluster.run_command(&split_words(command));
        println!("$ clast {command}\n{output}");
        output
    }

    fn expect_refusal(&self, command: &str, expected: &str) {
        let output = self.cluster.try_command(&split_words(command));
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{message}"
        );
    }

    async fn get_status(&self) -> StatusReport {
        self.cluster.get_report("status", &[]).await
    }

    async fn list_volumes(&self) -> Vec<VolumeReport> {
        self.cluster.get_report("volumes", &[]).await
    }

    async fn get_volume(&self, id: u64) -> VolumeReport {
        self.cluster.get_report(&format!("volumes/{id}"), &[]).await
    }

    async fn find_node(&self, name: &str) -> Option<NodeReport> {
        let mut nodes = self.get_status().await.nodes.into_iter();
        nodes.find(|node| node.name == name)
    }

    fn read_log(&self, name: &str) -> String {
        fs::read_to_string(self.cluster.directory().join(format!("logs/{name}.log"))).unwrap()
    }

    async fn wait_until_balanced(&self, site: &str, node_count: usize) {
        wait_until("each node is within one slot of its share", async || {
            let mut status = self.get_status().await;
            status.nodes.retain(|node| node.site == site && node.is_up);
            let share = (3 * status.volume_count) as f64 / node_count as f64;
            status.nodes.len() == node_count
                && status.repair.active_transfer_count == 0
                && status
                    .nodes
                    .iter()
                    .all(|node| (node.slot_count as f64 - share).abs() <= 1.0)
        })
        .await;
    }

    /// Waits until volume `id` has a transfer that has stored records and satisfies `condition`.
    async fn wait_for_transfer(
        &self,
        id: u64,
        condition: impl Fn(&TransferReport) -> bool,
    ) -> TransferReport {
        let mut found = None;
        wait_until("a transfer has made progress", async || {
            found = self
                .get_volume(id)
                .await
                .transfers
                .into_iter()
                .find(&condition);
            found.as_ref().is_some_and(|transfer| {
                let name = format!(
                    "volumes/{id}-{}-{}.slot",
                    transfer.slot, transfer.generation
                );
                let path = self.cluster.get_data_directory(&transfer.node).join(name);
                fs::metadata(path).is_ok_and(|metadata| metadata.len() > 64 << 10)
            })
        })
        .await;
        found.unwrap()
    }
}

#[tokio::test]
async fn a_joining_node_is_filled_and_a_leaving_node_is_emptied() {
    let fixture = Fixture::start("--nodes 9 --volume-size 1MiB --repair-delay 1h");
    fixture.store_objects().await;
    fixture.expect_refusal("cluster remove node-0", "no node can take slot");
    fixture.expect_refusal("cluster drain node-99", "no node named \"node-99\"");
    fixture.expect_refusal(
        "cluster set --node-repair-rate 100",
        "node_repair_rate is 100",
    );

    fixture.cluster.run_dev("add", &["--site", "site-0"]);
    fixture.wait_until_balanced("site-0", 4).await;
    fixture.expect_refusal("cluster drain node-0 node-3", "no node can take slot");
    let preview = fixture.run_command("cluster drain node-0 --dry-run --json");
    let preview: MembershipReport = serde_json::from_str(&preview).unwrap();
    let node = fixture.find_node("node-0").await.unwrap();
    assert_eq!(
        (preview.nodes[0].slot_count, "active"),
        (node.slot_count, &*node.membership)
    );

    fixture.run_command("cluster drain node-0 --wait");
    assert_eq!(fixture.find_node("node-0").await.unwrap().slot_count, 0);
    fixture.run_command("cluster activate node-0");
    fixture.run_command("cluster remove node-3 --wait");
    assert!(fixture.find_node("node-3").await.is_none());
    wait_until("the removed node has stopped", async || {
        fixture
            .read_log("node-3")
            .contains("was removed from the cluster")
    })
    .await;
    let directory = fixture.cluster.directory().display();
    fixture.run_command(&format!(
        "cluster revoke --dir={directory}/credentials node-3"
    ));

    let status = fixture.get_status().await;
    assert_eq!(
        (status.degraded_volume_count, status.repair.cross_site_bytes),
        (0, 0)
    );
    assert!(status.repair.fresh_slot_count > 0);
    // Without this whole site, every read needs the moved slots.
    fixture
        .cluster
        .run_dev("kill", &["node-1", "node-4", "node-7"]);
    fixture.verify_objects(0).await;
}

#[tokio::test]
async fn borrowed_slots_move_home_when_a_retired_node_returns() {
    let fixture = Fixture::start("--nodes 9 --volume-size 1MiB --repair-delay 0s");
    fixture.run_command("cluster set --retirement-delay 1s");
    fixture.store_objects().await;
    fixture.cluster.signal_processes(&["node-0"], Signal::STOP);

    wait_until("every volume is reported as stuck", async || {
        let status = fixture.get_status().await;
        status.stuck_volumes.len() == status.volume_count
    })
    .await;
    assert!(
        fixture
            .run_command("status")
            .contains("slot of node-0; add a node to site-0")
    );
    let mut expected_urls = BTreeMap::<_, BTreeSet<_>>::new();
    for key in (0..OBJECT_COUNT).map(|index| index.to_string()) {
        let query = [("bucket", BUCKET), ("key", &key)];
        let stat: StatReport = fixture.cluster.get_report("stat", &query).await;
        for id in stat.volumes {
            let url = format!("s3://{BUCKET}/{key}");
            expected_urls.entry(id).or_default().insert(url);
        }
    }
    assert!(!expected_urls.is_empty());
    for volume in fixture.get_status().await.stuck_volumes {
        let output = fixture.run_command(&format!("volume files {}", volume.id));
        // A volume may have been opened and never written.
        let urls = expected_urls.remove(&volume.id).unwrap_or_default();
        assert!(output.lines().eq(&urls), "{output:?} is not {urls:?}");
    }
    assert!(expected_urls.is_empty(), "not stuck: {expected_urls:?}");

    fixture.cluster.run_dev("add", &["--site", "site-3"]);
    wait_until(
        "the paused node is retired and no volume is stuck",
        async || {
            fixture.find_node("node-0").await.is_none()
                && fixture.get_status().await.stuck_volume_count == 0
        },
    )
    .await;
    fixture.cluster.signal_processes(&["node-0"], Signal::CONT);
    wait_until("the borrowed node is empty again", async || {
        fixture.find_node("node-9").await.unwrap().slot_count == 0
    })
    .await;
    fixture.verify_objects(0).await;
    assert!(
        fixture
            .read_log("gateway-0")
            .matches("repair is stuck")
            .count()
            <= 2
    );
}

#[tokio::test]
async fn a_failed_disk_takes_out_only_its_own_slots() {
    let fixture = Fixture::start("--nodes 9 --volume-size 1MiB --repair-delay 1h");
    let cluster = &fixture.cluster;
    // The first directory also holds the Raft store.
    let directories = [
        cluster.get_data_directory("node-0"),
        cluster.directory().join("disk"),
    ];
    cluster.run_dev("kill", &["node-0"]);
    let exit_status = Command::new(PROGRAM)
        .args(["dev", "start", "node-0", "--dir"])
        .arg(cluster.directory())
        .env(
            "CLAST_DATA_DIRECTORIES",
            format!("{},{}", directories[0].display(), directories[1].display()),
        )
        .status();
    assert!(exit_status.unwrap().success());
    wait_until("the node is ready again", async || {
        fixture.read_log("node-0").matches("node is ready").count() == 2
    })
    .await;
    fixture.store_objects().await;
    let list_files = |index: usize| -> BTreeSet<_> {
        let entries = fs::read_dir(directories[index].join("volumes")).unwrap();
        entries
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .filter(|name| name.ends_with(".slot"))
            .collect()
    };
    let (lost_files, surviving_files) = (list_files(0), list_files(1));
    assert!(!lost_files.is_empty() && !surviving_files.is_empty());

    fs::rename(&directories[0], cluster.directory().join("unmounted")).unwrap();
    // The node would create the path again as a replacement, which could receive the slots.
    std::os::unix::fs::symlink("absent", &directories[0]).unwrap();
    wait_until(
        "the lost slots are recoded onto the other disk",
        async || {
            let list_slots = |files: &BTreeSet<String>| -> BTreeSet<_> {
                files
                    .iter()
                    .filter_map(|name| Some(name.rsplit_once('-')?.0.to_owned()))
                    .collect()
            };
            list_slots(&list_files(1)).is_superset(&list_slots(&lost_files))
                && fixture.get_status().await.degraded_volume_count == 0
        },
    )
    .await;
    assert!(list_files(1).is_superset(&surviving_files));
    cluster.run_dev("kill", &["node-3", "node-6", "node-1"]);
    fixture.verify_objects(0).await;
}

#[tokio::test]
async fn concurrent_repairs_do_not_all_choose_the_emptiest_node() {
    let fixture = Fixture::start("--nodes 15 --volume-size 1MiB --repair-delay 1s");
    let cluster = &fixture.cluster;
    cluster.disable_rebalancing();
    fixture.store_objects().await;
    let failed = fixture.find_node("node-0").await.unwrap();
    cluster.run_dev("add", &["--site", &failed.site]);
    cluster.run_dev("kill", &[&failed.name]);
    wait_until("the failed node holds nothing", async || {
        fixture.find_node(&failed.name).await.unwrap().slot_count == 0
    })
    .await;
    let slot_count = fixture.find_node("node-15").await.unwrap().slot_count;
    assert!(
        (1..=failed.slot_count * 2 / 3).contains(&slot_count),
        "the empty node received {slot_count} of {} slots",
        failed.slot_count
    );
    fixture.verify_objects(1).await;
}

#[tokio::test]
async fn lost_slots_of_a_live_node_are_spread_over_its_site() {
    let fixture = Fixture::start("--nodes 18 --volume-size 1MiB --repair-delay 1h");
    let cluster = &fixture.cluster;
    // The low rate makes the repairs overlap.
    fixture.run_command("cluster set --rebalance off --node-repair-rate 128KiB");
    fixture.store_objects().await;
    let holder = fixture.find_node("node-0").await.unwrap();
    cluster.run_dev("kill", &[&holder.name]);
    fs::remove_dir_all(cluster.get_data_directory(&holder.name).join("volumes")).unwrap();
    cluster.run_dev("start", &[&holder.name]);
    wait_until("the slots are restored", async || {
        let status = fixture.get_status().await;
        status.repair.restored_bytes > 0 && status.degraded_volume_count == 0
    })
    .await;
    let slot_count = fixture.find_node(&holder.name).await.unwrap().slot_count;
    assert!(
        slot_count < holder.slot_count,
        "the node received all of its {slot_count} slots"
    );
    fixture.verify_objects(1).await;
}

#[tokio::test]
async fn node_repair_rate_follows_the_disks_unless_it_is_set() {
    let fixture = Fixture::start("--nodes 9");
    wait_until("a rate of 256MiB is fixed", async || {
        let output = fixture.run_command("cluster set --node-repair-rate 256MiB");
        output.contains(" 256.0 MiB/s\n")
    })
    .await;
    let output = fixture.run_command("cluster set --node-repair-rate auto");
    assert!(output.contains("256.0 MiB/s, or 48.0 MiB/s per disk"));
}

#[tokio::test]
async fn a_throttled_transfer_survives_its_newcomer_a_helper_and_its_coordinator() {
    const RATE: u64 = 64 << 10;
    const SLOT_HEADER_LENGTH: usize = 4096;
    const MARKER_OFFSET: usize = 10_000;
    let fixture = Fixture::start("--nodes 15 --repair-delay 1h");
    let cluster = &fixture.cluster;
    fixture.run_command(&format!(
        "cluster set --rebalance off --node-repair-rate {RATE}/s"
    ));
    fixture.store_objects().await;
    let client = cluster.create_client(0);
    let padding = Content::new(OBJECT_COUNT).generate_bytes(48 << 20);
    client.put_object(BUCKET, "padding", padding).await.unwrap();
    let volumes = fixture.list_volumes().await.into_iter();
    let VolumeReport { id, slots, .. } = volumes
        .max_by_key(|volume| volume.committed_length)
        .unwrap();
    let get_path = |node: &str, generation: u64| {
        cluster
            .get_data_directory(node)
            .join(format!("volumes/{id}-0-{generation}.slot"))
    };
    let mut expected = fs::read(get_path(&slots[0].node, slots[0].generation)).unwrap();

    // A graceful stop releases the lease, which makes gateway-0 the coordinator.
    cluster.signal_processes(&["gateway-1"], Signal::TERM);
    cluster.run_dev("kill", &[&slots[0].node]);
    let start_time = Instant::now();
    fixture.run_command(&format!("cluster remove {}", slots[0].node));
    let first = fixture.wait_for_transfer(id, |_| true).await;
    cluster.run_dev("kill", &[&first.node]);
    let second = fixture
        .wait_for_transfer(id, |transfer| transfer.node != first.node)
        .await;
    cluster.run_dev("kill", &[&slots[1].node]);
    let checkpoint = fixture
        .wait_for_transfer(id, |transfer| transfer.audited_length > 0)
        .await;
    assert!(checkpoint.audited_length <= RATE * (start_time.elapsed().as_secs() + 6));

    // Only a transfer that starts again from offset 0 would overwrite this marker.
    cluster.run_dev("kill", &["gateway-0"]);
    let path = get_path(&second.node, second.generation);
    let file = fs::File::options().write(true).open(&path).unwrap();
    expected[MARKER_OFFSET] ^= 1;
    file.write_all_at(&[expected[MARKER_OFFSET]], MARKER_OFFSET as u64)
        .unwrap();
    let mut reader = fs::File::open(&path).unwrap();

    cluster.run_dev("start", &["gateway-1"]);
    let update = serde_json::json!({ "node_repair_rate": 1 << 30 });
    let client = cluster.create_client(1);
    let _: SettingsReport = client.post_command("settings", &update).await.unwrap();
    wait_until("the slot has a new holder", async || {
        fixture.get_volume(id).await.slots[0].node == second.node
    })
    .await;
    let mut actual = Vec::new();
    reader.read_to_end(&mut actual).unwrap();
    assert!(actual[SLOT_HEADER_LENGTH..] == expected[SLOT_HEADER_LENGTH..]);
    fixture.verify_objects(1).await;
}

#[tokio::test]
async fn removed_gateway_is_not_listed_until_it_runs_again() {
    let fixture = Fixture::start("--gateways 2");
    let wait_for_state = async |expected: Option<bool>| {
        wait_until(&format!("is_up of gateway-1 is {expected:?}"), async || {
            let mut gateways = fixture.get_status().await.gateways.into_iter();
            let gateway = gateways.find(|gateway| gateway.name == "gateway-1");
            gateway.map(|gateway| gateway.is_up) == expected
        })
        .await;
    };
    fixture.expect_refusal("cluster remove gateway-1", "gateway gateway-1 is running");
    fixture
        .cluster
        .signal_processes(&["gateway-1"], Signal::STOP);
    wait_for_state(Some(false)).await;
    fixture.run_command("cluster remove gateway-1 --dry-run");
    wait_for_state(Some(false)).await;
    fixture.run_command("cluster remove gateway-1 --wait");
    wait_for_state(None).await;

    fixture
        .cluster
        .signal_processes(&["gateway-1"], Signal::CONT);
    wait_for_state(Some(true)).await;
}
