//! Record headers of miniSEED 2 (SEED 2.4, chapter 8) and miniSEED 3.

use std::fmt;

use chrono::NaiveDate;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Interval, Span, Time};

/// The length of the longest record that is indexed.
pub const MAX_RECORD_LENGTH: usize = 1 << 20;

/// The fixed header of version 2. Every record of either version is at least this long.
pub(crate) const SIGNATURE_LENGTH: usize = 48;

pub(crate) const VERSION3_HEADER_LENGTH: usize = 40;
const MAX_IDENTIFIER_LENGTH: usize = 64;
/// The header's count has one byte. Its value is unreliable, so the chain is followed instead.
const MAX_BLOCKETTE_COUNT: usize = 255;
const TIME_CORRECTION_APPLIED: u8 = 0x02;
const NANOSECONDS_PER_TICK: i64 = 100_000;

/// Sorts before every character of a code, so that channels sort code by code.
const CODE_SEPARATOR: char = '\0';

/// The network, station, location and channel codes, in upper case and without padding.
///
/// They share one string, because a part can have thousands of channels to create and compare.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Channel(String);

impl Channel {
    /// Normalizes `codes`, and drops any byte that is not a graphic ASCII character.
    pub fn from_codes(codes: [impl AsRef<[u8]>; 4]) -> Self {
        let mut text =
            String::with_capacity(codes.iter().map(|code| code.as_ref().len() + 1).sum());
        for code in &codes {
            text.extend(decode_code(code.as_ref()));
            text.push(CODE_SEPARATOR);
        }
        Self(text)
    }

    /// Returns the four codes.
    pub fn get_codes(&self) -> [&str; 4] {
        let mut codes = self.0.split([CODE_SEPARATOR]);
        [(); 4].map(|()| codes.next().unwrap_or_default())
    }
}

impl fmt::Display for Channel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.get_codes().join("."))
    }
}

impl Serialize for Channel {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.get_codes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Channel {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <[&str; 4]>::deserialize(deserializer).map(Self::from_codes)
    }
}

/// A publication version; higher is better. The version 2 codes R, D, Q and M are 1 to 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Quality(pub u8);

impl Quality {
    fn from_code(code: u8) -> Option<Self> {
        let index = b"RDQM".iter().position(|&known| known == code)?;
        Some(Self(index as u8 + 1))
    }

    /// Returns the version 2 code. An unknown version (0) is D, which means indeterminate.
    pub fn to_code(self) -> char {
        match self.0 {
            1 => 'R',
            0 | 2 => 'D',
            3 => 'Q',
            _ => 'M',
        }
    }
}

/// The fields of a record that the index needs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header<'a> {
    /// The format version: 2 or 3.
    pub version: u8,
    /// The codes as the record stores them.
    pub source: &'a [u8],
    /// The data quality.
    pub quality: Quality,
    /// The time of the first sample, with all corrections.
    pub start: Time,
    /// Samples per second, or 0 for text and other data without a rate.
    pub sample_rate: f64,
    /// The number of samples.
    pub sample_count: u32,
    /// The record length, unless it is a version 2 record without blockette 1000.
    pub length: Option<usize>,
}

impl Header<'_> {
    /// Returns the times of the first and last sample, with the rate.
    pub fn get_span(&self) -> Span {
        let mut end = self.start;
        if self.sample_rate > 0.0 {
            let period_count = f64::from(self.sample_count.saturating_sub(1));
            end = end.add_seconds(period_count / self.sample_rate);
        }
        Span {
            interval: Interval {
                start: self.start,
                end,
            },
            sample_rate: self.sample_rate,
        }
    }

    /// Decodes the codes.
    pub fn get_channel(&self) -> Channel {
        let source = self.source;
        if self.version == 2 {
            return Channel::from_codes([10..12, 0..5, 5..7, 7..10].map(|range| &source[range]));
        }
        let mut fields = source[b"FDSN:".len()..].splitn(4, |&byte| byte == b'_');
        let mut codes =
            [(); 4].map(|()| String::from_iter(decode_code(fields.next().unwrap_or_default())));
        if let [_, b'_', _, b'_', _] = codes[3].as_bytes() {
            codes[3].retain(|character| character != '_');
        }
        Channel::from_codes(codes)
    }
}

