use clast_codec::{certify, draw_certified_matrix};
use clast_planner::{Node, SiteId, SlotIndex, Topology};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::wait_reasons::{WaitReason, find_awaited_files};

const PROFILE: Profile = Profile::SMALL;

/// An entry of 100 bytes in write epoch 1, whose nine files all have `runs`.
fn create_evidence(runs: &[(u32, Range<u64>)]) -> Evidence {
    let matrix = Arc::new(draw_certified_matrix(
        PROFILE.group_layout(),
        &mut ChaCha8Rng::seed_from_u64(1),
    ));
    let slots = (1..=9).map(|number| Slot::new(NodeId(number), Generation(number.into())));
    let mut entry = Volume::new(VolumeId(1), matrix, slots.collect());
    entry.committed_length = 100;
    let files = entry.iter_slots().map(|(index, slot)| VerifiedFile {
        node: slot.node,
        tag_key_id: None,
        data_ranges: RangeSet::default(),
        witnessed_length: Some(runs.last().map_or(0, |(_, range)| range.end)),
        marks_unfinished_transfer: false,
        id: entry.get_slot_file(index),
        row: entry.matrix.row(index.as_usize()).to_vec(),
        runs: Vec::from_iter(
            runs.iter()
                .map(|(epoch, range)| (WriteEpoch(*epoch), range.clone())),
        ),
    });
    Evidence {
        profile: PROFILE,
        layout: PROFILE.group_layout(),
        id: entry.id,
        template_matrix: None,
        files: files.collect(),
        listed_nodes: Arc::new(entry.iter_nodes().collect()),
        listed_files: BTreeSet::new(),
        oldest_generations: Arc::default(),
        entry: Some(Arc::new(entry)),
    }
}

fn list_bounds(ranges: &RangeSet) -> Vec<(u64, u64)> {
    ranges
        .iter()
        .map(|range| (range.start, range.end))
        .collect()
}

#[test]
fn old_disk_neither_shortens_the_volume_nor_keeps_its_overwritten_tail() {
    let mut evidence = create_evidence(&[(1, 0..80), (3, 80..300)]);
    evidence.files[0].runs = vec![(WriteEpoch(1), 0..100)];
    let volume = evidence.reconcile_volume().unwrap().volume;
    assert_eq!(volume.committed_length, 300);
    assert_eq!(
        volume.write_epochs,
        [(WriteEpoch(1), 0), (WriteEpoch(3), 80)]
    );
    assert_eq!(list_bounds(&volume.slots[0].damaged), [(80, 300)]);
    assert!(volume.slots[1..].iter().all(Slot::is_intact));
}

#[test]
fn undecodable_tail_is_kept_if_absent_files_can_complete_it_and_reported_if_most_have_it() {
    let mut evidence = create_evidence(&[(1, 0..200)]);
    for index in [0, 1, 3] {
        evidence.files[index].runs[0].1.end = 250;
    }
    for (file_count, length, is_provisional, unexplained) in [
        (9, 200, false, vec![]),
        (7, 200, true, vec![]),
        (5, 250, true, vec![(200, 250)]),
    ] {
        evidence.files.truncate(file_count);
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(reconciled.volume.committed_length, length);
        assert_eq!(reconciled.is_provisional, is_provisional);
        assert_eq!(list_bounds(&reconciled.unexplained_holes), unexplained);
    }
}

#[test]
fn files_of_unfinished_transfers_do_not_hide_the_tail() {
    // Only a header of this version shows that its transfer is unfinished.
    for (witnessed_length, absent_slots, unexplained) in [
        (Some(40), vec![4, 7], (40, 100)),
        (None, vec![4, 7], (40, 100)),
        (None, vec![2, 4, 5, 7, 8], (40, u64::MAX)),
    ] {
        let mut evidence = create_evidence(&[(1, 0..100)]);
        evidence.entry = None;
        for index in [0, 1, 3, 6] {
            let file = &mut evidence.files[index];
            file.id.generation.0 += 20;
            file.runs[0].1.end = 40;
            file.witnessed_length = witnessed_length;
        }
        (evidence.files).retain(|file| !absent_slots.contains(&file.id.slot.0));
        let reconciled = evidence.reconcile_volume().unwrap();
        assert!(reconciled.is_provisional);
        assert_eq!(list_bounds(&reconciled.unexplained_holes), [unexplained]);
    }
}

