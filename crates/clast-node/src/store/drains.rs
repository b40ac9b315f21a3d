//! The disks that an operator drains: they get no new slot file, and report those that they have.

use std::collections::BTreeMap;
use std::path::PathBuf;

use clast_metadata::{MetadataClient, MetadataError};
use clast_planner::DiskId;
use clast_protocol::DiskContent;

use super::Store;
use super::directory::DataDirectory;

impl Store {
    /// Reads the draining disks from the `cluster` group.
    pub async fn reload_drains(&self, metadata: &MetadataClient) -> Result<(), MetadataError> {
        // An earlier answer must not replace a later one.
        let _guard = self.drain_reload_lock.lock().await;
        let disks = metadata.list_own_draining_disks().await?;
        *self.draining_disks.write() = disks;
        Ok(())
    }

    /// Records the data directory that has the Raft store, if one does.
    pub fn set_metadata_directory(&self, path: Option<PathBuf>) {
        *self.metadata_directory.write() = path;
    }

    /// Returns the content of each draining disk. No file can be added to it afterwards, because a
    /// directory is chosen under the lock of the slot table.
    pub fn list_draining_disks(&self) -> BTreeMap<DiskId, Option<DiskContent>> {
        let disks = self.draining_disks.read().clone();
        (disks.into_iter().map(|id| (id, self.list_disk_content(id)))).collect()
    }

    /// Returns `None` unless the disk `id` is in use.
    pub fn list_disk_content(&self, id: DiskId) -> Option<DiskContent> {
        let find_directories =
            || (self.iter_usable_directories()).filter(|directory| directory.identity().id == id);
        let directories = Vec::from_iter(find_directories());
        let files = self.list_slots_in(&directories);
        // A directory that has just been closed has no files in the table, but is not empty.
        let is_still_open = (find_directories().zip(&directories))
            .any(|(current, listed)| current.queue() == listed.queue());
        let metadata_directory = self.metadata_directory.read();
        is_still_open.then(|| DiskContent {
            files,
            has_metadata_store: (directories.iter())
                .any(|directory| metadata_directory.as_deref() == Some(directory.path())),
        })
    }

    pub(super) fn is_draining(&self, directory: &DataDirectory) -> bool {
        self.draining_disks
            .read()
            .contains(&directory.identity().id)
    }
}
