//! Repair through cross groups, and in several commits.

use clast_codec::{LayoutKind, SlotSet, certify_update};

use super::*;

fn get_grid(profile: Profile) -> Layout {
    profile.get_layout(LayoutKind::Grid).unwrap()
}

static GRID_MATRIX: LazyLock<Matrix> = LazyLock::new(|| {
    draw_certified_matrix(
        get_grid(Profile::DEFAULT),
        &mut ChaCha8Rng::seed_from_u64(1),
    )
});

impl Cluster {
    fn with_grid(profile: Profile, spare_count_per_site: usize) -> Self {
        let matrix = if profile == Profile::DEFAULT {
            GRID_MATRIX.clone()
        } else {
            draw_certified_matrix(get_grid(profile), &mut ChaCha8Rng::seed_from_u64(1))
        };
        Self::with_matrix(get_grid(profile), matrix, spare_count_per_site)
    }

    /// Returns the targets of the next commit, with rows that are not certified.
    fn draw_next_targets(&mut self, draw_index: u64) -> Vec<Target> {
        let slots = self
            .assess_volume()
            .unwrap()
            .get_due_slots(Timestamp(u64::MAX));
        let Self {
            profile,
            topology,
            volume,
            rng,
            ..
        } = self;
        let newcomers =
            choose_next_newcomers(*profile, topology, volume, &slots, |_| true, |_| 0, rng);
        draw_targets(
            *profile,
            topology,
            volume,
            &newcomers,
            Some(RepairMode::Systematic),
            draw_index,
        )
    }

    /// Repairs the volume, and returns the chains of each commit.
    fn repair_volume(&mut self) -> Vec<Vec<Chain>> {
        let mut commits = Vec::new();
        while self.assess_volume().is_some() {
            let targets = self.draw_next_targets(0);
            assert!(!targets.is_empty());
            commits.push(self.plan_and_verify(&targets, 0..VOLUME_LENGTH).chains);
            self.commit_targets(&targets);
        }
        commits
    }

    fn add_transfer(&mut self, target: &Target) {
        self.volume.transfers.push(Transfer {
            slot: target.slot,
            node: target.node,
            generation: Generation(2),
            row: target.row.clone(),
            audited_length: 0,
            omitted: RangeSet::default(),
        });
    }
}

fn list_slots(targets: &[Target]) -> Vec<usize> {
    targets
        .iter()
        .map(|target| target.slot.as_usize())
        .collect()
}

fn count_helpers(commits: &[Vec<Chain>]) -> Vec<Vec<usize>> {
    let count = |chains: &Vec<Chain>| chains.iter().map(|chain| chain.hops.len()).collect();
    commits.iter().map(count).collect()
}

#[test]
fn every_loss_within_one_site_takes_cross_groups_and_then_its_own_group() {
    for profile in [Profile::DEFAULT, Profile::SMALL] {
        let layout = get_grid(profile);
        let cross_helper_count = layout.group_count() - 1;
        for (group, slots) in layout.iter_groups().enumerate() {
            for bits in 1..1 << slots.len() {
                let lost = SlotSet(bits << slots.start);
                let outside_count = lost
                    .iter()
                    .filter(|&slot| layout.cross_group_of(slot).is_none())
                    .count();
                let mut cluster = Cluster::with_grid(profile, lost.len());
                cluster.fail_holders(lost.iter());
                let mut commits = cluster.repair_volume();
                let [last] = commits.pop().unwrap().try_into().unwrap();
                assert_eq!(last.targets.len(), outside_count.max(1), "{lost:?}");
                let cross_site_count = last.count_cross_site_fragments(&cluster.topology);
                if outside_count == 2 {
                    assert!(last.hops.len() <= 32 && cross_site_count <= 4, "{lost:?}");
                } else {
                    assert_eq!(
                        (last.hops.len(), cross_site_count),
                        (slots.len() - 1, 0),
                        "{lost:?}"
                    );
                }
                // A unit row comes last only if every lost row is one.
                let is_unit = |slot| cluster.volume.matrix.unit_symbol(slot).is_some();
                assert_eq!(
                    is_unit(last.targets[0].slot.as_usize()),
                    lost.iter().all(is_unit)
                );

                assert!(commits.len() <= 1, "{lost:?}");
                let chains = commits.concat();
                assert_eq!(chains.len() + last.targets.len(), lost.len());
                for chain in chains {
                    assert_eq!(chain.hops.len(), cross_helper_count);
                    assert_eq!(chain.count_transferred_fragments(), cross_helper_count);
                    let sources = chain.hops.iter().filter(|hop| hop.is_source());
                    assert_eq!(sources.count(), cross_helper_count - 1);
                    assert!(
                        chain
                            .hops
                            .iter()
                            .all(|hop| layout.group_of(hop.slot.as_usize()) != group)
                    );
                }
            }
        }
    }
}

