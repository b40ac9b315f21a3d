//! One node's copy of one group.
//!
//! A replica that is opened from disk runs no Raft instance, so it neither votes nor answers: the
//! disk may be an old copy. It starts again under a new ID when a leader enlists it, or under an
//! earlier ID after a cold start has fenced it.

mod append_stream;
#[cfg(feature = "fault-injection")]
mod faults;
mod instance;
mod network;
mod read_barrier;
mod restore;
mod transitions;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::{RaftLogReader, StorageHelper};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::peers::Peers;
use crate::protocol::{LogSummary, Refusal, ReplicaReport};
use crate::storage::{
    LogStore, StateStore, Store, StoreError, create_directory, read_file, run_blocking,
};
use crate::types::{BootstrapId, LogId, ReplicaId};
use crate::{GroupId, Machines, StateMachine};
pub(crate) use instance::{Instance, LEADER_LEASE};

/// A replica directory without this file is the remains of an interrupted creation or deletion.
const IDENTITY_FILE: &str = "identity";
/// Longer than an ordinary leader failover.
const MAX_LEADERLESS_DURATION: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize)]
struct ReplicaIdentity {
    group: GroupId,
    bootstrap_id: BootstrapId,
    /// The IDs under which this disk has run, oldest first.
    incarnations: Vec<ReplicaId>,
}

/// The state that transitions change. Its lock serializes them.
struct Lifecycle {
    identity: ReplicaIdentity,
    /// The term of the last fence in this process, unless the replica has been enlisted since.
    fenced_term: Option<u64>,
}

pub(crate) struct Replica {
    pub group: GroupId,
    pub bootstrap_id: BootstrapId,
    pub machine: Arc<dyn StateMachine>,
    pub store: Arc<Store>,
    /// Cancelled when the replica is deleted or its host shuts down.
    pub closed: CancellationToken,
    directory: PathBuf,
    log: LogStore,
    peers: Arc<Peers>,
    lifecycle: Mutex<Lifecycle>,
    instance: RwLock<Option<Arc<Instance>>>,
}

