//! Decides whether what is at a path may be used as a data directory, and loads its slot files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use clast_planner::DiskIdentity;
use clast_rpc::Bundle;
use tokio::sync::oneshot;

use super::directory::DataDirectory;
use super::mount::find_mount_point;
use super::queue::DiskQueue;
use super::slot_file::SlotContext;
use super::stamp::read_stamp;
use super::{DirectoryError, SlotFile};

/// Which disks a load accepts. It writes nothing to any other.
pub(super) enum LoadPolicy {
    Any,
    /// Any that this node has used.
    Stamped,
    SameOrReplacement(DiskIdentity),
    Replacement(DiskIdentity),
}

impl LoadPolicy {
    /// Blocks.
    fn check_directory(&self, path: &Path) -> Result<(), DirectoryError> {
        let stamp = read_stamp(path)?;
        let id = stamp.as_ref().and_then(|stamp| stamp.disk_id);
        match self {
            Self::Stamped if stamp.is_none() => Err(DirectoryError::Empty { path: path.into() }),
            Self::SameOrReplacement(known) | Self::Replacement(known) if id != Some(known.id.0) => {
                check_mount(find_mount_point(path), known)
            }
            Self::Replacement(_) => Err(DirectoryError::Failed { path: path.into() }),
            _ => Ok(()),
        }
    }
}

/// Fails unless a file system at `mount_point` can be the replacement of the disk `known`. That
/// always holds for a directory that never had a disk of its own.
pub(super) fn check_mount(mount_point: &Path, known: &DiskIdentity) -> Result<(), DirectoryError> {
    if mount_point.starts_with(&known.mount_point) {
        return Ok(());
    }
    let mount_point = known.mount_point.clone();
    Err(DirectoryError::Unmounted { mount_point })
}

pub(super) struct LoadedDirectory {
    pub directory: Arc<DataDirectory>,
    pub slots: Vec<Arc<SlotFile>>,
}

/// A load that runs in a new queue, on a thread for which the process does not wait at its exit.
pub(super) struct PendingLoad {
    queue: DiskQueue,
    receiver: oneshot::Receiver<Result<LoadedDirectory, DirectoryError>>,
}

impl PendingLoad {
    pub fn start(
        path: PathBuf,
        policy: LoadPolicy,
        bundle: Bundle,
        context: Arc<SlotContext>,
    ) -> Self {
        let (queue, (sender, receiver)) = (DiskQueue::new(&path), oneshot::channel());
        let directory_queue = queue.clone();
        queue.spawn_control(move || {
            let result = (policy.check_directory(&path))
                .and_then(|()| DataDirectory::open(&path, &bundle, directory_queue))
                .and_then(|directory| load_slots(Arc::new(directory), &context));
            sender.send(result).ok();
        });
        Self { queue, receiver }
    }

    /// Returns `None` if the disk is stalled. The load then goes on, and can be awaited again.
    pub async fn wait_for_result(&mut self) -> Option<Result<LoadedDirectory, DirectoryError>> {
        tokio::select! {
            biased;
            () = self.queue.wait_until_stalled() => None,
            result = &mut self.receiver => Some(result.expect("load of a data directory panicked")),
        }
    }
}

fn load_slots(
    directory: Arc<DataDirectory>,
    context: &Arc<SlotContext>,
) -> Result<LoadedDirectory, DirectoryError> {
    let ids = directory.scan_slot_files();
    let mut slots = Vec::new();
    for id in ids.map_err(DirectoryError::from_io(directory.path()))? {
        directory.queue().record_progress();
        let mut slot = SlotFile::new(id, Arc::clone(&directory), Arc::clone(context));
        slot.load_state()?;
        slots.push(Arc::new(slot));
    }
    Ok(LoadedDirectory { directory, slots })
}
