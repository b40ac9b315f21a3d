//! Public types of the `cluster` group.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::AddAssign;

use bytes::Bytes;
use clast_codec::Hash;
use clast_planner::{
    GatewayId, GatewaySession, Generation, Liveness, Membership, Node, NodeId, RangeSet, SiteId,
    SlotFileId, SlotIndex, Timestamp, VolumeId, WriteEpoch,
};
use serde::{Deserialize, Serialize};

use super::waveform_marks::WaveformMark;

/// What a starting node reports. Its name and site come from its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRegistration {
    /// The address at which peers reach the node.
    pub address: SocketAddr,
    /// Total size of the data directories.
    pub capacity_bytes: u64,
    /// Free space in the data directories.
    pub free_bytes: u64,
}

/// The slot files that the volume table assigns to one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSlots {
    /// The node.
    pub node: NodeId,
    /// Current and staged files, in volume order.
    pub slots: Vec<ExpectedSlot>,
    /// A file with a lower generation that is not in `slots` can never become current.
    pub next_generation: Generation,
}

/// The role of a file in its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpectedSlotState {
    /// The current file of an active slot.
    Active,
    /// The current file of a slot that was reported lost.
    Lost,
    /// The target of an uncommitted transfer.
    Staged,
}

/// What a slot file must contain.
///
/// Holders learn of a write epoch after it is committed, so a file can lack a last write epoch
/// that has no committed record, and can be missing if the volume is empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpectedSlot {
    /// The file.
    pub file: SlotFileId,
    /// The role of the file.
    pub state: ExpectedSlotState,
    /// The volume's committed length.
    pub committed_length: u64,
    /// The volume's write epochs with their start offsets.
    pub write_epochs: Vec<(WriteEpoch, u64)>,
    /// Ranges that the node may deallocate.
    pub released: RangeSet,
    /// Ranges that the file is known to lack.
    #[serde(default)]
    pub damaged: RangeSet,
}

/// The disk space of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// Total size of the data directories.
    pub capacity_bytes: u64,
    /// Free space in the data directories.
    pub free_bytes: u64,
}

/// A conditional change to a node's entry. A field that is `None` is left unchanged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeUpdate {
    /// The node.
    pub node: NodeId,
    /// The update applies only while the entry has this revision.
    pub revision: u64,
    /// The new liveness.
    pub liveness: Option<Liveness>,
    /// The new set of gateways whose probes fail.
    pub suspected_by: Option<BTreeSet<GatewayId>>,
    /// The new disk usage.
    pub usage: Option<NodeUsage>,
    /// The new membership.
    pub membership: Option<Membership>,
    /// Whether to impose or lift quarantine.
    pub quarantined: Option<bool>,
    /// The new end of the maintenance window. Time 0 removes the window.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub maintenance_end: Option<Timestamp>,
}

impl NodeUpdate {
    /// Creates an update of `node`, at its current revision, that changes no field.
    pub fn new(node: &Node) -> Self {
        Self {
            node: node.id,
            revision: node.revision,
            liveness: None,
            suspected_by: None,
            usage: None,
            membership: None,
            quarantined: None,
            maintenance_end: None,
        }
    }
}

/// A gateway's latest session and its lease.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayRecord {
    /// The latest session.
    pub session: GatewaySession,
    /// The name in the gateway's certificate.
    pub name: String,
    /// The site in the gateway's certificate.
    pub site: SiteId,
    /// Increases with each renewal. Observers time its changes on their own monotonic clocks.
    pub renewal_count: u64,
    /// False from the lease's expiry until its next renewal.
    pub is_live: bool,
    /// Whether the session only finishes its requests, and accepts no others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stopping: bool,
    /// What the last renewal reported. Absent before the first, and before format 16.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub condition: Option<GatewayCondition>,
}

/// What only a gateway itself can observe, and the others must know.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayCondition {
    /// The gateway's clock.
    pub time: Timestamp,
    /// The nodes that have long failed this gateway's probes, and answer those of others.
    pub unreachable_node_count: usize,
    /// The error of a query that a leader keeps refusing, by the name of its group.
    pub query_errors: BTreeMap<String, String>,
    /// Whether a write needs its holders to stop restarting. Absent before format 18.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_repeated_rewrites: bool,
    /// Where other gateways reach its cache. Absent before [`FormatVersion::SHARED_CACHE`].
    ///
    /// [`FormatVersion::SHARED_CACHE`]: clast_rpc::FormatVersion::SHARED_CACHE
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache_address: Option<std::net::SocketAddr>,
}

impl GatewayRecord {
    /// The renewal count of a removed gateway. No renewal exceeds it, so the session has ended.
    pub(crate) const REMOVED_RENEWAL_COUNT: u64 = i64::MAX as u64;

    /// Returns whether an operator has removed the gateway since its last registration.
    pub fn is_removed(&self) -> bool {
        self.renewal_count == Self::REMOVED_RENEWAL_COUNT
    }
}

/// A request to commit the records that are durable on every holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LengthAdvance {
    /// The volume.
    pub volume: VolumeId,
    /// The write epoch of the records.
    pub write_epoch: WriteEpoch,
    /// The end of the last record.
    pub length: u64,
}

/// The intended replacement of one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferTarget {
    /// The slot.
    pub slot: SlotIndex,
    /// The future holder, which may be the current one.
    pub node: NodeId,
    /// The future matrix row.
    #[serde(with = "serde_bytes")]
    pub row: Vec<u8>,
}

