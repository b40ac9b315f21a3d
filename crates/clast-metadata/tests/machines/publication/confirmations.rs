//! A confirmation orders an acknowledgement with the revisions of its key.

use super::*;

#[tokio::test]
async fn confirmation_refuses_only_revisions_that_were_checked_earlier() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let state = reserve_key(client, build_write("key", [1, 2])).await;
    let state = publish_state(client, &state).await;
    let confirm_key = async || {
        let confirmation = client.confirm_key(state.manifest.get_name(), state.get_version());
        confirmation.await.unwrap().unwrap()
    };
    let confirmed = confirm_key().await;
    assert_eq!(confirmed.get_version(), state.get_version());
    fixture.groups.replay_history();

    let insert = build_revision(&state, 3);
    let result = client.reserve_revision(state.clone(), insert.clone()).await;
    assert_eq!(expect_rejection(result), Rejection::Conflict);
    let shard = client.compute_shard(BUCKET, "key");
    assert_eq!(
        client.list_unreferenced_chunks(shard, 10).await,
        Ok(Vec::new())
    );

    let revised = client
        .reserve_revision(confirmed, insert.clone())
        .await
        .unwrap();
    assert_eq!(revised.manifest, insert.manifest);
    assert_eq!(confirm_key().await, revised);
}

#[tokio::test]
async fn delayed_publication_does_not_reinstate_a_replaced_copy() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let publish_copy = async |state: &KeyState, offset| {
        let copy = StoredCopy {
            version: state.get_version(),
            chunks: build_chunks([offset]),
            is_shared: false,
        };
        client.publish_state(state, copy).await.unwrap()
    };
    let pending = reserve_key(client, build_write("key", [1, 2])).await;
    let first = publish_copy(&pending, 97).await;
    let second = publish_copy(&first, 98).await;
    assert_eq!(second.copy_chunks, build_chunks([98]));
    publish_copy(&second, 99).await;
    for (state, offset) in [(&pending, 97), (&first, 98)] {
        let latest = publish_copy(state, offset).await;
        assert_eq!(latest.copy_chunks, build_chunks([99]));
    }
}
