//! The scheduler in front of a simulated disk that serves one operation at a time.

use IoClass::*;

use super::super::statistics::Statistics;
use super::*;

struct Simulation {
    scheduler: Scheduler<(), usize>,
    statistics: Statistics,
    now: Instant,
    /// The disk's time per unit of cost.
    slowdown: f64,
    /// The worker and the cost of each running operation.
    device_queue: VecDeque<(usize, Duration)>,
    started: Vec<IoClass>,
}

impl Simulation {
    fn new(slowdown: f64) -> Self {
        let now = Instant::now();
        Self {
            scheduler: Scheduler::default(),
            statistics: Statistics::new(now),
            now,
            slowdown,
            device_queue: VecDeque::new(),
            started: Vec::new(),
        }
    }

    /// Submits requests until `class` has `count` that wait or run.
    fn submit_requests(&mut self, class: IoClass, count: usize) {
        let running = self.scheduler.running.iter();
        let running_count = running.filter(|entry| entry.queue == Some(class)).count();
        self.scheduler
            .get_queue(Some(class))
            .resize(count - running_count, ());
        self.start_operations();
    }

    fn start_operations(&mut self) {
        while let Some(Some(class)) = self
            .scheduler
            .select_queue(self.now, self.statistics.slowdown)
        {
            let worker = self.started.len();
            let cost = compute_transfer_cost(if class <= Append { 1 << 20 } else { 4 << 20 });
            self.scheduler.get_queue(Some(class)).pop_front();
            self.scheduler
                .start_operation(worker, Some(class), self.now);
            self.scheduler.charge_operation(worker, cost, self.now);
            self.device_queue.push_back((worker, SEEK_COST + cost));
            self.started.push(class);
        }
    }

    fn finish_operation(&mut self) {
        let (worker, cost) = self.device_queue.pop_front().expect("disk is not idle");
        self.now += cost.mul_f64(self.slowdown);
        let operation = self.scheduler.finish_operation(worker);
        self.statistics.record_operation(&operation, self.now);
        self.start_operations();
    }

    /// Keeps the given number of requests of each class outstanding for `seconds`.
    fn run_load(&mut self, load: &[(IoClass, usize)], seconds: u64) {
        let end_time = self.now + Duration::from_secs(seconds);
        while self.now < end_time {
            for &(class, count) in load {
                self.submit_requests(class, count);
            }
            self.finish_operation();
        }
    }
}

#[track_caller]
fn assert_shares(load: &[(IoClass, usize)], expected: [f64; 5]) {
    for slowdown in [0.1, 1.0] {
        let mut simulation = Simulation::new(slowdown);
        simulation.run_load(load, 100);
        let shares = simulation
            .statistics
            .counters
            .map(|counters| counters.disk_seconds / 100.0);
        let is_close = |(share, expected): (&f64, f64)| (share - expected).abs() < 0.015;
        assert!(shares.iter().zip(expected).all(is_close), "{shares:?}");
    }
}

#[test]
fn saturating_reads_leave_each_class_its_share() {
    assert_shares(&[(ClientRead, 100), (Repair, 4)], [0.8, 0.0, 0.0, 0.2, 0.0]);
    assert_shares(
        &[(ClientRead, 100), (Background, 1)],
        [0.93, 0.0, 0.0, 0.0, 0.07],
    );
    assert_shares(
        &IoClass::ALL.map(|class| (class, 100)),
        [0.18, 0.2, 0.35, 0.2, 0.07],
    );
}

#[test]
fn spare_time_is_divided_in_proportion_to_the_shares() {
    assert_shares(&[(Background, 2)], [0.0, 0.0, 0.0, 0.0, 1.0]);
    assert_shares(
        &[(Append, 50), (Repair, 8), (Background, 8)],
        [0.0, 0.425, 0.0, 0.425, 0.15],
    );
}

#[test]
fn a_burst_of_reads_waits_for_one_background_operation_only() {
    let mut simulation = Simulation::new(1.0);
    simulation.run_load(&[(Repair, 8), (Background, 8)], 10);
    assert_eq!(simulation.device_queue.len(), 1);
    assert!(simulation.device_queue[0].1 < Duration::from_millis(30));
    let started_count = simulation.started.len();
    simulation.submit_requests(ClientRead, 80);
    assert_eq!(simulation.device_queue.len(), MAX_RUNNING_COUNT);
    (0..80).for_each(|_| simulation.finish_operation());
    assert_eq!(simulation.started[started_count..][..80], [ClientRead; 80]);
}

#[test]
fn a_fast_device_runs_several_appends_at_once() {
    let mut simulation = Simulation::new(0.02);
    simulation.run_load(&[(Append, 8)], 1);
    assert_eq!(simulation.device_queue.len(), MAX_CLASS_RUNNING_COUNT);
}

#[test]
fn only_lasting_long_service_times_make_a_disk_slow() {
    let mut simulation = Simulation::new(1.0);
    // Overload, one operation of 7 s, a slow period, and recovery.
    for (slowdown, seconds, is_slow) in [
        (1.0, 30, false),
        (550.0, 1, false),
        (8.0, 30, true),
        (1.0, 2, false),
    ] {
        simulation.slowdown = slowdown;
        simulation.run_load(&[(ClientRead, 500)], seconds);
        assert_eq!(
            simulation.statistics.is_slow, is_slow,
            "slowdown {slowdown}"
        );
    }
}
