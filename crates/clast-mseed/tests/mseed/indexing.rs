//! The index finds every valid record, however the file is damaged, sliced or split into parts.

use clast_mseed::{
    Assembler, BoundaryCheck, Directory, FileIndex, IndexLimitError, IndexVersion, Indexer,
    Interval, SkipReason, Time, convert_to_version2, index_bytes, parse_header, split_block,
};
use rand::Rng;

use crate::generator::*;

/// Returns the sorted records in `window`, reading only the blocks that `index` selects.
fn query_index<'a>(index: &FileIndex, file: &'a [u8], window: Interval) -> Vec<&'a [u8]> {
    filter_records(read_blocks(index, file, window), window)
}

fn read_blocks<'a>(index: &FileIndex, file: &'a [u8], window: Interval) -> Vec<&'a [u8]> {
    let mut selected = Vec::new();
    for (id, series) in &index.series {
        for block in series.find_blocks(&[window]) {
            let bytes = &file[block.offset as usize..][..block.length as usize];
            let records =
                split_block(bytes, &block, index.version, &id.channel, id.quality).unwrap();
            selected.extend(records.iter().map(|record| record.bytes));
        }
    }
    selected
}

fn filter_records(mut records: Vec<&[u8]>, window: Interval) -> Vec<&[u8]> {
    records.retain(|record| {
        window
            .intersect(parse_header(record).unwrap().get_span().interval)
            .is_some()
    });
    records.sort_unstable();
    records
}

fn index_parts(parts: &[&[u8]]) -> Assembler {
    let mut assembler = Assembler::default();
    for part in parts {
        assembler
            .add_part(part.len() as u64, index_bytes(part).unwrap())
            .unwrap();
    }
    assembler
}

fn assemble_parts(parts: &[&[u8]]) -> FileIndex {
    try_assemble_parts(parts, false).unwrap()
}

/// Returns `None` if the whole file must be indexed instead.
fn try_assemble_parts(parts: &[&[u8]], checks_boundaries: bool) -> Option<FileIndex> {
    let (file, assembler) = (parts.concat(), index_parts(parts));
    let is_exact = |check: &BoundaryCheck| {
        let bytes = &file[check.range.start as usize..check.range.end as usize];
        check.is_assembly_exact(bytes)
    };
    if checks_boundaries && !assembler.list_checks()?.iter().all(is_exact) {
        return None;
    }
    let seams = assembler.find_seams().into_iter().map(|range| {
        let index = index_bytes(&file[range.start as usize..range.end as usize]);
        (range, index.unwrap())
    });
    Some(assembler.finish(seams.collect()).unwrap())
}

#[test]
fn queries_equal_a_linear_search_for_whole_and_multipart_files() {
    for (seed, mut rng) in iter_generators(200) {
        let records = generate_records(&mut rng);
        let file = concatenate_with_damage(&records, &mut rng);
        let max_part_length = [300, 5000, 200_000][seed as usize % 3];
        let parts = split_randomly(&file, max_part_length, &mut rng);
        let start = Time::from_seconds(EPOCH_SECONDS + rng.random_range(0..5000));
        let end = start.add_seconds(rng.random_range(0.0..2000.0));
        let (whole, assembled) = (index_bytes(&file).unwrap(), assemble_parts(&parts));
        for (left, right) in whole.series.values().zip(assembled.series.values()) {
            assert_eq!(left.spans, right.spans, "seed {seed}");
        }
        for index in [whole, assembled] {
            assert_eq!(
                FileIndex::decode(&index.encode()).as_ref(),
                Ok(&index),
                "seed {seed}"
            );
            let skipped = index.summary.skipped.iter();
            let skipped_bytes: u64 = skipped
                .map(|skipped| skipped.range.end - skipped.range.start)
                .sum();
            assert_eq!(
                skipped_bytes + index.summary.record_bytes,
                file.len() as u64,
                "seed {seed}"
            );
            for window in [Interval::ALL, Interval { start, end }] {
                let expected = filter_records(records.iter().map(Vec::as_slice).collect(), window);
                assert!(
                    query_index(&index, &file, window) == expected,
                    "seed {seed}"
                );
            }
        }
    }
}

