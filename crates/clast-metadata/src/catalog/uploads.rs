//! Multipart uploads.
//!
//! Four rules make it safe to release a chunk as soon as it leaves an upload:
//!
//! - A part ID is decided once. A late duplicate cannot bring back a replaced or rejected part.
//! - The parts that own a stripe together are decided together, and the last of them releases it.
//! - A completion names the ID of each part, so it fails if one was replaced after it was read.
//! - A closed upload never reopens, and its parts' chunks live on only in the key's manifest.
//!
//! A refused part or completion still queues its chunks, so these commands return their
//! rejections inside a successful response, which is not rolled back.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_planner::ChunkAddress;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::fenced_ranges::find_fenced;
use super::manifests::{check_content, insert_if_absent};
use super::publication::load_state;
use super::release::{ChunkSet, queue_unreferenced, queue_unused_by_key};
use super::schema::{
    CLOSED_UPLOADS, ClosedUpload, MANIFESTS, OPEN_UPLOADS, PART_HISTORY, PARTS, PartDecision,
    UPLOAD_CHUNK_COUNTS,
};
use super::staging::{add_references, is_fenced, remove_references};
use super::unfinished::{count_part, uncount_upload};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::versioned::Versioned;
use crate::{
    FileName, MAX_CHUNK_COUNT, Manifest, ManifestInsert, Part, PartListing, Rejection, UniqueId,
    Upload, UploadRef, UploadState,
};

/// Bounds the work of closing an upload and the size of a part listing. It exceeds the limit of a
/// manifest because a completion may leave parts out.
const MAX_UPLOAD_CHUNK_COUNT: usize = 2 * MAX_CHUNK_COUNT;

/// Returns the pending or published manifest of the key of `upload`.
fn find_manifest(view: &ReadView, upload: &UploadRef) -> Outcome<Option<Manifest>> {
    let state = load_state(view, &FileName::new(&upload.bucket, &upload.key))?;
    Ok(state.map(|state| state.manifest))
}

/// Queues each of `candidates` that neither the key's manifest nor a current part refers to.
fn release_chunks(
    transaction: &mut Transaction,
    upload: &UploadRef,
    candidates: impl Iterator<Item = ChunkAddress>,
) -> Outcome<()> {
    let name = FileName::new(&upload.bucket, &upload.key);
    let parts = PARTS.scan_all(transaction, upload)?;
    let in_parts = BTreeSet::from_iter(parts.iter_addresses());
    let candidates = candidates.filter(|address| !in_parts.contains(address));
    queue_unused_by_key(transaction, &name, candidates)
}

