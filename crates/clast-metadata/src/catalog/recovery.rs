//! The commands that rebuild a restored catalog shard from the manifest copies in volumes.
//!
//! Only a winning manifest is ever copied (I8). The survivor's log can end with entries that the
//! lost history overwrote, so a copy takes precedence over a manifest that has none.

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::backfill::restart_backfill;
use super::corrections::{delete_exclusion, put_exclusion};
use super::derived::{end_generation, mark_replaced};
use super::manifests::store_manifest;
use super::pending::{delete_pending, list_pending_names};
use super::position::count_change;
use super::publication::{check_not_pending, load_state, record_copy, request_copy};
use super::schema::{
    ClosedUpload, LAST_RECOVERY_EPOCH, MANIFEST_COPIES, MANIFESTS, OPEN_UPLOADS, PARTS,
    SUPERSEDED_QUEUE, UNREFERENCED_CHUNKS,
};
use super::secondary::{SetExclusion, delete_rows, get_exclusion};
use super::superseded::{requeue_superseded_chunks, supersede_chunks};
use super::unindexed::{IndexState, record_index_state};
use super::uploads::close_upload;
use crate::error::Outcome;
use crate::recovery::{RECOVERY_EPOCH, check_availability, check_recovery_epoch};
use crate::request::{Command, Query};
use crate::table::{StringPrefix, Table};
use crate::versioned::Versioned;
use crate::{
    Exclusion, FileName, MAX_CHUNK_COUNT, MAX_PAGE_LENGTH, Manifest, ManifestInsert, StoredCopy,
    UploadRef,
};

/// The last recovery epoch that found a copy of the manifest, by bucket and key.
const CONFIRMED_MANIFESTS: Table<u32> = Table::new(201);
/// The uploads that a recovery aborted, by its epoch and the upload.
const ABORTED_UPLOADS: Table<UploadRef> = Table::new(202);

/// Stands for the recovery epoch when a copy from a volume that returned later is restored to an open
/// shard. It never replaces another write of its key, which clients may have seen.
pub const OPEN_SHARD_EPOCH: u32 = 0;

/// Rejects a restore of the key `name` that belongs to another recovery, or that would overtake a
/// pending change in an open shard.
fn check_restore(view: &ReadView, epoch: u32, name: &FileName) -> Outcome<()> {
    if epoch == OPEN_SHARD_EPOCH && view.get_format_version() >= FormatVersion::V2 {
        check_availability(view, false)?;
        return check_not_pending(view, name);
    }
    check_recovery_epoch(view, epoch)
}

/// What a shard did with a manifest copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreOutcome {
    /// The key had no manifest, or the one that the request replaces.
    Inserted,
    /// The key has this manifest already.
    Present,
    /// The key has another manifest, and keeps it.
    Differs {
        /// The key's manifest.
        existing: Box<Manifest>,
        /// Whether a copy of `existing` is known to have been stored.
        has_copy: bool,
        /// The key's exclusion.
        #[serde(default)]
        exclusion: Exclusion,
    },
}

/// The first command after the survivor's log.
///
/// The lost history may have released the parts of any open upload, and may refer to any queued
/// chunk. So the uploads are aborted and the queues are emptied, without releasing anything.
/// A pending change may have lost in that history. No client has seen it, so it is discarded too.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginCatalogRecovery {
    pub recovery_epoch: u32,
}

