//! The JSON documents of the admin API. Scripts depend on the field names: add, but do not rename.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use clast_codec::{Hash, Profile};
use clast_maintenance::integrity::{FindingReport, RetainedFileReport, ScrubReport};
use clast_maintenance::membership::{StuckVolumeReport, TransferReport};
use clast_objects::BackfillReport;
use clast_planner::stripe::StripeGeometry;
use serde::{Deserialize, Serialize};

use super::{
    DiskReport, DrainReport, DurabilityReport, JoinReport, LOST_HISTORY_KIND, Notice,
    RaftGroupReport, RemovalReport, RepairProgress, SiteReport, TrafficReport, Verdict,
};
use crate::usage::{BucketSizeReport, SpaceReport};

/// The state of the whole cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StatusReport {
    /// Whether the data is safe, and what to do.
    pub verdict: Verdict,
    /// Advice that does not change the verdict.
    #[serde(default)]
    pub notices: Vec<Notice>,
    /// How many more losses the volumes survive.
    pub durability: DurabilityReport,
    /// The number of nodes that accept new data.
    pub writable_node_count: usize,
    /// If the site limit is strict, the number of those nodes that can fail before it stops writes.
    #[serde(default)]
    pub site_spare_node_count: Option<i64>,
    /// Why this gateway refuses writes although the metadata may answer.
    #[serde(default)]
    pub write_error: Option<String>,
    /// The latest read and write rates of all gateways together.
    #[serde(default)]
    pub traffic: Option<TrafficReport>,
    /// The cluster ID in hexadecimal.
    pub cluster_id: String,
    /// The code parameters.
    pub profile: Profile,
    /// False if the `cluster` group did not answer, so that this is the last known state.
    pub is_current: bool,
    /// Whether the gateway has not joined its cluster yet. The report then covers only the voters of
    /// the `cluster` group, and its other numbers are zero.
    #[serde(default)]
    pub is_starting: bool,
    /// The number of member nodes that are up.
    pub nodes_up: usize,
    /// The number of member nodes that are down.
    pub nodes_down: usize,
    /// The number of member nodes in quarantine, whether up or down.
    pub nodes_quarantined: usize,
    /// The disks that are not healthy, or that have failed and are not replaced.
    #[serde(default)]
    pub faulty_disks: Vec<DiskReport>,
    /// The number of volumes.
    pub volume_count: usize,
    /// The number of volumes with a slot that is not active on a live node.
    pub degraded_volume_count: usize,
    /// The number of volumes with a damaged range.
    pub damaged_volume_count: usize,
    /// The number of volumes whose last repair or drain failed.
    pub stuck_volume_count: usize,
    /// Those volumes, at most 100 per gateway.
    pub stuck_volumes: Vec<StuckVolumeReport>,
    /// The number of stuck volumes that lack redundancy. A stuck drain alone loses none.
    #[serde(default)]
    pub unrepairable_volume_count: usize,
    /// Used space and its growth, unless the gateway is starting.
    #[serde(default)]
    pub space: Option<SpaceReport>,
    /// The buckets that have a quota, if every shard has answered.
    #[serde(default)]
    pub quotas: Vec<BucketSizeReport>,
    /// The progress of the scrub.
    pub scrub: ScrubReport,
    /// The progress of the backfill, if its format is active and every shard has answered.
    #[serde(default)]
    pub backfill: Option<BackfillReport>,
    /// The state of the availability trees, if their format is active and every shard has answered.
    #[serde(default)]
    pub availability_trees: Option<clast_metadata::TreeReport>,
    /// The latest observations of damaged or forged data, newest first.
    pub recent_findings: Vec<FindingReport>,
    /// The largest number of unavailable slots in one volume.
    pub max_unavailable_slot_count: usize,
    /// Repair work since the cluster was created.
    pub repair: RepairReport,
    /// The `cluster` group and the catalog shards.
    pub raft_groups: Vec<RaftGroupReport>,
    /// The member nodes.
    pub nodes: Vec<NodeReport>,
    /// Their sites.
    #[serde(default)]
    pub sites: Vec<SiteReport>,
    /// The nodes that are being drained or removed.
    #[serde(default)]
    pub drains: Vec<DrainReport>,
    /// The disks that are being drained, or are drained and not yet replaced.
    #[serde(default)]
    pub disk_drains: Vec<DrainReport>,
    /// The nodes that are being filled.
    #[serde(default)]
    pub joins: Vec<JoinReport>,
    /// The nodes that were removed in the last 7 days, if the `cluster` group has answered.
    #[serde(default)]
    pub removals: Vec<RemovalReport>,
    /// Every gateway that has registered.
    pub gateways: Vec<GatewayReport>,
}

