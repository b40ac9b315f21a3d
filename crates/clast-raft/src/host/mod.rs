//! The Raft layer of one node: its replicas, and the tasks that keep them in their groups.

mod authorization;
mod bootstrap;
mod catalogs;
mod comparison;
mod copies;
mod damage;
mod disk;
mod execute;
mod handlers;
mod history;
mod identity;
mod leader;
mod leadership;
mod monitor;
mod probe;
mod query_threads;
mod recovery;
mod reopen;
mod replica_starter;
mod restore;
mod scrub;
mod startup;
mod supervisor;
mod survey;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clast_rpc::{Bundle, ClusterId, Router};
use futures::future::join_all;
use parking_lot::RwLock;
use tokio::sync::{Mutex, MutexGuard, SetOnce};
use tokio_util::sync::CancellationToken;

pub use self::startup::{is_host_directory, is_unused_host_directory};
use crate::fences::Fences;
use crate::peers::Peers;
use crate::protocol::{LogSummary, Refusal, StartReplica, Tombstone};
use crate::replica::{Replica, ReplicaIdentity};
use crate::storage::{OperationKind, REPLICAS_DIRECTORY, STALL_TIMEOUT, write_file};
use crate::types::{LogId, Member, ReplicaId};
use crate::{GroupId, HostConfig, Machines, RaftClient, StoreError};

const TOMBSTONES_FILE: &str = "tombstones";

/// Why a node's Raft layer cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    /// The directory cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// Two data directories were written by different clusters.
    #[error("{} and {} name different clusters; remove one of their directories", .0.display(), .1.display())]
    MixedHistories(PathBuf, PathBuf),
    /// A data directory was written by another cluster than the one that the node has joined.
    #[error("{} names another cluster than the one that this node has joined", .0.display())]
    ForeignHistory(PathBuf),
    /// The directory was created with another node's or cluster's bundle.
    #[error("{} belongs to node {name} of cluster {cluster_id}", directory.display())]
    ForeignDirectory {
        /// The configured directory.
        directory: PathBuf,
        /// The cluster of its owner.
        cluster_id: ClusterId,
        /// The name of its owner.
        name: String,
    },
    /// A replica's storage failed, for a cause that a rebuild would not remove.
    #[error("Raft storage failed: {0}")]
    ReplicaFailed(String),
}

/// Hosts this node's replicas. Every node runs one; without a replica it opens no database.
pub struct RaftHost(Arc<Host>);

impl RaftHost {
    /// Opens the stored replicas and registers the RPC methods. Bootstrap or rejoin proceeds in the
    /// background once `router` is served.
    ///
    /// All work runs on the current runtime, whichever one serves `router`. A hung disk can block
    /// that runtime, because closing a database writes to it.
    pub async fn start(
        config: HostConfig,
        bundle: &Bundle,
        rpc: clast_rpc::Client,
        machines: Machines,
        router: &mut Router,
    ) -> Result<Self, HostError> {
        let (opened, failure) = match startup::open_directory(&config, bundle).await {
            Err(HostError::Store(error)) => (None, Some(error.to_string())),
            result => (Some(result?), None),
        };
        let (directory_identity, tombstones) = opened.unzip();
        let get_path = |name| failure.is_none().then(|| config.directory.join(name));
        let identity = bundle.identity();
        let profile = bundle.parameters().profile;
        let peers = Arc::new(Peers::new(
            rpc,
            Fences::load(bundle, get_path("fences")),
            config.seeds.clone(),
            Some(config.advertised_address),
        ));
        let host = Self(Arc::new(Host {
            member: Member {
                name: identity.name.clone(),
                site: identity.site.clone(),
                address: config.advertised_address,
            },
            may_vote: identity.may_vote,
            voter_count: config.voter_count,
            slot_count: profile.min_slot_count(),
            client: RaftClient::with_peers(peers.clone(), bundle, get_path("peers")),
            replicas_directory: config.directory.join(REPLICAS_DIRECTORY),
            tombstones: RwLock::new(tombstones.unwrap_or_default()),
            directory_identity,
            config,
            peers,
            machines,
            history: history::StoredHistory::default(),
            replicas: RwLock::default(),
            rebuild_causes: RwLock::default(),
            replica_set_lock: Mutex::default(),
            disk: disk::DiskState::default(),
            copy_traffic: copies::CopyTraffic::default(),
            query_threads: query_threads::QueryThreads::default(),
            runtime: tokio::runtime::Handle::current(),
            failure: SetOnce::new_with(failure),
            is_stopping: AtomicBool::new(false),
            shutdown: CancellationToken::new(),
        }));
        host.0.load_history().await?;
        // If the disk hangs, the node starts meanwhile, and the replicas follow when it answers.
        let opening = tokio::spawn(startup::start_replicas(host.0.clone()));
        let _ = tokio::time::timeout(STALL_TIMEOUT, opening).await;
        handlers::register_methods(&host.0, router);
        probe::register_methods(&host.0, router);
        Ok(host)
    }

