//! Moves a closed Raft store between file systems. A crash at any point leaves one complete store,
//! and the source needs no free space. Every function blocks.
//!
//! Each move has a random suffix, which proves that two directories belong to it (invariant I10).
//! The source is renamed to `raft.moved-SUFFIX` and copied to `raft.partial-SUFFIX`. The copy gets
//! a marker file with the source's name, and is renamed to `raft`. A source is deleted only if a
//! store has its marker, and a partial copy only if its source exists. A source gets the extension
//! `.obsolete` before its deletion, so that a half-deleted one is never restored.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use super::location::STORE_NAME;
use crate::store::disk::sync_directory;

pub(super) const PARTIAL_PREFIX: &str = "raft.partial";
pub(super) const MOVED_PREFIX: &str = "raft.moved";
const UNUSED_PREFIX: &str = "raft.unused";
const OBSOLETE_EXTENSION: &str = ".obsolete";
const COPY_BUFFER_SIZE: usize = 256 << 10;

/// A move whose source has been renamed, and not yet deleted.
pub(super) struct PendingMove {
    pub source_parent: PathBuf,
    suffix: String,
}

impl PendingMove {
    /// Lists the moves that have their source in one of `parents`.
    pub fn list_moves(parents: &[PathBuf]) -> Vec<Self> {
        let moves = parents.iter().flat_map(|parent| {
            let suffixes = list_suffixes(parent, MOVED_PREFIX);
            (suffixes.filter(|suffix| !suffix.ends_with(OBSOLETE_EXTENSION))).map(|suffix| Self {
                source_parent: parent.clone(),
                suffix,
            })
        });
        moves.collect()
    }

    pub fn begin_move(source_parent: &Path) -> io::Result<Self> {
        let pending = Self {
            source_parent: source_parent.to_owned(),
            suffix: format!("-{:016x}", rand::random::<u64>()),
        };
        rename_entry(source_parent, STORE_NAME, &pending.get_source_name())?;
        Ok(pending)
    }

    pub fn get_source_path(&self) -> PathBuf {
        self.source_parent.join(self.get_source_name())
    }

    pub fn copy_source(&self, target_parent: &Path) -> io::Result<()> {
        let copy = target_parent.join(self.get_copy_name());
        copy_directory(&self.get_source_path(), &copy)?;
        File::create_new(copy.join(self.get_source_name()))?.sync_all()?;
        sync_directory(&copy)
    }

    pub fn commit_copy(&self, target_parent: &Path) -> io::Result<()> {
        let copy = target_parent.join(self.get_copy_name());
        fs::rename(copy, target_parent.join(STORE_NAME))
    }

    /// Whether the store in `parent` is the complete copy that this move made.
    pub fn is_committed_in(&self, parent: &Path) -> bool {
        self.get_marker_path(parent).exists()
    }

    /// Makes the commit in `target_parent` durable, and then deletes the source.
    pub fn delete_source(&self, target_parent: &Path) -> io::Result<()> {
        sync_directory(target_parent)?;
        let obsolete_name = self.get_source_name() + OBSOLETE_EXTENSION;
        rename_entry(&self.source_parent, &self.get_source_name(), &obsolete_name)?;
        fs::remove_file(self.get_marker_path(target_parent))?;
        fs::remove_dir_all(self.source_parent.join(obsolete_name))
    }

    /// Deletes the uncommitted copy if one of `parents` has it, and makes the source a store again.
    pub fn undo_move(&self, parents: &[PathBuf]) -> io::Result<()> {
        for parent in parents {
            // `report_partial_copies` names a copy that remains.
            let _ = fs::remove_dir_all(parent.join(self.get_copy_name()));
        }
        rename_entry(&self.source_parent, &self.get_source_name(), STORE_NAME)
    }

    fn get_source_name(&self) -> String {
        format!("{MOVED_PREFIX}{}", self.suffix)
    }

    fn get_copy_name(&self) -> String {
        format!("{PARTIAL_PREFIX}{}", self.suffix)
    }

    fn get_marker_path(&self, parent: &Path) -> PathBuf {
        parent.join(STORE_NAME).join(self.get_source_name())
    }
}

/// Moves the store in the directory `source` to the directory `target`.
pub(super) fn move_store(source: &Path, target: &Path) -> io::Result<()> {
    tracing::warn!(from = %source.display(), to = %target.display(), "moving the metadata store");
    let pending = PendingMove::begin_move(source)?;
    (pending.copy_source(target))
        .and_then(|()| pending.commit_copy(target))
        // The next start repeats a rollback that fails.
        .inspect_err(|_| drop(pending.undo_move(&[target.to_owned()])))?;
    pending.delete_source(target)
}

/// Finishes the deletions of sources in `parents` that a crash has interrupted.
pub(super) fn remove_obsolete_sources(parents: &[PathBuf]) {
    for parent in parents {
        let suffixes = list_suffixes(parent, MOVED_PREFIX);
        for suffix in suffixes.filter(|suffix| suffix.ends_with(OBSOLETE_EXTENSION)) {
            let directory = parent.join(format!("{MOVED_PREFIX}{suffix}"));
            if let Err(error) = fs::remove_dir_all(&directory) {
                tracing::warn!(directory = %directory.display(), %error, "cannot delete a moved store");
            }
        }
    }
}

/// Renames the store in `parent`, so that it is no longer one.
pub(super) fn set_store_aside(parent: &Path) -> io::Result<()> {
    let name = format!("{UNUSED_PREFIX}-{:016x}", rand::random::<u64>());
    tracing::warn!(directory = %parent.join(&name).display(),
        "set aside a second metadata store, which has never had a replica; it can be deleted");
    rename_entry(parent, STORE_NAME, &name)
}

/// Logs the partial copies in `parents`. Each may be all that is left of its source.
pub(super) fn report_partial_copies(parents: &[PathBuf]) {
    for parent in parents {
        for suffix in list_suffixes(parent, PARTIAL_PREFIX) {
            let directory = parent.join(format!("{PARTIAL_PREFIX}{suffix}"));
            tracing::warn!(directory = %directory.display(),
                "keeping an unused copy from an interrupted move of the metadata store");
        }
    }
}

/// Lists what follows `prefix` in the names of the entries of `parent`.
fn list_suffixes(parent: &Path, prefix: &str) -> impl Iterator<Item = String> {
    let entries = fs::read_dir(parent).into_iter().flatten();
    (entries.map_while(Result::ok))
        .filter_map(move |entry| Some(entry.file_name().to_str()?.strip_prefix(prefix)?.to_owned()))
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
