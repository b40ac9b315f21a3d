//! Changes of a key in two steps, so that nothing is visible before a volume has a copy of it (I8).
//!
//! A *reservation* decides between racing writers and stores the winner as the key's *pending*
//! change, which reads, listings and searches ignore. Any gateway may then store its copy and
//! *publish* it. A reservation is never withdrawn, so only a winner is ever copied, and a key whose
//! writer has died needs no timeout.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_codec::Profile;
use clast_planner::ChunkAddress;
use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::announcements::{AnnouncementId, check_announcement, remove_announcements};
use super::chunk_ref::packed;
use super::confirmations::load_confirmation_count;
use super::copy_index::index_copy;
use super::corrections::put_exclusion;
use super::fenced_ranges::find_fenced;
use super::manifests::store_manifest;
use super::pending::{delete_pending, list_pending_names, put_pending};
use super::position::{ShardPosition, check_position, count_change, load_position};
use super::release::{ChunkSet, queue_unused_by_key};
use super::schema::{LAST_RECOVERY_EPOCH, MANIFEST_COPIES, MANIFESTS, PENDING_CHANGES};
use super::secondary::get_exclusion;
use super::superseded::{find_refused, supersede_chunks};
use super::unindexed::remove_unindexed_key;
use super::uploads::complete_open_upload;
use crate::error::Outcome;
use crate::final_time::check_not_final;
use crate::request::{Command, Query};
use crate::versioned::Versioned;
use crate::{
    ChunkRef, Exclusion, FileName, MAX_PAGE_LENGTH, Manifest, ManifestInsert, Rejection,
    SecondaryRow, UniqueId, UploadRef,
};

/// Identifies a manifest together with its exclusion. A key never returns to an earlier version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyVersion {
    #[serde(with = "serde_bytes")]
    mac: [u8; 32],
    exclusion_revision: u64,
}

impl KeyVersion {
    /// Returns the version of a key that has `manifest` and `exclusion`.
    pub fn new(manifest: &Manifest, exclusion: &Exclusion) -> Self {
        Self {
            mac: manifest.mac,
            exclusion_revision: exclusion.revision,
        }
    }
}

/// The latest version of a key, which may be pending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyState {
    /// The manifest.
    pub manifest: Manifest,
    /// The exclusion.
    pub exclusion: Exclusion,
    /// The segments of the version's copy. Empty if it is pending, or was stored in format 1.
    #[serde(with = "packed")]
    pub copy_chunks: Arc<[ChunkRef]>,
    /// The last recovery of the key's shard.
    pub recovery_epoch: u32,
    /// The [`ShardPosition::change_count`] of the key's shard when it returned this state.
    #[serde(default)]
    pub shard_change_count: u64,
    /// Increases when a write confirms the key, before its acknowledgement.
    #[serde(default)]
    pub confirmation_count: u64,
}

impl KeyState {
    pub(crate) fn get_position(&self) -> ShardPosition {
        ShardPosition {
            recovery_epoch: self.recovery_epoch,
            change_count: self.shard_change_count,
        }
    }

    /// Returns the version of this state.
    pub fn get_version(&self) -> KeyVersion {
        KeyVersion::new(&self.manifest, &self.exclusion)
    }

    /// Returns the revision of the manifest or the exclusion that follows `revision`. Each recovery
    /// epoch has its own range, above that of format 1, so the result exceeds every revision that a
    /// recovery has discarded or lost, whose copy may still be found.
    pub fn compute_next_revision(&self, revision: u64) -> u64 {
        let min_revision = (u64::from(self.recovery_epoch) + 1) * COUNTER_VALUES_PER_EPOCH;
        min_revision.max(revision + 1)
    }

    /// Returns whether a copy of this write has a later revision of `manifest` or of `exclusion` than
    /// this state, which no recovery has discarded.
    pub fn lacks_revision(&self, manifest: &Manifest, exclusion: &Exclusion) -> bool {
        manifest.revision >= self.compute_next_revision(self.manifest.revision)
            || exclusion.revision >= self.compute_next_revision(self.exclusion.revision)
    }

