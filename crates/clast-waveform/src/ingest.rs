//! Builds and stores the time index of an upload.
//!
//! Each body, whether a file or a part, is indexed as it arrives. A completion combines the indices
//! of its parts, and reads back only the records around part boundaries, unless those are so unusual
//! that the whole file must be indexed.

use std::ops::Range;

use bytes::Bytes;
use clast_metadata::{Attachment, MAX_INLINE_LENGTH, Part, StripeList};
use clast_mseed::{Assembler, BoundaryCheck, FileIndex, IndexLimitError, IndexVersion, Indexer};
use clast_objects::ObjectError;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::compute::run_job;
use clast_stripes::read::Reader;
use clast_stripes::write::{EncodedIndex, IndexTooLarge};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::attachment::{ATTACHMENT_NAME, convert_format_error, find_index, read_attachment};

const MAX_CONCURRENT_READS: usize = 16;
/// An index that is not inline is padded to at most this fraction of its content.
const CONTENT_BYTES_PER_INDEX_BYTE: u64 = 1024;

/// Returns the version of new indices.
pub(crate) fn get_index_version() -> IndexVersion {
    #[cfg(feature = "fault-injection")]
    if clast_faults::is_fault_set("build_version_1_indices") {
        return IndexVersion::V1;
    }
    IndexVersion::V2
}

/// Returns `None` for content of `size` bytes without a trace of miniSEED, which needs no index.
pub(crate) fn encode_attachment(index: &FileIndex, size: u64) -> Option<EncodedIndex> {
    (index.summary != FileIndex::from_unrecognized(size).summary).then(|| EncodedIndex {
        attachment_name: ATTACHMENT_NAME,
        bytes: encode_index(index, size).into(),
    })
}

pub(crate) fn convert_limit_error(error: IndexLimitError) -> IndexTooLarge {
    IndexTooLarge(error.to_string())
}

/// A chunk of any length is split into the same number of symbols, on as many disks. Padding makes
/// them longer, so that the sections are on fewer disks. A hash of the index chooses which.
fn encode_index(index: &FileIndex, size: u64) -> Vec<u8> {
    let bytes = index.encode();
    let padding_length =
        ((size / CONTENT_BYTES_PER_INDEX_BYTE) as usize).saturating_sub(bytes.len());
    if bytes.len() <= MAX_INLINE_LENGTH || padding_length == 0 {
        return bytes;
    }
    let leading_length = padding_length * usize::from(blake3::hash(&bytes).as_bytes()[0]) / 255;
    index.encode_padded(leading_length, padding_length - leading_length)
}

/// Returns the index of `stripes`, which are the concatenation of `parts`.
pub(crate) async fn assemble_index(
    reader: &Reader,
    parts: &[Part],
    stripes: &StripeList,
    version: IndexVersion,
) -> Result<FileIndex, ObjectError> {
    let loads = Vec::from_iter(
        parts
            .iter()
            .map(|part| load_part_index(reader, part, version)),
    );
    let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_READS);
    let mut assembler = Assembler::new(version);
    while let Some((size, index)) = loads.try_next().await? {
        assembler = run_job(move || assembler.add_part(size, index).map(|()| assembler))
            .await
            .map_err(convert_limit_error)?;
    }
    let is_exact = match assembler.list_checks() {
        Some(checks) => {
            stream::iter(checks)
                .map(|check| check_boundary(reader, stripes.clone(), check))
                .buffer_unordered(MAX_CONCURRENT_READS)
                .try_all(std::future::ready)
                .await?
        }
        None => false,
    };
    if !is_exact {
        let range = 0..parts.iter().map(|part| part.size).sum();
        return index_range(reader, stripes.clone(), range, version, INTERNAL_ACCESS_KEY).await;
    }
    let seams = stream::iter(assembler.find_seams())
        .map(|range| {
            index_range(
                reader,
                stripes.clone(),
                range.clone(),
                version,
                INTERNAL_ACCESS_KEY,
            )
            .map_ok(|index| (range, index))
        })
        .buffered(MAX_CONCURRENT_READS)
        .try_collect()
        .await?;
    Ok(run_job(move || assembler.finish(seams))
        .await
        .map_err(convert_limit_error)?)
}

async fn check_boundary(
    reader: &Reader,
    stripes: StripeList,
    check: BoundaryCheck,
) -> Result<bool, ObjectError> {
    let bytes = reader
        .read_bytes(stripes, check.range.clone(), INTERNAL_ACCESS_KEY)
        .await?;
    Ok(run_job(move || check.is_assembly_exact(&bytes)).await)
}

async fn load_part_index(
    reader: &Reader,
    part: &Part,
    version: IndexVersion,
) -> Result<(u64, FileIndex), ObjectError> {
    let mut index = load_index(reader, &part.attachments, part.size).await?;
    if index.version != version && !part.attachments.is_empty() {
        let stripes = part.stripes.clone();
        index = index_range(
            reader,
            stripes,
            part.get_range(),
            version,
            INTERNAL_ACCESS_KEY,
        )
        .await?;
    }
    Ok((part.size, index))
}

/// Returns the index among the `attachments` of `size` bytes of content.
pub async fn load_index(
    reader: &Reader,
    attachments: &[Attachment],
    size: u64,
) -> Result<FileIndex, ObjectError> {
    let Some(attachment) = find_index(attachments) else {
        return Ok(FileIndex::from_unrecognized(size));
    };
    let range = 0..attachment.get_size();
    let bytes = read_attachment(reader, attachment, range, INTERNAL_ACCESS_KEY).await?;
    run_job(move || FileIndex::decode(&bytes))
        .await
        .map_err(convert_format_error)
}

/// Reads `range` of `stripes`, and indexes it as if it were a file.
pub(crate) async fn index_range(
    reader: &Reader,
    stripes: StripeList,
    range: Range<u64>,
    version: IndexVersion,
    access_key: &str,
) -> Result<FileIndex, ObjectError> {
    let body = reader.read_range(stripes, range, access_key).await?;
    let index_buffer = |mut indexer: Indexer, bytes: Bytes| {
        run_job(move || {
            indexer.push(&bytes);
            Ok(indexer)
        })
    };
    let indexer = body.try_fold(Indexer::new(version), index_buffer).await?;
    Ok(run_job(|| indexer.finish())
        .await
        .map_err(convert_limit_error)?)
}
