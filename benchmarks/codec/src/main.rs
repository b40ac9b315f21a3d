//! Times Clast's codec, ISA-L and the `rlnc` crate on one core, and checks their outputs.

mod clast;
mod isal;
mod oracle;
mod rlnc_decoder;

use std::time::Instant;

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_codec::{Kernel, Profile};
use rand::Rng;
use rand::seq::SliceRandom;

const PROFILE: Profile = Profile::DEFAULT;
const SYMBOL_COUNT: usize = PROFILE.symbol_count();
const SYMBOL_LENGTH: usize = PROFILE.chunk_size() / SYMBOL_COUNT;
/// Five cache lines between rows keep them in different cache sets.
const ROW_PADDING: usize = 320;
const COLD_CHUNK_COUNT: usize = 64;
const ROUND_COUNT: usize = 9;
/// Calls of a candidate in each round. The untimed ones load its buffers into the caches.
const UNTIMED_CALL_COUNT: usize = 3;
const TIMED_CALL_COUNT: usize = 9;

/// One operation of one library in one configuration.
trait Candidate {
    fn get_name(&self) -> String;
    /// Processes the input chunk `index`.
    fn process_chunk(&mut self, index: usize);
    /// Panics unless the latest outputs are correct for the input chunk `index`.
    fn verify_outputs(&self, index: usize);
}

/// Returns the median GB/s of input of each candidate. Each round runs all, in random order.
fn measure_throughputs(candidates: &mut [Box<dyn Candidate>], chunk_count: usize) -> Vec<f64> {
    let mut durations = vec![Vec::new(); candidates.len()];
    let mut order = Vec::from_iter(0..candidates.len());
    let mut chunk_index = 0;
    for round in 1..=ROUND_COUNT {
        order.shuffle(&mut rand::rng());
        for &index in &order {
            for call in 0..UNTIMED_CALL_COUNT + TIMED_CALL_COUNT {
                chunk_index = (chunk_index + 1) % chunk_count;
                let start_time = Instant::now();
                candidates[index].process_chunk(chunk_index);
                if call >= UNTIMED_CALL_COUNT {
                    durations[index].push(start_time.elapsed());
                }
            }
            if round == ROUND_COUNT {
                candidates[index].verify_outputs(chunk_index);
            }
        }
    }
    Vec::from_iter(durations.into_iter().map(|mut durations| {
        durations.sort();
        PROFILE.chunk_size() as f64 / 1e9 / durations[durations.len() / 2].as_secs_f64()
    }))
}

fn main() {
    let chunks: Vec<Bytes> = Vec::from_iter((0..COLD_CHUNK_COUNT).map(|_| {
        let mut chunk = Buffer::acquire(SYMBOL_COUNT * (SYMBOL_LENGTH + ROW_PADDING));
        rand::rng().fill(&mut *chunk);
        chunk.into_bytes()
    }));
    let mut candidates = clast::create_candidates(&chunks);
    candidates.extend(isal::create_candidates(&chunks));
    candidates.push(rlnc_decoder::create_candidate(&chunks));
    candidates.sort_by_cached_key(|candidate| candidate.get_name());

    let [warm, cold] =
        [1, COLD_CHUNK_COUNT].map(|count| measure_throughputs(&mut candidates, count));
    let title = format!("GB/s of input, {} kernel", Kernel::selected().name());
    println!("{title:<48}  warm   cold");
    for (index, candidate) in candidates.iter().enumerate() {
        println!(
            "{:<48} {:5.1}  {:5.1}",
            candidate.get_name(),
            warm[index],
            cold[index]
        );
    }
}
