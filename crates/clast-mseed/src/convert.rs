//! Converts miniSEED 3 records to version 2 without changing a sample value.
//!
//! Start times are rounded to microseconds, and only the FDSN's extra headers are kept.

use crate::blockette::MAX_BLOCKETTE_COUNT;
use crate::channel::truncate_to_utf8;
use crate::encoding::{INT32, STEIM1, STEIM2, get_sample_width};
use crate::extra_headers::{ExtraHeaders, create_blockette, pad_text};
use crate::header::{Fields, SIGNATURE_LENGTH, VERSION3_HEADER_LENGTH, compute_nominal_rate};
use crate::steim::{FRAME_LENGTH, Steim};
use crate::{Channel, Header, HeaderError, Record, parse_header};

const MAX_SAMPLE_COUNT: usize = u16::MAX as usize;
/// The samples in each piece of a split record. With its header, a piece nearly fills a power of two.
const SPLIT_SAMPLE_COUNT: usize = (32 << 10) - 128;
const MIN_RECORD_LENGTH: usize = 256;

/// Why a record has no version 2 form.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ConversionError {
    /// The input is not a complete record.
    #[error(transparent)]
    Header(#[from] HeaderError),
    /// A code does not fit in its field.
    #[error("the codes {0} exceed the lengths 2, 5, 2 and 3")]
    CodeTooLong(Channel),
    /// The payload's layout is unknown.
    #[error("data encoding {0} has no known version 2 form")]
    UnsupportedEncoding(u8),
    /// The rate is outside the range of a 32-bit float.
    #[error("sample rate {0:e} is out of range")]
    RateOutOfRange(f64),
    /// The payload is too short or fails its integrity check.
    #[error("the payload does not hold the {0} samples that the header declares")]
    InvalidPayload(u32),
}

/// Returns one or more version 2 records with the samples of `record`.
pub fn convert_to_version2(record: &[u8]) -> Result<Vec<u8>, ConversionError> {
    let header = parse_header(record)?;
    let bytes = record.get(..header.length.unwrap_or(record.len()));
    let bytes = bytes.ok_or(HeaderError::Incomplete)?;
    convert_record(Record { header, bytes })
}

/// Like [`convert_to_version2`], for a record that is already parsed.
pub fn convert_record(Record { header, bytes }: Record<'_>) -> Result<Vec<u8>, ConversionError> {
    if header.version == 2 {
        return Ok(bytes.to_vec());
    }
    let fields = Fields {
        bytes,
        is_big_endian: false,
    };
    let identifier_end = VERSION3_HEADER_LENGTH + usize::from(bytes[33]);
    let (json, payload) = bytes[identifier_end..].split_at(fields.read_u16(34)?.into());
    let mut writer = RecordWriter::new(header, ExtraHeaders::parse(json), bytes[3], bytes[15])?;
    let sample_count = header.sample_count as usize;
    let invalid_payload = ConversionError::InvalidPayload(header.sample_count);
    let (width, samples) = match writer.encoding {
        STEIM1 | STEIM2 if sample_count <= MAX_SAMPLE_COUNT => {
            return Ok(writer.build_record(0, sample_count, payload));
        }
        STEIM1 | STEIM2 => {
            let samples = Steim::from_big_endian(writer.encoding == STEIM2)
                .decode_samples(payload, sample_count);
            writer.encoding = INT32;
            (
                4,
                samples
                    .ok_or(invalid_payload)?
                    .into_iter()
                    .flat_map(i32::to_be_bytes)
                    .collect(),
            )
        }
        encoding => {
            let width =
                get_sample_width(encoding).ok_or(ConversionError::UnsupportedEncoding(encoding))?;
            let mut samples = payload
                .get(..sample_count * width)
                .ok_or(invalid_payload)?
                .to_vec();
            samples.chunks_mut(width).for_each(<[u8]>::reverse);
            (width, samples)
        }
    };
    let pieces = samples.chunks(SPLIT_SAMPLE_COUNT * width).enumerate();
    let records = pieces.map(|(index, piece)| {
        writer.build_record(index * SPLIT_SAMPLE_COUNT, piece.len() / width, piece)
    });
    Ok(Vec::from_iter(records).concat())
}

/// Writes big-endian version 2 records for one version 3 header.
struct RecordWriter<'a> {
    header: Header<'a>,
    /// The sequence number, quality and codes.
    text_fields: Vec<u8>,
    extra_headers: ExtraHeaders,
    flags: u8,
    encoding: u8,
}

