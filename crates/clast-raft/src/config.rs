//! Settings of a [`RaftHost`](crate::RaftHost).

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

/// Settings of one node's Raft layer.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// Holds the replicas and the peer cache. It is created if absent.
    pub directory: PathBuf,
    /// Why `directory` must not be used. The host then refuses every replica, and only provides a client.
    pub directory_error: Option<String>,
    /// The address at which other processes reach this node.
    pub advertised_address: SocketAddr,
    /// Addresses of a few nodes. A seed lists itself too, and first bootstrap needs every seed.
    pub seeds: Vec<SocketAddr>,
    /// Whether the node, as a seed, may create a cluster when it finds none.
    pub may_bootstrap: bool,
    /// The number of voters that a group should have. It is the same on every node.
    pub voter_count: usize,
    /// Delays and log retention.
    pub timing: Timing,
    /// What the node stores outside `directory`.
    pub data: NodeData,
}

/// The data that a node stores for the cluster.
#[derive(Clone, Debug, Default)]
pub struct NodeData {
    /// The directories that hold the data. Each gets a `history` file.
    pub directories: Vec<PathBuf>,
    /// An entry that each of `directories` has while its disk is mounted.
    pub required_entry: PathBuf,
    /// The latest recovery epoch that the data showed at start-up, or `None` if there was no data.
    pub recovery_epoch: Option<u32>,
}

/// When voters are replaced, groups are cold-started, logs are compacted and replicas are verified or copied.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How long a voter must be unreachable before the leader replaces it.
    pub voter_replacement_delay: Duration,
    /// How long a cold start waits for the remaining voters once enough of them have answered.
    pub cold_start_grace_period: Duration,
    /// The number of applied entries that log compaction keeps.
    pub retained_entry_count: u64,
    /// The pause between two scrubs, or two comparisons, of a small replica.
    pub min_verification_interval: Duration,
    /// The bytes per second at which the node sends copies of its replicas, all together.
    pub copy_rate: u64,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            voter_replacement_delay: Duration::from_secs(60),
            cold_start_grace_period: Duration::from_secs(5),
            retained_entry_count: 5_000,
            min_verification_interval: Duration::from_secs(60),
            copy_rate: 64 << 20,
        }
    }
}
