//! Frees the disk space of released ranges. They become holes, so offsets do not change.

use clast_protocol::{Deallocate, SlotError};

use super::header::HEADER_LENGTH;
use super::slot_file::SlotFile;

impl SlotFile {
    /// Implements [`Deallocate`]. Not synced, because a node repeats it after a restart. Blocks.
    pub fn deallocate_ranges(&self, request: &Deallocate) -> Result<(), SlotError> {
        for range in request.ranges.iter() {
            self.queue().record_progress();
            let writer = self.lock_writer()?;
            writer.check_not_stale(request.write_epoch)?;
            // A failure leaves every unreleased record intact, so it does not lose the slot.
            self.open_file()?
                .punch_hole(
                    HEADER_LENGTH.saturating_add(range.start),
                    range.end - range.start,
                )
                .map_err(convert_disk_error)?;
        }
        Ok(())
    }

    /// Blocks.
    pub fn count_hole_bytes(&self) -> Result<u64, SlotError> {
        self.open_file()?
            .count_hole_bytes()
            .map_err(convert_disk_error)
    }

    /// Extends a file that lacks only released records to `committed_length` with a hole, so that
    /// its volume can be reopened. Not synced, for the same reason. Blocks.
    pub(super) fn restore_released_tail(&self, committed_length: u64) -> Result<(), SlotError> {
        let _writer = self.lock_writer()?;
        self.open_file()?
            .set_length(HEADER_LENGTH + committed_length)
            .map_err(|error| self.handle_error(error))?;
        self.publish_length(committed_length);
        Ok(())
    }
}

fn convert_disk_error(error: std::io::Error) -> SlotError {
    SlotError::Disk {
        message: error.to_string(),
    }
}
