use clast_codec::Profile;
use clast_planner::WriteEpoch;
use clast_protocol::record::get_record_length;
use clast_protocol::{Append, DeleteSlot, IoClass, ListSlots, MAX_READ_LENGTH, Probe, SlotError};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::support::{TestNetwork, TestVolume, call_peer, create_slot_id};

#[tokio::test]
async fn reordered_and_repeated_appends_give_one_contiguous_file() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let volume = TestVolume::new(&[1, 262_144, 5000, 70_000].repeat(8));
    let (slot, row) = (create_slot_id(2, 1), volume.matrix.row(2));
    node.open_slot(slot, 1, 0).await.unwrap();

    let mut indices: Vec<usize> = (0..32).chain(0..32).collect();
    indices.shuffle(&mut StdRng::seed_from_u64(1));
    let appends = indices
        .iter()
        .map(|&index| node.append_record(slot, &volume, index));
    try_join_all(appends).await.unwrap();

    node.assert_content(slot, &volume, row).await;
    let unaligned = node.read_range(slot, 777..90_001).await.unwrap();
    assert_eq!(unaligned, volume.encode_row(row)[777..90_001]);
    assert_eq!(
        node.call(Probe).await.unwrap().used_bytes,
        volume.get_length()
    );
}

#[tokio::test]
async fn a_new_write_epoch_truncates_once_and_fences_the_old_writer() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let slot = create_slot_id(0, 1);
    let old_volume = TestVolume::new(&[1000, 9000, 3000, 4000]);
    node.fill_slot(slot, &TestVolume::new(&[1000, 9000])).await;
    let mut volume = TestVolume::new(&[1000]);
    volume.add_chunk(WriteEpoch(2), 500);
    let stale = Err(SlotError::StaleWriteEpoch {
        current: WriteEpoch(2),
    });

    // Record 3 cannot be acknowledged, because record 2 never arrives.
    let (after_gap, reopened) = tokio::join!(node.append_record(slot, &old_volume, 3), async {
        node.append_record(slot, &old_volume, 1).await?;
        node.open_slot(slot, 2, volume.offsets[1]).await
    });
    assert_eq!((after_gap, reopened), (stale.clone(), Ok(())));
    node.append_record(slot, &volume, 1).await.unwrap();
    node.open_slot(slot, 2, volume.offsets[1]).await.unwrap();

    node.shut_down().await;
    let node = network.start_node("node", &[]).await;
    assert_eq!(node.append_record(slot, &old_volume, 1).await, stale);
    assert_eq!(node.open_slot(slot, 1, 0).await, stale);
    assert_eq!(
        node.open_slot(slot, 2, volume.offsets[1]).await,
        Err(SlotError::NotOpen)
    );
    node.assert_content(slot, &volume, volume.matrix.row(0))
        .await;
}

#[tokio::test]
async fn invalid_requests_are_refused_and_change_nothing() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let (slot_file, volume) = (create_slot_id(0, 1), TestVolume::new(&[1000]));
    node.fill_slot(slot_file, &volume).await;
    let row = volume.matrix.row(0);

    let mut corrupt = TestVolume::new(&[1000, 1000]).encode_record(row, 1);
    let truncated = corrupt[..400].to_vec();
    corrupt[300] ^= 1;
    let request = Append {
        slot_file,
        write_epoch: WriteEpoch(1),
        offset: volume.get_length(),
        class: IoClass::Append,
    };
    for payload in [corrupt, truncated, volume.encode_record(row, 0)] {
        let result = call_peer(&network.client, &node.peer, request, payload).await;
        assert!(
            matches!(result, Err(SlotError::InvalidRecord { .. })),
            "{result:?}"
        );
    }
    let result = node.read_range(slot_file, 0..MAX_READ_LENGTH + 1).await;
    assert!(
        matches!(result, Err(SlotError::InvalidRequest { .. })),
        "{result:?}"
    );
    assert_eq!(
        node.open_slot(create_slot_id(0, 2), 2, 512).await,
        Err(SlotError::NotFound)
    );
    node.assert_content(slot_file, &volume, row).await;
}

#[tokio::test]
async fn deletion_removes_only_the_named_generation() {
    let network = TestNetwork::new();
    let node = network.start_node("node", &[]).await;
    let volume = TestVolume::new(&[1000]);
    let (old, current) = (create_slot_id(0, 1), create_slot_id(0, 2));
    node.fill_slot(old, &volume).await;
    node.fill_slot(current, &volume).await;

    for _ in 0..2 {
        node.call(DeleteSlot {
            slot_file: old,
            history: None,
        })
        .await
        .unwrap();
    }
    assert!(!node.get_slot_path(old).exists());
    assert_eq!(node.read_range(old, 0..1).await, Err(SlotError::NotFound));
    let slots = node.call(ListSlots).await.unwrap();
    assert_eq!(
        slots.iter().map(|slot| slot.slot_file).collect::<Vec<_>>(),
        [current]
    );
    node.assert_content(current, &volume, volume.matrix.row(0))
        .await;
}

#[tokio::test]
async fn read_limit_admits_one_record_of_any_profile() {
    let profile = Profile::new(4, 3, 3, 3, 64 << 20).unwrap();
    let network = TestNetwork::with_profile(&std::env::temp_dir(), profile);
    let node = network.start_node("node", &[]).await;
    let record_length = get_record_length(&profile, profile.chunk_size()) as u64;
    assert!(record_length > MAX_READ_LENGTH);
    // The length is checked before the slot file is looked up.
    let read_prefix = |length| node.read_range(create_slot_id(0, 1), 0..length);
    assert_eq!(read_prefix(record_length).await, Err(SlotError::NotFound));
    let result = read_prefix(record_length + 1).await;
    assert!(
        matches!(result, Err(SlotError::InvalidRequest { .. })),
        "{result:?}"
    );
}
