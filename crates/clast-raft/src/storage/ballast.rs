//! The ballast of a Raft directory: a file that is deleted when another program has filled the
//! disk. Every function blocks.
//!
//! Its bytes are random. Zeros or `fallocate` would take no space on a compressing or copy-on-write
//! file system, or after a copy that keeps holes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::probe_write;
use crate::{SpaceUsage, StoreError};

pub(crate) const BALLAST_FILE: &str = "ballast";
/// The ballast is released when a write of this size fails.
const MIN_FREE_SIZE: u64 = 1 << 20;
/// Each write is synced, because one long sync would delay those of the Raft logs.
const WRITE_SIZE: u64 = 1 << 20;

/// Gives the ballast of `directory` the size that `usage` calls for.
pub(crate) fn resize_ballast(directory: &Path, usage: &SpaceUsage) -> io::Result<()> {
    let path = directory.join(BALLAST_FILE);
    let size = path.metadata().map_or(0, |metadata| metadata.len());
    let expected_size = usage.compute_ballast_size();
    if usage.available_size.saturating_sub(size) < MIN_FREE_SIZE {
        // This process may be allowed to use root's reserved blocks, which `usage` leaves out. A
        // program that is filling those would also take the space of an early release.
        if size > 0 && is_out_of_space(directory) {
            release_ballast(directory);
        }
    } else if !usage.is_full() && size.max(expected_size) > 0 {
        fill_ballast(&path, size, expected_size)?;
    }
    Ok(())
}

pub(crate) fn release_ballast(directory: &Path) {
    if fs::remove_file(directory.join(BALLAST_FILE)).is_ok() {
        tracing::warn!(directory = %directory.display(), "the metadata disk is full; deleted its ballast file");
    }
}

fn is_out_of_space(directory: &Path) -> bool {
    let result = probe_write(directory, MIN_FREE_SIZE as usize);
    (result.map_err(StoreError::for_path(directory))).is_err_and(|error| error.may_lack_space())
}

/// Makes the file at `path`, which has `size` bytes, consist of `expected_size` random ones.
fn fill_ballast(path: &Path, size: u64, expected_size: u64) -> io::Result<()> {
    let mut options = File::options();
    let file = (options.create(true).truncate(false).read(true).write(true)).open(path)?;
    // The file is written in order, so its end tells whether the zeros of an earlier release remain.
    let mut tail = [0; 16];
    let is_random =
        (file.read_exact_at(&mut tail, size.saturating_sub(16))).is_ok() && tail != [0; 16];
    let start = if is_random { size } else { 0 };
    if size > expected_size {
        file.set_len(expected_size)?;
    }
    for offset in (start..expected_size).step_by(WRITE_SIZE as usize) {
        let mut bytes = vec![0_u8; WRITE_SIZE.min(expected_size - offset) as usize];
        rand::fill(&mut bytes[..]);
        file.write_all_at(&bytes, offset)?;
        file.sync_data()?;
    }
    Ok(())
}
