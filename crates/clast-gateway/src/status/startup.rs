//! The status report of a gateway that has not joined its cluster yet.

use std::sync::OnceLock;

use clast_raft::{GroupId, RaftClient, VoterProbe, VoterState};
use clast_runtime::names::format_names;

use super::{NodeReport, RaftGroupReport, StatusReport, Verdict};
use crate::{AccessKeyPair, GatewayConfig};

/// The error message for every request that a gateway refuses because it has not joined its cluster.
pub const STARTING_MESSAGE: &str = "the gateway is starting, and waits for the cluster's metadata; \
    until then it answers only `clast status`, for the key in its admin_key_file";

/// Reports what a gateway knows while it waits for the `cluster` group.
pub struct StartupMonitor {
    config: GatewayConfig,
    pub(crate) raft: OnceLock<RaftClient>,
}

impl StartupMonitor {
    /// Creates the monitor that [`crate::UnregisteredGateway::connect`] takes.
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            config: config.clone(),
            raft: OnceLock::new(),
        }
    }

    /// Returns the only access key that the gateway knows without the metadata.
    pub fn get_initial_key(&self) -> Option<&AccessKeyPair> {
        self.config.initial_access_key.as_ref()
    }

    /// Reports the voters of the `cluster` group, as they answer now.
    pub async fn get_status(&self) -> StatusReport {
        let voters = match self.raft.get() {
            Some(raft) => raft.probe_cluster_voters().await,
            None => Vec::new(),
        };
        let group = describe_group(&voters);
        let nodes = Vec::from_iter(voters.into_iter().map(|voter| NodeReport {
            is_up: voter.state != VoterState::Unreachable,
            name: voter.name,
            site: voter.site,
            address: voter.address.to_string(),
            ..NodeReport::default()
        }));
        let parameters = self.config.bundle.parameters();
        StatusReport {
            verdict: Verdict::for_unknown_state(explain_wait(&group), list_actions(&group, &nodes)),
            is_starting: true,
            cluster_id: parameters.cluster_id.to_string(),
            profile: parameters.profile,
            nodes_up: nodes.iter().filter(|node| node.is_up).count(),
            nodes_down: nodes.iter().filter(|node| !node.is_up).count(),
            raft_groups: vec![group],
            nodes,
            ..StatusReport::default()
        }
    }
}

fn describe_group(voters: &[VoterProbe]) -> RaftGroupReport {
    let mut group = RaftGroupReport {
        name: GroupId::Cluster.to_string(),
        ..RaftGroupReport::default()
    };
    for VoterProbe { name, state, .. } in voters {
        group.voters.push(name.clone());
        match state {
            VoterState::Leader => group.leader = Some(name.clone()),
            VoterState::Intact => {}
            VoterState::Unreachable => group.inactive_voters.push(name.clone()),
            VoterState::Unusable(cause) => {
                group.inactive_voters.push(name.clone());
                group.damaged_replicas.insert(name.clone(), cause.clone());
            }
        }
    }
    group
}

fn explain_wait(group: &RaftGroupReport) -> String {
    let finding = match group.voters.len() {
        0 => "No voter of the Raft group cluster is known or answers.".to_owned(),
        count => format!(
            "{} of the {count} voters of the Raft group cluster answer with their replica, and a quorum is {}.",
            count - group.inactive_voters.len(),
            count / 2 + 1
        ),
    };
    format!("This gateway is starting, and has not read the metadata. {finding}")
}

fn list_actions(group: &RaftGroupReport, nodes: &[NodeReport]) -> Vec<String> {
    if nodes.is_empty() {
        return vec!["Check this gateway's network and `seeds`, and start the nodes.".into()];
    }
    let down_nodes = nodes.iter().filter(|node| !node.is_up);
    let restart = format_names(down_nodes.map(|node| &node.name))
        .map(|names| format!("Check this gateway's network, and restart {names}."));
    let last_action = if 2 * group.inactive_voters.len() < group.voters.len() {
        "Repeat this command. The gateway joins as soon as the group answers."
    } else {
        "Only if most voters are destroyed, see `clast cluster recover --help`."
    };
    restart.into_iter().chain([last_action.into()]).collect()
}
