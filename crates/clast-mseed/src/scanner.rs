//! Splits bytes into records and skipped ranges.
//!
//! After anything that is not a record, the search continues at every byte offset. One rule thus
//! handles control headers, noise records, damage, and parts that start inside a record.

use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

use crate::header::{SIGNATURE_LENGTH, Signature};
use crate::{Header, HeaderError, parse_header};

/// The lengths, as powers of two, that a record without blockette 1000 can have.
const INFERRED_LENGTH_EXPONENTS: std::ops::RangeInclusive<u32> = 7..=16;

/// Why bytes were not indexed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SkipReason {
    /// The bytes have no known structure.
    #[error("not miniSEED")]
    Unrecognized,
    /// The bytes belong to SEED but hold no samples.
    #[error("SEED control headers or noise records")]
    ControlRecords,
    /// The input ends, or another record starts, inside a record.
    #[error("truncated record")]
    Truncated,
    /// See [`HeaderError::InvalidField`].
    #[error("invalid blockette offset or sample rate, or a record length above 1 MiB")]
    InvalidHeader,
    /// See [`HeaderError::UnsupportedIdentifier`].
    #[error("{}", HeaderError::UnsupportedIdentifier)]
    UnsupportedIdentifier,
    /// A version 3 record fails its checksum.
    #[error("CRC mismatch")]
    ChecksumMismatch,
}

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
    /// truncated if it is shorter than `previous_length`.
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

/// Iterates over the records of `bytes`, which end with a complete record, as a block does.
pub fn iter_records(mut bytes: &[u8]) -> impl Iterator<Item = Record<'_>> {
    std::iter::from_fn(move || {
        loop {
            match scan_item(bytes, Boundary::RecordEnd)? {
                Item::Record(record) => {
                    bytes = &bytes[record.bytes.len()..];
                    return Some(record);
                }
                Item::Rejected { length, .. } | Item::Filler { length, .. } => {
                    bytes = &bytes[length..]
                }
            }
        }
    })
}

/// Returns the first item of `bytes`, or `None` if they are empty or later input could change it.
#[inline]
pub(crate) fn scan_item(bytes: &[u8], boundary: Boundary) -> Option<Item<'_>> {
    let is_open = boundary == Boundary::Open;
    let lacks_input = |offset| is_open && bytes.len() < offset + SIGNATURE_LENGTH;
    let reject_header = |reason| Some(Item::Rejected { length: 1, reason });
    if bytes.is_empty() || lacks_input(0) {
        return None;
    }
    let header = match parse_header(bytes) {
        Ok(header) => header,
        Err(HeaderError::NoSignature) => return Some(scan_filler(bytes, is_open)),
        Err(HeaderError::Incomplete) if is_open => return None,
        Err(HeaderError::Incomplete) => return reject_header(SkipReason::Truncated),
        Err(HeaderError::InvalidField) => return reject_header(SkipReason::InvalidHeader),
        Err(HeaderError::UnsupportedIdentifier) => {
            return reject_header(SkipReason::UnsupportedIdentifier);
        }
    };
    let length = header.length.or_else(|| infer_length(bytes, boundary));
    if lacks_input(length.unwrap_or(1 << INFERRED_LENGTH_EXPONENTS.end())) {
        return None;
    }
    let Some(length) = length.filter(|&length| is_complete(bytes, length, boundary)) else {
        return reject_header(SkipReason::Truncated);
    };
    let bytes = &bytes[..length];
    if header.version == 3 && !has_valid_checksum(bytes) {
        return Some(Item::Rejected {
            length,
            reason: SkipReason::ChecksumMismatch,
        });
    }
    Some(Item::Record(Record { header, bytes }))
}

fn scan_filler(bytes: &[u8], is_open: bool) -> Item<'_> {
    let undecided_length = if is_open { SIGNATURE_LENGTH - 1 } else { 0 };
    let length = find_signature(bytes, |_| true).unwrap_or(bytes.len() - undecided_length);
    let reason = match bytes.first_chunk::<8>() {
        Some([number @ .., b'V' | b'A' | b'S' | b'T' | b' ', b' ' | b'*'])
            if number.iter().all(u8::is_ascii_digit) =>
        {
            SkipReason::ControlRecords
        }
        _ => SkipReason::Unrecognized,
    };
    Item::Filler { length, reason }
}

fn has_signature_at(bytes: &[u8], offset: usize) -> bool {
    bytes.get(offset..).and_then(Signature::parse).is_some()
}

/// Finds the end of a record without blockette 1000: the next header or the end of the input.
fn infer_length(bytes: &[u8], boundary: Boundary) -> Option<usize> {
    let may_end_with_input = match boundary {
        Boundary::Open => false,
        Boundary::InputEnd { previous_length } => bytes.len() >= previous_length,
        Boundary::RecordEnd => true,
    };
    let mut lengths = INFERRED_LENGTH_EXPONENTS.map(|exponent| 1 << exponent);
    lengths.find(|&length| {
        has_signature_at(bytes, length) || (may_end_with_input && length == bytes.len())
    })
}

/// Returns false if the input ends or another record starts within the first `length` bytes, as
/// happens when a recorder resumes a file after an interrupted write.
fn is_complete(bytes: &[u8], length: usize, boundary: Boundary) -> bool {
    if has_signature_at(bytes, length) || (boundary == Boundary::RecordEnd && length == bytes.len())
    {
        return true;
    }
    let interior = &bytes[1..bytes.len().min(length + SIGNATURE_LENGTH - 1)];
    length <= bytes.len()
        && find_signature(interior, |signature| signature.is_distinct_from_samples()).is_none()
}

fn has_valid_checksum(record: &[u8]) -> bool {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for bytes in [&record[..28], &[0; 4], &record[32..]] {
        digest.update(bytes);
    }
    record[28..32] == (digest.finalize() as u32).to_le_bytes()
}

/// Returns the offset of the first signature for which `predicate` holds.
///
/// Every upload that is not miniSEED passes through this search, so offsets are first tested in
/// batches, by a branch-free filter that the compiler vectorizes.
fn find_signature(bytes: &[u8], predicate: fn(Signature<'_>) -> bool) -> Option<usize> {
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
        .find(|&offset| Signature::parse(&bytes[offset..]).is_some_and(predicate))
}
