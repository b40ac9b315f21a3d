//! Runs the gateways, nodes and metadata state machines of a cluster on one thread, with a virtual
//! clock and a seed. docs/guarantees.md describes the faults and the checks.
//!
//! | Modules | Job |
//! |---|---|
//! | `system`, `process`, `network`, `random` | Time, randomness, processes and calls |
//! | `cluster` | Starts the real nodes and gateways |
//! | `workload`, `requests` | Clients |
//! | `schedule`, `faults`, `undecodable`, `disaster`, `slot_files` | Faults |
//! | `invariants`, `health`, `observer` | Checks beyond those of the history |

mod cluster;
mod disaster;
mod faults;
mod health;
mod invariants;
mod network;
mod observer;
mod process;
mod random;
mod requests;
mod schedule;
mod slot_files;
mod system;
mod undecodable;
mod workload;

use std::num::NonZeroUsize;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use clap::{Parser, ValueEnum};
use tracing_subscriber::filter::Targets;

use crate::faults::FaultKind;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The futures of an unoptimized build are large.
const STACK_SIZE: usize = 64 << 20;
/// The real time after which a schedule is taken to be in an endless loop.
const SCHEDULE_TIMEOUT: std::time::Duration = std::time::Duration::from_mins(5);

/// Runs seeded fault schedules in a deterministic simulation, and prints a line for each
#[derive(Parser)]
struct Arguments {
    /// Seed of the first schedule
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    schedules: u64,
    /// Schedules that run at once [default: the number of cores]
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Kinds of fault to draw from
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = FaultKind::value_variants().to_vec(), hide_default_value = true)]
    kinds: Vec<FaultKind>,
    /// Name of a fault switch to set in every process, such as bug_stale_not_found
    #[arg(long)]
    planted_bug: Option<String>,
    /// Log filter. It does not change the trace. clast_simulation=trace shows every message
    #[arg(long, default_value = "off")]
    log: Targets,
    /// Runs this seed in the current process and directory
    #[arg(long, hide = true)]
    child_seed: Option<u64>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.child_seed {
        let builder = thread::Builder::new().stack_size(STACK_SIZE);
        builder.spawn(move || schedule::run_schedule(seed, &arguments))?;
        thread::sleep(SCHEDULE_TIMEOUT);
        anyhow::bail!("seed {seed} did not end within {SCHEDULE_TIMEOUT:?}");
    }
    let (next_index, failure_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let run_job = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < arguments.schedules
        {
            let seed = arguments.seed + index;
            let outcome = run_child(seed).unwrap_or_else(|error| format!("FAILED: {error:#}"));
            failure_count.fetch_add((!outcome.starts_with("passed")).into(), Ordering::Relaxed);
            println!("seed {seed}: {}", outcome.trim_end());
        }
    };
    let job_count = arguments
        .jobs
        .map_or_else(thread::available_parallelism, Ok)?;
    thread::scope(|scope| (0..job_count.get()).for_each(|_| drop(scope.spawn(run_job))));
    let schedule_count = arguments.schedules;
    let failure_count = failure_count.into_inner();
    anyhow::ensure!(
        failure_count == 0,
        "{failure_count} of {schedule_count} schedules failed"
    );
    Ok(())
}

/// Returns the outcome of `seed`. It gets its own process, so that no static variable has a history.
fn run_child(seed: u64) -> anyhow::Result<String> {
    let directory = tempfile::Builder::new()
        .prefix("clast-simulation-")
        .tempdir_in("/dev/shm")?;
    let output = Command::new("/proc/self/exe")
        .args(std::env::args_os().skip(1))
        .arg(format!("--child-seed={seed}"))
        .current_dir(&directory)
        .stderr(Stdio::inherit())
        .output()?;
    anyhow::ensure!(!output.stdout.is_empty(), "{}", output.status);
    Ok(String::from_utf8(output.stdout)?)
}