#[test]
fn mutated_files_index_alike_in_any_slices_and_their_blocks_can_be_split() {
    for (seed, mut rng) in iter_generators(200) {
        let mut records = generate_records(&mut rng);
        for record in &mut records {
            for _ in 0..rng.random_range(0..3) {
                record[rng.random_range(0..64)] = rng.random::<u8>() >> rng.random_range(0..8);
            }
            let _ = convert_to_version2(record);
        }
        let file = concatenate_with_damage(&records, &mut rng);
        let version = [IndexVersion::V1, IndexVersion::V2][seed as usize / 2 % 2];
        let [mut indexer, mut whole] = [version; 2].map(Indexer::new);
        whole.push(&file);
        for slice in split_randomly(&file, [50, 30_000][seed as usize % 2], &mut rng) {
            indexer.push(slice);
        }
        let index = indexer.finish().unwrap();
        assert_eq!(index, whole.finish().unwrap(), "seed {seed}");
        read_blocks(&index, &file, Interval::ALL);
        let mut encoded = index.encode();
        let offset = rng.random_range(0..encoded.len());
        encoded[offset] = rng.random();
        let _ = FileIndex::decode(&encoded);
    }
}

#[test]
fn aligned_parts_and_other_formats_have_no_seams() {
    let file = Vec::from_iter((0..8).flat_map(|index| build_version2("A", 100 * index)));
    let find_seams =
        |file: &[u8], length| index_parts(&Vec::from_iter(file.chunks(length))).find_seams();
    assert_eq!(find_seams(&file, 1024), []);
    assert_eq!(find_seams(&vec![b'x'; 11 << 20], 5 << 20), []);
    assert_eq!(find_seams(&file, 1500), [1024..1536, 2560..3072]);
}

#[test]
fn records_without_a_length_field_survive_any_part_boundary() {
    let mut records = [0, 100, 200, 300].map(|second| build_version2("A", second));
    records.iter_mut().for_each(|record| record[46..48].fill(0));
    let file = records.concat();
    for boundary in 560..file.len() {
        let index = assemble_parts(&[&file[..boundary], &file[boundary..]]);
        assert!(
            query_index(&index, &file, Interval::ALL) == records,
            "boundary {boundary}"
        );
    }
}

#[test]
fn boundary_checks_pass_only_if_the_parts_have_the_records_of_the_whole_file() {
    let [first, middle, next, last] = [0, 100, 200, 300].map(|second| build_version2("A", second));
    let mut unsized_record = middle.clone();
    unsized_record[46..48].fill(0);
    let cases = [
        middle.clone(),
        [&unsized_record[..], &[0; 1536]].concat(),
        [&unsized_record[..], &[0; 128]].concat(),
        [&middle[..480], &next].concat(),
        [&middle[..480], &middle].concat(),
    ];
    for (case, bytes) in cases.iter().enumerate() {
        let file = [&first[..], bytes, &last].concat();
        let expected = query_index(&index_bytes(&file).unwrap(), &file, Interval::ALL);
        for boundary in 1..file.len() {
            let parts = [&file[..boundary], &file[boundary..]];
            match try_assemble_parts(&parts, true) {
                Some(index) => assert!(
                    query_index(&index, &file, Interval::ALL) == expected,
                    "case {case}, boundary {boundary}"
                ),
                None => assert_ne!(case, 0, "ordinary records fail at boundary {boundary}"),
            }
        }
    }
}

/// Asserts that `parts` give the records of a single scan, unless the checks demand that scan.
/// Returns whether the checks have passed.
fn check_assembly(parts: &[&[u8]], description: &str) -> bool {
    let file = parts.concat();
    let Some(index) = try_assemble_parts(parts, true) else {
        return false;
    };
    let whole = index_bytes(&file).unwrap();
    let [actual, expected] = [&index, &whole].map(|index| query_index(index, &file, Interval::ALL));
    assert!(actual == expected, "{description}");
    assert!(
        index.summary.has_same_layout(&whole.summary),
        "{description}"
    );
    true
}

