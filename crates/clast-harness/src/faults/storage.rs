//! Checks of the volume table and the slot files. The parser follows docs/formats.md and shares no
//! code with the node's.

use std::collections::HashSet;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Buf;
use clast_codec::{
    DecodePlan, Layout, LayoutKind, Matrix, Profile, certify, combine_rows, hash_chunk_bytes,
};
use crc_fast::CrcAlgorithm;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use walkdir::WalkDir;

use super::manifest_copies::ManifestCopies;
use super::reports::{Transfer, Volume};
use super::shim::{DISK_COUNT, Machine};

pub(super) const SLOT_HEADER_LENGTH: usize = 4096;
pub(super) const RECORD_ALIGNMENT: usize = 512;
const CHUNK_HASH_RANGE: Range<usize> = 40..72;
const MANIFEST_COPY_KIND: u8 = 2;
/// Up to this many slots, every set of losses is enumerated instead of trusting the certifier.
const MAX_ENUMERATED_SLOT_COUNT: usize = 16;
/// Volume epochs from this one on follow a recovery of the `cluster` group.
const FIRST_RECOVERED_EPOCH: u64 = 1 << 40;
const HEADER_WRITE_EPOCH_OFFSET: usize = 14;
/// The header version is the field before the write epoch.
const GRID_HEADER_VERSION: u16 = 3;

/// A record of a recovered volume that more slots have zeroed than failures can explain.
#[derive(Debug, thiserror::Error)]
#[error("offset {offset}: {slot_count} slots have zeroed a record that is not released")]
pub(super) struct MissedRelease {
    offset: usize,
    slot_count: usize,
}

impl Volume {
    /// Returns the path of the file of slot `index`. A disk that has failed can keep an earlier file of that
    /// name, so it is the one with the highest write epoch and length.
    pub fn get_slot_path(&self, cluster_directory: &Path, index: usize) -> PathBuf {
        let slot = &self.slots[index];
        let machine = Machine::new(cluster_directory, &slot.node);
        let name = format!("volumes/{}-{index}-{}.slot", self.id, slot.generation);
        let get_progress = |&disk: &usize| {
            let directories = [
                machine.get_disk_directory(disk),
                machine.get_unmounted_directory(disk),
            ];
            directories
                .iter()
                .find_map(|directory| read_progress(&directory.join(&name)))
        };
        let disk = (0..DISK_COUNT).rev().max_by_key(get_progress);
        machine.get_disk_directory(disk.unwrap_or(0)).join(name)
    }

    pub fn has_records(&self) -> bool {
        let released_lengths = self.released.iter().map(|range| range.end - range.start);
        released_lengths.sum::<u64>() < self.committed_length
    }

    /// Counts the files that transfers have begun to fill, and that lack committed records.
    pub fn count_partial_files(&self, cluster_directory: &Path) -> usize {
        let partial_lengths =
            SLOT_HEADER_LENGTH as u64 + 1..SLOT_HEADER_LENGTH as u64 + self.committed_length;
        let has_partial_file = |transfer: &&Transfer| {
            let prefix = format!("{}-{}-", self.id, transfer.slot);
            let directory = Machine::new(cluster_directory, &transfer.node).data_directory;
            (WalkDir::new(directory).into_iter().flatten())
                .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
                .filter_map(|entry| entry.metadata().ok())
                .any(|metadata| partial_lengths.contains(&metadata.len()))
        };
        self.transfers.iter().filter(has_partial_file).count()
    }

    pub fn build_matrix(&self, profile: Profile) -> Matrix {
        Matrix::from_rows(
            profile.symbol_count(),
            self.slots.iter().map(|slot| &slot.coefficients),
        )
    }

    pub fn get_holders(&self, slots: &[usize]) -> Vec<String> {
        slots
            .iter()
            .map(|&index| self.slots[index].node.clone())
            .collect()
    }

    /// Draws slots until the others cannot decode a chunk.
    pub fn draw_fatal_losses(&self, profile: Profile, rng: &mut StdRng) -> Vec<usize> {
        let (mut remaining, mut lost) = (Vec::from_iter(0..self.slots.len()), Vec::new());
        remaining.shuffle(rng);
        while self.has_full_rank(profile, remaining.iter().copied()) {
            lost.extend(remaining.pop());
        }
        lost
    }

