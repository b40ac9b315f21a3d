//! The write path under failures and races. The clients do not retry, so every error is visible.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use clast_client::{Client, ClientError, UploadedPart};
use clast_gateway::status::{StatReport, VolumeReport};
use clast_harness::process::Signal;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use futures::future::join_all;
use http::StatusCode;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::PROGRAM;
use crate::slot_files::get_slot_path;

const BUCKET: &str = "writes";
const MEBIBYTE: usize = 1 << 20;

/// Keeps repair from hiding what the write path does.
const DELAYED_REPAIR: [&str; 4] = ["--repair-delay", "1h", "--site-outage-delay", "1h"];

/// Creates the bucket and returns a client of each gateway.
async fn prepare_clients(cluster: &TestCluster) -> [Client; 2] {
    let clients = [0, 1].map(|index| cluster.create_client(index));
    clients[0].create_bucket(BUCKET).await.unwrap();
    clients
}

fn generate_object(index: usize) -> Bytes {
    Content::new(index as u64).generate_bytes(1 + index * 300_007 % (2 * MEBIBYTE))
}

async fn put_indexed_object(client: &Client, index: usize) -> Result<(), ClientError> {
    let key = index.to_string();
    client
        .put_object(BUCKET, &key, generate_object(index))
        .await
}

async fn assert_content(client: &Client, key: &str, expected: &Bytes) {
    let actual = client.get_object(BUCKET, key).await.unwrap();
    assert!(actual == expected, "object {key} has wrong content");
}

#[track_caller]
fn assert_status(result: Result<(), ClientError>, expected: StatusCode) {
    let error = result.unwrap_err();
    assert_eq!(error.status(), Some(expected), "{error:?}");
}

async fn get_object_volumes(cluster: &TestCluster, key: &str) -> Vec<VolumeReport> {
    let query = [("bucket", BUCKET), ("key", key)];
    let stat: StatReport = cluster.get_report("stat", &query).await;
    let mut volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
    volumes.retain(|volume| stat.volumes.contains(&volume.id));
    assert!(!volumes.is_empty());
    volumes
}

/// Returns a holder of the open volume with the most data. Volumes may fill faster than they are
/// opened, so at times none is open.
async fn get_busy_holder(cluster: &TestCluster) -> String {
    let mut busiest = None;
    wait_until("a volume is open", async || {
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        let open_volumes = volumes.into_iter().filter(|volume| volume.owner.is_some());
        busiest = open_volumes.max_by_key(|volume| volume.committed_length);
        busiest.is_some()
    })
    .await;
    busiest.unwrap().slots.remove(0).node
}

/// Concurrent writers that store indexed objects until they are stopped or get an error.
struct Ingest {
    acknowledged: Arc<Mutex<Vec<usize>>>,
    stop: CancellationToken,
    writers: JoinSet<Result<(), ClientError>>,
}

impl Ingest {
    const WRITER_COUNT: usize = 4;

    fn start(clients: &[Client; 2]) -> Self {
        let mut ingest = Self {
            acknowledged: Arc::default(),
            stop: CancellationToken::new(),
            writers: JoinSet::new(),
        };
        for mut index in 0..Self::WRITER_COUNT {
            let client = clients[index % 2].clone();
            let (acknowledged, stop) = (Arc::clone(&ingest.acknowledged), ingest.stop.clone());
            ingest.writers.spawn(async move {
                while !stop.is_cancelled() {
                    put_indexed_object(&client, index).await?;
                    acknowledged.lock().unwrap().push(index);
                    index += Self::WRITER_COUNT;
                }
                Ok(())
            });
        }
        ingest
    }

    /// Waits for 20 more acknowledgements, and panics if a writer fails first.
    async fn wait_for_progress(&mut self) {
        let expected_count = self.acknowledged.lock().unwrap().len() + 20;
        wait_until("more writes are acknowledged", async || {
            let outcome = self.writers.try_join_next();
            assert!(outcome.is_none(), "a writer stopped with {outcome:?}");
            self.acknowledged.lock().unwrap().len() >= expected_count
        })
        .await;
    }

