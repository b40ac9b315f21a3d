//! Ranges that too few slots hold. Object 0 has the first record of its volume, and object 1 shares
//! that volume.

use std::fs;

use clast_client::Request;
use clast_codec::RankTracker;
use clast_gateway::status::{Loss, Safety, SlotStatus, StatusReport, VolumeReport};
use clast_harness::wait_until;
use clast_maintenance::integrity::UnreadableFile;
use clast_protocol::record::{ChunkKind, parse_records};
use http::Method;

use super::fixture::{BUCKET, Fixture};
use crate::slot_files::{overwrite_records, read_records};

async fn start_cluster(repair_mode: &str) -> (Fixture, VolumeReport) {
    let options = [
        "--profile=small",
        "--nodes=21",
        "--max-active-volumes=1",
        "--sites=3",
        "--site-outage-delay=3s",
        "--repair-mode",
        repair_mode,
    ];
    let fixture = Fixture::start(&options, 2).await;
    let [volume] = fixture.list_volumes().await.try_into().unwrap();
    (fixture, volume)
}

/// Starts a cluster, calls `add_damage`, and makes the first record undecodable. Returns the volume as
/// it was before.
///
/// The matrix is random. In about 1 of 64 clusters, slots 5 to 8 span the row of another slot although
/// their rank is 3, so that its repair omits nothing. Such a cluster is replaced.
async fn start_with_undecodable_record(
    repair_mode: &str,
    dev_command: &str,
    add_damage: impl Fn(&Fixture, &VolumeReport),
) -> (Fixture, VolumeReport) {
    for _ in 0..4 {
        let (fixture, original) = start_cluster(repair_mode).await;
        add_damage(&fixture, &original);
        fixture
            .make_record_undecodable(&original, dev_command)
            .await;
        let slots = fixture.reload_volume(&original).await.slots;
        let get_row = |index: usize| hex::decode(&slots[index].coefficients).unwrap();
        let mut span = RankTracker::new(fixture.profile.symbol_count());
        for index in 5..9 {
            span.insert(&get_row(index));
        }
        if !(0..5).any(|index| span.contains(&get_row(index))) {
            return (fixture, original);
        }
    }
    panic!("slots 5 to 8 span the row of another slot in every cluster");
}

impl Fixture {
    async fn reload_volume(&self, volume: &VolumeReport) -> VolumeReport {
        self.cluster
            .get_report(&format!("volumes/{}", volume.id), &[])
            .await
    }

    /// Inverts one byte of the record `record_index` in each of `slots`.
    fn invert_record_byte(&self, volume: &VolumeReport, slots: &[usize], record_index: usize) {
        let offset = self.get_records(volume)[record_index]
            .identity()
            .address
            .offset as usize
            + 300;
        for &slot in slots {
            let path = self.get_slot_path(volume, slot);
            overwrite_records(&path, offset, &[!read_records(&path)[offset]]);
        }
    }

    /// Leaves the first record at rank 3 of 4: `dev_command` stops the holders of the first group,
    /// and two other slots have damage that only the repair discovers.
    async fn make_record_undecodable(&self, volume: &VolumeReport, dev_command: &str) {
        self.invert_record_byte(volume, &[3, 4], 0);
        let holders = Vec::from_iter(volume.slots[..3].iter().map(|slot| slot.node.as_str()));
        self.cluster.run_dev(dev_command, &holders);
        self.cluster.wait_until_repaired().await;
        assert_eq!(self.list_unreadable_keys(), ["0"]);
    }

    /// Returns five slots, among them slot 1, without which the others have full rank only with slot 0.
    fn list_surplus_slots(&self, volume: &VolumeReport) -> Vec<usize> {
        let mut span = RankTracker::new(self.profile.symbol_count());
        let get_row = |index: usize| hex::decode(&volume.slots[index].coefficients).unwrap();
        let indices = [0, 3, 4, 5, 6, 7, 8, 1, 2].into_iter();
        Vec::from_iter(indices.filter(|&index| !span.insert(&get_row(index))))
    }

    /// Restarts the holders of `slots` without those files, which no repair can then read.
    fn delete_slot_files(&self, volume: &VolumeReport, slots: &[usize]) {
        let holders = Vec::from_iter(slots.iter().map(|&slot| &volume.slots[slot].node));
        self.cluster.run_dev("kill", &holders);
        for &slot in slots {
            fs::remove_file(self.get_slot_path(volume, slot)).unwrap();
        }
        self.cluster.run_dev("start", &holders);
    }

