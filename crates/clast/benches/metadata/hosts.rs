//! Nodes that host Raft groups and answer probes, but store no slot files.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use clast_authority::Authority;
use clast_metadata::{MetadataClient, MetadataError, NodeRegistration, create_machines};
use clast_planner::{Disk, NodeId};
use clast_protocol::{
    BeginTransfer, DirectoryReport, FindSlotHeaders, FinishTransfer, ListSlotHeaders, ListSlots,
    NodeReport, OpenSlot, Probe, RepairTraffic, SlotError, SlotHeader,
};
use clast_raft::{HostConfig, RaftClient, RaftHost, Timing};
use clast_rpc::{Client, Lane, Method, Payload, Role, Router, TransportConfig};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use walkdir::WalkDir;

use crate::bulk_load::BatchingMachine;
use crate::measurement::wait_until;
use crate::{Options, PROFILE};

const NODE_CAPACITY: u64 = 400_000_000_000_000;
const DISKS_PER_NODE: usize = 19;
/// Short enough that a new voter needs a snapshot although the log consists of batches.
const RETAINED_ENTRY_COUNT: u64 = 100;

/// Enough to create a cluster.
const SEED_COUNT: usize = 60;

/// Makes the probes of a node fail, or succeed again.
#[derive(Serialize, Deserialize)]
pub struct SetFailure(pub bool);

impl Method for SetFailure {
    const ID: u16 = 9000;
    const LANE: Lane = Lane::Control;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    type Response = ();
    type Error = ();
}

/// The slot files that a node claims to have.
pub type SlotHeaders = Arc<OnceLock<Vec<SlotHeader>>>;

pub struct Node {
    pub id: NodeId,
    pub name: String,
    pub host: RaftHost,
    pub slot_headers: SlotHeaders,
    directory: PathBuf,
}

pub struct Cluster {
    /// The nodes of each site are consecutive.
    pub nodes: Vec<Node>,
    pub authority: Authority,
    pub seed: SocketAddr,
    pub client: MetadataClient,
    pub directories: Vec<TempDir>,
}

impl Cluster {
    pub async fn start(options: &Options) -> anyhow::Result<Self> {
        let authority = Authority::generate(PROFILE.group_layout(), options.shards)?;
        let transport = TransportConfig::default();
        let directories = options.directories.iter().map(TempDir::new_in);
        let directories = directories.collect::<Result<Vec<_>, _>>()?;
        let listeners = (0..options.nodes_per_site as usize * PROFILE.group_count())
            .map(|_| clast_rpc::bind_listener(([127, 0, 0, 1], 0).into()))
            .collect::<Result<Vec<_>, _>>()?;
        let seed = listeners[0].local_addr()?;
        // A process believes a leader that has few followers only if a seed is one of them, or knows them.
        let seeds = listeners[..SEED_COUNT]
            .iter()
            .map(|listener| listener.local_addr());
        let seeds = &seeds.collect::<Result<Vec<_>, _>>()?;
        let mut starts = listeners
            .into_iter()
            .enumerate()
            .map(async |(index, listener)| {
                let (name, address) = (format!("node-{index}"), listener.local_addr()?);
                let site = format!("site-{}", index / options.nodes_per_site as usize);
                let bundle = authority.issue(Role::Node, &name, &site)?;
                let directory = directories[index % directories.len()].path().join(&name);
                let config = HostConfig {
                    directory_error: None,
                    directory: directory.clone(),
                    advertised_address: address,
                    seeds: seeds[..if index < SEED_COUNT { SEED_COUNT } else { 1 }].to_vec(),
                    may_bootstrap: index < SEED_COUNT,
                    data: Default::default(),
                    voter_count: options.voters.into(),
                    timing: Timing {
                        retained_entry_count: RETAINED_ENTRY_COUNT,
                        ..Timing::default()
                    },
                };
                let mut machines = create_machines(PROFILE);
                machines.catalog = Arc::new(BatchingMachine(machines.catalog));
                let (rpc, slot_headers) = (Client::new(&bundle, transport), SlotHeaders::default());
                let mut router = build_router(slot_headers.clone());
                let host = RaftHost::start(config, &bundle, rpc, machines, &mut router).await?;
                tokio::spawn(clast_rpc::serve(
                    listener,
                    bundle,
                    transport,
                    router,
                    CancellationToken::new(),
                ));
                let client = MetadataClient::new(host.get_client());
                let registration = NodeRegistration {
                    address,
                    capacity_bytes: NODE_CAPACITY,
                    free_bytes: NODE_CAPACITY / 10,
                };
                let id = retry_request(|| client.register_node(registration.clone()))
                    .await?
                    .node;
                anyhow::Ok(Node {
                    id,
                    name,
                    host,
                    slot_headers,
                    directory,
                })
            });
        let mut nodes = try_join_all(starts.by_ref().take(SEED_COUNT)).await?;
        nodes.extend(try_join_all(starts).await?);
        let bundle = authority.issue(Role::Gateway, "loader", "site-0")?;
        clast_runtime::cluster::activate_format(&bundle, clast_rpc::FormatVersion::LATEST)?;
        let raft = RaftClient::new(Client::new(&bundle, transport), &bundle, vec![seed], None);
        wait_until("every group has a leader", async || {
            let groups = raft.describe_groups().await;
            groups.iter().all(|group| group.leader.is_some())
        })
        .await?;
        Ok(Self {
            nodes,
            authority,
            seed,
            client: MetadataClient::new(raft),
            directories,
        })
    }

