//! Generates records and files.

use clast_mseed::convert_to_version2;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// 2024-01-01T00:00:00Z.
pub const EPOCH_SECONDS: i64 = 1_704_067_200;

pub fn iter_generators(count: u64) -> impl Iterator<Item = (u64, ChaCha8Rng)> {
    (0..count).map(|seed| (seed, ChaCha8Rng::seed_from_u64(seed)))
}

/// Builds a version 3 record that starts `second` seconds after [`EPOCH_SECONDS`].
pub fn build_version3(station: &str, second: u32, rate: f64, samples: &[i32]) -> Vec<u8> {
    let identifier = format!("FDSN:XX_{station}__H_H_Z");
    let mut record = b"MS\x03\0\0\0\0\0".to_vec();
    record.extend(2024_u16.to_le_bytes());
    record.extend((1 + (second / 86_400) as u16).to_le_bytes());
    record.extend([second / 3600 % 24, second / 60 % 60, second % 60, 3].map(|field| field as u8));
    record.extend(rate.to_le_bytes());
    record.extend((samples.len() as u32).to_le_bytes());
    record.extend([0, 0, 0, 0, 2, identifier.len() as u8, 0, 0]);
    record.extend((4 * samples.len() as u32).to_le_bytes());
    record.extend(identifier.bytes());
    record.extend(samples.iter().flat_map(|sample| sample.to_le_bytes()));
    let checksum = crc_fast::crc32_iscsi(&record);
    record[28..32].copy_from_slice(&checksum.to_le_bytes());
    record
}

/// Builds a version 2 record of 512 bytes with 100 samples at 1 Hz.
pub fn build_version2(station: &str, second: u32) -> Vec<u8> {
    convert_to_version2(&build_version3(station, second, 1.0, &[7; 100])).unwrap()
}

/// Generates records of both versions and three stations, with gaps and overlaps.
pub fn generate_records(rng: &mut impl Rng) -> Vec<Vec<u8>> {
    let mut next_seconds = [0; 3];
    let record_count = rng.random_range(1..400);
    let generate_record = |_| {
        let station = rng.random_range(0..next_seconds.len());
        if rng.random_ratio(1, 20) {
            next_seconds[station] = rng.random_range(0..1_000_000);
        }
        let samples = Vec::from_iter((0..rng.random_range(20..500)).map(|_| rng.random::<i32>()));
        let record = build_version3(&format!("S{station}"), next_seconds[station], 1.0, &samples);
        next_seconds[station] += samples.len() as u32;
        if rng.random() {
            record
        } else {
            convert_to_version2(&record).unwrap()
        }
    };
    (0..record_count).map(generate_record).collect()
}

/// Concatenates `records`, with random bytes and truncated copies between some of them.
pub fn concatenate_with_damage(records: &[Vec<u8>], rng: &mut impl Rng) -> Vec<u8> {
    let mut file = Vec::new();
    for record in records {
        match rng.random_range(0..20) {
            0 => file.extend((0..rng.random_range(1..700)).map(|_| rng.random::<u8>())),
            1 => file.extend(&record[..rng.random_range(64..record.len())]),
            _ => {}
        }
        file.extend(record);
    }
    file
}

/// Splits `bytes` into slices of 1 to `max_length` bytes.
pub fn split_randomly<'a>(
    mut bytes: &'a [u8],
    max_length: usize,
    rng: &mut impl Rng,
) -> Vec<&'a [u8]> {
    let mut slices = Vec::new();
    while !bytes.is_empty() {
        let length = rng.random_range(1..=max_length).min(bytes.len());
        slices.extend(bytes.split_off(..length));
    }
    slices
}
