use std::fs;

use bytes::{BufMut, Bytes};
use clast_codec::draw_certified_matrix;
use clast_rpc::encoding::encode;
use serde::Serialize;

use super::super::reports::Slot;
use super::*;

const PROFILE: Profile = Profile::SMALL;
const ADDRESS: Address = Address {
    volume: 1,
    offset: 0,
    write_epoch: 1,
    chunk_length: 5000,
};

/// Returns a volume whose only record has `ADDRESS`.
fn create_volume(epoch: u64) -> Volume {
    let matrix = draw_certified_matrix(PROFILE, &mut rand::rng());
    let create_slot = |index| Slot {
        node: format!("node-{index}"),
        site: String::new(),
        state: "active".into(),
        damaged_bytes: 0,
        generation: 1,
        coefficients: matrix.row(index).to_vec(),
    };
    Volume {
        id: ADDRESS.volume,
        epoch,
        committed_length: ADDRESS.get_range(PROFILE).end,
        released: Vec::new(),
        unreferenced: Vec::new(),
        is_unreconciled: false,
        owner: None,
        slots: (0..PROFILE.slot_count()).map(create_slot).collect(),
        transfers: Vec::new(),
    }
}

/// Returns a record of `ADDRESS` with a valid checksum and no content.
fn create_record() -> Vec<u8> {
    let mut record = b"CLRC".to_vec();
    record.resize(16, 0);
    record.put_u64_le(ADDRESS.volume);
    record.put_u64_le(ADDRESS.offset);
    record.put_u32_le(ADDRESS.write_epoch);
    record.put_u32_le(ADDRESS.chunk_length);
    record.resize(ADDRESS.get_range(PROFILE).end as usize, 0);
    let checksum = crc_fast::crc32_iscsi(&record[8..]);
    record[4..8].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn write_file(root: &Path, index: usize, disk: usize, write_epoch: u32, records: &[u8]) -> PathBuf {
    let machine = Machine::new(root, &format!("node-{index}"));
    let directory = machine.get_disk_directory(disk).join("volumes");
    fs::create_dir_all(&directory).unwrap();
    let mut bytes = vec![0; HEADER_WRITE_EPOCH_OFFSET];
    bytes.put_u32_le(write_epoch);
    bytes.resize(SLOT_HEADER_LENGTH, 0);
    bytes.extend(records);
    let path = directory.join(format!("1-{index}-1.slot"));
    fs::write(&path, bytes).unwrap();
    path
}

/// Returns a manifest copy of `revision` that refers to `ADDRESS`, or to no chunk.
fn encode_copy(revision: u64, has_chunk: bool) -> Vec<u8> {
    #[derive(Serialize)]
    struct Manifest {
        key: &'static str,
        crc64: u64,
        chunks: Bytes,
        revision: u64,
    }
    #[derive(Serialize)]
    struct Segment {
        count: usize,
        bytes: Bytes,
    }
    let mut chunks = Vec::new();
    if has_chunk {
        chunks.put_u64(ADDRESS.volume);
        chunks.put_u32(ADDRESS.write_epoch);
        chunks.put_u64(ADDRESS.offset);
        chunks.put_u32(ADDRESS.chunk_length);
        chunks.put_bytes(0, 32);
    }
    let manifest = Manifest {
        key: "key",
        crc64: 0,
        chunks: chunks.into(),
        revision,
    };
    let bytes = Bytes::copy_from_slice(&encode(&manifest));
    encode(&Segment { count: 1, bytes }).to_vec()
}

#[test]
fn path_of_a_slot_is_not_that_of_an_outdated_file_on_another_disk() {
    for [outdated_disk, disk] in [[1, 2], [2, 1]] {
        let root = tempfile::tempdir().unwrap();
        write_file(root.path(), 0, outdated_disk, 1, &[1; 1024]);
        let expected = write_file(root.path(), 0, disk, 2, &[1; 512]);
        assert_eq!(create_volume(1).get_slot_path(root.path(), 0), expected);
    }
}

#[test]
fn record_that_one_slot_lacks_is_a_missed_release_only_if_it_is_zeroed_older_and_unused() {
    let (root, mut record) = (tempfile::tempdir().unwrap(), create_record());
    let check_files = |epoch| {
        let mut copies = ManifestCopies::default();
        let result = create_volume(epoch).check_slot_files(root.path(), PROFILE, &mut copies);
        (result.unwrap_err().is::<MissedRelease>(), copies)
    };
    for index in 0..PROFILE.slot_count() {
        write_file(root.path(), index, 0, 1, &record);
    }
    record[..RECORD_ALIGNMENT].fill(0);
    record[RECORD_ALIGNMENT] = 1;
    write_file(root.path(), 5, 0, 1, &record);
    assert!(!check_files(FIRST_RECOVERED_EPOCH).0);

    record.fill(0);
    write_file(root.path(), 5, 0, 1, &record);
    assert!(!check_files(FIRST_RECOVERED_EPOCH - 1).0);
    let (is_missed_release, mut copies) = check_files(FIRST_RECOVERED_EPOCH);
    assert!(is_missed_release);
    copies.add_chunk(&encode_copy(0, true)).unwrap();
    copies.check_zeroed_records().unwrap_err();
    copies.add_chunk(&encode_copy(1, false)).unwrap();
    copies.check_zeroed_records().unwrap();
}
