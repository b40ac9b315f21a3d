//! The RPC methods of the Raft layer.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::{Lane, Method, Role};
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::GroupId;
use crate::fences::FenceTicket;
use crate::space::SpaceLevel;
use crate::storage::{ExportDescription, RangeDigest, RowChunk};
use crate::types::{
    BootstrapId, Entry, GroupRecord, LeadershipId, LogId, Member, Members, ReplicaId, SnapshotMeta,
    StoredMembership, TypeConfig, Vote,
};

/// Why a node did not carry out a request.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    /// The node has restarted or deleted the replica.
    #[error("the node is not running the addressed replica")]
    UnknownReplica,
    /// A retry may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// A retry would fail again.
    #[error("{0}")]
    Rejected(String),
    /// The node's metadata disk is stalled, full or has failed. Requires format 2.
    #[error("{0}")]
    Storage(String),
    /// The request names another [`Execute::leadership`]. Has the current one.
    #[error("the leadership has changed")]
    OtherLeadership(LeadershipId),
}

impl Refusal {
    pub(crate) fn from_transient(error: impl ToString) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Returns the reason for refusing the node `name`.
pub(crate) fn describe_refusal(group: GroupId, name: &str) -> String {
    format!("{name} is not a member of group {group}")
}

/// An openraft message for one incarnation. Any other incarnation on the node refuses it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Addressed<T> {
    pub group: GroupId,
    pub target: ReplicaId,
    pub message: T,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub request: VoteRequest<TypeConfig>,
    pub is_pre_vote: bool,
}

/// Makes a replica take one step towards `log_id`, which the leader with `vote` has applied. The
/// response is the replica's vote once it has applied that entry too.
#[derive(Serialize, Deserialize)]
pub(crate) struct CatchUp {
    pub vote: Vote,
    pub log_id: LogId,
    /// The members to copy from, the preferred one first.
    pub sources: Vec<Member>,
}

/// A message to the source of a copy, under whichever ID it runs, if any.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForSource<T> {
    pub group: GroupId,
    pub bootstrap_id: BootstrapId,
    pub message: T,
}

/// Asks for an export that includes the entry at `min_index`.
#[derive(Serialize, Deserialize)]
pub(crate) struct OpenExport {
    pub min_index: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadExport {
    pub export_id: u64,
    pub start_key: Bytes,
}

/// Asks for a batch of committed entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLog {
    pub start_index: u64,
}

/// Consecutive rows of a snapshot. Sent only before [`clast_rpc::FormatVersion::REPLICA_EXPORTS`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub transfer_id: u64,
    pub sequence: u64,
    pub rows: Vec<(Bytes, Bytes)>,
}

/// Installs the rows that the transfer's `chunk_count` chunks carried.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstallSnapshot {
    pub transfer_id: u64,
    pub chunk_count: u64,
    pub vote: Vote,
    pub meta: SnapshotMeta,
}

/// Asks a replica to hash the range of the comparison step at log index `index`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ComputeDigest {
    pub index: u64,
}

/// Tells a replica whether its rows from `start_key` to `end_key` differ from the majority's.
#[derive(Serialize, Deserialize)]
pub(crate) struct RangeVerdict {
    pub start_key: Bytes,
    /// `None` is the end of the state.
    pub end_key: Option<Bytes>,
    pub is_divergent: bool,
}

/// Asks a node what it knows about a group, and tells it about the caller.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect {
    pub group: GroupId,
    /// The caller's advertised address; gateways have none.
    pub caller_address: Option<SocketAddr>,
    pub has_seen_cluster: bool,
    /// Whether the caller announces itself as the leader of the cluster group.
    #[serde(default)]
    pub is_cluster_leader: bool,
    /// Nodes whose current addresses the caller needs.
    pub names: Vec<String>,
    pub fences: Vec<FenceTicket>,
    /// Ignored by the receiver.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub padding: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    /// Taken from the responder's certificate.
    #[serde(skip)]
    pub may_vote: bool,
    pub member: Member,
    pub has_seen_cluster: bool,
    pub replica: Option<ReplicaReport>,
    pub tombstone: Option<Tombstone>,
    /// Why the node's replica is damaged, from the detection until a rebuilt one votes.
    #[serde(default)]
    pub damage: Option<String>,
    /// The nodes that `Inspect::names` listed or, if it was empty, the nodes to ask next.
    pub referrals: Vec<Member>,
    pub fences: Vec<FenceTicket>,
}

