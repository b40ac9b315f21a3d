//! Starts, kills and pauses the servers of a testbed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use procfs::process::Process;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::time::sleep;

use super::testbed::Testbed;
use crate::process::{Signal, send_signal};

/// A gateway does not listen while another fault leaves the `cluster` group without a quorum.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(30);
const EXEC_TIMEOUT: Duration = Duration::from_secs(5);
/// Separates the log lines of a restarted process from those of its predecessor.
const RESTART_MARKER: &str = "--- restarted by the fault harness ---\n";

impl Testbed {
    /// Returns what `name` has logged since its last start.
    pub fn read_current_log(&self, name: &str) -> std::io::Result<String> {
        let mut log = fs::read_to_string(self.get_log_path(name))?;
        Ok(log.split_off(log.rfind(RESTART_MARKER).unwrap_or(0)))
    }

    /// Returns those of `names` that have not exited.
    pub fn find_running(&self, names: &[String]) -> BTreeMap<String, Process> {
        let file = self.cluster.load_cluster_file();
        file.iter_pids()
            .filter(|(name, _)| names.iter().any(|other| other == name))
            .filter_map(|(name, pid)| Some((name.to_owned(), Process::new(pid).ok()?)))
            // A zombie has no command line, and a process that reuses the ID has another.
            .filter(|(name, process)| {
                let config_path = self.cluster.directory().join(format!("config/{name}.toml"));
                let config_path = config_path.canonicalize().unwrap_or(config_path);
                read_last_argument(process).is_some_and(|last| config_path.as_os_str() == &*last)
            })
            .collect()
    }

    /// Sends SIGKILL to `names` and returns those that were running.
    pub fn kill_processes(&self, names: &[String]) -> Vec<String> {
        let running = Vec::from_iter(self.find_running(names).into_keys());
        if !running.is_empty() {
            self.workload
                .history
                .record_note(format!("kill {}", running.join(" ")));
            self.cluster.run_dev("kill", &running);
        }
        running
    }

    /// Kills `names` and deletes their data directories.
    pub fn wipe_nodes(&mut self, names: &[String]) -> std::io::Result<()> {
        self.kill_processes(names);
        self.workload
            .history
            .record_note(format!("wipe {}", names.join(" ")));
        self.damaged.extend(names.iter().cloned());
        names
            .iter()
            .try_for_each(|name| self.get_machine(name).wipe_disk())
    }

    /// Starts those of `names` that have exited. The health check reports one that exits again.
    pub fn start_processes(&self, names: &[String]) {
        self.start_with_variables(names, &[]);
    }

    /// Like [`Self::start_processes`], with environment `variables` that override the configuration.
    pub fn start_with_variables(&self, names: &[String], variables: &[(&str, &str)]) {
        let running = self.find_running(names);
        for name in names.iter().filter(|name| !running.contains_key(*name)) {
            self.workload.history.record_note(format!("start {name}"));
            File::options()
                .append(true)
                .open(self.get_log_path(name))
                .and_then(|mut log| log.write_all(RESTART_MARKER.as_bytes()))
                .expect("cannot append to a server's log");
        }
        let directory = self.cluster.directory().to_string_lossy();
        let mut command = self
            .cluster
            .create_command(&["dev", "start", "--dir", &directory])
            .args(names)
            .envs(variables.iter().copied())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .expect("cannot start the CLI");
        let deadline = Instant::now() + LISTEN_TIMEOUT;
        while let Ok(None) = command.try_wait() {
            if Instant::now() > deadline && self.find_running(names).len() == names.len() {
                let _ = command.kill();
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    pub fn signal_processes(&self, names: &[String], signal: Signal) {
        for process in self.find_running(names).values() {
            // The process may have exited since.
            let _ = send_signal(process.pid, signal);
        }
    }

    /// Copies the disk of a running node at one instant.
    pub async fn save_image(&self, name: &String) -> anyhow::Result<()> {
        let names = std::slice::from_ref(name);
        self.signal_processes(names, Signal::STOP);
        let is_active = |process: &Process| {
            process
                .tasks()
                .into_iter()
                .flatten()
                .flatten()
                .any(|task| task.stat().is_ok_and(|stat| stat.state != 'T'))
        };
        while self.find_running(names).values().any(is_active) {
            sleep(Duration::from_millis(5)).await;
        }
        let result = self.get_machine(name).save_image();
        self.signal_processes(names, Signal::CONT);
        result
    }

    /// Kills `names` during a burst of writes, drops their unsynced writes, and returns those that were running.
    pub async fn cut_power(
        &mut self,
        names: &[String],
        rng: &mut StdRng,
    ) -> anyhow::Result<Vec<String>> {
        self.workload.spawn_burst();
        sleep(Duration::from_millis(rng.random_range(50..300))).await;
        let killed = self.kill_processes(names);
        let is_partial = rng.random();
        for name in &killed {
            let losses = self.drop_unsynced_writes(name, is_partial, rng)?;
            self.workload
                .history
                .record_note(format!("power loss of {name}: {losses:?}"));
            self.counts
                .add_observations("slot writes dropped by power loss", losses.slot_write_count);
            self.counts
                .add_observations("Raft writes dropped by power loss", losses.raft_write_count);
            self.counts.add_observations(
                "directory entries dropped by power loss",
                losses.entry_count,
            );
        }
        Ok(killed)
    }
}

/// The command line is also empty for a moment while a gateway restarts itself with `exec`.
fn read_last_argument(process: &Process) -> Option<String> {
    let deadline = Instant::now() + EXEC_TIMEOUT;
    loop {
        let argument = process.cmdline().ok()?.pop();
        if argument.is_some() || !process.is_alive() || Instant::now() > deadline {
            return argument;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}