    /// Returns whether the volume can be decoded without `nodes`.
    pub fn survives_losses(&self, profile: Profile, nodes: &[String]) -> bool {
        let is_kept = |&index: &usize| !nodes.contains(&self.slots[index].node);
        self.has_full_rank(profile, (0..self.slots.len()).filter(is_kept))
    }

    fn has_full_rank(&self, profile: Profile, slots: impl Iterator<Item = usize>) -> bool {
        self.build_matrix(profile).select_rows(slots).compute_rank() == profile.symbol_count()
    }

    /// Returns the records of slot `index`, or nothing if its file cannot be read.
    fn read_records(&self, cluster_directory: &Path, index: usize) -> Vec<u8> {
        let mut bytes =
            std::fs::read(self.get_slot_path(cluster_directory, index)).unwrap_or_default();
        bytes.split_off(SLOT_HEADER_LENGTH.min(bytes.len()))
    }

    /// Returns the offsets of each committed record in slot 0 whose header satisfies `is_selected`.
    pub fn find_records(
        &self,
        cluster_directory: &Path,
        profile: Profile,
        is_selected: impl Fn(&[u8]) -> bool,
    ) -> Vec<Range<u64>> {
        let bytes = self.read_records(cluster_directory, 0);
        (bytes
            .chunks_exact(RECORD_ALIGNMENT)
            .zip((0..).step_by(RECORD_ALIGNMENT)))
        .filter(|(header, _)| header.starts_with(b"CLRC") && is_selected(header))
        .map(|(header, offset)| {
            let payload = get_payload_range(profile, get_chunk_length(header));
            offset..offset + payload.end.next_multiple_of(RECORD_ALIGNMENT) as u64
        })
        .filter(|range| range.end <= self.committed_length)
        .collect()
    }

    /// Returns whether enough slot files have an intact record at `range`.
    pub fn is_decodable(
        &self,
        cluster_directory: &Path,
        profile: Profile,
        range: &Range<u64>,
    ) -> bool {
        let is_intact = |&index: &usize| {
            let bytes = self.read_records(cluster_directory, index);
            bytes
                .get(range.start as usize..range.end as usize)
                .is_some_and(has_valid_checksum)
        };
        self.has_full_rank(profile, (0..self.slots.len()).filter(is_intact))
    }

    pub fn get_layout(&self, profile: Profile) -> anyhow::Result<Layout> {
        (profile.get_layout(self.layout))
            .with_context(|| format!("the profile has no layout {}", self.layout))
    }

    /// Checks I3.
    pub fn check_placement(&self, profile: Profile) -> anyhow::Result<()> {
        let nodes: HashSet<_> = self.slots.iter().map(|slot| &slot.node).collect();
        ensure!(
            nodes.len() == self.get_layout(profile)?.slot_count(),
            "its distinct holders are {nodes:?}"
        );
        for site in self.slots.iter().map(|slot| &slot.site) {
            let count = self.slots.iter().filter(|slot| slot.site == *site).count();
            ensure!(count <= profile.tolerance(), "{count} slots are in {site}");
        }
        Ok(())
    }

