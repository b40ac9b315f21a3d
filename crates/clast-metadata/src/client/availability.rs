//! Moves queued rows to the availability trees, and queries those.
//!
//! A query first applies the queued rows that concern it, so it includes every acknowledged change.
//! Any number of gateways may do that at once, and may stop at any step.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use clast_mseed::{Interval, MAX_MARGIN_SECONDS, MAX_SPAN_COUNT, Time};
use clast_planner::RangeSet;
use clast_rpc::FormatVersion;
use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, stream};

use super::{MetadataClient, Result, Transport};
use crate::catalog::availability::query::FindAvailability;
use crate::catalog::availability::update::{RowUpdate, UpdateTrees};
use crate::catalog::derived::{
    AdvanceIndexCursor, DequeueRows, GetIndexProgress, ListQueuedRows, QueueFilter, QueuePage,
    QueuedRow, StartIndexGeneration, UpdateCounts, raise_counts,
};
use crate::catalog::selector_set::{STATION_INDEX, SelectorSet};
use crate::{
    AvailabilityRequest, ChannelRows, FileName, IndexCursor, IndexProgress, MetadataError,
    ObjectRow, Rejection, RowSelector, RowSpans,
};

/// Bounds the time for which one command delays the writes of its shard. See [`RowUpdate::estimate_cost`].
const MAX_COMMAND_COST: usize = 8192;
/// Bounds the memory of the updates of one page that await their commands.
const MAX_BUFFERED_COST: usize = 32 * MAX_COMMAND_COST;
const MAX_CONCURRENT_LOADS: usize = 16;
const ALL_SEQUENCES: Range<u64> = 0..u64::MAX;

/// Returns the spans of a row, or `None` if they cannot be read now.
pub type SpanLoader<'a> = dyn Fn(ObjectRow) -> BoxFuture<'a, Option<RowSpans>> + Sync + 'a;

/// Why a derived index gave no answer.
#[derive(Debug, PartialEq, Eq)]
pub enum IndexError<E> {
    /// A search of the secondary rows by name may still succeed.
    Unusable,
    /// The query has failed.
    Failed(E),
}

impl<E: From<MetadataError>> From<MetadataError> for IndexError<E> {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::Rejected(Rejection::IndexNotReady) => Self::Unusable,
            error => Self::Failed(error.into()),
        }
    }
}

/// What one pass over a queue needs.
#[derive(Clone, Copy)]
struct Transfer<'a, 'b> {
    load_spans: &'a SpanLoader<'b>,
    /// The query that waits for the pass.
    request: Option<&'a AvailabilityRequest>,
    /// The superseded keys that wait for it.
    predecessors: &'a [&'a FileName],
}

/// The result of a pass over a queue.
struct TransferOutcome {
    /// With the acknowledgements of the pass.
    progress: IndexProgress,
    /// The rows that the trees lack, because their spans or those of their successors are unreadable.
    failed_rows: Vec<ObjectRow>,
}

impl<T: Transport> MetadataClient<T> {
    fn compute_home_shard(&self, station: &str) -> u32 {
        self.compute_hash_shard(blake3::hash(station.as_bytes()).as_bytes())
    }

    /// Returns the state of the derived indices of each shard that has them.
    pub async fn list_index_progress(&self) -> Result<Vec<Option<IndexProgress>>> {
        self.require_format(FormatVersion::DERIVED_INDICES)?;
        let shards = 0..self.transport.get_catalog_shard_count();
        try_join_all(shards.map(|shard| self.query_shard(shard, GetIndexProgress {}))).await
    }

