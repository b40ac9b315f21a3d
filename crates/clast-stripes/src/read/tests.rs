//! Segments, windows and attempts together, on a volume in memory.

mod combiners;
mod volume;

use std::{sync::LazyLock, time::Duration};

use clast_codec::{Layout, Matrix, Profile, draw_certified_matrix};
use futures::future::join_all;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use self::volume::{Fault, MockVolume};
use super::{
    attempt::AttemptError,
    budget::{MemoryReservation, RecoveryBudget},
};

const BLOCK_LENGTH: usize = 128;
const RUN_LENGTH: usize = 8 * BLOCK_LENGTH;
const CHUNK_SIZE: usize = 32 * BLOCK_LENGTH;
/// The hedges that a gateway without traffic has saved.
const BURST_RUN_COUNT: usize = 128;

/// Each layout of the default code with small chunks. The first has no grid.
static CODES: LazyLock<Vec<(Layout, Matrix)>> = LazyLock::new(|| {
    let layouts = Profile::new(32, 6, 8, 10, CHUNK_SIZE)
        .unwrap()
        .iter_layouts();
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    layouts
        .map(|layout| (layout, draw_certified_matrix(layout, rng)))
        .collect()
});

fn store_random_file(
    (layout, matrix): &(Layout, Matrix),
    rng: &mut impl Rng,
    size: usize,
    depth: usize,
) -> (MockVolume, Vec<u8>) {
    let mut content = vec![0; size];
    rng.fill(&mut content[..]);
    (
        MockVolume::store_file(*layout, matrix.clone(), &content, depth),
        content,
    )
}

/// Returns one stripe of depth 8, and the offset of the run that slot 0 holds.
fn store_stripe(faults: &[(usize, Fault)]) -> (MockVolume, usize) {
    let (mut volume, _) = store_random_file(
        &CODES[0],
        &mut ChaCha8Rng::seed_from_u64(2),
        8 * CHUNK_SIZE,
        8,
    );
    volume.faults.extend(faults.iter().copied());
    let rotation = volume.stripes.iter().next().unwrap().geometry().rotation();
    (volume, (32 - rotation) % 32 * RUN_LENGTH)
}

