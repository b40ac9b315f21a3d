//! Names the sites, nodes and disks that answer this gateway slowly, whatever they report themselves.

use std::collections::HashSet;
use std::time::SystemTime;

use clast_planner::{NodeId, Topology};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::names::format_names;
use clast_runtime::peers::{PeerHealth, SlowComponent, SlowReport};

/// Returns the nodes that are slow themselves, or have a slow disk.
pub(super) fn list_slow_nodes(peer_health: &PeerHealth, topology: &Topology) -> HashSet<NodeId> {
    let reports = peer_health.list_slow_components(topology).into_iter();
    let nodes = reports.filter_map(|report| match report.component {
        SlowComponent::Node(node) | SlowComponent::Disk(node, _) => Some(node),
        SlowComponent::Site(_) => None,
    });
    nodes.collect()
}

fn describe_component(topology: &Topology, report: SlowReport) -> Option<String> {
    let name = match report.component {
        SlowComponent::Site(site) => format!("site {}", topology.get_site_name(site)?),
        SlowComponent::Node(node) => topology.get_node(node)?.name.clone(),
        SlowComponent::Disk(node, disk) => {
            let node = topology.get_node(node)?;
            match disk.and_then(|disk| node.disks.find_disk(disk)) {
                Some(disk) => format!("disk {} of {}", disk.directory, node.name),
                None => format!("a disk of {}", node.name),
            }
        }
    };
    let start_time = humantime::format_rfc3339_seconds(SystemTime::now() - report.duration);
    let details = [
        Some(format!("since {start_time}")),
        (report.delay).map(|delay| format!("{} ms for a probe", delay.as_millis())),
        (report.rate).map(|rate| format!("{:.1} Mbit/s", rate as f64 * 8e-6)),
    ];
    let details = Vec::from_iter(details.into_iter().flatten());
    Some(format!("{name} ({})", details.join(", ")))
}

/// Returns the status notice that names what is slow.
pub(super) fn describe_slow_nodes(
    cluster: &ClusterHandle,
    peer_health: &PeerHealth,
    topology: &Topology,
) -> Option<String> {
    let reports = peer_health.list_slow_components(topology).into_iter();
    let descriptions =
        Vec::from_iter(reports.filter_map(|report| describe_component(topology, report)));
    Some(format!(
        "These answer {} much more slowly than the others: {}. \
         Check their network, processors and disks.",
        cluster.bundle.identity().name,
        format_names(&descriptions)?
    ))
}