/// Deletes an open upload and its `parts`, and releases what the key's manifest does not use.
pub(super) fn close_upload(
    transaction: &mut Transaction,
    upload: &UploadRef,
    parts: &[Part],
    state: &ClosedUpload,
) -> Outcome<()> {
    for part in parts {
        PARTS.delete(transaction, (upload, part.number))?;
        remove_references(transaction, part)?;
    }
    for decision in PART_HISTORY.scan_all(transaction, upload)? {
        PART_HISTORY.delete(transaction, (upload, decision.id))?;
    }
    uncount_upload(transaction, upload)?;
    UPLOAD_CHUNK_COUNTS.delete(transaction, upload)?;
    OPEN_UPLOADS.delete(transaction, upload)?;
    CLOSED_UPLOADS.put(transaction, upload, state)?;
    release_chunks(
        transaction,
        upload,
        parts.iter().flat_map(Part::iter_owned_addresses),
    )
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CreateUpload {
    pub upload: Upload,
}

impl Command for CreateUpload {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        self.upload.attributes.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let name = self.upload.to_ref();
        if !OPEN_UPLOADS.contains(transaction, &name)?
            && !CLOSED_UPLOADS.contains(transaction, &name)?
        {
            OPEN_UPLOADS.put(transaction, &name, &self.upload)?;
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PutPart {
    pub upload: UploadRef,
    pub part: Part,
}

impl Command for PutPart {
    type Response = Result<(), Rejection>;

    fn get_required_format(&self) -> FormatVersion {
        self.part.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Self::Response> {
        check_part(&self.part, self.part.shares_chunks, profile)?;
        put_parts(transaction, &self.upload, &[self.part])
    }
}

/// Adds all or none of the parts that own one stripe together.
#[derive(Serialize, Deserialize)]
pub(crate) struct PutPartGroup {
    pub upload: UploadRef,
    pub parts: Vec<Part>,
}

impl Command for PutPartGroup {
    type Response = Result<(), Rejection>;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::PART_GROUPS
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Self::Response> {
        ensure_argument!(!self.parts.is_empty(), "the group has no part");
        for part in &self.parts {
            ensure_argument!(
                part.is_in_group() && part.stripes == self.parts[0].stripes,
                "part {} is not a range of the stripes of its group",
                part.number
            );
            check_part(part, true, profile)?;
        }
        put_parts(transaction, &self.upload, &self.parts)
    }
}

/// Decides `parts`, which have the same stripes, by the ID of the first.
fn put_parts(
    transaction: &mut Transaction,
    upload: &UploadRef,
    parts: &[Part],
) -> Outcome<Result<(), Rejection>> {
    let (id, iter_owned) = (parts[0].id, || {
        parts.iter().flat_map(Part::iter_owned_addresses)
    });
    let refuse_parts = |transaction: &mut Transaction, rejection| {
        release_chunks(transaction, upload, iter_owned()).map(|()| Err(rejection))
    };
    if !OPEN_UPLOADS.contains(transaction, upload)? {
        return refuse_parts(transaction, Rejection::NoSuchUpload);
    }
    let is_accepted = match PART_HISTORY.get(transaction, (upload, id))? {
        Some(decision) => decision.is_accepted,
        None if is_fenced(transaction, &parts[0])? => {
            return refuse_parts(transaction, Rejection::StagingVolumeFenced);
        }
        None if !find_fenced(transaction, iter_owned())?.is_empty() => {
            return refuse_parts(transaction, Rejection::RangeFenced);
        }
        None => {
            let is_accepted = store_parts(transaction, upload, parts)?;
            PART_HISTORY.put(transaction, (upload, id), &PartDecision { id, is_accepted })?;
            is_accepted
        }
    };
    if !is_accepted {
        let reason = format!("the upload exceeds the limit of {MAX_UPLOAD_CHUNK_COUNT} chunks");
        return refuse_parts(transaction, Rejection::InvalidArgument(reason));
    }
    Ok(Ok(()))
}

/// Makes `parts` current and releases the parts that they replace. Returns false if they do not fit.
fn store_parts(transaction: &mut Transaction, upload: &UploadRef, parts: &[Part]) -> Outcome<bool> {
    let (mut new_parts, mut replaced) = (BTreeMap::new(), Vec::new());
    let mut chunk_count = UPLOAD_CHUNK_COUNTS.get(transaction, upload)?.unwrap_or(0);
    for part in parts {
        let previous = match new_parts.insert(part.number, part) {
            Some(previous) => Some(previous.clone()),
            None => PARTS.get(transaction, (upload, part.number))?,
        };
        let previous_count = previous.as_ref().map_or(0, count_part_chunks);
        chunk_count = chunk_count.saturating_sub(previous_count) + count_part_chunks(part);
        replaced.extend(previous);
    }
    if chunk_count > MAX_UPLOAD_CHUNK_COUNT {
        return Ok(false);
    }
    UPLOAD_CHUNK_COUNTS.put(transaction, upload, &chunk_count)?;
    for (&number, part) in &new_parts {
        let stored = PARTS.get(transaction, (upload, number))?;
        count_part(transaction, upload, stored.as_ref(), part)?;
        PARTS.put(transaction, (upload, number), part)?;
    }
    let mut owners = Vec::from_iter(new_parts.into_values().cloned());
    if replaced.iter().any(Part::is_in_group) {
        let shares_stripes = |part: &Part| replaced.iter().any(|old| old.stripes == part.stripes);
        owners.extend(
            PARTS
                .scan_all(transaction, upload)?
                .into_iter()
                .filter(shares_stripes),
        );
    }
    for part in &replaced {
        remove_references(transaction, part)?;
    }
    for parts in owners.chunk_by(|left, right| left.stripes == right.stripes) {
        add_references(transaction, &parts[0])?;
    }
    let candidates = replaced.iter().flat_map(Part::iter_owned_addresses);
    queue_unreferenced(transaction, candidates, owners.iter_addresses())?;
    Ok(true)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CompleteUpload {
    pub upload: UploadRef,
    /// The number and ID of each part that the manifest was assembled from.
    pub parts: Vec<(u32, UniqueId)>,
    pub insert: ManifestInsert,
}

impl Command for CompleteUpload {
    type Response = Result<Manifest, Rejection>;

    fn get_required_format(&self) -> FormatVersion {
        self.insert.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Self::Response> {
        let Self { upload, insert, .. } = &self;
        let name = (&upload.bucket, &upload.key);
        let manifest_name = (&insert.manifest.bucket, &insert.manifest.key);
        ensure_argument!(
            manifest_name == name,
            "the manifest names {manifest_name:?}, expected {name:?}"
        );
        let response = if OPEN_UPLOADS.contains(transaction, upload)? {
            let store = |transaction: &mut _| insert_if_absent(transaction, insert, profile);
            complete_open_upload(transaction, upload, &self.parts, insert, store)?
        } else if let Some(ClosedUpload::Completed { .. }) =
            CLOSED_UPLOADS.get(transaction, upload)?
        {
            // The manifest of a format 2 completion may still be pending.
            MANIFESTS.get(transaction, name)?.ok_or(Rejection::Conflict)
        } else {
            Err(Rejection::NoSuchUpload)
        };
        release_chunks(transaction, upload, insert.owned_chunks.iter_addresses())?;
        Ok(response)
    }
}

/// Calls `store_manifest` and closes `upload`, if each of `parts` is still current.
pub(super) fn complete_open_upload<T>(
    transaction: &mut Transaction,
    upload: &UploadRef,
    parts: &[(u32, UniqueId)],
    insert: &ManifestInsert,
    store_manifest: impl FnOnce(&mut Transaction) -> Outcome<T>,
) -> Outcome<Result<T, Rejection>> {
    if !OPEN_UPLOADS.contains(transaction, upload)? {
        return Ok(Err(Rejection::NoSuchUpload));
    }
    let current_parts = PARTS.scan_all(transaction, upload)?;
    let current_ids = BTreeMap::from_iter(current_parts.iter().map(|part| (part.number, part.id)));
    if let Some(&(part_number, _)) = parts
        .iter()
        .find(|(number, id)| current_ids.get(number) != Some(id))
    {
        return Ok(Err(Rejection::PartChanged { part_number }));
    }
    let manifest = &insert.manifest;
    let usable = BTreeSet::from_iter(
        current_parts
            .iter_addresses()
            .chain(insert.owned_chunks.iter_addresses()),
    );
    ensure_argument!(
        manifest
            .iter_addresses()
            .all(|address| usable.contains(&address)),
        "the manifest has a chunk that is in neither a current part nor owned_chunks"
    );
    let stored = store_manifest(transaction)?;
    let state = ClosedUpload::Completed {
        etag: manifest.etag.clone(),
        size: manifest.size,
        crc64: manifest.crc64,
        content_hash: manifest.content_hash,
        part_sizes: manifest.part_sizes.clone(),
    };
    close_upload(transaction, upload, &current_parts, &state)?;
    Ok(Ok(stored))
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AbortUpload {
    pub upload: UploadRef,
}

impl Command for AbortUpload {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if OPEN_UPLOADS.contains(transaction, &self.upload)? {
            let parts = PARTS.scan_all(transaction, &self.upload)?;
            return close_upload(transaction, &self.upload, &parts, &ClosedUpload::Aborted);
        }
        match CLOSED_UPLOADS.get(transaction, &self.upload)? {
            Some(ClosedUpload::Aborted) => Ok(()),
            _ => Err(Rejection::NoSuchUpload.into()),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetUpload {
    pub upload: UploadRef,
}

impl Query for GetUpload {
    type Response = UploadState;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<UploadState> {
        if let Some(upload) = OPEN_UPLOADS.get(view, &self.upload)? {
            return Ok(UploadState::Open(upload));
        }
        let Some(ClosedUpload::Completed {
            etag,
            size,
            crc64,
            content_hash,
            part_sizes,
        }) = CLOSED_UPLOADS.get(view, &self.upload)?
        else {
            return Err(Rejection::NoSuchUpload.into());
        };
        // A recovery discards a pending manifest, and with it the completion.
        let winner = find_manifest(view, &self.upload)?.ok_or(Rejection::NoSuchUpload)?;
        Ok(UploadState::Completed {
            etag,
            size,
            crc64,
            content_hash,
            part_sizes,
            winner: Box::new(winner),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListParts {
    pub upload: UploadRef,
    pub after_part_number: u32,
    pub limit: usize,
}

impl Query for ListParts {
    type Response = PartListing;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<PartListing> {
        let upload = OPEN_UPLOADS
            .get(view, &self.upload)?
            .ok_or(Rejection::NoSuchUpload)?;
        let successor = (self.after_part_number, 0_u8);
        let mut parts =
            PARTS.scan_page(view, &self.upload, successor, self.limit.saturating_add(1))?;
        let is_truncated = parts.len() > self.limit;
        parts.truncate(self.limit);
        Ok(PartListing {
            upload,
            parts,
            is_truncated,
        })
    }
}

fn check_part(part: &Part, may_have_offset: bool, profile: Profile) -> Outcome<()> {
    if part.stripe_offset.is_none() {
        return check_content(&part.stripes, part.size, profile);
    }
    let (range, size) = (part.get_range(), part.stripes.size());
    ensure_argument!(
        may_have_offset && range.end <= size,
        "range {range:?} of the part is not within {size} bytes of shared stripes"
    );
    check_content(&part.stripes, size, profile)
}

/// Returns the part's share of [`MAX_UPLOAD_CHUNK_COUNT`]. Consecutive parts may list the same stripe.
fn count_part_chunks(part: &Part) -> usize {
    match part.stripe_offset {
        Some(_) => part.section_hashes.len(),
        None => part.stripes.count_chunks(),
    }
}
