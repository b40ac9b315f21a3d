//! Lists the times that have samples. A file without gaps is answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{Channel, Interval, Quality, Time, TimeSpan};
use clast_planner::Timestamp;
use futures::TryStreamExt;

use crate::plan::{MAX_MARGIN_SECONDS, compute_span_margin};
use crate::search::{ChannelMatch, MAX_SPAN_COUNT, Source};
use crate::sections::ChannelSource;
use crate::{Search, WaveformError, Waveforms};

/// The estimated memory of a span, with its row and text in the answer.
const SPAN_BYTES: usize = 384;
/// The seconds around the windows in which every channel's spans are loaded. They suffice down to 0.1 Hz.
pub(crate) const INITIAL_MARGIN: f64 = 15.0;
const MARGIN_REDUCTION_FACTOR: f64 = 100.0;
/// Bounds the search among the spans that start or end at nearly the same time.
const MAX_NEIGHBOR_COUNT: usize = 64;

/// The margins in seconds of the channels that need more than [`INITIAL_MARGIN`].
type Margins = BTreeMap<Channel, f64>;

/// Returns equal values for the qualities whose spans continue each other.
type GetGroup = fn(Quality) -> Option<char>;

/// Samples without a gap in one file, cut to a query's window.
#[derive(Clone, Copy, Debug)]
pub struct AvailableSpan {
    /// The times and the sample rate.
    pub span: TimeSpan,
    /// The quality of the records.
    pub quality: Quality,
    /// When the file was stored.
    pub created_at: Timestamp,
    /// Whether the file's bucket can be read without credentials.
    pub is_open: bool,
}

impl Waveforms {
    /// Returns the spans that `search` selects. If the caller `merges_qualities`, a span of any quality
    /// can continue another across the edge of a window.
    pub async fn find_spans(
        &self,
        search: &Search,
        merges_qualities: bool,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let get_group: GetGroup = match merges_qualities {
            true => |_| None,
            false => |quality| Some(quality.to_code()),
        };
        search
            .permit
            .run_with_memory(search.is_narrow(), || self.collect_spans(search, get_group))
            .await
    }

    async fn collect_spans(
        &self,
        search: &Search,
        get_group: GetGroup,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let (mut channels, mut margins) =
            self.find_channels_with_margins(search, get_group).await?;
        let mut available = self.load_spans(search, &mut channels, &margins).await?;
        let mut has_wider_margin = false;
        for (channel, spans) in &available {
            let margin = compute_edge_margin(spans, &channels[channel].windows);
            if margin > get_margin(&margins, channel) {
                margins.insert(channel.clone(), margin);
                has_wider_margin = true;
            }
        }
        if has_wider_margin {
            drop((channels, available));
            search.permit.reuse_memory();
            channels =
                (self.find_channels_within_margins(search, INITIAL_MARGIN, &margins)).await?;
            available = self.load_spans(search, &mut channels, &margins).await?;
        }
        let mut span_count = 0;
        for (channel, spans) in &mut available {
            let found = &channels[channel];
            extend_to_window_edges(spans, &found.windows, get_group);
            let clipped = spans.iter().flat_map(|&entry| {
                (found.clip_span(entry.span)).map(move |span| AvailableSpan { span, ..entry })
            });
            *spans = clipped.take(MAX_SPAN_COUNT as usize + 1).collect();
            span_count += spans.len() as u64;
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            search.permit.reserve_memory(spans.len() * SPAN_BYTES)?;
        }
        Ok(available)
    }

    /// Also finds the channels that have a whole window between two files, and their margins.
    async fn find_channels_with_margins(
        &self,
        search: &Search,
        get_group: GetGroup,
    ) -> Result<(BTreeMap<Channel, ChannelMatch>, Margins), WaveformError> {
        let mut windows = search.selectors.iter().map(|selector| selector.window);
        let slow_margin = match windows.any(|window| window.get_duration() < MAX_MARGIN_SECONDS) {
            true => MAX_MARGIN_SECONDS,
            false => INITIAL_MARGIN,
        };
        let channels = self.find_near_channels(search, slow_margin).await?;
        let margins = channels.iter().filter_map(|(channel, found)| {
            let margin = compute_gap_margin(found, get_group);
            (margin > INITIAL_MARGIN).then(|| (channel.clone(), margin))
        });
        let margins = margins.collect();
        Ok((channels, margins))
    }

