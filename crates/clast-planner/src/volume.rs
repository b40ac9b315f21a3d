//! An entry of the volume table: the holders and coefficient matrix shared by a sequence of chunks.

use std::ops::Range;
use std::sync::Arc;

use clast_codec::{Layout, LayoutKind, Matrix, Profile, SlotSet};
use serde::{Deserialize, Serialize};

use crate::{
    GatewaySession, Generation, NodeId, RangeSet, SlotFileId, SlotIndex, Topology, VolumeEpoch,
    VolumeId, WriteEpoch,
};

/// Whether a slot's file exists. Independent of whether its node is reachable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotState {
    /// The file durably holds every committed record outside its damaged ranges (I2).
    Active,
    /// The file is missing, short or stale.
    Lost,
}

/// The file that stores one matrix row's fragments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The holder.
    pub node: NodeId,
    /// The version of the file.
    pub generation: Generation,
    /// Whether the file exists.
    pub state: SlotState,
    /// Ranges of record space that are corrupt or that a repair omitted. The rest of the file stays usable.
    #[serde(default, skip_serializing_if = "RangeSet::is_empty")]
    pub damaged: RangeSet,
}

impl Slot {
    /// Creates an active, undamaged slot.
    pub fn new(node: NodeId, generation: Generation) -> Self {
        Self {
            node,
            generation,
            state: SlotState::Active,
            damaged: RangeSet::default(),
        }
    }

    /// Returns whether the slot is active and has no damaged range.
    pub fn is_intact(&self) -> bool {
        self.state == SlotState::Active && self.damaged.is_empty()
    }

    /// Returns whether the slot is active on a readable node, and its disk is up.
    pub fn is_available(&self, topology: &Topology) -> bool {
        self.state == SlotState::Active && topology.is_file_readable(self.node, self.generation)
    }

    /// Returns whether an operator has asked to empty the slot's node or disk.
    pub fn is_draining(&self, topology: &Topology) -> bool {
        (topology.get_node(self.node))
            .is_some_and(|node| node.is_draining() || node.disks.is_file_draining(self.generation))
    }
}

/// A staged replacement for a slot. It is neither served nor counted before its commit (I5).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// The slot to replace.
    pub slot: SlotIndex,
    /// The future holder.
    pub node: NodeId,
    /// The version of the staged file.
    pub generation: Generation,
    /// The future matrix row.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
    /// The length of the staged prefix that has passed an audit; a transfer resumes from here.
    pub audited_length: u64,
    /// The ranges of that prefix for which the helpers did not span `row`. They have no records.
    #[serde(default, skip_serializing_if = "RangeSet::is_empty")]
    pub omitted: RangeSet,
}

/// An operator's decision not to wait for the absent slot files of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalization {
    /// The manifest copies that only those files complete refer to no volume with this ID or a higher one.
    pub next_volume: VolumeId,
}

/// An append-only sequence of chunks that share holders and a coefficient matrix.
///
/// `M` is the representation of the matrix: storage and the wire substitute its hash, so that
/// equal matrices are kept and sent once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume<M = Arc<Matrix>> {
    /// The volume's number.
    pub id: VolumeId,
    /// Compare-and-swap token for reopen and repair.
    pub epoch: VolumeEpoch,
    /// The only session that may append, or `None` if the volume is sealed.
    pub owner: Option<GatewaySession>,
    /// The end of the last committed record.
    pub committed_length: u64,
    /// Each write epoch and its start offset, ascending. Only the last can be empty.
    pub write_epochs: Vec<(WriteEpoch, u64)>,
    /// The arrangement of the slots, which never changes.
    #[serde(default, skip_serializing_if = "LayoutKind::is_groups")]
    pub layout: LayoutKind,
    /// One row for each slot.
    pub matrix: M,
    /// The slots in group order.
    pub slots: Vec<Slot>,
    /// Ranges that no manifest does or ever can refer to.
    pub released: RangeSet,
    /// Unreleased ranges in which a search found no reference. They do not count toward the verdict,
    /// but they are read, repaired and kept until an operator releases them (I10).
    #[serde(default, skip_serializing_if = "RangeSet::is_empty")]
    pub unreferenced: RangeSet,
    /// Read through [`Self::is_unreconciled`], because entries of formats 1 and 2 lack this field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unreconciled: bool,
    /// Set once an operator has ended the wait for absent slot files. The volume is then never reopened,
    /// so those files can still complete its records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finalization: Option<Finalization>,
    /// The repair under way. Empty while the volume is open.
    pub transfers: Vec<Transfer>,
    /// The superseded files that may hold records which their slots lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retained_files: Vec<RetainedFile>,
    /// Other superseded files in which records of an undecodable range were found.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub salvaged_files: Vec<SalvagedFile>,
}

