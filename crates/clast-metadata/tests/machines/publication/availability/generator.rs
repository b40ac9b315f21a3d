//! Generates the files of a few channels, and availability queries for them.

use clast_metadata::{AvailabilityRequest, RowSelector};
use clast_mseed::{AvailabilityOptions, Interval, Time, TimeSpan};
use clast_planner::Timestamp;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub const BUCKETS: [&str; 2] = ["open", "restricted"];
const STATIONS: [&str; 3] = ["A", "AB", "C"];

/// One channel of a file.
#[derive(Clone, Debug)]
pub struct File {
    pub bucket: &'static str,
    pub station: &'static str,
    pub quality: char,
    pub spans: Vec<TimeSpan>,
}

impl File {
    pub fn list_names(&self) -> [String; 4] {
        ["XX", self.station, "", "HHZ"].map(str::to_owned)
    }

    pub fn compute_interval(&self) -> Interval {
        let intervals = self.spans.iter().map(|span| span.interval);
        intervals.reduce(Interval::extend_to).unwrap()
    }
}

/// Returns the files of one station in the order of their times.
fn generate_station(rng: &mut StdRng, station: &'static str) -> Vec<File> {
    let mut rate = *[100.0, 100.0, 1.0, 0.001].choose(rng).unwrap();
    let period = (1e9 / rate) as i64;
    // From many files per leaf to several nodes of the third level per file.
    let max_sample_count = (1_i64 << rng.random_range(41..54)) / period + 1;
    let [gap_share, overlap_share, copy_share, change_share, drift] =
        [0.4, 0.1, 0.1, 0.05, 3e-5].map(|max| max * *[0.0, 0.0, 0.2, 1.0].choose(rng).unwrap());
    let (mut time, mut files) = (rng.random_range(-1 << 58..1 << 60), Vec::<File>::new());
    let (mut bucket, mut quality) = (BUCKETS[0], 'D');
    for _ in 0..rng.random_range(1..80) {
        if rng.random_bool(change_share) {
            (bucket, quality) = (
                BUCKETS.choose(rng).unwrap(),
                *['D', 'M'].choose(rng).unwrap(),
            );
        }
        let mut spans = Vec::new();
        while spans.is_empty() || rng.random_bool(gap_share) {
            let distance = rng.random_range(1..=max_sample_count) * period;
            if !spans.is_empty() || rng.random_bool(gap_share) {
                time += *[distance, period].choose(rng).unwrap();
            } else if rng.random_bool(overlap_share) {
                time -= *[distance, 5 * distance, period].choose(rng).unwrap();
            }
            let end = time + rng.random_range(1..=max_sample_count) * period;
            let interval = Interval {
                start: Time(time + rng.random_range(0..period / 5)),
                end: Time(end + rng.random_range(0..period / 5)),
            };
            rate *= 1.0 + drift * rng.random_range(-1.0..=1.0);
            let factor = match rng.random_bool(change_share) {
                true => *[0.0, 2.0].choose(rng).unwrap(),
                false => 1.0,
            };
            spans.push(TimeSpan {
                interval,
                sample_rate: rate * factor,
            });
            time = end + period;
        }
        files.push(File {
            bucket,
            station,
            quality,
            spans,
        });
        if rng.random_bool(copy_share) {
            let mut copy = files.choose(rng).unwrap().clone();
            match rng.random_range(0..4) {
                0 => copy.bucket = BUCKETS[1],
                1 => copy.quality = 'M',
                _ => {}
            }
            files.push(copy);
        }
    }
    files
}

/// Returns files in the order of their arrival, in which some are late.
pub fn generate_files(rng: &mut StdRng) -> Vec<File> {
    let mut files = STATIONS
        .map(|station| generate_station(rng, station))
        .concat();
    let late_share = *[0.0, 0.1, 1.0].choose(rng).unwrap();
    for index in 0..files.len() {
        if rng.random_bool(late_share) {
            let other_index = rng.random_range(0..files.len());
            files.swap(index, other_index);
        }
    }
    files
}

/// Returns a time at or near an end of a span of `file`, or a random one of its times.
fn generate_time(rng: &mut StdRng, file: &File) -> i64 {
    let Interval { start, end } = file.spans.choose(rng).unwrap().interval;
    let times = [start.0, end.0, rng.random_range(start.0..=end.0)];
    times.choose(rng).unwrap() + (rng.random_range(-1 << 41..1 << 41) >> rng.random_range(0..42))
}

fn generate_selector(rng: &mut StdRng, files: &[File]) -> RowSelector {
    let file = files.choose(rng).unwrap();
    let neighbors = Vec::from_iter(files.iter().filter(|other| other.station == file.station));
    let neighbor = neighbors.choose(rng).unwrap();
    let (first, second) = (generate_time(rng, file), generate_time(rng, neighbor));
    let intervals = [
        i64::MIN..=i64::MAX,
        i64::MIN..=i64::MAX,
        first..=i64::MAX,
        first.min(second)..=first.max(second),
        first..=first + 1000,
    ];
    let station = [file.station, "*", "A*"].choose(rng).unwrap().to_owned();
    RowSelector {
        patterns: ["XX", station, "*", "H??"].map(|pattern| vec![pattern.to_owned()]),
        interval: intervals.choose(rng).unwrap().clone(),
        as_of: None,
    }
}

pub fn generate_query(
    rng: &mut StdRng,
    files: &[File],
    now: Timestamp,
) -> (AvailabilityRequest, Vec<RowSelector>) {
    let bucket_count = rng.random_range(1..=BUCKETS.len());
    let buckets = BUCKETS[..bucket_count].iter();
    let is_extent: bool = rng.random();
    let max_gaps = [None, None, Some(0.0), (!is_extent).then_some(1e4)];
    let request = AvailabilityRequest {
        buckets: buckets
            .map(|&name| (name.to_owned(), name == BUCKETS[0]))
            .collect(),
        quality_codes: ["RDQM", "RDQM", "D", "M"].choose(rng).unwrap().to_string(),
        as_of: (rng.random_bool(0.3)).then(|| Timestamp(rng.random_range(0..=now.0))),
        options: AvailabilityOptions {
            is_extent,
            merges_qualities: rng.random_bool(0.3),
            merges_rates: rng.random_bool(0.3),
            max_gap: *max_gaps.choose(rng).unwrap(),
            includes_restricted: rng.random_bool(0.9),
        },
    };
    let selector_count = *[1, 1, 3].choose(rng).unwrap();
    let selectors = (0..selector_count).map(|_| generate_selector(rng, files));
    (request, selectors.collect())
}
