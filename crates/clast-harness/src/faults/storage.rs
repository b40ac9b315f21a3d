//! Checks of the volume table and the slot files. The parser follows docs/formats.md and shares no
//! code with the node's.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Buf;
use clast_codec::{DecodePlan, Matrix, Profile, certify, combine_rows, hash_chunk_bytes};
use crc_fast::CrcAlgorithm;

use super::reports::Volume;
use super::workload::{KEY_LENGTH, KEY_PREFIX};

pub(super) const SLOT_HEADER_LENGTH: usize = 4096;
const RECORD_ALIGNMENT: usize = 512;
const MANIFEST_COPY_KIND: u8 = 2;
/// Up to this many slots, every set of losses is enumerated instead of trusting the certifier.
const MAX_ENUMERATED_SLOT_COUNT: usize = 16;

impl Volume {
    pub fn get_slot_path(&self, cluster_directory: &Path, index: usize) -> PathBuf {
        let slot = &self.slots[index];
        cluster_directory.join(format!(
            "data/{}/volumes/{}-{index}-{}.slot",
            slot.node, self.id, slot.generation
        ))
    }

    pub fn build_matrix(&self, profile: Profile) -> Matrix {
        Matrix::from_rows(
            profile.symbol_count(),
            self.slots.iter().map(|slot| &slot.coefficients),
        )
    }

    /// Checks I3.
    pub fn check_placement(&self, profile: Profile) -> anyhow::Result<()> {
        let nodes: HashSet<_> = self.slots.iter().map(|slot| &slot.node).collect();
        ensure!(
            nodes.len() == profile.slot_count(),
            "its distinct holders are {nodes:?}"
        );
        for site in self.slots.iter().map(|slot| &slot.site) {
            let count = self.slots.iter().filter(|slot| slot.site == *site).count();
            ensure!(count <= profile.tolerance(), "{count} slots are in {site}");
        }
        Ok(())
    }

    /// Checks that every slot file has its row's fragment of every committed chunk (I2, I5) under one
    /// write epoch (I9), and adds the keys of manifest copies to `copied_keys` (I8).
    pub fn check_slot_files(
        &self,
        cluster_directory: &Path,
        profile: Profile,
        copied_keys: &mut BTreeSet<Vec<u8>>,
    ) -> anyhow::Result<()> {
        if self.committed_length == 0 {
            return Ok(());
        }
        let read_file = |index| {
            let path = self.get_slot_path(cluster_directory, index);
            let mut bytes = std::fs::read(&path).with_context(|| path.display().to_string())?;
            bytes.resize(SLOT_HEADER_LENGTH + self.committed_length as usize, 0);
            Ok(bytes)
        };
        let files: Vec<_> = (0..self.slots.len())
            .map(read_file)
            .collect::<anyhow::Result<_>>()?;
        let matrix = self.build_matrix(profile);
        let symbol_indices = Vec::from_iter(0..profile.symbol_count());
        let plan = DecodePlan::new(&matrix, &Vec::from_iter(0..files.len()), &symbol_indices)?;
        let (mut offset, mut previous_write_epoch) = (0, 0);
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
                    && files
                        .iter()
                        .all(|file| (&file[14..]).get_u32_le() >= write_epoch),
                "write epoch {write_epoch} at offset {offset} is below the previous record's or above a header's"
            );
            if records[0][11] == MANIFEST_COPY_KIND {
                let keys = chunk
                    .windows(KEY_LENGTH)
                    .filter(|key| key.starts_with(KEY_PREFIX.as_bytes()));
                copied_keys.extend(keys.map(Vec::from));
            }
            (offset, previous_write_epoch) = (offset + length, write_epoch);
        }
        Ok(())
    }
}

/// Checks I1.
pub(super) fn check_matrix(profile: Profile, matrix: &Matrix) -> anyhow::Result<()> {
    let slot_count = profile.slot_count();
    for lost in 0..slot_count {
        let group = profile.group_slots(profile.group_of(lost));
        let ranks = [
            matrix.select_rows(group.clone()),
            matrix.select_rows(group.filter(|&slot| slot != lost)),
        ]
        .map(|rows| rows.compute_rank());
        ensure!(
            ranks == [profile.group_size() - 1; 2],
            "the group has ranks {ranks:?} with and without slot {lost}"
        );
    }
    if slot_count > MAX_ENUMERATED_SLOT_COUNT {
        return Ok(certify(profile, matrix)?);
    }
    for mask in
        (0_u32..1 << slot_count).filter(|mask| mask.count_ones() as usize == profile.tolerance())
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

/// Decodes the chunk that each of `records` starts with, encodes it again to compare every payload,
/// and returns the chunk and the record length.
fn decode_records(
    profile: Profile,
    matrix: &Matrix,
    plan: &DecodePlan,
    records: &[&[u8]],
) -> anyhow::Result<(Vec<u8>, usize)> {
    let symbol_count = profile.symbol_count();
    let chunk_length = (&records[0][36..]).get_u32_le() as usize;
    let row_offset = 72 + 32 * symbol_count;
    let header_length = (88 + 33 * symbol_count).next_multiple_of(64);
    let payload_range =
        header_length..header_length + chunk_length.div_ceil(symbol_count).next_multiple_of(64);
    let length = payload_range.end.next_multiple_of(RECORD_ALIGNMENT);
    for (slot, record) in records.iter().enumerate() {
        ensure!(
            record.starts_with(b"CLRC") && record.len() >= length,
            "slot {slot} has no record"
        );
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, &record[8..length]);
        ensure!(
            checksum == u64::from((&record[4..]).get_u32_le()),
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
    let symbols = plan.decode(&Vec::from_iter(
        plan.input_slots().iter().map(|&slot| payloads[slot]),
    ));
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
        hash_chunk_bytes(profile, &chunk).as_bytes() == &records[0][40..72],
        "the chunk does not match its hash"
    );
    Ok((chunk, length))
}
