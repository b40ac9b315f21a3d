//! An immutable snapshot of the `cluster` group.
//!
//! The collections are persistent, so a new snapshot shares everything that did not change with
//! the previous one, and readers take no lock.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};

use clast_codec::{Hash, Matrix};
use clast_planner::{GatewayId, Generation, NodeId, Topology, Volume, VolumeId};
use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet};

use crate::cluster::changes::{Change, ChangePage};
use crate::cluster::correction_notices::CorrectionNotices;
use crate::cluster::findings::NodeFindings;
use crate::cluster::losses::AcknowledgedLoss;
use crate::cluster::scrub::{ScrubProgress, ScrubRequest};
use crate::cluster::security::SecurityState;
use crate::{
    AccessKey, Bucket, ClusterSettings, GatewayRecord, KeyConflict, MetadataError, RepairCounters,
    StuckVolumes,
};

/// The state of the `cluster` group at one log index.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClusterView {
    revision: u64,
    topology: Arc<Topology>,
    gateways: OrdMap<GatewayId, GatewayRecord>,
    volumes: OrdMap<VolumeId, Arc<Volume>>,
    /// The number of volumes of which each node is a holder or a transfer target.
    node_volume_counts: OrdMap<NodeId, usize>,
    volumes_by_length: OrdSet<(u64, VolumeId)>,
    open_volumes: OrdSet<VolumeId>,
    volumes_with_transfers: OrdSet<VolumeId>,
    stuck_volumes: OrdMap<GatewayId, StuckVolumes>,
    settings: ClusterSettings,
    findings: OrdMap<NodeId, Arc<NodeFindings>>,
    scrub_request: Arc<ScrubRequest>,
    scrub_progress: OrdMap<VolumeId, ScrubProgress>,
    acknowledged_losses: OrdMap<VolumeId, AcknowledgedLoss>,
    buckets: OrdMap<String, Bucket>,
    /// By bucket.
    withdrawn_keys: OrdMap<String, OrdSet<String>>,
    withdrawal_number: u64,
    correction_notices: CorrectionNotices,
    key_conflicts: OrdSet<KeyConflict>,
    access_keys: OrdMap<String, AccessKey>,
    security: Arc<SecurityState>,
    template_matrix: Option<Arc<Matrix>>,
    repair_counters: RepairCounters,
    next_generation: Generation,
}

impl ClusterView {
    /// Returns whether `key` of `bucket` is closed to all reads.
    pub fn is_withdrawn(&self, bucket: &str, key: &str) -> bool {
        self.withdrawn_keys
            .get(bucket)
            .is_some_and(|keys| keys.contains(key))
    }

    /// Iterates over the withdrawn keys of `bucket`.
    pub fn list_withdrawn_keys(&self, bucket: &str) -> impl Iterator<Item = &String> {
        self.withdrawn_keys.get(bucket).into_iter().flatten()
    }

    /// Returns the sequence number of the last change of a withdrawal, or 0.
    pub fn get_withdrawal_number(&self) -> u64 {
        self.withdrawal_number
    }

    /// Returns the latest corrections.
    pub fn correction_notices(&self) -> &CorrectionNotices {
        &self.correction_notices
    }

    /// Iterates over the keys of which a recovery has found two contents.
    pub fn iter_key_conflicts(&self) -> impl Iterator<Item = &KeyConflict> {
        self.key_conflicts.iter()
    }

    /// Returns a number that increases with every change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Returns the nodes and sites. The allocation is shared until one of them changes.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Iterates over every gateway that has registered, removed ones included.
    pub fn gateways(&self) -> impl Iterator<Item = &GatewayRecord> {
        self.gateways.values()
    }

    /// Looks up a gateway.
    pub fn get_gateway(&self, id: GatewayId) -> Option<&GatewayRecord> {
        self.gateways.get(&id)
    }

    /// Iterates over the gateways whose lease has not expired.
    pub fn live_gateways(&self) -> impl Iterator<Item = GatewayId> {
        self.gateways()
            .filter(|record| record.is_live)
            .map(|record| record.session.gateway)
    }

