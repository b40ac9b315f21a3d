//! Activates the latest format version once every registered process supports it, unless an operator
//! holds it.
//!
//! Only the decision is made here. `clast-rpc` carries it to the other processes, and the leader of
//! each Raft group logs it.

mod hold;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{GatewaySession, Membership, Node, NodeId};
use clast_protocol::{FormatAdvertisement, ProbeFormats, SupportedFormats};
use clast_rpc::{CallError, FormatVersion, GatewayKeys, Payload};
use clast_runtime::cluster::{ClusterHandle, activate_format, get_peer};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

pub(crate) use self::hold::is_hold_record;
use self::hold::{is_held, set_hold};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

type ProbeResults = HashMap<NodeId, Result<SupportedFormats, CallError<String>>>;

/// The state of an upgrade.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FormatReport {
    /// The version in which the cluster stores new data.
    pub active_version: FormatVersion,
    /// The highest version that the answering gateway supports.
    pub latest_version: FormatVersion,
    /// Whether an operator keeps the cluster in `active_version`.
    #[serde(default)]
    pub is_held: bool,
    /// Processes that are up and have not advertised `latest_version`.
    pub outdated_processes: Vec<String>,
    /// Processes that are down and have not advertised it. A forced activation excludes them.
    pub down_processes: Vec<String>,
}

/// Why a requested activation was refused.
#[derive(Debug, thiserror::Error)]
pub enum ActivateFormatError {
    /// The activation would cut off running processes.
    #[error(
        "these processes are up and have not advertised format version {}; upgrade or stop them first: {}",
        .0.latest_version,
        .0.outdated_processes.join(", ")
    )]
    Outdated(FormatReport),
    /// The activation would exclude stopped processes until they are upgraded.
    #[error(
        "these processes are down and have not advertised format version {}; start them with the new program, or use --force-activation: {}",
        .0.latest_version,
        .0.down_processes.join(", ")
    )]
    Down(FormatReport),
    /// The registered processes cannot be listed.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// An operator's commands on the format version.
pub struct FormatCommands {
    pub(crate) cluster: Arc<ClusterHandle>,
}

impl FormatCommands {
    /// Reports the active format version, and the processes that the next one waits for.
    pub async fn describe_format(&self) -> Result<FormatReport, MetadataError> {
        survey_formats(&self.cluster).await
    }

    /// Keeps the cluster in its active format version until [`Self::activate_format`].
    pub async fn hold_format(&self) -> Result<FormatReport, MetadataError> {
        set_hold(&self.cluster, true).await?;
        survey_formats(&self.cluster).await
    }

    /// Activates the latest format version, and ends any hold. With `is_forced`, processes that are
    /// down do not prevent that.
    pub async fn activate_format(
        &self,
        is_forced: bool,
    ) -> Result<FormatReport, ActivateFormatError> {
        let report = survey_formats(&self.cluster).await?;
        if !report.outdated_processes.is_empty() {
            return Err(ActivateFormatError::Outdated(report));
        }
        if !is_forced && !report.down_processes.is_empty() {
            return Err(ActivateFormatError::Down(report));
        }
        activate_latest_format(&self.cluster).await?;
        set_hold(&self.cluster, false).await?;
        Ok(FormatReport {
            active_version: self.cluster.rpc.get_active_format(),
            is_held: false,
            ..report
        })
    }
}

/// Returns the status notice of an unfinished upgrade.
pub(crate) fn describe_pending_activation(
    cluster: &ClusterHandle,
    view: &ClusterView,
) -> Option<String> {
    let (active, latest) = (cluster.rpc.get_active_format(), FormatVersion::LATEST);
    (active < latest).then(|| {
        let state = match is_held(view, active) {
            true => "held until you run `clast cluster format --activate`.",
            false => "unfinished. `clast cluster format` lists the processes that it waits for.",
        };
        format!("The upgrade from format version {active} to {latest} is {state}")
    })
}

/// Starts a cluster that has never had a volume in the latest format.
pub(crate) async fn activate_if_new(cluster: &ClusterHandle) -> Result<(), MetadataError> {
    let view = cluster.get_view();
    if view.volume_count() == 0 && !is_held(&view, cluster.rpc.get_active_format()) {
        activate_latest_format(cluster).await?;
    }
    Ok(())
}