/// Builds a version 3 record whose payload is `prefix` and then `zero_count` zeros.
fn build_long_record(prefix: &[u8], zero_count: usize) -> Vec<u8> {
    let payload = [prefix, &vec![0; zero_count]].concat();
    let words = payload.as_chunks().0.iter().copied();
    build_version3(
        "A",
        1000,
        1.0,
        &Vec::from_iter(words.map(i32::from_le_bytes)),
    )
}

#[test]
fn long_records_survive_any_part_boundary() {
    let [first, middle, last] = [0, 100, 200].map(|second| build_version2("A", second));
    let mut unsized_record = middle.clone();
    unsized_record[46..48].fill(0);
    let plain = build_long_record(&[], 200_000);
    let cases = [
        plain.clone(),
        [&unsized_record[..], &[0; 128], &plain].concat(),
        build_long_record(&middle.repeat(3), 200_000),
        // The embedded records fill several blocks.
        build_long_record(&middle.repeat(400), 100_000),
    ];
    for (case, bytes) in cases.iter().enumerate() {
        let file = [&first[..], bytes, &last, &plain].concat();
        for offset in [
            1,
            13,
            100,
            600,
            1200,
            2000,
            100_000,
            150_000,
            bytes.len() - 1,
            bytes.len(),
        ] {
            let (left, right) = file.split_at(first.len() + offset);
            let description = format!("case {case}, offset {offset}");
            assert!(
                check_assembly(&[left, right], &description) || case > 0,
                "{description}"
            );
        }
    }
}

#[test]
fn only_record_of_a_file_survives_a_part_boundary_in_its_signature() {
    let (padding, record) = (vec![b'x'; 1 << 20], build_version2("A", 0));
    for length in [1, 13, 47, 48] {
        let (left, right) = ([&padding, &record[..length]], [&record[length..], &padding]);
        check_assembly(
            &[&left.concat(), &right.concat()],
            &format!("length {length}"),
        );
    }
    assert!(check_assembly(&[&padding, &padding, b"x"], "no records"));
}

#[test]
fn unusual_files_have_the_same_records_in_any_parts() {
    let mut passed_count = 0;
    for (seed, mut rng) in iter_generators(300) {
        let mut records = Vec::from_iter((0..12).map(|index| build_version2("A", 100 * index)));
        for record in &mut records {
            match rng.random_range(0..16) {
                0 => record[46..48].fill(0),
                1 => record[30..32].fill(0),
                2 => record.extend(vec![0; 64 * rng.random_range(1..9)]),
                3 => *record = build_long_record(record, rng.random_range(0..2) * 70_000),
                4 => {
                    *record = build_long_record(record, 1000);
                    record[28] ^= 1;
                }
                _ => {}
            }
        }
        let file = concatenate_with_damage(&records, &mut rng);
        let (left, right) = file.split_at(rng.random_range(1..file.len()));
        passed_count += usize::from(check_assembly(&[left, right], &format!("seed {seed}")));
    }
    assert!(passed_count > 100, "{passed_count}");
}

#[test]
fn truncated_record_whose_length_ends_with_its_block_is_omitted() {
    let long = convert_to_version2(&build_version3("A", 100, 1.0, &[7; 200])).unwrap();
    let records = [0, 300].map(|second| build_version2("A", second));
    let file = [&records[0], &long[..512], &records[1]].concat();
    let index = index_bytes(&file).unwrap();
    assert!(query_index(&index, &file, Interval::ALL) == records);
}

