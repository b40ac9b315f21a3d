//! Changes to files that survive a power loss. All functions block.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use tempfile::NamedTempFile;

/// Durably writes the file `path` with mode 0600. Readers never see a part of `contents`.
pub fn write_atomically(path: &Path, contents: &[u8], may_overwrite: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    if may_overwrite {
        file.persist(&path)?;
    } else {
        file.persist_noclobber(&path)?;
    }
    sync_directory(directory)
}

/// Makes the entries of the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