    /// Returns a client that shares this node's routes and peer cache.
    pub fn get_client(&self) -> RaftClient {
        self.0.client.clone()
    }

    /// Resolves when the disk has failed, or a replica needs a later program.
    pub async fn wait_for_failure(&self) -> HostError {
        HostError::ReplicaFailed(self.0.failure.wait().await.clone())
    }

    /// Stops every replica and closes its database.
    pub async fn shut_down(&self) {
        self.0.shutdown.cancel();
        let _guard = self.0.replica_set_lock.lock().await;
        let replicas = std::mem::take(&mut *self.0.replicas.write());
        join_all(replicas.into_values().map(Replica::close)).await;
    }
}

impl Drop for RaftHost {
    fn drop(&mut self) {
        self.0.shutdown.cancel();
    }
}

struct Host {
    config: HostConfig,
    member: Member,
    may_vote: bool,
    voter_count: usize,
    /// The number of nodes without which no write can succeed.
    slot_count: usize,
    peers: Arc<Peers>,
    client: RaftClient,
    history: history::StoredHistory,
    machines: Machines,
    /// `None` if the directory could not be opened.
    directory_identity: Option<identity::DirectoryIdentity>,
    replicas_directory: PathBuf,
    replicas: RwLock<BTreeMap<GroupId, Arc<Replica>>>,
    tombstones: RwLock<BTreeMap<GroupId, Tombstone>>,
    /// The cause of the damage, for each group whose replica is being rebuilt.
    rebuild_causes: RwLock<BTreeMap<GroupId, String>>,
    /// Serializes the creation and deletion of replicas.
    replica_set_lock: Mutex<()>,
    disk: disk::DiskState,
    copy_traffic: copies::CopyTraffic,
    query_threads: query_threads::QueryThreads,
    runtime: tokio::runtime::Handle,
    failure: SetOnce<String>,
    /// Set before `shutdown`, while the node still votes but should not lead.
    is_stopping: AtomicBool,
    shutdown: CancellationToken,
}

impl Host {
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    fn get_stored_replica(&self, group: GroupId) -> Option<Arc<Replica>> {
        self.replicas.read().get(&group).cloned()
    }

    /// Returns the replica of `group` unless a recovery has superseded it.
    fn get_replica(&self, group: GroupId) -> Result<Arc<Replica>, Refusal> {
        self.get_stored_replica(group)
            .filter(|replica| !self.is_superseded(replica))
            .ok_or(Refusal::UnknownReplica)
    }

    /// Only the first failure is reported.
    fn report_failure(&self, description: String) {
        let _ = self.failure.set(description);
    }

    fn add_replica(self: &Arc<Self>, replica: Replica) -> Arc<Replica> {
        let replica = Arc::new(replica);
        self.replicas.write().insert(replica.group, replica.clone());
        self.disk.replica_added.notify_one();
        self.spawn_task(supervisor::supervise_replica(self.clone(), replica.clone()));
        replica
    }