#[test]
fn any_tolerated_loss_is_repaired_on_both_layouts_of_both_profiles() {
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    for layout in [Profile::DEFAULT, Profile::SMALL]
        .into_iter()
        .flat_map(Profile::iter_layouts)
    {
        let matrix = draw_certified_matrix(layout, &mut rng);
        for _ in 0..300 {
            // Losses in the first slots are concentrated in few groups, where checks suffice least.
            let slot_count = rng.random_range(layout.tolerance()..=layout.slot_count());
            let mut cluster = Cluster::with_matrix(layout, matrix.clone(), layout.tolerance());
            cluster.fail_holders(sample(&mut rng, slot_count, layout.tolerance()));
            let commits = cluster.repair_volume();
            assert!(layout.kind() == LayoutKind::Grid || commits.len() == 1);
            let counts = count_helpers(&commits).concat();
            assert!(counts.iter().all(|&count| count <= layout.symbol_count()));
        }
    }
}

#[test]
fn a_restored_slot_completes_the_check_of_the_next() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 2);
    // Slots 0 and 9 share a cross group, as do 10 and 19. Slot 8 is in none.
    cluster.fail_holders([0, 8, 9, 10, 19]);
    let expected = [vec![7], vec![5], vec![8], vec![5], vec![8]];
    assert_eq!(count_helpers(&cluster.repair_volume()), expected);
}

#[test]
fn losses_that_no_check_reaches_do_not_wait_for_unrelated_ones() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 2);
    cluster.fail_holders([0, 1, 9, 10, 45]);
    let [chains] = cluster.repair_volume().try_into().unwrap();
    assert!(chains.iter().map(|chain| chain.targets.len()).eq([2, 2, 1]));
    assert_eq!(chains[2].hops.len(), 7);
}

#[test]
fn a_slot_does_not_wait_for_one_without_a_newcomer() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 0);
    cluster.fail_holders([18]);
    cluster.volume.slots[25].state = SlotState::Lost;
    let targets = cluster.draw_next_targets(0);
    assert_eq!(list_slots(&targets), [25]);
    // Cross group 0 replaces slot 18 among the neighbours.
    let plan = cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
    assert_eq!(count_helpers(&[plan.chains]), [[6 + 5]]);
}

#[test]
fn an_excluded_isolated_quarantined_or_damaged_neighbour_is_avoided_through_a_cross_group() {
    let faults: [fn(&mut Cluster); 4] = [
        |cluster| cluster.constraints.helpers.extend([NodeId(19)]),
        |cluster| {
            cluster
                .constraints
                .edges
                .extend((0..56).map(|id| (NodeId(19), NodeId(id))))
        },
        |cluster| {
            let node = cluster.topology.get_node(NodeId(19)).unwrap().clone();
            cluster.topology.insert_node(Node {
                quarantined: true,
                ..node
            });
        },
        |cluster| cluster.volume.slots[19].damaged.insert(0..100),
    ];
    for add_fault in faults {
        for (slot, expected_count) in [(18, 5), (25, 6 + 5)] {
            let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
            cluster.fail_holders([slot]);
            let targets = cluster.draw_next_targets(0);
            add_fault(&mut cluster);
            let plan = cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
            assert!(plan.chains[0].hops.iter().all(|hop| hop.node != NodeId(19)));
            assert_eq!(count_helpers(&[plan.chains]), [[expected_count]]);
        }
    }
}

