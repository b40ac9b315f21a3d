//! Measures the CPU time, client and server together, of reading one fragment over loopback.
//!
//! Run with `cargo bench -p clast-rpc`.

use std::{fs::File, hint::black_box, io::Write, os::unix::fs::FileExt, sync::Arc, time::Duration};

use clast_authority::Authority;
use clast_codec::Profile;
use clast_rpc::encoding::{decode, encode};
use clast_rpc::{Client, Lane, Method, Payload, Peer, Role, Router, TransportConfig, serve};
use futures::{StreamExt, stream::FuturesUnordered};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, runtime::Builder, task::JoinSet};

const SERVER_COUNT: usize = 32;
const READER_COUNT: usize = 16;
const CHUNKS_PER_READER: usize = 64;
const RECORD_LENGTH: usize = 132_608;
const RECORD_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
struct ReadRecord {
    offset: u64,
}

impl Method for ReadRecord {
    const ID: u16 = 1;
    const LANE: Lane = Lane::Read;
    const CALLERS: &'static [Role] = &[Role::Gateway];
    type Response = ();
    type Error = ();
}

/// Starts a server on its own thread, as a node process has.
fn start_server(authority: &Authority, file: Arc<File>) -> Peer {
    let mut router = Router::new();
    router.register(move |_, request: ReadRecord, _| {
        let mut buffer = clast_buffer::Buffer::acquire(RECORD_LENGTH);
        file.read_exact_at(&mut buffer, request.offset).unwrap();
        let payload = Payload::from(buffer.into_bytes());
        async { Ok(((), payload)) }
    });
    let bundle = authority.issue(Role::Node, "node", "site").unwrap();
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let peer = Peer::from_seed(listener.local_addr().unwrap());
    let server = serve(
        listener,
        bundle,
        TransportConfig::default(),
        router,
        Default::default(),
    );
    std::thread::spawn(move || runtime.block_on(server));
    peer
}

async fn read_chunks(client: Client, peers: Vec<Peer>) {
    let read_record = async |peer| {
        let offset = (rand::random_range(0..RECORD_COUNT) * RECORD_LENGTH) as u64;
        let request = ReadRecord { offset };
        let response = client
            .call(peer, &request, Payload::empty(), Duration::from_secs(60))
            .await;
        assert_eq!(response.unwrap().1.len(), RECORD_LENGTH);
    };
    for _ in 0..CHUNKS_PER_READER {
        let reads: FuturesUnordered<_> = peers.iter().map(read_record).collect();
        reads.collect::<()>().await;
    }
}

fn measure_cpu_time(label: &str, operation_count: usize, run: impl FnOnce()) {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let start = get_cpu_time();
    run();
    println!(
        "{label:<28} {:>9.1?} of CPU",
        (get_cpu_time() - start) / operation_count as u32
    );
}

fn main() {
    const MESSAGE_COUNT: usize = 100_000;
    measure_cpu_time("encode and decode a request", MESSAGE_COUNT, || {
        for offset in 0..MESSAGE_COUNT as u64 {
            let message = encode(&ReadRecord { offset });
            black_box(decode::<ReadRecord>(black_box(&message)).unwrap());
        }
    });

    let authority = Authority::generate(Profile::DEFAULT.group_layout(), 1).unwrap();
    let gateway = authority.issue(Role::Gateway, "gateway", "site").unwrap();
    let mut file = Arc::new(tempfile::tempfile().unwrap());
    file.write_all(&vec![1; RECORD_COUNT * RECORD_LENGTH])
        .unwrap();
    let peers: Vec<_> = (0..SERVER_COUNT)
        .map(|_| start_server(&authority, file.clone()))
        .collect();
    let runtime = Builder::new_multi_thread().enable_all().build().unwrap();
    let _runtime_context = runtime.enter();
    for (label, encrypt_loopback) in [("plain", false), ("TLS", true)] {
        let client = Client::new(&gateway, TransportConfig { encrypt_loopback });
        let create_reader = || read_chunks(client.clone(), peers.clone());
        runtime.block_on(create_reader());
        measure_cpu_time(
            label,
            READER_COUNT * CHUNKS_PER_READER * SERVER_COUNT,
            || {
                runtime.block_on(
                    JoinSet::from_iter((0..READER_COUNT).map(|_| create_reader())).join_all(),
                );
            },
        );
    }
}
