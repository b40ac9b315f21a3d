//! Finds the disk faults that stop a group's commands while its queries still succeed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use clast_rpc::{CallError, Payload};
use futures::StreamExt;
use futures::future::{try_join, try_join_all};
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

use super::VOTER_TIMEOUT;
use crate::GroupId;
use crate::client::{RaftClient, RaftError};
use crate::disk_protocol::{
    CheckWriteSpace, DISK_PROBE_TIMEOUT, ProbeMetadataDisk, WRITE_SPACE_TIMEOUT,
};
use crate::protocol::Refusal;
use crate::types::Member;

/// A failed request ends a route earlier.
const MAX_ROUTE_AGE: Duration = Duration::from_secs(60);
/// Bounds the syncs that frequent health checks cause.
const DISK_CHECK_LIFETIME: Duration = Duration::from_secs(5);

impl RaftClient {
    /// Fails if full, hung or failed metadata disks keep a group from committing commands.
    pub async fn check_write_space(&self) -> Result<(), RaftError> {
        let shards = self
            .list_groups()
            .filter(|&group| group != GroupId::Cluster);
        let space_checks = Vec::from_iter(shards.map(|group| self.check_leader_space(group)));
        (try_join(try_join_all(space_checks), self.check_disk_quorums()).await).map(drop)
    }

    async fn check_leader_space(&self, group: GroupId) -> Result<(), RaftError> {
        let call = async {
            let route = self.discovery.find_route(group, MAX_ROUTE_AGE).await?;
            let is_relayed = route.relay.is_some();
            let (peer, rpc) = (
                route.relay.unwrap_or(route.leader),
                &self.discovery.peers.rpc,
            );
            let request = CheckWriteSpace { group, is_relayed };
            let call = rpc.call(&peer, &request, Payload::empty(), WRITE_SPACE_TIMEOUT);
            call.await.err()
        };
        match timeout(WRITE_SPACE_TIMEOUT, call).await {
            Ok(Some(CallError::Remote(Refusal::Storage(reason)))) => {
                Err(RaftError::Unavailable { group, reason })
            }
            _ => Ok(()),
        }
    }

    /// Fails if a voter reports a failed test write, and no majority of its group syncs one.
    async fn check_disk_quorums(&self) -> Result<(), RaftError> {
        let (start_time, last_success_time) = (Instant::now(), &self.discovery.disk_check_time);
        if (last_success_time.lock()).is_some_and(|time| start_time < time + DISK_CHECK_LIFETIME) {
            return Ok(());
        }
        let mut groups = Vec::from_iter(
            (self.list_groups()).map(|group| (group, self.discovery.list_voters(group))),
        );
        let voters = groups.iter().flat_map(|(_, voters)| voters);
        let voters = BTreeMap::from_iter(voters.map(|voter| (voter.name.clone(), voter.clone())));
        let mut probes =
            FuturesUnordered::from_iter(voters.into_values().map(|voter| self.probe_disk(voter)));
        let (mut working_voters, mut failures) = (BTreeSet::new(), BTreeMap::new());
        while !groups.is_empty()
            && let Some((name, result)) = probes.next().await
        {
            match result {
                Some(Ok(())) => drop(working_voters.insert(name)),
                Some(Err(cause)) => drop(failures.insert(name, cause)),
                None => {}
            }
            groups.retain(|(_, voters)| {
                let working = (voters.iter()).filter(|voter| working_voters.contains(&voter.name));
                working.count() <= voters.len() / 2
            });
        }
        for (group, voters) in groups {
            let mut names = voters.iter().map(|voter| &voter.name);
            if let Some((name, cause)) = names.find_map(|name| failures.get_key_value(name)) {
                let reason = format!("most of its voters cannot write; on {name}, {cause}");
                return Err(RaftError::Unavailable { group, reason });
            }
        }
        *last_success_time.lock() = Some(start_time);
        Ok(())
    }

    /// Returns the name of `voter`, and the result of its test write if it reports one.
    async fn probe_disk(&self, voter: Member) -> (String, Option<Result<(), String>>) {
        let (peers, call_timeout) = (&self.discovery.peers, DISK_PROBE_TIMEOUT + VOTER_TIMEOUT);
        let result = match (peers.call_member(&voter, &ProbeMetadataDisk {}, call_timeout)).await {
            Ok(()) => Some(Ok(())),
            Err(CallError::Remote(Refusal::Storage(cause))) => Some(Err(cause)),
            Err(_) => None,
        };
        (voter.name, result)
    }
}
