//! Write-epoch fencing (I9) and appends with group fsync.
//!
//! Appends arrive in any order but are written in offset order. A slot file therefore has no
//! holes, and its length alone tells the restart check how much it holds. One disk operation writes
//! everything that is contiguous when it starts, and syncs once. The longer a busy disk makes it
//! wait, the more appends share its seek and its sync.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_codec::LayoutKind;
use clast_planner::WriteEpoch;
use clast_protocol::{IoClass, IoReport, SlotError};
use tokio::sync::oneshot;

use super::condition::Condition;
use super::header::HEADER_LENGTH;
use super::queue::MAX_OPERATION_LENGTH;
use super::slot_file::{SlotFile, WriteMode, Writer, measure_length};

/// Bounds how long a payload stays in memory when an earlier append never arrives.
const APPEND_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a background append waits for spare disk time before it becomes an ordinary one. A gateway
/// seals a volume whose holder is 3 s behind the others.
const MAX_BACKGROUND_DELAY: Duration = Duration::from_millis(1500);

struct PendingAppend {
    is_background: bool,
    write_epoch: WriteEpoch,
    offset: u64,
    records: Bytes,
    /// Receives the duration of the write and the sync.
    reply: oneshot::Sender<Result<Duration, SlotError>>,
}

impl PendingAppend {
    fn send_reply(self, result: Result<Duration, SlotError>) {
        // The receiver is gone if the append has timed out.
        self.reply.send(result).ok();
    }
}

#[derive(Default)]
pub(super) struct AppendQueue {
    pending: Vec<PendingAppend>,
    /// Something changed since the flush task last took `pending`.
    has_changed: bool,
    is_flushing: bool,
    /// Dropped to end the wait of a flush in the background class.
    promotion_sender: Option<oneshot::Sender<()>>,
}

impl AppendQueue {
    fn is_background(&self) -> bool {
        !self.pending.is_empty() && self.pending.iter().all(|append| append.is_background)
    }
}

impl Writer {
    pub(super) fn check_not_stale(&self, write_epoch: WriteEpoch) -> Result<(), SlotError> {
        let current = self.write_epoch;
        if write_epoch < current {
            return Err(SlotError::StaleWriteEpoch { current });
        }
        Ok(())
    }

    fn check_appendable(&self, write_epoch: WriteEpoch) -> Result<(), SlotError> {
        self.check_not_stale(write_epoch)?;
        match self.mode {
            WriteMode::Appending if write_epoch == self.write_epoch => Ok(()),
            _ => Err(SlotError::NotOpen),
        }
    }
}

impl SlotFile {
    /// Implements [`clast_protocol::OpenSlot`].
    pub async fn open_write_epoch(
        self: &Arc<Self>,
        write_epoch: WriteEpoch,
        length: u64,
        optional_tail_length: u64,
        layout: LayoutKind,
    ) -> Result<(), SlotError> {
        self.run_operation(None, move |slot| {
            slot.enable_appends(write_epoch, length, optional_tail_length, layout)
        })
        .await?;
        // Fails the queued appends of older write epochs.
        self.update_queue(None);
        Ok(())
    }

    fn enable_appends(
        &self,
        write_epoch: WriteEpoch,
        length: u64,
        optional_tail_length: u64,
        layout: LayoutKind,
    ) -> Result<(), SlotError> {
        let mut writer = self.lock_writer()?;
        writer.check_not_stale(write_epoch)?;
        match writer.mode {
            WriteMode::Absent if length == 0 => {
                self.create_file(&mut writer, write_epoch, layout)?
            }
            WriteMode::Absent => return Err(SlotError::NotFound),
            WriteMode::Appending if write_epoch == writer.write_epoch => {}
            // A repeat after a restart: the tail may be acknowledged, and it may be torn.
            _ if write_epoch == writer.write_epoch && length != self.length() => {
                return Err(SlotError::NotOpen);
            }
            _ => self.start_write_epoch(&mut writer, write_epoch, length, optional_tail_length)?,
        }
        writer.mode = WriteMode::Appending;
        *self.open_time.lock() = Some(Instant::now());
        Ok(())
    }

    fn start_write_epoch(
        &self,
        writer: &mut Writer,
        write_epoch: WriteEpoch,
        length: u64,
        optional_tail_length: u64,
    ) -> Result<(), SlotError> {
        let file = self.open_file()?;
        let file_length = measure_length(&file).map_err(|error| self.handle_error(error))?;
        if file_length < length.saturating_sub(optional_tail_length) {
            let reason = format!("it has {file_length} of {length} committed bytes");
            self.degrade_condition(Condition::Invalid, &reason);
            return Err(SlotError::OutOfRange {
                length: file_length,
            });
        }
        self.reset_writer(writer, write_epoch);
        self.publish_length(length);
        file.set_length(HEADER_LENGTH + length)
            .and_then(|()| file.write_all_at(&self.build_header(write_epoch), 0))
            .map_err(|error| self.handle_error(error))?;
        self.sync_file(&file)
    }

