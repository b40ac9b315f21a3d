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
