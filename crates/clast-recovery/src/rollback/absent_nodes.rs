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
pub(super) struct AbsentNodes<'a> {
    pub nodes: Vec<&'a Node>,
    /// Whether they could complete a proof from a known volume, or one that a listed file has begun.
    pub may_complete_proof: bool,
    /// Whether they could be nearly all holders of a volume that the table lacks.
    pub may_hold_unknown_volume: bool,
    /// The volumes in which the listed files can neither rule out nor decode a committed tail, unless an
    /// operator has accepted that. Each has the number of those files.
    pub unchecked_volumes: Vec<(&'a Volume, usize)>,
}

/// `survey` has given no proof, and has the files of `listed_nodes`.
pub(super) fn assess_absent_nodes<'a>(
    profile: Profile,
    view: &'a ClusterView,
    survey: &SlotFileSurvey,
    listed_nodes: &BTreeSet<NodeId>,
) -> AbsentNodes<'a> {
    let nodes = Vec::from_iter(view.topology().nodes().filter(|node| {
        !is_given_up(node)
            && (!listed_nodes.contains(&node.id)
                || (node.disks.entries.iter())
                    .any(|disk| matches!(disk.state, DiskState::Stalled | DiskState::Missing)))
    }));
    let absent_ids = BTreeSet::from_iter(nodes.iter().map(|node| node.id));
    let witness_count = survey.count_nodes_with_unissued_numbers(view);
    let mut result = AbsentNodes {
        may_complete_proof: witness_count > 0 && nodes.len() + witness_count > profile.tolerance(),
        may_hold_unknown_volume: nodes.len() + profile.tolerance() >= profile.min_slot_count(),
        unchecked_volumes: Vec::new(),
        nodes,
    };
    // A key that returns with written-off files is inserted by the reconciler, and is no proof.
    for volume in (view.archive_volumes()).filter(|volume| !volume.has_written_off_files()) {
        let slots = Vec::from_iter(volume.iter_slots().map(|(index, slot)| {
            let has_tail = survey.has_tail(volume, index);
            let holder = view.topology().get_node(slot.node);
            // A complete listing need not have the file of an empty volume.
            let is_listed = survey.is_in_incomplete_listing(volume, index)
                || (listed_nodes.contains(&slot.node)
                    && (!absent_ids.contains(&slot.node)
                        || has_tail
                        || volume.committed_length > 0));
            // A slot has not failed if its holder lacks only another disk.
            let is_shown = is_listed
                && slot.state == SlotState::Active
                && !holder.is_some_and(|node| node.is_disk_down(slot.generation));
            // A repair after the finalization does not show what the superseded file has.
            let has_absent_predecessor = volume.finalization.is_some()
                && (volume.retained_files.iter())
                    .any(|file| file.slot == index && absent_ids.contains(&file.node));
            if has_absent_predecessor || (!is_shown && absent_ids.contains(&slot.node)) {
                SlotEvidence::Absent
            } else if is_shown && has_tail {
                SlotEvidence::Tail
            } else if is_shown {
                SlotEvidence::NoTail
            } else if holder.is_none_or(is_given_up) {
                SlotEvidence::GivenUp
            } else {
                SlotEvidence::Destroyed
            }
        }));
        let is_decodable = |rows| volume.matrix.is_decodable_from(rows);
        result.may_complete_proof |=
            may_hide_tail(profile, &slots, &[SlotEvidence::Absent], is_decodable);
        let file_count = count_slots(&slots, &[SlotEvidence::Tail, SlotEvidence::NoTail]);
        let failures = [SlotEvidence::Absent, SlotEvidence::Destroyed];
        // With fewer failures, a tail is undecodable only because running holders lack it, so it was never committed.
        if slots.len() - file_count > profile.tolerance()
            && may_hide_tail(profile, &slots, &failures, is_decodable)
            && !is_loss_accepted(view, volume)
        {
            result.unchecked_volumes.push((volume, file_count));
        }
    }
    result
}

/// Returns whether an operator has requested the removal of `node`.
fn is_given_up(node: &Node) -> bool {
    matches!(node.membership, Membership::Removing | Membership::Removed)
}

/// Returns whether an operator has accepted that keys or records of `volume` are missing.
pub(super) fn is_loss_accepted(view: &ClusterView, volume: &Volume) -> bool {
    let acknowledged = view.get_acknowledged_loss(volume.id).ranges;
    volume.is_unreconciled()
        || volume.finalization.is_some()
        || (!acknowledged.is_empty() && !volume.has_all_slots(view.topology()))
}

/// What the file of a slot shows about the records beyond the committed length.
#[derive(Clone, Copy, PartialEq)]
enum SlotEvidence {
    NoTail,
    Tail,
    /// Its node or its disk may return.
    Absent,
    /// Its node runs with all its disks, and has lost the file.
    Destroyed,
    /// Its node is being removed, and has not shown the file.
    GivenUp,
}

fn count_slots(slots: &[SlotEvidence], kinds: &[SlotEvidence]) -> usize {
    slots.iter().filter(|slot| kinds.contains(slot)).count()
}

/// Returns whether a committed tail is possible that only the `slots` of the `hidden` kinds would make decodable.
fn may_hide_tail(
    profile: Profile,
    slots: &[SlotEvidence],
    hidden: &[SlotEvidence],
    is_decodable: impl Fn(Vec<usize>) -> bool,
) -> bool {
    let select_rows = |hidden: &[SlotEvidence]| {
        let is_selected = |slot| slot == SlotEvidence::Tail || hidden.contains(&slot);
        Vec::from_iter((0..slots.len()).filter(|&index| is_selected(slots[index])))
    };
    count_slots(slots, &[SlotEvidence::NoTail]) <= profile.tolerance()
        && !is_decodable(select_rows(&[]))
        && is_decodable(select_rows(hidden))
}

#[cfg(test)]
mod tests {
    use super::SlotEvidence::{Absent, Destroyed, GivenUp, NoTail, Tail};
    use super::*;

    #[test]
    fn tail_is_ruled_out_by_enough_files_without_it_or_by_its_examination() {
        let profile = Profile::DEFAULT;
        for (counts, expected) in [
            ([11, 0, 37, 0, 0], [false, false]),
            ([10, 0, 38, 0, 0], [true, true]),
            ([0, 0, 48, 0, 0], [true, true]),
            ([0, 32, 16, 0, 0], [false, false]),
            ([0, 31, 17, 0, 0], [true, true]),
            ([0, 0, 31, 17, 0], [false, true]),
            ([0, 0, 31, 0, 17], [false, false]),
        ] {
            let kinds = [NoTail, Tail, Absent, Destroyed, GivenUp].into_iter();
            let slots = kinds
                .zip(counts)
                .flat_map(|(kind, count)| vec![kind; count]);
            let slots = Vec::from_iter(slots);
            let is_decodable = |rows: Vec<usize>| rows.len() >= profile.symbol_count();
            let results = [&[Absent][..], &[Absent, Destroyed]]
                .map(|hidden| may_hide_tail(profile, &slots, hidden, is_decodable));
            assert_eq!(results, expected, "{counts:?}");
        }
    }
}
