//! The *final time* of a group, up to which no further change of what time queries serve takes effect.
//!
//! A change has the time of its gateway's clock, and can reach its group arbitrarily late. A query of a
//! past time therefore first makes that time final in every group.

use clast_codec::Profile;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use crate::Rejection;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::table::Table;

/// One row once a time is final. Both machines have this table.
const FINAL_TIME: Table<Timestamp> = Table::new(210);

pub(crate) fn load_final_time(view: &ReadView) -> Outcome<Option<Timestamp>> {
    FINAL_TIME.get(view, ())
}

/// Rejects a change that would take effect at `time`, if that is final.
pub(crate) fn check_not_final(view: &ReadView, time: Timestamp) -> Outcome<()> {
    match load_final_time(view)? {
        Some(final_time) if time <= final_time => Err(Rejection::FinalTime(final_time).into()),
        _ => Ok(()),
    }
}

/// Makes `time` final, unless a later one is.
#[derive(Serialize, Deserialize)]
pub(crate) struct RaiseFinalTime {
    pub time: Timestamp,
}

impl Command for RaiseFinalTime {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V17
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        if load_final_time(transaction)? >= Some(self.time) {
            return Ok(());
        }
        FINAL_TIME.put(transaction, (), &self.time)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupTimes {
    pub final_time: Option<Timestamp>,
    /// The clock of the replica that has answered.
    pub leader_time: Timestamp,
}

/// Only the programs of [`FormatVersion::V17`] know this query.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetGroupTimes {}

impl Query for GetGroupTimes {
    type Response = GroupTimes;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<GroupTimes> {
        Ok(GroupTimes {
            final_time: load_final_time(view)?,
            leader_time: Timestamp::now(),
        })
    }
}
