//! Sums requests per thread, and commits the sums in numbered batches, so that each counts once.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use clast_metadata::{
    ClusterWatcher, DailyUsage, Day, MetadataClient, MetadataError, UniqueId, UsageBatch,
    UsageCounts, UsageKey,
};
use clast_planner::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thread_local::ThreadLocal;

const MAX_BATCH_LENGTH: usize = 1024;

/// The usage of one key, bucket and network in a period.
#[derive(Debug, Serialize, Deserialize)]
pub struct UsageRow {
    /// The first key of a series of rotations, or `None` for anonymous requests.
    pub access_key: Option<String>,
    /// The description of that key.
    pub description: String,
    /// `None` for requests that concern no single bucket.
    pub bucket: Option<String>,
    /// `None` for S3, and empty for FDSN responses without records.
    pub network: Option<String>,
    /// The sums.
    #[serde(flatten)]
    pub counts: UsageCounts,
}

/// Counts the requests of one gateway, and reports those of all.
pub struct UsageLedger {
    metadata: MetadataClient,
    cluster: ClusterWatcher,
    /// Besides its own thread, only a commit takes one of these locks.
    thread_sums: ThreadLocal<Mutex<HashMap<UsageKey, UsageCounts>>>,
    uncommitted: tokio::sync::Mutex<UncommittedUsage>,
}

struct UncommittedUsage {
    /// May have been applied if it has rows, so it is repeated unchanged until it succeeds.
    batch: UsageBatch,
    backlog: BTreeMap<(Day, UsageKey), UsageCounts>,
}

impl UsageLedger {
    pub(super) fn new(metadata: MetadataClient, cluster: ClusterWatcher) -> Self {
        let batch = UsageBatch {
            sender: UniqueId::generate(),
            sequence_number: 0,
            rows: Vec::new(),
        };
        let backlog = BTreeMap::new();
        Self {
            metadata,
            cluster,
            thread_sums: ThreadLocal::new(),
            uncommitted: UncommittedUsage { batch, backlog }.into(),
        }
    }

    /// Adds `counts` to `key`. Allocates only for a thread's first use of `key` since the last commit.
    pub fn add_usage(&self, key: &UsageKey, counts: UsageCounts) {
        let mut sums = self.thread_sums.get_or_default().lock();
        if let Some(sum) = sums.get_mut(key) {
            *sum += counts;
        } else {
            sums.insert(key.clone(), counts);
        }
    }

    /// Commits everything that was added before the call. Cancellation and failure lose nothing.
    pub(crate) async fn commit_usage(&self) -> Result<(), MetadataError> {
        let UncommittedUsage { batch, backlog } = &mut *self.uncommitted.lock().await;
        let today = Day::from(Timestamp::now());
        for sums in &self.thread_sums {
            let sums = std::mem::take(&mut *sums.lock());
            for (key, counts) in sums {
                *backlog.entry((today, key)).or_default() += counts;
            }
        }
        while !(batch.rows.is_empty() && backlog.is_empty()) {
            if batch.rows.is_empty() {
                batch.rows = std::iter::from_fn(|| backlog.pop_first())
                    .take(MAX_BATCH_LENGTH)
                    .map(|((day, key), counts)| DailyUsage { day, key, counts })
                    .collect();
                batch.sequence_number += 1;
            }
            self.metadata.record_usage(batch.clone()).await?;
            batch.rows.clear();
        }
        Ok(())
    }

    /// Sums what all gateways have committed for `days`, after a commit of this one.
    pub async fn report_usage(
        &self,
        days: RangeInclusive<Day>,
    ) -> Result<Vec<UsageRow>, MetadataError> {
        self.commit_usage().await?;
        let mut sums = BTreeMap::<UsageKey, UsageCounts>::new();
        let add_row = |row: DailyUsage| *sums.entry(row.key).or_default() += row.counts;
        self.metadata.scan_usage(days, add_row).await?;
        let view = self.cluster.get_view();
        let descriptions: HashMap<_, _> = (view.access_keys())
            .map(|key| (&key.id, key.description.as_str()))
            .collect();
        let omit_empty = |text: String| Some(text).filter(|text| !text.is_empty());
        let rows = sums.into_iter().map(|(key, counts)| UsageRow {
            description: descriptions.get(&key.identity).unwrap_or(&"").to_string(),
            access_key: omit_empty(key.identity),
            bucket: omit_empty(key.bucket),
            network: key.network,
            counts,
        });
        Ok(rows.collect())
    }
}