    fn list_unreadable_keys(&self) -> Vec<String> {
        let output = self
            .cluster
            .run_command(&["integrity", "unreadable", "--json"]);
        let files: Vec<UnreadableFile> = serde_json::from_str(&output).unwrap();
        files.into_iter().map(|file| file.name.key).collect()
    }

    fn acknowledge_loss(&self, key: &str) {
        let url = format!("s3://{BUCKET}/{key}");
        self.cluster
            .run_command(&["integrity", "acknowledge", &url]);
    }

    fn assert_command_fails(&self, arguments: &[&str], expected_cause: &str) {
        let output = self.cluster.try_command(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected_cause),
            "{arguments:?} ended with {}: {message}",
            output.status
        );
    }

    async fn wait_until_safe(&self) {
        wait_until("no volume is damaged and the verdict is safe", async || {
            let status: StatusReport = self.cluster.get_report("status", &[]).await;
            status.verdict.safety == Safety::Safe
                && status.damaged_volume_count + status.stuck_volume_count == 0
        })
        .await;
        assert_eq!(self.list_unreadable_keys(), [""; 0]);
    }
}

#[tokio::test]
async fn other_ranges_are_repaired_and_moved_and_a_returning_holder_restores_the_record() {
    let (fixture, original) = start_with_undecodable_record("fresh", "kill", |_, _| ()).await;
    let (cluster, holder) = (&fixture.cluster, &original.slots[0].node);
    fixture.assert_command_fails(&["cluster", "remove", holder], "may hold fragments");

    // Slot 3 lacks the record, and slot 5 has one of its last fragments.
    let drained = [3, 5].map(|index| original.slots[index].node.as_str());
    cluster.run_command(&["cluster", "drain", "--wait", drained[0], drained[1]]);
    let lost_path = fixture.get_slot_path(&fixture.reload_volume(&original).await, 0);
    fs::remove_file(&lost_path).unwrap();
    fixture.invert_record_byte(&original, &[4], 5);
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    wait_until("slot 0 is replaced a second time", async || {
        fixture.get_slot_path(&fixture.reload_volume(&original).await, 0) != lost_path
    })
    .await;

    let volume = fixture.reload_volume(&original).await;
    let length = fixture.get_records(&volume)[0].length() as u64;
    let damaged_lengths = Vec::from_iter(volume.slots.iter().map(|slot| slot.damaged_bytes));
    assert_eq!(
        damaged_lengths,
        [length, length, length, length, length, 0, 0, 0, 0]
    );
    assert_eq!(volume.retained_files.len(), 5);
    for file in &volume.retained_files {
        assert_eq!(file.generation, original.slots[file.slot].generation);
    }
    let client = cluster.create_client(0);
    assert!(client.get_object(BUCKET, "0").await.is_err());
    assert!(client.get_object(BUCKET, "1").await.unwrap() == fixture.objects[1]);
    // A restart makes the gateways scan for files to collect, and retry the repair.
    cluster.run_dev("kill", &["gateway-0", "gateway-1"]);
    cluster.run_dev("start", &["gateway-0", "gateway-1"]);
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    assert_eq!(fixture.reload_volume(&original).await.epoch, volume.epoch);

    // An acknowledgement gives up no fragment, and ends when the record is decodable again.
    fixture.acknowledge_loss("0");
    assert_eq!(
        fixture.reload_volume(&original).await.acknowledged,
        volume.undecodable
    );
    cluster.run_dev("start", &[holder]);
    wait_until("the acknowledgement expires", async || {
        fixture
            .reload_volume(&original)
            .await
            .acknowledged
            .is_empty()
    })
    .await;
    fixture.wait_until_safe().await;
    wait_until("the retained files are collected", async || {
        [0, 3, 4]
            .iter()
            .all(|&index| !fixture.get_slot_path(&original, index).exists())
    })
    .await;
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    fixture.verify_objects().await;
}

