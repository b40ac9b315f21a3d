//! Computes what a slot file must contain, without the product's audit, tag key or field kernels.
//!
//! The reference is the unit rows that the gateway wrote before any fault. Payloads and tags are
//! linear, so the records of any other row follow from those.

use std::sync::LazyLock;

use bytes::Bytes;
use clast_codec::{Profile, Tag};
use clast_protocol::record::{Record, RecordBuilder};

/// The multiplication table of GF(2^8) with the polynomial 0x11B.
static PRODUCTS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let multiply = |left: u8, right: u8| {
        (0..8).rev().fold(0_u8, |product, bit| {
            (product << 1) ^ ((product >> 7) * 0x1B) ^ (((right >> bit) & 1) * left)
        })
    };
    (0..=255)
        .map(|left| (0..=255).map(|right| multiply(left, right)).collect())
        .collect()
});

fn add_scaled(sum: &mut [u8], weight: u8, bytes: &[u8]) {
    let products = &PRODUCTS[usize::from(weight)][..];
    for index in 0..sum.len() {
        sum[index] ^= products[bytes[index] as usize];
    }
}

/// Returns the records of `row`, given the records of each source symbol.
pub fn compute_records(profile: Profile, symbols: &[Vec<Record>], row: &[u8]) -> Bytes {
    let mut parts = Vec::new();
    for (index, first) in symbols[0].iter().enumerate() {
        let (mut payload, mut tag) = (vec![0; first.payload().len()], Tag::default());
        for (records, &weight) in symbols.iter().zip(row).filter(|&(_, &weight)| weight != 0) {
            add_scaled(&mut payload, weight, records[index].payload());
            add_scaled(&mut tag.0, weight, &records[index].tag().0);
        }
        let builder = RecordBuilder::new(&profile, first.identity(), &first.get_symbol_hashes());
        parts.extend(builder.build_record(row, &tag, payload.into()));
    }
    parts.concat().into()
}
