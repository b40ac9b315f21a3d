//! Keys that a recovery could not restore in full: written again, withdrawn, or without their time index.

use std::os::unix::fs::FileExt;

use clast_gateway::status::VolumeReport;
use http::StatusCode;

use super::histories::lose_metadata;
use super::returning_holders::accept_data_loss;
use super::*;
use crate::slot_files::get_slot_path;

/// The tests choose holders by the rows that their slots have without a grid.
const OPTIONS: [&str; 6] = [
    "--layout=groups",
    "--max-active-volumes=1",
    "--nodes=15",
    "--catalog-shards=2",
    "--volume-size=64MiB",
    "--repair-delay=15m",
];

fn withdraw_key(cluster: &TestCluster, key: &str) {
    cluster.run_command(&["withdraw", &format!("s3://{BUCKET}/{key}"), "--reason=test"]);
}

async fn assert_withdrawn(client: &Client, key: &str) {
    let error = client.get_object(BUCKET, key).await.unwrap_err();
    assert_eq!(
        error.status(),
        Some(StatusCode::FORBIDDEN),
        "{key}: {error}"
    );
}

/// Returns the keys that the status names as alternate keys.
async fn list_alternate_keys(cluster: &TestCluster) -> Vec<String> {
    let status: Value = cluster.get_report("status", &[]).await;
    let notices = status["notices"].as_array().unwrap().iter();
    let notices = notices.filter(|notice| notice["kind"] == "key_conflicts");
    let words = notices.flat_map(|notice| notice["message"].as_str().unwrap().split('"'));
    words
        .filter(|word| word.contains(".conflict-"))
        .map(str::to_owned)
        .collect()
}

#[tokio::test]
async fn returning_keys_neither_displace_nor_close_later_files() {
    let cluster = start_cluster(&OPTIONS).await;
    let client = cluster.create_client(0);
    // The scan of these copies separates the first copy of key 1 from that of its withdrawal.
    for index in 0..300 {
        let key = format!("filler-{index}");
        client.put_object(BUCKET, &key, "x".into()).await.unwrap();
    }
    withdraw_key(&cluster, "1");
    let holders = cluster.get_holders(BUCKET, "0").await;
    let absent = [1, 2, 4, 5, 7, 8].map(|slot| holders[slot].clone());
    let mut nodes = list_running_nodes(&cluster);
    nodes.retain(|node| !absent.contains(node));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    accept_data_loss(&cluster, &nodes).await;
    cluster.run_dev("start", &["gateway-0"]);
    cluster.run_command(&["bucket", "create", BUCKET]);
    put_objects(&cluster, BUCKET, 4..5).await;
    for key in ["0", "1"] {
        client
            .put_object(BUCKET, key, "later".into())
            .await
            .unwrap();
    }
    withdraw_key(&cluster, "2");

    cluster.run_dev("start", &absent[..1]);
    wait_until("the scan has reached the last copies", async || {
        for _ in 0..200 {
            assert_eq!(client.list_objects(BUCKET, "1").await.unwrap().len(), 1);
        }
        client.list_objects(BUCKET, "filler").await.unwrap().len() == 300
    })
    .await;
    cluster.run_dev("start", &absent[1..]);
    let mut alternate_keys = Vec::new();
    wait_until("the keys have returned", async || {
        assert_withdrawn(&client, "2").await;
        alternate_keys = list_alternate_keys(&cluster).await;
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        volumes.iter().all(|volume| !volume.is_unreconciled) && !alternate_keys.is_empty()
    })
    .await;
    let assert_contents = async || {
        verify_objects(&cluster, BUCKET, 3..5).await;
        // The earlier content of key 1 is withdrawn, so it is not named.
        assert_eq!(list_alternate_keys(&cluster).await, alternate_keys[..1]);
        assert!(
            client.get_object(BUCKET, &alternate_keys[0]).await.unwrap() == generate_content(0)
        );
        for key in ["0", "1"] {
            assert_eq!(client.get_object(BUCKET, key).await.unwrap(), "later");
        }
        assert_eq!(client.list_objects(BUCKET, "1").await.unwrap().len(), 1);
    };
    assert_contents().await;
    assert_withdrawn(&client, "2").await;
    cluster.run_command(&["withdraw", "--undo", &format!("s3://{BUCKET}/2")]);
    verify_objects(&cluster, BUCKET, 2..3).await;

    // Closed shards see the same copies, in any order.
    let nodes = list_running_nodes(&cluster);
    lose_metadata(&cluster, &["identity.toml", "history"]);
    let report = accept_data_loss(&cluster, &nodes).await;
    assert_eq!(
        report["losses"]["conflicting_objects"]
            .as_array()
            .unwrap()
            .len(),
        2
    );
    cluster.run_dev("start", &["gateway-0"]);
    assert_contents().await;
}

