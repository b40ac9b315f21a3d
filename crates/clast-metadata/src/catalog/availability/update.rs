//! Applies queued rows to the trees of their home shard.
//!
//! The spans of a row never change and are never removed. Only its exclusion does, which has a version,
//! so updates can arrive twice and in any order.

use std::collections::{BTreeMap, BTreeSet};

use clast_codec::Profile;
use clast_mseed::TimeSpan;
use clast_planner::Timestamp;
use clast_raft::{ReadView, Transaction};
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::summary::Summary;
use super::{
    Bounds, EncodedSpan, NODES, Node, ROOT_LEVEL, ROOT_TAG, ROOTS, ROW_CORRECTIONS, Root,
    RowCorrection, SPAN_LISTS, SpanList, TreeKey, compute_leaf_index, compute_reach, decode_span,
    get_child_bit_count,
};
use crate::catalog::derived::{UpdateCounts, require_generation};
use crate::catalog::schema::INDEX_STATE;
use crate::error::Outcome;
use crate::request::Command;
use crate::{Exclusion, ObjectRow, Rejection};

/// A leaf with more spans has no summary, which bounds the time to update it.
const MAX_SUMMARIZED_SPAN_COUNT: usize = 4096;
const MAX_SPANS_PER_UPDATE: usize = 4096;
const MAX_LEAVES_PER_UPDATE: usize = 256;
/// The cost of updating a leaf and its ancestors, in spans.
const LEAF_COST: usize = 32;

/// The spans of a secondary row.
pub struct RowSpans {
    /// The quality code.
    pub quality: char,
    /// They lie within the row's interval, and have the same order whenever they are loaded.
    pub spans: Vec<TimeSpan>,
}

/// The state of a secondary row, with some or all of its spans.
#[derive(Serialize, Deserialize)]
pub(crate) struct RowUpdate {
    bucket: String,
    names: [String; 4],
    row_id: u64,
    created_at: Timestamp,
    exclusion: Exclusion,
    /// The first and last leaf that can have spans of the row.
    leaf_indices: (u32, u32),
    quality: char,
    /// The index of the first of `spans` among those of the row.
    first_span_index: u64,
    spans: Vec<EncodedSpan>,
}

impl RowUpdate {
    /// Returns the updates that give `row` the `exclusion`, and its spans if those are `loaded`.
    pub fn split_row(
        row: &ObjectRow,
        exclusion: &Exclusion,
        loaded: Option<RowSpans>,
    ) -> Vec<Self> {
        let (quality, spans) = loaded.map_or_else(Default::default, |row| (row.quality, row.spans));
        let mut parts = vec![(0, Vec::new())];
        let (mut leaf_count, mut last_leaf_index) = (0, None);
        for (
            index,
            TimeSpan {
                interval,
                sample_rate,
            },
        ) in (0..).zip(&spans)
        {
            let leaf_index = compute_leaf_index(interval.start.0);
            leaf_count += usize::from(last_leaf_index.replace(leaf_index) != Some(leaf_index));
            let span = (interval.start.0, interval.end.0, *sample_rate);
            match parts.last_mut() {
                Some((_, part))
                    if part.len() < MAX_SPANS_PER_UPDATE && leaf_count <= MAX_LEAVES_PER_UPDATE =>
                {
                    part.push(span);
                }
                _ => {
                    leaf_count = 1;
                    parts.push((index, vec![span]));
                }
            }
        }
        let leaf_indices =
            <[i64; 2]>::from(row.row.interval.clone().into_inner()).map(compute_leaf_index);
        let row_id = row.compute_id();
        let build_update = |(first_span_index, spans)| Self {
            bucket: row.bucket.clone(),
            names: row.row.names.clone(),
            row_id,
            created_at: row.created_at,
            exclusion: exclusion.clone(),
            leaf_indices: leaf_indices.into(),
            quality,
            first_span_index,
            spans,
        };
        parts.into_iter().map(build_update).collect()
    }

    /// Estimates the time to apply the update, in that for one span.
    pub fn estimate_cost(&self) -> usize {
        let leaf_count = match self.exclusion == Exclusion::default() {
            true => self.iter_leaf_spans().count(),
            false => self.leaf_indices.1.abs_diff(self.leaf_indices.0) as usize + 1,
        };
        LEAF_COST * (leaf_count + self.exclusion.history.len()) + self.spans.len()
    }

    fn iter_leaf_spans(&self) -> impl Iterator<Item = &[EncodedSpan]> {
        (self.spans)
            .chunk_by(|left, right| compute_leaf_index(left.0) == compute_leaf_index(right.0))
    }

