//! Opens the Raft directory of a node. Damage in it never keeps the node from starting.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use clast_common::io_error::{FaultKind, classify_error};
use clast_common::task::run_blocking;
use clast_rpc::{Bundle, ClusterId};
use serde::de::DeserializeOwned;

use super::damage::DAMAGED_DIRECTORY;
use super::identity::DirectoryIdentity;
use super::{Host, HostError, TOMBSTONES_FILE, bootstrap, disk, reopen};
use crate::protocol::Tombstone;
use crate::replica::Replica;
use crate::storage::{
    BALLAST_FILE, REPLICAS_DIRECTORY, STALL_TIMEOUT, add_missing_checksum, create_directory,
    list_directory, read_file, remove_file, write_file,
};
use crate::types::LogId;
use crate::{GroupId, HostConfig, StoreError};

const OWNER_FILE: &str = "owner";

/// Returns whether a host may have used `directory` as its [`HostConfig::directory`]. Blocks.
pub fn is_host_directory(directory: &Path) -> bool {
    let may_exist = |name| directory.join(name).try_exists().unwrap_or(true);
    match directory.metadata() {
        Ok(metadata) => {
            metadata.is_dir() && (may_exist(OWNER_FILE) || may_exist(REPLICAS_DIRECTORY))
        }
        Err(error) => classify_error(&error) != FaultKind::Failure,
    }
}

/// Returns whether the host of `directory` has never had a replica, and so has no vote, log or
/// tombstone that could matter. Blocks.
pub fn is_unused_host_directory(directory: &Path) -> bool {
    let is_empty = |name| list_directory(&directory.join(name)).is_ok_and(|paths| paths.is_empty());
    is_empty(REPLICAS_DIRECTORY)
        && is_empty(DAMAGED_DIRECTORY)
        && matches!(directory.join(TOMBSTONES_FILE).try_exists(), Ok(false))
}

/// Claims the directory, and returns its identity and its tombstones. Fails if the disk does not answer.
pub(super) async fn open_directory(
    config: &HostConfig,
    bundle: &Bundle,
) -> Result<(DirectoryIdentity, BTreeMap<GroupId, Tombstone>), HostError> {
    let to_error = StoreError::for_path(&config.directory);
    if let Some(error) = &config.directory_error {
        return Err(to_error(io::Error::other(error.clone())).into());
    }
    let (config, bundle) = (config.clone(), bundle.clone());
    let opening = run_blocking(move || {
        tokio::runtime::Handle::current().block_on(async {
            claim_directory(&config, &bundle).await?;
            // A node that has lost its tombstones answers like one with an empty disk.
            let tombstones = read_or_discard(&config.directory.join(TOMBSTONES_FILE)).await?;
            let identity = DirectoryIdentity::read(&config.directory)?;
            Ok((identity, tombstones.unwrap_or_default()))
        })
    });
    (tokio::time::timeout(STALL_TIMEOUT, opening).await).map_err(|error| to_error(error.into()))?
}

/// Opens the stored replicas and starts the host's tasks, unless the directory has failed.
pub(super) async fn start_replicas(host: Arc<Host>) {
    if !host.failure.initialized()
        && let Err(error) = host.open_replicas().await
    {
        (host.disk.has_transient_failure).store(error.may_be_transient(), Ordering::Release);
        host.report_failure(error.to_string());
    }
    if host.failure.initialized() {
        return host.shutdown.cancel();
    }
    host.disk.is_open.store(true, Ordering::Release);
    host.spawn_task(disk::monitor_space(host.clone()));
    host.spawn_task(super::leadership::balance_leaderships(host.clone()));
    host.spawn_task(bootstrap::join_cluster(host.clone()));
}

