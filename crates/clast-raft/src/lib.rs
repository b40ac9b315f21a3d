//! Hosts Raft groups on storage nodes, and calls them from any process.

mod group;
mod local;
mod machine;
mod storage;

pub use fjall::Slice;
pub use group::GroupId;
pub use local::LocalMachine;
pub use machine::{Candidate, MachineError, Machines, StateMachine};
pub use storage::{ReadView, StoreError, Transaction};