    /// Iterates over the chunks of the content, the attachments and the copy.
    pub fn iter_chunks(&self) -> impl Iterator<Item = ChunkRef> {
        (self.manifest.iter_chunks()).chain(self.copy_chunks.iter().copied())
    }
}

/// A committed manifest copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCopy {
    /// What the copy contains.
    pub version: KeyVersion,
    /// Its segments.
    #[serde(with = "packed")]
    pub chunks: Arc<[ChunkRef]>,
    /// Whether its chunk also has the copies of other keys.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shared: bool,
}

/// The open upload that a manifest completes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompletedParts {
    /// The upload.
    pub upload: UploadRef,
    /// The number and ID of each part that the manifest was assembled from.
    pub parts: Vec<(u32, UniqueId)>,
}

/// The answer to the reservation of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reservation {
    /// The key is reserved or published, for the write that `manifest.write_id` names.
    Decided(Box<KeyState>),
    /// The key is still absent, because no new manifest may refer to these chunks.
    SupersededChunks(Vec<ChunkAddress>),
    /// The key is still absent, because its manifest needs this `recovery_epoch`.
    StaleRecoveryEpoch(u32),
}

#[derive(Serialize, Deserialize)]
pub(super) struct PendingChange {
    pub manifest: Manifest,
    pub secondary_rows: Vec<SecondaryRow>,
    pub exclusion: Exclusion,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct CopyChunks(#[serde(with = "packed")] Arc<[ChunkRef]>);

pub(super) fn load_state(view: &ReadView, name: &FileName) -> Outcome<Option<KeyState>> {
    let ShardPosition {
        recovery_epoch,
        change_count: shard_change_count,
    } = load_position(view)?;
    let load_count = || load_confirmation_count(view, name);
    if let Some(change) = PENDING_CHANGES.get(view, name)? {
        return Ok(Some(KeyState {
            manifest: change.manifest,
            exclusion: change.exclusion,
            copy_chunks: Arc::default(),
            recovery_epoch,
            shard_change_count,
            confirmation_count: load_count()?,
        }));
    }
    let Some(manifest) = MANIFESTS.get(view, name)? else {
        return Ok(None);
    };
    Ok(Some(KeyState {
        manifest,
        exclusion: get_exclusion(view, &name.bucket, &name.key)?,
        copy_chunks: MANIFEST_COPIES.get(view, name)?.unwrap_or_default().0,
        recovery_epoch,
        shard_change_count,
        confirmation_count: load_count()?,
    }))
}

/// Like [`load_state`], for a key that only a recovery can have removed.
pub(super) fn require_state(view: &ReadView, name: &FileName) -> Outcome<KeyState> {
    Ok(load_state(view, name)?.ok_or(Rejection::Conflict)?)
}

/// Must be the first write of its command.
fn reserve_change(
    transaction: &mut Transaction,
    change: &PendingChange,
    profile: Profile,
) -> Outcome<()> {
    // A dry run, because a change whose publication is rejected would block its key.
    let manifest = &change.manifest;
    store_manifest(transaction, manifest, &change.secondary_rows, profile)?;
    transaction.roll_back();
    count_change(transaction)?;
    put_pending(transaction, change)
}

/// Records `copy` as that of the key `name`, if it has the key's version.
pub(super) fn record_copy(
    transaction: &mut Transaction,
    name: &FileName,
    copy: StoredCopy,
) -> Outcome<KeyState> {
    let mut state = require_state(transaction, name)?;
    if state.get_version() == copy.version {
        index_copy(transaction, name, &state.copy_chunks, &copy)?;
        state.copy_chunks = Arc::clone(&copy.chunks);
        MANIFEST_COPIES.put(transaction, name, &CopyChunks(copy.chunks))?;
    }
    Ok(state)
}

/// Has a gateway copy the key `name`, which a format 1 command has changed in a single step. Such a
/// command can arrive after the activation of format 2, and so after the backfill has passed the key.
pub(super) fn request_copy(transaction: &mut Transaction, name: &FileName) -> Outcome<()> {
    if transaction.get_format_version() >= FormatVersion::V2
        && let Some(manifest) = MANIFESTS.get(transaction, name)?
    {
        let change = PendingChange {
            manifest,
            secondary_rows: Vec::new(),
            exclusion: get_exclusion(transaction, &name.bucket, &name.key)?,
        };
        put_pending(transaction, &change)?;
    }
    Ok(())
}

/// Rejects a command that would overtake a reserved change of the key `name`.
pub(super) fn check_not_pending(view: &ReadView, name: &FileName) -> Outcome<()> {
    if let Some(change) = PENDING_CHANGES.get(view, name)?
        && (MANIFESTS.get(view, name)? != Some(change.manifest)
            || get_exclusion(view, &name.bucket, &name.key)? != change.exclusion)
    {
        return Err(Rejection::Conflict.into());
    }
    Ok(())
}

fn get_reservation_format(
    min_position: Option<ShardPosition>,
    announcement: Option<AnnouncementId>,
) -> FormatVersion {
    match announcement {
        Some(_) => FormatVersion::ANNOUNCEMENTS,
        None => min_position.map_or(FormatVersion::V2, |_| FormatVersion::V16),
    }
}

/// Reserves an absent key, and closes the upload of `completed`. In every other case nothing
/// changes, because the writer may need its chunks to restore the key.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveKey {
    pub insert: ManifestInsert,
    pub completed: Option<CompletedParts>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_position: Option<ShardPosition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<AnnouncementId>,
}

impl Command for ReserveKey {
    type Response = Reservation;

