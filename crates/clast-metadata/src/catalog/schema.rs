//! The tables of a catalog shard. The prefixes are part of the stored format.

use std::collections::BTreeSet;

use clast_codec::Hash;
use clast_planner::{ChunkAddress, RangeSet};
use serde::{Deserialize, Serialize};

use super::announcements::Partition;
use super::backfill::{BackfillCursor, BackfillProgress};
use super::derived::IndexProgress;
use super::publication::{CopyChunks, PendingChange};
use super::superseded::SupersededChunk;
use super::time_ranges::RangeRow;
use super::totals::{BucketTotals, TotalsCursor};
use super::usage::{DailyUsage, GatewayRates, SpaceSample};
use super::volume_files::FileName;
use crate::table::{Key, Table};
use crate::{
    CorrectedKey, Exclusion, Manifest, ObjectRow, ObjectSummary, Part, UniqueId, Upload, UploadRef,
};

/// By bucket and key.
pub(super) const MANIFESTS: Table<Manifest> = Table::new(1);
/// By bucket and key. Separate from the manifests, so that a listing reads no chunk references.
pub(super) const SUMMARIES: Table<ObjectSummary> = Table::new(2);
/// By bucket, names, level, interval start, object key and row index.
pub(super) const SECONDARY_ROWS: Table<ObjectRow> = Table::new(3);
/// By upload.
pub(super) const OPEN_UPLOADS: Table<Upload> = Table::new(4);
/// By upload. Never deleted, so that a late duplicate cannot reopen an upload.
pub(super) const CLOSED_UPLOADS: Table<ClosedUpload> = Table::new(5);
/// By open upload and part number.
pub(super) const PARTS: Table<Part> = Table::new(6);
/// Every part that was ever submitted, by open upload and part ID.
pub(super) const PART_HISTORY: Table<PartDecision> = Table::new(7);
/// The number of data chunks in the current parts, by open upload.
pub(super) const UPLOAD_CHUNK_COUNTS: Table<usize> = Table::new(8);
/// Chunks that await release, by address.
pub(super) const UNREFERENCED_CHUNKS: Table<ChunkAddress> = Table::new(9);
/// By bucket and key.
pub(super) const EXCLUSIONS: Table<Exclusion> = Table::new(20);
/// The rows of [`EXCLUSIONS`] that have a history, by bucket and key.
pub(super) const CORRECTED_KEYS: Table<CorrectedKey> = Table::new(21);
/// By volume, bucket and key.
pub(super) const VOLUME_FILES: Table<FileName> = Table::new(30);
/// The offset and key of each segment in [`MANIFEST_COPIES`], by volume and offset. The rows of a
/// shared chunk also have the bucket and key in their table key.
pub(super) const VOLUME_COPIES: Table<(u64, FileName)> = Table::new(31);
/// Changes that are reserved but not published, by bucket and key.
pub(super) const PENDING_CHANGES: Table<PendingChange> = Table::new(40);
/// The keys of [`PENDING_CHANGES`], by one byte of their hash.
pub(super) const PENDING_NAMES: Table<BTreeSet<FileName>> = Table::new(39);
/// The changes that are about to be reserved, by four bits of the hash of bucket and key.
pub(super) const ANNOUNCEMENTS: Table<Partition> = Table::new(38);
/// The copy of the published manifest and exclusion, by bucket and key.
pub(super) const MANIFEST_COPIES: Table<CopyChunks> = Table::new(41);
/// One row once the backfill has started.
pub(super) const BACKFILL_CURSOR: Table<BackfillCursor> = Table::new(42);
/// A manifest's `attachment_revision` unless it is 0, by bucket and key.
pub(super) const ATTACHMENT_REVISIONS: Table<u64> = Table::new(43);
/// Chunks that no new key may refer to, by address. Never deleted.
pub(super) const SUPERSEDED_CHUNKS: Table<()> = Table::new(44);
/// By address and write ID.
pub(super) const SUPERSEDED_QUEUE: Table<SupersededChunk> = Table::new(45);
/// The chunks of revised manifests, by hash and address. The hash determines the shard.
pub(super) const REPLACEMENT_CHUNKS: Table<ChunkAddress> = Table::new(46);
/// One row once the backfill has counted the keys.
pub(super) const BACKFILL_PROGRESS: Table<BackfillProgress> = Table::new(47);
/// [`crate::KeyState::confirmation_count`] unless it is 0, by two bytes of the hash of bucket and key.
pub(super) const CONFIRMATION_COUNTS: Table<u64> = Table::new(48);
/// The chunks that current parts have in staging volumes, by address.
pub(super) const STAGED_CHUNKS: Table<ChunkAddress> = Table::new(50);
/// One row: the IDs of the staging volumes in which no new part may have a chunk.
pub(super) const FENCED_STAGING_VOLUMES: Table<RangeSet> = Table::new(51);
/// The ranges to which nothing new may refer, by volume and write epoch. Never deleted.
pub(super) const FENCED_RANGES: Table<RangeSet> = Table::new(52);
/// One row once the shard has been recovered in format 2.
pub(super) const LAST_RECOVERY_EPOCH: Table<u32> = Table::new(60);
/// One row: [`crate::ShardPosition::change_count`], unless it is 0.
pub(super) const CHANGE_COUNT: Table<u64> = Table::new(61);
/// The keys that lack their secondary rows, by [`crate::IndexState`], bucket and key.
pub(super) const UNINDEXED_KEYS: Table<FileName> = Table::new(62);
/// By bucket.
pub(super) const BUCKET_TOTALS: Table<BucketTotals> = Table::new(70);
/// One row once the keys are being counted for [`BUCKET_TOTALS`].
pub(super) const TOTALS_CURSOR: Table<TotalsCursor> = Table::new(71);
/// By day, identity, bucket and network.
pub(super) const USAGE: Table<DailyUsage> = Table::new(72);
/// The last batch that [`USAGE`] includes, by gateway process.
pub(super) const USAGE_SEQUENCE_NUMBERS: Table<u64> = Table::new(73);
/// By day.
pub(super) const SPACE_SAMPLES: Table<SpaceSample> = Table::new(74);
/// By gateway.
pub(super) const GATEWAY_RATES: Table<GatewayRates> = Table::new(75);
/// One row once the derived indices are being built.
pub(super) const INDEX_STATE: Table<IndexProgress> = Table::new(80);
/// The [`SECONDARY_ROWS`] by bucket, level, interval start, object key and row ID.
pub(super) const ROWS_BY_TIME: Table<ObjectRow> = Table::new(81);
/// The level, interval start and ID of each of [`ROWS_BY_TIME`], by bucket, key and row ID.
pub(super) const ROWS_BY_FILE: Table<((u8, i64), u64)> = Table::new(82);
/// The rows whose state the availability trees may lack, by sequence number.
pub(super) const ROW_QUEUE: Table<ObjectRow> = Table::new(83);
/// The keys whose manifest a recovery has replaced, by bucket and key.
pub(super) const REPLACED_KEYS: Table<()> = Table::new(85);
pub(super) const AVAILABILITY_PREFIX: u8 = 84;
/// The keys of all tables of the availability trees, which start with their generation.
pub(super) const AVAILABILITY_ROWS: Table<()> = Table::new(AVAILABILITY_PREFIX);
/// The stated time ranges by bucket, level, start and object key.
pub(super) const RANGES_BY_TIME: Table<RangeRow> = Table::new(110);
/// The same rows by bucket, source, level, start and object key.
pub(super) const RANGES_BY_SOURCE: Table<RangeRow> = Table::new(111);
/// The total size of the current parts, by open upload.
pub(super) const UPLOAD_SIZES: Table<u64> = Table::new(112);
/// The sum of [`UPLOAD_SIZES`], by bucket.
pub(super) const BUCKET_PART_SIZES: Table<u64> = Table::new(113);

#[derive(Serialize, Deserialize)]
pub(super) enum ClosedUpload {
    Aborted,
    Completed {
        etag: String,
        size: u64,
        crc64: u64,
        content_hash: Hash,
        part_sizes: Vec<u64>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartDecision {
    pub id: UniqueId,
    pub is_accepted: bool,
}

impl Key for UploadRef {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        ((&self.bucket, &self.key), self.id).append_to(bytes);
    }
}

impl Key for FileName {
    fn append_to(&self, bytes: &mut Vec<u8>) {
        (&self.bucket, &self.key).append_to(bytes);
    }
}