impl<M> Volume<M> {
    /// Creates an empty, sealed volume without cross groups, in its first write epoch.
    pub fn new(id: VolumeId, matrix: M, slots: Vec<Slot>) -> Self {
        Self {
            id,
            epoch: VolumeEpoch(1),
            owner: None,
            committed_length: 0,
            write_epochs: vec![(WriteEpoch(1), 0)],
            layout: LayoutKind::Groups,
            matrix,
            slots,
            released: RangeSet::default(),
            unreferenced: RangeSet::default(),
            unreconciled: false,
            finalization: None,
            transfers: Vec::new(),
            retained_files: Vec::new(),
            salvaged_files: Vec::new(),
        }
    }

    /// Changes the representation of the matrix.
    pub fn with_matrix<N>(self, matrix: N) -> Volume<N> {
        Volume {
            id: self.id,
            epoch: self.epoch,
            owner: self.owner,
            committed_length: self.committed_length,
            write_epochs: self.write_epochs,
            layout: self.layout,
            matrix,
            slots: self.slots,
            released: self.released,
            unreferenced: self.unreferenced,
            unreconciled: self.unreconciled,
            finalization: self.finalization,
            transfers: self.transfers,
            retained_files: self.retained_files,
            salvaged_files: self.salvaged_files,
        }
    }

    /// Returns the volume's layout in a cluster with `profile`.
    ///
    /// # Panics
    /// If `profile` lacks that layout. The volume table accepts no such entry.
    pub fn get_layout(&self, profile: Profile) -> Layout {
        (profile.get_layout(self.layout)).expect("the profile has the layout of each volume")
    }

    /// Returns the most recently issued write epoch.
    pub fn current_write_epoch(&self) -> WriteEpoch {
        self.write_epochs
            .last()
            .map(|&(epoch, _)| epoch)
            .unwrap_or_default()
    }

    /// Returns the write epoch that a record at `offset` must carry.
    pub fn get_write_epoch_at(&self, offset: u64) -> Option<WriteEpoch> {
        let started_count = self
            .write_epochs
            .partition_point(|&(_, start)| start <= offset);
        Some(self.write_epochs[started_count.checked_sub(1)?].0)
    }

    /// Returns the range committed in `write_epoch`.
    ///
    /// `None` means that nothing was: a reopen drops an empty write epoch from the table.
    pub fn get_committed_range(&self, write_epoch: WriteEpoch) -> Option<Range<u64>> {
        let index = self
            .write_epochs
            .binary_search_by_key(&write_epoch, |&(epoch, _)| epoch)
            .ok()?;
        let end = self
            .write_epochs
            .get(index + 1)
            .map_or(self.committed_length, |&(_, start)| start);
        Some(self.write_epochs[index].1..end)
    }

    /// Returns the committed length without the released ranges.
    pub fn get_stored_length(&self) -> u64 {
        self.committed_length
            .saturating_sub(self.released.total_length())
    }

    /// Returns the stored length without the ranges that are marked as unreferenced.
    pub fn get_referenced_length(&self) -> u64 {
        (self.get_stored_length()).saturating_sub(self.unreferenced.total_length())
    }

    /// Marks the committed, unreleased part of `ranges` as unreferenced.
    pub fn mark_unreferenced(&mut self, ranges: &RangeSet) {
        let ranges = ranges.difference(&self.released);
        self.unreferenced.extend(ranges.iter());
        self.unreferenced.remove(self.committed_length..u64::MAX);
    }

    /// Returns the damaged ranges of `slot` that are not marked as unreferenced.
    pub fn get_referenced_damage(&self, slot: &Slot) -> RangeSet {
        slot.damaged.difference(&self.unreferenced)
    }

    /// Returns how many bytes at the end of the committed range the file of `slot` may lack (I2),
    /// because they are released or listed as its damage.
    pub fn get_optional_tail_length(&self, slot: &Slot) -> u64 {
        let mut ranges = self.released.clone();
        ranges.extend(slot.damaged.iter());
        let last_required = ranges.find_gaps(0..self.committed_length).pop();
        self.committed_length - last_required.map_or(0, |range| range.end)
    }

