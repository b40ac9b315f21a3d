//! Data that `--accept-data-loss` gave up becomes readable when its holders return.

use std::os::unix::fs::FileExt;

use clast_codec::{Profile, RankTracker};
use clast_gateway::status::VolumeReport;
use clast_protocol::ListSlotHeaders;
use clast_rpc::Payload;

use super::histories::{RaftBackup, connect_as_gateway, lose_metadata};
use super::*;
use crate::slot_files::{SLOT_HEADER_LENGTH, get_slot_path};

/// The length of the record of a small manifest's copy.
const COPY_RECORD_LENGTH: usize = 512;
/// Most of these tests choose holders by the rows that their slots have without a grid.
pub const OPTIONS: [&str; 4] = [
    "--nodes=9",
    "--catalog-shards=1",
    "--repair-delay=1s",
    "--layout=groups",
];

pub async fn accept_data_loss(cluster: &TestCluster, nodes: &[String]) -> Value {
    cluster.run_dev("start", nodes);
    wait_for_nodes(cluster).await;
    let risks = ["--accept-data-loss", "--accept-lost-withdrawals"];
    run_recovery(cluster, &[&["--apply"], &risks[..]].concat())
}

async fn are_volumes_reconciled(cluster: &TestCluster) -> bool {
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    (volumes.iter()).all(|volume| !volume.is_unreconciled)
}

/// Waits until `bucket` lists exactly the objects `indices` and every volume is whole again.
pub async fn wait_until_adopted(cluster: &TestCluster, bucket: &str, indices: Range<u64>) {
    let client = cluster.create_client(0);
    wait_until(
        "every key is listed and every volume is reconciled",
        async || {
            let listing = client.list_objects(bucket, "").await;
            listing.is_ok_and(|objects| objects.len() == indices.clone().count())
                && are_volumes_reconciled(cluster).await
        },
    )
    .await;
    verify_objects(cluster, bucket, indices).await;
    cluster.wait_until_repaired().await;
}

#[tokio::test]
async fn unreadable_volumes_return_with_their_keys_after_a_recovery_from_a_stale_survivor() {
    let cluster = start_cluster(&OPTIONS).await;
    let nodes = list_running_nodes(&cluster);
    let backup = RaftBackup::create(&cluster, "node-0");
    put_objects(&cluster, BUCKET, 4..30).await;
    backup.restore_as_only_survivor(&cluster, "");
    let report = accept_data_loss(&cluster, &nodes[..3]).await;
    assert!(report["object_count"].as_u64() <= Some(4), "{report}");
    assert_eq!(report["may_lack_withdrawals"], true);
    assert!(
        report["losses"]["unreadable_volumes"][2].is_u64(),
        "{report}"
    );

    cluster.run_dev("start", &nodes[3..]);
    put_objects(&cluster, BUCKET, 30..34).await;
    wait_until_adopted(&cluster, BUCKET, 0..34).await;
}

pub async fn wait_for_verdict(cluster: &TestCluster, safety: &str) {
    wait_until(&format!("the verdict is {safety}"), async || {
        cluster.get_report::<Value>("status", &[]).await["verdict"]["safety"] == safety
    })
    .await;
}

/// Recovers without five holders of a volume that has a released range, and returns those holders.
async fn recover_without_holders_of_released_range() -> (TestCluster, [String; 5]) {
    let layout = ["--nodes=16", "--sites=4", "--volume-size=64MiB"];
    let cluster =
        start_cluster(&[&OPTIONS[..], &layout, &["--max-active-volumes=1"]].concat()).await;
    cluster.disable_rebalancing();
    // The chunks of the repeated write are released.
    put_objects(&cluster, BUCKET, 3..5).await;
    let stat: Value = cluster
        .get_report("stat", &[("bucket", BUCKET), ("key", "4")])
        .await;
    let path = format!("volumes/{}", stat["volumes"][0]);
    let fetch_volume = async || cluster.get_report::<VolumeReport>(&path, &[]).await;
    wait_until("every holder has deallocated the chunks", async || {
        let volume = fetch_volume().await;
        volume.released.first().is_some_and(|range| {
            (0..volume.slots.len()).all(|slot| {
                let offset = SLOT_HEADER_LENGTH + range.start as usize;
                fs::read(get_slot_path(&cluster, &volume, slot))
                    .is_ok_and(|bytes| bytes[offset] == 0)
            })
        })
    })
    .await;
    let holders = cluster.get_holders(BUCKET, "4").await;
    let absent_slots = [2, 5, 6, 7, 8];
    let (volume, symbol_count) = (fetch_volume().await, Profile::SMALL.symbol_count());
    let mut tracker = RankTracker::new(symbol_count);
    let rows = absent_slots.map(|slot| hex::decode(&volume.slots[slot].coefficients).unwrap());
    if rows.iter().filter(|row| tracker.insert(row)).count() < symbol_count {
        // Only sets of six rows are certified. Nothing waits for holders that could not decode a hole.
        drop(cluster);
        return Box::pin(recover_without_holders_of_released_range()).await;
    }
    let absent = absent_slots.map(|slot| holders[slot].clone());
    let mut nodes = list_running_nodes(&cluster);
    nodes.retain(|node| !absent.contains(node));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    let report = accept_data_loss(&cluster, &nodes).await;
    let unreconciled_volumes = report["unreconciled_volumes"].as_array().unwrap();
    assert!(
        unreconciled_volumes.contains(&stat["volumes"][0]),
        "{report}"
    );
    cluster.run_dev("start", &["gateway-0"]);
    wait_until("the slots are replaced", async || {
        let slots = fetch_volume().await.slots;
        slots.iter().all(|slot| nodes.contains(&slot.node))
    })
    .await;
    (cluster, absent)
}

