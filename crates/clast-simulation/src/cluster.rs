//! Starts and stops the nodes and gateways of a simulated cluster, and elects its leaders.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use clast_authority::Authority;
use clast_codec::{LayoutKind, Profile};
use clast_gateway::status::StartupMonitor;
use clast_gateway::{Gateway, GatewayConfig, UnregisteredGateway};
use clast_harness::faults::{History, ViolationKind};
use clast_node::{StorageNode, run_simulated_node};
use clast_planner::repair::RepairMode;
use clast_planner::{RangeSet, SlotFileId, VolumeId};
use clast_protocol::Probe;
use clast_raft::RaftClient;
use clast_raft::simulation::SimulatedGroups;
use clast_rpc::{Bundle, Client, Payload, Peer, Role, Router};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::network;
use crate::observer::Observer;
use crate::process::Process;
use crate::random::{choose_item, draw_duration};

/// Small, so that a file of several stripes costs little CPU time.
pub const CHUNK_SIZE: u64 = 8 << 10;
pub const MIN_PART_SIZE: u64 = CHUNK_SIZE * 5 / 4;
/// The temporary directory, under a name that is the same in every run. Reports contain paths.
const ROOT_DIRECTORY: &str = "/proc/self/cwd";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

/// The settings that differ between schedules.
#[derive(Debug)]
pub struct Parameters {
    node_count: usize,
    site_count: usize,
    gateway_count: usize,
    shard_count: u32,
    volume_size: u64,
    cache_size: u64,
    repair_delay: Duration,
    repair_mode: RepairMode,
    /// Volumes have no grid in two sites, or where `repair_mode` is fresh.
    layout: LayoutKind,
    /// Whether the first gateway's repairs are fresh, so that it opens no grid when the others do.
    has_fresh_gateway: bool,
}

impl Parameters {
    pub fn draw(rng: &mut StdRng) -> Self {
        let layout_choice = StdRng::from_rng(&mut rng.clone()).random_range(0..4);
        Self {
            layout: if layout_choice == 0 {
                LayoutKind::Groups
            } else {
                LayoutKind::Grid
            },
            has_fresh_gateway: layout_choice == 1,
            node_count: rng.random_range(12..=14),
            site_count: 2 * rng.random_range(1..=2),
            gateway_count: rng.random_range(2..=3),
            shard_count: rng.random_range(1..=2),
            volume_size: CHUNK_SIZE << rng.random_range(6..=10),
            cache_size: if rng.random_bool(0.25) { 1 << 30 } else { 0 },
            repair_delay: Duration::from_secs(rng.random_range(1..=15)),
            repair_mode: if rng.random() {
                RepairMode::Systematic
            } else {
                RepairMode::Fresh
            },
        }
    }

    fn get_site(&self, index: usize) -> String {
        format!("site-{}", index % self.site_count)
    }
}

pub struct Cluster {
    pub profile: Profile,
    pub nodes: Vec<String>,
    pub gateways: Vec<String>,
    pub groups: Arc<SimulatedGroups>,
    pub history: History,
    pub observer: Observer,
    /// The nodes whose slot files may differ from the volume table until the cluster has healed.
    pub damaged_nodes: RefCell<BTreeSet<String>>,
    /// The nodes whose records were ever corrupted.
    pub corrupted_nodes: RefCell<BTreeSet<String>>,
    /// The ranges that were marked as unreferenced and undecodable when `cluster` was lost.
    pub unreferenced_holes: RefCell<BTreeMap<VolumeId, RangeSet>>,
    /// The committed length of each volume when `cluster` was lost, until its recovery.
    pub lost_lengths: RefCell<BTreeMap<VolumeId, u64>>,
    /// The nodes that may be quarantined.
    pub dishonest_nodes: RefCell<BTreeSet<String>>,
    /// When a node was last killed or a slot file damaged.
    pub last_loss_time: Cell<Duration>,
    /// Whether keys may be absent, or have an outdated revision, until absent holders return.
    pub has_accepted_loss: Cell<bool>,
    /// The volumes that the operator has finalized. A later recovery can lose that.
    pub finalized_volumes: RefCell<BTreeSet<VolumeId>>,
    parameters: Parameters,
    planted_bug: Option<String>,
    authority: Authority,
    client: Client,
    processes: RefCell<BTreeMap<String, Process>>,
    serving_gateways: RefCell<BTreeMap<String, (Process, Weak<Gateway>)>>,
}

pub fn get_data_directory(name: &str) -> PathBuf {
    Path::new(ROOT_DIRECTORY).join(name)
}

/// The address is only a key of the simulated network.
fn get_address(node_index: usize) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 1 + node_index as u16).into()
}

