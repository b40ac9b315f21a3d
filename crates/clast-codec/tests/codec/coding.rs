use clast_codec::{
    DecodeError, DecodePlan, Encoder, Layout, Matrix, Profile, RankTracker, certify_update,
    combine_rows, draw_certified_matrix, draw_combination, draw_matrix, solve_weights, split_chunk,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::{create_rng, draw_chunk, select_payloads};

/// Encodes a random chunk, drops `tolerance` random fragments and decodes it.
fn check_round_trip(layout: Layout, matrix: &Matrix, length: usize, rng: &mut impl Rng) {
    let profile = layout.profile();
    let chunk = draw_chunk(length, rng);
    let symbols = split_chunk(profile, &chunk);
    let all_symbols = Vec::from_iter(0..profile.symbol_count());
    let fragments = Encoder::new(layout, matrix).encode(&symbols);
    let expected = Vec::from_iter(
        matrix
            .rows()
            .map(|row| combine_rows(row, &select_payloads(&symbols, &all_symbols))),
    );
    assert!(fragments == expected, "wrong fragments for length {length}");

    let mut slots = Vec::from_iter(0..layout.slot_count());
    slots.shuffle(rng);
    let plan = DecodePlan::new(matrix, &slots[profile.tolerance()..], &all_symbols).unwrap();
    let decoded = plan
        .decode(&select_payloads(&fragments, plan.input_slots()))
        .concat();
    let (content, padding) = decoded.split_at(length);
    assert!(
        content == chunk && padding.iter().all(|&byte| byte == 0),
        "wrong content for length {length}"
    );
}

#[test]
fn chunks_of_any_length_survive_the_tolerated_losses() {
    let mut rng = create_rng(1);
    for layout in [Profile::SMALL, Profile::DEFAULT]
        .into_iter()
        .flat_map(Profile::iter_layouts)
    {
        let matrix = draw_certified_matrix(layout, &mut rng);
        let size = layout.profile().chunk_size();
        for length in [
            0,
            1,
            64,
            2047,
            2048,
            2049,
            100_003,
            size / 3,
            size - 1,
            size,
        ] {
            check_round_trip(layout, &matrix, length, &mut rng);
        }
    }
}

#[test]
fn code_works_with_no_unit_row_left() {
    let (profile, mut rng) = (Profile::DEFAULT, create_rng(2));
    let original = draw_certified_matrix(profile.group_layout(), &mut rng);
    let mut matrix = original.clone();
    for slot in 0..profile.group_layout().slot_count() {
        let helpers = profile
            .group_layout()
            .group_slots(profile.group_layout().group_of(slot))
            .filter(|&helper| helper != slot);
        let row = draw_combination(
            &Vec::from_iter(helpers.map(|helper| matrix.row(helper))),
            &mut rng,
        );
        matrix.set_row(slot, &row);
        assert_eq!(matrix.unit_symbol(slot), None);
    }
    certify_update(profile.group_layout(), &original, &matrix).unwrap();
    check_round_trip(profile.group_layout(), &matrix, 1_000_000, &mut rng);
}

#[test]
fn every_accepted_small_profile_has_a_working_code() {
    let mut rng = create_rng(3);
    for (group_count, group_size) in
        (1..=4).flat_map(|count| (2..=5).map(move |size| (count, size)))
    {
        for symbol_count in group_size - 1..=group_count * (group_size - 1) {
            let profiles = (1..).map_while(|tolerance| {
                Profile::new(
                    symbol_count,
                    group_count,
                    group_size,
                    tolerance,
                    256 * symbol_count,
                )
                .ok()
            });
            let profile = profiles.last().unwrap();
            check_round_trip(
                profile.group_layout(),
                &draw_certified_matrix(profile.group_layout(), &mut rng),
                100,
                &mut rng,
            );
        }
    }
}

#[test]
fn unit_rows_share_the_memory_of_the_chunk() {
    let (profile, mut rng) = (Profile::DEFAULT, create_rng(4));
    let matrix = draw_matrix(profile.group_layout(), &mut rng);
    let chunk = draw_chunk(32 * 1024, &mut rng);
    let fragments =
        Encoder::new(profile.group_layout(), &matrix).encode(&split_chunk(profile, &chunk));
    for (symbol, slot) in [0..6, 8..14, 16..21, 24..29, 32..37, 40..45]
        .into_iter()
        .flatten()
        .enumerate()
    {
        assert_eq!(matrix.unit_symbol(slot), Some(symbol));
        assert_eq!(fragments[slot].as_ptr(), chunk[symbol * 1024..].as_ptr());
    }
}

#[test]
fn decode_plan_reads_only_the_slots_it_needs() {
    let matrix = draw_matrix(Profile::DEFAULT.group_layout(), &mut create_rng(5));
    let slots = Vec::from_iter(1..48);
    assert_eq!(
        DecodePlan::new(&matrix, &slots, &[0])
            .unwrap()
            .input_slots(),
        &slots[..7]
    );
    assert_eq!(
        DecodePlan::new(&matrix, &slots, &[6, 1])
            .unwrap()
            .input_slots(),
        [1, 8]
    );
    assert_eq!(
        DecodePlan::new(&matrix, &slots[..6], &[1, 0]),
        Err(DecodeError { symbol: 0, rank: 6 })
    );
}

#[test]
fn rank_tracker_and_solver_agree_on_a_group_span() {
    let matrix = draw_matrix(Profile::DEFAULT.group_layout(), &mut create_rng(6));
    let rows = Vec::from_iter(matrix.rows());
    let mut tracker = RankTracker::new(32);
    for (slot, row) in rows[..8].iter().enumerate() {
        assert_eq!(tracker.contains(row), slot == 7);
        assert_eq!(solve_weights(&rows[..slot], row).is_some(), slot == 7);
        assert_eq!(tracker.insert(row), slot < 7);
    }
    assert_eq!(tracker.rank(), 7);
    let weights = solve_weights(&rows[1..], rows[0]).unwrap();
    assert_eq!(combine_rows(&weights, &rows[1..]), rows[0]);
    assert_eq!(weights[7..], [0; 40]);
}