impl Command for BeginCatalogRecovery {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        for upload in OPEN_UPLOADS.scan_all(transaction, ())? {
            let upload = upload.to_ref();
            let parts = PARTS.scan_all(transaction, &upload)?;
            close_upload(transaction, &upload, &parts, &ClosedUpload::Aborted)?;
            ABORTED_UPLOADS.put(transaction, (self.recovery_epoch, &upload), &upload)?;
        }
        for address in UNREFERENCED_CHUNKS.scan_all(transaction, ())? {
            UNREFERENCED_CHUNKS.delete(transaction, address)?;
        }
        if transaction.get_format_version() >= FormatVersion::V2 {
            for name in list_pending_names(transaction, usize::MAX)? {
                // The backfill then covers a key that `request_copy` had made pending.
                delete_pending(transaction, &name)?;
                MANIFEST_COPIES.delete(transaction, &name)?;
            }
            for chunk in SUPERSEDED_QUEUE.scan_all(transaction, ())? {
                SUPERSEDED_QUEUE.delete(transaction, (chunk.address, chunk.write_id))?;
            }
            restart_backfill(transaction)?;
            LAST_RECOVERY_EPOCH.put(transaction, (), &self.recovery_epoch)?;
        }
        end_generation(transaction)?;
        RECOVERY_EPOCH.put(transaction, (), &self.recovery_epoch)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreManifest {
    pub recovery_epoch: u32,
    pub insert: ManifestInsert,
    /// Removed first, with its secondary rows, if it is the key's manifest.
    pub replaced: Option<ManifestInsert>,
    /// Where the copy was found. Without it, the backfill stores another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<StoredCopy>,
    /// The exclusion in the copy. It applies only if the key then has the content of `insert`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclusion: Option<Exclusion>,
    /// Present if `insert` lacks its secondary rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<IndexState>,
}

impl Command for RestoreManifest {
    type Response = RestoreOutcome;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        let own_format = match (&self.copy, &self.exclusion) {
            (None, None) => FormatVersion::V1,
            (None, Some(_)) => FormatVersion::V2,
            (Some(copy), _) => copy.get_required_format(),
        };
        (self.replaced.iter().chain([&self.insert]))
            .map(Command::get_required_format)
            .chain(self.exclusion.iter().map(Versioned::get_required_format))
            .chain(self.index.map(|_| FormatVersion::V16))
            .fold(own_format, Ord::max)
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<RestoreOutcome> {
        let (manifest, name) = (&self.insert.manifest, &self.insert.manifest.get_name());
        check_restore(transaction, self.recovery_epoch, name)?;
        let outcome = match (MANIFESTS.get(transaction, name)?, self.replaced) {
            (None, _) => RestoreOutcome::Inserted,
            (Some(existing), _) if existing == *manifest => RestoreOutcome::Present,
            (Some(existing), Some(replaced)) if existing == replaced.manifest => {
                delete_rows(transaction, &replaced)?;
                mark_replaced(transaction, name)?;
                if existing.content_hash != manifest.content_hash
                    && transaction.get_format_version() >= FormatVersion::V2
                {
                    delete_exclusion(transaction, name)?;
                }
                // In a closed shard, the chunks of `existing` may be the only readable ones.
                if self.recovery_epoch == OPEN_SHARD_EPOCH {
                    supersede_chunks(transaction, manifest)?;
                }
                RestoreOutcome::Inserted
            }
            (Some(existing), _) => {
                let has_copy = CONFIRMED_MANIFESTS.contains(transaction, name)?
                    || MANIFEST_COPIES.contains(transaction, name)?;
                if let Some(exclusion) = self.exclusion
                    && existing.content_hash == manifest.content_hash
                {
                    merge_exclusion(transaction, self.recovery_epoch, name, exclusion)?;
                }
                let existing = Box::new(existing);
                let exclusion = get_exclusion(transaction, &name.bucket, &name.key)?;
                return Ok(RestoreOutcome::Differs {
                    existing,
                    has_copy,
                    exclusion,
                });
            }
        };
        // An earlier run may have inserted the manifest while its index was unreadable.
        store_manifest(transaction, manifest, &self.insert.secondary_rows, profile)?;
        record_index_state(
            transaction,
            name,
            self.index,
            outcome == RestoreOutcome::Inserted,
        )?;
        if outcome == RestoreOutcome::Inserted {
            count_change(transaction)?;
            forget_copy(transaction, name)?;
            requeue_superseded_chunks(transaction, manifest)?;
        }
        if let Some(exclusion) = self.exclusion {
            merge_exclusion(transaction, self.recovery_epoch, name, exclusion)?;
        }
        if let Some(copy) = self.copy {
            record_copy(transaction, name, copy)?;
        }
        request_missing_copy(transaction, self.recovery_epoch, name)?;
        CONFIRMED_MANIFESTS.put(transaction, name, &self.recovery_epoch)?;
        Ok(outcome)
    }
}

/// Stores the exclusion of a copy in format 1, whatever content its key has.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreExclusion {
    pub recovery_epoch: u32,
    pub change: SetExclusion,
}

