//! Decides whether the nodes that were not compared with the metadata can hide a lost history.
//!
//! Every acknowledged change has a manifest copy in all slots of a volume (I8). If the metadata lacks
//! the change, that copy is in a tail, or in a volume that the table lacks.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::{DiskState, Membership, Node, NodeId, SlotState, Volume};

use super::proof::SlotFileSurvey;

/// The nodes that a survey lacks, and what their files could prove.
#[derive(Default)]
pub(super) struct AbsentNodes<'a> {
    pub nodes: Vec<&'a Node>,
    /// Whether they could complete a proof from a known volume, or one that a listed file has begun.
    pub may_complete_proof: bool,
    /// Whether they could be nearly all holders of a volume that the table lacks.
    pub may_hold_unknown_volume: bool,
    /// The volumes with a listed tail that they could make decodable, and with more failed slots than the tolerance.
    pub undecodable_volumes: Vec<&'a Volume>,
}

/// `survey` has given no proof, and has the files of `listed_nodes`.
pub(super) fn assess_absent_nodes<'a>(
    profile: Profile,
    view: &'a ClusterView,
    survey: &SlotFileSurvey,
    listed_nodes: &BTreeSet<NodeId>,
) -> AbsentNodes<'a> {
    // An operator has given up the others.
    let nodes = Vec::from_iter(view.topology().nodes().filter(|node| {
        !matches!(node.membership, Membership::Removing | Membership::Removed)
            && (!listed_nodes.contains(&node.id)
                || (node.disks.entries.iter())
                    .any(|disk| matches!(disk.state, DiskState::Stalled | DiskState::Missing)))
    }));
    if nodes.is_empty() {
        return AbsentNodes::default();
    }
    let absent_ids = BTreeSet::from_iter(nodes.iter().map(|node| node.id));
    let witness_count = survey.count_nodes_with_unissued_numbers(view);
    let mut result = AbsentNodes {
        may_complete_proof: witness_count > 0 && nodes.len() + witness_count > profile.tolerance(),
        may_hold_unknown_volume: nodes.len() + profile.tolerance() >= profile.min_slot_count(),
        undecodable_volumes: Vec::new(),
        nodes,
    };
    // A key that returns with written-off files is inserted by the reconciler, and is no proof.
    for volume in (view.archive_volumes()).filter(|volume| !volume.has_written_off_files()) {
        let mut slots = Vec::from_iter(volume.iter_slots().map(|(index, slot)| {
            // A repair after the finalization does not show what the superseded file has.
            let has_absent_predecessor = volume.finalization.is_some()
                && (volume.retained_files.iter())
                    .any(|file| file.slot == index && absent_ids.contains(&file.node));
            if absent_ids.contains(&slot.node) || has_absent_predecessor {
                SlotEvidence::Absent
            } else if slot.state != SlotState::Active || !listed_nodes.contains(&slot.node) {
                SlotEvidence::Destroyed
            } else if survey.has_tail(volume, index) {
                SlotEvidence::Tail
            } else {
                SlotEvidence::NoTail
            }
        }));
        let is_decodable = |rows| volume.matrix.is_decodable_from(rows);
        if may_hide_tail(profile, &slots, is_decodable) {
            result.may_complete_proof = true;
            // A slot has not failed if its holder lacks only another disk.
            for (index, slot) in volume.iter_slots() {
                let has_tail = survey.has_tail(volume, index);
                // A complete listing need not have the file of an empty volume.
                let is_listed = survey.is_in_incomplete_listing(volume, index)
                    || (listed_nodes.contains(&slot.node)
                        && (has_tail || volume.committed_length > 0));
                let is_disk_down = (view.topology().get_node(slot.node))
                    .is_some_and(|node| node.is_disk_down(slot.generation));
                if is_listed && !is_disk_down && slot.state == SlotState::Active {
                    slots[index.as_usize()] = match has_tail {
                        true => SlotEvidence::Tail,
                        false => SlotEvidence::NoTail,
                    };
                }
            }
            // An operator has accepted that the keys of such a volume are missing.
            let is_accepted = volume.is_unreconciled() || volume.finalization.is_some();
            if is_tail_suspicious(profile, &slots) && !is_accepted {
                result.undecodable_volumes.push(volume);
            }
        }
    }
    result
}

/// What the file of a slot shows about the records beyond the committed length.
#[derive(Clone, Copy, PartialEq)]
enum SlotEvidence {
    NoTail,
    Tail,
    Absent,
    Destroyed,
}

/// Returns whether a committed tail is possible that only the absent `slots` would make decodable.
fn may_hide_tail(
    profile: Profile,
    slots: &[SlotEvidence],
    is_decodable: impl Fn(Vec<usize>) -> bool,
) -> bool {
    let select_rows = |kinds: &[SlotEvidence]| {
        Vec::from_iter((0..slots.len()).filter(|&index| kinds.contains(&slots[index])))
    };
    select_rows(&[SlotEvidence::NoTail]).len() <= profile.tolerance()
        && !is_decodable(select_rows(&[SlotEvidence::Tail]))
        && is_decodable(select_rows(&[SlotEvidence::Tail, SlotEvidence::Absent]))
}

/// Returns whether one of `slots` has a tail, and more have failed than the tolerance. With fewer failures, a tail
/// is undecodable only because running holders lack it, so it was never committed.
fn is_tail_suspicious(profile: Profile, slots: &[SlotEvidence]) -> bool {
    let failed_slots = (slots.iter())
        .filter(|slot| matches!(slot, SlotEvidence::Absent | SlotEvidence::Destroyed));
    slots.contains(&SlotEvidence::Tail) && failed_slots.count() > profile.tolerance()
}

#[cfg(test)]
mod tests {
    use super::SlotEvidence::{Absent, Destroyed, NoTail, Tail};
    use super::*;

    #[test]
    fn tail_is_ruled_out_by_enough_files_without_it_or_by_its_examination() {
        let profile = Profile::DEFAULT;
        for (counts, expected) in [
            ([11, 0, 37, 0], false),
            ([10, 0, 38, 0], true),
            ([0, 32, 16, 0], false),
            ([0, 31, 17, 0], true),
            ([0, 0, 31, 17], false),
        ] {
            let kinds = [NoTail, Tail, Absent, Destroyed].into_iter().zip(counts);
            let slots = Vec::from_iter(kinds.flat_map(|(kind, count)| vec![kind; count]));
            let is_decodable = |rows: Vec<usize>| rows.len() >= profile.symbol_count();
            let result = may_hide_tail(profile, &slots, is_decodable);
            assert_eq!(result, expected, "{counts:?}");
        }
    }

    #[test]
    fn tail_is_suspicious_only_with_more_failed_slots_than_the_tolerance() {
        for (counts, expected) in [
            ([8, 30, 10, 0], false),
            ([7, 30, 10, 1], true),
            ([0, 1, 47, 0], true),
            ([10, 0, 38, 0], false),
        ] {
            let kinds = [NoTail, Tail, Absent, Destroyed].into_iter().zip(counts);
            let slots = Vec::from_iter(kinds.flat_map(|(kind, count)| vec![kind; count]));
            let result = is_tail_suspicious(Profile::DEFAULT, &slots);
            assert_eq!(result, expected, "{counts:?}");
        }
    }
}
