//! Finds what slot files have and no history that led to the current metadata can have written.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Node, NodeId, SlotFileId, SlotIndex, SlotState, Volume, VolumeId};
use clast_protocol::{FindSlotHeaders, ListSlotHeaders, SlotHeader};
use clast_rpc::Payload;
use clast_runtime::cluster::{ClusterHandle, get_peer};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;

use super::tail::{Tail, TailVerdict};

/// A node lists its headers from memory.
const LISTING_TIMEOUT: Duration = Duration::from_secs(4);
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
/// The listings share the gateway's link, so those of all nodes together could exceed the timeout.
const MAX_CONCURRENT_LISTING_COUNT: usize = 64;
const MAX_CONCURRENT_TAIL_COUNT: usize = 32;

/// The result of [`SlotFileSurvey::compare_with_metadata`].
pub(super) enum Comparison<'a> {
    Consistent {
        /// The tails that have a manifest copy of a closed shard.
        needed_tails: Vec<&'a Tail<'a>>,
    },
    /// Has a description of the proof that a group lacks committed commands.
    LostHistory(String),
}

/// The headers of those slot files of some nodes that were ahead of the cached view.
///
/// Its methods need a view that was refreshed after the listing, so that it has every command that
/// preceded a header.
#[derive(Default)]
pub(super) struct SlotFileSurvey {
    /// The nodes that answered.
    pub nodes: BTreeSet<NodeId>,
    /// Those of them whose full listing lacks the file of an active slot.
    pub incomplete_nodes: BTreeSet<NodeId>,
    /// The files that `incomplete_nodes` did list.
    files_of_incomplete_nodes: HashSet<(NodeId, SlotFileId)>,
    headers: HashMap<(NodeId, SlotFileId), SlotHeader>,
}

impl SlotFileSurvey {
    /// Adds the files of those `nodes` that answer. With `volumes`, the files of other volumes may be
    /// left out if their generation has been issued.
    pub async fn add_nodes(
        &mut self,
        cluster: &ClusterHandle,
        nodes: &[&Node],
        volumes: Option<BTreeSet<VolumeId>>,
    ) {
        (self.add_prompt_nodes(cluster, nodes, volumes, nodes.len())).await;
    }

    /// Like [`Self::add_nodes`], but waits only briefly for the others once `required_count` have answered.
    pub async fn add_prompt_nodes(
        &mut self,
        cluster: &ClusterHandle,
        nodes: &[&Node],
        volumes: Option<BTreeSet<VolumeId>>,
        required_count: usize,
    ) {
        let (view, rpc) = (&*cluster.get_view(), &cluster.rpc);
        let min_generation = view.next_generation();
        let mut expected_counts = HashMap::<NodeId, usize>::new();
        if volumes.is_none() && !nodes.is_empty() {
            for volume in view.archive_volumes() {
                for (index, _) in volume.iter_slots() {
                    if let Some(holder) = find_required_holder(volume, volume.get_slot_file(index))
                    {
                        *expected_counts.entry(holder).or_default() += 1;
                    }
                }
            }
        }
        let search = &volumes.map(|volumes| FindSlotHeaders {
            volumes,
            min_generation,
        });
        let permits = &Semaphore::new(MAX_CONCURRENT_LISTING_COUNT);
        let mut calls = FuturesUnordered::new();
        for node in nodes {
            let (id, peer) = (node.id, get_peer(node));
            let expected_count = expected_counts.get(&id).copied().unwrap_or(0);
            calls.push(async move {
                let _permit = permits.acquire().await;
                let payload = Payload::empty();
                let result = match search {
                    Some(search) => rpc.call(&peer, search, payload, LISTING_TIMEOUT).await,
                    None => {
                        rpc.call(&peer, &ListSlotHeaders, payload, LISTING_TIMEOUT)
                            .await
                    }
                };
                let (mut headers, _) = result.ok()?;
                let required_files = headers.iter().filter(|header| {
                    let volume = view.get_volume(header.slot_file.volume);
                    volume.and_then(|volume| find_required_holder(volume, header.slot_file))
                        == Some(id)
                });
                let is_complete = required_files.count() >= expected_count;
                let incomplete_listing = (!is_complete)
                    .then(|| Vec::from_iter(headers.iter().map(|header| (id, header.slot_file))));
                headers.retain(|header| is_ahead_of_view(view, header));
                headers.shrink_to_fit();
                Some((id, headers, incomplete_listing))
            });
        }
        let mut listings = Vec::new();
        while listings.len() < required_count
            && let Some(listing) = calls.next().await
        {
            listings.extend(listing);
        }
        let stragglers = calls.take_until(tokio::time::sleep(STRAGGLER_TIMEOUT));
        listings.extend(stragglers.collect::<Vec<_>>().await.into_iter().flatten());
        for (id, headers, incomplete_listing) in listings {
            self.nodes.insert(id);
            if let Some(files) = incomplete_listing {
                self.incomplete_nodes.insert(id);
                self.files_of_incomplete_nodes.extend(files);
            }
            for header in headers {
                self.headers.insert((id, header.slot_file), header);
            }
        }
    }

