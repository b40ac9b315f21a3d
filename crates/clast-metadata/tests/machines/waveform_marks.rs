//! The marks that decide which buckets are served at `/fdsnws/`.

use std::sync::Arc;

use clast_metadata::WaveformMark::{Off, On, Suspended, Unknown, Unreviewed};
use clast_metadata::*;
use clast_raft::GroupId;
use clast_rpc::{FormatVersion, Role, encoding};

use crate::fixture::*;
use crate::transport::LocalGroups;

/// Creates the buckets that do not exist, and returns the marks of all.
async fn create_buckets(client: &Client, names: &[&str]) -> Vec<WaveformMark> {
    let mut marks = Vec::new();
    for name in names {
        marks.push(client.create_bucket(name).await.unwrap().waveform_mark);
    }
    marks
}

/// Runs the commands of a recovery that finds files of `found_buckets`.
async fn run_recovery(client: &Client, epoch: u32, found_buckets: &[&str]) {
    let start = encode_recovery_start(GroupId::Cluster, epoch);
    client
        .raft()
        .propose(GroupId::Cluster, start)
        .await
        .unwrap();
    client.suspend_access(epoch).await.unwrap();
    create_buckets(client, found_buckets).await;
    client
        .finish_recovery(GroupId::Cluster, epoch)
        .await
        .unwrap();
}

#[tokio::test]
async fn only_the_first_bucket_is_marked_and_no_duplicate_restores_a_mark() {
    let fixture = Fixture::start().await;
    let (client, names) = (&fixture.client, ["first", "derived"]);
    assert_eq!(create_buckets(client, &names).await, [On, Off]);
    for (name, is_served) in [("first", false), ("derived", true), ("derived", false)] {
        client.set_waveform_mark(name, is_served).await.unwrap();
    }
    fixture.groups.replay_history();
    assert_eq!(
        create_buckets(client, &["first", "derived", "third"]).await,
        [Off; 3]
    );
}

#[tokio::test]
async fn recoveries_leave_every_possible_mark_to_an_administrator() {
    let client = &Fixture::start().await.client;
    let names = ["archive", "derived", "found"];
    create_buckets(client, &names[..2]).await;
    for epoch in [1, 2] {
        run_recovery(client, epoch, &names).await;
        assert_eq!(
            create_buckets(client, &names).await,
            [Suspended, Off, Unknown]
        );
    }
}

#[tokio::test]
async fn bucket_is_not_the_first_after_a_recovery_that_may_have_lost_empty_ones() {
    let client = &Fixture::start().await.client;
    run_recovery(client, 1, &[]).await;
    assert_eq!(create_buckets(client, &["derived"]).await, [Off]);
}

#[tokio::test]
async fn format_1_stores_no_mark_and_its_buckets_stay_served() {
    let groups = Arc::new(LocalGroups::open_in_format_1(PROFILE));
    let client = &connect_client(&groups, Role::Gateway, "gateway-1", "site-0");
    let bucket = client.create_bucket("archive").await.unwrap();
    assert!(!String::from_utf8_lossy(&encoding::encode(&bucket)).contains("waveform_mark"));
    let refusal = client.set_waveform_mark("archive", false).await;
    assert!(
        matches!(refusal, Err(MetadataError::Unavailable(_))),
        "{refusal:?}"
    );
    run_recovery(client, 1, &["found"]).await;

    groups.activate_format(FormatVersion::V2);
    let marks = create_buckets(client, &["archive", "found", "new"]).await;
    assert_eq!(marks, [Unreviewed, Unreviewed, Off]);
}