impl StatusReport {
    /// Returns how many nodes can fail before writes stop, or minus the number that writes lack.
    pub(super) fn count_spare_nodes(&self) -> i64 {
        let surplus = self.writable_node_count as i64 - self.profile.min_slot_count() as i64;
        self.site_spare_node_count.unwrap_or(surplus)
    }

    /// Returns the Raft groups for which no leader answered.
    pub fn iter_leaderless_groups(&self) -> impl Iterator<Item = &RaftGroupReport> {
        self.raft_groups
            .iter()
            .filter(|group| group.leader.is_none())
    }

    /// Only a leader proves a quorum: voters that are up may have lost their replicas.
    pub(super) fn is_metadata_available(&self) -> bool {
        self.is_current && self.iter_leaderless_groups().next().is_none()
    }

    pub(super) fn has_lost_history(&self) -> bool {
        self.notices
            .iter()
            .any(|notice| notice.kind == LOST_HISTORY_KIND)
    }

    /// Counts the Raft groups in which `node` is a voter.
    pub(super) fn count_votes(&self, node: &NodeReport) -> usize {
        self.raft_groups
            .iter()
            .filter(|group| group.voters.contains(&node.name))
            .count()
    }

    /// Among the groups with a leader, returns the one with the lowest quorum margin, and that
    /// margin, if it is below the profile's tolerance.
    pub(super) fn find_weakened_group(&self) -> Option<(&RaftGroupReport, i64)> {
        let groups = self
            .raft_groups
            .iter()
            .filter(|group| group.leader.is_some());
        groups
            .filter_map(|group| Some((group, group.quorum_margin?)))
            .filter(|&(_, margin)| margin < self.profile.tolerance() as i64)
            .min_by_key(|&(_, margin)| margin)
    }

    pub(super) fn list_damaged_replica_nodes(&self) -> BTreeSet<&String> {
        self.raft_groups
            .iter()
            .flat_map(|group| group.damaged_replicas.keys())
            .collect()
    }
}

/// Repair work since the cluster was created.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RepairReport {
    /// What is left to do.
    #[serde(flatten)]
    pub progress: RepairProgress,
    /// Bytes of slot files that repair has committed.
    pub restored_bytes: u64,
    /// Bytes that nodes have sent in recode chains.
    pub transferred_bytes: u64,
    /// The part of `transferred_bytes` that was sent to another site.
    pub cross_site_bytes: u64,
    /// Bytes of audit proofs for repaired slots.
    pub audit_bytes: u64,
    /// The number of slots that were replaced by a fresh random row.
    pub fresh_slot_count: u64,
    /// The number of slots that were restored with their previous row.
    pub exact_slot_count: u64,
    /// The number of helpers, summed over all recode chains.
    pub helper_count: u64,
    /// The number of recode chains.
    pub chain_count: u64,
    /// The number of slots that are being repaired now.
    pub active_transfer_count: usize,
}

/// The state of one storage node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    /// The name in the node's certificate.
    pub name: String,
    /// The name of the node's site.
    pub site: String,
    /// The advertised address.
    pub address: String,
    /// Whether the failure detector considers the node up.
    pub is_up: bool,
    /// Whether the node answers this gateway much more slowly than the others of its site.
    #[serde(default)]
    pub is_slow: bool,
    /// Whether the node is excluded for returning forged data.
    pub is_quarantined: bool,
    /// `active`, `draining` or `removing`.
    pub membership: String,
    /// The end of the node's maintenance window in RFC 3339 format, unless it has passed.
    #[serde(default)]
    pub maintenance_end: Option<String>,
    /// The number of slots that the node holds or is receiving.
    pub slot_count: usize,
    /// The number of its superseded files that may have fragments which a volume lacks.
    #[serde(default)]
    pub retained_file_count: usize,
    /// The size of the node's file systems.
    pub capacity_bytes: u64,
    /// The last committed free space.
    pub free_bytes: u64,
}

impl NodeReport {
    pub(super) fn is_active(&self) -> bool {
        self.membership == "active"
    }

    pub(super) fn has_data(&self) -> bool {
        self.slot_count + self.retained_file_count > 0
    }
}

