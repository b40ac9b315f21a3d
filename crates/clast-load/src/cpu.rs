//! The CPU time of local processes.

use procfs::process::Process;

/// Returns the user and system CPU time of `pid` in seconds, or `None` if it does not exist.
fn get_cpu_seconds(pid: i32) -> Option<f64> {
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
