//! The calls of `clast cluster recover`.

use std::collections::BTreeMap;

use bytes::Bytes;
use clast_planner::{RangeSet, SlotIndex, Timestamp, Volume, VolumeEpoch, VolumeId};
use clast_raft::{GroupId, SurveyedNode};

use super::{MetadataClient, Result, Transport, encode_request};
use crate::catalog::CatalogCommand;
use crate::catalog::recovery::{
    BeginCatalogRecovery, ListAbortedUploads, RestoreExclusion, RestoreManifest, ScanManifests,
};
use crate::catalog::secondary::SetExclusion;
use crate::catalog::unindexed::{IndexState, ListUnindexedKeys};
use crate::cluster::ClusterCommand;
use crate::cluster::access::{SuspendAccess, SuspendedAccess};
use crate::cluster::conflicts::{KeyConflict, RecordKeyConflict};
use crate::cluster::reconciliation::{FinalizeVolume, MarkVolumeUnreconciled, ReconcileVolume};
use crate::cluster::recovery::{BeginClusterRecovery, EndSessions, RestoreNodes, RestoreVolume};
use crate::cluster::restrictions::{GetRestrictions, RestoreRestrictions, RestrictionPage};
use crate::cluster::tails::KeepTail;
use crate::cluster::volume_store::VolumeFence;
use crate::recovery::{FinishRecovery, GetRecoveryEpoch};
use crate::{
    AccessKey, Exclusion, FileName, Manifest, ManifestInsert, RestoreOutcome, StoredCopy, UniqueId,
    UploadRef,
};

/// Returns the command that closes a restored `group` to ordinary requests.
pub fn encode_recovery_start(group: GroupId, recovery_epoch: u32) -> Bytes {
    match group {
        GroupId::Cluster => {
            encode_request::<ClusterCommand>(BeginClusterRecovery { recovery_epoch })
        }
        GroupId::Catalog(_) => {
            encode_request::<CatalogCommand>(BeginCatalogRecovery { recovery_epoch })
        }
    }
}

impl MetadataClient {
    /// Returns the epoch of the latest recovery that this process knows the shard of `name` to have had, or 0.
    pub fn get_shard_epoch(&self, name: &FileName) -> u32 {
        let shard = self.compute_shard(&name.bucket, &name.key);
        self.transport.get_recovery_epoch(GroupId::Catalog(shard))
    }
}

impl<T: Transport> MetadataClient<T> {
    /// Creates a client whose [`ClusterWatcher`](crate::ClusterWatcher) also works during a recovery.
    pub fn for_recovery(transport: T) -> Self {
        Self {
            is_for_recovery: true,
            ..Self::new(transport)
        }
    }

    /// Returns the epoch of the unfinished recovery of `group`, if it has one.
    pub async fn get_recovery_epoch(&self, group: GroupId) -> Result<Option<u32>> {
        match group {
            GroupId::Cluster => self.query_cluster(GetRecoveryEpoch {}).await,
            GroupId::Catalog(shard) => self.query_shard(shard, GetRecoveryEpoch {}).await,
        }
    }

    /// Opens `group` to ordinary requests.
    pub async fn finish_recovery(&self, group: GroupId, recovery_epoch: u32) -> Result<()> {
        let command = FinishRecovery { recovery_epoch };
        match group {
            GroupId::Cluster => self.propose_to_cluster(command).await,
            GroupId::Catalog(shard) => self.propose_to_shard(shard, command).await,
        }
    }

    /// Seals all open volumes, and makes every gateway restart.
    pub async fn end_sessions(&self) -> Result<()> {
        self.propose_to_cluster(EndSessions {}).await
    }

    /// Suspends all access keys and anonymous reads. A repeat returns the same lists.
    pub async fn suspend_access(&self, recovery_epoch: u32) -> Result<SuspendedAccess> {
        self.propose_to_cluster(SuspendAccess { recovery_epoch })
            .await
    }

    /// Lists the removals, the revocations, and the first withdrawals after `after_withdrawal_number`.
    pub async fn list_restrictions(&self, after_withdrawal_number: u64) -> Result<RestrictionPage> {
        self.query_cluster(GetRestrictions {
            after_withdrawal_number,
        })
        .await
    }

    /// Removes the nodes and revokes the keys, whether or not the restored group knows them.
    pub async fn restore_restrictions(
        &self,
        recovery_epoch: u32,
        removed_nodes: Vec<String>,
        revoked_keys: Vec<AccessKey>,
    ) -> Result<()> {
        self.propose_to_cluster(RestoreRestrictions {
            recovery_epoch,
            removed_nodes,
            revoked_keys,
        })
        .await
    }

    /// Marks exactly `nodes` as up, and registers those that the node table lacks.
    pub async fn restore_nodes(&self, recovery_epoch: u32, nodes: Vec<SurveyedNode>) -> Result<()> {
        let entries = nodes
            .into_iter()
            .map(|node| (node.name, (node.site, node.address)));
        self.propose_to_cluster(RestoreNodes {
            recovery_epoch,
            request: UniqueId::generate(),
            time: Timestamp::now(),
            reachable: entries.collect(),
        })
        .await
    }