    /// Finds the files that are in the windows of `search`, or from which a span can continue into one.
    pub(crate) async fn find_contributing_channels(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        let mut channels = self.find_near_channels(search, MAX_MARGIN_SECONDS).await?;
        for found in channels.values_mut() {
            let mut sources = std::mem::take(&mut found.sources);
            sources.retain(|source| {
                found.is_near(source.extent.restore_leap_second(), compute_max_gap(source))
            });
            found.sources = sources;
        }
        Ok(channels)
    }

    /// Finds the files within [`INITIAL_MARGIN`] of the windows, or up to `slow_margin` in a slow band.
    async fn find_near_channels(
        &self,
        search: &Search,
        mut slow_margin: f64,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        loop {
            match (self.find_channels_by_band(search, INITIAL_MARGIN, slow_margin)).await {
                // Rows outside the windows must not make a query exceed its limits.
                Err(WaveformError::TooLarge { .. }) if slow_margin > INITIAL_MARGIN => {
                    slow_margin = INITIAL_MARGIN.max(slow_margin / MARGIN_REDUCTION_FACTOR);
                    search.permit.reuse_memory();
                }
                result => return result,
            }
        }
    }

    /// Returns the uncut spans of `channels` within `margins` of their windows, and drops other sources.
    async fn load_spans(
        &self,
        search: &Search,
        channels: &mut BTreeMap<Channel, ChannelMatch>,
        margins: &Margins,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        for (channel, found) in channels.iter_mut() {
            found.retain_near_sources(get_margin(margins, channel));
        }
        let (mut available, mut span_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut add_spans = |entry: ChannelSource<'_>, spans: &[TimeSpan]| {
            let ChannelSource {
                channel,
                found,
                source,
                ..
            } = entry;
            let margin = get_margin(margins, channel);
            let is_open = self.cluster.has_anonymous_grant(&source.bucket);
            let spans = spans
                .iter()
                .filter(|span| source.extent.intersect(span.interval).is_some())
                .filter(|span| found.is_near(span.interval, margin))
                .map(|&span| AvailableSpan {
                    span,
                    quality: source.quality,
                    created_at: source.created_at,
                    is_open,
                });
            let output = available.entry(channel.clone()).or_default();
            let previous_count = output.len();
            output.extend(spans.take(MAX_SPAN_COUNT as usize + 1));
            let added_count = output.len() - previous_count;
            span_count += added_count as u64;
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            search
                .permit
                .reserve_memory(added_count * size_of::<AvailableSpan>())
        };
        let mut sources_with_gaps = Vec::new();
        for entry in ChannelSource::list_sources(&*channels) {
            let interval = entry.source.extent;
            match entry.source.sample_rate {
                Some(sample_rate) => add_spans(
                    entry,
                    &[TimeSpan {
                        interval,
                        sample_rate,
                    }],
                )?,
                None => sources_with_gaps.push(entry),
            }
        }
        let mut loads = self.load_sections(sources_with_gaps, &search.permit);
        while let Some(loaded) = loads.try_next().await? {
            for (entry, series) in loaded.sections {
                add_spans(entry, &series.spans)?;
            }
        }
        Ok(available)
    }
}

fn get_margin(margins: &Margins, channel: &Channel) -> f64 {
    margins.get(channel).copied().unwrap_or(INITIAL_MARGIN)
}

/// Returns the longest time in seconds between `source` and a span that may continue it.
fn compute_max_gap(source: &Source) -> f64 {
    let Some(sample_rate) = source.sample_rate else {
        return MAX_MARGIN_SECONDS;
    };
    let span = TimeSpan {
        interval: source.extent,
        sample_rate,
    };
    compute_span_margin(&span).unwrap_or(0.0)
}

