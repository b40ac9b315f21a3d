//! Predicts what draining a set of nodes will move, or why it cannot finish.
//!
//! The prediction runs the same choice of newcomers as the drain itself. That choice is random, so
//! the totals hold but the individual destinations will differ.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use clast_codec::Profile;
use rand::Rng;

use super::{
    UnrepairableRange, check_repairable, choose_newcomers, find_all_undecodable_ranges, get_site,
};
use crate::capacity::can_store;
use crate::{Node, NodeId, RangeSet, SlotFileId, SlotIndex, Topology, Volume, VolumeId};

/// What leaves one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evacuation {
    /// The slots to move.
    pub slot_count: usize,
    /// Those of them that go to another site, because their own has no spare node.
    pub cross_site_slot_count: usize,
    /// The total length of the slots.
    pub byte_count: u64,
}

/// Why draining nodes cannot be emptied without breaking P1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvacuationError {
    /// No node qualifies for a slot.
    #[error(
        "no node can take slot {slot} of volume {volume}: its slots need distinct nodes that are \
         up and have free space on one disk, at most {site_limit} per site"
    )]
    NoDestination {
        /// The volume.
        volume: VolumeId,
        /// The first slot without a destination.
        slot: SlotIndex,
        /// The most slots of a volume that one site may hold.
        site_limit: usize,
    },
    /// A slot cannot be recoded from the slots that are available.
    #[error(transparent)]
    Unrepairable(#[from] UnrepairableRange),
}

/// Returns the superseded files that may have fragments which the slots of `volume` lack, with their
/// nodes. Only an audit of such a file can show that it has none.
///
/// Once every undecodable range is `acknowledged` as lost, the files of those `abandoned_nodes` that are
/// down are left out.
pub fn list_needed_files(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    acknowledged: &RangeSet,
    abandoned_nodes: &BTreeSet<NodeId>,
) -> Vec<(SlotFileId, NodeId)> {
    let mut files = Vec::from_iter(volume.iter_kept_files());
    // A salvaged file stays listed until every slot is intact.
    if !volume.salvaged_files.is_empty()
        && find_all_undecodable_ranges(profile, topology, volume).is_empty()
    {
        files.truncate(volume.retained_files.len());
    }
    if is_loss_acknowledged(profile, topology, volume, acknowledged) {
        files.retain(|&(_, node)| {
            !abandoned_nodes.contains(&node) || topology.get_node(node).is_some_and(Node::is_up)
        });
    }
    files
}

fn is_loss_acknowledged(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    acknowledged: &RangeSet,
) -> bool {
    !acknowledged.is_empty()
        && (find_all_undecodable_ranges(profile, topology, volume).difference(acknowledged))
            .is_empty()
}

/// Returns whether `node` may have fragments of an undecodable range of `volume` that a drain would
/// leave behind: it or its disk is down, it has a salvaged file, or its retained file is still
/// being copied. A node that is down has none if every such range is `acknowledged` as lost.
pub fn holds_needed_fragments(
    profile: Profile,
    topology: &Topology,
    volume: &Volume,
    acknowledged: &RangeSet,
    node: &Node,
) -> bool {
    if !node.is_up() && is_loss_acknowledged(profile, topology, volume, acknowledged) {
        return false;
    }
    let mut files = list_needed_files(profile, topology, volume, acknowledged, &BTreeSet::new());
    files.retain(|&(_, holder)| holder == node.id);
    let has_down_file = (volume.iter_files())
        .any(|(file, holder)| holder == node.id && node.is_disk_down(file.generation));
    if node.is_up() && !has_down_file {
        return files.iter().any(|&(id, _)| {
            volume.salvaged_files.iter().any(|file| file.id == id)
                || (volume.transfers.iter()).any(|transfer| transfer.slot == id.slot)
        });
    }
    let slot = volume.slots.iter().find(|slot| slot.node == node.id);
    !files.is_empty()
        || slot.is_some_and(|slot| {
            !find_all_undecodable_ranges(profile, topology, volume)
                .difference(&slot.damaged)
                .is_empty()
        })
}

/// Assigns a new holder to every slot of `volumes` that is draining or not on a writable node, and
/// returns the totals by old holder. Slots of nodes that are down are included, because their repair
/// competes for the same spare nodes.
///
/// A slot must fit on one disk. `disk_spaces` has the usable bytes of each disk of some nodes.
pub fn plan_evacuation<'a>(
    profile: Profile,
    topology: &Topology,
    volumes: impl IntoIterator<Item = &'a Volume>,
    mut slot_counts: BTreeMap<NodeId, usize>,
    mut disk_spaces: BTreeMap<NodeId, BinaryHeap<u64>>,
    rng: &mut impl Rng,
) -> Result<BTreeMap<NodeId, Evacuation>, EvacuationError> {
    let mut evacuations = BTreeMap::<_, Evacuation>::new();
    let mut received_bytes = BTreeMap::<NodeId, u64>::new();
    for volume in volumes {
        let length = volume.get_stored_length();
        let slots: Vec<_> = volume
            .iter_slots()
            .filter(|(_, slot)| {
                slot.is_draining(topology)
                    || !topology.get_node(slot.node).is_some_and(Node::is_writable)
            })
            .map(|(index, _)| index)
            .collect();
        // A move waits until the volume has all its slots.
        for (index, slot) in volume.iter_slots() {
            if !slot.is_available(topology) {
                check_repairable(profile, topology, volume, index)?;
            }
        }
        let newcomers = choose_newcomers(
            profile,
            topology,
            volume,
            &slots,
            |node| {
                can_store(node, length + received_bytes.get(&node.id).unwrap_or(&0))
                    && (disk_spaces.get(&node.id)).is_none_or(|sizes| sizes.peek() >= Some(&length))
            },
            |node| slot_counts.get(&node).copied().unwrap_or(0),
            rng,
        );
        for slot in slots {
            let Some(newcomer) = newcomers.iter().find(|newcomer| newcomer.slot == slot) else {
                return Err(EvacuationError::NoDestination {
                    volume: volume.id,
                    slot,
                    site_limit: topology.get_site_slot_limit(volume.get_layout(profile)),
                });
            };
            *slot_counts.entry(newcomer.node).or_default() += 1;
            *received_bytes.entry(newcomer.node).or_default() += length;
            if let Some(mut size) = disk_spaces
                .get_mut(&newcomer.node)
                .and_then(BinaryHeap::peek_mut)
            {
                *size = size.saturating_sub(length);
            }
            let holder = volume.slots[slot.as_usize()].node;
            let evacuation = evacuations.entry(holder).or_default();
            evacuation.slot_count += 1;
            evacuation.byte_count += length;
            evacuation.cross_site_slot_count +=
                usize::from(get_site(topology, holder) != get_site(topology, newcomer.node));
        }
    }
    Ok(evacuations)
}
