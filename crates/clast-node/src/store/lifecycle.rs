//! Takes data directories into use and out of use, at start-up and while the node runs.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use clast_planner::Disk;
use futures::future::join_all;

use super::loading::{LoadPolicy, LoadedDirectory, PendingLoad};
use super::{DirectoryEntry, DirectoryError, Store};

impl Store {
    /// Opens the directories that this node has used before, and learns from their stamps which
    /// disks the others had. For start-up only.
    pub async fn open_stamped_directories(&self) -> Result<(), DirectoryError> {
        self.open_initial_directories(|_| LoadPolicy::Stamped)
            .await?;
        for directory in self.list_open_directories() {
            let unknown_entries = self.entries.iter();
            for entry in unknown_entries.filter(|entry| entry.get_identity().is_none()) {
                entry.apply_record(&Disk {
                    identity: directory.find_recorded_identity(&entry.path),
                    ..Default::default()
                })?;
            }
        }
        Ok(())
    }

    /// Opens each empty directory that is new or has a replacement disk. For start-up only.
    pub async fn open_empty_directories(&self) -> Result<(), DirectoryError> {
        self.open_initial_directories(DirectoryEntry::get_load_policy)
            .await?;
        let update = self.build_stamp_update();
        let updates = self.list_open_directories().into_iter().map(|directory| {
            let (queue, update) = (directory.queue().clone(), update.clone());
            async move {
                queue
                    .run_control(move || directory.update_stamp(&update))
                    .await
            }
        });
        join_all(updates).await;
        Ok(())
    }

    async fn open_initial_directories(
        &self,
        get_policy: fn(&DirectoryEntry) -> LoadPolicy,
    ) -> Result<(), DirectoryError> {
        let entries = self.entries.iter().filter(|entry| entry.is_absent());
        let loads = Vec::from_iter(entries.map(|entry| async move {
            let pending = &mut *entry.pending_load.lock().await;
            (
                entry,
                self.load_directory(entry, pending, get_policy(entry)).await,
            )
        }));
        for (entry, result) in join_all(loads).await {
            match result {
                Ok(LoadedDirectory { directory, slots }) => {
                    slots
                        .into_iter()
                        .for_each(|slot| self.add_initial_file(slot));
                    entry.set_open(directory);
                }
                Err(error) if error.is_fatal() => return Err(error),
                Err(error) => entry.set_closed(&error),
            }
        }
        Ok(())
    }

    /// Returns whether only the cluster can tell which disk some directory had.
    pub fn has_unknown_directory(&self) -> bool {
        (self.entries.iter()).any(|entry| entry.get_identity().is_none())
    }

    /// Applies the cluster's `records`, and closes each directory that they show to be below the
    /// mount point of a missing disk. Has no effect after [`Self::publish_directories`].
    pub fn apply_disk_records(&self, records: &[Disk]) {
        if self.is_published.load(Ordering::Acquire) {
            return;
        }
        for entry in self.entries.iter() {
            let record = (records.iter()).find(|record| Path::new(&record.directory) == entry.path);
            if let Some(Err(error)) = record.map(|record| entry.apply_record(record)) {
                self.close_directory(entry, &error);
            }
        }
    }

    /// Starts to report the directories, which replaces the cluster's records.
    pub fn publish_directories(&self) {
        self.is_published.store(true, Ordering::Release);
    }

    /// Closes the directory of `entry` if its disk is unmounted or has failed, and otherwise opens
    /// it if its disk has returned or was replaced. `admission` is awaited before its files are
    /// served. With `is_forced`, whatever is at the path counts as a sound disk.
    pub async fn update_directory(
        &self,
        entry: &DirectoryEntry,
        is_forced: bool,
        admission: impl Future<Output = Result<(), DirectoryError>>,
    ) -> Result<(), DirectoryError> {
        let (pending, path) = (&mut *entry.pending_load.lock().await, entry.path.clone());
        if let Some(Err(error)) = entry.get_directory().map(|open| open.check_usable()) {
            // The directory stays locked until its queue has closed it, so a later call opens it.
            self.close_directory(entry, &error);
            return Err(error);
        }
        if let Some(directory) = entry.get_directory() {
            if directory.queue().is_stalled() {
                return Err(DirectoryError::Stalled { path });
            }
        } else {
            let policy = match is_forced {
                true => LoadPolicy::Any,
                false => entry.get_load_policy(),
            };
            let result = match self.load_directory(entry, pending, policy).await {
                Ok(loaded) => admission.await.map(|()| loaded),
                Err(error) => Err(error),
            };
            let loaded = result.inspect_err(|error| {
                entry.set_closed(error);
                self.resolve_absent_files();
            })?;
            tracing::info!(path = %path.display(), slot_count = loaded.slots.len(),
                "data directory is in use");
            for slot in loaded.slots {
                self.add_returned_file(slot).await;
            }
            entry.set_open(loaded.directory);
            self.resolve_absent_files();
            self.refresh_directories();
        }
        if is_forced {
            entry.clear_faults();
        }
        Ok(())
    }

    /// Starts a load with `policy`, unless one is `pending`, and waits until it ends or stalls.
    async fn load_directory(
        &self,
        entry: &DirectoryEntry,
        pending: &mut Option<PendingLoad>,
        policy: LoadPolicy,
    ) -> Result<LoadedDirectory, DirectoryError> {
        let path = entry.path.clone();
        let load = pending.get_or_insert_with(|| {
            let context = Arc::clone(&self.context);
            PendingLoad::start(path.clone(), policy, self.bundle.clone(), context)
        });
        let result = load.wait_for_result().await;
        let result = result.ok_or(DirectoryError::Stalled { path })?;
        *pending = None;
        result
    }

    /// Closes every descriptor of the directory, so that its disk can be unmounted.
    fn close_directory(&self, entry: &DirectoryEntry, cause: &DirectoryError) {
        let Some(directory) = entry.get_directory() else {
            return;
        };
        let mut table = self.slots.write();
        entry.set_closed(cause);
        let slots = table.remove_files(&directory);
        drop(table);
        // Closing the last descriptor of a file system can block.
        let queue = directory.queue().clone();
        queue.spawn_control(move || drop((slots, directory)));
    }
}
