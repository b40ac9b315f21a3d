//! Every check on a record that is possible without the tag key.

use bytes::{Buf, Bytes};
use clast_codec::Profile;
use clast_planner::{VolumeId, WriteEpoch};
use clast_protocol::record::{Record, RecordError};
use clast_protocol::{Append, RecordSpan, SlotError};

/// Checks records against what the volume table says about one slot.
pub struct RecordValidator {
    profile: Profile,
    volume: VolumeId,
    /// `None` accepts any coefficient vector.
    row: Option<Vec<u8>>,
    /// `None` accepts any write epoch.
    write_epochs: Option<Vec<(WriteEpoch, u64)>>,
}

impl RecordValidator {
    pub fn for_span(profile: Profile, volume: VolumeId, row: &[u8], span: &RecordSpan) -> Self {
        Self {
            profile,
            volume,
            row: Some(row.to_vec()),
            write_epochs: Some(span.write_epochs.clone()),
        }
    }

    pub fn for_append(profile: Profile, request: &Append) -> Self {
        Self {
            profile,
            volume: request.slot_file.volume,
            row: None,
            write_epochs: Some(vec![(request.write_epoch, 0)]),
        }
    }

    pub fn for_survey(profile: Profile, volume: VolumeId) -> Self {
        Self {
            profile,
            volume,
            row: None,
            write_epochs: None,
        }
    }

    /// Verifies that `bytes` start with the record that belongs at `offset`.
    pub fn verify_record(&self, bytes: &Bytes, offset: u64) -> Result<Record, RecordError> {
        let record = Record::parse(&self.profile, bytes)?;
        let address = record.identity().address;
        if address.volume != self.volume
            || address.offset != offset
            || !self.accepts_write_epoch(address.write_epoch, offset)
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

    fn accepts_write_epoch(&self, write_epoch: WriteEpoch, offset: u64) -> bool {
        self.write_epochs.as_ref().is_none_or(|epochs| {
            let started_count = epochs.partition_point(|&(_, start)| start <= offset);
            epochs[..started_count]
                .last()
                .is_some_and(|&(expected, _)| expected == write_epoch)
        })
    }
}
