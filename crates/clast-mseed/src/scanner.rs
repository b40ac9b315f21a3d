//! Splits bytes into records and skipped ranges.
//!
//! After anything that is not a record, the search continues at every byte offset. One rule thus
//! handles control headers, noise records, damage, and parts that start inside a record.

use crc_fast::{CrcAlgorithm, Digest};

use crate::blockette::{
    MAX_INFERRED_LENGTH, MIN_RECORD_LENGTH, find_next_record, is_control_record,
};
use crate::header::{Fields, SIGNATURE_LENGTH};
use crate::index::SkipReason;
use crate::parse::{Signature, complete_header};
use crate::steim::Steim;
use crate::{Block, Channel, Header, HeaderError, IndexVersion, Quality, legacy, parse_header};

/// A complete record.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    /// The parsed header.
    pub header: Header<'a>,
    /// All bytes of the record.
    pub bytes: &'a [u8],
}

/// What follows the bytes that are scanned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Boundary {
    /// More input may follow.
    Open,
    /// The input ends, possibly inside a record. A last record without a length field counts as
    /// truncated if it is shorter than `previous_length`, unless its samples can be decoded.
    InputEnd { previous_length: usize },
    /// The bytes are known to end with a complete record.
    RecordEnd,
}

pub(crate) enum Item<'a> {
    Record(Record<'a>),
    /// The first `length` bytes of an unusable record.
    Rejected {
        length: usize,
        reason: SkipReason,
    },
    /// Bytes in which no signature starts.
    Filler {
        length: usize,
        reason: SkipReason,
    },
}

/// Iterates over the records of `bytes`, which end with a complete record.
pub fn iter_records(mut bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        take_record(&mut bytes, IndexVersion::LATEST, |_| Boundary::RecordEnd)
    })
}

/// Returns the records of `channel` and `quality` in the `bytes` of their `block`, which is from an
/// index of `version`. Returns `None` if `bytes` disagree with the block.
pub fn split_block<'a>(
    mut bytes: &'a [u8],
    block: &Block,
    version: IndexVersion,
    channel: &Channel,
    quality: Quality,
) -> Option<Vec<Record<'a>>> {
    let (mut records, mut missing_length) = (Vec::new(), block.record_bytes as usize);
    let mut known_source = None;
    // A truncated record within the block may declare a length that also ends with the block.
    while let Some(mut record) = take_record(&mut bytes, version, |length| {
        match length == missing_length {
            true => Boundary::RecordEnd,
            false => Boundary::InputEnd {
                previous_length: usize::MAX,
            },
        }
    }) {
        let header = &mut record.header;
        let source = Some((header.version, header.source));
        if header.sample_count == 0
            || header.quality != quality
            || known_source != source && header.get_channel() != *channel
        {
            continue;
        }
        known_source = source;
        missing_length = missing_length.checked_sub(record.bytes.len())?;
        // Those rules took a negative rate in blockette 100 for a period.
        if version == IndexVersion::V1
            && let Ok(current) = parse_header(record.bytes)
        {
            header.sample_rate = current.sample_rate;
        }
        records.push(record);
    }
    (missing_length == 0).then_some(records)
}

/// Removes everything up to the end of the next record from `bytes`. `get_boundary` receives the
/// number of remaining bytes.
fn take_record<'a>(
    bytes: &mut &'a [u8],
    rules: IndexVersion,
    get_boundary: impl Fn(usize) -> Boundary,
) -> Option<Record<'a>> {
    loop {
        match scan_item(bytes, rules, get_boundary(bytes.len()))? {
            Item::Record(record) => {
                *bytes = &bytes[record.bytes.len()..];
                return Some(record);
            }
            Item::Rejected { length, .. } | Item::Filler { length, .. } => {
                *bytes = &bytes[length..]
            }
        }
    }
}

/// Returns the first item of `bytes`, or `None` if they are empty or later input could change it.
#[inline]
pub(crate) fn scan_item(bytes: &[u8], rules: IndexVersion, boundary: Boundary) -> Option<Item<'_>> {
    let is_open = boundary == Boundary::Open;
    let lacks_input = |offset| is_open && bytes.len() < offset + SIGNATURE_LENGTH;
    let reject_header = |reason| Some(Item::Rejected { length: 1, reason });
    if bytes.is_empty() || lacks_input(0) {
        return None;
    }
    let Some(signature) = Signature::parse(bytes, rules) else {
        return Some(scan_filler(bytes, rules, is_open));
    };
    let header = match complete_header(signature) {
        Ok(header) => header,
        Err(HeaderError::Incomplete) if is_open => return None,
        Err(HeaderError::Incomplete) => return reject_header(SkipReason::Truncated),
        Err(HeaderError::InvalidField | HeaderError::NoSignature) => {
            return reject_header(SkipReason::InvalidHeader);
        }
        Err(HeaderError::UnsupportedIdentifier) => {
            return reject_header(SkipReason::UnsupportedIdentifier);
        }
    };
    let length = header.length.or_else(|| infer_length(signature, boundary));
    if lacks_input(length.unwrap_or(MAX_INFERRED_LENGTH)) {
        return None;
    }
    let Some(length) = length.filter(|&length| is_complete(bytes, &header, length, boundary))
    else {
        return reject_header(SkipReason::Truncated);
    };
    let bytes = &bytes[..length];
    if header.version == 3 && bytes[28..32] != compute_checksum(bytes) {
        return Some(Item::Rejected {
            length,
            reason: SkipReason::ChecksumMismatch,
        });
    }
    Some(Item::Record(Record { header, bytes }))
}

