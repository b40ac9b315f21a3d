//! Lists the times that have samples. A file without gaps is answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{Channel, Interval, Quality, Time, TimeSpan};
use clast_planner::Timestamp;
use futures::TryStreamExt;

use crate::plan::compute_span_margin;
use crate::search::{ChannelMatch, MAX_SPAN_COUNT};
use crate::sections::ChannelSource;
use crate::{Search, WaveformError, Waveforms};

/// The estimated memory of a span, with its row and text in the answer.
const SPAN_BYTES: usize = 384;
/// The seconds around the windows that the first search includes. They suffice down to 0.1 Hz.
const INITIAL_MARGIN: f64 = 15.0;
/// Bounds the search among the spans that start or end at nearly the same time.
const MAX_NEIGHBOR_COUNT: usize = 64;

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
    /// Returns the spans that `search` selects.
    pub async fn find_spans(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        search
            .permit
            .run_with_memory(search.is_narrow(), || self.collect_spans(search))
            .await
    }

    async fn collect_spans(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let mut channels = self.find_channels(search, INITIAL_MARGIN).await?;
        let mut available = self.load_spans(search, &channels, INITIAL_MARGIN).await?;
        let margins = available.iter().flat_map(|(channel, spans)| {
            let windows = &channels[channel].windows;
            spans.iter().filter_map(|found| {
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
            })
        });
        let margin = margins.fold(0.0, f64::max);
        if margin > INITIAL_MARGIN {
            channels = self.find_channels(search, margin).await?;
            available = self.load_spans(search, &channels, margin).await?;
        }
        let mut span_count = 0;
        for (channel, spans) in &mut available {
            let found = &channels[channel];
            extend_to_window_edges(spans, &found.windows);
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

    /// Returns the uncut spans of `channels` within `margin` seconds of their windows.
    async fn load_spans(
        &self,
        search: &Search,
        channels: &BTreeMap<Channel, ChannelMatch>,
        margin: f64,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let (mut available, mut span_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut add_spans = |entry: ChannelSource<'_>, spans: &[TimeSpan]| {
            let ChannelSource {
                channel,
                found,
                source,
                ..
            } = entry;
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
        for entry in ChannelSource::list_sources(channels) {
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

/// Where one of `spans` continues another across an edge of `windows`, extends it to that edge, as if
/// one file had both.
fn extend_to_window_edges(spans: &mut Vec<AvailableSpan>, windows: &[Interval]) {
    let sort_spans = |get_time: fn(Interval) -> Time| {
        let mut sorted = spans.clone();
        sorted.sort_by_key(|found| (found.quality.to_code(), get_time(found.span.interval)));
        (sorted, get_time)
    };
    let (by_start, by_end) = (
        sort_spans(|interval| interval.start),
        sort_spans(|interval| interval.end),
    );
    let mut bridges = Vec::new();
    for found in spans.iter_mut() {
        let (original, code) = (*found, found.quality.to_code());
        let list_neighbors = |(sorted, get_time): &(Vec<AvailableSpan>, fn(Interval) -> Time),
                              min_time| {
            let index = sorted.partition_point(|other| {
                (other.quality.to_code(), get_time(other.span.interval)) < (code, min_time)
            });
            let neighbors = sorted[index..].iter().take(MAX_NEIGHBOR_COUNT);
            // An answer may omit restricted buckets.
            let neighbors = neighbors.filter(|other| {
                other.quality.to_code() == code && (other.is_open || !original.is_open)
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