    /// Returns the volumes of which a holder has one of these files, and those that `view` lacks.
    pub fn list_volumes(&self, view: &ClusterView) -> BTreeSet<VolumeId> {
        let files = self.headers.keys().filter(|(node, id)| {
            (view.get_volume(id.volume)).is_none_or(|volume| {
                volume.finalization.is_some() || volume.iter_nodes().any(|holder| holder == *node)
            })
        });
        files.map(|(_, id)| id.volume).collect()
    }

    /// Returns whether the holder of slot `index` is among `incomplete_nodes`, but has listed that file.
    pub fn is_in_incomplete_listing(&self, volume: &Volume, index: SlotIndex) -> bool {
        let holder = volume.slots[index.as_usize()].node;
        (self.files_of_incomplete_nodes).contains(&(holder, volume.get_slot_file(index)))
    }

    /// Returns whether the file of slot `index` exceeds the committed length of `volume`.
    pub fn has_tail(&self, volume: &Volume, index: SlotIndex) -> bool {
        let file = (
            volume.slots[index.as_usize()].node,
            volume.get_slot_file(index),
        );
        (self.headers.get(&file)).is_some_and(|header| header.length > volume.committed_length)
    }

    /// Returns the tails that enough files have to decode them, of the volumes that are `is_selected`.
    /// The tail of an unreconciled volume is never truncated, and the reconciler examines it.
    pub fn find_tails<'a>(
        &self,
        profile: Profile,
        view: &'a ClusterView,
        is_selected: impl Fn(VolumeId) -> bool,
    ) -> Vec<Tail<'a>> {
        (view.archive_volumes())
            .filter(|volume| is_selected(volume.id) && !volume.is_unreconciled())
            .map(|volume| self.get_tail(view, volume))
            .filter(|tail| tail.iter_all_files().count() >= profile.symbol_count())
            .collect()
    }

    /// Returns the tail of `volume`, however few files have it.
    pub fn get_tail<'a>(&self, view: &'a ClusterView, volume: &'a Volume) -> Tail<'a> {
        let files = Vec::from_iter(volume.iter_slots().filter_map(|(index, slot)| {
            let header = (self.headers).get(&(slot.node, volume.get_slot_file(index)))?;
            let node = view.topology().get_node(slot.node)?;
            (header.length > volume.committed_length).then_some((node, *header))
        }));
        // A header is only its node's claim, so each node adds at most one file, its longest.
        let mut replacements = BTreeMap::<NodeId, SlotHeader>::new();
        if !files.is_empty() || volume.finalization.is_some() {
            for (&(node, _), &header) in &self.headers {
                let get_rank = |header: &SlotHeader| (header.length, header.slot_file.generation);
                if is_replacement_with_tail(volume, node, &header)
                    && (replacements.get(&node))
                        .is_none_or(|other| get_rank(other) < get_rank(&header))
                {
                    replacements.insert(node, header);
                }
            }
        }
        let replacements = (replacements.into_iter())
            .filter_map(|(node, header)| Some((view.topology().get_node(node)?, header)))
            .collect();
        Tail {
            volume,
            files,
            replacements,
        }
    }

    /// Compares the headers and the manifest copies in `tails` with `view`, and with each shard that is
    /// not among `closed_shards`.
    pub async fn compare_with_metadata<'a>(
        &self,
        cluster: &ClusterHandle,
        view: &ClusterView,
        tails: &'a [Tail<'a>],
        closed_shards: &BTreeSet<u32>,
    ) -> Result<Comparison<'a>, MetadataError> {
        // A header is only its node's claim.
        let node_count = self.count_nodes_with_unissued_numbers(view);
        if node_count > cluster.profile.tolerance() {
            return Ok(Comparison::LostHistory(format!(
                "{node_count} nodes have files with a volume ID, generation or write epoch that it has not issued"
            )));
        }
        let (mut needed_tails, mut failure) = (Vec::new(), None);
        for batch in tails.chunks(MAX_CONCURRENT_TAIL_COUNT) {
            let searches = Vec::from_iter(
                (batch.iter()).map(|tail| tail.examine_copies(cluster, view, closed_shards)),
            );
            for (result, tail) in join_all(searches).await.into_iter().zip(batch) {
                match result {
                    Ok(TailVerdict::Consistent) => {}
                    Ok(TailVerdict::NeededByClosedShard) => needed_tails.push(tail),
                    Ok(TailVerdict::LostHistory(proof)) => {
                        return Ok(Comparison::LostHistory(proof));
                    }
                    Err(error) => failure = Some(error),
                }
            }
        }
        failure.map_or(Ok(Comparison::Consistent { needed_tails }), Err)
    }

    pub fn count_nodes_with_unissued_numbers(&self, view: &ClusterView) -> usize {
        let files = (self.headers.iter()).filter(|(_, header)| has_unissued_number(view, header));
        BTreeSet::from_iter(files.map(|((node, _), _)| node)).len()
    }
}