    /// Looks up a volume.
    pub fn get_volume(&self, id: VolumeId) -> Option<&Arc<Volume>> {
        self.volumes.get(&id)
    }

    /// Iterates over the volumes in ID order.
    pub fn volumes(&self) -> impl DoubleEndedIterator<Item = &Arc<Volume>> {
        self.volumes.values()
    }

    /// Iterates over the volumes that can hold the chunks and manifest copies of files.
    pub fn archive_volumes(&self) -> impl DoubleEndedIterator<Item = &Arc<Volume>> {
        let entries = self.volumes.range(..VolumeId::STAGING_BASE);
        entries.map(|(_, volume)| volume)
    }

    /// Iterates over the staging volumes, without visiting the others.
    pub fn staging_volumes(&self) -> impl Iterator<Item = &Arc<Volume>> {
        let entries = self.volumes.range(VolumeId::STAGING_BASE..);
        entries.map(|(_, volume)| volume)
    }

    /// Returns the number of volumes.
    pub fn volume_count(&self) -> usize {
        self.volumes.len()
    }

    /// Returns the volumes that differ from those in `older`, without visiting shared subtrees.
    pub fn diff_volumes(&self, older: &Self) -> Vec<VolumeId> {
        let get_id = |difference| match difference {
            DiffItem::Add(&id, _)
            | DiffItem::Remove(&id, _)
            | DiffItem::Update { new: (&id, _), .. } => id,
        };
        older.volumes.diff(&self.volumes).map(get_id).collect()
    }

    /// Iterates over the volumes by ascending committed length.
    pub fn volumes_by_length(&self) -> impl Iterator<Item = &Arc<Volume>> {
        let entries = self.volumes_by_length.iter();
        entries.filter_map(|&(_, id)| self.get_volume(id))
    }

    /// Iterates over the volumes that have an owner, without visiting the others.
    pub fn open_volumes(&self) -> impl Iterator<Item = &Arc<Volume>> {
        let ids = self.open_volumes.iter();
        ids.filter_map(|&id| self.get_volume(id))
    }

    /// Returns the number of volumes of which `node` is a holder or a transfer target.
    pub fn count_node_volumes(&self, node: NodeId) -> usize {
        self.node_volume_counts.get(&node).copied().unwrap_or(0)
    }

