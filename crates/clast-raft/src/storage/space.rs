//! Measures a Raft directory, and keeps its ballast: a preallocated file that is deleted when
//! another program has filled the disk. Every function blocks.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::list_directory;
use crate::SpaceUsage;

pub(crate) const REPLICAS_DIRECTORY: &str = "replicas";
pub(crate) const BALLAST_FILE: &str = "ballast";
/// The ballast is released when less than this is free.
const MIN_FREE_SIZE: u64 = 1 << 20;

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
            replica_count: sizes.len() as u64,
            total_replica_size: sizes.iter().sum(),
            max_replica_size: sizes.into_iter().max().unwrap_or(0),
        })
    }
}

/// A file that a compaction deletes meanwhile counts as empty.
fn measure_allocated_size(path: &Path) -> u64 {
    match fs::symlink_metadata(path) {
        Ok(metadata) if metadata.is_dir() => (list_directory(path).iter().flatten())
            .map(|entry| measure_allocated_size(entry))
            .sum(),
        result => result.map_or(0, |metadata| metadata.blocks() * 512),
    }
}

/// Gives the ballast of `directory` the size that `usage` calls for.
pub(crate) fn resize_ballast(directory: &Path, usage: &SpaceUsage) -> io::Result<()> {
    let path = directory.join(BALLAST_FILE);
    let size = path.metadata().map_or(0, |metadata| metadata.len());
    let expected_size = usage.compute_ballast_size();
    if usage.available_size.saturating_sub(size) < MIN_FREE_SIZE {
        release_ballast(directory);
    } else if !usage.is_full() && size != expected_size {
        let file = (File::options().create(true).truncate(false).write(true)).open(path)?;
        if size > expected_size {
            return file.set_len(expected_size);
        }
        fallocate(&file, FallocateFlags::empty(), 0, expected_size)?;
    }
    Ok(())
}

pub(crate) fn release_ballast(directory: &Path) {
    if fs::remove_file(directory.join(BALLAST_FILE)).is_ok() {
        tracing::warn!(directory = %directory.display(), "the metadata disk is full; deleted its ballast file");
    }
}