const FILE_DATA_KIND: u8 = 1;
const ATTACHMENT_KIND: u8 = 3;

/// Recovers a waveform file whose last record of each of `kinds` is undecodable, and returns a query of it.
async fn recover_damaged_waveform(kinds: &[u8]) -> (TestCluster, Request) {
    let cluster = start_cluster(&["--nodes=9", "--catalog-shards=1", "--volume-size=64MiB"]).await;
    let (client, nodes) = (cluster.create_client(0), list_running_nodes(&cluster));
    // So many channels do not fit in an inline index.
    let channels = (0..600).map(|index| build_miniseed_record(&format!("{index:03}")));
    let content = Bytes::from(Vec::from_iter(channels).concat());
    client.put_object(BUCKET, "records", content).await.unwrap();
    let volume: VolumeReport = cluster.get_report("volumes/1", &[]).await;
    let paths = Vec::from_iter((0..6).map(|slot| get_slot_path(&cluster, &volume, slot)));
    lose_metadata(&cluster, &["identity.toml", "history"]);
    for (path, &kind) in (paths.iter()).flat_map(|path| kinds.iter().map(move |kind| (path, kind)))
    {
        let bytes = fs::read(path).unwrap();
        let offset = (bytes.chunks(512))
            .rposition(|block| block.starts_with(b"CLRC") && block[11] == kind)
            .unwrap()
            * 512
            + 260;
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[!bytes[offset]], offset as u64).unwrap();
    }
    let report = accept_data_loss(&cluster, &nodes).await;
    assert_eq!(report["losses"]["unindexed_objects"][0]["key"], "records");

    cluster.run_dev("start", &["gateway-0"]);
    let query = Request::new(
        Method::GET,
        &format!("/clast-admin/v1/waveforms/buckets/{BUCKET}"),
    )
    .with_query("channel", "007")
    .with_query("start", "2024-01-01")
    .with_query("end", "2024-01-02");
    (cluster, query)
}

#[tokio::test]
async fn queries_fail_until_the_loss_of_a_file_without_an_index_is_acknowledged() {
    let (cluster, query) = recover_damaged_waveform(&[ATTACHMENT_KIND, FILE_DATA_KIND]).await;
    let client = cluster.create_client(0);
    wait_until("the query names the file", async || {
        let error = client.send_request(&query).await.unwrap_err();
        error.to_string().contains("acknowledge its loss")
    })
    .await;
    wait_until("the loss is acknowledged", async || {
        cluster.try_command(&["integrity", "acknowledge", "s3://archive/records"]);
        client.send_request(&query).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn queries_include_a_file_whose_index_was_lost_or_fail() {
    let (cluster, query) = recover_damaged_waveform(&[ATTACHMENT_KIND]).await;
    let client = cluster.create_client(0);
    wait_until("the index is rebuilt", async || {
        match client.send_request(&query).await {
            Ok(response) => {
                assert_eq!(response.into_body(), build_miniseed_record("007"));
                true
            }
            Err(error) => {
                assert!(error.is_retryable(), "{error}");
                false
            }
        }
    })
    .await;
}
