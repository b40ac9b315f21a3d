//! When a repair starts.

use super::*;

#[test]
fn a_failed_node_waits_for_the_repair_delay_and_a_lost_file_does_not() {
    let mut cluster = Cluster::new(2);
    assert_eq!(cluster.assess_volume(), None);
    cluster.fail_holders([0]);
    assert_eq!(cluster.get_delay_ms(), 5000);
    let one_loss = cluster.assess_volume().unwrap();

    cluster.volume.slots[8].state = SlotState::Lost;
    assert_eq!(cluster.get_delay_ms(), 0);
    let two_losses = cluster.assess_volume().unwrap();
    assert_eq!(
        two_losses.get_due_slots(Timestamp(FAILURE_TIME_MS)),
        [SlotIndex(8)]
    );
    assert!(two_losses.priority < one_loss.priority);
}

#[test]
fn failures_detected_close_together_start_together() {
    let mut cluster = Cluster::new(2);
    for (node, offset_ms) in [(0, 0), (8, 1000), (16, 4000)] {
        cluster.fail_node(NodeId(node), FAILURE_TIME_MS + offset_ms);
    }
    assert_eq!(cluster.get_delay_ms(), 6000);
}

#[test]
fn a_site_outage_delays_only_inter_site_repair_until_nine_slots_are_down() {
    let mut cluster = Cluster::new(1);
    for _ in 0..3 {
        let node = cluster.add_node(0);
        cluster.fail_node(node, FAILURE_TIME_MS);
    }
    for (loss_count, expected_delay_ms) in [(1, 5000), (2, 30_000), (8, 30_000)] {
        cluster.fail_holders(0..loss_count);
        assert_eq!(cluster.get_delay_ms(), expected_delay_ms);
    }
    cluster.fail_holders([8]);
    let assessment = cluster.assess_volume().unwrap();
    assert!(assessment.is_critical);
    assert_eq!(
        assessment
            .get_due_slots(Timestamp(FAILURE_TIME_MS + 5000))
            .len(),
        9
    );
}

#[test]
fn maintenance_of_a_whole_site_postpones_only_its_own_slots_until_nine_are_down() {
    let mut cluster = Cluster::new(1);
    for slot in &cluster.volume.slots[..8] {
        let mut node = cluster.topology.get_node(slot.node).unwrap().clone();
        node.maintenance_end = Some(Timestamp(FAILURE_TIME_MS + 90_000));
        cluster.topology.insert_node(node);
    }
    cluster.fail_holders([0]);
    cluster.volume.slots[1].state = SlotState::Lost;
    let assessment = cluster.assess_volume().unwrap();
    assert_eq!(
        assessment.get_due_slots(Timestamp(FAILURE_TIME_MS + 60_000)),
        [SlotIndex(1)]
    );

    cluster.volume.slots[1].state = SlotState::Active;
    for (loss_count, expected_delay_ms) in [(1, 90_000), (8, 90_000), (9, 5000)] {
        cluster.fail_holders(0..loss_count);
        assert_eq!(cluster.get_delay_ms(), expected_delay_ms);
    }
}

#[test]
fn old_failures_do_not_add_up_to_a_site_outage() {
    let mut cluster = Cluster::new(2);
    for index in 0..5 {
        let node = cluster.add_node(0);
        cluster.fail_node(node, index * 100_000);
    }
    cluster.fail_holders([0, 1]);
    assert_eq!(cluster.get_delay_ms(), 5000);
}

#[test]
fn slots_on_stalled_disks_wait_like_those_of_failed_nodes() {
    let mut cluster = Cluster::new(1);
    for (index, expected_delay_ms) in [5000, 5000, 30_000].into_iter().enumerate() {
        let slot = cluster.volume.slots[index].clone();
        let mut node = cluster.topology.get_node(slot.node).unwrap().clone();
        node.disks.down_slots = [(slot.generation, Timestamp(FAILURE_TIME_MS))].into();
        cluster.topology.insert_node(node);
        assert!(!slot.is_available(&cluster.topology) && !is_usable(&cluster.topology, &slot));
        assert_eq!(cluster.get_delay_ms(), expected_delay_ms);

        let other_slot = Slot::new(slot.node, Generation(slot.generation.0 + 1));
        assert!(other_slot.is_available(&cluster.topology));
    }
}
