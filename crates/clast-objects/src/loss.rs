//! Decides whether bytes are lost. A failed read does not show that, because its gateway may be the
//! only one that cannot reach the holders (I11).

use std::time::Duration;

use clast_metadata::{ChunkRef, ClusterView, FileName};
use clast_planner::read::{SlotStatus, plan_read};
use clast_planner::{SlotIndex, Volume};
use clast_runtime::cluster::wait_for_view;
use clast_stripes::read::{get_record_range, is_released};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::holders::{find_valid_records, probe_holder};
use crate::redundancy::is_committed;
use crate::{ObjectError, Objects};

/// Lets the failure detector notice a holder that has just stopped.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(3);

/// The condition of one block of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LossReport {
    /// Whether so many holders are listed as down, or lack their record, that no gateway can read it.
    pub is_lost: bool,
}

/// What a check concludes about a holder that is listed as up, but that refuses connections.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RefusingHolder {
    LacksRecord,
    /// A firewall may be the cause.
    Unknown,
}

impl Objects {
    /// Reports on the block that has the byte at `offset` of the key `name`.
    pub async fn inspect_block(
        &self,
        name: &FileName,
        offset: u64,
    ) -> Result<LossReport, ObjectError> {
        let (manifest, profile) = (self.reload_manifest(name).await?, self.cluster.profile);
        let stripe = manifest
            .stripes
            .iter_range(offset..offset.saturating_add(1))
            .next();
        let block = stripe.and_then(|(stripe_offset, stripe)| {
            let start = (offset - stripe_offset) as usize;
            let (position, _) = stripe
                .get_layout(profile)
                .iter_blocks(start..start + 1)
                .next()?;
            Some((stripe.chunks()[position.chunk], position.symbol))
        });
        let Some((chunk, symbol)) = block else {
            return Ok(LossReport { is_lost: false });
        };
        // A read also tries the addresses at which revisions have stored the chunk.
        let lookup = self.cluster.metadata.find_replacement_chunks(chunk.hash);
        let mut addresses = lookup.await?;
        addresses
            .retain(|address| *address != chunk.address && address.length == chunk.address.length);
        addresses.push(chunk.address);
        for address in addresses {
            let (chunk, symbols) = (ChunkRef { address, ..chunk }, [symbol]);
            if !self
                .are_symbols_lost(chunk, &symbols, RefusingHolder::Unknown)
                .await?
            {
                return Ok(LossReport { is_lost: false });
            }
        }
        Ok(LossReport { is_lost: true })
    }

    /// Returns whether so many slots are known to lack `chunk` that the others cannot decode it.
    pub(crate) async fn is_undecodable(&self, chunk: ChunkRef) -> Result<bool, ObjectError> {
        let symbols = Vec::from_iter(0..self.cluster.profile.symbol_count());
        self.are_symbols_lost(chunk, &symbols, RefusingHolder::LacksRecord)
            .await
    }

    /// Returns whether the slots that may have `chunk` do not span its `symbols`.
    async fn are_symbols_lost(
        &self,
        chunk: ChunkRef,
        symbols: &[usize],
        refusing: RefusingHolder,
    ) -> Result<bool, ObjectError> {
        let (view, profile) = (self.cluster.refresh_view().await?, self.cluster.profile);
        let volume = (view.get_volume(chunk.address.volume))
            .filter(|volume| is_committed(volume, &chunk) && !is_released(&view, &chunk));
        let Some(volume) = volume else {
            return Ok(true);
        };
        let mut checks = FuturesUnordered::new();
        for (index, _) in volume.iter_slots() {
            checks.push(async move {
                (
                    index,
                    self.lacks_record(volume, index, chunk, refusing).await,
                )
            });
        }
        let mut statuses = vec![SlotStatus::Available; volume.slots.len()];
        let estimate_costs = || vec![Duration::ZERO; volume.slots.len()];
        while let Some((index, lacks_record)) = checks.next().await {
            if lacks_record {
                statuses[index.as_usize()] = SlotStatus::Failed;
                if plan_read(
                    volume.get_layout(profile),
                    &volume.matrix,
                    &statuses,
                    symbols,
                    estimate_costs,
                )
                .is_none()
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether there is evidence that the slot `index` of `volume` cannot supply `chunk`.
    async fn lacks_record(
        &self,
        volume: &Volume,
        index: SlotIndex,
        chunk: ChunkRef,
        refusing: RefusingHolder,
    ) -> bool {
        let (cluster, slot) = (&*self.cluster, &volume.slots[index.as_usize()]);
        if slot
            .damaged
            .overlaps(&get_record_range(cluster.profile, &chunk))
        {
            return true;
        }
        let view = cluster.get_view();
        let Some(holder) = view.topology().get_node(slot.node) else {
            return true;
        };
        let (reporter, limits, run) = (&self.damage_reporter, &self.check_limits, [chunk]);
        let check = find_valid_records(cluster, reporter, limits, volume, index, &run);
        if refusing == RefusingHolder::LacksRecord {
            return check.await.is_ok_and(|chunks| !chunks.contains(&chunk));
        }
        match self.holder_monitor.query_if_reachable(holder, check).await {
            Ok(Some(chunks)) if chunks.contains(&chunk) => return false,
            Ok(Some(_))
                if matches!(
                    probe_holder(cluster, &self.holder_monitor.peer_health, holder).await,
                    Ok(Some(_))
                ) =>
            {
                return true;
            }
            _ => {}
        }
        let is_down = |view: &ClusterView| (!slot.is_available(view.topology())).then_some(());
        timeout(DETECTION_TIMEOUT, wait_for_view(cluster, is_down))
            .await
            .is_ok()
    }
}
