//! Compares the restored volume table with the slot files of all reachable nodes.
//!
//! A file that has exactly the generation, length and write epoch of an intact slot is taken as it
//! is, as after a restart. Every other file is scanned and audited, so the work grows with what the
//! survivor missed and not with the size of the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Matrix;
use clast_metadata::{ClusterView, MetadataError};
use clast_node::protocol::{
    ListSlotHeaders, OpenSlot, SURVEY_WINDOW_LENGTH, SlotError, SlotHeader, SurveySlot,
};
use clast_planner::{Membership, Node, NodeId, RangeSet, Topology, Volume, VolumeId};
use clast_rpc::{CallError, Payload};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::reconcile::{Evidence, Reconciled, VerifiedFile, list_committed_runs, may_be_committed};
use super::{RETRY_DELAY, RecoveryReport, retry_request};
use crate::audit::{AUDIT_TIMEOUT, AuditSubject, audit_batch};
use crate::context::{Context, get_peer};

const NODE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_VOLUME_COUNT: usize = 8;
/// Bounds the requests that a node can cause by claiming a long file.
const MAX_SLOT_LENGTH: u64 = 1 << 42;

/// The undecodable ranges of each volume that was reconciled.
pub(super) type Holes = BTreeMap<VolumeId, RangeSet>;

/// Commits a sealed entry for every volume that the table or any node knows of. Changes no file.
pub(super) async fn restore_volumes(
    context: &Context,
    recovery_epoch: u32,
    report: &mut RecoveryReport,
) -> Result<Holes, MetadataError> {
    let view = &retry_request(|| context.cluster.refresh()).await?;
    let mut headers = BTreeMap::from_iter(view.volumes().map(|volume| (volume.id, Vec::new())));
    let mut listed_nodes = BTreeSet::new();
    let nodes = (view.topology().nodes())
        .filter(|node| node.is_up() && node.membership != Membership::Removed);
    let listings = join_all(nodes.clone().map(|node| list_headers(context, node))).await;
    for (node, listing) in nodes.zip(listings) {
        let Some(listing) = listing else {
            report.unreachable_nodes.push(node.name.clone());
            continue;
        };
        listed_nodes.insert(node.id);
        for header in listing {
            headers
                .entry(header.slot_file.volume)
                .or_default()
                .push((node, header));
        }
    }

    let listed_nodes = &Arc::new(listed_nodes);
    let mut outcomes = stream::iter(headers)
        .map(|(id, headers)| async move {
            let (outcome, evidence) =
                collect_evidence(context, view, id, &headers, listed_nodes).await;
            restore_volume(context, recovery_epoch, evidence)
                .await
                .map(|reconciled| (id, outcome, reconciled))
        })
        .buffer_unordered(MAX_CONCURRENT_VOLUME_COUNT);
    let mut holes = Holes::new();
    while let Some((id, audits, reconciled)) = outcomes.try_next().await? {
        let entry = view.get_volume(id);
        report.audited_file_count += audits.passed_count;
        if let Some(reconciled) = reconciled {
            record_changes(report, entry, &reconciled);
            holes.insert(id, reconciled.holes);
        } else if audits.has_data
            || entry.is_some_and(|entry| entry.released.total_length() < entry.committed_length)
        {
            report.losses.unreadable_volumes.insert(id);
        }
    }
    Ok(holes)
}

fn record_changes(
    report: &mut RecoveryReport,
    entry: Option<&Arc<Volume>>,
    reconciled: &Reconciled,
) {
    let volume = &reconciled.volume;
    if let Some(tail) = &reconciled.doubtful_tail {
        report.losses.add_range(volume.id, tail.clone());
    }
    match entry {
        None => drop(report.added_volumes.insert(volume.id)),
        Some(entry)
            if (entry.committed_length, &entry.slots)
                == (volume.committed_length, &volume.slots) => {}
        Some(_) => drop(report.updated_volumes.insert(volume.id)),
    }
}

/// Waits for a node that started during the outage to register and finish its restart check.
async fn list_headers(context: &Context, node: &Node) -> Option<Vec<SlotHeader>> {
    let (peer, deadline) = (get_peer(node), Instant::now() + NODE_TIMEOUT);
    loop {
        match context
            .rpc
            .call(&peer, &ListSlotHeaders, Payload::empty(), NODE_TIMEOUT)
            .await
        {
            Err(CallError::Remote(SlotError::NotReady)) if Instant::now() < deadline => {
                sleep(RETRY_DELAY).await
            }
            result => return result.ok().map(|(headers, _)| headers),
        }
    }
}

struct AuditSummary {
    passed_count: u64,
    /// Whether the files suggest that any record was committed.
    has_data: bool,
}

