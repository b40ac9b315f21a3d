//! openraft's state machine: applies committed entries to the store through a [`StateMachine`].

use std::io;
use std::sync::Arc;

use clast_common::task::run_blocking;
use clast_rpc::encoding::encode;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use tokio::sync::OwnedMutexGuard;

use crate::directory::record_group;
use crate::machine::{StateMachine, apply_command};
use crate::storage::{
    APPLIED_LOG_ID_KEY, COMPARISON_KEY, MEMBERSHIP_KEY, OperationKind, Severity, SnapshotData,
    Store, StoreError, Transaction, read_snapshot_meta,
};
use crate::types::{Command, Entry, LogId, Outcome, SnapshotMeta, StoredMembership, TypeConfig};

const MAX_APPLY_BATCH_LENGTH: usize = 256;

type Snapshot = SnapshotOf<TypeConfig, SnapshotData>;

#[derive(Clone)]
pub(crate) struct StateStore {
    store: Arc<Store>,
    machine: Arc<dyn StateMachine>,
    _apply_guard: Arc<OwnedMutexGuard<()>>,
}

impl StateStore {
    /// Waits until no other `StateStore` can write to `store`.
    pub(crate) async fn acquire(store: Arc<Store>, machine: Arc<dyn StateMachine>) -> Self {
        let apply_guard = store.apply_lock.clone().lock_owned().await;
        Self {
            store,
            machine,
            _apply_guard: Arc::new(apply_guard),
        }
    }

    /// Runs `operation` on a blocking thread, which keeps the apply lock until it ends.
    async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> io::Result<T> {
        let state = self.clone();
        let result = run_blocking(move || operation(&state)).await;
        if result.as_ref().is_err_and(StoreError::may_be_transient) {
            self.store.record_failed_write();
        }
        Ok(result?)
    }

    /// Once damage has prevented an entry from being applied, the state stays as it is, so that the
    /// replica can still store the log and vote. It answers no request, whatever the outcome says.
    fn apply_batch(&self, batch: Vec<EntryResponder<TypeConfig>>) -> Result<(), StoreError> {
        let _operation = self.store.activity.begin_operation(OperationKind::Write);
        let mut transaction = Transaction::new(self.store.get_view());
        let mut responses = Vec::new();
        let is_stalled = || self.store.has_damage(Severity::Stalled);
        for (entry, responder) in batch {
            let mut outcome = Ok(Vec::new());
            if !is_stalled() {
                match self.apply_entry(entry, &mut transaction) {
                    Err(error) if error.is_damage() => {
                        self.store.record_read_error(Severity::Stalled, &error);
                    }
                    result => outcome = result?,
                }
            }
            responses.extend(responder.map(|responder| (responder, outcome)));
        }
        if is_stalled() {
            self.store.refresh_view();
        } else {
            self.store.commit_transaction(transaction)?;
        }
        for (responder, outcome) in responses {
            responder.send(outcome);
        }
        Ok(())
    }

    fn apply_entry(
        &self,
        entry: Entry,
        transaction: &mut Transaction,
    ) -> Result<Outcome, StoreError> {
        transaction.begin_command(entry.log_id.index);
        transaction.put_system_value(APPLIED_LOG_ID_KEY, encode(&entry.log_id));
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(Command::Machine(command)) => {
                return apply_command(&*self.machine, &command, transaction);
            }
            EntryPayload::Normal(Command::RecordGroup(record)) => {
                record_group(transaction, record)?
            }
            EntryPayload::Normal(Command::ActivateFormat(version)) => {
                transaction.activate_format(version)?
            }
            EntryPayload::Normal(Command::CompareStates(step)) => {
                transaction.put_system_value(COMPARISON_KEY, encode(&step));
                let placeholder = Transaction::new(self.store.get_view());
                (self.store).commit_transaction(std::mem::replace(transaction, placeholder))?;
                self.store.pin_range(step);
                *transaction = Transaction::new(self.store.get_view());
            }
            EntryPayload::Membership(membership) => {
                let membership = StoredMembership::new(Some(entry.log_id), membership);
                transaction.put_system_value(MEMBERSHIP_KEY, encode(&membership));
            }
        }
        Ok(Ok(Vec::new()))
    }
}

impl RaftSnapshotBuilder<TypeConfig> for StateStore {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.run_operation(|state| {
            let view = state.store.get_view();
            Ok(Snapshot {
                meta: read_snapshot_meta(&view).inspect_err(|error| {
                    state.store.record_read_error(Severity::Unusable, error)
                })?,
                snapshot: SnapshotData::View(view),
            })
        })
        .await
    }
}

impl RaftStateMachine<TypeConfig> for StateStore {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = self.build_snapshot().await?.meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut batches = entries.ready_chunks(MAX_APPLY_BATCH_LENGTH);
        while let Some(batch) = batches.next().await {
            let batch = batch.into_iter().collect::<io::Result<_>>()?;
            self.run_operation(|state| state.apply_batch(batch)).await?;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        self.run_operation(|state| snapshot.install(state.store.clone()))
            .await
    }

    /// The current snapshot is always the current state, so no old version stays pinned.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}
