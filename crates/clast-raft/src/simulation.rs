//! A model of the Raft groups for the simulation: one unreplicated state machine for each.
//!
//! Every node answers the client protocol from that shared state, so leader discovery,
//! retries, fences and restores run the real [`RaftClient`]. The simulation decides who votes and leads, and
//! when a group loses its quorum.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::{Bundle, FormatVersion, Identity, Method, Payload, Router};
use openraft::vote::RaftLeaderId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;

use crate::fences::FenceTicket;
use crate::protocol::{
    DescribeHost, Execute, FenceGroup, HostReport, Inspect, InstanceReport, LogSummary, NodeReport,
    Operation, Refusal, ReplicaReport, RestoreGroup,
};
use crate::types::{LogId, Member, Members, Membership, ReplicaId, StoredMembership, Vote};
use crate::{
    BootstrapId, GroupId, LocalMachine, MachineError, Machines, RaftClient, Reply, StateMachine,
};

const ORIGIN: u64 = 1;

struct LogEntry {
    caller: Arc<Identity>,
    format: FormatVersion,
    command: Bytes,
}

struct Group {
    directory: PathBuf,
    machine: Arc<dyn StateMachine>,
    state: LocalMachine,
    log: Vec<LogEntry>,
    applied_index: watch::Sender<u64>,
    bootstrap_id: BootstrapId,
    fence: Option<FenceTicket>,
    has_quorum: bool,
    /// The leader or, without a quorum, the only node that still has a replica.
    primary: Option<String>,
}

impl Group {
    fn append_entry(&mut self, entry: LogEntry) -> Result<Reply, MachineError> {
        self.activate_format(entry.format)?;
        let result = self.state.propose(&entry.caller, &entry.command);
        self.log.push(entry);
        (self.applied_index).send_replace(self.state.get_view().get_applied_index());
        Ok(self.build_reply(result?))
    }

    fn activate_format(&mut self, format: FormatVersion) -> Result<(), MachineError> {
        if self.state.get_view().get_format_version() < format {
            self.state.activate_format(format)?;
        }
        Ok(())
    }

    fn build_reply(&self, body: Vec<u8>) -> Reply {
        Reply {
            applied_index: *self.applied_index.borrow(),
            body: body.into(),
        }
    }
}

/// The groups of one simulated cluster. Methods panic if a store cannot be created.
pub struct SimulatedGroups {
    groups: BTreeMap<GroupId, Mutex<Group>>,
    nodes: Members,
    membership: Mutex<Arc<StoredMembership>>,
}

impl SimulatedGroups {
    /// Creates leaderless groups in `directory`. `nodes` has the name, site and address of each node.
    pub fn new(
        directory: &Path,
        machines: &Machines,
        catalog_shard_count: u32,
        nodes: impl Iterator<Item = (String, String, SocketAddr)>,
    ) -> Arc<Self> {
        let members = nodes.map(|(name, site, address)| Member {
            name,
            site,
            address,
        });
        let nodes = Members::from_iter((1..).map(ReplicaId::from).zip(members));
        let shards =
            (0..catalog_shard_count).map(|index| (GroupId::Catalog(index), &machines.catalog));
        let groups = shards
            .chain([(GroupId::Cluster, &machines.cluster)])
            .map(|(id, machine)| {
                let directory = directory.join(id.to_string());
                let group = Group {
                    state: create_state(&directory, machine),
                    directory,
                    machine: machine.clone(),
                    log: Vec::new(),
                    applied_index: watch::Sender::new(0),
                    bootstrap_id: BootstrapId::from_origin(ORIGIN),
                    fence: None,
                    has_quorum: true,
                    primary: None,
                };
                (id, Mutex::new(group))
            });
        Arc::new(Self {
            groups: groups.collect(),
            nodes,
            membership: Mutex::default(),
        })
    }

    /// Lists the `cluster` group and the catalog shards.
    pub fn list_groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    /// Makes the nodes whose name `is_voter` the voters of every group.
    pub fn set_voters(&self, is_voter: impl Fn(&str) -> bool) {
        let mut voters = self.nodes.clone();
        voters.retain(|_, node| is_voter(&node.name));
        let membership = Membership::new(vec![voters.keys().copied().collect()], voters);
        let membership = membership.expect("there is a voter");
        *self.membership.lock() = Arc::new(StoredMembership::new(None, membership));
    }

    /// Returns the name of the leader of `group`.
    pub fn get_leader(&self, group: GroupId) -> Option<String> {
        let group = self.lock_group(group);
        group.primary.clone().filter(|_| group.has_quorum)
    }