async fn collect_evidence(
    context: &Context,
    view: &ClusterView,
    id: VolumeId,
    headers: &[(&Node, SlotHeader)],
    listed_nodes: &Arc<BTreeSet<NodeId>>,
) -> (AuditSummary, Evidence) {
    let entry = view.get_volume(id).cloned();
    let (mut files, mut audits) = (Vec::new(), Vec::new());
    for (node, header) in headers {
        match entry
            .as_ref()
            .and_then(|entry| match_entry(entry, node.id, header))
        {
            Some(file) => files.push(file),
            None => audits.push(audit_file(context, node, header)),
        }
    }
    let audited = join_all(audits).await.into_iter().flatten();
    let (empty, audited): (Vec<_>, Vec<_>) = audited.partition(|file| file.runs.is_empty());
    let summary = AuditSummary {
        passed_count: audited.len() as u64,
        has_data: may_be_committed(context.profile, empty.len(), headers.len()),
    };
    // A volume has one key, so records of an older one were forged after that key had leaked.
    let tag_key_id = audited.iter().filter_map(|file| file.tag_key_id).max();
    files.extend(
        audited
            .into_iter()
            .filter(|file| file.tag_key_id == tag_key_id),
    );
    let evidence = Evidence {
        profile: context.profile,
        id,
        entry,
        template_matrix: view.template_matrix().cloned(),
        files,
        listed_nodes: listed_nodes.clone(),
    };
    (summary, evidence)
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
        tag_key_id: None,
    })
}

/// Asks `node` what a file holds and makes it prove that. Returns `None` if it fails to.
async fn audit_file(context: &Context, node: &Node, header: &SlotHeader) -> Option<VerifiedFile> {
    let (peer, slot_file) = (get_peer(node), header.slot_file);
    let mut file = VerifiedFile {
        node: node.id,
        id: slot_file,
        row: Vec::new(),
        runs: Vec::new(),
        tag_key_id: None,
    };
    let mut volume = Volume::new(slot_file.volume, Arc::new(Matrix::zero(0, 0)), Vec::new());
    let mut offset = 0;
    while offset < header.length.min(MAX_SLOT_LENGTH) {
        let request = SurveySlot { slot_file, offset };
        let call = context
            .rpc
            .call(&peer, &request, Payload::empty(), NODE_TIMEOUT);
        let (survey, _) = call.await.ok()?;
        offset = survey.end.max(offset + SURVEY_WINDOW_LENGTH);
        if file.row.is_empty() {
            file.row = survey.row;
        }
        for (write_epoch, range) in survey.runs {
            if file.row.len() != context.profile.symbol_count()
                || file.row.iter().all(|&weight| weight == 0)
            {
                // Zero payloads and tags are valid for the zero row, so its audit proves nothing.
                return None;
            }
            volume.write_epochs = vec![(write_epoch, 0)];
            let subject = AuditSubject {
                peer: peer.clone(),
                slot_file,
                row: &file.row,
                volume: &volume,
            };
            let (mut start, mut valid) = (range.start, RangeSet::default());
            while start < range.end {
                let audit = audit_batch(
                    context,
                    &subject,
                    start..range.end,
                    SURVEY_WINDOW_LENGTH,
                    AUDIT_TIMEOUT,
                );
                let (outcome, _) = audit.await.ok()?;
                let key_id = outcome.records.first().map(|record| record.key_id);
                file.tag_key_id = file.tag_key_id.into_iter().chain(key_id).min();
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
    Some(file)
}

/// Commits the reconciled entry. An entry that cannot be reconciled is only sealed.
async fn restore_volume(
    context: &Context,
    recovery_epoch: u32,
    evidence: Evidence,
) -> Result<Option<Reconciled>, MetadataError> {
    let entry = evidence.entry.clone();
    let tag_key_id = evidence.files.iter().find_map(|file| file.tag_key_id);
    let reconciled = context
        .certifier
        .run_blocking(move || evidence.reconcile_volume())
        .await;
    if let Some(volume) = reconciled
        .as_ref()
        .map(|reconciled| &reconciled.volume)
        .or(entry.as_deref())
    {
        retry_request(|| {
            context
                .metadata
                .restore_volume(recovery_epoch, volume.clone(), tag_key_id)
        })
        .await?;
    }
    Ok(reconciled)
}

/// Releases the `holes`, and fences the writers of the lost history on the holders (I9).
pub(super) async fn finalize_volumes(
    context: &Context,
    recovery_epoch: u32,
    holes: Holes,
) -> Result<(), MetadataError> {
    let view = &retry_request(|| context.cluster.refresh()).await?;
    let volumes = view
        .volumes()
        .filter_map(|volume| Some(Ok((volume, holes.get(&volume.id)?))));
    stream::iter(volumes)
        .try_for_each_concurrent(MAX_CONCURRENT_VOLUME_COUNT, |(entry, holes)| async move {
            let mut volume = Volume::clone(entry);
            for hole in holes.iter() {
                volume
                    .slots
                    .iter_mut()
                    .for_each(|slot| slot.damaged.remove(hole.clone()));
                volume.released.insert(hole);
            }
            if !holes.is_empty() {
                volume = retry_request(|| {
                    context
                        .metadata
                        .restore_volume(recovery_epoch, volume.clone(), None)
                })
                .await?;
            }
            fence_holders(context, view.topology(), &volume).await;
            Ok(())
        })
        .await
}

/// An append needs every holder, so one that takes the new write epoch is enough.
async fn fence_holders(context: &Context, topology: &Topology, volume: &Volume) {
    let slots =
        (volume.iter_slots()).filter(|(_, slot)| slot.is_intact() && slot.is_available(topology));
    join_all(slots.map(|(index, slot)| async move {
        let request = OpenSlot {
            slot_file: volume.get_slot_file(index),
            write_epoch: volume.current_write_epoch(),
            length: volume.committed_length,
        };
        let peer = get_peer(topology.get_node(slot.node)?);
        context
            .rpc
            .call(&peer, &request, Payload::empty(), NODE_TIMEOUT)
            .await
            .ok()
    }))
    .await;
}
