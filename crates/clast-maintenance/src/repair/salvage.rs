//! Examines a superseded file for fragments of undecodable ranges before it is deleted, or
//! before its node is removed.
//!
//! Its holder may have been replaced while every range was still decodable, so the volume table knows
//! neither the file nor its row. The node names the row, and an audit proves it.

use std::ops::ControlFlow;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::repair::{
    find_all_undecodable_ranges, find_unrepairable_ranges, list_needed_files,
};
use clast_planner::{Node, RangeSet, SalvagedFile, SlotFileId, Volume, split_range};
use clast_protocol::{
    IoClass, ListSlots, SURVEY_WINDOW_LENGTH, SlotError, SlotSummary, SurveySlot,
};
use clast_rpc::{CallError, Payload, Peer};
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditError, AuditSubject};
use clast_runtime::cluster::{ClusterHandle, get_peer};

use super::may_omit_ranges;
use crate::integrity::visit_valid_ranges;

/// Returns whether the file of `summary` on `node` must be kept, and then lists it in its volume.
pub(super) async fn salvage_file(
    cluster: &ClusterHandle,
    node: &Node,
    summary: SlotSummary,
) -> Result<bool, CollectError> {
    let (id, view) = (summary.slot_file, cluster.get_view());
    let Some((volume, undecodable)) = find_candidate_ranges(cluster, &view, summary) else {
        return Ok(false);
    };
    // The files of an unreconciled volume are left to its reconciliation.
    if !may_omit_ranges(cluster)
        || volume.is_unreconciled()
        || volume
            .salvaged_files
            .iter()
            .any(|file| (file.id, file.node) == (id, node.id))
    {
        return Ok(true);
    }
    let result = find_needed_row(cluster, &view, node, summary).await;
    // The node does not read such sectors again for minutes, so an immediate retry would be futile.
    if let Err(CollectError::Node(error) | CollectError::Audit(AuditError::Call(error))) = &result
        && *error == CallError::Remote(SlotError::Unreadable)
    {
        tracing::warn!(node = node.name, slot_file = ?id, "keeping a superseded slot file whose unreadable sectors may have fragments of an undecodable range");
        return Ok(true);
    }
    let Some(row) = result? else {
        // An audit can take hours, and says nothing about the ranges that were lost meanwhile.
        let view = cluster.get_view();
        return match find_candidate_ranges(cluster, &view, summary) {
            Some((_, current)) if current != undecodable => Err(CollectError::VolumeChanged),
            _ => Ok(false),
        };
    };
    cluster
        .metadata
        .add_salvaged_file(SalvagedFile {
            id,
            node: node.id,
            row,
        })
        .await?;
    tracing::info!(node = node.name, slot_file = ?id, "a superseded slot file has fragments of an undecodable range");
    Ok(true)
}

/// Returns whether `node`, which holds no slot, has a file that the collector would keep, or cannot
/// show a retained or salvaged one.
pub(crate) async fn may_hold_needed_fragments(
    cluster: &ClusterHandle,
    view: &ClusterView,
    node: &Node,
) -> Result<bool, CollectError> {
    let is_listed = view.volumes().any(|volume| {
        let loss = view.get_acknowledged_loss(volume.id);
        let files = list_needed_files(
            cluster.profile,
            view.topology(),
            volume,
            &loss.ranges,
            &loss.abandoned_nodes,
        );
        files.iter().any(|&(_, holder)| holder == node.id)
    });
    if !node.is_up() {
        return Ok(is_listed);
    }
    if is_listed && (node.disks.entries.iter()).any(|disk| !disk.state.is_serving()) {
        return Ok(true);
    }
    let (summaries, _) = (cluster.rpc)
        .call(&get_peer(node), &ListSlots, Payload::empty(), AUDIT_TIMEOUT)
        .await?;
    for summary in summaries {
        if (find_needed_row(cluster, view, node, summary).await?).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the volume of `summary`, and its undecodable ranges within that file, if there are any.
fn find_candidate_ranges<'a>(
    cluster: &ClusterHandle,
    view: &'a ClusterView,
    summary: SlotSummary,
) -> Option<(&'a Volume, RangeSet)> {
    let (id, profile) = (summary.slot_file, cluster.profile);
    let volume = view.get_volume(id.volume)?;
    let mut undecodable = find_all_undecodable_ranges(profile, view.topology(), volume);
    undecodable.remove(summary.length..u64::MAX);
    (!undecodable.is_empty() && id.slot.as_usize() < volume.slots.len())
        .then_some((volume, undecodable))
}

/// Returns the row of the file of `summary` if it has a valid record that adds to the rank of the usable
/// slots. `None` is the evidence on which a file is given up, and no failed call or read leads to it.
async fn find_needed_row(
    cluster: &ClusterHandle,
    view: &ClusterView,
    node: &Node,
    summary: SlotSummary,
) -> Result<Option<Vec<u8>>, CollectError> {
    let Some((volume, undecodable)) = find_candidate_ranges(cluster, view, summary) else {
        return Ok(None);
    };
    let (peer, slot_file) = (get_peer(node), summary.slot_file);
    let Some(row) = find_row(cluster, &peer, slot_file, &undecodable).await? else {
        return Ok(None);
    };
    let subject = AuditSubject {
        peer,
        slot_file,
        row: &row,
        class: IoClass::Repair,
        volume,
    };
    let needed = find_unrepairable_ranges(cluster.profile, view.topology(), volume, &row);
    let mut has_valid_record = false;
    visit_valid_ranges(cluster, &subject, &needed, |_| {
        has_valid_record = true;
        ControlFlow::Break(())
    })
    .await?;
    Ok(has_valid_record.then_some(row))
}

/// Returns the row that `peer` claims for `slot_file`, or `None` if it has no record in `ranges`.
async fn find_row(
    cluster: &ClusterHandle,
    peer: &Peer,
    slot_file: SlotFileId,
    ranges: &RangeSet,
) -> Result<Option<Vec<u8>>, CollectError> {
    let (mut surveyed_end, mut result) = (0, Ok(None));
    for range in ranges.iter() {
        for window in split_range(
            range.start.max(surveyed_end)..range.end,
            SURVEY_WINDOW_LENGTH,
        ) {
            let request = SurveySlot {
                slot_file,
                offset: window.start,
            };
            let (survey, _) = cluster
                .rpc
                .call(peer, &request, Payload::empty(), AUDIT_TIMEOUT)
                .await?;
            if survey.row.len() == cluster.profile.symbol_count() {
                return Ok(Some(survey.row));
            }
            if survey.has_read_errors {
                result = Err(CallError::Remote(SlotError::Unreadable).into());
            }
            surveyed_end = window.start + SURVEY_WINDOW_LENGTH;
        }
    }
    result
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum CollectError {
    #[error("the undecodable ranges changed during the audit")]
    VolumeChanged,
    #[error("the current file of the slot is older, and has not passed an audit")]
    UnverifiedSlot,
    #[error(transparent)]
    Audit(#[from] AuditError),
    #[error(transparent)]
    Node(#[from] CallError<SlotError>),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}
