//! The undecodable ranges whose loss an operator has acknowledged.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::{NodeId, RangeSet, VolumeId};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::ACKNOWLEDGED_LOSSES;
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Command;

/// The acknowledged ranges of one volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcknowledgedLoss {
    /// Ranges of record space that were undecodable when they were acknowledged.
    pub ranges: RangeSet,
    /// Counts the changes of the other fields.
    pub revision: u64,
    /// The holders that were down when their pending removal was last requested, after the last addition to `ranges`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub abandoned_nodes: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReplaceAcknowledgedLoss {
    pub volume: VolumeId,
    pub loss: AcknowledgedLoss,
}

impl Command for ReplaceAcknowledgedLoss {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        match self.loss.abandoned_nodes.is_empty() {
            true => FormatVersion::LOSS_ACKNOWLEDGEMENTS,
            false => FormatVersion::V18,
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let current = ACKNOWLEDGED_LOSSES.get(transaction, self.volume)?;
        let current = current.unwrap_or_default();
        if current == self.loss {
            return Ok(());
        }
        if current.revision + 1 != self.loss.revision {
            return Err(Rejection::Conflict.into());
        }
        ACKNOWLEDGED_LOSSES.put(transaction, self.volume, &self.loss)?;
        record_change(transaction, Entity::AcknowledgedLoss(self.volume))
    }
}
