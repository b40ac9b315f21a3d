//! Opens a store, and checks that it has lost no durable write.

use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clast_rpc::encoding::encode;
use fjall::{Database, Keyspace, PersistMode};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::error::FORMAT_VERSION;
use super::import::ImportProgress;
use super::log::read_log_state;
use super::log_check::check_log;
use super::scrub::{prepare_recovery, verify_files};
use super::sequence::{BatchSequence, LOG_RING_PREFIX, STATE_RING_PREFIX};
use super::store::{STATE_KEYSPACE, STATE_KEYSPACE_KEY, load_view, open_keyspace, read_value};
use super::watermark::{Watermark, WatermarkFile};
use super::{Activity, Store, StoreError};

const CACHE_SIZE: u64 = 16 << 20;
const MAX_JOURNAL_SIZE: u64 = 128 << 20;
const MAX_OPEN_TABLE_COUNT: usize = 256;
/// fjall's first worker only flushes, and spins while a compaction request finds no other worker
/// free. A single worker can block on its own queue.
const WORKER_COUNT: usize = 3;

const FORMAT_VERSION_KEY: &str = "format-version";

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
