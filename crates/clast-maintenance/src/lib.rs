//! Keeps stored data durable: detects failures, and repairs, moves, scrubs and releases slots.
//!
//! Each module returns its background tasks as [`clast_runtime::worker::Worker`]s.

pub mod clock;
pub mod health;
pub mod integrity;
pub mod membership;
mod pacing;
pub mod release;
pub mod repair;
