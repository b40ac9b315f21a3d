//! The read path on real processes: dead, paused and corrupt holders, and the cache.

#[cfg(feature = "fault-injection")]
mod recoded;
mod shared_cache;

use std::{fs, os::unix::fs::FileExt, time::Duration};

use bytes::Bytes;
use clast_client::{Client, ClientConfig, Request};
use clast_gateway::status::{StatReport, VolumeReport};
use clast_harness::process::Signal;
use clast_harness::{TestCluster, wait_until};
use clast_load::Content;
use futures::future::join_all;
use http::{Method, StatusCode};
use rand::{Rng, SeedableRng, rngs::StdRng};
use walkdir::WalkDir;

const BUCKET: &str = "reads";
const KEY: &str = "object";
const NO_CACHE: [&str; 2] = ["--cache-size", "0"];
const NO_REPAIR: [&str; 4] = ["--repair-delay", "1h", "--site-outage-delay", "1h"];

/// A cluster that stores one object.
struct Fixture {
    cluster: TestCluster,
    client: Client,
    content: Bytes,
}

impl Fixture {
    async fn store_object(cluster: TestCluster, size: usize) -> Self {
        // These tests choose their victims among the holders, which must not change.
        cluster.disable_rebalancing();
        let (writer, content) = (
            cluster.create_client(1),
            Content::new(1).generate_bytes(size),
        );
        writer.create_bucket(BUCKET).await.unwrap();
        writer
            .put_object(BUCKET, KEY, content.clone())
            .await
            .unwrap();
        Self {
            client: cluster.create_client(0),
            cluster,
            content,
        }
    }

    /// Reads the whole object, and ranges of every order of magnitude.
    async fn assert_object_readable(&self) {
        assert!(self.client.get_object(BUCKET, KEY).await.unwrap() == self.content);
        let (size, mut rng) = (self.content.len(), StdRng::seed_from_u64(1));
        for length in (0..size.ilog2()).map(|exponent| 1 << exponent) {
            let start = rng.random_range(0..=size - length);
            let range = start as u64..(start + length) as u64;
            let actual = self
                .client
                .get_range(BUCKET, KEY, range.clone())
                .await
                .unwrap();
            assert!(
                actual == self.content[start..][..length],
                "range {range:?} differs"
            );
        }
    }

    async fn get_first_volume(&self) -> VolumeReport {
        let stat: StatReport = self
            .cluster
            .get_report("stat", &[("bucket", BUCKET), ("key", KEY)])
            .await;
        self.cluster
            .get_report(&format!("volumes/{}", stat.volumes[0]), &[])
            .await
    }

    async fn get_read_counter(&self, name: &str) -> usize {
        let endpoint = self.cluster.load_cluster_file().gateways[0]
            .admin_endpoint
            .clone();
        let client = Client::new(ClientConfig {
            endpoint,
            ..self.client.config().clone()
        })
        .unwrap();
        let response = client
            .send_request(&Request::new(Method::GET, "/metrics"))
            .await
            .unwrap();
        let prefix = format!("clast_read_{name}_total ");
        let mut lines = str::from_utf8(response.body()).unwrap().lines();
        lines
            .find_map(|line| line.strip_prefix(&prefix))
            .unwrap()
            .parse()
            .unwrap()
    }
}

#[tokio::test]
async fn default_profile_reads_survive_ten_losses_and_recover_from_more() {
    let cluster = TestCluster::start(crate::PROGRAM, &[&NO_CACHE[..], &NO_REPAIR].concat());
    let fixture = Fixture::store_object(cluster, (13 << 20) + 1).await;
    let cluster = &fixture.cluster;
    fixture.assert_object_readable().await;

    // The first 8 holders are a whole group.
    let holders = cluster.get_holders(BUCKET, KEY).await;
    cluster.run_dev("kill", &holders[..10]);
    fixture.assert_object_readable().await;

    cluster.run_dev("kill", &holders[10..17]);
    let error = fixture.client.get_object(BUCKET, KEY).await.unwrap_err();
    assert_eq!(
        error.status(),
        Some(StatusCode::SERVICE_UNAVAILABLE),
        "{error}"
    );

    cluster.run_dev("start", &holders[..17]);
    wait_until("the object is readable again", async || {
        fixture.client.get_object(BUCKET, KEY).await.is_ok()
    })
    .await;
    fixture.assert_object_readable().await;
}

#[tokio::test]
async fn open_range_is_fetched_in_proportion_to_what_the_client_takes() {
    let cluster = TestCluster::start(crate::PROGRAM, &[&NO_CACHE[..], &NO_REPAIR].concat());
    let fixture = Fixture::store_object(cluster, 80 << 20).await;
    let build_request = |start: usize| {
        Request::for_object(Method::GET, BUCKET, KEY)
            .with_header("range", format!("bytes={start}-"))
    };
    let (request, first_bytes) = (build_request(1000), tokio::sync::Notify::new());
    tokio::select! {
        result = fixture.client.stream_response(&request, |_| first_bytes.notify_one()) => panic!("{result:?}"),
        () = first_bytes.notified() => {}
    }
    // The connection is closed now, but its buffers may have taken a few MiB.
    let mut counts = [0; 2];
    wait_until("the download has ended", async || {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let symbol_count = fixture.get_read_counter("symbols").await;
        let new_counts = [
            fixture.get_read_counter("served_bytes").await,
            symbol_count << 17,
        ];
        std::mem::replace(&mut counts, new_counts) == new_counts
    })
    .await;
    let [served_length, fetched_length] = counts;
    assert!(
        (served_length..=3 * served_length + (4 << 20)).contains(&fetched_length),
        "{fetched_length} bytes were fetched for {served_length}"
    );

    for start in [0, 1000, (31 << 20) + 1, (80 << 20) - 1] {
        let response = fixture
            .client
            .send_request(&build_request(start))
            .await
            .unwrap();
        assert!(
            response.body() == &fixture.content[start..],
            "the range from {start} differs"
        );
    }
}

