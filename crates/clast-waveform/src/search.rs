//! Finds the files that a query touches.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use clast_metadata::{ObjectRow, RowSelector};
use clast_mseed::{Channel, IndexVersion, Interval, Quality, Time, TimeSpan};
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use clast_rpc::encoding::decode;
use futures::FutureExt;

use crate::attachment::{RowFields, RowValue};
use crate::bands::{has_slow_band, restrict_to_slow_bands};
use crate::{QueryPermit, WaveformError, Waveforms};

const MAX_ROW_COUNT: usize = 200_000;
/// The estimated memory of a row and its [`Source`].
const ROW_BYTES: usize = 768;
/// The most patterns that a search may add for the channels of slow bands.
const MAX_SLOW_PATTERN_COUNT: u64 = 200_000;
/// A narrow search names at most this many stations, without wildcards.
const MAX_NARROW_STATION_COUNT: usize = 16;
/// A record that contains a leap second is assumed to end within this many seconds after it.
const MAX_LEAP_RECORD_SECONDS: f64 = 180.0 * 86_400.0;

/// Channels and a time window.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Selector {
    /// Upper-case patterns, with `*` and `?`, for the network, station, location and channel.
    pub patterns: [Vec<String>; 4],
    /// The requested times.
    pub window: Interval,
}

impl Selector {
    /// Returns the times that the catalog row of a file with samples within `margin` seconds of the
    /// window must overlap. See [`Interval::restore_leap_second`].
    fn compute_row_interval(&self, margin: f64) -> RangeInclusive<i64> {
        let Interval { mut start, end } = self.window.add_margin(margin);
        let preceding = Interval {
            start: start.add_seconds(-MAX_LEAP_RECORD_SECONDS),
            end: start,
        };
        if preceding.has_leap_second() {
            start = start.add_seconds(-1.0);
        }
        start.0..=end.0
    }
}

/// What a query selects, and on whose behalf.
#[derive(Clone)]
pub struct Search {
    /// The query's share of the gateway.
    pub permit: Arc<QueryPermit>,
    /// The names of the buckets to search.
    pub buckets: Vec<String>,
    /// The query selects the union of these.
    pub selectors: Arc<[Selector]>,
    /// The accepted quality codes, from `RDQM`.
    pub quality_codes: String,
    /// Selects the files that were served at this time, unless they are withdrawn now.
    pub as_of: Option<Timestamp>,
}

impl Search {
    /// Creates a search without buckets, and adds the memory of `selectors` to `permit`.
    pub fn new(
        permit: Arc<QueryPermit>,
        mut selectors: Vec<Selector>,
        quality_codes: String,
    ) -> Result<Self, WaveformError> {
        permit.reserve_request(compute_memory_size(&selectors))?;
        permit.shrink_request();
        // A shard needs fewer seeks in the order of its rows.
        selectors.sort_unstable();
        Ok(Self {
            permit,
            buckets: Vec::new(),
            selectors: selectors.into(),
            quality_codes,
            as_of: None,
        })
    }

    /// Returns the selectors, restricted to the channels of slow bands.
    fn build_slow_selectors(&self) -> Result<Vec<Selector>, WaveformError> {
        let (mut selectors, mut pattern_count) = (Vec::new(), 0);
        for Selector { patterns, window } in self.selectors.iter() {
            let [networks, stations, locations, channels] = patterns;
            let mut slow_channels = Vec::new();
            for pattern in channels {
                let restricted = restrict_to_slow_bands(pattern);
                pattern_count += restricted.len() as u64;
                WaveformError::check_limit(pattern_count, MAX_SLOW_PATTERN_COUNT, "patterns")?;
                slow_channels.extend(restricted);
            }
            if !slow_channels.is_empty() {
                let [networks, stations, locations] =
                    [networks, stations, locations].map(Vec::clone);
                selectors.push(Selector {
                    patterns: [networks, stations, locations, slow_channels],
                    window: *window,
                });
            }
        }
        Ok(selectors)
    }

    /// Returns whether the search probably finds few rows.
    pub(crate) fn is_narrow(&self) -> bool {
        let stations = self
            .selectors
            .iter()
            .flat_map(|selector| &selector.patterns[1]);
        stations
            .enumerate()
            .all(|(index, code)| index < MAX_NARROW_STATION_COUNT && !code.contains(['*', '?']))
    }
}

pub(crate) fn compute_memory_size(selectors: &[Selector]) -> usize {
    let codes = selectors
        .iter()
        .flat_map(|selector| selector.patterns.iter().flatten());
    size_of_val(selectors)
        + codes
            .map(|code| size_of_val(code) + code.len())
            .sum::<usize>()
}

