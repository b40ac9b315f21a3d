//! Describes a slot file's records without a volume entry.

use std::sync::Arc;
use std::time::Duration;

use clast_planner::SlotFileId;
use clast_protocol::record::{Record, get_record_length};
use clast_protocol::{
    CountHoleBytes, GetElapsedTime, IoClass, SURVEY_WINDOW_LENGTH, SlotError, SlotHeader,
    SlotSurvey, SurveySlot,
};

use crate::StorageNode;
use crate::store::{Condition, RecordScanner, ScanEntry, SlotFile};
use crate::validator::RecordValidator;

impl StorageNode {
    /// Returns a slot file for a reader that verifies its records, even if it failed the restart check.
    pub(crate) fn get_stored_slot(&self, id: SlotFileId) -> Result<Arc<SlotFile>, SlotError> {
        self.get_store()?.find_slot(id, Condition::Invalid)
    }

    /// Implements [`clast_protocol::ListSlotHeaders`] for the files that are `is_selected`.
    pub(crate) fn list_slot_headers(
        &self,
        is_selected: impl Fn(SlotFileId) -> bool,
    ) -> Result<Vec<SlotHeader>, SlotError> {
        let summaries = self.get_store()?.list_slots().into_iter();
        let slots = summaries
            .filter(|summary| !summary.lost && is_selected(summary.slot_file))
            .filter_map(|summary| self.get_slot(summary.slot_file).ok());
        let headers = slots.map(|slot| SlotHeader {
            slot_file: slot.id(),
            length: slot.length(),
            write_epoch: slot.get_write_epoch(),
            marks_unfinished_transfer: slot.marks_unfinished_transfer(),
            layout: slot.get_layout(),
            was_opened: slot.get_open_time().is_some(),
        });
        Ok(headers.collect())
    }

    /// Implements [`GetElapsedTime`].
    pub(crate) fn get_elapsed_time(&self, request: GetElapsedTime) -> Result<Duration, SlotError> {
        let time = match request.slot_file {
            Some(id) => self.get_slot(id)?.get_open_time(),
            None => Some(self.start_time),
        };
        Ok(time.ok_or(SlotError::NotFound)?.elapsed())
    }

    /// Implements [`CountHoleBytes`].
    pub(crate) async fn count_hole_bytes(&self, request: CountHoleBytes) -> Result<u64, SlotError> {
        let slot = self.get_slot(request.slot_file)?;
        slot.run_operation(IoClass::Repair, SlotFile::count_hole_bytes)
            .await
    }

    /// Implements [`SurveySlot`].
    pub(crate) async fn survey_slot(&self, request: SurveySlot) -> Result<SlotSurvey, SlotError> {
        let (profile, slot) = (self.get_profile(), self.get_stored_slot(request.slot_file)?);
        let stop_offset = request.offset.saturating_add(SURVEY_WINDOW_LENGTH);
        let max_record_length = get_record_length(&profile, profile.chunk_size()) as u64;
        let range = request.offset
            ..slot
                .length()
                .min(stop_offset.saturating_add(max_record_length));
        let validator = RecordValidator::for_survey(profile, request.slot_file.volume);
        slot.run_operation(IoClass::Repair, SlotFile::reopen_file)
            .await?;
        let mut scanner = RecordScanner::new(slot, IoClass::Repair, validator, range);
        let mut survey = SlotSurvey {
            end: stop_offset,
            ..SlotSurvey::default()
        };
        while let entries = scanner.read_entries(stop_offset).await?
            && !entries.is_empty()
        {
            for entry in entries {
                match entry {
                    ScanEntry::Record(record) => add_record(&mut survey, &record),
                    ScanEntry::Damaged(range) => {
                        survey.has_read_errors |= scanner.has_read_errors(&range)
                    }
                }
            }
        }
        Ok(survey)
    }
}

fn add_record(survey: &mut SlotSurvey, record: &Record) {
    let address = record.identity().address;
    let end = address.offset + record.length() as u64;
    survey.end = survey.end.max(end);
    if survey.row.is_empty() {
        survey.row = record.coefficients().to_vec();
    }
    match survey.runs.last_mut() {
        Some((epoch, run)) if (*epoch, run.end) == (address.write_epoch, address.offset) => {
            run.end = end
        }
        _ => survey.runs.push((address.write_epoch, address.offset..end)),
    }
}
