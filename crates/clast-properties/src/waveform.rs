//! miniSEED records and the stored time index.

use clast_mseed::{
    FileIndex, Indexer, Interval, Record, Time, convert_to_version2, index_bytes, iter_records,
    join_spans, merge_spans, parse_header, trim_record,
};

use crate::{Target, correct_crc};

const INT32: u8 = 3;
const STEIM2: u8 = 11;

/// The index does not depend on how the input is split, and its blocks lie within the input.
/// Conversion to version 2 keeps every sample, and trimming yields valid records.
pub const MSEED: Target = Target {
    name: "mseed",
    build_examples: build_files,
    check_input: |input| {
        let mut corrected = input.to_vec();
        if let Ok(header) = parse_header(input)
            && let (3, Some(length)) = (header.version, header.length)
        {
            correct_crc(&mut corrected, 28, 0..length);
            check_file(&corrected);
        }
        check_file(input)
    },
};

/// A decoded index can be queried, and its encoding is stable.
pub const MSEED_INDEX: Target = Target {
    name: "mseed_index",
    build_examples: || {
        Vec::from_iter(
            build_files()
                .iter()
                .map(|file| index_bytes(file).unwrap().encode()),
        )
    },
    check_input: |input| {
        FileIndex::decode(input)
            .map(|index| check_index(&index))
            .is_ok()
    },
};

fn build_files() -> Vec<Vec<u8>> {
    let version3 = build_record(INT32, 50, &[7; 200]);
    let version2 = convert_to_version2(&version3).unwrap();
    // The control words mark every word as four 8-bit differences.
    let compressed = build_record(STEIM2, 100, &[0x55; 128]);
    vec![
        [&version2[..], &version3, &compressed, &version2].concat(),
        version3,
        compressed,
    ]
}

/// Builds a version 3 record that starts at 2024-01-01T00:00:00Z and has 20 samples per second.
fn build_record(encoding: u8, sample_count: u32, payload: &[u8]) -> Vec<u8> {
    let identifier = b"FDSN:XX_TEST__B_H_Z";
    let fields: [&[u8]; 9] = [
        b"MS\x03\0\0\0\0\0",
        &2024_u16.to_le_bytes(),
        &[1, 0, 0, 0, 0, encoding],
        &20_f64.to_le_bytes(),
        &sample_count.to_le_bytes(),
        &[0, 0, 0, 0, 1, identifier.len() as u8, 0, 0],
        &(payload.len() as u32).to_le_bytes(),
        identifier,
        payload,
    ];
    let mut record = fields.concat();
    let length = record.len();
    correct_crc(&mut record, 28, 0..length);
    record
}

fn check_file(input: &[u8]) -> bool {
    for record in iter_records(input) {
        check_trimming(record);
        if record.header.version == 3
            && let Ok(converted) = convert_to_version2(record.bytes)
        {
            let counts = iter_records(&converted).map(|output| output.header.sample_count);
            assert_eq!(counts.sum::<u32>(), record.header.sample_count);
        }
    }
    let mut indexer = Indexer::default();
    let slice_length = 1 + crc_fast::crc32_iscsi(input) as usize % 700;
    input
        .chunks(slice_length)
        .for_each(|slice| indexer.push(slice));
    let index = index_bytes(input).ok();
    assert_eq!(indexer.finish().ok(), index);
    index.is_some_and(|index| {
        let mut blocks = index.series.values().flat_map(|series| &series.blocks);
        assert!(blocks.all(|block| block.get_range().end <= input.len() as u64));
        assert_eq!(FileIndex::decode(&index.encode()).unwrap(), index);
        check_index(&index);
        !index.series.is_empty()
    })
}

fn check_trimming(record: Record<'_>) {
    let interval = record.header.get_span().interval;
    let [start, end] = [0.3, 0.8].map(|fraction| {
        interval
            .start
            .add_seconds(fraction * interval.get_duration())
    });
    let trimmed = trim_record(record.bytes, &[Interval { start, end }], None).unwrap_or_default();
    for (_, bytes) in trimmed.records {
        let header = parse_header(&bytes).unwrap();
        assert_eq!(header.length.unwrap_or(record.bytes.len()), bytes.len());
        assert_eq!(header.sample_rate, record.header.sample_rate);
        assert!((1..record.header.sample_count).contains(&header.sample_count));
    }
}

fn check_index(index: &FileIndex) {
    let encoded = index.encode();
    assert_eq!(FileIndex::decode(&encoded).unwrap().encode(), encoded);
    let [start, end] = [i64::MIN, i64::MAX].map(Time::from_seconds);
    for series in index.series.values() {
        let blocks = series.find_blocks(&[Interval { start, end }]);
        assert!(blocks.iter().all(|block| series.blocks.contains(block)));
        let spans = join_spans(series.spans.iter().map(|&span| (span, ())).collect());
        assert_eq!(merge_spans(spans, 1.0).is_empty(), series.spans.is_empty());
    }
}
