//! Lists the slot files of nodes, and establishes which records each one holds.
//!
//! A file that has exactly the generation, length and write epoch of an intact slot is taken as it
//! is, as after a restart. Every other file is scanned and audited, so the work grows with what the
//! volume table missed and not with the size of the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Matrix;
use clast_common::retry::retry_while;
use clast_metadata::ClusterView;
use clast_planner::{
    Generation, Membership, Node, NodeId, RangeSet, Topology, Volume, VolumeId, WriteEpoch,
};
use clast_protocol::record::ChunkKind;
use clast_protocol::{
    IoClass, ListSlotHeaders, SURVEY_WINDOW_LENGTH, SlotError, SlotHeader, SurveySlot,
};
use clast_rpc::{CallError, Payload};
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditError, AuditSubject, audit_batch};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;
use tokio::time::Instant;

use crate::RETRY_DELAY;
use crate::layout::choose_layout;
use crate::reconcile::{Evidence, VerifiedFile};
use crate::runs::{get_record_range, intersect_runs, list_committed_runs};

pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the requests that a node can cause by claiming a long file.
const MAX_SLOT_LENGTH: u64 = 1 << 42;

/// The slot files that the live nodes claim to have.
#[derive(Default)]
pub(crate) struct Listing<'a> {
    pub headers: BTreeMap<VolumeId, Vec<(&'a Node, SlotHeader)>>,
    /// The nodes that answered.
    pub nodes: Arc<BTreeSet<NodeId>>,
    /// The lowest generation among all files of each node, selected or not.
    oldest_generations: Arc<BTreeMap<NodeId, Generation>>,
}

impl<'a> Listing<'a> {
    pub(crate) fn get_headers(&self, id: VolumeId) -> &[(&'a Node, SlotHeader)] {
        self.headers.get(&id).map_or(&[], Vec::as_slice)
    }
}

pub(crate) fn iter_live_nodes(topology: &Topology) -> impl Iterator<Item = &Node> {
    (topology.nodes()).filter(|node| node.is_up() && node.membership != Membership::Removed)
}

/// Lists the files of `nodes` that belong to a volume which `is_selected`.
pub(crate) async fn list_slot_files<'a>(
    cluster: &ClusterHandle,
    nodes: Vec<&'a Node>,
    is_selected: &(dyn Fn(VolumeId) -> bool + Sync),
) -> Listing<'a> {
    let mut calls = Vec::new();
    for node in nodes {
        calls.push(async move {
            let mut headers = list_headers(cluster, node).await?;
            let oldest = (headers.iter().map(|header| header.slot_file.generation)).min();
            headers.retain(|header| is_selected(header.slot_file.volume));
            headers.shrink_to_fit();
            Some((node, headers, oldest))
        });
    }
    let mut listing = Listing::default();
    for (node, headers, oldest) in join_all(calls).await.into_iter().flatten() {
        Arc::make_mut(&mut listing.nodes).insert(node.id);
        Arc::make_mut(&mut listing.oldest_generations).extend(Some(node.id).zip(oldest));
        for header in headers {
            let files = listing.headers.entry(header.slot_file.volume).or_default();
            files.push((node, header));
        }
    }
    listing
}

/// Waits for a node that started during the outage to register and finish its restart check.
async fn list_headers(cluster: &ClusterHandle, node: &Node) -> Option<Vec<SlotHeader>> {
    let (peer, deadline) = (get_peer(node), Instant::now() + NODE_TIMEOUT);
    let request = || (cluster.rpc).call(&peer, &ListSlotHeaders, Payload::empty(), NODE_TIMEOUT);
    let response = retry_while(RETRY_DELAY, request, |error| {
        matches!(error, CallError::Remote(SlotError::NotReady)) && Instant::now() < deadline
    });
    response.await.ok().map(|(headers, _)| headers)
}

/// Returns the entry of volume `id`, and its files in `listing` that match it or pass an audit.
pub(crate) async fn collect_evidence(
    cluster: &ClusterHandle,
    view: &ClusterView,
    id: VolumeId,
    listing: &Listing<'_>,
) -> Evidence {
    let (entry, headers) = (view.get_volume(id), listing.get_headers(id));
    let (mut files, mut audits) = (Vec::new(), Vec::new());
    for (node, header) in headers {
        match entry.and_then(|entry| match_entry(entry, node.id, header)) {
            Some(file) => files.push(file),
            None => audits.push(audit_file(cluster, node, header)),
        }
    }
    files.extend(join_all(audits).await.into_iter().flatten().flatten());
    // A volume has one key, so records of an older one were forged after that key had leaked.
    let tag_key_id = files.iter().filter_map(|file| file.tag_key_id).max();
    files.retain(|file| file.tag_key_id.is_none() || file.tag_key_id == tag_key_id);
    let is_verified = |(node, header): &&(&Node, SlotHeader)| {
        (files.iter()).any(|file| (file.node, file.id) == (node.id, header.slot_file))
    };
    let claims = headers
        .iter()
        .filter(is_verified)
        .map(|(node, header)| (node.id, header.layout));
    let layout = choose_layout(cluster.profile, entry.map(|entry| entry.layout), claims);
    Evidence {
        profile: cluster.profile,
        layout,
        id,
        entry: entry.filter(|entry| entry.layout == layout.kind()).cloned(),
        template_matrix: view
            .template_matrix()
            .filter(|_| layout.kind().is_groups())
            .cloned(),
        files,
        listed_nodes: listing.nodes.clone(),
        oldest_generations: listing.oldest_generations.clone(),
        listed_files: headers.iter().map(|(_, header)| header.slot_file).collect(),
    }
}

