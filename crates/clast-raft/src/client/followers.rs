//! Sends queries that tolerate a stale state to a voter in the caller's site, which is usually a follower.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::FormatVersion;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{RaftClient, Reply};
use crate::GroupId;
use crate::protocol::{Execute, Operation};
use crate::types::Member;

/// A few round trips to a leader in another site, which the caller asks next.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(100);
/// A follower that has failed is not asked for this long, and afterwards only if all others have failed too.
const FAILURE_BACKOFF: Duration = Duration::from_secs(5);
/// The leader may be the node that has failed, so it is asked only after this many voters.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Chooses among the voters of one site.
pub(super) struct FollowerSelector {
    site: String,
    /// The last failure of each group's voters, by name.
    failure_times: Mutex<HashMap<GroupId, HashMap<String, Instant>>>,
}

impl FollowerSelector {
    pub(super) fn new(site: String) -> Self {
        Self {
            site,
            failure_times: Mutex::default(),
        }
    }

    /// Returns one of `voters` in the site. The choice changes only after a failure, so the connection
    /// and the follower's caches stay warm.
    fn select_follower(&self, group: GroupId, mut voters: Vec<Member>) -> Option<Member> {
        voters.retain(|voter| voter.site == self.site);
        let mut groups = self.failure_times.lock();
        let times = groups.entry(group).or_default();
        times.retain(|name, _| voters.iter().any(|voter| voter.name == *name));
        let voter = (voters.into_iter()).min_by_key(|voter| times.get(&voter.name).copied())?;
        let is_usable =
            (times.get(&voter.name)).is_none_or(|time| time.elapsed() >= FAILURE_BACKOFF);
        is_usable.then_some(voter)
    }

    fn record_failure(&self, group: GroupId, name: String) {
        let mut groups = self.failure_times.lock();
        groups
            .entry(group)
            .or_default()
            .insert(name, Instant::now());
    }
}

impl RaftClient {
    /// Answers `query` from the committed but possibly stale state of a follower in this process's site.
    ///
    /// A follower fails if `FOLLOWER_TIMEOUT` elapses, or if `decode_reply` returns `None` for its reply.
    /// Returns `None` if the site has no working one. The caller then asks the leader.
    pub async fn query_follower<T>(
        &self,
        group: GroupId,
        query: Bytes,
        decode_reply: impl Fn(Reply) -> Option<T>,
    ) -> Option<T> {
        if self.get_active_format() < FormatVersion::FOLLOWER_READS {
            return None;
        }
        let (discovery, peers) = (&self.discovery, &self.discovery.peers);
        // This keeps the voters and the fences current while no request needs the leader.
        discovery.get_route_and_refresh(group, super::MAX_ROUTE_AGE);
        let history = discovery.get_history(group);
        let history = history.filter(|&history| discovery.is_current(group, history))?;
        let request = Execute {
            group,
            operation: Operation::QueryFollower { history },
            recovery_epoch: None,
            leadership: None,
        };
        for _ in 0..MAX_ATTEMPT_COUNT {
            let follower = (self.followers).select_follower(group, discovery.list_voters(group))?;
            let peer = peers.resolve_members([&follower]).into_iter().next()?;
            let call = (peers.rpc).call(&peer, &request, query.clone().into(), FOLLOWER_TIMEOUT);
            let reply = call.await.ok().map(|(applied_index, body)| Reply {
                applied_index,
                body,
            });
            match reply.and_then(&decode_reply) {
                Some(response) => return Some(response),
                None => self.followers.record_failure(group, follower.name),
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId::Catalog(0);

    fn select_name(selector: &FollowerSelector) -> Option<String> {
        let voters = [("a", "far"), ("b", "near"), ("c", "near")].map(|(name, site)| Member {
            name: name.to_owned(),
            site: site.to_owned(),
            address: ([127, 0, 0, 1], 1).into(),
        });
        let voter = selector.select_follower(GROUP, voters.into());
        voter.map(|voter| voter.name)
    }

    #[test]
    fn a_site_without_a_voter_has_no_follower() {
        let selector = FollowerSelector::new("other".to_owned());
        assert_eq!(select_name(&selector), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_follower_is_selected_last_and_after_its_backoff() {
        let selector = FollowerSelector::new("near".to_owned());
        assert_eq!(select_name(&selector).as_deref(), Some("b"));
        selector.record_failure(GROUP, "b".to_owned());
        tokio::time::advance(FAILURE_BACKOFF / 2).await;
        assert_eq!(select_name(&selector).as_deref(), Some("c"));
        selector.record_failure(GROUP, "c".to_owned());
        assert_eq!(select_name(&selector), None);
        tokio::time::advance(FAILURE_BACKOFF).await;
        assert_eq!(select_name(&selector).as_deref(), Some("b"));
    }
}
