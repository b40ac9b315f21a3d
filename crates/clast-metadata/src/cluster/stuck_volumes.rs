//! The volumes that each gateway fails to repair, so that any gateway can report them.
//!
//! A gateway replaces its whole list, so a failure of thousands of volumes is one small command.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_planner::{GatewayId, VolumeId};
use clast_raft::Transaction;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::STUCK_VOLUMES;
use crate::error::Outcome;
use crate::request::Command;

/// The volumes of one gateway whose last repair or drain failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StuckVolumes {
    /// The number of such volumes.
    pub count: usize,
    /// The causes. A long list is truncated.
    pub reasons: BTreeMap<VolumeId, String>,
    /// A list replaces only one with a lower revision.
    pub revision: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReportStuckVolumes {
    pub gateway: GatewayId,
    pub volumes: StuckVolumes,
}

impl Command for ReportStuckVolumes {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let current = STUCK_VOLUMES.get(transaction, self.gateway)?;
        if current.is_some_and(|current| current.revision >= self.volumes.revision) {
            return Ok(());
        }
        STUCK_VOLUMES.put(transaction, self.gateway, &self.volumes)?;
        record_change(transaction, Entity::StuckVolumes(self.gateway))
    }
}
