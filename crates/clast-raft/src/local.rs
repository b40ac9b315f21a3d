//! Runs a state machine without replication.

use std::path::Path;
use std::sync::Arc;

use clast_rpc::{FormatVersion, Identity};

use crate::machine::{MachineError, StateMachine, apply_command};
use crate::storage::{ReadView, Store, StoreError, Transaction};

/// One state machine on a real store without Raft, for tests and bulk loading.
pub struct LocalMachine {
    machine: Arc<dyn StateMachine>,
    store: Store,
}

impl LocalMachine {
    /// Opens or creates the store in `directory`.
    pub fn open(directory: &Path, machine: Arc<dyn StateMachine>) -> Result<Self, StoreError> {
        Ok(Self {
            machine,
            store: Store::open(directory)?,
        })
    }

    /// Raises the format version, which is 1 in a new store. It may exceed
    /// [`FormatVersion::LATEST`], for the tests of an unfinished capability.
    pub fn activate_format(&mut self, version: FormatVersion) -> Result<(), StoreError> {
        let mut transaction = Transaction::new(self.get_view());
        transaction.raise_format_version(version);
        self.store.commit_transaction(transaction)
    }

    /// Authorizes and applies `command`.
    pub fn propose(&mut self, caller: &Identity, command: &[u8]) -> Result<Vec<u8>, MachineError> {
        let mut transaction = Transaction::new(self.get_view());
        (self.machine).authorize(caller, command, transaction.get_format_version())?;
        transaction.begin_command(transaction.get_applied_index() + 1);
        let outcome = apply_command(&*self.machine, command, &mut transaction)?;
        self.store.commit_transaction(transaction)?;
        outcome.map_err(MachineError::Rejected)
    }

    /// Answers `query` from the current state.
    pub fn query(&self, caller: &Identity, query: &[u8]) -> Result<Vec<u8>, MachineError> {
        self.machine.query(caller, query, &self.get_view())
    }

    /// Returns a view of the current state.
    pub fn get_view(&self) -> ReadView {
        self.store.get_view()
    }
}
