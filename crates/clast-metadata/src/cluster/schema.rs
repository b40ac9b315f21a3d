//! The tables of the `cluster` group. The prefixes are part of the stored format.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_codec::{Hash, Matrix};
use clast_planner::{GatewaySession, Generation, Node, SiteId, Volume, VolumeId, WriteEpoch};
use clast_raft::{ReadView, Transaction};
use serde::{Deserialize, Serialize};

use super::changes::Entity;
use super::conflicts::KeyConflict;
use super::correction_notices::CorrectionNotice;
use super::findings::NodeFindings;
use super::losses::AcknowledgedLoss;
use super::scrub::{ScrubProgress, ScrubRequest};
use super::settings::ClusterSettings;
use super::stuck_volumes::StuckVolumes;
use super::withdrawals::Withdrawal;
use crate::error::Outcome;
use crate::recovery::RECOVERY_EPOCH;
use crate::table::Table;
use crate::{
    AccessKey, Bucket, GatewayRecord, NodeRemoval, OwnedEpoch, Rejection, RepairCounters,
    ShardPosition, UniqueId,
};

/// The last issued number, by [`Sequence`].
const SEQUENCES: Table<u64> = Table::new(1);
/// The changed entity, by the revision of its last change.
pub(super) const CHANGES: Table<(u64, Entity)> = Table::new(2);
/// The revision of the last change, by entity.
pub(super) const ENTITY_REVISIONS: Table<u64> = Table::new(3);
/// By name.
pub(super) const SITES: Table<Site> = Table::new(4);
/// By ID.
pub(super) const NODES: Table<Node> = Table::new(5);
/// By name.
pub(super) const NODE_REGISTRATIONS: Table<Registration> = Table::new(6);
/// By ID.
pub(super) const GATEWAYS: Table<GatewayRecord> = Table::new(7);
/// By name.
pub(super) const GATEWAY_REGISTRATIONS: Table<Registration> = Table::new(8);
/// By ID. The committed length in [`VOLUME_HEADS`] overrides the one stored here.
pub(super) const VOLUMES: Table<StoredVolume> = Table::new(9);
/// By volume.
pub(super) const VOLUME_HEADS: Table<VolumeHead> = Table::new(10);
/// The last compare-and-swap request that succeeded, by volume.
pub(super) const VOLUME_REQUESTS: Table<UniqueId> = Table::new(11);
/// The created volume, by request.
pub(super) const VOLUME_CREATIONS: Table<VolumeId> = Table::new(12);
/// By holder or transfer target, then by volume.
pub(super) const NODE_VOLUMES: Table<VolumeId> = Table::new(13);
/// The volumes that are open or under repair, by ID.
pub(super) const BUSY_VOLUMES: Table<VolumeId> = Table::new(14);
/// By hash.
pub(super) const MATRICES: Table<Arc<Matrix>> = Table::new(15);
/// The number of volumes that use a matrix, by its hash.
pub(super) const MATRIX_REFERENCE_COUNTS: Table<u64> = Table::new(16);
/// One row.
pub(super) const TEMPLATE_MATRIX: Table<Arc<Matrix>> = Table::new(17);
/// One row.
pub(super) const REPAIR_COUNTERS: Table<RepairCounters> = Table::new(18);
/// By name.
pub(super) const BUCKETS: Table<Bucket> = Table::new(19);
/// By ID.
pub(super) const ACCESS_KEYS: Table<AccessKey> = Table::new(20);
/// The key of its row in [`VOLUME_CREATIONS`], by staging volume.
pub(super) const STAGING_CREATIONS: Table<UniqueId> = Table::new(25);
/// By volume and write epoch.
pub(super) const UNSETTLED_EPOCHS: Table<OwnedEpoch> = Table::new(26);
/// One row, absent until a setting is changed.
pub(super) const SETTINGS: Table<ClusterSettings> = Table::new(30);
/// By gateway.
pub(super) const STUCK_VOLUMES: Table<StuckVolumes> = Table::new(31);
/// The entries that have left [`NODES`], by ID.
pub(super) const RETIRED_NODES: Table<Node> = Table::new(32);
/// One row, absent until the site limit first becomes provisional, or format 18 is active.
pub(super) const PROVISIONAL_SITE_LIMIT: Table<bool> = Table::new(33);
/// One row: the latest removals of nodes, oldest first.
pub(super) const REMOVALS: Table<Vec<NodeRemoval>> = Table::new(34);
/// By node.
pub(super) const FINDINGS: Table<NodeFindings> = Table::new(40);
/// One row.
pub(super) const SCRUB_REQUEST: Table<ScrubRequest> = Table::new(41);
/// By volume.
pub(super) const SCRUB_PROGRESS: Table<ScrubProgress> = Table::new(42);
/// By volume. A row without ranges stays, because its revision fences late commands.
pub(super) const ACKNOWLEDGED_LOSSES: Table<AcknowledgedLoss> = Table::new(43);
/// Each with the sequence number of its last change, by bucket and key.
pub(super) const WITHDRAWALS: Table<(u64, Withdrawal)> = Table::new(80);
/// One row: the last sequence number of [`WITHDRAWALS`] that each gateway obeys, by its name.
pub(super) const WITHDRAWAL_ACKNOWLEDGEMENTS: Table<BTreeMap<String, u64>> = Table::new(81);
/// By index in their ring.
pub(super) const CORRECTION_NOTICES: Table<CorrectionNotice> = Table::new(82);
/// By bucket and alternate key.
pub(super) const KEY_CONFLICTS: Table<KeyConflict> = Table::new(91);
/// Each with its shard, by shard.
pub(super) const SHARD_POSITIONS: Table<(u32, ShardPosition)> = Table::new(90);

