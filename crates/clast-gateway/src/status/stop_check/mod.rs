//! Whether some nodes and gateways can be stopped now.
//!
//! The failure detector lags by seconds, in which a script can stop many nodes. So a process or
//! a disk counts only if it proves, during the check, that it is serving.

mod assessment;
mod batches;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_maintenance::clock::find_skewed_gateways;
use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Membership, Node, Topology};
use clast_protocol::{DISK_PROBE_TIMEOUT, ProbeDisks};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::names::format_names;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use self::assessment::{Observations, ProbeResult};
use super::groups::check_groups;
use crate::lease::wait_for_renewal;
use crate::status::StatusReporter;

const PROBE_TIMEOUT: Duration = DISK_PROBE_TIMEOUT.saturating_add(Duration::from_secs(1));

/// Asks whether some processes can be stopped together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StopRequest {
    /// The names of nodes and gateways.
    pub names: BTreeSet<String>,
    /// In place of `names`, a site whose nodes are to be stopped in batches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    /// Whether a stop of writes is a reason to refuse, instead of a warning.
    #[serde(default)]
    pub require_writes: bool,
    /// Whether to leave out the ranges that do not decode even with all their holders running.
    #[serde(default)]
    pub ignore_undecodable: bool,
}

/// The answer to a [`StopRequest`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StopReport {
    /// Whether `reasons` is empty.
    pub is_safe: bool,
    /// Why the processes must keep running.
    pub reasons: Vec<StopFinding>,
    /// What else the operator should know.
    pub warnings: Vec<StopFinding>,
    /// The lowest loss margin of a volume after the stop, if the metadata answered.
    pub loss_margin: Option<i64>,
    /// The lowest quorum margin of a Raft group after the stop, if the metadata answered.
    pub quorum_margin: Option<i64>,
    /// If a site is safe to stop, the names of its nodes. Each batch can stop while the others run.
    #[serde(default)]
    pub batches: Vec<Vec<String>>,
}

/// One reason or warning of a [`StopReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopFinding {
    /// The subject.
    pub kind: StopFindingKind,
    /// Whole sentences.
    pub message: String,
}

/// The subject of a [`StopFinding`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopFindingKind {
    /// A volume would keep too little margin.
    LossMargin,
    /// A volume has a range that does not decode even with all its holders running.
    Undecodable,
    /// A Raft group would keep too little margin.
    QuorumMargin,
    /// A Raft group has no leader, fails a query, or is older than the slot files.
    MetadataUnavailable,
    /// No gateway would remain.
    LastGateway,
    /// Too few nodes would remain to place a volume, or a write waits for restarts to pause.
    WritesStop,
    /// Other nodes, or some of their slots, do not count.
    UnavailableNodes,
}

impl StopFindingKind {
    fn with_message(self, message: String) -> StopFinding {
        StopFinding {
            kind: self,
            message,
        }
    }
}

/// A [`StopRequest`] has a name that is not in the cluster.
#[derive(Debug, thiserror::Error)]
pub enum UnknownNameError {
    /// One of `names`.
    #[error("the cluster has no node or gateway named {0:?}")]
    Process(String),
    /// The `site`.
    #[error("the cluster has no node in a site named {0:?}")]
    Site(String),
}

impl StatusReporter {
    /// Probes the cluster, and reports what stopping the processes of `request` would leave.
    pub async fn check_stop(&self, request: StopRequest) -> Result<StopReport, UnknownNameError> {
        let cluster = &self.cluster;
        let view = match cluster.refresh_view().await {
            Ok(view) => view,
            Err(error) => return Ok(refuse_without_metadata(&error)),
        };
        if let Some(name) = request
            .names
            .iter()
            .find(|name| !is_known_name(&view, name))
        {
            return Err(UnknownNameError::Process(name.clone()));
        }
        if let Some(site) = &request.site
            && list_site_nodes(view.topology(), site).is_empty()
        {
            return Err(UnknownNameError::Site(site.clone()));
        }
        let members = view
            .topology()
            .nodes()
            .filter(|node| node.membership != Membership::Removed);
        let probes = Vec::from_iter(
            members.map(|node| async move { (node.id, probe_node(cluster, node).await) }),
        );
        let (probes, groups, has_other_gateway) = tokio::join!(
            join_all(probes),
            check_groups(cluster),
            has_other_gateway(cluster, &view, &request.names),
        );
        // A node forgets a lost slot once the volume table lists it, so that table is read last.
        let view = match cluster.refresh_view().await {
            Ok(view) => view,
            Err(error) => return Ok(refuse_without_metadata(&error)),
        };
        if let Some(message) = self.history.format_lost_history() {
            return Ok(create_metadata_refusal(message));
        }
        let rewrite_finding = self.find_repeated_rewrites(&view, &request);
        let mut observations = Observations {
            profile: cluster.profile,
            request,
            topology: view.topology().clone(),
            probes: probes.into_iter().collect(),
            groups,
            has_other_gateway,
        };
        let assess = move || {
            let volumes = view.volumes().map(AsRef::as_ref);
            let Some(site) = &observations.request.site else {
                return observations.assess_stop(volumes);
            };
            let nodes = list_site_nodes(view.topology(), site);
            observations.assess_batches(nodes, &Vec::from_iter(volumes))
        };
        let mut report = run_blocking(assess).await;
        if let Some(finding) = rewrite_finding {
            report.reasons.push(finding);
            report.is_safe = false;
            report.batches.clear();
        }
        Ok(report)
    }

