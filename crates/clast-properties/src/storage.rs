//! Records, slot file headers and fragment files. The offsets are those of docs/formats.md.

use bytes::Bytes;
use clast_codec::{Profile, Tag, hash_chunk, hash_symbol, split_chunk};
use clast_node::slot_header::{
    SECTOR_LENGTH, encode_header, format_file_name, parse_file_name, verify_header,
};
use clast_planner::stripe::StripeGeometry;
use clast_planner::{ChunkAddress, SlotFileId, WriteEpoch};
use clast_protocol::fragment::{
    Fragment, FragmentBasis, StripeDecoder, StripeDescriptor, StripePosition,
};
use clast_protocol::record::{
    ChunkIdentity, ChunkKind, Record, RecordBuilder, parse_records, recode_records,
};
use clast_rpc::{ClusterId, ClusterParameters};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Target, correct_crc};

const PLAIN_FRAGMENT_HEADER_LENGTH: usize = 34;
const INTERLEAVED_FRAGMENT_HEADER_LENGTH: usize = 85;
const PARAMETERS: ClusterParameters = ClusterParameters {
    initial_layout: clast_codec::LayoutKind::Groups,
    cluster_id: ClusterId([7; 16]),
    profile: Profile::SMALL,
    catalog_shard_count: 1,
};

/// Parsed records tile a prefix of the input, and each can be recoded.
pub const RECORDS: Target = Target {
    name: "records",
    build_examples: || {
        vec![
            [1, 1500]
                .map(|length| build_record(Profile::SMALL, length))
                .concat(),
        ]
    },
    check_input: check_records,
};

/// An accepted header or file name is the only encoding of its values.
pub const SLOT_HEADER: Target = Target {
    name: "slot_header",
    build_examples: || {
        let id = SlotFileId::default();
        vec![
            encode_header(&PARAMETERS, id, 1, WriteEpoch(3)).into(),
            format_file_name(id).into(),
        ]
    },
    check_input: |input| check_slot_header(input) | check_file_name(input),
};

/// An accepted file is the only encoding of its fragment, and recoding preserves what it decodes to.
pub const FRAGMENT_FILE: Target = Target {
    name: "fragment_file",
    build_examples: || {
        // With one symbol per chunk, one fragment decodes.
        let profiles = [
            Profile::SMALL,
            Profile::DEFAULT,
            Profile::new(1, 1, 2, 1, 256).unwrap(),
        ];
        let mut examples = Vec::from(profiles.map(|profile| {
            let record = build_record(profile, 100).into();
            Fragment::parse_record(profile, &record)
                .unwrap()
                .encode_file()
        }));
        let stripe = StripeDescriptor {
            file_offset: 0,
            geometry: StripeGeometry::new(Profile::SMALL, 200, 1),
            hash: Default::default(),
        };
        let record = build_record(Profile::SMALL, 256).into();
        let fragment = Fragment::parse_record(Profile::SMALL, &record).and_then(|fragment| {
            fragment.with_position(StripePosition {
                stripe,
                chunk_index: 0,
            })
        });
        examples.push(fragment.unwrap().encode_file());
        examples
    },
    check_input: |input| {
        let mut corrected = input.to_vec();
        let header_length = match input.get(8) {
            Some(2) => INTERLEAVED_FRAGMENT_HEADER_LENGTH,
            _ => PLAIN_FRAGMENT_HEADER_LENGTH,
        };
        correct_crc(&mut corrected, header_length - 4, 10..header_length - 4);
        correct_crc(
            &mut corrected,
            header_length + 4,
            header_length + 8..input.len(),
        );
        check_fragment_file(corrected.into());
        check_fragment_file(Bytes::copy_from_slice(input))
    },
};

/// Builds the record of the first symbol of a chunk of `length` bytes.
fn build_record(profile: Profile, length: usize) -> Vec<u8> {
    let symbols = split_chunk(profile, &(0..length).map(|index| index as u8).collect());
    let hashes = Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol)));
    let identity = ChunkIdentity {
        kind: ChunkKind::FileData,
        key_id: 0,
        address: ChunkAddress {
            length: length as u32,
            ..Default::default()
        },
        chunk_hash: hash_chunk(length, &hashes),
    };
    let row = Vec::from_iter((0..symbols.len()).map(|index| u8::from(index == 0)));
    RecordBuilder::new(&profile, &identity, &hashes)
        .build_record(&row, &Tag::default(), symbols[0].clone())
        .concat()
}

fn check_records(input: &[u8]) -> bool {
    let (mut remainder, mut has_valid_record) = (input, false);
    for record in parse_records(&Profile::SMALL, Bytes::copy_from_slice(input)).flatten() {
        remainder = remainder.strip_prefix(record.as_bytes()).unwrap();
        let mut output = vec![0; record.length()];
        recode_records(&[1], &[&record], &mut [&mut output]);
        assert_eq!(output == record.as_bytes(), record.verify_crc().is_ok());
        let copy = Record::parse(&Profile::SMALL, &output.into()).unwrap();
        assert_eq!(
            (copy.payload(), copy.tag()),
            (record.payload(), record.tag())
        );
        has_valid_record |= copy
            .verify_padding()
            .and(copy.verify_symbol_hashes())
            .is_ok();
    }
    has_valid_record
}

fn check_slot_header(input: &[u8]) -> bool {
    let check_sector = |sector: &[u8; SECTOR_LENGTH]| {
        let id = SlotFileId::default();
        verify_header(&PARAMETERS, id, sector)
            .map(|(version, write_epoch)| {
                assert_eq!(
                    encode_header(&PARAMETERS, id, version, write_epoch),
                    *sector
                )
            })
            .is_ok()
    };
    input
        .first_chunk()
        .is_some_and(|sector: &[u8; SECTOR_LENGTH]| {
            let mut corrected = *sector;
            correct_crc(&mut corrected, 8, 12..SECTOR_LENGTH);
            check_sector(&corrected);
            check_sector(sector)
        })
}

fn check_file_name(input: &[u8]) -> bool {
    parse_file_name(&String::from_utf8_lossy(input))
        .inspect(|&id| assert_eq!(format_file_name(id).as_bytes(), input))
        .is_some()
}

fn check_fragment_file(input: Bytes) -> bool {
    let Ok(fragment) = Fragment::parse_file(&input) else {
        return false;
    };
    assert_eq!(fragment.encode_file(), input);
    let basis = FragmentBasis::new(fragment.clone());
    let recoded = basis.recode_fragment(&mut StdRng::seed_from_u64(1));
    assert_eq!(
        StripeDecoder::new(recoded).decode_stripe(),
        StripeDecoder::new(fragment).decode_stripe()
    );
    true
}