/// Records the owner of a new directory, and checks that of an existing one.
async fn claim_directory(config: &HostConfig, bundle: &Bundle) -> Result<(), HostError> {
    let path = config.directory.join(OWNER_FILE);
    let owner = (bundle.identity().cluster_id, bundle.identity().name.clone());
    match read_or_discard::<(ClusterId, String)>(&path).await? {
        Some(stored) if stored == owner => {}
        Some((cluster_id, name)) => {
            return Err(HostError::ForeignDirectory {
                directory: config.directory.clone(),
                cluster_id,
                name,
            });
        }
        None => {
            create_directory(&config.directory).await?;
            write_file(&path, &owner).await?;
        }
    }
    for path in list_directory(&config.directory)? {
        if path.is_file()
            && !path.ends_with(BALLAST_FILE)
            && let Err(error) = add_missing_checksum(&path).await
        {
            tracing::warn!(%error, "cannot add a checksum to a file");
        }
    }
    Ok(())
}

/// Reads the value in `path`, or deletes the file if it is damaged.
async fn read_or_discard<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, StoreError> {
    match read_file(path) {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "discarding a damaged file");
            remove_file(path).await.map(|()| None)
        }
        result => result,
    }
}

impl Host {
    pub(super) async fn open_replicas(self: &Arc<Self>) -> Result<(), StoreError> {
        if !self.replicas_directory.exists() {
            create_directory(&self.replicas_directory).await?;
        }
        let _guard = self.replica_set_lock.lock().await;
        self.resume_rebuilds()?;
        let paths = list_directory(&self.replicas_directory)?;
        for path in paths.iter().filter(|path| !path.is_file()) {
            match (
                self.open_or_replace_replica(path).await,
                self.parse_group(path),
            ) {
                (Err(error), Some(group)) if error.may_be_transient() => {
                    tracing::error!(%group, %error, "cannot open a replica yet");
                    self.peers.mark_cluster_seen();
                    self.disk
                        .closed_replicas
                        .write()
                        .insert(group, error.to_string());
                    self.spawn_task(reopen::open_when_writable(
                        self.clone(),
                        group,
                        path.clone(),
                    ));
                }
                (result, _) => result?,
            }
        }
        Ok(())
    }

    /// Opens the replica in `path`, or replaces it if it is damaged. The caller holds `replica_set_lock`.
    pub(super) async fn open_or_replace_replica(
        self: &Arc<Self>,
        path: &Path,
    ) -> Result<(), StoreError> {
        match self.open_replica(path).await {
            Err(error) if error.is_damage() => {
                self.replace_directory(path, error.to_string()).await
            }
            result => result,
        }
    }

    async fn open_replica(self: &Arc<Self>, path: &Path) -> Result<(), StoreError> {
        let replica = Replica::open(path.to_owned(), &self.machines, self.peers.clone());
        let Some(replica) = replica.await? else {
            return Ok(());
        };
        let group = replica.group;
        let describe_surplus = |path: &Path| {
            format!(
                "{} is a misnamed or second replica of group {group}",
                path.display()
            )
        };
        if self.parse_group(path) != Some(group) {
            return Err(StoreError::Corrupt(describe_surplus(path)));
        }
        let previous = self.get_replica(group).ok();
        if let Some(previous) = &previous
            && (self.is_superseded(&replica)
                || read_log_position(&replica).await? <= read_log_position(previous).await?)
        {
            return Err(StoreError::Corrupt(describe_surplus(path)));
        }
        let report = replica.get_report().await;
        if !report.is_ok_and(|report| report.log.last_log_id.is_none()) {
            self.peers.mark_cluster_seen();
        }
        #[cfg(feature = "fault-injection")]
        replica.resume_unfenced().await;
        self.add_replica(replica);
        if let Some(previous) = previous {
            previous.shut_down().await;
            let cause = describe_surplus(&previous.directory);
            self.replace_directory(&previous.directory, cause).await?;
        }
        Ok(())
    }
}

/// Returns the last entry and the term, by which the better of two replicas of a group is chosen. A
/// damaged log has neither.
async fn read_log_position(replica: &Replica) -> Result<Option<(Option<LogId>, u64)>, StoreError> {
    match replica.get_report().await {
        Ok(report) => Ok(Some((report.log.last_log_id, report.log.term))),
        Err(_) if replica.store.is_damaged() => Ok(None),
        Err(refusal) => Err(StoreError::File(
            replica.directory.clone(),
            io::Error::other(refusal.to_string()),
        )),
    }
}
