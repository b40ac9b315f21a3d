//! The blockette chain and the length of a version 2 record, by the rules of libmseed 3.

use crate::header::{Fields, SIGNATURE_LENGTH, has_version2_prefix, is_time_of_day};
use crate::{Header, HeaderError};

/// The length of every record is a multiple of this.
pub(crate) const MIN_RECORD_LENGTH: usize = 64;
/// The length of the longest record without blockette 1000 that is indexed.
pub(crate) const MAX_INFERRED_LENGTH: usize = 1 << 16;
/// The header's count has one byte. Its value is unreliable, so the chain is followed instead.
pub(crate) const MAX_BLOCKETTE_COUNT: usize = 255;

/// Returns the length of a blockette of `kind`, unless it is variable or unknown.
pub(crate) fn get_blockette_length(kind: u16) -> Option<usize> {
    Some(match kind {
        405 => 6,
        1000 | 1001 => 8,
        100 => 12,
        395 | 400 => 16,
        390 => 28,
        200 => 52,
        201 | 300 | 310 => 60,
        320 => 64,
        500 => 200,
        _ => return None,
    })
}

/// Sets the length, the exact rate and the microseconds of `header`.
pub(crate) fn apply_blockettes(
    fields: Fields<'_>,
    header: &mut Header<'_>,
) -> Result<(), HeaderError> {
    header.length = find_declared_length(fields)?;
    match header.length.or_else(|| find_next_record(fields)) {
        Some(length) => read_chain(fields, length, header),
        None if fields.bytes.len() >= MAX_INFERRED_LENGTH + SIGNATURE_LENGTH => {
            Err(HeaderError::InvalidField)
        }
        None => read_chain(fields, fields.bytes.len(), header).or(Err(HeaderError::Incomplete)),
    }
}

/// Returns the offset at which a record without a declared length ends, if anything follows it.
pub(crate) fn find_next_record(fields: Fields<'_>) -> Option<usize> {
    (MIN_RECORD_LENGTH..=MAX_INFERRED_LENGTH.min(fields.bytes.len()))
        .step_by(MIN_RECORD_LENGTH)
        .find(|&offset| is_record_start(fields, offset))
}

/// Returns whether `bytes` start with a control header of full SEED or with a noise record.
pub(crate) fn is_control_record(bytes: &[u8]) -> bool {
    let is_numbered = matches!(
        bytes.first_chunk::<8>(),
        Some([number @ .., b'V' | b'A' | b'S' | b'T' | b' ', b' ' | b'*'])
            if number.iter().all(u8::is_ascii_digit)
    );
    is_numbered
        || bytes.get(6..SIGNATURE_LENGTH) == Some(&[b' '; SIGNATURE_LENGTH - 6])
            && bytes[..6].iter().all(|byte| matches!(byte, b' ' | 0))
}

fn is_record_start(fields: Fields<'_>, offset: usize) -> bool {
    let Some(next) = fields.bytes.get(offset..).and_then(<[u8]>::first_chunk) else {
        return false;
    };
    // The text of a blockette can resemble a noise record, but samples do not.
    let follows_samples = offset.is_power_of_two()
        && (fields.read_u16(44))
            .is_ok_and(|start| (SIGNATURE_LENGTH..offset).contains(&start.into()));
    has_version2_prefix(next)
        || next.starts_with(b"MS\x03") && is_time_of_day(&next[12..15])
        || follows_samples && is_control_record(next)
}

/// Returns the record length in the blockette 1000 at `offset`, unless it is out of range.
fn read_length(fields: Fields<'_>, offset: usize) -> Option<usize> {
    let exponent = *fields.bytes.get(offset + 6)?;
    (exponent < 31).then(|| 1 << exponent)
}

fn find_declared_length(fields: Fields<'_>) -> Result<Option<usize>, HeaderError> {
    let mut offset = usize::from(fields.read_u16(46)?);
    let mut possible_ends = (MIN_RECORD_LENGTH..).step_by(MIN_RECORD_LENGTH).peekable();
    for _ in 0..=MAX_BLOCKETTE_COUNT {
        if offset < SIGNATURE_LENGTH || offset + 8 > fields.bytes.len() {
            return Ok(None);
        }
        // A damaged offset must not select the blockette of a later record.
        while let Some(end) = possible_ends.next_if(|&end| end <= offset) {
            if end + SIGNATURE_LENGTH > fields.bytes.len() || is_record_start(fields, end) {
                return Ok(None);
            }
        }
        if fields.read_u16(offset)? == 1000
            && let Some(length) = read_length(fields, offset)
        {
            return Ok(Some(length));
        }
        let next_offset = usize::from(fields.read_u16(offset + 2)?);
        if (1..=offset + 4).contains(&next_offset) {
            break;
        }
        offset = next_offset;
    }
    Err(HeaderError::InvalidField)
}

/// Applies the blockettes within the first `length` bytes to `header`.
fn read_chain(
    fields: Fields<'_>,
    length: usize,
    header: &mut Header<'_>,
) -> Result<(), HeaderError> {
    let start = header.start;
    let (mut offset, mut chain_end) = (usize::from(fields.read_u16(46)?), MIN_RECORD_LENGTH);
    for _ in 0..=MAX_BLOCKETTE_COUNT {
        if chain_end > header.length.unwrap_or(length) || (1..SIGNATURE_LENGTH).contains(&offset) {
            break;
        }
        if offset == 0 || offset + 4 > length {
            return Ok(());
        }
        let kind = fields.read_u16(offset)?;
        let next_offset = usize::from(fields.read_u16(offset + 2)?);
        let blockette_length = match kind {
            2000 if offset + 6 > length => break,
            2000 => fields.read_u16(offset + 4)?.into(),
            _ => get_blockette_length(kind).unwrap_or(0),
        };
        chain_end = chain_end.max(offset + blockette_length.max(4));
        let has_valid_link = next_offset == 0 || (offset + 1..=length).contains(&next_offset);
        if chain_end > length || blockette_length == 0 && !has_valid_link {
            break;
        }
        match kind {
            100 => {
                let rate = f32::from_bits(fields.read_u32(offset + 4)?);
                if rate == 0.0 || rate.is_normal() && rate > 0.0 {
                    header.sample_rate = rate.into();
                }
            }
            1000 => match read_length(fields, offset) {
                Some(other_length) if other_length > length => break,
                other_length => header.length = other_length.or(header.length),
            },
            1001 => {
                let microseconds = i8::from_be_bytes(fields.read_array(offset + 5)?);
                header.start = start.add_nanoseconds(i64::from(microseconds) * 1000);
            }
            _ => {}
        }
        // An offset within the current blockette ends the chain.
        offset = if next_offset < offset + blockette_length {
            0
        } else {
            next_offset
        };
    }
    Err(HeaderError::InvalidField)
}
