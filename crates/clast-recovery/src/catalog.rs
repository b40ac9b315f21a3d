//! Rebuilds catalog shards from the manifest copies in volumes (I8).
//!
//! An audit of one slot lists a volume's records. Tags cover their kinds and addresses, so the node
//! cannot hide a copy. Only the copies themselves are then read. The same scan finds the ranges that
//! the lost history of `cluster` released in files that otherwise match the volume table.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use clast_codec::Hash;
use clast_metadata::{ChunkRef, FileName, Manifest, MetadataError, Withdrawal};
use clast_objects::ManifestAssembler;
use clast_planner::{RangeSet, Volume, VolumeId};
use clast_protocol::SURVEY_WINDOW_LENGTH;
use clast_protocol::record::ChunkKind;
use clast_raft::GroupId;
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditSubject, audit_batch, get_batch_length};
use clast_runtime::cluster::ClusterHandle;
use clast_stripes::read::Reader;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::reconcile::find_known_holes;
use crate::releases::{ReleaseEvidence, sort_by_hole_bytes};
use crate::runs::get_record_range;
use crate::volumes::HoleTable;
use crate::{RecoveryReport, retry_request};

const MIN_CONCURRENT_VOLUME_COUNT: usize = 8;
/// The scan of a volume keeps one disk busy, so a larger cluster scans more of them at once.
const NODES_PER_CONCURRENT_VOLUME: usize = 4;
pub(crate) const MAX_CONCURRENT_COPY_COUNT: usize = 64;

/// The records that a scan audits.
pub(crate) enum ScanScope {
    AllRecords,
    Volumes(BTreeSet<VolumeId>),
    /// Those whose copies cannot be taken from a checkpoint.
    AfterCheckpoints,
}

/// Inserts every manifest copy of the shards in `epochs`, and adds released ranges to `holes`. It
/// changes nothing if `epochs` is empty.
///
/// Ends early with a description of the proof, if a copy shows that an open shard has lost changes.
pub(crate) async fn scan_volumes(
    cluster: &ClusterHandle,
    reader: Reader,
    epochs: &BTreeMap<GroupId, u32>,
    scope: ScanScope,
    holes: &mut HoleTable,
    report: &mut RecoveryReport,
) -> Result<Option<String>, MetadataError> {
    for (&group, &epoch) in epochs {
        if let GroupId::Catalog(shard) = group {
            let uploads =
                retry_request(|| cluster.metadata.list_aborted_uploads(shard, epoch)).await?;
            report
                .aborted_uploads
                .extend(uploads.into_iter().map(Into::into));
        }
    }
    let mut rebuild = Rebuild {
        purpose: ScanPurpose::Recovery,
        ..Rebuild::new(cluster, reader, epochs, holes, report)
    };
    if let ScanScope::AfterCheckpoints = scope {
        rebuild.checkpointed_ranges = rebuild.replay_checkpoints().await?;
    }
    let is_selected = |id| !matches!(&scope, ScanScope::Volumes(ids) if !ids.contains(&id));
    let view = retry_request(|| cluster.refresh_view()).await?;
    let concurrency = view.topology().nodes().count() / NODES_PER_CONCURRENT_VOLUME;
    let concurrency = concurrency.max(MIN_CONCURRENT_VOLUME_COUNT);
    stream::iter(view.archive_volumes().map(Ok))
        .try_for_each_concurrent(concurrency, |volume| async {
            match is_selected(volume.id) && rebuild.lost_history.get().is_none() {
                true => rebuild.scan_volume(volume).await,
                false => Ok(()),
            }
        })
        .await?;
    if let Some(proof) = rebuild.lost_history.get() {
        return Ok(Some(proof.clone()));
    }
    rebuild.resolve_replaced_copies(&view, concurrency).await;
    rebuild.retry_unindexed_manifests().await?;
    rebuild.record_deferred_withdrawals().await?;
    Ok(None)
}

/// What a [`Rebuild`] does with a manifest copy.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ScanPurpose {
    /// Inserts it, after comparing it with its shard if that is open.
    Recovery,
    /// Inserts it into its open shard.
    Adoption,
    /// Records only its withdrawal, before an earlier copy makes its key readable.
    Withdrawals,
}

