//! One node's copy of one group, and the transitions that invariant I7 allows it.
//!
//! A replica that is opened from disk runs no Raft instance, so it neither votes nor answers: the
//! disk may be an old copy. It starts again under a new ID when a leader enlists it, or under an
//! earlier ID after a cold start has fenced it.

#[cfg(feature = "fault-injection")]
mod faults;
mod instance;
mod network;
mod read_barrier;
mod restore;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine};
use openraft::{EntryPayload, RaftLogReader, StorageHelper};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::peers::Peers;
use crate::protocol::{LogSummary, Refusal, ReplicaReport, Resume};
use crate::storage::{
    LogStore, StateStore, Store, StoreError, create_directory, read_file, remove_file,
    run_blocking, write_file,
};
use crate::types::{BootstrapId, Entry, LogId, Members, Membership, ReplicaId, Vote};
use crate::{GroupId, Machines, StateMachine};
pub(crate) use instance::{Instance, LEADER_LEASE};

/// A replica directory without this file is the remains of an interrupted creation or deletion.
const IDENTITY_FILE: &str = "identity";
const MAX_INCARNATION_COUNT: usize = 32;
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
        self.get_instance().is_none_or(|instance| {
            instance.get_report().leaderless_duration >= MAX_LEADERLESS_DURATION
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

    /// Runs the replica under a new ID, which no membership lists yet.
    pub(crate) async fn start_incarnation(&self) -> Result<ReplicaId, Refusal> {
        let mut lifecycle = self.lock_lifecycle().await?;
        let id = ReplicaId::generate();
        let mut identity = lifecycle.identity.clone();
        identity.incarnations.push(id);
        identity.incarnations.drain(
            ..identity
                .incarnations
                .len()
                .saturating_sub(MAX_INCARNATION_COUNT),
        );
        write_file(&self.directory.join(IDENTITY_FILE), &identity)
            .await
            .map_err(Refusal::from_transient)?;
        *lifecycle = Lifecycle {
            identity,
            fenced_term: None,
        };
        self.stop_instance().await;
        self.start_instance(id, None).await?;
        tracing::info!(group = %self.group, %id, "started a new incarnation");
        Ok(id)
    }

    /// Writes the group's first entry, which is the same on all `voters`, if the log is empty.
    ///
    /// Only a disk that was enlisted as one of `voters` accepts it, so a repeated request can never
    /// create an empty copy of the group on wiped nodes.
    pub(crate) async fn initialize_log(&self, voters: Members) -> Result<(), Refusal> {
        let lifecycle = self.lock_lifecycle().await?;
        if !lifecycle
            .identity
            .incarnations
            .iter()
            .any(|id| voters.contains_key(id))
        {
            return Err(Refusal::UnknownReplica);
        }
        if self.summarize_log().await?.last_log_id.is_some() {
            return Ok(());
        }
        let membership = Membership::new(vec![voters.keys().copied().collect()], voters)
            .map_err(|error| Refusal::Rejected(error.to_string()))?;
        let log_id = LogId::new(Vote::new(0, ReplicaId::RESERVED).leader_id, 0);
        self.run_while_stopped(async {
            if self.summarize_log().await?.last_log_id.is_none() {
                let entry = Entry {
                    log_id,
                    payload: EntryPayload::Membership(membership),
                };
                self.log
                    .clone()
                    .blocking_append([entry])
                    .await
                    .map_err(Refusal::from_transient)?;
            }
            Ok(())
        })
        .await
    }

    /// Durably moves to `term`, after which no earlier leader or candidate can count this replica.
    pub(crate) async fn fence_term(&self, term: u64) -> Result<ReplicaReport, Refusal> {
        let mut lifecycle = self.lock_lifecycle().await?;
        let report = self
            .run_while_stopped(async {
                let report = self.build_report(&lifecycle).await?;
                if report.log.term >= term {
                    return Err(Refusal::Unavailable(format!(
                        "term {term} is not above the current term {}",
                        report.log.term
                    )));
                }
                let vote = Vote::new(term, ReplicaId::RESERVED);
                self.log
                    .clone()
                    .save_vote(&vote)
                    .await
                    .map_err(Refusal::from_transient)?;
                Ok(report)
            })
            .await?;
        lifecycle.fenced_term = Some(term);
        Ok(report)
    }

    /// Runs the replica under an ID that it had before, as the cold start that fenced it decided.
    pub(crate) async fn resume_incarnation(&self, request: Resume) -> Result<(), Refusal> {
        let Resume {
            term,
            id,
            best_log_id,
            ..
        } = request;
        let lifecycle = self.lock_lifecycle().await?;
        if lifecycle.fenced_term != Some(term) || !lifecycle.identity.incarnations.contains(&id) {
            return Err(Refusal::Unavailable(format!(
                "replica {id} is not fenced at term {term}"
            )));
        }
        if self
            .get_instance()
            .is_none_or(|instance| instance.id != id || instance.is_behind())
        {
            self.stop_instance().await;
            self.start_instance(id, best_log_id).await?;
            tracing::info!(group = %self.group, %id, term, "resumed after a cold start");
        }
        Ok(())
    }

    /// Closes the replica and makes its directory invalid, if `is_obsolete` holds once it has stopped.
    pub(crate) async fn invalidate_if(
        &self,
        is_obsolete: impl Fn(&LogSummary) -> bool,
    ) -> Result<bool, Refusal> {
        let _lifecycle = self.lock_lifecycle().await?;
        if !is_obsolete(&self.summarize_log().await?) {
            return Ok(false);
        }
        // If an entry arrives in between, the replica stays stopped until its leader enlists it again.
        self.stop_instance().await;
        if !is_obsolete(&self.summarize_log().await?) {
            return Ok(false);
        }
        remove_file(&self.directory.join(IDENTITY_FILE))
            .await
            .map_err(Refusal::from_transient)?;
        self.closed.cancel();
        let (store_closed, directory) = (self.store.closed.clone(), self.directory.clone());
        tokio::spawn(async move {
            store_closed.cancelled().await;
            if let Err(error) = tokio::fs::remove_dir_all(&directory).await {
                tracing::warn!(directory = %directory.display(), %error, "cannot delete a replica");
            }
        });
        Ok(true)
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

    /// Runs `operation` with exclusive access to the storage, then restarts the instance, if any.
    async fn run_while_stopped<T>(
        &self,
        operation: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let stopped = self
            .stop_instance()
            .await
            .map(|instance| (instance.id, instance.best_log_id));
        let result = operation.await;
        if let Some((id, best_log_id)) = stopped {
            self.start_instance(id, best_log_id).await?;
        }
        result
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
