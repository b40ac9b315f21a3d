//! Headers, times and version conversion.

use clast_mseed::{ConversionError, Time, convert_to_version2, iter_records, parse_header};
use rand::Rng;

use crate::generator::*;

#[test]
fn spellings_of_one_time_are_equal_and_ambiguous_ones_are_refused() {
    for text in [
        "2024-01-01",
        "2024-1-1",
        " 2024-01-01t00:00:00.000z ",
        "2024-01-01 00:00",
        "2024-01-01T01:00:00+01:00",
        "2023-12-31T23:59:60",
    ] {
        assert_eq!(
            text.parse::<Time>().unwrap(),
            Time::from_seconds(EPOCH_SECONDS),
            "{text}"
        );
    }
    for text in [
        "",
        "01/02/2024",
        "01-02-24",
        "2024-02-30",
        "2024-01-01T25:00:00",
    ] {
        assert!(text.parse::<Time>().is_err(), "{text}");
    }
    let text = "1964-03-27T21:11:24.987654Z";
    assert_eq!(text.parse::<Time>().unwrap().to_string(), text);
    assert_eq!("2599-12-31".parse::<Time>().unwrap(), Time(i64::MAX));
}

#[test]
fn conversion_keeps_samples_and_their_times() {
    for (seed, mut rng) in iter_generators(100) {
        let rate = 10_f64.powf(rng.random_range(-2.0..6.0));
        let samples =
            Vec::from_iter((0..rng.random_range(1..100_000)).map(|_| rng.random::<i32>()));
        let converted = convert_to_version2(&build_version3("A", 0, rate, &samples)).unwrap();
        let mut decoded = Vec::new();
        for record in iter_records(&converted) {
            let expected_start =
                Time::from_seconds(EPOCH_SECONDS).add_seconds(decoded.len() as f64 / rate);
            assert!(
                record.header.start.0.abs_diff(expected_start.0) <= 500,
                "seed {seed}"
            );
            assert!(
                (record.header.sample_rate / rate - 1.0).abs() < 1e-7,
                "seed {seed}"
            );
            let words = record.bytes[usize::from(record.bytes[45])..].as_chunks().0;
            decoded.extend(
                words[..record.header.sample_count as usize]
                    .iter()
                    .map(|&word| i32::from_be_bytes(word)),
            );
        }
        assert!(decoded == samples, "seed {seed}");
    }
}

#[test]
fn conversion_keeps_rational_rates_exactly() {
    for rate in [0.0, 0.1, 0.4, 1.0, 19.99, 100.0, 1080.0, 48_000.0] {
        let converted = convert_to_version2(&build_version3("A", 0, rate, &[1])).unwrap();
        assert_eq!(parse_header(&converted).unwrap().sample_rate, rate);
    }
}

#[test]
fn long_codes_are_not_converted() {
    let result = convert_to_version2(&build_version3("STATION", 0, 1.0, &[1]));
    assert!(matches!(result, Err(ConversionError::CodeTooLong(_))));
}

#[test]
fn a_record_shorter_than_its_header_is_invalid() {
    let mut record = build_version2("A", 0);
    record[48..52].copy_from_slice(&[3, 232, 0, 0]); // Blockette 1000, with no successor.
    for exponent in 0..=9 {
        record[54] = exponent;
        assert_eq!(parse_header(&record).is_ok(), exponent >= 6, "{exponent}");
    }
}
