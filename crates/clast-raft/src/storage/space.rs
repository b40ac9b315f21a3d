//! Measures a Raft directory. Every function blocks.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use rustix::fs::statvfs;

use super::{BALLAST_FILE, list_directory};
use crate::SpaceUsage;

pub(crate) const REPLICAS_DIRECTORY: &str = "replicas";

impl SpaceUsage {
    /// Measures the file system of `directory`, and the replicas in it if it has any. Blocks.
    pub fn measure_directory(directory: &Path) -> io::Result<Self> {
        let status = statvfs(directory)?;
        let free_size = status.f_bavail * status.f_frsize;
        #[cfg(feature = "fault-injection")]
        let free_size = clast_faults::get_fault("metadata_free_size").unwrap_or(free_size);
        let replicas = list_directory(&directory.join(REPLICAS_DIRECTORY))?;
        let sizes = Vec::from_iter(replicas.iter().map(|path| measure_allocated_size(path)));
        Ok(Self {
            device: directory.metadata()?.dev(),
            capacity: status.f_blocks * status.f_frsize,
            available_size: free_size + measure_allocated_size(&directory.join(BALLAST_FILE)),
            reserved_size: status.f_bfree.saturating_sub(status.f_bavail) * status.f_frsize,
            replica_count: sizes.len() as u64,
            total_replica_size: sizes.iter().sum(),
            max_replica_size: sizes.into_iter().max().unwrap_or(0),
        })
    }
}

/// A file that a compaction deletes meanwhile counts as empty, and one that an export shares counts once.
pub(crate) fn measure_allocated_size(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => (list_directory(path).iter().flatten())
            .map(|entry| measure_allocated_size(entry))
            .sum(),
        result => result.map_or(0, |metadata| {
            metadata.blocks() * 512 / metadata.nlink().max(1)
        }),
    }
}
