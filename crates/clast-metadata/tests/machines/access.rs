//! Buckets, access keys, authorization and malformed commands.

use bytes::Bytes;
use clast_metadata::*;
use clast_planner::*;
use clast_rpc::Role;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::repair::{begin_repair, commit_repair};
use crate::transport::Proposal;
use crate::uploads::{build_part, complete_upload};

const GRANT: Option<clast_codec::Hash> = Some(clast_codec::Hash([1; 32]));

fn build_access_key() -> AccessKey {
    let scope = KeyScope::Buckets([(BUCKET.to_owned(), Permission::Read)].into());
    AccessKey {
        encrypted_secret: Bytes::from_static(b"ciphertext"),
        ..AccessKey::new("READER".to_owned(), scope, Timestamp(1))
    }
}

/// Runs commands of both machines and returns them in their encoded form.
async fn record_workload(fixture: &Fixture) -> Vec<Proposal> {
    let client = &fixture.client;
    client.create_bucket(BUCKET).await.unwrap();
    client
        .set_anonymous_read(BUCKET, GRANT, None)
        .await
        .unwrap();
    client.create_access_key(build_access_key()).await.unwrap();
    client
        .renew_lease(fixture.session, GatewayCondition::default())
        .await
        .unwrap();
    client.set_node_quarantined(NodeId(12), true).await.unwrap();
    let volume = fixture.create_volume(2048).await;
    let staged = begin_repair(fixture, &volume, &[(0, 4)]).await.unwrap();
    let file = volume.get_slot_file(SlotIndex(0));
    client.mark_range_damaged(file, 0..512).await.unwrap();
    client.mark_slots_lost(vec![file]).await.unwrap();
    fixture
        .connect_node(1)
        .mark_own_slots_lost(vec![file])
        .await
        .unwrap();
    let volume = fixture
        .reopen_volume(&commit_repair(fixture, &staged).await.unwrap())
        .await
        .unwrap();
    client
        .release_ranges(&volume, vec![(0, 512)].into())
        .await
        .unwrap();
    client
        .insert_manifest(build_insert(BUCKET, "a", build_chunks([1])))
        .await
        .unwrap();
    let upload = create_upload(client, BUCKET, "b").await;
    let part = build_part(1, [2]);
    client.put_part(&upload, part.clone()).await.unwrap();
    complete_upload(client, &upload, &[part]).await.unwrap();
    fixture.groups.history.lock().clone()
}

#[tokio::test]
async fn node_cannot_propose_the_command_of_a_gateway_or_another_node() {
    let fixture = Fixture::start().await;
    for proposal in record_workload(&fixture).await {
        let name = if proposal.caller.role == Role::Gateway {
            &proposal.caller.name
        } else {
            "node-99"
        };
        let caller = build_identity(Role::Node, name, &proposal.caller.site);
        let result = fixture
            .groups
            .apply_proposal(&Proposal { caller, ..proposal });
        assert!(result.is_err_and(|error| error.to_string().contains("not permitted")));
    }
}

#[tokio::test]
async fn node_reads_and_reports_only_its_own_slots() {
    let fixture = Fixture::start().await;
    let volume = fixture.create_volume(512).await;
    let node = fixture.connect_node(1);
    assert!(matches!(
        node.get_volume(volume.id).await,
        Err(MetadataError::Protocol(_))
    ));
    assert!(matches!(
        node.get_manifest(BUCKET, "key").await,
        Err(MetadataError::Protocol(_))
    ));
    assert!(matches!(
        ClusterWatcher::start(node.clone()).await,
        Err(MetadataError::Protocol(_))
    ));
    let files = [0, 1].map(|slot| volume.get_slot_file(SlotIndex(slot)));
    assert_eq!(
        expect_rejection(node.mark_own_slots_lost(files.into()).await),
        Rejection::PermissionDenied
    );
    assert_eq!(fixture.reload_volume(&volume).await, volume);
}

