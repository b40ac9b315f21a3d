//! A newcomer's side of a recode chain: writes into a staged slot file.
//!
//! Only the gateway opens and closes a transfer, and each has a higher ID than the last. A file
//! that this process did not create for a transfer, or that has since been opened for appends,
//! accepts none. So neither a helper nor a stale gateway can change audited bytes (I5).
//!
//! Deliveries arrive in any order but are written in offset order. A copy of the disk that is taken
//! during a transfer is therefore too short for the restart check, instead of having a hole.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use clast_planner::{RangeSet, WriteEpoch};
use clast_protocol::{
    BeginTransfer, Deliver, FinishTransfer, InterruptTransfer, IoClass, SlotError, TransferId,
};
use clast_rpc::Identity;

use super::disk::DiskFile;
use super::header::HEADER_LENGTH;
use super::queue::MAX_OPERATION_LENGTH;
use super::slot_file::{SlotFile, WriteMode, Writer, measure_length};
use crate::validator::RecordValidator;

/// More than the batches that a chain has in flight.
const MAX_DEFERRED_DELIVERY_COUNT: usize = 16;

pub(super) struct Transfer {
    id: TransferId,
    /// `None` once the transfer has finished.
    open: Option<Box<OpenTransfer>>,
}

struct OpenTransfer {
    request: BeginTransfer,
    validator: RecordValidator,
    /// Held until the sync, so that the kernel reports every write-back error to it.
    file: DiskFile,
    received: RangeSet,
    /// The end of the deliveries that are written.
    written_end: u64,
    /// Deliveries that wait for an earlier one, by offset.
    deferred: BTreeMap<u64, Bytes>,
}

impl Writer {
    fn find_transfer(&mut self, id: TransferId) -> Option<&mut Transfer> {
        match &mut self.mode {
            WriteMode::Staging(transfer) if transfer.id == id => Some(transfer),
            _ => None,
        }
    }
}

impl SlotFile {
    /// Implements [`BeginTransfer`]. Blocks.
    pub fn begin_transfer(
        &self,
        request: BeginTransfer,
        validator: RecordValidator,
    ) -> Result<(), SlotError> {
        let mut writer = self.lock_writer()?;
        match &writer.mode {
            WriteMode::Absent => {
                self.create_file(&mut writer, get_header_epoch(&request, 0), request.layout)?;
            }
            WriteMode::Staging(previous) if previous.id < request.transfer => {}
            _ => return Err(SlotError::NotOpen),
        }
        writer.mode = WriteMode::Staging(Transfer {
            id: request.transfer,
            open: Some(Box::new(OpenTransfer {
                written_end: request.span.range.start,
                deferred: BTreeMap::new(),
                request,
                validator,
                file: self.open_file()?,
                received: RangeSet::default(),
            })),
        });
        Ok(())
    }

    /// Implements [`Deliver`].
    pub async fn store_delivery(
        self: &Arc<Self>,
        sender: Arc<Identity>,
        request: Deliver,
        records: Bytes,
    ) -> Result<(), SlotError> {
        // The sender is untrusted, and must not use the classes of clients.
        let class = request.class.max(IoClass::UrgentRepair);
        let write_next = move |slot: &Self| slot.write_next_delivery(request.transfer);
        let accepting = self.run_operation(class, move |slot| {
            slot.accept_delivery(&sender.name, request, records)?;
            write_next(slot)
        });
        let mut has_more = accepting.await?;
        while has_more {
            has_more = self.run_operation(class, write_next).await?;
        }
        Ok(())
    }