fn decode_code(bytes: &[u8]) -> impl Iterator<Item = char> {
    let characters = bytes.iter().filter(|byte| byte.is_ascii_graphic());
    characters.map(|byte| char::from(byte.to_ascii_uppercase()))
}

/// Why bytes do not start with a usable header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    /// The bytes have no signature of either version.
    #[error("not a miniSEED data record")]
    NoSignature,
    /// The bytes end before the header does.
    #[error("the header is incomplete")]
    Incomplete,
    /// The blockette chain, the record length or the sample rate is invalid.
    #[error("the header has an invalid blockette offset, record length or sample rate")]
    InvalidField,
    /// A version 3 identifier has no FDSN codes.
    #[error("the source identifier is not of the form FDSN:NET_STA_LOC_B_S_SS")]
    UnsupportedIdentifier,
}

/// Fixed-width fields in one byte order.
#[derive(Clone, Copy)]
pub(crate) struct Fields<'a> {
    pub bytes: &'a [u8],
    pub is_big_endian: bool,
}

impl Fields<'_> {
    /// Returns the field at `offset` in big-endian order.
    fn read_array<const N: usize>(self, offset: usize) -> Result<[u8; N], HeaderError> {
        let field = self.bytes.get(offset..).and_then(<[u8]>::first_chunk);
        let mut field = *field.ok_or(HeaderError::Incomplete)?;
        if !self.is_big_endian {
            field.reverse();
        }
        Ok(field)
    }

    pub fn read_u16(self, offset: usize) -> Result<u16, HeaderError> {
        self.read_array(offset).map(u16::from_be_bytes)
    }

    pub fn read_u32(self, offset: usize) -> Result<u32, HeaderError> {
        self.read_array(offset).map(u32::from_be_bytes)
    }

    /// Reads a year, day, hour, minute and second. Second 60 is the start of the next minute.
    fn read_time(self, offset: usize) -> Option<Time> {
        let (year, day) = (self.read_u16(offset).ok()?, self.read_u16(offset + 2).ok()?);
        let [hour, minute, second] = self.bytes.get(offset + 4..)?.first_chunk()?.map(i64::from);
        if !(1900..=2100).contains(&year)
            || !(1..=366).contains(&day)
            || hour > 23
            || minute > 59
            || second > 60
        {
            return None;
        }
        let days = NaiveDate::from_yo_opt(year.into(), 1)?.to_epoch_days() + i32::from(day) - 1;
        Some(Time::from_seconds(
            ((i64::from(days) * 24 + hour) * 60 + minute) * 60 + second,
        ))
    }
}

/// What the first [`SIGNATURE_LENGTH`] bytes of a record determine.
pub(crate) struct Signature<'a> {
    version: u8,
    fields: Fields<'a>,
    quality: Quality,
    start_second: Time,
}

