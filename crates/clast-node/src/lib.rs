//! A storage node: slot files, durable appends, range reads, recode chains and audit proofs.
//!
//! [`StorageNode`] serves [`clast_protocol`], and [`run_node`] runs it beside the Raft host
//! as a member of a cluster.

mod audit;
mod chain;
mod combine;
mod disks;
#[cfg(feature = "fault-injection")]
pub mod forgery;
mod history;
mod metadata;
mod metrics;
mod released;
mod run;
mod service;
mod shutdown;
mod store;
mod survey;
mod validator;

pub use metadata::LocationError;
#[cfg(feature = "fault-injection")]
pub use run::run_simulated_node;
pub use run::{NodeConfig, NodeError, run_node};
pub use service::StorageNode;
pub use store::header as slot_header;
pub use store::{DirectoryError, SlotRequirement};
