//! Measures how soon repairs and moves start, and the load that they put on the `cluster` group.
//!
//! All data is released, so a transfer consists only of its plan, its certification and its commands.
//! That is the highest rate at which gateways can send those.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clast_codec::LayoutKind;
use clast_gateway::status::StartupMonitor;
use clast_gateway::{Gateway, GatewayConfig, UnregisteredGateway};
use clast_metadata::{ClusterView, ClusterWatcher};
use clast_planner::{Membership, NodeId};
use clast_protocol::SlotHeader;
use clast_raft::GroupId;
use clast_rpc::{Client, Payload, Role, TransportConfig};
use clast_runtime::cluster::get_peer;
use futures::future::try_join_all;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::hosts::{Cluster, SetFailure, retry_request};
use crate::measurement::{describe_latencies, print_result, wait_until};
use crate::replacement::write_until_cancelled;
use crate::volumes::{VolumeShape, load_volumes};
use crate::{Options, PROFILE};

/// Each takes six file descriptors per node in this process.
const GATEWAY_COUNT: usize = 3;
const EVENT_NODE_COUNT: usize = 20;
/// Longer than the first scans of a gateway, and than the time for which it defers rebalancing.
const IDLE_DURATION: Duration = Duration::from_secs(20);
const EVENT_DURATION: Duration = Duration::from_secs(20);

/// Has each node list its slots. Otherwise the gateways suspect the metadata, and start no transfer.
fn set_slot_headers(cluster: &Cluster, view: &ClusterView) {
    let mut headers = HashMap::<NodeId, Vec<SlotHeader>>::new();
    for volume in view.volumes() {
        for (index, slot) in volume.iter_slots() {
            headers.entry(slot.node).or_default().push(SlotHeader {
                slot_file: volume.get_slot_file(index),
                length: volume.committed_length,
                write_epoch: volume.current_write_epoch(),
                was_opened: false,
                marks_unfinished_transfer: true,
                layout: volume.layout,
            });
        }
    }
    for node in &cluster.nodes {
        (node.slot_headers).get_or_init(|| headers.remove(&node.id).unwrap_or_default());
    }
}

async fn start_gateway(cluster: &Cluster, index: usize) -> anyhow::Result<Arc<Gateway>> {
    let (name, site) = (format!("gateway-{index}"), format!("site-{index}"));
    let bundle = cluster.authority.issue(Role::Gateway, &name, &site)?;
    let config = GatewayConfig {
        repair_delay: Duration::ZERO,
        site_outage_delay: Duration::ZERO,
        scrub_interval: Duration::from_hours(24 * 365 * 100_000),
        ..GatewayConfig::new(bundle, vec![cluster.seed])
    };
    let monitor = StartupMonitor::new(&config);
    let gateway = UnregisteredGateway::connect(config, &monitor).await?;
    Ok(gateway.register().await?)
}

/// Returns the seconds that the transfers of `gateways` have spent in certification, and in all phases.
fn read_phase_seconds(gateways: &[Arc<Gateway>]) -> anyhow::Result<(f64, f64)> {
    let mut text = String::new();
    for gateway in gateways {
        prometheus_client::encoding::text::encode(&mut text, &gateway.metrics().lock())?;
    }
    let sum_series = |prefix| {
        let lines = text.lines().filter(|line| line.starts_with(prefix));
        (lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok())).sum()
    };
    Ok((
        sum_series("clast_repair_phase_seconds_total{phase=\"certify\"}"),
        sum_series("clast_repair_phase_seconds_total{"),
    ))
}

struct Observer<'a> {
    cluster: &'a Cluster,
    gateways: &'a [Arc<Gateway>],
    watcher: ClusterWatcher,
}

