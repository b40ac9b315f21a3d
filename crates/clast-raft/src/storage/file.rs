//! Small versioned files that are replaced atomically and durably.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use clast_rpc::encoding::encode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::store::decode_value;
use super::{StoreError, run_blocking};

const FORMAT_VERSION: u8 = 1;

/// Reads the value in `path`, or `None` if the file does not exist. Blocks.
pub(crate) fn read_file<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, StoreError> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(StoreError::for_path(path))?,
    };
    let name = path.display().to_string();
    match bytes.split_first() {
        Some((&FORMAT_VERSION, value)) => decode_value(&name, value).map(Some),
        _ => Err(StoreError::Corrupt(format!(
            "{name} does not have format version {FORMAT_VERSION}"
        ))),
    }
}

/// Replaces the contents of `path` with `value`.
pub(crate) async fn write_file(
    path: &Path,
    value: &(impl Serialize + Sync),
) -> Result<(), StoreError> {
    let bytes = [vec![FORMAT_VERSION], encode(value)].concat();
    change_entry(path, move |directory, path| {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    })
    .await
}

/// Durably removes the file `path`.
pub(crate) async fn remove_file(path: &Path) -> Result<(), StoreError> {
    change_entry(path, |_, path| std::fs::remove_file(path)).await
}

/// Durably creates the directory `path` if it does not exist.
pub(crate) async fn create_directory(path: &Path) -> Result<(), StoreError> {
    change_entry(path, |_, path| std::fs::create_dir_all(path)).await
}

/// Calls `change` with the parent directory of `path` and with `path`, then syncs that directory.
async fn change_entry(
    path: &Path,
    change: impl FnOnce(&Path, &Path) -> io::Result<()> + Send + 'static,
) -> Result<(), StoreError> {
    let absolute_path = std::path::absolute(path);
    run_blocking(move || {
        let path = absolute_path?;
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        change(directory, &path)?;
        File::open(directory)?.sync_all()
    })
    .await
    .map_err(StoreError::for_path(path))
}
