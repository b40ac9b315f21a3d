//! Verifies the files of a replica in the background, so that damage is found before they are needed.

use std::cell::Cell;
use std::io;
use std::time::{Duration, Instant};

use clast_common::task::run_blocking;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::Timing;
use crate::replica::Replica;
use crate::storage::{Severity, verify_files};

/// The bytes per second that a scrub or a comparison reads.
pub(super) const READ_RATE: u64 = 16 << 20;
/// The same with the pauses between passes, which makes a pass over 117 GB weekly.
const MEAN_READ_RATE: u64 = 200_000;
/// A store up to this size is scrubbed as soon as it is opened.
const SMALL_STORE_SIZE: u64 = 256 << 20;

pub(super) fn compute_read_duration(size: u64, rate: u64) -> Duration {
    Duration::from_secs_f64(size as f64 / rate as f64)
}

/// Returns the pause between two passes that each read `size` bytes.
pub(super) fn compute_pass_interval(timing: &Timing, size: u64) -> Duration {
    compute_read_duration(size, MEAN_READ_RATE).max(timing.min_verification_interval)
}

/// Runs until the replica is damaged.
pub(super) async fn scrub_periodically(replica: &Replica, timing: &Timing) {
    let size = replica.store.get_table_size().await;
    if size > SMALL_STORE_SIZE {
        sleep(compute_pass_interval(timing, size).mul_f64(rand::random())).await;
    }
    while !replica.store.is_damaged() {
        if let Err(error) = replica.repair_identity().await {
            tracing::warn!(group = %replica.group, %error, "cannot rewrite a replica's identity");
        }
        let read_size = scrub_replica(replica, READ_RATE).await;
        sleep(compute_pass_interval(timing, read_size)).await;
    }
}

/// Verifies every file at `rate` bytes per second, records any damage, and returns the bytes read.
pub(super) async fn scrub_replica(replica: &Replica, rate: u64) -> u64 {
    let (directory, cancellation) = (replica.store.directory.clone(), CancellationToken::new());
    let _cancel_on_drop = cancellation.clone().drop_guard();
    let (result, read_size) = run_blocking(move || {
        let (started_at, read_size) = (Instant::now(), Cell::new(0));
        let result = verify_files(&directory, &|length| {
            read_size.update(|size| size + length as u64);
            let duration = compute_read_duration(read_size.get(), rate);
            std::thread::sleep(duration.saturating_sub(started_at.elapsed()));
            match cancellation.is_cancelled() {
                true => Err(io::Error::other("the scrub was cancelled")),
                false => Ok(()),
            }
        });
        (result, read_size.get())
    })
    .await;
    if let Err(error) = result
        && !replica.closed.is_cancelled()
    {
        tracing::warn!(group = %replica.group, %error, "a replica failed its scrub");
        (replica.store).record_read_error(Severity::Unreadable, &error);
    }
    read_size
}
