//! The version 2 form of the extra headers that the FDSN reserves in version 3.
//!
//! Offsets are those of SEED 2.4, chapter 8. A value of the wrong type counts as absent.

use serde_json::Value;

use self::Encoding::{Byte, Bytes, Flag, Float, Integer, Keyword, Text, Ticks, Time};
use crate::Quality;
use crate::blockette::get_blockette_length;

const MAX_SEQUENCE_NUMBER: u64 = 999_999;
const TICKS_PER_SECOND: f64 = 10_000.0;

/// How a JSON value is stored.
#[derive(Clone, Copy)]
enum Encoding {
    Byte,
    /// An array of up to this many bytes.
    Bytes(usize),
    /// These bits are set if the value is true.
    Flag(u8),
    Float,
    Integer,
    /// These bits are set if the value starts with this text.
    Keyword(u8, &'static str),
    /// Text of this length, padded with spaces.
    Text(usize),
    /// Seconds, in units of 0.1 ms.
    Ticks,
    /// A time of 10 bytes, or of 11 with its microseconds.
    Time(usize),
}

/// A JSON pointer, with the offset and encoding of its value.
type Field = (&'static str, usize, Encoding);

const FIXED_HEADER: &[Field] = &[
    ("/Event/Begin", 36, Flag(0x04)),
    ("/Event/End", 36, Flag(0x08)),
    ("/Event/InProgress", 36, Flag(0x40)),
    ("/Flags/StationVolumeParityError", 37, Flag(0x01)),
    ("/Flags/LongRecordRead", 37, Flag(0x02)),
    ("/Flags/ShortRecordRead", 37, Flag(0x04)),
    ("/Flags/StartOfTimeSeries", 37, Flag(0x08)),
    ("/Flags/EndOfTimeSeries", 37, Flag(0x10)),
    ("/Flags/AmplifierSaturation", 38, Flag(0x01)),
    ("/Flags/DigitizerClipping", 38, Flag(0x02)),
    ("/Flags/Spikes", 38, Flag(0x04)),
    ("/Flags/Glitches", 38, Flag(0x08)),
    ("/Flags/MissingData", 38, Flag(0x10)),
    ("/Flags/TelemetrySyncError", 38, Flag(0x20)),
    ("/Flags/FilterCharging", 38, Flag(0x40)),
];
const TIMING_EXCEPTION: &[Field] = &[
    ("/VCOCorrection", 4, Float),
    ("/Time", 8, Time(11)),
    ("/ReceptionQuality", 19, Byte),
    ("/Count", 20, Integer),
    ("/Type", 24, Text(16)),
    ("/ClockStatus", 72, Text(128)),
];
const DETECTION: &[Field] = &[
    ("/SignalAmplitude", 4, Float),
    ("/SignalPeriod", 8, Float),
    ("/BackgroundEstimate", 12, Float),
    ("/Wave", 16, Keyword(0x01, "DILATATION")),
    ("/OnsetTime", 18, Time(10)),
];
const GENERIC_DETECTION: &[Field] = &[("/Detector", 28, Text(24))];
const MURDOCK_DETECTION: &[Field] = &[
    ("/MEDSNR", 28, Bytes(6)),
    ("/MEDLookback", 34, Byte),
    ("/MEDPickAlgorithm", 35, Byte),
    ("/Detector", 36, Text(24)),
];
const CALIBRATION: &[Field] = &[
    ("/BeginTime", 4, Time(10)),
    ("/Trigger", 15, Keyword(0x04, "AUTOMATIC")),
    ("/Continued", 15, Flag(0x08)),
    ("/Duration", 16, Ticks),
];
const STEP_CALIBRATION: &[Field] = &[
    ("/Steps", 14, Byte),
    ("/StepFirstPulsePositive", 15, Flag(0x01)),
    ("/StepAlternateSign", 15, Flag(0x02)),
    ("/StepBetween", 20, Ticks),
    ("/Amplitude", 24, Float),
    ("/InputChannel", 28, Text(3)),
    ("/ReferenceAmplitude", 32, Integer),
    ("/Coupling", 36, Text(12)),
    ("/Rolloff", 48, Text(12)),
];
const SINE_CALIBRATION: &[Field] = &[
    ("/AmplitudeRange", 15, Keyword(0x10, "PEAKTOPEAK")),
    ("/AmplitudeRange", 15, Keyword(0x20, "ZEROTOPEAK")),
    ("/AmplitudeRange", 15, Keyword(0x40, "RMS")),
    ("/SinePeriod", 20, Float),
    ("/Amplitude", 24, Float),
    ("/InputChannel", 28, Text(3)),
    ("/ReferenceAmplitude", 32, Integer),
    ("/Coupling", 36, Text(12)),
    ("/Rolloff", 48, Text(12)),
];
const PSEUDORANDOM_CALIBRATION: &[Field] = &[
    ("/AmplitudeRange", 15, Keyword(0x10, "RANDOM")),
    ("/Amplitude", 20, Float),
    ("/InputChannel", 24, Text(3)),
    ("/ReferenceAmplitude", 28, Integer),
    ("/Coupling", 32, Text(12)),
    ("/Rolloff", 44, Text(12)),
    ("/Noise", 56, Text(8)),
];
const GENERIC_CALIBRATION: &[Field] = &[("/Amplitude", 20, Float), ("/InputChannel", 24, Text(3))];
const CALIBRATION_END: &[Field] = &[("/EndTime", 4, Time(10))];
const CALIBRATION_KINDS: [(&str, u16, &[Field]); 4] = [
    ("STEP", 300, STEP_CALIBRATION),
    ("SINE", 310, SINE_CALIBRATION),
    ("PSEUDORANDOM", 320, PSEUDORANDOM_CALIBRATION),
    ("GENERIC", 390, GENERIC_CALIBRATION),
];

/// The value of `FDSN` in the extra headers of one record.
pub(crate) struct ExtraHeaders(Value);

impl ExtraHeaders {
    /// Invalid `json` counts as empty, because the record's samples are still valid.
    pub fn parse(json: &[u8]) -> Self {
        let mut root: Value = serde_json::from_slice(json).unwrap_or_default();
        Self(root.get_mut("FDSN").map(Value::take).unwrap_or_default())
    }

    pub fn get_timing_quality(&self) -> Option<u8> {
        get_byte(&self.0["Time"]["Quality"])
    }

    /// Sets the sequence number, quality code, flags and time correction of a fixed `header`.
    pub fn update_fixed_header(&self, header: &mut [u8]) {
        write_fields(header, &self.0, FIXED_HEADER);
        if let Some(number) = self.0["Sequence"].as_u64() {
            let digits = format!("{:06}", number.min(MAX_SEQUENCE_NUMBER));
            header[..6].copy_from_slice(digits.as_bytes());
        }
        if let Some(&[code, ..]) = self.0["DataQuality"].as_str().map(str::as_bytes)
            && Quality::from_code(code).is_some()
        {
            header[6] = code;
        }
        header[36] |= match self.0["Time"]["LeapSecond"].as_f64() {
            None | Some(0.0) => 0,
            Some(0.0..) => 0x10,
            Some(_) => 0x20,
        };
        if let Some(seconds) = self.0["Time"]["Correction"].as_f64() {
            let ticks = (seconds * TICKS_PER_SECOND).round() as i32;
            header[40..44].copy_from_slice(&ticks.to_be_bytes());
            header[36] |= crate::header::TIME_CORRECTION_APPLIED;
        }
    }

    /// Returns the blockettes of the timing exceptions, event detections and calibrations.
    pub fn list_blockettes(&self) -> impl Iterator<Item = Vec<u8>> {
        let list_objects = |pointer| {
            let array = self.0.pointer(pointer).and_then(Value::as_array);
            array
                .into_iter()
                .flatten()
                .filter(|value| value.is_object())
        };
        let exceptions = list_objects("/Time/Exception").map(|exception| {
            let mut blockette = encode_blockette(500, exception, &[TIMING_EXCEPTION]);
            write_fields(&mut blockette, &self.0, &[("/Clock/Model", 40, Text(32))]);
            blockette
        });
        exceptions
            .chain(list_objects("/Event/Detection").map(encode_detection))
            .chain(list_objects("/Calibration/Sequence").flat_map(encode_calibration))
    }
}

/// Returns a blockette of `kind` without a successor, whose fields start with `body`.
pub(crate) fn create_blockette(kind: u16, body: &[u8]) -> Vec<u8> {
    let mut blockette = [&kind.to_be_bytes(), &[0; 2], body].concat();
    blockette.resize(get_blockette_length(kind).unwrap_or(blockette.len()), 0);
    blockette
}

fn encode_blockette(kind: u16, object: &Value, layouts: &[&[Field]]) -> Vec<u8> {
    let mut blockette = create_blockette(kind, &[]);
    write_fields(&mut blockette, object, &layouts.concat());
    blockette
}

fn encode_detection(detection: &Value) -> Vec<u8> {
    if has_keyword(&detection["Type"], "MURDOCK") {
        return encode_blockette(201, detection, &[DETECTION, MURDOCK_DETECTION]);
    }
    let mut blockette = encode_blockette(200, detection, &[DETECTION, GENERIC_DETECTION]);
    let units = &detection["Units"];
    let is_deconvolved = units.is_string() && !has_keyword(units, "COUNT");
    let is_wave_unknown = !detection["Wave"].is_string();
    blockette[16] |= u8::from(is_deconvolved) << 1 | u8::from(is_wave_unknown) << 2;
    blockette
}

fn encode_calibration(calibration: &Value) -> impl Iterator<Item = Vec<u8>> {
    let start = (CALIBRATION_KINDS.into_iter())
        .find(|(keyword, ..)| has_keyword(&calibration["Type"], keyword))
        .map(|(_, kind, fields)| encode_blockette(kind, calibration, &[CALIBRATION, fields]));
    let end = (calibration["EndTime"].is_string())
        .then(|| encode_blockette(395, calibration, &[CALIBRATION_END]));
    start.into_iter().chain(end)
}

/// Sets the bits of each of the `fields` that `object` has.
fn write_fields(output: &mut [u8], object: &Value, fields: &[Field]) {
    for &(pointer, offset, encoding) in fields {
        let bytes = object
            .pointer(pointer)
            .and_then(|value| encode_value(value, encoding));
        for (target, byte) in output[offset..].iter_mut().zip(bytes.unwrap_or_default()) {
            *target |= byte;
        }
    }
}

fn encode_value(value: &Value, encoding: Encoding) -> Option<Vec<u8>> {
    let encode_integer = |number: f64| (number.round() as u32).to_be_bytes().to_vec();
    Some(match encoding {
        Byte => vec![get_byte(value)?],
        Bytes(length) => {
            let numbers = value.as_array()?.iter().filter_map(Value::as_f64);
            numbers.take(length).map(|number| number as u8).collect()
        }
        Flag(mask) => vec![value.as_bool()?.then_some(mask)?],
        Float => (value.as_f64()? as f32).to_be_bytes().to_vec(),
        Integer => encode_integer(value.as_f64()?),
        Keyword(mask, keyword) => vec![has_keyword(value, keyword).then_some(mask)?],
        Text(length) => {
            let text = value.as_str()?;
            pad_text(&text.as_bytes()[..text.floor_char_boundary(length)], length)
        }
        Ticks => encode_integer(value.as_f64()? * TICKS_PER_SECOND),
        Time(length) => {
            let time: crate::Time = value.as_str()?.parse().ok()?;
            time.encode_version2()[..length].to_vec()
        }
    })
}

/// Appends spaces to `text` until it has at least `length` bytes.
pub(crate) fn pad_text(text: &[u8], length: usize) -> Vec<u8> {
    let mut padded = text.to_vec();
    padded.resize(length.max(text.len()), b' ');
    padded
}

fn get_byte(value: &Value) -> Option<u8> {
    value.as_u64()?.try_into().ok()
}

fn has_keyword(value: &Value, keyword: &str) -> bool {
    let prefix = value.as_str().and_then(|text| text.get(..keyword.len()));
    prefix.is_some_and(|prefix| prefix.eq_ignore_ascii_case(keyword))
}
