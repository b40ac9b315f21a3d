//! Superseded slot files that are kept for ranges which the current slots lack.
//!
//! A transfer that omits a range keeps the row of its slot. A retained file therefore always has
//! its slot's current row, and can be read or copied in place of that slot.

use crate::volume::RetainedFile;
use crate::{NodeId, RangeSet, Slot, SlotFileId, SlotIndex, Transfer, Volume};

impl<M> Volume<M> {
    /// Makes the file of `transfer` current, and retains the previous one for the omitted ranges.
    /// The caller updates the matrix.
    pub fn replace_slot(&mut self, transfer: &Transfer) {
        let replacement = Slot {
            damaged: transfer.omitted.difference(&self.released),
            ..Slot::new(transfer.node, transfer.generation)
        };
        let previous = std::mem::replace(&mut self.slots[transfer.slot.as_usize()], replacement);
        let ranges = transfer
            .omitted
            .difference(&self.get_omitted_ranges(transfer.slot));
        self.retained_files.push(RetainedFile {
            slot: transfer.slot,
            node: previous.node,
            generation: previous.generation,
            ranges,
        });
        self.prune_retained_files();
    }

    /// Stops retaining the ranges that have been repaired or released.
    pub fn prune_retained_files(&mut self) {
        self.retained_files.retain_mut(|file| {
            file.ranges = file
                .ranges
                .intersection(&self.slots[file.slot.as_usize()].damaged);
            !file.ranges.is_empty()
        });
    }

    /// Iterates over the retained and then the salvaged files, with their nodes.
    pub fn iter_kept_files(&self) -> impl Iterator<Item = (SlotFileId, NodeId)> {
        let retained = (self.retained_files.iter()).map(|file| (file.get_id(self.id), file.node));
        retained.chain(self.salvaged_files.iter().map(|file| (file.id, file.node)))
    }

    /// Returns the ranges that were never written to the current file of `slot`.
    pub fn get_omitted_ranges(&self, slot: SlotIndex) -> RangeSet {
        let files = self.retained_files.iter().filter(|file| file.slot == slot);
        files.flat_map(|file| file.ranges.iter()).collect()
    }

    /// Returns the last file of `slot` to which the record at `offset` was written, and its node.
    pub fn locate_record(&self, slot: SlotIndex, offset: u64) -> (SlotFileId, NodeId) {
        let mut files = self.retained_files.iter();
        match files.find(|file| file.slot == slot && file.ranges.contains(offset)) {
            Some(file) => (file.get_id(self.id), file.node),
            None => (self.get_slot_file(slot), self.slots[slot.as_usize()].node),
        }
    }
}
