//! Compares the catalog, the volume table and the slot files at one instant.
//!
//! A check passes vacuously for a group that is lost or closed. What it looks for is permanent, so a
//! later check finds it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{DecodePlan, Profile, certify, combine_rows, hash_chunk, hash_symbol};
use clast_harness::faults::Violation;
use clast_harness::faults::ViolationKind::{
    DestroyedRecord, InvalidSlotFile, InvalidVolume, LostSlot,
};
use clast_metadata::{ChunkRef, ClusterView, KeyState};
use clast_planner::{SlotState, Volume, VolumeId};
use clast_protocol::record::Record;

use crate::cluster::Cluster;
use crate::slot_files::{get_record_range, get_slot_path, list_holders, parse_record};

/// Returns the latest version of every key that the open shards have.
pub fn load_keys(cluster: &Cluster) -> Vec<KeyState> {
    let checker = cluster.history.lock_checker();
    (checker.keys.keys())
        .filter_map(|key| cluster.observer.load_key(key).ok()?)
        .collect()
}

/// Checks I1 and I3 for every volume, and I2, I5, I8, I9 and I10 for every chunk of every key.
pub fn check_invariants(cluster: &Cluster) -> Result<(), Violation> {
    let Ok(view) = cluster.observer.load_view() else {
        return Ok(());
    };
    for volume in view.volumes().filter(|volume| !volume.is_awaiting_files()) {
        check_volume(cluster.profile, volume)?;
    }
    let mut files = SlotFileCache::new(cluster.profile, &view);
    if cluster.has_accepted_loss.get() {
        return Ok(());
    }
    for state in load_keys(cluster) {
        for chunk in state.iter_chunks() {
            check_chunk(cluster, &mut files, chunk).map_err(|violation| {
                let message = format!(
                    "{:?} of {} {}",
                    chunk.address, state.manifest.key, violation.message
                );
                violation.kind.with_message(message)
            })?;
        }
    }
    Ok(())
}

/// Checks P1: unless a holder has failed since `start_time`, every slot has every chunk of `key`.
pub fn check_acknowledgement(
    cluster: &Cluster,
    key: &str,
    start_time: Duration,
) -> Result<(), Violation> {
    if start_time <= cluster.last_loss_time.get() || cluster.has_accepted_loss.get() {
        return Ok(());
    }
    let (Ok(view), Ok(state)) = (cluster.observer.load_view(), cluster.observer.load_key(key))
    else {
        return Ok(());
    };
    let mut files = SlotFileCache::new(cluster.profile, &view);
    for chunk in state.iter().flat_map(KeyState::iter_chunks) {
        let volume = find_volume(&view, chunk)?;
        for (holder, record) in list_holders(&view, volume)
            .iter()
            .zip(files.read_records(volume, chunk))
        {
            LostSlot.require_that(record.is_some() && cluster.get_process(holder).is_alive(), || {
                format!("{key} was acknowledged, although {holder} had lost {:?} before the request", chunk.address)
            })?;
        }
    }
    Ok(())
}

fn find_volume(view: &ClusterView, chunk: ChunkRef) -> Result<&Volume, Violation> {
    let volume = view
        .get_volume(chunk.address.volume)
        .map(|volume| &**volume);
    volume.ok_or_else(|| {
        DestroyedRecord.with_message("is in a volume that does not exist".to_owned())
    })
}

fn check_volume(profile: Profile, volume: &Volume) -> Result<(), Violation> {
    InvalidVolume.require_that(
        certify(volume.get_layout(profile), &volume.matrix).is_ok(),
        || format!("the matrix of volume {} is not certified", volume.id),
    )?;
    let mut nodes = BTreeSet::new();
    let mut slots = volume
        .slots
        .iter()
        .filter(|slot| slot.state == SlotState::Active);
    InvalidVolume.require_that(slots.all(|slot| nodes.insert(slot.node)), || {
        format!("volume {} has two slots on one node", volume.id)
    })
}

fn check_chunk(
    cluster: &Cluster,
    files: &mut SlotFileCache,
    chunk: ChunkRef,
) -> Result<(), Violation> {
    let (volume, range) = (
        find_volume(files.view, chunk)?,
        get_record_range(cluster.profile, chunk.address),
    );
    DestroyedRecord.require_that(!volume.released.overlaps(&range), || {
        "is released".to_owned()
    })?;
    InvalidVolume.require_that(!volume.id.is_staging(), || {
        "is in a staging volume".to_owned()
    })?;
    // Its entry describes only the files that the recovery could reach.
    if volume.is_awaiting_files() {
        return Ok(());
    }
    let committed = volume
        .get_committed_range(chunk.address.write_epoch)
        .unwrap_or_default();
    DestroyedRecord.require_that(
        committed.start <= range.start && range.end <= committed.end,
        || format!("is outside the committed range {committed:?} of its write epoch"),
    )?;

    let (mut indices, mut records) = (Vec::new(), Vec::new());
    let holders = list_holders(files.view, volume);
    for (index, record) in files.read_records(volume, chunk).into_iter().enumerate() {
        let (slot, holder) = (&volume.slots[index], &holders[index]);
        if slot.state == SlotState::Active
            && !slot.damaged.overlaps(&range)
            && !cluster.damaged_nodes.borrow().contains(holder)
        {
            let describe_absence = || {
                InvalidSlotFile.with_message(format!("is missing from slot {index} on {holder}"))
            };
            records.push(record.ok_or_else(describe_absence)?);
            indices.push(index);
        }
    }
    let all_symbols = Vec::from_iter(0..cluster.profile.symbol_count());
    let Ok(plan) = DecodePlan::new(&volume.matrix, &indices, &all_symbols) else {
        return Ok(());
    };
    let records = BTreeMap::from_iter(indices.into_iter().zip(records));
    let symbols = plan.decode(&Vec::from_iter(
        plan.input_slots()
            .iter()
            .map(|index| records[index].payload()),
    ));
    let symbols = Vec::from_iter(symbols.iter().map(|symbol| &symbol[..]));
    let hashes = Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol)));
    let is_valid = hash_chunk(chunk.address.length as usize, &hashes) == chunk.hash
        && records.iter().all(|(&index, record)| {
            let row = volume.matrix.row(index);
            record.coefficients() == row && record.payload() == combine_rows(row, &symbols)
        });
    InvalidSlotFile.require_that(is_valid, || {
        "has a wrong fragment in an active slot".to_owned()
    })
}

/// The contents of the slot files of the volumes that one check has visited.
struct SlotFileCache<'view> {
    profile: Profile,
    view: &'view ClusterView,
    contents: BTreeMap<VolumeId, Vec<Bytes>>,
}

impl<'view> SlotFileCache<'view> {
    fn new(profile: Profile, view: &'view ClusterView) -> Self {
        Self {
            profile,
            view,
            contents: BTreeMap::new(),
        }
    }

    /// Returns the record of `chunk` in each slot.
    fn read_records(&mut self, volume: &Volume, chunk: ChunkRef) -> Vec<Option<Record>> {
        let contents = self.contents.entry(volume.id).or_insert_with(|| {
            let paths = volume
                .iter_slots()
                .map(|(index, _)| get_slot_path(self.view, volume, index));
            paths
                .map(|path| std::fs::read(path).unwrap_or_default().into())
                .collect()
        });
        let read_record = |content| {
            parse_record(self.profile, content, chunk.address.offset)
                .filter(|record| record.identity().address == chunk.address)
        };
        contents.iter().map(read_record).collect()
    }
}
