//! The bytes that each bucket has in open uploads and reserved keys, which count toward its quota.
//!
//! A completion closes its upload and reserves its key in one command, and a publication moves the key
//! to the [totals](super::totals) in another. So a query sees each byte exactly once.

use std::collections::BTreeMap;

use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;

use super::pending::list_pending_names;
use super::schema::{BUCKET_PART_SIZES, PARTS, PENDING_CHANGES, SUMMARIES, UPLOAD_SIZES};
use crate::error::Outcome;
use crate::{Part, UploadRef};

/// Accounts for `part`, before it is stored instead of `replaced`. The parts of earlier formats
/// count from their upload's next part on.
pub(super) fn count_part(
    transaction: &mut Transaction,
    upload: &UploadRef,
    replaced: Option<&Part>,
    part: &Part,
) -> Outcome<()> {
    if transaction.get_format_version() < FormatVersion::QUOTAS {
        return Ok(());
    }
    let counted_size = UPLOAD_SIZES.get(transaction, upload)?;
    let previous_size = match counted_size {
        Some(size) => size,
        None => (PARTS.scan_all(transaction, upload)?.iter())
            .map(|part| part.size)
            .sum(),
    };
    let size = previous_size - replaced.map_or(0, |part| part.size) + part.size;
    UPLOAD_SIZES.put(transaction, upload, &size)?;
    update_bucket_size(transaction, &upload.bucket, counted_size.unwrap_or(0), size)
}

/// Accounts for the closing of `upload`.
pub(super) fn uncount_upload(transaction: &mut Transaction, upload: &UploadRef) -> Outcome<()> {
    let Some(size) = UPLOAD_SIZES.get(transaction, upload)? else {
        return Ok(());
    };
    UPLOAD_SIZES.delete(transaction, upload)?;
    update_bucket_size(transaction, &upload.bucket, size, 0)
}

fn update_bucket_size(
    transaction: &mut Transaction,
    bucket: &str,
    removed_size: u64,
    added_size: u64,
) -> Outcome<()> {
    let size = BUCKET_PART_SIZES.get(transaction, bucket)?.unwrap_or(0);
    let size = size.saturating_sub(removed_size).saturating_add(added_size);
    BUCKET_PART_SIZES.put(transaction, bucket, &size)
}

/// Returns the unfinished bytes of `bucket`, or else of every bucket.
pub(super) fn load_unfinished_sizes(
    view: &ReadView,
    bucket: Option<&str>,
) -> Outcome<BTreeMap<String, u64>> {
    let mut sizes = BUCKET_PART_SIZES.load_by_name(view, bucket)?;
    for name in list_pending_names(view, usize::MAX)? {
        if bucket.is_none_or(|bucket| bucket == name.bucket)
            && !SUMMARIES.contains(view, &name)?
            && let Some(change) = PENDING_CHANGES.get(view, &name)?
        {
            *sizes.entry(name.bucket).or_default() += change.manifest.size;
        }
    }
    Ok(sizes)
}
