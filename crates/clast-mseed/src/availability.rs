//! Joins the spans of one channel into the rows of an availability answer.

use serde::{Deserialize, Serialize};

use crate::{Interval, Time, TimeSpan, join_spans, merge_spans};

/// The most spans that one query may hold in memory.
pub const MAX_SPAN_COUNT: usize = 1_000_000;
/// Bounds the search among the spans that start or end at nearly the same time.
const MAX_NEIGHBOR_COUNT: usize = 64;

/// Samples without a gap.
#[derive(Clone, Copy, Debug)]
pub struct AvailableSpan {
    /// The times and the sample rate.
    pub span: TimeSpan,
    /// The quality code of the records.
    pub quality: char,
    /// When the last of its files was stored.
    pub updated_at: u64,
    /// Whether its bucket can be read without credentials.
    pub is_open: bool,
    /// The further spans that an extent counts with this one. They join no span of the query.
    pub omitted_span_count: usize,
}

/// Which of the buckets of a row can be read without credentials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessRestriction {
    /// All.
    Open,
    /// Some.
    Partial,
    /// None.
    Restricted,
}

/// A span, or an extent of `span_count` spans.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedRow", into = "EncodedRow")]
pub struct AvailabilityRow {
    /// The quality code. It is unspecified if qualities are merged.
    pub quality: char,
    /// Samples per second. It is unspecified if rates are merged.
    pub sample_rate: f64,
    /// The times of the first and last sample.
    pub interval: Interval,
    /// When the last of its files was stored.
    pub updated_at: u64,
    /// The number of spans.
    pub span_count: usize,
    /// Describes all rows with this quality and rate.
    pub restriction: AccessRestriction,
}

/// Without field names, [`MAX_SPAN_COUNT`] rows fit in one message.
type EncodedRow = (char, f64, Time, Time, u64, usize, AccessRestriction);

impl From<AvailabilityRow> for EncodedRow {
    fn from(row: AvailabilityRow) -> Self {
        (
            row.quality,
            row.sample_rate,
            row.interval.start,
            row.interval.end,
            row.updated_at,
            row.span_count,
            row.restriction,
        )
    }
}

impl From<EncodedRow> for AvailabilityRow {
    fn from(
        (quality, sample_rate, start, end, updated_at, span_count, restriction): EncodedRow,
    ) -> Self {
        Self {
            quality,
            sample_rate,
            interval: Interval { start, end },
            updated_at,
            span_count,
            restriction,
        }
    }
}

/// How spans are combined into rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AvailabilityOptions {
    /// Whether each quality and rate gets one row, instead of one per span.
    pub is_extent: bool,
    /// Whether spans of different qualities are joined.
    pub merges_qualities: bool,
    /// Whether spans of different sample rates share their rows.
    pub merges_rates: bool,
    /// Spans that overlap, or are at most this many seconds apart, are merged.
    pub max_gap: Option<f64>,
    /// Whether the spans that are not open are listed.
    pub includes_restricted: bool,
}

impl AvailabilityOptions {
    /// Returns equal values for the quality codes whose spans continue each other.
    pub fn get_group(&self, quality: char) -> Option<char> {
        (!self.merges_qualities).then_some(quality)
    }

    /// Returns the rows in `windows`, which are ascending and disjoint, by time, quality and sample rate.
    /// `spans` must include those within their [margin](TimeSpan::compute_margin) of a window. Returns
    /// `None` if the windows cut them into more than [`MAX_SPAN_COUNT`] parts.
    pub fn build_rows(
        &self,
        mut spans: Vec<AvailableSpan>,
        windows: &[Interval],
    ) -> Option<Vec<AvailabilityRow>> {
        extend_to_window_edges(&mut spans, windows, self);
        spans.retain(|found| found.is_open || self.includes_restricted);
        let parts = spans.into_iter().flat_map(|found| {
            let intervals = found.span.interval.intersect_all(windows);
            intervals.map(move |interval| AvailableSpan {
                span: TimeSpan {
                    interval,
                    ..found.span
                },
                ..found
            })
        });
        let mut spans = Vec::from_iter(parts.take(MAX_SPAN_COUNT + 1));
        if spans.len() > MAX_SPAN_COUNT {
            return None;
        }
        let get_group = |found: &AvailableSpan| self.get_group(found.quality);
        spans.sort_by_key(|found| (get_group(found), found.span.sample_rate.to_bits()));
        let groups = spans.chunk_by(|left, right| {
            get_group(left) == get_group(right)
                && (self.merges_rates || left.span.has_same_rate(&right.span))
        });
        let mut rows = Vec::from_iter(groups.flat_map(|group| self.build_group_rows(group)));
        rows.sort_by_key(|row| row.interval);
        Some(rows)
    }

    fn build_group_rows(&self, group: &[AvailableSpan]) -> Vec<AvailabilityRow> {
        let spans = Vec::from_iter(group.iter().map(|found| (found.span, found.updated_at)));
        let spans = match self.max_gap {
            Some(max_gap) => merge_spans(spans, max_gap),
            None => join_spans(spans),
        };
        let restriction = match group.iter().filter(|found| found.is_open).count() {
            0 => AccessRestriction::Restricted,
            open_count if open_count < group.len() => AccessRestriction::Partial,
            _ => AccessRestriction::Open,
        };
        let rows = spans.into_iter().map(|(span, updated_at)| AvailabilityRow {
            quality: group[0].quality,
            sample_rate: group[0].span.sample_rate,
            interval: span.interval,
            updated_at,
            span_count: 1,
            restriction,
        });
        if !self.is_extent {
            return rows.collect();
        }
        let extent = rows.reduce(|extent, row| AvailabilityRow {
            interval: extent.interval.extend_to(row.interval),
            updated_at: extent.updated_at.max(row.updated_at),
            span_count: extent.span_count + 1,
            ..extent
        });
        let omitted_count: usize = group.iter().map(|found| found.omitted_span_count).sum();
        Vec::from_iter(extent.map(|extent| AvailabilityRow {
            span_count: extent.span_count + omitted_count,
            ..extent
        }))
    }
}

/// Where one of `spans` continues another across an edge of `windows`, extends it to that edge, as if
/// one file had both.
fn extend_to_window_edges(
    spans: &mut Vec<AvailableSpan>,
    windows: &[Interval],
    options: &AvailabilityOptions,
) {
    let get_group = |quality| options.get_group(quality);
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
        let Some(margin) = span.compute_margin() else {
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
                } else if interval.end < next.interval.start && bridges.len() <= MAX_SPAN_COUNT {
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
