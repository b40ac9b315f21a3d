//! Measures how the cost of `cluster` operations depends on the number of volumes.
//!
//! Runs the state machine on a real store, without replication or fsync:
//! `cargo bench -p clast-metadata --bench scale`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_codec::{Profile, draw_matrix};
use clast_metadata::{
    ClusterWatcher, LengthAdvance, MetadataClient, NodeRegistration, Transport, create_machines,
};
use clast_planner::{GatewaySession, NodeId, Volume};
use clast_raft::{GroupId, LocalMachine, RaftError, Reply};
use clast_rpc::{ClusterId, Identity, Role};
use parking_lot::Mutex;

const PROFILE: Profile = Profile::DEFAULT;
const NODES_PER_SITE: usize = 500;
const VOLUME_COUNTS: [u64; 2] = [14_000, 140_000];
const ADVANCE_COUNT: usize = 2000;

type Client = MetadataClient<DirectTransport>;

static RESPONSE_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone)]
struct DirectTransport {
    machine: Arc<Mutex<LocalMachine>>,
    caller: Identity,
}

fn build_reply(body: Vec<u8>) -> Result<Reply, RaftError> {
    RESPONSE_BYTES.fetch_add(body.len(), Ordering::Relaxed);
    Ok(Reply {
        applied_index: 0,
        body: body.into(),
    })
}

impl Transport for DirectTransport {
    fn get_catalog_shard_count(&self) -> u32 {
        1
    }

    async fn propose(&self, _: GroupId, command: Bytes) -> Result<Reply, RaftError> {
        build_reply(self.machine.lock().propose(&self.caller, &command).unwrap())
    }

    async fn query(&self, _: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        build_reply(self.machine.lock().query(&self.caller, &query).unwrap())
    }

    async fn query_committed(&self, group: GroupId, query: Bytes) -> Result<Reply, RaftError> {
        self.query(group, query).await
    }

    /// Never answers, so that the measured refreshes do all the work.
    async fn watch(&self, _: GroupId, _: u64, _: Duration, _: Bytes) -> Result<Reply, RaftError> {
        std::future::pending().await
    }
}

fn connect_client(machine: &Arc<Mutex<LocalMachine>>, role: Role, index: usize) -> Client {
    let caller = Identity {
        may_vote: false,
        cluster_id: ClusterId([0; 16]),
        role,
        name: format!("{role}-{index}"),
        site: format!("site-{}", index / NODES_PER_SITE),
    };
    MetadataClient::new(DirectTransport {
        machine: Arc::clone(machine),
        caller,
    })
}

/// Returns the number of slots that the node holds.
async fn register_node(machine: &Arc<Mutex<LocalMachine>>, index: usize) -> usize {
    let registration = NodeRegistration {
        address: ([127, 0, 0, 1], 1).into(),
        capacity_bytes: 0,
        free_bytes: 0,
    };
    let client = connect_client(machine, Role::Node, index);
    client
        .register_node(registration)
        .await
        .unwrap()
        .slots
        .len()
}

fn draw_holders() -> Vec<NodeId> {
    let draw_group = |site| {
        let indices =
            rand::seq::index::sample(&mut rand::rng(), NODES_PER_SITE, PROFILE.group_size());
        indices
            .into_iter()
            .map(move |index| NodeId((site * NODES_PER_SITE + index + 1) as u32))
    };
    (0..PROFILE.group_count()).flat_map(draw_group).collect()
}

async fn measure_watcher(client: &Client, session: GatewaySession, volume: &Volume) {
    RESPONSE_BYTES.store(0, Ordering::Relaxed);
    let start = Instant::now();
    let watcher = ClusterWatcher::start(client.clone()).await.unwrap();
    println!(
        "  first load: {:.2?}, {} bytes",
        start.elapsed(),
        RESPONSE_BYTES.swap(0, Ordering::Relaxed)
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status
        .lines()
        .filter(|line| line.starts_with("RssAnon"))
        .for_each(|line| println!("  {line}"));

    let mut durations = Vec::new();
    for length in 1..=ADVANCE_COUNT as u64 {
        let advance = LengthAdvance {
            volume: volume.id,
            write_epoch: volume.current_write_epoch(),
            length,
        };
        let start = Instant::now();
        client
            .advance_committed_lengths(session, vec![advance])
            .await
            .unwrap();
        let view = watcher.refresh().await.unwrap();
        durations.push(start.elapsed());
        assert_eq!(view.get_volume(volume.id).unwrap().committed_length, length);
    }
    durations.sort();
    let byte_count = RESPONSE_BYTES.load(Ordering::Relaxed) / ADVANCE_COUNT;
    println!(
        "  advance and refresh: median {:.2?}, {byte_count} bytes",
        durations[ADVANCE_COUNT / 2]
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let directory = tempfile::tempdir().unwrap();
    let machine = LocalMachine::open(directory.path(), create_machines(PROFILE).cluster).unwrap();
    let machine = Arc::new(Mutex::new(machine));
    for index in 0..NODES_PER_SITE * PROFILE.group_count() {
        register_node(&machine, index).await;
    }
    let client = connect_client(&machine, Role::Gateway, 0);
    let session = client.register_gateway().await.unwrap();
    let matrix = Arc::new(draw_matrix(PROFILE, &mut rand::rng()));
    for volume_count in 1..=VOLUME_COUNTS[1] {
        let volume = client
            .create_volume(session, Arc::clone(&matrix), draw_holders())
            .await
            .unwrap();
        if VOLUME_COUNTS.contains(&volume_count) {
            println!("{volume_count} volumes");
            measure_watcher(&client, session, &volume).await;
            let start = Instant::now();
            let slot_count = register_node(&machine, 0).await;
            println!(
                "  node restart: {:.2?}, {slot_count} slots",
                start.elapsed()
            );
        }
        client
            .seal_volume(volume.id, volume.current_write_epoch())
            .await
            .unwrap();
    }
}
