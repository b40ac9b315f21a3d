//! Builds and queries the catalog's availability trees, for which it reads the spans of files with gaps.

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{
    AvailabilityRequest, FileName, IndexCursor, IndexError, IndexProgress, MetadataError,
    ObjectRow, RowSelector, RowSpans,
};
use clast_mseed::{AvailabilityOptions, Channel, TimeSpan};
use clast_planner::rendezvous;
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::worker::Worker;
use futures::future::{join, join_all};
use futures::{FutureExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use crate::availability::{SPAN_BYTES, TOO_MANY_SPANS};
use crate::search::{ChannelMatch, Source, compute_memory_size};
use crate::sections::ChannelSource;
use crate::{Availability, QueryPermit, Search, WaveformError, Waveforms};

/// The pause between two passes over the queue of a shard whose rows are all indexed.
const QUEUE_INTERVAL: Duration = Duration::from_secs(2);
const GENERATION_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Rows whose spans were unreadable are tried again after this time.
const UNREADABLE_ROW_INTERVAL: Duration = Duration::from_secs(60);

impl Waveforms {
    /// Returns the answer of the trees, or `None` if they cannot give one now.
    pub(crate) async fn query_trees(
        &self,
        search: &Search,
        options: AvailabilityOptions,
    ) -> Result<Option<Availability>, WaveformError> {
        self.objects.confirm_absence().await?;
        (search.permit).reserve_memory(2 * compute_memory_size(&search.selectors))?;
        let buckets = (search.buckets.iter())
            .map(|bucket| (bucket.clone(), self.cluster.has_anonymous_grant(bucket)));
        let request = AvailabilityRequest {
            buckets: buckets.collect(),
            quality_codes: search.quality_codes.clone(),
            as_of: search.as_of,
            options,
        };
        let selectors = Vec::from_iter(search.selectors.iter().map(|selector| RowSelector {
            patterns: selector.patterns.clone(),
            interval: selector.window.start.0..=selector.window.end.0,
            as_of: None,
        }));
        let view = self.cluster.get_view();
        let withdrawn_names = Vec::from_iter(search.buckets.iter().flat_map(|bucket| {
            (view.list_withdrawn_keys(bucket)).map(|key| FileName::new(bucket, key))
        }));
        let load_spans = |row| self.load_row_spans(row, &search.permit).boxed();
        let admit_page = |row_count| search.permit.reserve_memory(row_count * SPAN_BYTES);
        let channels = (self.cluster.metadata).find_availability(
            &request,
            &selectors,
            &withdrawn_names,
            &load_spans,
            admit_page,
        );
        match channels.await {
            Ok(channels) => Ok(Some(Availability::from_iter(
                (channels.into_iter()).map(|(names, rows)| (Channel::from_codes(names), rows)),
            ))),
            Err(IndexError::Unusable) => {
                search.permit.reuse_memory();
                Ok(None)
            }
            Err(IndexError::Failed(WaveformError::TooLarge { .. })) => Err(TOO_MANY_SPANS),
            Err(IndexError::Failed(error)) => Err(error),
        }
    }

    /// Returns the spans of `row`, unless they cannot be read now.
    async fn load_row_spans(&self, row: ObjectRow, permit: &QueryPermit) -> Option<RowSpans> {
        let (channel, source) = Source::from_row(row).ok()?;
        let spans = match source.sample_rate {
            Some(sample_rate) => vec![TimeSpan {
                interval: source.extent,
                sample_rate,
            }],
            None => {
                let entry = ChannelSource {
                    channel_index: 0,
                    channel: &channel,
                    found: &ChannelMatch::default(),
                    source: &source,
                };
                let loaded = self.load_sections(vec![entry], permit).try_next().await;
                let (_, series) = loaded.ok()??.sections.pop()?;
                let spans = series.spans.iter().copied();
                (spans.filter(|span| source.extent.intersect(span.interval).is_some())).collect()
            }
        };
        let quality = source.quality.to_code();
        Some(RowSpans { quality, spans })
    }

    /// Creates the worker that keeps the queues of this gateway's shards short, and builds the derived
    /// indices after an upgrade or a recovery.
    pub fn create_tree_worker(self: Arc<Self>) -> Worker {
        Worker::new(async move {
            let shards = 0..self.cluster.metadata.raft().get_catalog_shard_count();
            let tasks = shards.map(|shard| self.update_shard_periodically(shard));
            join(self.check_generation_periodically(), join_all(tasks)).await;
        })
        .require_history_check()
    }

    fn is_assigned(&self, shard: u32) -> bool {
        let view = self.cluster.get_view();
        rendezvous::select_gateways(shard.into(), view.live_gateways(), 1)
            == [self.cluster.session.gateway]
    }

    /// Returns whether the trees are complete, which the caller knows if they `were_complete` until now.
    async fn check_generation(&self, were_complete: bool) -> Result<bool, MetadataError> {
        #[cfg(feature = "fault-injection")]
        clast_objects::faults::wait_while_set("pause_tree_build").await;
        let metadata = &self.cluster.metadata;
        if metadata.ensure_index_generation().await? {
            tracing::info!("started to build the availability trees");
        } else if were_complete {
            return Ok(true);
        }
        let is_complete = (metadata.list_index_progress().await?.into_iter())
            .all(|shard| shard.is_some_and(|shard| shard.cursor == IndexCursor::End));
        if is_complete {
            tracing::info!("the availability trees are complete");
        }
        Ok(is_complete)
    }

    async fn check_generation_periodically(&self) {
        let mut is_complete = false;
        loop {
            if self.is_assigned(0) {
                match self.check_generation(is_complete).await {
                    Ok(value) => is_complete = value,
                    Err(error) => tracing::debug!(%error, "cannot check the availability trees"),
                }
            }
            sleep(match is_complete {
                true => GENERATION_CHECK_INTERVAL,
                false => QUEUE_INTERVAL,
            })
            .await;
        }
    }

    /// Waits until a step of a build that began at `start_time` is within the current rate limit.
    async fn wait_for_build_rate(&self, start_time: Instant) {
        loop {
            let rate = self.cluster.get_view().settings().get_tree_build_rate();
            let duration =
                Duration::from_secs_f64(IndexProgress::ROWS_PER_STEP as f64 / rate as f64);
            match duration.checked_sub(start_time.elapsed()) {
                Some(delay) if !delay.is_zero() => sleep(delay.min(QUEUE_INTERVAL)).await,
                _ => return,
            }
        }
    }

    async fn update_shard_periodically(&self, shard: u32) {
        let (mut first_sequence, mut retry_time) = (0, Instant::now());
        loop {
            if Instant::now() >= retry_time {
                (first_sequence, retry_time) = (0, Instant::now() + UNREADABLE_ROW_INTERVAL);
            }
            if self.is_assigned(shard)
                && let Ok(permit) = self.admit_query(INTERNAL_ACCESS_KEY).await
            {
                let load_spans = |row| self.load_row_spans(row, &permit).boxed();
                let (metadata, start_time) = (&self.cluster.metadata, Instant::now());
                match (metadata.update_availability(shard, first_sequence, &load_spans)).await {
                    Ok(progress) => {
                        first_sequence = progress.next_sequence;
                        if progress.cursor != IndexCursor::End {
                            drop(permit);
                            self.wait_for_build_rate(start_time).await;
                            continue;
                        }
                    }
                    Err(error) => {
                        tracing::debug!(shard, %error, "cannot update the availability trees");
                    }
                }
            }
            sleep(QUEUE_INTERVAL).await;
        }
    }
}
