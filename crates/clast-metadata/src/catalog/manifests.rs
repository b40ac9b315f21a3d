//! Write-once manifests and their secondary rows.

use clast_codec::Profile;
use clast_planner::stripe::StripeLayout;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::derived::queue_file_rows;
use super::publication::{check_not_pending, request_copy};
use super::release::{ChunkSet, queue_unreferenced};
use super::schema::{ATTACHMENT_REVISIONS, MANIFESTS, SUMMARIES};
use super::secondary::insert_rows;
use super::staging::check_not_staged;
use super::superseded::find_refused;
use super::time_ranges::index_time_range;
use super::totals::update_totals;
use super::volume_files::index_volumes;
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::versioned::Versioned;
use crate::{
    MAX_CHUNK_COUNT, Manifest, ManifestInsert, ObjectSummary, Rejection, SecondaryRow, StripeList,
};

/// Checks that `stripes` are within the limits, fit `profile` and hold `size` bytes.
pub(super) fn check_content(stripes: &StripeList, size: u64, profile: Profile) -> Outcome<()> {
    let chunk_count = stripes.count_chunks();
    ensure_argument!(
        chunk_count <= MAX_CHUNK_COUNT,
        "{chunk_count} chunks exceed the limit of {MAX_CHUNK_COUNT}"
    );
    for stripe in stripes.iter() {
        let expected_length = StripeLayout::try_new(profile, stripe.geometry())
            .map_err(|error| Rejection::InvalidArgument(error.to_string()))?
            .chunk_length();
        for length in stripe.chunks().iter().map(|chunk| chunk.address.length) {
            ensure_argument!(
                length as usize == expected_length,
                "a chunk has {length} bytes, but its stripe needs {expected_length}"
            );
        }
    }
    let total_length = stripes.size();
    ensure_argument!(
        total_length == size,
        "the chunks hold {total_length} bytes, expected {size}"
    );
    Ok(())
}

/// Makes `manifest` and its secondary `rows` visible, instead of any manifest that its key has.
pub(super) fn store_manifest(
    transaction: &mut Transaction,
    manifest: &Manifest,
    rows: &[SecondaryRow],
    profile: Profile,
) -> Outcome<()> {
    ensure_argument!(!manifest.key.is_empty(), "the object key is empty");
    check_not_staged(manifest)?;
    check_content(&manifest.stripes, manifest.size, profile)?;
    let name = (&manifest.bucket, &manifest.key);
    let previous = MANIFESTS.get(transaction, name)?;
    let previous_revision = (previous.as_ref()).map_or(0, |previous| previous.attachment_revision);
    let summary = ObjectSummary {
        key: manifest.key.clone(),
        size: manifest.size,
        etag: manifest.etag.clone(),
        created_at: manifest.created_at,
    };
    index_volumes(transaction, previous.as_ref(), manifest)?;
    update_totals(transaction, previous.as_ref(), manifest)?;
    index_time_range(transaction, previous.as_ref(), manifest)?;
    MANIFESTS.put(transaction, name, manifest)?;
    SUMMARIES.put(transaction, name, &summary)?;
    insert_rows(transaction, manifest, rows)?;
    if previous_revision != manifest.attachment_revision {
        ATTACHMENT_REVISIONS.put(transaction, name, &manifest.attachment_revision)?;
        queue_file_rows(transaction, &manifest.get_name())?;
    }
    Ok(())
}

/// Inserts the manifest in the single step of format 1 unless its key has one, and returns the key's
/// manifest.
pub(super) fn insert_if_absent(
    transaction: &mut Transaction,
    insert: &ManifestInsert,
    profile: Profile,
) -> Outcome<Manifest> {
    let (manifest, name) = (&insert.manifest, insert.manifest.get_name());
    if let Some(existing) = MANIFESTS.get(transaction, &name)? {
        return Ok(existing);
    }
    check_not_pending(transaction, &name)?;
    if !find_refused(transaction, manifest)?.is_empty() {
        return Err(Rejection::Conflict.into());
    }
    store_manifest(transaction, manifest, &insert.secondary_rows, profile)?;
    request_copy(transaction, &name)?;
    Ok(manifest.clone())
}

impl Command for ManifestInsert {
    type Response = Manifest;

    fn get_required_format(&self) -> FormatVersion {
        self.manifest.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Manifest> {
        let winner = insert_if_absent(transaction, &self, profile)?;
        queue_unreferenced(
            transaction,
            self.owned_chunks.iter_addresses(),
            winner.iter_addresses(),
        )?;
        Ok(winner)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetManifest {
    pub bucket: String,
    pub key: String,
}

impl Query for GetManifest {
    type Response = Option<Manifest>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Option<Manifest>> {
        MANIFESTS.get(view, (self.bucket, self.key))
    }
}
