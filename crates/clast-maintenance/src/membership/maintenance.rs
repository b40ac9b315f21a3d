//! Maintenance windows, during which the slots of a node that is down are not repaired.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Membership, Node, Timestamp, Topology};
use clast_runtime::names::format_names;
use serde::{Deserialize, Serialize};

use super::MembershipCommands;

const DURATION_SECONDS_RANGE: RangeInclusive<u64> = 1..=30 * 24 * 3600;

/// A request to begin, change or end the maintenance of either some nodes or a site.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MaintenanceRequest {
    /// The node names.
    #[serde(default)]
    pub names: BTreeSet<String>,
    /// Selects the nodes that this site has now.
    pub site: Option<String>,
    /// The time from now until the maintenance ends. `None` ends it at once.
    pub duration_seconds: Option<u64>,
}

/// The result of a [`MaintenanceRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MaintenanceReport {
    /// The names of the selected nodes.
    pub nodes: Vec<String>,
    /// The end of their maintenance in RFC 3339 format, or `None` if it has ended.
    pub maintenance_end: Option<String>,
}

/// Why a request that selects nodes was refused or failed.
#[derive(Debug, thiserror::Error)]
pub enum NodeRequestError {
    /// A name is not in the node table.
    #[error("the cluster has no node named {0:?}")]
    NoSuchNode(String),
    /// No member is in that site.
    #[error("the cluster has no node in site {0:?}")]
    NoSuchSite(String),
    /// The request has both names and a site, or neither.
    #[error("expected either names or a site")]
    InvalidSelection,
    /// The duration is zero or too long.
    #[error("the duration is {0} seconds; expected 1 second to 30 days")]
    InvalidDuration(u64),
    /// The `cluster` group did not answer. Some of the nodes may have been changed.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

impl MembershipCommands {
    /// Replaces the maintenance window of the nodes that `request` selects.
    pub async fn set_maintenance(
        &self,
        request: MaintenanceRequest,
    ) -> Result<MaintenanceReport, NodeRequestError> {
        let end_time = match request.duration_seconds {
            Some(seconds) if !DURATION_SECONDS_RANGE.contains(&seconds) => {
                return Err(NodeRequestError::InvalidDuration(seconds));
            }
            seconds => seconds.map(|seconds| Timestamp(Timestamp::now().0 + 1000 * seconds)),
        };
        let view = self.cluster.refresh_view().await?;
        let find_member = |name: &String| {
            let node = view.topology().find_node(name);
            node.filter(|node| node.membership != Membership::Removed)
                .ok_or_else(|| NodeRequestError::NoSuchNode(name.clone()))
        };
        let nodes = match (request.names.is_empty(), request.site.as_deref()) {
            (true, site @ Some(_)) => list_members(view.topology(), site)?,
            (false, None) => request
                .names
                .iter()
                .map(find_member)
                .collect::<Result<_, _>>()?,
            _ => return Err(NodeRequestError::InvalidSelection),
        };
        let (ids, names): (Vec<_>, Vec<_>) = nodes
            .iter()
            .map(|node| (node.id, node.name.clone()))
            .unzip();
        self.cluster
            .metadata
            .set_maintenance_end(&ids, end_time)
            .await?;
        self.cluster.refresh_view().await?;
        let report = MaintenanceReport {
            nodes: names,
            maintenance_end: end_time.map(format_time),
        };
        tracing::info!(nodes = ?report.nodes, end_time = ?report.maintenance_end, "changed a maintenance window");
        Ok(report)
    }
}

/// Lists the nodes that are not removed, in `site` or else in all sites.
pub fn list_members<'a>(
    topology: &'a Topology,
    site: Option<&str>,
) -> Result<Vec<&'a Node>, NodeRequestError> {
    let nodes = Vec::from_iter(topology.nodes().filter(|node| {
        node.membership != Membership::Removed
            && (site.is_none() || topology.get_site_name(node.site) == site)
    }));
    match site {
        Some(site) if nodes.is_empty() => Err(NodeRequestError::NoSuchSite(site.to_owned())),
        _ => Ok(nodes),
    }
}

/// Returns the end of the maintenance of `node` in RFC 3339 format, unless it has passed.
pub fn format_maintenance_end(node: &Node) -> Option<String> {
    let end_time = node
        .maintenance_end
        .filter(|_| node.is_in_maintenance(Timestamp::now()));
    end_time.map(format_time)
}

/// Returns the status notice of the nodes in maintenance.
pub fn describe_maintenance(view: &ClusterView) -> Option<String> {
    let mut nodes = list_members(view.topology(), None).ok()?;
    nodes.retain(|node| node.is_in_maintenance(Timestamp::now()));
    let names = format_names(nodes.iter().map(|node| &node.name))?;
    let end_time = format_time(nodes.iter().filter_map(|node| node.maintenance_end).max()?);
    Some(format!(
        "Maintenance postpones the repair of {names}, at most until {end_time}. \
         `clast cluster nodes` has the time of each."
    ))
}

fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(time.into()).to_string()
}
