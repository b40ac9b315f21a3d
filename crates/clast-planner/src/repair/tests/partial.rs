//! Repair around a range that cannot be decoded.

use super::*;

const UNDECODABLE: Range<u64> = 100..200;

/// Slots 0 to 7 and 47 are down, and slots 8 to 15 are damaged in [`UNDECODABLE`].
fn create_cluster() -> Cluster {
    let mut cluster = Cluster::new(8);
    for slot in &mut cluster.volume.slots[8..16] {
        slot.damaged.insert(UNDECODABLE);
    }
    cluster.fail_holders((0..8).chain([47]));
    cluster
}

#[test]
fn only_the_targets_that_the_survivors_do_not_span_are_omitted() {
    let mut cluster = create_cluster();
    let undecodable = find_undecodable_ranges(cluster.profile, &cluster.topology, &cluster.volume);
    assert!(undecodable.iter().eq([UNDECODABLE]));
    let targets = cluster.draw_due_targets(None, 0);
    for (range, omitted_count) in [(0..100, 0), (UNDECODABLE, 16), (200..VOLUME_LENGTH, 0)] {
        let planner = cluster.get_planner();
        let partial = planner
            .plan_partial_range(
                &targets,
                range.start..VOLUME_LENGTH,
                &AuditedFiles::default(),
            )
            .unwrap();
        assert!(
            partial
                .omitted_slots
                .into_iter()
                .eq((0..omitted_count).map(SlotIndex))
        );
        assert_eq!(
            partial.plan,
            cluster.plan_and_verify(&targets[omitted_count.into()..], range)
        );
    }
}

#[test]
fn a_transfer_waits_instead_of_omitting_the_rest_of_the_slot() {
    let mut cluster = create_cluster();
    let targets = cluster.draw_due_targets(None, 0);
    cluster.fail_holders(16..24);
    for range in [0..100, UNDECODABLE] {
        assert!(
            cluster
                .get_planner()
                .plan_partial_range(&targets, range, &AuditedFiles::default())
                .is_err()
        );
    }
}

#[test]
fn a_retained_file_is_copied_over_its_audited_range_while_its_node_is_up() {
    let mut cluster = create_cluster();
    let targets = &cluster.draw_due_targets(None, 0)[8..9];
    // The node has since received slot 9.
    let retained = vec![crate::RetainedFile {
        slot: SlotIndex(8),
        node: NodeId(9),
        generation: Generation(0),
        ranges: vec![(100, 150)].into(),
    }];
    let files = AuditedFiles {
        retained,
        salvaged: Vec::new(),
    };
    let plan_range = |cluster: &Cluster| {
        cluster
            .get_planner()
            .plan_partial_range(targets, UNDECODABLE, &files)
            .unwrap()
    };
    let partial = plan_range(&cluster);
    assert_eq!(partial.plan.range, 100..150);
    assert!(
        partial.plan.chains[0]
            .iter_edges()
            .eq([(NodeId(9), NodeId(8), 1)])
    );
    assert_eq!(
        partial.substitutions[0].file,
        files.retained[0].get_id(cluster.volume.id)
    );
    cluster.fail_holders([9]);
    assert_eq!(plan_range(&cluster).omitted_slots, [SlotIndex(8)]);
}

#[test]
fn a_salvaged_file_with_a_former_row_of_an_intact_slot_restores_its_neighbours() {
    let mut cluster = create_cluster();
    cluster.volume.slots[46].damaged.insert(UNDECODABLE);
    let targets = &cluster.draw_due_targets(None, 0)[16..];
    let group_rows = Vec::from_iter((40..47).map(|index| cluster.volume.matrix.row(index)));
    let row = clast_codec::draw_combination(&group_rows, &mut cluster.rng);
    let id = cluster.volume.get_slot_file(SlotIndex(40));
    let file = crate::SalvagedFile {
        id,
        node: cluster.add_node(5),
        row,
    };
    let (planner, mut files) = (cluster.get_planner(), AuditedFiles::default());
    let undecodable = RangeSet::from_iter([UNDECODABLE]);
    let partial = planner.plan_partial_range(targets, UNDECODABLE, &files);
    assert_eq!(partial.unwrap().omitted_slots, [46, 47].map(SlotIndex));

    files.salvaged.push((file, undecodable.clone()));
    assert!(planner.can_restore_range(SlotIndex(46), &undecodable, &files));
    assert!(!planner.can_restore_range(SlotIndex(8), &undecodable, &files));
    let partial = planner
        .plan_partial_range(targets, UNDECODABLE, &files)
        .unwrap();
    partial.substitutions[0].apply_to(&mut cluster.volume);
    assert_eq!(partial.plan, cluster.plan_and_verify(targets, UNDECODABLE));
}

#[test]
fn a_record_that_a_returned_file_lacks_is_omitted_although_the_slots_alone_lack_rank() {
    let mut cluster = Cluster::new(8);
    cluster.fail_holders((0..16).chain([46, 47]));
    let targets = &cluster.draw_due_targets(None, 0)[17..];
    let (slot, node, generation) = (SlotIndex(47), cluster.add_node(5), Generation(0));
    let ranges = RangeSet::from(vec![(100, VOLUME_LENGTH)]);
    let retained = crate::RetainedFile {
        slot,
        node,
        generation,
        ranges: ranges.clone(),
    };
    let salvaged = crate::SalvagedFile {
        id: retained.get_id(cluster.volume.id),
        node,
        row: targets[0].row.clone(),
    };
    let planner = cluster.get_planner();
    let result = planner.plan_partial_range(targets, 0..VOLUME_LENGTH, &AuditedFiles::default());
    assert!(result.is_err());
    for files in &[
        AuditedFiles {
            retained: vec![retained],
            salvaged: Vec::new(),
        },
        AuditedFiles {
            retained: Vec::new(),
            salvaged: vec![(salvaged, ranges)],
        },
    ] {
        let partial = planner
            .plan_partial_range(targets, 0..VOLUME_LENGTH, files)
            .unwrap();
        assert_eq!(
            (partial.plan.range, partial.omitted_slots),
            (0..100, vec![slot])
        );
        let partial = planner
            .plan_partial_range(targets, 100..VOLUME_LENGTH, files)
            .unwrap();
        assert_eq!(partial.omitted_slots, []);
    }
}
