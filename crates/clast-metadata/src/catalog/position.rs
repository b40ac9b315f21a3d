//! Counts the changes of a shard's keys, so that a shard from a backup can be recognized.
//!
//! A log index cannot serve: elections and membership changes advance it beyond the lost entries. The
//! count advances only with a reservation, which a shard that is behind refuses, or with a restored key.

use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::schema::{CHANGE_COUNT, LAST_RECOVERY_EPOCH};
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Query;

/// A point in the history of a shard. Later points compare as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardPosition {
    /// The last recovery of the shard.
    pub recovery_epoch: u32,
    /// The number of changes of keys since [`FormatVersion::V16`] became active.
    pub change_count: u64,
}

impl ShardPosition {
    /// Returns whether the shard has lost changes since it was at `earlier`, without a recovery.
    pub(crate) fn is_behind(self, earlier: Self) -> bool {
        self.recovery_epoch == earlier.recovery_epoch && self.change_count < earlier.change_count
    }
}

pub(super) fn load_position(view: &ReadView) -> Outcome<ShardPosition> {
    Ok(ShardPosition {
        recovery_epoch: LAST_RECOVERY_EPOCH.get(view, ())?.unwrap_or(0),
        change_count: CHANGE_COUNT.get(view, ())?.unwrap_or(0),
    })
}

pub(super) fn count_change(transaction: &mut Transaction) -> Outcome<()> {
    if transaction.get_format_version() < FormatVersion::V16 {
        return Ok(());
    }
    let change_count = load_position(transaction)?.change_count + 1;
    CHANGE_COUNT.put(transaction, (), &change_count)
}

/// Rejects a command whose sender knows of a position that the shard has not reached.
pub(super) fn check_position(view: &ReadView, min_position: Option<ShardPosition>) -> Outcome<()> {
    if let Some(min_position) = min_position
        && load_position(view)?.is_behind(min_position)
    {
        return Err(Rejection::OutdatedShard.into());
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetPosition {}

impl Query for GetPosition {
    type Response = ShardPosition;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ShardPosition> {
        load_position(view)
    }
}
