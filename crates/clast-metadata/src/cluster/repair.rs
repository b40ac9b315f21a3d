//! The commands of a repair: begin, record progress, and commit or abort.
//!
//! A generation that leaves a volume's transfers without being committed never returns, which is
//! what lets a node delete a file that the table does not list.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use clast_codec::Profile;
use clast_planner::{
    Generation, Membership, NodeId, RangeSet, Slot, Transfer, Volume, VolumeEpoch, VolumeId,
};
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::placement::{check_placement, check_recipients};
use super::recovery::is_placeholder;
use super::schema::{MATRICES, REPAIR_COUNTERS, StoredVolume, issue_generation};
use super::volume_store::{VolumeFence, modify_volume, release_matrix, retain_matrix};
use crate::error::{Outcome, ensure_argument};
use crate::request::Command;
use crate::{Rejection, RepairCounters, TransferTarget};

#[derive(Serialize, Deserialize)]
pub(crate) struct BeginRepair {
    pub fence: VolumeFence,
    pub targets: Vec<TransferTarget>,
}

impl Command for BeginRepair {
    type Response = Volume;

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |transaction, volume| {
            check_targets(transaction, profile, volume, &self.targets)?;
            let targets = self.targets.into_iter();
            let transfers =
                targets.map(|target| start_transfer(transaction, &volume.transfers, target));
            volume.transfers = transfers.collect::<Outcome<_>>()?;
            volume.owner = None;
            Ok(())
        })
    }
}

fn check_targets(
    view: &ReadView,
    profile: Profile,
    volume: &StoredVolume,
    targets: &[TransferTarget],
) -> Outcome<()> {
    ensure_argument!(!targets.is_empty(), "a repair needs at least one target");
    let previous_holders = Vec::from_iter(volume.slots.iter().map(|slot| slot.node));
    let mut holders = previous_holders.clone();
    let mut replaced_slots = BTreeSet::new();
    for TransferTarget { slot, node, row } in targets {
        ensure_argument!(
            slot.as_usize() < holders.len(),
            "slot {slot} is out of range"
        );
        ensure_argument!(replaced_slots.insert(slot), "slot {slot} has two targets");
        ensure_argument!(
            row.len() == profile.symbol_count(),
            "the row of slot {slot} has {} coefficients",
            row.len()
        );
        holders[slot.as_usize()] = *node;
    }
    // A draining node may still have a damaged slot rewritten in place.
    check_recipients(view, targets.iter().map(|target| target.node), |node| {
        node.membership != Membership::Removed && !node.quarantined
    })?;
    check_placement(view, profile, &holders, &previous_holders)
}

/// Resumes the transfer in `existing` that equals `target`, or issues a new generation.
fn start_transfer(
    transaction: &mut Transaction,
    existing: &[Transfer],
    target: TransferTarget,
) -> Outcome<Transfer> {
    let TransferTarget { slot, node, row } = target;
    let is_equal =
        |transfer: &&Transfer| (transfer.slot, transfer.node, &transfer.row) == (slot, node, &row);
    Ok(match existing.iter().find(is_equal) {
        Some(transfer) => transfer.clone(),
        None => Transfer {
            slot,
            node,
            generation: issue_generation(transaction)?,
            row,
            audited_length: 0,
            omitted: RangeSet::default(),
        },
    })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RecordRepairProgress {
    pub volume: VolumeId,
    pub epoch: VolumeEpoch,
    pub generations: Vec<Generation>,
    pub audited_length: u64,
    /// The ranges that each generation omits. One that omits nothing has no entry.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub omitted: BTreeMap<Generation, RangeSet>,
}

impl Command for RecordRepairProgress {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        if self.omitted.is_empty() {
            FormatVersion::V1
        } else {
            FormatVersion::V2
        }
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        modify_volume(transaction, self.volume, |volume| {
            let audited_length = self.audited_length.min(volume.committed_length);
            for transfer in &mut volume.transfers {
                if volume.epoch == self.epoch && self.generations.contains(&transfer.generation) {
                    transfer.audited_length = transfer.audited_length.max(audited_length);
                    if let Some(omitted) = self.omitted.get(&transfer.generation) {
                        transfer.omitted.extend(omitted.iter());
                    }
                }
            }
            Ok(())
        })?;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommitRepair {
    pub fence: VolumeFence,
    pub counters: RepairCounters,
}

impl Command for CommitRepair {
    type Response = Volume;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |transaction, volume| {
            let mut matrix = MATRICES.get_referenced(transaction, volume.matrix)?;
            for transfer in finish_transfers(transaction, volume, self.counters)? {
                let index = transfer.slot.as_usize();
                ensure_argument!(
                    transfer.omitted.is_empty() || transfer.row == matrix.row(index),
                    "the transfer of slot {index} omits a range and changes the row"
                );
                Arc::make_mut(&mut matrix).set_row(index, &transfer.row);
                volume.replace_slot(&transfer);
            }
            for file in &mut volume.retained_files {
                if is_placeholder(transaction, file.node)? {
                    file.node = NodeId::default();
                }
            }
            if volume.slots.iter().all(Slot::is_intact) {
                volume.salvaged_files.clear();
            }
            let previous_matrix =
                mem::replace(&mut volume.matrix, retain_matrix(transaction, &matrix)?);
            release_matrix(transaction, previous_matrix)
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AbortRepair {
    pub fence: VolumeFence,
    pub counters: RepairCounters,
}

impl Command for AbortRepair {
    type Response = Volume;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<Volume> {
        self.fence.swap_volume(transaction, |transaction, volume| {
            finish_transfers(transaction, volume, self.counters).map(drop)
        })
    }
}

/// Removes and returns the volume's transfers, and adds their work to the totals.
fn finish_transfers(
    transaction: &mut Transaction,
    volume: &mut StoredVolume,
    counters: RepairCounters,
) -> Outcome<Vec<Transfer>> {
    if volume.transfers.is_empty() {
        return Err(Rejection::Conflict.into());
    }
    let mut totals = REPAIR_COUNTERS.get(transaction, ())?.unwrap_or_default();
    totals += counters;
    REPAIR_COUNTERS.put(transaction, (), &totals)?;
    record_change(transaction, Entity::RepairCounters)?;
    Ok(mem::take(&mut volume.transfers))
}
