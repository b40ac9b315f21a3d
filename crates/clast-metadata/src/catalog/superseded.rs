//! Chunks that a revision of a manifest has replaced.
//!
//! Server-side copies in any shard may share such a chunk, and gateways may have cached the earlier
//! revision. Their reads find a *replacement* by the chunk's hash. To release the chunk, a gateway
//! first has every shard refuse new references to it, and then asks every shard for existing ones.

use std::collections::BTreeSet;
use std::sync::Arc;

use clast_codec::{Hash, Profile};
use clast_planner::{ChunkAddress, VolumeId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::chunk_ref::packed;
use super::fenced_ranges::find_fenced;
use super::pending::list_pending_names;
use super::release::ChunkSet;
use super::schema::{
    MANIFESTS, PENDING_CHANGES, REPLACEMENT_CHUNKS, SUPERSEDED_CHUNKS, SUPERSEDED_QUEUE,
    UNREFERENCED_CHUNKS,
};
use super::volume_files::ListVolumeFiles;
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::{ChunkRef, FileName, MAX_CHUNK_COUNT, MAX_PAGE_LENGTH, Manifest, UniqueId};

/// A superseded chunk that awaits the search for references.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SupersededChunk {
    /// Where the chunk is stored.
    pub address: ChunkAddress,
    /// The write whose manifest has stopped referring to it. Each one needs a search of its own.
    /// An entry of [`requeue_superseded_chunks`] has the complement.
    pub write_id: UniqueId,
}

/// Records the chunks that the key's manifest has and `revised` lacks, if that is a later revision of
/// it. Must precede the storing of `revised`.
pub(super) fn supersede_chunks(transaction: &mut Transaction, revised: &Manifest) -> Outcome<()> {
    let previous = MANIFESTS.get(transaction, revised.get_name())?;
    let Some(previous) = previous.filter(|previous| {
        previous.write_id == revised.write_id && previous.revision < revised.revision
    }) else {
        return Ok(());
    };
    let [before, after] =
        [&previous, revised].map(|manifest| BTreeSet::from_iter(manifest.iter_addresses()));
    queue_searches(
        transaction,
        before.difference(&after).copied(),
        revised.write_id,
    )
}

/// Repeats the search for the superseded chunks of the `restored` manifest, which then gets a revision.
/// They may have been released while its key was missing from the catalog.
pub(super) fn requeue_superseded_chunks(
    transaction: &mut Transaction,
    restored: &Manifest,
) -> Outcome<()> {
    let addresses = find_superseded(transaction, restored)?;
    // The revision queues these addresses too, during the search that deletes this entry.
    let entry_id = if transaction.get_format_version() >= FormatVersion::V18 {
        restored.write_id.invert_bits()
    } else {
        restored.write_id
    };
    queue_searches(transaction, addresses, entry_id)
}

fn queue_searches(
    transaction: &mut Transaction,
    addresses: impl IntoIterator<Item = ChunkAddress>,
    write_id: UniqueId,
) -> Outcome<()> {
    for address in addresses {
        SUPERSEDED_CHUNKS.put(transaction, address, &())?;
        let entry = SupersededChunk { address, write_id };
        SUPERSEDED_QUEUE.put(transaction, (address, write_id), &entry)?;
    }
    Ok(())
}

/// Returns the chunks of `manifest` that no new manifest may refer to.
pub(super) fn find_refused(view: &ReadView, manifest: &Manifest) -> Outcome<Vec<ChunkAddress>> {
    let mut refused = find_superseded(view, manifest)?;
    refused.extend(find_fenced(view, manifest.iter_addresses())?);
    Ok(refused)
}

