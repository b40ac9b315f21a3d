//! Every check on a record that is possible without the tag key.

use bytes::{Buf, Bytes};
use clast_codec::Profile;
use clast_planner::{VolumeId, WriteEpoch};

use crate::protocol::{Append, RecordSpan, SlotError};
use crate::record::{Record, RecordError};

/// Checks records against what the volume table says about one slot.
pub struct RecordValidator {
    profile: Profile,
    volume: VolumeId,
    /// `None` accepts any coefficient vector.
    row: Option<Vec<u8>>,
    write_epochs: Vec<(WriteEpoch, u64)>,
}

impl RecordValidator {
    pub fn for_span(profile: Profile, volume: VolumeId, row: &[u8], span: &RecordSpan) -> Self {
        Self {
            profile,
            volume,
            row: Some(row.to_vec()),
            write_epochs: span.write_epochs.clone(),
        }
    }

    pub fn for_append(profile: Profile, request: &Append) -> Self {
        Self {
            profile,
            volume: request.slot_file.volume,
            row: None,
            write_epochs: vec![(request.write_epoch, 0)],
        }
    }

    /// Verifies that `bytes` start with the record that belongs at `offset`.
    pub fn verify_record(&self, bytes: &Bytes, offset: u64) -> Result<Record, RecordError> {
        let record = Record::parse(&self.profile, bytes)?;
        let address = record.identity().address;
        if address.volume != self.volume
            || address.offset != offset
            || Some(address.write_epoch) != self.get_write_epoch_at(offset)
        {
            return Err(RecordError::Address(address));
        }
        if self
            .row
            .as_ref()
            .is_some_and(|row| row != record.coefficients())
        {
            return Err(RecordError::Coefficients);
        }
        record.verify_crc()?;
        record.verify_padding()?;
        record.verify_symbol_hashes()?;
        Ok(record)
    }

    /// Verifies that `bytes` are whole consecutive records, the first of them at `offset`.
    pub fn verify_records(
        &self,
        mut bytes: Bytes,
        mut offset: u64,
    ) -> Result<Vec<Record>, SlotError> {
        let mut records = Vec::new();
        while !bytes.is_empty() {
            let record = self.verify_record(&bytes, offset).map_err(|error| {
                let message = format!("at offset {offset}: {error}");
                SlotError::InvalidRecord { message }
            })?;
            bytes.advance(record.length());
            offset = offset.saturating_add(record.length() as u64);
            records.push(record);
        }
        Ok(records)
    }

    fn get_write_epoch_at(&self, offset: u64) -> Option<WriteEpoch> {
        let started_count = self
            .write_epochs
            .partition_point(|&(_, start)| start <= offset);
        Some(self.write_epochs[..started_count].last()?.0)
    }
}
