//! The file of one cached run.
//!
//! Its cache record i belongs to chunk i of the stripe.
//! A symbol that was never fetched is a hole, so a short read stores and reads only what it touches.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::Profile;

use crate::read::run::{RunRead, encode_header, get_header_length};
use crate::read::window::{Symbol, SymbolMap, copy_symbol};

/// The unit of [`MetadataExt::blocks`].
const STAT_BLOCK_SIZE: u64 = 512;

impl RunRead {
    /// Returns the distance from the start of the first record to the end of the last.
    pub fn get_span_length(&self, profile: Profile) -> usize {
        (self.chunks[self.chunks.len() - 1].0 + 1 - self.chunks[0].0)
            * self.get_record_length(profile)
    }

    /// Returns the verified symbols in `file`, and the number of records that failed verification.
    pub fn read_symbols(&self, profile: Profile, file: &File) -> io::Result<(SymbolMap, u64)> {
        let (first_index, record_length) = (self.chunks[0].0, self.get_record_length(profile));
        let offset = (first_index * record_length) as u64;
        let bytes = read_zero_padded(file, offset, self.get_span_length(profile))?;
        let records = bytes.clone().into();
        let (mut symbols, mut corrupt_count) = (SymbolMap::new(), 0);
        for &(index, chunk_hash) in &self.chunks {
            let start = (index - first_index) * record_length;
            let header = start..start + get_header_length(profile);
            let range = header.end..start + record_length;
            if let Some(symbol) = self.verify_record(profile, chunk_hash, &records, range) {
                symbols.insert((chunk_hash, self.symbol_index), symbol);
            } else if bytes[header].iter().any(|&byte| byte != 0) {
                corrupt_count += 1;
            }
        }
        // The memory cache charges only for the symbols, so they must not keep a longer buffer.
        if symbols.len() * record_length < bytes.len() {
            for symbol in symbols.values_mut() {
                symbol.bytes = copy_symbol(&symbol.bytes);
            }
        }
        Ok((symbols, corrupt_count))
    }

    /// Stores the result of [`Self::select_symbols`], and returns the space that `file` then takes.
    pub fn write_symbols(
        &self,
        profile: Profile,
        file: &File,
        symbols: &[Symbol],
    ) -> io::Result<u64> {
        for (index, symbol) in self.iter_chunk_indices().zip(symbols) {
            let offset = (index * self.get_record_length(profile)) as u64;
            // With the header last, an unfinished record counts as a hole and not as corrupt.
            file.write_all_at(&symbol.bytes, offset + get_header_length(profile) as u64)?;
            file.write_all_at(&encode_header(symbol), offset)?;
        }
        // Some file systems count blocks only after writeback.
        let written_length = (symbols.len() * self.get_record_length(profile)) as u64;
        Ok(get_allocated_size(&file.metadata()?).max(written_length))
    }
}

/// Returns the space that a file with `metadata` takes.
pub(super) fn get_allocated_size(metadata: &std::fs::Metadata) -> u64 {
    metadata.blocks() * STAT_BLOCK_SIZE
}

fn read_zero_padded(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let (mut buffer, mut filled_length) = (Buffer::acquire(length), 0);
    while filled_length < length
        && let count @ 1.. =
            file.read_at(&mut buffer[filled_length..], offset + filled_length as u64)?
    {
        filled_length += count;
    }
    buffer[filled_length..].fill(0);
    Ok(buffer.into_bytes())
}
