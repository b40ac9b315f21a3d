//! Routes the Raft layer's RPC methods to replicas.

pub(super) mod relay;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_common::task::{run_blocking, start_detached_task};
use clast_rpc::{Identity, Method, Payload, Role, Router};
use openraft::raft::VoteResponse;
use tokio_util::task::AbortOnDropHandle;

use super::Host;
use super::execute::execute_operation;
use crate::GroupId;
use crate::directory::get_group;
use crate::protocol::{
    Addressed, CatchUp, DescribeHost, Fence, FenceGroup, ForSource, Initialize, Inspect,
    NodeReport, Refusal, RequestVote, RestoreGroup, Resume, StartReplica, describe_refusal,
};
use crate::replica::{Instance, Replica};
use crate::types::{Member, TypeConfig, Vote};

pub(super) fn register_methods(host: &Arc<Host>, router: &mut Router) {
    let mut registry = Registry { host, router };
    registry
        .add_message(|_, instance, message| async move { instance.handle_append(message).await });
    registry.add_method(handle_vote);
    registry
        .add_message(|_, instance, message| async move { instance.handle_transfer(message).await });
    registry
        .add_message(|_, instance, message| async move { instance.handle_campaign(message).await });
    registry.add_message(|_, instance, message| async move {
        instance.handle_snapshot_chunk(message).await
    });
    registry.add_message(|_, instance, message| async move {
        instance.handle_install_snapshot(message).await
    });
    registry
        .add_message(|replica, _, message| async move { replica.compute_digest(message).await });
    registry
        .add_message(|replica, _, message| async move { replica.record_verdict(message).await });
    registry.add_method(handle_catch_up);
    registry.add_source_message(|_, replica, message| replica.open_export(message));
    registry.add_source_message(|host, replica, message| async move {
        let chunk = replica.read_export(message).await?;
        host.throttle_copy(chunk.compressed_rows.len()).await;
        Ok(chunk)
    });
    registry
        .add_source_message(|_, replica, message| async move { replica.read_log(message).await });
    registry.add_method(handle_inspect);
    registry.add_method(|host, caller, request: StartReplica| async move {
        host.handle_start_replica(&caller.name, request).await
    });
    registry.add_method(|host, caller, request: Initialize| async move {
        let replica = authorize_caller(&host, &caller, request.group).await?;
        host.peers.mark_cluster_seen();
        replica.initialize_log(request.voters).await
    });
    registry.add_method(|host, caller, request: Fence| async move {
        let replica = authorize_caller(&host, &caller, request.group).await?;
        replica.fence_term(request.term).await
    });
    registry.add_method(|host, caller, request: Resume| async move {
        let replica = authorize_caller(&host, &caller, request.group).await?;
        replica.resume_incarnation(request).await
    });
    registry.add_method(|host, _, _: DescribeHost| async move { host.handle_describe().await });
    registry.add_method(|host, _, request: FenceGroup| async move {
        host.handle_fence_group(request).await
    });
    registry.add_method(|host, _, request: RestoreGroup| async move {
        host.handle_restore_group(request).await
    });
    registry.add_payload_method(execute_operation);
    registry.add_method(relay::inspect_leader);
    registry.add_payload_method(relay::relay_request);
    registry.add_payload_method(relay::execute_relayed_request);
}

/// Runs `handler` on the host's runtime, so that it cannot block that of the RPC server.
fn run_handler<T: Send + 'static, F>(
    host: &Host,
    handler: F,
) -> impl Future<Output = F::Output> + use<T, F>
where
    F: Future<Output = Result<T, Refusal>> + Send + 'static,
{
    let task = AbortOnDropHandle::new(host.runtime.spawn(handler));
    async { task.await.map_err(Refusal::from_transient)? }
}

struct Registry<'a> {
    host: &'a Arc<Host>,
    router: &'a mut Router,
}

impl Registry<'_> {
    /// Registers a method whose request and response have a payload.
    fn add_payload_method<M, F>(&mut self, handler: fn(Arc<Host>, Arc<Identity>, M, Bytes) -> F)
    where
        M: Method<Error = Refusal>,
        F: Future<Output = Result<(M::Response, Payload), Refusal>> + Send + 'static,
    {
        let host = self.host.clone();
        self.router.register(move |caller, request: M, body| {
            run_handler(&host, handler(host.clone(), caller, request, body))
        });
    }

    /// Registers a method that has no payload.
    fn add_method<M, F>(
        &mut self,
        handler: impl Fn(Arc<Host>, Arc<Identity>, M) -> F + Copy + Send + Sync + 'static,
    ) where
        M: Method<Error = Refusal>,
        F: Future<Output = Result<M::Response, Refusal>> + Send + 'static,
    {
        let host = self.host.clone();
        self.router.register(move |caller, request: M, _| {
            let response = run_handler(&host, handler(host.clone(), caller, request));
            async move { Ok((response.await?, Payload::empty())) }
        });
    }

    /// Registers a message that a member sends to one Raft instance.
    fn add_message<T, F>(&mut self, handler: fn(Arc<Replica>, Arc<Instance>, T) -> F)
    where
        T: Send + Sync + 'static,
        Addressed<T>: Method<Error = Refusal>,
        F: Future<Output = Result<<Addressed<T> as Method>::Response, Refusal>> + Send + 'static,
    {
        self.add_method(move |host, caller, request: Addressed<T>| async move {
            let (replica, instance) = find_target(&host, &request).await?;
            host.authorize_member(&replica, &caller.name).await?;
            handler(replica, instance, request.message).await
        });
    }

    /// Registers a message to the source of a copy.
    fn add_source_message<T, F>(&mut self, handler: fn(Arc<Host>, Arc<Replica>, T) -> F)
    where
        T: Send + Sync + 'static,
        ForSource<T>: Method<Error = Refusal>,
        F: Future<Output = Result<<ForSource<T> as Method>::Response, Refusal>> + Send + 'static,
    {
        self.add_method(move |host, caller, request: ForSource<T>| async move {
            let replica = host.find_copy_source(&request, &caller.name).await?;
            handler(host, replica, request.message).await
        });
    }
}