#[tokio::test]
async fn an_undecodable_range_to_which_nothing_refers_is_marked_and_released_only_on_request() {
    let (fixture, original) =
        start_with_undecodable_record("systematic", "destroy", |fixture, volume| {
            fixture.invert_record_byte(volume, &[3, 4], fixture.get_records(volume).len() - 1);
        })
        .await;
    let records = fixture.get_records(&original);
    let copy = records.last().unwrap();
    assert_eq!(copy.identity().kind, ChunkKind::ManifestCopy);

    let copy_range = copy.identity().address.offset..original.committed_length;
    wait_until("only the manifest copy of object 1 is marked", async || {
        fixture
            .reload_volume(&original)
            .await
            .unreferenced
            .iter()
            .eq([&copy_range])
    })
    .await;
    let mut other_volumes = fixture.list_volumes().await;
    other_volumes.retain(|volume| volume.id != original.id);
    let mut other_records = other_volumes.iter().flat_map(|volume| {
        parse_records(
            &fixture.profile,
            read_records(&fixture.get_slot_path(volume, 8)),
        )
    });
    assert!(
        other_records
            .any(|record| record.unwrap().identity().chunk_hash == copy.identity().chunk_hash)
    );
    assert_eq!(fixture.list_unreadable_keys(), ["0"]);

    let client = fixture.cluster.create_client(0);
    client
        .put_object(BUCKET, "0", fixture.objects[0].clone())
        .await
        .unwrap();
    fixture.wait_until_safe().await;
    let (marked, id) = (
        fixture.reload_volume(&original).await,
        original.id.to_string(),
    );
    // The first record has a committed replacement, so it is released without a request.
    assert!(marked.unreferenced.contains(&copy_range));
    assert!(!marked.released.contains(&copy_range) && !marked.retained_files.is_empty());
    assert_eq!(fixture.run_scrub().damaged_slot_count, 0);
    for arguments in [&["status"][..], &["volume", "show", &id]] {
        let output = fixture.cluster.run_command(arguments);
        assert!(output.contains("volume release-unreferenced"), "{output}");
    }
    let former_holder = &original.slots[0].node;
    fixture.assert_command_fails(&["cluster", "remove", former_holder], "may hold fragments");

    (fixture.cluster).run_command(&["volume", "release-unreferenced", &id]);
    let volume = fixture.reload_volume(&original).await;
    assert!(volume.released.contains(&copy_range));
    assert!(volume.unreferenced.is_empty() && volume.retained_files.is_empty());
    assert_eq!(fixture.run_scrub().damaged_slot_count, 0);
    fixture.verify_objects().await;
}

#[tokio::test]
async fn a_file_that_was_superseded_with_another_row_before_the_damage_restores_the_record() {
    check_salvage(|_| ()).await;
}

