//! Transfers that omit ranges, and the files that are retained for them.

use clast_metadata::*;
use clast_planner::*;

use crate::fixture::*;
use crate::repair::commit_repair;

/// Replaces slot 0 with a file on `node` that has `row` and lacks the `omitted` ranges. Another
/// coordinator takes over between the checkpoint and the commit.
async fn replace_slot(
    fixture: &Fixture,
    volume: &Volume,
    node: u32,
    row: &[u8],
    omitted: &[(u64, u64)],
) -> Result<Volume, MetadataError> {
    let client = &fixture.client;
    let targets = vec![TransferTarget {
        slot: SlotIndex(0),
        node: NodeId(node),
        row: row.to_vec(),
    }];
    let staged = client
        .begin_repair(volume.id, volume.epoch, targets.clone())
        .await?;
    let generation = staged.transfers[0].generation;
    let omitted = [(generation, omitted.to_vec().into())].into();
    client
        .record_repair_progress(volume.id, staged.epoch, vec![generation], 1536, omitted)
        .await?;
    let resumed = client
        .begin_repair(volume.id, staged.epoch, targets)
        .await?;
    commit_repair(fixture, &resumed).await
}

#[tokio::test]
async fn the_last_file_with_an_omitted_range_is_retained_until_that_range_is_repaired() {
    let fixture = Fixture::start().await;
    let mut volume = fixture.create_volume(2048).await;
    let row = volume.matrix.row(0).to_vec();
    let mut superseded = Vec::new();
    for (node, omitted, expected_deletable) in [
        (4, &[(0, 512)][..], &[false][..]),
        (4, &[(0, 512)], &[false, true]),
        (1, &[(0, 1024)], &[false, true, false]),
        (1, &[(512, 1024)], &[true, true, false, true]),
        (1, &[], &[true; 5]),
    ] {
        superseded.push(volume.get_slot_file(SlotIndex(0)));
        volume = replace_slot(&fixture, &volume, node, &row, omitted)
            .await
            .unwrap();
        assert_eq!(volume.slots[0].damaged, omitted.to_vec().into());
        let view = fixture.load_view().await;
        let deletable = Vec::from_iter(superseded.iter().map(|&file| view.is_deletable(file)));
        assert_eq!(deletable, expected_deletable);
        let (file, _) = volume.locate_record(SlotIndex(0), 0);
        assert_eq!(file == superseded[0], !deletable[0]);
    }
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn a_transfer_that_omits_a_range_cannot_change_the_row() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(2048).await;
    let result = replace_slot(&fixture, &volume, 4, &[9, 8, 7, 6], &[(0, 512)]).await;
    assert!(matches!(
        expect_rejection(result),
        Rejection::InvalidArgument(_)
    ));
}

#[tokio::test]
async fn an_undecodable_range_is_not_released_after_a_holder_returned_or_a_repair_committed() {
    let fixture = Fixture::start().await;
    let (client, id) = (&fixture.client, fixture.create_volume(2048).await.id);
    let set_liveness = async |liveness| {
        let view = fixture.load_view().await;
        let holder = view.get_volume(id).unwrap().slots[1].node;
        let update = NodeUpdate {
            liveness: Some(liveness),
            ..NodeUpdate::new(view.topology().get_node(holder).unwrap())
        };
        assert_eq!(client.update_nodes(vec![update]).await, Ok(vec![true]));
        fixture.load_view().await
    };
    let release_range = async |view: &ClusterView| {
        let (volume, ranges) = (view.get_volume(id).unwrap(), vec![(0, 512)].into());
        client
            .release_undecodable_ranges(view.topology(), volume, ranges)
            .await
    };
    let down = Liveness::Down {
        since: Timestamp(5),
    };
    let first_outage = set_liveness(down).await;
    set_liveness(Liveness::Up).await;
    let second_outage = set_liveness(down).await;
    assert_eq!(
        expect_rejection(release_range(&first_outage).await),
        Rejection::Conflict
    );

    let volume = second_outage.get_volume(id).unwrap();
    replace_slot(&fixture, volume, 4, volume.matrix.row(0), &[])
        .await
        .unwrap();
    assert_eq!(
        expect_rejection(release_range(&second_outage).await),
        Rejection::Conflict
    );

    release_range(&*fixture.load_view().await).await.unwrap();
    assert_eq!(
        fixture.reload_volume(volume).await.released,
        vec![(0, 512)].into()
    );
}
