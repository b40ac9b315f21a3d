//! Decides whether the nodes that were not compared with the metadata can hide a lost history.
//!
//! Every acknowledged change has a manifest copy in all slots of a volume (I8). If the metadata lacks
//! the change, that copy is in a tail, or in a volume that the table lacks.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_metadata::ClusterView;
use clast_planner::{DiskState, Membership, Node, NodeId, SlotState, Volume};

use super::proof::SlotFileSurvey;

/// Returns the absent nodes if they could hold the only proof of a lost history, and otherwise none.
/// `survey` has given no proof, and has the files of `listed_nodes`.
pub(super) fn list_required_nodes<'a>(
    profile: Profile,
    view: &'a ClusterView,
    survey: &SlotFileSurvey,
    listed_nodes: &BTreeSet<NodeId>,
) -> Vec<&'a Node> {
    // An operator has given up the others.
    let mut absent_nodes = Vec::from_iter(view.topology().nodes().filter(|node| {
        !matches!(node.membership, Membership::Removing | Membership::Removed)
            && (!listed_nodes.contains(&node.id)
                || (node.disks.entries.iter())
                    .any(|disk| matches!(disk.state, DiskState::Stalled | DiskState::Missing)))
    }));
    let absent_ids = BTreeSet::from_iter(absent_nodes.iter().map(|node| node.id));
    let may_hide_copy = |volume: &Volume| {
        let slots = volume.iter_slots().map(|(index, slot)| {
            if absent_ids.contains(&slot.node) {
                SlotEvidence::Absent
            } else if slot.state != SlotState::Active || !listed_nodes.contains(&slot.node) {
                SlotEvidence::Destroyed
            } else if survey.has_tail(volume, index) {
                SlotEvidence::Tail
            } else {
                SlotEvidence::NoTail
            }
        });
        may_hide_tail(profile, &Vec::from_iter(slots), |rows| {
            volume.matrix.is_decodable_from(rows)
        })
    };
    let witness_count = survey.count_nodes_with_unissued_numbers(view);
    if absent_ids.is_empty()
        || !(may_hide_volume(profile, absent_ids.len(), witness_count)
            || view.archive_volumes().any(|volume| may_hide_copy(volume)))
    {
        absent_nodes.clear();
    }
    absent_nodes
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

/// Returns whether a volume that the table lacks can have too few listed holders for a proof.
/// `witness_count` nodes have shown such a file.
fn may_hide_volume(profile: Profile, absent_count: usize, witness_count: usize) -> bool {
    absent_count + profile.tolerance() >= profile.slot_count()
        || (witness_count > 0 && absent_count + witness_count > profile.tolerance())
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
    fn unknown_volume_is_ruled_out_if_a_proof_would_be_visible() {
        for (absent_count, witness_count, expected) in
            [(37, 0, false), (38, 0, true), (9, 1, false), (10, 1, true)]
        {
            let result = may_hide_volume(Profile::DEFAULT, absent_count, witness_count);
            assert_eq!(result, expected, "{absent_count}, {witness_count}");
        }
    }
}
