//! Follows the disks of a node as they hang, disappear, return and are replaced.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_metadata::MetadataClient;
use clast_protocol::ReplaceDisk;
use clast_raft::{RaftClient, RaftHost};
use clast_rpc::{Payload, Router};
use futures::future::join_all;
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

/// Opens and closes directories, from the restart check on.
pub(crate) async fn follow_disks(node: &StorageNode, service: &MetadataService) -> Infallible {
    let entries = node.store.entries().iter();
    let tasks = Vec::from_iter(entries.map(|entry| follow_disk(node, service, entry)));
    join_all(tasks).await;
    std::future::pending().await
}

async fn follow_disk(node: &StorageNode, service: &MetadataService, entry: &DirectoryEntry) {
    let mut has_raft_store = service.is_stored_in(&entry.path);
    let initial_identity = entry.get_identity();
    loop {
        sleep(POLL_INTERVAL).await;
        // The store opens files by path, so it must not run while another file system is there.
        if has_raft_store && (entry.is_absent() || entry.get_identity() != initial_identity) {
            tracing::error!(path = %entry.path.display(),
                "the disk of the metadata store is missing; this node does not vote until a restart");
            service.shut_down().await;
            has_raft_store = false;
        }
        if let Ok(store) = node.get_store() {
            // The entry logs and reports the error.
            let _ = update_directory(store, &service.host, entry, false).await;
        }
    }
}

async fn update_directory(
    store: &Store,
    host: &RaftHost,
    entry: &DirectoryEntry,
    is_forced: bool,
) -> Result<(), DirectoryError> {
    let admission = async {
        let result = host.add_data_directory(&entry.path).await;
        result.map_err(|error| DirectoryError::History(error.to_string()))
    };
    store.update_directory(entry, is_forced, admission).await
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
            let result = update_directory(store, &host, entry, true).await;
            result.map_err(|error| error.to_string())?;
            Ok(((), Payload::empty()))
        }
    });
}
