//! The references of a shard to staging volumes.
//!
//! Only a current part may refer to a staging volume, and the shard indexes those references by
//! address. A *fenced* volume accepts no new part, so its references only decrease. Once every shard
//! has fenced a volume, whatever they do not refer to can be freed, even if a gateway has written it
//! and is about to submit its part.

use clast_codec::Profile;
use clast_planner::{ChunkAddress, RangeSet, VolumeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::release::ChunkSet;
use super::schema::{FENCED_STAGING_VOLUMES, STAGED_CHUNKS};
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};
use crate::{MAX_PAGE_LENGTH, Manifest, Part};

fn iter_staged_addresses(chunks: &impl ChunkSet) -> impl Iterator<Item = ChunkAddress> {
    (chunks.iter_addresses()).filter(|address| address.volume.is_staging())
}

impl Part {
    /// Returns whether the part has a chunk in a staging volume.
    pub fn is_staged(&self) -> bool {
        iter_staged_addresses(self).next().is_some()
    }
}

/// Rejects a `manifest` that would lose a chunk when a staging volume is deleted.
pub(super) fn check_not_staged(manifest: &Manifest) -> Outcome<()> {
    let staged_count = iter_staged_addresses(manifest).count();
    ensure_argument!(
        staged_count == 0,
        "the manifest has {staged_count} chunks in staging volumes"
    );
    Ok(())
}

/// Returns whether `part` has a chunk in a fenced volume.
pub(super) fn is_fenced(view: &ReadView, part: &Part) -> Outcome<bool> {
    let fenced_ids = FENCED_STAGING_VOLUMES.get(view, ())?.unwrap_or_default();
    Ok(iter_staged_addresses(part).any(|address| fenced_ids.contains(address.volume.0)))
}

pub(super) fn add_references(transaction: &mut Transaction, part: &Part) -> Outcome<()> {
    iter_staged_addresses(part)
        .try_for_each(|address| STAGED_CHUNKS.put(transaction, address, &address))
}

pub(super) fn remove_references(transaction: &mut Transaction, part: &Part) -> Outcome<()> {
    iter_staged_addresses(part).try_for_each(|address| STAGED_CHUNKS.delete(transaction, address))
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FenceStagingVolumes {
    pub ids: RangeSet,
}

impl Command for FenceStagingVolumes {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::STAGING_VOLUMES
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut fenced_ids = (FENCED_STAGING_VOLUMES.get(transaction, ())?).unwrap_or_default();
        fenced_ids.extend(self.ids.iter());
        FENCED_STAGING_VOLUMES.put(transaction, (), &fenced_ids)
    }
}

/// Returns those of `volumes` in which a current part has a chunk.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindUsedStagingVolumes {
    pub volumes: Vec<VolumeId>,
}

impl Query for FindUsedStagingVolumes {
    type Response = Vec<VolumeId>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<VolumeId>> {
        let mut used_volumes = Vec::new();
        for id in self.volumes {
            let first_address = STAGED_CHUNKS.scan_page(view, id, (), 1)?.pop();
            used_volumes.extend(first_address.map(|address| address.volume));
        }
        Ok(used_volumes)
    }
}

/// Returns a page of the chunks that current parts have in the volume of `after`, above that address.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListStagedChunks {
    pub after: ChunkAddress,
}

impl Query for ListStagedChunks {
    type Response = Vec<ChunkAddress>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<ChunkAddress>> {
        let addresses = STAGED_CHUNKS.scan_prefix(view, self.after.volume, (self.after, 0_u8))?;
        addresses.take(MAX_PAGE_LENGTH).collect()
    }
}