/// Returns the holder of `file`, if that is an active slot of an archive `volume` with records.
fn find_required_holder(volume: &Volume, file: SlotFileId) -> Option<NodeId> {
    let slot = volume.slots.get(file.slot.as_usize())?;
    let is_required = !volume.id.is_staging()
        && volume.committed_length > 0
        && (slot.state, slot.generation) == (SlotState::Active, file.generation);
    is_required.then_some(slot.node)
}

/// Returns whether the file of `node` has a tail of `volume`, and is neither a slot of it nor superseded by one.
/// A finalized volume is repaired without its tail, so its superseded files count too.
fn is_replacement_with_tail(volume: &Volume, node: NodeId, header: &SlotHeader) -> bool {
    let file = header.slot_file;
    file.volume == volume.id
        && header.length > volume.committed_length
        && (volume.slots.get(file.slot.as_usize())).is_some_and(|slot| {
            (file.generation >= slot.generation || volume.finalization.is_some())
                && (node, file.generation) != (slot.node, slot.generation)
        })
}

fn has_unissued_number(view: &ClusterView, header: &SlotHeader) -> bool {
    let (file, next_generation) = (header.slot_file, view.next_generation());
    file.generation >= next_generation
        || match view.get_volume(file.volume) {
            Some(volume) => header.write_epoch > volume.current_write_epoch(),
            // Repairs and staging volumes may have taken its generations while its holders were absent.
            None => {
                !file.volume.is_staging()
                    && view.has_issued(file.generation)
                    && file.volume.get_recovery_epoch() == next_generation.get_recovery_epoch()
            }
        }
}

fn is_ahead_of_view(view: &ClusterView, header: &SlotHeader) -> bool {
    has_unissued_number(view, header)
        || (view.get_volume(header.slot_file.volume))
            .is_some_and(|volume| header.length > volume.committed_length)
}
