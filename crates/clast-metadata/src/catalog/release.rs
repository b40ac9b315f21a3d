//! The queue of chunks that no manifest does or ever can refer to.
//!
//! A chunk enters the catalog through exactly one part, group of parts or manifest insert, which owns it. A copy
//! shares only chunks of manifests. These leave a manifest only through `superseded`, which searches
//! for other references, so no reference count is needed.
//!
//! A chunk is queued by the same command that makes it unreachable. A gateway then releases its
//! range in the `cluster` group and removes it from the queue; both steps are idempotent. Chunks in
//! staging volumes are never queued, because `staging` lets a gateway free them all at once.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::ChunkAddress;
use clast_raft::{ReadView, Transaction};
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::schema::{MANIFESTS, PENDING_CHANGES, SUPERSEDED_CHUNKS, UNREFERENCED_CHUNKS};
use crate::error::Outcome;
use crate::request::{Command, Query};
use crate::{Attachment, ChunkRef, FileName, MAX_PAGE_LENGTH, Manifest, Part, StripeList};

/// A value that refers to chunks.
pub(crate) trait ChunkSet {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress>;
}

impl ChunkSet for ChunkRef {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        std::iter::once(self.address)
    }
}

impl ChunkSet for StripeList {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        self.iter_chunks().map(|chunk| chunk.address)
    }
}

impl ChunkSet for Attachment {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        self.chunks.iter_addresses()
    }
}

impl ChunkSet for Part {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        self.stripes
            .iter_addresses()
            .chain(self.attachments.iter_addresses())
    }
}

impl ChunkSet for Manifest {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        self.iter_chunks().map(|chunk| chunk.address)
    }
}

impl<T: ChunkSet> ChunkSet for [T] {
    fn iter_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        self.iter().flat_map(T::iter_addresses)
    }
}

impl Part {
    /// Iterates over the chunks that were written for this part.
    pub(super) fn iter_owned_addresses(&self) -> impl Iterator<Item = ChunkAddress> {
        let data = self
            .stripes
            .iter_addresses()
            .filter(|_| !self.shares_chunks);
        data.chain(self.attachments.iter_addresses())
    }
}

/// Queues each of `candidates` that is not in `referenced`. A late duplicate of a command can name a
/// chunk that has been superseded since, which copies may still share.
pub(super) fn queue_unreferenced(
    transaction: &mut Transaction,
    candidates: impl Iterator<Item = ChunkAddress>,
    referenced: impl Iterator<Item = ChunkAddress>,
) -> Outcome<()> {
    let referenced = BTreeSet::from_iter(referenced);
    for address in candidates.filter(|address| !referenced.contains(address)) {
        if !address.volume.is_staging() && !SUPERSEDED_CHUNKS.contains(transaction, address)? {
            UNREFERENCED_CHUNKS.put(transaction, address, &address)?;
        }
    }
    Ok(())
}

/// Queues each of `candidates` that neither the published nor the pending manifest of `name` has.
pub(super) fn queue_unused_by_key(
    transaction: &mut Transaction,
    name: &FileName,
    candidates: impl Iterator<Item = ChunkAddress>,
) -> Outcome<()> {
    let mut manifests = Vec::from_iter(MANIFESTS.get(transaction, name)?);
    let pending = PENDING_CHANGES.get(transaction, name)?;
    manifests.extend(pending.map(|change| change.manifest));
    queue_unreferenced(transaction, candidates, manifests.iter_addresses())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct QueueUnreferencedChunks {
    pub addresses: Vec<ChunkAddress>,
}

impl Command for QueueUnreferencedChunks {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        queue_unreferenced(transaction, self.addresses.into_iter(), std::iter::empty())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnreferencedChunks {
    pub limit: usize,
}

impl Query for ListUnreferencedChunks {
    type Response = Vec<ChunkAddress>;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<Vec<ChunkAddress>> {
        UNREFERENCED_CHUNKS.scan_page(view, (), (), self.limit.min(MAX_PAGE_LENGTH))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveUnreferencedChunks {
    pub addresses: Vec<ChunkAddress>,
}

impl Command for RemoveUnreferencedChunks {
    type Response = ();

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        self.addresses
            .iter()
            .try_for_each(|address| UNREFERENCED_CHUNKS.delete(transaction, address))
    }
}
