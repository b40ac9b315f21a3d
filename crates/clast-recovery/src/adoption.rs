//! Completes the recovery of one volume with slot files that have returned, while the groups are open.
//!
//! The volume is reconciled, then scanned for manifest copies, and only then made an ordinary one, so
//! another gateway can repeat every step after a crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_maintenance::release::{find_unreferenced_ranges, mark_ranges, replace_manifest_copies};
use clast_metadata::{
    ClusterView, FileName, MetadataError, OPEN_SHARD_EPOCH, Rejection, UpdateSecurity,
};
use clast_objects::{ObjectError, Objects};
use clast_planner::{Membership, RangeSet, RetainedFile, Topology, Volume, VolumeId};
use clast_raft::GroupId;
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::ClusterHandle;
use clast_stripes::read::Reader;

use crate::catalog::{Rebuild, ScanPurpose};
use crate::objects::are_decodable;
use crate::reconcile::{Evidence, Reconciled};
use crate::runs::list_committed_runs;
use crate::slot_files::{
    Listing, audit_matching_files, collect_evidence, iter_live_nodes, list_slot_files,
};
use crate::tag_secrets::check_returned_files;
use crate::volumes::{HoleTable, derive_entry, fence_holders};
use crate::wait_reasons::{WaitReason, find_absent_nodes, find_awaited_files};
use crate::{Losses, RecoveryReport};

/// What the scan of a volume could not restore.
#[derive(Default)]
struct Scan {
    losses: Losses,
    /// Whether a read failed outside the holes, where it may succeed next time.
    has_unread_range: bool,
    /// Whether that happened to a waveform index, which may be in another volume.
    has_unread_index: bool,
}

/// Makes the records in the listed files of volume `id` readable, with their keys. Returns why the
/// volume stays unreconciled, if it does.
pub(crate) async fn adopt_files(
    cluster: &ClusterHandle,
    certifier: &Certifier,
    reader: &Reader,
    objects: &Objects,
    view: &ClusterView,
    id: VolumeId,
    listing: &Listing<'_>,
) -> Result<Option<WaitReason>, ObjectError> {
    let evidence = &mut collect_evidence(cluster, view, id, listing).await;
    let Some((reconciled, scan)) =
        commit_and_scan(cluster, certifier, reader, listing, evidence).await?
    else {
        return Ok(None);
    };
    if scan.has_unread_range {
        return Ok(Some(WaitReason::UnreadRange));
    }
    let view = cluster.get_view();
    let (topology, volume, losses) = (view.topology(), &reconciled.volume, &scan.losses);
    // If their chunks return with another volume, its scan restores the index rows, and reads find
    // the chunks of each revision by their hashes. So these keys wait only for nodes.
    let lacks_chunks =
        !losses.unindexed_objects.is_empty() || !losses.unreadable_objects.is_empty();
    let reason = find_awaited_files(topology, evidence, &reconciled)
        .or(scan.has_unread_index.then_some(WaitReason::UnreadIndex))
        .or_else(|| find_absent_nodes(topology, evidence).filter(|_| lacks_chunks));
    if reason.is_some() {
        let ranges = find_lost_releases(topology, evidence, &reconciled, losses);
        let unmarked = ranges.difference(&volume.unreferenced);
        let ranges = find_unreferenced_ranges(cluster, id, unmarked).await?;
        replace_manifest_copies(cluster, objects, id, &ranges).await?;
        mark_ranges(cluster, volume, ranges).await?;
    } else {
        finish_reconciliation(cluster, volume).await?;
    }
    Ok(reason)
}

/// Commits the entry that `evidence` gives, and restores its keys. Returns `None` if there is no entry.
async fn commit_and_scan(
    cluster: &ClusterHandle,
    certifier: &Certifier,
    reader: &Reader,
    listing: &Listing<'_>,
    evidence: &mut Evidence,
) -> Result<Option<(Reconciled, Scan)>, MetadataError> {
    let headers = listing.get_headers(evidence.id);
    if headers.len() > evidence.files.len() + cluster.profile.tolerance() {
        check_returned_files(cluster, headers).await?;
    }
    let mut is_audited = false;
    while let Some(reconciled) = commit_entry(cluster, certifier, evidence).await? {
        let scan = scan_entry(cluster, reader, &reconciled).await?;
        if is_audited || !scan.has_unread_range {
            return Ok(Some((reconciled, scan)));
        }
        // Files that match the entry can have a hole, such as that of a release in the lost history.
        audit_matching_files(cluster, listing, evidence).await;
        is_audited = true;
    }
    Ok(None)
}

