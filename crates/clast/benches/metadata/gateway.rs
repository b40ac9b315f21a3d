//! Measures a gateway in a process of its own, so that its memory and CPU time are separate.
//!
//! It is the only live gateway, and so is responsible for every volume. Its runtime has one thread,
//! so a task that does not yield shows as a late timer.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clast_gateway::status::StartupMonitor;
use clast_gateway::{Gateway, GatewayConfig, UnregisteredGateway};
use clast_metadata::{ClusterView, ClusterWatcher, MetadataClient};
use clast_planner::repair::{RepairMode, apply_targets, choose_newcomers, draw_targets};
use clast_planner::{RangeSet, VolumeId};
use clast_raft::RaftClient;
use clast_rpc::{Bundle, Client, Payload, Role};
use clast_runtime::cluster::get_peer;
use tokio::process::Command;
use tokio::time::sleep;

use crate::PROFILE;
use crate::hosts::{Cluster, SetFailure};
use crate::measurement::{
    measure_latency, print_result, read_anonymous_memory, read_cpu_time, wait_until,
};

const FAILED_NODE_COUNT: usize = 20;
/// Longer than the period of the scrub's scan.
const IDLE_DURATION: Duration = Duration::from_secs(12);
const TIMER_INTERVAL: Duration = Duration::from_millis(5);
const CERTIFICATION_SAMPLE_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct ChildOptions {
    #[arg(long, hide = true, required = false)]
    gateway_bundle: PathBuf,
    #[arg(long, hide = true, required = false)]
    seed: SocketAddr,
}

pub async fn run_child(cluster: &Cluster) -> anyhow::Result<()> {
    let directory = tempfile::tempdir_in(&cluster.directories[0])?;
    let path = directory.path().join("gateway.toml");
    cluster
        .authority
        .issue(Role::Gateway, "gateway", "site-0")?
        .save(&path)?;
    let status = Command::new(std::env::current_exe()?)
        .args(["--seed", &cluster.seed.to_string(), "--gateway-bundle"])
        .arg(path)
        .status()
        .await?;
    ensure!(status.success(), "the gateway process failed: {status}");
    Ok(())
}

/// Prints the duration and CPU time of `operation`, and the longest delay of a timer meanwhile.
async fn measure_phase<T>(name: &str, operation: impl Future<Output = T>) -> anyhow::Result<T> {
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time()?);
    let mut operation = std::pin::pin!(operation);
    let mut max_delay = Duration::ZERO;
    let output = loop {
        let deadline = tokio::time::Instant::now() + TIMER_INTERVAL;
        let result = tokio::time::timeout_at(deadline, &mut operation).await;
        max_delay = max_delay.max(deadline.elapsed());
        if let Ok(output) = result {
            break output;
        }
    };
    let (duration, cpu_time) = (start.elapsed(), read_cpu_time()? - start_cpu_time);
    print_result(
        name,
        format!("{duration:.2?}, CPU {cpu_time:.2?}, longest stall {max_delay:.0?}"),
    );
    Ok(output)
}

fn read_queue_length(gateway: &Gateway) -> Option<usize> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &gateway.metrics().lock()).ok()?;
    let value = text
        .lines()
        .find_map(|line| line.strip_prefix("clast_repair_queued_volumes "));
    value?.parse().ok()
}

/// Plans the repair of every degraded volume, and certifies a sample of the resulting matrices.
fn measure_planning(view: &ClusterView) {
    let (start, topology) = (Instant::now(), view.topology());
    let (mut hashes, mut samples) = (HashSet::new(), Vec::new());
    for volume in view.volumes().filter(|volume| !volume.is_healthy(topology)) {
        let slots = volume
            .iter_slots()
            .filter(|(_, slot)| !slot.is_available(topology));
        let slots = Vec::from_iter(slots.map(|(index, _)| index));
        let get_slot_count = |node| view.count_node_volumes(node);
        let newcomers = choose_newcomers(
            PROFILE,
            topology,
            volume,
            &slots,
            |_| true,
            get_slot_count,
            &mut rand::rng(),
        );
        let targets = draw_targets(
            PROFILE,
            topology,
            volume,
            &newcomers,
            Some(RepairMode::Systematic),
            0,
        );
        let matrix = apply_targets(&volume.matrix, &targets);
        let is_new = matrix != *volume.matrix && hashes.insert(matrix.compute_hash());
        if is_new && samples.len() < CERTIFICATION_SAMPLE_COUNT {
            samples.push((&volume.matrix, matrix));
        }
    }
    print_result(
        "Newcomers and rows for all",
        format!("{:.2?}", start.elapsed()),
    );
    let start = Instant::now();
    for (certified, updated) in &samples {
        std::hint::black_box(
            clast_codec::certify_update(PROFILE.group_layout(), certified, updated).is_ok(),
        );
    }
    let mean = start.elapsed() / samples.len().max(1) as u32;
    print_result(
        "Certifier backlog",
        format!(
            "{} matrices at {mean:.0?}: {:.0?} of CPU",
            hashes.len(),
            mean * hashes.len() as u32
        ),
    );
}

