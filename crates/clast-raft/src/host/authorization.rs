//! Decides whether a node may change a group. Only a member may, and never on its own word.
//!
//! A replica judges by its log, and by the logs of the members in it. A node without a log, or one
//! that reaches too few of those members, judges by a leader that a follower confirms.

use std::time::Duration;

use super::Host;
use super::catalogs::fetch_candidate_table;
use super::survey::{inspect_peers, survey_voters};
use crate::GroupId;
use crate::protocol::{Refusal, describe_refusal};
use crate::replica::Replica;

impl Host {
    /// Checks that the node `name` may send `replica` Raft messages, stop, start or delete it.
    pub(super) async fn authorize_member(
        &self,
        replica: &Replica,
        name: &str,
    ) -> Result<(), Refusal> {
        if name == self.member.name || replica.renew_caller(name) {
            return Ok(());
        }
        self.check_membership(replica, name).await?;
        replica.record_caller(name);
        Ok(())
    }

    /// Checks that the node `name` is a member now. The last authorized caller stays so.
    pub(super) async fn check_membership(
        &self,
        replica: &Replica,
        name: &str,
    ) -> Result<(), Refusal> {
        if !replica.is_known_member(name).await? && !self.confirm_member(replica, name).await? {
            return Err(Refusal::Unavailable(describe_refusal(replica.group, name)));
        }
        Ok(())
    }

    /// Checks that the node `name` may start this node's replica of `group`.
    pub(super) async fn authorize_replica_start(
        &self,
        group: GroupId,
        name: &str,
    ) -> Result<(), Refusal> {
        if let Ok(replica) = self.get_replica(group) {
            return self.authorize_member(&replica, name).await;
        }
        let is_authorized = name == self.member.name
            || self.is_creator(group, name).await
            || self.is_current_voter(group, name).await == Some(true);
        (is_authorized.then_some(()))
            .ok_or_else(|| Refusal::Unavailable(describe_refusal(group, name)))
    }

    /// Returns whether the leader of `group` lists `name` as a voter, or `None` without a leader.
    pub(super) async fn is_current_voter(&self, group: GroupId, name: &str) -> Option<bool> {
        (self.client.discovery.find_leader(group, Duration::ZERO)).await?;
        Some(self.is_last_known_voter(group, name))
    }

    /// Asks other nodes about `name`, which `replica` does not know to be a member.
    async fn confirm_member(&self, replica: &Replica, name: &str) -> Result<bool, Refusal> {
        let survey = survey_voters(self, replica).await?;
        if replica.is_known_member(name).await? {
            return Ok(true);
        }
        if survey.has_majority() {
            return Ok(false);
        }
        let (group, is_empty) = (replica.group, survey.own_log.last_log_id.is_none());
        Ok(match self.is_current_voter(group, name).await {
            Some(is_voter) => is_voter,
            None if is_empty => {
                self.is_creator(group, name).await || self.is_recorded_voter(group, name).await
            }
            None => false,
        })
    }

    /// Returns whether `group` has never had a leader, and `name` may create it.
    async fn is_creator(&self, group: GroupId, name: &str) -> bool {
        if group == GroupId::Cluster {
            if self.peers.has_seen_cluster() {
                return false;
            }
            // A wiped node learns from its seeds that a cluster exists.
            let seeds = inspect_peers(self, self.peers.list_seeds()).await;
            return (seeds.iter().flatten()).any(|seed| seed.member.name != self.member.name)
                && !self.peers.has_seen_cluster();
        }
        let leader = (self.client.discovery).find_leader(GroupId::Cluster, Duration::ZERO);
        (leader.await).is_some_and(|leader| leader.name.as_deref() == Some(name))
            && fetch_candidate_table(self).await.is_some_and(|table| {
                (table.find_record(group)).is_none_or(|record| record.membership_index.is_none())
                    && self.peers.fences.get_epoch(GroupId::Cluster) == 0
            })
    }

    /// Returns whether `name` was a voter when `group` last had a leader.
    async fn is_recorded_voter(&self, group: GroupId, name: &str) -> bool {
        if group == GroupId::Cluster {
            return self.is_last_known_voter(group, name);
        }
        let table = fetch_candidate_table(self).await.unwrap_or_default();
        (table.find_record(group))
            .is_some_and(|record| record.voters.values().any(|voter| voter.name == name))
    }

    fn is_last_known_voter(&self, group: GroupId, name: &str) -> bool {
        let voters = self.client.discovery.list_voters(group);
        voters.iter().any(|voter| voter.name == name)
    }
}

#[cfg(test)]
mod tests;
