//! The parsing rules of [`IndexVersion::V1`](crate::IndexVersion::V1) that later versions replace.
//!
//! They must never change: a block of a stored index can be split into its records only by the
//! rules that built it.

use crate::header::{Fields, SIGNATURE_LENGTH};
use crate::{Header, HeaderError};

const MAX_BLOCKETTE_COUNT: usize = 255;
pub(crate) const MAX_IDENTIFIER_LENGTH: usize = 64;

/// Returns whether the codes of a version 2 header can be part of a signature.
pub(crate) fn are_codes_valid(codes: &[u8]) -> bool {
    codes.iter().all(|byte| matches!(byte, b' '..=b'~' | 0))
}

pub(crate) fn decode_code(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().copied().filter(u8::is_ascii_graphic).collect()
}

/// Returns the lengths that a record without blockette 1000 can have.
pub(crate) fn list_inferred_lengths() -> impl Iterator<Item = usize> {
    (7..=16).map(|exponent| 1 << exponent)
}

pub(crate) fn apply_blockettes(
    fields: Fields<'_>,
    header: &mut Header<'_>,
) -> Result<(), HeaderError> {
    let mut offset = usize::from(fields.read_u16(46)?);
    let mut min_offset = SIGNATURE_LENGTH;
    for _ in 0..=MAX_BLOCKETTE_COUNT {
        if offset < min_offset || header.length.is_some_and(|length| offset + 8 > length) {
            // Like libmseed, tolerate a broken chain once it has given the record length.
            let is_usable = header
                .length
                .map_or(offset == 0, |length| length >= min_offset);
            return is_usable.then_some(()).ok_or(HeaderError::InvalidField);
        }
        let read_byte = |field_offset| fields.read_array(offset + field_offset).map(|[byte]| byte);
        match fields.read_u16(offset)? {
            100 => header.sample_rate = f32::from_bits(fields.read_u32(offset + 4)?).into(),
            1000 => header.length = Some(2_usize.saturating_pow(read_byte(6)?.into())),
            1001 => {
                let microseconds = i64::from(read_byte(5)? as i8);
                header.start = header.start.add_nanoseconds(microseconds * 1000);
            }
            _ => {}
        }
        min_offset = offset + 4;
        offset = fields.read_u16(offset + 2)?.into();
    }
    Err(HeaderError::InvalidField)
}
