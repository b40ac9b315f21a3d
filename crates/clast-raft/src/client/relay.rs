//! Reaches a group's leader through one of its followers, if the direct link has failed.
//!
//! The leader accepts the relay's word for the caller's identity, and the caller accepts its word for
//! the response. That gives a member of the group no power that it lacks as a member.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::encoding::encode;
use clast_rpc::{CallError, Client, Identity, Lane, Method, Payload, Peer, Role};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::GroupId;
use crate::peers::Peers;
use crate::protocol::{Execute, NodeReport, Refusal, ReplicaReport};

/// Ends before the direct inspection of the leader, so that it does not prolong a search.
pub(crate) const RELAYED_INSPECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The head start of each relay over the next, which keeps a working relay in use.
const RELAY_STAGGER: Duration = Duration::from_millis(400);
const MAX_TRIED_RELAY_COUNT: usize = 3;

/// Asks a follower for the report of its leader. Nodes of the previous release lack the method.
#[derive(Serialize, Deserialize)]
pub(crate) struct InspectLeader {
    pub group: GroupId,
}

/// Asks a follower to pass a request to its leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayExecute {
    pub group: GroupId,
    /// An encoded [`Execute`], which the relay need not understand.
    pub request: Bytes,
    pub timeout: Duration,
}

/// A request of `caller` that a follower passes to its leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayedExecute {
    /// An encoded [`Execute`].
    pub request: Bytes,
    pub caller: Identity,
}

impl Method for InspectLeader {
    const ID: u16 = 125;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Node, Role::Gateway];
    const CANCELLABLE: bool = true;
    type Response = NodeReport;
    type Error = Refusal;
}

impl Method for RelayExecute {
    const ID: u16 = 126;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Node, Role::Gateway];
    const CANCELLABLE: bool = true;
    type Response = u64;
    type Error = Refusal;
}

impl Method for RelayedExecute {
    const ID: u16 = 127;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Node];
    const VOTERS_ONLY: bool = true;
    const CANCELLABLE: bool = true;
    type Response = u64;
    type Error = Refusal;
}

/// A group's leader, and the follower through which it is called, if any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LeaderRoute {
    pub leader: Peer,
    pub relay: Option<Peer>,
}

impl LeaderRoute {
    /// Returns the report of the leader, or of the one that the relay follows now.
    pub(super) async fn inspect_leader(&self, peers: &Peers, group: GroupId) -> Option<NodeReport> {
        let Some(relay) = &self.relay else {
            return peers.inspect_peer(self.leader.clone(), group, &[]).await;
        };
        let request = InspectLeader { group };
        let call = (peers.rpc).call(relay, &request, Payload::empty(), RELAYED_INSPECT_TIMEOUT);
        Some(call.await.ok()?.0)
    }

    /// Returns the applied index and the state machine's response.
    pub(super) async fn send_request(
        &self,
        rpc: &Client,
        request: &Execute,
        body: Bytes,
        timeout: Duration,
    ) -> Result<(u64, Bytes), CallError<Refusal>> {
        let Some(relay) = &self.relay else {
            return rpc.call(&self.leader, request, body.into(), timeout).await;
        };
        let request = RelayExecute {
            group: request.group,
            request: encode(request).into(),
            timeout,
        };
        rpc.call(relay, &request, body.into(), timeout).await
    }
}

impl fmt::Display for LeaderRoute {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.relay {
            Some(relay) => write!(formatter, "{} through {relay}", self.leader),
            None => self.leader.fmt(formatter),
        }
    }
}

/// Returns one of `candidates` whose relay reaches its leader, with the report of that leader.
pub(super) async fn select_relay(
    peers: Arc<Peers>,
    group: GroupId,
    candidates: Vec<LeaderRoute>,
) -> Option<(LeaderRoute, ReplicaReport)> {
    let peers = &peers;
    let try_route = |(route, index): (LeaderRoute, u32)| async move {
        let delay = RELAY_STAGGER * index;
        tokio::time::sleep(delay).await;
        let inspection = route.inspect_leader(peers, group);
        let report = timeout(RELAYED_INSPECT_TIMEOUT - delay, inspection)
            .await
            .ok()??;
        let replica = report.replica.filter(ReplicaReport::is_leader)?;
        (route.leader.name.as_deref() == Some(&*report.member.name)).then_some((route, replica))
    };
    let candidates = candidates.into_iter().take(MAX_TRIED_RELAY_COUNT);
    let mut attempts = FuturesUnordered::from_iter(candidates.zip(0..).map(try_route));
    loop {
        if let Some(found) = attempts.next().await? {
            return Some(found);
        }
    }
}