#[tokio::test]
async fn released_range_is_confirmed_by_holders_that_return_after_their_replacement() {
    let (cluster, absent) = recover_without_holders_of_released_range().await;
    wait_until("the status names the missing files", async || {
        let notices = cluster.get_report::<Value>("status", &[]).await["notices"].to_string();
        notices.contains("these slots had before the recovery: 2, 5, 6")
    })
    .await;
    cluster.run_dev("start", &absent);
    wait_for_verdict(&cluster, "safe").await;
    verify_objects(&cluster, BUCKET, 0..5).await;
    wait_until(
        "each slot would show its length to another recovery",
        async || !has_reserved_header(&cluster).await,
    )
    .await;
}

#[tokio::test]
async fn repeated_write_does_not_rely_on_the_slots_of_an_unreconciled_volume() {
    let (cluster, _) = recover_without_holders_of_released_range().await;
    // A returning file can take the node or the row of any slot, which is then lost.
    put_objects(&cluster, BUCKET, 4..5).await;
    let query = [("bucket", BUCKET), ("key", "4")];
    let stat: Value = cluster.get_report("stat", &query).await;
    for id in stat["volumes"].as_array().unwrap() {
        let volume: VolumeReport = cluster.get_report(&format!("volumes/{id}"), &[]).await;
        assert!(
            !volume.is_unreconciled,
            "the acknowledged key has chunks in the unreconciled volume {id}"
        );
    }
    verify_objects(&cluster, BUCKET, 0..5).await;
}

#[tokio::test]
async fn returning_files_fill_a_hole_although_they_are_shorter_than_their_replacements() {
    let layout = ["--nodes=16", "--sites=4", "--volume-size=64MiB"];
    let cluster =
        start_cluster(&[&OPTIONS[..], &layout, &["--max-active-volumes=1"]].concat()).await;
    cluster.disable_rebalancing();
    let query = [("bucket", BUCKET), ("key", "1")];
    let stat: Value = cluster.get_report("stat", &query).await;
    let path = format!("volumes/{}", stat["volumes"][0]);
    let fetch_volume = async || cluster.get_report::<VolumeReport>(&path, &[]).await;
    let (volume, mut nodes) = (fetch_volume().await, list_running_nodes(&cluster));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    // The slots with unit rows miss the last append, and only they have the middle of the volume.
    let (length, mut absent) = (volume.committed_length, Vec::new());
    for (index, slot) in volume.slots.iter().enumerate() {
        let path = get_slot_path(&cluster, &volume, index);
        let file = fs::File::options().write(true).open(path).unwrap();
        if [0, 1, 3, 6].contains(&index) {
            file.set_len(SLOT_HEADER_LENGTH as u64 + length - COPY_RECORD_LENGTH as u64)
                .unwrap();
            absent.push(slot.node.clone());
        } else {
            let offset = SLOT_HEADER_LENGTH as u64 + length / 3;
            file.write_all_at(&vec![0; length as usize / 3], offset)
                .unwrap();
        }
    }
    nodes.retain(|node| !absent.contains(node));
    let report = accept_data_loss(&cluster, &nodes).await;
    assert!(report["object_count"].as_u64() < Some(4), "{report}");
    cluster.run_dev("start", &["gateway-0"]);
    wait_until("the slots are replaced", async || {
        let slots = fetch_volume().await.slots;
        slots.iter().all(|slot| nodes.contains(&slot.node))
    })
    .await;

    cluster.run_dev("start", &absent);
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}