/// Advertises this gateway's format until the latest one is active.
pub(crate) async fn activate_when_supported(cluster: Arc<ClusterHandle>) {
    let cluster = &*cluster;
    while cluster.rpc.get_active_format() < FormatVersion::LATEST {
        let attempt = async {
            let report = survey_formats(cluster).await?;
            if !report.is_held
                && report.outdated_processes.is_empty()
                && report.down_processes.is_empty()
            {
                activate_latest_format(cluster).await?;
            }
            Ok::<_, MetadataError>(())
        };
        if let Err(error) = attempt.await {
            tracing::debug!(%error, "cannot check the format versions");
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}

/// Returns once a quorum of the `cluster` group has stored the activation.
async fn activate_latest_format(cluster: &ClusterHandle) -> Result<(), MetadataError> {
    let result = activate_format(&cluster.bundle, FormatVersion::LATEST);
    result.expect("a gateway has a gateway's bundle");
    cluster.refresh_view().await.map(drop)
}

fn get_keys(cluster: &ClusterHandle) -> &GatewayKeys {
    let keys = cluster.bundle.gateway_keys();
    keys.expect("a gateway has a gateway's bundle")
}

async fn survey_formats(cluster: &ClusterHandle) -> Result<FormatReport, MetadataError> {
    let results = match cluster.rpc.get_active_format() {
        FormatVersion::LATEST => ProbeResults::new(),
        _ => probe_nodes(cluster).await,
    };
    // Read after the probes, so that a hold or a process that is newer than they are is not overlooked.
    let view = cluster.refresh_view().await?;
    let active_version = cluster.rpc.get_active_format();
    let mut report = FormatReport {
        active_version,
        latest_version: FormatVersion::LATEST,
        is_held: is_held(&view, active_version),
        outdated_processes: Vec::new(),
        down_processes: Vec::new(),
    };
    if active_version == report.latest_version {
        return Ok(report);
    }
    let sessions = list_upgraded_sessions(cluster, &results);
    for (name, is_up) in list_pending_processes(&view, &results, &sessions) {
        match is_up {
            true => report.outdated_processes.push(name.to_owned()),
            false => report.down_processes.push(name.to_owned()),
        }
    }
    Ok(report)
}

async fn probe_nodes(cluster: &ClusterHandle) -> ProbeResults {
    let view = cluster.get_view();
    let members = (view.topology().nodes()).filter(|node| node.membership != Membership::Removed);
    probe_formats(cluster, members.collect()).await
}

/// Advertises this gateway's format to `nodes`, and returns their answers.
pub(crate) async fn probe_formats(cluster: &ClusterHandle, nodes: Vec<&Node>) -> ProbeResults {
    let advertisement = get_keys(cluster).sign_ticket(&FormatAdvertisement {
        session: cluster.session,
        supported_format: FormatVersion::LATEST,
    });
    let request = ProbeFormats { advertisement };
    let probes = nodes.into_iter().map(async |node| {
        let peer = get_peer(node);
        let call = (cluster.rpc).call(&peer, &request, Payload::empty(), PROBE_TIMEOUT);
        (node.id, call.await.map(|(formats, _)| formats))
    });
    join_all(probes).await.into_iter().collect()
}

/// Lists the gateway sessions that have signed an advertisement of the latest format.
fn list_upgraded_sessions(cluster: &ClusterHandle, results: &ProbeResults) -> Vec<GatewaySession> {
    let mut tickets = Vec::new();
    let answers = results.values().flatten();
    for ticket in answers.flat_map(|formats| &formats.advertisements) {
        if !tickets.iter().any(|(verified, _)| *verified == ticket)
            && let Ok(advertisement) = cluster.bundle.verify_ticket(ticket)
        {
            tickets.push((ticket, advertisement));
        }
    }
    (tickets.into_iter())
        .filter(|(_, advertisement)| advertisement.supported_format >= FormatVersion::LATEST)
        .map(|(_, advertisement)| advertisement.session)
        .collect()
}

/// Lists the name of each registered process that has not advertised the latest format, and whether
/// the process is up.
fn list_pending_processes<'a>(
    view: &'a ClusterView,
    results: &ProbeResults,
    upgraded_sessions: &[GatewaySession],
) -> impl Iterator<Item = (&'a str, bool)> {
    let nodes = (view.topology().nodes())
        .filter(|node| node.membership != Membership::Removed)
        .filter_map(|node| {
            let is_up = match results.get(&node.id) {
                Some(Ok(formats)) if formats.supported_format >= FormatVersion::LATEST => {
                    return None;
                }
                Some(Ok(_)) => true,
                _ => node.is_up(),
            };
            Some((node.name.as_str(), is_up))
        });
    let gateways = (view.gateways())
        .filter(|gateway| !gateway.is_removed() && !upgraded_sessions.contains(&gateway.session))
        .map(|gateway| (gateway.name.as_str(), gateway.is_live));
    nodes.chain(gateways)
}