#[test]
fn a_lost_site_is_repaired_into_the_others_within_the_site_limit() {
    for slots in [0..9, 42..50] {
        let mut cluster = Cluster::with_grid(Profile::DEFAULT, 0);
        let lost_site = get_grid(Profile::DEFAULT).group_of(slots.start);
        for site in (0..6).filter(|&site| site != lost_site).cycle().take(25) {
            cluster.add_node(site);
        }
        cluster.fail_holders(slots);
        assert_eq!(count_helpers(&cluster.repair_volume())[0], [5; 7]);
        assert!((0..6).all(|site| cluster.count_site_slots(site) <= 10));
    }
}

#[test]
fn only_a_single_loss_outside_the_cross_groups_gets_a_fresh_row() {
    let layout = get_grid(Profile::DEFAULT);
    let changes_rows = |slots: &[usize], mode| {
        let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
        cluster.fail_holders(slots.iter().copied());
        apply_targets(&GRID_MATRIX, &cluster.draw_due_targets(Some(mode), 0)) != *GRID_MATRIX
    };
    for mode in [RepairMode::Systematic, RepairMode::Fresh] {
        for slot in 0..50 {
            assert_eq!(
                changes_rows(&[slot], mode),
                layout.cross_group_of(slot).is_none()
            );
        }
        assert!(!changes_rows(&[25, 33], mode));
    }
}

#[test]
fn every_slot_outside_the_cross_groups_has_a_certified_draw() {
    for slot in [7, 8, 16, 17, 25, 33, 41, 49] {
        let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
        cluster.fail_holders([slot]);
        let is_certified = |draw_index| {
            let updated = apply_targets(&GRID_MATRIX, &cluster.draw_next_targets(draw_index));
            certify_update(get_grid(Profile::DEFAULT), &GRID_MATRIX, &updated).is_ok()
        };
        assert!((0..MAX_DRAW_COUNT).any(is_certified), "slot {slot}");
    }
}

#[test]
fn moves_copy_their_slots_except_one_that_gets_a_fresh_row() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
    let newcomers = cluster.assign_slots(&[0, 25, 33].map(SlotIndex));
    let mode = Some(RepairMode::Systematic);
    let targets = draw_targets(
        cluster.profile,
        &cluster.topology,
        &cluster.volume,
        &newcomers,
        mode,
        0,
    );
    let plan = cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
    assert_eq!(count_helpers(&[plan.chains]), [[1, 1, 7]]);
}

#[test]
fn a_transfer_with_a_fresh_row_resumes_after_further_losses() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 3);
    cluster.fail_holders([25]);
    let [target] = cluster.draw_next_targets(3).try_into().unwrap();
    cluster.add_transfer(&target);
    cluster.fail_holders([8, 18]);
    let targets = cluster.draw_next_targets(0);
    assert_eq!(list_slots(&targets), [8, 18, 25]);
    assert_eq!(
        apply_targets(&GRID_MATRIX, &targets),
        apply_targets(&GRID_MATRIX, std::slice::from_ref(&target))
    );
    assert_eq!(targets[2], target);
    cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
}