    /// Stores the row, and adds each leaf that must be summarized again to `changed_leaves`.
    fn store_row(
        &self,
        transaction: &mut Transaction,
        tree: TreeKey<'_>,
        version: u64,
        changed_leaves: &mut BTreeMap<u32, Bounds>,
    ) -> Outcome<bool> {
        let correction_key = tree.build_correction_key(self.row_id);
        let previous = ROW_CORRECTIONS.get(transaction, correction_key)?;
        let is_newer = match &previous {
            Some(previous) => previous.version < version,
            None => self.exclusion != Exclusion::default(),
        };
        let has_corrections = is_newer || previous.is_some();
        let previous = previous.map(|row| row.exclusion).unwrap_or_default();
        let exclusion = if is_newer { &self.exclusion } else { &previous };
        let times = exclusion.history.iter().map(|correction| correction.time);
        let last_change = times.fold(self.created_at, Ord::max);
        let mut add_change = |index, bounds| {
            let entry = changed_leaves.entry(index).or_insert(bounds);
            *entry = entry.extend_to(bounds);
        };
        if is_newer {
            let correction = RowCorrection {
                version,
                exclusion: exclusion.clone(),
            };
            ROW_CORRECTIONS.put(transaction, correction_key, &correction)?;
        }
        if *exclusion != previous {
            let (first, last) = self.leaf_indices;
            for leaf in tree.list_nodes(transaction, 0, first, last)? {
                let bounds = Bounds {
                    last_change,
                    has_corrections,
                    ..leaf.bounds
                };
                add_change(leaf.index, bounds);
            }
        }
        let mut span_index = self.first_span_index;
        for spans in self.iter_leaf_spans() {
            let index = compute_leaf_index(spans[0].0);
            let key = (tree.build_leaf_prefix(index), (self.row_id, span_index));
            span_index += spans.len() as u64;
            if SPAN_LISTS.contains(transaction, key)? {
                continue;
            }
            let list = SpanList {
                row_id: self.row_id,
                created_at: self.created_at,
                quality: self.quality,
                spans: spans.to_vec(),
            };
            SPAN_LISTS.put(transaction, key, &list)?;
            for &span in spans {
                let bounds = Bounds {
                    reach: compute_reach(&decode_span(span)),
                    first_change: self.created_at,
                    last_change,
                    has_corrections,
                };
                add_change(index, bounds);
            }
        }
        Ok(is_newer)
    }
}

fn summarize_leaf(
    view: &ReadView,
    tree: TreeKey<'_>,
    leaf: (u32, Bounds),
) -> Outcome<Option<Vec<Summary>>> {
    let (mut parts, mut span_count) = (Vec::new(), 0);
    for entry in tree.scan_leaf(view, leaf, None)? {
        let (list, is_served) = entry?;
        span_count += list.spans.len();
        if span_count > MAX_SUMMARIZED_SPAN_COUNT {
            return Ok(None);
        }
        let spans = list
            .spans
            .into_iter()
            .filter(|_| is_served)
            .map(decode_span);
        parts.extend(spans.map(|span| Summary::from_span(span, list.quality, list.created_at)));
    }
    Ok(Summary::combine_all(parts))
}

/// Computes the leaves of `changed_leaves`, whose bounds grow by the given ones, and their ancestors.
fn update_nodes(
    transaction: &mut Transaction,
    tree: TreeKey<'_>,
    changed_leaves: BTreeMap<u32, Bounds>,
) -> Outcome<()> {
    let mut indices = BTreeSet::from_iter(changed_leaves.keys().copied());
    for (index, added_bounds) in changed_leaves {
        let previous = NODES.get(transaction, tree.build_node_key(0, index))?;
        let bounds = previous.map_or(added_bounds, |leaf| leaf.bounds.extend_to(added_bounds));
        let leaf = Node {
            index,
            bounds,
            summaries: summarize_leaf(transaction, tree, (index, bounds))?,
        };
        NODES.put(transaction, tree.build_node_key(0, index), &leaf)?;
    }
    for level in 1..=ROOT_LEVEL {
        indices = (indices
            .iter()
            .map(|index| index >> get_child_bit_count(level)))
        .collect();
        for &index in &indices {
            let children = tree.list_children(transaction, level, index)?;
            let Some(bounds) =
                (children.iter().map(|child| child.bounds)).reduce(Bounds::extend_to)
            else {
                continue;
            };
            let parts =
                Option::<Vec<_>>::from_iter(children.into_iter().map(|child| child.summaries));
            let node = Node {
                index,
                bounds,
                summaries: parts
                    .and_then(|parts| Summary::combine_all(parts.into_iter().flatten().collect())),
            };
            if level < ROOT_LEVEL {
                NODES.put(transaction, tree.build_node_key(level, index), &node)?;
            } else {
                let root = Root {
                    bucket: tree.bucket.to_owned(),
                    names: tree.names.clone(),
                    node,
                };
                ROOTS.put(transaction, tree.build_prefix(ROOT_TAG), &root)?;
            }
        }
    }
    Ok(())
}

/// Applies rows of the queue of `source_shard`, and returns the count of the updates from that shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct UpdateTrees {
    pub generation: u64,
    pub source_shard: u32,
    /// The command is rejected if this shard has lost updates that `source_shard` has acknowledged.
    pub min_count: Option<u64>,
    /// The `next_sequence` of `source_shard` when the rows had these states.
    pub version: u64,
    pub rows: Vec<RowUpdate>,
}

impl Command for UpdateTrees {
    type Response = u64;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::DERIVED_INDICES
    }

    fn apply(mut self, transaction: &mut Transaction, _: Profile) -> Outcome<u64> {
        let mut progress = require_generation(transaction, self.generation)?;
        let min_counts = self.min_count.map(|count| (self.source_shard, count));
        if !progress.has_applied(&UpdateCounts::from_iter(min_counts)) {
            return Err(Rejection::IndexNotReady.into());
        }
        (self.rows)
            .sort_by(|left, right| (&left.bucket, &left.names).cmp(&(&right.bucket, &right.names)));
        let mut is_changed = false;
        for rows in (self.rows)
            .chunk_by(|left, right| (&left.bucket, &left.names) == (&right.bucket, &right.names))
        {
            let tree = TreeKey {
                generation: self.generation,
                bucket: &rows[0].bucket,
                names: &rows[0].names,
            };
            let mut changed_leaves = BTreeMap::new();
            for row in rows {
                is_changed |=
                    row.store_row(transaction, tree, self.version, &mut changed_leaves)?;
            }
            is_changed |= !changed_leaves.is_empty();
            update_nodes(transaction, tree, changed_leaves)?;
        }
        let count = (progress.applied_counts.entry(self.source_shard)).or_default();
        *count += u64::from(is_changed);
        let count = *count;
        INDEX_STATE.put(transaction, (), &progress)?;
        Ok(count)
    }
}