#[test]
fn replacement_with_only_holes_is_evidence_although_its_slot_is_lost() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    evidence.files[0].id.generation.0 += 20;
    evidence.files[0].runs.clear();
    let Reconciled { volume, holes, .. } = evidence.reconcile_volume().unwrap();
    assert_eq!(volume.slots[0].state, SlotState::Lost);
    let expected = (SlotIndex(0), vec![(0, 100)].into());
    assert_eq!(holes.empty_slots, [expected].into());
}

#[test]
fn holder_that_missed_the_first_append_keeps_its_slot() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    Arc::make_mut(evidence.entry.as_mut().unwrap()).committed_length = 0;
    evidence.files[0].runs.clear();
    evidence.files[0].witnessed_length = Some(0);
    let slot = &evidence.reconcile_volume().unwrap().volume.slots[0];
    assert_eq!(slot.state, SlotState::Active);
    assert_eq!(list_bounds(&slot.damaged), [(0, 100)]);
}

#[test]
fn volume_is_empty_only_if_more_files_than_the_tolerance_witness_it() {
    let mut evidence = create_evidence(&[]);
    Arc::make_mut(evidence.entry.as_mut().unwrap()).committed_length = 0;
    for witness_count in (0..PROFILE.group_layout().slot_count()).rev() {
        evidence.files[witness_count].witnessed_length = None;
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(
            reconciled.is_provisional,
            witness_count <= PROFILE.tolerance()
        );
        assert!(reconciled.volume.slots.iter().all(Slot::is_intact));
    }
}

#[test]
fn complete_replacement_is_adopted_and_a_partial_one_is_not() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    for (index, end) in [(0, 100), (1, 50)] {
        let mut replacement = evidence.files[index].clone();
        replacement.node.0 += 20;
        replacement.id.generation.0 += 20;
        replacement.runs[0].1.end = end;
        evidence.files.push(replacement);
    }
    let slots = evidence.reconcile_volume().unwrap().volume.slots;
    assert_eq!(slots[0], Slot::new(NodeId(21), Generation(21)));
    assert_eq!(slots[1], Slot::new(NodeId(2), Generation(2)));
}

#[test]
fn returned_file_with_a_superseded_row_blocks_neither_its_slot_nor_the_reconciliation() {
    let mut evidence = create_evidence(&[(1, 0..40), (1, 60..100)]);
    // Three holders missed the release of 40..60, and so did an earlier file of slot 6.
    let mut superseded = evidence.files[6].clone();
    (superseded.node, superseded.id.generation) = (NodeId(20), Generation(0));
    superseded.row[0] ^= 1;
    evidence.files.push(superseded);
    for index in [0, 1, 3, 9] {
        evidence.files[index].runs = vec![(WriteEpoch(1), 0..100)];
    }
    let reconciled = evidence.reconcile_volume().unwrap();
    let slot = &reconciled.volume.slots[6];
    assert_eq!((slot.state, slot.node), (SlotState::Active, NodeId(7)));
    assert!(reconciled.is_provisional);

    let entry = Arc::make_mut(evidence.entry.as_mut().unwrap());
    entry.unreferenced.insert(40..60);
    assert!(!evidence.reconcile_volume().unwrap().is_provisional);
    evidence.files.remove(2);
    assert!(evidence.reconcile_volume().unwrap().is_provisional);
}

#[test]
fn unreachable_holder_stays_active_only_if_the_volume_has_not_grown() {
    for (end, expected) in [(100, SlotState::Active), (200, SlotState::Lost)] {
        let mut evidence = create_evidence(&[(1, 0..end)]);
        evidence.files.remove(0);
        Arc::make_mut(&mut evidence.listed_nodes).remove(&NodeId(1));
        assert_eq!(
            evidence.reconcile_volume().unwrap().volume.slots[0].state,
            expected
        );
    }
}

#[test]
fn hole_is_unreferenced_only_if_absent_files_cannot_fill_it() {
    let mut evidence = create_evidence(&[(1, 0..150), (1, 200..300)]);
    for (file_count, unreferenced) in [(9, vec![(150, 200)]), (6, vec![(150, 200)]), (4, vec![])] {
        evidence.files.truncate(file_count);
        let reconciled = evidence.reconcile_volume().unwrap();
        assert!(reconciled.holes.undecodable.covers(&(150..200)));
        assert_eq!(reconciled.is_provisional, unreferenced.is_empty());
        assert_eq!(list_bounds(&reconciled.holes.unreferenced), unreferenced);
        assert!(reconciled.volume.released.is_empty());
    }
}