    /// Starts a new generation of the availability trees, unless all shards have the same one and
    /// none has lost a change. Returns whether it did. Concurrent calls can start needless ones.
    pub async fn ensure_index_generation(&self) -> Result<bool> {
        let shards = self.list_index_progress().await?;
        let generations = shards.iter().flatten().map(|shard| shard.generation);
        let generation = generations.max().unwrap_or(0);
        let mut current = Vec::from_iter(shards.into_iter().flatten());
        current.retain(|shard| shard.generation == generation && !shard.is_outdated);
        let has_all_updates = |homes: &[IndexProgress]| {
            homes.len() == self.transport.get_catalog_shard_count() as usize
                && (0..)
                    .zip(homes)
                    .all(|(index, home)| home.has_applied(&collect_counts(&current, index)))
        };
        // A shard can acknowledge an update after its home shard has answered.
        if has_all_updates(&current)
            || (current.len() == self.transport.get_catalog_shard_count() as usize
                && has_all_updates(&Vec::from_iter(
                    self.list_index_progress().await?.into_iter().flatten(),
                )))
        {
            return Ok(false);
        }
        let command = StartIndexGeneration {
            generation: generation + 1,
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        try_join_all(shards.map(|shard| self.propose_to_shard(shard, command.clone()))).await?;
        Ok(true)
    }

    /// Applies the queued rows of `shard` from `first_sequence` on, and then advances its cursor. Rows whose
    /// spans are unreadable stay queued. Returns the state of the shard before that advance.
    pub async fn update_availability(
        &self,
        shard: u32,
        first_sequence: u64,
        load_spans: &SpanLoader<'_>,
    ) -> Result<IndexProgress> {
        self.require_format(FormatVersion::DERIVED_INDICES)?;
        let page = self.list_queue(shard, &QueueFilter::All, first_sequence..u64::MAX);
        let transfer = Transfer {
            load_spans,
            request: None,
            predecessors: &[],
        };
        let outcome = self.transfer_queue(shard, &QueueFilter::All, page.await?, transfer);
        let progress = outcome.await?.progress;
        if progress.cursor != IndexCursor::End {
            let command = AdvanceIndexCursor {
                generation: progress.generation,
                expected: progress.cursor.clone(),
            };
            self.propose_to_shard(shard, command).await?;
        }
        Ok(progress)
    }

    /// Returns the rows of each channel in the windows of `selectors`, without the files `withdrawn_names`.
    /// Fails if `admit_page` does for the row count of a page, or with [`Rejection::TooManyRows`].
    pub async fn find_availability<E: From<MetadataError>>(
        &self,
        request: &AvailabilityRequest,
        selectors: &[RowSelector],
        withdrawn_names: &[FileName],
        load_spans: &SpanLoader<'_>,
        admit_page: impl Fn(usize) -> Result<(), E>,
    ) -> Result<Vec<ChannelRows>, IndexError<E>> {
        if self.transport.get_active_format() < FormatVersion::DERIVED_INDICES {
            return Err(IndexError::Unusable);
        }
        let sources = self.transfer_query_rows(request, selectors, withdrawn_names, load_spans);
        let sources = &sources.await?;
        let mut selectors_by_shard = BTreeMap::<_, Vec<_>>::new();
        for selector in selectors {
            let mut shards = match selector.list_literal_stations() {
                Some(stations) => {
                    (stations.iter().map(|code| self.compute_home_shard(code))).collect()
                }
                None => Vec::from_iter(0..self.transport.get_catalog_shard_count()),
            };
            shards.sort_unstable();
            shards.dedup();
            for shard in shards {
                selectors_by_shard.entry(shard).or_default().push(selector);
            }
        }
        let (admit_page, row_count) = (&admit_page, &AtomicUsize::new(0));
        let search_shard = |(shard, selectors): (u32, Vec<&RowSelector>)| {
            let selectors = Vec::from_iter(selectors.into_iter().cloned());
            async move {
                let (mut channels, mut next_names) = (Vec::new(), Some(Default::default()));
                while let Some(first_names) = next_names {
                    let query = FindAvailability {
                        generation: sources[0].generation,
                        min_counts: collect_counts(sources, shard),
                        request: request.clone(),
                        selectors: selectors.clone(),
                        first_names,
                    };
                    let page = self.query_shard(shard, query).await?;
                    let count = page.channels.iter().map(|(_, rows)| rows.len()).sum();
                    if row_count.fetch_add(count, Ordering::Relaxed) + count > MAX_SPAN_COUNT {
                        let max_row_count = MAX_SPAN_COUNT;
                        return Err(
                            MetadataError::from(Rejection::TooManyRows { max_row_count }).into(),
                        );
                    }
                    admit_page(count).map_err(IndexError::Failed)?;
                    channels.extend(page.channels);
                    next_names = page.next_names;
                }
                Ok::<_, IndexError<E>>(channels)
            }
        };
        let searches = Vec::from_iter(selectors_by_shard.into_iter().map(search_shard));
        Ok(try_join_all(searches)
            .await?
            .into_iter()
            .flatten()
            .collect())
    }

    /// Applies the queued rows that can affect a query, and returns the state of every shard.
    async fn transfer_query_rows(
        &self,
        request: &AvailabilityRequest,
        selectors: &[RowSelector],
        withdrawn_names: &[FileName],
        load_spans: &SpanLoader<'_>,
    ) -> Result<Vec<IndexProgress>> {
        let selectors = Vec::from_iter(selectors.iter().map(|selector| {
            let window = Interval {
                start: Time(*selector.interval.start()),
                end: Time(*selector.interval.end()),
            };
            let Interval { start, end } = window.add_margin(MAX_MARGIN_SECONDS);
            RowSelector {
                patterns: selector.patterns.clone(),
                interval: start.0..=end.0,
                as_of: request.as_of,
            }
        }));
        let superset =
            &RowSelector::compute_superset(&selectors).ok_or(Rejection::IndexNotReady)?;
        let transfer_shard = |shard| async move {
            let is_local = |name: &&FileName| self.compute_shard(&name.bucket, &name.key) == shard;
            let filter = QueueFilter::Query {
                buckets: request.buckets.keys().cloned().collect(),
                selector: superset.clone(),
                withdrawn_names: withdrawn_names.iter().filter(is_local).cloned().collect(),
            };
            let mut page = self.list_queue(shard, &filter, ALL_SEQUENCES).await?;
            self.report_pending_changes(&mut page.pending_changes);
            let transfer = Transfer {
                load_spans,
                request: Some(request),
                predecessors: &[],
            };
            let outcome = self.transfer_queue(shard, &filter, page, transfer).await;
            outcome.map_err(|error| {
                // A shard whose disks are full still answers searches.
                tracing::debug!(shard, %error, "a query cannot update the availability trees");
                MetadataError::from(Rejection::IndexNotReady)
            })
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        let outcomes = try_join_all(shards.map(transfer_shard)).await?;
        let failed_rows = Vec::from_iter(outcomes.iter().flat_map(|outcome| &outcome.failed_rows));
        let lacks_row = !failed_rows.is_empty() && {
            let selectors = SelectorSet::new(&selectors);
            failed_rows.iter().any(|row| selectors.has_match(&row.row))
        };
        let sources = Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.progress));
        if lacks_row || (sources.iter()).any(|source| source.generation != sources[0].generation) {
            return Err(Rejection::IndexNotReady.into());
        }
        Ok(sources)
    }

