//! openraft's log storage. Recent entries are read from memory, and no async thread touches the disk.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;

use super::error::decode_value;
use super::log_writer::{
    LogWrite, PURGED_KEY, Tail, VOTE_KEY, WriteSender, estimate_entry_size, scan_entries,
    spawn_writer,
};
use super::store::read_value;
use super::{Severity, Store, StoreError};
use crate::types::{Entry, LogId, TypeConfig, Vote};

/// An AppendEntries request ends with the entry that reaches this size.
const REPLICATION_BATCH_SIZE: usize = 1 << 20;
const UNREADABLE_ENTRY_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct LogStore {
    store: Arc<Store>,
    tail: Arc<Mutex<Tail>>,
    /// The durable vote, which replication reads around every batch.
    vote: Arc<Mutex<Option<Vote>>>,
    writer: WriteSender,
}

impl LogStore {
    /// Opens the log of `store`. Blocks.
    pub(crate) fn open(store: Arc<Store>) -> Result<Self, StoreError> {
        let tail = Arc::<Mutex<Tail>>::default();
        Ok(Self {
            vote: Arc::new(Mutex::new(read_value(&store.log, VOTE_KEY)?)),
            writer: spawn_writer(store.clone(), tail.clone()).map_err(fjall::Error::Io)?,
            store,
            tail,
        })
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        *self.vote.lock()
    }

    /// Reads a batch of consecutive applied entries. It is empty unless it starts at `start_index`.
    pub(crate) async fn read_applied_entries(&self, start_index: u64) -> io::Result<Vec<Entry>> {
        let Some(applied) = self.store.read_applied_log_id().await? else {
            return Ok(Vec::new());
        };
        // Until the purge that follows the installation of a state, the log may have entries that
        // were never committed. It then lacks the last applied one.
        let last_entries = self
            .read_entries(applied.index..applied.index + 1, 0)
            .await?;
        let purged_log_id = self.clone().get_log_state().await?.last_purged_log_id;
        if last_entries.first().map(|entry| entry.log_id) != Some(applied)
            || start_index < purged_log_id.next_index()
        {
            return Ok(Vec::new());
        }
        let range = start_index..applied.index + 1;
        let entries = self
            .read_entries(range.clone(), REPLICATION_BATCH_SIZE)
            .await?;
        // A concurrent purge leaves a gap.
        let consecutive = (entries.into_iter().zip(range))
            .map_while(|(entry, index)| (entry.log_id.index == index).then_some(entry));
        Ok(consecutive.collect())
    }

    fn submit_write(&self, write: LogWrite, callback: IOFlushed<TypeConfig>) -> io::Result<()> {
        self.writer
            .send((write, callback))
            .map_err(|_| io::Error::other("the log writer stopped after an error"))
    }

    async fn complete_write(&self, write: LogWrite) -> io::Result<()> {
        let (sender, receiver) = TypeConfig::oneshot();
        self.submit_write(write, IOFlushed::signal(sender))?;
        receiver.await.map_err(io::Error::other)?
    }

    /// Reads the entries of `range`, up to and including the one that reaches `max_size`.
    async fn read_entries(
        &self,
        range: Range<u64>,
        max_size: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let cached = {
            let tail = self.tail.lock();
            collect_entries(
                tail.entries
                    .range(range.clone())
                    .map(|(_, entry)| Ok(entry.clone())),
                max_size,
            )?
        };
        let stored_range =
            range.start..cached.first().map_or(range.end, |entry| entry.log_id.index);
        if stored_range.is_empty() {
            return Ok(cached);
        }
        let store = self.store.clone();
        run_blocking(move || {
            let stored = scan_entries(&store.log, stored_range).map(decode_entry);
            collect_entries(stored.chain(cached.into_iter().map(Ok)), max_size)
        })
        .await
    }
}

/// Blocks.
pub(super) fn read_log_state(log: &fjall::Keyspace) -> Result<LogState<TypeConfig>, StoreError> {
    let last_purged_log_id: Option<LogId> = read_value(log, PURGED_KEY)?;
    let last_entry = scan_entries(log, last_purged_log_id.next_index()..u64::MAX)
        .next_back()
        .map(decode_entry)
        .transpose()?;
    Ok(LogState {
        last_purged_log_id,
        last_log_id: last_entry.map(|entry| entry.log_id).or(last_purged_log_id),
    })
}

fn decode_entry(row: fjall::Guard) -> Result<Entry, StoreError> {
    decode_value("log entry", &row.value()?)
}

fn collect_entries(
    source: impl Iterator<Item = Result<Entry, StoreError>>,
    max_size: usize,
) -> Result<Vec<Entry>, StoreError> {
    let mut entries = Vec::new();
    let mut size = 0;
    for entry in source {
        let entry = entry?;
        size += estimate_entry_size(&entry);
        entries.push(entry);
        if size >= max_size {
            break;
        }
    }
    Ok(entries)
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        let entries = self.read_entries(start..end, usize::MAX).await;
        Ok(entries.inspect_err(|error| self.store.record_read_error(Severity::Unusable, error))?)
    }

    /// Reads for replication. An error would stop the instance, although only one follower needs
    /// the entries and the next leader can send them. openraft retries after an empty result.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        match self.read_entries(start..end, REPLICATION_BATCH_SIZE).await {
            Err(error) if error.is_damage() || error.may_be_transient() => {
                self.store.record_read_error(Severity::Unreadable, &error);
                tokio::time::sleep(UNREADABLE_ENTRY_RETRY_DELAY).await;
                Ok(Vec::new())
            }
            result => Ok(result?),
        }
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        self.complete_write(LogWrite::Barrier).await?;
        let store = self.store.clone();
        let state = run_blocking(move || read_log_state(&store.log)).await;
        Ok(state.inspect_err(|error| self.store.record_read_error(Severity::Unusable, error))?)
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.complete_write(LogWrite::SaveVote(*vote)).await?;
        *self.vote.lock() = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        let mut tail = self.tail.lock();
        for entry in &entries {
            tail.insert_entry(entry.clone());
        }
        self.submit_write(LogWrite::Append(entries), callback)
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let index = last_log_id.next_index();
        self.complete_write(LogWrite::Truncate(index)).await?;
        self.tail.lock().remove_range(index..u64::MAX);
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.complete_write(LogWrite::Purge(log_id)).await?;
        self.tail.lock().remove_range(0..log_id.index + 1);
        Ok(())
    }
}