impl Cluster {
    /// Starts all processes. The cluster lasts until the program exits.
    pub fn start(
        parameters: Parameters,
        planted_bug: Option<String>,
    ) -> anyhow::Result<&'static Self> {
        let small = Profile::SMALL;
        let profile = Profile::new(
            small.symbol_count(),
            small.group_count(),
            small.min_group_size(),
            small.tolerance(),
            CHUNK_SIZE as usize,
        )?;
        let list_names =
            |role, count| Vec::from_iter((0..count).map(|index| format!("{role}-{index}")));
        let nodes = list_names("node", parameters.node_count);
        let members = (nodes.iter().enumerate())
            .map(|(index, name)| (name.clone(), parameters.get_site(index), get_address(index)));
        let machines = clast_metadata::create_machines(profile);
        let groups = SimulatedGroups::new(
            ROOT_DIRECTORY.as_ref(),
            &machines,
            parameters.shard_count,
            members,
        );
        let layout = profile
            .get_layout(parameters.layout)
            .expect("the small code has every layout");
        let authority = Authority::generate(layout, parameters.shard_count)?;
        let observer = authority.issue(Role::Gateway, "observer", &parameters.get_site(0))?;
        let cluster: &Self = Box::leak(Box::new(Self {
            profile,
            nodes,
            gateways: list_names("gateway", parameters.gateway_count),
            observer: Observer::new(groups.clone(), observer.identity().clone()),
            groups,
            history: History::create(&Path::new(ROOT_DIRECTORY).join("history.jsonl"))?,
            damaged_nodes: RefCell::default(),
            corrupted_nodes: RefCell::default(),
            unreferenced_holes: RefCell::default(),
            lost_lengths: RefCell::default(),
            dishonest_nodes: RefCell::default(),
            last_loss_time: Cell::default(),
            has_accepted_loss: Cell::default(),
            finalized_volumes: RefCell::default(),
            parameters,
            planted_bug,
            authority,
            client: Client::new(&observer, Default::default()),
            processes: RefCell::default(),
            serving_gateways: RefCell::default(),
        }));
        cluster.start_processes(&cluster.nodes);
        cluster.start_processes(&cluster.gateways);
        spawn_local(cluster.replace_failed_leaders());
        Ok(cluster)
    }

    /// Returns the latest process with `name`.
    pub fn get_process(&self, name: &str) -> Process {
        self.processes.borrow()[name]
    }

    pub fn spawn_process(&self, name: &str) -> Process {
        let faults =
            json!({"disk_space": [1_u64 << 40, 1_u64 << 39], "min_part_size": MIN_PART_SIZE});
        let process = Process::spawn(name, faults);
        if let Some(bug) = &self.planted_bug {
            process.set_fault(bug, Some(true.into()));
        }
        self.processes.borrow_mut().insert(name.to_owned(), process);
        process
    }

    pub fn start_processes(&'static self, names: &[String]) {
        tracing::info!(?names, "starting");
        for name in names {
            let process = self.spawn_process(name);
            let find_index = |names: &[String]| names.iter().position(|other| other == name);
            let (node_index, gateway_index) = (find_index(&self.nodes), find_index(&self.gateways));
            spawn_local(async move {
                let result = match (node_index, gateway_index) {
                    (Some(index), _) => self.run_node(process, index).await,
                    (_, index) => {
                        self.run_gateway(process, index.expect("unknown name"))
                            .await
                    }
                };
                if let Err(error) = result {
                    let message = format!("{} exited: {error:#}", process.name());
                    self.history
                        .record_violation(ViolationKind::Misbehaviour.with_message(message));
                }
            });
        }
        self.update_voters();
    }

    pub fn kill_processes(&self, names: &[String]) {
        tracing::info!(?names, "killing");
        for name in names {
            self.get_process(name).kill();
            if self.nodes.contains(name) {
                self.last_loss_time.set(self.history.get_time());
            }
        }
        self.update_voters();
    }

    /// Records that the slot files of `names` may now be wrong.
    pub fn record_damage(&self, names: &[String]) {
        self.damaged_nodes
            .borrow_mut()
            .extend(names.iter().cloned());
        self.last_loss_time.set(self.history.get_time());
    }

    pub fn create_gateway_config(&self, index: usize) -> anyhow::Result<GatewayConfig> {
        let bundle = self.issue_bundle(Role::Gateway, &self.gateways[index], index)?;
        let mut config = GatewayConfig::new(bundle, self.list_seeds());
        config.cache_size = self.parameters.cache_size;
        // Spool files use tokio's blocking pool.
        config.spool_size = Some(0);
        config.volume_size = self.parameters.volume_size;
        config.repair_delay = self.parameters.repair_delay;
        config.site_outage_delay = 2 * self.parameters.repair_delay;
        config.repair_mode = match self.parameters.has_fresh_gateway && index == 0 {
            true => RepairMode::Fresh,
            false => self.parameters.repair_mode,
        };
        Ok(config)
    }

    /// Runs `request` in the gateway with `index`, as its front end would.
    pub async fn call_gateway<T: Send + 'static, F>(
        &self,
        index: usize,
        request: impl FnOnce(Arc<Gateway>) -> F + Send + 'static,
    ) -> anyhow::Result<T>
    where
        F: Future<Output = anyhow::Result<T>> + Send,
    {
        let entry = self
            .serving_gateways
            .borrow()
            .get(&self.gateways[index])
            .cloned();
        let (process, gateway) = entry.context("the gateway has not started")?;
        let response = process.spawn_task(async move {
            let gateway = gateway.upgrade().context("the gateway has stopped")?;
            timeout(REQUEST_TIMEOUT, request(gateway)).await?
        });
        timeout(REQUEST_TIMEOUT, response)
            .await?
            .context("the gateway is not running")?
    }

    /// Fails unless every node is ready, and returns the slot files that they report as lost.
    pub async fn probe_nodes(&self) -> anyhow::Result<Vec<SlotFileId>> {
        let probes = self.nodes.iter().enumerate().map(async |(index, name)| {
            let peer = Peer::from_seed(get_address(index));
            let (report, _) = self
                .client
                .call(&peer, &Probe, Payload::empty(), REQUEST_TIMEOUT)
                .await?;
            anyhow::ensure!(report.ready, "{name} is not ready");
            Ok(report.lost_slots)
        });
        Ok(futures::future::try_join_all(probes).await?.concat())
    }

    /// Returns the index of a gateway that is running, if there is one.
    pub fn choose_gateway(&self) -> usize {
        let is_running = |&index: &usize| self.get_process(&self.gateways[index]).is_running();
        choose_item((0..self.gateways.len()).filter(is_running)).unwrap_or(0)
    }

    /// Returns a node that is running and reachable.
    pub fn choose_available_node(&self) -> &String {
        choose_item(self.nodes.iter().filter(|name| self.is_available(name)))
            .unwrap_or(&self.nodes[0])
    }

    /// Voters are replaced at once, so only a disaster costs a group its quorum.
    fn update_voters(&self) {
        self.groups
            .set_voters(|name| self.get_process(name).is_alive());
    }

    fn is_available(&self, name: &str) -> bool {
        self.get_process(name).is_running() && !network::is_partitioned(name)
    }

    async fn replace_failed_leaders(&self) {
        loop {
            for group in self.groups.list_groups() {
                if !(self.groups.get_leader(group)).is_some_and(|name| self.is_available(&name)) {
                    self.groups.set_leader(group, self.choose_available_node());
                }
            }
            sleep(draw_duration(1.0..6.0)).await;
        }
    }

    fn list_seeds(&self) -> Vec<SocketAddr> {
        (0..self.nodes.len()).map(get_address).collect()
    }

    /// A bundle holds the state of its process, so each process needs its own.
    fn issue_bundle(&self, role: Role, name: &str, index: usize) -> anyhow::Result<Bundle> {
        let bundle = self
            .authority
            .issue(role, name, &self.parameters.get_site(index))?;
        // A node's own store would block this thread until another one has written the activation.
        bundle.active_format().attach_store(|_, _| ());
        Ok(bundle)
    }

    /// Succeeds when `process` is killed.
    async fn run_node(&self, process: Process, index: usize) -> anyhow::Result<()> {
        let bundle = self.issue_bundle(Role::Node, &self.nodes[index], index)?;
        let (groups, seeds, address) = (self.groups.clone(), self.list_seeds(), get_address(index));
        let directories = [get_data_directory(&self.nodes[index])];
        let task = process.spawn_task(async move {
            let client = Client::new(&bundle, Default::default());
            let raft = RaftClient::new(client.clone(), &bundle, seeds, None);
            let node = StorageNode::open(bundle.clone(), client, &directories).await?;
            let mut router = Router::new();
            groups.register_methods(&bundle, raft.clone(), &mut router);
            let serve = |router| network::add_listener(address, bundle, router);
            Ok(run_simulated_node(node, raft, address, router, serve).await?)
        });
        task.await.unwrap_or(Ok(()))
    }

    /// Succeeds when `process` is killed, or has restarted itself as the program does after a recovery.
    async fn run_gateway(&'static self, process: Process, index: usize) -> anyhow::Result<()> {
        let (config, name) = (self.create_gateway_config(index)?, &self.gateways[index]);
        let start = process.spawn_task(async move {
            let monitor = StartupMonitor::new(&config);
            UnregisteredGateway::connect(config, &monitor)
                .await?
                .register()
                .await
        });
        let Some(gateway) = start.await.transpose()? else {
            return Ok(());
        };
        (self.serving_gateways.borrow_mut())
            .insert(name.clone(), (process, Arc::downgrade(&gateway)));
        let stop = process.spawn_task(async move {
            gateway.wait_until_stopped().await;
            gateway.needs_restart()
        });
        if let Some(needs_restart) = stop.await.filter(|_| process.is_alive()) {
            anyhow::ensure!(needs_restart, "the gateway has stopped");
            process.kill();
            self.start_processes(std::slice::from_ref(name));
        }
        Ok(())
    }
}
