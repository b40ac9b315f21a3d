//! The types with which openraft is instantiated.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use bytes::Bytes;
pub use clast_rpc::BootstrapId;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use crate::GroupId;

openraft::declare_raft_types!(
    pub(crate) TypeConfig: D = Command, R = Outcome, NodeId = ReplicaId, Node = Member
);

pub(crate) type Entry = openraft::type_config::alias::EntryOf<TypeConfig>;
pub(crate) type LogId = openraft::type_config::alias::LogIdOf<TypeConfig>;
pub(crate) type Membership = openraft::type_config::alias::MembershipOf<TypeConfig>;
pub(crate) type SnapshotMeta = openraft::type_config::alias::SnapshotMetaOf<TypeConfig>;
pub(crate) type StoredMembership = openraft::type_config::alias::StoredMembershipOf<TypeConfig>;
pub(crate) type Vote = openraft::type_config::alias::VoteOf<TypeConfig>;

/// The members of a group by Raft ID.
pub(crate) type Members = BTreeMap<ReplicaId, Member>;

/// A state machine's response, or its reason for rejecting the command.
pub(crate) type Outcome = Result<Vec<u8>, String>;

/// The Raft ID of one incarnation of one node in one group.
///
/// It is random, because a counter would repeat after the node's disk is wiped or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ReplicaId(u64);

impl ReplicaId {
    /// Belongs to no replica, and orders before every real ID.
    pub(crate) const RESERVED: Self = Self(0);

    pub(crate) fn generate() -> Self {
        Self(rand::random_range(1..=u64::MAX))
    }
}

impl From<u64> for ReplicaId {
    fn from(value: u64) -> Self {
        Self(value)
    }
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Returns whether a cluster of `origin` may take over the processes and data of `earlier_origin`.
pub(crate) fn continues_origin(origin: u64, earlier_origin: u64) -> bool {
    origin == earlier_origin || origin == BootstrapId::REBUILT_ORIGIN
}

/// A node's certified name and site, and its address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub name: String,
    pub site: String,
    pub address: SocketAddr,
}

/// The voters of one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupRecord {
    pub group: GroupId,
    /// Orders records before `membership_index` does, which a recovery can decrease.
    pub recovery_epoch: u32,
    /// The log index of this membership in its group; `None` until the group has had a leader.
    pub membership_index: Option<u64>,
    pub voters: Members,
    /// The version of a stored record that this one replaces even if that version is higher. It is
    /// not stored, and is ignored before [`FormatVersion::V18`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_version: Option<(u32, Option<u64>)>,
}

impl GroupRecord {
    pub(crate) fn get_version(&self) -> (u32, Option<u64>) {
        (self.recovery_epoch, self.membership_index)
    }
}

/// The log entry of one step of a comparison. The state keeps the last, for the next leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ComparisonStep {
    /// The leader's clock, in seconds since the Unix epoch.
    pub time: u64,
    /// `None` ends the comparison.
    pub range: Option<RowRange>,
}

/// The rows from `start_key` up to and including the one at which they reach `size` bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowRange {
    pub start_key: Bytes,
    pub size: u64,
}

/// The payload of a log entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// A command for the group's state machine.
    Machine(Bytes),
    /// An update of the group directory, in the cluster group only.
    RecordGroup(GroupRecord),
    /// Raises the format version in which later commands are applied.
    ActivateFormat(FormatVersion),
    /// Makes every replica keep its state at this entry, to be compared. Requires format 2.
    CompareStates(ComparisonStep),
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Machine(bytes) => write!(formatter, "command of {} bytes", bytes.len()),
            Self::CompareStates(_) => formatter.write_str("comparison step"),
            Self::RecordGroup(record) => write!(formatter, "record of group {}", record.group),
            Self::ActivateFormat(version) => write!(formatter, "activation of format {version}"),
        }
    }
}

/// Returns the voters of every configuration of `membership`.
pub(crate) fn collect_voters(membership: &StoredMembership) -> Members {
    membership
        .voter_ids()
        .filter_map(|id| Some((id, membership.get_node(&id)?.clone())))
        .collect()
}

/// One term of one running replica. A restore from a backup can repeat a term and a replica ID, but
/// not this value. The default value matches no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeadershipId {
    pub(crate) instance_nonce: u64,
    pub(crate) term: u64,
}