    /// Lists the replica directories whose names start with `prefix`.
    pub fn list_replicas(&self, prefix: &str) -> Vec<PathBuf> {
        (self.nodes.iter())
            .flat_map(|node| node.directory.join("replicas").read_dir())
            .flatten()
            .flatten()
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix))
            .map(|entry| entry.path())
            .collect()
    }

    /// Sums the files of [`Self::list_replicas`], without the journals, whose size is bounded.
    pub fn measure_table_size(&self, prefix: &str) -> u64 {
        (self.list_replicas(prefix).into_iter())
            .flat_map(|replica| WalkDir::new(replica.join("store/keyspaces")))
            .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
            .sum()
    }

    pub async fn shut_down(self) {
        join_all(self.nodes.iter().map(|node| node.host.shut_down())).await;
    }
}

fn build_router(slot_headers: SlotHeaders) -> Router {
    let mut router = Router::new();
    let has_failed = Arc::new(AtomicBool::new(false));
    router.register({
        let has_failed = Arc::clone(&has_failed);
        move |_, SetFailure(value), _| {
            has_failed.store(value, Ordering::Relaxed);
            async { Ok(((), Payload::empty())) }
        }
    });
    router.register(move |_, Probe, _| {
        let directories = (0..DISKS_PER_NODE).map(|index| DirectoryReport {
            disk: Disk {
                directory: format!("/srv/disk{index}/clast"),
                ..Disk::default()
            },
            ..DirectoryReport::default()
        });
        let report = NodeReport {
            draining_disks: Default::default(),
            directories: directories.collect(),
            down_slots: Vec::new(),
            ready: true,
            is_stopping: false,
            boot_id: 0,
            capacity_bytes: NODE_CAPACITY,
            free_bytes: NODE_CAPACITY / 10,
            used_bytes: 0,
            lost_slots: Vec::new(),
            repair_traffic: RepairTraffic::default(),
        };
        std::future::ready(match has_failed.load(Ordering::Relaxed) {
            true => Err(SlotError::NotReady),
            false => Ok((report, Payload::empty())),
        })
    });
    router.register(|_, ListSlots, _| async { Ok((Vec::new(), Payload::empty())) });
    router.register(|_, _: OpenSlot, _| async { Ok(((), Payload::empty())) });
    router.register(move |_, ListSlotHeaders, _| {
        let headers = slot_headers.get().cloned().unwrap_or_default();
        async { Ok((headers, Payload::empty())) }
    });
    router.register(|_, _: FindSlotHeaders, _| async { Ok((Vec::new(), Payload::empty())) });
    router.register(|_, _: BeginTransfer, _| async { Ok(((), Payload::empty())) });
    router.register(|_, _: FinishTransfer, _| async { Ok(((), Payload::empty())) });
    router
}

/// Repeats `request` while its group is unavailable, which a saturating load can cause.
pub async fn retry_request<T, F: Future<Output = Result<T, MetadataError>>>(
    request: impl Fn() -> F,
) -> Result<T, MetadataError> {
    loop {
        match request().await {
            Err(MetadataError::Unavailable(_)) => {}
            result => return result,
        }
    }
}
