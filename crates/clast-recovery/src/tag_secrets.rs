//! Stops a recovery or a gateway whose bundle lacks the secret of a tag key that is in use. Every audit
//! of that key's volumes would fail, and they would be reported as lost.

use std::collections::BTreeSet;

use clast_codec::AuditSeed;
use clast_metadata::{MetadataError, UpdateSecurity};
use clast_planner::Node;
use clast_protocol::{Audit, IoClass, RecordSpan, SURVEY_WINDOW_LENGTH, SlotHeader, SurveySlot};
use clast_rpc::{Payload, get_secret_generation};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::future::join_all;

use crate::slot_files::{NODE_TIMEOUT, iter_live_nodes, list_slot_files};
use crate::{RecoveryError, retry_request};

/// Bounds the requests that a node can cause by claiming a long file without records.
const MAX_SURVEY_COUNT: usize = 1 << 16;

/// Checks the bundle against the rotations that the `cluster` group has recorded.
pub(crate) fn check_recorded_key(cluster: &ClusterHandle) -> Result<(), RecoveryError> {
    check_key(
        cluster,
        cluster.get_view().security().get_current_tag_key_id(),
    )
}

/// Checks the bundle against the volumes that the table lacks, whose rotation may be lost too.
pub(crate) async fn check_unlisted_volumes(cluster: &ClusterHandle) -> Result<(), RecoveryError> {
    let view = retry_request(|| cluster.refresh_view()).await?;
    let nodes = Vec::from_iter(iter_live_nodes(view.topology()));
    let listing = list_slot_files(cluster, nodes, &|id| view.get_volume(id).is_none()).await;
    for files in listing.headers.values() {
        if let Some(key_id) = find_claimed_key(cluster, files).await {
            check_key(cluster, key_id)?;
        }
    }
    Ok(())
}

/// Fails if the returned `files` of a volume have a key whose secret this gateway lacks. It first
/// restores the lost rotation, which stops every such gateway with a message that names the secret.
pub(crate) async fn check_returned_files(
    cluster: &ClusterHandle,
    files: &[(&Node, SlotHeader)],
) -> Result<(), MetadataError> {
    if let Some(key_id) = find_claimed_key(cluster, files).await
        && let Err(error) = check_key(cluster, key_id)
    {
        let rotation = UpdateSecurity::RotateTagKey(key_id);
        cluster.metadata.update_security(rotation).await?;
        return Err(MetadataError::Unavailable(error.to_string()));
    }
    Ok(())
}

/// Returns the newest tag key that the holders of `files` report. No claim can be verified without its
/// key, so it counts only if an honest node supports it.
async fn find_claimed_key(cluster: &ClusterHandle, files: &[(&Node, SlotHeader)]) -> Option<u32> {
    let mut requests = Vec::new();
    for (node, header) in files {
        requests.push(async move { Some((fetch_key_id(cluster, node, header).await?, node.id)) });
    }
    let mut claims = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    claims.sort_unstable();
    let mut claimants = BTreeSet::new();
    claims.into_iter().rev().find_map(|(key_id, node)| {
        claimants.insert(node);
        (claimants.len() > cluster.profile.tolerance()).then_some(key_id)
    })
}

fn check_key(cluster: &ClusterHandle, key_id: u32) -> Result<(), RecoveryError> {
    let secret_generation = get_secret_generation(key_id);
    if secret_generation > cluster.keys.gateway.secret_generation() {
        return Err(RecoveryError::OutdatedBundle { secret_generation });
    }
    Ok(())
}

/// Returns the tag key that `node` reports for the first record of a file.
async fn fetch_key_id(cluster: &ClusterHandle, node: &Node, header: &SlotHeader) -> Option<u32> {
    let (rpc, peer, slot_file) = (&cluster.rpc, &get_peer(node), header.slot_file);
    let mut offset = 0;
    for _ in 0..MAX_SURVEY_COUNT {
        if offset >= header.length {
            break;
        }
        let request = SurveySlot { slot_file, offset };
        let call = rpc.call(peer, &request, Payload::empty(), NODE_TIMEOUT);
        let (survey, _) = call.await.ok()?;
        offset = survey.end.max(offset + SURVEY_WINDOW_LENGTH);
        let Some((write_epoch, range)) = survey.runs.into_iter().next() else {
            continue;
        };
        let request = Audit {
            slot_file,
            row: survey.row,
            span: RecordSpan {
                range,
                length_limit: 1,
                write_epochs: vec![(write_epoch, 0)],
            },
            seed: AuditSeed::generate(),
            omits_proof: true,
            class: IoClass::Repair,
        };
        let call = rpc.call(peer, &request, Payload::empty(), NODE_TIMEOUT);
        return Some(call.await.ok()?.0.records.first()?.key_id);
    }
    None
}
