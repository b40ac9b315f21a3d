//! The cluster of one schedule, and the operations that faults are built from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clast_client::{Client, ClientConfig};
use clast_codec::Profile;
use procfs::process::Process;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::history::History;
use super::reports::RaftGroup;
use super::shim::{Machine, compile_shim};
use super::workload::{BUCKET, Workload};
use super::{Counts, FaultKind, LinkRule, Schedule};
use crate::TestCluster;
use crate::process::{Signal, send_signal};

const GATEWAY_COUNT: usize = 3;
/// Longer than a gateway's own timeouts, so that its late responses are recorded.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// A gateway does not listen while another fault leaves the `cluster` group without a quorum.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(30);
const EXEC_TIMEOUT: Duration = Duration::from_secs(5);
/// Separates the log lines of a restarted process from those of its predecessor.
const RESTART_MARKER: &str = "--- restarted by the fault harness ---\n";

pub(super) struct Testbed {
    pub cluster: TestCluster,
    pub profile: Profile,
    /// File bytes per volume.
    pub volume_size: u64,
    pub workload: Arc<Workload>,
    pub nodes: Vec<String>,
    pub gateways: Vec<String>,
    pub counts: Counts,
    /// Processes that a fault of the current round has chosen. No other fault chooses them.
    pub reserved: BTreeSet<String>,
    /// Nodes that may have lost slots since the cluster was last healthy.
    pub damaged: BTreeSet<String>,
    pub duplicated_gateways: BTreeSet<String>,
    /// Nodes whose Raft files the current round has damaged.
    pub nodes_with_raft_rot: Vec<String>,
    /// A volume that counts as healthy although one of its records cannot be repaired.
    pub undecodable_volume: Option<u64>,
    pub last_round: Vec<FaultKind>,
    /// The length up to which each log has been checked.
    pub log_offsets: BTreeMap<String, usize>,
    /// The last known state.
    pub raft_groups: Vec<RaftGroup>,
    /// The receivers and the rule of each network fault.
    link_rules: BTreeMap<usize, (Vec<String>, LinkRule)>,
}

impl Testbed {
    pub async fn start(schedule: &Schedule) -> anyhow::Result<Self> {
        // Both layouts can still place a volume without one site, or without `tolerance` nodes.
        let (profile_name, node_count, site_count, volume_size) = match schedule.profile {
            Profile::SMALL => ("small", 16, 4, 4 << 20),
            _ => ("default", 60, 6, 32 << 20),
        };
        let nodes: Vec<_> = (0..node_count)
            .map(|index| format!("node-{index}"))
            .collect();
        let gateways: Vec<_> = (0..GATEWAY_COUNT)
            .map(|index| format!("gateway-{index}"))
            .collect();
        let mut cluster = TestCluster::new(&schedule.program);
        let shim_path = compile_shim(cluster.directory())?;
        cluster.set_variable("LD_PRELOAD", &shim_path);
        cluster.set_variable(
            "CLAST_ENCRYPT_LOOPBACK",
            (schedule.seed % 7 == 6).to_string(),
        );
        for name in nodes.iter().chain(&gateways) {
            Machine::new(cluster.directory(), name).create_control_file()?;
        }
        let options = format!(
            "--profile {profile_name} --nodes {node_count} --sites {site_count} --gateways {GATEWAY_COUNT} \
             --volume-size {volume_size} --repair-delay 1s --site-outage-delay 4s \
             --cache-size {} --repair-mode {}",
            if schedule.seed % 5 == 4 { "16MiB" } else { "0" },
            if schedule.seed % 3 == 2 {
                "fresh"
            } else {
                "systematic"
            },
        );
        cluster.create_processes(&Vec::from_iter(options.split(' ')));
        let create_client = |index| {
            Client::new(ClientConfig {
                timeout: REQUEST_TIMEOUT,
                ..cluster.create_client(index).config().clone()
            })
        };
        let clients = (0..GATEWAY_COUNT)
            .map(create_client)
            .collect::<Result<Vec<_>, _>>()?;
        crate::wait_until("the bucket is created", async || {
            clients[0].create_bucket(BUCKET).await.is_ok()
        })
        .await;
        let history = History::create(&cluster.directory().join("logs/history.jsonl"))?;
        Ok(Self {
            cluster,
            profile: schedule.profile,
            volume_size,
            workload: Workload::new(history, clients),
            nodes,
            gateways,
            counts: Counts::default(),
            reserved: BTreeSet::new(),
            damaged: BTreeSet::new(),
            duplicated_gateways: BTreeSet::new(),
            nodes_with_raft_rot: Vec::new(),
            undecodable_volume: None,
            last_round: Vec::new(),
            log_offsets: BTreeMap::new(),
            raft_groups: Vec::new(),
            link_rules: BTreeMap::new(),
        })
    }

