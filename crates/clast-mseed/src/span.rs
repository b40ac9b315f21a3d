//! Runs of evenly spaced samples. The continuity tolerance is half a sample period.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Interval, Time};

/// The relative difference up to which two sample rates count as equal, as in libmseed.
const RATE_TOLERANCE: f64 = 1e-4;

/// The most sample periods between two continuous samples.
pub const MAX_SAMPLE_DISTANCE: f64 = 1.5;
/// The longest time between two continuous samples that a query considers at the edge of a window.
pub const MAX_MARGIN_SECONDS: f64 = MAX_SAMPLE_DISTANCE * 86_400.0;

/// Bounds the search among spans that end at the same time with different rates.
const MAX_JOIN_CANDIDATES: usize = 16;

/// Samples without a gap.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimeSpan {
    /// The times of the first and last sample.
    pub interval: Interval,
    /// Samples per second, or 0 if there is no rate.
    pub sample_rate: f64,
}

impl TimeSpan {
    /// Returns whether the rates of both spans are equal within the tolerance.
    pub fn has_same_rate(&self, other: &Self) -> bool {
        (self.sample_rate - other.sample_rate).abs() <= self.sample_rate * RATE_TOLERANCE
    }

    /// Returns the time that is `period_count` sample periods after the last sample.
    pub fn extrapolate_end(&self, period_count: f64) -> Time {
        if self.sample_rate == 0.0 {
            return self.interval.end;
        }
        self.interval
            .end
            .add_seconds(period_count / self.sample_rate)
    }

    /// Returns how many seconds from this span a continuation of it can be, unless it has no rate.
    pub fn compute_margin(&self) -> Option<f64> {
        (self.sample_rate > 0.0)
            .then(|| MAX_MARGIN_SECONDS.min(MAX_SAMPLE_DISTANCE / self.sample_rate))
    }

    /// Returns whether the first sample of `next` directly follows the last sample of this span.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        let gap = Interval {
            start: self.interval.end,
            end: next.interval.start,
        };
        self.has_same_rate(next) && (0.5..=1.5).contains(&(gap.get_duration() * self.sample_rate))
    }
}

/// Sorts `spans`, removes duplicates and joins those that continue each other. Overlapping spans
/// stay separate. A result has the greatest tag of its inputs.
pub fn join_spans<Tag: Copy + Ord>(mut spans: Vec<(TimeSpan, Tag)>) -> Vec<(TimeSpan, Tag)> {
    spans.sort_by_key(|&(span, tag)| {
        (
            span.interval,
            span.sample_rate.to_bits(),
            std::cmp::Reverse(tag),
        )
    });
    spans.dedup_by_key(|(span, _)| *span);
    let mut joined: Vec<(TimeSpan, Tag)> = Vec::new();
    // The time of the next expected sample, and the index, of each span in `joined`.
    let mut continuations = BTreeSet::<(Time, usize)>::new();
    for (span, tag) in spans {
        let [earliest, latest] = [-0.5, 0.5].map(|period_count| {
            span.interval
                .start
                .add_seconds(period_count / span.sample_rate.abs())
        });
        let predecessor = continuations
            .range((earliest, 0)..=(latest, usize::MAX))
            .take(MAX_JOIN_CANDIDATES)
            .find(|&&(_, index)| joined[index].0.is_continued_by(&span));
        let index = if let Some(&entry @ (_, index)) = predecessor {
            continuations.remove(&entry);
            joined[index].0.interval.end = span.interval.end;
            joined[index].1 = joined[index].1.max(tag);
            index
        } else {
            joined.push((span, tag));
            joined.len() - 1
        };
        continuations.insert((span.extrapolate_end(1.0), index));
    }
    joined
}

/// Sorts `spans` and merges, whatever their rates, those that overlap, continue each other or are
/// at most `max_gap` seconds apart. A result has the greatest tag of its inputs.
pub fn merge_spans<Tag: Copy + Ord>(
    mut spans: Vec<(TimeSpan, Tag)>,
    max_gap: f64,
) -> Vec<(TimeSpan, Tag)> {
    spans.sort_by_key(|(span, _)| span.interval);
    spans.dedup_by(|(next, next_tag), (span, tag)| {
        let latest_start = span
            .extrapolate_end(1.5)
            .max(span.interval.end.add_seconds(max_gap));
        let is_mergeable = next.interval.start <= latest_start;
        if is_mergeable {
            if next.interval.end > span.interval.end {
                (span.interval.end, span.sample_rate) = (next.interval.end, next.sample_rate);
            }
            *tag = (*tag).max(*next_tag);
        }
        is_mergeable
    });
    spans
}
