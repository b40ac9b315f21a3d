//! The write epochs in which a gateway may hold chunks that the catalog does not know yet.
//!
//! Opening an archive volume adds its epoch. The owner *settles* it once all those chunks have reached the
//! catalog. If its session ends first, any gateway searches the epoch for them, and then settles it.

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::schema::{StoredVolume, UNSETTLED_EPOCHS};
use crate::OwnedEpoch;
use crate::error::Outcome;
use crate::request::{Command, Query};

/// Records the write epoch of `volume`, which has just been opened.
pub(super) fn add_unsettled_epoch(
    transaction: &mut Transaction,
    volume: &StoredVolume,
) -> Outcome<()> {
    match OwnedEpoch::from_volume(volume) {
        Some(epoch) if transaction.get_format_version() >= FormatVersion::V17 => {
            UNSETTLED_EPOCHS.put(transaction, (epoch.volume, epoch.write_epoch.0), &epoch)
        }
        _ => Ok(()),
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SettleEpochs {
    pub epochs: Vec<OwnedEpoch>,
}

impl Command for SettleEpochs {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V17
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        (self.epochs.iter()).try_for_each(|epoch| {
            UNSETTLED_EPOCHS.delete(transaction, (epoch.volume, epoch.write_epoch.0))
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnsettledEpochs {}

impl Query for ListUnsettledEpochs {
    type Response = Vec<OwnedEpoch>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<OwnedEpoch>> {
        UNSETTLED_EPOCHS.scan_all(view, ())
    }
}