/// The state of one gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayReport {
    /// The name in the gateway's certificate.
    pub name: String,
    /// The name of the gateway's site.
    pub site: String,
    /// Whether the gateway holds a lease.
    pub is_up: bool,
}

/// One entry of the volume table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeReport {
    /// The volume ID.
    pub id: u64,
    /// Whether the volume stores files, or the parts of open multipart uploads.
    #[serde(default)]
    pub class: clast_planner::VolumeClass,
    /// The arrangement of the slots.
    #[serde(default)]
    pub layout: clast_codec::LayoutKind,
    /// The version of the entry.
    pub epoch: u64,
    /// The committed length of each slot file in bytes.
    pub committed_length: u64,
    /// Whether a recovery could not read all that the volume may hold, and it still waits for slot files.
    #[serde(default)]
    pub is_unreconciled: bool,
    /// Whether an operator has ended the wait for absent slot files. They can still complete the volume.
    #[serde(default)]
    pub is_finalized: bool,
    /// The ranges that no file refers to, and that holders deallocate.
    pub released: Vec<Range<u64>>,
    /// The ranges to which no file seems to refer. They are kept until an operator releases them.
    #[serde(default)]
    pub unreferenced: Vec<Range<u64>>,
    /// The name of the gateway that appends to the volume, or `None` if it is sealed.
    pub owner: Option<String>,
    /// The slots in group order.
    pub slots: Vec<SlotReport>,
    /// The repairs and moves under way.
    pub transfers: Vec<TransferReport>,
    /// The ranges outside `unreferenced` that the usable slots cannot decode.
    #[serde(default)]
    pub undecodable: Vec<Range<u64>>,
    /// The ranges whose loss an operator has acknowledged.
    #[serde(default)]
    pub acknowledged: Vec<Range<u64>>,
    /// The superseded slot files that may hold fragments which the slots lack.
    #[serde(default)]
    pub retained_files: Vec<RetainedFileReport>,
}

/// One slot of a volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotReport {
    /// The name of the holder.
    pub node: String,
    /// The name of the holder's site.
    pub site: String,
    /// The index of the slot's group.
    pub group: usize,
    /// The slot's cross group, if the volume has a grid and the slot is in one.
    #[serde(default)]
    pub cross_group: Option<usize>,
    /// Whether the slot can be read.
    pub state: SlotStatus,
    /// The generation in the name of the slot file.
    pub generation: u64,
    /// The slot's row of the coefficient matrix in hexadecimal.
    pub coefficients: String,
    /// The total length of the ranges that await repair.
    pub damaged_bytes: u64,
}

/// Whether a slot can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SlotStatus {
    /// A live node holds the slot.
    Active,
    /// The holder is down, removed or in quarantine, or its disk is stalled or missing.
    Down,
    /// The holder no longer has the slot file.
    Lost,
    /// The slot is unavailable and its replacement is being transferred.
    Repairing,
}

impl fmt::Display for SlotStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The catalog entry of one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatReport {
    /// The bucket name.
    pub bucket: String,
    /// The object key.
    pub key: String,
    /// The file size in bytes.
    pub size: u64,
    /// The root of the file's hash tree, which depends on `part_sizes` and `profile`.
    pub content_hash: Hash,
    /// The IDs of the volumes that hold the file's chunks, ascending.
    pub volumes: Vec<u64>,
    /// The sizes of the uploaded parts. A single PUT is one part.
    pub part_sizes: Vec<u64>,
    /// The stripes in file order.
    pub stripes: Vec<StripeGeometry>,
    /// The CRC-64/NVME of the whole file as 16 hexadecimal digits.
    pub crc64nvme: String,
    /// The S3 entity tag without quotes.
    pub etag: String,
    /// The `x-amz-meta-*` headers of the upload, without that prefix.
    #[serde(default)]
    pub user_metadata: std::collections::BTreeMap<String, String>,
    /// The S3 object tags.
    #[serde(default)]
    pub tags: std::collections::BTreeMap<String, String>,
    /// What `user_metadata` states for searches by time.
    #[serde(default)]
    pub time_range: Option<clast_metadata::TimeRange>,
    /// The creation time in RFC 3339 format.
    pub created_at: String,
    /// The code parameters.
    pub profile: Profile,
}

/// The body of an admin API error.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorReport {
    /// An error code in the style of S3, such as `NoSuchKey`.
    pub code: String,
    /// The cause.
    pub message: String,
}
