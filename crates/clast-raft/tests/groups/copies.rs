//! A new voter copies the state from its own site, and continues after failures.

use std::sync::Arc;
use std::time::Duration;

use clast_raft::LocalMachine;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{
    CATALOG, Cluster, RETAINED_ENTRY_COUNT, SITE_COUNT, VOTER_COUNT, list_paths, wait_until,
};
use crate::machine::KeyValueMachine;

const NODE_COUNT: usize = VOTER_COUNT + SITE_COUNT;
const ROW_COUNT: u64 = 96;
/// A value repeats this many random bytes, so this is its compressed size.
const PATTERN_LENGTH: usize = 32 << 10;
const REPETITION_COUNT: usize = 16;
/// The compressed size of the state, which has 12 chunks.
const STATE_SIZE: u64 = ROW_COUNT * PATTERN_LENGTH as u64;
const COPY_DURATION: Duration = Duration::from_secs(24);

fn build_value(index: u64) -> Vec<u8> {
    let mut pattern = vec![0; PATTERN_LENGTH];
    ChaCha8Rng::seed_from_u64(index).fill_bytes(&mut pattern);
    pattern.repeat(REPETITION_COUNT)
}

/// The replacement of a follower outside the leader's site.
struct Replacement {
    cluster: Cluster,
    leader: usize,
    source: usize,
    target: usize,
    /// The bytes that each node had sent before it was stopped.
    earlier_sizes: [u64; NODE_COUNT],
    /// The number of short rows that were written during the copy.
    late_row_count: u64,
}

impl Replacement {
    /// Returns when the source has sent half of the state.
    async fn start() -> Self {
        let mut cluster = Cluster::new(NODE_COUNT);
        cluster.timing.voter_replacement_delay = Duration::from_secs(60);
        cluster.timing.copy_rate = STATE_SIZE / COPY_DURATION.as_secs();
        cluster.activate_format();
        let cluster = cluster.bootstrap().await;
        for index in 0..ROW_COUNT {
            let key = format!("row-{index}");
            cluster.put_value(CATALOG, &key, &build_value(index)).await;
        }
        // The nodes that registered late have replaced some of the first voters.
        let count_voters = |voters: &[usize], site| {
            (voters.iter().filter(|&index| index % SITE_COUNT == site)).count()
        };
        let is_balanced = |voters: &[usize]| {
            (0..SITE_COUNT).all(|site| count_voters(voters, site) == VOTER_COUNT / SITE_COUNT)
        };
        let (leader, voters) = cluster.wait_for_voters(CATALOG, is_balanced).await;
        cluster.wait_for_compared_voters(CATALOG).await;
        let site = (leader + 1) % SITE_COUNT;
        let (replaced, targets): (Vec<_>, Vec<_>) = (site..NODE_COUNT)
            .step_by(SITE_COUNT)
            .partition(|index| voters.contains(index));
        cluster.register_node(replaced[0], false).await;
        let source = wait_until("half of the state is sent", async || {
            (0..NODE_COUNT).find(|&index| cluster.count_copied_bytes(index) >= STATE_SIZE / 2)
        })
        .await;
        assert_eq!(source % SITE_COUNT, site, "the source is in another site");
        let mut replacement = Self {
            cluster,
            leader,
            source,
            target: targets[0],
            earlier_sizes: [0; NODE_COUNT],
            late_row_count: 0,
        };
        replacement.write_late_rows().await;
        replacement
    }

    /// Writes more entries than a log retains by itself.
    async fn write_late_rows(&mut self) {
        for _ in 0..3 * RETAINED_ENTRY_COUNT {
            let key = format!("late-{}", self.late_row_count);
            self.cluster.put_value(CATALOG, &key, key.as_bytes()).await;
            self.late_row_count += 1;
        }
    }

    async fn stop_node(&mut self, index: usize) {
        let (_, voters) = self.cluster.wait_for_voters(CATALOG, |_| true).await;
        assert!(!voters.contains(&self.target), "a partial copy votes");
        self.earlier_sizes[index] += self.cluster.count_copied_bytes(index);
        self.cluster.stop_nodes([index]).await;
    }

    /// Waits until the target votes, checks its rows, and returns the bytes that each node has sent.
    async fn finish(mut self) -> Vec<u64> {
        let (cluster, target) = (&mut self.cluster, self.target);
        (cluster.wait_for_voters(CATALOG, |voters| voters.contains(&target))).await;
        let sizes = (0..NODE_COUNT)
            .map(|index| self.earlier_sizes[index] + cluster.count_copied_bytes(index))
            .collect();
        let directory = cluster.find_replica(target, CATALOG).join("store");
        wait_until("the progress file is deleted", async || {
            (!directory.join("import").exists()).then_some(())
        })
        .await;
        cluster.wait_for_compared_voters(CATALOG).await;
        cluster.stop_nodes([target]).await;
        // The metadata, the log and the state.
        assert_eq!(list_paths(&directory.join("keyspaces")).len(), 3);
        let machine = LocalMachine::open(&directory, Arc::new(KeyValueMachine::new(""))).unwrap();
        let view = machine.get_view();
        for index in 0..ROW_COUNT {
            let value = view.get(format!("row-{index}").as_bytes()).unwrap();
            assert!(value.unwrap() == build_value(index), "row {index} differs");
        }
        let late_row_count = view.scan_prefix(b"late-").map(Result::unwrap).count();
        assert_eq!(late_row_count as u64, self.late_row_count);
        sizes
    }

    /// Like [`Self::finish`], for a copy that must not start over.
    async fn assert_resumed(self) {
        let source = self.source;
        let sizes = self.finish().await;
        let total_size: u64 = sizes.iter().sum();
        assert!(sizes[source] >= STATE_SIZE, "{sizes:?}");
        assert!(total_size < STATE_SIZE * 7 / 5, "{sizes:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_resumes_after_a_restart_of_the_source() {
    let mut replacement = Replacement::start().await;
    replacement.stop_node(replacement.source).await;
    replacement.cluster.start_nodes([replacement.source]).await;
    replacement.write_late_rows().await;
    replacement.assert_resumed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_resumes_after_a_restart_of_the_target() {
    let mut replacement = Replacement::start().await;
    replacement.stop_node(replacement.target).await;
    replacement.write_late_rows().await;
    replacement.cluster.start_nodes([replacement.target]).await;
    replacement.assert_resumed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_resumes_under_another_leader() {
    let mut replacement = Replacement::start().await;
    replacement.stop_node(replacement.leader).await;
    replacement.write_late_rows().await;
    replacement.cluster.start_nodes([replacement.leader]).await;
    replacement.assert_resumed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copy_starts_over_in_the_same_site_if_the_source_has_lost_its_export() {
    let mut replacement = Replacement::start().await;
    let (source, target) = (replacement.source, replacement.target);
    replacement.stop_node(source).await;
    let directory = replacement.cluster.find_replica(source, CATALOG);
    std::fs::remove_file(directory.join("store/export/current")).unwrap();
    replacement.cluster.start_nodes([source]).await;
    let sizes = replacement.finish().await;
    let is_new_source = |index: &usize| *index != source && sizes[*index] >= STATE_SIZE;
    let new_source = (0..NODE_COUNT).find(is_new_source).unwrap();
    assert_eq!(new_source % SITE_COUNT, target % SITE_COUNT, "{sizes:?}");
}
