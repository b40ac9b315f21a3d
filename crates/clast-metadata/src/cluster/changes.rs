//! A compacted change log, from which gateways replicate the cluster state.
//!
//! The log has one row for each entity, at the revision of its last change. Its size is bounded by
//! the state, a reader can resume from any revision, and the first load is a read from revision 0.
//! A reader that reaches the end holds exactly the state at its last page, because an entity that
//! changed between two pages has moved to a later revision.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clast_codec::{Hash, Matrix};
use clast_planner::{GatewayId, Generation, Node, NodeId, SiteId, VolumeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{Identity, encoding};
use serde::{Deserialize, Serialize};

use super::findings::NodeFindings;
use super::schema::{
    ACCESS_KEYS, BUCKETS, CHANGES, ENTITY_REVISIONS, FINDINGS, GATEWAYS, MATRICES, NODES,
    REPAIR_COUNTERS, SCRUB_PROGRESS, SCRUB_REQUEST, SITES, STUCK_VOLUMES, Sequence, StoredVolume,
    TEMPLATE_MATRIX, VOLUME_HEADS, get_next_generation,
};
use super::scrub::{ScrubProgress, ScrubRequest};
use super::security::{SECURITY_STATE, SecurityState};
use super::settings::{ClusterSettings, load_settings};
use super::stuck_volumes::StuckVolumes;
use super::volume_store::load_volume;
use crate::error::Outcome;
use crate::request::Query;
use crate::{AccessKey, Bucket, GatewayRecord, RepairCounters};

const CHANGES_PER_PAGE: usize = 512;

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
    TemplateMatrix,
    RepairCounters,
    Findings(NodeId),
    ScrubRequest,
    ScrubProgress(VolumeId),
    Bucket(String),
    AccessKey(String),
    Security,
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
    TemplateMatrix(Arc<Matrix>),
    RepairCounters(RepairCounters),
    Findings(NodeId, NodeFindings),
    ScrubRequest(ScrubRequest),
    ScrubProgress(VolumeId, ScrubProgress),
    Bucket(Bucket),
    AccessKey(AccessKey),
    Security(SecurityState),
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
    let revision = ENTITY_REVISIONS.get_referenced(transaction, &key[..])?;
    CHANGES.delete(transaction, revision)?;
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
        Entity::TemplateMatrix => Change::TemplateMatrix(TEMPLATE_MATRIX.get_referenced(view, ())?),
        Entity::RepairCounters => Change::RepairCounters(REPAIR_COUNTERS.get_referenced(view, ())?),
        Entity::Findings(id) => Change::Findings(id, FINDINGS.get_referenced(view, id)?),
        Entity::ScrubRequest => Change::ScrubRequest(SCRUB_REQUEST.get_referenced(view, ())?),
        Entity::ScrubProgress(id) => {
            Change::ScrubProgress(id, SCRUB_PROGRESS.get_referenced(view, id)?)
        }
        Entity::Bucket(name) => Change::Bucket(BUCKETS.get_referenced(view, name)?),
        Entity::Security => Change::Security(SECURITY_STATE.get_referenced(view, ())?),
        Entity::AccessKey(id) => Change::AccessKey(ACCESS_KEYS.get_referenced(view, id)?),
    })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListChanges {
    pub after_revision: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChangePage {
    pub changes: Vec<Change>,
    /// The matrices of the volumes in `changes`.
    pub matrices: BTreeMap<Hash, Arc<Matrix>>,
    /// The `after_revision` of the next request.
    pub revision: u64,
    pub is_last: bool,
    pub next_generation: Generation,
}

impl Query for ListChanges {
    type Response = ChangePage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ChangePage> {
        let rows = CHANGES.scan_page(
            view,
            (),
            self.after_revision.saturating_add(1),
            CHANGES_PER_PAGE,
        )?;
        let mut page = ChangePage {
            changes: Vec::with_capacity(rows.len()),
            matrices: BTreeMap::new(),
            revision: rows
                .last()
                .map_or(self.after_revision, |&(revision, _)| revision),
            is_last: rows.len() < CHANGES_PER_PAGE,
            next_generation: get_next_generation(view)?,
        };
        for (_, entity) in rows {
            let change = load_change(view, entity)?;
            if let Change::Volume(volume) = &change
                && let Entry::Vacant(entry) = page.matrices.entry(volume.matrix)
            {
                entry.insert(MATRICES.get_referenced(view, volume.matrix)?);
            }
            page.changes.push(change);
        }
        Ok(page)
    }
}
