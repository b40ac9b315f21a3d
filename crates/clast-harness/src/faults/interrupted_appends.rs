//! Recognizes the one report of a loss that a recovery cannot avoid within the tolerance.
//!
//! If an interrupted append reached all but a few of the reachable holders, their files are the same as
//! after an acknowledged one and the return of a few old disks. That is a loss, so it must be reported.

use std::collections::BTreeMap;
use std::fs;

use clast_codec::LayoutKind;
use serde::Deserialize;

use super::shim::DISK_COUNT;
use super::storage::{SLOT_HEADER_LENGTH, read_layout};
use super::testbed::Testbed;

/// An entry of `losses.unreadable_ranges`.
#[derive(Deserialize)]
struct UnreadableRange {
    volume: u64,
    end: u64,
}

/// A slot file on a node's disk.
pub(super) struct StoredFile {
    pub volume: u64,
    slot: usize,
    layout: LayoutKind,
    /// Without the header.
    length: u64,
}

impl Testbed {
    /// Returns the slot files of `nodes`, whether current, staged or superseded.
    pub(super) fn list_stored_files(&self, nodes: &[String]) -> Vec<StoredFile> {
        let parse_entry = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let mut fields = name.split('-');
            Some(StoredFile {
                volume: fields.next()?.parse().ok()?,
                slot: fields.next()?.parse().ok()?,
                layout: read_layout(&entry.path())?,
                length: (entry.metadata().ok()?.len()).saturating_sub(SLOT_HEADER_LENGTH as u64),
            })
        };
        let mut files = Vec::new();
        for machine in nodes.iter().map(|name| self.get_machine(name)) {
            let directories = (0..DISK_COUNT).map(|disk| machine.get_disk_directory(disk));
            let listings =
                directories.flat_map(|directory| fs::read_dir(directory.join("volumes")));
            files.extend(listings.flatten().flatten().filter_map(parse_entry));
        }
        files
    }

    /// Returns whether `losses` has only ranges, and the running nodes' files show each to be such an append.
    pub(super) fn has_only_interrupted_appends(
        &self,
        losses: &BTreeMap<String, Vec<serde_json::Value>>,
    ) -> bool {
        let running = Vec::from_iter(self.find_running(&self.nodes).into_keys());
        let files = self.list_stored_files(&running);
        let is_explained = |kind: &str, loss: &serde_json::Value| {
            kind == "unreadable_ranges"
                && UnreadableRange::deserialize(loss).is_ok_and(|range| {
                    let file = files.iter().find(|file| file.volume == range.volume);
                    file.and_then(|file| self.profile.get_layout(file.layout))
                        .is_some_and(|layout| {
                            let lengths = (files.iter())
                                .filter(|file| file.volume == range.volume)
                                .map(|file| (file.slot, file.length));
                            is_ambiguous_tail(
                                layout.slot_count(),
                                layout.tolerance(),
                                lengths,
                                range.end,
                            )
                        })
                })
        };
        (losses.iter()).all(|(kind, losses)| losses.iter().all(|loss| is_explained(kind, loss)))
    }
}

/// Returns whether a slot of a volume has no file, between 1 and `tolerance` slots end before `end_offset`,
/// and most of those with a file reach it. `file_lengths` has the slot index and the length of each file.
pub fn is_ambiguous_tail(
    slot_count: usize,
    tolerance: usize,
    file_lengths: impl IntoIterator<Item = (usize, u64)>,
    end_offset: u64,
) -> bool {
    let mut slot_lengths = BTreeMap::new();
    for (slot, file_length) in file_lengths {
        let length = slot_lengths.entry(slot).or_default();
        *length = file_length.max(*length);
    }
    let lengths = slot_lengths.values();
    let short_count = lengths.filter(|&&length| length < end_offset).count();
    slot_lengths.len() < slot_count
        && (1..=tolerance).contains(&short_count)
        && 2 * short_count < slot_lengths.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_tail_that_a_few_files_lack_beside_absent_holders_is_ambiguous() {
        for (short_count, file_count, expected) in [
            (2, 6, true),
            (0, 6, false),
            (3, 6, false),
            (4, 8, false),
            (2, 9, false),
        ] {
            let lengths =
                (0..file_count).map(|slot| (slot, if slot < short_count { 512 } else { 1024 }));
            let is_ambiguous = is_ambiguous_tail(9, 3, lengths, 1024);
            assert_eq!(is_ambiguous, expected, "{short_count} of {file_count}");
        }
    }
}
