//! A manifest that a request proposes to the catalog, and the limit on its attempts.

use std::time::Duration;

use clast_metadata::{Manifest, SecondaryRow};
use clast_planner::Timestamp;
use clast_stripes::pending::PendingChunk;

use crate::error::ObjectError;

/// Holders can fail and other requests can change the key during a step, which is then repeated.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 5;

pub(crate) fn describe_exhausted_attempts() -> ObjectError {
    ObjectError::Unavailable(format!(
        "holders failed or another request changed the key during each of {MAX_ATTEMPT_COUNT} attempts"
    ))
}

/// Returns the time for a change whose attempt `attempt_index` was not after `final_time`. It adds a
/// second for each earlier attempt, so that a series of queries cannot starve a slow writer.
pub(crate) fn compute_retry_time(final_time: Timestamp, attempt_index: usize) -> Timestamp {
    let time = Timestamp::now().0.max(final_time.0.saturating_add(1));
    Timestamp(time.saturating_add(1000 * attempt_index as u64))
}

/// Waits until the local clock has reached the `time` of a change, so that a query of the present
/// after its acknowledgement includes it. It does not wait for more than retries can have added.
pub(crate) async fn wait_until_effective(time: Timestamp) {
    let duration = time.saturating_duration_since(Timestamp::now());
    if !duration.is_zero() && duration <= Duration::from_secs(MAX_ATTEMPT_COUNT as u64) {
        tokio::time::sleep(duration).await;
    }
}

/// A manifest that the catalog has not accepted yet.
pub(crate) struct Proposal {
    pub(crate) manifest: Manifest,
    /// The chunks that the current request wrote. Dropping them releases their space.
    pub(crate) owned_chunks: Vec<PendingChunk>,
    pub(crate) secondary_rows: Vec<SecondaryRow>,
}
