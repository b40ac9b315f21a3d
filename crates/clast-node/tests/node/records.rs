use bytes::Bytes;
use clast_codec::{Profile, combine_rows};
use clast_protocol::record::{
    Record, RecordError, get_header_length, get_record_length, parse_records, recode_records,
};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::support::{PROFILE, TestVolume};

fn encode_record(chunk_length: usize, row: &[u8]) -> Bytes {
    TestVolume::new(&[chunk_length])
        .encode_record(row, 0)
        .into()
}

#[test]
fn layout_matches_the_documented_format() {
    assert_eq!(get_header_length(&Profile::DEFAULT), 1152);
    assert_eq!(get_record_length(&Profile::DEFAULT, 1), 1536);
    assert_eq!(get_record_length(&Profile::DEFAULT, 4 << 20), 132_608);

    let volume = TestVolume::new(&[1, 300]);
    let bytes = Bytes::from(volume.encode_record(&[1, 2, 3, 4], 1));
    let record = Record::parse(&PROFILE, &bytes).unwrap();
    let symbol_hashes: Vec<u8> = record
        .get_symbol_hashes()
        .iter()
        .flat_map(|hash| hash.0)
        .collect();
    let expected: [&[u8]; 16] = [
        b"CLRC",
        &crc_fast::crc32_iscsi(&bytes[8..]).to_le_bytes(),
        &[1],
        &4_u16.to_le_bytes(),
        &[1],
        &5_u32.to_le_bytes(),
        &7_u64.to_le_bytes(),
        &512_u64.to_le_bytes(),
        &1_u32.to_le_bytes(),
        &300_u32.to_le_bytes(),
        &record.identity().chunk_hash.0,
        &symbol_hashes,
        &[1, 2, 3, 4],
        &[0; 36],
        &record.tag().0,
        record.payload(),
    ];
    assert_eq!(bytes, [expected.concat(), vec![0; 128]].concat());
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn consecutive_records_parse_and_verify(
        chunk_lengths in prop::collection::vec(1..=PROFILE.chunk_size(), 1..4),
        row: [u8; 4],
    ) {
        let bytes = TestVolume::new(&chunk_lengths).encode_row(&row);
        let mut parsed_lengths = Vec::new();
        for record in parse_records(&PROFILE, bytes.into()) {
            let record = record?;
            record.verify_crc()?;
            record.verify_padding()?;
            record.verify_symbol_hashes()?;
            prop_assert_eq!(record.coefficients(), row);
            parsed_lengths.push(record.identity().address.length as usize);
        }
        prop_assert_eq!(parsed_lengths, chunk_lengths);
    }

    #[test]
    fn truncation_is_detected(chunk_length in 1..5000_usize, length: Index) {
        let bytes = encode_record(chunk_length, &[1, 0, 0, 0]);
        let result = Record::parse(&PROFILE, &bytes.slice(..length.index(bytes.len())));
        prop_assert!(matches!(result, Err(RecordError::Truncated { .. })), "{result:?}");
    }

    #[test]
    fn a_changed_byte_is_detected(chunk_length in 1..2000_usize, index: Index, mask in 1..=255_u8) {
        let mut bytes = encode_record(chunk_length, &[1, 0, 0, 0]).to_vec();
        *index.get_mut(&mut bytes) ^= mask;
        let result = Record::parse(&PROFILE, &bytes.into());
        prop_assert!(result.and_then(|record| record.verify_crc()).is_err());
    }

    #[test]
    fn mutated_headers_stay_within_the_input(
        mutations in prop::collection::vec((0..40_usize, any::<u8>()), 1..4),
        suffix in prop::collection::vec(any::<u8>(), 0..2000),
    ) {
        let mut bytes = [&encode_record(700, &[1, 0, 0, 0])[..], &suffix].concat();
        for (index, value) in mutations {
            bytes[index] = value;
        }
        let mut remaining_length = bytes.len();
        for record in parse_records(&PROFILE, bytes.into()).flatten() {
            prop_assert!(record.length() <= remaining_length);
            prop_assert!(get_header_length(&PROFILE) + record.payload().len() <= record.length());
            let is_valid = record.verify_padding().and(record.verify_symbol_hashes()).is_ok();
            prop_assert_eq!(is_valid, record.identity().address.length == 700);
            remaining_length -= record.length();
        }
    }

    #[test]
    fn recoding_equals_encoding_the_combined_row(
        chunk_length in 1..5000_usize,
        rows: [[u8; 4]; 2],
        weights: [u8; 2],
    ) {
        let first = Record::parse(&PROFILE, &encode_record(chunk_length, &rows[0]))?;
        let second = Record::parse(&PROFILE, &encode_record(chunk_length, &rows[1]))?;
        let mut output = vec![0xff; first.length()];
        recode_records(&weights, &[&first, &second], &mut [&mut output]);
        let combined_row = combine_rows(&weights, &[&rows[0], &rows[1]]);
        prop_assert_eq!(output, encode_record(chunk_length, &combined_row));
    }
}
