//! The stored form of one fragment. docs/formats.md has the byte layout.
//!
//! A record has two parts. The *shared* part (identity and symbol hashes) is equal in all slots
//! of a volume. The rest (coefficients, tag, payload and zero padding) is linear over GF(2^8), so
//! recoding is one matrix multiplication over whole records, and a recode chain can carry
//! ordinary records that every hop checks with the same code as stored ones.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use clast_codec::{Hash, Profile, Tag, hash_chunk, multiply};
use clast_planner::{ChunkAddress, VolumeId, WriteEpoch};
use crc_fast::{CrcAlgorithm, Digest};
use serde::{Deserialize, Serialize};

/// Every record's offset and length is a multiple of this, which allows direct I/O.
pub const RECORD_ALIGNMENT: usize = 512;

const MAGIC: [u8; 4] = *b"CLRC";
const FORMAT_VERSION: u8 = 1;
const PAYLOAD_ALIGNMENT: usize = 64;
const CRC_FIELD: Range<usize> = 4..8;
const IDENTITY_LENGTH: usize = 61;
const FIXED_LENGTH: usize = 11 + IDENTITY_LENGTH;

static PADDING: [u8; RECORD_ALIGNMENT] = [0; RECORD_ALIGNMENT];

/// Why bytes are not the expected record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("record needs {required} bytes, but only {available} are present")]
    Truncated { required: usize, available: usize },
    #[error("record does not start with the magic number")]
    Magic,
    #[error("record format version {0} is not supported")]
    Version(u8),
    #[error("record has unknown chunk kind {0}")]
    Kind(u8),
    #[error("record has symbol count {0}, which differs from the profile's")]
    SymbolCount(u16),
    #[error("record has chunk length {0}, which exceeds the profile's chunk size")]
    ChunkLength(u32),
    #[error("record does not match its CRC")]
    Crc,
    #[error("record has nonzero padding")]
    Padding,
    #[error("record's symbol hashes do not produce its chunk hash")]
    SymbolHashes,
    #[error("record has the wrong volume, write epoch or offset: {0:?}")]
    Address(ChunkAddress),
    #[error("record's coefficient vector is not the slot's row")]
    Coefficients,
}

/// What a chunk holds. All kinds are coded alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChunkKind {
    FileData = 1,
    ManifestCopy = 2,
    Attachment = 3,
}

/// The header fields that tags authenticate. Equal in all slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkIdentity {
    pub kind: ChunkKind,
    /// Selects the tag key.
    pub key_id: u32,
    pub address: ChunkAddress,
    pub chunk_hash: Hash,
}

impl ChunkIdentity {
    /// Returns the identity as the header stores it, which is also the context of the tag's PRF.
    pub fn get_tag_context(&self) -> [u8; IDENTITY_LENGTH] {
        let mut context = [0; IDENTITY_LENGTH];
        let mut writer = &mut context[..];
        writer.put_u8(self.kind as u8);
        writer.put_u32_le(self.key_id);
        writer.put_u64_le(self.address.volume.0);
        writer.put_u64_le(self.address.offset);
        writer.put_u32_le(self.address.write_epoch.0);
        writer.put_u32_le(self.address.length);
        writer.put_slice(&self.chunk_hash.0);
        context
    }

    fn parse(mut reader: &[u8]) -> Result<Self, RecordError> {
        Ok(Self {
            kind: match reader.get_u8() {
                1 => ChunkKind::FileData,
                2 => ChunkKind::ManifestCopy,
                3 => ChunkKind::Attachment,
                other => return Err(RecordError::Kind(other)),
            },
            key_id: reader.get_u32_le(),
            address: ChunkAddress {
                volume: VolumeId(reader.get_u64_le()),
                offset: reader.get_u64_le(),
                write_epoch: WriteEpoch(reader.get_u32_le()),
                length: reader.get_u32_le(),
            },
            chunk_hash: Hash(read_array(reader)),
        })
    }
}

/// Returns the offset of the payload within a record.
pub fn get_header_length(profile: &Profile) -> usize {
    (get_coefficient_field(profile).end + Tag::LENGTH).next_multiple_of(PAYLOAD_ALIGNMENT)
}

/// Returns the space that a chunk of `chunk_length` bytes takes in each slot file.
pub fn get_record_length(profile: &Profile, chunk_length: usize) -> usize {
    (get_header_length(profile) + profile.symbol_length(chunk_length))
        .next_multiple_of(RECORD_ALIGNMENT)
}

