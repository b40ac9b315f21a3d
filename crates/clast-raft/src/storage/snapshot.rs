//! Snapshots as streams of rows, in memory that does not depend on the size of the state.
//!
//! The sender iterates over a view of its state. The receiver ingests the rows into a new keyspace,
//! bypassing the journal, and installation switches to that keyspace with one durable write.
//!
//! A view keeps every later memtable in memory, and a stream cannot be resumed. Replicas therefore
//! use [`SnapshotReader`] and [`SnapshotReceiver`] only until the format of exports is active.

use std::sync::Arc;

use bytes::Bytes;
use clast_common::task::run_blocking;
use fjall::{Keyspace, KvPair, Readable};
use itertools::Itertools;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::sequence::STATE_RING_PREFIX;
use super::store::{STATE_KEYSPACE, open_keyspace};
use super::{ReadView, Severity, Store, StoreError};
use crate::types::{LogId, SnapshotMeta};

/// A chunk ends with the row that reaches this size.
pub(super) const CHUNK_SIZE: usize = 4 << 20;

pub(crate) const APPLIED_LOG_ID_KEY: &str = "applied-log-id";
pub(crate) const MEMBERSHIP_KEY: &str = "membership";

pub(super) type Rows = Vec<(Bytes, Bytes)>;

/// A handle to a complete state.
pub(crate) enum SnapshotData {
    View(ReadView),
    Staged(StagedState),
}

impl SnapshotData {
    /// Makes this the state of `store`. Blocks.
    pub(crate) fn install(self, store: Arc<Store>) -> Result<(), StoreError> {
        match self {
            Self::Staged(staged) => staged.install(),
            Self::View(view) => StagedState::ingest(store, scan_rows(&view, &[]))?.install(),
        }
    }
}

impl Store {
    pub(crate) async fn read_applied_log_id(&self) -> Result<Option<LogId>, StoreError> {
        let view = self.get_view();
        run_blocking(move || view.get_system_value(APPLIED_LOG_ID_KEY)).await
    }
}

pub(crate) fn read_snapshot_meta(view: &ReadView) -> Result<SnapshotMeta, StoreError> {
    Ok(SnapshotMeta {
        last_log_id: view.get_system_value(APPLIED_LOG_ID_KEY)?,
        last_membership: view.get_system_value(MEMBERSHIP_KEY)?.unwrap_or_default(),
    })
}

/// Iterates from `start_key` over the rows that all replicas share.
pub(super) fn scan_rows(
    view: &ReadView,
    start_key: &[u8],
) -> impl Iterator<Item = fjall::Result<KvPair>> + use<> {
    view.snapshot
        .range(&view.keyspace, start_key..)
        .map(fjall::Guard::into_inner)
        .filter_ok(is_shared_row)
}

pub(super) fn is_shared_row((key, _): &KvPair) -> bool {
    !key.starts_with(STATE_RING_PREFIX)
}

pub(super) fn generate_keyspace_name() -> String {
    format!("{STATE_KEYSPACE}-{:016x}", rand::random::<u64>())
}

/// A received state in its own keyspace.
pub(crate) struct StagedState {
    keyspace: Keyspace,
    store: Arc<Store>,
    /// Whether dropping this deletes the keyspace.
    owns_keyspace: bool,
}

impl StagedState {
    pub(super) fn ingest(
        store: Arc<Store>,
        rows: impl Iterator<Item = fjall::Result<KvPair>>,
    ) -> Result<Self, StoreError> {
        let staged = Self {
            keyspace: open_keyspace(&store.database, &generate_keyspace_name())?,
            store,
            owns_keyspace: true,
        };
        let mut ingestion = staged.keyspace.start_ingestion()?;
        for row in rows {
            let (key, value) = row?;
            ingestion.write(key, value)?;
        }
        ingestion.finish()?;
        Ok(staged)
    }

    pub(super) fn borrow_keyspace(store: Arc<Store>, keyspace: Keyspace) -> Self {
        Self {
            keyspace,
            store,
            owns_keyspace: false,
        }
    }

