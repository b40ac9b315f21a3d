//! Calls to other nodes by name, at their most recently reported addresses.
//!
//! A reported address is only a hint: the transport checks the certified name of whoever answers.
//! A node whose certificate does not allow voting is believed only about addresses.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clast_rpc::{CallError, Client, Method, Payload, Peer, TransportError};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;

use crate::GroupId;
use crate::fences::Fences;
use crate::protocol::{Inspect, NodeReport, Refusal, ReplicaReport};
use crate::types::{Member, Members, ReplicaId};

const INSPECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Makes a leader's polls longer than an Ethernet frame. If its link drops such packets, no client can
/// reach it, and a poll then holds up the short heartbeats that would keep it in the lead.
const POLL_PADDING_LENGTH: usize = 1500;
/// Bounds the contacts of a process that outlives many nodes.
const CONTACT_LIFETIME: Duration = Duration::from_hours(24);

pub(crate) struct Peers {
    pub rpc: Client,
    pub fences: Fences,
    seeds: Vec<SocketAddr>,
    own_address: Option<SocketAddr>,
    /// Nodes that have inspected this process or answered it, and the last time, by name.
    contacts: Mutex<HashMap<String, (Member, Instant)>>,
    has_seen_cluster: AtomicBool,
}

impl Peers {
    pub(crate) fn new(
        rpc: Client,
        fences: Fences,
        seeds: Vec<SocketAddr>,
        own_address: Option<SocketAddr>,
    ) -> Self {
        Self {
            rpc,
            fences,
            seeds,
            own_address,
            contacts: Mutex::default(),
            has_seen_cluster: AtomicBool::new(false),
        }
    }

    /// Whether this process, or one that it has spoken to, has evidence that a cluster exists.
    pub(crate) fn has_seen_cluster(&self) -> bool {
        self.has_seen_cluster.load(Ordering::Relaxed)
    }

    pub(crate) fn mark_cluster_seen(&self) {
        self.has_seen_cluster.store(true, Ordering::Relaxed);
    }

    pub(crate) fn record_contact(&self, member: Member) {
        let mut contacts = self.contacts.lock();
        if contacts
            .insert(member.name.clone(), (member, Instant::now()))
            .is_none()
        {
            contacts.retain(|_, (_, seen_at)| seen_at.elapsed() < CONTACT_LIFETIME);
        }
    }

    pub(crate) fn get_contact(&self, name: &str) -> Option<Member> {
        Some(self.contacts.lock().get(name)?.0.clone())
    }

    /// Lists the contacts, the most recent first.
    pub(crate) fn list_contacts(&self) -> Vec<Member> {
        let contacts = self.contacts.lock();
        let by_time = contacts.values().sorted_by_key(|(_, seen_at)| seen_at);
        by_time.rev().map(|(member, _)| member.clone()).collect()
    }

    pub(crate) fn list_seeds(&self) -> Vec<Peer> {
        self.seeds.iter().copied().map(Peer::from_seed).collect()
    }

    /// Returns the address that `member` last reported, if it differs from `member.address`.
    pub(crate) fn get_changed_address(&self, member: &Member) -> Option<SocketAddr> {
        let address = self.contacts.lock().get(&member.name)?.0.address;
        (address != member.address).then_some(address)
    }

    /// Returns every known address of `members`, the reported one first.
    pub(crate) fn resolve_members<'a>(
        &self,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> Vec<Peer> {
        let resolve_member = |member: &'a Member| {
            let addresses = self
                .get_changed_address(member)
                .into_iter()
                .chain([member.address]);
            addresses.map(|address| Peer::new(member.name.as_str(), address))
        };
        members.into_iter().flat_map(resolve_member).collect()
    }

    /// Calls `member` at its reported address or, if the request cannot be sent, at `member.address`.
    pub(crate) async fn call_member<M: Method>(
        &self,
        member: &Member,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Response, CallError<M::Error>> {
        let call_address = async |address| {
            let peer = Peer::new(member.name.as_str(), address);
            let (response, _, responder) = self
                .rpc
                .call_and_identify(&peer, request, Payload::empty(), timeout)
                .await?;
            if !responder.may_vote {
                let reason = format!("{} may not vote", responder.name);
                return Err(CallError::OutcomeUnknown(TransportError::Protocol(reason)));
            }
            Ok(response)
        };
        let Some(changed_address) = self.get_changed_address(member) else {
            return call_address(member.address).await;
        };
        match call_address(changed_address).await {
            Err(CallError::NotSent(_)) => {}
            result => return result,
        }
        let response = call_address(member.address).await?;
        self.record_contact(member.clone());
        Ok(response)
    }

    /// Asks `peer` about `group` and about the addresses of `names`.
    pub(crate) async fn inspect_peer(
        &self,
        peer: Peer,
        group: GroupId,
        names: &[String],
    ) -> Option<NodeReport> {
        self.try_inspect_peer(peer, group, names).await.ok()
    }

    /// Like [`Self::inspect_peer`], but returns the cause of a failure.
    pub(crate) async fn try_inspect_peer(
        &self,
        peer: Peer,
        group: GroupId,
        names: &[String],
    ) -> Result<NodeReport, CallError<Refusal>> {
        self.send_inspection(peer, self.build_inspection(group, names))
            .await
    }

    /// Returns the reports of those `members` of `group` that answer and run under their ID.
    pub(crate) async fn inspect_instances(
        &self,
        group: GroupId,
        members: &Members,
    ) -> BTreeMap<ReplicaId, ReplicaReport> {
        let request = &Inspect {
            padding: " ".repeat(POLL_PADDING_LENGTH),
            ..self.build_inspection(group, &[])
        };
        let calls = members.iter().map(|(&id, member)| async move {
            let report = self.call_member(member, request, INSPECT_TIMEOUT).await;
            let report = report.ok()?.replica?;
            (report.instance.as_ref()?.id == id).then_some((id, report))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Tells `peer` that this node leads the cluster group.
    pub(crate) async fn announce_leadership(&self, peer: Peer) -> Option<NodeReport> {
        let request = Inspect {
            is_cluster_leader: true,
            ..self.build_inspection(GroupId::Cluster, &[])
        };
        self.send_inspection(peer, request).await.ok()
    }

    fn build_inspection(&self, group: GroupId, names: &[String]) -> Inspect {
        Inspect {
            group,
            caller_address: self.own_address,
            has_seen_cluster: self.has_seen_cluster(),
            names: names.to_vec(),
            fences: self.fences.list_tickets(),
            is_cluster_leader: false,
            padding: String::new(),
        }
    }

    async fn send_inspection(
        &self,
        peer: Peer,
        request: Inspect,
    ) -> Result<NodeReport, CallError<Refusal>> {
        let result = self
            .rpc
            .call_and_identify(&peer, &request, Payload::empty(), INSPECT_TIMEOUT)
            .await;
        let (mut report, _, responder) =
            result.inspect_err(|error| tracing::trace!(%peer, %error, "inspection failed"))?;
        report.member.name.clone_from(&responder.name);
        report.member.site.clone_from(&responder.site);
        report.may_vote = responder.may_vote;
        if !responder.may_vote {
            (report.replica, report.tombstone) = (None, None);
        }
        self.fences.receive_tickets(report.fences.clone()).await;
        if report.has_seen_cluster {
            self.mark_cluster_seen();
        }
        self.record_contact(report.member.clone());
        Ok(report)
    }
}

#[cfg(test)]
pub(crate) mod tests;