    /// Returns once `records` and everything before `offset` are durable.
    pub async fn append_records(
        self: &Arc<Self>,
        write_epoch: WriteEpoch,
        offset: u64,
        records: Bytes,
        class: IoClass,
    ) -> Result<IoReport, SlotError> {
        let arrival_time = Instant::now();
        let (reply, receiver) = oneshot::channel();
        self.update_queue(Some(PendingAppend {
            is_background: class == IoClass::Background,
            write_epoch,
            offset,
            records,
            reply,
        }));
        let error = tokio::select! {
            biased;
            Ok(result) = receiver => return result.map(|service_time| IoReport {
                queue_delay: arrival_time.elapsed().saturating_sub(service_time),
                service_time,
                disk: None,
            }),
            () = self.queue().wait_until_stalled() => SlotError::DiskStalled,
            () = tokio::time::sleep(APPEND_TIMEOUT) => SlotError::Timeout,
        };
        self.update_queue(None);
        Err(error)
    }

    /// Queues `append`, and has the flush task examine the queue again.
    fn update_queue(self: &Arc<Self>, append: Option<PendingAppend>) {
        let mut queue = self.append_queue.lock();
        queue.pending.extend(append);
        queue.has_changed = true;
        if !queue.is_background() {
            queue.promotion_sender = None;
        }
        if !queue.is_flushing && !queue.pending.is_empty() {
            queue.is_flushing = true;
            drop(queue);
            tokio::spawn(Arc::clone(self).flush_queue());
        }
    }

    async fn flush_queue(self: Arc<Self>) {
        loop {
            let result = match self.flush_in_background().await {
                Some(result) => result,
                None => {
                    self.run_operation(IoClass::Append, Self::flush_pending)
                        .await
                }
            };
            let mut queue = self.append_queue.lock();
            if let Err(error) = result {
                for append in queue.pending.drain(..) {
                    append.send_reply(Err(error.clone()));
                }
            }
            if !queue.has_changed || queue.pending.is_empty() {
                queue.is_flushing = false;
                return;
            }
        }
    }

    /// Flushes in the background class if all pending appends have it. Returns `None` if the flush has
    /// not started and never will: an ordinary append must not wait behind a background one.
    async fn flush_in_background(self: &Arc<Self>) -> Option<Result<(), SlotError>> {
        let promotion = {
            let mut queue = self.append_queue.lock();
            let (sender, receiver) = queue.is_background().then(oneshot::channel)?;
            queue.promotion_sender = Some(sender);
            receiver
        };
        // Set by the operation when it starts, or by this task when it withdraws the operation.
        let is_claimed = Arc::new(AtomicBool::new(false));
        let try_claim = move || !is_claimed.swap(true, Ordering::Relaxed);
        let try_start = try_claim.clone();
        let mut flushing = pin!(self.run_operation(IoClass::Background, move |slot| {
            if try_start() {
                slot.flush_pending()
            } else {
                Ok(())
            }
        }));
        let result = tokio::select! {
            result = &mut flushing => Some(result),
            _ = tokio::time::timeout(MAX_BACKGROUND_DELAY, promotion) => None,
        };
        match result {
            _ if try_claim() => None,
            None => Some(flushing.await),
            result => result,
        }
    }

    /// Blocks.
    fn flush_pending(&self) -> Result<(), SlotError> {
        let mut queue = self.append_queue.lock();
        queue.has_changed = false;
        let appends = std::mem::take(&mut queue.pending);
        drop(queue);
        let deferred = self.flush_group(appends);
        self.append_queue.lock().pending.extend(deferred);
        Ok(())
    }

    /// Answers the appends that are invalid or have no gap before them, and returns the others.
    fn flush_group(&self, mut appends: Vec<PendingAppend>) -> Vec<PendingAppend> {
        appends.retain(|append| !append.reply.is_closed());
        appends.sort_by_key(|append| append.offset);
        let mut writer = self.lock_writer();
        let (mut group, mut deferred) = (Vec::new(), Vec::new());
        let mut end = self.length();
        for append in appends {
            let writer = writer.as_ref().map_err(SlotError::clone);
            match writer.and_then(|writer| writer.check_appendable(append.write_epoch)) {
                Err(error) => append.send_reply(Err(error)),
                Ok(()) if append.offset > end => deferred.push(append),
                Ok(()) if end - self.length() >= MAX_OPERATION_LENGTH => {
                    self.append_queue.lock().has_changed = true;
                    deferred.push(append);
                }
                Ok(()) => {
                    end = end.max(append.offset + append.records.len() as u64);
                    group.push(append);
                }
            }
        }
        let start_time = Instant::now();
        let result = self.write_group(&group, end).map(|()| start_time.elapsed());
        if let (Err(_), Ok(writer)) = (&result, &mut writer) {
            writer.mode = WriteMode::Closed;
            group.append(&mut deferred);
        }
        for append in group {
            append.send_reply(result.clone());
        }
        deferred.retain(|append| !append.reply.is_closed());
        deferred
    }

    fn write_group(&self, group: &[PendingAppend], end: u64) -> Result<(), SlotError> {
        let mut position = self.length();
        if position == end {
            return Ok(());
        }
        self.verify_length()?;
        let file = self.open_file()?;
        let mut records = Vec::new();
        for append in group {
            // A repeat never rewrites stored bytes.
            let stored_length = (position - append.offset) as usize;
            let new_bytes = append.records.get(stored_length..).unwrap_or_default();
            records.push(new_bytes);
            position += new_bytes.len() as u64;
        }
        self.write_records(&file, &records, self.length())?;
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_fault_set("bug_acknowledge_before_sync") {
            self.publish_length(end);
            return Ok(());
        }
        self.sync_file(&file)?;
        self.publish_length(end);
        Ok(())
    }
}
