//! Which interrupted transfers a new plan keeps.

use super::*;

#[test]
fn a_transfer_that_began_without_a_site_limit_is_not_resumed_beyond_it() {
    let matrix = draw_certified_matrix(
        Profile::SMALL.group_layout(),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    let mut cluster = Cluster::with_matrix(Profile::SMALL.group_layout(), matrix, 0);
    let (slot, foreign_node, local_node) = (SlotIndex(0), cluster.add_node(1), cluster.add_node(0));
    cluster.fail_holders([0]);
    cluster.volume.transfers.push(Transfer {
        slot,
        node: foreign_node,
        generation: Generation(2),
        row: cluster.volume.matrix.row(0).to_vec(),
        audited_length: 0,
        omitted: RangeSet::default(),
    });
    assert_eq!(cluster.assign_slots(&[slot])[0].node, local_node);
}
