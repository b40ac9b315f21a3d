//! The mechanisms that nodes, gateways and clients share. None of them knows about a cluster.
//!
//! | Module | Job |
//! |---|---|
//! | [`task`] | Blocking work and concurrent tasks |
//! | [`file`] | Atomic, durable file replacement |
//! | [`io_error`] | What an I/O error says about stored data |
//! | [`byte_limit`] | A first-in, first-out bound on bytes in use |
//! | [`retry`] | Retry delays with jitter |

pub mod byte_limit;
pub mod file;
pub mod io_error;
pub mod retry;
pub mod task;