#[test]
fn unknown_volume_is_provisional_unless_its_files_have_full_rank() {
    let complete = create_evidence(&[(1, 0..100)]);
    for mask in 1..1_u32 << PROFILE.group_layout().slot_count() {
        let has_file = |SlotIndex(slot)| mask & (1 << slot) != 0;
        let mut files = complete.files.clone();
        files.retain(|file| has_file(file.id.slot));
        let rank = Matrix::from_rows(4, files.iter().map(|file| &file.row[..])).compute_rank();
        let evidence = Evidence {
            entry: None,
            template_matrix: None,
            files,
            listed_nodes: Arc::default(),
            listed_files: BTreeSet::new(),
            oldest_generations: Arc::default(),
            ..complete
        };
        let Reconciled {
            volume,
            is_decodable,
            is_provisional,
            ..
        } = evidence.reconcile_volume().unwrap();
        assert_eq!(
            (is_decodable, is_provisional),
            (rank == 4, rank < 4),
            "files {mask:#b}"
        );
        certify(PROFILE.group_layout(), &volume.matrix).unwrap();
        assert!(
            volume
                .iter_slots()
                .all(|(index, slot)| slot.is_intact() == has_file(index))
        );
    }
}

#[test]
fn superseded_files_that_fill_a_hole_are_retained_whether_reachable_or_not() {
    let mut evidence = create_evidence(&[(1, 0..40), (1, 60..100)]);
    for index in [0, 1, 3, 6] {
        let mut superseded = evidence.files[index].clone();
        superseded.id.generation.0 += 20;
        superseded.runs = vec![(WriteEpoch(1), 0..70)];
        evidence.listed_files.insert(superseded.id);
        evidence.files.push(superseded);
    }
    for (file_count, undecodable) in [(13, vec![]), (9, vec![(40, 60)])] {
        evidence.files.truncate(file_count);
        let Reconciled { volume, holes, .. } = evidence.reconcile_volume().unwrap();
        assert_eq!(list_bounds(&holes.undecodable), undecodable);
        assert!(holes.unreferenced.is_empty());
        assert_eq!(volume.retained_files.len(), 4);
        assert_eq!(list_bounds(&volume.retained_files[0].ranges), [(40, 60)]);
        evidence.entry = Some(Arc::new(volume));
    }
}

#[test]
fn hole_is_unreferenced_once_the_files_of_unknown_holders_have_returned() {
    let mut evidence = create_evidence(&[(1, 0..40), (1, 60..100)]);
    let placeholders = (4..9).map(|slot| RetainedFile {
        slot: SlotIndex(slot),
        node: NodeId::default(),
        generation: Generation(20),
        ranges: vec![(40, 60)].into(),
    });
    Arc::make_mut(evidence.entry.as_mut().unwrap()).retained_files = placeholders.collect();
    for (file_count, unreferenced) in [(9, vec![(40, 60)]), (4, vec![])] {
        evidence.files.truncate(file_count);
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(reconciled.is_provisional, unreferenced.is_empty());
        assert_eq!(list_bounds(&reconciled.holes.unreferenced), unreferenced);
    }
}

#[test]
fn retained_file_counts_unless_its_node_lacks_it_and_most_other_slots_have_the_hole() {
    let mut evidence = create_evidence(&[(1, 0..40), (1, 60..100)]);
    let files = Vec::from_iter((3..9).map(|slot| RetainedFile {
        slot: SlotIndex(slot),
        node: NodeId(20),
        generation: Generation(20),
        ranges: vec![(40, 60)].into(),
    }));
    let ids = BTreeSet::from_iter(files.iter().map(|file| file.get_id(evidence.id)));
    Arc::make_mut(evidence.entry.as_mut().unwrap()).retained_files = files;
    assert!(evidence.reconcile_volume().unwrap().is_provisional);
    Arc::make_mut(&mut evidence.listed_nodes).insert(NodeId(20));
    assert!(!evidence.reconcile_volume().unwrap().is_provisional);
    // The node has the files, but their audits failed.
    evidence.listed_files = ids;
    assert!(evidence.reconcile_volume().unwrap().is_provisional);
    // Its disk is unmounted, and most other slots have the record.
    evidence.listed_files.clear();
    for file in &mut evidence.files[..2] {
        file.runs = vec![(WriteEpoch(1), 0..100)];
    }
    let reconciled = evidence.reconcile_volume().unwrap();
    assert!(reconciled.is_provisional && reconciled.explained_holes.is_empty());
}