    /// Returns the indices of the acknowledged objects, and the errors of the writers.
    async fn stop_writers(self) -> (Vec<usize>, Vec<ClientError>) {
        self.stop.cancel();
        let results = self.writers.join_all().await;
        let errors = results.into_iter().filter_map(Result::err).collect();
        (self.acknowledged.lock().unwrap().clone(), errors)
    }
}

async fn assert_listed_and_readable(client: &Client, indices: &[usize]) {
    let listing = client.list_objects(BUCKET, "").await.unwrap();
    let keys: BTreeSet<_> = listing.into_iter().map(|entry| entry.key).collect();
    for &index in indices {
        let key = index.to_string();
        assert!(keys.contains(&key), "object {key} is not listed");
        assert_content(client, &key, &generate_object(index)).await;
    }
}

/// A multipart upload whose parts are stored.
struct StoredUpload {
    key: &'static str,
    id: String,
    parts: Vec<UploadedPart>,
}

impl StoredUpload {
    /// Uploads the parts of `body` in reverse order, alternating between the gateways.
    async fn create(
        clients: &[Client; 2],
        key: &'static str,
        body: &Bytes,
        part_size: usize,
    ) -> Self {
        let id = clients[0].create_upload(BUCKET, key).await.unwrap();
        let mut parts = Vec::new();
        for (index, part) in body.chunks(part_size).enumerate().rev() {
            let (number, part) = (index as u32 + 1, body.slice_ref(part));
            let upload = clients[index % 2].upload_part(BUCKET, key, &id, number, part);
            parts.insert(0, upload.await.unwrap());
        }
        Self { key, id, parts }
    }

    async fn complete_upload(&self, client: &Client) -> Result<(), ClientError> {
        client
            .complete_upload(BUCKET, self.key, &self.id, &self.parts)
            .await
    }
}

/// Returns `length` bytes whose CRC-64/NVME does not depend on `seed`: any message followed by its
/// own CRC has the same CRC.
fn generate_crc_collision(seed: u64, length: usize) -> Bytes {
    let message = Content::new(seed).generate_bytes(length - 8);
    [&message[..], &compute_crc(&message).to_le_bytes()]
        .concat()
        .into()
}