pub(crate) struct Rebuild<'a> {
    pub cluster: &'a ClusterHandle,
    pub epochs: &'a BTreeMap<GroupId, u32>,
    pub purpose: ScanPurpose,
    /// The first proof that an open shard has lost changes.
    pub lost_history: OnceLock<String>,
    pub holes: Mutex<&'a mut HoleTable>,
    /// The records whose copies have been restored from checkpoints.
    pub checkpointed_ranges: BTreeMap<VolumeId, RangeSet>,
    /// The manifest copies that a slot has proven, but that are reported as unreadable.
    pub unreadable_copies: Mutex<Vec<ChunkRef>>,
    /// The withdrawals in the copies of closed shards, each with the content hash of its copy.
    pub deferred_withdrawals: Mutex<Vec<(Withdrawal, Hash)>>,
    /// Each key and content hash that has moved to an alternate key.
    pub displaced_contents: Mutex<BTreeSet<(FileName, Hash)>>,
    /// The newest tag key of the scanned records.
    pub max_key_id: AtomicU32,
    pub copy_permits: Semaphore,
    pub reader: Reader,
    pub assembler: Mutex<ManifestAssembler>,
    pub unindexed: Mutex<UnindexedManifests>,
    pub report: Mutex<&'a mut RecoveryReport>,
}

impl<'a> Rebuild<'a> {
    pub(crate) fn new(
        cluster: &'a ClusterHandle,
        reader: Reader,
        epochs: &'a BTreeMap<GroupId, u32>,
        holes: &'a mut HoleTable,
        report: &'a mut RecoveryReport,
    ) -> Self {
        Self {
            max_key_id: AtomicU32::new(0),
            cluster,
            epochs,
            purpose: ScanPurpose::Adoption,
            deferred_withdrawals: Mutex::default(),
            displaced_contents: Mutex::default(),
            lost_history: OnceLock::new(),
            holes: Mutex::new(holes),
            checkpointed_ranges: BTreeMap::new(),
            unreadable_copies: Mutex::default(),
            copy_permits: Semaphore::new(MAX_CONCURRENT_COPY_COUNT),
            reader,
            assembler: Mutex::new(ManifestAssembler::new(cluster.keys.manifest_mac)),
            unindexed: Mutex::default(),
            report: Mutex::new(report),
        }
    }

    pub(crate) fn has_shards(&self) -> bool {
        self.epochs.keys().any(|&group| group != GroupId::Cluster)
    }

    /// Scans one slot, and further slots for the ranges that any could not prove.
    pub(crate) async fn scan_volume(&self, volume: &Volume) -> Result<(), MetadataError> {
        let (id, committed) = (volume.id, 0..volume.committed_length);
        let mut scanned = find_known_holes(self.cluster.profile, volume);
        scanned.extend((self.checkpointed_ranges.get(&id).into_iter()).flat_map(RangeSet::iter));
        scanned.extend(volume.released.iter());
        let mut evidence = ReleaseEvidence::default();
        if let Some(holes) = self.holes.lock().get(&id) {
            scanned.extend(holes.uncommitted.iter());
            evidence.gaps = holes.gaps.clone();
        }
        // An earlier recovery of `cluster` may have skipped this scan, or lacked the volume's holders.
        let cluster_epoch = self
            .cluster
            .get_view()
            .next_generation()
            .get_recovery_epoch();
        let may_lack_releases = self.epochs.contains_key(&GroupId::Cluster)
            || (self.purpose == ScanPurpose::Recovery && id.get_recovery_epoch() < cluster_epoch);
        let mut slots = Vec::from_iter(volume.iter_slots().map(|(index, _)| index));
        slots.rotate_left(id.0 as usize % volume.slots.len());
        if may_lack_releases && !scanned.covers(&committed) {
            sort_by_hole_bytes(self.cluster, volume, &mut slots).await;
        }
        for index in slots {
            // Repairs and releases continue while only shards are rebuilt.
            let view = self.cluster.get_view();
            let volume = view.get_volume(id).map_or(volume, Arc::as_ref);
            volume
                .released
                .iter()
                .for_each(|range| scanned.insert(range));
            let slot = &volume.slots[index.as_usize()];
            let node = view.topology().get_node(slot.node);
            let Some(node) = node.filter(|_| slot.is_available(view.topology())) else {
                continue;
            };
            let subject = AuditSubject::for_slot(volume, index, node);
            let mut undisputed = scanned.clone();
            if may_lack_releases {
                evidence
                    .iter_disputed_ranges()
                    .for_each(|range| undisputed.remove(range));
            }
            for range in undisputed.find_gaps(committed.clone()) {
                if self
                    .scan_range(&subject, range, &mut scanned, &mut evidence)
                    .await?
                    .is_break()
                {
                    break;
                }
            }
        }
        self.scan_retained_files(volume, &mut scanned).await?;
        let mut holes = self.holes.lock();
        let holes = holes.entry(id).or_default();
        if may_lack_releases {
            for (&slot, ranges) in &holes.empty_slots {
                let absences = evidence.absences.entry(slot).or_default();
                absences.extend(ranges.iter());
                absences.remove(committed.end..u64::MAX);
                *absences = absences.difference(&volume.released);
            }
            for (&slot, absences) in &mut evidence.absences {
                *absences = absences.difference(&volume.get_omitted_ranges(slot));
            }
            for range in evidence.find_released_ranges(&volume.matrix).iter() {
                holes.undecodable.insert(range.clone());
                holes.unreferenced.insert(range);
            }
            holes.partial_releases = evidence.partial_releases;
            holes.absences = evidence.absences;
            holes
                .absences
                .retain(|slot, _| !holes.empty_slots.contains_key(slot));
        }
        // A copy is stored again before its release, and any other hole has been reported.
        holes
            .undecodable
            .iter()
            .for_each(|hole| scanned.insert(hole));
        if self.has_shards() {
            for range in scanned.find_gaps(committed) {
                self.report.lock().losses.add_range(id, range);
            }
        }
        Ok(())
    }

