//! The bytes that count toward the quota of a bucket.

use std::sync::Arc;

use clast_rpc::{FormatVersion, Role};

use super::*;
use crate::transport::LocalGroups;

#[tokio::test]
async fn each_byte_counts_once_from_its_part_to_its_publication() {
    let groups = Arc::new(LocalGroups::open_in_format_1(PROFILE));
    groups.activate_format(FormatVersion::OLDEST_RUNNING);
    let client = &connect_client(&groups, Role::Gateway, "gateway-1", "site-0");
    let get_usage = async || client.get_bucket_usage(BUCKET).await.unwrap();
    let upload = create_upload(client, BUCKET, "key").await;
    let parts = [build_part(1, [1, 2, 3]), build_part(2, [4])];
    client.put_part(&upload, parts[0].clone()).await.unwrap();
    assert_eq!(get_usage().await, 0, "an earlier format stores no sizes");

    groups.activate_format(FormatVersion::QUOTAS);
    let other_upload = create_upload(client, "other", "key").await;
    for (upload, part, expected) in [
        (&upload, build_part(2, [10, 11]), 5),
        (&upload, parts[1].clone(), 4),
        (&upload, build_part(3, [20]), 5),
        (&other_upload, build_part(1, [30]), 5),
    ] {
        client.put_part(upload, part).await.unwrap();
        assert_eq!(get_usage().await, expected);
    }
    let completed = CompletedParts {
        upload,
        parts: parts.iter().map(|part| (part.number, part.id)).collect(),
    };
    let reservation = client.reserve_key(build_write("key", [1, 2, 3, 4]), Some(completed));
    let Reservation::Decided(state) = reservation.await.unwrap() else {
        panic!("the key is not reserved");
    };
    assert_eq!(get_usage().await, 4);
    publish_state(client, &state).await;
    assert_eq!(get_usage().await, 4);
    groups.replay_history();
    assert_eq!(get_usage().await, 4);
}