    /// Makes the node `name` lead `group`, if that has a quorum.
    pub fn set_leader(&self, group: GroupId, name: &str) {
        let mut group = self.lock_group(group);
        if group.has_quorum {
            group.primary = Some(name.to_owned());
        }
    }

    /// Returns the number of commands in the log of `group`.
    pub fn get_log_length(&self, group: GroupId) -> usize {
        self.lock_group(group).log.len()
    }

    /// Destroys all replicas of `group`, except that `survivor` names a node and the number of
    /// commands that it keeps.
    pub fn destroy_quorum(&self, group: GroupId, survivor: Option<(String, usize)>) {
        let group = &mut *self.lock_group(group);
        let (name, log_length) = survivor.unzip();
        (group.has_quorum, group.primary) = (false, name);
        group.directory.add_extension("next");
        group.state = create_state(&group.directory, &group.machine);
        group.applied_index = watch::Sender::new(0);
        for entry in std::mem::take(&mut group.log)
            .into_iter()
            .take(log_length.unwrap_or(0))
        {
            // A command that was rejected is rejected again.
            let _ = group.append_entry(entry);
        }
    }

    /// Answers `query` from the current state of `group`.
    pub fn run_query(
        &self,
        group: GroupId,
        caller: &Identity,
        query: &[u8],
    ) -> Result<Reply, MachineError> {
        let group = self.lock_group(group);
        Ok(group.build_reply(group.state.query(caller, query)?))
    }

    /// Registers the client protocol of the node with `bundle`, whose own client is `client`.
    pub fn register_methods(
        self: &Arc<Self>,
        bundle: &Bundle,
        client: RaftClient,
        router: &mut Router,
    ) {
        let member = (self.nodes.iter()).find(|(_, member)| member.name == bundle.identity().name);
        let (&id, member) = member.expect("the node is known");
        let tickets = self
            .groups
            .values()
            .filter_map(|group| group.lock().fence.clone());
        client
            .discovery
            .peers
            .fences
            .insert_tickets(tickets.collect());
        let host = Arc::new(SimulatedHost {
            groups: self.clone(),
            client,
            id,
            member: member.clone(),
        });
        host.register_method(router, SimulatedHost::handle_inspect);
        host.register_method(router, SimulatedHost::handle_describe);
        host.register_method(router, SimulatedHost::handle_fence);
        host.register_method(router, SimulatedHost::handle_restore);
        router.register(move |caller, request, body| {
            host.clone().execute_operation(caller, request, body)
        });
    }

    fn lock_group(&self, group: GroupId) -> MutexGuard<'_, Group> {
        self.groups[&group].lock()
    }
}

fn create_state(directory: &Path, machine: &Arc<dyn StateMachine>) -> LocalMachine {
    LocalMachine::open(directory, machine.clone()).expect("cannot create the store of a group")
}

struct SimulatedHost {
    groups: Arc<SimulatedGroups>,
    client: RaftClient,
    id: ReplicaId,
    member: Member,
}

type Handler<M> = fn(&SimulatedHost, Arc<Identity>, M) -> Result<<M as Method>::Response, Refusal>;

