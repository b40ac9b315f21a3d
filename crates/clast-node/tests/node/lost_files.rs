//! Slot files that are deleted, truncated, moved or outdated behind the back of their node.

use std::fs;

use clast_node::SlotRequirement;
use clast_planner::{SlotFileId, WriteEpoch};
use clast_protocol::{ListSlots, ProbeDisks, SlotError, SurveySlot};

use crate::support::{FILE_HEADER_LENGTH, TestNetwork, TestNode, TestVolume, create_slot_id};

async fn probe_lost_slots(node: &TestNode) -> Vec<SlotFileId> {
    loop {
        let report = node.call(ProbeDisks).await.unwrap();
        // On a busy machine the probe may time out.
        if report.down_slots.is_empty() {
            return report.lost_slots;
        }
    }
}

#[tokio::test]
async fn an_append_is_refused_if_a_restart_would_not_find_it() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let slots: [_; 3] = std::array::from_fn(|index| create_slot_id(0, index as u64));
    for slot in slots {
        node.fill_slot(slot, &TestVolume::new(&[1000])).await;
    }
    let [deleted, truncated, replaced] = slots.map(|slot| node.get_slot_path(slot));
    fs::remove_file(deleted).unwrap();
    fs::write(truncated, []).unwrap();
    fs::copy(&replaced, network.get_directory("copy")).unwrap();
    fs::rename(network.get_directory("copy"), replaced).unwrap();

    let volume = TestVolume::new(&[1000, 1000]);
    for slot in slots {
        let result = node.append_record(slot, &volume, 1).await;
        assert_eq!(result, Err(SlotError::NotFound), "{slot:?}");
    }
    assert_eq!(probe_lost_slots(&node).await.len(), slots.len());
}

#[tokio::test]
async fn a_probe_finds_a_missing_file_which_can_be_read_once_it_is_back() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let (slot, volume) = (create_slot_id(0, 0), TestVolume::new(&[1000]));
    for generation in 0..16 {
        node.fill_slot(create_slot_id(0, generation), &volume).await;
    }
    let get_listed_length = async || {
        let summaries = node.call(ListSlots).await.unwrap();
        let summary = summaries.iter().find(|summary| summary.slot_file == slot);
        summary.unwrap().length
    };
    let (path, other_path) = (node.get_slot_path(slot), network.get_directory("moved"));
    fs::rename(&path, &other_path).unwrap();
    assert_eq!(probe_lost_slots(&node).await, [slot]);
    assert_eq!(get_listed_length().await, 0);

    fs::rename(&other_path, &path).unwrap();
    assert_eq!(probe_lost_slots(&node).await, [slot]);
    assert_eq!(get_listed_length().await, volume.get_length());
    let row = volume.matrix.row(0);
    node.assert_content(slot, &volume, row).await;
    let audit = node.audit_span(slot, &volume, row, volume.get_span()).await;
    assert!(audit.unwrap().1);
    let result = node.open_slot(slot, 2, volume.get_length()).await;
    assert_eq!(result, Err(SlotError::NotFound));
}

#[tokio::test]
async fn the_records_of_a_file_that_fails_the_restart_check_can_be_salvaged() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let volume = TestVolume::new(&[1000, 2000]);
    let [short, headerless] = [0, 1].map(|generation| create_slot_id(0, generation));
    for slot in [short, headerless] {
        node.fill_slot(slot, &volume).await;
    }
    let file = node.open_slot_file(short);
    file.set_len(FILE_HEADER_LENGTH + volume.offsets[1])
        .unwrap();
    let mut bytes = fs::read(node.get_slot_path(headerless)).unwrap();
    bytes[15] ^= 1;
    fs::write(node.get_slot_path(headerless), bytes).unwrap();
    node.shut_down().await;

    let requirements = [short, headerless].map(|slot_file| SlotRequirement {
        slot_file,
        length: volume.get_length(),
        write_epoch: WriteEpoch(1),
        committed_length: volume.get_length(),
        is_optional: false,
    });
    let node = network.start_node("node", &requirements).await;
    for (slot_file, record_count) in [(short, 1), (headerless, 2)] {
        let (row, offset) = (volume.matrix.row(0), 0);
        let survey = node.call(SurveySlot { slot_file, offset }).await.unwrap();
        assert_eq!(survey.row, row);
        let audit = node.audit_span(slot_file, &volume, row, volume.get_span());
        let (report, is_valid) = audit.await.unwrap();
        assert_eq!((report.records.len(), is_valid), (record_count, true));
    }
    assert_eq!(probe_lost_slots(&node).await.len(), 2);
}
