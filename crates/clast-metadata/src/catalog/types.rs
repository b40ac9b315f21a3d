//! Public types of the catalog.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use clast_codec::Hash;
use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use super::chunk_ref::packed;
use crate::{ChunkRef, FileName, SecondaryRow, StripeList, UniqueId};

/// The most data chunks in one manifest, which keeps it within one log entry.
pub const MAX_CHUNK_COUNT: usize = 65_536;

/// The most entries in one page of a listing or scan.
pub const MAX_PAGE_LENGTH: usize = 1000;

/// The most inline attachment bytes of a manifest or part. 10,000 parts must fit in one message.
pub const MAX_INLINE_LENGTH: usize = 4096;

/// An S3 checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// The S3 name of the algorithm, such as `CRC32`.
    pub algorithm: String,
    /// The value as S3 prints it: base64, followed by `-` and the part count if it is composite.
    pub value: String,
}

/// What a client stores with an object and gets back unchanged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectAttributes {
    /// Representation headers, such as `content-type`, by lower-case name.
    pub headers: BTreeMap<String, String>,
    /// The `x-amz-meta-*` headers, without that prefix.
    pub user_metadata: BTreeMap<String, String>,
    /// The checksum that the client chose.
    pub checksum: Option<Checksum>,
    /// The S3 object tags.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tags: BTreeMap<String, String>,
    /// What `user_metadata` states for searches by time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_range: Option<TimeRange>,
}

/// The origin and the times of an object's data, according to its uploader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeRange {
    /// The name of what recorded the data.
    pub source: String,
    /// The first time, in nanoseconds since 1970.
    pub start: i64,
    /// The last time.
    pub end: i64,
}

/// Derived data that is stored beside an object, such as a time index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The kind of data.
    pub name: String,
    /// The data, if it is too short to be worth a chunk.
    pub inline: Bytes,
    /// The data, unless it is inline.
    #[serde(with = "packed")]
    pub chunks: Arc<[ChunkRef]>,
}

impl Attachment {
    /// Returns the length of the data.
    pub fn get_size(&self) -> u64 {
        let lengths = self
            .chunks
            .iter()
            .map(|chunk| u64::from(chunk.address.length));
        self.inline.len() as u64 + lengths.sum::<u64>()
    }
}

/// The description of an object. Its revisions differ only in chunk addresses and attachments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
    /// The sum of the stripe lengths.
    pub size: u64,
    /// The root of the hash tree over the sections of all parts. It does not depend on `stripes`.
    pub content_hash: Hash,
    /// CRC-64/NVME of the content, which does not depend on part boundaries.
    pub crc64: u64,
    /// The S3 ETag, without quotes.
    pub etag: String,
    /// The size of each uploaded part.
    pub part_sizes: Vec<u64>,
    /// The content.
    #[serde(rename = "chunks")]
    pub stripes: StripeList,
    /// When the object was stored.
    pub created_at: Timestamp,
    /// Identifies the write. Empty objects and copies have no chunk of their own that would.
    pub write_id: UniqueId,
    /// Headers and user metadata.
    pub attributes: ObjectAttributes,
    /// Derived data.
    pub attachments: Vec<Attachment>,
    /// 0 at first, and higher after each replacement of degraded chunks.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u64,
    /// The `revision` that last rebuilt `attachments`. Secondary rows are valid for one such value.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub attachment_revision: u64,
    /// The last recovery of the key's shard before the write. It orders two writes without a clock.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub recovery_epoch: u32,
    /// A gateway's MAC over the other fields.
    #[serde(with = "serde_bytes")]
    pub mac: [u8; 32],
}

impl Manifest {
    /// Returns the bucket and key.
    pub fn get_name(&self) -> FileName {
        FileName::new(&self.bucket, &self.key)
    }

    /// Returns whether a search by time can find the object, whose secondary rows are `rows`.
    pub fn is_searchable(&self, rows: &[SecondaryRow]) -> bool {
        !rows.is_empty() || self.attributes.time_range.is_some()
    }

    /// Iterates over the chunks of the content and then of the attachments.
    pub fn iter_chunks(&self) -> impl Iterator<Item = ChunkRef> {
        self.stripes
            .iter_chunks()
            .chain(self.iter_attachment_chunks())
    }

    /// Iterates over the chunks of the attachments.
    pub fn iter_attachment_chunks(&self) -> impl Iterator<Item = ChunkRef> {
        (self.attachments.iter()).flat_map(|attachment| attachment.chunks.iter().copied())
    }
}

pub(super) fn is_zero<T: Copy + Into<u64>>(number: &T) -> bool {
    (*number).into() == 0
}

/// A manifest to insert if its key is absent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestInsert {
    /// The proposed manifest.
    pub manifest: Manifest,
    /// Chunks written for this request alone: not those of parts or of a copy's source.
    ///
    /// Those that the key's manifest does not use are queued for release, so they must never
    /// appear in a different request.
    #[serde(with = "packed")]
    pub owned_chunks: Arc<[ChunkRef]>,
    /// Inserted only if `manifest` is.
    pub secondary_rows: Vec<SecondaryRow>,
}