/// The transport panics if a command fails with a store error, which would stop every replica.
#[tokio::test]
async fn mutated_commands_neither_panic_nor_corrupt_the_state() {
    let proposals = record_workload(&Fixture::start().await).await;
    // A second cluster, in which each command's preconditions still hold.
    let fixture = Fixture::start().await;
    let mut rng = StdRng::seed_from_u64(1);
    let mut decoded_count = 0;
    for proposal in proposals {
        for _ in 0..200 {
            let mut command = proposal.command.to_vec();
            let index = rng.random_range(0..command.len());
            command[index] = rng.random();
            let mutated = Proposal {
                command: command.into(),
                ..proposal.clone()
            };
            decoded_count += usize::from(fixture.groups.apply_proposal(&mutated).is_ok());
        }
        fixture.groups.apply_proposal(&proposal).unwrap();
    }
    assert!(
        decoded_count > 200,
        "only {decoded_count} mutations reached a command"
    );
    assert!(fixture.load_view().await.volume_count() > 0);
}

#[tokio::test]
async fn revocation_is_permanent() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let key = client.create_access_key(build_access_key()).await.unwrap();
    assert_eq!(
        fixture.load_view().await.get_access_key(&key.id),
        Some(&key)
    );
    assert!(key.allows(BUCKET, Permission::Read));
    assert!(!key.allows(BUCKET, Permission::ReadWrite) && !key.allows("other", Permission::Read));

    client.revoke_access_key(&key.id).await.unwrap();
    assert!(
        !client
            .create_access_key(key.clone())
            .await
            .unwrap()
            .allows(BUCKET, Permission::Read)
    );
    assert_eq!(fixture.load_view().await.get_access_key(&key.id), None);
    assert_eq!(
        expect_rejection(client.revoke_access_key("UNKNOWN").await),
        Rejection::NoSuchAccessKey
    );
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn delayed_duplicate_does_not_make_a_bucket_public_again() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    assert_eq!(
        expect_rejection(client.set_anonymous_read(BUCKET, GRANT, None).await),
        Rejection::NoSuchBucket
    );
    assert_eq!(
        client.create_bucket(BUCKET).await.unwrap().anonymous_grant,
        None
    );
    for grant in [GRANT, None] {
        client
            .set_anonymous_read(BUCKET, grant, None)
            .await
            .unwrap();
        assert_eq!(
            client.create_bucket(BUCKET).await.unwrap().anonymous_grant,
            grant
        );
    }
    fixture.assert_duplicates_change_nothing().await;
}

#[tokio::test]
async fn one_administrator_key_without_an_expiry_remains() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let [first, second, third] = ["FIRST", "SECOND", "THIRD"]
        .map(|id| AccessKey::new(id.to_owned(), KeyScope::Admin, Timestamp(1)));
    for key in [&first, &second] {
        client.create_access_key(key.clone()).await.unwrap();
    }
    client.revoke_access_key(&first.id).await.unwrap();
    let revocation = client.revoke_access_key(&second.id).await;
    assert_eq!(expect_rejection(revocation), Rejection::Conflict);

    let rotate_key = |expires_at| {
        let expiration = KeyUpdate {
            expected_revision: Some(0),
            key: AccessKey {
                revision: 1,
                expires_at: Some(Timestamp(2)),
                encrypted_secret: Bytes::from_static(b"ciphertext"),
                ..second.clone()
            },
        };
        let creation = KeyUpdate {
            expected_revision: None,
            key: AccessKey {
                expires_at,
                ..third.clone()
            },
        };
        client.update_access_keys(vec![expiration, creation])
    };
    let rotation = rotate_key(Some(Timestamp(3))).await;
    assert_eq!(expect_rejection(rotation), Rejection::Conflict);
    let view = fixture.load_view().await;
    assert_eq!(view.get_access_key(&second.id), Some(&second));
    assert_eq!(view.get_access_key(&third.id), None);
    rotate_key(None).await.unwrap();
    client.revoke_access_key(&second.id).await.unwrap();
}