fn scan_filler(bytes: &[u8], rules: IndexVersion, is_open: bool) -> Item<'_> {
    let undecided_length = if is_open { SIGNATURE_LENGTH - 1 } else { 0 };
    let length = find_signature(bytes, rules, |_| true).unwrap_or(bytes.len() - undecided_length);
    // Any file may start with spaces.
    let reason = match bytes[0].is_ascii_digit() && is_control_record(bytes) {
        true => SkipReason::ControlRecords,
        false => SkipReason::Unrecognized,
    };
    Item::Filler { length, reason }
}

fn has_signature_at(bytes: &[u8], offset: usize, rules: IndexVersion) -> bool {
    (bytes.get(offset..)).is_some_and(|bytes| Signature::parse(bytes, rules).is_some())
}

/// Finds the end of a record without blockette 1000: the next record or the end of the input.
fn infer_length(
    Signature { fields, rules, .. }: Signature<'_>,
    boundary: Boundary,
) -> Option<usize> {
    let input_length = fields.bytes.len();
    let may_end_with_input = || match boundary {
        Boundary::Open => false,
        Boundary::InputEnd { previous_length } => {
            input_length.is_power_of_two()
                && (input_length >= previous_length
                    || rules != IndexVersion::V1 && has_all_samples(fields))
        }
        Boundary::RecordEnd => input_length.is_multiple_of(MIN_RECORD_LENGTH),
    };
    match rules {
        IndexVersion::V1 => legacy::list_inferred_lengths().find(|&length| {
            has_signature_at(fields.bytes, length, rules)
                || length == input_length && may_end_with_input()
        }),
        IndexVersion::V2 => find_next_record(fields).or_else(|| {
            (input_length <= MAX_INFERRED_LENGTH && may_end_with_input()).then_some(input_length)
        }),
    }
}

/// Returns whether a record without blockette 1000 is complete in Steim-1, which readers assume.
fn has_all_samples(fields: Fields<'_>) -> bool {
    let decode_samples = || {
        let payload = fields.bytes.get(fields.read_u16(44).ok()?.into()..)?;
        Steim::from_big_endian(false).decode_samples(payload, fields.read_u16(30).ok()?.into())
    };
    decode_samples().is_some()
}

/// Returns false if the input ends or another record starts within the first `length` bytes, as
/// happens when a recorder resumes a file after an interrupted write.
fn is_complete(bytes: &[u8], header: &Header<'_>, length: usize, boundary: Boundary) -> bool {
    // An inferred length ends at a record in any case, so that confirms nothing.
    let can_be_confirmed = header.length.is_some() || header.rules == IndexVersion::V1;
    if can_be_confirmed && has_signature_at(bytes, length, header.rules)
        || boundary == Boundary::RecordEnd && length == bytes.len()
    {
        return true;
    }
    let interior = &bytes[1..bytes.len().min(length + SIGNATURE_LENGTH - 1)];
    length <= bytes.len()
        && find_signature(interior, header.rules, |signature| {
            // Readers assume Steim-1 without blockette 1000, which does not resemble a header.
            !can_be_confirmed || signature.is_distinct_from_samples()
        })
        .is_none()
}

/// Returns the CRC field of a version 3 `record`.
pub(crate) fn compute_checksum(record: &[u8]) -> [u8; 4] {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for bytes in [&record[..28], &[0; 4], &record[32..]] {
        digest.update(bytes);
    }
    (digest.finalize() as u32).to_le_bytes()
}

/// Returns the offset of the first signature for which `predicate` holds.
///
/// Every upload that is not miniSEED passes through this search, so offsets are first tested in
/// batches, by a branch-free filter that the compiler vectorizes.
fn find_signature(
    bytes: &[u8],
    rules: IndexVersion,
    predicate: impl Fn(Signature<'_>) -> bool,
) -> Option<usize> {
    const BATCH_LENGTH: usize = 256;
    let may_have_signature = |batch: &[u8; BATCH_LENGTH + 7]| {
        let mut min_mismatch = u8::MAX;
        for index in 0..BATCH_LENGTH {
            // Version 2: the end of the sequence number, a capital letter, and a space or NUL.
            let version2 = ((batch[index + 1] | batch[index + 2] | batch[index + 5]) & 0xC0)
                | ((batch[index + 6] & 0xE0) ^ 0x40)
                | (batch[index + 7] & !b' ');
            let version3 = (batch[index + 1] ^ b'S') | (batch[index + 2] ^ 3);
            min_mismatch = min_mismatch.min(version2.min(version3));
        }
        min_mismatch == 0
    };
    (0..bytes.len())
        .step_by(BATCH_LENGTH)
        .filter(|&start| bytes[start..].first_chunk().is_none_or(may_have_signature))
        .flat_map(|start| start..bytes.len().min(start + BATCH_LENGTH))
        .find(|&offset| Signature::parse(&bytes[offset..], rules).is_some_and(&predicate))
}
