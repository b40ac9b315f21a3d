//! Follows the disks of a node as they hang, disappear, return and are replaced.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_metadata::MetadataClient;
use clast_protocol::{ReplaceDisk, SlotError};
use clast_raft::{RaftClient, RaftHost};
use clast_rpc::{Payload, Router};
use futures::future::select_all;
use tokio::time::{sleep, timeout};

use crate::metadata::MetadataService;
use crate::store::disk_list::{read_disk_list, write_disk_list};
use crate::store::{DirectoryEntry, Store};
use crate::{DirectoryError, NodeConfig, StorageNode};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the query that precedes the start of the Raft host, which the cluster may be waiting for.
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);

/// Opens the directories that have no stamp, except the mount points of missing disks.
///
/// If neither a stamp, the cluster nor the disk list can tell, a directory is opened. It gets no slot file
/// before the registration, which reads the cluster's records again.
pub(crate) async fn open_remaining_directories(
    config: &NodeConfig,
    store: &Store,
    raft: &RaftClient,
) -> Result<(), DirectoryError> {
    // Without any disk the node could neither serve nor vote, and would miss its Raft store.
    while config.metadata_directory.is_none() && store.is_every_disk_stalled() {
        sleep(POLL_INTERVAL).await;
        store.open_stamped_directories().await?;
    }
    if store.has_unknown_directory() {
        let query = async {
            let metadata = MetadataClient::new(raft.clone());
            if raft.has_cluster_leader().await {
                store.apply_disk_records(&metadata.list_own_disks().await.unwrap_or_default());
            }
        };
        let _ = timeout(RECORD_TIMEOUT, query).await;
    }
    if store.has_unknown_directory() {
        let (path, known_disks) = (config.disk_list_path.clone(), store.list_disks());
        match run_blocking(move || read_disk_list(&path)).await {
            Ok(mut records) => {
                records.retain(|record| !known_disks.contains_key(&record.directory));
                store.apply_disk_records(&records);
            }
            Err(error) => tracing::warn!(path = %config.disk_list_path.display(), %error,
                "ignoring the unreadable disk list"),
        }
    }
    store.open_empty_directories().await
}

/// Keeps the disk list at `path` current, once the cluster's records have been applied.
pub(crate) async fn maintain_disk_list(node: &StorageNode, path: &Path) -> Infallible {
    let (mut stored_list, mut has_warned) = (None, false);
    loop {
        if let Ok(list) = node.get_store().map(Store::list_disks)
            && stored_list.as_ref() != Some(&list)
        {
            let target = path.to_owned();
            match run_blocking(move || write_disk_list(&target, &list).map(|()| list)).await {
                Ok(list) => (stored_list, has_warned) = (Some(list), false),
                Err(_) if has_warned => {}
                Err(error) => {
                    has_warned = true;
                    tracing::warn!(path = %path.display(), %error,
                        "cannot write the disk list; set STATE_DIRECTORY to a writable directory");
                }
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Opens and closes directories. Returns after opening one before the Raft host has joined the
/// cluster, because that host must start again to read the directory's history.
pub(crate) async fn follow_disks(node: &StorageNode, service: &MetadataService) {
    let entries = node.store.entries().iter();
    select_all(entries.map(|entry| Box::pin(follow_disk(node, service, entry)))).await;
}

async fn follow_disk(node: &StorageNode, service: &MetadataService, entry: &DirectoryEntry) {
    let mut has_raft_store = service.is_stored_in(&entry.path);
    let initial_identity = entry.get_identity();
    loop {
        sleep(POLL_INTERVAL).await;
        // The store opens files by path, so it must not run while another file system is there.
        if has_raft_store && (entry.is_absent() || entry.get_identity() != initial_identity) {
            tracing::error!(path = %entry.path.display(),
                "the disk of the metadata store is missing; this node does not vote until it returns");
            service.detach_store();
            has_raft_store = false;
        }
        let mut needs_new_host = false;
        let admission = async {
            needs_new_host = !service.host.has_recorded_membership();
            match needs_new_host {
                true => Ok(()),
                false => admit_directory(&service.host, entry).await,
            }
        };
        // The entry logs and reports the error.
        let _ = node.store.update_directory(entry, false, admission).await;
        if needs_new_host {
            return;
        }
    }
}

async fn admit_directory(host: &RaftHost, entry: &DirectoryEntry) -> Result<(), DirectoryError> {
    let result = host.add_data_directory(&entry.path).await;
    result.map_err(|error| DirectoryError::History(error.to_string()))
}

pub(crate) fn register_replacement_handler(
    router: &mut Router,
    node: Arc<StorageNode>,
    host: Arc<RaftHost>,
) {
    router.register(move |_, ReplaceDisk { directory }, _| {
        let (node, host) = (Arc::clone(&node), Arc::clone(&host));
        async move {
            let store = node.get_store().map_err(|error| error.to_string())?;
            let mut entries = store.entries().iter();
            let entry = (entries.find(|entry| entry.path == Path::new(&directory)))
                .ok_or_else(|| format!("{directory} is not one of its data directories"))?;
            if !host.has_recorded_membership() {
                return Err(SlotError::NotReady.to_string());
            }
            let result = (store.update_directory(entry, true, admit_directory(&host, entry))).await;
            result.map_err(|error| error.to_string())?;
            Ok(((), Payload::empty()))
        }
    });
}
