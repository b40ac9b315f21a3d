use std::fs::{self, File};

use clast_node::SlotRequirement;
use clast_planner::WriteEpoch;
use clast_protocol::{DiskState, ListSlotHeaders, Probe, SlotError};
use clast_rpc::{Activation, FormatVersion};
use rustix::fs::{CWD, Mode, mkfifoat};

use crate::support::{TestNetwork, TestVolume, create_slot_id};

#[tokio::test]
async fn a_hung_disk_does_not_block_a_format_activation() {
    let network = TestNetwork::new();
    let directories = ["hung", "healthy"].map(|name| network.get_directory(name));
    let node = network.open_node("node", &directories).await.unwrap();
    // The write of the stamp blocks until this pipe has a reader.
    let pipe_path = directories[0].join("identity.tmp");
    mkfifoat(CWD, &pipe_path, Mode::RWXU).unwrap();

    let keys = network.gateway.gateway_keys().unwrap();
    let activation = Activation::sign(keys, FormatVersion::V2);
    let format = network.gateway.active_format();
    format.apply_activation(activation).unwrap();
    node.call(Probe).await.unwrap();
    let stamp = fs::read_to_string(directories[1].join("identity.toml")).unwrap();
    assert!(stamp.contains("format_version = 2"), "{stamp}");
    File::open(pipe_path).unwrap();
}

#[tokio::test]
async fn only_files_that_are_created_in_format_18_get_the_second_header_version() {
    let network = TestNetwork::new();
    let directories = [network.get_directory("data")];
    let node = network.open_node("node", &directories).await.unwrap();
    node.storage.check_slots(Vec::new()).await;
    let slots = [0, 1].map(|slot| create_slot_id(slot, 1));
    for (slot, version) in slots
        .into_iter()
        .zip([FormatVersion::V17, FormatVersion::V18])
    {
        let activation = Activation::sign(network.gateway.gateway_keys().unwrap(), version);
        let format = network.gateway.active_format();
        format.apply_activation(activation).unwrap();
        node.call(Probe).await.unwrap();
        node.open_slot(slot, 1, 0).await.unwrap();
    }
    // A new write epoch rewrites the header.
    for slot in slots {
        node.open_slot(slot, 2, 0).await.unwrap();
    }
    node.shut_down().await;
    let node = network.open_node("node", &directories).await.unwrap();
    node.storage.check_slots(Vec::new()).await;
    let mut headers = node.call(ListSlotHeaders).await.unwrap();
    headers.sort_by_key(|header| header.slot_file);
    let flags = Vec::from_iter(
        headers
            .iter()
            .map(|header| header.marks_unfinished_transfer),
    );
    assert_eq!(flags, [false, true]);
}

#[tokio::test]
async fn unusable_directories_are_missing_and_the_others_serve() {
    let network = TestNetwork::new();
    let directories = ["healthy", "file/data", "damaged"].map(|name| network.get_directory(name));
    fs::write(network.get_directory("file"), "").unwrap();
    fs::create_dir(&directories[2]).unwrap();
    fs::write(directories[2].join("identity.toml"), "\0").unwrap();
    let node = network.open_node("node", &directories).await.unwrap();
    node.storage.check_slots(Vec::new()).await;

    let report = node.call(Probe).await.unwrap();
    let states = Vec::from_iter(report.directories.iter().map(|entry| entry.disk.state));
    assert!(report.ready);
    assert_eq!(
        states,
        [DiskState::Healthy, DiskState::Missing, DiskState::Missing]
    );
    for slot in (0..8).map(|generation| create_slot_id(0, generation)) {
        node.fill_slot(slot, &TestVolume::new(&[1000])).await;
        assert!(node.get_slot_path(slot).exists());
    }
}

#[tokio::test]
async fn the_file_of_an_empty_volume_is_created_again_only_if_no_disk_is_missing() {
    let network = TestNetwork::new();
    let slot_file = create_slot_id(0, 1);
    let requirement = SlotRequirement {
        slot_file,
        length: 0,
        write_epoch: WriteEpoch::UNFINISHED,
        committed_length: 0,
        is_optional: true,
    };
    let directories = ["healthy", "file/data"].map(|name| network.get_directory(name));
    fs::write(network.get_directory("file"), "").unwrap();
    let node = network.open_node("node", &directories).await.unwrap();
    node.storage.check_slots(vec![requirement]).await;
    let result = node.open_slot(slot_file, 2, 0).await;
    assert!(matches!(result, Err(SlotError::DiskStalled)), "{result:?}");
    assert_eq!(node.call(Probe).await.unwrap().down_slots, [slot_file]);

    let node = network.start_node("complete", &[requirement]).await;
    let report = node.call(Probe).await.unwrap();
    assert!(report.down_slots.is_empty() && report.lost_slots.is_empty());
    node.open_slot(slot_file, 2, 0).await.unwrap();
}