#[test]
fn hole_is_explained_only_if_more_files_than_the_tolerance_extend_beyond_it() {
    let mut evidence = create_evidence(&[(1, 0..150), (1, 200..300)]);
    evidence.files[0].witnessed_length = Some(150);
    for witness_count in (1..PROFILE.group_layout().slot_count() - 1).rev() {
        evidence.files[witness_count + 1].witnessed_length = None;
        let holes = evidence.reconcile_volume().unwrap().explained_holes;
        assert_eq!(
            holes.covers(&(150..200)),
            witness_count > PROFILE.tolerance()
        );
    }
}

#[test]
fn uncommitted_tail_of_an_earlier_run_is_unreferenced_once_every_file_is_reachable() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    for file in &mut evidence.files[..4] {
        file.runs[0].1.end = 150;
        file.witnessed_length = Some(150);
    }
    let mut earlier = evidence.clone();
    earlier.entry = None;
    earlier.files.truncate(6);
    let mut entry = earlier.reconcile_volume().unwrap().volume;
    assert_eq!(entry.committed_length, 150);
    let last = WriteEpoch(clast_planner::epochs::WRITE_EPOCHS_PER_EPOCH).skip_unreserved();
    entry.write_epochs.push((WriteEpoch(last.0 + 1), 150));
    assert!(entry.is_unreconciled());
    evidence.entry = Some(Arc::new(entry));
    let reconciled = evidence.reconcile_volume().unwrap();
    assert!(!reconciled.is_provisional);
    assert_eq!(list_bounds(&reconciled.holes.unreferenced), [(100, 150)]);
}

/// Returns the reason in a cluster of the nine holders.
fn find_wait_reason(evidence: &Evidence) -> Option<WaitReason> {
    let mut topology = Topology::default();
    for number in 1..=9 {
        topology.insert_node(Node::new(
            NodeId(number),
            format!("node-{number}"),
            SiteId(1),
        ));
    }
    find_awaited_files(&topology, evidence, &evidence.reconcile_volume().unwrap())
}

#[test]
fn records_with_a_superseded_row_are_not_awaited_once_every_file_has_returned() {
    // Four files have a released range or an uncommitted tail, but the row of one has been replaced.
    // It cannot become its slot again, because its node now holds slot 0 (I3).
    for common_runs in [&[(1, 0..40), (1, 60..150)][..], &[(1, 0..100)]] {
        let mut evidence = create_evidence(common_runs);
        let mut superseded = evidence.files[6].clone();
        (superseded.node, superseded.id.generation) = (NodeId(1), Generation(0));
        superseded.row[0] ^= 1;
        evidence.files.push(superseded);
        for index in [0, 1, 3, 9] {
            let start = if index == 9 { 20 } else { 0 };
            evidence.files[index].runs = vec![(WriteEpoch(1), start..150)];
            evidence.files[index].witnessed_length = Some(150);
        }
        assert!(evidence.reconcile_volume().unwrap().is_provisional);
        assert_eq!(find_wait_reason(&evidence), None);

        Arc::make_mut(&mut evidence.listed_nodes).remove(&NodeId(3));
        let expected = WaitReason::AbsentNodes("node-3".to_owned());
        assert_eq!(find_wait_reason(&evidence), Some(expected));
        evidence.files.remove(2);
        let expected = WaitReason::MissingFiles("2".to_owned());
        assert_eq!(find_wait_reason(&evidence), Some(expected));
    }
}

