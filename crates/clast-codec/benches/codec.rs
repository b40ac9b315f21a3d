//! Single-core benchmarks of the default profile: `cargo bench -p clast-codec [-- FILTER]`.
//!
//! `CLAST_KERNEL` selects the kernel. Inputs are contiguous 4 MiB chunks, so symbols are exactly
//! 128 KiB apart. "Warm" repeats one chunk; "cold" cycles through 256 MiB, so inputs come from memory.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{
    AuditProver, AuditSeed, DecodePlan, Encoder, Kernel, Layout, Matrix, Profile, Tag, TagKey,
    certify, certify_update, draw_certified_matrix, draw_fresh_row, hash_symbol, multiply,
    split_chunk,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PROFILE: Profile = Profile::DEFAULT;
const COLD_CHUNK_COUNT: usize = 64;
const MIN_DURATION: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 15;
const REDRAW_COUNT: usize = 10_000;

struct Runner {
    filter: String,
    /// The symbols of each chunk.
    chunks: Vec<Vec<Bytes>>,
}

impl Runner {
    fn report_latency<T>(&self, name: &str, mut operation: impl FnMut() -> T) {
        if name.contains(&self.filter) {
            let [best, median] = measure_durations(|_| operation());
            println!("{name:<28} best {best:>9.2?}  median {median:>9.2?}");
        }
    }

    /// Reports the input bytes per second of `operation` on the first `input_count` symbols.
    fn report_throughput<T>(
        &self,
        name: &str,
        input_count: usize,
        mut operation: impl FnMut(&[Bytes]) -> T,
    ) {
        if !name.contains(&self.filter) {
            return;
        }
        let gigabytes = (input_count * PROFILE.max_symbol_length()) as f64 / 1e9;
        print!("{name:<28}");
        for (label, chunk_count) in [("warm", 1), ("cold", COLD_CHUNK_COUNT)] {
            let [best, median] = measure_durations(|index| {
                operation(&self.chunks[index % chunk_count][..input_count])
            })
            .map(|duration| gigabytes / duration.as_secs_f64());
            print!(" {label}: best {best:5.1} median {median:5.1} GB/s ");
        }
        println!();
    }
}

/// Returns the best and the median duration of `operation`, which receives the sample index.
fn measure_durations<T>(mut operation: impl FnMut(usize) -> T) -> [Duration; 2] {
    let deadline = Instant::now() + MIN_DURATION;
    let mut samples = Vec::new();
    while samples.len() < MIN_SAMPLE_COUNT || Instant::now() < deadline {
        let start = Instant::now();
        black_box(operation(samples.len()));
        samples.push(start.elapsed());
    }
    samples.sort();
    [samples[0], samples[samples.len() / 2]]
}

fn borrow_slices(symbols: &[Bytes]) -> Vec<&[u8]> {
    symbols.iter().map(AsRef::as_ref).collect()
}

fn measure_kernels(runner: &Runner, rng: &mut impl Rng) {
    for (input_count, output_count) in [(32, 32), (32, 16), (32, 8), (32, 1), (7, 1)] {
        let coefficients: Vec<u8> = (0..input_count * output_count)
            .map(|_| rng.random())
            .collect();
        let mut buffer = Buffer::acquire(output_count * PROFILE.max_symbol_length());
        let mut outputs: Vec<&mut [u8]> = buffer.chunks_mut(PROFILE.max_symbol_length()).collect();
        runner.report_throughput(
            &format!("multiply {input_count} to {output_count}"),
            input_count,
            |symbols| multiply(&coefficients, &borrow_slices(symbols), &mut outputs),
        );
    }
}

fn measure_coding(runner: &Runner, matrix: &Matrix, rng: &mut impl Rng) {
    let symbol_count = PROFILE.symbol_count();
    for layout in PROFILE.iter_layouts() {
        let encoder = Encoder::new(layout, &draw_certified_matrix(layout, rng));
        let name = format!("encode {}", layout.kind());
        runner.report_throughput(&name, symbol_count, |symbols| encoder.encode(symbols));
    }

    let dense = Matrix::from_rows(
        symbol_count,
        (0..PROFILE.group_layout().slot_count())
            .map(|_| rng.random::<[u8; PROFILE.symbol_count()]>()),
    );
    let indices = Vec::from_iter(0..PROFILE.group_layout().slot_count());
    let plan_decode = || {
        DecodePlan::new(&dense, &indices, &indices[..symbol_count])
            .expect("48 random rows have rank 32")
    };
    let plan = plan_decode();
    runner.report_throughput("dense decode", symbol_count, |fragments| {
        plan.decode(&borrow_slices(fragments))
    });
    runner.report_latency("plan dense decode", plan_decode);
    runner.report_latency("plan encode", || {
        Encoder::new(PROFILE.group_layout(), matrix)
    });
}