    /// Checks that every slot file has its row's fragment of every committed chunk (I2, I5) under one
    /// write epoch (I9), and adds its manifest copies to `copies`.
    pub fn check_slot_files(
        &self,
        cluster_directory: &Path,
        profile: Profile,
        copies: &mut ManifestCopies,
    ) -> anyhow::Result<()> {
        if self.committed_length == 0 {
            return Ok(());
        }
        let read_file = |index| {
            let path = self.get_slot_path(cluster_directory, index);
            let mut bytes = std::fs::read(&path).with_context(|| path.display().to_string())?;
            ensure!(
                read_layout(&path) == Some(self.layout),
                "the header of slot {index} names another layout"
            );
            bytes.resize(SLOT_HEADER_LENGTH + self.committed_length as usize, 0);
            Ok(bytes)
        };
        let files: Vec<_> = (0..self.slots.len())
            .map(read_file)
            .collect::<anyhow::Result<_>>()?;
        let matrix = self.build_matrix(profile);
        let plan = plan_decoding(profile, &matrix, files.len())?;
        let (mut offset, mut previous_write_epoch) = (0, 0);
        let mut missed_release = None;
        while offset < self.committed_length as usize {
            if let Some(range) = self
                .released
                .iter()
                .find(|range| range.start == offset as u64)
            {
                offset = range.end as usize;
                continue;
            }
            let records: Vec<_> = files
                .iter()
                .map(|file| &file[SLOT_HEADER_LENGTH + offset..])
                .collect();
            let is_zeroed = |record: &[u8]| record.starts_with(&[0; RECORD_ALIGNMENT]);
            let slot_count = records.iter().filter(|record| is_zeroed(record)).count();
            if self.epoch >= FIRST_RECOVERED_EPOCH && slot_count > profile.tolerance() {
                // A returning holder may complete such a range, so a finalized volume only marks it.
                let mut marks = self.unreferenced.iter();
                if self.is_finalized && marks.any(|range| range.contains(&(offset as u64))) {
                    copies.add_hole(self.id, offset as u64);
                } else {
                    missed_release.get_or_insert(MissedRelease { offset, slot_count });
                }
                offset += RECORD_ALIGNMENT;
                continue;
            }
            let (chunk, length) = decode_records(profile, &matrix, &plan, &records)
                .with_context(|| format!("offset {offset}"))?;
            let mut address = &records[0][16..];
            ensure!(
                [address.get_u64_le(), address.get_u64_le()] == [self.id, offset as u64],
                "the record at {offset} has another address"
            );
            let write_epoch = address.get_u32_le();
            ensure!(
                write_epoch >= previous_write_epoch
                    && files.iter().all(
                        |file| (&file[HEADER_WRITE_EPOCH_OFFSET..]).get_u32_le() >= write_epoch
                    ),
                "write epoch {write_epoch} at offset {offset} is below the previous record's or above a header's"
            );
            if is_manifest_copy(records[0]) {
                copies
                    .add_chunk(&chunk)
                    .with_context(|| format!("invalid manifest copy at offset {offset}"))?;
            }
            (offset, previous_write_epoch) = (offset + length, write_epoch);
        }
        missed_release.map_or(Ok(()), |error| Err(error.into()))
    }
}

/// Returns the layout that the header of the slot file at `path` names, if the file exists.
pub(super) fn read_layout(path: &Path) -> Option<LayoutKind> {
    let mut header = [0; HEADER_WRITE_EPOCH_OFFSET];
    let reading = File::open(path).ok()?.read_exact(&mut header);
    let is_grid = reading.is_ok() && header.ends_with(&GRID_HEADER_VERSION.to_le_bytes());
    Some(if is_grid {
        LayoutKind::Grid
    } else {
        LayoutKind::Groups
    })
}

/// Returns the write epoch and the length of the slot file at `path`, if it exists.
fn read_progress(path: &Path) -> Option<(u32, u64)> {
    let (length, mut header) = (
        path.metadata().ok()?.len(),
        [0; HEADER_WRITE_EPOCH_OFFSET + 4],
    );
    let reading = File::open(path).and_then(|mut file| file.read_exact(&mut header));
    let write_epoch = reading.map_or(0, |()| (&header[HEADER_WRITE_EPOCH_OFFSET..]).get_u32_le());
    Some((write_epoch, length))
}

/// Checks I1.
pub(super) fn check_matrix(layout: Layout, matrix: &Matrix) -> anyhow::Result<()> {
    let (profile, slot_count) = (layout.profile(), layout.slot_count());
    for check in layout.iter_local_checks() {
        for lost in check.iter() {
            let ranks = [
                matrix.select_rows(check.iter()),
                matrix.select_rows(check.iter().filter(|&slot| slot != lost)),
            ]
            .map(|rows| rows.compute_rank());
            ensure!(
                ranks == [check.len() - 1; 2],
                "the slots {check:?} have ranks {ranks:?} with and without slot {lost}"
            );
        }
    }
    if slot_count > MAX_ENUMERATED_SLOT_COUNT {
        return Ok(certify(layout, matrix)?);
    }
    for mask in (0..1 << slot_count).filter(|&mask| layout.is_tolerated(clast_codec::SlotSet(mask)))
    {
        let rank = matrix
            .select_rows((0..slot_count).filter(|slot| mask >> slot & 1 == 0))
            .compute_rank();
        ensure!(
            rank == profile.symbol_count(),
            "losing slots {mask:#b} leaves rank {rank}"
        );
    }
    Ok(())
}

pub(super) fn is_manifest_copy(record: &[u8]) -> bool {
    record[11] == MANIFEST_COPY_KIND
}

