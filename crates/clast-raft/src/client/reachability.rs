//! Finds the voters of the `cluster` group without a leader, for a process that waits for one.

use std::net::SocketAddr;

use itertools::Itertools;

use super::RaftClient;
use super::voters::Answer;
use crate::GroupId;
use crate::protocol::ReplicaReport;
use crate::types::collect_voters;

const MAX_CONTACT_COUNT: usize = 32;

/// One voter of the `cluster` group, and what it answered.
#[derive(Clone, Debug)]
pub struct VoterProbe {
    /// The name of the node.
    pub name: String,
    /// The name of its site.
    pub site: String,
    /// Its address in the membership.
    pub address: SocketAddr,
    /// Its answer.
    pub state: VoterState,
}

/// The answer in a [`VoterProbe`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoterState {
    /// The node did not answer.
    Unreachable,
    /// The node has no usable replica, for this cause.
    Unusable(String),
    /// The node has its replica.
    Intact,
    /// The node leads the group.
    Leader,
}

impl RaftClient {
    /// Probes the voters that the most advanced reachable replica lists, or else those in the peer
    /// cache. The result is in name order.
    pub async fn probe_cluster_voters(&self) -> Vec<VoterProbe> {
        let group = GroupId::Cluster;
        let cached_voters = self.discovery.list_voters(group);
        let contacts = self.discovery.peers.list_contacts().into_iter();
        let known_members = (contacts.take(MAX_CONTACT_COUNT))
            .chain(cached_voters.clone())
            .unique_by(|member| member.name.clone())
            .collect_vec();
        let mut answers = self.inspect_members(group, &known_members).await;
        let mut voters = (answers.values())
            .filter_map(|answer| self.find_replica(answer).ok())
            .max_by_key(|replica| replica.log.last_log_id)
            .map_or(cached_voters, |replica| {
                Vec::from_iter(collect_voters(&replica.log.effective).into_values())
            });
        voters.sort_by(|left, right| left.name.cmp(&right.name));
        voters.dedup_by(|left, right| left.name == right.name);
        let mut new_voters = voters.clone();
        new_voters.retain(|voter| known_members.iter().all(|known| known.name != voter.name));
        answers.extend(self.inspect_members(group, &new_voters).await);

        let probes = voters.into_iter().map(|voter| VoterProbe {
            state: match (answers.get(&voter.name)).map(|answer| self.find_replica(answer)) {
                None => VoterState::Unreachable,
                Some(Err(cause)) => VoterState::Unusable(cause.to_owned()),
                Some(Ok(replica)) if replica.is_leader() => VoterState::Leader,
                Some(Ok(_)) => VoterState::Intact,
            },
            name: voter.name,
            site: voter.site,
            address: voter.address,
        });
        probes.collect()
    }

    /// Returns the replica in `answer`, or why it has none that is current.
    fn find_replica<'a>(&self, answer: &'a Answer) -> Result<&'a ReplicaReport, &'a str> {
        let report = answer.as_ref().map_err(String::as_str)?;
        let replica = report.replica.as_ref().filter(|replica| {
            replica.log.last_log_id.is_some()
                && (self.discovery).is_current(GroupId::Cluster, replica.bootstrap_id)
        });
        replica.ok_or((report.damage.as_deref()).unwrap_or("the node has no replica"))
    }
}
