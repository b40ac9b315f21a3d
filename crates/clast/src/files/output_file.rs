//! A local file that gets its name only when it is complete and durable.

use std::ffi::OsStr;
use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clast_common::file::sync_directory;
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use tempfile::NamedTempFile;

use super::transfer::PART_SIZE;

const TEMPORARY_PREFIX: &str = ".clast-";
const SUFFIX_LENGTH: usize = 6;
const MIN_PAGE_SIZE: u64 = 4096;
/// As many as Linux follows.
const MAX_LINK_COUNT: usize = 40;

/// A temporary file, which is deleted unless it is persisted.
pub struct OutputFile {
    file: NamedTempFile,
    destination: PathBuf,
    /// The directory of `destination`, and the parent of each directory that was created for it.
    changed_directory_count: usize,
}

impl OutputFile {
    /// Creates a file that can replace `destination`, or its target if it is a symbolic link.
    pub fn create(destination: &Path) -> anyhow::Result<Self> {
        refuse_descriptor(destination)?;
        // Unlike `canonicalize`, this also finds a target that does not exist yet.
        let target = follow_links(destination).find(|path| !path.is_symlink());
        Self::create_without_following(
            &target.context("the destination is a loop of symbolic links")?,
        )
    }

    /// Creates a file that can replace `destination` itself, even if that is a symbolic link.
    pub fn create_without_following(destination: &Path) -> anyhow::Result<Self> {
        let replaced = destination.metadata().ok();
        ensure!(
            replaced.as_ref().is_none_or(|metadata| metadata.is_file()),
            "the destination is not a regular file"
        );
        let destination = std::path::absolute(destination)?;
        let directory = destination
            .parent()
            .context("the destination has no parent directory")?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        std::fs::create_dir_all(directory)?;
        let initial_mode = if replaced.is_some() { 0o600 } else { 0o666 };
        let file = tempfile::Builder::new()
            // The digit distinguishes the suffix from a word.
            .prefix(&format!("{TEMPORARY_PREFIX}0"))
            .rand_bytes(SUFFIX_LENGTH - 1)
            .permissions(Permissions::from_mode(initial_mode))
            .tempfile_in(directory)?;
        if let Some(replaced) = replaced {
            // Only root may change the owner, and only a member the group.
            fchown(&file, Some(replaced.uid()), None).ok();
            let mode_mask = match fchown(&file, None, Some(replaced.gid())) {
                Ok(()) => 0o777,
                Err(_) => 0o707 | (replaced.mode() & 0o007) << 3,
            };
            // Some file systems have no modes.
            let permissions = Permissions::from_mode(replaced.mode() & mode_mask);
            file.as_file().set_permissions(permissions).ok();
        }
        Ok(Self {
            file,
            destination,
            changed_directory_count: missing_count + 1,
        })
    }

    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    pub fn get_temporary_path(&self) -> &Path {
        self.file.path()
    }

    /// Durably moves the file to its destination. Blocks.
    pub fn persist(self) -> io::Result<()> {
        self.as_file().sync_all()?;
        self.file.persist(&self.destination)?;
        let directories = self.destination.ancestors().skip(1);
        for directory in directories.take(self.changed_directory_count) {
            match sync_directory(directory) {
                // The directory is not readable, or its file system cannot sync one.
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::PermissionDenied
                            | ErrorKind::InvalidInput
                            | ErrorKind::Unsupported
                    ) => {}
                result => result?,
            }
        }
        Ok(())
    }
}

/// Returns whether a file with `name` and `size` can be an unfinished [`OutputFile`].
///
/// Earlier releases also drew suffixes that look like words. A file of theirs that lacks bytes has more
/// than one part, or ends with a whole page of an interrupted write.
pub(super) fn is_temporary_file(name: &OsStr, size: u64) -> bool {
    let has_partial_size = size > PART_SIZE || size > 0 && size.is_multiple_of(MIN_PAGE_SIZE);
    let suffix = name
        .as_encoded_bytes()
        .strip_prefix(TEMPORARY_PREFIX.as_bytes());
    suffix.is_some_and(|suffix| {
        suffix.len() == SUFFIX_LENGTH
            && suffix.iter().all(u8::is_ascii_alphanumeric)
            && (has_partial_size || !suffix.iter().all(u8::is_ascii_lowercase))
    })
}

/// Yields `path` as an absolute path, and then the target of each symbolic link.
fn follow_links(path: &Path) -> impl Iterator<Item = PathBuf> {
    let follow_link = |path: &PathBuf| Some(path.parent()?.join(path.read_link().ok()?));
    std::iter::successors(std::path::absolute(path).ok(), follow_link).take(MAX_LINK_COUNT)
}

/// Fails if `path`, or a link that it leads to, is an entry of /proc, as for /dev/stdout. Replacing the
/// file behind a descriptor would discard its content, and detach it from that descriptor.
pub fn refuse_descriptor(path: &Path) -> anyhow::Result<()> {
    let is_descriptor = follow_links(path)
        .filter_map(|path| statfs(path.parent()?).ok())
        .any(|file_system| file_system.f_type == PROC_SUPER_MAGIC);
    ensure!(
        !is_descriptor,
        "{path:?} is not a regular file, but leads to an open file descriptor"
    );
    Ok(())
}
