//! Registration, leases, and node status.

use clast_metadata::*;
use clast_planner::*;
use clast_raft::{GroupId, SurveyedNode};
use clast_rpc::Role;

use crate::fixture::*;
use crate::transport::Proposal;

async fn load_node(fixture: &Fixture, id: u32) -> Node {
    fixture
        .load_view()
        .await
        .topology()
        .get_node(NodeId(id))
        .cloned()
        .unwrap()
}

#[tokio::test]
async fn restart_keeps_the_id_and_seals_only_the_nodes_volumes() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    assert_eq!(fixture.register_node(4).await.slots, []);
    assert!(fixture.advance_length(&volume, 1024).await);

    let registered = fixture
        .connect_node(2)
        .register_node(build_registration(7))
        .await
        .unwrap();
    let expected = ExpectedSlot {
        file: volume.get_slot_file(SlotIndex(1)),
        state: ExpectedSlotState::Active,
        committed_length: 1024,
        write_epochs: vec![(WriteEpoch(1), 0)],
        released: RangeSet::default(),
        damaged: RangeSet::default(),
    };
    assert_eq!(
        (registered.node, registered.slots),
        (NodeId(2), vec![expected])
    );
    assert!(!fixture.advance_length(&volume, 2048).await);
    assert_eq!(load_node(&fixture, 2).await.address.port(), 7);
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn shutdown_announcement_marks_only_the_registered_process_down() {
    let fixture = Fixture::start().await;
    let announce_shutdown = async |port| {
        let (client, address) = (fixture.connect_node(1), build_registration(port).address);
        client.announce_shutdown(address).await.unwrap();
        load_node(&fixture, 1).await
    };
    assert!(announce_shutdown(2).await.is_up());
    assert!(!announce_shutdown(1).await.is_up());
    fixture.register_node(1).await;
    fixture.assert_duplicates_change_nothing().await;

    assert!(
        fixture
            .client
            .expire_lease(fixture.session, 0)
            .await
            .unwrap()
    );
    assert!(announce_shutdown(1).await.is_up());
}

#[tokio::test]
async fn stale_failure_report_does_not_mark_a_restarted_node_down() {
    let fixture = Fixture::start().await;
    let update = NodeUpdate {
        liveness: Some(Liveness::Down {
            since: Timestamp(5),
        }),
        suspected_by: Some([fixture.session.gateway].into()),
        ..NodeUpdate::new(&load_node(&fixture, 1).await)
    };
    assert_eq!(
        fixture
            .client
            .update_nodes(vec![update.clone()])
            .await
            .unwrap(),
        [true]
    );
    assert!(!load_node(&fixture, 1).await.is_up());
    fixture.register_node(1).await;
    assert_eq!(
        fixture.client.update_nodes(vec![update]).await.unwrap(),
        [false]
    );
    let node = load_node(&fixture, 1).await;
    assert!(node.is_up() && node.suspected_by.is_empty());
}