/// The work of one repair, or the sum over all repairs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RepairCounters {
    /// Bytes of committed replacement slots.
    pub restored_bytes: u64,
    /// Bytes sent along recode chains.
    pub transferred_bytes: u64,
    /// The part of `transferred_bytes` that was sent between sites.
    pub cross_site_bytes: u64,
    /// Bytes of audit proofs.
    pub audit_bytes: u64,
    /// Slots replaced with a new row.
    pub fresh_slot_count: u64,
    /// Slots replaced with their previous row.
    pub exact_slot_count: u64,
    /// Recode chains.
    pub chain_count: u64,
    /// Helpers, summed over the chains.
    pub helper_count: u64,
}

impl AddAssign for RepairCounters {
    fn add_assign(&mut self, other: Self) {
        for (total, increment) in [
            (&mut self.restored_bytes, other.restored_bytes),
            (&mut self.transferred_bytes, other.transferred_bytes),
            (&mut self.cross_site_bytes, other.cross_site_bytes),
            (&mut self.audit_bytes, other.audit_bytes),
            (&mut self.fresh_slot_count, other.fresh_slot_count),
            (&mut self.exact_slot_count, other.exact_slot_count),
            (&mut self.chain_count, other.chain_count),
            (&mut self.helper_count, other.helper_count),
        ] {
            *total = total.saturating_add(increment);
        }
    }
}

/// A namespace of objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    /// The bucket's name.
    pub name: String,
    /// When the bucket was created.
    pub created_at: Timestamp,
    /// A gateway's MAC of the name and `public_from`, if unsigned requests may read the bucket.
    pub anonymous_grant: Option<Hash>,
    /// The time before which `anonymous_grant` has no effect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_from: Option<Timestamp>,
    /// Compare-and-swap token; increases with every change to this entry.
    pub revision: u64,
    /// Whether the bucket is served at `/fdsnws/`.
    #[serde(default, skip_serializing_if = "WaveformMark::is_unreviewed")]
    pub waveform_mark: WaveformMark,
    /// The ascending times at which the bucket began or ceased to be served there, since format 17.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mark_change_times: Vec<Timestamp>,
    /// The most bytes that its objects and open uploads may have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quota: Option<u64>,
}

/// A level of access to a bucket. A higher level includes the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Permission {
    /// Get and list.
    Read,
    /// Get, list and upload.
    ReadWrite,
}

/// What an access key may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyScope {
    /// Every operation on every bucket, and administration.
    Admin,
    /// The status page, the status report and metrics, but no file.
    Monitor,
    /// The given permission on each named bucket.
    Buckets(BTreeMap<String, Permission>),
}

/// An S3 credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    /// The access key ID.
    pub id: String,
    /// The secret, encrypted under a key that only gateways have.
    pub encrypted_secret: Bytes,
    /// What the key may do.
    pub scope: KeyScope,
    /// When the key was created.
    pub created_at: Timestamp,
    /// The operator's note on the key's use.
    #[serde(default)]
    pub description: String,
    /// The time from which the key is refused.
    pub expires_at: Option<Timestamp>,
    /// Whether the key is refused. The entry stays, so that its ID cannot be created again.
    pub revoked: bool,
    /// Whether `revoked` was set by a recovery. Any other revocation is permanent.
    #[serde(default)]
    pub suspended: bool,
    /// Compare-and-swap token; increases with every change of the settings.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub revision: u64,
    /// If a rotation created this key, the ID of the first key of the series.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity: Option<String>,
    /// The ID of the key that replaced this one in a rotation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<String>,
    /// The limit on the file data of the key's identity, in bytes per second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_rate: Option<NonZeroU64>,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl AccessKey {
    /// Returns a key without a secret, an expiry or a limit.
    pub fn new(id: String, scope: KeyScope, created_at: Timestamp) -> Self {
        Self {
            id,
            encrypted_secret: Bytes::new(),
            scope,
            created_at,
            description: String::new(),
            expires_at: None,
            revoked: false,
            suspended: false,
            revision: 0,
            identity: None,
            successor: None,
            max_rate: None,
        }
    }

    /// Returns the key ID under which usage is counted. Rotations do not change it.
    pub fn get_identity(&self) -> &str {
        self.identity.as_deref().unwrap_or(&self.id)
    }

    /// Returns whether the key has expired at the time `now`.
    pub fn is_expired(&self, now: Timestamp) -> bool {
        self.expires_at.is_some_and(|time| time <= now)
    }

    /// Returns whether the key was revoked, and not just suspended.
    pub fn is_permanently_revoked(&self) -> bool {
        self.revoked && !self.suspended
    }

    /// Returns whether this is a valid administrator key without an expiry.
    pub fn is_permanent_administrator(&self) -> bool {
        self.scope == KeyScope::Admin && !self.revoked && self.expires_at.is_none()
    }

    /// Returns whether the key grants `permission` on `bucket`.
    pub fn allows(&self, bucket: &str, permission: Permission) -> bool {
        match &self.scope {
            _ if self.revoked => false,
            KeyScope::Admin => true,
            KeyScope::Monitor => false,
            KeyScope::Buckets(grants) => {
                grants.get(bucket).is_some_and(|&grant| grant >= permission)
            }
        }
    }
}

/// A write epoch of an archive volume, and the session that has appended in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnedEpoch {
    /// The owner.
    pub session: GatewaySession,
    /// The volume.
    pub volume: VolumeId,
    /// The epoch.
    pub write_epoch: WriteEpoch,
}

impl OwnedEpoch {
    /// Returns the current epoch of `volume`, if that is an open archive volume.
    pub fn from_volume<M>(volume: &clast_planner::Volume<M>) -> Option<Self> {
        Some(Self {
            session: volume.owner.filter(|_| !volume.id.is_staging())?,
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
        })
    }
}

/// The finished removal of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRemoval {
    /// The name of the node.
    pub name: String,
    /// When the node left the node table.
    pub time: clast_planner::Timestamp,
}
