//! Waiting for started processes.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clast_client::{Client, ClientConfig, ClientError, ClusterFile, GatewayEntry, Request};
use clast_gateway::status::{LOST_HISTORY_KIND, STARTING_MESSAGE, StatusReport};
use http::Method;

use super::process::{ChildProcess, Removal};

const READY_TIMEOUT: Duration = Duration::from_secs(300);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `check` until it succeeds. Fails as soon as one of `children` exits.
pub async fn wait_until_ready(
    children: &mut [ChildProcess],
    removal: Removal,
    mut check: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    loop {
        let result = check().await;
        children
            .iter_mut()
            .try_for_each(|child| child.check_running(removal))?;
        if result.is_ok() || Instant::now() > deadline {
            return result.with_context(|| format!("not ready after {READY_TIMEOUT:?}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails while `gateway` answers that it is starting, unless most voters are stopped, so that it
/// cannot finish.
pub async fn check_gateway_start(file: &ClusterFile, gateway: &GatewayEntry) -> anyhow::Result<()> {
    let client = Client::new(ClientConfig {
        max_attempts: 1,
        timeout: HEALTH_TIMEOUT,
        ..file.get_client_config(&gateway.admin_endpoint)
    })?;
    let request = Request::new(Method::GET, "/health/read");
    match client.send_request(&request).await {
        Err(ClientError::Status { message, .. }) if message == STARTING_MESSAGE => {}
        _ => return Ok(()),
    }
    let status: StatusReport = client.get_report("status", &[]).await?;
    let voters = &status.raft_groups[0].voters;
    let running_voters =
        (file.nodes.iter()).filter(|node| node.pid.is_some() && voters.contains(&node.name));
    ensure!(
        !status.is_starting || running_voters.count() <= voters.len() / 2,
        "{}: {}",
        gateway.name,
        status.verdict.explanation
    );
    Ok(())
}

/// Succeeds if every gateway accepts writes and counts every running node as up, or if one needs a recovery.
pub async fn check_cluster(file: &ClusterFile) -> anyhow::Result<()> {
    for gateway in &file.gateways {
        let client = Client::new(ClientConfig {
            max_attempts: 1,
            ..file.get_client_config(&gateway.admin_endpoint)
        })?;
        let status: StatusReport =
            (client.get_report("status", &[]).await).context(gateway.name.clone())?;
        if let Some(notice) =
            (status.notices.iter()).find(|notice| notice.kind == LOST_HISTORY_KIND)
        {
            eprintln!("warning: {}", notice.message);
            return Ok(());
        }
        client
            .send_request(&Request::new(Method::GET, "/health"))
            .await
            .context(gateway.name.clone())?;
        let nodes_up = status.nodes.iter().filter(|node| node.is_up);
        let names_up = HashSet::<_>::from_iter(nodes_up.map(|node| &node.name));
        for node in file.nodes.iter().filter(|node| node.pid.is_some()) {
            ensure!(names_up.contains(&node.name), "{} is not up", node.name);
        }
    }
    Ok(())
}