/// What a node keeps of a deleted replica, so that its answer cannot support the cold start of an
/// obsolete membership.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tombstone {
    pub bootstrap_id: BootstrapId,
    /// A committed membership entry that does not list the node.
    pub log_id: Option<LogId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaReport {
    pub bootstrap_id: BootstrapId,
    /// The IDs under which this disk has run, oldest first.
    pub incarnations: Vec<ReplicaId>,
    pub log: LogSummary,
    /// `None` for a replica that has not run since its process started.
    pub instance: Option<InstanceReport>,
    /// Whether the state is damaged. The log is not, or there would be no report.
    #[serde(default)]
    pub is_damaged: bool,
    /// Whether the state can be compared with the others, and has never been in full.
    #[serde(default)]
    pub needs_comparison: bool,
    /// Set if the replica replaces a damaged one under the same IDs, which acknowledged no later entry.
    #[serde(default)]
    pub lost_log_id: Option<LogId>,
    #[serde(default)]
    pub disk: DiskReport,
    /// Nodes of the previous release omit it.
    #[serde(default)]
    pub leadership: Option<LeadershipReport>,
}

/// What a leader needs to know about a node before it transfers a group there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeadershipReport {
    pub led_group_count: usize,
    pub is_stopping: bool,
}

/// The condition of the disk of a replica that works.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskReport {
    pub is_slow: bool,
    pub space: SpaceLevel,
}

impl DiskReport {
    pub(crate) fn can_lead(self) -> bool {
        !self.is_slow && self.space < SpaceLevel::Full
    }
}

impl ReplicaReport {
    /// Whether the log has not yet regained the entries of the damaged replica that this one replaces.
    pub(crate) fn lacks_lost_entries(&self) -> bool {
        self.log.last_log_id < self.lost_log_id
    }

    /// Whether the replica is undamaged, and runs as a voter of its own membership.
    pub(crate) fn is_intact_voter(&self) -> bool {
        let is_voter = |instance: &InstanceReport| {
            (self.log.effective.voter_ids()).any(|id| id == instance.id)
        };
        !self.is_damaged
            && !self.lacks_lost_entries()
            && self.instance.as_ref().is_some_and(is_voter)
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.leadership.is_some_and(|report| report.is_stopping)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.instance
            .as_ref()
            .is_some_and(|instance| instance.is_leader)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub term: u64,
    pub last_log_id: Option<LogId>,
    pub effective: Arc<StoredMembership>,
    /// The committed membership, if the effective one is not known to be committed.
    pub preceding: Option<Arc<StoredMembership>>,
}

impl LogSummary {
    /// Lists the voters and learners of the effective and of the committed membership.
    pub(crate) fn list_members(&self) -> impl Iterator<Item = &Member> {
        let memberships = std::iter::once(&self.effective).chain(&self.preceding);
        memberships.flat_map(|membership| membership.nodes().map(|(_, member)| member))
    }

    pub(crate) fn new(
        term: u64,
        last_log_id: Option<LogId>,
        effective: &Arc<StoredMembership>,
        committed: &Arc<StoredMembership>,
    ) -> Self {
        let preceding = (committed.log_id() != effective.log_id()).then(|| committed.clone());
        Self {
            term,
            last_log_id,
            effective: effective.clone(),
            preceding,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InstanceReport {
    pub id: ReplicaId,
    /// Whether the instance leads and a quorum has recently acknowledged it.
    pub is_leader: bool,
    pub leader: Option<Member>,
    pub leaderless_duration: Duration,
    /// Whether the log is less advanced than the best one reported at the last cold start.
    pub is_behind: bool,
}

/// Makes a node run a replica under a new ID, keeping whatever intact log and state it has.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct StartReplica {
    pub group: GroupId,
    pub fences: Vec<FenceTicket>,
    pub bootstrap_id: BootstrapId,
    /// Whether a damaged replica is kept too, because the caller cannot supply a better state.
    #[serde(default)]
    pub keeps_damaged_replica: bool,
    /// The size of the group's state, if the node should refuse the replica unless it has room for it.
    #[serde(default)]
    pub state_size: Option<u64>,
}

/// Writes the first log entry of a new group, if the replica was started as one of `voters`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Initialize {
    pub group: GroupId,
    pub voters: Members,
}

/// Starts an election without waiting for the election timeout.
#[derive(Serialize, Deserialize)]
pub(crate) struct Campaign {}

/// The first phase of a cold start: durably moves a replica to `term`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Fence {
    pub group: GroupId,
    pub term: u64,
}

/// The second phase of a cold start: runs a replica that was fenced at `term` as `id`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Resume {
    pub group: GroupId,
    pub term: u64,
    pub id: ReplicaId,
    /// The replica votes only for a log at least this advanced.
    pub best_log_id: Option<LogId>,
}

/// Asks a node about all its replicas, superseded ones included, and the nodes that it knows.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeHost {}