/// One catalog row: a period of one series in one file.
pub(crate) struct Source {
    pub bucket: String,
    pub key: String,
    pub created_at: Timestamp,
    /// Identifies the index that `section` is a range of.
    pub attachment_revision: u64,
    pub index_version: IndexVersion,
    pub quality: Quality,
    pub section: Range<u64>,
    pub extent: Interval,
    /// Present if `extent` is a single span.
    pub sample_rate: Option<f64>,
}

impl Source {
    pub fn from_row(
        ObjectRow {
            bucket,
            key,
            created_at,
            attachment_revision,
            row,
            ..
        }: ObjectRow,
    ) -> Result<(Channel, Self), ObjectError> {
        let value = decode(&row.value).map_err(|error| {
            ObjectError::Unavailable(format!("invalid time index row: {error}"))
        })?;
        let (
            index_version,
            RowFields {
                quality,
                section,
                sample_rate,
            },
        ) = match value {
            RowValue::V1(fields) => (IndexVersion::V1, fields),
            RowValue::V2(fields) => (IndexVersion::V2, fields),
        };
        let extent = Interval {
            start: Time(*row.interval.start()),
            end: Time(*row.interval.end()),
        };
        Ok((
            Channel::from_codes(row.names),
            Self {
                bucket,
                key,
                created_at,
                attachment_revision,
                index_version,
                quality,
                section,
                extent,
                sample_rate,
            },
        ))
    }

    /// Identifies the series and file, which can have several extents.
    pub fn get_series_key(&self) -> (&str, &str, Quality) {
        (&self.bucket, &self.key, self.quality)
    }
}

/// The part of a query that concerns one channel.
#[derive(Default)]
pub(crate) struct ChannelMatch {
    /// Ascending and disjoint.
    pub windows: Vec<Interval>,
    /// Distinct, and sorted by [`Source::get_series_key`].
    pub sources: Vec<Source>,
}

impl ChannelMatch {
    /// Returns whether `interval` has a time within `margin` seconds of a window.
    pub fn is_near(&self, interval: Interval, margin: f64) -> bool {
        let mut parts = interval.add_margin(margin).intersect_all(&self.windows);
        parts.next().is_some()
    }

    /// Drops the sources that have no time within `margin` seconds of a window.
    pub fn retain_near_sources(&mut self, margin: f64) {
        let mut sources = std::mem::take(&mut self.sources);
        sources.retain(|source| self.is_near(source.extent.restore_leap_second(), margin));
        self.sources = sources;
    }

    /// Returns the parts of `span` that are in the windows.
    pub fn clip_span(&self, span: TimeSpan) -> impl Iterator<Item = TimeSpan> {
        span.interval
            .intersect_all(&self.windows)
            .map(move |interval| TimeSpan { interval, ..span })
    }
}

impl Waveforms {
    /// Returns one of the buckets of `search` that has a file in its windows. If the answer
    /// `includes_neighbors`, a file counts too if a span can continue from it into a window.
    pub async fn find_bucket(
        &self,
        search: &Search,
        includes_neighbors: bool,
    ) -> Result<Option<String>, WaveformError> {
        if search.buckets.is_empty() {
            return Ok(None);
        }
        let find_channels = || async {
            match includes_neighbors {
                true => self.find_contributing_channels(search).await,
                false => self.find_channels(search, 0.0).await,
            }
        };
        let channels = (search.permit).run_with_memory(search.is_narrow(), find_channels);
        let mut sources = channels
            .await?
            .into_values()
            .flat_map(|found| found.sources);
        Ok(sources.next().map(|source| source.bucket))
    }

    /// Finds the files that may have samples within `margin` seconds of the windows of `search`.
    pub(crate) async fn find_channels(
        &self,
        search: &Search,
        margin: f64,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        self.find_channels_by_band(search, margin, margin).await
    }

    /// Like [`Self::find_channels`] with at least `min_margin`, and for a channel in `margins` at least
    /// its own. A slow channel does not multiply the rows of the fast ones. The results of earlier
    /// searches must have been dropped, because their memory may be reused.
    pub(crate) async fn find_channels_within_margins(
        &self,
        search: &Search,
        min_margin: f64,
        margins: &BTreeMap<Channel, f64>,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        let (mut fast_margin, mut max_margin) = (min_margin, min_margin);
        for (channel, &margin) in margins {
            max_margin = max_margin.max(margin);
            if !has_slow_band(channel.get_codes()[3]) {
                fast_margin = fast_margin.max(margin);
            }
        }
        match (self.find_channels_by_band(search, fast_margin, max_margin)).await {
            // That search has more patterns, and counts a slow channel's row in a window twice.
            Err(WaveformError::TooLarge { .. }) if max_margin > fast_margin => {
                search.permit.reuse_memory();
                self.find_channels(search, max_margin).await
            }
            result => result,
        }
    }

