//! A cluster with the small profile: 9 voters in 3 sites, and one catalog shard.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_authority::{Authority, IssueOptions};
use clast_raft::{
    Candidate, GroupAssessment, GroupDescription, GroupId, HostConfig, Machines, RaftClient,
    RaftError, RaftHost, Timing,
};
use clast_rpc::encoding::encode;
use clast_rpc::{
    Activation, Bundle, Client, FormatVersion, Identity, Role, Router, TransportConfig,
};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::machine::{KeyValueMachine, encode_put};

pub const CATALOG: GroupId = GroupId::Catalog(0);
pub const GROUPS: [GroupId; 2] = [GroupId::Cluster, CATALOG];
pub const VOTER_COUNT: usize = 9;
pub const SEED_COUNT: usize = 2;
pub const SITE_COUNT: usize = 3;
pub const RETAINED_ENTRY_COUNT: u64 = 16;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `probe` until it returns a value.
pub async fn wait_until<T>(description: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(
            start.elapsed() < TIMEOUT,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub fn parse_node_index(name: &str) -> usize {
    name.strip_prefix("node-").unwrap().parse().unwrap()
}

/// Lists the entries of `directory`, which has none if it does not exist.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = directory.read_dir().into_iter().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn bind_socket(port: u16) -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], port).into()).unwrap();
    socket
}

struct Node {
    bundle: Bundle,
    /// Bound but not listening, so that no other process is given the port while the node is down.
    reservation: TcpSocket,
    process: Option<(RaftHost, CancellationToken, JoinHandle<()>)>,
}

pub struct Cluster {
    pub client: RaftClient,
    pub timing: Timing,
    pub authority: Authority,
    nodes: Vec<Node>,
    seeds: Vec<SocketAddr>,
    gateway: Bundle,
    directory: TempDir,
}

impl Cluster {
    /// Creates the credentials of `node_count` nodes, and starts none.
    pub fn new(node_count: usize) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_env("CLAST_LOG");
        // Every test calls this, and only the first call succeeds.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .try_init();
        let authority = Authority::generate(clast_codec::Profile::SMALL.group_layout(), 1).unwrap();
        let create_node = |index| Node {
            bundle: authority
                .issue(
                    Role::Node,
                    &format!("node-{index}"),
                    &format!("site-{}", index % SITE_COUNT),
                )
                .unwrap(),
            reservation: bind_socket(0),
            process: None,
        };
        let nodes: Vec<_> = (0..node_count).map(create_node).collect();
        let seeds: Vec<_> = nodes[..SEED_COUNT]
            .iter()
            .map(|node| node.reservation.local_addr().unwrap())
            .collect();
        let gateway = authority.issue(Role::Gateway, "gateway", "site-0").unwrap();
        let directory = TempDir::new().unwrap();
        Self {
            client: create_client(&gateway, &seeds, &directory),
            timing: Timing {
                voter_replacement_delay: Duration::from_secs(3600),
                retained_entry_count: RETAINED_ENTRY_COUNT,
                cold_start_grace_period: Duration::from_secs(1),
                ..Timing::default()
            },
            authority,
            nodes,
            seeds,
            gateway,
            directory,
        }
    }

    /// Gives the stopped node at `index` a certificate without the right to vote.
    pub fn forbid_voting(&mut self, index: usize) {
        let bundle = &mut self.nodes[index].bundle;
        let Identity {
            role, name, site, ..
        } = bundle.identity();
        let options = IssueOptions {
            no_vote: true,
            ..IssueOptions::default()
        };
        *bundle = self
            .authority
            .issue_with_options(*role, name, site, options)
            .unwrap();
    }

    /// Starts every node that is not running, the seeds last, and registers all nodes.
    pub async fn bootstrap(mut self) -> Self {
        let stopped: Vec<_> = (0..self.nodes.len())
            .rev()
            .filter(|&index| self.nodes[index].process.is_none())
            .collect();
        self.start_nodes(stopped).await;
        join_all((0..self.nodes.len()).map(|index| self.register_node(index, true))).await;
        self.write_marker("bootstrapped").await;
        self
    }

    /// Activates the latest format on the gateway, whose next requests spread it.
    pub fn activate_format(&self) {
        let activation =
            Activation::sign(self.gateway.gateway_keys().unwrap(), FormatVersion::LATEST);
        self.gateway
            .active_format()
            .apply_activation(activation)
            .unwrap();
    }

    pub fn get_candidate(&self, index: usize) -> Candidate {
        let node = &self.nodes[index];
        Candidate {
            name: node.bundle.identity().name.clone(),
            site: node.bundle.identity().site.clone(),
            address: node.reservation.local_addr().unwrap(),
            is_up: node.process.is_some(),
            is_eligible: true,
            is_in_maintenance: false,
        }
    }

    pub async fn register_node(&self, index: usize, is_eligible: bool) {
        let candidate = Candidate {
            is_eligible,
            ..self.get_candidate(index)
        };
        self.put_value(
            GroupId::Cluster,
            &format!("node/{index}"),
            &encode(&candidate),
        )
        .await;
    }

    /// Opens all the nodes' stores first, so that they begin to answer together.
    pub async fn start_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        let opened = join_all(
            indices
                .into_iter()
                .map(async |index| (index, self.open_host(index).await)),
        )
        .await;
        for (index, (host, router)) in opened {
            let node = &mut self.nodes[index];
            let listener = bind_socket(node.reservation.local_addr().unwrap().port())
                .listen(128)
                .unwrap();
            let shutdown = CancellationToken::new();
            let server = clast_rpc::serve(
                listener,
                node.bundle.clone(),
                TransportConfig::default(),
                router,
                shutdown.clone(),
            );
            node.process = Some((host, shutdown, tokio::spawn(server)));
        }
    }

    async fn open_host(&self, index: usize) -> (RaftHost, Router) {
        let node = &self.nodes[index];
        let config = HostConfig {
            directory_error: None,
            directory: self.get_directory(index),
            advertised_address: node.reservation.local_addr().unwrap(),
            seeds: self.seeds.clone(),
            may_bootstrap: true,
            data: Default::default(),
            voter_count: VOTER_COUNT,
            timing: self.timing,
        };
        let machines = Machines {
            cluster: Arc::new(KeyValueMachine::new(&node.bundle.identity().name)),
            catalog: Arc::new(KeyValueMachine::new(&node.bundle.identity().name)),
        };
        let rpc = Client::new(&node.bundle, TransportConfig::default());
        let mut router = Router::new();
        (
            RaftHost::start(config, &node.bundle, rpc, machines, &mut router)
                .await
                .unwrap(),
            router,
        )
    }

    pub async fn stop_nodes(&mut self, indices: impl IntoIterator<Item = usize>) {
        let processes = indices
            .into_iter()
            .map(|index| self.nodes[index].process.take().unwrap());
        join_all(processes.map(async |(host, shutdown, server)| {
            shutdown.cancel();
            server.await.unwrap();
            host.shut_down().await;
        }))
        .await;
    }

    pub fn change_address(&mut self, index: usize) {
        self.nodes[index].reservation = bind_socket(0);
    }

    pub fn restart_client(&mut self) {
        self.client = create_client(&self.gateway, &self.seeds, &self.directory);
    }

    pub fn get_node_client(&self, index: usize) -> RaftClient {
        self.nodes[index].process.as_ref().unwrap().0.get_client()
    }

    pub fn count_copied_bytes(&self, index: usize) -> u64 {
        (self.nodes[index].process.as_ref()).map_or(0, |(host, ..)| host.count_copied_bytes())
    }

    /// Resolves when the Raft layer of a running node fails.
    pub async fn wait_for_failure(&self) -> clast_raft::HostError {
        let processes = self.nodes.iter().filter_map(|node| node.process.as_ref());
        let failures = processes.map(|(host, ..)| Box::pin(host.wait_for_failure()));
        futures::future::select_all(failures).await.0
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn count_replicas(&self, index: usize) -> usize {
        std::fs::read_dir(self.get_directory(index).join("replicas"))
            .unwrap()
            .count()
    }

    pub fn find_replica(&self, index: usize, group: GroupId) -> PathBuf {
        let mut paths = list_paths(&self.get_directory(index).join("replicas")).into_iter();
        paths
            .find(|path| *path.file_stem().unwrap() == *group.to_string())
            .unwrap()
    }

    pub fn list_damaged_replicas(&self, index: usize) -> Vec<PathBuf> {
        list_paths(&self.get_directory(index).join("damaged"))
    }

    pub fn wipe_disks(&self, indices: impl IntoIterator<Item = usize>) {
        for index in indices {
            std::fs::remove_dir_all(self.get_directory(index)).unwrap();
        }
    }

    pub fn back_up_disk(&self, index: usize) {
        let directory = self.get_directory(index);
        assert!(
            Command::new("cp")
                .arg("-R")
                .arg(&directory)
                .arg(directory.with_extension("old"))
                .status()
                .unwrap()
                .success()
        );
    }

    pub fn restore_disk(&self, index: usize) {
        self.wipe_disks([index]);
        let directory = self.get_directory(index);
        std::fs::rename(directory.with_extension("old"), directory).unwrap();
    }

    pub async fn put_value(&self, group: GroupId, key: &str, value: &[u8]) {
        let description = format!("{key} is written to {group}");
        wait_until(&description, async || {
            self.client
                .propose(group, encode_put(key, value))
                .await
                .ok()
        })
        .await;
    }

    /// Checks the first answer that the group gives.
    pub async fn assert_value(&self, group: GroupId, key: &str, expected: &[u8]) {
        let description = format!("{key} is read from {group}");
        let reply = wait_until(&description, async || {
            self.client.query(group, key.to_owned().into()).await.ok()
        })
        .await;
        assert!(
            reply.body == expected,
            "{key} has a wrong value of {} bytes in {group}",
            reply.body.len()
        );
    }

    pub async fn write_marker(&self, key: &str) {
        join_all(GROUPS.map(|group| self.put_value(group, key, key.as_bytes()))).await;
    }

    pub async fn assert_marker(&self, key: &str) {
        join_all(GROUPS.map(|group| self.assert_value(group, key, key.as_bytes()))).await;
    }

    pub async fn assert_unavailable(&self, group: GroupId) {
        let result = self.client.query(group, "key".into()).await;
        assert!(
            matches!(result, Err(RaftError::Unavailable { .. })),
            "{result:?}"
        );
    }

    /// Waits until exactly `count` running nodes have an undamaged replica of a voter of `group`.
    pub async fn wait_for_intact_voters(&self, group: GroupId, count: usize) -> GroupAssessment {
        wait_until(&format!("{group} has {count} intact voters"), async || {
            let nodes = (0..self.nodes.len())
                .map(|index| clast_rpc::Peer::from_seed(self.get_candidate(index).address));
            let assessment = self
                .client
                .survey_cluster(nodes.collect(), clast_codec::Profile::SMALL.tolerance())
                .await
                .assess_group(group);
            (assessment.survivors.len() == count).then_some(assessment)
        })
        .await
    }

    /// Waits until a comparison has found every replica of `group` equal to the majority.
    pub async fn wait_for_compared_voters(&self, group: GroupId) {
        let is_compared = |path: &PathBuf| {
            let bytes = std::fs::read(path.join("identity")).unwrap_or_default();
            bytes.windows(5).any(|window| window == b"Equal")
        };
        wait_until(&format!("the voters of {group} are compared"), async || {
            let (_, voters) = self.wait_for_voters(group, |_| true).await;
            let mut replicas = voters.iter().map(|&index| self.find_replica(index, group));
            replicas.all(|path| is_compared(&path)).then_some(())
        })
        .await;
    }

    /// Waits until `group` has a leader and voters that satisfy `condition`, and returns their indices.
    pub async fn wait_for_voters(
        &self,
        group: GroupId,
        condition: impl Fn(&[usize]) -> bool,
    ) -> (usize, Vec<usize>) {
        wait_until(&format!("{group} has the expected voters"), async || {
            let descriptions = self.client.describe_groups().await;
            let GroupDescription { leader, voters, .. } = descriptions
                .into_iter()
                .find(|description| description.group == group)?;
            let voters: Vec<_> = voters.iter().map(|name| parse_node_index(name)).collect();
            condition(&voters).then_some((parse_node_index(&leader?), voters))
        })
        .await
    }
}

fn create_client(bundle: &Bundle, seeds: &[SocketAddr], directory: &TempDir) -> RaftClient {
    let rpc = Client::new(bundle, TransportConfig::default());
    RaftClient::new(
        rpc,
        bundle,
        seeds.to_vec(),
        Some(directory.path().join("gateway-peers")),
    )
}
