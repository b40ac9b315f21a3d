//! The table of slot files, including those that the node should have and does not find.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use clast_planner::{SlotFileId, WriteEpoch};
use clast_protocol::{SlotError, SlotSummary};

use super::condition::Condition;
use super::directory::DataDirectory;
use super::duplicates::{merge_initial_file, merge_returned_file};
use super::{SlotFile, Store};

/// What the volume table requires of a slot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRequirement {
    pub slot_file: SlotFileId,
    /// The end of the last committed record that is not released, or the committed length if all are.
    pub length: u64,
    /// The write epoch of that record.
    pub write_epoch: WriteEpoch,
    /// The length at which the volume is reopened. Everything beyond `length` is released.
    pub committed_length: u64,
    /// A missing file is no loss, because the volume has no records or the slot is already lost.
    pub is_optional: bool,
}

/// A file that is in no open directory.
struct AbsentSlot {
    /// What the file must contain when its disk returns.
    requirement: SlotRequirement,
    /// False while the file may be on a missing or hung disk, and is only down.
    is_lost: bool,
    /// What was known about the file itself. The loss of its disk says nothing about that.
    condition: Condition,
    /// Whether the restart check did not require the file to exist.
    is_optional: bool,
}

/// No ID is in both maps.
#[derive(Default)]
pub(super) struct SlotTable {
    pub files: HashMap<SlotFileId, Arc<SlotFile>>,
    absent: HashMap<SlotFileId, AbsentSlot>,
    /// Whether a restart check has begun.
    is_checked: bool,
    /// The last list of lost files, and the number of files in all lists so far.
    listed_losses: parking_lot::Mutex<(std::collections::HashSet<SlotFileId>, u64)>,
}

impl SlotTable {
    /// Moves the files of `directory` to the absent ones, and returns them.
    pub fn remove_files(&mut self, directory: &Arc<DataDirectory>) -> Vec<Arc<SlotFile>> {
        let removed = (self.files).extract_if(|_, slot| Arc::ptr_eq(slot.directory(), directory));
        let removed = Vec::from_iter(removed.map(|(_, slot)| slot));
        // A file that is deleted, or whose creation the unmount prevented, will not return and is no loss.
        let expected = (removed.iter()).filter(|slot| {
            slot.get_condition() != Condition::Deleted && (slot.is_created() || slot.is_lost())
        });
        self.absent.extend(expected.map(|slot| {
            let absent = AbsentSlot {
                requirement: SlotRequirement {
                    slot_file: slot.id(),
                    length: slot.length(),
                    write_epoch: slot.get_write_epoch(),
                    committed_length: slot.length(),
                    is_optional: false,
                },
                is_lost: slot.is_lost(),
                condition: slot.get_condition(),
                is_optional: false,
            };
            (slot.id(), absent)
        }));
        removed
    }

    /// Marks every absent file as lost, because no disk is left that could have it. An optional
    /// file can be created again instead.
    pub fn mark_absent_files_lost(&mut self) {
        self.absent.retain(|_, slot| !slot.is_optional);
        for (id, slot) in self.absent.iter_mut().filter(|(_, slot)| !slot.is_lost) {
            slot.is_lost = true;
            tracing::warn!(slot_file = ?id, reason = "no data directory has it", "slot file is lost");
        }
    }

    pub fn iter_absent_files(&self, is_lost: bool) -> impl Iterator<Item = SlotFileId> {
        (self.absent.iter()).filter_map(move |(&id, slot)| (slot.is_lost == is_lost).then_some(id))
    }

    /// Adds a file that was found on a disk. If another disk has one of its slot, `merge` chooses.
    fn add_file(&mut self, slot: Arc<SlotFile>, merge: fn(&mut Arc<SlotFile>, Arc<SlotFile>)) {
        self.absent.remove(&slot.id());
        match self.files.entry(slot.id()) {
            Entry::Occupied(entry) => merge(entry.into_mut(), slot),
            Entry::Vacant(entry) => _ = entry.insert(slot),
        }
    }

    fn check_presence(&self, id: SlotFileId) -> Result<(), SlotError> {
        match self.absent.get(&id) {
            None => Ok(()),
            Some(slot) if slot.is_lost => Err(SlotError::NotFound),
            Some(_) => Err(SlotError::DiskStalled),
        }
    }
}

impl Store {
    /// The restart check (I7): marks each file that is short or from an older write epoch as lost.
    /// A missing file is down while a directory is absent, and otherwise lost. One without records is
    /// down too, so that no second copy of it is created on another disk.
    pub async fn check_slots(&self, requirements: &[SlotRequirement]) {
        self.slots.write().is_checked = true;
        for &requirement in requirements {
            let (id, is_optional) = (requirement.slot_file, requirement.is_optional);
            let slot = {
                let table = &mut *self.slots.write();
                if !table.files.contains_key(&id) {
                    let absent = AbsentSlot {
                        requirement,
                        is_lost: false,
                        condition: Condition::Intact,
                        is_optional,
                    };
                    let absent = table.absent.entry(id).or_insert(absent);
                    absent.requirement = requirement;
                    absent.is_optional &= is_optional;
                }
                table.files.get(&id).cloned()
            };
            if let Some(slot) = slot {
                check_slot(&slot, requirement).await;
            }
        }
        self.resolve_absent_files();
    }

    pub(super) fn resolve_absent_files(&self) {
        let mut table = self.slots.write();
        if table.is_checked && !self.has_absent_directory() {
            table.mark_absent_files_lost();
        }
    }

    /// Adds a file that was found before the restart check.
    pub(super) fn add_initial_file(&self, slot: Arc<SlotFile>) {
        self.slots.write().add_file(slot, merge_initial_file);
    }