#[test]
fn volume_without_files_is_awaited_unless_enough_holders_have_their_old_disks() {
    let mut evidence = create_evidence(&[]);
    evidence.files.clear();
    for number in 1..=9 {
        Arc::make_mut(&mut evidence.oldest_generations).insert(NodeId(number), Generation(1));
        for length in [0, 100] {
            Arc::make_mut(evidence.entry.as_mut().unwrap()).committed_length = length;
            assert_eq!(
                find_wait_reason(&evidence).is_none(),
                length == 0 && number as usize > PROFILE.tolerance()
            );
        }
    }
}

#[test]
fn interrupted_first_append_stays_uncommitted_when_empty_files_are_lost() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    evidence.entry = None;
    let is_uncommitted =
        |evidence: &Evidence| evidence.is_uncommitted(&evidence.reconcile_volume().unwrap());
    evidence.files[4].runs.clear();
    evidence.files[4].witnessed_length = Some(0);
    for (file_count, expected) in [(9, false), (5, true), (4, false)] {
        evidence.files.truncate(file_count);
        assert_eq!(is_uncommitted(&evidence), expected, "{file_count} files");
    }
}

#[test]
fn release_that_holders_missed_is_a_loss_only_if_it_may_hold_a_manifest_copy() {
    for (data_ranges, unexplained) in [(vec![(0, 100)], vec![]), (vec![(0, 50)], vec![(50, 100)])] {
        let mut evidence = create_evidence(&[(1, 0..100)]);
        evidence.files.truncate(6);
        for file in &mut evidence.files[..3] {
            file.data_ranges = data_ranges.clone().into();
        }
        for file in &mut evidence.files[3..] {
            file.runs.clear();
        }
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(list_bounds(&reconciled.unexplained_holes), unexplained);
        assert_eq!(reconciled.has_only_released_holes, unexplained.is_empty());
        assert!(reconciled.is_provisional && reconciled.holes.unreferenced.is_empty());
    }
}

#[test]
fn tail_is_uncommitted_if_more_files_of_its_write_epoch_than_the_tolerance_end_before_it() {
    for (tail_epoch, uncommitted) in [(1, vec![(80, 100)]), (2, vec![])] {
        let mut evidence = create_evidence(&[(1, 0..80)]);
        for file in &mut evidence.files[..3] {
            file.runs.push((WriteEpoch(tail_epoch), 80..100));
            file.witnessed_length = Some(100);
        }
        let entry = Arc::make_mut(evidence.entry.as_mut().unwrap());
        entry.unreconciled = true;
        (entry.write_epochs).extend((tail_epoch > 1).then_some((WriteEpoch(tail_epoch), 80)));
        let holes = evidence.reconcile_volume().unwrap().holes;
        assert_eq!(list_bounds(&holes.undecodable), [(80, 100)]);
        assert_eq!(list_bounds(&holes.uncommitted), uncommitted);
    }
}

#[test]
fn tail_that_more_repaired_files_than_the_tolerance_lack_is_no_loss() {
    let mut evidence = create_evidence(&[(1, 0..80)]);
    evidence.entry = None;
    evidence.files.truncate(7);
    for file in &mut evidence.files[..3] {
        (file.runs[0].1.end, file.witnessed_length) = (100, Some(100));
    }
    for file in &mut evidence.files[3..] {
        file.id.generation.0 += 100;
        file.marks_unfinished_transfer = true;
    }
    let holes = evidence.reconcile_volume().unwrap().unexplained_holes;
    assert!(
        holes.is_empty(),
        "an uncommitted tail is reported as a loss"
    );
    // The short files may have been superseded before a later write epoch.
    for file in &mut evidence.files[..3] {
        file.runs = vec![(WriteEpoch(1), 0..80), (WriteEpoch(2), 80..100)];
    }
    let holes = evidence.reconcile_volume().unwrap().unexplained_holes;
    assert_eq!(list_bounds(&holes), [(80, 100)]);
}

#[test]
fn undecodable_tail_of_a_staging_volume_loses_no_absent_slot() {
    let mut evidence = create_evidence(&[(1, 0..120)]);
    evidence.id = VolumeId(VolumeId::STAGING_BASE.0 + 1);
    evidence.files.truncate(3);
    evidence.listed_nodes = Arc::new(evidence.files.iter().map(|file| file.node).collect());
    let volume = evidence.reconcile_volume().unwrap().volume;
    assert_eq!(volume.committed_length, 100);
    assert!(volume.slots.iter().all(Slot::is_intact));
}