/// Returns whether the file of a slot with records has the write epoch of an unreconciled volume.
async fn has_reserved_header(cluster: &TestCluster) -> bool {
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    let slots = volumes.iter().flat_map(|volume| &volume.slots);
    let generations = BTreeSet::from_iter(slots.map(|slot| slot.generation));
    let mut headers = Vec::new();
    for node in list_running_nodes(cluster) {
        let (rpc, peer, _) = connect_as_gateway(cluster, &node);
        let timeout = std::time::Duration::from_secs(60);
        match rpc
            .call(&peer, &ListSlotHeaders, Payload::empty(), timeout)
            .await
        {
            Ok((listed, _)) => headers.extend(listed),
            Err(_) => return true,
        }
    }
    headers.iter().any(|header| {
        generations.contains(&header.slot_file.generation.0)
            && header.length > 0
            && header.write_epoch.is_reserved()
    })
}

#[tokio::test]
async fn volume_is_reconciled_although_an_unlisted_hole_has_destroyed_an_index() {
    let cluster = start_cluster(&OPTIONS).await;
    // The index of so many channels is stored in a chunk, and not in the manifest.
    let records = (0..500).flat_map(|channel| build_miniseed_record(&format!("{channel:03}")));
    let client = cluster.create_client(0);
    client
        .put_object(BUCKET, "day", records.collect())
        .await
        .unwrap();
    cluster.run_dev("kill", &["gateway-0"]);
    let (_, _, metadata) = connect_as_gateway(&cluster, "node-0");
    let manifest = metadata.get_manifest(BUCKET, "day").await.unwrap().unwrap();
    let id = manifest
        .iter_attachment_chunks()
        .next()
        .unwrap()
        .address
        .volume;
    for node in list_running_nodes(&cluster) {
        for entry in fs::read_dir(cluster.get_data_directory(&node).join("volumes")).unwrap() {
            let entry = entry.unwrap();
            let file = fs::File::options().write(true).open(entry.path()).unwrap();
            for address in manifest.iter_chunks().map(|chunk| chunk.address) {
                let prefix = format!("{}-", address.volume);
                if entry.file_name().to_string_lossy().starts_with(&prefix) {
                    let offset = SLOT_HEADER_LENGTH as u64 + address.offset;
                    file.write_all_at(&[0; 512], offset).unwrap();
                }
            }
        }
    }
    metadata.mark_volume_unreconciled(id).await.unwrap();

    cluster.run_dev("start", &["gateway-0"]);
    wait_until("every volume is reconciled", async || {
        are_volumes_reconciled(&cluster).await
    })
    .await;
    wait_for_verdict(&cluster, "unreadable").await;
    verify_objects(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn released_range_is_marked_although_the_absent_holders_return_empty() {
    let (cluster, absent) = recover_without_holders_of_released_range().await;
    rename_directories(&cluster, &absent, "volumes", "destroyed");
    cluster.run_dev("start", &absent);
    wait_for_verdict(&cluster, "safe").await;
    verify_objects(&cluster, BUCKET, 0..5).await;
}

#[tokio::test]
async fn finalizing_the_volumes_of_destroyed_holders_makes_the_cluster_safe() {
    let cluster = start_cluster(&OPTIONS).await;
    let nodes = list_running_nodes(&cluster);
    lose_metadata(&cluster, &["identity.toml", "history"]);
    rename_directories(&cluster, &nodes[3..], "volumes", "destroyed");
    let report = accept_data_loss(&cluster, &nodes).await;
    cluster.run_dev("start", &["gateway-0"]);
    wait_for_verdict(&cluster, "unreadable").await;

    for id in report["unreconciled_volumes"].as_array().unwrap() {
        let command = [
            "volume",
            "finalize",
            &id.to_string(),
            "--json",
            "--accept-data-loss",
        ];
        let refusal = String::from_utf8(cluster.try_command(&command[..4]).stderr).unwrap();
        assert!(refusal.contains("add --accept-data-loss"), "{refusal}");
        let volume: VolumeReport = serde_json::from_str(&cluster.run_command(&command)).unwrap();
        assert!(!volume.is_unreconciled);
    }
    wait_for_verdict(&cluster, "safe").await;
    cluster.run_command(&["volume", "release-unreferenced", "--all"]);
    cluster.run_command(&["bucket", "create", BUCKET]);
    put_objects(&cluster, BUCKET, 0..4).await;
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn keys_return_after_a_recovery_of_their_shard_alone() {
    let cluster = start_cluster(&OPTIONS).await;
    let nodes = list_running_nodes(&cluster);
    cluster.run_dev("kill", &nodes);
    delete_replicas(&cluster, &nodes, "catalog");
    rename_directories(&cluster, &nodes[3..], "volumes", "unmounted");
    assert_eq!(accept_data_loss(&cluster, &nodes).await["object_count"], 0);

    remount_volumes(&cluster, &nodes[3..]);
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}

#[tokio::test]
async fn returning_volume_does_not_undo_a_later_exclusion() {
    let cluster = start_cluster(&OPTIONS).await;
    let (nodes, client) = (list_running_nodes(&cluster), cluster.create_client(0));
    let url = format!("s3://{BUCKET}/day");
    let store_excluded_file = async || {
        wait_until("the file is stored and excluded", async || {
            let write = client.put_object(BUCKET, "day", build_miniseed_record("BHZ"));
            write.await.is_ok()
                && (cluster.try_command(&["waveform", "exclude", &url]).status).success()
        })
        .await;
    };
    store_excluded_file().await;
    cluster.run_command(&["waveform", "include", &url]);
    cluster.run_dev("kill", &["--all"]);
    delete_replicas(&cluster, &nodes, "catalog");
    rename_directories(&cluster, &nodes[3..], "volumes", "unmounted");
    assert_eq!(accept_data_loss(&cluster, &nodes).await["object_count"], 0);
    cluster.run_dev("start", &["gateway-0"]);
    store_excluded_file().await;

    remount_volumes(&cluster, &nodes[3..]);
    wait_until("every volume is reconciled", async || {
        are_volumes_reconciled(&cluster).await
    })
    .await;
    let index: Value = cluster
        .get_report("waveforms/index", &[("bucket", BUCKET), ("key", "day")])
        .await;
    assert_eq!(index["excluded"], true, "{index}");
}

#[tokio::test]
async fn volumes_that_no_reachable_node_knew_return_without_replacing_a_later_write() {
    let cluster = start_cluster(&OPTIONS).await;
    let (nodes, client) = (list_running_nodes(&cluster), cluster.create_client(0));
    cluster.run_command(&["cluster", "rotate-tag-key"]);
    client.create_bucket("late").await.unwrap();
    put_objects(&cluster, "late", 4..8).await;
    lose_metadata(&cluster, &["identity.toml", "history"]);
    rename_directories(&cluster, &nodes, "volumes", "unmounted");
    assert_eq!(accept_data_loss(&cluster, &nodes).await["object_count"], 0);
    cluster.run_dev("start", &["gateway-0"]);
    wait_until("key 0 is written again", async || {
        client.create_bucket(BUCKET).await.ok();
        client.put_object(BUCKET, "0", "other".into()).await.is_ok()
    })
    .await;

    remount_volumes(&cluster, &nodes);
    wait_until("the old keys are listed", async || {
        (client.list_objects(BUCKET, "").await).is_ok_and(|objects| objects.len() == 5)
    })
    .await;
    wait_until_adopted(&cluster, "late", 4..8).await;
    let alternates = client.list_objects(BUCKET, "0.conflict-").await.unwrap();
    assert!(client.get_object(BUCKET, &alternates[0].key).await.unwrap() == generate_content(0));
    assert_eq!(client.get_object(BUCKET, "0").await.unwrap(), "other");

    // The volume of the later write has an older tag key than the volumes before it.
    lose_metadata(&cluster, &["identity.toml", "history"]);
    let report = accept_data_loss(&cluster, &nodes).await;
    assert_eq!(
        report["losses"]["unreadable_volumes"],
        json!([]),
        "{report}"
    );
    cluster.run_dev("start", &["gateway-0"]);
    put_objects(&cluster, "late", 8..12).await;
    wait_until_adopted(&cluster, "late", 4..12).await;
    verify_objects(&cluster, BUCKET, 1..4).await;
    assert_eq!(client.get_object(BUCKET, "0").await.unwrap(), "other");
    cluster.run_command(&["scrub", "--wait"]);
}

#[tokio::test]
async fn undecodable_range_is_not_released_while_its_holders_can_return() {
    let cluster = start_cluster(&OPTIONS).await;
    let nodes = list_running_nodes(&cluster);
    let stat: Value = cluster
        .get_report("stat", &[("bucket", BUCKET), ("key", "0")])
        .await;
    let volume: VolumeReport = cluster
        .get_report(&format!("volumes/{}", stat["volumes"][0]), &[])
        .await;
    cluster.run_dev("kill", &nodes);
    delete_replicas(&cluster, &nodes, "cluster");
    for index in (0..9).filter(|&index| nodes[..3].contains(&volume.slots[index].node)) {
        let path = get_slot_path(&cluster, &volume, index);
        let mut bytes = fs::read(&path).unwrap();
        bytes[SLOT_HEADER_LENGTH + 1000] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let report = accept_data_loss(&cluster, &nodes[..6]).await;
    assert_eq!(
        report["losses"]["unreadable_objects"],
        json!([{"bucket": BUCKET, "key": "0"}])
    );
    verify_objects(&cluster, BUCKET, 1..4).await;

    cluster.run_dev("start", &nodes[6..]);
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}

pub fn rename_directories(cluster: &TestCluster, nodes: &[String], old_name: &str, new_name: &str) {
    for directory in nodes.iter().map(|node| cluster.get_data_directory(node)) {
        fs::rename(directory.join(old_name), directory.join(new_name)).unwrap();
    }
}

/// Restarts `nodes` with the slot files in their directories `unmounted`, and with any newer ones.
pub fn remount_volumes(cluster: &TestCluster, nodes: &[String]) {
    cluster.run_dev("kill", nodes);
    for directory in nodes.iter().map(|node| cluster.get_data_directory(node)) {
        for file in fs::read_dir(directory.join("unmounted"))
            .unwrap()
            .map(Result::unwrap)
        {
            fs::rename(
                file.path(),
                directory.join("volumes").join(file.file_name()),
            )
            .unwrap();
        }
    }
    cluster.run_dev("start", nodes);
}

#[tokio::test]
async fn manifest_copy_that_was_stored_again_and_released_is_not_a_loss() {
    verify_replaced_copy("groups").await;
    verify_replaced_copy("grid").await;
}

async fn verify_replaced_copy(layout: &str) {
    let cluster = start_cluster(&[&OPTIONS[..], &["--layout", layout]].concat()).await;
    let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    // The first symbol of a manifest copy contains this field name in plain text.
    let find_copy = |volume: &VolumeReport| {
        (0..volume.slots.len()).find_map(|slot| {
            let bytes = fs::read(get_slot_path(&cluster, volume, slot)).ok()?;
            let position = bytes
                .windows(13)
                .position(|name| name == b"manifest_hash")?;
            let offset = position / COPY_RECORD_LENGTH * COPY_RECORD_LENGTH;
            Some((
                volume.id,
                slot,
                offset,
                bytes[offset..][..COPY_RECORD_LENGTH].to_vec(),
            ))
        })
    };
    let (id, slot, offset, record) = volumes.iter().find_map(find_copy).unwrap();
    let path = format!("volumes/{id}");
    let fetch_volume = async || cluster.get_report::<VolumeReport>(&path, &[]).await;
    let write_record = |volume: &VolumeReport, slot, record: &[u8]| {
        let file = fs::File::options()
            .write(true)
            .open(get_slot_path(&cluster, volume, slot));
        file.unwrap().write_all_at(record, offset as u64).unwrap();
    };
    let volume = fetch_volume().await;
    for slot in 0..volume.slots.len() {
        write_record(&volume, slot, &[0xFF; COPY_RECORD_LENGTH]);
    }
    cluster.try_command(&["scrub", "--wait"]);
    wait_until("the copy is marked", async || {
        !fetch_volume().await.unreferenced.is_empty()
    })
    .await;
    cluster.run_command(&["volume", "release-unreferenced", &id.to_string()]);
    cluster.wait_until_repaired().await;
    let volume = fetch_volume().await;

    lose_metadata(&cluster, &["identity.toml", "history"]);
    // This holder is now like one that was down during the release.
    write_record(&volume, slot, &record);
    let holders = Vec::from_iter(volume.slots.iter().map(|slot| &slot.node));
    cluster.run_dev("start", &holders);
    wait_for_nodes(&cluster).await;
    assert_eq!(run_recovery(&cluster, &["--apply"])["object_count"], 4);
    cluster.run_dev("start", &["gateway-0"]);
    wait_until_adopted(&cluster, BUCKET, 0..4).await;
}