#[tokio::test(start_paused = true)]
async fn any_size_depth_and_range_survives_any_ten_losses() {
    for (code, seed) in CODES
        .iter()
        .flat_map(|code| (0..200).map(move |seed| (code, seed)))
    {
        let slot_count = code.0.slot_count();
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let depth = *[1, 2, 3, 5, 8, 8, 16, 32].choose(&mut rng).unwrap();
        let size = rng.random_range(1..=3 * depth * CHUNK_SIZE);
        let (mut volume, content) = store_random_file(code, &mut rng, size, depth);
        volume.has_sites = seed >= 100;
        let chunks = Vec::from_iter(volume.stripes.iter_chunks());
        for max_length in [1, BLOCK_LENGTH, CHUNK_SIZE, size] {
            volume.max_segment_length = rng.random_range(1..4 * depth * CHUNK_SIZE);
            volume.faults.clear();
            for slot in rand::seq::index::sample(&mut rng, slot_count, 10) {
                let offset = chunks.choose(&mut rng).unwrap().address.offset;
                let faults = [
                    Fault::Down,
                    Fault::Killed,
                    Fault::Paused,
                    Fault::HungDisk,
                    Fault::Corrupt(offset),
                    Fault::Unreadable(offset),
                ];
                volume
                    .faults
                    .insert(slot, *faults.choose(&mut rng).unwrap());
            }
            if volume.has_sites {
                for fault in [Fault::ForgedSums, Fault::WithheldSums, Fault::RefusedSums] {
                    volume
                        .faults
                        .entry(rng.random_range(0..slot_count))
                        .or_insert(fault);
                }
            }
            let length = max_length.min(size);
            let start = rng.random_range(0..=size - length);
            let actual = volume.read_range(start..start + length).await;
            assert!(
                actual.as_deref() == Ok(&content[start..][..length]),
                "{slot_count} slots, seed {seed}, length {length}: {:?}",
                actual.err()
            );
            for (slot, offset) in volume.damage_reports.lock().drain(..) {
                assert!(
                    [Fault::Corrupt(offset), Fault::Unreadable(offset)]
                        .contains(&volume.faults[&slot])
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_holder_gets_one_request_for_only_the_needed_records() {
    for (faults, max_request_count) in [
        (&[][..], 1),
        (&[(0, Fault::Down)], 7),
        (&[(0, Fault::Killed)], 8),
        (&[(0, Fault::Paused)], 8),
        (&[(0, Fault::Down), (1, Fault::Down)], 34),
    ] {
        let (volume, start) = store_stripe(faults);
        for record_count in [1, 3, 8] {
            volume
                .read_range(start..start + record_count * BLOCK_LENGTH)
                .await
                .unwrap();
            let requests = volume.take_requests();
            assert!(
                requests.len() <= max_request_count,
                "{faults:?}: {requests:?}"
            );
            assert!(requests.iter().all(|&count| count == record_count));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whole_stripe_needs_one_run_for_each_lost_one() {
    for loss_count in 0..=3 {
        let (volume, _) = store_stripe(&Vec::from_iter(
            (0..loss_count).map(|slot| (slot, Fault::Down)),
        ));
        volume.read_range(0..8 * CHUNK_SIZE).await.unwrap();
        assert_eq!(volume.take_requests(), [8; 32]);
    }
}

#[tokio::test(start_paused = true)]
async fn overload_starts_no_recovery_in_a_congested_cluster() {
    for (fault, request_count) in [(Fault::Overloaded, 1), (Fault::Backlogged, 0)] {
        let (mut volume, start) = store_stripe(&[(0, fault)]);
        volume.is_congested = true;
        assert_eq!(
            volume.read_range(start..start + 1).await,
            Err(AttemptError::Overloaded)
        );
        assert_eq!(volume.take_requests().len(), request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn detour_relieves_only_a_disk_that_is_much_busier_than_the_others() {
    for (delay, other_delay, expected_count) in [(200, 0, 7), (50, 0, 1), (200, 100, 1)] {
        let get_fault = |slot| Fault::Busy(if slot == 0 { delay } else { other_delay });
        let (volume, start) =
            store_stripe(&Vec::from_iter((0..48).map(|slot| (slot, get_fault(slot)))));
        assert!(volume.read_range(start..start + 1).await.is_ok());
        assert_eq!(
            volume.take_requests().len(),
            expected_count,
            "{delay} and {other_delay} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn busy_disk_is_awaited_when_the_hedge_budget_is_spent() {
    let (volume, start) = store_stripe(&[(0, Fault::Busy(200))]);
    let results = join_all((0..150).map(|_| volume.read_range(start..start + 1))).await;
    assert!(results.iter().all(Result::is_ok));
    assert!(
        (150 + 6 * (BURST_RUN_COUNT / 7)..150 + 6 * 30).contains(&volume.take_requests().len())
    );
}

#[tokio::test(start_paused = true)]
async fn overloaded_holder_is_bypassed_within_the_hedge_budget() {
    for fault in [Fault::Overloaded, Fault::Backlogged] {
        let (volume, start) = store_stripe(&[(0, fault)]);
        let results = join_all((0..150).map(|_| volume.read_range(start..start + 1))).await;
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        let max_count = (BURST_RUN_COUNT + 150 / 4) / 7;
        assert!(
            (BURST_RUN_COUNT / 7..=max_count).contains(&(150 - errors.len())),
            "{fault:?}"
        );
        assert!((errors.iter()).all(|error| *error == AttemptError::Overloaded));
    }
}

#[tokio::test(start_paused = true)]
async fn ten_overloaded_holders_are_bypassed_and_more_are_no_loss() {
    for (has_sites, fault) in [(false, Fault::Backlogged), (true, Fault::Overloaded)] {
        for (slot_count, expected) in [(10, None), (48, Some(AttemptError::Overloaded))] {
            let faults = Vec::from_iter((0..slot_count).map(|slot| (slot, fault)));
            let (mut volume, start) = store_stripe(&faults);
            volume.has_sites = has_sites;
            assert_eq!(volume.read_range(start..start + 1).await.err(), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_without_memory_is_refused_and_a_direct_read_is_not() {
    let (mut volume, start) = store_stripe(&[(0, Fault::Down)]);
    volume.budget = RecoveryBudget::new(1);
    let mut reservation = MemoryReservation::new(&volume.budget);
    assert!(reservation.try_reserve(1));
    assert_eq!(
        volume.read_range(start..start + 1).await,
        Err(AttemptError::Overloaded)
    );
    assert!(volume.take_requests().is_empty());
    let other_start = (start + RUN_LENGTH) % (8 * CHUNK_SIZE);
    volume
        .read_range(other_start..other_start + 1)
        .await
        .unwrap();
    drop(reservation);
    volume.read_range(start..start + 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_hedges_around_a_holder_that_is_not_lost_are_rate_limited() {
    for (fault, is_limited) in [(Fault::HungDisk, true), (Fault::Paused, false)] {
        let ((volume, start), start_time) = (store_stripe(&[(0, fault)]), Instant::now());
        let results = join_all((0..150).map(|_| volume.read_range(start..start + 1))).await;
        assert!(results.iter().all(Result::is_ok));
        // The paused holder is lost after 1.1 s.
        assert_eq!(
            start_time.elapsed() > Duration::from_millis(1300),
            is_limited
        );
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_that_lose_to_their_originals_get_a_quarter_of_the_budget() {
    for (slow_slot_count, expected_rates) in [(1, 7.0..10.0), (48, 1.5..3.0)] {
        let faults = Vec::from_iter((0..slow_slot_count).map(|slot| (slot, Fault::SlowLink)));
        let ((volume, start), start_time) = (store_stripe(&faults), Instant::now());
        for _ in 0..500 {
            volume.read_range(start..start + 1).await.unwrap();
        }
        let extra_count = volume.take_requests().len() - 500;
        let rate = extra_count as f64 / start_time.elapsed().as_secs_f64();
        assert!(expected_rates.contains(&rate), "{slow_slot_count}: {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn hedge_starts_when_waiting_costs_more_than_the_other_disks() {
    for (fault, other_delay_ms, expected_ms) in [
        (Fault::Paused, 0, 100..130),
        (Fault::Paused, 100, 100..130),
        (Fault::Paused, 500, 1100..1260),
        (Fault::HungDisk, 0, 280..330),
        (Fault::HungDisk, 100, 490..590),
        (Fault::HungDisk, 2000, 2200..2500),
    ] {
        let get_fault = |slot| {
            if slot == 0 {
                fault
            } else {
                Fault::Busy(other_delay_ms)
            }
        };
        let (volume, start) =
            store_stripe(&Vec::from_iter((0..48).map(|slot| (slot, get_fault(slot)))));
        let start_time = Instant::now();
        volume.read_range(start..start + 1).await.unwrap();
        let latency_ms = start_time.elapsed().as_millis();
        assert!(
            expected_ms.contains(&latency_ms),
            "{fault:?}, {other_delay_ms}: {latency_ms} ms"
        );
        assert_eq!(volume.take_requests().len(), 1 + 7);
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_that_receives_bytes_is_not_hedged_for_its_age_alone() {
    let get_fault = |slot| {
        if slot == 0 {
            Fault::HungDisk
        } else {
            Fault::Busy(2000)
        }
    };
    let (mut volume, start) =
        store_stripe(&Vec::from_iter((0..48).map(|slot| (slot, get_fault(slot)))));
    volume.is_congested = true;
    let start_time = Instant::now();
    volume.read_range(start..start + 1).await.unwrap();
    assert_eq!(start_time.elapsed().as_secs(), 5);
}

#[tokio::test(start_paused = true)]
async fn silent_node_is_bypassed_within_the_budget_and_awaited_beyond_it() {
    let (volume, start) = store_stripe(&[(0, Fault::Silent)]);
    let start_time = Instant::now();
    volume.read_range(start..start + 1).await.unwrap();
    assert!(start_time.elapsed() < Duration::from_millis(20));
    assert_eq!(volume.take_requests().len(), 7);

    let results = join_all((0..1000).map(|_| volume.read_range(start..start + 1))).await;
    assert!(results.iter().all(Result::is_ok));
    let extra_count = volume.take_requests().len() - 1000;
    assert!(
        (250..=250 + BURST_RUN_COUNT).contains(&extra_count),
        "{extra_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn silent_source_makes_a_recovery_global_only_without_congestion() {
    for (is_congested, expected_counts) in [(false, 32..=34), (true, 7..=7)] {
        let (mut volume, start) = store_stripe(&[(0, Fault::Down), (1, Fault::Silent)]);
        volume.is_congested = is_congested;
        if is_congested {
            (volume.faults).extend((2..48).map(|slot| (slot, Fault::Busy(500))));
        }
        volume.read_range(start..start + 1).await.unwrap();
        let request_count = volume.take_requests().len();
        assert!(expected_counts.contains(&request_count), "{request_count}");
    }
}