    /// Like [`Self::find_channels`], but the channels of slow bands get the wider `slow_margin`.
    pub(crate) async fn find_channels_by_band(
        &self,
        search: &Search,
        margin: f64,
        slow_margin: f64,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        self.objects.confirm_absence().await?;
        let slow_selectors = match slow_margin > margin {
            true => search.build_slow_selectors()?,
            false => Vec::new(),
        };
        // The catalog's selectors are a second copy.
        search.permit.reserve_memory(
            compute_memory_size(&search.selectors) + 2 * compute_memory_size(&slow_selectors),
        )?;
        let entries = Vec::from_iter(
            (search.selectors.iter().zip(repeat(margin)))
                .chain(slow_selectors.iter().zip(repeat(slow_margin))),
        );
        let selectors = Vec::from_iter(entries.iter().map(|&(selector, margin)| RowSelector {
            patterns: selector.patterns.clone(),
            interval: selector.compute_row_interval(margin),
            as_of: search.as_of,
        }));
        if search.as_of.is_some() {
            self.cluster
                .metadata
                .require_format(FormatVersion::CORRECTIONS)?;
        }
        let mut channels = BTreeMap::<_, ChannelMatch>::new();
        // Without type erasure, the `Send` check of a request exceeds the compiler's recursion limit.
        for (selector_index, row) in self.find_rows(search, &selectors).boxed().await? {
            let (channel, source) = Source::from_row(row)?;
            let (&Selector { window, .. }, margin) = entries[selector_index];
            let extent = source.extent.restore_leap_second();
            // The shards omit withdrawn files too, unless a recovery has lost the withdrawal.
            if search.quality_codes.contains(source.quality.to_code())
                && extent.intersect(window.add_margin(margin)).is_some()
                && !self.objects.is_withdrawn(&source.bucket, &source.key)
            {
                let found = channels.entry(channel).or_default();
                found.windows.push(window);
                found.sources.push(source);
            }
        }
        let compare_sources = |left: &Source, right: &Source| {
            (left.get_series_key(), left.extent).cmp(&(right.get_series_key(), right.extent))
        };
        for ChannelMatch { windows, sources } in channels.values_mut() {
            *windows = Interval::compute_union(std::mem::take(windows));
            sources.sort_by(compare_sources);
            sources.dedup_by(|left, right| compare_sources(left, right).is_eq());
        }
        Ok(channels)
    }

    /// Returns the rows of the files that are served.
    ///
    /// Shards answer at different times, so a search can see a supersession and miss the upload of the
    /// successor. A second search sees that upload, and keeps the files that were superseded meanwhile.
    async fn find_rows(
        &self,
        search: &Search,
        selectors: &[RowSelector],
    ) -> Result<Vec<(usize, ObjectRow)>, WaveformError> {
        let mut first_rows = self.search_shards(search, selectors).await?;
        if !first_rows.iter().any(|(_, row)| row.is_superseded) {
            return Ok(first_rows);
        }
        first_rows.retain(|(_, row)| row.is_superseded);
        let superseded =
            BTreeSet::from_iter(first_rows.iter().map(|(_, row)| (&row.bucket, &row.key)));
        let mut rows = self.search_shards(search, selectors).await?;
        rows.retain(|(_, row)| {
            !row.is_superseded || !superseded.contains(&(&row.bucket, &row.key))
        });
        Ok(rows)
    }

    async fn search_shards(
        &self,
        search: &Search,
        selectors: &[RowSelector],
    ) -> Result<Vec<(usize, ObjectRow)>, WaveformError> {
        let admit_rows = |row_count| search.permit.reserve_memory(row_count * ROW_BYTES);
        if search.is_narrow()
            && let Some(rows) = self.batcher.find_rows(&search.buckets, selectors).await?
        {
            return admit_rows(rows.len()).map(|()| rows);
        }
        let metadata = &self.cluster.metadata;
        metadata
            .find_secondary_rows(&search.buckets, selectors, MAX_ROW_COUNT, admit_rows)
            .await
    }
}