#[tokio::test]
async fn a_superseded_file_that_its_node_reports_as_lost_restores_the_record() {
    let damage_header = |path: &std::path::Path| {
        let mut bytes = fs::read(path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
    };
    check_salvage(damage_header).await;
}

/// Calls `alter_file` with a superseded file whose holder then returns to restore a record.
async fn check_salvage(alter_file: impl Fn(&std::path::Path)) {
    let (fixture, original) = start_cluster("fresh").await;
    let (cluster, holder) = (&fixture.cluster, &original.slots[8].node);
    cluster.run_dev("kill", &[holder]);
    cluster.wait_until_repaired().await;
    let volume = fixture.reload_volume(&original).await;
    assert_ne!(volume.slots[8].coefficients, original.slots[8].coefficients);
    // Slots 4, 5 and 8 keep the record, so both files of slot 8 are needed.
    fixture.invert_record_byte(&volume, &[0, 1, 2, 3, 6, 7], 0);
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    assert_eq!(fixture.list_unreadable_keys(), ["0"]);

    alter_file(&fixture.get_slot_path(&original, 8));
    cluster.run_dev("start", &[holder]);
    fixture.wait_until_safe().await;
    wait_until("the superseded file is collected", async || {
        !fixture.get_slot_path(&original, 8).exists()
    })
    .await;
    assert_eq!(fixture.find_polluted_holders().await, [""; 0]);
    fixture.verify_objects().await;
}

#[tokio::test]
async fn a_resumed_transfer_keeps_the_valid_staged_records_of_an_undecodable_range() {
    let (fixture, original) = start_cluster("systematic").await;
    let (cluster, gateways) = (&fixture.cluster, ["gateway-0", "gateway-1"]);
    for gateway in gateways {
        cluster.set_fault(gateway, "hang_before_repair_audit", true);
    }
    cluster.run_dev("kill", &[&original.slots[0].node]);
    wait_until("the first span is staged", async || {
        (gateways.iter()).any(|gateway| {
            cluster
                .read_events::<u64>(gateway, "repair_hung")
                .contains(&original.id)
        })
    })
    .await;
    let mut staged = fixture.reload_volume(&original).await;
    let generation = staged.transfers[0].generation;
    staged.slots[0].node = staged.transfers[0].node.clone();
    staged.slots[0].generation = generation;
    let path = fixture.get_slot_path(&staged, 0);
    let [first_length, second_length] =
        [0, 1].map(|index| fixture.get_records(&original)[index].length());
    let mut expected = read_records(&path)[..first_length].to_vec();
    expected.resize(first_length + second_length, 0);

    // The helpers can produce neither record, and only the first is intact in the staged file.
    cluster.run_dev("kill", &gateways);
    fixture.invert_record_byte(&staged, &[1, 2, 3, 4, 5], 0);
    fixture.invert_record_byte(&staged, &[0, 1, 2, 3, 4, 5], 1);
    for gateway in gateways {
        cluster.clear_fault(gateway, "hang_before_repair_audit");
    }
    cluster.run_dev("start", &gateways);
    wait_until("the staged file is committed", async || {
        fixture.reload_volume(&original).await.slots[0].generation == generation
    })
    .await;
    let volume = fixture.reload_volume(&original).await;
    assert_eq!(volume.slots[0].damaged_bytes, second_length as u64);
    assert!(read_records(&path).starts_with(&expected));
}

#[tokio::test]
async fn a_lost_volume_leaves_the_verdict_once_each_of_its_files_is_acknowledged() {
    let (fixture, volume) = start_cluster("systematic").await;
    let cluster = &fixture.cluster;
    for (key, expected_cause) in [("0", "no chunk of the file"), ("absent", "does not exist")] {
        let url = format!("s3://{BUCKET}/{key}");
        fixture.assert_command_fails(&["integrity", "acknowledge", &url], expected_cause);
    }
    for slot in 0..6 {
        fs::write(fixture.get_slot_path(&volume, slot), []).unwrap();
    }
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    assert_eq!(fixture.list_unreadable_keys(), ["0", "1"]);

    let get_status = async || cluster.get_report::<StatusReport>("status", &[]).await;
    fixture.acknowledge_loss("0");
    assert_eq!(get_status().await.verdict.safety, Safety::Unreadable);
    fixture.acknowledge_loss("1");
    wait_until("the remaining data is safe", async || {
        get_status().await.verdict.safety == Safety::Safe
    })
    .await;
    let status = get_status().await;
    assert_eq!(status.verdict.loss, Loss::Acknowledged);
    assert_eq!(status.durability.missing_bytes, 0);
    assert_eq!(fixture.list_unreadable_keys(), ["0", "1"]);
}

#[tokio::test]
async fn a_pending_key_with_an_undecodable_chunk_is_named() {
    let (fixture, original) = start_cluster("systematic").await;
    let (cluster, client) = (&fixture.cluster, fixture.cluster.create_client(0));
    let gateways = ["gateway-0", "gateway-1"];
    for gateway in gateways {
        cluster.set_fault(gateway, "fail_manifest_copy", true);
    }
    // A restarted gateway has read its faults.
    cluster.run_dev("kill", &gateways);
    cluster.run_dev("start", &gateways);
    let request = Request::for_object(Method::PUT, BUCKET, "copy")
        .with_header("x-amz-copy-source", format!("{BUCKET}/0"))
        .with_body(Vec::new());
    wait_until("the copy fails after its reservation", async || {
        format!("{:?}", client.send_request(&request).await).contains("fail_manifest_copy")
    })
    .await;
    fixture.invert_record_byte(&original, &[0, 1, 2, 3, 4, 5], 0);
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    assert_eq!(fixture.list_unreadable_keys(), ["0", "copy"]);
}

#[tokio::test]
async fn a_removal_waits_for_the_fragments_that_its_own_repair_retains() {
    let (fixture, original) = start_cluster("systematic").await;
    let (cluster, holder) = (&fixture.cluster, original.slots[0].node.as_str());
    // Only the repair discovers this damage.
    fixture.invert_record_byte(&original, &fixture.list_surplus_slots(&original), 0);
    cluster.run_dev("kill", &[holder]);
    let arguments = ["cluster", "remove", "--wait", holder];
    fixture.assert_command_fails(&arguments, "may hold the last fragments");
    assert_eq!(fixture.list_unreadable_keys(), ["0"]);

    // An audit shows that the retained file of slot 1 is not needed.
    cluster.run_command(&["cluster", "drain", "--wait", &original.slots[1].node]);
    cluster.run_command(&["cluster", "remove", "--wait", &original.slots[1].node]);

    cluster.run_dev("start", &[holder]);
    fixture.wait_until_safe().await;
    fixture.verify_objects().await;
    wait_until("the holder is removed", async || {
        let status: StatusReport = cluster.get_report("status", &[]).await;
        status.nodes.iter().all(|node| node.name != holder)
    })
    .await;
}

#[tokio::test]
async fn a_returning_holder_restores_a_volume_around_a_record_that_it_lacks() {
    let (fixture, original) = start_cluster("systematic").await;
    let (cluster, holder) = (&fixture.cluster, &original.slots[0].node);
    cluster.run_dev("kill", &[holder]);
    // The holder's file is retained for the first record only.
    fixture.invert_record_byte(&original, &Vec::from_iter(0..9), 0);
    cluster.wait_until_repaired().await;
    // No slot is rewritten once all damage is known.
    fixture.assert_command_fails(&["scrub", "--wait"], "clast integrity unreadable");
    let volume = fixture.reload_volume(&original).await;
    let lost_slots = [vec![0], fixture.list_surplus_slots(&volume)].concat();
    // A slot that was rewritten while the damage was found has retained files, which would restore it.
    let nodes = cluster.load_cluster_file().nodes;
    for node in nodes.iter().filter(|node| node.name != *holder) {
        let files = fs::read_dir(cluster.get_data_directory(&node.name).join("volumes")).unwrap();
        for path in files.map(|file| file.unwrap().path()) {
            let name = path.file_name().unwrap().to_str().unwrap();
            if lost_slots.iter().any(|&slot| {
                name.starts_with(&format!("{}-{slot}-", volume.id))
                    && path != fixture.get_slot_path(&volume, slot)
            }) {
                // The collector may delete it first.
                fs::remove_file(path).ok();
            }
        }
    }
    fixture.delete_slot_files(&volume, &lost_slots);
    wait_until("both objects are unreadable", async || {
        fixture.list_unreadable_keys() == ["0", "1"]
    })
    .await;

    cluster.run_dev("start", &[holder]);
    wait_until("object 1 is restored", async || {
        fixture.list_unreadable_keys() == ["0"]
    })
    .await;
    let body = cluster.create_client(0).get_object(BUCKET, "1").await;
    assert!(body.unwrap() == fixture.objects[1]);
}

#[tokio::test]
async fn valid_records_in_an_omitted_range_of_a_current_file_are_used() {
    let (fixture, original) = start_cluster("systematic").await;
    let cluster = &fixture.cluster;
    let length = fixture.get_records(&original)[0].length();
    let record = read_records(&fixture.get_slot_path(&original, 0)).slice(..length);
    fixture.invert_record_byte(&original, &fixture.list_surplus_slots(&original), 0);
    cluster.run_dev("destroy", &[&original.slots[0].node]);
    cluster.wait_until_repaired().await;
    assert_eq!(fixture.list_unreadable_keys(), ["0"]);

    // An attempt of the transfer could have left this before a checkpoint listed it as omitted.
    let volume = fixture.reload_volume(&original).await;
    overwrite_records(&fixture.get_slot_path(&volume, 0), 0, &record);
    cluster.run_dev("kill", &["gateway-0", "gateway-1"]);
    cluster.run_dev("start", &["gateway-0", "gateway-1"]);
    fixture.wait_until_safe().await;
    fixture.verify_objects().await;
}

#[tokio::test]
async fn the_holders_of_a_lost_volume_can_leave_once_its_loss_is_acknowledged() {
    let (fixture, volume) = start_cluster("systematic").await;
    let cluster = &fixture.cluster;
    fixture.delete_slot_files(&volume, &[0, 1, 2, 3, 4, 5]);
    let count_lost_slots = async || {
        let slots = fixture.reload_volume(&volume).await.slots.into_iter();
        slots.filter(|slot| slot.state == SlotStatus::Lost).count()
    };
    wait_until("six slots are lost", async || count_lost_slots().await == 6).await;
    let [lost_holder, intact_holder] = [0, 8].map(|index| volume.slots[index].node.as_str());
    fixture.assert_command_fails(&["cluster", "drain", intact_holder], "do not span");

    fixture.acknowledge_loss("0");
    fixture.acknowledge_loss("1");
    wait_until("the lost slots are replaced", async || {
        let status: StatusReport = cluster.get_report("status", &[]).await;
        status.stuck_volume_count + count_lost_slots().await == 0
    })
    .await;
    cluster.run_command(&["cluster", "drain", "--wait", lost_holder, intact_holder]);
    assert_eq!(
        fixture.reload_volume(&volume).await.slots[8].damaged_bytes,
        0
    );
    assert_eq!(fixture.list_unreadable_keys(), ["0", "1"]);
}

#[tokio::test]
async fn destroyed_holders_can_be_removed_once_the_loss_is_acknowledged() {
    let (fixture, original) = start_with_undecodable_record("fresh", "destroy", |_, _| ()).await;
    let holders = original.slots[..3].iter().map(|slot| slot.node.as_str());
    let arguments = Vec::from_iter(["cluster", "remove", "--wait"].into_iter().chain(holders));
    fixture.assert_command_fails(&arguments, "may hold fragments");

    fixture.acknowledge_loss("0");
    fixture.cluster.run_command(&arguments);
    assert_eq!(fixture.list_unreadable_keys(), ["0"]);
}

#[tokio::test]
async fn a_cancelled_removal_gives_up_no_retained_file() {
    let (fixture, original) = start_with_undecodable_record("fresh", "kill", |_, _| ()).await;
    let (cluster, holder) = (&fixture.cluster, original.slots[0].node.as_str());
    for gateway in ["gateway-0", "gateway-1"] {
        cluster.set_fault(gateway, "pause_retirement", true);
    }
    let count_retained_files = async || {
        let status: StatusReport = cluster.get_report("status", &[]).await;
        let node = status.nodes.iter().find(|node| node.name == holder);
        node.expect("the holder is not removed").retained_file_count
    };
    fixture.acknowledge_loss("0");
    cluster.run_command(&["cluster", "remove", holder]);
    wait_until("the removal gives up the retained file", async || {
        count_retained_files().await == 0
    })
    .await;

    cluster.run_command(&["cluster", "activate", holder]);
    wait_until("the retained file is needed again", async || {
        count_retained_files().await > 0
    })
    .await;
    wait_until("status says how to end the wait for it", async || {
        let status: StatusReport = cluster.get_report("status", &[]).await;
        (status.verdict.actions.iter())
            .any(|action| action.contains("ends the wait for the ranges"))
    })
    .await;
}

#[tokio::test]
async fn an_acknowledgement_does_not_finish_the_removal_of_a_stopped_holder() {
    let (fixture, original) = start_cluster("systematic").await;
    let (cluster, holder) = (&fixture.cluster, original.slots[0].node.as_str());
    // Only the repair discovers this damage.
    fixture.invert_record_byte(&original, &fixture.list_surplus_slots(&original), 0);
    cluster.run_dev("kill", &[holder]);
    let arguments = ["cluster", "remove", "--wait", holder];
    fixture.assert_command_fails(&arguments, "may hold the last fragments");

    fixture.acknowledge_loss("0");
    // An unblocked removal would take less time than this one, which first moves a slot.
    cluster.run_command(&["cluster", "drain", "--wait", &original.slots[1].node]);
    cluster.run_command(&["cluster", "remove", "--wait", &original.slots[1].node]);
    let status: StatusReport = cluster.get_report("status", &[]).await;
    let node = status.nodes.iter().find(|node| node.name == holder);
    assert!(node.expect("the holder is not removed").retained_file_count > 0);

    cluster.run_dev("start", &[holder]);
    fixture.wait_until_safe().await;
    fixture.verify_objects().await;
}
