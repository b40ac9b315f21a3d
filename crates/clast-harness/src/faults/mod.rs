//! A seeded fault harness around real processes, and a checker of the promises in docs/guarantees.md.
//!
//! A seed fixes the faults, their parameters and the clients' choices. The operating system's
//! scheduling is not fixed, so a failed run keeps its history and logs.

mod backup;
mod checker;
mod disaster;
mod disk_outages;
mod disks;
mod health;
mod history;
mod inject;
mod interrupted_appends;
mod manifest_copies;
mod moves;
mod plan;
mod processes;
mod raft_rot;
mod record_scanner;
mod recovery;
mod repeated_writes;
mod reports;
mod retention;
mod scenarios;
mod schedule;
mod shim;
mod slowness;
mod staging;
mod storage;
mod testbed;
mod undecodable;
mod unfinished_work;
mod workload;
mod write_methods;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use parking_lot::Mutex;

pub use self::checker::{Violation, ViolationKind};
pub use self::history::{Event, History};
pub use self::interrupted_appends::is_ambiguous_tail;
pub use self::plan::{Fault, FaultKind, draw_rounds};
pub use self::schedule::{Outcome, Schedule};

/// One entry of the fault `network`: conditions for the frames that a process receives from `senders`.
#[derive(Clone, Debug, Default, serde::Serialize)]
pub struct LinkRule {
    /// Names of processes or sites.
    pub senders: Vec<String>,
    /// A one-way delay, which keeps the order and the throughput of a connection.
    pub delay_ms: u64,
    /// The probability that a frame must be retransmitted.
    pub loss_percent: u32,
    /// Holds frames until the rule is removed or their connection times out.
    pub is_blocked: bool,
    /// Limits the throughput of each connection.
    pub bytes_per_second: Option<u32>,
}

/// What one or more schedules did.
#[derive(Default)]
pub struct Counts {
    pub faults: BTreeMap<FaultKind, usize>,
    /// Client operations, and evidence that the faults reached the states that they aim at.
    pub observations: BTreeMap<String, usize>,
}

impl Counts {
    fn add_observations(&mut self, label: &str, count: usize) {
        *self.observations.entry(label.to_owned()).or_default() += count;
    }

    fn add_counts(&mut self, other: Self) {
        for (kind, count) in other.faults {
            *self.faults.entry(kind).or_default() += count;
        }
        for (label, count) in other.observations {
            self.add_observations(&label, count);
        }
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.faults
            .iter()
            .try_for_each(|(kind, count)| writeln!(formatter, "{count:>9} {kind:?}"))?;
        writeln!(
            formatter,
            "{:>9} faults in all\n",
            self.faults.values().sum::<usize>()
        )?;
        self.observations
            .iter()
            .try_for_each(|(label, count)| writeln!(formatter, "{count:>9} {label}"))
    }
}

/// Runs `schedules` on `job_count` clusters at a time, prints a line for each, and returns the total
/// counts and the seeds that failed. Blocks.
pub fn run_schedules(
    schedules: impl Iterator<Item = Schedule> + Send,
    job_count: usize,
) -> (Counts, Vec<u64>) {
    let schedules = Mutex::new(schedules);
    let totals = Mutex::new((Counts::default(), Vec::new()));
    let run_job = || {
        for schedule in std::iter::from_fn(|| schedules.lock().next()) {
            let start_time = Instant::now();
            let result = std::panic::catch_unwind(|| schedule.run_rounds());
            let (counts, failed_seeds) = &mut *totals.lock();
            let failure = match result {
                Ok(Ok(outcome)) => {
                    counts.add_counts(outcome.counts);
                    let round = outcome.last_round;
                    outcome.failure.map(|(error, directory)| {
                        format!(
                            "{error:#}; last round {round:?}; see {}",
                            directory.display()
                        )
                    })
                }
                Ok(Err(error)) => Some(format!("{error:#}")),
                Err(_) => Some("the harness panicked".to_owned()),
            };
            failed_seeds.extend(failure.is_some().then_some(schedule.seed));
            let verdict = failure.map_or("passed".to_owned(), |failure| {
                format!("FAILED: {}", failure.replace('\n', " "))
            });
            println!(
                "seed {} ({:.0?}): {verdict}",
                schedule.seed,
                start_time.elapsed()
            );
        }
    };
    std::thread::scope(|scope| (0..job_count).for_each(|_| drop(scope.spawn(run_job))));
    totals.into_inner()
}