    async fn list_queue(
        &self,
        shard: u32,
        filter: &QueueFilter,
        sequences: Range<u64>,
    ) -> Result<QueuePage> {
        let filter = filter.clone();
        (self.query_shard(shard, ListQueuedRows { filter, sequences })).await
    }

    /// Applies the rows of `page`, and the later ones of `filter` that were queued before it was listed.
    fn transfer_queue<'a>(
        &'a self,
        shard: u32,
        filter: &'a QueueFilter,
        mut page: QueuePage,
        transfer: Transfer<'a, '_>,
    ) -> BoxFuture<'a, Result<TransferOutcome>> {
        async move {
            let mut outcome = TransferOutcome {
                progress: page.progress.clone(),
                failed_rows: Vec::new(),
            };
            loop {
                let remaining = page.remaining.clone();
                (self.transfer_page(shard, page, transfer, &mut outcome)).await?;
                if remaining.is_empty() {
                    return Ok(outcome);
                }
                page = self.list_queue(shard, filter, remaining).await?;
                if page.progress.generation != outcome.progress.generation {
                    return Err(Rejection::IndexNotReady.into());
                }
            }
        }
        .boxed()
    }

    /// Applies the queued rows of the successor of a superseded `row`, so that no query serves neither.
    /// Returns whether that has succeeded.
    async fn transfer_successor(
        &self,
        QueuedRow { row, exclusion, .. }: &QueuedRow,
        transfer: Transfer<'_, '_>,
    ) -> Result<bool> {
        let Some(key) = exclusion.get_successor() else {
            return Ok(true);
        };
        let [name, successor] = [&row.key, key].map(|key| FileName::new(&row.bucket, key));
        let predecessors = &[transfer.predecessors, &[&name]].concat();
        if predecessors.contains(&&successor) {
            return Ok(true);
        }
        let shard = self.compute_shard(&successor.bucket, &successor.key);
        let filter = QueueFilter::File(successor);
        let page = self.list_queue(shard, &filter, ALL_SEQUENCES).await?;
        let transfer = Transfer {
            predecessors,
            ..transfer
        };
        let outcome = self.transfer_queue(shard, &filter, page, transfer).await?;
        Ok(outcome.failed_rows.is_empty())
    }

    async fn transfer_page(
        &self,
        shard: u32,
        QueuePage { progress, rows, .. }: QueuePage,
        transfer: Transfer<'_, '_>,
        outcome: &mut TransferOutcome,
    ) -> Result<()> {
        let mut has_successor_rows = BTreeMap::new();
        for entry in &rows {
            let name = (&entry.row.bucket, &entry.row.key);
            if entry.exclusion.get_successor().is_some() && !has_successor_rows.contains_key(&name)
            {
                has_successor_rows.insert(name, self.transfer_successor(entry, transfer).await?);
            }
        }
        let mut loads = Vec::new();
        for entry in &rows {
            if has_successor_rows.get(&(&entry.row.bucket, &entry.row.key)) == Some(&false) {
                outcome.failed_rows.push(entry.row.clone());
                continue;
            }
            // A query must not wait for a file that was excluded because it is unreadable.
            let is_needed = !entry.exclusion.is_always_hidden()
                && (transfer.request).is_none_or(|request| {
                    !entry.exclusion.is_hidden(request.as_of)
                        && request
                            .as_of
                            .is_none_or(|time| entry.row.created_at <= time)
                });
            loads.push(async move {
                let spans = match is_needed {
                    true => (transfer.load_spans)(entry.row.clone()).await,
                    false => None,
                };
                (entry, is_needed, spans)
            });
        }
        let mut loads = stream::iter(loads).buffer_unordered(MAX_CONCURRENT_LOADS);
        let (mut sequences, mut applied_counts) = (RangeSet::default(), UpdateCounts::new());
        let (mut updates, mut cost) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while let Some((entry, is_needed, spans)) = loads.next().await {
            let QueuedRow {
                sequence,
                row,
                exclusion,
            } = entry;
            if spans.is_some() || exclusion.is_always_hidden() {
                sequences.insert(*sequence..sequence + 1);
            } else if is_needed {
                outcome.failed_rows.push(row.clone());
                continue;
            }
            let row_updates = RowUpdate::split_row(row, exclusion, spans);
            cost += row_updates
                .iter()
                .map(RowUpdate::estimate_cost)
                .sum::<usize>();
            let home_shard = self.compute_home_shard(&row.row.names[STATION_INDEX]);
            updates.entry(home_shard).or_default().extend(row_updates);
            if cost >= MAX_BUFFERED_COST {
                let counts = self.update_trees(shard, &progress, std::mem::take(&mut updates));
                raise_counts(&mut applied_counts, counts.await?);
                cost = 0;
            }
        }
        raise_counts(
            &mut applied_counts,
            self.update_trees(shard, &progress, updates).await?,
        );
        let acknowledged_counts = &mut outcome.progress.acknowledged_counts;
        raise_counts(acknowledged_counts, progress.acknowledged_counts);
        raise_counts(acknowledged_counts, applied_counts.clone());
        if sequences.is_empty() {
            return Ok(());
        }
        let command = DequeueRows {
            generation: progress.generation,
            sequences,
            applied_counts,
        };
        self.propose_to_shard(shard, command).await
    }

    /// Sends `updates`, which `source_shard` has listed at `progress`, to the home shards that are their keys.
    /// Returns the count of each home shard.
    async fn update_trees(
        &self,
        source_shard: u32,
        progress: &IndexProgress,
        updates: BTreeMap<u32, Vec<RowUpdate>>,
    ) -> Result<Vec<(u32, u64)>> {
        let update_shard = |(home_shard, updates): (u32, Vec<RowUpdate>)| async move {
            let mut min_count = progress.acknowledged_counts.get(&home_shard).copied();
            let mut updates = updates.into_iter().peekable();
            while updates.peek().is_some() {
                let (mut rows, mut cost) = (Vec::new(), 0);
                while let Some(row) = updates.next_if(|_| cost < MAX_COMMAND_COST) {
                    cost += row.estimate_cost();
                    rows.push(row);
                }
                let command = UpdateTrees {
                    generation: progress.generation,
                    source_shard,
                    min_count,
                    version: progress.next_sequence,
                    rows,
                };
                min_count = Some(self.propose_to_shard(home_shard, command).await?);
            }
            Ok((home_shard, min_count.unwrap_or(0)))
        };
        try_join_all(updates.into_iter().map(update_shard)).await
    }
}

/// Returns the counts of `home_shard` that `sources`, which are all shards, have acknowledged.
fn collect_counts(sources: &[IndexProgress], home_shard: u32) -> UpdateCounts {
    let counts = (0..)
        .zip(sources)
        .filter_map(|(shard, source)| Some((shard, *source.acknowledged_counts.get(&home_shard)?)));
    counts.collect()
}
