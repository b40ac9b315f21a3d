//! Makes the restored volume table agree with the slot files of all reachable nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::epochs::WRITE_EPOCHS_PER_EPOCH;
use clast_planner::{Topology, Volume, VolumeId, WriteEpoch};
use clast_protocol::OpenSlot;
use clast_rpc::{FormatVersion, Payload};
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::coverage::may_be_committed;
use crate::holders::{renew_placeholder_generations, replace_unknown_holders};
use crate::reconcile::{Evidence, Holes, Reconciled};
use crate::slot_files::{
    NODE_TIMEOUT, audit_matching_files, collect_evidence, iter_live_nodes, list_slot_files,
};
use crate::{RecoveryReport, retry_request};

pub(crate) const MAX_CONCURRENT_VOLUME_COUNT: usize = 8;

/// The holes of each volume that was reconciled.
pub(crate) type HoleTable = BTreeMap<VolumeId, Holes>;

/// Commits a sealed entry for every volume that the table or any node knows of. Changes no file.
pub(crate) async fn restore_volumes(
    cluster: &ClusterHandle,
    certifier: &Certifier,
    recovery_epoch: u32,
    report: &mut RecoveryReport,
) -> Result<HoleTable, MetadataError> {
    let view = &retry_request(|| cluster.refresh_view()).await?;
    let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
    let mut listing = list_slot_files(cluster, nodes.clone(), &|_| true).await;
    let silent_nodes = nodes
        .iter()
        .filter(|node| !listing.nodes.contains(&node.id));
    (report.unreachable_nodes).extend(silent_nodes.map(|node| node.name.clone()));
    for volume in view.volumes() {
        listing.headers.entry(volume.id).or_default();
    }

    let listing = &listing;
    let (mut holes, mut max_key_id) = (HoleTable::new(), u32::MAX);
    let mut ids = Vec::from_iter(listing.headers.keys().copied());
    ids.sort_by_key(|id| Reverse(id.get_sequence_number()));
    stream::iter(ids)
        .map(|id| async move {
            let mut evidence = Arc::new(collect_evidence(cluster, view, id, listing).await);
            let mut reconciled = derive_entry(certifier, view, evidence.clone()).await;
            // A release changes no header, so a file that matches a stale entry may have holes.
            // Without an audit it counts as having those records, and the release as a loss.
            if !id.is_staging() && reconciled.as_ref().is_some_and(may_report_loss) {
                audit_matching_files(cluster, listing, Arc::make_mut(&mut evidence)).await;
                reconciled = derive_entry(certifier, view, evidence.clone()).await;
            }
            (listing.get_headers(id).len(), evidence, reconciled)
        })
        .buffered(MAX_CONCURRENT_VOLUME_COUNT)
        .map(|(file_count, evidence, reconciled)| {
            let is_staging = evidence.id.is_staging();
            if !is_staging {
                record_outcome(report, file_count, &evidence, reconciled.as_ref());
            }
            let mut reconciled = reconciled?;
            if !is_staging {
                let count = count_unknown_holders(view.topology(), &evidence, &reconciled.volume);
                report.unknown_holder_count = report.unknown_holder_count.max(count);
            }
            // An earlier recovery may have lost a rotation, and later volumes with the old key may be absent.
            if evidence.id.get_recovery_epoch() + 1 < recovery_epoch {
                max_key_id = max_key_id.min(view.security().get_tag_key_id(evidence.id));
            }
            let tag_key_id = limit_tag_key(view, &evidence, &mut reconciled, &mut max_key_id);
            let (entry, mut volume) = (evidence.entry.as_deref(), reconciled.volume);
            renew_placeholder_generations(view.topology(), &mut volume);
            // Only a gateway clears the state, after it has restored the volume's manifest copies.
            if !is_staging
                && (reconciled.is_provisional || entry.is_some_and(Volume::is_unreconciled))
            {
                report.unreconciled_volumes.insert(volume.id);
                volume.unreconciled = true;
            }
            holes.insert(volume.id, reconciled.holes);
            Some((volume, tag_key_id))
        })
        .flat_map(|entry| stream::iter(entry.map(Ok)))
        .try_for_each_concurrent(MAX_CONCURRENT_VOLUME_COUNT, |(volume, key_id)| async move {
            let entry = view.get_volume(volume.id).map(Arc::as_ref);
            commit_volume(cluster, recovery_epoch, entry, volume, key_id)
                .await
                .map(drop)
        })
        .await?;
    Ok(holes)
}

