//! The latest position of each catalog shard that a gateway has reported.
//!
//! The command that commits a manifest copy carries the position of its reservation (I8), so these
//! positions include every acknowledged change. Those of restored keys follow in a command of their own.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::schema::SHARD_POSITIONS;
use crate::ShardPosition;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::versioned::Versioned;

/// By shard.
pub(crate) type ShardPositions = BTreeMap<u32, ShardPosition>;

impl Versioned for ShardPositions {
    fn get_required_format(&self) -> FormatVersion {
        match self.is_empty() {
            true => FormatVersion::V1,
            false => FormatVersion::V16,
        }
    }
}

/// Stores each of `positions` that follows the stored one of its shard.
pub(super) fn record_positions(
    transaction: &mut Transaction,
    positions: ShardPositions,
) -> Outcome<()> {
    for (shard, position) in positions {
        if SHARD_POSITIONS.get(transaction, shard)? < Some((shard, position)) {
            SHARD_POSITIONS.put(transaction, shard, &(shard, position))?;
        }
    }
    Ok(())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordShardPositions {
    pub positions: ShardPositions,
}

impl Command for RecordShardPositions {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V16
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        record_positions(transaction, self.positions)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListShardPositions {}

impl Query for ListShardPositions {
    type Response = ShardPositions;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ShardPositions> {
        Ok(SHARD_POSITIONS.scan_all(view, ())?.into_iter().collect())
    }
}