    /// Returns the number of slots that each node holds once the transfers under way commit.
    pub fn count_planned_slots(&self) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::from_iter(self.node_volume_counts.clone());
        for volume in self.volumes_with_transfers() {
            for transfer in &volume.transfers {
                let holder = volume.slots[transfer.slot.as_usize()].node;
                if holder != transfer.node {
                    counts.entry(holder).and_modify(|count| *count -= 1);
                }
            }
        }
        counts
    }

    /// Iterates over the volumes that have a transfer, without visiting the others.
    pub fn volumes_with_transfers(&self) -> impl Iterator<Item = &Arc<Volume>> {
        let ids = self.volumes_with_transfers.iter();
        ids.filter_map(|&id| self.get_volume(id))
    }

    /// Returns the number of volumes that have a transfer.
    pub fn count_transferring_volumes(&self) -> usize {
        self.volumes_with_transfers.len()
    }

    /// Returns the volumes that `gateway` last reported as stuck.
    pub fn get_stuck_volumes(&self, gateway: GatewayId) -> Option<&StuckVolumes> {
        self.stuck_volumes.get(&gateway)
    }

    /// Returns the run-time settings.
    pub fn settings(&self) -> &ClusterSettings {
        &self.settings
    }

    /// Looks up the evidence about a node.
    pub fn get_findings(&self, node: NodeId) -> Option<&NodeFindings> {
        self.findings.get(&node).map(Arc::as_ref)
    }

    /// Returns the latest request for an immediate scrub.
    pub fn scrub_request(&self) -> &ScrubRequest {
        &self.scrub_request
    }

    /// Looks up the state of the latest scrub pass over a volume.
    pub fn get_scrub_progress(&self, volume: VolumeId) -> Option<&ScrubProgress> {
        self.scrub_progress.get(&volume)
    }

    /// Iterates over the states of the latest scrub passes.
    pub fn iter_scrub_progress(&self) -> impl Iterator<Item = &ScrubProgress> {
        self.scrub_progress.values()
    }

    /// Returns the ranges of `volume` whose loss an operator has acknowledged.
    pub fn get_acknowledged_loss(&self, volume: VolumeId) -> AcknowledgedLoss {
        let loss = self.acknowledged_losses.get(&volume);
        loss.cloned().unwrap_or_default()
    }

    /// Lists the volumes that have such a range.
    pub fn list_acknowledged_volumes(&self) -> Vec<VolumeId> {
        (self.acknowledged_losses.iter())
            .filter_map(|(&id, loss)| (!loss.ranges.is_empty()).then_some(id))
            .collect()
    }

    /// Looks up a bucket.
    pub fn get_bucket(&self, name: &str) -> Option<&Bucket> {
        self.buckets.get(name)
    }

    /// Iterates over the buckets in name order.
    pub fn buckets(&self) -> impl Iterator<Item = &Bucket> {
        self.buckets.values()
    }

    /// Looks up an access key that is not revoked.
    pub fn get_access_key(&self, id: &str) -> Option<&AccessKey> {
        self.access_keys.get(id).filter(|key| !key.revoked)
    }

    /// Iterates over the access keys, revoked ones included.
    pub fn access_keys(&self) -> impl Iterator<Item = &AccessKey> {
        self.access_keys.values()
    }

    /// Returns the certificate revocations and tag key rotations.
    pub fn security(&self) -> &SecurityState {
        &self.security
    }

    /// Returns the certified matrix for new volumes, once a gateway has drawn it.
    pub fn template_matrix(&self) -> Option<&Arc<Matrix>> {
        self.template_matrix.as_ref()
    }

    /// Returns the totals over all finished repairs.
    pub fn repair_counters(&self) -> RepairCounters {
        self.repair_counters
    }

    /// Returns the first unissued generation. A lower one that is in no slot or transfer of this
    /// view can never become current.
    pub fn next_generation(&self) -> Generation {
        self.next_generation
    }

    /// Applies a page of the change log. The view is consistent only after a last page.
    pub(crate) fn apply_page(
        &mut self,
        mut page: ChangePage,
        interner: &mut MatrixInterner,
    ) -> Result<(), MetadataError> {
        interner.intern_matrices(&mut page.matrices);
        for change in page.changes {
            self.apply_change(change, &page.matrices)?;
        }
        self.revision = page.revision;
        self.next_generation = page.next_generation;
        Ok(())
    }

    fn apply_change(
        &mut self,
        change: Change,
        matrices: &BTreeMap<Hash, Arc<Matrix>>,
    ) -> Result<(), MetadataError> {
        match change {
            Change::Site(id, name) => Arc::make_mut(&mut self.topology).insert_site(id, name),
            Change::Node(node) => Arc::make_mut(&mut self.topology).insert_node(node),
            Change::NodeIds(ids) => Arc::make_mut(&mut self.topology).retain_nodes(&ids),
            Change::ProvisionalSiteLimit(is_provisional) => {
                Arc::make_mut(&mut self.topology).is_site_limit_provisional = is_provisional;
            }
            Change::Settings(settings) => self.settings = settings,
            Change::StuckVolumes(id, volumes) => drop(self.stuck_volumes.insert(id, volumes)),
            Change::Gateway(record) => drop(self.gateways.insert(record.session.gateway, record)),
            Change::Volume(volume) => {
                let matrix = matrices.get(&volume.matrix).ok_or_else(|| {
                    MetadataError::Protocol(format!(
                        "the matrix of volume {} is missing",
                        volume.id
                    ))
                })?;
                self.replace_volume(volume.id, Some(volume.with_matrix(Arc::clone(matrix))));
            }
            Change::CommittedLength(id, length) => {
                if let Some(volume) = self.volumes.get_mut(&id) {
                    self.volumes_by_length
                        .remove(&(volume.committed_length, id));
                    self.volumes_by_length.insert((length, id));
                    Arc::make_mut(volume).committed_length = length;
                }
            }
            Change::StagingVolumeIds(ids) => {
                let known_ids = BTreeSet::from_iter(self.staging_volumes().map(|volume| volume.id));
                for &id in known_ids.difference(&ids) {
                    self.replace_volume(id, None);
                    self.scrub_progress.remove(&id);
                }
            }
            Change::TemplateMatrix(matrix) => self.template_matrix = Some(matrix),
            Change::RepairCounters(counters) => self.repair_counters = counters,
            Change::Findings(id, findings) => drop(self.findings.insert(id, Arc::new(findings))),
            Change::ScrubRequest(request) => self.scrub_request = Arc::new(request),
            Change::ScrubProgress(id, progress) => drop(self.scrub_progress.insert(id, progress)),
            Change::CorrectionNotice(notice) => self.correction_notices.insert_notice(notice),
            Change::Withdrawal((number, withdrawal)) => {
                self.withdrawal_number = self.withdrawal_number.max(number);
                let keys = self
                    .withdrawn_keys
                    .entry(withdrawal.name.bucket)
                    .or_default();
                if withdrawal.is_withdrawn {
                    keys.insert(withdrawal.name.key);
                } else {
                    keys.remove(&withdrawal.name.key);
                }
            }
            Change::AcknowledgedLoss(id, loss) => drop(self.acknowledged_losses.insert(id, loss)),
            Change::KeyConflict(conflict) => drop(self.key_conflicts.insert(conflict)),
            Change::Security(state) => self.security = Arc::new(state),
            Change::Bucket(bucket) => drop(self.buckets.insert(bucket.name.clone(), bucket)),
            Change::AccessKey(key) => drop(self.access_keys.insert(key.id.clone(), key)),
        }
        Ok(())
    }

    /// Inserts, replaces or removes the entry of volume `id`.
    fn replace_volume(&mut self, id: VolumeId, volume: Option<Volume>) {
        let has_transfers = volume.iter().any(|volume| !volume.transfers.is_empty());
        let is_open = volume.iter().any(|volume| volume.owner.is_some());
        for (index, is_member) in [
            (&mut self.volumes_with_transfers, has_transfers),
            (&mut self.open_volumes, is_open),
        ] {
            if is_member {
                index.insert(id);
            } else {
                index.remove(&id);
            }
        }
        let nodes = BTreeSet::from_iter(volume.iter().flat_map(Volume::iter_nodes));
        let length = volume.as_ref().map(|volume| volume.committed_length);
        let previous = match volume {
            Some(volume) => self.volumes.insert(id, Arc::new(volume)),
            None => self.volumes.remove(&id),
        };
        let mut previous_nodes = BTreeSet::new();
        if let Some(previous) = previous {
            previous_nodes = previous.iter_nodes().collect();
            self.volumes_by_length
                .remove(&(previous.committed_length, id));
        }
        self.volumes_by_length
            .extend(length.map(|length| (length, id)));
        for node in previous_nodes.difference(&nodes) {
            if let Some(count @ 2..) = self.node_volume_counts.remove(node) {
                self.node_volume_counts.insert(*node, count - 1);
            }
        }
        for node in nodes.difference(&previous_nodes) {
            *self.node_volume_counts.entry(*node).or_default() += 1;
        }
    }
}

/// Makes volumes with equal matrices share one allocation.
#[derive(Default)]
pub(crate) struct MatrixInterner {
    matrices: HashMap<Hash, Weak<Matrix>>,
    /// The size above which unused entries are removed.
    prune_threshold: usize,
}

impl MatrixInterner {
    fn intern_matrices(&mut self, matrices: &mut BTreeMap<Hash, Arc<Matrix>>) {
        if self.matrices.len() > self.prune_threshold {
            self.matrices.retain(|_, matrix| matrix.strong_count() > 0);
            self.prune_threshold = 2 * self.matrices.len();
        }
        for (hash, matrix) in matrices {
            let entry = self.matrices.entry(*hash).or_default();
            match entry.upgrade() {
                Some(shared) => *matrix = shared,
                None => *entry = Arc::downgrade(matrix),
            }
        }
    }
}
