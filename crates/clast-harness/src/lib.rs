//! Test clusters, fault injection and history checking. Nothing here is on the serving path.

mod fault_files;
pub mod faults;
pub mod process;
mod test_cluster;

pub use test_cluster::{TestCluster, wait_until};