pub async fn measure_gateway(options: &ChildOptions) -> anyhow::Result<()> {
    let config = GatewayConfig {
        // There are no slot files to audit.
        scrub_interval: Duration::from_hours(24 * 365 * 100_000),
        ..GatewayConfig::new(Bundle::load(&options.gateway_bundle)?, vec![options.seed])
    };
    let start = async {
        UnregisteredGateway::connect(config.clone(), &StartupMonitor::new(&config))
            .await?
            .register()
            .await
    };
    let gateway = measure_phase("Gateway start-up", start).await??;
    measure_phase("First scans of the volume table", sleep(IDLE_DURATION)).await?;
    measure_phase("Idle gateway", sleep(IDLE_DURATION)).await?;
    print_result("Gateway memory", read_anonymous_memory()?);
    measure_phase("Status report", gateway.status().get_status()).await?;

    let rpc = Client::new(&config.bundle, config.transport);
    let client = MetadataClient::new(RaftClient::new(
        rpc.clone(),
        &config.bundle,
        config.seeds,
        None,
    ));
    let watcher = ClusterWatcher::start(client.clone()).await?;
    print_result(
        "Volume table on the wire",
        ByteSize(rpc.byte_counts().received),
    );
    let view = watcher.get_view();
    let full_volumes = view.volumes().filter(|volume| volume.committed_length > 0);
    let ids: Vec<VolumeId> = full_volumes.map(|volume| volume.id).collect();
    measure_latency("Change of a volume and refresh", 200, async || {
        let id = ids[rand::random_range(..ids.len())];
        let offset = u64::from(rand::random::<u32>());
        let volume = view.get_volume(id).expect("the ID is from this view");
        client
            .release_ranges(volume, RangeSet::from(vec![(offset, offset + 1)]))
            .await?;
        let view = watcher.refresh().await?;
        ensure!(
            view.get_volume(id)
                .is_some_and(|volume| volume.released.contains(offset))
        );
        Ok(())
    })
    .await?;

    let site = view
        .topology()
        .nodes()
        .next()
        .context("there is no node")?
        .site;
    let nodes = view.topology().nodes().filter(|node| node.site == site);
    let nodes = Vec::from_iter(nodes.take(FAILED_NODE_COUNT));
    let set_failure = async |has_failed| {
        for node in &nodes {
            let (peer, request) = (get_peer(node), SetFailure(has_failed));
            ensure!(
                rpc.call(&peer, &request, Payload::empty(), IDLE_DURATION)
                    .await
                    .is_ok()
            );
        }
        Ok(())
    };
    let is_failed = |id| nodes.iter().any(|node| node.id == id);
    let degraded_count = view
        .volumes()
        .filter(|volume| volume.iter_nodes().any(is_failed))
        .count();
    print_result("Volumes degraded by 20 deaths", degraded_count);
    set_failure(true).await?;
    let is_queued = async || {
        read_queue_length(&gateway) >= Some(degraded_count)
            && nodes
                .iter()
                .all(|node| !watcher.get_view().topology().is_readable(node.id))
    };
    measure_phase(
        "Detection and queueing",
        wait_until("all volumes are queued", is_queued),
    )
    .await??;
    let degraded_view = watcher.get_view();
    set_failure(false).await?;
    wait_until("the nodes are up", async || {
        watcher
            .get_view()
            .topology()
            .nodes()
            .all(|node| node.is_up())
    })
    .await?;
    gateway.shut_down().await;
    measure_planning(&degraded_view);
    Ok(())
}
