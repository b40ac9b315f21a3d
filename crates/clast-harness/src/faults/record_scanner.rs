//! Follows the records of every slot file, also on stopped nodes, without the volume table.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Buf;
use clast_codec::Profile;
use walkdir::WalkDir;

use super::storage::{RECORD_ALIGNMENT, SLOT_HEADER_LENGTH, get_payload_range, has_valid_checksum};

/// The address of a chunk, and so of one record in each slot file of its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Address {
    pub volume: u64,
    pub offset: u64,
    pub write_epoch: u32,
    pub chunk_length: u32,
}

impl Address {
    fn from_header(header: &[u8]) -> Option<Self> {
        let mut fields = &header[16..];
        header.starts_with(b"CLRC").then(|| Self {
            volume: fields.get_u64_le(),
            offset: fields.get_u64_le(),
            write_epoch: fields.get_u32_le(),
            chunk_length: fields.get_u32_le(),
        })
    }

    /// Returns the offsets of the record.
    pub fn get_range(&self, profile: Profile) -> Range<u64> {
        let payload = get_payload_range(profile, self.chunk_length as usize);
        self.offset..self.offset + payload.end.next_multiple_of(RECORD_ALIGNMENT) as u64
    }

    fn get_record<'file>(&self, profile: Profile, records: &'file [u8]) -> Option<&'file [u8]> {
        let range = self.get_range(profile);
        records.get(range.start as usize..range.end as usize)
    }
}

/// What has happened to a record of one slot file since the previous scan.
#[derive(Debug, PartialEq)]
pub(super) enum Change<'file> {
    Added(&'file [u8]),
    Truncated,
    Deallocated,
}

#[derive(Default)]
struct FileState {
    inode: u64,
    /// The length, the allocated blocks and the modification time.
    version: (u64, u64, i64, i64),
    /// The records that were intact, each with its number of zero sectors at that time.
    records: BTreeMap<Address, usize>,
}

pub(super) struct RecordScanner {
    profile: Profile,
    root: PathBuf,
    files: BTreeMap<PathBuf, FileState>,
}

impl RecordScanner {
    /// Creates a scanner of the slot files below `root`.
    pub fn new(profile: Profile, root: PathBuf) -> Self {
        Self {
            profile,
            root,
            files: BTreeMap::new(),
        }
    }

    /// Makes the next scan treat the files below `directory` as new.
    pub fn forget_files(&mut self, directory: &Path) {
        self.files.retain(|path, _| !path.starts_with(directory));
    }

    /// Reads the files that were modified, and reports their changes. Bit rot is not a change. Blocks.
    pub fn scan_files(&mut self, mut report_change: impl FnMut(&Path, Address, Change)) {
        let entries = WalkDir::new(&self.root).into_iter();
        let paths = (entries.filter_entry(|entry| entry.file_name() != "raft"))
            .filter_map(|entry| Some(entry.ok()?.into_path()))
            .filter(|path| path.extension() == Some("slot".as_ref()));
        for path in paths {
            let state = self.files.entry(path.clone()).or_default();
            // The file may have been deleted since the listing.
            if let Ok(Some(bytes)) = state.read_if_modified(&path) {
                let records = bytes.get(SLOT_HEADER_LENGTH..).unwrap_or_default();
                state.update_records(self.profile, records, |address, change| {
                    report_change(&path, address, change);
                });
            }
        }
    }
}

impl FileState {
    fn read_if_modified(&mut self, path: &Path) -> std::io::Result<Option<Vec<u8>>> {
        let mut file = fs::File::open(path)?;
        let metadata = file.metadata()?;
        if metadata.ino() != self.inode {
            // The harness has restored a disk image.
            self.records.clear();
        } else if get_version(&metadata) == self.version {
            return Ok(None);
        }
        (self.inode, self.version) = (metadata.ino(), get_version(&metadata));
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    fn update_records(
        &mut self,
        profile: Profile,
        records: &[u8],
        mut report_change: impl FnMut(Address, Change),
    ) {
        self.records.retain(|&address, &mut zero_count| {
            let change = match address.get_record(profile, records) {
                None => Change::Truncated,
                // A later write epoch has already appended at this offset.
                Some(record)
                    if Address::from_header(record) != Some(address)
                        && find_intact_record(profile, records, address.offset).is_some() =>
                {
                    Change::Truncated
                }
                Some(record) if count_zero_sectors(record) > zero_count => Change::Deallocated,
                Some(_) => return true,
            };
            report_change(address, change);
            false
        });
        for (index, sector) in records.chunks_exact(RECORD_ALIGNMENT).enumerate() {
            let offset = (index * RECORD_ALIGNMENT) as u64;
            if let Some(address) = Address::from_header(sector)
                && !self.records.contains_key(&address)
                && let Some(record) = find_intact_record(profile, records, offset)
            {
                self.records.insert(address, count_zero_sectors(record));
                report_change(address, Change::Added(record));
            }
        }
    }
}

fn get_version(metadata: &Metadata) -> (u64, u64, i64, i64) {
    (
        metadata.len(),
        metadata.blocks(),
        metadata.mtime(),
        metadata.mtime_nsec(),
    )
}

/// `records` must have a whole sector at `offset`.
fn find_intact_record(profile: Profile, records: &[u8], offset: u64) -> Option<&[u8]> {
    Address::from_header(&records[offset as usize..])
        .filter(|address| address.offset == offset)?
        .get_record(profile, records)
        .filter(|record| has_valid_checksum(record))
}

fn count_zero_sectors(record: &[u8]) -> usize {
    let sectors = record.chunks(RECORD_ALIGNMENT);
    (sectors.filter(|sector| *sector == [0; RECORD_ALIGNMENT])).count()
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;
    use crc_fast::CrcAlgorithm;

    use super::*;

    const CHUNK_LENGTH: u32 = 3000;
    const RECORD_LENGTH: usize = 1024;

    fn build_record(index: usize, write_epoch: u32) -> Vec<u8> {
        let mut record = b"CLRC".to_vec();
        record.resize(16, 0);
        record.put_u64_le(1);
        record.put_u64_le((index * RECORD_LENGTH) as u64);
        record.put_u32_le(write_epoch);
        record.put_u32_le(CHUNK_LENGTH);
        record.resize(RECORD_LENGTH, 7);
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, &record[8..]);
        (&mut record[4..]).put_u32_le(checksum as u32);
        record
    }

    #[test]
    fn holes_and_truncations_are_changes_but_bit_rot_is_not() {
        let mut state = FileState::default();
        let mut records = Vec::from_iter((0..5).map(|index| build_record(index, 1)));
        state.update_records(Profile::SMALL, &records.concat(), |_, _| {});
        records[1][32] ^= 0xff;
        records[2][RECORD_ALIGNMENT..].fill(0);
        records[3] = build_record(3, 2);
        records.pop();
        let mut expected = [
            (2, Change::Deallocated),
            (3, Change::Truncated),
            (4, Change::Truncated),
            (3, Change::Added(&records[3])),
        ]
        .into_iter();
        state.update_records(Profile::SMALL, &records.concat(), |address, change| {
            let index = address.offset as usize / RECORD_LENGTH;
            assert_eq!(Some((index, change)), expected.next());
        });
        assert_eq!(expected.next(), None);
    }
}
