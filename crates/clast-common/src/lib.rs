//! The mechanisms that nodes, gateways and clients share. None of them knows about a cluster.
//!
//! | Module | Job |
//! |---|---|
//! | [`task`] | Blocking work and concurrent tasks |
//! | [`file`] | Atomic, durable file replacement |
//! | [`byte_limit`] | A first-in, first-out bound on bytes in use |
//! | [`retry`] | Retry delays with jitter |

pub mod byte_limit;
pub mod file;
pub mod retry;
pub mod task;