#[derive(Serialize, Deserialize)]
pub(crate) struct HostReport {
    pub member: Member,
    /// Taken from the responder's certificate.
    #[serde(skip)]
    pub may_vote: bool,
    /// The [`BootstrapId::origin`] of the cluster that the node has found.
    pub origin: Option<u64>,
    /// The node's [`crate::NodeData::recovery_epoch`].
    #[serde(default)]
    pub data_recovery_epoch: Option<u32>,
    pub fences: Vec<FenceTicket>,
    pub replicas: BTreeMap<GroupId, ReplicaReport>,
    /// Why the node cannot tell whether it has a replica of a group, or create one.
    #[serde(default)]
    pub storage_errors: BTreeMap<GroupId, String>,
    /// Nodes of the previous release omit them.
    #[serde(default)]
    pub tombstones: BTreeMap<GroupId, Tombstone>,
    pub contacts: Vec<Member>,
}

/// The first phase of a restore: durably stops the replica that `ticket` supersedes.
#[derive(Serialize, Deserialize)]
pub(crate) struct FenceGroup {
    pub group: GroupId,
    pub ticket: FenceTicket,
    /// Set when the request is repeated after the restore, so that the node can refer to the group.
    pub first_voter: Option<Member>,
}

/// The second phase of a restore: makes the node the only voter, with `command` next in its log.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreGroup {
    pub group: GroupId,
    pub bootstrap_id: BootstrapId,
    pub command: Bytes,
}

/// A client request, usually for a group's leader. The command or query is the payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct Execute {
    pub group: GroupId,
    pub operation: Operation,
    /// A command is refused if the group has been restored since this recovery epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_epoch: Option<u32>,
    /// The request is refused under any other leadership. Earlier programs ignore this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leadership: Option<LeadershipId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Operation {
    Propose,
    Query,
    Watch {
        after_index: u64,
        wait: Duration,
    },
    RecordGroup(GroupRecord),
    #[serde(rename = "GetRoster")]
    GetCandidateTable,
    /// Any voter of `history` may answer from the state that it has applied.
    QueryFollower {
        history: BootstrapId,
    },
}

macro_rules! define_methods {
    ($($id:literal, $lane:ident, $callers:expr, $request:ty => $response:ty $(, $option:ident)?;)*) => {$(
        impl Method for $request {
            const ID: u16 = $id;
            const LANE: Lane = Lane::$lane;
            const CALLERS: &'static [Role] = $callers;
            const VOTERS_ONLY: bool = matches!($callers, [Role::Node]);
            $(const $option: bool = true;)?
            type Response = $response;
            type Error = Refusal;
        }
    )*};
}

const VOTERS: &[Role] = &[Role::Node];
const GATEWAYS: &[Role] = &[Role::Gateway];
const ALL_ROLES: &[Role] = &[Role::Node, Role::Gateway];

define_methods! {
    100, Control, VOTERS, Addressed<AppendEntriesRequest<TypeConfig>> => StreamAppendResult<TypeConfig>;
    101, Control, VOTERS, Addressed<RequestVote> => VoteResponse<TypeConfig>;
    102, Control, VOTERS, Addressed<TransferLeaderRequest<TypeConfig>> => TransferLeaderResponse<TypeConfig>;
    103, Bulk, VOTERS, Addressed<SnapshotChunk> => ();
    104, Bulk, VOTERS, Addressed<InstallSnapshot> => SnapshotResponse<TypeConfig>;
    105, Control, VOTERS, Addressed<Campaign> => ();
    106, Control, VOTERS, Addressed<ComputeDigest> => Option<RangeDigest>;
    107, Control, VOTERS, Addressed<RangeVerdict> => ();
    108, Bulk, VOTERS, Addressed<CatchUp> => Option<Vote>;
    110, Control, VOTERS, StartReplica => ReplicaId;
    111, Control, VOTERS, Initialize => ();
    112, Control, VOTERS, Fence => ReplicaReport;
    113, Control, VOTERS, Resume => ();
    115, Bulk, VOTERS, ForSource<OpenExport> => ExportDescription;
    116, Bulk, VOTERS, ForSource<ReadExport> => RowChunk;
    117, Bulk, VOTERS, ForSource<ReadLog> => Vec<Entry>;
    120, Control, ALL_ROLES, Inspect => NodeReport;
    121, Control, ALL_ROLES, Execute => u64, CANCELLABLE;
    130, Control, GATEWAYS, DescribeHost => HostReport;
    131, Control, GATEWAYS, FenceGroup => Option<ReplicaReport>;
    132, Control, GATEWAYS, RestoreGroup => ();
}
