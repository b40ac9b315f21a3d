//! Fills the volume table with full, sealed and scrubbed volumes.

use std::sync::Arc;

use clast_codec::{Layout, LayoutKind, Matrix, draw_certified_matrix, draw_fresh_row};
use clast_metadata::{LengthAdvance, MetadataClient, MetadataError, ScrubProgress};
use clast_planner::{GatewaySession, NodeId, RangeSet, Timestamp, VolumeClass};
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;

use crate::PROFILE;
use crate::hosts::{Cluster, retry_request};

const CONCURRENCY: usize = 64;
/// The length of a slot file of a full 1 TiB volume, with record headers.
pub const SLOT_LENGTH: u64 = 33 << 30;
/// The share of slots that five years of weekly deaths replace among 600 nodes.
const REPAIRED_FRACTION: f64 = 0.35;

/// The volumes to load.
#[derive(Clone, Copy)]
pub struct VolumeShape {
    pub layout: Layout,
    /// Whether all their data is released, so that a transfer needs no helpers.
    pub is_released: bool,
    /// The nodes at the end of the last site that get no slot.
    pub empty_node_count: usize,
}

impl VolumeShape {
    pub const FULL: Self = Self {
        layout: PROFILE.group_layout(),
        is_released: false,
        empty_node_count: 0,
    };
}

/// Redraws some coded rows of `template` as repair would, so that few volumes share a matrix.
fn draw_repaired_matrix(layout: Layout, template: &Matrix) -> Matrix {
    let mut matrix = template.clone();
    for slot in 0..layout.slot_count() {
        if matrix.unit_symbol(slot).is_none()
            && layout.cross_group_of(slot).is_none()
            && rand::random_bool(REPAIRED_FRACTION)
        {
            let row = draw_fresh_row(layout, &matrix, slot, &mut rand::rng());
            matrix.set_row(slot, &row);
        }
    }
    matrix
}

/// Yields random holders that use the nodes of each site equally, so that no slot has to move.
fn iter_placements(cluster: &Cluster, shape: VolumeShape) -> impl Iterator<Item = Vec<NodeId>> {
    let mut slot_counts = Vec::from_iter(cluster.nodes.iter().map(|node| (0_u64, node.id)));
    slot_counts.truncate(cluster.nodes.len() - shape.empty_node_count);
    std::iter::repeat_with(move || {
        let mut holders = Vec::new();
        let sites = slot_counts.chunks_mut(cluster.nodes.len() / PROFILE.group_count());
        for (site, slots) in sites.zip(shape.layout.iter_groups()) {
            site.shuffle(&mut rand::rng());
            site.select_nth_unstable_by_key(slots.len(), |&(slot_count, _)| slot_count);
            for (slot_count, node) in &mut site[..slots.len()] {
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
    shape: VolumeShape,
    template: Arc<Matrix>,
    holders: Vec<NodeId>,
) -> Result<(), MetadataError> {
    let matrix = Arc::new(draw_repaired_matrix(shape.layout, &template));
    let entry = retry_request(|| {
        client.create_volume(
            session,
            VolumeClass::Archive,
            shape.layout.kind(),
            matrix.clone(),
            holders.clone(),
        )
    })
    .await?;
    let (volume, write_epoch) = (entry.id, entry.current_write_epoch());
    let advance = LengthAdvance {
        volume,
        write_epoch,
        length: SLOT_LENGTH,
    };
    retry_request(|| client.advance_committed_lengths(session, vec![advance])).await?;
    retry_request(|| client.seal_volume(volume, write_epoch)).await?;
    if shape.is_released {
        let ranges = RangeSet::from(vec![(0, SLOT_LENGTH)]);
        retry_request(|| client.release_ranges(&entry, ranges.clone())).await?;
    }
    let progress = ScrubProgress {
        sequence: 1,
        started_at: Timestamp::now(),
        completed_at: Some(Timestamp::now()),
        ..ScrubProgress::default()
    };
    retry_request(|| client.record_scrub_progress(volume, progress.clone())).await
}

/// Adds `volume_count` volumes, and then gives up the lease, so that it is assigned no work.
pub async fn load_volumes(
    cluster: &Cluster,
    volume_count: u64,
    shape: VolumeShape,
) -> anyhow::Result<()> {
    let client = &cluster.client;
    let session = retry_request(|| client.register_gateway()).await?;
    let matrix = Arc::new(draw_certified_matrix(
        PROFILE.group_layout(),
        &mut rand::rng(),
    ));
    let template = retry_request(|| client.set_template_matrix(matrix.clone())).await?;
    let template = match shape.layout.kind() {
        LayoutKind::Groups => template,
        LayoutKind::Grid => Arc::new(draw_certified_matrix(shape.layout, &mut rand::rng())),
    };
    let mut tasks = stream::iter(iter_placements(cluster, shape).take(volume_count as usize))
        .map(|holders| {
            tokio::spawn(load_volume(
                client.clone(),
                session,
                shape,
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