    /// Returns a reason to refuse `request` if a write needs its holders to stop restarting.
    fn find_repeated_rewrites(
        &self,
        view: &ClusterView,
        request: &StopRequest,
    ) -> Option<StopFinding> {
        let is_node = |name: &String| view.topology().find_node(name).is_some();
        if !request.require_writes || (request.site.is_none() && !request.names.iter().any(is_node))
        {
            return None;
        }
        let records = view.gateways().filter(|record| {
            if record.session == self.cluster.session {
                return self.objects.has_repeated_rewrites();
            }
            record.is_live
                && (record.condition.as_ref())
                    .is_some_and(|condition| condition.has_repeated_rewrites)
        });
        let names = format_names(records.map(|record| &record.name))?;
        Some(StopFindingKind::WritesStop.with_message(format!(
            "These gateways have writes that cannot finish while their holders keep stopping: {names}."
        )))
    }
}

fn refuse_without_metadata(error: &MetadataError) -> StopReport {
    create_metadata_refusal(format!("The volume table cannot be read: {error}."))
}

fn create_metadata_refusal(message: String) -> StopReport {
    StopReport {
        reasons: vec![StopFindingKind::MetadataUnavailable.with_message(message)],
        ..StopReport::default()
    }
}

fn list_site_nodes<'a>(topology: &'a Topology, site: &str) -> Vec<&'a Node> {
    let nodes = topology.nodes().filter(|node| {
        node.membership != Membership::Removed && topology.get_site_name(node.site) == Some(site)
    });
    nodes.collect()
}

fn is_known_name(view: &ClusterView, name: &str) -> bool {
    view.topology().find_node(name).is_some() || view.gateways().any(|record| record.name == name)
}

async fn probe_node(cluster: &ClusterHandle, node: &Node) -> ProbeResult {
    if node.quarantined {
        return Err("in quarantine");
    }
    // Gateways do not read from such a node, whatever it would answer.
    if !node.is_up() {
        return Err("down");
    }
    let (rpc, peer) = (&cluster.rpc, &get_peer(node));
    match rpc
        .call(peer, &ProbeDisks, Payload::empty(), PROBE_TIMEOUT)
        .await
    {
        Ok((report, _)) if report.ready => Ok(report
            .lost_slots
            .into_iter()
            .chain(report.down_slots)
            .collect()),
        Ok(_) => Err("starting, stopping or without a usable disk"),
        Err(_) => Err("not answering"),
    }
}

/// Returns whether a gateway outside `names` accepts requests: this one, or one that renews its lease.
async fn has_other_gateway(
    cluster: &ClusterHandle,
    view: &ClusterView,
    names: &BTreeSet<String>,
) -> bool {
    let skewed_gateways = find_skewed_gateways(cluster).await;
    let others = Vec::from_iter(
        view.gateways()
            .filter(|record| !names.contains(&record.name) && !record.is_stopping)
            .filter(|record| !skewed_gateways.contains(&record.session.gateway)),
    );
    if others
        .iter()
        .any(|record| record.session == cluster.session)
    {
        return true;
    }
    let renewals = FuturesUnordered::new();
    for record in others {
        renewals.push(wait_for_renewal(cluster, record));
    }
    renewals
        .any(|renewed| async move { renewed.is_some_and(|record| !record.is_stopping) })
        .await
}