impl Replica {
    /// Opens the replica in `directory`, or deletes the directory if it is incomplete.
    pub(crate) async fn open(
        directory: PathBuf,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Option<Self>, StoreError> {
        match read_file(&directory.join(IDENTITY_FILE))? {
            Some(identity) => Self::open_store(directory, identity, machines, peers)
                .await
                .map(Some),
            None => {
                tokio::fs::remove_dir_all(&directory)
                    .await
                    .map_err(StoreError::for_path(&directory))?;
                Ok(None)
            }
        }
    }

    /// Creates an empty replica in `directory`. It becomes durable when it is first enlisted.
    pub(crate) async fn create(
        directory: PathBuf,
        group: GroupId,
        bootstrap_id: BootstrapId,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Self, StoreError> {
        create_directory(&directory).await?;
        let identity = ReplicaIdentity {
            group,
            bootstrap_id,
            incarnations: Vec::new(),
        };
        Self::open_store(directory, identity, machines, peers).await
    }

    async fn open_store(
        directory: PathBuf,
        identity: ReplicaIdentity,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Self, StoreError> {
        let store_directory = directory.join("store");
        let (store, log) = run_blocking(move || {
            let store = Arc::new(Store::open(&store_directory)?);
            LogStore::open(store.clone()).map(|log| (store, log))
        })
        .await?;
        Ok(Self {
            group: identity.group,
            bootstrap_id: identity.bootstrap_id,
            machine: match identity.group {
                GroupId::Cluster => machines.cluster.clone(),
                GroupId::Catalog(_) => machines.catalog.clone(),
            },
            store,
            closed: CancellationToken::new(),
            directory,
            log,
            peers,
            lifecycle: Mutex::new(Lifecycle {
                identity,
                fenced_term: None,
            }),
            instance: RwLock::default(),
        })
    }

    pub(crate) fn get_instance(&self) -> Option<Arc<Instance>> {
        self.instance.read().clone()
    }

    /// Whether the replica is not running, or has run without a leader for several seconds.
    pub(crate) fn is_leaderless(&self) -> bool {
        self.get_time_until_leaderless().is_zero()
    }

    /// Returns the time after which [`Self::is_leaderless`] holds unless a leader makes contact.
    pub(crate) fn get_time_until_leaderless(&self) -> Duration {
        self.get_instance().map_or(Duration::ZERO, |instance| {
            MAX_LEADERLESS_DURATION.saturating_sub(instance.get_report().leaderless_duration)
        })
    }

    /// Returns the instance with ID `id`, waiting for a transition that may be starting it.
    pub(crate) async fn find_instance(&self, id: ReplicaId) -> Result<Arc<Instance>, Refusal> {
        let get_matching_instance = || self.get_instance().filter(|instance| instance.id == id);
        if let Some(instance) = get_matching_instance() {
            return Ok(instance);
        }
        let _lifecycle = self.lock_lifecycle().await?;
        get_matching_instance().ok_or(Refusal::UnknownReplica)
    }

    pub(crate) async fn get_report(&self) -> Result<ReplicaReport, Refusal> {
        self.build_report(&*self.lock_lifecycle().await?).await
    }

    /// Stops the replica, and waits for its other users to release the database.
    pub(crate) async fn close(self: Arc<Self>) {
        let lifecycle = self.lifecycle.lock().await;
        self.closed.cancel();
        self.stop_instance().await;
        drop(lifecycle);
        let store_closed = self.store.closed.clone();
        drop(self);
        if tokio::time::timeout(CLOSE_TIMEOUT, store_closed.cancelled())
            .await
            .is_err()
        {
            tracing::warn!("a replica's database was still in use after {CLOSE_TIMEOUT:?}");
        }
    }

    /// Stops `failed`, unless a transition has already replaced it. The leader will enlist the replica again.
    pub(crate) async fn discard_instance(&self, failed: &Arc<Instance>) {
        let _lifecycle = self.lifecycle.lock().await;
        if self
            .get_instance()
            .is_some_and(|instance| Arc::ptr_eq(&instance, failed))
        {
            self.stop_instance().await;
        }
    }

    async fn lock_lifecycle(&self) -> Result<MutexGuard<'_, Lifecycle>, Refusal> {
        let lifecycle = self.lifecycle.lock().await;
        if self.closed.is_cancelled() {
            Err(Refusal::UnknownReplica)
        } else {
            Ok(lifecycle)
        }
    }

    async fn start_instance(
        &self,
        id: ReplicaId,
        best_log_id: Option<LogId>,
    ) -> Result<(), Refusal> {
        let instance = Instance::start(self, id, best_log_id).await?;
        *self.instance.write() = Some(Arc::new(instance));
        Ok(())
    }

    async fn stop_instance(&self) -> Option<Arc<Instance>> {
        let instance = self.instance.write().take()?;
        instance.stop().await;
        Some(instance)
    }

    async fn build_report(&self, lifecycle: &Lifecycle) -> Result<ReplicaReport, Refusal> {
        Ok(ReplicaReport {
            bootstrap_id: self.bootstrap_id,
            incarnations: lifecycle.identity.incarnations.clone(),
            log: self.summarize_log().await?,
            instance: self.get_instance().map(|instance| instance.get_report()),
        })
    }

    /// The caller holds the lifecycle lock.
    async fn summarize_log(&self) -> Result<LogSummary, Refusal> {
        match self.get_instance() {
            Some(instance) => Ok(instance.summarize_log()),
            None => self
                .summarize_stored_log()
                .await
                .map_err(Refusal::from_transient),
        }
    }

    async fn summarize_stored_log(&self) -> std::io::Result<LogSummary> {
        let mut log = self.log.clone();
        let mut state = self.acquire_state().await;
        let (applied_log_id, _) = state.applied_state().await?;
        let last_log_id = log.get_log_state().await?.last_log_id.max(applied_log_id);
        let term = log.read_vote().await?.map_or(0, |vote| vote.leader_id.term);
        let memberships = StorageHelper::new(&mut log, &mut state)
            .get_membership()
            .await
            .map_err(std::io::Error::other)?;
        Ok(LogSummary::new(
            term,
            last_log_id,
            memberships.effective(),
            memberships.committed(),
        ))
    }

    async fn acquire_state(&self) -> StateStore {
        StateStore::acquire(self.store.clone(), self.machine.clone()).await
    }
}
