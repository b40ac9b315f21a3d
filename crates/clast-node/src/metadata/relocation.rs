//! Moves a closed Raft store between file systems. A crash at any point leaves one complete store,
//! and the source needs no free space. Every function blocks.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::location::{STORE_NAME, has_store};
use crate::store::disk::sync_directory;

/// The copy, until the source has been renamed.
pub(super) const PARTIAL_NAME: &str = "raft.partial";
/// The source, until the copy has been renamed.
pub(super) const MOVED_NAME: &str = "raft.moved";
const COPY_BUFFER_SIZE: usize = 256 << 10;

/// Moves the store in the directory `source` to the directory `target`.
pub(super) fn move_store(source: &Path, target: &Path) -> io::Result<()> {
    tracing::warn!(from = %source.display(), to = %target.display(), "moving the metadata store");
    let copy = target.join(PARTIAL_NAME);
    copy_directory(&source.join(STORE_NAME), &copy)
        .inspect_err(|_| drop(fs::remove_dir_all(&copy)))?;
    rename_entry(source, STORE_NAME, MOVED_NAME)?;
    rename_entry(target, PARTIAL_NAME, STORE_NAME)?;
    fs::remove_dir_all(source.join(MOVED_NAME))
}

/// Undoes or completes an interrupted move among `parents`.
pub(super) fn clean_up_moves(parents: &[PathBuf]) {
    let is_in_place = parents.iter().any(|parent| has_store(parent));
    for parent in parents {
        let moved = match is_in_place {
            true => fs::remove_dir_all(parent.join(MOVED_NAME)),
            false => rename_entry(parent, MOVED_NAME, STORE_NAME),
        };
        for result in [moved, fs::remove_dir_all(parent.join(PARTIAL_NAME))] {
            if let Err(error) = result
                && error.kind() != io::ErrorKind::NotFound
            {
                tracing::warn!(directory = %parent.display(), %error, "cannot clean up a move of the metadata store");
            }
        }
    }
}

fn rename_entry(parent: &Path, name: &str, new_name: &str) -> io::Result<()> {
    fs::rename(parent.join(name), parent.join(new_name))?;
    sync_directory(parent)
}

fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let copy_entry = if entry.path().is_dir() {
            copy_directory
        } else {
            copy_file
        };
        copy_entry(&entry.path(), &target.join(entry.file_name()))?;
    }
    sync_directory(target)
}

/// Unlike `fs::copy`, keeps the holes, which are most of each journal.
fn copy_file(source: &Path, target: &Path) -> io::Result<()> {
    let (mut source, target) = (File::open(source)?, File::create_new(target)?);
    target.set_permissions(source.metadata()?.permissions())?;
    let zeros = vec![0; COPY_BUFFER_SIZE];
    let (mut buffer, mut offset) = (zeros.clone(), 0);
    while let length @ 1.. = source.read(&mut buffer)? {
        if buffer[..length] != zeros[..length] {
            target.write_all_at(&buffer[..length], offset)?;
        }
        offset += length as u64;
    }
    target.set_len(offset)?;
    target.sync_all()
}
