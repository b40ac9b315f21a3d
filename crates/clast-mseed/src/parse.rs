//! Recognizes the start of a record, and parses its header.

use std::ops::RangeInclusive;

use chrono::NaiveDate;

use crate::channel::find_codes;
use crate::header::{
    Fields, Header, HeaderError, MAX_RECORD_LENGTH, NANOSECONDS_PER_TICK, Quality,
    SIGNATURE_LENGTH, VERSION3_HEADER_LENGTH, compute_nominal_rate, has_version2_prefix,
    read_pending_correction,
};
use crate::{IndexVersion, Time, blockette, legacy};

/// The whole years that [`Time`] can hold.
const REPRESENTABLE_YEARS: RangeInclusive<u16> = 1678..=2261;

/// The years by which libmseed recognizes a little-endian version 2 header.
const CONVENTIONAL_YEARS: RangeInclusive<u16> = 1900..=2100;

/// What the first [`SIGNATURE_LENGTH`] bytes of a record determine.
#[derive(Clone, Copy)]
pub(crate) struct Signature<'a> {
    version: u8,
    pub rules: IndexVersion,
    pub fields: Fields<'a>,
    quality: Quality,
    start_second: Time,
}

impl<'a> Signature<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8], rules: IndexVersion) -> Option<Self> {
        let fixed: &[u8; SIGNATURE_LENGTH] = bytes.first_chunk()?;
        let read_in_order = |version, quality, time_offset, is_big_endian| {
            let fields = Fields {
                bytes,
                is_big_endian,
            };
            let years = match (rules, version, is_big_endian) {
                (IndexVersion::V1, ..) | (_, 2, false) => CONVENTIONAL_YEARS,
                _ => REPRESENTABLE_YEARS,
            };
            Some(Self {
                version,
                rules,
                fields,
                quality,
                start_second: fields.read_time(time_offset, years)?,
            })
        };
        if fixed.starts_with(b"MS\x03") {
            return read_in_order(3, Quality(fixed[32]), 8, false);
        }
        if !has_version2_prefix(fixed)
            || rules == IndexVersion::V1 && !legacy::are_codes_valid(&fixed[8..20])
        {
            return None;
        }
        let quality = Quality::from_code(fixed[6])?;
        // Three days of 2056 are valid in both orders. The first blockette's offset, which is
        // normally 48, decides which order is tried first.
        let is_big_endian = fixed[46..48] != [48, 0];
        read_in_order(2, quality, 20, is_big_endian)
            .or_else(|| read_in_order(2, quality, 20, !is_big_endian))
    }

    /// Returns false if the codes have the bytes 0 or 255, as small uncompressed samples do.
    pub fn is_distinct_from_samples(&self) -> bool {
        self.version == 3
            || !self.fields.bytes[8..20]
                .iter()
                .any(|byte| matches!(byte, 0 | 255))
    }

    /// Returns the start time, given the offset of its year and its fraction of a second.
    fn compute_start(&self, offset: usize, nanoseconds: i64) -> Result<Time, HeaderError> {
        let (year, day) = (
            self.fields.read_u16(offset)?,
            self.fields.read_u16(offset + 2)?,
        );
        let is_valid = self.rules == IndexVersion::V1
            || nanoseconds < 1_000_000_000
                && NaiveDate::from_yo_opt(year.into(), day.into()).is_some();
        let start = is_valid.then(|| self.start_second.add_nanoseconds(nanoseconds));
        start.ok_or(HeaderError::InvalidField)
    }
}

/// Parses the header at the start of `bytes`. The rest of the record may be absent.
pub fn parse_header(bytes: &[u8]) -> Result<Header<'_>, HeaderError> {
    complete_header(Signature::parse(bytes, IndexVersion::LATEST).ok_or(HeaderError::NoSignature)?)
}

/// Parses the rest of the header that starts with `signature`.
pub(crate) fn complete_header(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let mut header = match signature.version {
        2 => parse_version2(signature)?,
        _ => parse_version3(signature)?,
    };
    if header.sample_rate < 0.0 {
        header.sample_rate = header.sample_rate.recip();
    }
    header.sample_rate = header.sample_rate.abs();
    if !header.sample_rate.is_finite() || header.length > Some(MAX_RECORD_LENGTH) {
        return Err(HeaderError::InvalidField);
    }
    Ok(header)
}

pub(crate) fn parse_version2(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let start = signature
        .compute_start(20, i64::from(fields.read_u16(28)?) * NANOSECONDS_PER_TICK)?
        .add_nanoseconds(read_pending_correction(fields)?);
    let mut header = Header {
        version: 2,
        source: &fields.bytes[8..20],
        quality: signature.quality,
        start,
        sample_rate: compute_nominal_rate(fields.read_u16(32)? as i16, fields.read_u16(34)? as i16),
        sample_count: fields.read_u16(30)?.into(),
        length: None,
        rules: signature.rules,
    };
    match signature.rules {
        IndexVersion::V1 => legacy::apply_blockettes(fields, &mut header)?,
        IndexVersion::V2 => blockette::apply_blockettes(fields, &mut header)?,
    }
    Ok(header)
}

pub(crate) fn parse_version3(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let identifier_end = VERSION3_HEADER_LENGTH + usize::from(fields.bytes[33]);
    let source = fields.bytes.get(VERSION3_HEADER_LENGTH..identifier_end);
    let source = source.ok_or(HeaderError::Incomplete)?;
    let source = find_codes(source, signature.rules).ok_or(HeaderError::UnsupportedIdentifier)?;
    let sample_rate = f64::from_be_bytes(fields.read_array(16)?);
    if sample_rate != 0.0 && !sample_rate.is_normal() && signature.rules != IndexVersion::V1 {
        return Err(HeaderError::InvalidField);
    }
    let payload_offset = identifier_end + usize::from(fields.read_u16(34)?);
    Ok(Header {
        version: 3,
        source,
        quality: signature.quality,
        start: signature.compute_start(8, fields.read_u32(4)?.into())?,
        sample_rate,
        sample_count: fields.read_u32(24)?,
        length: Some(payload_offset.saturating_add(fields.read_u32(36)? as usize)),
        rules: signature.rules,
    })
}

impl<'a> Fields<'a> {
    /// Detects the byte order of the header at the start of `bytes`.
    pub fn from_record(bytes: &'a [u8]) -> Option<Self> {
        Some(Signature::parse(bytes, IndexVersion::LATEST)?.fields)
    }
}
