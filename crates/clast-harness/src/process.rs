//! Signals to, and resource use of, local processes.

use anyhow::Context;
use procfs::process::{FDTarget, Process};
use rustix::process::Pid;
pub use rustix::process::Signal;

/// Sends `signal` to the process `pid`.
pub fn send_signal(pid: i32, signal: Signal) -> anyhow::Result<()> {
    let target = Pid::from_raw(pid.max(0)).with_context(|| format!("invalid process ID {pid}"))?;
    rustix::process::kill_process(target, signal)
        .with_context(|| format!("cannot signal process {pid}"))
}

/// Returns the user and system CPU time of `pid` in seconds, or `None` if it does not exist.
pub fn get_cpu_seconds(pid: i32) -> Option<f64> {
    let stat = Process::new(pid).ok()?.stat().ok()?;
    Some((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// Accumulates the CPU time of a set of processes. A process that exits counts up to its last sample.
pub struct CpuMeter {
    last_samples: Vec<(i32, f64)>,
    total_seconds: f64,
}

impl CpuMeter {
    /// Starts measuring those of `pids` that exist.
    pub fn start(pids: &[i32]) -> Self {
        let last_samples = pids
            .iter()
            .filter_map(|&pid| Some((pid, get_cpu_seconds(pid)?)))
            .collect();
        Self {
            last_samples,
            total_seconds: 0.0,
        }
    }

    /// Returns the CPU seconds used since the start, or `None` if no process is measured.
    pub fn sample_seconds(&mut self) -> Option<f64> {
        for (pid, last_sample) in &mut self.last_samples {
            if let Some(sample) = get_cpu_seconds(*pid) {
                self.total_seconds += sample - std::mem::replace(last_sample, sample);
            }
        }
        (!self.last_samples.is_empty()).then_some(self.total_seconds)
    }
}

/// The memory and file descriptors of a set of processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResourceUsage {
    /// The sum of the resident set sizes, without file mappings such as the shared code.
    pub anonymous_bytes: u64,
    /// The number of open file descriptors, except those of existing slot files, which nodes cache
    /// up to a limit.
    pub descriptor_count: u64,
}

/// Sums the current resource use of `pids`, all of which must exist.
pub fn measure_resources(pids: impl IntoIterator<Item = i32>) -> anyhow::Result<ResourceUsage> {
    let mut usage = ResourceUsage::default();
    for pid in pids {
        let process = Process::new(pid)?;
        let pages = process.statm()?;
        usage.anonymous_bytes += (pages.resident - pages.shared) * procfs::page_size();
        usage.descriptor_count += process
            .fd()?
            .flatten()
            .filter(|descriptor| !is_slot_file(&descriptor.target))
            .count() as u64;
    }
    Ok(usage)
}

fn is_slot_file(target: &FDTarget) -> bool {
    matches!(target, FDTarget::Path(path) if path.extension() == Some("slot".as_ref()))
}