#[test]
fn summary_gives_the_reason_for_each_skipped_range() {
    let record = build_version2("A", 0);
    let alter_byte = |mut bytes: Vec<u8>, offset: usize| {
        bytes[offset] = 29;
        bytes
    };
    let version3 = build_version3("A", 0, 1.0, &[1; 50]);
    for (damage, reason) in [
        (vec![b'x'; 77], SkipReason::Unrecognized),
        (
            format!("{:128}", "000001V").into_bytes(),
            SkipReason::ControlRecords,
        ),
        (record[..300].to_vec(), SkipReason::Truncated),
        (alter_byte(record.clone(), 54), SkipReason::InvalidHeader),
        (
            alter_byte(version3.clone(), 40),
            SkipReason::UnsupportedIdentifier,
        ),
        (alter_byte(version3, 100), SkipReason::ChecksumMismatch),
    ] {
        let summary = index_bytes(&[&record[..], &damage, &record].concat())
            .unwrap()
            .summary;
        let range = 512..512 + damage.len() as u64;
        assert_eq!(
            summary.skipped,
            [clast_mseed::SkippedRange { range, reason }]
        );
        assert_eq!(summary.record_count, 2);
    }
}

#[test]
fn index_of_a_multiplexed_day_file_is_below_a_thousandth_of_it() {
    let records =
        (0..864 * 12).map(|index| build_version2(&format!("S{}", index % 12), index / 12 * 100));
    let file = Vec::from_iter(records).concat();
    assert!(index_bytes(&file).unwrap().encode().len() * 1000 < file.len());
}

#[test]
fn record_with_a_distant_date_gets_its_own_extent() {
    let file = [0, 100, 500, 9_000_000]
        .map(|second| build_version2("A", second))
        .concat();
    let directory = Directory::decode(&index_bytes(&file).unwrap().encode()).unwrap();
    let extents = directory.entries[0].0.extents.iter();
    let extents =
        Vec::from_iter(extents.map(|extent| (extent.interval.get_duration(), extent.sample_rate)));
    assert_eq!(extents, [(599.0, None), (99.0, Some(1.0))]);
}

#[test]
fn too_many_channels_are_refused() {
    let records = Vec::from_iter((0..20_001).map(|index| build_version2(&index.to_string(), 0)));
    assert_eq!(
        index_bytes(&records[1..].concat()).unwrap().series.len(),
        20_000
    );
    assert_eq!(index_bytes(&records.concat()), Err(IndexLimitError));
}

#[test]
fn blocks_of_a_version_1_index_are_split_by_its_rules() {
    let mut records = [0, 100, 200, 300, 400].map(|second| build_version2("A", second));
    // Only version 1 accepts 10,000 ticks, and only version 2 a non-ASCII code.
    records[1][28..30].copy_from_slice(&10_000_u16.to_be_bytes());
    records[2][9] = 0xC4;
    // Version 1 took this negative rate in a blockette 100 for a period.
    records[3][51] = 56;
    records[3][57] = 100;
    records[3][60..64].copy_from_slice(&(-20_f32).to_be_bytes());
    let file = records.concat();
    for (version, indices) in [
        (IndexVersion::V1, [0, 1, 3, 4]),
        (IndexVersion::V2, [0, 2, 3, 4]),
    ] {
        let mut indexer = Indexer::new(version);
        indexer.push(&file);
        let index = FileIndex::decode(&indexer.finish().unwrap().encode()).unwrap();
        let (id, series) = index.series.first_key_value().unwrap();
        let found = split_block(
            &file,
            &series.blocks[0],
            index.version,
            &id.channel,
            id.quality,
        )
        .unwrap();
        assert!(
            found
                .iter()
                .map(|record| record.bytes)
                .eq(indices.map(|index| &records[index]))
        );
        assert!(found.iter().all(|record| record.header.sample_rate == 1.0));
    }
}

#[test]
fn truncated_record_without_a_length_field_does_not_hide_the_next_one() {
    let mut records = [0, 100, 200].map(|second| build_version2("A", second));
    records[0][46..48].fill(0);
    records[1][13..15].fill(0);
    let file = [&records[0][..100], &records[1], &[0; 28], &records[2]].concat();
    let index = index_bytes(&file).unwrap();
    assert!(query_index(&index, &file, Interval::ALL) == records[1..]);
}
