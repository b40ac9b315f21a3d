use clast_codec::{certify, draw_certified_matrix};
use clast_planner::SlotIndex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const PROFILE: Profile = Profile::SMALL;

/// An entry of 100 bytes in write epoch 1, whose nine files all have `runs`.
fn create_evidence(runs: &[(u32, Range<u64>)]) -> Evidence {
    let matrix = Arc::new(draw_certified_matrix(
        PROFILE,
        &mut ChaCha8Rng::seed_from_u64(1),
    ));
    let slots = (1..=9).map(|number| Slot::new(NodeId(number), Generation(number.into())));
    let mut entry = Volume::new(VolumeId(1), matrix, slots.collect());
    entry.committed_length = 100;
    let files = entry.iter_slots().map(|(index, slot)| VerifiedFile {
        node: slot.node,
        tag_key_id: None,
        id: entry.get_slot_file(index),
        row: entry.matrix.row(index.as_usize()).to_vec(),
        runs: Vec::from_iter(
            runs.iter()
                .map(|(epoch, range)| (WriteEpoch(*epoch), range.clone())),
        ),
    });
    Evidence {
        profile: PROFILE,
        id: entry.id,
        template_matrix: None,
        files: files.collect(),
        listed_nodes: Arc::new(entry.iter_nodes().collect()),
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
fn undecodable_tail_is_doubtful_only_if_most_files_have_it() {
    let mut evidence = create_evidence(&[(1, 0..200)]);
    for index in [0, 1, 3] {
        evidence.files[index].runs[0].1.end = 250;
    }
    let reconciled = evidence.reconcile_volume().unwrap();
    assert_eq!(
        (reconciled.volume.committed_length, reconciled.doubtful_tail),
        (200, None)
    );
    evidence.files.truncate(5);
    assert_eq!(
        evidence.reconcile_volume().unwrap().doubtful_tail,
        Some(200..250)
    );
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
fn range_that_no_file_has_is_a_hole() {
    let reconciled = create_evidence(&[(1, 0..150), (1, 200..300)])
        .reconcile_volume()
        .unwrap();
    assert_eq!(list_bounds(&reconciled.holes), [(150, 200)]);
    assert!(reconciled.volume.released.is_empty());
}

#[test]
fn unknown_volume_is_recovered_exactly_if_its_files_have_full_rank() {
    let complete = create_evidence(&[(1, 0..100)]);
    for mask in 0..1_u32 << PROFILE.slot_count() {
        let has_file = |SlotIndex(slot)| mask & (1 << slot) != 0;
        let mut files = complete.files.clone();
        files.retain(|file| has_file(file.id.slot));
        let rank = Matrix::from_rows(4, files.iter().map(|file| &file.row[..])).compute_rank();
        let evidence = Evidence {
            entry: None,
            template_matrix: None,
            files,
            listed_nodes: Arc::default(),
            ..complete
        };
        let reconciled = evidence.reconcile_volume();
        assert_eq!(reconciled.is_some(), rank == 4, "files {mask:#b}");
        if let Some(Reconciled { volume, .. }) = reconciled {
            certify(PROFILE, &volume.matrix).unwrap();
            assert!(
                volume
                    .iter_slots()
                    .all(|(index, slot)| slot.is_intact() == has_file(index))
            );
        }
    }
}