impl<'a> Signature<'a> {
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let fixed: &[u8; SIGNATURE_LENGTH] = bytes.first_chunk()?;
        let read_in_order = |version, quality, time_offset, is_big_endian| {
            let fields = Fields {
                bytes,
                is_big_endian,
            };
            Some(Self {
                version,
                fields,
                quality,
                start_second: fields.read_time(time_offset)?,
            })
        };
        if fixed.starts_with(b"MS\x03") {
            return read_in_order(3, Quality(fixed[32]), 8, false);
        }
        let quality = Quality::from_code(fixed[6])?;
        let has_text_fields = matches!(fixed[7], b' ' | 0)
            && fixed[..6]
                .iter()
                .all(|byte| matches!(byte, b'0'..=b'9' | b' ' | 0))
            && fixed[8..20]
                .iter()
                .all(|byte| matches!(byte, b' '..=b'~' | 0));
        if !has_text_fields {
            return None;
        }
        // Three days of 2056 are valid in both orders. The first blockette's offset, which is
        // normally 48, decides which order is tried first.
        let is_big_endian = fixed[46..48] != [48, 0];
        read_in_order(2, quality, 20, is_big_endian)
            .or_else(|| read_in_order(2, quality, 20, !is_big_endian))
    }

    /// Returns false if the codes have NUL bytes, as small uncompressed samples do.
    pub fn is_distinct_from_samples(&self) -> bool {
        self.version == 3 || !self.fields.bytes[8..20].contains(&0)
    }
}

/// Parses the header at the start of `bytes`. The rest of the record may be absent.
pub fn parse_header(bytes: &[u8]) -> Result<Header<'_>, HeaderError> {
    let signature = Signature::parse(bytes).ok_or(HeaderError::NoSignature)?;
    let mut header = match signature.version {
        2 => parse_version2(signature)?,
        _ => parse_version3(signature)?,
    };
    if header.sample_rate < 0.0 {
        header.sample_rate = -header.sample_rate.recip();
    }
    if !header.sample_rate.is_finite() || header.length > Some(MAX_RECORD_LENGTH) {
        return Err(HeaderError::InvalidField);
    }
    Ok(header)
}

fn parse_version2(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let mut ticks = i64::from(fields.read_u16(28)?);
    if fields.bytes[36] & TIME_CORRECTION_APPLIED == 0 {
        ticks += i64::from(fields.read_u32(40)? as i32);
    }
    let mut header = Header {
        version: 2,
        source: &fields.bytes[8..20],
        quality: signature.quality,
        start: signature
            .start_second
            .add_nanoseconds(ticks * NANOSECONDS_PER_TICK),
        sample_rate: compute_nominal_rate(fields.read_u16(32)? as i16, fields.read_u16(34)? as i16),
        sample_count: fields.read_u16(30)?.into(),
        length: None,
    };
    apply_blockettes(fields, &mut header)?;
    Ok(header)
}

/// Combines the rate fields of version 2, where a negative value is a divisor.
pub(crate) fn compute_nominal_rate(factor: i16, multiplier: i16) -> f64 {
    let rate = match factor {
        0.. => f64::from(factor),
        _ => -1.0 / f64::from(factor),
    };
    match multiplier {
        0 => rate,
        1.. => rate * f64::from(multiplier),
        _ => rate / -f64::from(multiplier),
    }
}

fn apply_blockettes(fields: Fields<'_>, header: &mut Header<'_>) -> Result<(), HeaderError> {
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

fn parse_version3(signature: Signature<'_>) -> Result<Header<'_>, HeaderError> {
    let fields = signature.fields;
    let identifier_end = VERSION3_HEADER_LENGTH + usize::from(fields.bytes[33]);
    let source = fields.bytes.get(VERSION3_HEADER_LENGTH..identifier_end);
    let source = source.ok_or(HeaderError::Incomplete)?;
    let separator_count = source.iter().filter(|&&byte| byte == b'_').count();
    if !source.starts_with(b"FDSN:") || separator_count != 5 || source.len() > MAX_IDENTIFIER_LENGTH
    {
        return Err(HeaderError::UnsupportedIdentifier);
    }
    let payload_offset = identifier_end + usize::from(fields.read_u16(34)?);
    Ok(Header {
        version: 3,
        source,
        quality: signature.quality,
        start: signature
            .start_second
            .add_nanoseconds(fields.read_u32(4)?.into()),
        sample_rate: f64::from_be_bytes(fields.read_array(16)?),
        sample_count: fields.read_u32(24)?,
        length: Some(payload_offset.saturating_add(fields.read_u32(36)? as usize)),
    })
}
