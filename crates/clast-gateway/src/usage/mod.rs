//! Who used the archive, how large it is, and how fast it grows.
//!
//! | Module | Job |
//! |---|---|
//! | `ledger` | Sums requests in memory, commits the sums in batches, and reports them |
//! | `rate_limit` | Paces the transfers of keys that have a `max_rate` |
//! | `space` | Reports used space and its growth |
//! | `totals` | Reports the objects of each bucket |

mod ledger;
mod rate_limit;
mod space;
mod totals;

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterWatcher, MetadataClient, MetadataError};
use clast_planner::GatewayId;

pub use self::ledger::{UsageLedger, UsageRow};
use self::rate_limit::EXCHANGE_INTERVAL;
pub use self::rate_limit::{RateLimiter, RateLimiters};
pub use self::space::SpaceReport;
use self::space::SpaceTracker;
pub use self::totals::{BucketCounter, BucketSizeReport};

const TASK_INTERVAL: Duration = Duration::from_secs(10);

/// The accounting state of one gateway.
pub struct Accounting {
    /// The sums of requests.
    pub ledger: UsageLedger,
    /// The rate limits of access keys.
    pub rate_limiters: RateLimiters,
    /// The totals of buckets.
    pub buckets: BucketCounter,
    pub(crate) space: SpaceTracker,
}

impl Accounting {
    pub(crate) fn new(metadata: &MetadataClient, cluster: &ClusterWatcher) -> Self {
        Self {
            ledger: UsageLedger::new(metadata.clone(), cluster.clone()),
            rate_limiters: RateLimiters::new(metadata.clone()),
            buckets: BucketCounter::new(metadata.clone(), cluster.clone()),
            space: SpaceTracker::new(metadata.clone(), cluster.clone()),
        }
    }

    /// Runs the background tasks of `gateway` until the future is dropped.
    pub(crate) async fn run_tasks(self: Arc<Self>, gateway: GatewayId) {
        let sample_space = || self.space.record_daily_sample();
        let count_keys = || self.buckets.count_earlier_keys(gateway);
        let exchange_rates = || self.rate_limiters.exchange_rates(gateway);
        tokio::join!(
            repeat_task("commit usage", TASK_INTERVAL, || self.ledger.commit_usage()),
            repeat_task("sample space", TASK_INTERVAL, sample_space),
            repeat_task("count keys", TASK_INTERVAL, count_keys),
            repeat_task("exchange rates", EXCHANGE_INTERVAL, exchange_rates),
        );
    }
}

async fn repeat_task<F>(task: &str, interval: Duration, run_once: impl Fn() -> F)
where
    F: Future<Output = Result<(), MetadataError>>,
{
    loop {
        match run_once().await {
            Ok(()) => {}
            // Status reports an outage and an inactive format.
            Err(error @ MetadataError::Unavailable(_)) => {
                tracing::debug!(task, %error, "an accounting task is postponed");
            }
            Err(error) => tracing::warn!(task, %error, "an accounting task failed"),
        }
        tokio::time::sleep(interval).await;
    }
}