/// Names a multipart upload.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UploadRef {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
    /// The upload ID.
    pub id: UniqueId,
}

/// An open multipart upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
    /// The upload ID.
    pub id: UniqueId,
    /// When the upload was created.
    pub created_at: Timestamp,
    /// The attributes of the future object.
    pub attributes: ObjectAttributes,
    /// The checksum algorithm that the client announced.
    pub checksum_algorithm: Option<String>,
    /// `COMPOSITE` or `FULL_OBJECT`.
    pub checksum_type: Option<String>,
}

impl Upload {
    /// Returns the name of this upload.
    pub fn to_ref(&self) -> UploadRef {
        UploadRef {
            bucket: self.bucket.clone(),
            key: self.key.clone(),
            id: self.id,
        }
    }
}

/// The state of a multipart upload that was not aborted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadState {
    /// The upload accepts parts.
    Open(Upload),
    /// The upload was completed.
    Completed {
        /// The ETag of the manifest that the completion proposed.
        etag: String,
        /// The size of the proposed manifest.
        size: u64,
        /// The CRC-64 of the proposed manifest.
        crc64: u64,
        /// The content hash of the proposed manifest.
        content_hash: Hash,
        /// The part sizes of the proposed manifest.
        part_sizes: Vec<u64>,
        /// The key's manifest, which may be pending, and is another one if the key was taken first.
        winner: Box<Manifest>,
    },
}

/// One uploaded part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The S3 part number.
    pub number: u32,
    /// Distinguishes uploads of one part number. A part's chunks must never get a second ID.
    pub id: UniqueId,
    /// The sum of the stripe lengths.
    pub size: u64,
    /// CRC-64/NVME of the part.
    pub crc64: u64,
    /// The S3 ETag, without quotes.
    pub etag: String,
    /// The checksum that the client chose.
    pub checksum: Option<Checksum>,
    /// The content.
    #[serde(rename = "chunks")]
    pub stripes: StripeList,
    /// The hash of each section. Empty if the chunks of `stripes` are the sections.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub section_hashes: Vec<Hash>,
    /// Whether `stripes` belong to the manifest of a copy's source, and so are never released.
    /// Otherwise no manifest may refer to them, and no part outside its group.
    pub shares_chunks: bool,
    /// The offset of the part in `stripes` that also contain other bytes of their source or group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stripe_offset: Option<u64>,
    /// Derived data.
    pub attachments: Vec<Attachment>,
    /// When the part was stored.
    pub created_at: Timestamp,
    /// A gateway's MAC over the other fields and the upload's name.
    #[serde(with = "serde_bytes")]
    pub mac: [u8; 32],
}

impl Part {
    /// Returns whether the part owns its stripe together with other parts of its upload.
    pub fn is_in_group(&self) -> bool {
        self.stripe_offset.is_some() && !self.shares_chunks
    }

    /// Returns the bytes of `stripes` that form the part.
    pub fn get_range(&self) -> Range<u64> {
        let start = self.stripe_offset.unwrap_or(0);
        start..start.saturating_add(self.size)
    }

    /// Returns the part's leaves of [`Manifest::content_hash`].
    pub fn get_section_hashes(&self) -> Vec<Hash> {
        if self.section_hashes.is_empty() {
            self.stripes.iter_chunks().map(|chunk| chunk.hash).collect()
        } else {
            self.section_hashes.clone()
        }
    }
}

/// Parts of an open upload, by ascending number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartListing {
    /// The upload.
    pub upload: Upload,
    /// The parts.
    pub parts: Vec<Part>,
    /// Whether there are parts with higher numbers.
    pub is_truncated: bool,
}

/// Selects one page of a bucket's keys, in UTF-8 byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListRequest {
    /// The bucket's name.
    pub bucket: String,
    /// Only keys that start with this are listed.
    pub prefix: String,
    /// Keys that contain this after `prefix` are rolled up into common prefixes.
    pub delimiter: Option<String>,
    /// Only keys and common prefixes above this are listed.
    pub start_after: Option<String>,
    /// The most items and common prefixes together; capped at [`MAX_PAGE_LENGTH`].
    pub limit: usize,
}

/// What a listing shows of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectSummary {
    /// The object's key.
    pub key: String,
    /// The object's size.
    pub size: u64,
    /// The S3 ETag, without quotes.
    pub etag: String,
    /// When the object was stored.
    pub created_at: Timestamp,
}

/// One page of objects or uploads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing<T> {
    /// The items that were not rolled up.
    pub items: Vec<T>,
    /// The rolled-up prefixes, each ending with the delimiter.
    pub common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one: the last key or common prefix.
    pub next_marker: Option<String>,
}
