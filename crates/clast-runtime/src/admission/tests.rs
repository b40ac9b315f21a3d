use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, poll};
use tokio::time::{sleep, sleep_until};

use super::queue::{FLOOD_MARGIN, RETRY_TIMEOUT};
use super::*;

const MIB: usize = 1 << 20;

/// One caller may hold 75 bytes of read data, and 3 of send buffers.
fn create_admission() -> Admission {
    Admission::new(MemoryLimits {
        read_data: 100,
        send_buffers: 4,
        write_data: 1,
    })
}

fn demand_data(byte_count: usize) -> Demand {
    Demand::new(Resource::ReadData, byte_count)
}

#[tokio::test(start_paused = true)]
async fn saturating_caller_is_refused_while_another_is_admitted() {
    let admission = create_admission();
    let [busy, other] = ["busy", "other"].map(Arc::from);
    let permit = admission.admit_request(&busy, demand_data(75)).await;
    assert!((admission.try_admit_read_ahead(&other, demand_data(1))).is_none());
    let mut waiter = Box::pin(admission.admit_request(&busy, demand_data(10)));
    assert!(poll!(&mut waiter).is_pending());
    assert!(admission.is_awaited(Resource::ReadData));
    assert!(!admission.is_awaited(Resource::SendBuffers));
    let other_permit = admission.admit_request(&other, demand_data(25));
    assert!(other_permit.now_or_never().unwrap().is_some());
    assert!(waiter.await.is_none());
    drop(permit);
    assert!(admission.0.lock().queue.is_empty());
}

#[tokio::test(start_paused = true)]
async fn oversized_waiter_is_overtaken_by_neither_read_ahead_nor_later_waiters() {
    let admission = create_admission();
    let callers = Vec::from_iter((0..16).map(|index| Arc::from(format!("key-{index}"))));
    let permit = admission.admit_request(&callers[0], demand_data(10)).await;
    let mut oversized = Box::pin(admission.admit_continuation(&callers[1], demand_data(120)));
    assert!(poll!(&mut oversized).is_pending());
    let read_ahead = demand_data(10).with_bytes(Resource::Fetches, 10);
    assert!((admission.try_admit_read_ahead(&callers[0], read_ahead)).is_none());
    let mut waiters = Vec::new();
    for caller in &callers[1..] {
        waiters.push(Box::pin(admission.admit_request(caller, demand_data(1))));
        assert!(poll!(waiters.last_mut().unwrap()).is_pending());
    }
    drop(permit);
    assert!(poll!(&mut oversized).is_ready());
}

#[tokio::test(start_paused = true)]
async fn cancelled_waiter_admits_those_of_its_caller_that_it_held_back() {
    let (admission, caller) = (create_admission(), Arc::from("key"));
    let _permit = admission.admit_request(&caller, demand_data(10)).await;
    let mut large_waiter = Box::pin(admission.admit_request(&caller, demand_data(70)));
    let mut small_waiter = Box::pin(admission.admit_continuation(&caller, demand_data(1)));
    assert!(poll!(&mut large_waiter).is_pending() && poll!(&mut small_waiter).is_pending());
    drop(large_waiter);
    assert!(poll!(&mut small_waiter).is_ready());
}