    /// Scans the superseded files of `volume` for the ranges that no slot has proven.
    async fn scan_retained_files(
        &self,
        volume: &Volume,
        scanned: &mut RangeSet,
    ) -> Result<(), MetadataError> {
        let (view, mut evidence) = (self.cluster.get_view(), ReleaseEvidence::default());
        for file in &volume.retained_files {
            let node = view.topology().get_node(file.node);
            let Some(node) = node.filter(|node| node.is_up()) else {
                continue;
            };
            let subject = AuditSubject {
                slot_file: file.get_id(volume.id),
                ..AuditSubject::for_slot(volume, file.slot, node)
            };
            for range in file.ranges.difference(scanned).iter() {
                if (self
                    .scan_range(&subject, range, scanned, &mut evidence)
                    .await?)
                    .is_break()
                {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Breaks if the slot fails an audit.
    async fn scan_range(
        &self,
        subject: &AuditSubject<'_>,
        mut range: Range<u64>,
        scanned: &mut RangeSet,
        evidence: &mut ReleaseEvidence,
    ) -> Result<ControlFlow<()>, MetadataError> {
        let batch_length = get_batch_length(self.cluster.profile);
        while !range.is_empty()
            && let Ok((outcome, _)) = audit_batch(
                self.cluster,
                subject,
                range.clone(),
                batch_length,
                AUDIT_TIMEOUT,
            )
            .await
        {
            range.start = outcome.end;
            let mut copies = Vec::new();
            for record in &outcome.records {
                if record.kind == ChunkKind::ManifestCopy
                    && !scanned.contains(record.address.offset)
                {
                    copies.push(record);
                }
                self.max_key_id.fetch_max(record.key_id, Ordering::Relaxed);
                let record_range = get_record_range(self.cluster.profile, record.address);
                evidence.add_proven_record(record.kind, record_range.clone());
                scanned.insert(record_range);
            }
            for damaged in outcome.damaged {
                // A node stops reading in a long run of damage, so its end may hold records.
                if damaged.end - damaged.start <= SURVEY_WINDOW_LENGTH {
                    evidence.add_absence(subject.slot_file.slot, damaged);
                }
            }
            stream::iter(copies.into_iter().map(Ok))
                .try_for_each_concurrent(MAX_CONCURRENT_COPY_COUNT, |copy| self.restore_copy(copy))
                .await?;
        }
        Ok(if range.is_empty() {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        })
    }
}

/// The manifests whose time index could not be read, by MAC. Only those that are kept are losses.
pub(crate) type UnindexedManifests = HashMap<[u8; 32], Manifest>;
