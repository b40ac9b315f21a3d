//! The availability trees, which answer in time that depends on the gaps and not on the files.
//!
//! Each channel of a bucket has a tree in the home shard of its station. A leaf has the spans of all
//! files that start within 4.9 hours, and every node summarizes the served spans below it. A query uses
//! a summary wherever that gives the same rows as those spans, and descends elsewhere: at the edges of
//! its windows, at overlaps, and at changes after its `as_of`.
//!
//! Replicas compute the nodes while they apply commands. So a change of that computation, including
//! [`clast_mseed::join_spans`], needs a format version.

pub(crate) mod query;
mod summary;
pub(crate) mod update;

use clast_mseed::{Interval, Time, TimeSpan};
use clast_planner::Timestamp;
use clast_raft::ReadView;
use serde::{Deserialize, Serialize};

use self::summary::Summary;
use super::schema::AVAILABILITY_PREFIX;
use crate::Exclusion;
use crate::error::Outcome;
use crate::table::{Key, Table};

/// A node of each level below the root covers the start times that differ only in this many low bits.
const LEVEL_SHIFTS: [u32; 4] = [44, 48, 52, 56];
const ROOT_LEVEL: usize = LEVEL_SHIFTS.len();

// These share one prefix, so that the keys of a generation are consecutive.
/// By generation, [`ROOT_TAG`], bucket and names.
const ROOTS: Table<Root> = Table::new(AVAILABILITY_PREFIX);
/// By [`TreeKey::build_node_key`].
const NODES: Table<Node> = Table::new(AVAILABILITY_PREFIX);
/// By [`TreeKey::build_leaf_prefix`], row ID and first span.
const SPAN_LISTS: Table<SpanList> = Table::new(AVAILABILITY_PREFIX);
/// The rows that were ever corrected or deleted, by [`TreeKey::build_correction_key`].
const ROW_CORRECTIONS: Table<RowCorrection> = Table::new(AVAILABILITY_PREFIX);

const ROOT_TAG: u8 = 0;
const NODE_TAG: u8 = 1;
const SPAN_LIST_TAG: u8 = 2;
const CORRECTION_TAG: u8 = 3;

/// The first time, the last time and the sample rate of a span.
pub(crate) type EncodedSpan = (i64, i64, f64);

fn decode_span((start, end, sample_rate): EncodedSpan) -> TimeSpan {
    TimeSpan {
        interval: Interval {
            start: Time(start),
            end: Time(end),
        },
        sample_rate,
    }
}

/// Returns the index of the leaf that has the spans that start at `time`.
pub(crate) fn compute_leaf_index(time: i64) -> u32 {
    ((time ^ i64::MIN).cast_unsigned() >> LEVEL_SHIFTS[0]) as u32
}

/// Returns how many low bits differ between the indices of the children of a node of `level`.
fn get_child_bit_count(level: usize) -> u32 {
    LEVEL_SHIFTS.get(level).unwrap_or(&u64::BITS) - LEVEL_SHIFTS[level - 1]
}

#[derive(Serialize, Deserialize)]
struct Root {
    bucket: String,
    names: [String; 4],
    node: Node,
}

#[derive(Clone, Serialize, Deserialize)]
struct Node {
    /// The start times of its spans, without their [`LEVEL_SHIFTS`] low bits.
    index: u32,
    bounds: Bounds,
    /// One for each quality, or `None` if a query must descend.
    summaries: Option<Vec<Summary>>,
}

/// Covers all spans that were ever added below a node, served or not.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bounds {
    /// The windows outside this interval are not affected by the spans.
    reach: Interval,
    first_change: Timestamp,
    last_change: Timestamp,
    /// Whether a row may be in [`ROW_CORRECTIONS`].
    has_corrections: bool,
}

impl Bounds {
    fn extend_to(self, other: Self) -> Self {
        Self {
            reach: self.reach.extend_to(other.reach),
            first_change: self.first_change.min(other.first_change),
            last_change: self.last_change.max(other.last_change),
            has_corrections: self.has_corrections || other.has_corrections,
        }
    }
}

fn compute_reach(span: &TimeSpan) -> Interval {
    (span.interval).add_margin(span.compute_margin().unwrap_or(0.0))
}

/// Spans of one secondary row that start in one leaf.
#[derive(Serialize, Deserialize)]
struct SpanList {
    row_id: u64,
    created_at: Timestamp,
    quality: char,
    spans: Vec<EncodedSpan>,
}

#[derive(Serialize, Deserialize)]
struct RowCorrection {
    /// See [`update::UpdateTrees::version`].
    version: u64,
    exclusion: Exclusion,
}

/// Identifies one tree.
#[derive(Clone, Copy)]
struct TreeKey<'a> {
    generation: u64,
    bucket: &'a str,
    names: &'a [String; 4],
}

impl TreeKey<'_> {
    fn build_prefix(self, tag: u8) -> impl Key + Copy {
        let [first, second, third, fourth] = self.names;
        let names = ((first, second), (third, fourth));
        ((self.generation, tag), (self.bucket, names))
    }

    fn build_node_key(self, level: usize, index: u32) -> impl Key {
        (self.build_prefix(NODE_TAG), (level as u8, index))
    }

    fn build_leaf_prefix(self, index: u32) -> impl Key + Copy {
        (self.build_prefix(SPAN_LIST_TAG), index)
    }

    fn build_correction_key(self, row_id: u64) -> impl Key + Copy {
        (self.build_prefix(CORRECTION_TAG), row_id)
    }

    /// Returns the nodes of `level` with an index from `first` to `last`.
    fn list_nodes(
        self,
        view: &ReadView,
        level: usize,
        first: u32,
        last: u32,
    ) -> Outcome<Vec<Node>> {
        let [start, end] = [first, last + 1].map(|index| self.build_node_key(level, index));
        NODES.scan_range(view, start, end)?.collect()
    }

    /// Returns the children of the node `index` of `level`, which is not a leaf.
    fn list_children(self, view: &ReadView, level: usize, index: u32) -> Outcome<Vec<Node>> {
        let bit_count = get_child_bit_count(level);
        let (first, last) = (index << bit_count, ((index + 1) << bit_count) - 1);
        self.list_nodes(view, level - 1, first, last)
    }

    /// Iterates over the span lists of the leaf `index`, and whether each is served `as_of` that time.
    fn scan_leaf(
        self,
        view: &ReadView,
        (index, bounds): (u32, Bounds),
        as_of: Option<Timestamp>,
    ) -> Outcome<impl Iterator<Item = Outcome<(SpanList, bool)>>> {
        let prefix = self.build_leaf_prefix(index);
        let lists = SPAN_LISTS.scan_prefix(view, prefix, prefix)?;
        Ok(lists.map(move |list| {
            let list = list?;
            let correction = match bounds.has_corrections {
                true => ROW_CORRECTIONS.get(view, self.build_correction_key(list.row_id))?,
                false => None,
            };
            let is_served = as_of.is_none_or(|time| list.created_at <= time)
                && correction.is_none_or(|correction| !correction.exclusion.is_hidden(as_of));
            Ok((list, is_served))
        }))
    }
}