#[tokio::test(start_paused = true)]
async fn freed_bytes_go_to_the_caller_that_holds_the_least() {
    let admission = create_admission();
    let [large, small] = ["large", "small"].map(Arc::from);
    let mut large_permit = admission.admit_continuation(&large, demand_data(70)).await;
    let _small_permit = admission.admit_request(&small, demand_data(30)).await;
    let mut large_waiter = Box::pin(admission.admit_continuation(&large, demand_data(10)));
    let mut small_waiter = Box::pin(admission.admit_request(&small, demand_data(10)));
    assert!(poll!(&mut large_waiter).is_pending() && poll!(&mut small_waiter).is_pending());
    large_permit.release_bytes(10);
    let granted = small_waiter.await.unwrap();
    assert!(poll!(&mut large_waiter).is_pending());
    drop(granted);
    assert!(poll!(&mut large_waiter).is_ready());
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_send_buffer_blocks_neither_continuations_nor_uploads() {
    let admission = create_admission();
    let callers = ["first", "second", "third"].map(Arc::from);
    let demand = demand_data(1).with_bytes(Resource::SendBuffers, 2);
    let _permits = [0, 1].map(|index| admission.try_admit_growth(&callers[index], demand).unwrap());
    let mut waiter = Box::pin(admission.admit_request(&callers[2], demand));
    assert!(poll!(&mut waiter).is_pending());
    for demand in [demand_data(1), Demand::new(Resource::WriteData, 1)] {
        let continuation = admission.admit_continuation(&callers[0], demand);
        assert!(continuation.now_or_never().is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_first_attempt_is_refused_quickly_and_only_in_a_lasting_flood() {
    let (admission, caller) = (create_admission(), Arc::from("key"));
    let _permit = admission.admit_request(&caller, demand_data(75)).await;
    let measure_wait = async |arrival_seconds, attempt_number| {
        sleep(Duration::from_secs(arrival_seconds)).await;
        let (start_time, request) = (
            Instant::now(),
            admission.admit_request(&caller, demand_data(1)),
        );
        assert!(run_attempt(attempt_number, request).await.is_none());
        start_time.elapsed().as_secs()
    };
    let backlog = join_all((0..FLOOD_MARGIN).map(|_| measure_wait(1, 2)));
    let first_attempts = join_all([0, 2, 20, 60].map(|seconds| measure_wait(seconds, 1)));
    let (retry_waits, first_waits) = tokio::join!(backlog, first_attempts);
    assert_eq!(retry_waits, [RETRY_TIMEOUT.as_secs(); FLOOD_MARGIN]);
    assert_eq!(first_waits, [5, 3, 1, 5]);
}

/// A cluster whose one bottleneck serves reads of 4 MiB in their order of arrival.
struct Cluster {
    admission: Admission,
    /// The latency of a read without its time at the bottleneck.
    idle_latency: Cell<Duration>,
    service_time: Duration,
    free_time: Cell<Instant>,
    /// Of the latest reads.
    latencies: Mutex<VecDeque<Duration>>,
    read_count: Cell<usize>,
}

impl Cluster {
    const IDLE_LATENCY: Duration = Duration::from_millis(50);

    fn new(reads_per_second: u32) -> Self {
        Self {
            admission: Admission::new(MemoryLimits {
                read_data: 4096 * MIB,
                ..Default::default()
            }),
            idle_latency: Cell::new(Self::IDLE_LATENCY),
            service_time: Duration::from_secs(1) / reads_per_second,
            free_time: Cell::new(Instant::now()),
            latencies: Mutex::default(),
            read_count: Cell::new(0),
        }
    }

    /// Returns the latency of a read, unless it is refused.
    async fn read(&self, caller: &str, attempt_number: u32) -> Option<Duration> {
        let (arrival_time, caller) = (Instant::now(), Arc::from(caller));
        let demand = demand_data(4 * MIB).with_bytes(Resource::Fetches, 4 * MIB);
        let admission = self.admission.admit_request(&caller, demand);
        let mut permit = run_attempt(attempt_number, admission).await?;
        let start_time = Instant::now();
        (self.free_time).set(self.free_time.get().max(start_time) + self.service_time);
        sleep_until(self.free_time.get() + self.idle_latency.get()).await;
        let mut latencies = self.latencies.lock();
        latencies.push_front(start_time.elapsed());
        latencies.truncate(20);
        let latency = latencies.iter().sum::<Duration>() / latencies.len() as u32;
        let load = NodeLoad {
            latency,
            congestion_delay: latency.saturating_sub(self.idle_latency.get()),
        };
        (permit.split_off(Resource::Fetches)).finish_fetch(start_time, load);
        self.read_count.set(self.read_count.get() + 1);
        Some(arrival_time.elapsed())
    }

    /// Offers reads in an open loop, and returns their latencies.
    async fn offer_reads(&self, caller: &str, rate: u32, seconds: u32) -> Vec<Option<Duration>> {
        let offer_read = async |index| {
            sleep(Duration::from_secs(1) * index / rate).await;
            self.read(caller, 1).await
        };
        join_all((0..rate * seconds).map(offer_read)).await
    }
}

#[tokio::test(start_paused = true)]
async fn burst_of_a_minute_succeeds_within_three_attempts() {
    let cluster = Cluster::new(16);
    let read_with_retries = async |_| {
        for attempt_number in 1..=3 {
            if cluster.read("key", attempt_number).await.is_some() {
                return true;
            }
            sleep(Duration::from_secs(1)).await;
        }
        false
    };
    assert_eq!(
        join_all((0..1000).map(read_with_retries)).await,
        [true; 1000]
    );
}

#[tokio::test(start_paused = true)]
async fn threefold_overload_keeps_the_throughput_and_ends_within_five_seconds() {
    for capacity in [20, 200] {
        let cluster = Cluster::new(capacity);
        let recover = async {
            sleep(Duration::from_secs(30)).await;
            assert!(cluster.read_count.get() >= 29 * capacity as usize);
            cluster.offer_reads("key", capacity / 2, 10).await
        };
        let (_, latencies) = tokio::join!(cluster.offer_reads("key", 3 * capacity, 30), recover);
        for latency in &latencies[latencies.len() / 2..] {
            assert!(latency.unwrap() <= 3 * Cluster::IDLE_LATENCY, "{latency:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn mild_overload_is_queued() {
    let latencies = Cluster::new(20).offer_reads("key", 25, 15).await;
    assert!(!latencies.contains(&None));
}

#[tokio::test(start_paused = true)]
async fn light_caller_stays_fast_while_a_greedy_one_gets_the_rest() {
    let cluster = Cluster::new(200);
    let (_, latencies) = tokio::join!(
        cluster.offer_reads("greedy", 600, 30),
        cluster.offer_reads("light", 10, 30)
    );
    assert!(latencies.iter().all(Option::is_some));
    for latency in &latencies[30..] {
        assert!(latency.unwrap() <= 3 * Cluster::IDLE_LATENCY, "{latency:?}");
    }
    assert!(cluster.read_count.get() >= 28 * 200);
}

#[tokio::test(start_paused = true)]
async fn latency_of_another_cause_limits_a_caller_only_for_a_while() {
    let cluster = Cluster::new(100);
    cluster.offer_reads("light", 10, 10).await;
    cluster.idle_latency.set(10 * Cluster::IDLE_LATENCY);
    let (latencies, _) = tokio::join!(
        cluster.offer_reads("busy", 80, 60),
        cluster.offer_reads("light", 1, 60)
    );
    assert!(latencies[80 * 5..80 * 10].contains(&None));
    assert!(!latencies[80 * 30..].contains(&None));
}