fn compute_crc(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn killed_and_paused_holders_cause_no_client_error() {
    let options = ["--nodes", "15", "--volume-size", "16MiB"];
    let cluster = TestCluster::start_small(PROGRAM, &options);
    let clients = prepare_clients(&cluster).await;
    let mut ingest = Ingest::start(&clients);
    ingest.wait_for_progress().await;
    for signal in [Signal::KILL, Signal::STOP] {
        cluster.signal_processes(&[get_busy_holder(&cluster).await], signal);
        ingest.wait_for_progress().await;
    }
    let (acknowledged, errors) = ingest.stop_writers().await;
    assert!(errors.is_empty(), "{errors:?}");
    assert_listed_and_readable(&clients[1], &acknowledged).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_objects_survive_sigkill_of_every_process() {
    let cluster = TestCluster::start_small(PROGRAM, &DELAYED_REPAIR);
    let clients = prepare_clients(&cluster).await;
    let mut ingest = Ingest::start(&clients);
    ingest.wait_for_progress().await;
    cluster.run_dev("kill", &["--all"]);
    let (mut acknowledged, _) = ingest.stop_writers().await;
    cluster.run_dev("up", &[] as &[&str]);
    let clients = [0, 1].map(|index| cluster.create_client(index));

    // These repeat acknowledged and interrupted writes, and append behind the committed lengths.
    let highest_index = *acknowledged.iter().max().unwrap();
    for index in highest_index - 12..highest_index + 12 {
        put_indexed_object(&clients[index % 2], index)
            .await
            .unwrap();
        acknowledged.push(index);
    }
    assert_listed_and_readable(&clients[1], &acknowledged).await;
}

#[tokio::test]
async fn restarted_gateway_reopens_its_volumes() {
    let cluster = TestCluster::start_small(PROGRAM, &["--gateways", "1"]);
    let client = cluster.create_client(0);
    client.create_bucket(BUCKET).await.unwrap();
    put_indexed_object(&client, 1).await.unwrap();
    wait_until("both open volumes exist", async || {
        cluster
            .get_report::<Vec<VolumeReport>>("volumes", &[])
            .await
            .len()
            >= 2
    })
    .await;
    cluster.run_dev("kill", &["gateway-0"]);
    cluster.run_dev("up", &[] as &[&str]);
    // The first client has a pooled connection to the killed process.
    let client = cluster.create_client(0);
    put_indexed_object(&client, 0).await.unwrap();
    let volume = &get_object_volumes(&cluster, "0").await[0];
    assert!(volume.epoch > 1, "volume {} is new", volume.id);
    assert_listed_and_readable(&client, &[0, 1]).await;
}

#[tokio::test]
async fn loss_in_every_volume_adds_one_volume_per_writing_gateway() {
    let cluster = TestCluster::start_small(PROGRAM, &DELAYED_REPAIR);
    let clients = prepare_clients(&cluster).await;
    let list_volumes = async || {
        cluster
            .get_report::<Vec<VolumeReport>>("volumes", &[])
            .await
    };
    wait_until("each gateway has two volumes", async || {
        list_volumes().await.len() == 4
    })
    .await;
    // One node of each site, so that a new volume can still be placed.
    let (volumes, mut nodes) = (list_volumes().await, cluster.load_cluster_file().nodes);
    nodes.sort_by_key(|node| node.site.clone());
    let lost_nodes = (0..64)
        .map(|index| [index % 4, 4 + index / 4 % 4, 8 + index / 16].map(|node| &nodes[node].name))
        .find(|names| {
            (volumes.iter())
                .all(|volume| volume.slots.iter().any(|slot| names.contains(&&slot.node)))
        });
    cluster.run_dev("kill", &lost_nodes.unwrap());
    put_indexed_object(&clients[0], 5).await.unwrap();

    let has_only_header = |path: PathBuf| path.metadata().map_or(0, |file| file.blocks()) <= 8;
    wait_until("the old volumes are sealed and empty", async || {
        list_volumes().await[..4].iter().all(|volume| {
            let mut paths =
                (0..volume.slots.len()).map(|slot| get_slot_path(&cluster, volume, slot));
            volume.owner.is_none() && paths.all(has_only_header)
        })
    })
    .await;
    put_indexed_object(&clients[0], 6).await.unwrap();
    assert_listed_and_readable(&clients[1], &[5, 6]).await;
    assert_eq!(list_volumes().await.len(), 5);
}

#[tokio::test]
async fn completion_copies_parts_whose_holder_was_lost() {
    let cluster = TestCluster::start_small(PROGRAM, &DELAYED_REPAIR);
    let clients = prepare_clients(&cluster).await;
    let body = Content::new(1).generate_bytes(11 * MEBIBYTE);
    let upload = StoredUpload::create(&clients, "copied", &body, 5 * MEBIBYTE + 1).await;
    let lost_holder = get_busy_holder(&cluster).await;
    cluster.run_dev("kill", &[&lost_holder]);
    upload.complete_upload(&clients[1]).await.unwrap();
    for volume in get_object_volumes(&cluster, upload.key).await {
        assert!(volume.slots.iter().all(|slot| slot.node != lost_holder));
    }
    assert_content(&clients[0], upload.key, &body).await;
}

#[tokio::test]
async fn racing_writers_succeed_only_with_the_winning_content() {
    let cluster = TestCluster::start_small(PROGRAM, &[]);
    let clients = prepare_clients(&cluster).await;
    let bodies = [1, 2, 3, 1, 2, 3].map(|seed| Content::new(seed).generate_bytes(300_000));
    for round in 0..10 {
        let key = format!("race-{round}");
        let writes = (bodies.iter().zip(clients.iter().cycle()))
            .map(|(body, client)| client.put_object(BUCKET, &key, body.clone()));
        let results = join_all(writes).await;
        let winner = clients[0].get_object(BUCKET, &key).await.unwrap();
        assert!(bodies.contains(&winner));
        assert_content(&clients[1], &key, &winner).await;
        for (body, result) in bodies.iter().zip(results) {
            if *body == winner {
                result.unwrap();
            } else {
                assert_status(result, StatusCode::CONFLICT);
            }
        }
    }
}

#[tokio::test]
async fn repeat_with_other_part_sizes_is_decided_by_content() {
    let cluster = TestCluster::start_small(PROGRAM, &[]);
    let clients = prepare_clients(&cluster).await;
    let [body, collision] = [1, 2].map(|seed| generate_crc_collision(seed, 7 * MEBIBYTE));
    assert_eq!(compute_crc(&body), compute_crc(&collision));
    clients[0]
        .put_object(BUCKET, "once", body.clone())
        .await
        .unwrap();

    let repeat = StoredUpload::create(&clients, "once", &body, 5 * MEBIBYTE + 1).await;
    let conflict = StoredUpload::create(&clients, "once", &collision, 5 * MEBIBYTE + 1).await;
    // The second gateway receives a retry of each completion.
    for client in &clients {
        repeat.complete_upload(client).await.unwrap();
        assert_status(conflict.complete_upload(client).await, StatusCode::CONFLICT);
        assert_content(client, "once", &body).await;
    }
}

#[tokio::test]
async fn writes_are_refused_with_too_few_nodes_and_resume_afterwards() {
    let cluster = TestCluster::start_small(PROGRAM, &DELAYED_REPAIR);
    let clients = prepare_clients(&cluster).await;
    let nodes = cluster.load_cluster_file().nodes;
    let names: Vec<_> = nodes.iter().map(|node| &node.name).collect();
    // The first loss leaves a Raft quorum but too few holders; the second leaves neither.
    for lost_nodes in [&names[8..], &names[4..8]] {
        cluster.run_dev("kill", lost_nodes);
        let result = put_indexed_object(&clients[0], 0).await;
        assert_status(result, StatusCode::SERVICE_UNAVAILABLE);
    }
    cluster.run_dev("start", &names[4..]);
    wait_until("a write succeeds", async || {
        put_indexed_object(&clients[0], 0).await.is_ok()
    })
    .await;
    assert_content(&clients[0], "0", &generate_object(0)).await;
}

#[tokio::test]
async fn group_of_a_down_site_is_spread_over_the_other_sites() {
    let cluster = TestCluster::start(PROGRAM, &DELAYED_REPAIR);
    let clients = prepare_clients(&cluster).await;
    let mut nodes = cluster.load_cluster_file().nodes;
    nodes.retain(|node| node.site == "site-0");
    cluster.run_dev("kill", &Vec::from_iter(nodes.iter().map(|node| &node.name)));

    let body = Content::new(1).generate_bytes(9 * MEBIBYTE);
    clients[0]
        .put_object(BUCKET, "spread", body.clone())
        .await
        .unwrap();
    assert_content(&clients[1], "spread", &body).await;
    for volume in get_object_volumes(&cluster, "spread").await {
        let count_slots = |site: &str| volume.slots.iter().filter(|slot| slot.site == site).count();
        assert_eq!(count_slots("site-0"), 0);
        assert!(
            volume
                .slots
                .iter()
                .all(|slot| count_slots(&slot.site) <= 10)
        );
    }
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn a_failed_manifest_copy_is_stored_without_another_request() {
    let cluster = TestCluster::start_small(PROGRAM, &["--nodes", "9"]);
    let [client, _] = prepare_clients(&cluster).await;
    let sum_lengths = async || -> u64 {
        let volumes: Vec<VolumeReport> = cluster.get_report("volumes", &[]).await;
        volumes.iter().map(|volume| volume.committed_length).sum()
    };
    let gateways = ["gateway-0", "gateway-1"];
    for gateway in gateways {
        cluster.set_fault(gateway, "fail_manifest_copy", true);
    }
    let mut index = 0;
    wait_until("the fault fails a write", async || {
        index += 1;
        client
            .put_object(BUCKET, &index.to_string(), Bytes::new())
            .await
            .is_err()
    })
    .await;
    let key = index.to_string();
    let read_object = async || client.get_object(BUCKET, &key).await.map(drop);
    assert_status(read_object().await, StatusCode::NOT_FOUND);
    let length = sum_lengths().await;
    for gateway in gateways {
        cluster.clear_fault(gateway, "fail_manifest_copy");
    }
    wait_until("the key is published", async || read_object().await.is_ok()).await;
    assert!(sum_lengths().await > length, "no copy was committed");
    assert_content(&client, &key, &Bytes::new()).await;
}
