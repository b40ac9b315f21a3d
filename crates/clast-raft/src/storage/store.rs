//! The fjall database of one replica.
//!
//! The log and the state share one journal, so a crash leaves a prefix of their combined writes,
//! and the log is never purged beyond the recovered state. State commits therefore need no fsync.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use clast_rpc::FormatVersion;
use clast_rpc::encoding::{decode, encode};
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::view::ACTIVE_FORMAT_KEY;
use super::{ReadView, Transaction};

const FORMAT_VERSION: u32 = 1;
const CACHE_SIZE: u64 = 16 << 20;
const MEMTABLE_SIZE: u64 = 8 << 20;
const MAX_JOURNAL_SIZE: u64 = 128 << 20;
/// The top level of each table's index stays in memory, and its size is inversely proportional to this.
const DATA_BLOCK_SIZE: u32 = 16 << 10;
const MAX_OPEN_TABLE_COUNT: usize = 256;
/// fjall's first worker only flushes, and spins while a compaction request finds no other worker
/// free. A single worker can block on its own queue.
const WORKER_COUNT: usize = 3;

const FORMAT_VERSION_KEY: &str = "format-version";
const STATE_KEYSPACE_KEY: &str = "state-keyspace";
const APPLIED_INDEX_KEY: &str = "applied-index";

/// The name of the first state keyspace, and the prefix of those that snapshots create.
pub(super) const STATE_KEYSPACE: &str = "state";

/// A failure of a replica's storage.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The storage engine reported an error.
    #[error("storage engine failed: {0}")]
    Engine(#[from] fjall::Error),
    /// A stored value cannot be decoded.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// A committed command is unknown to this program. Skipping it would make the replicas diverge.
    #[error("cannot apply the committed command at index {index}; upgrade this node: {reason}")]
    UnknownCommand {
        /// The log index of the command.
        index: u64,
        /// Why the command is not understood.
        reason: String,
    },
    /// An operation on a file or directory failed.
    #[error("cannot access {}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
}

impl StoreError {
    pub(crate) fn for_path(path: &Path) -> impl Fn(io::Error) -> Self {
        |error| Self::File(path.to_owned(), error)
    }
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        Self::other(error)
    }
}

/// The keyspaces of one replica. Methods that return a `Result` block.
pub(crate) struct Store {
    current_view: watch::Sender<ReadView>,
    pub(super) log: Keyspace,
    pub(super) database: Database,
    /// Held by whatever applies entries, which can outlive its Raft instance by one batch.
    pub(super) apply_lock: Arc<Mutex<()>>,
    /// Cancelled when the store has been dropped.
    pub closed: CancellationToken,
    _closed_guard: DropGuard,
}

impl Store {
    /// Opens or creates the database in `directory`, and syncs whatever it recovered: a killed
    /// process may have left entries and a vote that are only in the page cache.
    pub(crate) fn open(directory: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(directory)
            .cache_size(CACHE_SIZE)
            .max_journaling_size(MAX_JOURNAL_SIZE)
            .max_cached_files(Some(MAX_OPEN_TABLE_COUNT))
            .worker_threads(WORKER_COUNT)
            .open()?;
        let log = open_keyspace(&database, "log")?;
        match read_value(&log, FORMAT_VERSION_KEY)? {
            None => log.insert(FORMAT_VERSION_KEY, encode(&FORMAT_VERSION))?,
            Some(FORMAT_VERSION) => {}
            Some(version) => {
                return Err(StoreError::Corrupt(format!(
                    "{} has format version {version}, expected {FORMAT_VERSION}",
                    directory.display()
                )));
            }
        }
        let state = open_state_keyspace(&database, &log)?;
        let closed = CancellationToken::new();
        Ok(Self {
            current_view: watch::Sender::new(load_view(&database, state)?),
            log,
            database,
            apply_lock: Arc::default(),
            _closed_guard: closed.clone().drop_guard(),
            closed,
        })
    }

    /// Returns a view of the last committed state.
    pub(crate) fn get_view(&self) -> ReadView {
        self.current_view.borrow().clone()
    }

