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
async fn only_a_range_that_stayed_marked_since_the_search_is_released() {
    let fixture = Fixture::start().await;
    let (client, mut volume) = (&fixture.client, fixture.create_volume(2048).await);
    let ranges = RangeSet::from(vec![(0, 512)]);
    volume.unreferenced = ranges.clone();
    let expect_conflict = async |volume: &Volume| {
        let result = client.release_unreferenced_ranges(volume).await;
        assert_eq!(expect_rejection(result), Rejection::Conflict);
    };
    expect_conflict(&volume).await;

    let set_marks = async |is_marked| {
        let result = client.set_unreferenced_marks(&volume, ranges.clone(), is_marked);
        result.await.unwrap();
        fixture.reload_volume(&volume).await
    };
    let marked = set_marks(true).await;
    assert!(marked.unreferenced == ranges && marked.released.is_empty());
    assert!(set_marks(false).await.unreferenced.is_empty());
    let marked_again = set_marks(true).await;
    expect_conflict(&marked).await;

    client
        .release_unreferenced_ranges(&marked_again)
        .await
        .unwrap();
    let released = set_marks(true).await;
    assert!(released.released == ranges && released.unreferenced.is_empty());
}

#[tokio::test]
async fn a_node_is_removed_only_after_each_of_its_kept_files_has_been_examined() {
    let fixture = Fixture::start().await;
    let (client, original) = (&fixture.client, fixture.create_volume(2048).await);
    let (row, holder) = (original.matrix.row(0).to_vec(), original.slots[0].node);
    let replacement = replace_slot(&fixture, &original, 4, &row, &[(0, 512)]);
    replacement.await.unwrap();
    let [retained_id, salvaged_id] = [0, 1].map(|index| original.get_slot_file(SlotIndex(index)));
    let salvaged = SalvagedFile {
        id: salvaged_id,
        node: holder,
        row,
    };
    client.add_salvaged_file(salvaged).await.unwrap();
    let retire_holder = async |examined_files: &[SlotFileId]| {
        let view = fixture.load_view().await;
        let node = view.topology().get_node(holder).unwrap();
        client.retire_node(node, examined_files).await.unwrap()
    };
    // Without a removal, the node can return with its files.
    assert!(retire_holder(&[]).await);
    fixture.register_node(holder.0).await;

    let removal = client.set_node_membership(holder, Membership::Removing);
    removal.await.unwrap();
    for examined_files in [&[][..], &[retained_id], &[salvaged_id]] {
        assert!(!retire_holder(examined_files).await);
    }
    assert!(retire_holder(&[retained_id, salvaged_id]).await);
}
