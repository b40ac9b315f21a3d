//! The report on one volume.

use clast_codec::Profile;
use clast_maintenance::integrity::describe_retained_files;
use clast_maintenance::membership::describe_transfers;
use clast_metadata::ClusterView;
use clast_planner::repair::{find_undecodable_ranges, list_active_transfers};
use clast_planner::{Slot, SlotIndex, SlotState, Volume};

use super::{SlotReport, SlotStatus, VolumeReport, get_site_name};

pub(super) fn describe_volume(
    profile: Profile,
    view: &ClusterView,
    volume: &Volume,
) -> VolumeReport {
    let (topology, layout) = (view.topology(), volume.get_layout(profile));
    let active_transfers = list_active_transfers(profile, topology, volume);
    let describe_slot = |(index, slot): (SlotIndex, &Slot)| {
        let holder = topology.get_node(slot.node);
        SlotReport {
            node: holder.map(|node| node.name.clone()).unwrap_or_default(),
            site: holder
                .map(|node| get_site_name(topology, node.site))
                .unwrap_or_default(),
            group: layout.group_of(index.as_usize()),
            cross_group: layout.cross_group_of(index.as_usize()),
            state: match slot.state {
                _ if slot.is_available(topology) => SlotStatus::Active,
                _ if active_transfers.contains(&index) => SlotStatus::Repairing,
                SlotState::Active => SlotStatus::Down,
                SlotState::Lost => SlotStatus::Lost,
            },
            generation: slot.generation.0,
            coefficients: hex::encode(volume.matrix.row(index.as_usize())),
            damaged_bytes: slot.damaged.total_length(),
        }
    };
    let owner = volume
        .owner
        .and_then(|session| view.get_gateway(session.gateway));
    VolumeReport {
        id: volume.id.0,
        class: volume.id.get_class(),
        layout: volume.layout,
        epoch: volume.epoch.0,
        committed_length: volume.committed_length,
        released: volume.released.iter().collect(),
        unreferenced: volume.unreferenced.iter().collect(),
        is_unreconciled: volume.is_awaiting_files(),
        is_finalized: volume.finalization.is_some(),
        owner: owner.map(|record| record.name.clone()),
        transfers: describe_transfers(topology, volume),
        acknowledged: Vec::from_iter(view.get_acknowledged_loss(volume.id).ranges.iter()),
        undecodable: find_undecodable_ranges(profile, topology, volume)
            .iter()
            .collect(),
        retained_files: describe_retained_files(view, volume),
        slots: volume.iter_slots().map(describe_slot).collect(),
    }
}
