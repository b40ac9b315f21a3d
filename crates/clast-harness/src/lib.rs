//! Load generation, fault injection and history checking. Nothing here is on the serving path.

mod content;
mod fault_files;
pub mod faults;
pub mod load;
pub mod process;
mod test_cluster;

pub use content::Content;
pub use test_cluster::{TestCluster, wait_until};