fn get_coefficient_field(profile: &Profile) -> Range<usize> {
    let start = FIXED_LENGTH + profile.symbol_count() * Hash::LENGTH;
    start..start + profile.symbol_count()
}

fn read_array<const LENGTH: usize>(mut bytes: &[u8]) -> [u8; LENGTH] {
    let mut array = [0; LENGTH];
    bytes.copy_to_slice(&mut array);
    array
}

/// Returns the little-endian CRC-32C of the concatenated `parts`.
pub fn compute_crc(parts: &[&[u8]]) -> [u8; 4] {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for part in parts {
        digest.update(part);
    }
    (digest.finalize() as u32).to_le_bytes()
}

/// Builds the records of one chunk.
pub struct RecordBuilder {
    header: Vec<u8>,
    coefficient_field: Range<usize>,
    payload_length: usize,
    padding: &'static [u8],
}

impl RecordBuilder {
    /// # Panics
    /// If `symbol_hashes` does not have one hash per symbol.
    pub fn new(profile: &Profile, identity: &ChunkIdentity, symbol_hashes: &[Hash]) -> Self {
        assert_eq!(symbol_hashes.len(), profile.symbol_count());
        let header_length = get_header_length(profile);
        let mut header = Vec::with_capacity(header_length);
        header.put_slice(&MAGIC);
        header.put_bytes(0, CRC_FIELD.len());
        header.put_u8(FORMAT_VERSION);
        header.put_u16_le(profile.symbol_count() as u16);
        header.put_slice(&identity.get_tag_context());
        for hash in symbol_hashes {
            header.put_slice(&hash.0);
        }
        header.resize(header_length, 0);

        let chunk_length = identity.address.length as usize;
        let payload_length = profile.symbol_length(chunk_length);
        let record_length = get_record_length(profile, chunk_length);
        Self {
            header,
            coefficient_field: get_coefficient_field(profile),
            payload_length,
            padding: &PADDING[..record_length - header_length - payload_length],
        }
    }

    /// Returns one slot's record as header, `payload` (not copied) and padding.
    ///
    /// # Panics
    /// If `coefficients` or `payload` has the wrong length for this chunk.
    pub fn build_record(&self, coefficients: &[u8], tag: &Tag, payload: Bytes) -> [Bytes; 3] {
        assert_eq!(payload.len(), self.payload_length);
        let mut header = self.header.clone();
        header[self.coefficient_field.clone()].copy_from_slice(coefficients);
        header[self.header.len() - Tag::LENGTH..].copy_from_slice(&tag.0);
        let crc = compute_crc(&[&header[CRC_FIELD.end..], &payload, self.padding]);
        header[CRC_FIELD].copy_from_slice(&crc);
        [header.into(), payload, Bytes::from_static(self.padding)]
    }
}

/// A structurally valid record. It shares the buffer that it was parsed from.
#[derive(Clone, Debug)]
pub struct Record {
    profile: Profile,
    identity: ChunkIdentity,
    bytes: Bytes,
}

impl Record {
    /// Parses the record at the start of `bytes`. Does not check the CRC or any hash.
    pub fn parse(profile: &Profile, bytes: &Bytes) -> Result<Self, RecordError> {
        let get_prefix = |required| {
            bytes.get(..required).ok_or(RecordError::Truncated {
                required,
                available: bytes.len(),
            })
        };
        let mut reader = get_prefix(FIXED_LENGTH)?;
        if !reader.starts_with(&MAGIC) {
            return Err(RecordError::Magic);
        }
        reader.advance(CRC_FIELD.end);
        let version = reader.get_u8();
        if version != FORMAT_VERSION {
            return Err(RecordError::Version(version));
        }
        let symbol_count = reader.get_u16_le();
        if usize::from(symbol_count) != profile.symbol_count() {
            return Err(RecordError::SymbolCount(symbol_count));
        }
        let identity = ChunkIdentity::parse(reader)?;
        let chunk_length = identity.address.length;
        if chunk_length as usize > profile.chunk_size() {
            return Err(RecordError::ChunkLength(chunk_length));
        }
        let record = get_prefix(get_record_length(profile, chunk_length as usize))?;
        Ok(Self {
            profile: *profile,
            identity,
            bytes: bytes.slice_ref(record),
        })
    }

