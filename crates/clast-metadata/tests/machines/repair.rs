//! Transfers, their generations and their commit.

use clast_metadata::*;
use clast_planner::*;

use crate::fixture::*;

const ROW: [u8; 4] = [9, 8, 7, 6];

fn build_target(slot: u16, node: u32) -> TransferTarget {
    TransferTarget {
        slot: SlotIndex(slot),
        node: NodeId(node),
        row: ROW.into(),
    }
}

/// Begins to move each `(slot, node)` of `moves`.
pub async fn begin_repair(
    fixture: &Fixture,
    volume: &Volume,
    moves: &[(u16, u32)],
) -> Result<Volume, MetadataError> {
    let targets = moves
        .iter()
        .map(|&(slot, node)| build_target(slot, node))
        .collect();
    fixture
        .client
        .begin_repair(volume.id, volume.epoch, targets)
        .await
}

pub async fn commit_repair(fixture: &Fixture, volume: &Volume) -> Result<Volume, MetadataError> {
    let counters = RepairCounters {
        restored_bytes: 10,
        ..RepairCounters::default()
    };
    fixture
        .client
        .commit_repair(volume.id, volume.epoch, counters)
        .await
}

async fn list_slot_states(fixture: &Fixture, node: u32) -> Vec<ExpectedSlotState> {
    let slots = fixture
        .connect_node(node)
        .get_own_slots()
        .await
        .unwrap()
        .slots;
    slots.iter().map(|slot| slot.state).collect()
}

#[tokio::test]
async fn commit_installs_the_holder_and_row_and_counts_once() {
    let fixture = Fixture::start().await;
    let other = fixture
        .place_volume(&[2, 3, 4, 6, 7, 8, 10, 11, 12])
        .await
        .unwrap();
    let original = fixture.create_volume(512).await;
    let staged = begin_repair(&fixture, &original, &[(0, 4)]).await.unwrap();
    assert!(!fixture.advance_length(&original, 1024).await);
    assert_eq!(
        expect_rejection(fixture.reopen_volume(&staged).await),
        Rejection::Conflict
    );
    fixture
        .client
        .mark_slots_lost(vec![original.get_slot_file(SlotIndex(0))])
        .await
        .unwrap();
    assert_eq!(
        list_slot_states(&fixture, 1).await,
        [ExpectedSlotState::Lost]
    );
    assert_eq!(
        list_slot_states(&fixture, 4).await,
        [ExpectedSlotState::Active, ExpectedSlotState::Staged]
    );

    let repaired = commit_repair(&fixture, &staged).await.unwrap();
    assert_eq!(
        repaired.slots[0],
        Slot::new(NodeId(4), staged.transfers[0].generation)
    );
    assert_eq!(repaired.matrix.row(0), ROW);
    assert_eq!(list_slot_states(&fixture, 1).await, []);
    assert_eq!(
        list_slot_states(&fixture, 4).await,
        [ExpectedSlotState::Active; 2]
    );
    assert_eq!(fixture.reload_volume(&other).await, other);
    assert_eq!(
        fixture.load_view().await.repair_counters().restored_bytes,
        10
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn new_coordinator_resumes_equal_transfers_and_fences_the_previous_one() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(2048).await;
    let first = begin_repair(&fixture, &volume, &[(0, 4), (3, 8)])
        .await
        .unwrap();
    let generations = Vec::from_iter(first.transfers.iter().map(|transfer| transfer.generation));
    let record_progress = |length| {
        fixture.client.record_repair_progress(
            first.id,
            first.epoch,
            generations.clone(),
            length,
            [].into(),
        )
    };
    record_progress(512).await.unwrap();

    let second = begin_repair(&fixture, &first, &[(0, 4), (3, 5)])
        .await
        .unwrap();
    assert_eq!(
        (
            second.transfers[0].generation,
            second.transfers[0].audited_length
        ),
        (generations[0], 512)
    );
    assert!(second.transfers[1].generation > generations[1]);
    assert_eq!(second.transfers[1].audited_length, 0);
    record_progress(1024).await.unwrap();
    assert_eq!(
        expect_rejection(commit_repair(&fixture, &first).await),
        Rejection::Conflict
    );
    let aborted = fixture
        .client
        .abort_repair(first.id, first.epoch, RepairCounters::default());
    assert_eq!(aborted.await.unwrap(), second);
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn aborted_generation_never_returns() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let first = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let aborted = fixture
        .client
        .abort_repair(first.id, first.epoch, RepairCounters::default())
        .await
        .unwrap();
    let NodeSlots {
        slots,
        next_generation,
        ..
    } = fixture.connect_node(4).get_own_slots().await.unwrap();
    assert!(slots.is_empty() && first.transfers[0].generation < next_generation);
    assert_eq!(
        expect_rejection(commit_repair(&fixture, &aborted).await),
        Rejection::Conflict
    );
    let second = begin_repair(&fixture, &aborted, &[(0, 4)]).await.unwrap();
    assert!(second.transfers[0].generation >= next_generation);
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn restart_or_loss_at_a_target_aborts_the_whole_repair() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let staged = begin_repair(&fixture, &volume, &[(0, 4), (3, 8)])
        .await
        .unwrap();
    fixture.register_node(2).await;
    assert_eq!(fixture.reload_volume(&volume).await, staged);
    fixture.register_node(4).await;
    assert_eq!(
        expect_rejection(commit_repair(&fixture, &staged).await),
        Rejection::Conflict
    );
    let volume = fixture.reload_volume(&volume).await;
    assert_eq!(volume.transfers, []);

    let staged = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let file = staged.get_transfer_file(&staged.transfers[0]);
    fixture
        .connect_node(4)
        .mark_own_slots_lost(vec![file])
        .await
        .unwrap();
    assert_eq!(
        expect_rejection(commit_repair(&fixture, &staged).await),
        Rejection::Conflict
    );
}

#[tokio::test]
async fn invalid_targets_leave_the_volume_unchanged() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    for moves in [&[(0, 2)][..], &[(0, 4), (1, 4)], &[(0, 8)]] {
        let rejection = expect_rejection(begin_repair(&fixture, &volume, moves).await);
        assert!(
            matches!(rejection, Rejection::InvalidPlacement(_)),
            "{moves:?}: {rejection}"
        );
    }
    let short_row = TransferTarget {
        row: vec![1],
        ..build_target(0, 4)
    };
    for targets in [
        vec![],
        vec![build_target(9, 4)],
        vec![build_target(0, 4); 2],
        vec![short_row],
    ] {
        let result = fixture
            .client
            .begin_repair(volume.id, volume.epoch, targets)
            .await;
        assert!(matches!(
            expect_rejection(result),
            Rejection::InvalidArgument(_)
        ));
    }
    assert_eq!(fixture.reload_volume(&volume).await, volume);
}