#[test]
fn deleted_retained_file_is_not_awaited_for_a_marked_release() {
    for (unreferenced, awaited_slots) in [(vec![], vec![8]), (vec![(40, 60)], vec![])] {
        let mut evidence = create_evidence(&[(1, 0..40), (1, 60..100)]);
        for index in [0, 1, 3] {
            evidence.files[index].runs = vec![(WriteEpoch(1), 0..100)];
        }
        let entry = Arc::make_mut(evidence.entry.as_mut().unwrap());
        entry.unreferenced = unreferenced.into();
        entry.unreconciled = true;
        entry.retained_files.push(RetainedFile {
            slot: SlotIndex(8),
            node: NodeId::default(),
            generation: Generation(1),
            ranges: vec![(40, 60)].into(),
        });
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(reconciled.awaited_slots, awaited_slots);
    }
}

#[test]
fn wiped_file_is_not_awaited_for_a_first_append_that_most_holders_lack() {
    for (write_epoch, awaited_slots) in [(1, vec![]), (2, vec![0])] {
        let mut evidence = create_evidence(&[]);
        Arc::make_mut(evidence.entry.as_mut().unwrap()).committed_length = 0;
        for index in [3, 4, 7] {
            evidence.files[index].runs = vec![(WriteEpoch(write_epoch), 0..100)];
            evidence.files[index].witnessed_length = Some(100);
        }
        evidence.files.remove(0);
        let reconciled = evidence.reconcile_volume().unwrap();
        assert!(reconciled.is_provisional);
        assert_eq!(reconciled.awaited_slots, awaited_slots);
    }
}

#[test]
fn deleted_retained_file_is_not_awaited_for_an_adopted_tail_that_was_never_committed() {
    for (short_slots, awaited_slots) in [
        (&[1, 2, 5, 6, 7, 8][..], vec![]),
        (&[1, 2, 6], vec![6, 7, 8]),
    ] {
        // The other slots of 1, 2, 5, 6, 7 and 8 have a hole at 80..100.
        let mut evidence = create_evidence(&[(1, 0..100)]);
        for index in [1, 2, 5, 6, 7, 8] {
            evidence.files[index].runs[0].1.end = 80;
        }
        for &index in short_slots {
            evidence.files[index].witnessed_length = Some(80);
        }
        let entry = Arc::make_mut(evidence.entry.as_mut().unwrap());
        entry.unreconciled = true;
        entry.retained_files.extend((6..9).map(|slot| RetainedFile {
            slot: SlotIndex(slot),
            node: NodeId(1),
            generation: Generation(0),
            ranges: vec![(80, 100)].into(),
        }));
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(list_bounds(&reconciled.holes.undecodable), [(80, 100)]);
        assert_eq!(reconciled.awaited_slots, awaited_slots);
    }
}

#[test]
fn released_volume_gets_no_entry_when_some_of_its_released_files_are_lost() {
    // A shorter file may have been replaced before the other records were appended.
    for (released_length, expected) in [(100, true), (40, false)] {
        let mut evidence = create_evidence(&[(1, 0..100)]);
        evidence.entry = None;
        evidence.files.truncate(5);
        for index in [2, 4] {
            evidence.files[index].runs.clear();
            evidence.files[index].witnessed_length = Some(released_length);
        }
        let reconciled = evidence.reconcile_volume().unwrap();
        assert_eq!(reconciled.volume.committed_length, 100);
        assert_eq!(evidence.is_uncommitted(&reconciled), expected);
    }
}

#[test]
#[should_panic(expected = "the uncommitted tail is reported")]
fn known_issue_tail_that_few_replaced_slots_lack_is_no_loss() {
    let mut evidence = create_evidence(&[(1, 0..100)]);
    Arc::make_mut(evidence.entry.as_mut().unwrap()).committed_length = 80;
    for index in [1, 2, 6] {
        let file = &mut evidence.files[index];
        file.id.generation.0 += 20;
        file.runs[0].1.end = 80;
        file.witnessed_length = Some(80);
        file.marks_unfinished_transfer = true;
    }
    evidence.files.truncate(7);
    // Slots 0, 3, 4 and 5 have rank 3.
    let reconciled = evidence.reconcile_volume().unwrap();
    assert!(
        reconciled.unexplained_holes.is_empty(),
        "the uncommitted tail is reported"
    );
}
