//! Names of the Raft groups.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Identifies one Raft group of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    /// Nodes, gateways, volumes, buckets and access keys.
    Cluster,
    /// The catalog shard with this index.
    Catalog(u32),
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => formatter.write_str("cluster"),
            Self::Catalog(index) => write!(formatter, "catalog-{index}"),
        }
    }
}
