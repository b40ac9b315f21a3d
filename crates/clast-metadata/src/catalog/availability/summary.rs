//! Summaries of spans, and the conditions under which one can stand for its spans.

use std::collections::BTreeMap;

use clast_mseed::{
    AvailabilityOptions, AvailableSpan, Interval, MAX_SAMPLE_DISTANCE, TimeSpan, join_spans,
};
use clast_planner::Timestamp;
use serde::{Deserialize, Serialize};

use super::decode_span;

/// A summary lists this many spans at each end, where those of other nodes can continue or overlap them.
const EDGE_SPAN_COUNT: usize = 4;

/// The joined spans of one quality code, whose sample rates are equal within the tolerance.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Summary {
    pub quality: char,
    /// The lowest and the highest sample rate.
    rates: (f64, f64),
    /// The first time, last time and latest upload of each listed span, by ascending start. Never empty.
    spans: Vec<(i64, i64, Timestamp)>,
    omitted: Option<OmittedSpans>,
    /// Whether any two joined spans have a gap between them.
    is_disjoint: bool,
}

/// The spans that a summary only counts.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct OmittedSpans {
    count: usize,
    interval: Interval,
    updated_at: Timestamp,
}

impl OmittedSpans {
    fn extend_to(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            interval: self.interval.extend_to(other.interval),
            updated_at: self.updated_at.max(other.updated_at),
        }
    }
}

/// Counts the intervals of a list that intersect another interval.
struct IntervalCounter {
    starts: Vec<i64>,
    ends: Vec<i64>,
}

impl IntervalCounter {
    fn new(intervals: impl Iterator<Item = Interval>) -> Self {
        let times = intervals.map(|interval| (interval.start.0, interval.end.0));
        let (mut starts, mut ends): (Vec<_>, Vec<_>) = times.unzip();
        starts.sort_unstable();
        ends.sort_unstable();
        Self { starts, ends }
    }

    fn count_intersections(&self, Interval { start, end }: Interval) -> usize {
        let started_count = self.starts.partition_point(|&time| time <= end.0);
        started_count.saturating_sub(self.ends.partition_point(|&time| time < start.0))
    }
}

/// Returns whether the lowest and the highest of `rates` are equal within the tolerance.
fn is_uniform(rates: (f64, f64)) -> bool {
    decode_span((0, 0, rates.0)).has_same_rate(&decode_span((0, 0, rates.1)))
}

fn extend_rates(left: (f64, f64), right: (f64, f64)) -> (f64, f64) {
    (left.0.min(right.0), left.1.max(right.1))
}

impl Summary {
    pub fn from_span(span: TimeSpan, quality: char, created_at: Timestamp) -> Self {
        Self {
            quality,
            rates: (span.sample_rate, span.sample_rate),
            spans: vec![(span.interval.start.0, span.interval.end.0, created_at)],
            omitted: None,
            is_disjoint: true,
        }
    }

    fn iter_spans(&self) -> impl Iterator<Item = (TimeSpan, Timestamp)> {
        (self.spans.iter())
            .map(|&(start, end, time)| (decode_span((start, end, self.rates.0)), time))
    }

    fn add_periods(&self, interval: Interval, period_count: f64) -> Interval {
        match self.rates.0 > 0.0 {
            true => interval.add_margin(period_count / self.rates.0),
            false => interval,
        }
    }

    /// Returns the times of the spans. Those of two summaries intersect if the spans overlap or are too
    /// close to continue each other.
    fn compute_hull(&self) -> Interval {
        let intervals = self.iter_spans().map(|(span, _)| span.interval);
        let hull = intervals.reduce(Interval::extend_to);
        self.add_periods(hull.unwrap_or(Interval::ALL), 0.25)
    }

    /// Returns whether an omitted span may join one of another summary. `hulls` includes this one's.
    fn has_omitted_neighbor(&self, hulls: &IntervalCounter) -> bool {
        self.omitted.is_some_and(|omitted| {
            hulls.count_intersections(self.add_periods(omitted.interval, MAX_SAMPLE_DISTANCE)) > 1
        })
    }

    /// Returns one summary for each quality of `parts`, or `None` if those cannot be exact.
    pub fn combine_all(mut parts: Vec<Self>) -> Option<Vec<Self>> {
        parts.sort_by_key(|part| part.quality);
        let groups = parts.chunk_by(|left, right| left.quality == right.quality);
        groups.map(Self::combine_group).collect()
    }