    pub(super) fn install(mut self) -> Result<(), StoreError> {
        self.owns_keyspace = false;
        self.store.replace_state(self.keyspace.clone())
    }
}

impl Drop for StagedState {
    fn drop(&mut self) {
        if self.owns_keyspace
            && let Err(error) = self.store.database.delete_keyspace(self.keyspace.clone())
        {
            tracing::warn!(%error, "cannot delete an unused snapshot");
        }
    }
}

/// Reads a view in chunks on a blocking thread, one chunk ahead of the consumer.
pub(crate) struct SnapshotReader {
    store: Arc<Store>,
    receiver: mpsc::Receiver<fjall::Result<Rows>>,
}

impl SnapshotReader {
    pub(crate) fn start(store: Arc<Store>, view: ReadView) -> Self {
        let (sender, receiver) = mpsc::channel(1);
        if !store.is_damaged() {
            tokio::task::spawn_blocking(move || {
                let mut rows = scan_rows(&view, &[]).fuse();
                while sender.blocking_send(collect_chunk(&mut rows)).is_ok() {}
            });
        }
        Self { store, receiver }
    }

    /// Returns the next chunk, which is empty at the end of the snapshot. Fails once the store is
    /// known to be damaged.
    pub(crate) async fn read_chunk(&mut self) -> Result<Rows, StoreError> {
        let chunk = self.receiver.recv().await;
        if let Some(damage) = self.store.get_damage() {
            return Err(StoreError::Corrupt(damage.cause));
        }
        (chunk.ok_or_else(|| build_thread_error("the snapshot reader stopped"))?)
            .map_err(StoreError::from)
            .inspect_err(|error| self.store.record_read_error(Severity::Unreadable, error))
    }
}

fn collect_chunk(rows: &mut impl Iterator<Item = fjall::Result<KvPair>>) -> fjall::Result<Rows> {
    let mut chunk = Vec::new();
    let mut size = 0;
    while size < CHUNK_SIZE
        && let Some((key, value)) = rows.next().transpose()?
    {
        size += key.len() + value.len();
        chunk.push((Bytes::from_owner(key), Bytes::from_owner(value)));
    }
    Ok(chunk)
}

/// Ingests the chunks of one transfer on a blocking thread.
pub(crate) struct SnapshotReceiver {
    transfer_id: u64,
    chunk_count: u64,
    sender: mpsc::Sender<Rows>,
    ingestion: JoinHandle<Result<StagedState, StoreError>>,
}

impl SnapshotReceiver {
    pub(crate) fn start(store: Arc<Store>, transfer_id: u64) -> Self {
        let (sender, mut receiver) = mpsc::channel::<Rows>(1);
        let ingestion = tokio::task::spawn_blocking(move || {
            let rows = std::iter::from_fn(|| receiver.blocking_recv()).flatten();
            StagedState::ingest(
                store,
                rows.map(|(key, value)| Ok((key[..].into(), value[..].into()))),
            )
        });
        Self {
            transfer_id,
            chunk_count: 0,
            sender,
            ingestion,
        }
    }

    /// Whether this is transfer `transfer_id` and it has received exactly `chunk_count` chunks.
    pub(crate) fn has_received(&self, transfer_id: u64, chunk_count: u64) -> bool {
        (self.transfer_id, self.chunk_count) == (transfer_id, chunk_count)
    }

    pub(crate) async fn write_chunk(&mut self, rows: Rows) -> Result<(), StoreError> {
        self.sender
            .send(rows)
            .await
            .map_err(|_| build_thread_error("snapshot ingestion failed"))?;
        self.chunk_count += 1;
        Ok(())
    }

    pub(crate) async fn finish(self) -> Result<SnapshotData, StoreError> {
        drop(self.sender);
        self.ingestion
            .await
            .map_err(build_thread_error)?
            .map(SnapshotData::Staged)
    }
}

fn build_thread_error(reason: impl ToString) -> StoreError {
    fjall::Error::Io(std::io::Error::other(reason.to_string())).into()
}
