//! Passes requests to a group's leader for callers that cannot reach it.

use std::sync::Arc;

use bytes::Bytes;
use clast_rpc::encoding::decode;
use clast_rpc::{CallError, Identity, Payload, Peer};

use crate::GroupId;
use crate::client::relay::{InspectLeader, RELAYED_INSPECT_TIMEOUT, RelayExecute, RelayedExecute};
use crate::host::Host;
use crate::host::execute::execute_operation;
use crate::protocol::describe_refusal;
use crate::protocol::{Execute, NodeReport, Refusal};

/// Returns the leader that this node's replica of `group` follows.
pub(in crate::host) fn get_leader(host: &Host, group: GroupId) -> Result<Peer, Refusal> {
    let instance = host.get_replica(group)?.get_instance();
    let leader = instance.and_then(|instance| instance.get_report().leader);
    let peer = host.peers.resolve_members(&leader).into_iter().next();
    peer.ok_or_else(|| Refusal::from_transient("the relay follows no leader"))
}

pub(super) async fn inspect_leader(
    host: Arc<Host>,
    _: Arc<Identity>,
    InspectLeader { group }: InspectLeader,
) -> Result<NodeReport, Refusal> {
    let inspection = (host.peers).try_inspect_peer(get_leader(&host, group)?, group, &[]);
    let result = tokio::time::timeout(RELAYED_INSPECT_TIMEOUT, inspection).await;
    (result.map_err(Refusal::from_transient)?).map_err(Refusal::from_transient)
}

pub(super) async fn relay_request(
    host: Arc<Host>,
    caller: Arc<Identity>,
    RelayExecute {
        group,
        request,
        timeout,
    }: RelayExecute,
    body: Bytes,
) -> Result<(u64, Payload), Refusal> {
    let leader = get_leader(&host, group)?;
    let request = RelayedExecute {
        request,
        caller: Identity::clone(&caller),
    };
    match (host.peers.rpc.call(&leader, &request, body.into(), timeout)).await {
        Ok((applied_index, body)) => Ok((applied_index, body.into())),
        Err(CallError::Remote(refusal)) => Err(refusal),
        Err(error) => Err(Refusal::from_transient(error)),
    }
}

pub(super) async fn execute_relayed_request(
    host: Arc<Host>,
    relay: Arc<Identity>,
    RelayedExecute { request, caller }: RelayedExecute,
    body: Bytes,
) -> Result<(u64, Payload), Refusal> {
    let request: Execute = decode(&request).map_err(Refusal::from_transient)?;
    let group = request.group;
    host.check_storage(group).map_err(Refusal::from_transient)?;
    if !(host.get_replica(group)?.is_known_member(&relay.name)).await? {
        return Err(Refusal::Unavailable(describe_refusal(group, &relay.name)));
    }
    execute_operation(host, Arc::new(caller), request, body).await
}