    /// Stores `volume`, sealed and with a new write epoch, and returns the entry. The default node
    /// ID or generation in a slot means that it is unknown. The caller has certified the matrix.
    /// `tag_key_id` is the key of its records, if any were audited.
    ///
    /// An unreconciled entry stays unreconciled, except in formats 1 and 2. There the new write epoch
    /// follows the current one of `volume`, which can so make it a reserved one.
    pub async fn restore_volume(
        &self,
        recovery_epoch: u32,
        volume: Volume,
        tag_key_id: Option<u32>,
    ) -> Result<Volume> {
        self.propose_to_cluster(RestoreVolume {
            recovery_epoch,
            volume,
            tag_key_id,
        })
        .await
    }

    /// Extends the sealed `volume` to `length` with an unreferenced range, unless its epoch has changed.
    /// `damaged` has the parts of that range that each slot lacks.
    pub async fn keep_tail(
        &self,
        volume: &Volume,
        length: u64,
        damaged: BTreeMap<SlotIndex, RangeSet>,
    ) -> Result<Volume> {
        let fence = VolumeFence::new(volume.id, volume.epoch);
        self.propose_to_cluster(KeepTail {
            fence,
            length,
            damaged,
        })
        .await
    }

    /// Seals `volume` and makes it [unreconciled](Volume::is_unreconciled), while `cluster` is open.
    pub async fn mark_volume_unreconciled(&self, volume: VolumeId) -> Result<()> {
        self.propose_to_cluster(MarkVolumeUnreconciled { volume })
            .await
    }

    /// Sets the [finalization](Volume::finalization) of `volume`. Fails with a conflict if it has left
    /// that write epoch.
    pub async fn finalize_volume(&self, volume: &Volume) -> Result<()> {
        self.propose_to_cluster(FinalizeVolume {
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
        })
        .await
    }

    /// Does what [`Self::restore_volume`] does while `cluster` is open, if the entry is unreconciled
    /// and has `expected_epoch`, or if both are absent.
    pub async fn reconcile_volume(
        &self,
        expected_epoch: Option<VolumeEpoch>,
        volume: Volume,
        is_unreconciled: bool,
    ) -> Result<Volume> {
        self.propose_to_cluster(ReconcileVolume {
            request: UniqueId::generate(),
            expected_epoch,
            volume,
            is_unreconciled,
        })
        .await
    }

    /// Inserts the manifest of a copy, if its key has no manifest or has that of `replaced`.
    /// The `exclusion` of the copy applies only if the key then has the same content.
    pub async fn restore_manifest(
        &self,
        recovery_epoch: u32,
        insert: ManifestInsert,
        replaced: Option<ManifestInsert>,
        copy: Option<StoredCopy>,
        exclusion: Option<Exclusion>,
    ) -> Result<RestoreOutcome> {
        let index = IndexState::Readable;
        self.restore_manifest_with_index(recovery_epoch, insert, replaced, copy, exclusion, index)
            .await
    }

    /// Does what [`Self::restore_manifest`] does, for an `insert` that lacks its rows unless `index` is
    /// readable.
    pub async fn restore_manifest_with_index(
        &self,
        recovery_epoch: u32,
        insert: ManifestInsert,
        replaced: Option<ManifestInsert>,
        copy: Option<StoredCopy>,
        exclusion: Option<Exclusion>,
        index: IndexState,
    ) -> Result<RestoreOutcome> {
        let shard = self.compute_shard(&insert.manifest.bucket, &insert.manifest.key);
        let command = RestoreManifest {
            recovery_epoch,
            insert,
            replaced,
            copy,
            exclusion,
            index: Some(index).filter(|&index| index != IndexState::Readable),
        };
        self.propose_to_shard(shard, command).await
    }

    /// In format 1, stores the `exclusion` in a copy of `manifest`, unless the shard has a later one.
    pub async fn restore_exclusion(
        &self,
        recovery_epoch: u32,
        manifest: &Manifest,
        exclusion: Exclusion,
    ) -> Result<()> {
        let (bucket, key) = (manifest.bucket.clone(), manifest.key.clone());
        let shard = self.compute_shard(&bucket, &key);
        let change = SetExclusion {
            bucket,
            key,
            exclusion,
        };
        let command = RestoreExclusion {
            recovery_epoch,
            change,
        };
        self.propose_to_shard(shard, command).await
    }

    /// Makes the status of every gateway name `conflict`.
    pub async fn record_key_conflict(&self, conflict: KeyConflict) -> Result<()> {
        self.propose_to_cluster(RecordKeyConflict { conflict })
            .await
    }

    /// Returns the first keys of `shard` that were restored without the rows of their time index.
    pub async fn list_unindexed_keys(&self, shard: u32) -> Result<Vec<FileName>> {
        self.query_shard(shard, ListUnindexedKeys {}).await
    }

    /// Returns the manifests of `shard` that follow `previous`. An empty page is the end.
    pub async fn scan_manifests(
        &self,
        shard: u32,
        previous: Option<&Manifest>,
    ) -> Result<Vec<Manifest>> {
        let name = previous.map(|manifest| (manifest.bucket.clone(), manifest.key.clone()));
        let start_after = name.unwrap_or_default();
        self.query_shard(shard, ScanManifests { start_after }).await
    }

    /// Lists the uploads that were open in the state from which `shard` was restored.
    pub async fn list_aborted_uploads(
        &self,
        shard: u32,
        recovery_epoch: u32,
    ) -> Result<Vec<UploadRef>> {
        self.query_shard(shard, ListAbortedUploads { recovery_epoch })
            .await
    }
}
