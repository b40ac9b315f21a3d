//! The mechanisms that nodes, gateways and clients share. None of them knows about a cluster.
//!
//! | Module | Job |
//! |---|---|
//! | [`task`] | Blocking work and concurrent tasks |
//! | [`file`] | Atomic, durable file replacement |

pub mod file;
pub mod task;