    /// Names the current file of `slot`.
    ///
    /// # Panics
    /// If `slot` is out of range.
    pub fn get_slot_file(&self, slot: SlotIndex) -> SlotFileId {
        SlotFileId {
            volume: self.id,
            slot,
            generation: self.slots[slot.as_usize()].generation,
        }
    }

    /// Names the staged file of `transfer`.
    pub fn get_transfer_file(&self, transfer: &Transfer) -> SlotFileId {
        SlotFileId {
            volume: self.id,
            slot: transfer.slot,
            generation: transfer.generation,
        }
    }

    /// Iterates over the slots with their indices.
    pub fn iter_slots(&self) -> impl Iterator<Item = (SlotIndex, &Slot)> + Clone {
        (0..).map(SlotIndex).zip(&self.slots)
    }

    /// Iterates over the holders and then the transfer targets. A node can be both.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        let holders = self.slots.iter().map(|slot| slot.node);
        holders.chain(self.transfers.iter().map(|transfer| transfer.node))
    }

    /// Iterates over the files of the slots and transfers and the retained files, with their nodes.
    pub fn iter_files(&self) -> impl Iterator<Item = (SlotFileId, NodeId)> {
        let slots = self
            .iter_slots()
            .map(|(index, slot)| (self.get_slot_file(index), slot.node));
        let transfers = self.transfers.iter();
        let retained_files = self.retained_files.iter();
        slots
            .chain(transfers.map(|transfer| (self.get_transfer_file(transfer), transfer.node)))
            .chain(retained_files.map(|file| (file.get_id(self.id), file.node)))
    }

    /// Counts the slots that are active on a readable node.
    pub fn count_available_slots(&self, topology: &Topology) -> usize {
        self.slots
            .iter()
            .filter(|slot| slot.is_available(topology))
            .count()
    }

    /// Returns the slots that are lost, or on a node or disk that is not readable.
    pub fn find_unavailable_slots(&self, topology: &Topology) -> SlotSet {
        (0..self.slots.len())
            .filter(|&slot| !self.slots[slot].is_available(topology))
            .collect()
    }

    /// Returns whether every slot is available, though perhaps damaged.
    pub fn has_all_slots(&self, topology: &Topology) -> bool {
        self.count_available_slots(topology) == self.slots.len()
    }

    /// Returns whether every slot is available and undamaged.
    pub fn is_healthy(&self, topology: &Topology) -> bool {
        self.slots
            .iter()
            .all(|slot| slot.is_intact() && slot.is_available(topology))
    }
}

/// The last file of a slot to which some ranges were written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedFile {
    /// The slot.
    pub slot: SlotIndex,
    /// The former holder, which may be down or retired. The default ID means that a recovery found no
    /// file of the slot, so that none has this generation.
    pub node: NodeId,
    /// The version of the file.
    pub generation: Generation,
    /// A nonempty part of the slot's damaged ranges, disjoint from those of its other retained files.
    pub ranges: RangeSet,
}

impl RetainedFile {
    /// Names this file of `volume`.
    pub fn get_id(&self, volume: VolumeId) -> SlotFileId {
        SlotFileId {
            volume,
            slot: self.slot,
            generation: self.generation,
        }
    }
}

/// A file that was superseded before a range became undecodable, and that adds to the rank there.
/// The entry only tells repair where to look, and does not keep the file from being deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SalvagedFile {
    /// The file.
    pub id: SlotFileId,
    /// The node that has it.
    pub node: NodeId,
    /// The row of its records, which its slot may no longer have.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_epochs_partition_the_committed_range() {
        let volume = Volume {
            committed_length: 900,
            write_epochs: vec![(WriteEpoch(1), 0), (WriteEpoch(3), 500)],
            ..Volume::new(VolumeId(1), (), Vec::new())
        };
        assert_eq!(volume.get_write_epoch_at(499), Some(WriteEpoch(1)));
        assert_eq!(volume.get_write_epoch_at(500), Some(WriteEpoch(3)));
        assert_eq!(volume.get_committed_range(WriteEpoch(1)), Some(0..500));
        assert_eq!(volume.get_committed_range(WriteEpoch(2)), None);
        assert_eq!(volume.get_committed_range(WriteEpoch(3)), Some(500..900));
    }
}