/// Audits the files that `evidence` took from the entry, which finds the holes that it does not list.
pub(crate) async fn audit_matching_files(
    cluster: &ClusterHandle,
    listing: &Listing<'_>,
    evidence: &mut Evidence,
) {
    let (headers, mut audits) = (listing.get_headers(evidence.id), Vec::new());
    for file in &mut evidence.files {
        let listed = (headers.iter())
            .find(|(node, header)| (node.id, header.slot_file) == (file.node, file.id));
        if let Some((node, header)) = listed.filter(|_| file.tag_key_id.is_none()) {
            audits.push(async move {
                if let Ok(Some(audited)) = audit_file(cluster, node, header).await {
                    // An audit can only take records away, so a node cannot add forged ones.
                    file.runs = intersect_runs(&file.runs, &audited.runs);
                    file.data_ranges = audited.data_ranges;
                }
            });
        }
    }
    join_all(audits).await;
}

pub(crate) fn get_witnessed_length(header: &SlotHeader) -> Option<u64> {
    (!header.write_epoch.is_reserved() && header.write_epoch != WriteEpoch::UNFINISHED)
        .then_some(header.length)
}

/// Returns what `entry` says of a file that is exactly as `entry` expects.
fn match_entry(entry: &Volume, node: NodeId, header: &SlotHeader) -> Option<VerifiedFile> {
    let id = header.slot_file;
    let slot = entry.slots.get(id.slot.as_usize())?;
    let is_expected = header.length > 0
        && slot.is_intact()
        && (slot.node, slot.generation) == (node, id.generation)
        && header.length == entry.committed_length
        && entry.get_write_epoch_at(header.length - 1) <= Some(header.write_epoch)
        && header.write_epoch <= entry.current_write_epoch();
    is_expected.then(|| VerifiedFile {
        node,
        id,
        row: entry.matrix.row(id.slot.as_usize()).to_vec(),
        runs: list_committed_runs(entry),
        data_ranges: RangeSet::default(),
        witnessed_length: get_witnessed_length(header),
        marks_unfinished_transfer: header.marks_unfinished_transfer,
        tag_key_id: None,
    })
}

/// Asks `node` what a file holds and makes it prove that. Returns `None` if its answer is invalid.
async fn audit_file(
    cluster: &ClusterHandle,
    node: &Node,
    header: &SlotHeader,
) -> Result<Option<VerifiedFile>, CallError<SlotError>> {
    let (peer, slot_file) = (get_peer(node), header.slot_file);
    let mut file = VerifiedFile {
        node: node.id,
        id: slot_file,
        row: Vec::new(),
        runs: Vec::new(),
        data_ranges: RangeSet::default(),
        witnessed_length: get_witnessed_length(header),
        marks_unfinished_transfer: header.marks_unfinished_transfer,
        tag_key_id: None,
    };
    let mut volume = Volume::new(slot_file.volume, Arc::new(Matrix::zero(0, 0)), Vec::new());
    let mut offset = 0;
    while offset < header.length.min(MAX_SLOT_LENGTH) {
        let request = SurveySlot { slot_file, offset };
        let call = cluster
            .rpc
            .call(&peer, &request, Payload::empty(), NODE_TIMEOUT);
        let (survey, _) = call.await?;
        offset = survey.end.max(offset + SURVEY_WINDOW_LENGTH);
        if file.row.is_empty() {
            file.row = survey.row;
        }
        for (write_epoch, range) in survey.runs {
            if file.row.len() != cluster.profile.symbol_count()
                || file.row.iter().all(|&weight| weight == 0)
            {
                // Zero payloads and tags are valid for the zero row, so its audit proves nothing.
                return Ok(None);
            }
            volume.write_epochs = vec![(write_epoch, 0)];
            let subject = AuditSubject {
                peer: peer.clone(),
                slot_file,
                row: &file.row,
                volume: &volume,
                class: IoClass::Repair,
            };
            let (mut start, mut valid) = (range.start, RangeSet::default());
            while start < range.end {
                let audit = audit_batch(
                    cluster,
                    &subject,
                    start..range.end,
                    SURVEY_WINDOW_LENGTH,
                    AUDIT_TIMEOUT,
                );
                let outcome = match audit.await {
                    Ok((outcome, _)) => outcome,
                    Err(AuditError::Call(error)) => return Err(error),
                    Err(_) => return Ok(None),
                };
                let key_id = outcome.records.first().map(|record| record.key_id);
                file.tag_key_id = file.tag_key_id.into_iter().chain(key_id).min();
                let data_records = (outcome.records.iter())
                    .filter(|record| record.kind != ChunkKind::ManifestCopy);
                file.data_ranges.extend(
                    data_records.map(|record| get_record_range(cluster.profile, record.address)),
                );
                valid.insert(start..outcome.end);
                outcome
                    .damaged
                    .into_iter()
                    .for_each(|damaged| valid.remove(damaged));
                start = outcome.end;
            }
            file.runs
                .extend(valid.iter().map(|range| (write_epoch, range)));
        }
    }
    Ok(Some(file))
}
