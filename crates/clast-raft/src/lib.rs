//! Hosts Raft groups on storage nodes, and calls them from any process.
//!
//! Every node runs a [`RaftHost`]. It holds no replica until a leader adds it as a learner, and it knows
//! nothing about the data: that belongs to a [`StateMachine`]. A [`RaftClient`] finds the leader of
//! a group from a few seed addresses. The layer also creates the cluster on first start, readmits
//! restarted voters safely (invariant I7) and replaces dead ones; `docs/consensus.md` gives the
//! rules and their limits.

// Lets unit tests share the cluster of the integration tests.
#[cfg(test)]
extern crate self as clast_raft;

mod client;
mod config;
mod directory;
mod disk_protocol;
mod fences;
mod group;
mod host;
mod local;
mod machine;
mod peers;
mod plan;
mod protocol;
mod replica;
#[cfg(feature = "fault-injection")]
pub mod simulation;
mod space;
mod state;
mod storage;
mod types;

pub use client::reachability::{VoterProbe, VoterState};
pub use client::restore::{ClusterSurvey, GroupAssessment, QuorumState, SurveyedNode};
pub use client::voters::VoterSurvey;
pub use client::{GroupDescription, MAX_COMMAND_LENGTH, RaftClient, RaftError, Reply, RequestKind};
pub use config::{HostConfig, NodeData, Timing};
pub use fjall::Slice;
pub use group::GroupId;
pub use host::{HostError, RaftHost, is_host_directory, is_unused_host_directory};
pub use local::LocalMachine;
pub use machine::{Candidate, MachineError, Machines, StateMachine};
pub use space::SpaceUsage;
pub use storage::{ReadView, StoreError, Transaction};
pub use types::{BootstrapId, LeadershipId};

/// The storage error of a node that has not opened its replicas yet. A recovery compares it, so it is part of the protocol.
pub const STORE_OPENING_MESSAGE: &str = "the metadata store is still being opened";