async fn handle_catch_up(
    host: Arc<Host>,
    caller: Arc<Identity>,
    request: Addressed<CatchUp>,
) -> Result<Option<Vote>, Refusal> {
    let (replica, instance) = find_target(&host, &request).await?;
    host.authorize_member(&replica, &caller.name).await?;
    let copy_rate = host.get_copy_rate();
    start_detached_task(async move {
        replica
            .catch_up(&instance, request.message, copy_rate)
            .await
    })
    .await
}

async fn find_target<T>(
    host: &Host,
    request: &Addressed<T>,
) -> Result<(Arc<Replica>, Arc<Instance>), Refusal> {
    host.check_storage(request.group)?;
    let replica = host.get_replica(request.group)?;
    let instance = replica.find_instance(request.target).await?;
    Ok((replica, instance))
}

async fn handle_vote(
    host: Arc<Host>,
    caller: Arc<Identity>,
    request: Addressed<RequestVote>,
) -> Result<VoteResponse<TypeConfig>, Refusal> {
    let (replica, instance) = find_target(&host, &request).await?;
    // A removed voter campaigns until it learns of its removal, and each authorization of it surveys
    // all members. A replica that has a leader grants no pre-vote, so it needs no survey.
    if request.message.is_pre_vote
        && instance.get_report().leader.is_some()
        && !replica.is_known_member(&caller.name).await?
    {
        return Err(Refusal::Unavailable(describe_refusal(
            replica.group,
            &caller.name,
        )));
    }
    host.authorize_member(&replica, &caller.name).await?;
    instance.handle_vote(request.message).await
}

/// Returns the replica of `group`, if `caller` may change it.
async fn authorize_caller(
    host: &Host,
    caller: &Identity,
    group: GroupId,
) -> Result<Arc<Replica>, Refusal> {
    host.check_storage(group)?;
    let replica = host.get_replica(group)?;
    host.authorize_member(&replica, &caller.name).await?;
    Ok(replica)
}

async fn handle_inspect(
    host: Arc<Host>,
    caller: Arc<Identity>,
    request: Inspect,
) -> Result<NodeReport, Refusal> {
    host.peers.fences.receive_tickets(request.fences).await;
    if request.has_seen_cluster {
        host.peers.mark_cluster_seen();
    }
    if let (Role::Node, Some(address)) = (caller.role, request.caller_address) {
        let member = Member {
            name: caller.name.clone(),
            site: caller.site.clone(),
            address,
        };
        host.peers.record_contact(member.clone());
        if request.is_cluster_leader && caller.may_vote {
            let discovery = host.client.discovery.clone();
            discovery.add_hint(GroupId::Cluster, member);
            // The search replaces the list of voters and the peer cache.
            tokio::spawn(host.shutdown.clone().run_until_cancelled_owned(async move {
                discovery
                    .find_leader(GroupId::Cluster, Duration::ZERO)
                    .await
            }));
        }
    }
    // A replica that is closed or reopened during the check is found before or after it.
    let replica = host.get_replica(request.group);
    host.check_storage(request.group)?;
    let replica = match replica.or_else(|_| host.get_replica(request.group)) {
        Ok(replica) => {
            let mut report = replica.get_report().await?;
            report.disk.space = host.get_space_level();
            report.leadership = Some(host.describe_leadership());
            Some(report)
        }
        // A host that is shutting down has closed its replicas, and must not look like an empty disk.
        Err(refusal) if host.shutdown.is_cancelled() => return Err(refusal),
        Err(_) => None,
    };
    let referrals = if replica.is_none() && request.names.is_empty() {
        list_referrals(&host, request.group).await
    } else {
        request
            .names
            .iter()
            .filter_map(|name| host.peers.get_contact(name))
            .collect()
    };
    Ok(NodeReport {
        may_vote: host.may_vote,
        member: host.member.clone(),
        has_seen_cluster: host.peers.has_seen_cluster(),
        replica,
        tombstone: host.tombstones.read().get(&request.group).copied(),
        damage: host.get_damage_cause(request.group),
        referrals,
        fences: host.peers.fences.list_tickets(),
    })
}

/// Returns the voters of `group` if this node has the group directory, and otherwise nodes that do.
async fn list_referrals(host: &Host, group: GroupId) -> Vec<Member> {
    if let Ok(replica) = host.get_replica(GroupId::Cluster)
        && !replica.store.activity.is_slow()
        && let Ok(Some(record)) =
            run_blocking(move || get_group(&replica.store.get_view(), group)).await
    {
        return record.voters.into_values().collect();
    }
    host.client.discovery.list_voters(GroupId::Cluster)
}
