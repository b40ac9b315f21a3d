//! The name and the header of a slot file. docs/formats.md has the byte layout.

use bytes::{Buf, BufMut};
use clast_planner::{Generation, SlotFileId, SlotIndex, VolumeId, WriteEpoch};
use clast_protocol::record::compute_crc;
use clast_rpc::ClusterParameters;

/// The file offset of the first record.
pub const HEADER_LENGTH: u64 = 4096;

/// The fields fit in one sector, so that a power loss cannot tear an update of the write epoch.
pub const SECTOR_LENGTH: usize = 512;

const MAGIC: [u8; 8] = *b"CLASTSLT";
/// An unfinished transfer of format 1 or 2 has the same header as a finished one.
pub const FIRST_HEADER_VERSION: u16 = 1;
/// The file was created in format 18 or later, so its write epoch shows whether its transfer has finished.
pub const GROUPS_HEADER_VERSION: u16 = 2;
/// Like [`GROUPS_HEADER_VERSION`], in a volume with the grid layout.
pub const GRID_HEADER_VERSION: u16 = 3;
const CRC_END: usize = MAGIC.len() + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("slot file header is corrupt")]
    Corrupt,
    #[error("slot file has unsupported format version {0}")]
    Version(u16),
    #[error("slot file header names another cluster, profile, volume, slot or generation")]
    Mismatch,
}

/// The version and the write epoch of a valid header.
pub type HeaderResult = Result<(u16, WriteEpoch), HeaderError>;

pub fn format_file_name(id: SlotFileId) -> String {
    format!("{}-{}-{}.slot", id.volume.0, id.slot.0, id.generation.0)
}

/// Accepts only the exact output of [`format_file_name`].
pub fn parse_file_name(name: &str) -> Option<SlotFileId> {
    let mut fields = name.split(['-', '.']);
    let id = SlotFileId {
        volume: VolumeId(fields.next()?.parse().ok()?),
        slot: SlotIndex(fields.next()?.parse().ok()?),
        generation: Generation(fields.next()?.parse().ok()?),
    };
    (format_file_name(id) == name).then_some(id)
}

pub fn encode_header(
    parameters: &ClusterParameters,
    id: SlotFileId,
    version: u16,
    write_epoch: WriteEpoch,
) -> [u8; SECTOR_LENGTH] {
    let mut sector = [0; SECTOR_LENGTH];
    let (mut prefix, fields) = sector.split_at_mut(CRC_END);
    let mut writer = &mut *fields;
    writer.put_u16_le(version);
    writer.put_u32_le(write_epoch.0);
    writer.put_slice(&parameters.cluster_id.0);
    writer.put_u64_le(id.volume.0);
    writer.put_u16_le(id.slot.0);
    writer.put_u64_le(id.generation.0);
    writer.put_slice(&parameters.profile.to_bytes());
    prefix.put_slice(&MAGIC);
    prefix.put_slice(&compute_crc(&[fields]));
    sector
}

/// Checks that `sector` is the header of slot file `id`, and returns its version and write epoch.
pub fn verify_header(
    parameters: &ClusterParameters,
    id: SlotFileId,
    sector: &[u8; SECTOR_LENGTH],
) -> HeaderResult {
    let (prefix, mut fields) = sector.split_at(CRC_END);
    if !prefix.starts_with(&MAGIC) || !prefix.ends_with(&compute_crc(&[fields])) {
        return Err(HeaderError::Corrupt);
    }
    let version = fields.get_u16_le();
    if !(FIRST_HEADER_VERSION..=GRID_HEADER_VERSION).contains(&version) {
        return Err(HeaderError::Version(version));
    }
    let write_epoch = WriteEpoch(fields.get_u32_le());
    if *sector != encode_header(parameters, id, version, write_epoch) {
        return Err(HeaderError::Mismatch);
    }
    Ok((version, write_epoch))
}