    fn get_required_format(&self) -> FormatVersion {
        get_reservation_format(self.min_position, self.announcement)
            .max(self.insert.get_required_format())
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Reservation> {
        let (name, announcement) = (self.insert.manifest.get_name(), self.announcement);
        let reservation = self.reserve_absent_key(transaction, profile)?;
        remove_announcements(transaction, &name, announcement)?;
        Ok(reservation)
    }
}

impl ReserveKey {
    fn reserve_absent_key(
        self,
        transaction: &mut Transaction,
        profile: Profile,
    ) -> Outcome<Reservation> {
        let Self {
            insert,
            completed,
            min_position,
            announcement,
        } = self;
        check_position(transaction, min_position)?;
        let (manifest, name) = (&insert.manifest, insert.manifest.get_name());
        if let Some(state) = load_state(transaction, &name)? {
            return Ok(Reservation::Decided(Box::new(state)));
        }
        let recovery_epoch = LAST_RECOVERY_EPOCH.get(transaction, ())?.unwrap_or(0);
        if manifest.recovery_epoch < recovery_epoch {
            return Ok(Reservation::StaleRecoveryEpoch(recovery_epoch));
        }
        if manifest.is_searchable(&insert.secondary_rows) {
            check_not_final(transaction, manifest.created_at)?;
            check_announcement(transaction, &name, announcement, manifest.created_at)?;
        }
        let refused = find_refused(transaction, manifest)?;
        if !refused.is_empty() {
            return Ok(Reservation::SupersededChunks(refused));
        }
        let change = PendingChange {
            manifest: manifest.clone(),
            secondary_rows: insert.secondary_rows.clone(),
            exclusion: get_exclusion(transaction, &name.bucket, &name.key)?,
        };
        reserve_change(transaction, &change, profile)?;
        if let Some(CompletedParts { upload, parts }) = completed {
            complete_open_upload(transaction, &upload, &parts, &insert, |_| Ok(()))??;
        }
        queue_unused_by_key(transaction, &name, insert.owned_chunks.iter_addresses())?;
        let state = require_state(transaction, &name)?;
        Ok(Reservation::Decided(Box::new(state)))
    }
}

/// Reserves a revised manifest or a changed exclusion, if the key's latest version is `expected`
/// and the manifest adds no reference to a fenced range.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReserveChange {
    pub expected: KeyVersion,
    pub insert: ManifestInsert,
    pub exclusion: Exclusion,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_position: Option<ShardPosition>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<AnnouncementId>,
    /// The command is rejected if it would succeed, but the key has another count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmation_count: Option<u64>,
}

impl Command for ReserveChange {
    type Response = KeyState;