#[tokio::test]
async fn volume_placed_before_the_site_limit_applied_stays_repairable() {
    let fixture = Fixture::start().await;
    for node in [11, 12] {
        fixture
            .client
            .set_node_membership(NodeId(node), Membership::Removed)
            .await
            .unwrap();
    }
    let volume = fixture
        .place_volume(&[1, 2, 3, 4, 5, 6, 7, 9, 10])
        .await
        .unwrap();
    // With one node, the new site would not make the limit strict.
    fixture.register_node(13).await;
    fixture.register_node(14).await;
    let rejection = expect_rejection(begin_repair(&fixture, &volume, &[(0, 8)]).await);
    assert!(matches!(rejection, Rejection::InvalidPlacement(_)));
    begin_repair(&fixture, &volume, &[(4, 8)]).await.unwrap();
}

#[tokio::test]
async fn an_established_cluster_never_exceeds_the_site_limit() {
    let fixture = Fixture::start().await;
    fixture.create_volume(0).await;
    let holders = [1, 2, 3, 4, 5, 6, 7, 9, 10];
    let rejection = expect_rejection(fixture.place_volume(&holders).await);
    assert!(matches!(rejection, Rejection::InvalidPlacement(_)));
    // The first two sites then have three spare nodes, and the third has one.
    for index in 0..4 {
        let (name, site) = (format!("added-{index}"), format!("site-{}", index % 2));
        let node = connect_client(&fixture.groups, clast_rpc::Role::Node, &name, &site);
        node.register_node(build_registration(20 + index))
            .await
            .unwrap();
    }
    let rejection = expect_rejection(fixture.place_volume(&holders).await);
    assert!(matches!(rejection, Rejection::InvalidPlacement(_)));
}

#[tokio::test]
async fn a_growing_pilot_may_exceed_the_site_limit_until_it_has_slack() {
    let fixture = Fixture::start_without_nodes().await;
    let add_nodes = async |site: u32, indices: std::ops::Range<u16>| {
        for index in indices {
            let (name, site) = (format!("node-{site}-{index}"), format!("site-{site}"));
            let node = connect_client(&fixture.groups, clast_rpc::Role::Node, &name, &site);
            node.register_node(build_registration(index)).await.unwrap();
        }
        let view = fixture.load_view().await;
        view.topology().is_site_limit_provisional
    };
    let holders = [1, 2, 3, 4, 5, 7, 8, 9, 10];
    assert!(!add_nodes(0, 0..6).await && !add_nodes(1, 0..6).await);
    fixture.place_volume(&holders).await.unwrap();
    assert!(add_nodes(2, 0..3).await);
    fixture.place_volume(&holders).await.unwrap();
    assert!(!add_nodes(2, 3..4).await);
    let rejection = expect_rejection(fixture.place_volume(&holders).await);
    assert!(matches!(rejection, Rejection::InvalidPlacement(_)));
}