impl Observer<'_> {
    fn count_replaced_slots(&self) -> u64 {
        let counters = self.watcher.get_view().repair_counters();
        counters.exact_slot_count + counters.fresh_slot_count
    }

    async fn measure_event(
        &self,
        name: &str,
        event: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        sleep(IDLE_DURATION).await;
        let view = self.watcher.refresh().await?;
        ensure!(
            view.count_transferring_volumes() == 0,
            "transfers precede {name:?}"
        );
        let (start, start_count) = (Instant::now(), self.count_replaced_slots());
        let start_seconds = read_phase_seconds(self.gateways)?;
        let has_commit = async || self.count_replaced_slots() > start_count;
        let first_commit = async {
            wait_until("a transfer commits", has_commit).await?;
            Ok(start.elapsed())
        };
        let ((), delay) = tokio::try_join!(event, first_commit)?;
        print_result(name, format!("first commit after {delay:.1?}"));

        let (start, start_count) = (Instant::now(), self.count_replaced_slots());
        let (client, cancellation) = (self.cluster.client.clone(), CancellationToken::new());
        let writes = write_until_cancelled(client, GroupId::Cluster, cancellation.clone());
        let writer = tokio::spawn(writes);
        sleep(EVENT_DURATION).await;
        cancellation.cancel();
        let rate =
            (self.count_replaced_slots() - start_count) as f64 / start.elapsed().as_secs_f64();
        let seconds = read_phase_seconds(self.gateways)?;
        let percent = 100.0 * (seconds.0 - start_seconds.0) / (seconds.1 - start_seconds.1);
        print_result("  Slots per second", format!("{rate:.0}"));
        print_result(
            "  Certification, of a transfer's time",
            format!("{percent:.0}%"),
        );
        let (latencies, failure_count) = writer.await?;
        let latencies = describe_latencies(latencies);
        print_result(
            "  Other commands",
            format!("{failure_count} failed, {latencies}"),
        );
        Ok(())
    }
}

pub async fn measure_transfers(options: &Options) -> anyhow::Result<()> {
    let cluster = Cluster::start(options).await?;
    let client = &cluster.client;
    let set_rebalancing = async |is_enabled| {
        retry_request(|| client.update_settings(|settings| settings.rebalance = is_enabled))
            .await?;
        Ok(())
    };
    set_rebalancing(false).await?;
    let shape = VolumeShape {
        layout: (PROFILE.get_layout(LayoutKind::Grid)).context("the profile has no grid")?,
        is_released: true,
        empty_node_count: EVENT_NODE_COUNT,
    };
    load_volumes(&cluster, options.volumes, shape).await?;
    println!("{} volumes, {} nodes", options.volumes, cluster.nodes.len());
    let watcher = ClusterWatcher::start(client.clone()).await?;
    set_slot_headers(&cluster, &watcher.get_view());
    let starts = (0..GATEWAY_COUNT).map(|index| start_gateway(&cluster, index));
    let observer = Observer {
        cluster: &cluster,
        gateways: &try_join_all(starts).await?,
        watcher,
    };
    let list_nodes = |site_index: usize| {
        let end = (site_index + 1) * options.nodes_per_site as usize;
        &cluster.nodes[end - EVENT_NODE_COUNT..end]
    };

    (observer.measure_event("20 empty nodes are filled", set_rebalancing(true))).await?;
    set_rebalancing(false).await?;

    let set_membership = async |membership| {
        for node in list_nodes(1) {
            retry_request(|| client.set_node_membership(node.id, membership)).await?;
        }
        Ok(())
    };
    (observer.measure_event("20 nodes are drained", set_membership(Membership::Draining))).await?;
    set_membership(Membership::Active).await?;

    let bundle = cluster.authority.issue(Role::Gateway, "faults", "site-0")?;
    let (rpc, view) = (
        Client::new(&bundle, TransportConfig::default()),
        observer.watcher.get_view(),
    );
    let fail_nodes = async {
        for node in list_nodes(2) {
            let peer = get_peer(view.topology().get_node(node.id).context("unknown node")?);
            let call = rpc.call(&peer, &SetFailure(true), Payload::empty(), EVENT_DURATION);
            ensure!(call.await.is_ok(), "{} did not answer", node.name);
        }
        Ok(())
    };
    observer.measure_event("20 nodes die", fail_nodes).await
}