    fn combine_group(parts: &[Self]) -> Option<Self> {
        let rates = parts.iter().map(|part| part.rates).reduce(extend_rates)?;
        let hulls = IntervalCounter::new(parts.iter().map(Self::compute_hull));
        if !is_uniform(rates) || parts.iter().any(|part| part.has_omitted_neighbor(&hulls)) {
            return None;
        }
        let mut joined = join_spans(parts.iter().flat_map(Self::iter_spans).collect());
        joined.sort_by_key(|(span, _)| span.interval);
        let mut is_disjoint = parts.iter().all(|part| part.is_disjoint);
        for [(previous, _), (next, _)] in joined.array_windows() {
            // A later join would remove one of them as a duplicate.
            if previous.interval == next.interval {
                return None;
            }
            is_disjoint &= previous.extrapolate_end(MAX_SAMPLE_DISTANCE) < next.interval.start;
        }
        let mut ends = Vec::from_iter(joined.iter().map(|(span, _)| span.interval.end));
        ends.sort_unstable();
        let min_listed_end = ends[ends.len().saturating_sub(EDGE_SPAN_COUNT)];
        let mut omitted = Vec::from_iter(parts.iter().filter_map(|part| part.omitted));
        let mut spans = Vec::new();
        for (index, (TimeSpan { interval, .. }, updated_at)) in joined.into_iter().enumerate() {
            if index < EDGE_SPAN_COUNT || interval.end >= min_listed_end {
                spans.push((interval.start.0, interval.end.0, updated_at));
            } else {
                omitted.push(OmittedSpans {
                    count: 1,
                    interval,
                    updated_at,
                });
            }
        }
        (spans.len() <= 4 * EDGE_SPAN_COUNT).then(|| Self {
            quality: parts[0].quality,
            rates,
            spans,
            omitted: omitted.into_iter().reduce(OmittedSpans::extend_to),
            is_disjoint,
        })
    }

    /// Returns whether this summary could stand for its spans in a query with `options` that has no others.
    pub fn is_sufficient(&self, options: &AvailabilityOptions) -> bool {
        match (options.is_extent, options.max_gap) {
            (true, None) => true,
            (true, Some(0.0)) => self.is_disjoint,
            _ => self.is_disjoint && self.omitted.is_none(),
        }
    }

    /// Returns whether each of `group` must be replaced by its spans because of the others. `group` has all
    /// summaries whose spans a query with `options` joins, each with the index of its bucket.
    pub fn find_conflicts(group: &[(&Self, usize)], options: &AvailabilityOptions) -> Vec<bool> {
        let hulls = Vec::from_iter(group.iter().map(|(summary, _)| summary.compute_hull()));
        let all_hulls = IntervalCounter::new(hulls.iter().copied());
        // Only the summaries of one bucket and quality are free of duplicates of each other's spans.
        let mut hulls_by_origin = BTreeMap::<_, Vec<_>>::new();
        for (&(summary, bucket_index), &hull) in group.iter().zip(&hulls) {
            let origin = (bucket_index, summary.quality);
            hulls_by_origin.entry(origin).or_default().push(hull);
        }
        let own_hulls = BTreeMap::from_iter(
            (hulls_by_origin.into_iter())
                .map(|(origin, hulls)| (origin, IntervalCounter::new(hulls.into_iter()))),
        );
        let rate_ranges = list_rate_ranges(group);
        let has_conflict = |(&(summary, bucket_index), hull): (&(&Self, usize), Interval)| {
            // An overlap can change which spans are joined, but not their number.
            let max_intersection_count = match options.is_extent && options.max_gap.is_none() {
                true => own_hulls[&(bucket_index, summary.quality)].count_intersections(hull),
                false => 1,
            };
            let (min_rate, max_rate) = summary.rates;
            let range_index = rate_ranges.partition_point(|range| range.1 < max_rate);
            all_hulls.count_intersections(hull) > max_intersection_count
                || summary.has_omitted_neighbor(&all_hulls)
                // A span that drifts beyond the tolerance could end within this summary.
                || (min_rate < max_rate && !is_uniform(rate_ranges[range_index]))
        };
        group.iter().zip(hulls).map(has_conflict).collect()
    }

    /// Iterates over spans that give the same rows as the summarized ones.
    pub fn list_available_spans(&self, is_open: bool) -> impl Iterator<Item = AvailableSpan> {
        let mut omitted = self.omitted;
        self.iter_spans().map(move |(span, updated_at)| {
            let omitted = omitted.take();
            AvailableSpan {
                span,
                quality: self.quality,
                updated_at: omitted
                    .map_or(updated_at, |rest| rest.updated_at.max(updated_at))
                    .0,
                is_open,
                omitted_span_count: omitted.map_or(0, |rest| rest.count),
            }
        })
    }
}

/// Returns the ascending ranges of the rates of `group` in which each is within the tolerance of the next.
fn list_rate_ranges(group: &[(&Summary, usize)]) -> Vec<(f64, f64)> {
    let rates = group.iter().map(|(summary, _)| summary.rates);
    let mut ranges = Vec::from_iter(rates.filter(|rates| rates.0 > 0.0));
    ranges.sort_by(|left, right| left.0.total_cmp(&right.0));
    ranges.dedup_by(|next, previous| {
        let is_adjacent = next.0 <= previous.1 || is_uniform((previous.1, next.0));
        if is_adjacent {
            *previous = extend_rates(*previous, *next);
        }
        is_adjacent
    });
    ranges
}
