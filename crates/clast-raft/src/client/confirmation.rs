//! Decides which node's claim to lead a group is true, because any node can make one.
//!
//! A search trusts its seeds, the voters that the process knows, and every node that a trusted one
//! names. A claim is confirmed by another trusted node that follows the claimant.

use std::collections::{HashMap, HashSet};

use clast_rpc::Peer;

use super::relay::LeaderRoute;
use crate::protocol::{InstanceReport, LogSummary, NodeReport, ReplicaReport};
use crate::types::{Member, collect_voters};

/// The answers of one search, by node name.
pub(super) struct Evidence {
    reports: HashMap<String, NodeReport>,
    trusted_names: HashSet<String>,
}

impl Evidence {
    pub(super) fn new(trusted_names: HashSet<String>) -> Self {
        Self {
            reports: HashMap::new(),
            trusted_names,
        }
    }

    pub(super) fn add_report(&mut self, report: NodeReport, is_seed: bool) {
        let name = report.member.name.clone();
        self.reports.insert(name.clone(), report);
        if !self.trusted_names.remove(&name) && !is_seed {
            return;
        }
        let mut names = vec![&name];
        while let Some(name) = names.pop() {
            if self.trusted_names.insert(name.clone())
                && let Some(report) = self.reports.get(name)
            {
                let members =
                    (report.replica.iter()).flat_map(|replica| replica.log.list_members());
                names.extend(members.chain(&report.referrals).map(|member| &member.name));
            }
        }
    }

    /// Returns a node that claims to lead and whose name satisfies `is_accepted`, with its report.
    pub(super) fn find_claim(
        &self,
        is_accepted: impl Fn(&str) -> bool,
    ) -> Option<(Member, ReplicaReport)> {
        self.reports.iter().find_map(|(name, report)| {
            let replica = report.replica.as_ref()?;
            (replica.is_leader() && is_accepted(name))
                .then(|| (report.member.clone(), replica.clone()))
        })
    }

    pub(super) fn has_trusted_follower(&self, leader: &str) -> bool {
        (self.list_followers(leader)).any(|name| self.trusted_names.contains(name))
    }

    /// Returns a route through each follower of a leader that has not answered. Another trusted node
    /// must follow the same leader and list the relay as a voter, because the relay's answers are believed.
    pub(super) fn list_relayed_routes(&self) -> Vec<LeaderRoute> {
        let get_peer = |member: &Member| Peer::new(member.name.as_str(), member.address);
        let routes = self.reports.values().filter_map(|report| {
            let (relay, replica) = (&report.member, report.replica.as_ref()?);
            let leader = replica.instance.as_ref()?.leader.as_ref()?;
            let is_witness = |(name, log, instance): (&String, &LogSummary, &InstanceReport)| {
                self.trusted_names.contains(name)
                    && (instance.leader.as_ref()).is_some_and(|other| other.name == leader.name)
                    && (collect_voters(&log.effective).values())
                        .any(|voter| voter.name == relay.name)
            };
            let is_usable = !self.reports.contains_key(&leader.name)
                && self.list_other_instances(&relay.name).any(is_witness);
            is_usable.then(|| LeaderRoute {
                leader: get_peer(leader),
                relay: Some(get_peer(relay)),
            })
        });
        routes.collect()
    }

    /// Whether one node follows a leader that has not answered, and no other confirms it yet.
    pub(super) fn lacks_relay_witness(&self) -> bool {
        let mut leaders = (self.reports.values())
            .filter_map(|report| report.replica.as_ref()?.instance.as_ref()?.leader.as_ref());
        leaders.any(|leader| !self.reports.contains_key(&leader.name))
            && self.list_relayed_routes().is_empty()
    }

    /// Whether any trusted node but `leader` runs a replica, and so could have confirmed it. A learner
    /// cannot name its leader until its log or a snapshot has delivered the membership.
    pub(super) fn has_trusted_instance(&self, leader: &str) -> bool {
        self.list_other_instances(leader)
            .any(|(name, log, instance)| {
                self.trusted_names.contains(name)
                    && (instance.leader.is_some() || log.effective.get_node(&instance.id).is_some())
            })
    }

    pub(super) fn list_followers(&self, leader: &str) -> impl Iterator<Item = &String> {
        (self.list_other_instances(leader)).filter_map(move |(name, _, instance)| {
            (instance.leader.as_ref()?.name == leader).then_some(name)
        })
    }

    fn list_other_instances(
        &self,
        leader: &str,
    ) -> impl Iterator<Item = (&String, &LogSummary, &InstanceReport)> {
        (self.reports.iter())
            .filter(move |(name, _)| *name != leader)
            .filter_map(|(name, report)| {
                let replica = report.replica.as_ref()?;
                Some((name, &replica.log, replica.instance.as_ref()?))
            })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use clast_authority::Authority;
    use clast_rpc::{Client, Role};

    use crate::fences::FenceClaims;
    use crate::peers::tests::{create_leader_report, start_claimed_leader};
    use crate::types::{Members, Membership, StoredMembership};
    use crate::{GroupId, RaftClient};

    #[tokio::test]
    async fn a_first_voter_needs_no_confirmation_while_its_learner_awaits_a_snapshot() {
        let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
        let issue_bundle = |role, name| authority.issue(role, name, "site-0").unwrap();
        let (gateway, group) = (issue_bundle(Role::Gateway, "gateway"), GroupId::Cluster);
        let first_voter =
            start_claimed_leader(&issue_bundle(Role::Node, "node-0"), create_leader_report()).await;
        let fence = gateway.gateway_keys().unwrap().sign_ticket(&FenceClaims {
            group,
            recovery_epoch: 0,
            nonce: 1,
            first_voter: Some(first_voter.clone()),
        });
        for has_membership in [false, true] {
            let mut report = create_leader_report();
            let instance = report.instance.as_mut().unwrap();
            instance.is_leader = false;
            if has_membership {
                let members = Members::from([(instance.id, first_voter.clone())]);
                let membership = Membership::new(vec![[instance.id].into()], members).unwrap();
                report.log.effective = Arc::new(StoredMembership::new(None, membership));
            }
            let seed = start_claimed_leader(&issue_bundle(Role::Node, "node-1"), report).await;
            let rpc = Client::new(&gateway, Default::default());
            let discovery = RaftClient::new(rpc, &gateway, vec![seed.address], None).discovery;
            discovery
                .peers
                .fences
                .receive_tickets(vec![fence.clone()])
                .await;
            let leader = discovery.find_leader(group, Duration::ZERO).await;
            assert_eq!(leader.is_some(), !has_membership);
        }
    }
}
