//! A manifest that a request proposes to the catalog, and the limit on its attempts.

use std::time::Duration;

use clast_metadata::{FileName, Manifest, MetadataClient, MetadataError, SecondaryRow};
use clast_planner::Timestamp;
use clast_stripes::pending::PendingChunk;

use crate::error::ObjectError;

/// Holders can fail and other requests can change the key during a step, which is then repeated.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 5;

/// A change that time queries serve gets a new time if its reservation has no answer after this duration.
const MAX_RESERVATION_DELAY: Duration = Duration::from_secs(1);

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

/// Returns the result of `reservation` of the key `name`, unless that is late. It then stops resending the
/// command, and returns `None` once the shard answers again. The command may still take effect.
///
/// Resent after an election, the command would date its change before queries that have missed it.
pub(crate) async fn reserve_promptly<T>(
    metadata: &MetadataClient,
    name: &FileName,
    reservation: impl Future<Output = Result<T, MetadataError>>,
) -> Result<Option<T>, MetadataError> {
    let result = tokio::time::timeout(MAX_RESERVATION_DELAY, reservation).await;
    match result {
        Ok(result) => result.map(Some),
        // A rejection of this read must not pass for one of the command.
        Err(_) => match metadata.get_key_state(name.clone()).await {
            Ok(_) => Ok(None),
            Err(MetadataError::Rejected(cause)) => {
                Err(MetadataError::Unavailable(cause.to_string()))
            }
            Err(error) => Err(error),
        },
    }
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