fn get_chunk_length(record: &[u8]) -> usize {
    (&record[36..]).get_u32_le() as usize
}

/// Returns the offsets of the payload in the record of a chunk of `chunk_length` bytes.
pub(super) fn get_payload_range(profile: Profile, chunk_length: usize) -> Range<usize> {
    let symbol_count = profile.symbol_count();
    let header_length = (88 + 33 * symbol_count).next_multiple_of(64);
    header_length..header_length + chunk_length.div_ceil(symbol_count).next_multiple_of(64)
}

pub(super) fn has_valid_checksum(record: &[u8]) -> bool {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, &record[8..])
        == u64::from((&record[4..]).get_u32_le())
}

fn get_row_offset(profile: Profile) -> usize {
    CHUNK_HASH_RANGE.end + 32 * profile.symbol_count()
}

/// Decodes a chunk by the rows in its intact `records`, unless their rank is too low.
pub(super) fn decode_fragments(profile: Profile, records: &[Vec<u8>]) -> Option<Vec<u8>> {
    let (symbol_count, chunk_length) = (profile.symbol_count(), get_chunk_length(&records[0]));
    if records.len() < symbol_count {
        return None;
    }
    let rows = (records.iter()).map(|record| &record[get_row_offset(profile)..][..symbol_count]);
    let plan = plan_decoding(
        profile,
        &Matrix::from_rows(symbol_count, rows),
        records.len(),
    )
    .ok()?;
    let payload_range = get_payload_range(profile, chunk_length);
    let payloads = Vec::from_iter(records.iter().map(|record| &record[payload_range.clone()]));
    let mut chunk = decode_symbols(&plan, &payloads).concat();
    chunk.truncate(chunk_length);
    Some(chunk)
}

fn plan_decoding(
    profile: Profile,
    matrix: &Matrix,
    row_count: usize,
) -> anyhow::Result<DecodePlan> {
    let [rows, symbols] = [row_count, profile.symbol_count()].map(|count| Vec::from_iter(0..count));
    Ok(DecodePlan::new(matrix, &rows, &symbols)?)
}

fn decode_symbols(plan: &DecodePlan, payloads: &[&[u8]]) -> Vec<Vec<u8>> {
    let inputs = Vec::from_iter(plan.input_slots().iter().map(|&slot| payloads[slot]));
    Vec::from_iter(plan.decode(&inputs).iter().map(|symbol| symbol.to_vec()))
}

/// Decodes the chunk that each of `records` starts with, encodes it again to compare every payload,
/// and returns the chunk and the record length.
fn decode_records(
    profile: Profile,
    matrix: &Matrix,
    plan: &DecodePlan,
    records: &[&[u8]],
) -> anyhow::Result<(Vec<u8>, usize)> {
    let chunk_length = get_chunk_length(records[0]);
    let row_offset = get_row_offset(profile);
    let payload_range = get_payload_range(profile, chunk_length);
    let length = payload_range.end.next_multiple_of(RECORD_ALIGNMENT);
    for (slot, record) in records.iter().enumerate() {
        ensure!(
            record.starts_with(b"CLRC") && record.len() >= length,
            "slot {slot} has no record"
        );
        ensure!(
            has_valid_checksum(&record[..length]),
            "slot {slot} has a wrong checksum"
        );
        ensure!(
            record[8..row_offset] == records[0][8..row_offset],
            "slots 0 and {slot} hold different chunks"
        );
        ensure!(
            record[row_offset..].starts_with(matrix.row(slot)),
            "slot {slot} has another row"
        );
    }
    let payloads: Vec<_> = records
        .iter()
        .map(|record| &record[payload_range.clone()])
        .collect();
    let symbols = decode_symbols(plan, &payloads);
    let symbols: Vec<_> = symbols.iter().map(|symbol| &symbol[..]).collect();
    for (slot, payload) in payloads.iter().enumerate() {
        ensure!(
            combine_rows(matrix.row(slot), &symbols) == *payload,
            "slot {slot} has a wrong payload"
        );
    }
    let mut chunk = symbols.concat();
    chunk.truncate(chunk_length);
    ensure!(
        hash_chunk_bytes(profile, &chunk).as_bytes() == &records[0][CHUNK_HASH_RANGE],
        "the chunk does not match its hash"
    );
    Ok((chunk, length))
}

#[cfg(test)]
mod tests;
