//! Retries. Each delay has jitter, so that callers that failed together do not retry together.
//!
//! The jitter comes from `rand`'s thread generator, which the simulation seeds.

use std::time::Duration;

use tokio::time::{Sleep, sleep};

/// Draws from 0.5 to 1.5 times `mean_delay`.
fn add_jitter(mean_delay: Duration) -> Duration {
    mean_delay.mul_f64(0.5 + rand::random::<f64>())
}

/// Sleeps for 0.5 to 1.5 times `mean_delay`.
pub fn sleep_with_jitter(mean_delay: Duration) -> Sleep {
    sleep(add_jitter(mean_delay))
}

/// Repeats `attempt` after about `mean_delay`, for as long as `should_retry` accepts its error.
pub async fn retry_while<T, E, F: Future<Output = Result<T, E>>>(
    mean_delay: Duration,
    mut attempt: impl FnMut() -> F,
    mut should_retry: impl FnMut(&E) -> bool,
) -> Result<T, E> {
    loop {
        match attempt().await {
            Err(error) if should_retry(&error) => {}
            result => return result,
        }
        sleep_with_jitter(mean_delay).await;
    }
}

/// Delays whose mean doubles up to a limit.
pub struct Backoff {
    mean_delay: Duration,
    max_mean_delay: Duration,
}

impl Backoff {
    pub fn new(mean_delay: Duration, max_mean_delay: Duration) -> Self {
        Self {
            mean_delay,
            max_mean_delay,
        }
    }

    pub fn draw_delay(&mut self) -> Duration {
        let delay = add_jitter(self.mean_delay);
        self.mean_delay = self.max_mean_delay.min(2 * self.mean_delay);
        delay
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::future::ready;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn delays_differ_and_double_up_to_the_limit() {
        let (mut backoff, mut delays) = (Backoff::new(SECOND, 20 * SECOND), BTreeSet::new());
        for expected_mean in [1, 2, 4, 8, 16, 20, 20, 20].map(Duration::from_secs) {
            let delay = backoff.draw_delay();
            assert!((expected_mean / 2..=expected_mean * 3 / 2).contains(&delay));
            assert!(delays.insert(delay));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retries_end_at_a_success_or_a_permanent_error() {
        for expected in [Ok(()), Err("permanent")] {
            let start_time = tokio::time::Instant::now();
            let mut results = [Err("transient"), Err("transient"), expected].into_iter();
            let attempt = || ready(results.next().unwrap());
            let result = retry_while(SECOND, attempt, |&error| error == "transient").await;
            assert_eq!(result, expected);
            assert!(start_time.elapsed() >= SECOND);
        }
    }
}