/// Restores the keys and the tag key of a committed entry, and returns what is still missing.
async fn scan_entry(
    cluster: &ClusterHandle,
    reader: &Reader,
    reconciled: &Reconciled,
) -> Result<Scan, MetadataError> {
    let (id, view) = (reconciled.volume.id, cluster.refresh_view().await?);
    if !reconciled.is_decodable {
        return Ok(Scan::default());
    }
    let (scan, key_id) = restore_keys(cluster, reader, reconciled).await?;
    // Unless the key is replaced, the volume would be reopened with the one in the table.
    if key_id > view.security().get_tag_key_id(id) {
        let rotation = UpdateSecurity::RotateTagKey(key_id);
        cluster.metadata.update_security(rotation).await?;
    }
    Ok(scan)
}

/// Returns the holes that no returning file can fill. If every node has listed its files, it adds
/// those that only a release explains, except for manifest copies.
fn find_lost_releases(
    topology: &Topology,
    evidence: &Evidence,
    reconciled: &Reconciled,
    losses: &Losses,
) -> RangeSet {
    let is_listing_complete = topology.nodes().all(|node| {
        node.membership == Membership::Removed || evidence.listed_nodes.contains(&node.id)
    });
    let mut ranges = RangeSet::default();
    if reconciled.is_decodable && is_listing_complete {
        ranges = reconciled.explained_holes.clone();
        for copy in &losses.unreadable_ranges {
            ranges.remove(copy.start..copy.end);
        }
    }
    ranges.extend(reconciled.holes.unreferenced.iter());
    ranges
}

/// Inserts the manifest copies in `volume` into the open shards, and the index rows of the keys that
/// have a chunk there. Returns what is still missing, and the tag key of the volume's records.
async fn restore_keys(
    cluster: &ClusterHandle,
    reader: &Reader,
    reconciled: &Reconciled,
) -> Result<(Scan, u32), MetadataError> {
    let (volume, holes) = (&reconciled.volume, reconciled.holes.clone());
    let (metadata, id) = (&cluster.metadata, volume.id);
    let shards = (0..metadata.raft().get_catalog_shard_count()).map(GroupId::Catalog);
    let epochs = BTreeMap::from_iter(shards.map(|shard| (shard, OPEN_SHARD_EPOCH)));
    let (mut holes, mut report) = (HoleTable::from([(id, holes)]), RecoveryReport::default());
    let (mut scanned_holes, mut discarded_report) = (holes.clone(), RecoveryReport::default());
    let rebuild = Rebuild {
        purpose: ScanPurpose::Withdrawals,
        ..Rebuild::new(
            cluster,
            reader.clone(),
            &epochs,
            &mut scanned_holes,
            &mut discarded_report,
        )
    };
    rebuild.scan_volume(volume).await?;
    let rebuild = Rebuild::new(cluster, reader.clone(), &epochs, &mut holes, &mut report);
    rebuild.scan_volume(volume).await?;
    let mut names = metadata.list_volume_files(id, FileName::default()).await?;
    while let Some(last_name) = names.last().cloned() {
        for name in names {
            let manifest = metadata
                .get_key_state(name)
                .await?
                .map(|state| state.manifest);
            if let Some(manifest) = manifest.filter(|manifest| !manifest.attachments.is_empty()) {
                (rebuild.restore_manifest(OPEN_SHARD_EPOCH, manifest, None)).await?;
            }
        }
        names = metadata.list_volume_files(id, last_name).await?;
    }
    rebuild.retry_unindexed_manifests().await?;
    // The scan of a volume whose entry is committed after this refresh finds the keys inserted above.
    cluster.refresh_view().await?;
    let has_unread_index = (rebuild.unindexed.lock().values())
        .any(|manifest| are_decodable(cluster, manifest.iter_attachment_chunks()));
    let key_id = rebuild.max_key_id.into_inner();
    let (losses, holes) = (report.losses, &reconciled.holes.undecodable);
    let scan = Scan {
        has_unread_range: (losses.unreadable_ranges.iter())
            .any(|range| !holes.overlaps(&(range.start..range.end))),
        has_unread_index,
        losses,
    };
    Ok((scan, key_id))
}

