//! The cache that gateways share, while its owners fail.

use super::*;

impl Fixture {
    /// Reads until another gateway has supplied more symbols.
    async fn wait_for_shared_hits(&self) {
        let start_count = self.get_read_counter("shared_cache_hit_symbols").await;
        wait_until("another gateway supplies symbols", async || {
            self.assert_object_readable().await;
            self.get_read_counter("shared_cache_hit_symbols").await > start_count
        })
        .await;
    }
}

#[tokio::test]
async fn reads_use_another_gateway_and_survive_its_pause_and_its_restart() {
    let cluster = TestCluster::start_small(crate::PROGRAM, &["--cache-size", "16MiB"]);
    let fixture = Fixture::store_object(cluster, 24 << 20).await;
    let cluster = &fixture.cluster;
    let owner = [cluster.load_cluster_file().gateways[1].name.clone()];
    fixture.wait_for_shared_hits().await;

    cluster.signal_processes(&owner, Signal::STOP);
    fixture.assert_object_readable().await;
    assert!(fixture.get_read_counter("shared_cache_late_runs").await > 0);
    cluster.signal_processes(&owner, Signal::CONT);
    fixture.wait_for_shared_hits().await;

    cluster.run_dev("kill", &owner);
    fixture.assert_object_readable().await;
    cluster.run_dev("start", &owner);
    fixture.wait_for_shared_hits().await;
    assert_eq!(
        fixture.get_read_counter("shared_cache_invalid_runs").await,
        0
    );
}
