//! What each parser must do with arbitrary bytes.
//!
//! A test checks these properties on seeded mutations of valid inputs, and the targets in
//! `fuzz/` check the same ones under coverage guidance. A mutation almost never has a valid CRC, so
//! each property also runs on a copy of its input with the checksums corrected.

mod manifest;
mod storage;
mod waveform;
mod wire;

pub use manifest::MANIFEST_COPY;
pub use storage::{FRAGMENT_FILE, RECORDS, SLOT_HEADER};
pub use waveform::{MSEED, MSEED_INDEX};
pub use wire::{FRAMES, MESSAGES};

/// One input format.
pub struct Target {
    /// The name of the fuzz target.
    pub name: &'static str,
    /// Builds inputs that the parser accepts.
    pub build_examples: fn() -> Vec<Vec<u8>>,
    /// Panics if a property does not hold, and returns whether the parser accepted the input.
    pub check_input: fn(&[u8]) -> bool,
}

/// Every input format.
pub const TARGETS: &[Target] = &[
    FRAGMENT_FILE,
    FRAMES,
    MANIFEST_COPY,
    MESSAGES,
    MSEED,
    MSEED_INDEX,
    RECORDS,
    SLOT_HEADER,
];

/// Stores the CRC-32C of `bytes[range]` at `offset`, unless `bytes` is too short. The CRC field
/// itself counts as zeros.
fn correct_crc(bytes: &mut [u8], offset: usize, range: std::ops::Range<usize>) {
    let field = offset..offset + 4;
    if bytes
        .get(field.clone())
        .and(bytes.get(range.clone()))
        .is_some()
    {
        bytes[field.clone()].fill(0);
        let crc = crc_fast::crc32_iscsi(&bytes[range]);
        bytes[field].copy_from_slice(&crc.to_le_bytes());
    }
}
