//! Examines a superseded file for fragments of undecodable ranges before it is deleted.
//!
//! Its holder may have been replaced while every range was still decodable, so the volume table knows
//! neither the file nor its row. The node names the row, and an audit proves it.

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::repair::{find_all_undecodable_ranges, find_unrepairable_ranges};
use clast_planner::{Node, RangeSet, SalvagedFile, SlotFileId, split_range};
use clast_protocol::{IoClass, SURVEY_WINDOW_LENGTH, SlotError, SlotSummary, SurveySlot};
use clast_rpc::{CallError, Payload, Peer};
use clast_runtime::audit::{AUDIT_TIMEOUT, AuditError, AuditSubject};
use clast_runtime::cluster::{ClusterHandle, get_peer};

use super::may_omit_ranges;
use super::reverification::add_verified_ranges;

/// Returns whether the file of `summary` on `node` must be kept, and then lists it in its volume.
pub(super) async fn salvage_file(
    cluster: &ClusterHandle,
    view: &ClusterView,
    node: &Node,
    summary: SlotSummary,
) -> Result<bool, CollectError> {
    let (id, profile, topology) = (summary.slot_file, cluster.profile, view.topology());
    let Some(volume) = view.get_volume(id.volume) else {
        return Ok(false);
    };
    let mut undecodable = find_all_undecodable_ranges(profile, topology, volume);
    undecodable.remove(summary.length..u64::MAX);
    if undecodable.is_empty() || summary.lost || id.slot.as_usize() >= profile.slot_count() {
        return Ok(false);
    }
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
    let peer = get_peer(node);
    let Some(row) = find_row(cluster, &peer, id, &undecodable).await? else {
        return Ok(false);
    };
    let subject = AuditSubject {
        peer,
        slot_file: id,
        row: &row,
        class: IoClass::Repair,
        volume,
    };
    let (needed, mut verified) = (
        find_unrepairable_ranges(profile, topology, volume, &row),
        RangeSet::default(),
    );
    add_verified_ranges(cluster, &subject, needed, &mut verified).await?;
    if verified.is_empty() {
        return Ok(false);
    }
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

/// Returns the row that `peer` claims for `slot_file`, or `None` if it has no record in `ranges`.
async fn find_row(
    cluster: &ClusterHandle,
    peer: &Peer,
    slot_file: SlotFileId,
    ranges: &RangeSet,
) -> Result<Option<Vec<u8>>, CollectError> {
    let mut surveyed_end = 0;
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
            surveyed_end = window.start + SURVEY_WINDOW_LENGTH;
        }
    }
    Ok(None)
}

#[derive(Debug, thiserror::Error)]
pub(super) enum CollectError {
    #[error(transparent)]
    Audit(#[from] AuditError),
    #[error(transparent)]
    Node(#[from] CallError<SlotError>),
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}
