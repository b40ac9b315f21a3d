//! Chunks that hold the manifest copies of several keys.

use super::*;

#[tokio::test]
async fn shared_chunk_lists_all_its_keys_in_one_page_until_each_has_another_copy() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let keys = (0..).map(|index| format!("{index:05}"));
    let keys = keys.filter(|key| client.compute_shard(BUCKET, key) == 0);
    let mut states = Vec::new();
    for key in keys.take(MAX_PAGE_LENGTH + 4) {
        let state = reserve_key(client, build_write(&key, [1, 2])).await;
        states.push(publish_state(client, &state).await);
    }
    let names = Vec::from_iter(states.iter().map(|state| state.manifest.get_name()));
    assert_eq!(
        client.count_keys(0, &names[3]).await,
        Ok(MAX_PAGE_LENGTH as u64)
    );

    // Two keys change while the chunk is being stored.
    reserve_revision(client, &states[0], 3).await;
    publish_state(client, &reserve_revision(client, &states[1], 4).await).await;
    let chunk = build_chunks([200])[0];
    let keys = names
        .iter()
        .cloned()
        .zip(states.iter().map(KeyState::get_version));
    client
        .record_shared_copy(0, chunk, keys.collect())
        .await
        .unwrap();
    let list_keys = async || {
        let rows =
            client.list_volume_copies(0, chunk.address.volume, chunk.address.offset..u64::MAX);
        Vec::from_iter(rows.await.unwrap().into_iter().map(|(_, name)| name))
    };
    assert_eq!(list_keys().await, names[2..]);
    publish_state(client, &states[2]).await;
    assert_eq!(list_keys().await, names[3..]);
}

#[tokio::test]
#[should_panic(expected = "the replaced copy is recorded again")]
async fn known_issue_delayed_command_does_not_reinstate_a_shared_copy() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let state = publish_state(
        client,
        &reserve_key(client, build_write("key", [1, 2])).await,
    )
    .await;
    let name = state.manifest.get_name();
    let shard = client.compute_shard(BUCKET, &name.key);
    for offset in [200, 201, 200] {
        let keys = vec![(name.clone(), state.get_version())];
        let result = client.record_shared_copy(shard, build_chunks([offset])[0], keys);
        result.await.unwrap();
    }
    let recorded = client.get_key_state(name).await.unwrap().unwrap();
    assert_eq!(
        recorded.copy_chunks,
        build_chunks([201]),
        "the replaced copy is recorded again"
    );
}
