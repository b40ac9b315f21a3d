//! The fjall database of one replica.
//!
//! The log and the state share one journal, so a crash leaves a prefix of their combined writes,
//! and the log is never purged beyond the recovered state. State commits therefore need no fsync.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clast_common::task::run_blocking;
use clast_rpc::FormatVersion;
use clast_rpc::encoding::encode;
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions, OwnedWriteBatch, PersistMode,
};
use serde::de::DeserializeOwned;
use tokio::sync::{Mutex, watch};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::error::{Damage, decode_value};
use super::sequence::{BatchSequence, STATE_RING_PREFIX};
use super::view::ACTIVE_FORMAT_KEY;
use super::watermark::WatermarkFile;
use super::{Activity, ReadView, StoreError, Transaction};
use crate::types::{LogId, RowRange};

const MEMTABLE_SIZE: u64 = 8 << 20;
/// The top level of each table's index stays in memory, and its size is inversely proportional to this.
const DATA_BLOCK_SIZE: u32 = 16 << 10;

pub(super) const STATE_KEYSPACE_KEY: &str = "state-keyspace";
const APPLIED_INDEX_KEY: &str = "applied-index";

/// The name of the first state keyspace, and the prefix of those that snapshots create.
pub(super) const STATE_KEYSPACE: &str = "state";

/// The last comparison step that a store has applied.
#[derive(Clone, Default)]
pub(super) struct PinnedRange {
    pub index: u64,
    pub rows: Option<(RowRange, ReadView)>,
}

/// The keyspaces of one replica. Methods that return a `Result` block.
pub(crate) struct Store {
    pub directory: PathBuf,
    pub activity: Activity,
    pub(super) current_view: watch::Sender<ReadView>,
    pub(super) pinned_range: watch::Sender<PinnedRange>,
    pub(super) damage: watch::Sender<Option<Damage>>,
    pub(super) has_failed_write: AtomicBool,
    /// When a query last met a row that it could not decode.
    pub(crate) decode_failure_time: parking_lot::Mutex<Option<std::time::Instant>>,
    /// Held from a write to the state until `current_view` shows it.
    pub(super) state_sequence: parking_lot::Mutex<BatchSequence>,
    pub(super) log_sequence: parking_lot::Mutex<(BatchSequence, WatermarkFile)>,
    pub(super) log: Keyspace,
    pub(super) database: Database,
    /// Held by whatever applies entries, which can outlive its Raft instance by one batch.
    pub apply_lock: Arc<Mutex<()>>,
    /// Cancelled when the store has been dropped.
    pub closed: CancellationToken,
    pub(super) _closed_guard: DropGuard,
}

impl Store {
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
    pub(crate) fn refresh_view(&self) {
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

pub(super) fn load_view(database: &Database, keyspace: Keyspace) -> Result<ReadView, StoreError> {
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