/// Commits the entry that `evidence` gives, still unreconciled.
async fn commit_entry(
    cluster: &ClusterHandle,
    certifier: &Certifier,
    evidence: &Evidence,
) -> Result<Option<Reconciled>, MetadataError> {
    loop {
        let view = cluster.refresh_view().await?;
        let current_evidence = Arc::new(update_evidence(evidence, &view));
        let reconciled = derive_entry(certifier, &view, current_evidence.clone()).await;
        let Some(mut reconciled) =
            reconciled.filter(|entry| !current_evidence.is_uncommitted(entry))
        else {
            return Ok(None);
        };
        let entry = view.get_volume(evidence.id);
        if let Some(entry) = entry.filter(|entry| has_same_content(entry, &reconciled.volume)) {
            reconciled.volume = Volume::clone(entry);
            return Ok(Some(reconciled));
        }
        let epoch = entry.map(|entry| entry.epoch);
        match cluster
            .metadata
            .reconcile_volume(epoch, reconciled.volume, true)
            .await
        {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {}
            result => {
                return result.map(|volume| {
                    Some(Reconciled {
                        volume,
                        ..reconciled
                    })
                });
            }
        }
    }
}

/// Returns what `earlier` proves in `view`, in which repairs may have replaced slots.
fn update_evidence(earlier: &Evidence, view: &ClusterView) -> Evidence {
    let mut evidence = Evidence {
        entry: view.get_volume(earlier.id).cloned(),
        ..earlier.clone()
    };
    let Some(entry) = &evidence.entry else {
        return evidence;
    };
    for (index, slot) in entry.iter_slots() {
        let current_file = entry.get_slot_file(index);
        if (earlier.entry.as_ref()).is_none_or(|entry| entry.get_slot_file(index) != current_file) {
            Arc::make_mut(&mut evidence.listed_nodes).remove(&slot.node);
        }
        // An intact file that was not listed yields only to a longer one.
        if slot.is_intact() && !evidence.listed_nodes.contains(&slot.node) {
            evidence.files.retain(|file| {
                file.id.slot != index
                    || (file.runs.last()).is_some_and(|(_, run)| run.end > entry.committed_length)
            });
        }
    }
    evidence
}

/// Returns whether `entry` has the slots of `derived`, and leads a read to each of its retained files.
///
/// A returning file can fill a hole without becoming a slot. Retained files that only `entry` lists
/// are no reason for a commit, which would interrupt the volume's repair.
fn has_same_content(entry: &Volume, derived: &Volume) -> bool {
    let is_listed = |file: &RetainedFile| {
        entry.retained_files.iter().any(|listed| {
            listed.get_id(entry.id) == file.get_id(entry.id)
                && file.ranges.difference(&listed.ranges).is_empty()
        })
    };
    (&entry.slots, &entry.matrix, list_committed_runs(entry))
        == (
            &derived.slots,
            &derived.matrix,
            list_committed_runs(derived),
        )
        && derived.retained_files.iter().all(is_listed)
}

/// Makes the volume that was `scanned` an ordinary one. Keeps what repairs have changed since.
async fn finish_reconciliation(
    cluster: &ClusterHandle,
    scanned: &Volume,
) -> Result<(), MetadataError> {
    let metadata = &cluster.metadata;
    let volume = loop {
        let mut volume = metadata.get_volume(scanned.id).await?;
        volume.finalization = None;
        if volume.write_epochs != scanned.write_epochs {
            return Err(Rejection::Conflict.into());
        }
        match (metadata.reconcile_volume(Some(volume.epoch), volume, false)).await {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {}
            result => break result?,
        }
    };
    fence_complete_files(cluster, volume.clone()).await;
    tracing::info!(volume = %volume.id, length = volume.committed_length, "reconciled a volume");
    Ok(())
}

/// Fences the holders, and also those of repaired files with holes. A file that kept the reserved write
/// epoch would not show the volume's length to the next recovery, which would wait for another file.
async fn fence_complete_files(cluster: &ClusterHandle, mut volume: Volume) {
    let (id, view) = (volume.id, cluster.get_view());
    let holders = Vec::from_iter(iter_live_nodes(view.topology()).filter(|node| {
        (volume.slots.iter()).any(|slot| slot.node == node.id && !slot.damaged.is_empty())
    }));
    let listing = list_slot_files(cluster, holders, &|other| other == id).await;
    for (node, header) in listing.get_headers(id) {
        if let Some(slot) = volume.slots.get_mut(header.slot_file.slot.as_usize())
            && (slot.node, slot.generation) == (node.id, header.slot_file.generation)
            && header.write_epoch.is_reserved()
            && header.length == volume.committed_length
        {
            slot.damaged = RangeSet::default();
        }
    }
    fence_holders(cluster, view.topology(), &volume).await;
}
