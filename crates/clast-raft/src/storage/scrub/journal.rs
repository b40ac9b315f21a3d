//! Verifies the journals: only the last may end in a torn write, and only above the watermark.

use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};

use bytes::Buf;
use itertools::Itertools;
use xxhash_rust::xxh3::Xxh3Default;

use super::{describe_corruption, ignore_missing_file, list_directory, visit_buffers};
use crate::StoreError;
use crate::storage::uncached::{READ_SIZE, Throttle, UncachedReader};
use crate::storage::watermark::Watermark;

/// Ends each batch.
pub(super) const MAGIC: [u8; 4] = *b"FJL\x03";
const START_TAG: u8 = 1;
const ITEM_TAG: u8 = 2;
const END_TAG: u8 = 3;
/// fjall panics at twice this value, which only an altered bit reaches.
const MAX_SEQUENCE_NUMBER: u64 = 1 << 62;

/// The incomplete, unsynced end of the last journal.
pub(super) struct TornWrite {
    pub path: PathBuf,
    pub offset: u64,
}

/// What follows the valid batches of a journal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Remainder {
    /// Preallocated space, or nothing.
    Zeros,
    IncompleteBatch,
    /// Bytes that include the end of a batch.
    InvalidBatch,
    /// A batch whose sequence number, which no checksum covers, is out of order.
    MisorderedBatch,
}

/// Lists the journals in `directory`, oldest first.
pub(super) fn list_journals(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let parse_id = |path: &Path| -> Option<u64> {
        let name = path.file_name()?.to_str()?;
        name.strip_suffix(".jnl")?.parse().ok()
    };
    let paths = list_directory(directory)?.into_iter();
    let journals = paths.filter_map(|path| Some((parse_id(&path)?, path)));
    Ok(journals.sorted().map(|(_, path)| path).collect())
}

pub(super) fn verify_journals(
    directory: &Path,
    watermark: Option<&Watermark>,
    throttle: Throttle,
) -> Result<Option<TornWrite>, StoreError> {
    let mut journals = list_journals(directory)?.into_iter();
    // A store that has a watermark also numbers its batches, so it need not read preallocated space.
    let max_remainder_length = watermark.map_or(u64::MAX, |_| READ_SIZE as u64);
    let mut last_number = None;
    while let Some(path) = journals.next() {
        let scan = UncachedReader::open(&path, throttle)
            .and_then(|file| scan_journal(file, max_remainder_length, &mut last_number));
        // A running store deletes a journal that has been flushed.
        let Some((offset, remainder)) =
            ignore_missing_file(scan.map_err(StoreError::for_path(&path)))?
        else {
            // That journal may have had the batch to which the watermark refers.
            last_number = None;
            continue;
        };
        let is_intact = match watermark {
            _ if journals.len() > 0 => remainder == Remainder::Zeros,
            // A power loss may keep any sectors of the unsynced batches.
            Some(watermark) => {
                remainder <= Remainder::InvalidBatch
                    && last_number.is_none_or(|number| number >= watermark.sequence_number)
            }
            None => remainder <= Remainder::IncompleteBatch,
        };
        if !is_intact {
            let description = format!("has lost a durable write at offset {offset}");
            return Err(describe_corruption(&path, &description));
        }
        if remainder != Remainder::Zeros {
            return Ok(Some(TornWrite { path, offset }));
        }
    }
    Ok(None)
}

/// Returns the length of the valid batches, and sets `last_number` to the last one's sequence number.
fn scan_journal(
    file: impl BufRead,
    max_remainder_length: u64,
    last_number: &mut Option<u64>,
) -> io::Result<(u64, Remainder)> {
    let mut reader = file.take(u64::MAX);
    loop {
        let offset = u64::MAX - reader.limit();
        if reader.fill_buf()?.first().is_none_or(|&tag| tag == 0) {
            return Ok((
                offset,
                classify_remainder(reader.take(max_remainder_length))?,
            ));
        }
        let remainder = match read_batch(&mut reader) {
            Ok(Some(number)) if Some(number) > *last_number && number < MAX_SEQUENCE_NUMBER => {
                *last_number = Some(number);
                continue;
            }
            Ok(Some(_)) => Remainder::MisorderedBatch,
            Ok(None) => classify_remainder(reader.take(max_remainder_length))?
                .max(Remainder::IncompleteBatch),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Remainder::IncompleteBatch
            }
            Err(error) => return Err(error),
        };
        return Ok((offset, remainder));
    }
}

/// Returns the sequence number of the next batch, or `None` if the batch is invalid.
fn read_batch(reader: &mut impl BufRead) -> io::Result<Option<u64>> {
    let [START_TAG, start @ ..] = read_array::<13>(reader)? else {
        return Ok(None);
    };
    let mut fields = &start[..];
    let (item_count, sequence_number) = (fields.get_u32_le(), fields.get_u64_le());
    let mut hasher = Xxh3Default::new();
    for _ in 0..item_count {
        let header @ [ITEM_TAG, ..] = read_array::<21>(reader)? else {
            return Ok(None);
        };
        hasher.update(&header);
        // The lengths follow the tag, the value type, the compression type and the keyspace ID.
        let mut lengths = &header[11..];
        let key_length = u64::from(lengths.get_u16_le());
        let _uncompressed_length = lengths.get_u32_le();
        let item = reader.take(key_length + u64::from(lengths.get_u32_le()));
        visit_buffers(item, |buffer| hasher.update(buffer))?;
    }
    let expected_end = [&[END_TAG][..], &hasher.digest().to_le_bytes(), &MAGIC].concat();
    Ok((read_array::<13>(reader)? == *expected_end).then_some(sequence_number))
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

fn classify_remainder(reader: impl BufRead) -> io::Result<Remainder> {
    const ZEROS: [u8; 4096] = [0; 4096];
    let mut remainder = Remainder::Zeros;
    visit_buffers(reader, |buffer| {
        if !(buffer.chunks(ZEROS.len())).all(|chunk| ZEROS.starts_with(chunk)) {
            remainder = remainder.max(Remainder::IncompleteBatch);
            if buffer.windows(MAGIC.len()).any(|bytes| bytes == MAGIC) {
                remainder = Remainder::InvalidBatch;
            }
        }
    })?;
    Ok(remainder)
}
