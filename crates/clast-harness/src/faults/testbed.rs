//! The cluster of one schedule, and the operations that faults are built from.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Output;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use clast_client::{Client, ClientConfig};
use clast_codec::Profile;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::disk_outages::Disk;
use super::history::History;
use super::moves::Moves;
use super::reports::RaftGroup;
use super::retention::RetentionChecker;
use super::shim::{ControlField, DISK_COUNT, Machine, compile_shim};
use super::workload::{BUCKET, PendingUpload, TestFile, Workload};
use super::{Counts, FaultKind, LinkRule, Schedule};
use crate::TestCluster;

const GATEWAY_COUNT: usize = 3;
/// Longer than a gateway's own timeouts, so that its late responses are recorded.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct Testbed {
    pub cluster: TestCluster,
    pub profile: Profile,
    /// File bytes per volume.
    pub volume_size: u64,
    /// The completions whose gateway was killed in the current round.
    pub interrupted_completions: Vec<(TestFile, PendingUpload)>,
    pub workload: Arc<Workload>,
    pub retention: Arc<Mutex<RetentionChecker>>,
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
    /// The volumes that had a file on a node which was wiped after a recovery. A later recovery can lose
    /// their finalization.
    pub wiped_volumes: BTreeSet<u64>,
    /// Disks that the current round has left hung, dead or unmounted.
    pub unusable_disks: Vec<Disk>,
    /// Disks whose replacement an operator must confirm after the current round.
    pub replaced_disks: Vec<Disk>,
    pub moves: Moves,
    /// Nodes that have forged fragments. Only they may be quarantined.
    pub forgers: BTreeSet<String>,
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
        // Both clusters can still place a volume without one site, or without `tolerance` nodes.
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
        let mut kinds = schedule.rounds.iter().flatten().map(|fault| fault.kind);
        let has_late_mounts = kinds.clone().any(|kind| kind == FaultKind::LateMounts);
        if kinds.any(FaultKind::needs_several_disks) {
            for name in &nodes {
                let machine = Machine::new(cluster.directory(), name);
                machine.set_control(ControlField::DiskCount, DISK_COUNT as i64)?;
                machine.set_control(ControlField::MountsFirstDisk, has_late_mounts.into())?;
            }
        }
        let options = format!(
            "--profile {profile_name} --nodes {node_count} --sites {site_count} --gateways {GATEWAY_COUNT} \
             --volume-size {volume_size} --repair-delay 1s --site-outage-delay 4s \
             --cache-size {} --repair-mode {} --layout {}",
            if schedule.seed % 5 == 4 { "16MiB" } else { "0" },
            if schedule.has_fresh_repairs() {
                "fresh"
            } else {
                "systematic"
            },
            schedule.get_layouts()[0],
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
            retention: RetentionChecker::new(schedule.profile, cluster.directory()),
            cluster,
            profile: schedule.profile,
            volume_size,
            interrupted_completions: Vec::new(),
            workload: Workload::new(history, clients),
            nodes,
            gateways,
            counts: Counts::default(),
            reserved: BTreeSet::new(),
            damaged: BTreeSet::new(),
            duplicated_gateways: BTreeSet::new(),
            nodes_with_raft_rot: Vec::new(),
            undecodable_volume: None,
            wiped_volumes: BTreeSet::new(),
            unusable_disks: Vec::new(),
            replaced_disks: Vec::new(),
            moves: Moves::default(),
            forgers: BTreeSet::new(),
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
        for path in ["status", "volumes", "unreadable-files"] {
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