/// A volume that refers to its matrix by hash.
pub(crate) type StoredVolume = Volume<Hash>;

/// The part of a volume that an append reads and writes.
#[derive(Serialize, Deserialize)]
pub(super) struct VolumeHead {
    pub owner: Option<GatewaySession>,
    pub write_epoch: WriteEpoch,
    pub committed_length: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Site {
    pub id: SiteId,
    pub name: String,
    /// Nodes that are not removed.
    pub member_count: usize,
}

/// The latest registration of a node or gateway name.
#[derive(Serialize, Deserialize)]
pub(super) struct Registration {
    /// The node or gateway ID.
    pub id: u32,
    /// Counts the name's registrations from 1.
    pub number: u64,
    pub request: UniqueId,
}

/// A source of numbers that start at 1 and are never reused.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sequence {
    Revision = 1,
    Site = 2,
    Node = 3,
    Gateway = 4,
    Volume = 5,
    Generation = 6,
    CorrectionNotice = 7,
}

impl Sequence {
    pub(super) fn issue_number<T: TryFrom<u64>>(self, transaction: &mut Transaction) -> Outcome<T> {
        let number = self.peek_number(transaction)?;
        SEQUENCES.put(transaction, self as u8, &number)?;
        let describe_overflow =
            |_| Rejection::InvalidArgument(format!("{self:?} IDs are exhausted"));
        Ok(T::try_from(number).map_err(describe_overflow)?)
    }

    /// Makes every later number exceed `number`.
    pub(super) fn skip_numbers(self, transaction: &mut Transaction, number: u64) -> Outcome<()> {
        let last_number = self.peek_number(transaction)? - 1;
        SEQUENCES.put(transaction, self as u8, &last_number.max(number))
    }

    pub(super) fn peek_number(self, view: &ReadView) -> Outcome<u64> {
        Ok(SEQUENCES.get(view, self as u8)?.unwrap_or(0) + 1)
    }
}

pub(super) fn issue_generation(transaction: &mut Transaction) -> Outcome<Generation> {
    Sequence::Generation
        .issue_number(transaction)
        .map(Generation)
}

/// Returns 0 during a recovery, when the table does not show which files are superseded.
pub(super) fn get_next_generation(view: &ReadView) -> Outcome<Generation> {
    if RECOVERY_EPOCH.contains(view, ())? {
        return Ok(Generation(0));
    }
    Sequence::Generation.peek_number(view).map(Generation)
}
