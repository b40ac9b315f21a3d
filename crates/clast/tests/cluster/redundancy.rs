//! A holder that does not answer makes the redundancy of a file unknown, and one that is down makes
//! it degraded. Neither fails a write.

use std::time::Duration;

use clast_client::{Client, ClientConfig, ClientError, Request};
use clast_gateway::status::StatusReport;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use clast_objects::InspectionReport;
use futures::future::join_all;
use http::Method;
use rustix::process::Signal;
use serde_json::json;

const BUCKET: &str = "redundancy";

/// Stores the key `source`, and returns one of its holders that leads no Raft group.
async fn start_cluster() -> (TestCluster, String) {
    let cluster = TestCluster::start_small(crate::PROGRAM, &["--repair-delay=1h"]);
    cluster.disable_rebalancing();
    let client = cluster.create_client(0);
    client.create_bucket(BUCKET).await.unwrap();
    let bytes = Content::new(1).generate_bytes(1000);
    client.put_object(BUCKET, "source", bytes).await.unwrap();
    let status: StatusReport = cluster.get_report("status", &[]).await;
    let mut holders = cluster.get_holders(BUCKET, "source").await;
    for group in status.raft_groups {
        holders.retain(|holder| group.leader.as_ref() != Some(holder));
    }
    (cluster, holders.pop().unwrap())
}

async fn inspect_source(client: &Client) -> Result<InspectionReport, ClientError> {
    let query = [("bucket", BUCKET), ("key", "source"), ("chunk", "0")];
    client.get_report("inspection", &query).await
}

/// Returns the response body or the error. A late error has status 200.
async fn copy_source(client: &Client) -> String {
    let request = Request::for_object(Method::PUT, BUCKET, "copy")
        .with_header("x-amz-copy-source", format!("{BUCKET}/source"))
        .with_body(Vec::new());
    match client.send_request(&request).await {
        Ok(response) => String::from_utf8_lossy(response.body()).into_owned(),
        Err(error) => error.to_string(),
    }
}

#[tokio::test]
async fn a_silent_holder_that_is_up_is_not_reported_as_damage_and_fails_no_write() {
    let (cluster, holder) = start_cluster().await;
    let client = cluster.create_client(0);
    let bytes = Content::new(1).generate_bytes(1000);
    client
        .put_object(BUCKET, "repeated", bytes.clone())
        .await
        .unwrap();
    // The other gateway still reaches the holder, so no majority lists it as down.
    let rules = json!([{"senders": ["gateway-0"], "is_blocked": true}]);
    cluster.set_fault(&holder, "network", rules);
    // The holder reloads its faults every 20 ms.
    tokio::time::sleep(Duration::from_millis(50)).await;
    let (inspection, copy) = tokio::join!(inspect_source(&client), copy_source(&client));
    let answer = inspection.unwrap_err().to_string();
    assert!(
        answer.contains("ServiceUnavailable") && answer.contains(&holder),
        "{answer}"
    );
    assert!(copy.contains("<CopyObjectResult"), "{copy}");
    assert!(!cluster.get_holders(BUCKET, "copy").await.contains(&holder));
    client.put_object(BUCKET, "repeated", bytes).await.unwrap();

    cluster.clear_fault(&holder, "network");
    wait_until("the holder answers", async || {
        inspect_source(&client).await.is_ok()
    })
    .await;
    assert!(inspect_source(&client).await.unwrap().durable);
    assert!(
        cluster
            .get_holders(BUCKET, "source")
            .await
            .contains(&holder)
    );
}

#[tokio::test]
async fn queued_checks_stop_waiting_for_a_holder_once_it_is_listed_as_down() {
    /// Eight times the number of checks that a gateway runs at once.
    const REQUEST_COUNT: usize = 512;
    /// The default of boto3.
    const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
    let (cluster, holder) = start_cluster().await;
    let file = cluster.load_cluster_file();
    let client = Client::new(ClientConfig {
        max_attempts: 1,
        timeout: CLIENT_TIMEOUT,
        ..file.get_client_config(&file.gateways[0].endpoint)
    })
    .unwrap();
    cluster.signal_processes(&[holder], Signal::STOP);
    for result in join_all((0..REQUEST_COUNT).map(|_| inspect_source(&client))).await {
        let report = result.unwrap();
        assert_eq!((report.durable, report.read_error), (false, None));
    }
}
