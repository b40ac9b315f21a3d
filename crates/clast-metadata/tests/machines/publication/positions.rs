//! A shard that has lost changes is recognized by its position.

use std::sync::Arc;

use clast_rpc::Role;

use super::*;
use crate::transport::LocalGroups;

/// Returns a new gateway's client of groups that have every command of `fixture`, except for the
/// commands of the shards after the first `shard_command_count` commands.
fn restore_old_shards(fixture: &Fixture, shard_command_count: usize) -> Client {
    let groups = Arc::new(LocalGroups::open(PROFILE));
    for (index, proposal) in fixture.groups.history.lock().iter().enumerate() {
        if proposal.group == GroupId::Cluster || index < shard_command_count {
            groups.apply_proposal(proposal).unwrap();
        }
    }
    connect_client(&groups, Role::Gateway, "gateway-2", "site-0")
}

#[tokio::test]
async fn shard_that_lacks_a_copied_reservation_refuses_changes_until_its_recovery() {
    let fixture = Fixture::start().await;
    let command_count = fixture.groups.history.lock().len();
    reserve_key(&fixture.client, build_write("key", [1, 2])).await;
    // This stands for the commit of the manifest copy.
    fixture.create_volume(1024).await;
    let current = restore_old_shards(&fixture, usize::MAX);
    assert_eq!(current.find_outdated_shard(0..SHARD_COUNT).await, Ok(None));

    let client = restore_old_shards(&fixture, command_count);
    for _ in 0..2 {
        let proof = client.find_outdated_shard(0..SHARD_COUNT).await.unwrap();
        assert!(proof.unwrap().contains("has 0 of the 1 changes"));
        let result = client.reserve_key(build_write("key", [3]), None).await;
        assert!(
            matches!(result, Err(MetadataError::Unavailable(_))),
            "{result:?}"
        );
    }
    let group = begin_recovery(&client, 1).await;
    client.finish_recovery(group, 1).await.unwrap();
    assert_eq!(client.find_outdated_shard(0..SHARD_COUNT).await, Ok(None));
}

#[tokio::test]
async fn state_lacks_only_later_revisions_of_its_recovery_epoch() {
    let fixture = Fixture::start().await;
    let state = reserve_key(&fixture.client, build_write("key", [1, 2])).await;
    let revised = Manifest {
        revision: state.compute_next_revision(0),
        ..state.manifest.clone()
    };
    assert!(!state.lacks_revision(&state.manifest, &state.exclusion));
    assert!(state.lacks_revision(&revised, &state.exclusion));
    let recovered = KeyState {
        recovery_epoch: 1,
        ..state
    };
    assert!(!recovered.lacks_revision(&revised, &recovered.exclusion));
}