#[tokio::test]
async fn reads_hedge_around_paused_holders() {
    let cluster = TestCluster::start_small(crate::PROGRAM, &[&NO_CACHE[..], &NO_REPAIR].concat());
    let fixture = Fixture::store_object(cluster, 3_000_000).await;
    fixture.assert_object_readable().await;
    let holders = fixture.cluster.get_holders(BUCKET, KEY).await;
    let hedge_count = fixture.get_read_counter("hedged_fragments").await;
    fixture
        .cluster
        .signal_processes(&[&holders[0], &holders[2], &holders[3]], Signal::STOP);
    fixture.assert_object_readable().await;
    assert!(fixture.get_read_counter("hedged_fragments").await > hedge_count);
}

#[cfg(feature = "fault-injection")]
#[tokio::test]
async fn holder_that_refuses_every_read_is_bypassed_until_it_serves_again() {
    use clast_node::forgery::{Behavior, Forgery};

    let cluster = TestCluster::start_small(crate::PROGRAM, &[&NO_CACHE[..], &NO_REPAIR].concat());
    let fixture = Fixture::store_object(cluster, 300_000).await;
    // Slot 1 has a unit row in every layout.
    let holder = &fixture.cluster.get_holders(BUCKET, KEY).await[1];
    let measure_read = async |counter| {
        let initial_count = fixture.get_read_counter(counter).await;
        assert!(fixture.client.get_object(BUCKET, KEY).await.unwrap() == fixture.content);
        fixture.get_read_counter(counter).await - initial_count
    };
    let fault = (Behavior::RefuseReads, Forgery::FlipPayloadBit);
    fixture.cluster.set_fault(holder, "forgery", fault);
    wait_until("a hedge replaces the refused run", async || {
        measure_read("hedged_fragments").await > 0
    })
    .await;
    wait_until("the holder is suspect", async || {
        measure_read("hedged_fragments").await == 0
    })
    .await;
    let volume = fixture.get_first_volume().await;
    assert!(volume.slots.iter().all(|slot| slot.damaged_bytes == 0));

    fixture.cluster.clear_fault(holder, "forgery");
    wait_until("the holder is read directly", async || {
        measure_read("decoded_symbols").await == 0
    })
    .await;
}

/// Overwrites a few bytes of every payload in the slot files of `node`.
fn corrupt_slot_files(cluster: &TestCluster, node: &str) {
    let entries = WalkDir::new(cluster.get_data_directory(node).join("volumes"));
    for entry in entries
        .into_iter()
        .map(Result::unwrap)
        .filter(|entry| entry.file_type().is_file())
    {
        let file = fs::File::options().write(true).open(entry.path()).unwrap();
        for offset in (20_000..file.metadata().unwrap().len().saturating_sub(8)).step_by(20_000) {
            file.write_all_at(b"bit rot!", offset).unwrap();
        }
    }
}

#[tokio::test]
async fn corrupt_unit_and_coded_fragments_are_bypassed_and_reported() {
    let cluster = TestCluster::start_small(
        crate::PROGRAM,
        &[&NO_CACHE[..], &["--scrub-interval", "30d"]].concat(),
    );
    let fixture = Fixture::store_object(cluster, 1 << 20).await;
    let original = fixture.get_first_volume().await;
    // The first group has two unit rows and a coded row, which only its tag can expose.
    for slot in &original.slots[..3] {
        corrupt_slot_files(&fixture.cluster, &slot.node);
    }
    fixture.assert_object_readable().await;
    wait_until(
        "exactly the corrupt slots are marked or replaced",
        async || {
            let current = fixture.get_first_volume().await;
            current.slots.iter().zip(&original.slots).enumerate().all(
                |(index, (slot, original))| {
                    (slot.damaged_bytes > 0 || slot.generation != original.generation)
                        == (index < 3)
                },
            )
        },
    )
    .await;
}

#[tokio::test]
async fn cache_fetches_each_touched_symbol_once() {
    const SYMBOL_LENGTH: usize = 64 << 10;
    let cluster = TestCluster::start_small(crate::PROGRAM, &[]);
    let fixture = Fixture::store_object(cluster, 32 * SYMBOL_LENGTH).await;
    let initial_count = fixture.get_read_counter("fetched_symbols").await;
    fixture
        .client
        .get_range(BUCKET, KEY, 70_000..70_100)
        .await
        .unwrap();
    assert_eq!(
        fixture.get_read_counter("fetched_symbols").await,
        initial_count + 1
    );
    join_all((0..16).map(|_| fixture.assert_object_readable())).await;
    assert_eq!(
        fixture.get_read_counter("fetched_symbols").await,
        initial_count + 32
    );
}