#[tokio::test]
async fn quarantine_stops_appends_survives_a_restart_and_can_be_lifted() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    fixture
        .client
        .set_node_quarantined(NodeId(1), true)
        .await
        .unwrap();
    assert!(!fixture.advance_length(&volume, 1024).await);
    fixture.register_node(1).await;
    let volume = fixture.reload_volume(&volume).await;
    assert!(matches!(
        expect_rejection(fixture.reopen_volume(&volume).await),
        Rejection::InvalidPlacement(_)
    ));
    fixture
        .client
        .set_node_quarantined(NodeId(1), false)
        .await
        .unwrap();
    fixture.reopen_volume(&volume).await.unwrap();
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn draining_is_reversible_and_removal_is_not() {
    let fixture = Fixture::start().await;
    let set_membership = |membership| fixture.client.set_node_membership(NodeId(1), membership);
    set_membership(Membership::Draining).await.unwrap();
    assert!(matches!(
        expect_rejection(fixture.place_volume(&HOLDERS).await),
        Rejection::InvalidPlacement(_)
    ));
    set_membership(Membership::Active).await.unwrap();
    fixture.place_volume(&HOLDERS).await.unwrap();

    set_membership(Membership::Removed).await.unwrap();
    assert_eq!(
        expect_rejection(set_membership(Membership::Active).await),
        Rejection::NodeRemoved
    );
    let registration = fixture
        .connect_node(1)
        .register_node(build_registration(1))
        .await;
    assert_eq!(expect_rejection(registration), Rejection::NodeRemoved);
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn node_cannot_change_its_site() {
    let fixture = Fixture::start().await;
    let expected = fixture.load_view().await;
    let moved = connect_client(&fixture.groups, Role::Node, "node-1", "site-9");
    let rejection = expect_rejection(moved.register_node(build_registration(1)).await);
    assert!(matches!(rejection, Rejection::InvalidArgument(_)));
    assert_eq!(fixture.load_view().await, expected);
}

#[tokio::test]
async fn lease_expiry_seals_volumes_and_a_renewal_revives_the_session() {
    let fixture = Fixture::start().await;
    let Fixture {
        client, session, ..
    } = &fixture;
    let volume = fixture.create_volume(512).await;
    client
        .renew_lease(*session, GatewayCondition::default())
        .await
        .unwrap();
    assert!(!client.expire_lease(*session, 0).await.unwrap());
    assert!(fixture.advance_length(&volume, 1024).await);

    assert!(client.expire_lease(*session, 1).await.unwrap());
    assert!(!fixture.advance_length(&volume, 2048).await);
    assert_eq!(
        expect_rejection(fixture.place_volume(&HOLDERS).await),
        Rejection::LeaseExpired
    );
    assert_eq!(fixture.load_view().await.live_gateways().count(), 0);
    fixture.assert_duplicates_change_nothing().await;

    client
        .renew_lease(*session, GatewayCondition::default())
        .await
        .unwrap();
    assert!(!fixture.advance_length(&volume, 2048).await);
    fixture.place_volume(&HOLDERS).await.unwrap();
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn gateway_restart_fences_the_previous_session() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let session = fixture.client.register_gateway().await.unwrap();
    assert_eq!(
        session,
        GatewaySession {
            number: 2,
            ..fixture.session
        }
    );
    assert!(!fixture.advance_length(&volume, 1024).await);
    assert_eq!(
        expect_rejection(
            fixture
                .client
                .renew_lease(fixture.session, GatewayCondition::default())
                .await
        ),
        Rejection::SessionSuperseded
    );
    assert_eq!(
        expect_rejection(fixture.place_volume(&HOLDERS).await),
        Rejection::SessionSuperseded
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn only_an_empty_node_is_retired_and_it_returns_unless_it_was_removed() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    fixture.create_volume(512).await;
    assert!(
        !client
            .retire_node(&load_node(&fixture, 1).await, &[])
            .await
            .unwrap()
    );

    client.set_node_quarantined(NodeId(4), true).await.unwrap();
    let node = load_node(&fixture, 4).await;
    assert!(client.retire_node(&node, &[]).await.unwrap());
    assert_eq!(fixture.load_view().await.topology().get_node(node.id), None);
    assert_eq!(
        client
            .update_nodes(vec![NodeUpdate::new(&node)])
            .await
            .unwrap(),
        [false]
    );
    assert!(
        fixture
            .connect_node(4)
            .needs_registration(node.address)
            .await
            .unwrap()
    );
    fixture.register_node(4).await;
    assert!(load_node(&fixture, 4).await.quarantined);
    fixture.assert_duplicates_change_nothing().await;

    client
        .set_node_membership(node.id, Membership::Removing)
        .await
        .unwrap();
    assert!(
        client
            .retire_node(&load_node(&fixture, 4).await, &[])
            .await
            .unwrap()
    );
    let registration = fixture
        .connect_node(4)
        .register_node(build_registration(4))
        .await;
    assert_eq!(expect_rejection(registration), Rejection::NodeRemoved);
    let removals = client.list_removals().await.unwrap();
    assert!(
        removals
            .iter()
            .map(|removal| &removal.name)
            .eq([&node.name])
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn initial_slot_count_lasts_from_the_start_of_a_drain_until_the_activation() {
    let fixture = Fixture::start().await;
    fixture.create_volume(512).await;
    for (membership, expected) in [
        (Membership::Draining, Some(1)),
        (Membership::Removing, Some(1)),
        (Membership::Active, None),
    ] {
        let client = &fixture.client;
        client
            .set_node_membership(NodeId(1), membership)
            .await
            .unwrap();
        assert_eq!(
            load_node(&fixture, 1).await.initial_drain_slot_count,
            expected
        );
    }
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn node_that_the_table_lacks_needs_a_registration() {
    let fixture = Fixture::start().await;
    let (node, address) = (fixture.connect_node(99), build_registration(99).address);
    assert_eq!(node.needs_registration(address).await, Ok(true));
    fixture.register_node(99).await;
    assert_eq!(node.needs_registration(address).await, Ok(false));
}

#[tokio::test]
async fn late_duplicates_do_not_revert_settings() {
    let fixture = Fixture::start().await;
    for rebalance in [false, true] {
        fixture
            .client
            .update_settings(|settings| settings.rebalance = rebalance)
            .await
            .unwrap();
        assert_eq!(fixture.load_view().await.settings().rebalance, rebalance);
    }
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn a_recovery_restores_a_reachable_retired_node_unless_it_was_removed() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client
        .set_node_membership(NodeId(8), Membership::Removing)
        .await
        .unwrap();
    let mut reachable = Vec::new();
    for (id, site) in [(4, "site-0"), (8, "site-1")] {
        let node = load_node(&fixture, id).await;
        assert!(client.retire_node(&node, &[]).await.unwrap());
        reachable.push(SurveyedNode {
            name: node.name,
            site: site.to_owned(),
            address: node.address,
            may_vote: true,
        });
    }
    let start = Proposal {
        group: GroupId::Cluster,
        caller: build_identity(Role::Gateway, "gateway-1", "site-0"),
        command: encode_recovery_start(GroupId::Cluster, 1),
    };
    fixture.groups.apply_proposal(&start).unwrap();
    client.restore_nodes(1, reachable).await.unwrap();
    client.finish_recovery(GroupId::Cluster, 1).await.unwrap();
    let view = fixture.load_view().await;
    assert!(view.topology().is_readable(NodeId(4)));
    assert_eq!(view.topology().get_node(NodeId(8)), None);
}

#[tokio::test]
async fn a_down_slot_seals_only_its_volume_and_disks_outlast_a_restart() {
    let fixture = Fixture::start().await;
    let affected = fixture.create_volume(512).await;
    let unaffected = fixture.create_volume(512).await;
    let node = load_node(&fixture, 2).await;
    let disks = clast_planner::NodeDisks {
        entries: vec![clast_planner::Disk::default()],
        down_slots: [(affected.slots[1].generation, Timestamp(1))].into(),
        ..Default::default()
    };
    fixture
        .client
        .update_disks(&node, disks.clone())
        .await
        .unwrap();
    assert!(!fixture.advance_length(&affected, 1024).await);
    assert!(fixture.advance_length(&unaffected, 1024).await);

    let stale_update = fixture.client.update_disks(&node, Default::default());
    assert_eq!(stale_update.await, Err(Rejection::Conflict.into()));
    fixture.register_node(2).await;
    assert_eq!(
        fixture.connect_node(2).list_own_disks().await,
        Ok(disks.entries)
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn change_of_membership_needs_the_nodes_that_its_check_counted_on() {
    let fixture = Fixture::start().await;
    let drain_nodes = async |ids: &[u32], remaining_ids: &[u32]| {
        let nodes = Vec::from_iter(ids.iter().copied().map(NodeId));
        let remaining_nodes = remaining_ids.iter().copied().map(NodeId).collect();
        let client = &fixture.client;
        (client.change_membership(&nodes, Membership::Draining, &remaining_nodes)).await
    };
    drain_nodes(&[1], &[2, 3, 4]).await.unwrap();
    let result = drain_nodes(&[2, 3], &[1, 4]).await;
    assert_eq!(expect_rejection(result), Rejection::Conflict);
    assert_eq!(load_node(&fixture, 2).await.membership, Membership::Active);
    drain_nodes(&[2, 3], &[4]).await.unwrap();
    assert_eq!(
        load_node(&fixture, 3).await.membership,
        Membership::Draining
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn the_earliest_time_is_that_of_the_slowest_live_gateway() {
    let (fixture, now) = (Fixture::start().await, Timestamp(9000));
    let other = connect_client(&fixture.groups, clast_rpc::Role::Gateway, "other", "site-0");
    let other_session = other.register_gateway().await.unwrap();
    let get_time = async || fixture.load_view().await.get_earliest_time(now);
    let build_condition = |time| GatewayCondition {
        time,
        ..Default::default()
    };
    let renewal = (fixture.client).renew_lease(fixture.session, build_condition(now));
    renewal.await.unwrap();
    assert_eq!(get_time().await, Timestamp(0));
    let renewal = other.renew_lease(other_session, build_condition(Timestamp(1000)));
    renewal.await.unwrap();
    assert_eq!(get_time().await, Timestamp(1000));
    assert!(other.expire_lease(other_session, 1).await.unwrap());
    assert_eq!(get_time().await, now);
}
