//! Atomic writes of files that only their owner may read.

use std::io::Write;
use std::path::Path;

use anyhow::Context;
use tempfile::NamedTempFile;

/// Replaces the file at `path` with `contents` and mode 0600. Readers see the old or the new contents, never a part.
pub fn write_private_file(
    path: &Path,
    contents: &(impl AsRef<[u8]> + ?Sized),
) -> anyhow::Result<()> {
    let write_file = || {
        let mut file = NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        std::io::Result::Ok(())
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
