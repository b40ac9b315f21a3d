//! The condition of slot files: what each node must hold, and reports of loss and damage.
//!
//! A report names a generation, so it has no effect once the slot has been replaced.

use std::ops::Range;

use clast_codec::Profile;
use clast_planner::{NodeId, SalvagedFile, Slot, SlotFileId, SlotState, VolumeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::schema::{NODE_REGISTRATIONS, NODE_VOLUMES, StoredVolume, get_next_generation};
use super::staging::is_deleted;
use super::volume_store::{interrupt_volume, load_volume, modify_volume, seal_volume};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::{ExpectedSlot, ExpectedSlotState, NodeSlots, Rejection};

/// A page fits in a message even if each volume has the most released ranges.
const VOLUMES_PER_PAGE: usize = 128;

pub(super) fn find_node_id(view: &ReadView, name: &str) -> Outcome<NodeId> {
    Ok(NodeId(
        NODE_REGISTRATIONS
            .get(view, name)?
            .ok_or(Rejection::NoSuchNode)?
            .id,
    ))
}

fn find_current_slot(volume: &mut StoredVolume, file: SlotFileId) -> Option<&mut Slot> {
    volume
        .slots
        .get_mut(file.slot.as_usize())
        .filter(|slot| slot.generation == file.generation)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MarkSlotsLost {
    /// The reporting node, which must hold the files; `None` for a gateway.
    pub holder_name: Option<String>,
    pub files: Vec<SlotFileId>,
}

impl Command for MarkSlotsLost {
    type Response = ();

    fn is_permitted(&self, caller: &Identity) -> bool {
        caller.role == Role::Gateway || self.holder_name.as_ref() == Some(&caller.name)
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let reporter = self
            .holder_name
            .map(|name| find_node_id(transaction, &name))
            .transpose()?;
        for file in self.files {
            if is_deleted(transaction, file.volume)? {
                continue;
            }
            modify_volume(transaction, file.volume, |volume| {
                match (mark_file_lost(volume, file), reporter) {
                    (Some(holder), Some(reporter)) if holder != reporter => {
                        Err(Rejection::PermissionDenied.into())
                    }
                    _ => Ok(()),
                }
            })?;
        }
        Ok(())
    }
}

/// Returns the holder of `file`, or `None` if it is neither current nor staged.
fn mark_file_lost(volume: &mut StoredVolume, file: SlotFileId) -> Option<NodeId> {
    if let Some(slot) = find_current_slot(volume, file) {
        slot.state = SlotState::Lost;
        let holder = slot.node;
        seal_volume(volume);
        return Some(holder);
    }
    let holder = volume
        .transfers
        .iter()
        .find(|transfer| transfer.generation == file.generation)?
        .node;
    interrupt_volume(volume);
    Some(holder)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MarkRangeDamaged {
    pub file: SlotFileId,
    pub range: Range<u64>,
}

impl Command for MarkRangeDamaged {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        modify_volume(transaction, self.file.volume, |volume| {
            let range = self.range.start..self.range.end.min(volume.committed_length);
            // An audit that was planned before a release may find its range deallocated.
            let ranges = volume.released.find_gaps(range);
            if let Some(slot) = find_current_slot(volume, self.file)
                && !ranges.is_empty()
            {
                for range in ranges {
                    slot.damaged.insert(range);
                }
                seal_volume(volume);
            }
            Ok(())
        })?;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AddSalvagedFile {
    pub file: SalvagedFile,
}

impl Command for AddSalvagedFile {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        let SalvagedFile { id, row, .. } = &self.file;
        let (id, coefficient_count) = (*id, row.len());
        modify_volume(transaction, id.volume, |volume| {
            ensure_argument!(
                id.slot.as_usize() < volume.slots.len()
                    && coefficient_count == profile.symbol_count(),
                "slot {} with {coefficient_count} coefficients does not fit the profile",
                id.slot
            );
            if !volume.salvaged_files.contains(&self.file) {
                volume.salvaged_files.insert(0, self.file);
                volume.salvaged_files.truncate(volume.slots.len());
            }
            Ok(())
        })?;
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListOwnSlots {
    pub first_volume: VolumeId,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SlotPage {
    pub slots: NodeSlots,
    /// The `first_volume` of the next page, if there is one.
    pub next_volume: Option<VolumeId>,
}

impl Query for ListOwnSlots {
    type Response = SlotPage;
    const IS_ALLOWED_IN_RECOVERY: bool = true;
    const CALLERS: &'static [Role] = &[Role::Node];

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<SlotPage> {
        let node = find_node_id(view, &caller.name)?;
        let volumes =
            NODE_VOLUMES.scan_page(view, node, self.first_volume, VOLUMES_PER_PAGE + 1)?;
        let mut slots = Vec::new();
        for &id in volumes.iter().take(VOLUMES_PER_PAGE) {
            slots.extend(list_expected_slots(&load_volume(view, id)?, node));
        }
        Ok(SlotPage {
            slots: NodeSlots {
                node,
                slots,
                next_generation: get_next_generation(view)?,
            },
            next_volume: volumes.get(VOLUMES_PER_PAGE).copied(),
        })
    }
}

fn list_expected_slots(volume: &StoredVolume, node: NodeId) -> impl Iterator<Item = ExpectedSlot> {
    let current = volume
        .iter_slots()
        .filter(move |(_, slot)| slot.node == node)
        .map(|(index, slot)| {
            let state = match slot.state {
                SlotState::Active => ExpectedSlotState::Active,
                SlotState::Lost => ExpectedSlotState::Lost,
            };
            (volume.get_slot_file(index), state)
        });
    let transfers = volume
        .transfers
        .iter()
        .filter(move |transfer| transfer.node == node);
    let staged = transfers.map(|transfer| {
        (
            volume.get_transfer_file(transfer),
            ExpectedSlotState::Staged,
        )
    });
    current.chain(staged).map(|(file, state)| ExpectedSlot {
        file,
        state,
        committed_length: volume.committed_length,
        write_epochs: volume.write_epochs.clone(),
        released: volume.released.clone(),
        damaged: volume.slots[file.slot.as_usize()].damaged.clone(),
    })
}
