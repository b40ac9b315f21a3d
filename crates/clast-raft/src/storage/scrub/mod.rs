//! Verifies the files of a fjall database without fjall.
//!
//! fjall 3 trusts its version files and the headers of its journal batches, and truncates a journal
//! at the first record that it cannot parse. Those files are therefore verified before it opens
//! them. A running store is verified too, because it reads most of its files rarely or never.
//! Every verification bypasses the page cache.

mod journal;
mod tables;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

pub(super) use self::tables::{POINTER_FILE, TABLES_DIRECTORY, TableVersion, read_version};
use super::StoreError;
use super::uncached::{Throttle, evict_file, read_uncached};
use super::watermark::Watermark;

/// Verifies what fjall reads when it opens `directory`, and removes a torn write from the journal.
pub(super) fn prepare_recovery(directory: &Path) -> Result<(), StoreError> {
    for keyspace in list_directory(&directory.join(tables::KEYSPACES_DIRECTORY))? {
        // A keyspace may be half deleted. fjall itself reports a missing file of any other.
        ignore_missing_file(tables::list_tables(&keyspace))?;
    }
    // fjall would replay batches that a failed sync left only in the page cache, and append after them.
    for path in journal::list_journals(directory)? {
        evict_file(&path)?;
    }
    let watermark = Watermark::read(directory)?;
    if let Some(torn_write) = journal::verify_journals(directory, watermark.as_ref(), &|_| Ok(()))?
    {
        let journal::TornWrite { path, offset } = torn_write;
        // Only the batch numbers will show whether this is damage, whose files must be kept.
        if offset == 0 {
            std::fs::copy(&path, directory.join("torn-journal"))
                .map_err(StoreError::for_path(&path))?;
        }
        (File::options().write(true).open(&path))
            .and_then(|file| file.set_len(offset))
            .map_err(StoreError::for_path(&path))?;
    }
    Ok(())
}

/// Verifies every file of the store in `directory`, which may be running. Blocks.
pub(crate) fn verify_files(directory: &Path, throttle: Throttle) -> Result<(), StoreError> {
    let path = directory.join("version");
    if read_uncached(&path)? != journal::MAGIC {
        return Err(describe_corruption(&path, "has an unknown header"));
    }
    // Without a watermark, a batch that is being appended could be taken for damage.
    let watermark = Watermark::read(directory)?.unwrap_or_default();
    journal::verify_journals(directory, Some(&watermark), throttle)?;
    (list_directory(&directory.join(tables::KEYSPACES_DIRECTORY))?.iter())
        .try_for_each(|keyspace| tables::verify_tables(keyspace, throttle))
}

/// Returns the bytes in those table files of the closed store in `directory` that can be listed.
pub(crate) fn measure_tables(directory: &Path) -> u64 {
    let list_paths = |path: PathBuf| list_directory(&path).unwrap_or_default();
    (list_paths(directory.join(tables::KEYSPACES_DIRECTORY)).iter())
        .flat_map(|keyspace| list_paths(keyspace.join(TABLES_DIRECTORY)))
        .filter_map(|table| Some(table.metadata().ok()?.len()))
        .sum()
}

/// Lists the entries of `directory`, which has none if it does not exist.
pub(crate) fn list_directory(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let paths = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(ignore_missing_file(paths.map_err(StoreError::for_path(directory)))?.unwrap_or_default())
}

fn ignore_missing_file<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(error) if error.is_missing_file() => Ok(None),
        result => result.map(Some),
    }
}

fn describe_corruption(path: &Path, description: &str) -> StoreError {
    StoreError::Corrupt(format!("{} {description}", path.display()))
}

/// Calls `visit` with each buffer of `reader`, up to its end.
fn visit_buffers(mut reader: impl io::BufRead, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    loop {
        let buffer = reader.fill_buf()?;
        let length = buffer.len();
        if length == 0 {
            return Ok(());
        }
        visit(buffer);
        reader.consume(length);
    }
}