/// Returns the longest time between two files of one group that has a whole window of `found`,
/// and that may be a sample period.
fn compute_gap_margin(found: &ChannelMatch, get_group: GetGroup) -> f64 {
    let mut sources = Vec::from_iter(&found.sources);
    sources.sort_by_key(|source| (get_group(source.quality), source.extent));
    let mut margin = 0.0_f64;
    for sources in
        sources.chunk_by(|left, right| get_group(left.quality) == get_group(right.quality))
    {
        let mut previous = sources[0];
        for &source in &sources[1..] {
            let gap = Interval {
                start: previous.extent.end,
                end: source.extent.start,
            };
            let mut parts = gap.intersect_all(&found.windows);
            if gap.get_duration() <= compute_max_gap(previous).min(compute_max_gap(source))
                && parts.any(|part| gap.start < part.start && part.end < gap.end)
            {
                margin = margin.max(gap.get_duration());
            }
            if source.extent.end > previous.extent.end {
                previous = source;
            }
        }
    }
    margin
}

/// Returns the seconds around `windows` in which a span can continue one of `spans`.
fn compute_edge_margin(spans: &[AvailableSpan], windows: &[Interval]) -> f64 {
    let margins = spans.iter().filter_map(|found| {
        let (margin, Interval { start, end }) =
            (compute_span_margin(&found.span)?, found.span.interval);
        let is_near_edge = |time| {
            let interval = Interval {
                start: time,
                end: time,
            }
            .add_margin(margin);
            interval.intersect_all(windows).any(|part| part != interval)
        };
        (is_near_edge(start) || is_near_edge(end)).then_some(margin)
    });
    margins.fold(0.0, f64::max)
}

/// Where one of `spans` continues another across an edge of `windows`, extends it to that edge, as if
/// one file had both.
fn extend_to_window_edges(
    spans: &mut Vec<AvailableSpan>,
    windows: &[Interval],
    get_group: GetGroup,
) {
    let sort_spans = |get_time: fn(Interval) -> Time| {
        let mut sorted = spans.clone();
        sorted.sort_by_key(|found| (get_group(found.quality), get_time(found.span.interval)));
        (sorted, get_time)
    };
    let (by_start, by_end) = (
        sort_spans(|interval| interval.start),
        sort_spans(|interval| interval.end),
    );
    let mut bridges = Vec::new();
    for found in spans.iter_mut() {
        let (original, code) = (*found, get_group(found.quality));
        let list_neighbors = |(sorted, get_time): &(Vec<AvailableSpan>, fn(Interval) -> Time),
                              min_time| {
            let index = sorted.partition_point(|other| {
                (get_group(other.quality), get_time(other.span.interval)) < (code, min_time)
            });
            let neighbors = sorted[index..].iter().take(MAX_NEIGHBOR_COUNT);
            // An answer may omit restricted buckets.
            let neighbors = neighbors.filter(|other| {
                get_group(other.quality) == code && (other.is_open || !original.is_open)
            });
            Vec::from_iter(neighbors.map(|other| other.span))
        };
        let (span, Interval { start, end }) = (original.span, original.span.interval);
        let Some(margin) = compute_span_margin(&span) else {
            continue;
        };
        // Only a gap with an edge needs an extension.
        let list_parts =
            |gap: Interval| gap.intersect_all(windows).filter(move |&part| part != gap);
        let (earliest, latest) = (start.add_seconds(-margin), end.add_seconds(margin));
        if list_parts(Interval {
            start: earliest,
            end: start,
        })
        .next()
        .is_some()
            && let Some(previous) = list_neighbors(&by_end, earliest)
                .iter()
                .find(|other| other.is_continued_by(&span))
            && let Some(part) = list_parts(Interval {
                start: previous.interval.end,
                end: start,
            })
            .find(|part| part.end == start)
        {
            found.span.interval.start = part.start;
        }
        if list_parts(Interval {
            start: end,
            end: latest,
        })
        .next()
        .is_some()
            && let Some(next) = list_neighbors(&by_start, span.extrapolate_end(0.5))
                .iter()
                .find(|other| span.is_continued_by(other))
        {
            for interval in list_parts(Interval {
                start: end,
                end: next.interval.start,
            }) {
                if interval.start == end {
                    found.span.interval.end = interval.end;
                } else if interval.end < next.interval.start
                    && bridges.len() <= MAX_SPAN_COUNT as usize
                {
                    bridges.push(AvailableSpan {
                        span: TimeSpan { interval, ..span },
                        ..original
                    });
                }
            }
        }
    }
    spans.append(&mut bridges);
}