#[test]
fn churn_keeps_the_small_grid_certified() {
    let (layout, mut rng) = (get_grid(Profile::SMALL), ChaCha8Rng::seed_from_u64(4));
    let mut cluster = Cluster::with_grid(Profile::SMALL, 0);
    let original = cluster.volume.matrix.clone();
    for _ in 0..300 {
        let loss_count = rng.random_range(1..=layout.tolerance());
        for slot in sample(&mut rng, layout.slot_count(), loss_count) {
            cluster.fail_holders([slot]);
            cluster.add_node(layout.group_of(slot));
        }
        while cluster.assess_volume().is_some() {
            let matrix = cluster.volume.matrix.clone();
            let targets = (0..MAX_DRAW_COUNT)
                .map(|draw_index| cluster.draw_next_targets(draw_index))
                .find(|targets| {
                    certify_update(layout, &matrix, &apply_targets(&matrix, targets)).is_ok()
                })
                .unwrap();
            cluster.plan_and_verify(&targets, 0..VOLUME_LENGTH);
            cluster.commit_targets(&targets);
        }
        certify(layout, &cluster.volume.matrix).unwrap();
    }
    let changed_slots =
        (0..9).filter(|&slot| cluster.volume.matrix.row(slot) != original.row(slot));
    assert!(changed_slots.eq([2, 5, 8]));
}

#[test]
fn a_salvaged_file_helps_although_it_breaks_the_cross_group_of_its_slot() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
    for slot in &mut cluster.volume.slots[..18] {
        slot.damaged.insert(0..100);
    }
    cluster.fail_holders([18, 19]);
    let targets = &cluster.draw_due_targets(None, 0)[18..];
    let rows = Vec::from_iter((18..25).map(|index| GRID_MATRIX.row(index)));
    let file = crate::SalvagedFile {
        id: cluster.volume.get_slot_file(SlotIndex(25)),
        row: clast_codec::draw_combination(&rows, &mut cluster.rng),
        node: cluster.add_node(2),
    };
    let (planner, mut files) = (cluster.get_planner(), AuditedFiles::default());
    let partial = planner.plan_partial_range(targets, 0..100, &files).unwrap();
    assert_eq!(partial.omitted_slots.len(), targets.len());
    files.salvaged.push((file, vec![(0, 100)].into()));
    let partial = planner.plan_partial_range(targets, 0..100, &files).unwrap();
    partial.substitutions[0].apply_to(&mut cluster.volume);
    assert_eq!(partial.plan, cluster.plan_and_verify(targets, 0..100));
}

#[test]
fn damage_in_twenty_slots_of_a_grid_is_repaired_range_by_range() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 0);
    for (slot, start) in cluster.volume.slots[..20].iter_mut().zip((0..).step_by(40)) {
        slot.damaged.insert(start..start + 100);
    }
    let (targets, mut start) = (cluster.draw_next_targets(0), 0);
    assert_eq!(targets.len(), 20);
    assert_eq!(apply_targets(&GRID_MATRIX, &targets), *GRID_MATRIX);
    while start < VOLUME_LENGTH {
        start = cluster
            .plan_and_verify(&targets, start..VOLUME_LENGTH)
            .range
            .end;
    }
}

#[test]
fn a_site_with_nine_slots_waits_for_its_window_or_outage_delay_until_another_slot_fails() {
    for (window_ms, expected_delay_ms) in [(None, 30_000), (Some(90_000), 90_000)] {
        let mut cluster = Cluster::with_grid(Profile::DEFAULT, 1);
        for id in (0..9).map(NodeId) {
            let mut node = cluster.topology.get_node(id).unwrap().clone();
            node.maintenance_end =
                window_ms.map(|duration_ms| Timestamp(FAILURE_TIME_MS + duration_ms));
            cluster.topology.insert_node(node);
        }
        cluster.fail_holders(0..9);
        assert_eq!(cluster.get_delay_ms(), expected_delay_ms);
        cluster.fail_holders([30]);
        let due_slots = cluster
            .assess_volume()
            .unwrap()
            .get_due_slots(Timestamp(FAILURE_TIME_MS + 5000));
        assert_eq!(due_slots.len(), 10);
    }
}

#[test]
fn a_site_and_two_more_slots_are_within_the_tolerance() {
    let mut cluster = Cluster::with_grid(Profile::DEFAULT, 0);
    for (loss_count, is_tolerated) in [(11, true), (12, false)] {
        cluster.fail_holders(0..loss_count);
        let ranges =
            find_ranges_beyond_tolerance(cluster.profile, &cluster.topology, &cluster.volume);
        assert_eq!(ranges.is_empty(), is_tolerated);
    }
}
