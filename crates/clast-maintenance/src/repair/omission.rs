//! The ranges that transfers leave out because their helpers lack rank.
//!
//! At the commit they become the new slot's damaged ranges, and the old file is retained for them.

use std::collections::BTreeMap;

use clast_codec::Profile;
use clast_metadata::{ClusterView, MetadataError, Rejection};
use clast_planner::repair::find_all_undecodable_ranges;
use clast_planner::{Generation, RangeSet, SlotState, Volume, VolumeId};
use clast_protocol::{Deallocate, IoClass};
use clast_rpc::Payload;
use clast_runtime::audit::AuditSubject;
use clast_runtime::cluster::{ClusterHandle, get_peer};

use super::reverification::add_verified_ranges;
use super::stalls::HOP_TIMEOUT;

/// The omitted ranges of each staged generation that has any.
pub(super) type Omissions = BTreeMap<Generation, RangeSet>;

/// Audits the `omitted` ranges of the staged files of `volume`, removes those that pass from `omitted`,
/// and returns those that fail. A file whose audit ends with an error has neither.
///
/// An earlier chain may have filled a range before its helpers lost rank, and its records may be among
/// the last fragments (I10). The last span must have finished, so that the files are synced and accept
/// no more deliveries (I5).
pub(super) async fn audit_omitted_ranges(
    cluster: &ClusterHandle,
    volume: &Volume,
    omitted: &mut Omissions,
) -> Omissions {
    let (view, mut invalid) = (cluster.get_view(), Omissions::new());
    for transfer in &volume.transfers {
        if let Some(ranges) = omitted.get_mut(&transfer.generation)
            && let Some(node) = view.topology().get_node(transfer.node)
        {
            let subject = AuditSubject {
                peer: get_peer(node),
                slot_file: volume.get_transfer_file(transfer),
                row: &transfer.row,
                class: IoClass::Repair,
                volume,
            };
            let mut verified = RangeSet::default();
            match add_verified_ranges(cluster, &subject, ranges.clone(), &mut verified).await {
                Ok(()) => {
                    *ranges = ranges.difference(&verified);
                    invalid.insert(transfer.generation, ranges.clone());
                }
                Err(error) => {
                    tracing::warn!(node = node.name, %error, "cannot audit omitted ranges")
                }
            }
        }
    }
    omitted.retain(|_, ranges| !ranges.is_empty());
    invalid
}

/// Removes what failed chains may have left in the `invalid` ranges of the staged files of volume `id`.
///
/// Only ranges that the volume table lists as omitted are deallocated, because no coordinator fills those.
/// Any other may have been filled and committed by one that took over, before this request arrives.
///
/// A node's failure is tolerated, because an omitted range is used only after a new audit.
pub(super) async fn deallocate_omitted_ranges(
    cluster: &ClusterHandle,
    id: VolumeId,
    invalid: &Omissions,
) -> Result<(), MetadataError> {
    let view = cluster.refresh_view().await?;
    let volume = view.get_volume(id).ok_or(Rejection::NoSuchVolume(id))?;
    for transfer in &volume.transfers {
        if let Some(ranges) = invalid.get(&transfer.generation)
            && let Some(node) = view.topology().get_node(transfer.node)
        {
            let request = Deallocate {
                history: cluster.get_history(),
                slot_file: volume.get_transfer_file(transfer),
                write_epoch: volume.current_write_epoch(),
                ranges: transfer.omitted.intersection(ranges),
            };
            let peer = get_peer(node);
            let call = (cluster.rpc).call(&peer, &request, Payload::empty(), HOP_TIMEOUT);
            if let Err(error) = call.await {
                tracing::warn!(node = node.name, %error, "cannot deallocate omitted ranges");
            }
        }
    }
    Ok(())
}

/// Returns whether all of `volume` is undecodable, and each part is acknowledged as lost or marked as
/// unreferenced. Its missing slots are then replaced by files that omit everything, so that it is
/// not stuck and its holders can be drained. The old files are retained.
pub(super) fn is_written_off(profile: Profile, view: &ClusterView, volume: &Volume) -> bool {
    let undecodable = find_all_undecodable_ranges(profile, view.topology(), volume);
    let acknowledged = view.get_acknowledged_loss(volume.id).ranges;
    // The reconciliation of a volume waits for its holders.
    !volume.is_awaiting_files()
        && undecodable.total_length() >= volume.get_stored_length()
        && (undecodable.difference(&volume.unreferenced))
            .difference(&acknowledged)
            .is_empty()
}

/// Returns whether every transfer of `volume` only rewrote a slot on its holder with the same damage.
pub(super) fn has_restored_nothing(volume: &Volume, omitted: &Omissions) -> bool {
    volume.transfers.iter().all(|transfer| {
        let slot = &volume.slots[transfer.slot.as_usize()];
        let ranges = omitted.get(&transfer.generation);
        (slot.node, slot.state) == (transfer.node, SlotState::Active)
            && ranges.is_some_and(|ranges| slot.damaged.difference(ranges).is_empty())
    })
}
