//! A compacted change log, from which gateways replicate the cluster state.
//!
//! The log has one row for each entity, at the revision of its last change. Its size is bounded by
//! the state, a reader can resume from any revision, and the first load is a read from revision 0.
//! A reader that reaches the end holds exactly the state at its last page, because an entity that
//! changed between two pages has moved to a later revision.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use clast_codec::{Hash, Matrix};
use clast_planner::{GatewayId, Generation, Node, NodeId, SiteId, VolumeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{Identity, encoding};
use serde::{Deserialize, Serialize};

use super::conflicts::KeyConflict;
use super::correction_notices::CorrectionNotice;
use super::findings::NodeFindings;
use super::losses::AcknowledgedLoss;
use super::schema::{
    ACCESS_KEYS, ACKNOWLEDGED_LOSSES, BUCKETS, CHANGES, CORRECTION_NOTICES, ENTITY_REVISIONS,
    FINDINGS, GATEWAYS, KEY_CONFLICTS, MATRICES, NODES, PROVISIONAL_SITE_LIMIT, REPAIR_COUNTERS,
    SCRUB_PROGRESS, SCRUB_REQUEST, SITES, STUCK_VOLUMES, Sequence, StoredVolume, TEMPLATE_MATRIX,
    VOLUME_HEADS, WITHDRAWALS, get_next_generation,
};
use super::scrub::{ScrubProgress, ScrubRequest};
use super::security::{SECURITY_STATE, SecurityState};
use super::settings::{ClusterSettings, load_settings};
use super::staging::list_staging_volumes;
use super::stuck_volumes::StuckVolumes;
use super::volume_store::load_volume;
use crate::error::Outcome;
use crate::request::Query;
use crate::{
    AccessKey, Bucket, FileName, GatewayRecord, MetadataError, RepairCounters, Withdrawal,
};

const CHANGES_PER_PAGE: usize = 8192;
const VOLUMES_PER_PAGE: usize = 512;
const MIN_COMPRESSED_CHANGE_COUNT: usize = 32;

/// A unit of replication.
#[derive(Serialize, Deserialize)]
pub(super) enum Entity {
    Site(String),
    Node(NodeId),
    /// Stands for every retirement, so that the log needs no row for a retired node.
    NodeIds,
    Settings,
    StuckVolumes(GatewayId),
    Gateway(GatewayId),
    Volume(VolumeId),
    CommittedLength(VolumeId),
    /// Stands for every deletion, so that the log needs no row for a deleted staging volume.
    StagingVolumeIds,
    TemplateMatrix,
    RepairCounters,
    Findings(NodeId),
    ScrubRequest,
    ScrubProgress(VolumeId),
    Bucket(String),
    AccessKey(String),
    Security,
    AcknowledgedLoss(VolumeId),
    Withdrawal(FileName),
    /// With its index in the ring.
    CorrectionNotice(u64),
    /// With the alternate key.
    KeyConflict(FileName),
    ProvisionalSiteLimit,
}

/// The current value of an [`Entity`].
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Site(SiteId, String),
    Node(Node),
    NodeIds(BTreeSet<NodeId>),
    Settings(ClusterSettings),
    StuckVolumes(GatewayId, StuckVolumes),
    Gateway(GatewayRecord),
    Volume(StoredVolume),
    /// Can precede its volume, whose own change then carries the length.
    CommittedLength(VolumeId, u64),
    StagingVolumeIds(BTreeSet<VolumeId>),
    TemplateMatrix(Arc<Matrix>),
    RepairCounters(RepairCounters),
    Findings(NodeId, NodeFindings),
    ScrubRequest(ScrubRequest),
    ScrubProgress(VolumeId, ScrubProgress),
    Bucket(Bucket),
    AccessKey(AccessKey),
    Security(SecurityState),
    AcknowledgedLoss(VolumeId, AcknowledgedLoss),
    /// With its sequence number.
    Withdrawal((u64, Withdrawal)),
    CorrectionNotice(CorrectionNotice),
    KeyConflict(KeyConflict),
    ProvisionalSiteLimit(bool),
}

/// Moves `entity` to the end of the log.
pub(super) fn record_change(transaction: &mut Transaction, entity: Entity) -> Outcome<()> {
    let key = encoding::encode(&entity);
    if let Some(previous_revision) = ENTITY_REVISIONS.get(transaction, &key[..])? {
        CHANGES.delete(transaction, previous_revision)?;
    }
    let revision: u64 = Sequence::Revision.issue_number(transaction)?;
    ENTITY_REVISIONS.put(transaction, &key[..], &revision)?;
    CHANGES.put(transaction, revision, &(revision, entity))
}

/// Removes `entity` from the log.
pub(super) fn delete_change(transaction: &mut Transaction, entity: &Entity) -> Outcome<()> {
    let key = encoding::encode(entity);
    if let Some(revision) = ENTITY_REVISIONS.get(transaction, &key[..])? {
        CHANGES.delete(transaction, revision)?;
    }
    ENTITY_REVISIONS.delete(transaction, &key[..])
}