/// Returns the marked ranges of unreconciled volumes that more files lack than failures explain, so
/// that a recovery of shards alone does not report them as losses. Changes nothing.
pub(crate) async fn find_irrecoverable_holes(
    cluster: &ClusterHandle,
    certifier: &Certifier,
) -> Result<HoleTable, MetadataError> {
    let view = &retry_request(|| cluster.refresh_view()).await?;
    let mut holes = HoleTable::new();
    for volume in view.volumes() {
        if volume.is_unreconciled() && !volume.unreferenced.is_empty() {
            holes.entry(volume.id).or_default().unreferenced = volume.unreferenced.clone();
        }
    }
    if holes.is_empty() {
        return Ok(holes);
    }
    let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
    let listing = list_slot_files(cluster, nodes, &|id| holes.contains_key(&id)).await;
    for (&id, holes) in &mut holes {
        let evidence = Arc::new(collect_evidence(cluster, view, id, &listing).await);
        if let Some(reconciled) = derive_entry(certifier, view, evidence).await {
            let mut released = reconciled.explained_holes;
            released.extend(reconciled.holes.unreferenced.iter());
            holes.undecodable = released.intersection(&holes.unreferenced);
            holes.uncommitted = reconciled.holes.uncommitted;
        }
    }
    Ok(holes)
}

/// Reconciles `evidence`, with holders that are in `view` or unknown.
pub(crate) async fn derive_entry(
    certifier: &Certifier,
    view: &ClusterView,
    evidence: Arc<Evidence>,
) -> Option<Reconciled> {
    let reconciliation = certifier.run_blocking(move || evidence.reconcile_volume());
    let mut reconciled = reconciliation.await?;
    replace_unknown_holders(view.topology(), &mut reconciled.volume);
    Some(reconciled)
}

/// Returns the tag key to restore for this volume and all later ones, whose oldest key is
/// `max_key_id`. A newer one would invalidate their records; it exists if an earlier recovery lost a
/// rotation, and the volume then stays closed until a gateway has repeated that rotation.
fn limit_tag_key(
    view: &ClusterView,
    evidence: &Evidence,
    reconciled: &mut Reconciled,
    max_key_id: &mut u32,
) -> Option<u32> {
    let audited_key_id = evidence.files.iter().find_map(|file| file.tag_key_id);
    let key_id = audited_key_id.unwrap_or(view.security().get_tag_key_id(evidence.id));
    reconciled.is_provisional |= key_id > *max_key_id;
    reconciled.is_decodable.then(|| {
        *max_key_id = key_id.min(*max_key_id);
        *max_key_id
    })
}

/// Replaces `entry` with `volume`, and returns the result, which is unreconciled if `volume` is.
async fn commit_volume(
    cluster: &ClusterHandle,
    recovery_epoch: u32,
    entry: Option<&Volume>,
    mut volume: Volume,
    tag_key_id: Option<u32>,
) -> Result<Volume, MetadataError> {
    let is_unreconciled = volume.is_unreconciled();
    #[cfg(feature = "fault-injection")]
    let is_unreconciled =
        is_unreconciled && !clast_faults::is_fault_set("bug_reopen_unreadable_volume");
    loop {
        let has_fields = cluster.rpc.get_active_format() >= FormatVersion::UNREFERENCED_MARKS;
        volume.unreconciled = is_unreconciled && has_fields;
        if !has_fields {
            // A gateway marks these ranges after the activation.
            volume.unreferenced = Default::default();
            if is_unreconciled {
                request_reserved_write_epoch(&mut volume, entry, recovery_epoch);
            }
        }
        let metadata = &cluster.metadata;
        let commit = || metadata.restore_volume(recovery_epoch, volume.clone(), tag_key_id);
        volume = retry_request(commit).await?;
        // In formats 1 and 2, a command that is applied twice passes the reserved write epoch.
        if volume.is_unreconciled() || !is_unreconciled {
            return Ok(volume);
        }
    }
}

/// Makes the write epoch that a restore of `volume` issues a reserved one.
fn request_reserved_write_epoch(volume: &mut Volume, entry: Option<&Volume>, recovery_epoch: u32) {
    let last = WriteEpoch(recovery_epoch * WRITE_EPOCHS_PER_EPOCH)
        .max(entry.map(Volume::current_write_epoch).unwrap_or_default())
        .max(volume.current_write_epoch());
    (volume.write_epochs).push((last.skip_unreserved(), volume.committed_length));
}

/// Counts the slots of `volume` that have no listed file, and whose holder is a placeholder or will get one.
fn count_unknown_holders(topology: &Topology, evidence: &Evidence, volume: &Volume) -> usize {
    let slots = volume.iter_slots().filter(|&(index, slot)| {
        (topology.get_node(slot.node)).is_none_or(|node| node.address.ip().is_unspecified())
            && evidence.listed_files.iter().all(|file| file.slot != index)
    });
    slots.count()
}

/// Returns whether `record_outcome` may list the volume of `reconciled`, or a range of it, as a loss.
fn may_report_loss(reconciled: &Reconciled) -> bool {
    !reconciled.is_decodable || !reconciled.unexplained_holes.is_empty()
}

