//! The commands that mark, finalize and reconcile a volume while the `cluster` group is open.

use clast_codec::Profile;
use clast_planner::{Finalization, Volume, VolumeEpoch, VolumeId, WriteEpoch};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::recovery::{complete_slots, find_last_write_epoch, replace_volume};
use super::schema::{Sequence, VOLUME_REQUESTS, VOLUMES, get_next_generation};
use super::volume_store::{interrupt_volume, load_volume, modify_volume, resolve_matrix};
use super::volumes::{issue_write_epoch, start_write_epoch};
use crate::error::{Outcome, ensure_argument};
use crate::request::Command;
use crate::versioned::Versioned;
use crate::{Rejection, UniqueId};

/// Seals a volume that may hold manifest copies which a restored shard lacks, and makes it
/// [unreconciled](Volume::is_unreconciled).
#[derive(Serialize, Deserialize)]
pub(crate) struct MarkVolumeUnreconciled {
    pub volume: VolumeId,
}

impl Command for MarkVolumeUnreconciled {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        modify_volume(transaction, self.volume, |volume| {
            let write_epoch = issue_write_epoch(volume.current_write_epoch(), true)?;
            start_write_epoch(volume, write_epoch);
            interrupt_volume(volume);
            Ok(())
        })?;
        Ok(())
    }
}

/// Seals a volume and sets its [`Finalization`], unless it has one.
#[derive(Serialize, Deserialize)]
pub(crate) struct FinalizeVolume {
    pub volume: VolumeId,
    /// The volume's current write epoch when the request was checked. The end of a reconciliation changes it.
    pub write_epoch: WriteEpoch,
}

impl Command for FinalizeVolume {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::FINALIZED_VOLUMES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let next_volume = VolumeId(Sequence::Volume.peek_number(transaction)?);
        modify_volume(transaction, self.volume, |volume| {
            if volume.current_write_epoch() != self.write_epoch {
                return Err(Rejection::Conflict.into());
            }
            if volume.finalization.is_none() {
                volume.finalization = Some(Finalization { next_volume });
                interrupt_volume(volume);
            }
            Ok(())
        })?;
        Ok(())
    }
}

/// Replaces the entry of an unreconciled volume, or inserts that of a volume of a lost history.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReconcileVolume {
    /// The epoch of the entry from which `volume` was derived, if there was one.
    pub expected_epoch: Option<VolumeEpoch>,
    /// Distinguishes a retry from a competing request.
    pub request: UniqueId,
    pub volume: Volume,
    /// Whether the volume is unreconciled afterwards.
    pub is_unreconciled: bool,
}

impl Command for ReconcileVolume {
    type Response = Volume;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2.max(self.volume.get_required_format())
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Volume> {
        let id = self.volume.id;
        if VOLUME_REQUESTS.get(transaction, id)? == Some(self.request) {
            return resolve_matrix(transaction, load_volume(transaction, id)?);
        }
        VOLUME_REQUESTS.put(transaction, id, &self.request)?;
        let previous = VOLUMES.get(transaction, id)?;
        if previous.as_ref().map(|previous| previous.epoch) != self.expected_epoch {
            return Err(Rejection::Conflict.into());
        }
        let recovery_epoch = get_next_generation(transaction)?.get_recovery_epoch();
        ensure_argument!(
            previous.map_or(id.get_recovery_epoch() < recovery_epoch, |previous| {
                previous.is_unreconciled()
            }),
            "volume {id} is neither unreconciled nor of a lost history"
        );
        let write_epoch = match find_last_write_epoch(transaction, &self.volume, recovery_epoch)? {
            last if last.is_reserved() && self.is_unreconciled => last,
            last => issue_write_epoch(last, self.is_unreconciled)?,
        };
        let mut volume = complete_slots(transaction, profile, self.volume)?;
        volume.unreconciled = self.is_unreconciled
            && transaction.get_format_version() >= FormatVersion::UNREFERENCED_MARKS;
        replace_volume(transaction, volume, write_epoch, recovery_epoch)
    }
}