    /// The chunk that this record is a fragment of.
    pub fn identity(&self) -> &ChunkIdentity {
        &self.identity
    }

    /// The profile with which the record was parsed.
    pub fn profile(&self) -> Profile {
        self.profile
    }

    /// The record with header and padding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The length with header and padding.
    pub fn length(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the hash of source symbol `index`.
    ///
    /// # Panics
    /// If `index` is not below the profile's symbol count.
    pub fn get_symbol_hash(&self, index: usize) -> Hash {
        Hash(read_array(
            &self.get_shared_part()[FIXED_LENGTH + index * Hash::LENGTH..],
        ))
    }

    /// Returns the hashes of all source symbols.
    pub fn get_symbol_hashes(&self) -> Vec<Hash> {
        (0..self.profile.symbol_count())
            .map(|index| self.get_symbol_hash(index))
            .collect()
    }

    /// The combination of source symbols that the payload is.
    pub fn coefficients(&self) -> &[u8] {
        &self.bytes[get_coefficient_field(&self.profile)]
    }

    /// The payload's homomorphic tag.
    pub fn tag(&self) -> Tag {
        Tag(read_array(&self.bytes[self.get_tag_offset()..]))
    }

    /// The fragment's data, one symbol long.
    pub fn payload(&self) -> &[u8] {
        &self.bytes[self.get_payload_field()]
    }

    /// Detects accidental corruption anywhere in the record.
    pub fn verify_crc(&self) -> Result<(), RecordError> {
        let is_valid = self.bytes[CRC_FIELD] == compute_crc(&[&self.bytes[CRC_FIELD.end..]]);
        is_valid.then_some(()).ok_or(RecordError::Crc)
    }

    /// Checks that the symbol hashes produce the identity's chunk hash.
    pub fn verify_symbol_hashes(&self) -> Result<(), RecordError> {
        let chunk_length = self.identity.address.length as usize;
        let is_valid =
            hash_chunk(chunk_length, &self.get_symbol_hashes()) == self.identity.chunk_hash;
        is_valid.then_some(()).ok_or(RecordError::SymbolHashes)
    }

    /// Checks that the padding is zero. No tag or hash covers it.
    pub fn verify_padding(&self) -> Result<(), RecordError> {
        let header_padding = get_coefficient_field(&self.profile).end..self.get_tag_offset();
        let trailing_padding = self.get_payload_field().end..self.length();
        let is_valid = [header_padding, trailing_padding]
            .into_iter()
            .all(|field| PADDING.starts_with(&self.bytes[field]));
        is_valid.then_some(()).ok_or(RecordError::Padding)
    }

    fn get_shared_part(&self) -> &[u8] {
        &self.bytes[..get_coefficient_field(&self.profile).start]
    }

    fn get_tag_offset(&self) -> usize {
        get_header_length(&self.profile) - Tag::LENGTH
    }

    fn get_payload_field(&self) -> Range<usize> {
        let start = get_header_length(&self.profile);
        let chunk_length = self.identity.address.length as usize;
        start..start + self.profile.symbol_length(chunk_length)
    }
}

/// Parses consecutive records. The iterator ends after the first error.
pub fn parse_records(
    profile: &Profile,
    mut bytes: Bytes,
) -> impl Iterator<Item = Result<Record, RecordError>> + use<> {
    let profile = *profile;
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        let result = Record::parse(&profile, &bytes);
        bytes.advance(result.as_ref().map_or(bytes.len(), Record::length));
        Some(result)
    })
}

/// Writes linear combinations of `inputs`, which are records of one chunk, as complete records.
/// `weights` is row-major, with one row per output and one column per input.
///
/// # Panics
/// If `inputs` is empty, or a length does not match.
pub fn recode_records(weights: &[u8], inputs: &[&Record], outputs: &mut [&mut [u8]]) {
    // Multiplying the shared part too costs 1% and keeps the kernel's accesses aligned.
    let input_bytes: Vec<&[u8]> = inputs.iter().map(|record| &record.bytes[..]).collect();
    multiply(weights, &input_bytes, outputs);
    let shared_part = inputs[0].get_shared_part();
    for output in outputs {
        output[..shared_part.len()].copy_from_slice(shared_part);
        let crc = compute_crc(&[&output[CRC_FIELD.end..]]);
        output[CRC_FIELD].copy_from_slice(&crc);
    }
}