impl Command for RestoreExclusion {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        self.change.get_required_format()
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let SetExclusion {
            bucket,
            key,
            exclusion,
        } = self.change;
        let name = FileName { bucket, key };
        check_restore(transaction, self.recovery_epoch, &name)?;
        merge_exclusion(transaction, self.recovery_epoch, &name, exclusion)
    }
}

/// Stores `exclusion` for the key `name`, unless that has a later one.
///
/// If the key was corrected while an earlier correction was lost, neither history has the other. The key
/// then gets both, in a new revision.
fn merge_exclusion(
    transaction: &mut Transaction,
    epoch: u32,
    name: &FileName,
    exclusion: Exclusion,
) -> Outcome<()> {
    let current = get_exclusion(transaction, &name.bucket, &name.key)?;
    let (mut exclusion, earlier) = match current.revision > exclusion.revision {
        true => (current.clone(), exclusion),
        false => (exclusion, current.clone()),
    };
    if transaction.get_format_version() >= FormatVersion::V17
        && let Some(state) = load_state(transaction, name)?
        && exclusion.merge_corrections(earlier)
    {
        let withdrawal_revision = exclusion.withdrawal.map_or(0, |state| state.revision);
        exclusion.revision =
            state.compute_next_revision(exclusion.revision.max(withdrawal_revision));
    }
    if current == exclusion {
        return Ok(());
    }
    count_change(transaction)?;
    forget_copy(transaction, name)?;
    put_exclusion(transaction, name, &exclusion)?;
    request_missing_copy(transaction, epoch, name)
}

/// Has the key `name` of an open shard copied if it needs that, because the backfill may have passed
/// it. An earlier request is withdrawn, because its publication would undo the restore.
fn request_missing_copy(transaction: &mut Transaction, epoch: u32, name: &FileName) -> Outcome<()> {
    if epoch == OPEN_SHARD_EPOCH {
        delete_pending(transaction, name)?;
        if !MANIFEST_COPIES.contains(transaction, name)? {
            request_copy(transaction, name)?;
        }
    }
    Ok(())
}

/// Removes the recorded copy of a key whose version has changed.
fn forget_copy(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    if MANIFEST_COPIES.contains(transaction, name)? {
        MANIFEST_COPIES.delete(transaction, name)?;
    }
    Ok(())
}

/// Returns the next manifests after the bucket and key `start_after`. An empty page is the end.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanManifests {
    pub start_after: (String, String),
}

impl Query for ScanManifests {
    type Response = Vec<Manifest>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<Manifest>> {
        let (bucket, key) = &self.start_after;
        let manifests = MANIFESTS.scan_prefix(view, (), (bucket, (StringPrefix(key), 1_u8)))?;
        let (mut page, mut chunk_count) = (Vec::new(), 0);
        for manifest in manifests.take(MAX_PAGE_LENGTH) {
            let manifest = manifest?;
            chunk_count += manifest.stripes.count_chunks();
            page.push(manifest);
            if chunk_count >= MAX_CHUNK_COUNT {
                break;
            }
        }
        Ok(page)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListAbortedUploads {
    pub recovery_epoch: u32,
}

impl Query for ListAbortedUploads {
    type Response = Vec<UploadRef>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<UploadRef>> {
        ABORTED_UPLOADS.scan_all(view, self.recovery_epoch)
    }
}
