//! Atomic writes of files that only their owner may read.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::Context;
use clast_common::file::write_atomically;

/// Replaces the file at `path` with `contents` and mode 0600. Readers see the old or the new contents, never a part.
pub fn write_private_file(
    path: &Path,
    contents: &(impl AsRef<[u8]> + ?Sized),
) -> anyhow::Result<()> {
    write_atomically(path, contents.as_ref(), true)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the empty file `path` with mode 0600. Fails if it exists.
pub fn reserve_private_file(path: &Path) -> anyhow::Result<()> {
    write_atomically(path, b"", false).with_context(|| format!("cannot create {}", path.display()))
}

/// Creates the directory `path` and its parents with mode 0700, unless they exist.
pub fn create_private_directory(path: &Path) -> anyhow::Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .with_context(|| format!("cannot create {}", path.display()))
}
