//! The preview and the result of a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use clast_metadata::{Manifest, SuspendedAccess, UploadRef, WaveformMark};
use clast_planner::VolumeId;
use clast_raft::{GroupAssessment, QuorumState};
use serde::Serialize;

/// What a recovery would do.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryPlan {
    /// The nodes that answered.
    pub reachable_nodes: Vec<String>,
    /// The proof that the metadata is older than the slot files. Every group is then restored.
    pub lost_history: Option<String>,
    /// Every Raft group.
    pub groups: Vec<GroupPlan>,
}

/// The state of one Raft group before a recovery.
#[derive(Clone, Debug, Serialize)]
pub struct GroupPlan {
    /// `cluster` or `catalog-N`.
    pub name: String,
    /// The group's voters and survivors.
    #[serde(flatten)]
    pub assessment: GroupAssessment,
    /// Whether an earlier recovery restored the group and left it closed.
    pub is_unfinished: bool,
}

impl GroupPlan {
    pub(crate) fn needs_recovery(&self) -> bool {
        self.is_unfinished || self.assessment.quorum == QuorumState::Lost
    }
}

/// What a recovery did and found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RecoveryReport {
    /// False if the groups stay closed because of `losses`, `may_lack_volumes` or `may_lack_withdrawals`.
    pub is_complete: bool,
    /// The groups that were restored, by this run or an unfinished one.
    pub recovered_groups: Vec<String>,
    /// The proof that the metadata was older than the slot files, for which every group was restored.
    pub lost_history: Option<String>,
    /// Registered nodes that did not answer.
    pub unreachable_nodes: Vec<String>,
    /// The number of nodes that did not answer, including those that only the lost node table had.
    pub absent_node_count: usize,
    /// Whether those nodes may be the only ones that have some volume, whose keys are then absent.
    pub may_lack_volumes: bool,
    /// The highest number of slots of one volume that have no listed file and no known holder.
    pub unknown_holder_count: usize,
    /// Whether the absent nodes may be the only ones that have a withdrawal of a restored file.
    pub may_lack_withdrawals: bool,
    /// The slot files that differed from the volume table, and passed an audit.
    pub audited_file_count: u64,
    /// Volumes whose length, holders or slot states were corrected.
    pub updated_volumes: BTreeSet<VolumeId>,
    /// Volumes that the volume table lacked.
    pub added_volumes: BTreeSet<VolumeId>,
    /// Volumes of which unreachable slot files may hold more. They are kept as they are, and
    /// gateways reconcile them when those files return.
    pub unreconciled_volumes: BTreeSet<VolumeId>,
    /// Buckets that the `cluster` group lacked. They allow no anonymous reads.
    pub added_buckets: BTreeSet<String>,
    /// The checkpoints from which manifest copies were taken.
    pub used_checkpoint_count: u64,
    /// The checkpoints that were unauthentic or unreadable, so that their records were scanned.
    pub unusable_checkpoint_count: u64,
    /// The records of manifest copies that were read from their volumes.
    pub scanned_copy_count: u64,
    /// The manifests that the restored shards lacked.
    pub restored_manifest_count: u64,
    /// The objects in all shards.
    pub object_count: u64,
    /// Multipart uploads that were open in a restored shard.
    pub aborted_uploads: Vec<ObjectName>,
    /// The keys and public buckets of the survivor, which the operator must confirm.
    pub suspended: SuspendedAccess,
    /// The buckets that `/fdsnws/` may have served, and serves again once the operator marks them.
    pub waveform_marks: BTreeMap<String, WaveformMark>,
    /// What the reachable nodes do not hold.
    pub losses: Losses,
}

/// What could not be recovered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Losses {
    /// Objects with a chunk that cannot be decoded.
    pub unreadable_objects: BTreeSet<ObjectName>,
    /// Volumes with too few slot files.
    pub unreadable_volumes: BTreeSet<VolumeId>,
    /// Ranges that cannot be decoded, and may hold the manifests of objects that no shard lists.
    pub unreadable_ranges: BTreeSet<VolumeRange>,
    /// Objects whose waveform index cannot be read.
    pub unindexed_objects: BTreeSet<ObjectName>,
    /// Keys with copies of two manifests, after an earlier recovery lost one. The earlier has an alternate key.
    pub conflicting_objects: BTreeSet<ObjectName>,
}

impl Losses {
    /// Whether everything was recovered.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Lists a range, unless one that is listed covers it.
    pub(crate) fn add_range(&mut self, volume: VolumeId, Range { start, end }: Range<u64>) {
        let bound = VolumeRange {
            volume,
            start,
            end: u64::MAX,
        };
        let preceding = self.unreadable_ranges.range(..=bound).next_back();
        if preceding.is_none_or(|range| range.volume != volume || range.end < end) {
            self.unreadable_ranges.insert(VolumeRange { end, ..bound });
        }
    }
}

/// A bucket and a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct ObjectName {
    /// The bucket's name.
    pub bucket: String,
    /// The object's key.
    pub key: String,
}

impl From<&Manifest> for ObjectName {
    fn from(manifest: &Manifest) -> Self {
        Self {
            bucket: manifest.bucket.clone(),
            key: manifest.key.clone(),
        }
    }
}

impl From<UploadRef> for ObjectName {
    fn from(UploadRef { bucket, key, .. }: UploadRef) -> Self {
        Self { bucket, key }
    }
}

/// A range of a volume's record space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct VolumeRange {
    /// The volume.
    pub volume: VolumeId,
    /// The first offset.
    pub start: u64,
    /// The offset after the last, or `u64::MAX` if no reachable file shows the length of the volume.
    pub end: u64,
}

/// Returns one line with all of `access`.
pub(crate) fn describe_suspended_access(access: &SuspendedAccess) -> String {
    let scheduled_buckets = Vec::from_iter(
        (access.scheduled_buckets.iter())
            .map(|(name, time)| format!("{name} from Unix time {}", time.0.div_ceil(1000))),
    );
    format!(
        "suspended the access keys {:?}, the public buckets {:?} and the scheduled buckets {scheduled_buckets:?}",
        access.access_keys, access.public_buckets
    )
}
