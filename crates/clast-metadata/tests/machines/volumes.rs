//! Placement (I3) and the fencing of writers (I8, I9).

use std::sync::Arc;

use clast_codec::Matrix;
use clast_metadata::*;
use clast_planner::*;
use clast_rpc::Role;

use crate::fixture::*;

#[tokio::test]
async fn placement_that_violates_i3_is_rejected() {
    let fixture = Fixture::start().await;
    for holders in [[1, 1, 3, 5, 6, 7, 9, 10, 11], [1, 2, 3, 4, 6, 7, 9, 10, 11]] {
        let rejection = expect_rejection(fixture.place_volume(&holders).await);
        assert!(
            matches!(rejection, Rejection::InvalidPlacement(_)),
            "{rejection}"
        );
    }
    let unknown_holder = fixture.place_volume(&[1, 2, 3, 5, 6, 7, 9, 10, 99]).await;
    assert_eq!(expect_rejection(unknown_holder), Rejection::NoSuchNode);
    let too_few_holders = expect_rejection(fixture.place_volume(&HOLDERS[1..]).await);
    assert!(matches!(too_few_holders, Rejection::InvalidArgument(_)));
    assert_eq!(fixture.load_view().await.volume_count(), 0);
}

#[tokio::test]
async fn first_template_matrix_of_the_right_shape_wins() {
    let fixture = Fixture::start().await;
    let set_matrix = |matrix| fixture.client.set_template_matrix(Arc::new(matrix));
    assert!(matches!(
        expect_rejection(set_matrix(Matrix::zero(2, 2)).await),
        Rejection::InvalidArgument(_)
    ));
    set_matrix(Matrix::clone(&fixture.matrix)).await.unwrap();
    assert_eq!(
        set_matrix(Matrix::zero(9, 4)).await.unwrap(),
        fixture.matrix
    );
    assert_eq!(
        fixture.load_view().await.template_matrix(),
        Some(&fixture.matrix)
    );
}

#[tokio::test]
async fn sealed_write_epoch_has_a_final_range() {
    let fixture = Fixture::start().await;
    let first = fixture.create_volume(1024).await;
    assert!(fixture.advance_length(&first, 512).await);
    let sealed = fixture.seal_volume(&first).await;
    assert_eq!((sealed.owner, sealed.committed_length), (None, 1024));
    assert!(!fixture.advance_length(&first, 2048).await);

    let second = fixture.reopen_volume(&sealed).await.unwrap();
    assert_eq!(
        second.write_epochs,
        [(WriteEpoch(1), 0), (WriteEpoch(2), 1024)]
    );
    assert!(fixture.advance_length(&second, 4096).await);
    assert!(fixture.advance_length(&first, 1024).await);
    assert!(!fixture.advance_length(&first, 2048).await);
    assert_eq!(
        fixture.seal_volume(&first).await.owner,
        Some(fixture.session)
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn one_write_epoch_is_never_issued_to_two_requests() {
    let fixture = Fixture::start().await;
    let volume = fixture.place_volume(&HOLDERS).await.unwrap();
    let creation = fixture.groups.history.lock().last().cloned().unwrap();
    let sealed = fixture.seal_volume(&volume).await;
    let reopened = fixture.reopen_volume(&sealed).await.unwrap();
    assert_eq!(reopened.write_epochs, [(WriteEpoch(2), 0)]);

    assert_eq!(
        expect_rejection(fixture.reopen_volume(&sealed).await),
        Rejection::Conflict
    );
    assert_eq!(
        expect_rejection(fixture.reopen_volume(&reopened).await),
        Rejection::Conflict
    );
    let retry = fixture.groups.apply_proposal(&creation).unwrap();
    let response: Result<Volume, Rejection> = clast_rpc::encoding::decode(&retry.body).unwrap();
    assert_eq!(response, Err(Rejection::Conflict));
}

#[tokio::test]
async fn only_the_owner_advances_a_volume() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let other = connect_client(&fixture.groups, Role::Gateway, "gateway-2", "site-1");
    let session = other.register_gateway().await.unwrap();
    let advances = [volume.id, VolumeId(99)].map(|volume| LengthAdvance {
        volume,
        write_epoch: WriteEpoch(1),
        length: 1024,
    });
    let results = other
        .advance_committed_lengths(session, advances.into())
        .await;
    assert_eq!(results.unwrap(), [false, false]);
    assert_eq!(fixture.reload_volume(&volume).await, volume);
}

#[tokio::test]
async fn damaged_or_lost_slot_keeps_a_volume_sealed() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let volume = fixture.create_volume(2048).await;
    let file = volume.get_slot_file(SlotIndex(0));
    client.mark_range_damaged(file, 2048..4096).await.unwrap();
    assert_eq!(fixture.reload_volume(&volume).await, volume);

    client.mark_range_damaged(file, 1024..4096).await.unwrap();
    let volume = fixture.reload_volume(&volume).await;
    assert_eq!(
        (volume.owner, volume.slots[0].damaged.total_length()),
        (None, 1024)
    );
    assert_eq!(
        expect_rejection(fixture.reopen_volume(&volume).await),
        Rejection::Conflict
    );

    let volume = fixture.create_volume(2048).await;
    let file = volume.get_slot_file(SlotIndex(0));
    client.mark_slots_lost(vec![file]).await.unwrap();
    let volume = fixture.reload_volume(&volume).await;
    assert_eq!(
        expect_rejection(fixture.reopen_volume(&volume).await),
        Rejection::Conflict
    );
}

#[tokio::test]
async fn only_committed_ranges_are_released() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(2048).await;
    let release_ranges =
        |bounds: Vec<(u64, u64)>| fixture.client.release_ranges(&volume, bounds.into());
    expect_rejection(release_ranges(vec![(0, 512), (1536, 2560)]).await);
    release_ranges(vec![(512, 1024)]).await.unwrap();
    let slots = fixture.connect_node(1).get_own_slots().await.unwrap().slots;
    assert_eq!(slots[0].released, RangeSet::from(vec![(512, 1024)]));
    fixture.assert_duplicates_change_nothing().await;
}
