//! Repeated recoveries, and what an unreconciled volume refuses.

use clast_metadata::*;
use clast_planner::*;
use clast_raft::GroupId;

use crate::fixture::*;

async fn restore_volume(fixture: &Fixture, epoch: u32, volume: Volume) -> Volume {
    let (client, group) = (&fixture.client, GroupId::Cluster);
    (client
        .raft()
        .propose(group, encode_recovery_start(group, epoch))
        .await)
        .unwrap();
    *fixture.groups.skips_retries.lock() = true;
    let volume = client.restore_volume(epoch, volume, None).await.unwrap();
    *fixture.groups.skips_retries.lock() = false;
    client.finish_recovery(group, epoch).await.unwrap();
    volume
}

#[tokio::test]
async fn retired_placeholder_can_hold_a_slot_again() {
    let fixture = Fixture::start().await;
    let (client, mut volume) = (&fixture.client, fixture.create_volume(2048).await);
    for epoch in 1..=3 {
        let targets = Vec::from_iter((0..2).map(|index| TransferTarget {
            slot: SlotIndex::from_usize(index),
            node: std::mem::take(&mut volume.slots[index].node),
            row: volume.matrix.row(index).to_vec(),
        }));
        let restored = restore_volume(&fixture, epoch, volume).await;
        volume = client
            .begin_repair(restored.id, restored.epoch, targets)
            .await
            .unwrap();
        volume = client
            .commit_repair(volume.id, volume.epoch, RepairCounters::default())
            .await
            .unwrap();
        let view = fixture.start_watcher().await.get_view();
        for slot in &restored.slots[..2] {
            let placeholder = view.topology().get_node(slot.node).unwrap();
            assert!(client.retire_node(placeholder, &[]).await.unwrap());
        }
    }
}

#[tokio::test]
async fn release_from_before_a_recovery_is_rejected() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(2048).await;
    let restored = restore_volume(&fixture, 1, volume.clone()).await;
    let release_range = |entry| fixture.client.release_ranges(entry, vec![(0, 512)].into());
    assert_eq!(
        expect_rejection(release_range(&volume).await),
        Rejection::Conflict
    );
    release_range(&restored).await.unwrap();
}

#[tokio::test]
async fn restore_does_not_make_an_unreconciled_volume_ordinary() {
    let fixture = Fixture::start().await;
    let ordinary = fixture.create_volume(2048).await;
    let unreconciled = Volume {
        unreconciled: true,
        ..ordinary.clone()
    };
    for (epoch, volume) in [(1, unreconciled), (2, ordinary)] {
        let restored = restore_volume(&fixture, epoch, volume).await;
        assert!(restored.unreconciled && restored.current_write_epoch().is_reserved());
    }
}

#[tokio::test]
async fn unreconciled_volume_is_neither_reopened_nor_released() {
    let fixture = Fixture::start().await;
    let (client, open) = (&fixture.client, fixture.create_volume(2048).await);
    client.mark_volume_unreconciled(open.id).await.unwrap();
    let volume = fixture.reload_volume(&open).await;
    assert!(volume.is_unreconciled() && !fixture.advance_length(&open, 4096).await);
    expect_rejection(fixture.reopen_volume(&volume).await);
    expect_rejection(client.release_ranges(&volume, vec![(0, 512)].into()).await);

    let reconcile_volume = |epoch| client.reconcile_volume(Some(epoch), volume.clone(), false);
    expect_rejection(reconcile_volume(open.epoch).await);
    let reconciled = reconcile_volume(volume.epoch).await.unwrap();
    expect_rejection(reconcile_volume(reconciled.epoch).await);
    let reopened = fixture.reopen_volume(&reconciled).await.unwrap();
    assert!(reopened.current_write_epoch() > volume.current_write_epoch());
}

#[tokio::test]
async fn damage_of_a_kept_tail_blocks_reopening_and_stays_optional_after_a_release() {
    let fixture = Fixture::start().await;
    let (client, open) = (&fixture.client, fixture.create_volume(2048).await);
    let sealed = (client
        .seal_volume(open.id, open.current_write_epoch())
        .await)
        .unwrap();
    let keep_tail = |slot, range| {
        let damaged = [(SlotIndex::from_usize(slot), RangeSet::from(vec![range]))];
        client.keep_tail(&sealed, 4096, damaged.into())
    };
    expect_rejection(keep_tail(sealed.slots.len(), (3072, 4096)).await);
    expect_rejection(keep_tail(1, (1024, 4096)).await);

    let kept = keep_tail(1, (3072, 4096)).await.unwrap();
    assert_eq!(kept.unreferenced, vec![(2048, 4096)].into());
    assert_eq!(kept.slots[1].damaged, vec![(3072, 4096)].into());
    assert_eq!(
        expect_rejection(fixture.reopen_volume(&kept).await),
        Rejection::Conflict
    );

    let get_optional_lengths =
        |volume: &Volume| [0, 1].map(|index| volume.get_optional_tail_length(&volume.slots[index]));
    assert_eq!(get_optional_lengths(&kept), [0, 1024]);
    let ranges = vec![(0, 512), (3584, 4096)].into();
    client.release_ranges(&kept, ranges).await.unwrap();
    let released = fixture.reload_volume(&kept).await;
    assert_eq!(get_optional_lengths(&released), [512, 1024]);
}
