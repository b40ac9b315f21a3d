//! Fills the volume table with full, sealed and scrubbed volumes.

use std::sync::Arc;

use clast_codec::{Matrix, draw_certified_matrix, draw_combination};
use clast_metadata::{LengthAdvance, MetadataClient, MetadataError, ScrubProgress};
use clast_planner::{GatewaySession, NodeId, Timestamp, VolumeClass};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;

use crate::PROFILE;
use crate::hosts::{Cluster, retry_request};

const CONCURRENCY: usize = 64;
/// The length of a slot file of a full 1 TiB volume, with record headers.
pub const SLOT_LENGTH: u64 = 33 << 30;
/// The share of slots that five years of weekly deaths replace among 600 nodes.
const REPAIRED_FRACTION: f64 = 0.35;

/// Redraws some coded rows of `template` as repair would, so that few volumes share a matrix.
fn draw_repaired_matrix(template: &Matrix) -> Matrix {
    let mut matrix = template.clone();
    for slot in 0..PROFILE.group_layout().slot_count() {
        if matrix.unit_symbol(slot).is_none() && rand::random_bool(REPAIRED_FRACTION) {
            let neighbours = PROFILE
                .group_layout()
                .group_slots(PROFILE.group_layout().group_of(slot))
                .filter(|&index| index != slot);
            let rows = Vec::from_iter(neighbours.map(|index| matrix.row(index)));
            let row = draw_combination(&rows, &mut rand::rng());
            matrix.set_row(slot, &row);
        }
    }
    matrix
}

/// Yields random holders that use the nodes of each site equally, so that no slot has to move.
fn iter_placements(cluster: &Cluster) -> impl Iterator<Item = Vec<NodeId>> {
    let mut slot_counts = Vec::from_iter(cluster.nodes.iter().map(|node| (0_u64, node.id)));
    std::iter::repeat_with(move || {
        let mut holders = Vec::new();
        for site in slot_counts.chunks_mut(cluster.nodes.len() / PROFILE.group_count()) {
            site.shuffle(&mut rand::rng());
            site.select_nth_unstable_by_key(PROFILE.min_group_size(), |&(slot_count, _)| {
                slot_count
            });
            for (slot_count, node) in &mut site[..PROFILE.min_group_size()] {
                *slot_count += 1;
                holders.push(*node);
            }
        }
        holders
    })
}

async fn load_volume(
    client: MetadataClient,
    session: GatewaySession,
    template: Arc<Matrix>,
    holders: Vec<NodeId>,
) -> Result<(), MetadataError> {
    let matrix = Arc::new(draw_repaired_matrix(&template));
    let volume = retry_request(|| {
        client.create_volume(
            session,
            VolumeClass::Archive,
            clast_codec::LayoutKind::Groups,
            matrix.clone(),
            holders.clone(),
        )
    })
    .await?;
    let (volume, write_epoch) = (volume.id, volume.current_write_epoch());
    let advance = LengthAdvance {
        volume,
        write_epoch,
        length: SLOT_LENGTH,
    };
    retry_request(|| client.advance_committed_lengths(session, vec![advance])).await?;
    retry_request(|| client.seal_volume(volume, write_epoch)).await?;
    let progress = ScrubProgress {
        sequence: 1,
        started_at: Timestamp::now(),
        completed_at: Some(Timestamp::now()),
        ..ScrubProgress::default()
    };
    retry_request(|| client.record_scrub_progress(volume, progress.clone())).await
}

/// Adds `volume_count` volumes, and then gives up the lease, so that it is assigned no work.
pub async fn load_volumes(cluster: &Cluster, volume_count: u64) -> anyhow::Result<()> {
    let client = &cluster.client;
    let session = retry_request(|| client.register_gateway()).await?;
    let matrix = Arc::new(draw_certified_matrix(
        PROFILE.group_layout(),
        &mut rand::rng(),
    ));
    let template = retry_request(|| client.set_template_matrix(matrix.clone())).await?;
    let mut tasks = stream::iter(iter_placements(cluster).take(volume_count as usize))
        .map(|holders| {
            tokio::spawn(load_volume(
                client.clone(),
                session,
                template.clone(),
                holders,
            ))
        })
        .buffer_unordered(CONCURRENCY);
    while let Some(result) = tasks.next().await {
        result??;
    }
    retry_request(|| client.expire_lease(session, 0)).await?;
    Ok(())
}
