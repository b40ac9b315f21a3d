//! The conclusions in a status report, which other modules derive from its remaining fields.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The conclusion of a [`StatusReport`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The worse of `risk` and, while a loss is not acknowledged, [`Safety::Unreadable`].
    pub safety: Safety,
    /// The state of the weakest readable chunk or Raft group. It is never [`Safety::Unreadable`].
    #[serde(default)]
    pub risk: Safety,
    /// Whether any chunk is unreadable.
    #[serde(default)]
    pub loss: Loss,
    /// A few words for `risk` and `loss`.
    pub headline: String,
    /// Site outages, refused uploads, and the sites that the cluster cannot lose.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// The reasons for `risk` and `loss`.
    pub explanation: String,
    /// What to do, most urgent first.
    pub actions: Vec<String>,
}

/// Whether the usable slots fail to decode any chunk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Every chunk can be decoded.
    #[default]
    None,
    /// An operator has acknowledged every chunk that cannot.
    Acknowledged,
    /// Some undecodable chunk is not acknowledged.
    Unacknowledged,
}

/// The state of the weakest volume or Raft group, in ascending order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safety {
    /// Every volume and every quorum survives as many losses as the profile tolerates.
    Safe,
    /// Some redundancy is missing.
    Degraded,
    /// Redundancy is missing, and at most one more loss is proven harmless or its repair fails.
    AtRisk,
    /// The usable slots cannot decode some chunk.
    Unreadable,
    /// A Raft group has no leader, or fails a query.
    #[default]
    Unknown,
}

impl fmt::Display for Safety {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Whether redundancy is being restored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepairState {
    /// No byte is missing.
    #[default]
    Idle,
    /// Every missing slot is within its repair delay or its maintenance window.
    Waiting,
    /// Slots are due or in transfer.
    Running,
    /// Some repair cannot finish without an operator. Others may be running.
    Blocked,
}

/// The progress of repair towards full redundancy.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairProgress {
    /// Whether redundancy is being restored.
    pub state: RepairState,
    /// Why `state` is `Blocked`.
    pub blocked_reason: Option<String>,
    /// The missing bytes without `in_flight_bytes`.
    pub remaining_bytes: u64,
    /// The missing bytes that uncommitted transfers had stored and audited at their last checkpoints.
    pub in_flight_bytes: u64,
    /// The part of `remaining_bytes` that is not due yet.
    pub waiting_bytes: u64,
    /// The time until the first of `waiting_bytes` are due.
    pub next_start_seconds: Option<u64>,
    /// The time that the due bytes will take at the recent rate, if `state` is `Running`.
    pub remaining_seconds: Option<u64>,
}

/// The state of one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SiteReport {
    /// The name in the certificates of its nodes.
    pub name: String,
    /// Whether all its nodes are down, and at least one of them was not drained.
    pub is_down: bool,
    /// Whether some readable chunk cannot be decoded without this site.
    pub is_needed_for_data: bool,
    /// Whether some Raft group with a leader has no quorum without this site.
    pub is_needed_for_quorum: bool,
}

/// How far the moves of a drain or a join are.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MoveProgress {
    /// The number of slots that are still to move.
    pub remaining_slot_count: usize,
    /// Their stored bytes. For a join, this is an estimate.
    pub remaining_bytes: u64,
    /// The share of the slots that have moved, unless the drain began before its format was active.
    pub percent_done: Option<usize>,
    /// The number of slots that are moving now.
    pub transfer_count: usize,
    /// The time that `remaining_bytes` take at the recent rate, once a slot has moved.
    pub remaining_seconds: Option<u64>,
    /// What else must happen before the end, as phrases.
    pub obstacles: Vec<String>,
}

/// The progress of one node that is being drained or removed, or of one disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainReport {
    /// The name of the node.
    pub node: String,
    /// The data directory, if this is the drain of one disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory: Option<String>,
    /// Whether this is a disk that works, and its node has no other that takes new slots.
    #[serde(default)]
    pub is_last_disk: bool,
    /// What is left to move.
    #[serde(flatten)]
    pub progress: MoveProgress,
    /// The number of Raft groups in which the node still votes, with a replica on the drained disks.
    pub raft_group_count: usize,
    /// Whether the current metadata lists no file and no vote on the node or disk.
    pub is_safe_to_stop: bool,
    /// A phrase for the state, such as "safe to stop".
    pub summary: String,
}

/// The progress of one node that has far fewer slots than its share, such as a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JoinReport {
    /// The name of the node.
    pub node: String,
    /// What is left to move.
    #[serde(flatten)]
    pub progress: MoveProgress,
    /// A phrase for the state.
    pub summary: String,
}

/// A node whose removal has recently finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemovalReport {
    /// The name of the node.
    pub node: String,
    /// The end of the removal in RFC 3339 format.
    pub time: String,
    /// A phrase for the state.
    pub summary: String,
}
