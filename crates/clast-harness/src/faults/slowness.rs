//! Machines that stall again and again, and links with little bandwidth.

use std::time::Duration;

use procfs::process::Process;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::LinkRule;
use super::inject::HealStep;
use super::testbed::Testbed;
use crate::process::{Signal, send_signal};

/// From below the delay of a hedge to beyond the timeout of a probe.
const STALL_MILLISECONDS: std::ops::Range<u64> = 50..2500;
const RUN_MILLISECONDS: std::ops::Range<u64> = 200..4000;
/// The binary logarithm of the bytes per second of each connection.
const RATE_EXPONENTS: std::ops::RangeInclusive<u32> = 16..=21;

impl Testbed {
    /// Pauses each of `victims` for short times, independently of the others.
    pub fn stall_processes(&self, victims: Vec<String>, rng: &mut StdRng) -> Vec<HealStep> {
        let mut tasks = JoinSet::new();
        for process in self.find_running(&victims).into_values() {
            tasks.spawn(stall_repeatedly(process, StdRng::from_rng(rng)));
        }
        vec![HealStep::AbortTasks(tasks), HealStep::Resume(victims)]
    }

    /// Limits the rate at which `victims` send to `others`, receive from them, or both.
    pub fn limit_links(
        &mut self,
        victims: &[String],
        others: &[String],
        rng: &mut StdRng,
    ) -> Vec<HealStep> {
        let bytes_per_second = 1 << rng.random_range(RATE_EXPONENTS);
        let directions = [(victims, others), (others, victims), (victims, others)];
        let (start, count) = (rng.random_range(0..2), rng.random_range(1..=2));
        let note = format!(
            "{bytes_per_second} B/s in {count} directions, from {:?}",
            directions[start].0
        );
        self.workload.history.record_note(note);
        let add_rule = |&(senders, receivers): &(&[String], &[String])| {
            let rule = LinkRule {
                senders: senders.to_vec(),
                bytes_per_second: Some(bytes_per_second),
                ..LinkRule::default()
            };
            HealStep::RemoveLinkRule(self.add_link_rule(receivers, rule))
        };
        directions[start..start + count]
            .iter()
            .map(add_rule)
            .collect()
    }
}

/// Returns once another fault has killed `process`.
async fn stall_repeatedly(process: Process, mut rng: StdRng) {
    let phases = [
        (Signal::STOP, STALL_MILLISECONDS),
        (Signal::CONT, RUN_MILLISECONDS),
    ];
    for (signal, milliseconds) in phases.into_iter().cycle() {
        if !process.is_alive() || send_signal(process.pid, signal).is_err() {
            return;
        }
        sleep(Duration::from_millis(rng.random_range(milliseconds))).await;
    }
}