fn load_change(view: &ReadView, entity: Entity) -> Outcome<Change> {
    Ok(match entity {
        Entity::Site(name) => Change::Site(SITES.get_referenced(view, &name)?.id, name),
        Entity::Node(id) => Change::Node(NODES.get_referenced(view, id)?),
        Entity::NodeIds => {
            let nodes = NODES.scan_all(view, ())?;
            Change::NodeIds(nodes.iter().map(|node| node.id).collect())
        }
        Entity::Settings => Change::Settings(load_settings(view)?),
        Entity::StuckVolumes(id) => {
            Change::StuckVolumes(id, STUCK_VOLUMES.get_referenced(view, id)?)
        }
        Entity::Gateway(id) => Change::Gateway(GATEWAYS.get_referenced(view, id)?),
        Entity::Volume(id) => Change::Volume(load_volume(view, id)?),
        Entity::CommittedLength(id) => {
            Change::CommittedLength(id, VOLUME_HEADS.get_referenced(view, id)?.committed_length)
        }
        Entity::StagingVolumeIds => Change::StagingVolumeIds(list_staging_volumes(view)?),
        Entity::TemplateMatrix => Change::TemplateMatrix(TEMPLATE_MATRIX.get_referenced(view, ())?),
        Entity::RepairCounters => Change::RepairCounters(REPAIR_COUNTERS.get_referenced(view, ())?),
        Entity::Findings(id) => Change::Findings(id, FINDINGS.get_referenced(view, id)?),
        Entity::ScrubRequest => Change::ScrubRequest(SCRUB_REQUEST.get_referenced(view, ())?),
        Entity::ScrubProgress(id) => {
            Change::ScrubProgress(id, SCRUB_PROGRESS.get_referenced(view, id)?)
        }
        Entity::AcknowledgedLoss(id) => {
            Change::AcknowledgedLoss(id, ACKNOWLEDGED_LOSSES.get_referenced(view, id)?)
        }
        Entity::Bucket(name) => Change::Bucket(BUCKETS.get_referenced(view, name)?),
        Entity::Withdrawal(name) => Change::Withdrawal(WITHDRAWALS.get_referenced(view, name)?),
        Entity::CorrectionNotice(index) => {
            Change::CorrectionNotice(CORRECTION_NOTICES.get_referenced(view, index)?)
        }
        Entity::KeyConflict(name) => Change::KeyConflict(KEY_CONFLICTS.get_referenced(view, name)?),
        Entity::ProvisionalSiteLimit => {
            Change::ProvisionalSiteLimit(PROVISIONAL_SITE_LIMIT.get_referenced(view, ())?)
        }
        Entity::Security => Change::Security(SECURITY_STATE.get_referenced(view, ())?),
        Entity::AccessKey(id) => Change::AccessKey(ACCESS_KEYS.get_referenced(view, id)?),
    })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListChanges {
    pub after_revision: u64,
    #[serde(default)]
    pub accepts_compression: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChangePage {
    pub changes: Vec<Change>,
    /// The matrices of the volumes in `changes`.
    pub matrices: BTreeMap<Hash, Arc<Matrix>>,
    /// Replaces `changes` and `matrices`: their encoding as an LZ4 block, prefixed by its length.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    compressed: Option<Bytes>,
    /// The `after_revision` of the next request.
    pub revision: u64,
    pub is_last: bool,
    pub next_generation: Generation,
}

impl ChangePage {
    fn compress_changes(&mut self) {
        let content = (mem::take(&mut self.changes), mem::take(&mut self.matrices));
        self.compressed = Some(lz4_flex::compress_prepend_size(&encoding::encode(&content)).into());
    }

    pub(crate) fn decompress_changes(mut self) -> Result<Self, MetadataError> {
        let describe_error = |error: &dyn Display| {
            MetadataError::Protocol(format!("malformed page of changes: {error}"))
        };
        if let Some(compressed) = self.compressed.take() {
            let bytes = lz4_flex::decompress_size_prepended(&compressed)
                .map_err(|error| describe_error(&error))?;
            (self.changes, self.matrices) =
                encoding::decode(&bytes).map_err(|error| describe_error(&error))?;
        }
        Ok(self)
    }
}

impl Query for ListChanges {
    type Response = ChangePage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ChangePage> {
        let mut page = ChangePage {
            changes: Vec::new(),
            matrices: BTreeMap::new(),
            compressed: None,
            revision: self.after_revision,
            is_last: true,
            next_generation: get_next_generation(view)?,
        };
        let mut volume_count = 0;
        for row in CHANGES.scan_prefix(view, (), self.after_revision.saturating_add(1))? {
            if page.changes.len() == CHANGES_PER_PAGE || volume_count == VOLUMES_PER_PAGE {
                page.is_last = false;
                break;
            }
            let (revision, entity) = row?;
            let change = load_change(view, entity)?;
            if let Change::Volume(volume) = &change {
                volume_count += 1;
                if let Entry::Vacant(entry) = page.matrices.entry(volume.matrix) {
                    entry.insert(MATRICES.get_referenced(view, volume.matrix)?);
                }
            }
            page.changes.push(change);
            page.revision = revision;
        }
        if self.accepts_compression && page.changes.len() >= MIN_COMPRESSED_CHANGE_COUNT {
            page.compress_changes();
        }
        Ok(page)
    }
}
