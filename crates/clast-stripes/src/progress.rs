//! Timeouts that measure silence, and so spare a transfer that waits its turn on a saturated link.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// Ends an operation that only other operations' progress has kept alive.
pub(crate) const MAX_TRANSFER_DURATION: Duration = Duration::from_mins(10);

/// Runs `operation` until `deadline`, and from then on until `get_progress_time` is `max_silence`
/// in the past. Returns `None` on a timeout.
pub(crate) async fn run_while_progressing<T>(
    mut deadline: Instant,
    max_silence: Duration,
    get_progress_time: impl Fn() -> Option<Instant>,
    operation: impl Future<Output = T>,
) -> Option<T> {
    let mut operation = pin!(operation);
    loop {
        if let Ok(output) = timeout_at(deadline, &mut operation).await {
            return Some(output);
        }
        deadline = get_progress_time()? + max_silence;
        if deadline <= Instant::now() {
            return None;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn timeout_follows_the_last_progress() {
        for (progress_seconds, expected_seconds) in [(0, 10), (25, 35), (99, 60)] {
            let start_time = Instant::now();
            let get_time = || Some(Instant::now().min(start_time + progress_seconds * SECOND));
            let deadline = start_time + 10 * SECOND;
            let result =
                run_while_progressing(deadline, 10 * SECOND, get_time, sleep(60 * SECOND)).await;
            assert_eq!(result.is_some(), expected_seconds == 60);
            assert_eq!(start_time.elapsed(), expected_seconds * SECOND);
        }
    }
}
