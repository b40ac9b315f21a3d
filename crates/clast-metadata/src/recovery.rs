//! The state of a group between its restore and the end of its reconciliation.
//!
//! A restored group may lack committed commands, so it refuses every ordinary request until the
//! recovery has compared it with the slot files. The state is replicated, so an interrupted recovery
//! leaves the group closed.

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use crate::Rejection;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Table;

/// One row while a recovery is unfinished.
pub(crate) const RECOVERY_EPOCH: Table<u32> = Table::new(200);

/// Rejects a request during a recovery, unless it `is_allowed` then.
pub(crate) fn check_availability(view: &ReadView, is_allowed: bool) -> Outcome<()> {
    if !is_allowed && RECOVERY_EPOCH.contains(view, ())? {
        return Err(Rejection::Recovering.into());
    }
    Ok(())
}

/// Rejects a late command of a recovery that has finished.
pub(crate) fn check_recovery_epoch(view: &ReadView, recovery_epoch: u32) -> Outcome<()> {
    if RECOVERY_EPOCH.get(view, ())? != Some(recovery_epoch) {
        return Err(Rejection::Conflict.into());
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetRecoveryEpoch {}

impl Query for GetRecoveryEpoch {
    type Response = Option<u32>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Option<u32>> {
        RECOVERY_EPOCH.get(view, ())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FinishRecovery {
    pub recovery_epoch: u32,
}

impl Command for FinishRecovery {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if RECOVERY_EPOCH.contains(transaction, ())? {
            check_recovery_epoch(transaction, self.recovery_epoch)?;
        }
        RECOVERY_EPOCH.delete(transaction, ())
    }
}
