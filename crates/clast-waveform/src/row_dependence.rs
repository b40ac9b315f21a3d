//! Decides without a catalog whether the rows of one file can alter the answer to a search.

use std::ops::RangeInclusive;

use clast_metadata::SecondaryRow;
use clast_mseed::{Interval, MAX_MARGIN_SECONDS, MAX_SAMPLE_DISTANCE, Time};
use clast_rpc::encoding::decode;
use wildmatch::WildMatch;

use crate::Search;
use crate::attachment::RowValue;
use crate::availability::INITIAL_MARGIN;
use crate::bands::has_slow_band;

impl Search {
    /// Returns whether one of `rows` has a selected channel and quality, and is in a window or near enough to
    /// continue a span into it.
    pub(crate) fn depends_on_rows(&self, rows: &[SecondaryRow]) -> bool {
        rows.iter().any(|row| self.depends_on_row(row))
    }

    /// Returns false if no row within `interval` can satisfy [`Self::depends_on_rows`].
    pub(crate) fn depends_on_times(&self, interval: &RangeInclusive<i64>) -> bool {
        let reach = compute_reach(interval, MAX_MARGIN_SECONDS);
        (self.selectors.iter()).any(|selector| reach.intersect(selector.window).is_some())
    }

    fn depends_on_row(&self, row: &SecondaryRow) -> bool {
        let Ok(RowValue::V1(fields) | RowValue::V2(fields)) = decode(&row.value) else {
            return true;
        };
        let margin = match fields.sample_rate.filter(|&rate| rate > 0.0) {
            Some(rate) => MAX_SAMPLE_DISTANCE / rate,
            None if has_slow_band(&row.names[3]) => MAX_MARGIN_SECONDS,
            None => 0.0,
        };
        let reach = compute_reach(
            &row.interval,
            margin.clamp(INITIAL_MARGIN, MAX_MARGIN_SECONDS),
        );
        self.quality_codes.contains(fields.quality.to_code())
            && self.selectors.iter().any(|selector| {
                let mut codes = selector.patterns.iter().zip(&row.names);
                reach.intersect(selector.window).is_some()
                    && codes.all(|(patterns, code)| matches_any_pattern(patterns, code))
            })
    }
}

fn compute_reach(interval: &RangeInclusive<i64>, margin: f64) -> Interval {
    let extent = Interval {
        start: Time(*interval.start()),
        end: Time(*interval.end()),
    };
    extent.restore_leap_second().add_margin(margin)
}

fn matches_any_pattern(patterns: &[String], code: &str) -> bool {
    patterns.iter().any(|pattern| {
        pattern == code || pattern.contains(['*', '?']) && WildMatch::new(pattern).matches(code)
    })
}
