//! The cluster of one schedule, and the operations that faults are built from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clast_client::{Client, ClientConfig};
use clast_codec::Profile;
use procfs::process::Process;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::de::DeserializeOwned;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use super::history::History;
use super::reports::{RaftGroup, Status};
use super::shim::{Machine, compile_shim};
use super::workload::{BUCKET, Workload};
use super::{Counts, LinkRule, Schedule};
use crate::TestCluster;
use crate::process::{Signal, send_signal};

const GATEWAY_COUNT: usize = 3;
/// Longer than a gateway's own timeouts, so that its late responses are recorded.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// Separates the log lines of a restarted process from those of its predecessor.
const RESTART_MARKER: &str = "--- restarted by the fault harness ---\n";

pub(super) struct Testbed {
    pub cluster: TestCluster,
    pub profile: Profile,
    pub workload: Arc<Workload>,
    pub nodes: Vec<String>,
    pub gateways: Vec<String>,
    pub counts: Counts,
    /// Processes that a fault of the current round has chosen. No other fault chooses them.
    pub reserved: BTreeSet<String>,
    /// Nodes that may have lost slots since the cluster was last healthy.
    pub damaged: BTreeSet<String>,
    pub duplicated_gateways: BTreeSet<String>,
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
            Profile::SMALL => ("small", 16, 4, "4MiB"),
            _ => ("default", 60, 6, "32MiB"),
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
        for name in nodes.iter().chain(&gateways) {
            Machine::new(cluster.directory(), name).create_control_file()?;
        }
        let options = format!(
            "--profile {profile_name} --nodes {node_count} --sites {site_count} --gateways {GATEWAY_COUNT} \
             --volume-size {volume_size} --repair-delay 1s --site-outage-delay 4s \
             --cache-size {} --repair-mode {} --encrypt-loopback={}",
            if schedule.seed % 5 == 4 { "16MiB" } else { "0" },
            if schedule.seed % 3 == 2 {
                "fresh"
            } else {
                "systematic"
            },
            schedule.seed % 7 == 6,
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
            workload: Workload::new(history, clients),
            nodes,
            gateways,
            counts: Counts::default(),
            reserved: BTreeSet::new(),
            damaged: BTreeSet::new(),
            duplicated_gateways: BTreeSet::new(),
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

    /// Fetches an admin report from the gateway that answers first.
    pub async fn fetch_report<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let requests = self
            .workload
            .clients
            .iter()
            .map(|client| Box::pin(client.get_report(path, &[])));
        Ok(
            timeout(REPORT_TIMEOUT, futures::future::select_ok(requests))
                .await??
                .0,
        )
    }

    /// Returns the current Raft groups, or the last known ones if no gateway answers.
    pub async fn get_raft_groups(&mut self) -> Vec<RaftGroup> {
        if let Ok(status) = self.fetch_report::<Status>("status").await {
            self.raft_groups = status.raft_groups;
        }
        self.raft_groups.clone()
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
                process.cmdline().is_ok_and(|arguments| {
                    arguments
                        .last()
                        .is_some_and(|last| config_path.as_os_str() == last.as_str())
                })
            })
            .collect()
    }

    /// Sends SIGKILL to `names` and returns those that were running.
    pub fn kill_processes(&self, names: &[String]) -> Vec<String> {
        let running = Vec::from_iter(self.find_running(names).into_keys());
        if !running.is_empty() {
            self.cluster.run_dev("kill", &running);
        }
        running
    }

    /// Starts those of `names` that have exited. The health check reports one that exits again.
    pub fn start_processes(&self, names: &[String]) {
        let running = self.find_running(names);
        for name in names.iter().filter(|name| !running.contains_key(*name)) {
            File::options()
                .append(true)
                .open(self.get_log_path(name))
                .and_then(|mut log| log.write_all(RESTART_MARKER.as_bytes()))
                .expect("cannot append to a server's log");
        }
        let directory = self.cluster.directory().to_string_lossy();
        let arguments = ["dev", "start", "--dir", &directory]
            .into_iter()
            .chain(names.iter().map(String::as_str));
        self.cluster.try_command(&Vec::from_iter(arguments));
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
            if let Ok(report) = self.fetch_report::<serde_json::Value>(path).await {
                fs::write(
                    directory.join(path).with_extension("json"),
                    report.to_string(),
                )?;
            }
        }
        Ok(directory)
    }
}
