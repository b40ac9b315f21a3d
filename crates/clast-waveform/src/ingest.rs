//! Builds and stores the time index of an upload.
//!
//! Each body, whether a file or a part, is indexed as it arrives. A completion combines the indices
//! of its parts, and reads back only the records around part boundaries, unless those are so unusual
//! that the whole file must be indexed.

use std::ops::Range;

use bytes::Bytes;
use clast_metadata::{Attachment, MAX_INLINE_LENGTH, Part, StripeList};
use clast_mseed::{Assembler, BoundaryCheck, Directory, FileIndex, IndexVersion, Indexer};
use clast_objects::ObjectError;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::compute::run_job;
use clast_stripes::read::Reader;
use clast_stripes::write::{EncodedIndex, IndexError};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::attachment::{ATTACHMENT_NAME, convert_format_error, find_index, read_attachment};
use crate::index_budget::{BudgetedIndexer, INDEX_BUDGET, IndexReservation, convert_limit_error};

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
pub(crate) fn encode_attachment(
    (index, reservation): (FileIndex, IndexReservation),
    size: u64,
) -> Result<Option<EncodedIndex>, IndexError> {
    if index.summary == FileIndex::from_unrecognized(size).summary {
        return Ok(None);
    }
    let encoded = encode_index(&index, size);
    drop(index);
    Ok(Some(EncodedIndex {
        attachment_name: ATTACHMENT_NAME,
        bytes: reservation.attach_to(encoded)?,
    }))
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
) -> Result<(FileIndex, IndexReservation), ObjectError> {
    let loads = Vec::from_iter(
        parts
            .iter()
            .map(|part| load_part_index(reader, part, version)),
    );
    let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_READS);
    let (mut assembler, mut reservation) =
        (Assembler::new(version), INDEX_BUDGET.create_reservation());
    // A decoded index is several times longer, so only one part has one at a time.
    while let Some((size, encoded)) = loads.try_next().await? {
        assembler = run_job(move || {
            let index = decode_index(encoded, size)?;
            assembler
                .add_part(size, index)
                .map_err(convert_limit_error)?;
            Ok::<_, ObjectError>(assembler)
        })
        .await?;
        reservation.resize(assembler.get_memory_size())?;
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
        drop((assembler, reservation));
        let range = 0..parts.iter().map(|part| part.size).sum();
        return index_range(reader, stripes.clone(), range, version).await;
    }
    let seams = stream::iter(assembler.find_seams())
        .map(|range| {
            index_range(reader, stripes.clone(), range.clone(), version)
                .map_ok(|(index, _)| (range, index))
        })
        .buffered(MAX_CONCURRENT_READS)
        .try_collect()
        .await?;
    let index = run_job(move || assembler.finish(seams)).await;
    Ok((index.map_err(convert_limit_error)?, reservation))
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

/// Returns the size of `part`, and its encoded index of `version` if it has one.
async fn load_part_index(
    reader: &Reader,
    part: &Part,
    version: IndexVersion,
) -> Result<(u64, Option<Bytes>), ObjectError> {
    let Some(mut encoded) = read_index(reader, &part.attachments).await? else {
        return Ok((part.size, None));
    };
    if Directory::decode_version(&encoded).map_err(convert_format_error)? != version {
        let stripes = part.stripes.clone();
        let (index, reservation) = index_range(reader, stripes, part.get_range(), version).await?;
        encoded = run_job(move || reservation.attach_to(index.encode())).await?;
    }
    Ok((part.size, Some(encoded)))
}

/// Returns the index among the `attachments` of `size` bytes of content.
pub async fn load_index(
    reader: &Reader,
    attachments: &[Attachment],
    size: u64,
) -> Result<FileIndex, ObjectError> {
    let encoded = read_index(reader, attachments).await?;
    run_job(move || decode_index(encoded, size)).await
}

async fn read_index(
    reader: &Reader,
    attachments: &[Attachment],
) -> Result<Option<Bytes>, ObjectError> {
    let Some(attachment) = find_index(attachments) else {
        return Ok(None);
    };
    let range = 0..attachment.get_size();
    Ok(Some(
        read_attachment(reader, attachment, range, INTERNAL_ACCESS_KEY).await?,
    ))
}

fn decode_index(encoded: Option<Bytes>, size: u64) -> Result<FileIndex, ObjectError> {
    match encoded {
        Some(bytes) => FileIndex::decode(&bytes).map_err(convert_format_error),
        None => Ok(FileIndex::from_unrecognized(size)),
    }
}

/// Reads `range` of `stripes`, and indexes it as if it were a file.
pub(crate) async fn index_range(
    reader: &Reader,
    stripes: StripeList,
    range: Range<u64>,
    version: IndexVersion,
) -> Result<(FileIndex, IndexReservation), ObjectError> {
    let body = reader
        .read_range(stripes, range, INTERNAL_ACCESS_KEY)
        .await?;
    let index_buffer = |mut indexer: BudgetedIndexer, bytes: Bytes| {
        run_job(move || {
            indexer.push_bytes(&bytes)?;
            Ok::<_, ObjectError>(indexer)
        })
    };
    let indexer = BudgetedIndexer::new(Indexer::new(version), &INDEX_BUDGET);
    let indexer = body.err_into().try_fold(indexer, index_buffer).await?;
    Ok(run_job(|| indexer.finish_index()).await?)
}
