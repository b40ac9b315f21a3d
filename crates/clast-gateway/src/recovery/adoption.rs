//! Completes the recovery of one volume with slot files that have returned, while the groups are open.
//!
//! The volume is reconciled, then scanned for manifest copies, and only then loses its mark, so
//! another gateway can repeat every step after a crash.

use std::collections::BTreeMap;
use std::sync::Arc;

use clast_metadata::{
    ClusterView, FileName, MetadataError, OPEN_SHARD_EPOCH, Rejection, UpdateSecurity,
};
use clast_planner::Volume;
use clast_raft::GroupId;

use super::catalog::Rebuild;
use super::reconcile::{Evidence, Holes, Reconciled};
use super::runs::list_committed_runs;
use super::volumes::{HoleTable, derive_entry, fence_holders};
use super::{Losses, RecoveryReport};
use crate::context::Context;
use crate::read::Reader;

/// Makes the records in the files of `evidence` readable, with their keys.
pub(super) async fn adopt_files(
    context: &Context,
    reader: &Reader,
    evidence: &Evidence,
) -> Result<(), MetadataError> {
    let Some(reconciled) = commit_entry(context, evidence).await? else {
        return Ok(());
    };
    let (id, volume) = (evidence.id, reconciled.volume);
    let view = context.cluster.refresh().await?;
    if reconciled.is_decodable {
        let undecodable = reconciled.holes.undecodable.clone();
        let (losses, key_id) = restore_keys(context, reader, &volume, reconciled.holes).await?;
        for name in &losses.conflicting_objects {
            tracing::warn!(name.bucket, name.key, volume = %id, "keeping the later content of a key that was written again after a recovery");
        }
        // Unless the key is replaced, the volume would be reopened with the one in the table.
        if key_id > view.security().get_tag_key_id(id) {
            (context
                .metadata
                .update_security(UpdateSecurity::RotateTagKey(key_id)))
            .await?;
        }
        // Outside the holes, a read may succeed next time.
        let mut unread_ranges = losses.unreadable_ranges.iter();
        if unread_ranges.any(|range| !undecodable.overlaps(&(range.start..range.end)))
            || !losses.unindexed_objects.is_empty()
            || !losses.unreadable_objects.is_empty()
        {
            return Ok(());
        }
    }
    if !reconciled.is_provisional {
        let volume = lift_mark(context, &volume).await?;
        fence_holders(context, view.topology(), &volume).await;
        tracing::info!(volume = %id, length = volume.committed_length, "reconciled a volume");
    }
    Ok(())
}

/// Inserts the manifest copies in `volume` into the open shards, and the index rows of the keys that
/// have a chunk there. Returns what is still missing, and the tag key of the volume's records.
async fn restore_keys(
    context: &Context,
    reader: &Reader,
    volume: &Volume,
    holes: Holes,
) -> Result<(Losses, u32), MetadataError> {
    let (metadata, id) = (&context.metadata, volume.id);
    let shards = (0..metadata.raft().get_catalog_shard_count()).map(GroupId::Catalog);
    let epochs = BTreeMap::from_iter(shards.map(|shard| (shard, OPEN_SHARD_EPOCH)));
    let (mut holes, mut report) = (HoleTable::from([(id, holes)]), RecoveryReport::default());
    let rebuild = Rebuild::new(context, reader.clone(), &epochs, &mut holes, &mut report);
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
    let key_id = rebuild.max_key_id.into_inner();
    Ok((report.losses, key_id))
}

/// Commits the entry that `evidence` gives, still marked as unreconciled.
async fn commit_entry(
    context: &Context,
    evidence: &Evidence,
) -> Result<Option<Reconciled>, MetadataError> {
    loop {
        let view = context.cluster.refresh().await?;
        let current_evidence = Arc::new(update_evidence(evidence, &view));
        let Some(mut reconciled) = derive_entry(context, &view, current_evidence).await else {
            return Ok(None);
        };
        let entry = view.get_volume(evidence.id);
        if let Some(entry) = entry.filter(|entry| has_same_content(entry, &reconciled.volume)) {
            reconciled.volume = Volume::clone(entry);
            return Ok(Some(reconciled));
        }
        let epoch = entry.map(|entry| entry.epoch);
        match context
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

fn has_same_content(left: &Volume, right: &Volume) -> bool {
    (&left.slots, &left.matrix, list_committed_runs(left))
        == (&right.slots, &right.matrix, list_committed_runs(right))
}

/// Makes the volume an ordinary one, with whatever repairs have changed since it was `scanned`.
async fn lift_mark(context: &Context, scanned: &Volume) -> Result<Volume, MetadataError> {
    loop {
        let volume = context.metadata.get_volume(scanned.id).await?;
        if volume.write_epochs != scanned.write_epochs {
            return Err(Rejection::Conflict.into());
        }
        match context
            .metadata
            .reconcile_volume(Some(volume.epoch), volume, false)
            .await
        {
            Err(MetadataError::Rejected(Rejection::Conflict)) => {}
            result => return result,
        }
    }
}
