//! Recoded reads: their traffic between sites, and nodes that lie in them.

use std::ops::Range;

use clast_harness::{TestCluster, wait_until};
use clast_maintenance::integrity::FindingsReport;
use clast_node::forgery::{Behavior, Forgery};

use super::{BUCKET, Fixture, KEY, NO_CACHE, NO_REPAIR};

const SYMBOL_LENGTH: usize = 64 << 10;
const RECORD_LENGTH: usize = SYMBOL_LENGTH + 512;

/// One chunk, with a symbol whose holder is down and outside the site of the reading gateway.
struct DegradedChunk {
    fixture: Fixture,
    lost_range: Range<usize>,
    /// The other two holders of the symbol's group.
    sources: Vec<String>,
}

impl DegradedChunk {
    async fn start() -> Self {
        // A grid would recover the symbol from other sites, without a sum.
        let options = [&NO_CACHE[..], &NO_REPAIR, &["--layout=groups"]].concat();
        let cluster = TestCluster::start_small(crate::PROGRAM, &options);
        let fixture = Fixture::store_object(cluster, 4 * SYMBOL_LENGTH).await;
        let own_site = &fixture.cluster.load_cluster_file().gateways[0].site;
        let slots = fixture.get_first_volume().await.slots;
        // Each group starts with a unit row.
        let group = slots
            .chunks(3)
            .find(|group| group[0].site != *own_site)
            .unwrap();
        fixture.cluster.run_dev("kill", &[&group[0].node]);
        let mut chunk = Self {
            fixture,
            lost_range: 0..0,
            sources: group[1..].iter().map(|slot| slot.node.clone()).collect(),
        };
        wait_until("the read of a symbol is recoded", async || {
            let start = chunk.lost_range.end % (4 * SYMBOL_LENGTH);
            chunk.lost_range = start..start + SYMBOL_LENGTH;
            chunk.measure_read(["recoded_runs"]).await == [2]
        })
        .await;
        chunk
    }

    /// Reads and checks the lost symbol, and returns the increase of each counter in `names`.
    async fn measure_read<const COUNT: usize>(&self, names: [&str; COUNT]) -> [usize; COUNT] {
        let (fixture, Range { start, end }) = (&self.fixture, self.lost_range.clone());
        let mut counts = [0; COUNT];
        for (count, name) in counts.iter_mut().zip(names) {
            *count = fixture.get_read_counter(name).await;
        }
        let reading = fixture
            .client
            .get_range(BUCKET, KEY, start as u64..end as u64);
        assert!(reading.await.unwrap() == fixture.content[start..end]);
        for (count, name) in counts.iter_mut().zip(names) {
            *count = fixture.get_read_counter(name).await - *count;
        }
        counts
    }

    /// Clears the gateway's record of failed sums.
    async fn restart_gateway(&self) {
        let Fixture {
            cluster, client, ..
        } = &self.fixture;
        let name = &cluster.load_cluster_file().gateways[0].name;
        cluster.run_dev("kill", &[name]);
        cluster.run_dev("start", &[name]);
        wait_until("the gateway serves reads", async || {
            client.get_object(BUCKET, KEY).await.is_ok()
        })
        .await;
    }

    async fn wait_for_one_record_between_sites(&self) {
        wait_until("one sum replaces two records", async || {
            let names = ["recoded_runs", "failed_sums", "cross_site_bytes"];
            self.measure_read(names).await == [2, 0, RECORD_LENGTH]
        })
        .await;
    }
}

#[tokio::test]
async fn one_sum_crosses_sites_and_liars_neither_corrupt_nor_frame_nor_stall() {
    let chunk = DegradedChunk::start().await;
    chunk.wait_for_one_record_between_sites().await;

    let (cluster, liar) = (&chunk.fixture.cluster, &chunk.sources[0]);
    for fault in [
        (Behavior::ForgeSums, Forgery::FlipPayloadBit),
        (Behavior::ForgeSums, Forgery::SubstituteRow),
        (Behavior::ForgeSums, Forgery::AlterHeader),
        (Behavior::ForgeCombinerInput, Forgery::ZeroPayloadAndTag),
        (Behavior::ForgeCombinerInput, Forgery::AlterHeader),
        (Behavior::AccuseSources, Forgery::FlipPayloadBit),
        (Behavior::WithholdSums, Forgery::FlipPayloadBit),
    ] {
        chunk.restart_gateway().await;
        cluster.set_fault(liar, "forgery", fault);
        let count_injections = || {
            let events = cluster.read_events::<(Behavior, Forgery)>(liar, "injection");
            events.into_iter().filter(|event| *event == fault).count()
        };
        wait_until("a lie spoils a sum", async || {
            for _ in 0..30 {
                if chunk.measure_read(["failed_sums"]).await != [0] && count_injections() > 0 {
                    return true;
                }
            }
            // A sum that failed before this lie makes the gateway avoid its combiner for minutes.
            if count_injections() == 0 {
                chunk.restart_gateway().await;
            }
            false
        })
        .await;
        // With a random combiner, about half of these reads would meet the lie again.
        for _ in 0..30 {
            chunk.measure_read([]).await;
        }
        assert!(count_injections() <= 3, "{fault:?} affects later reads");
    }
    // The other source still combines.
    chunk.wait_for_one_record_between_sites().await;

    let report = cluster.run_command(&["integrity", "findings", "--json"]);
    let report: FindingsReport = serde_json::from_str(&report).unwrap();
    assert!(report.findings.is_empty() && report.quarantined_nodes.is_empty());
    let volume = chunk.fixture.get_first_volume().await;
    assert!(volume.slots.iter().all(|slot| slot.damaged_bytes == 0));
}
