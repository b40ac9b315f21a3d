//! Finds the leader of a group by following referrals from any known node.
//!
//! A replica refers to its leader. Another node refers to the group's voters if it has the group
//! directory, and otherwise to the cluster group's voters. Nodes are asked one at a time, so that
//! thousands of starting processes do not each connect to every voter. A node's claim to lead counts
//! only when [`super::confirmation`] confirms it. A leader that does not answer is reached through a
//! [`super::relay`].

use std::collections::{HashMap, HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use clast_common::task::start_task;
use clast_rpc::{Bundle, Peer};
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinHandle;

use super::confirmation::Evidence;
use super::peer_cache::{PeerCache, PeerCacheFile};
use super::relay::{LeaderRoute, select_relay};
use crate::GroupId;
use crate::peers::Peers;
use crate::protocol::ReplicaReport;
use crate::storage::read_file;
use crate::types::{BootstrapId, Member, collect_voters, continues_origin};

/// How long a search waits for one node before it also asks the next.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A search stops asking after this many replicas have named no new leader.
const MAX_LEADERLESS_REPORTS: usize = 3;
const SAMPLED_CONTACT_COUNT: usize = 4;
/// The sample is drawn from this many contacts, because older ones are more often dead.
const RECENT_CONTACT_COUNT: usize = 32;
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(1);
/// Failed searches that are further apart than this belong to different outages.
const MAX_OUTAGE_GAP: Duration = Duration::from_secs(5);
/// How long a node that was confirmed as the leader is believed when it claims to lead again.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(30);
/// How long a search waits for the leader before it also tries relays.
const RELAY_DELAY: Duration = Duration::from_secs(1);
/// A search that has found a relay waits this long for the leader itself, and not for other nodes.
const DIRECT_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A search for an unreachable leader takes seconds, so a route with a relay is used meanwhile if it
/// is younger than this.
const MAX_RELAYED_ROUTE_AGE: Duration = Duration::from_secs(60);

/// A running [`select_relay`].
type RelaySearch = Shared<BoxFuture<'static, Option<(LeaderRoute, ReplicaReport)>>>;

#[derive(Default)]
struct Route {
    leader: Option<LeaderRoute>,
    /// The history of the last leader found or, once that is pinned, of the first.
    history: Option<BootstrapId>,
    voters: Vec<Member>,
    /// The name of the last confirmed leader, and the time of that confirmation.
    confirmed_leader: Option<(String, Instant)>,
    /// A node that says that it leads. It is asked, but not trusted.
    hint: Option<Member>,
    searched_at: Option<Instant>,
    leaderless_since: Option<Instant>,
    search_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Route {
    fn get_leaderless_duration(&self) -> Duration {
        self.leaderless_since
            .map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Whether the last search can answer a request. Failed searches back off as an outage lasts.
    fn is_current(&self, requested_at: Instant, max_age: Duration) -> bool {
        let max_age = match self.leader {
            Some(_) => max_age,
            None => {
                (self.get_leaderless_duration() / 8).clamp(MIN_SEARCH_INTERVAL, MAX_SEARCH_INTERVAL)
            }
        };
        self.searched_at
            .is_some_and(|searched_at| searched_at + max_age > requested_at)
    }
}

pub(crate) struct Discovery {
    pub peers: Arc<Peers>,
    own_name: String,
    voter_count: usize,
    cache_file: Option<PeerCacheFile>,
    /// The first cluster found. Replicas of any other bootstrap are ignored.
    origin: Mutex<Option<u64>>,
    foreign_leader_warning: Once,
    pub(super) is_pinned: AtomicBool,
    /// The start of the last check that found a quorum of working metadata disks in every group.
    pub(super) disk_check_time: Mutex<Option<Instant>>,
    routes: Mutex<HashMap<GroupId, Route>>,
}

impl Discovery {
    pub(super) fn new(peers: Arc<Peers>, bundle: &Bundle, cache_path: Option<PathBuf>) -> Self {
        let discovery = Self {
            peers,
            own_name: bundle.identity().name.clone(),
            voter_count: bundle.parameters().profile.voter_count(),
            cache_file: cache_path.clone().map(PeerCacheFile::new),
            origin: Mutex::default(),
            foreign_leader_warning: Once::new(),
            is_pinned: AtomicBool::new(false),
            disk_check_time: Mutex::default(),
            routes: Mutex::default(),
        };
        match cache_path
            .as_deref()
            .map_or(Ok(None), read_file::<PeerCache>)
        {
            Ok(None) => return discovery,
            Ok(Some(cache)) => {
                discovery.set_origin(cache.origin);
                discovery.lock_route(GroupId::Cluster).voters = cache.voters;
            }
            Err(error) => tracing::warn!(%error, "ignoring the unreadable peer cache"),
        }
        discovery.peers.mark_cluster_seen();
        discovery
    }

    /// Returns the leader of `group` as of at most `max_age` ago, if this process reaches it directly.
    pub(crate) async fn find_leader(
        self: &Arc<Self>,
        group: GroupId,
        max_age: Duration,
    ) -> Option<Peer> {
        let route = self.wait_for_route(group, max_age).await?;
        route.relay.is_none().then_some(route.leader)
    }

    /// Returns a route to the leader of `group`, and refreshes one that is older than `max_age`.
    pub(super) async fn find_route(
        self: &Arc<Self>,
        group: GroupId,
        max_age: Duration,
    ) -> Option<LeaderRoute> {
        let has_usable_relay = {
            let route = self.lock_route(group);
            (route.leader.as_ref()).is_some_and(|leader| leader.relay.is_some())
                && route.is_current(Instant::now(), MAX_RELAYED_ROUTE_AGE)
        };
        if has_usable_relay && let Some(route) = self.get_route_and_refresh(group, max_age) {
            return Some(route);
        }
        self.wait_for_route(group, max_age).await
    }

    /// Returns the known route to the leader of `group`, and refreshes one that is older than `max_age`
    /// in the background.
    pub(super) fn get_route_and_refresh(
        self: &Arc<Self>,
        group: GroupId,
        max_age: Duration,
    ) -> Option<LeaderRoute> {
        let route = self.lock_route(group);
        if !route.is_current(Instant::now(), max_age)
            && let Ok(search_guard) = route.search_lock.clone().try_lock_owned()
        {
            self.start_search(group, search_guard);
        }
        route.leader.clone()
    }

    /// The search has its own task, so a cancelled caller does not make the others start over.
    fn start_search(
        self: &Arc<Self>,
        group: GroupId,
        guard: OwnedMutexGuard<()>,
    ) -> JoinHandle<()> {
        let discovery = self.clone();
        tokio::spawn(async move {
            discovery.refresh_route(group).await;
            drop(guard);
        })
    }

    /// Returns the route to the leader as of at most `max_age` ago. Concurrent calls share a search.
    async fn wait_for_route(
        self: &Arc<Self>,
        group: GroupId,
        max_age: Duration,
    ) -> Option<LeaderRoute> {
        let requested_at = Instant::now();
        let search_lock = {
            let route = self.lock_route(group);
            if route.is_current(requested_at, max_age) {
                return route.leader.clone();
            }
            route.search_lock.clone()
        };
        let search_guard = search_lock.lock_owned().await;
        if !self.lock_route(group).is_current(requested_at, max_age) {
            self.start_search(group, search_guard).await.ok()?;
        }
        self.lock_route(group).leader.clone()
    }

    /// Returns the voters that the leader of `group` last reported, in name order.
    pub(crate) fn list_voters(&self, group: GroupId) -> Vec<Member> {
        self.lock_route(group).voters.clone()
    }

    /// Makes searches for the leader of `group` ask `node`.
    pub(crate) fn add_hint(&self, group: GroupId, node: Member) {
        self.lock_route(group).hint = Some(node);
    }

    /// Records that a gateway has made `voter` the only voter of `group`.
    pub(crate) fn add_voter(&self, group: GroupId, voter: Member) {
        self.record_confirmation(group, &voter);
        let mut route = self.lock_route(group);
        route.hint = Some(voter.clone());
        route.searched_at = None;
        let voters = &mut route.voters;
        if let Err(index) = voters.binary_search_by(|known| known.name.cmp(&voter.name)) {
            voters.insert(index, voter);
        }
    }

    pub(crate) fn get_origin(&self) -> Option<u64> {
        *self.origin.lock()
    }

    pub(crate) fn set_origin(&self, origin: u64) {
        *self.origin.lock() = Some(origin);
    }

    pub(super) fn get_history(&self, group: GroupId) -> Option<BootstrapId> {
        self.lock_route(group).history
    }

    /// Returns whether `history` is of this process's cluster, and no recovery has ended it.
    pub(super) fn is_current(&self, group: GroupId, history: BootstrapId) -> bool {
        (self.get_origin()).is_none_or(|origin| continues_origin(history.origin, origin))
            && !self.peers.fences.is_superseded(group, history)
    }

    /// Drops the route to the leader of `group` if it is still `failed`. One with another relay is newer.
    pub(super) fn forget_route(&self, group: GroupId, failed: &LeaderRoute) {
        (self.lock_route(group).leader).take_if(|current| current == failed);
    }

    #[cfg(test)]
    pub(crate) fn forget_leader(&self, group: GroupId, leader: &Peer) {
        let (leader, relay) = (leader.clone(), None);
        self.forget_route(group, &LeaderRoute { leader, relay });
    }

    pub(super) fn get_leaderless_duration(&self, group: GroupId) -> Duration {
        self.lock_route(group).get_leaderless_duration()
    }

    fn lock_route(&self, group: GroupId) -> MappedMutexGuard<'_, Route> {
        MutexGuard::map(self.routes.lock(), |routes| {
            routes.entry(group).or_default()
        })
    }

    async fn refresh_route(&self, group: GroupId) {
        let started_at = Instant::now();
        let found = self.search_leader(group).await;
        if let Some((_, report)) = &found {
            self.record_voters(group, report).await;
        }
        let mut route = self.lock_route(group);
        let is_same_outage = route
            .searched_at
            .is_some_and(|previous| started_at - previous < MAX_OUTAGE_GAP);
        let outage_start = route
            .leaderless_since
            .filter(|_| is_same_outage)
            .unwrap_or(started_at);
        route.leaderless_since = found.is_none().then_some(outage_start);
        if let Some((_, report)) = &found
            && (route.history.is_none() || !self.is_pinned.load(Ordering::Acquire))
        {
            route.history = Some(report.bootstrap_id);
        }
        if found.is_some() {
            route.hint = None;
        }
        route.leader = found.map(|(leader, _)| leader);
        route.searched_at = Some(Instant::now());
    }

    async fn record_voters(&self, group: GroupId, report: &ReplicaReport) {
        let origin = report.bootstrap_id.origin;
        let previous_origin = self.origin.lock().replace(origin);
        let voters = collect_voters(&report.log.effective)
            .into_values()
            .sorted_by(|left, right| left.name.cmp(&right.name))
            .dedup_by(|left, right| left.name == right.name)
            .collect_vec();
        let previous_voters = std::mem::replace(&mut self.lock_route(group).voters, voters.clone());
        if group == GroupId::Cluster
            && (previous_voters != voters || previous_origin != Some(origin))
            && let Some(file) = &self.cache_file
        {
            file.store_cache(PeerCache { origin, voters }).await;
        }
    }

    fn list_starting_peers(&self, group: GroupId) -> VecDeque<Peer> {
        let sample_members = |members: Vec<Member>, count| {
            self.peers
                .resolve_members(members.choose_multiple(&mut rand::rng(), count))
        };
        let mut peers = VecDeque::new();
        if let Some(LeaderRoute { leader, relay }) = self.lock_route(group).leader.clone() {
            peers.extend([leader].into_iter().chain(relay));
        }
        let hint = self.lock_route(group).hint.clone();
        peers.extend(self.peers.resolve_members(&hint));
        peers.extend(sample_members(self.list_voters(group), usize::MAX));
        peers.extend(sample_members(
            self.list_voters(GroupId::Cluster),
            usize::MAX,
        ));
        peers.extend(self.peers.list_seeds());
        peers.extend(
            self.peers
                .resolve_members(&self.peers.fences.get_first_voter(group)),
        );
        let mut contacts = self.peers.list_contacts();
        contacts.truncate(RECENT_CONTACT_COUNT);
        peers.extend(sample_members(contacts, SAMPLED_CONTACT_COUNT));
        peers
    }

    fn list_trusted_names(&self, group: GroupId) -> HashSet<String> {
        let voters = [self.list_voters(group), self.list_voters(GroupId::Cluster)].concat();
        let members = voters
            .into_iter()
            .chain(self.peers.fences.get_first_voter(group));
        let names = members.map(|member| member.name);
        names.chain([self.own_name.clone()]).collect()
    }

    fn record_confirmation(&self, group: GroupId, leader: &Member) {
        self.lock_route(group).confirmed_leader = Some((leader.name.clone(), Instant::now()));
    }

    fn is_believed(&self, group: GroupId, name: &str) -> bool {
        name == self.own_name
            || (self.lock_route(group).confirmed_leader.as_ref()).is_some_and(|(leader, time)| {
                leader == name && time.elapsed() < CONFIRMATION_LIFETIME
            })
    }

    async fn search_leader(&self, group: GroupId) -> Option<(LeaderRoute, ReplicaReport)> {
        let (mut evidence, mut relay_search) =
            (Evidence::new(self.list_trusted_names(group)), None);
        let found = self.search_directly(group, &mut evidence, &mut relay_search);
        if let Some((leader, report)) = found.await {
            let leader = Peer::new(leader.name, leader.address);
            return Some((
                LeaderRoute {
                    leader,
                    relay: None,
                },
                report,
            ));
        }
        let relay_search = relay_search.or_else(|| self.start_relay_search(group, &evidence))?;
        (relay_search.await).filter(|(_, report)| self.is_current(group, report.bootstrap_id))
    }

    /// Starts to try the relays in `evidence`, the current one first, if there are any.
    fn start_relay_search(&self, group: GroupId, evidence: &Evidence) -> Option<RelaySearch> {
        let mut candidates = evidence.list_relayed_routes();
        let current = self.lock_route(group).leader.clone();
        candidates.sort_by_key(|candidate| Some(candidate) != current.as_ref());
        (!candidates.is_empty()).then(|| {
            start_task(select_relay(self.peers.clone(), group, candidates))
                .boxed()
                .shared()
        })
    }

    async fn search_directly(
        &self,
        group: GroupId,
        evidence: &mut Evidence,
        relay_search: &mut Option<RelaySearch>,
    ) -> Option<(Member, ReplicaReport)> {
        if let Some((leader, report)) = self.follow_referrals(group, evidence, relay_search).await {
            // If a claim renewed its own confirmation, a removed leader would be believed forever.
            if evidence.has_trusted_follower(&leader.name) {
                self.record_confirmation(group, &leader);
            }
            return Some((leader, report));
        }
        // Every trusted voter may have been replaced or destroyed.
        let first_voter = self.peers.fences.get_first_voter(group);
        let claim = evidence.find_claim(|name| {
            !evidence.has_trusted_instance(name)
                && (evidence.list_followers(name).count() >= self.voter_count / 2
                    || first_voter.as_ref().is_some_and(|voter| voter.name == name))
        });
        claim.inspect(|(leader, _)| self.record_confirmation(group, leader))
    }

    async fn follow_referrals(
        &self,
        group: GroupId,
        evidence: &mut Evidence,
        relay_search: &mut Option<RelaySearch>,
    ) -> Option<(Member, ReplicaReport)> {
        let (mut queue, started_at) = (self.list_starting_peers(group), Instant::now());
        let mut visited = HashSet::new();
        let mut pending = FuturesUnordered::new();
        let (mut leaderless_count, mut has_claim) = (0, false);
        loop {
            if relay_search.is_none() && started_at.elapsed() >= RELAY_DELAY {
                *relay_search = self.start_relay_search(group, evidence);
            }
            if started_at.elapsed() >= DIRECT_SEARCH_TIMEOUT
                && let Some(Some(_)) = relay_search.clone().and_then(FutureExt::now_or_never)
            {
                return None;
            }
            if let Some(peer) =
                std::iter::from_fn(|| queue.pop_front()).find(|peer| visited.insert(peer.clone()))
            {
                let is_seed = peer.name.is_none();
                pending.push(async move {
                    Some((self.peers.inspect_peer(peer, group, &[]).await?, is_seed))
                });
            }
            let Ok(next) = tokio::time::timeout(HEDGE_DELAY, pending.next()).await else {
                continue;
            };
            let Some((mut report, is_seed)) = next? else {
                continue;
            };
            let Some(replica) = report.replica.clone() else {
                report.referrals.shuffle(&mut rand::rng());
                queue = self
                    .peers
                    .resolve_members(&report.referrals)
                    .into_iter()
                    .chain(queue)
                    .collect();
                evidence.add_report(report, is_seed);
                continue;
            };
            if !self.is_current(group, replica.bootstrap_id) {
                if replica.log.last_log_id.is_some()
                    && !self.peers.fences.is_superseded(group, replica.bootstrap_id)
                {
                    self.foreign_leader_warning.call_once(|| {
                        tracing::error!(
                            leader = report.member.name,
                            "ignoring a second cluster with the same credentials; stop its \
                             processes and empty their directories, then run `clast cluster \
                             recover` if the first cluster has no quorum"
                        );
                    });
                }
                continue;
            }
            evidence.add_report(report, is_seed);
            let is_confirmed =
                |name: &str| self.is_believed(group, name) || evidence.has_trusted_follower(name);
            if let Some(leader) = evidence.find_claim(is_confirmed) {
                return Some(leader);
            }
            if replica.is_leader() {
                let mut followers = self.peers.resolve_members(replica.log.list_members());
                followers.shuffle(&mut rand::rng());
                queue = followers.into_iter().chain(queue).collect();
                has_claim = true;
                continue;
            }
            let instance = replica.instance.as_ref();
            let mut hints = self
                .peers
                .resolve_members(instance.and_then(|instance| instance.leader.as_ref()));
            hints.retain(|peer| !visited.contains(peer));
            leaderless_count += usize::from(hints.is_empty());
            if has_claim
                || leaderless_count < MAX_LEADERLESS_REPORTS
                || evidence.lacks_relay_witness()
            {
                queue.extend(
                    self.peers
                        .resolve_members(collect_voters(&replica.log.effective).values()),
                );
            } else {
                queue.clear();
            }
            queue = hints.into_iter().chain(queue).collect();
        }
    }
}

#[cfg(test)]
mod tests;