    /// Adds a file of a disk that has returned, after the restart check that it missed (I7).
    pub(super) async fn add_returned_file(&self, slot: Arc<SlotFile>) {
        if !self.slots.read().is_checked {
            return self.add_initial_file(slot);
        }
        let get_absent = |table: &SlotTable| {
            (table.absent.get(&slot.id())).map(|absent| (absent.requirement, absent.condition))
        };
        loop {
            let absent = get_absent(&self.slots.read());
            if let Some((requirement, condition)) = absent {
                slot.degrade_condition(condition, &"it was lost before its disk returned");
                check_slot(&slot, requirement).await;
            }
            // A concurrent restart check may have changed the requirement.
            let mut table = self.slots.write();
            if get_absent(&table) == absent {
                return table.add_file(slot, merge_returned_file);
            }
        }
    }

    /// Returns a slot file that clients may read. A lost one refuses writes itself.
    pub fn get_slot(&self, id: SlotFileId) -> Result<Arc<SlotFile>, SlotError> {
        self.find_slot(id, Condition::Lost)
    }

    /// Returns a slot file whose condition is at most `limit`.
    pub fn find_slot(&self, id: SlotFileId, limit: Condition) -> Result<Arc<SlotFile>, SlotError> {
        let table = self.slots.read();
        table.check_presence(id)?;
        let slot = table
            .files
            .get(&id)
            .filter(|slot| slot.meets_condition(limit));
        slot.cloned().ok_or(SlotError::NotFound)
    }

    /// Returns the entry for `id`. A new entry has no file yet, and a directory for `expected_length` bytes.
    pub fn get_or_insert_slot(
        &self,
        id: SlotFileId,
        expected_length: u64,
    ) -> Result<Arc<SlotFile>, SlotError> {
        let mut table = self.slots.write();
        table.check_presence(id)?;
        if let Some(slot) = table.files.get(&id) {
            return Ok(Arc::clone(slot));
        }
        // A transfer keeps its disk busy, and an append does not.
        let files = table.files.values().filter(|_| expected_length > 0);
        let unfinished_files =
            Vec::from_iter(files.map(AsRef::as_ref).filter(|file: &&SlotFile| {
                file.get_write_epoch() == WriteEpoch::UNFINISHED && !file.is_lost()
            }));
        let directory = self
            .choose_directory(expected_length, &unfinished_files)
            .ok_or(SlotError::DiskStalled)?;
        let slot = Arc::new(SlotFile::new(id, directory, Arc::clone(&self.context)));
        table.files.insert(id, Arc::clone(&slot));
        Ok(slot)
    }

    /// Deletes a slot file, if it exists. An absent one is listed again if its disk returns.
    pub async fn delete_slot(&self, id: SlotFileId) -> Result<(), SlotError> {
        self.slots.write().absent.remove(&id);
        let Some(slot) = self.slots.read().files.get(&id).cloned() else {
            return Ok(());
        };
        let deleted = Arc::clone(&slot);
        slot.queue()
            .run_control(move || deleted.delete_file())
            .await??;
        let files = &mut self.slots.write().files;
        if (files.get(&id)).is_some_and(|entry| Arc::ptr_eq(entry, &slot)) {
            files.remove(&id);
        }
        Ok(())
    }

    pub fn list_slots(&self) -> Vec<SlotSummary> {
        let table = self.slots.read();
        let present = table.files.values().map(|slot| SlotSummary {
            slot_file: slot.id(),
            length: slot.get_stored_length(),
            lost: slot.is_lost(),
        });
        let absent = table.absent.iter().map(|(&slot_file, slot)| SlotSummary {
            slot_file,
            length: if slot.is_lost {
                0
            } else {
                slot.requirement.length
            },
            lost: slot.is_lost,
        });
        present.chain(absent).collect()
    }

    pub fn list_lost_slots(&self) -> Vec<SlotFileId> {
        let table = self.slots.read();
        let lost_slots = table.files.values().filter(|slot| slot.is_lost());
        let ids = lost_slots.map(|slot| slot.id());
        let ids = Vec::from_iter(ids.chain(table.iter_absent_files(true)));
        let (listed, total_count) = &mut *table.listed_losses.lock();
        *total_count += ids.iter().filter(|id| !listed.contains(id)).count() as u64;
        *listed = ids.iter().copied().collect();
        ids
    }

    /// Returns how many files [`Self::list_lost_slots`] has listed since this boot.
    pub fn count_lost_slots(&self) -> u64 {
        self.slots.read().listed_losses.lock().1
    }

    /// Returns the latest recovery epoch that a slot file shows, lost ones included.
    pub fn find_latest_recovery_epoch(&self) -> Option<u32> {
        let get_epoch = |slot: &Arc<SlotFile>| slot.id().get_recovery_epoch(slot.get_write_epoch());
        self.slots.read().files.values().map(get_epoch).max()
    }
}

/// A file that is longer than `required` is left alone, because no address refers to its tail.
async fn check_slot(slot: &Arc<SlotFile>, required: SlotRequirement) {
    let (length, write_epoch) = (slot.length(), slot.get_write_epoch());
    if length < required.length || write_epoch < required.write_epoch {
        let reason = format!(
            "found {length} bytes and write epoch {write_epoch}, expected {} and {}",
            required.length, required.write_epoch
        );
        slot.degrade_condition(Condition::Invalid, &reason);
    } else if length < required.committed_length {
        let length = required.committed_length;
        let restoring = slot.run_operation(None, move |slot| slot.restore_released_tail(length));
        // Every record is there, so only an error that shows a failure loses the slot.
        if let Err(error) = restoring.await {
            tracing::debug!(slot_file = ?slot.id(), %error, "cannot restore a released tail");
        }
    }
}
