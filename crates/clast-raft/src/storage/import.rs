//! A partial copy of another member's export, in a keyspace that nothing else reads.
//!
//! The rows are ingested in segments. Each is read back and verified before the file `import`
//! records it, and a restart continues after the last recorded one.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use fjall::Keyspace;
use serde::{Deserialize, Serialize};

use super::digest::hash_rows;
use super::export::{ExportDescription, RowChunk};
use super::file::{read_file, write_file_blocking};
use super::snapshot::{CHUNK_SIZE, SnapshotData, StagedState, generate_keyspace_name};
use super::store::open_keyspace;
use super::{Store, StoreError};
use crate::types::Member;

const IMPORT_FILE: &str = "import";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ImportProgress {
    pub source: Member,
    pub export: ExportDescription,
    /// The rows before this key are stored and verified. `None` if all are.
    pub next_key: Option<Bytes>,
    /// The compressed size of those rows.
    pub received_size: u64,
    pub(super) keyspace_name: String,
}

impl ImportProgress {
    /// Reads the progress in the store `directory`. Without a readable one, the copy starts over.
    pub(super) fn read(directory: &Path) -> Option<Self> {
        read_file(&directory.join(IMPORT_FILE))
            .inspect_err(|error| tracing::warn!(%error, "discarding a partial copy"))
            .ok()?
    }
}

/// Every method that returns a `Result` blocks.
pub(crate) struct Import {
    pub progress: ImportProgress,
    keyspace: Keyspace,
}

impl Import {
    /// Returns the import that `store` had when it was closed.
    pub(crate) fn open(store: &Store) -> Result<Option<Self>, StoreError> {
        ImportProgress::read(&store.directory)
            .filter(|progress| store.database.keyspace_exists(&progress.keyspace_name))
            .map(|progress| Self::open_keyspace(store, progress))
            .transpose()
    }

    pub(crate) fn create(
        store: &Store,
        source: Member,
        export: ExportDescription,
    ) -> Result<Self, StoreError> {
        let progress = ImportProgress {
            source,
            export,
            next_key: Some(Bytes::new()),
            received_size: 0,
            keyspace_name: generate_keyspace_name(),
        };
        Self::open_keyspace(store, progress)
    }

    fn open_keyspace(store: &Store, progress: ImportProgress) -> Result<Self, StoreError> {
        let keyspace = open_keyspace(&store.database, &progress.keyspace_name)?;
        Ok(Self { progress, keyspace })
    }

    /// Durably adds `chunks`, which start at `next_key`. The import is unusable after an error.
    pub(crate) fn add_segment(
        &mut self,
        store: &Store,
        chunks: impl Iterator<Item = RowChunk>,
    ) -> Result<(), StoreError> {
        let mut ingestion = self.keyspace.start_ingestion()?;
        let mut digests = Vec::new();
        for chunk in chunks {
            let rows = (chunk.decompress_rows())
                .map_err(|error| StoreError::Corrupt(format!("received rows: {error}")))?;
            for (key, value) in rows {
                ingestion.write(&key[..], &value[..])?;
            }
            self.progress.received_size += chunk.compressed_rows.len() as u64;
            digests.push(chunk.digest);
        }
        if digests.is_empty() {
            return Ok(());
        }
        ingestion.finish()?;
        for digest in digests {
            let start_key = self.progress.next_key.take().unwrap_or_default();
            let rows = self.keyspace.range(&start_key[..]..);
            if hash_rows(rows.map(fjall::Guard::into_inner), CHUNK_SIZE as u64)? != digest {
                return Err(StoreError::Corrupt(format!(
                    "the copied rows from key {} differ from those of {}",
                    start_key.escape_ascii(),
                    self.progress.source.name
                )));
            }
            self.progress.next_key = digest.end_key;
        }
        store.refresh_view();
        write_file_blocking(&store.directory.join(IMPORT_FILE), &self.progress)
    }

    /// Returns a handle that installs the complete copy. Dropping the handle keeps the copy.
    pub(crate) fn build_snapshot(&self, store: Arc<Store>) -> SnapshotData {
        SnapshotData::Staged(StagedState::borrow_keyspace(store, self.keyspace.clone()))
    }

    /// Deletes the progress, and the rows unless they have become the state.
    pub(crate) fn delete(self, store: &Store) -> Result<(), StoreError> {
        if store.get_view().keyspace != self.keyspace {
            store.database.delete_keyspace(self.keyspace)?;
        }
        let path = store.directory.join(IMPORT_FILE);
        match std::fs::remove_file(&path).map_err(StoreError::for_path(&path)) {
            Err(error) if error.is_missing_file() => Ok(()),
            result => result,
        }
    }
}

#[cfg(test)]
mod tests;