impl<'a> RecordWriter<'a> {
    fn new(
        header: Header<'a>,
        extra_headers: ExtraHeaders,
        flags: u8,
        encoding: u8,
    ) -> Result<Self, ConversionError> {
        let [network, station, location, channel] = header.split_identifier();
        let mut text_fields = format!("000000{} ", header.quality.to_code()).into_bytes();
        for (code, length) in [(station, 5), (location, 2), (channel, 3), (network, 2)] {
            text_fields.extend(pad_text(truncate_to_utf8(&code), length));
        }
        if text_fields.len() != 20 {
            return Err(ConversionError::CodeTooLong(header.get_channel()));
        }
        if header.sample_rate != 0.0 && !(header.sample_rate as f32).is_normal() {
            return Err(ConversionError::RateOutOfRange(header.sample_rate));
        }
        Ok(Self {
            header,
            text_fields,
            extra_headers,
            flags,
            encoding,
        })
    }

    fn build_record(
        &self,
        first_sample_index: usize,
        sample_count: usize,
        payload: &[u8],
    ) -> Vec<u8> {
        let rate = self.header.sample_rate;
        let (factor, multiplier) = approximate_rate(rate);
        let nominal_error = (compute_nominal_rate(factor, multiplier) - rate).abs();
        let leading_samples = Header {
            sample_count: first_sample_index as u32 + 1,
            ..self.header
        };
        let [start @ .., microseconds] = leading_samples.get_span().interval.end.encode_version2();

        let mut blockettes = vec![create_blockette(1000, &[self.encoding, 1])];
        // Blockette 1001 has no value for an unknown timing quality.
        let timing_quality = self.extra_headers.get_timing_quality();
        if timing_quality.is_some() || microseconds != 0 {
            blockettes.push(create_blockette(
                1001,
                &[timing_quality.unwrap_or(0), microseconds],
            ));
        }
        if (f64::from(rate as f32) - rate).abs() < nominal_error {
            blockettes.push(create_blockette(100, &(rate as f32).to_be_bytes()));
        }
        let remaining_count = MAX_BLOCKETTE_COUNT - blockettes.len();
        blockettes.extend(self.extra_headers.list_blockettes().take(remaining_count));
        let chain_end = SIGNATURE_LENGTH + blockettes.iter().map(Vec::len).sum::<usize>();
        let data_offset = chain_end.next_multiple_of(FRAME_LENGTH);
        let length = (data_offset + payload.len())
            .next_power_of_two()
            .max(MIN_RECORD_LENGTH);
        blockettes[0][6] = length.ilog2() as u8;
        let [is_calibration, is_time_questionable, is_clock_locked] =
            [0, 1, 2].map(|bit| (self.flags >> bit) & 1);

        let mut record = Vec::with_capacity(length);
        record.extend(&self.text_fields);
        record.extend(start);
        append_words(
            &mut record,
            &[sample_count as u16, factor as u16, multiplier as u16],
        );
        record.extend([
            is_calibration,
            is_clock_locked << 5,
            is_time_questionable << 7,
        ]);
        // The blockette count and a time correction of 0.
        record.extend([blockettes.len() as u8, 0, 0, 0, 0]);
        append_words(&mut record, &[data_offset as u16, SIGNATURE_LENGTH as u16]);
        self.extra_headers.update_fixed_header(&mut record);
        for mut blockette in blockettes {
            let end = record.len() + blockette.len();
            if end < chain_end {
                blockette[2..4].copy_from_slice(&(end as u16).to_be_bytes());
            }
            record.extend(blockette);
        }
        record.resize(data_offset, 0);
        record.extend(payload);
        record.resize(length, 0);
        record
    }
}

fn append_words(record: &mut Vec<u8>, words: &[u16]) {
    record.extend(words.iter().flat_map(|word| word.to_be_bytes()));
}

/// Returns a factor and multiplier close to `rate`, from its continued fraction.
fn approximate_rate(rate: f64) -> (i16, i16) {
    const LIMIT: f64 = i16::MAX as f64;
    if rate == 0.0 {
        return (0, 0);
    }
    // A period is written like a rate, with both signs reversed.
    let (value, sign) = if rate >= 1.0 {
        (rate, 1)
    } else {
        (rate.recip(), -1)
    };
    if value > LIMIT {
        let multiplier = (value / LIMIT).ceil();
        return (
            sign * (value / multiplier).round() as i16,
            sign * multiplier as i16,
        );
    }
    let (mut previous, mut current, mut remainder) = ((1.0, 0.0), (value.floor(), 1.0), value);
    loop {
        remainder = remainder.fract().recip();
        let term = remainder.floor();
        let next = (term * current.0 + previous.0, term * current.1 + previous.1);
        if next.0 > LIMIT {
            return (sign * current.0 as i16, -sign * current.1 as i16);
        }
        (previous, current) = (current, next);
    }
}
