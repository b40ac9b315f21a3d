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
