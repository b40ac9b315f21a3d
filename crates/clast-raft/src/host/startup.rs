//! Opens the Raft directory of a node. Damage in it never keeps the node from starting.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use clast_rpc::{Bundle, ClusterId};
use serde::de::DeserializeOwned;

use super::{Host, HostError, TOMBSTONES_FILE};
use crate::protocol::Tombstone;
use crate::replica::Replica;
use crate::storage::{
    add_missing_checksum, create_directory, list_directory, read_file, remove_file, write_file,
};
use crate::{GroupId, HostConfig, StoreError};

/// Records the owner of a new directory, and checks that of an existing one.
pub(super) async fn claim_directory(config: &HostConfig, bundle: &Bundle) -> Result<(), HostError> {
    let path = config.directory.join("owner");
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
            && let Err(error) = add_missing_checksum(&path).await
        {
            tracing::warn!(%error, "cannot add a checksum to a file");
        }
    }
    Ok(())
}

/// A node that has lost its tombstones answers like one with an empty disk.
pub(super) async fn load_tombstones(
    config: &HostConfig,
) -> Result<BTreeMap<GroupId, Tombstone>, StoreError> {
    let tombstones = read_or_discard(&config.directory.join(TOMBSTONES_FILE)).await?;
    Ok(tombstones.unwrap_or_default())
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
        for path in paths.iter().filter(|path| path.is_dir()) {
            self.open_or_replace_replica(path).await?;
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
        if self.parse_group(path) != Some(replica.group) || self.get_replica(replica.group).is_ok()
        {
            return Err(StoreError::Corrupt(format!(
                "{} is a misnamed or second replica of group {}",
                path.display(),
                replica.group
            )));
        }
        let report = replica.get_report().await;
        if !report.is_ok_and(|report| report.log.last_log_id.is_none()) {
            self.peers.mark_cluster_seen();
        }
        #[cfg(feature = "fault-injection")]
        replica.resume_unfenced().await;
        self.add_replica(replica);
        Ok(())
    }
}
