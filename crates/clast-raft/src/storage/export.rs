//! A frozen state on disk, from which other members copy rows.
//!
//! An export is a directory of hard links to the tables of the state. Unlike a [`ReadView`], which
//! keeps every later memtable in memory, it may last for hours, and it survives a restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_common::file::{sync_directory, write_atomically};
use clast_rpc::MAX_MESSAGE_LENGTH;
use clast_rpc::encoding::{decode, encode};
use fjall::{AbstractTree, Keyspace};
use itertools::Itertools;
use lsm_tree::{AnyTree, DescriptorTable, Guard, SeqNo};
use serde::{Deserialize, Serialize};

use super::digest::{RangeDigest, hash_rows};
use super::file::{read_file, write_file_blocking};
use super::scrub::{POINTER_FILE, TABLES_DIRECTORY, TableVersion, read_version};
use super::snapshot::{CHUNK_SIZE, Rows, is_shared_row, read_snapshot_meta};
use super::{ReadView, Store, StoreError};
use crate::types::{BootstrapId, LogId, SnapshotMeta, Vote};

const EXPORT_DIRECTORY: &str = "export";
/// It is written last.
const DESCRIPTION_FILE: &str = "description";
const MAX_OPEN_TABLE_COUNT: usize = 64;
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(2);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ExportDescription {
    pub id: u64,
    pub bootstrap_id: BootstrapId,
    /// No leader with a higher vote has committed any entry of the state.
    pub vote: Vote,
    pub meta: SnapshotMeta,
}

impl ExportDescription {
    pub(crate) fn get_log_id(&self) -> Option<LogId> {
        self.meta.last_log_id
    }
}

/// Consecutive rows of an export, up to the one at which they reach [`CHUNK_SIZE`].
#[derive(Serialize, Deserialize)]
pub(crate) struct RowChunk {
    pub compressed_rows: Bytes,
    pub digest: RangeDigest,
}

impl RowChunk {
    pub(super) fn decompress_rows(&self) -> Result<Rows, String> {
        let (length, block) = lz4_flex::block::uncompressed_size(&self.compressed_rows)
            .map_err(|error| error.to_string())?;
        if length > MAX_MESSAGE_LENGTH {
            return Err(format!("{length} bytes exceed {MAX_MESSAGE_LENGTH}"));
        }
        let bytes = lz4_flex::decompress(block, length).map_err(|error| error.to_string())?;
        decode(&bytes).map_err(|error| error.to_string())
    }
}

/// A state whose rows are all in the tables of `version`.
pub(crate) struct FlushedState {
    /// Keeps compactions from deleting those tables.
    view: ReadView,
    version: TableVersion,
}

impl FlushedState {
    pub(crate) fn get_applied_index(&self) -> u64 {
        self.view.applied_index
    }
}

/// Every method blocks.
pub(crate) struct Export {
    pub description: ExportDescription,
    tree: AnyTree,
}

impl Export {
    /// Returns the export of `store`, if it has a complete one.
    pub(crate) fn open(store: &Store) -> Result<Option<Self>, StoreError> {
        let directory = get_export_directory(store);
        let Some(description) = read_file(&directory.join(DESCRIPTION_FILE))? else {
            return Ok(None);
        };
        // lsm-tree would create an empty tree, and does not verify the version file.
        read_required_version(&directory)?;
        let cache = store.log.tree.tree_config().cache.clone();
        let tree = lsm_tree::Config::new(directory, Default::default(), Default::default())
            .use_cache(cache)
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_OPEN_TABLE_COUNT))))
            .open()
            .map_err(fjall::Error::from)?;
        Ok(Some(Self { description, tree }))
    }

    /// Replaces the export of `store` by one of `state`. `vote` was read after `state`.
    pub(crate) fn create(
        store: &Store,
        FlushedState { view, version }: FlushedState,
        bootstrap_id: BootstrapId,
        vote: Vote,
    ) -> Result<Self, StoreError> {
        Self::delete_files(store)?;
        let directory = get_export_directory(store);
        link_tables(view.keyspace.path(), &directory, &version)
            .and_then(|()| sync_directory(&store.directory))
            .map_err(StoreError::for_path(&directory))?;
        let description = ExportDescription {
            id: rand::random(),
            bootstrap_id,
            vote,
            meta: read_snapshot_meta(&view)?,
        };
        let path = directory.join(DESCRIPTION_FILE);
        write_file_blocking(&path, &description)?;
        Self::open(store)?
            .ok_or_else(|| StoreError::File(path, std::io::ErrorKind::NotFound.into()))
    }

    /// Deletes the export of `store`, complete or not. It must not be open.
    pub(crate) fn delete_files(store: &Store) -> Result<(), StoreError> {
        let directory = get_export_directory(store);
        match std::fs::remove_dir_all(&directory).map_err(StoreError::for_path(&directory)) {
            Err(error) if error.is_missing_file() => Ok(()),
            result => result,
        }
    }

    pub(crate) fn read_chunk(&self, start_key: &[u8]) -> Result<RowChunk, StoreError> {
        let mut rows = Rows::new();
        let source = (self.tree.range(start_key.., SeqNo::MAX, None))
            .map(|guard| guard.into_inner().map_err(fjall::Error::from))
            .filter_ok(is_shared_row)
            .map_ok(|(key, value)| {
                rows.push((
                    Bytes::from_owner(key.clone()),
                    Bytes::from_owner(value.clone()),
                ));
                (key, value)
            });
        let digest = hash_rows(source, CHUNK_SIZE as u64)?;
        Ok(RowChunk {
            compressed_rows: lz4_flex::compress_prepend_size(&encode(&rows)).into(),
            digest,
        })
    }
}

impl Store {
    /// Writes the memtables of the state to tables. No entry is applied during the second, short flush. Blocks.
    pub(crate) fn flush_state(&self) -> Result<FlushedState, StoreError> {
        flush_keyspace(&self.get_view().keyspace)?;
        let _sequence = self.state_sequence.lock();
        let view = self.get_view();
        flush_keyspace(&view.keyspace)?;
        let version = read_required_version(view.keyspace.path())?;
        Ok(FlushedState { view, version })
    }
}

fn get_export_directory(store: &Store) -> PathBuf {
    store.directory.join(EXPORT_DIRECTORY)
}

fn read_required_version(directory: &Path) -> Result<TableVersion, StoreError> {
    let build_error = || StoreError::Corrupt(format!("{} has no version", directory.display()));
    read_version(directory)?.ok_or_else(build_error)
}

/// fjall's own wait never ends if the flush fails.
fn flush_keyspace(keyspace: &Keyspace) -> Result<(), StoreError> {
    keyspace.rotate_memtable()?;
    let started_at = Instant::now();
    while keyspace.sealed_memtable_count() > 0 {
        if started_at.elapsed() > FLUSH_TIMEOUT {
            let error = std::io::ErrorKind::TimedOut.into();
            return Err(StoreError::File(keyspace.path().to_owned(), error));
        }
        std::thread::sleep(FLUSH_POLL_INTERVAL);
    }
    Ok(())
}

fn link_tables(source: &Path, target: &Path, version: &TableVersion) -> std::io::Result<()> {
    std::fs::create_dir_all(target.join(TABLES_DIRECTORY))?;
    for path in version.list_files() {
        std::fs::hard_link(source.join(&path), target.join(&path))?;
    }
    sync_directory(&target.join(TABLES_DIRECTORY))?;
    write_atomically(&target.join(POINTER_FILE), &version.pointer, true)
}
