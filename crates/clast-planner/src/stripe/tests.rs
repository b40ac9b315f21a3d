use std::sync::LazyLock;

use clast_codec::{DecodePlan, Encoder, Matrix, draw_certified_matrix, split_chunk};
use proptest::prelude::*;
use proptest::sample::Index;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The default code, the small one and one with odd k, all with symbols of at most 192 bytes.
static CODES: LazyLock<[(Profile, Matrix); 3]> = LazyLock::new(|| {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    [(32, 6, 8, 10), (4, 3, 3, 3), (3, 2, 3, 1)].map(
        |(symbol_count, group_count, group_size, tolerance)| {
            let chunk_size = symbol_count * 192;
            let profile =
                Profile::new(symbol_count, group_count, group_size, tolerance, chunk_size).unwrap();
            (
                profile,
                draw_certified_matrix(profile.group_layout(), &mut rng),
            )
        },
    )
});

/// Encodes `stripe`, loses `tolerance` slots, and returns the decoded symbols of each chunk.
fn encode_and_decode(
    (profile, matrix): &(Profile, Matrix),
    layout: StripeLayout,
    stripe: &[u8],
    rng: &mut ChaCha8Rng,
) -> Vec<Vec<Vec<u8>>> {
    let mut slots = Vec::from_iter(0..profile.group_layout().slot_count());
    slots.shuffle(rng);
    let symbols = Vec::from_iter(0..profile.symbol_count());
    let plan = DecodePlan::new(matrix, &slots[profile.tolerance()..], &symbols).unwrap();
    let encoder = Encoder::new(profile.group_layout(), matrix);
    Vec::from_iter((0..layout.geometry().depth()).map(|index| {
        let mut chunk = vec![0xff; layout.chunk_length()];
        layout.fill_chunk(stripe, index, &mut chunk);
        let fragments = encoder.encode(&split_chunk(*profile, &chunk.into()));
        let inputs = Vec::from_iter(plan.input_slots().iter().map(|&slot| &fragments[slot][..]));
        plan.decode(&inputs).into_iter().map(Vec::from).collect()
    }))
}

proptest! {
    #[test]
    fn any_range_of_any_parts_survives_the_tolerated_losses(
        code_index in 0..3usize,
        max_depth in 1..=MAX_NOMINAL_DEPTH,
        parts in prop::collection::vec((0..70usize, any::<Option<Index>>()), 1..4),
        bounds: [Index; 2],
        seed: u64,
    ) {
        let (code, mut rng) = (&CODES[code_index], ChaCha8Rng::seed_from_u64(seed));
        let (profile, chunk_size) = (code.0, code.0.chunk_size());
        let parts = Vec::from_iter(parts.into_iter().map(|(chunk_count, remainder)| {
            let remainder = remainder.map_or(0, |remainder| remainder.index(chunk_size));
            let mut part = vec![0; chunk_count * chunk_size + remainder];
            Rng::fill(&mut rng, &mut part[..]);
            part
        }));
        let file = parts.concat();
        let mut bounds = bounds.map(|bound| bound.index(file.len() + 1));
        bounds.sort_unstable();
        let (mut output, mut offset) = (Vec::new(), 0);
        for part in &parts {
            let mut section_hashes = Vec::new();
            for range in split_stripes(profile, part.len() as u64, max_depth) {
                let stripe = &part[range.start as usize..range.end as usize];
                let geometry = StripeGeometry::for_content(profile, stripe.len() as u64, stripe);
                prop_assert!(geometry.depth() <= 2 * max_depth);
                prop_assert!(max_depth > 1 || geometry.is_plain());
                let layout = StripeLayout::try_new(profile, geometry).unwrap();
                let symbols = encode_and_decode(code, layout, stripe, &mut rng);
                let get_symbol = |BlockPosition { chunk, symbol }| &symbols[chunk][symbol];
                let [start, end] = bounds.map(|bound| bound.saturating_sub(offset));
                for (position, bytes) in layout.iter_blocks(start..end) {
                    output.extend_from_slice(&get_symbol(position)[bytes]);
                }
                section_hashes.extend(hash_sections(profile, stripe));
                offset += stripe.len();
            }
            prop_assert_eq!(section_hashes, hash_sections(profile, part));
        }
        prop_assert!(output == file[bounds[0]..bounds[1]]);
    }

    #[test]
    fn runs_and_block_ranges_agree_with_the_blocks(
        code_index in 0..3usize,
        length: Index,
        rotation: usize,
        bounds: [Index; 2],
    ) {
        let profile = CODES[code_index].0;
        let length = 1 + length.index(MAX_DEPTH * profile.chunk_size());
        let geometry = StripeGeometry::new(profile, length as u64, rotation);
        prop_assert_eq!(StripeGeometry::from_bytes(&geometry.to_bytes()), geometry);
        let layout = StripeLayout::try_new(profile, geometry).unwrap();
        prop_assert!(layout.chunk_length() <= profile.chunk_size());
        prop_assert_eq!(profile.symbol_length(layout.chunk_length()), layout.block_length());
        let [start, end] = bounds.map(|bound| bound.index(length + 1));
        let (mut blocks, mut offset) = (layout.iter_blocks(start..end), start);
        for Run { symbol, chunks, bytes } in layout.iter_runs(start..end) {
            prop_assert_eq!(bytes.start, offset);
            for chunk in chunks {
                let (position, range) = blocks.next().unwrap();
                prop_assert_eq!(position, BlockPosition { chunk, symbol });
                prop_assert_eq!(layout.get_block_range(position).start + range.start, offset);
                offset += range.len();
            }
            prop_assert_eq!(bytes.end, offset);
        }
        prop_assert_eq!((blocks.next(), offset), (None, end.max(start)));
    }
}

/// These positions are part of the stored format.
#[test]
fn aligned_chunk_sized_range_is_four_runs_at_depth_8() {
    let profile = Profile::DEFAULT;
    let layout = StripeLayout::new(profile, StripeGeometry::new(profile, 32 << 20, 26));
    let runs = layout.iter_runs(4 << 20..8 << 20);
    assert_eq!(
        Vec::from_iter(runs.map(|run| (run.symbol, run.chunks))),
        [30, 31, 0, 1].map(|symbol| (symbol, 0..8))
    );
    let layout = StripeLayout::new(profile, StripeGeometry::new(profile, 50_000_000, 0));
    assert_eq!(
        (layout.geometry().depth(), layout.block_length()),
        (12, 130_240)
    );
}

#[test]
fn chunk_of_a_plain_stripe_equals_its_bytes() {
    let stripe = Vec::from_iter((0..1001).map(|index| index as u8));
    let mut chunk = vec![0; stripe.len()];
    StripeLayout::new(Profile::DEFAULT, StripeGeometry::new_plain(1001))
        .fill_chunk(&stripe, 0, &mut chunk);
    assert_eq!(chunk, stripe);
}

#[test]
fn last_stripe_absorbs_the_remainder() {
    for (mebibytes, max_depth, expected) in [
        (0, 8, &[][..]),
        (5, 8, &[5]),
        (63, 8, &[63]),
        (64, 8, &[32, 32]),
        (97, 8, &[32, 32, 33]),
        (9, 1, &[4, 4, 1]),
    ] {
        let stripes = split_stripes(Profile::DEFAULT, mebibytes << 20, max_depth);
        let lengths = Vec::from_iter(stripes.map(|range| (range.end - range.start) >> 20));
        assert_eq!(lengths, expected);
    }
}