fn measure_integrity(runner: &Runner, matrix: &Matrix, rng: &mut impl Rng) {
    let symbol_count = PROFILE.symbol_count();
    let key = TagKey::new(PROFILE, &rng.random());
    runner.report_throughput("tag", symbol_count, |symbols| {
        key.tag_fragments(b"context", matrix, symbols)
    });
    let short_symbols = split_chunk(PROFILE, &Bytes::from(vec![1; 1000]));
    runner.report_latency("tag 1,000-byte chunk", || {
        key.tag_fragments(b"context", matrix, &short_symbols)
    });
    runner.report_throughput("hash", symbol_count, |symbols| {
        Vec::from_iter(symbols.iter().map(|symbol| hash_symbol(symbol)))
    });
    for batch_size in [1, 8, 32] {
        let mut prover = AuditProver::new(&AuditSeed(rng.random()));
        runner.report_throughput(
            &format!("audit, {batch_size} per call"),
            symbol_count,
            |payloads| {
                let records = Vec::from_iter(
                    payloads
                        .iter()
                        .map(|payload| (&payload[..], Tag::default())),
                );
                records
                    .chunks(batch_size)
                    .for_each(|batch| prover.add_records(batch));
            },
        );
    }
}

fn measure_certifier(runner: &Runner, layout: Layout, rng: &mut impl Rng) {
    let (kind, mut matrix) = (layout.kind(), draw_certified_matrix(layout, rng));
    runner.report_latency(&format!("certify {kind}"), || {
        certify(layout, &matrix).expect("the matrix is certified")
    });
    if !format!("certify {kind} redraws").contains(&runner.filter) {
        return;
    }
    // Each accepted row stays, as in a volume that is repaired many times.
    let slots = (0..layout.slot_count()).filter(|&slot| layout.cross_group_of(slot).is_none());
    let mut samples = BTreeMap::<_, [Vec<Duration>; 2]>::new();
    for slot in slots.cycle().take(REDRAW_COUNT) {
        let mut updated = matrix.clone();
        updated.set_row(slot, &draw_fresh_row(layout, &matrix, slot, rng));
        let start = Instant::now();
        let is_accepted = certify_update(layout, &matrix, &updated).is_ok();
        let group_size = layout.group_slots(layout.group_of(slot)).len();
        samples.entry(group_size).or_default()[usize::from(is_accepted)].push(start.elapsed());
        if is_accepted {
            matrix = updated;
        }
    }
    for (group_size, durations) in samples {
        print!("certify {kind} redraws, group of {group_size}:");
        for (verdict, mut durations) in ["rejected", "accepted"].into_iter().zip(durations) {
            durations.sort_unstable();
            let median = durations
                .get(durations.len() / 2)
                .copied()
                .unwrap_or_default();
            print!("  {} {verdict}, median {median:.2?}", durations.len());
        }
        println!();
    }
}

fn main() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let chunks = (0..COLD_CHUNK_COUNT)
        .map(|_| {
            let mut chunk = Buffer::acquire(PROFILE.chunk_size());
            rng.fill(&mut *chunk);
            split_chunk(PROFILE, &chunk.into_bytes())
        })
        .collect();
    let filter = std::env::args()
        .skip(1)
        .find(|argument| !argument.starts_with('-'))
        .unwrap_or_default();
    let runner = Runner { filter, chunks };
    let matrix = draw_certified_matrix(PROFILE.group_layout(), &mut rng);

    println!("kernel: {}", Kernel::selected().name());
    measure_kernels(&runner, &mut rng);
    measure_coding(&runner, &matrix, &mut rng);
    measure_integrity(&runner, &matrix, &mut rng);
    for layout in PROFILE.iter_layouts() {
        measure_certifier(&runner, layout, &mut rng);
    }
}
