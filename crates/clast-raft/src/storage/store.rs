//! The fjall database of one replica.
//!
//! The log and the state share one journal, so a crash leaves a prefix of their combined writes,
//! and the log is never purged beyond the recovered state. State commits therefore need no fsync.

use std::collections::BTreeMap;
use std::io;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clast_common::task::run_blocking;
use clast_rpc::FormatVersion;
use clast_rpc::encoding::{decode, encode};
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode,
};
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::damage::Damage;
use super::digest::PinnedRange;
use super::import::ImportProgress;
use super::log::read_log_state;
use super::log_check::check_log;
use super::scrub::{prepare_recovery, verify_files};
use super::sequence::{BatchSequence, LOG_RING_PREFIX, STATE_RING_PREFIX};
use super::view::ACTIVE_FORMAT_KEY;
use super::watermark::{Watermark, WatermarkFile};
use super::{Activity, ReadView, Transaction};
use crate::types::LogId;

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
    /// The store was written by a later program.
    #[error("{} has format version {version}, expected {FORMAT_VERSION}", directory.display())]
    UnsupportedFormat {
        /// The directory of the store.
        directory: PathBuf,
        /// Its format version.
        version: u32,
    },
    /// Stored data is missing, fails its checksum or cannot be decoded.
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
    pub directory: PathBuf,
    pub activity: Activity,
    current_view: watch::Sender<ReadView>,
    pub(super) pinned_range: watch::Sender<PinnedRange>,
    pub(super) damage: watch::Sender<Option<Damage>>,
    pub(super) has_failed_write: AtomicBool,
    /// When a query last met a row that it could not decode.
    pub(crate) decode_failure_time: parking_lot::Mutex<Option<std::time::Instant>>,
    /// Held from a write to the state until `current_view` shows it.
    pub(super) state_sequence: parking_lot::Mutex<BatchSequence>,
    log_sequence: parking_lot::Mutex<(BatchSequence, WatermarkFile)>,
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
    /// Fails if a durable write was lost or altered.
    pub(crate) fn open(directory: &Path) -> Result<Self, StoreError> {
        prepare_recovery(directory)?;
        // fjall panics at some unexpected contents of its directories.
        match catch_unwind(|| Self::recover_database(directory)) {
            // A compaction has already failed, perhaps at a bad checksum.
            Ok(Err(error @ StoreError::Engine(fjall::Error::Poisoned))) => {
                verify_files(directory, &|_| Ok(())).and(Err(error))
            }
            Ok(result) => result,
            Err(_) => Err(StoreError::Corrupt(format!(
                "the storage engine cannot recover {}",
                directory.display()
            ))),
        }
    }

    fn recover_database(directory: &Path) -> Result<Self, StoreError> {
        let database = Database::builder(directory)
            .cache_size(CACHE_SIZE)
            .max_journaling_size(MAX_JOURNAL_SIZE)
            .max_cached_files(Some(MAX_OPEN_TABLE_COUNT))
            .worker_threads(WORKER_COUNT)
            .open()?;
        let log = open_keyspace(&database, "log")?;
        let directory = directory.to_owned();
        let version = read_value(&log, FORMAT_VERSION_KEY)?;
        if let Some(version) = version.filter(|&version| version != FORMAT_VERSION) {
            return Err(StoreError::UnsupportedFormat { directory, version });
        }
        let log_sequence = BatchSequence::open(log.clone(), LOG_RING_PREFIX)?;
        let batch_count = log_sequence.get_batch_count();
        let mut watermark = Watermark::read(&directory)?.unwrap_or_default();
        let durable_count = watermark.batch_count;
        if batch_count < durable_count {
            return Err(StoreError::Corrupt(format!(
                "the log has {batch_count} of its {durable_count} durable write batches"
            )));
        }
        let state = open_state_keyspace(&directory, &database, &log)?;
        let state_sequence = BatchSequence::open(state.clone(), STATE_RING_PREFIX)?;
        let view = load_view(&database, state)?;
        check_log(&log, &view, batch_count > 0)?;
        watermark.log_id = read_log_state(&log)?.last_log_id;
        let closed = CancellationToken::new();
        let store = Self {
            activity: Activity::default(),
            current_view: watch::Sender::new(view),
            pinned_range: watch::Sender::default(),
            damage: watch::Sender::default(),
            decode_failure_time: parking_lot::Mutex::default(),
            has_failed_write: AtomicBool::new(false),
            state_sequence: state_sequence.into(),
            log_sequence: (log_sequence, WatermarkFile::open(&directory, watermark)?).into(),
            directory,
            log,
            database,
            apply_lock: Arc::default(),
            _closed_guard: closed.clone().drop_guard(),
            closed,
        };
        // An existing store needs no free space in order to open.
        if version.is_none() {
            let mut batch = store.database.batch();
            batch.insert(&store.log, FORMAT_VERSION_KEY, encode(&FORMAT_VERSION));
            store.commit_log_batch(batch, None)?;
        }
        store.sync_log()?;
        Ok(store)
    }

    /// Commits `batch`, which writes to the log keyspace, and adds entries up to `log_id` if any.
    pub(super) fn commit_log_batch(
        &self,
        batch: OwnedWriteBatch,
        log_id: Option<LogId>,
    ) -> Result<(), StoreError> {
        let (sequence, file) = &mut *self.log_sequence.lock();
        let sequence_number = self.database.seqno();
        sequence.commit_batch(batch)?;
        file.value.sequence_number = sequence_number;
        file.value.batch_count = sequence.get_batch_count();
        file.value.log_id = file.value.log_id.max(log_id);
        Ok(())
    }

    /// Makes every committed batch durable.
    pub(super) fn sync_log(&self) -> Result<(), StoreError> {
        let (_, watermark_file) = &mut *self.log_sequence.lock();
        self.database.persist(PersistMode::SyncData)?;
        watermark_file.write_value()
    }

    /// Makes the end of the acknowledged log known even after a reboot, until the next write.
    pub(crate) fn finalize_watermark(&self) -> Result<(), StoreError> {
        self.log_sequence.lock().1.finalize_value()
    }

    /// Returns the bytes in the table files of the log and the state.
    pub(crate) async fn get_table_size(self: &Arc<Self>) -> u64 {
        // A flush holds the lock of the table list while it writes.
        let store = self.clone();
        run_blocking(move || store.log.disk_space() + store.get_view().keyspace.disk_space()).await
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
        let mut view = transaction.view;
        let mut batch = self.database.batch();
        for (key, value) in std::mem::take(&mut view.writes) {
            match value {
                Some(value) => batch.insert(&view.keyspace, key, value),
                None => batch.remove(&view.keyspace, key),
            }
        }
        let mut sequence = self.state_sequence.lock();
        sequence.commit_batch(batch)?;
        #[cfg(feature = "fault-injection")]
        super::faults::flush_memtables([&self.log, &view.keyspace])?;
        view.snapshot = self.database.snapshot();
        self.current_view.send_replace(view);
        Ok(())
    }

    /// Lets fjall free the memtables and tables that it has replaced since the last change of the state. Blocks.
    pub(super) fn refresh_view(&self) {
        let _sequence = self.state_sequence.lock();
        (self.current_view).send_modify(|view| view.snapshot = self.database.snapshot());
    }

    /// Durably makes `keyspace` the state, and deletes the previous one.
    pub(super) fn replace_state(&self, keyspace: Keyspace) -> Result<(), StoreError> {
        let sequence = BatchSequence::open(keyspace.clone(), STATE_RING_PREFIX)?;
        let mut batch = self.database.batch();
        batch.insert(
            &self.log,
            STATE_KEYSPACE_KEY,
            encode::<str>(keyspace.name()),
        );
        self.commit_log_batch(batch, None)?;
        self.sync_log()?;
        let mut state_sequence = self.state_sequence.lock();
        *state_sequence = sequence;
        self.pinned_range.send_replace(PinnedRange::default());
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

/// Syncs the journal, opens the current state and deletes the received states that cannot be resumed.
fn open_state_keyspace(
    directory: &Path,
    database: &Database,
    log: &Keyspace,
) -> Result<Keyspace, StoreError> {
    database.persist(PersistMode::SyncData)?;
    let state_name =
        read_value(log, STATE_KEYSPACE_KEY)?.unwrap_or_else(|| STATE_KEYSPACE.to_owned());
    let import_name = ImportProgress::read(directory).map(|progress| progress.keyspace_name);
    for name in database.list_keyspace_names() {
        if name.starts_with(STATE_KEYSPACE)
            && *name != *state_name
            && import_name.as_deref() != Some(&name)
        {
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
