//! Measures the indexer alone on the file in `MSEED_FILE`, sliced as the write path slices a body.

use std::hint::black_box;
use std::time::{Duration, Instant};

use clast_mseed::Indexer;

const SLICE_LENGTH: usize = 256 << 10;
const RUN_COUNT: usize = 5;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = std::env::var("MSEED_FILE").map_err(|_| "set MSEED_FILE to the file to index")?;
    let file = std::fs::read(path)?;
    for _ in 0..RUN_COUNT {
        let (mut indexer, mut duration) = (Indexer::default(), Duration::ZERO);
        for slice in file.chunks(SLICE_LENGTH) {
            black_box(crc_fast::crc64_nvme(slice));
            let start = Instant::now();
            indexer.push(slice);
            duration += start.elapsed();
        }
        let start = Instant::now();
        let index_size = indexer.finish()?.encode().len();
        let seconds_per_gigabyte =
            (duration + start.elapsed()).as_secs_f64() * 1e9 / file.len() as f64;
        println!("{seconds_per_gigabyte:.3} s/GB, index of {index_size} bytes");
    }
    Ok(())
}