    pub fn list_processes(&self) -> Vec<String> {
        [&self.nodes[..], &self.gateways].concat()
    }

    pub fn get_machine(&self, name: &str) -> Machine {
        Machine::new(self.cluster.directory(), name)
    }

    pub fn get_log_path(&self, name: &str) -> PathBuf {
        self.cluster.directory().join(format!("logs/{name}.log"))
    }

    /// Returns what `name` has logged since its last start.
    pub fn read_current_log(&self, name: &str) -> std::io::Result<String> {
        let mut log = fs::read_to_string(self.get_log_path(name))?;
        Ok(log.split_off(log.rfind(RESTART_MARKER).unwrap_or(0)))
    }

    /// Runs the CLI and records its output in the history. Dropping the future kills the command.
    pub async fn run_command(&self, arguments: &[&str], limit: Duration) -> anyhow::Result<Output> {
        let (history, command_line) = (&self.workload.history, arguments.join(" "));
        history.record_note(format!("run `{command_line}`"));
        let mut command = Command::from(self.cluster.create_command(arguments));
        let output = timeout(limit, command.kill_on_drop(true).output())
            .await
            .with_context(|| format!("`{command_line}` does not end within {limit:?}"))??;
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        let words = Vec::from_iter(stdout.split_whitespace());
        history.record_note(format!("{}: {stderr} {}", output.status, words.join(" ")));
        Ok(output)
    }

    /// Reserves up to `count` random `candidates` that are not reserved yet.
    pub fn reserve_victims(
        &mut self,
        mut candidates: Vec<String>,
        count: usize,
        rng: &mut StdRng,
    ) -> Vec<String> {
        candidates.shuffle(rng);
        let victims: Vec<_> = candidates
            .into_iter()
            .filter(|name| self.reserved.insert(name.clone()))
            .take(count)
            .collect();
        self.workload
            .history
            .record_note(format!("victims {}", victims.join(" ")));
        victims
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
            let losses = self
                .get_machine(name)
                .drop_unsynced_writes(is_partial, rng)?;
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

    /// Applies `rule` to what `receivers` receive, and returns an ID for [`Self::remove_link_rule`].
    pub fn add_link_rule(&mut self, receivers: &[String], rule: LinkRule) -> usize {
        let id = self.link_rules.last_key_value().map_or(0, |(id, _)| id + 1);
        self.link_rules.insert(id, (receivers.to_vec(), rule));
        self.publish_link_rules(receivers);
        id
    }

    pub fn block_links(&mut self, senders: &[String], receivers: &[String]) -> usize {
        self.add_link_rule(
            receivers,
            LinkRule {
                senders: senders.to_vec(),
                is_blocked: true,
                ..LinkRule::default()
            },
        )
    }

    pub fn remove_link_rule(&mut self, id: usize) {
        let (receivers, _) = self.link_rules.remove(&id).expect("the rule exists");
        self.publish_link_rules(&receivers);
    }

    fn publish_link_rules(&self, names: &[String]) {
        for name in names {
            let rules = self
                .link_rules
                .values()
                .filter(|(receivers, _)| receivers.contains(name));
            self.cluster
                .set_fault(name, "network", Vec::from_iter(rules.map(|(_, rule)| rule)));
        }
    }

    /// Starts a process with the configuration of `name` and with `options`, which take precedence.
    /// It runs without the shim, and its log is that of `NAME-extra`.
    pub fn spawn_extra_process(&self, name: &str, options: &[&str]) -> anyhow::Result<Child> {
        let (role, _) = name
            .split_once('-')
            .context("a process name starts with its role")?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path(&format!("{name}-extra")))?;
        let mut command = Command::new(self.cluster.program());
        command
            .args([role, "--config", &format!("config/{name}.toml")])
            .args(options);
        Ok(command
            .current_dir(self.cluster.directory())
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?)
    }

    /// Moves the logs and the history out of the cluster's directory, adds the current reports, and
    /// returns their new directory.
    pub async fn preserve_logs(&self, seed: u64) -> anyhow::Result<PathBuf> {
        let directory = self
            .cluster
            .directory()
            .with_extension(format!("seed-{seed}.logs"));
        fs::rename(self.cluster.directory().join("logs"), &directory)?;
        for path in ["status", "volumes"] {
            let request = self.query_gateways::<serde_json::Value>(path, &[]);
            if let Ok(Ok(report)) = timeout(LAST_REPORT_TIMEOUT, request).await {
                fs::write(
                    directory.join(path).with_extension("json"),
                    report.to_string(),
                )?;
            }
        }
        Ok(directory)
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
