//! Ensures that the answer for a past time never changes.
//!
//! An upload or correction gets its time before it is reserved, and becomes visible when it is
//! published. A query first has the groups refuse further reservations for its time, and then waits
//! for the earlier ones that concern it, as `pending` describes.

use std::time::Duration;

use clast_mseed::Time;
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use tokio::time::{sleep, timeout};

use crate::{WaveformError, Waveforms};

/// A query waits until its time is this old. That limits how often queries write to the groups.
const MIN_FINAL_AGE: Duration = Duration::from_secs(1);
const FINALIZATION_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// What [`parse_as_of`] accepts.
pub const AS_OF_SYNTAX: &str = "a past time in UTC, as YYYY-MM-DD[Thh:mm:ss]";

/// Parses the parameter `asof`.
pub fn parse_as_of(text: &str) -> Option<Timestamp> {
    let nanoseconds = text.parse::<Time>().ok()?.0.max(0).unsigned_abs();
    Some(Timestamp(nanoseconds / 1_000_000)).filter(|&time| time <= Timestamp::now())
}

impl Waveforms {
    /// Ensures that no further upload, correction or mark takes effect at or before `time`. It must
    /// precede every read for a query of that time.
    pub async fn finalize_time(&self, time: Timestamp) -> Result<(), WaveformError> {
        let metadata = &self.cluster.metadata;
        if metadata.is_time_final(time).await? {
            return Ok(());
        }
        sleep(MIN_FINAL_AGE.saturating_sub(Timestamp::now().saturating_duration_since(time))).await;
        let lock = timeout(FINALIZATION_QUEUE_TIMEOUT, self.finalization_lock.lock());
        let _guard = lock.await.map_err(|_| {
            let message = "asof is not final, because the metadata groups accept no writes";
            ObjectError::Unavailable(message.to_owned())
        })?;
        Ok(metadata.finalize_time(time).await?)
    }
}
