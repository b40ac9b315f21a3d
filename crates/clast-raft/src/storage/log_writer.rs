//! The thread that makes log writes durable, in order, with one fsync for all that are queued.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, mpsc};

use clast_rpc::encoding::encode;
use fjall::Keyspace;
use openraft::EntryPayload;
use openraft::storage::IOFlushed;
use parking_lot::Mutex;

use super::store::read_value;
use super::{OperationKind, Severity, Store, StoreError};
use crate::types::{Command, Entry, LogId, TypeConfig, Vote};

pub(super) const VOTE_KEY: &str = "vote";
pub(super) const PURGED_KEY: &str = "purged";

/// Durable entries stay in memory up to this size, for replication and for applying.
const TAIL_SIZE: usize = 1 << 20;
const ENTRY_OVERHEAD: usize = 256;

/// Entry keys start with a zero byte, which no named key of the log keyspace does.
pub(super) fn build_entry_key(index: u64) -> [u8; 9] {
    let mut key = [0; 9];
    key[1..].copy_from_slice(&index.to_be_bytes());
    key
}

pub(super) fn scan_entries(log: &Keyspace, range: Range<u64>) -> fjall::Iter {
    log.range(build_entry_key(range.start)..build_entry_key(range.end.max(range.start)))
}

pub(super) fn estimate_entry_size(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(Command::Machine(bytes)) => ENTRY_OVERHEAD + bytes.len(),
        _ => ENTRY_OVERHEAD,
    }
}

/// A suffix of the log in memory. It includes every entry that is not yet durable.
#[derive(Default)]
pub(super) struct Tail {
    pub entries: BTreeMap<u64, Entry>,
    size: usize,
}

impl Tail {
    pub(super) fn insert_entry(&mut self, entry: Entry) {
        self.size += estimate_entry_size(&entry);
        if let Some(replaced) = self.entries.insert(entry.log_id.index, entry) {
            self.size -= estimate_entry_size(&replaced);
        }
    }

    pub(super) fn remove_range(&mut self, range: Range<u64>) {
        self.entries.retain(|index, _| !range.contains(index));
        self.size = self.entries.values().map(estimate_entry_size).sum();
    }

    fn evict_entries(&mut self, durable_index: u64) {
        while self.size > TAIL_SIZE
            && let Some(first) = self.entries.first_entry()
            && *first.key() <= durable_index
        {
            self.size -= estimate_entry_size(&first.remove());
        }
    }
}

pub(super) enum LogWrite {
    Append(Vec<Entry>),
    SaveVote(Vote),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    /// Writes nothing; completes after all earlier writes.
    Barrier,
}

pub(super) type WriteSender = mpsc::Sender<(LogWrite, IOFlushed<TypeConfig>)>;

/// Starts the writer thread, which ends at the first error or when all senders are dropped.
pub(super) fn spawn_writer(store: Arc<Store>, tail: Arc<Mutex<Tail>>) -> io::Result<WriteSender> {
    let (sender, receiver): (WriteSender, _) = mpsc::channel();
    std::thread::Builder::new()
        .name("raft-log".to_owned())
        .spawn(move || {
            while let Ok(first) = receiver.recv() {
                let (writes, callbacks): (Vec<_>, Vec<_>) =
                    std::iter::once(first).chain(receiver.try_iter()).unzip();
                let result = commit_writes(&store, &tail, &writes)
                    .inspect_err(|_| store.record_failed_write())
                    .map_err(|error| error.to_string());
                for callback in callbacks {
                    callback.io_completed(result.clone().map_err(io::Error::other));
                }
                if result.is_err() {
                    break;
                }
            }
        })?;
    Ok(sender)
}

pub(super) fn commit_writes(
    store: &Store,
    tail: &Mutex<Tail>,
    writes: &[LogWrite],
) -> Result<(), StoreError> {
    if (writes.iter()).all(|write| matches!(write, LogWrite::Barrier)) {
        return Ok(());
    }
    let _operation = store.activity.begin_operation(OperationKind::LogSync);
    let mut last_index = None;
    for write in writes {
        // Items of one batch share a sequence number, so writes to one key need separate batches.
        let mut batch = store.database.batch().durability(None);
        let mut last_log_id = None;
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    batch.insert(
                        &store.log,
                        build_entry_key(entry.log_id.index),
                        encode(entry),
                    );
                    last_index = Some(entry.log_id.index);
                    last_log_id = Some(entry.log_id);
                }
            }
            LogWrite::SaveVote(vote) => batch.insert(&store.log, VOTE_KEY, encode(vote)),
            LogWrite::Truncate(index) => remove_entries(store, &mut batch, *index..u64::MAX)
                .inspect_err(|error| store.record_read_error(Severity::Unusable, error))?,
            LogWrite::Purge(log_id) => {
                let removal = read_value::<LogId>(&store.log, PURGED_KEY).and_then(|previous| {
                    let start = previous.map_or(0, |previous| previous.index);
                    remove_entries(store, &mut batch, start..log_id.index + 1)
                });
                match removal {
                    // Purged entries are never read again, so they may remain.
                    Err(error) if error.is_damage() => {
                        store.record_read_error(Severity::Unreadable, &error);
                    }
                    result => result?,
                }
                batch.insert(&store.log, PURGED_KEY, encode(log_id));
                last_log_id = Some(*log_id);
            }
            LogWrite::Barrier => continue,
        }
        store.commit_log_batch(batch, last_log_id)?;
    }
    store.sync_log()?;
    if let Some(index) = last_index {
        tail.lock().evict_entries(index);
    }
    Ok(())
}

fn remove_entries(
    store: &Store,
    batch: &mut fjall::OwnedWriteBatch,
    range: Range<u64>,
) -> Result<(), StoreError> {
    for row in scan_entries(&store.log, range) {
        batch.remove(&store.log, row.key()?);
    }
    Ok(())
}
