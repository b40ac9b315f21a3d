//! The data encodings, which have the same numbers in both versions.

pub(crate) const TEXT: u8 = 0;
const INT16: u8 = 1;
pub(crate) const INT32: u8 = 3;
const FLOAT32: u8 = 4;
const FLOAT64: u8 = 5;
pub(crate) const STEIM1: u8 = 10;
pub(crate) const STEIM2: u8 = 11;
const GEOSCOPE24: u8 = 12;
const GEOSCOPE16_3: u8 = 13;
const GEOSCOPE16_4: u8 = 14;
const CDSN: u8 = 16;
const SRO: u8 = 30;
const DWWSSN: u8 = 32;

/// Returns the bytes per sample of `encoding`, unless it is compressed or unknown.
pub(crate) fn get_sample_width(encoding: u8) -> Option<usize> {
    match encoding {
        TEXT => Some(1),
        INT16 | GEOSCOPE16_3 | GEOSCOPE16_4 | CDSN | SRO | DWWSSN => Some(2),
        GEOSCOPE24 => Some(3),
        INT32 | FLOAT32 => Some(4),
        FLOAT64 => Some(8),
        _ => None,
    }
}
