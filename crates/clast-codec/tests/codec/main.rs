//! Tests of the public API.

mod coding;
mod formats;
mod integrity;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

fn draw_chunk(length: usize, rng: &mut impl Rng) -> Bytes {
    let mut chunk = vec![0; length];
    rng.fill(&mut chunk[..]);
    chunk.into()
}

fn select_payloads<'a>(payloads: &'a [Bytes], slots: &[usize]) -> Vec<&'a [u8]> {
    slots.iter().map(|&slot| &payloads[slot][..]).collect()
}