    /// Locks the set of replicas in order to add one of `group`.
    async fn lock_replica_set(&self, group: GroupId) -> Result<MutexGuard<'_, ()>, Refusal> {
        if !self.may_vote {
            return Err(Refusal::Rejected(
                "the certificate of this node does not allow voting".to_owned(),
            ));
        }
        let guard = self.replica_set_lock.lock().await;
        if self.shutdown.is_cancelled() {
            return Err(Refusal::from_transient("the node is shutting down"));
        }
        self.check_storage(group)?;
        Ok(guard)
    }

    async fn handle_start_replica(
        self: &Arc<Self>,
        caller_name: &str,
        request: StartReplica,
    ) -> Result<ReplicaId, Refusal> {
        let StartReplica {
            group,
            bootstrap_id,
            fences,
            keeps_damaged_replica,
            state_size,
        } = request;
        self.peers.fences.receive_tickets(fences).await;
        if self.peers.fences.is_superseded(group, bootstrap_id) {
            return Err(Refusal::Rejected(format!(
                "a recovery has superseded the caller's replica of group {group}"
            )));
        }
        self.authorize_replica_start(group, caller_name).await?;
        let _operation = self.disk.activity.begin_operation(OperationKind::Write);
        self.check_replica_start(group, state_size).await?;
        let _guard = self.lock_replica_set(group).await?;
        // An abandoned bootstrap attempt leaves empty replicas, and a recovery superseded ones.
        if let Some(replica) = self.get_stored_replica(group)
            && replica.bootstrap_id != bootstrap_id
            && !self
                .delete_replica_if(&replica, |log| log.last_log_id.is_none())
                .await?
        {
            return Err(Refusal::Rejected(format!(
                "the node holds group {group} of another bootstrap"
            )));
        }
        if !keeps_damaged_replica {
            self.replace_damaged_replica(group).await?;
        }
        self.check_rebuild_space(group).await?;
        let replica = match self.get_stored_replica(group) {
            Some(replica) => replica,
            None => {
                self.create_replica(ReplicaIdentity::new(group, bootstrap_id))
                    .await?
            }
        };
        replica.record_caller(caller_name);
        replica.start_incarnation(caller_name).await
    }

    /// The caller holds `replica_set_lock`.
    async fn create_replica(
        self: &Arc<Self>,
        identity: ReplicaIdentity,
    ) -> Result<Arc<Replica>, StoreError> {
        self.check_directory_identity().await?;
        // The name is unique, because a deleted replica's database may still be open.
        let directory = self.replicas_directory.join(format!(
            "{}.{:08x}",
            identity.group,
            rand::random::<u32>()
        ));
        let replica = Replica::create(
            directory.clone(),
            identity,
            &self.machines,
            self.peers.clone(),
        )
        .await;
        if replica.is_err() {
            // Retries on a full disk would otherwise leave one incomplete directory each.
            let _ = tokio::fs::remove_dir_all(&directory).await;
        }
        Ok(self.add_replica(replica?))
    }

    /// Deletes `replica`, which the committed membership `tombstone.log_id` omits, unless its log is
    /// more advanced than `leader_log_id`. A deposed leader therefore cannot cause a deletion: its
    /// log lacks the entry that added this node.
    async fn retire_replica(
        &self,
        replica: &Replica,
        tombstone: Tombstone,
        leader_log_id: Option<LogId>,
    ) -> Result<(), Refusal> {
        let _guard = self.replica_set_lock.lock().await;
        // A replica that was just started is not in the leader's membership yet.
        if !replica.is_leaderless() {
            return Ok(());
        }
        let mut tombstones = self.tombstones.read().clone();
        if tombstones
            .get(&replica.group)
            .is_none_or(|stored| stored.log_id < tombstone.log_id)
        {
            tombstones.insert(replica.group, tombstone);
            write_file(&self.config.directory.join(TOMBSTONES_FILE), &tombstones)
                .await
                .map_err(Refusal::from_transient)?;
            *self.tombstones.write() = tombstones;
        }
        // A replica of another bootstrap is deleted only if it is empty.
        let max_log_id = leader_log_id.filter(|_| tombstone.bootstrap_id == replica.bootstrap_id);
        self.delete_replica_if(replica, |log| log.last_log_id <= max_log_id)
            .await
            .map(drop)
    }

    /// The caller holds `replica_set_lock`.
    async fn delete_replica_if(
        &self,
        replica: &Replica,
        is_obsolete: impl Fn(&LogSummary) -> bool,
    ) -> Result<bool, Refusal> {
        let is_deleted = replica
            .invalidate_if(|log| self.is_superseded(replica) || is_obsolete(log))
            .await?;
        if is_deleted {
            self.replicas.write().remove(&replica.group);
            tracing::info!(group = %replica.group, "deleted a replica that is not a member");
        }
        Ok(is_deleted)
    }
}
