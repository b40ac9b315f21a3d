//! Decides which node's claim to lead a group is true, because any node can make one.
//!
//! A search trusts its seeds, the voters that the process knows, and every node that a trusted one
//! names. A claim is confirmed by another trusted node that follows the claimant.

use std::collections::{HashMap, HashSet};

use crate::protocol::{InstanceReport, NodeReport, ReplicaReport};
use crate::types::Member;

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

    /// Whether any trusted node but `leader` runs a replica, and so could have confirmed it.
    pub(super) fn has_trusted_instance(&self, leader: &str) -> bool {
        (self.list_other_instances(leader)).any(|(name, _)| self.trusted_names.contains(name))
    }

    pub(super) fn list_followers(&self, leader: &str) -> impl Iterator<Item = &String> {
        (self.list_other_instances(leader)).filter_map(move |(name, instance)| {
            (instance.leader.as_ref()?.name == leader).then_some(name)
        })
    }

    fn list_other_instances(
        &self,
        leader: &str,
    ) -> impl Iterator<Item = (&String, &InstanceReport)> {
        (self.reports.iter())
            .filter(move |(name, _)| *name != leader)
            .filter_map(|(name, report)| Some((name, report.replica.as_ref()?.instance.as_ref()?)))
    }
}
