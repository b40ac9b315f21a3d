//! One node's copy of one group.
//!
//! A replica that is opened from disk runs no Raft instance, so it neither votes nor answers: the
//! disk may be an old copy. It starts again under a new ID when a leader adds it as a learner, or under an
//! earlier ID after a cold start has fenced it.

mod append_stream;
mod comparison;
mod copy_source;
mod copy_target;
#[cfg(feature = "fault-injection")]
mod faults;
mod identity;
mod instance;
mod members;
mod network;
mod restore;
#[cfg(test)]
mod tests;
mod transitions;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use clast_common::task::run_blocking;
use openraft::storage::{RaftLogStorage, RaftStateMachine};
use openraft::{RaftLogReader, StorageHelper};
use parking_lot::RwLock;
use tokio::sync::{Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;

use crate::peers::Peers;
use crate::protocol::{DiskReport, LogSummary, Refusal, ReplicaReport};
use crate::state::StateStore;
use crate::storage::{
    LogStore, Store, StoreError, add_missing_checksum, create_directory, evict_file,
    has_logged_entries,
};
use crate::types::{BootstrapId, LogId, ReplicaId};
use crate::{GroupId, Machines, StateMachine};
use copy_source::CopySource;
use copy_target::CopyTarget;
pub(crate) use identity::ReplicaIdentity;
use identity::{ComparisonResult, DELETION_FILE, IDENTITY_FILE};
pub(crate) use instance::{Instance, LEADER_LEASE};
use members::KnownMembers;
pub(crate) use members::is_in_best_log;

pub(crate) const STORE_DIRECTORY: &str = "store";
/// Longer than an ordinary leader failover.
const MAX_LEADERLESS_DURATION: Duration = Duration::from_secs(5);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The state that transitions change. Its lock serializes them.
struct Lifecycle {
    identity: ReplicaIdentity,
    /// The term of the last fence in this process, unless the replica has been restarted since.
    fenced_term: Option<u64>,
    /// The rows before this key have been compared with those of the other replicas.
    compared_end_key: Bytes,
}

pub(crate) struct Replica {
    pub group: GroupId,
    pub bootstrap_id: BootstrapId,
    pub machine: Arc<dyn StateMachine>,
    pub store: Arc<Store>,
    /// Cancelled when the replica is deleted or its host shuts down.
    pub closed: CancellationToken,
    pub directory: PathBuf,
    log: LogStore,
    peers: Arc<Peers>,
    lifecycle: Mutex<Lifecycle>,
    instance: RwLock<Option<Arc<Instance>>>,
    members: parking_lot::Mutex<KnownMembers>,
    copy_source: Arc<CopySource>,
    copy_target: Arc<Mutex<CopyTarget>>,
}

impl Replica {
    /// Opens the replica in `directory`, or deletes the remains of an interrupted creation or deletion.
    pub(crate) async fn open(
        directory: PathBuf,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Option<Self>, StoreError> {
        let Some(identity) = ReplicaIdentity::read(&directory)? else {
            let marker_path = directory.join(DELETION_FILE);
            let is_deleted =
                (marker_path.try_exists()).map_err(StoreError::for_path(&marker_path))?;
            if !is_deleted && has_logged_entries(&directory.join(STORE_DIRECTORY))? {
                let message = format!(
                    "{} has a log, but no {IDENTITY_FILE} file",
                    directory.display()
                );
                return Err(StoreError::Corrupt(message));
            }
            let removal = tokio::fs::remove_dir_all(&directory).await;
            return removal
                .map(|()| None)
                .map_err(StoreError::for_path(&directory));
        };
        let store_directory = directory.join(STORE_DIRECTORY);
        (store_directory.metadata()).map_err(StoreError::for_path(&store_directory))?;
        Self::open_store(directory, identity, machines, peers)
            .await
            .map(Some)
    }

    /// Creates an empty replica in `directory`. It becomes durable when it has an ID.
    pub(crate) async fn create(
        directory: PathBuf,
        identity: ReplicaIdentity,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Self, StoreError> {
        create_directory(&directory).await?;
        let replica = Self::open_store(directory, identity.clone(), machines, peers).await?;
        if !identity.incarnations.is_empty() {
            identity.write(&replica.directory).await?;
        }
        Ok(replica)
    }

    async fn open_store(
        directory: PathBuf,
        identity: ReplicaIdentity,
        machines: &Machines,
        peers: Arc<Peers>,
    ) -> Result<Self, StoreError> {
        let store_directory = directory.join(STORE_DIRECTORY);
        let (store, log, copy_source, copy_target) = run_blocking(move || {
            let store = Arc::new(Store::open(&store_directory)?);
            let (source, target) = (CopySource::open(&store), CopyTarget::open(&store)?);
            LogStore::open(store.clone()).map(|log| (store, log, source, target))
        })
        .await?;
        let machine = match identity.group {
            GroupId::Cluster => machines.cluster.clone(),
            GroupId::Catalog(_) => machines.catalog.clone(),
        };
        Ok(Self {
            copy_source: Arc::new(copy_source),
            copy_target: Arc::new(Mutex::new(copy_target)),
            ..Self::new(directory, identity, machine, store, log, peers)
        })
    }

    fn new(
        directory: PathBuf,
        identity: ReplicaIdentity,
        machine: Arc<dyn StateMachine>,
        store: Arc<Store>,
        log: LogStore,
        peers: Arc<Peers>,
    ) -> Self {
        let is_divergent = identity.comparison == ComparisonResult::Divergent;
        let replica = Self {
            group: identity.group,
            bootstrap_id: identity.bootstrap_id,
            machine,
            store,
            closed: CancellationToken::new(),
            directory,
            log,
            peers,
            lifecycle: Mutex::new(Lifecycle {
                identity,
                fenced_term: None,
                compared_end_key: Bytes::new(),
            }),
            instance: RwLock::default(),
            members: parking_lot::Mutex::default(),
            copy_source: Arc::default(),
            copy_target: Arc::default(),
        };
        if is_divergent {
            replica.record_divergence();
        }
        replica
    }

    /// Writes the identity file again if it is damaged or has no checksum.
    pub(crate) async fn repair_identity(&self) -> Result<(), Refusal> {
        let lifecycle = self.lock_lifecycle().await?;
        if lifecycle.identity.incarnations.is_empty() {
            return Ok(());
        }
        let directory = self.directory.clone();
        let read_identity = move || {
            evict_file(&directory.join(IDENTITY_FILE))?;
            ReplicaIdentity::read(&directory)
        };
        match run_blocking(read_identity).await {
            Ok(Some(_)) => add_missing_checksum(&self.directory.join(IDENTITY_FILE)).await,
            Ok(None) | Err(_) => lifecycle.identity.write(&self.directory).await,
        }
        .map_err(Refusal::from_transient)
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

    /// Stops the replica for good.
    pub(crate) async fn shut_down(&self) {
        let lifecycle = self.lifecycle.lock().await;
        self.closed.cancel();
        self.stop_instance().await;
        drop(lifecycle);
        let store = self.store.clone();
        let finalization = run_blocking(move || store.finalize_watermark());
        if let Ok(Err(error)) = tokio::time::timeout(CLOSE_TIMEOUT, finalization).await {
            tracing::warn!(group = %self.group, %error, "cannot finalize the watermark");
        }
    }

    /// Stops the replica, and waits for its other users to release the database.
    pub(crate) async fn close(self: Arc<Self>) {
        self.shut_down().await;
        let store_closed = self.store.closed.clone();
        drop(self);
        if tokio::time::timeout(CLOSE_TIMEOUT, store_closed.cancelled())
            .await
            .is_err()
        {
            tracing::warn!("a replica's database was still in use after {CLOSE_TIMEOUT:?}");
        }
    }

    /// Stops `failed`, unless a transition has already replaced it. The leader will start the replica again.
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
        *self.instance.write() = Some(instance);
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
            is_damaged: self.store.is_damaged(),
            needs_comparison: self.needs_comparison(&lifecycle.identity),
            lost_log_id: lifecycle.identity.lost_log_id,
            leadership: None,
            disk: DiskReport {
                is_slow: self.store.activity.is_slow(),
                ..DiskReport::default()
            },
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
