//! The interface between the Raft layer and the replicated state machines.
//!
//! The interface is byte-level and object-safe, so openraft is instantiated once for all groups.

use std::net::SocketAddr;
use std::sync::Arc;

use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use crate::storage::{ReadView, StoreError, Transaction};
use crate::types::Member;

/// A deterministic state machine that keeps all of its state in the group's key-value store.
///
/// Every method but `authorize` is called on a blocking thread.
pub trait StateMachine: Send + Sync + 'static {
    /// Checks on the leader, before anything is logged, that `caller` may propose `command`, and
    /// that the group's `active_format` can store it.
    fn authorize(
        &self,
        caller: &Identity,
        command: &[u8],
        active_format: FormatVersion,
    ) -> Result<(), MachineError>;

    /// Applies a committed `command` and returns the response.
    ///
    /// [`MachineError::Rejected`] discards the command's writes. [`MachineError::Store`] stops the
    /// replica. A command may be applied twice after a retry, so it must be idempotent or fenced.
    fn apply(&self, command: &[u8], transaction: &mut Transaction)
    -> Result<Vec<u8>, MachineError>;

    /// Answers `query` from `view`, or rejects it if `caller` may not ask.
    fn query(
        &self,
        caller: &Identity,
        query: &[u8],
        view: &ReadView,
    ) -> Result<Vec<u8>, MachineError>;

    /// Lists every registered node, including removed ones. Only the cluster machine is asked.
    fn list_candidates(&self, _view: &ReadView) -> Result<Vec<Candidate>, MachineError> {
        Ok(Vec::new())
    }
}

/// The state machines of the two kinds of group.
#[derive(Clone)]
pub struct Machines {
    /// The machine of the cluster group.
    pub cluster: Arc<dyn StateMachine>,
    /// The machine of every catalog shard.
    pub catalog: Arc<dyn StateMachine>,
}

/// A registered node, as the leaders see it when they choose voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    /// The name in the node's certificate.
    pub name: String,
    /// The site in the node's certificate.
    pub site: String,
    /// The node's advertised address.
    pub address: SocketAddr,
    /// Whether the failure detector considers the node reachable.
    pub is_up: bool,
    /// False for a draining, removed or quarantined node, which stops being a voter.
    pub is_eligible: bool,
    /// Whether the node has a maintenance window, in which it is expected to return.
    #[serde(default)]
    pub is_in_maintenance: bool,
}

impl Candidate {
    pub(crate) fn from_live_member(
        Member {
            name,
            site,
            address,
        }: Member,
    ) -> Self {
        Self {
            name,
            site,
            address,
            is_up: true,
            is_eligible: true,
            is_in_maintenance: false,
        }
    }

    pub(crate) fn to_member(&self) -> Member {
        Member {
            name: self.name.clone(),
            site: self.site.clone(),
            address: self.address,
        }
    }
}

/// Why a state machine produced no response.
#[derive(Debug, thiserror::Error)]
pub enum MachineError {
    /// The request is malformed or its caller is not authorized.
    #[error("request rejected: {0}")]
    Rejected(String),
    /// The key-value store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Applies `command`. The inner error is the reason for a rejection.
pub(crate) fn apply_command(
    machine: &dyn StateMachine,
    command: &[u8],
    transaction: &mut Transaction,
) -> Result<Result<Vec<u8>, String>, StoreError> {
    match machine.apply(command, transaction) {
        Ok(response) => Ok(Ok(response)),
        Err(MachineError::Rejected(reason)) => {
            transaction.roll_back();
            Ok(Err(reason))
        }
        Err(MachineError::Store(error)) => Err(error),
    }
}
