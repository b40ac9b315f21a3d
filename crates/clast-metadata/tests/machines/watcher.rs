//! Replication of the cluster state to gateways.

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{RepairCounters, Transport, encode_recovery_start};
use clast_planner::*;
use clast_raft::GroupId;
use clast_rpc::Role;

use crate::fixture::*;
use crate::repair::{begin_repair, commit_repair};
use crate::transport::LocalTransport;

#[tokio::test]
async fn incremental_view_equals_a_new_load() {
    let fixture = Fixture::start().await;
    let watcher = fixture.start_watcher().await;
    let unchanged = fixture.create_volume(512).await;
    let volume = fixture.create_volume(512).await;
    let before = watcher.refresh().await.unwrap();
    let staged = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    assert_eq!(
        watcher
            .refresh()
            .await
            .unwrap()
            .count_node_volumes(NodeId(4)),
        1
    );
    let repaired = commit_repair(&fixture, &staged).await.unwrap();

    let after = watcher.refresh().await.unwrap();
    assert_eq!(after, fixture.load_view().await);
    assert_eq!(**after.get_volume(volume.id).unwrap(), repaired);
    assert_eq!(**before.get_volume(volume.id).unwrap(), volume);
    assert_eq!(after.diff_volumes(&before), [volume.id]);
    assert_eq!(after.count_node_volumes(NodeId(1)), 1);
    assert!(
        after
            .open_volumes()
            .map(|volume| volume.id)
            .eq([unchanged.id])
    );
    assert!(Arc::ptr_eq(before.topology(), after.topology()));
}

#[tokio::test]
async fn superseded_files_are_found_even_if_no_view_showed_their_transfer() {
    let fixture = Fixture::start().await;
    let empty = fixture.load_view().await;
    let volume = fixture.create_volume(512).await;
    let created = fixture.load_view().await;
    let volume = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let staged = fixture.load_view().await;
    let abort = fixture
        .client
        .abort_repair(volume.id, volume.epoch, RepairCounters::default());
    let volume = abort.await.unwrap();
    let aborted = fixture.load_view().await;
    let volume = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    commit_repair(&fixture, &volume).await.unwrap();
    let committed = fixture.load_view().await;

    for (older, newer, expected) in [
        (&empty, &staged, (vec![], false)),
        (&staged, &aborted, (vec![NodeId(4)], false)),
        (&aborted, &committed, (vec![NodeId(1)], false)),
        (&created, &aborted, (vec![], true)),
        (&created, &committed, (vec![NodeId(1)], true)),
    ] {
        let superseded = newer.find_superseded_files(older);
        assert_eq!(
            (
                Vec::from_iter(superseded.nodes),
                superseded.has_unknown_nodes
            ),
            expected
        );
    }
}

#[tokio::test]
async fn file_that_a_recovery_missed_is_kept_until_its_slot_is_repaired() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let missed_file = volume.get_slot_file(SlotIndex(0));
    let volume = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let volume = commit_repair(&fixture, &volume).await.unwrap();
    let transport = LocalTransport {
        groups: Arc::clone(&fixture.groups),
        caller: build_identity(Role::Gateway, "gateway-1", "site-0"),
    };
    let (client, group) = (&fixture.client, GroupId::Cluster);
    transport
        .propose(group, encode_recovery_start(group, 1))
        .await
        .unwrap();
    client.finish_recovery(group, 1).await.unwrap();
    client
        .mark_slots_lost(vec![volume.get_slot_file(SlotIndex(0))])
        .await
        .unwrap();
    let volume = fixture.reload_volume(&volume).await;

    let volume = begin_repair(&fixture, &volume, &[(0, 1)]).await.unwrap();
    let abandoned_file = volume.get_transfer_file(&volume.transfers[0]);
    let volume = begin_repair(&fixture, &volume, &[(0, 4)]).await.unwrap();
    let view = fixture.load_view().await;
    assert!(!view.is_deletable(missed_file));
    assert!(view.is_deletable(abandoned_file));
    commit_repair(&fixture, &volume).await.unwrap();
    assert!(fixture.load_view().await.is_deletable(missed_file));
}

#[tokio::test]
async fn changes_arrive_without_a_refresh_until_the_watcher_is_dropped() {
    let fixture = Fixture::start().await;
    let watcher = fixture.start_watcher().await;
    let mut views = watcher.subscribe();
    fixture.client.create_bucket(BUCKET).await.unwrap();
    let observe = async {
        views
            .wait_for(|view| view.get_bucket(BUCKET).is_some())
            .await
            .unwrap();
        drop(watcher);
        assert!(views.changed().await.is_err());
    };
    tokio::time::timeout(Duration::from_secs(60), observe)
        .await
        .unwrap();
}

#[tokio::test]
async fn refresh_does_not_share_a_read_that_started_before_it() {
    let fixture = Fixture::start().await;
    let watcher = fixture.start_watcher().await;
    let create_and_refresh = async |index: usize| {
        for _ in 0..index {
            tokio::task::yield_now().await;
        }
        let bucket = fixture
            .client
            .create_bucket(&format!("bucket-{index}"))
            .await
            .unwrap();
        assert_eq!(
            watcher.refresh().await.unwrap().get_bucket(&bucket.name),
            Some(&bucket)
        );
    };
    futures::future::join_all((0..20).map(&create_and_refresh)).await;
}

#[tokio::test]
async fn paged_load_under_concurrent_appends_is_complete_and_shares_matrices() {
    let fixture = Fixture::start().await;
    let mut volumes = Vec::new();
    for _ in 0..600 {
        volumes.push(fixture.create_volume(512).await);
    }
    let append = async {
        for volume in volumes.iter().step_by(59) {
            assert!(fixture.advance_length(volume, 1024).await);
            fixture.seal_volume(volume).await;
            tokio::task::yield_now().await;
        }
    };
    let (watcher, ()) = tokio::join!(fixture.start_watcher(), append);
    let view = watcher.refresh().await.unwrap();
    let first = view.get_volume(volumes[0].id).unwrap();
    for volume in &volumes {
        let replica = view.get_volume(volume.id).unwrap();
        assert_eq!(**replica, fixture.reload_volume(volume).await);
        assert!(Arc::ptr_eq(&replica.matrix, &first.matrix));
    }
    let mut expected = Vec::from_iter(view.volumes());
    expected.sort_by_key(|volume| volume.committed_length);
    assert!(view.volumes_by_length().eq(expected));
    let slots = fixture.connect_node(1).get_own_slots().await.unwrap().slots;
    assert!(
        slots
            .iter()
            .map(|slot| slot.file.volume)
            .eq(volumes.iter().map(|volume| volume.id))
    );
}

/// Repair finds its work through the difference, so it must be exact across B-tree node splits.
#[tokio::test]
async fn difference_is_exact_while_the_table_grows() {
    let fixture = Fixture::start().await;
    let watcher = fixture.start_watcher().await;
    let mut volumes = vec![fixture.create_volume(0).await];
    for round in 1..400 {
        let before = watcher.refresh().await.unwrap();
        let changed = volumes[round * 7919 % 1009 % round].clone();
        assert!(fixture.advance_length(&changed, 512 * round as u64).await);
        volumes.push(fixture.create_volume(0).await);
        let after = watcher.refresh().await.unwrap();
        assert_eq!(after.diff_volumes(&before), [changed.id, volumes[round].id]);
    }
}