/// `file_count` includes the files that failed their audit.
fn record_outcome(
    report: &mut RecoveryReport,
    file_count: usize,
    evidence: &Evidence,
    reconciled: Option<&Reconciled>,
) {
    let (id, files) = (evidence.id, evidence.files.iter());
    report.audited_file_count += files.clone().filter_map(|file| file.tag_key_id).count() as u64;
    let empty_count = files.filter(|file| file.runs.is_empty()).count();
    let is_unseen = |entry: &Volume| {
        file_count == 0
            && !entry
                .iter_nodes()
                .any(|node| evidence.listed_nodes.contains(&node))
    };
    let is_released = reconciled.is_some_and(|reconciled| reconciled.has_only_released_holes);
    let may_have_data = (!is_released
        && may_be_committed(evidence.profile, empty_count, file_count))
        || evidence.entry.as_deref().is_some_and(is_unseen)
        || reconciled.is_some_and(|reconciled| !reconciled.unexplained_holes.is_empty());
    if may_have_data && reconciled.is_none_or(|reconciled| !reconciled.is_decodable) {
        report.losses.unreadable_volumes.insert(id);
    }
    let Some(Reconciled {
        volume,
        unexplained_holes,
        ..
    }) = reconciled
    else {
        return;
    };
    for range in unexplained_holes.iter() {
        report.losses.add_range(id, range);
    }
    match &evidence.entry {
        None => drop(report.added_volumes.insert(id)),
        Some(entry)
            if (entry.committed_length, &entry.slots)
                == (volume.committed_length, &volume.slots) => {}
        Some(_) => drop(report.updated_volumes.insert(id)),
    }
}

/// Commits what the scan and the check found, and fences the writers of the lost history on the
/// holders (I9). Neither an unreconciled volume nor a staging volume is truncated.
pub(crate) async fn finalize_volumes(
    cluster: &ClusterHandle,
    recovery_epoch: u32,
    holes: &HoleTable,
    report: &RecoveryReport,
) -> Result<(), MetadataError> {
    let view = &retry_request(|| cluster.refresh_view()).await?;
    let volumes = view
        .volumes()
        .filter_map(|volume| Some(Ok((volume, holes.get(&volume.id)?))));
    stream::iter(volumes)
        .try_for_each_concurrent(MAX_CONCURRENT_VOLUME_COUNT, |(entry, holes)| async move {
            let mut volume = Volume::clone(entry);
            volume.unreconciled |=
                !entry.is_unreconciled() && report.unreconciled_volumes.contains(&entry.id);
            let mut unreferenced = holes.unreferenced.clone();
            // The reconciler decides on the undecodable ranges that absent files may complete.
            unreferenced.extend(holes.partial_releases.difference(&holes.undecodable).iter());
            for loss in
                (report.losses.unreadable_ranges.iter()).filter(|loss| loss.volume == entry.id)
            {
                unreferenced.remove(loss.start..loss.end);
            }
            volume.mark_unreferenced(&unreferenced);
            mark_damaged_ranges(&mut volume, holes);
            volume.prune_retained_files();
            if volume != **entry {
                volume = commit_volume(cluster, recovery_epoch, Some(entry), volume, None).await?;
            }
            if !volume.is_unreconciled() && !volume.id.is_staging() {
                // An entry of format 1 or 2 has not stored the marks.
                volume.mark_unreferenced(&unreferenced);
                fence_holders(cluster, view.topology(), &volume).await;
            }
            Ok(())
        })
        .await
}

/// Makes each slot list what the scan found it to lack, unless that is released.
fn mark_damaged_ranges(volume: &mut Volume, holes: &Holes) {
    for (index, absences) in &holes.absences {
        (volume.slots[index.as_usize()].damaged).extend(absences.iter());
    }
    for slot in volume
        .slots
        .iter_mut()
        .filter(|slot| !slot.damaged.is_empty())
    {
        volume
            .released
            .iter()
            .for_each(|range| slot.damaged.remove(range));
    }
}

/// An append needs every holder, so one that takes the new write epoch is enough.
pub(crate) async fn fence_holders(cluster: &ClusterHandle, topology: &Topology, volume: &Volume) {
    let slots = (volume.iter_slots()).filter(|(_, slot)| {
        slot.is_available(topology) && volume.get_referenced_damage(slot).is_empty()
    });
    join_all(slots.map(|(index, slot)| async move {
        let request = OpenSlot {
            slot_file: volume.get_slot_file(index),
            write_epoch: volume.current_write_epoch(),
            length: volume.committed_length,
            optional_tail_length: volume.get_optional_tail_length(slot),
            layout: volume.layout,
            history: cluster.get_history(),
        };
        let peer = get_peer(topology.get_node(slot.node)?);
        cluster
            .rpc
            .call(&peer, &request, Payload::empty(), NODE_TIMEOUT)
            .await
            .ok()
    }))
    .await;
}
