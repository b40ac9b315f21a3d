//! Decides whether a manifest copy proves that a group has lost committed commands.

use clast_metadata::{ChunkRef, ClusterView, Manifest, MetadataError};
use clast_objects::ManifestCopy;
use clast_planner::VolumeId;
use clast_raft::GroupId;
use clast_runtime::cluster::ClusterHandle;

use crate::runs::get_record_range;

/// Returns a description of the proof, if the open shard of `copy` lacks its key, revision or correction.
/// Each is reserved before it is copied (I8), and only a recovery of the shard withdraws a reservation.
///
/// It is also a proof if `cluster` lacks the commit of the key's published copy, which precedes the publication.
pub(crate) async fn compare_with_shard(
    cluster: &ClusterHandle,
    copy: &ManifestCopy,
) -> Result<Option<String>, MetadataError> {
    let (metadata, manifest) = (&cluster.metadata, &copy.manifest);
    let shard = GroupId::Catalog(metadata.compute_shard(&manifest.bucket, &manifest.key));
    let state = metadata.get_key_state(manifest.get_name()).await?;
    if let Some(state) = &state {
        let find_volume = |view: &ClusterView| {
            find_uncommitted_chunk(cluster, view, state.copy_chunks.iter().copied())
        };
        let view = cluster.get_view();
        if find_volume(&view).is_some() {
            let later_view = cluster.refresh_view().await?;
            if let Some(id) = find_volume(&later_view) {
                return Ok(Some(format!(
                    "shard {shard} has published a manifest copy beyond the committed length of volume {id}"
                )));
            }
        }
    }
    let is_unknown = match state.filter(|state| state.manifest.write_id == manifest.write_id) {
        Some(state) => state.lacks_revision(manifest, &copy.exclusion.clone().unwrap_or_default()),
        None => manifest.recovery_epoch >= metadata.raft().get_recovery_epoch(shard),
    };
    Ok(is_unknown.then(|| {
        format!("shard {shard} lacks a key, a revision or a correction of which a volume has a manifest copy")
    }))
}

/// Returns a description of the proof, if `view` lacks the commit of a chunk of `manifest`. Chunks are
/// committed before their manifest is copied (I8), so `view` must be later than that copy.
pub(super) fn compare_with_volumes(
    cluster: &ClusterHandle,
    view: &ClusterView,
    manifest: &Manifest,
) -> Option<String> {
    let id = find_uncommitted_chunk(cluster, view, manifest.iter_chunks())?;
    Some(format!(
        "a manifest copy refers to a chunk beyond the committed length of volume {id}"
    ))
}

/// Returns the volume of one of `chunks` that `view` has not committed. Only the current write epoch
/// counts, because a recovery may have lost the end of an earlier one.
fn find_uncommitted_chunk(
    cluster: &ClusterHandle,
    view: &ClusterView,
    chunks: impl Iterator<Item = ChunkRef>,
) -> Option<VolumeId> {
    let mut addresses = chunks.map(|chunk| chunk.address);
    let address = addresses.find(|&address| {
        view.get_volume(address.volume).is_some_and(|volume| {
            address.write_epoch == volume.current_write_epoch()
                && get_record_range(cluster.profile, address).end > volume.committed_length
        })
    })?;
    Some(address.volume)
}