impl SimulatedHost {
    fn register_method<M: Method<Error = Refusal>>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: Handler<M>,
    ) {
        let host = self.clone();
        router.register(move |caller, request, _| {
            let result = handler(&host, caller, request);
            std::future::ready(result.map(|response| (response, Payload::empty())))
        });
    }

    fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.groups.nodes.values()
    }

    fn describe_replica(&self, group: GroupId) -> Option<ReplicaReport> {
        let group = self.groups.lock_group(group);
        let primary =
            (self.list_members()).find(|member| group.primary.as_ref() == Some(&member.name));
        let is_primary = primary == Some(&self.member);
        let leader_id = Vote::new(1, self.id).leader_id.to_committed();
        let log_id = LogId::new(leader_id, *group.applied_index.borrow());
        let membership = &*self.groups.membership.lock();
        (group.has_quorum || is_primary).then(|| ReplicaReport {
            bootstrap_id: group.bootstrap_id,
            incarnations: vec![self.id],
            log: LogSummary::new(1, Some(log_id), membership, membership),
            instance: group.has_quorum.then(|| InstanceReport {
                id: self.id,
                is_leader: is_primary,
                leader: primary.cloned(),
                leaderless_duration: Duration::ZERO,
                is_behind: false,
            }),
            is_damaged: false,
            needs_comparison: false,
            lost_log_id: None,
            disk: Default::default(),
            leadership: None,
        })
    }

    fn handle_inspect(&self, _: Arc<Identity>, request: Inspect) -> Result<NodeReport, Refusal> {
        let fences = &self.client.discovery.peers.fences;
        fences.insert_tickets(request.fences);
        Ok(NodeReport {
            may_vote: true,
            member: self.member.clone(),
            has_seen_cluster: true,
            replica: self.describe_replica(request.group),
            tombstone: None,
            damage: None,
            referrals: Vec::new(),
            fences: fences.list_tickets(),
        })
    }

    fn handle_describe(&self, _: Arc<Identity>, _: DescribeHost) -> Result<HostReport, Refusal> {
        let groups = self.client.list_groups();
        Ok(HostReport {
            member: self.member.clone(),
            may_vote: true,
            origin: Some(ORIGIN),
            data_recovery_epoch: None,
            fences: self.client.discovery.peers.fences.list_tickets(),
            replicas: groups
                .filter_map(|group| Some((group, self.describe_replica(group)?)))
                .collect(),
            storage_errors: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            contacts: self.list_members().cloned().collect(),
        })
    }

    fn handle_fence(
        &self,
        _: Arc<Identity>,
        request: FenceGroup,
    ) -> Result<Option<ReplicaReport>, Refusal> {
        let fences = &self.client.discovery.peers.fences;
        fences.insert_tickets(vec![request.ticket.clone()]);
        if !fences.list_tickets().contains(&request.ticket) {
            return Err(Refusal::Rejected("another recovery is running".to_owned()));
        }
        let mut group = self.groups.lock_group(request.group);
        if fences.is_superseded(request.group, group.bootstrap_id) {
            (group.has_quorum, group.fence) = (false, Some(request.ticket));
        }
        drop(group);
        Ok(self.describe_replica(request.group))
    }

    fn handle_restore(&self, caller: Arc<Identity>, request: RestoreGroup) -> Result<(), Refusal> {
        let fenced_epoch = self.client.discovery.peers.fences.get_epoch(request.group);
        let mut group = self.groups.lock_group(request.group);
        if request.bootstrap_id.recovery_epoch != fenced_epoch
            || group.bootstrap_id.recovery_epoch >= fenced_epoch
        {
            return Err(Refusal::Rejected(
                "the group is not fenced at this epoch".to_owned(),
            ));
        }
        (group.has_quorum, group.bootstrap_id) = (true, request.bootstrap_id);
        group.primary = Some(self.member.name.clone());
        let (format, command) = (self.client.get_active_format(), request.command);
        group.append_entry(LogEntry {
            caller,
            format,
            command,
        })?;
        Ok(())
    }

    fn lock_led_group(&self, group: GroupId) -> Result<MutexGuard<'_, Group>, Refusal> {
        Some(self.groups.lock_group(group))
            .filter(|group| group.has_quorum && group.primary.as_ref() == Some(&self.member.name))
            .ok_or_else(|| Refusal::from_transient("the node is not the leader"))
    }

    async fn execute_operation(
        self: Arc<Self>,
        caller: Arc<Identity>,
        request: Execute,
        body: Bytes,
    ) -> Result<(u64, Payload), Refusal> {
        if let Operation::Watch { after_index, wait } = request.operation {
            let mut index = self
                .lock_led_group(request.group)?
                .applied_index
                .subscribe();
            let _ = tokio::time::timeout(wait, index.wait_for(|&index| index > after_index)).await;
        }
        let format = self.client.get_active_format();
        let mut group = self.lock_led_group(request.group)?;
        let reply = match request.operation {
            Operation::Propose => {
                if (request.recovery_epoch)
                    .is_some_and(|epoch| epoch < group.bootstrap_id.recovery_epoch)
                {
                    return Err(Refusal::from_transient("the command precedes a recovery"));
                }
                group.append_entry(LogEntry {
                    caller,
                    format,
                    command: body,
                })?
            }
            Operation::Watch { after_index, .. } if *group.applied_index.borrow() < after_index => {
                return Err(Refusal::from_transient(
                    "the applied index is below after_index",
                ));
            }
            Operation::Query | Operation::Watch { .. } => {
                group.activate_format(format)?;
                group.build_reply(group.state.query(&caller, &body)?)
            }
            _ => {
                return Err(Refusal::Rejected(
                    "the operation is not simulated".to_owned(),
                ));
            }
        };
        Ok((reply.applied_index, reply.body.into()))
    }
}
