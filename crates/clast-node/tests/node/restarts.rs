use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;

use clast_node::{DirectoryError, SlotRequirement};
use clast_planner::{SlotFileId, WriteEpoch};
use clast_protocol::{DeleteSlot, Probe, SlotError};

use crate::support::{FILE_HEADER_LENGTH, TestNetwork, TestNode, TestVolume, create_slot_id};

fn create_requirement(slot_file: SlotFileId, volume: &TestVolume) -> SlotRequirement {
    SlotRequirement {
        slot_file,
        length: volume.get_length(),
        write_epoch: volume.get_span().write_epochs.last().unwrap().0,
        committed_length: volume.get_length(),
        is_optional: false,
    }
}

async fn get_lost_slots(node: &TestNode) -> BTreeSet<SlotFileId> {
    let report = node.call(Probe).await.unwrap();
    assert!(report.ready);
    report.lost_slots.into_iter().collect()
}

#[tokio::test]
async fn reopening_after_a_crash_removes_the_torn_tail() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let (slot, mut volume) = (create_slot_id(0, 1), TestVolume::new(&[1000, 2000]));
    node.fill_slot(slot, &volume).await;
    let uncommitted = TestVolume::new(&[1000, 2000, 90_000]);
    let torn_record = &uncommitted.encode_record(volume.matrix.row(0), 2)[..9999];
    node.overwrite_bytes(slot, volume.get_length(), torn_record);
    node.shut_down().await;

    let node = network
        .start_node("node", &[create_requirement(slot, &volume)])
        .await;
    assert_eq!(
        node.append_record(slot, &uncommitted, 2).await,
        Err(SlotError::NotOpen)
    );
    node.open_slot(slot, 2, volume.get_length()).await.unwrap();
    volume.add_chunk(WriteEpoch(2), 300);
    node.append_record(slot, &volume, 2).await.unwrap();
    node.assert_content(slot, &volume, volume.matrix.row(0))
        .await;
    let file_length = node.open_slot_file(slot).metadata().unwrap().len();
    assert_eq!(file_length, FILE_HEADER_LENGTH + volume.get_length());
}

#[tokio::test]
async fn file_without_its_released_tail_can_be_reopened() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let (slot, mut volume) = (create_slot_id(0, 1), TestVolume::new(&[1000]));
    node.fill_slot(slot, &volume).await;
    node.shut_down().await;

    let mut requirement = create_requirement(slot, &volume);
    volume.add_chunk(WriteEpoch(1), 2000);
    let committed_length = volume.get_length();
    requirement.committed_length = committed_length;
    let node = network.start_node("node", &[requirement]).await;
    node.open_slot(slot, 2, committed_length).await.unwrap();
    volume.add_chunk(WriteEpoch(2), 300);
    node.append_record(slot, &volume, 2).await.unwrap();
    let stored = node.read_range(slot, committed_length..volume.get_length());
    assert_eq!(
        stored.await.unwrap(),
        volume.encode_record(volume.matrix.row(0), 2)
    );
}

#[tokio::test]
async fn restart_check_finds_each_kind_of_outdated_file_before_serving() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let mut volume = TestVolume::new(&[1000]);
    volume.add_chunk(WriteEpoch(2), 2000);
    let slots: [SlotFileId; 6] = std::array::from_fn(|index| create_slot_id(0, index as u64));
    let [intact, missing, short, corrupt, renamed, old_epoch] = slots;
    for slot in [intact, missing, short, corrupt] {
        node.fill_slot(slot, &volume).await;
    }
    // Long enough, but its tail is uncommitted data of write epoch 1.
    node.fill_slot(old_epoch, &TestVolume::new(&[1000, 9000]))
        .await;
    fs::rename(node.get_slot_path(missing), node.get_slot_path(renamed)).unwrap();
    node.open_slot_file(short)
        .set_len(FILE_HEADER_LENGTH + volume.get_length() - 1)
        .unwrap();
    node.open_slot_file(corrupt)
        .write_all_at(&[0xff], 15)
        .unwrap();
    node.shut_down().await;

    let node = network
        .open_node("node", &[network.get_directory("node")])
        .await
        .unwrap();
    assert!(!node.call(Probe).await.unwrap().ready);
    assert_eq!(
        node.read_range(intact, 0..1).await,
        Err(SlotError::NotReady)
    );
    assert_eq!(
        node.open_slot(old_epoch, 3, volume.get_length()).await,
        Err(SlotError::NotReady)
    );
    node.storage
        .check_slots(slots.map(|slot| create_requirement(slot, &volume)).to_vec())
        .await;

    node.assert_content(intact, &volume, volume.matrix.row(0))
        .await;
    assert_eq!(Vec::from_iter(get_lost_slots(&node).await), slots[1..]);
    for &slot_file in &slots[1..] {
        assert_eq!(
            node.read_range(slot_file, 0..1).await,
            Err(SlotError::NotFound)
        );
        node.call(DeleteSlot {
            slot_file,
            history: None,
        })
        .await
        .unwrap();
    }
    assert_eq!(get_lost_slots(&node).await, BTreeSet::new());
}

#[tokio::test]
async fn a_directory_admits_one_process_of_one_node() {
    let network = TestNetwork::new();
    let directories = [network.get_directory("node")];
    let node = network.start_node("node", &[]).await;
    let error = network.open_node("node", &directories).await.err();
    assert!(
        matches!(error, Some(DirectoryError::Locked { .. })),
        "{error:?}"
    );
    node.shut_down().await;

    for (network, name) in [(&network, "other"), (&TestNetwork::new(), "node")] {
        let error = network.open_node(name, &directories).await.err();
        assert!(
            matches!(error, Some(DirectoryError::Foreign { .. })),
            "{error:?}"
        );
    }
    assert!(network.open_node("node", &directories).await.is_ok());
}

#[tokio::test]
async fn a_failed_directory_loses_only_its_own_slots() {
    let network = TestNetwork::new();
    let directories = ["first", "second"].map(|name| network.get_directory(name));
    let node = network.open_node("node", &directories).await.unwrap();
    node.storage.check_slots(Vec::new()).await;
    let volume = TestVolume::new(&[1000]);
    let row = volume.matrix.row(0);
    let (mut failed_slots, mut intact_slots) = (Vec::new(), Vec::new());
    for slot in (0..64).map(|generation| create_slot_id(0, generation)) {
        node.fill_slot(slot, &volume).await;
        if node.get_slot_path(slot).exists() {
            failed_slots.push(slot);
        } else {
            intact_slots.push(slot);
        }
        if failed_slots.len() > 1 && !intact_slots.is_empty() {
            break;
        }
    }

    fs::remove_dir_all(&directories[0]).unwrap();
    let result = node
        .audit_span(failed_slots[0], &volume, row, volume.get_span())
        .await;
    assert_eq!(result, Err(SlotError::NotFound));
    assert_eq!(Vec::from_iter(get_lost_slots(&node).await), failed_slots);
    node.assert_content(intact_slots[0], &volume, row).await;
    for generation in 100..108 {
        node.open_slot(create_slot_id(0, generation), 1, 0)
            .await
            .unwrap();
    }
}