fn find_superseded(view: &ReadView, manifest: &Manifest) -> Outcome<Vec<ChunkAddress>> {
    let mut superseded = Vec::new();
    for address in manifest.iter_addresses() {
        if SUPERSEDED_CHUNKS.contains(view, address)? {
            superseded.push(address);
        }
    }
    Ok(superseded)
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AddReplacementChunks {
    #[serde(with = "packed")]
    pub chunks: Arc<[ChunkRef]>,
}

impl Command for AddReplacementChunks {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        self.chunks.iter().try_for_each(|chunk| {
            REPLACEMENT_CHUNKS.put(transaction, (chunk.hash, chunk.address), &chunk.address)
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FindReplacementChunks {
    pub hash: Hash,
}

impl Query for FindReplacementChunks {
    type Response = Vec<ChunkAddress>;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<ChunkAddress>> {
        REPLACEMENT_CHUNKS.scan_page(view, self.hash, (), MAX_PAGE_LENGTH)
    }
}

/// Lists the replacements in `volume`. The table is ordered by hash, so a page examines a bounded
/// number of rows of all volumes.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListReplacementChunks {
    pub volume: VolumeId,
    pub start: Hash,
}

impl Query for ListReplacementChunks {
    /// The addresses, and the `start` of the next page.
    type Response = (Vec<ChunkAddress>, Option<Hash>);

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Self::Response> {
        let mut addresses = Vec::new();
        for (index, row) in REPLACEMENT_CHUNKS
            .scan_entries(view, self.start)?
            .enumerate()
        {
            let (key, address) = row?;
            if index >= MAX_PAGE_LENGTH
                && let Some(&hash) = key.first_chunk()
                && hash != self.start.0
            {
                return Ok((addresses, Some(Hash(hash))));
            }
            addresses.extend((address.volume == self.volume).then_some(address));
        }
        Ok((addresses, None))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListSupersededChunks {}

impl Query for ListSupersededChunks {
    type Response = Vec<SupersededChunk>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<SupersededChunk>> {
        SUPERSEDED_QUEUE.scan_page(view, (), (), MAX_PAGE_LENGTH)
    }
}

/// Makes the shard refuse new keys that refer to `addresses`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FenceChunks {
    pub addresses: BTreeSet<ChunkAddress>,
}

impl Command for FenceChunks {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        (self.addresses.iter())
            .try_for_each(|address| SUPERSEDED_CHUNKS.put(transaction, address, &()))
    }
}

/// Examines the files of `volume` after `start_after`. The first page includes the pending ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindChunkReferences {
    pub volume: VolumeId,
    pub addresses: BTreeSet<ChunkAddress>,
    pub start_after: FileName,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ReferencePage {
    pub referenced: BTreeSet<ChunkAddress>,
    /// The keys that refer to them.
    pub sharing_keys: BTreeSet<FileName>,
    /// `None` after the last file.
    pub last_name: Option<FileName>,
}

impl Query for FindChunkReferences {
    type Response = ReferencePage;

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<ReferencePage> {
        let Self {
            volume,
            addresses,
            start_after,
        } = self;
        let (mut page, mut chunk_count) = (ReferencePage::default(), 0);
        let mut add_references = |manifest: &Manifest| {
            for address in manifest
                .iter_addresses()
                .filter(|address| addresses.contains(address))
            {
                page.referenced.insert(address);
                page.sharing_keys.insert(manifest.get_name());
            }
        };
        if start_after == FileName::default() {
            for name in list_pending_names(view, usize::MAX)? {
                add_references(&PENDING_CHANGES.get_referenced(view, name)?.manifest);
            }
        }
        let files = ListVolumeFiles {
            volume,
            start_after,
        };
        for name in files.execute(view, caller)? {
            let manifest = MANIFESTS.get_referenced(view, &name)?;
            add_references(&manifest);
            page.last_name = Some(name);
            chunk_count += manifest.stripes.count_chunks();
            if chunk_count >= MAX_CHUNK_COUNT {
                break;
            }
        }
        Ok(page)
    }
}

/// Removes `chunks` from their queue, and releases those that are not `referenced`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ResolveSupersededChunks {
    pub chunks: Vec<SupersededChunk>,
    pub referenced: BTreeSet<ChunkAddress>,
}

impl Command for ResolveSupersededChunks {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        for SupersededChunk { address, write_id } in self.chunks {
            if SUPERSEDED_QUEUE.contains(transaction, (address, write_id))? {
                SUPERSEDED_QUEUE.delete(transaction, (address, write_id))?;
                if !self.referenced.contains(&address) {
                    UNREFERENCED_CHUNKS.put(transaction, address, &address)?;
                }
            }
        }
        Ok(())
    }
}
