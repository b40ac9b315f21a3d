//! Which slots of a volume are repaired first.

use clast_codec::{Layout, SlotSet};

use crate::{SlotIndex, Topology, Volume};

/// Returns those of `slots` that the next commit should restore: at least one.
///
/// A new slot is no helper before its commit (I5). So the slots that are the single loss of a check go
/// first, and the losses that are connected to them through checks wait, because their repair becomes
/// cheaper. Of the losses of one group, one waits for the group's own check, which crosses no site.
pub fn select_next_slots(
    layout: Layout,
    topology: &Topology,
    volume: &Volume,
    slots: &[SlotIndex],
) -> Vec<SlotIndex> {
    if volume.get_stored_length() == 0 {
        return slots.to_vec();
    }
    let lost = volume.find_unavailable_slots(topology);
    let started = SlotSet::from_iter(
        volume
            .transfers
            .iter()
            .map(|transfer| transfer.slot.as_usize()),
    );
    let checks = layout.iter_local_checks().map(|check| check & lost);
    let single_losses = (checks.clone().filter(|losses| losses.len() == 1))
        .fold(SlotSet::EMPTY, |union, losses| union | losses);
    let mut next = single_losses & slots.iter().map(|slot| slot.as_usize()).collect();
    for losses in checks.clone().take(layout.group_count()) {
        if losses.len() > 1 && (losses - next).is_empty() {
            // Unit rows go first, because each one that is missing makes reads recover its symbol.
            let is_coded = |slot| volume.matrix.unit_symbol(slot).is_none();
            next = next
                - (losses - started)
                    .iter()
                    .max_by_key(|&slot| is_coded(slot))
                    .into_iter()
                    .collect();
        }
    }
    let mut connected = next;
    while let Some(losses) = (checks.clone())
        .find(|&losses| !(losses & connected).is_empty() && !(losses - connected).is_empty())
    {
        connected = connected | losses;
    }
    let waiting = connected - next - started;
    (slots.iter().copied())
        .filter(|slot| !waiting.contains(slot.as_usize()))
        .collect()
}