    fn get_required_format(&self) -> FormatVersion {
        get_reservation_format(self.min_position, self.announcement)
            .max(self.insert.get_required_format())
            .max(self.exclusion.get_required_format())
            .max((self.confirmation_count).map_or(FormatVersion::V2, |_| FormatVersion::V17))
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<KeyState> {
        check_position(transaction, self.min_position)?;
        let name = self.insert.manifest.get_name();
        let state = require_state(transaction, &name)?;
        let current_addresses = BTreeSet::from_iter(state.manifest.iter_addresses());
        let added_addresses = (self.insert.manifest.iter_addresses())
            .filter(|address| !current_addresses.contains(address));
        let is_fenced = !find_fenced(transaction, added_addresses)?.is_empty();
        if state.get_version() == self.expected && !is_fenced {
            if (self.confirmation_count).is_some_and(|count| count != state.confirmation_count) {
                return Err(Rejection::Conflict.into());
            }
            check_not_pending(transaction, &name)?;
            if self.exclusion.history.len() > state.exclusion.history.len()
                && let Some(correction) = self.exclusion.history.last()
                && correction.action.get_exclusion().is_some()
            {
                check_not_final(transaction, correction.time)?;
                check_announcement(transaction, &name, self.announcement, correction.time)?;
            }
            let change = PendingChange {
                manifest: self.insert.manifest,
                secondary_rows: self.insert.secondary_rows,
                exclusion: self.exclusion,
            };
            reserve_change(transaction, &change, profile)?;
        }
        remove_announcements(transaction, &name, self.announcement)?;
        let owned = self.insert.owned_chunks.iter_addresses();
        queue_unused_by_key(transaction, &name, owned)?;
        require_state(transaction, &name)
    }
}

/// Records `copy`, and makes its version visible if that is pending. Ignores a copy in a fenced range.
#[derive(Serialize, Deserialize)]
pub(crate) struct PublishKey {
    pub name: FileName,
    pub copy: StoredCopy,
    /// If set, a recorded copy with other addresses stays. A delayed duplicate would otherwise
    /// reinstate a degraded copy that a later write has replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_addresses: Option<Vec<ChunkAddress>>,
}

impl Command for PublishKey {
    type Response = KeyState;

    fn get_required_format(&self) -> FormatVersion {
        match self.replaced_addresses {
            Some(_) => FormatVersion::V18,
            None => self.copy.get_required_format(),
        }
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<KeyState> {
        let name = &self.name;
        if let Some(replaced) = self.replaced_addresses {
            let state = require_state(transaction, name)?;
            let recorded = state.copy_chunks.iter().map(|chunk| chunk.address);
            if !state.copy_chunks.is_empty() && !recorded.eq(replaced) {
                return Ok(state);
            }
        }
        if !find_fenced(transaction, self.copy.chunks.iter_addresses())?.is_empty() {
            return require_state(transaction, name);
        }
        if let Some(change) = PENDING_CHANGES.get(transaction, name)?
            && KeyVersion::new(&change.manifest, &change.exclusion) == self.copy.version
        {
            delete_pending(transaction, name)?;
            let manifest = &change.manifest;
            supersede_chunks(transaction, manifest)?;
            store_manifest(transaction, manifest, &change.secondary_rows, profile)?;
            if !change.secondary_rows.is_empty() {
                remove_unindexed_key(transaction, name)?;
            }
            if change.exclusion != Exclusion::default() {
                put_exclusion(transaction, name, &change.exclusion)?;
            }
        }
        record_copy(transaction, name, self.copy)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetKeyState {
    pub name: FileName,
}

impl Query for GetKeyState {
    type Response = Option<KeyState>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Option<KeyState>> {
        load_state(view, &self.name)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListPendingKeys {}

impl Query for ListPendingKeys {
    type Response = Vec<FileName>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<FileName>> {
        list_pending_names(view, MAX_PAGE_LENGTH)
    }
}