    /// Waits until the applied index exceeds `index`.
    pub(crate) async fn wait_past_index(&self, index: u64) {
        // The wait cannot fail, because `self` keeps the sender alive.
        let _ = self
            .current_view
            .subscribe()
            .wait_for(|view| view.applied_index > index)
            .await;
    }

    /// Writes `transaction` and its applied index atomically.
    pub(crate) fn commit_transaction(
        &self,
        mut transaction: Transaction,
    ) -> Result<(), StoreError> {
        transaction.put_system_value(APPLIED_INDEX_KEY, encode(&transaction.applied_index));
        let ReadView {
            keyspace, writes, ..
        } = transaction.view;
        let mut batch = self.database.batch();
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&keyspace, key, value),
                None => batch.remove(&keyspace, key),
            }
        }
        batch.commit()?;
        #[cfg(feature = "fault-injection")]
        super::faults::flush_memtables([&self.log, &keyspace])?;
        self.current_view
            .send_replace(load_view(&self.database, keyspace)?);
        Ok(())
    }

    /// Durably makes `keyspace` the state, and deletes the previous one.
    pub(super) fn replace_state(&self, keyspace: Keyspace) -> Result<(), StoreError> {
        self.log
            .insert(STATE_KEYSPACE_KEY, encode::<str>(keyspace.name()))?;
        self.database.persist(PersistMode::SyncData)?;
        let previous = self
            .current_view
            .send_replace(load_view(&self.database, keyspace)?);
        Ok(self.database.delete_keyspace(previous.keyspace)?)
    }
}

pub(super) fn open_keyspace(database: &Database, name: &str) -> Result<Keyspace, StoreError> {
    let keyspace = database.keyspace(name, || {
        // An unpartitioned filter or index can be too large for the cache, and every lookup would
        // then read all of it again.
        KeyspaceCreateOptions::default()
            .max_memtable_size(MEMTABLE_SIZE)
            .data_block_size_policy(BlockSizePolicy::all(DATA_BLOCK_SIZE))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .filter_block_partitioning_policy(PartitioningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(true))
    })?;
    // fjall does not sync the entry of a new keyspace's directory, so a power loss could remove it.
    let directory = keyspace.path().join("..");
    std::fs::File::open(&directory)
        .and_then(|file| file.sync_all())
        .map_err(StoreError::for_path(&directory))?;
    Ok(keyspace)
}

/// Syncs the journal, opens the current state and deletes the remains of interrupted transfers.
fn open_state_keyspace(database: &Database, log: &Keyspace) -> Result<Keyspace, StoreError> {
    database.persist(PersistMode::SyncData)?;
    let state_name =
        read_value(log, STATE_KEYSPACE_KEY)?.unwrap_or_else(|| STATE_KEYSPACE.to_owned());
    for name in database.list_keyspace_names() {
        if name.starts_with(STATE_KEYSPACE) && *name != *state_name {
            database.delete_keyspace(open_keyspace(database, &name)?)?;
        }
    }
    open_keyspace(database, &state_name)
}

fn load_view(database: &Database, keyspace: Keyspace) -> Result<ReadView, StoreError> {
    let mut view = ReadView {
        snapshot: database.snapshot(),
        keyspace,
        applied_index: 0,
        format_version: FormatVersion::V1,
        writes: BTreeMap::new(),
    };
    view.applied_index = view.get_system_value(APPLIED_INDEX_KEY)?.unwrap_or(0);
    if let Some(version) = view.get_system_value(ACTIVE_FORMAT_KEY)? {
        view.format_version = version;
    }
    Ok(view)
}

pub(super) fn read_value<T: DeserializeOwned>(
    keyspace: &Keyspace,
    key: &str,
) -> Result<Option<T>, StoreError> {
    keyspace
        .get(key)?
        .map(|bytes| decode_value(key, &bytes))
        .transpose()
}

pub(super) fn decode_value<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, StoreError> {
    decode(bytes).map_err(|error| StoreError::Corrupt(format!("{name}: {error}")))
}