    /// Verifies `records` and adds them to the deferred deliveries. Blocks.
    fn accept_delivery(
        &self,
        sender: &str,
        request: Deliver,
        records: Bytes,
    ) -> Result<(), SlotError> {
        let mut writer = self.lock_writer()?;
        let transfer = writer
            .find_transfer(request.transfer)
            .and_then(|transfer| transfer.open.as_mut())
            .filter(|transfer| transfer.request.sender.as_deref() == Some(sender))
            .ok_or(SlotError::NotOpen)?;
        let range = request.offset..request.offset.saturating_add(records.len() as u64);
        if !transfer.request.span.contains_range(&range) || transfer.received.overlaps(&range) {
            let message = format!("range {range:?} is repeated or outside the transfer");
            return Err(SlotError::InvalidRecord { message });
        }
        if range.start != transfer.written_end
            && transfer.deferred.len() >= MAX_DEFERRED_DELIVERY_COUNT
        {
            let message = format!(
                "too many deliveries wait for offset {}",
                transfer.written_end
            );
            return Err(SlotError::InvalidRecord { message });
        }
        transfer
            .validator
            .verify_records(records.clone(), range.start)?;
        #[cfg(feature = "fault-injection")]
        let records = crate::forgery::intercept_staged_write(records);
        transfer.deferred.insert(range.start, records);
        transfer.received.insert(range);
        Ok(())
    }

    /// Writes at most [`MAX_OPERATION_LENGTH`] of the deferred bytes that continue the written ones,
    /// and returns whether more of them remain. Blocks.
    fn write_next_delivery(&self, id: TransferId) -> Result<bool, SlotError> {
        let mut writer = self.lock_writer()?;
        let transfer = writer
            .find_transfer(id)
            .and_then(|transfer| transfer.open.as_mut())
            .ok_or(SlotError::NotOpen)?;
        if let Some(mut records) = transfer.deferred.remove(&transfer.written_end) {
            let prefix = records.split_to(records.len().min(MAX_OPERATION_LENGTH as usize));
            self.write_records(&transfer.file, &[&prefix], transfer.written_end)?;
            transfer.written_end += prefix.len() as u64;
            if !records.is_empty() {
                transfer.deferred.insert(transfer.written_end, records);
            }
        }
        Ok(transfer.deferred.contains_key(&transfer.written_end))
    }

    /// Implements [`InterruptTransfer`]. Blocks.
    pub fn interrupt_transfer(&self, request: InterruptTransfer) -> Result<u64, SlotError> {
        let end = (self.lock_writer()?.find_transfer(request.transfer))
            .and_then(|transfer| Some(transfer.open.as_ref()?.written_end))
            .ok_or(SlotError::NotOpen)?;
        self.finish_transfer(FinishTransfer {
            slot_file: request.slot_file,
            transfer: request.transfer,
            end,
            class: request.class,
        })?;
        Ok(end)
    }

    /// Implements [`FinishTransfer`]. Blocks.
    pub fn finish_transfer(&self, request: FinishTransfer) -> Result<(), SlotError> {
        let mut writer = self.lock_writer()?;
        let transfer = writer
            .find_transfer(request.transfer)
            .and_then(|transfer| transfer.open.take())
            .ok_or(SlotError::NotOpen)?;
        let range = transfer.request.span.range.start..request.end;
        if range.is_empty() {
            extend_file(&transfer.file, range.end).map_err(|error| self.handle_error(error))?;
        } else if transfer.written_end < range.end {
            let message = format!("not all of range {range:?} was delivered");
            return Err(SlotError::InvalidRecord { message });
        }
        self.sync_file(&transfer.file)?;
        // The records are durable before the header declares them complete.
        let write_epoch = get_header_epoch(&transfer.request, range.end);
        if write_epoch > writer.write_epoch {
            (transfer.file)
                .write_all_at(&self.build_header(write_epoch), 0)
                .map_err(|error| self.handle_error(error))?;
            self.sync_file(&transfer.file)?;
            self.reset_writer(&mut writer, write_epoch);
            writer.mode = WriteMode::Staging(Transfer {
                id: request.transfer,
                open: None,
            });
        }
        self.publish_length(self.length().max(range.end));
        Ok(())
    }
}

/// Returns the write epoch in the header of the file of `request` once it has `length` bytes.
fn get_header_epoch(request: &BeginTransfer, length: u64) -> WriteEpoch {
    match request.span.write_epochs.last() {
        Some(&(write_epoch, _)) if length >= request.committed_length => write_epoch,
        _ => WriteEpoch::UNFINISHED,
    }
}

fn extend_file(file: &DiskFile, length: u64) -> std::io::Result<()> {
    file.set_length(HEADER_LENGTH.saturating_add(measure_length(file)?.max(length)))
}
