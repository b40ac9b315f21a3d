//! Checks the manifests of the shards against the volume table, to name what is lost.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use clast_codec::Profile;
use clast_metadata::{ChunkRef, ClusterView, FileName, Manifest, MetadataError};
use clast_planner::{ChunkAddress, VolumeId};
use clast_raft::GroupId;
use clast_runtime::cluster::ClusterHandle;
use futures::future::try_join_all;

use crate::restrictions::Restrictions;
use crate::runs::get_record_range;
use crate::volumes::HoleTable;
use crate::{RecoveryReport, retry_request};

/// Reports the objects that cannot be decoded, keeps what survives of them from being marked,
/// creates the buckets that are missing, and drops the `restrictions` that apply to an earlier write of a key.
///
/// It only counts the objects of a shard if neither that nor `cluster` is among the restored `epochs`.
pub(crate) async fn check_objects(
    cluster: &ClusterHandle,
    epochs: &BTreeMap<GroupId, u32>,
    holes: &mut HoleTable,
    restrictions: &mut Restrictions,
    report: &mut RecoveryReport,
) -> Result<(), MetadataError> {
    let metadata = &cluster.metadata;
    let (checked_shards, other_shards): (Vec<_>, Vec<_>) =
        (0..metadata.raft().get_catalog_shard_count()).partition(|&shard| {
            epochs.contains_key(&GroupId::Cluster) || epochs.contains_key(&GroupId::Catalog(shard))
        });
    let first_name = &FileName::default();
    let count_keys = |shard| retry_request(move || metadata.count_keys(shard, first_name));
    let key_counts = try_join_all(other_shards.into_iter().map(count_keys)).await?;
    report.object_count += key_counts.iter().sum::<u64>();
    for shard in checked_shards {
        let mut page: Vec<Manifest> = Vec::new();
        loop {
            page = retry_request(|| metadata.scan_manifests(shard, page.last())).await?;
            if page.is_empty() {
                break;
            }
            (page.iter()).for_each(|manifest| restrictions.discard_earlier_withdrawal(manifest));
            check_page(cluster, &page, holes, report).await?;
        }
    }
    Ok(())
}

async fn check_page(
    cluster: &ClusterHandle,
    page: &[Manifest],
    holes: &mut HoleTable,
    report: &mut RecoveryReport,
) -> Result<(), MetadataError> {
    let view = retry_request(|| cluster.refresh_view()).await?;
    let mut checker = ChunkChecker {
        profile: cluster.profile,
        view: &view,
        holes,
        verdicts: HashMap::new(),
    };
    for manifest in page {
        report.object_count += 1;
        let bucket = &manifest.bucket;
        if view.get_bucket(bucket).is_none() && report.added_buckets.insert(bucket.clone()) {
            retry_request(|| cluster.metadata.create_bucket(bucket)).await?;
        }
        if !checker
            .retain_undecodable_chunks(manifest.stripes.iter_chunks())
            .is_empty()
        {
            report.losses.unreadable_objects.insert(manifest.into());
        }
        // The scan has listed the object already if it could not restore its rows of the index.
        let lacks_rows = report.losses.unindexed_objects.contains(&manifest.into());
        for attachment in &manifest.attachments {
            for volume in checker.retain_undecodable_chunks(attachment.chunks.iter().copied()) {
                report.losses.unindexed_objects.insert(manifest.into());
                report
                    .unreconciled_volumes
                    .extend(lacks_rows.then_some(volume));
            }
        }
    }
    Ok(())
}

/// Returns whether the volume table shows every chunk of `manifest` as decodable.
pub(crate) fn is_readable(cluster: &ClusterHandle, manifest: &Manifest) -> bool {
    are_decodable(cluster, manifest.iter_chunks())
}

/// Returns whether a chunk of the content of `manifest` is in a range whose loss an operator has acknowledged.
pub(crate) fn has_acknowledged_loss(cluster: &ClusterHandle, manifest: &Manifest) -> bool {
    let view = cluster.get_view();
    manifest
        .stripes
        .iter_chunks()
        .any(|ChunkRef { address, .. }| {
            let range = get_record_range(cluster.profile, address);
            (view.get_acknowledged_loss(address.volume).ranges).overlaps(&range)
        })
}

/// Returns whether the volume table shows each of `chunks` as decodable.
pub(crate) fn are_decodable(
    cluster: &ClusterHandle,
    mut chunks: impl Iterator<Item = ChunkRef>,
) -> bool {
    let mut checker = ChunkChecker {
        profile: cluster.profile,
        view: &cluster.get_view(),
        holes: &mut HoleTable::new(),
        verdicts: HashMap::new(),
    };
    chunks.all(|chunk| checker.is_decodable(chunk.address))
}

struct ChunkChecker<'a> {
    profile: Profile,
    view: &'a ClusterView,
    holes: &'a mut HoleTable,
    /// Whether a set of slots of a volume has full rank.
    verdicts: HashMap<(VolumeId, Vec<usize>), bool>,
}

impl ChunkChecker<'_> {
    /// Keeps `chunks` from being marked as unreferenced, and returns the volumes of the undecodable ones.
    fn retain_undecodable_chunks(
        &mut self,
        chunks: impl Iterator<Item = ChunkRef>,
    ) -> BTreeSet<VolumeId> {
        let mut volumes = BTreeSet::new();
        for ChunkRef { address, .. } in chunks {
            if !self.is_decodable(address) {
                volumes.insert(address.volume);
            }
            if let Some(holes) = self.holes.get_mut(&address.volume) {
                let range = get_record_range(self.profile, address);
                holes.unreferenced.remove(range.clone());
                holes.partial_releases.remove(range);
            }
        }
        volumes
    }

    fn is_decodable(&mut self, address: ChunkAddress) -> bool {
        let range = get_record_range(self.profile, address);
        let Some(volume) = self.view.get_volume(address.volume) else {
            return false;
        };
        let committed = volume
            .get_committed_range(address.write_epoch)
            .unwrap_or_default();
        if range.start < committed.start
            || range.end > committed.end
            || volume.released.overlaps(&range)
            || (self.holes.get(&volume.id)).is_some_and(|holes| holes.undecodable.overlaps(&range))
        {
            return false;
        }
        let usable_slots = (volume.iter_slots())
            .filter(
                |&(index, slot)| match volume.locate_record(index, range.start) {
                    (file, node) if file.generation != slot.generation => {
                        self.view.topology().is_file_readable(node, file.generation)
                    }
                    _ => slot.is_available(self.view.topology()) && !slot.damaged.overlaps(&range),
                },
            )
            .map(|(index, _)| index.as_usize());
        let verdict = self.verdicts.entry((volume.id, usable_slots.collect()));
        *verdict
            .or_insert_with_key(|(_, slots)| volume.matrix.is_decodable_from(slots.iter().copied()))
    }
}
