//! Small versioned files that are replaced atomically and durably.
//!
//! A file is a version byte, a value, a checksum of both, and a magic number. Format 1 ignores the
//! last two and does not write them.

use std::io::{self, Write};
use std::path::Path;

use clast_common::file::{sync_directory, write_atomically};
use clast_common::task::run_blocking;
use clast_rpc::encoding::{decode, encode};
use serde::Serialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreError;
use super::error::decode_value;

const FORMAT_VERSION: u8 = 1;
const CHECKSUM_MAGIC: &[u8] = b"XXH3";

/// Reads the value in `path`, or `None` if the file does not exist. Blocks.
pub(crate) fn read_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, StoreError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(StoreError::for_path(path))?,
    };
    let name = path.display().to_string();
    let value = (find_checked_value(&bytes).or_else(|| find_unchecked_value(&bytes)))
        .ok_or_else(|| StoreError::Corrupt(format!("{name} fails its checksum")))?;
    decode_value(&name, value).map(Some)
}

/// Returns the contents of a file that holds the encoded `value`.
pub(super) fn frame_value(value: &[u8]) -> Vec<u8> {
    let bytes = [&[FORMAT_VERSION], value].concat();
    [&bytes, &xxh3_64(&bytes).to_le_bytes()[..], CHECKSUM_MAGIC].concat()
}

fn find_checked_value(bytes: &[u8]) -> Option<&[u8]> {
    let end = (bytes.len()).checked_sub(size_of::<u64>() + CHECKSUM_MAGIC.len())?;
    bytes
        .get(1..end)
        .filter(|value| frame_value(value) == bytes)
}

/// Returns the value of a file that has nothing after its value.
fn find_unchecked_value(bytes: &[u8]) -> Option<&[u8]> {
    let value = bytes.strip_prefix(&[FORMAT_VERSION])?;
    let is_complete = |bytes| decode::<IgnoredAny>(bytes).is_ok();
    (!value.ends_with(CHECKSUM_MAGIC) && is_complete(value) && !is_complete(value.split_last()?.1))
        .then_some(value)
}

/// Rewrites the file `path` if it was written without a checksum.
pub(crate) async fn add_missing_checksum(path: &Path) -> Result<(), StoreError> {
    let bytes = tokio::fs::read(path)
        .await
        .map_err(StoreError::for_path(path))?;
    match find_unchecked_value(&bytes) {
        Some(value) => replace_file(path, frame_value(value)).await,
        None => Ok(()),
    }
}

/// Replaces the contents of `path` with `value`.
pub(crate) async fn write_file(
    path: &Path,
    value: &(impl Serialize + Sync),
) -> Result<(), StoreError> {
    replace_file(path, frame_value(&encode(value))).await
}

/// Like [`write_file`], but blocks.
pub(super) fn write_file_blocking(path: &Path, value: &impl Serialize) -> Result<(), StoreError> {
    write_atomically(path, &frame_value(&encode(value)), true).map_err(StoreError::for_path(path))
}

async fn replace_file(path: &Path, bytes: Vec<u8>) -> Result<(), StoreError> {
    let owned_path = path.to_owned();
    run_blocking(move || write_atomically(&owned_path, &bytes, true))
        .await
        .map_err(StoreError::for_path(path))
}

/// Fails unless `length` bytes can be written and synced to a temporary file in `directory`. Blocks.
pub(crate) fn probe_write(directory: &Path, length: usize) -> io::Result<()> {
    // A compressing file system would need no space for zeros.
    let mut bytes = vec![0_u8; length];
    rand::fill(&mut bytes[..]);
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&bytes)?;
    file.as_file().sync_all()
}

/// Durably removes the file `path`.
pub(crate) async fn remove_file(path: &Path) -> Result<(), StoreError> {
    change_entry(path, |path| std::fs::remove_file(path)).await
}

/// Durably creates the directory `path` if it does not exist.
pub(crate) async fn create_directory(path: &Path) -> Result<(), StoreError> {
    change_entry(path, |path| std::fs::create_dir_all(path)).await
}

/// Durably renames the directory or file `source` to `target`.
pub(crate) async fn move_directory(source: &Path, target: &Path) -> Result<(), StoreError> {
    let source_path = source.to_owned();
    change_entry(target, |target| std::fs::rename(source_path, target)).await?;
    change_entry(source, |_| Ok(())).await
}

/// Calls `change` with `path`, then syncs its parent directory.
async fn change_entry(
    path: &Path,
    change: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
) -> Result<(), StoreError> {
    let absolute_path = std::path::absolute(path);
    run_blocking(move || {
        let path = absolute_path?;
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        change(&path)?;
        sync_directory(directory)
    })
    .await
    .map_err(StoreError::for_path(path))
}
