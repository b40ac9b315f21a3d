//! Computes the rows of an availability answer from the trees of one home shard.

use std::collections::BTreeMap;

use clast_mseed::{AvailabilityOptions, AvailabilityRow, Interval, MAX_SPAN_COUNT, Time};
use clast_planner::Timestamp;
use clast_raft::ReadView;
use clast_rpc::Identity;
use serde::{Deserialize, Serialize};

use super::summary::Summary;
use super::{Bounds, Node, ROOT_LEVEL, ROOT_TAG, ROOTS, TreeKey, compute_reach, decode_span};
use crate::catalog::derived::{UpdateCounts, require_generation};
use crate::catalog::secondary::NameFilter;
use crate::error::Outcome;
use crate::request::Query;
use crate::{Rejection, RowSelector};

/// A page ends with the channel at which it has read this many nodes and spans.
const MAX_PAGE_READ_COUNT: usize = 100_000;
/// ... or at which it has this many rows.
const MAX_PAGE_ROW_COUNT: usize = 50_000;
/// The combinations of a selector and a tree that a query may examine in one shard.
const MAX_EXAMINED_ROOT_COUNT: usize = 1_000_000;
const TOO_MANY_SPANS: Rejection = Rejection::TooManyRows {
    max_row_count: MAX_SPAN_COUNT,
};

/// An availability query, without its selectors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AvailabilityRequest {
    /// The name of each bucket to search, and whether it can be read without credentials.
    pub buckets: BTreeMap<String, bool>,
    /// The accepted quality codes.
    pub quality_codes: String,
    /// Selects the files that were served at this time.
    pub as_of: Option<Timestamp>,
    /// How spans are combined into rows.
    pub options: AvailabilityOptions,
}

/// The names of a channel, and its rows.
pub type ChannelRows = ([String; 4], Vec<AvailabilityRow>);

#[derive(Serialize, Deserialize)]
pub(crate) struct FindAvailability {
    pub generation: u64,
    /// The query is rejected if the shard has applied fewer updates.
    pub min_counts: UpdateCounts,
    pub request: AvailabilityRequest,
    /// Their intervals are the windows.
    pub selectors: Vec<RowSelector>,
    pub first_names: [String; 4],
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AvailabilityPage {
    pub channels: Vec<ChannelRows>,
    pub next_names: Option<[String; 4]>,
}

#[derive(Default)]
struct SelectedChannel {
    windows: Vec<Interval>,
    roots_by_bucket: BTreeMap<String, Node>,
}

/// The position of a node in its tree.
#[derive(Clone, Copy)]
struct NodePosition {
    level: usize,
    index: u32,
    bounds: Bounds,
}

/// A node or a single span that contributes to the rows of a channel.
struct Part {
    bucket_index: usize,
    /// `None` for a span.
    node: Option<NodePosition>,
    summaries: Vec<Summary>,
}

/// Descends into the trees of one channel until their summaries give its exact rows.
struct Descent<'a> {
    view: &'a ReadView,
    request: &'a AvailabilityRequest,
    trees: Vec<TreeKey<'a>>,
    windows: &'a [Interval],
    parts: Vec<Part>,
    read_count: usize,
}

impl Descent<'_> {
    fn is_selected(&self, quality: char) -> bool {
        self.request.quality_codes.contains(quality)
    }

    fn add_node(&mut self, bucket_index: usize, level: usize, node: Node) -> Outcome<()> {
        let Node {
            index,
            bounds,
            summaries,
        } = node;
        self.read_count += 1;
        let Some(overlap) = bounds.reach.intersect_all(self.windows).next() else {
            return Ok(());
        };
        let AvailabilityRequest { as_of, options, .. } = self.request;
        if as_of.is_some_and(|time| time < bounds.first_change) {
            return Ok(());
        }
        let position = NodePosition {
            level,
            index,
            bounds,
        };
        if let Some(mut summaries) = summaries
            && as_of.is_none_or(|time| time >= bounds.last_change)
        {
            summaries.retain(|summary| self.is_selected(summary.quality));
            if summaries.is_empty() {
                return Ok(());
            }
            if overlap == bounds.reach
                && (summaries.iter()).all(|summary| summary.is_sufficient(options))
            {
                return self.add_part(bucket_index, Some(position), summaries);
            }
        }
        self.add_children(bucket_index, position)
    }

    fn add_children(&mut self, bucket_index: usize, node: NodePosition) -> Outcome<()> {
        let tree = self.trees[bucket_index];
        if node.level > 0 {
            let mut children = (tree.list_children(self.view, node.level, node.index)?).into_iter();
            return children
                .try_for_each(|child| self.add_node(bucket_index, node.level - 1, child));
        }
        for entry in tree.scan_leaf(self.view, (node.index, node.bounds), self.request.as_of)? {
            let (list, is_served) = entry?;
            self.read_count += list.spans.len();
            if !is_served || !self.is_selected(list.quality) {
                continue;
            }
            for span in list.spans.into_iter().map(decode_span) {
                if (compute_reach(&span).intersect_all(self.windows).next()).is_some() {
                    let summary = Summary::from_span(span, list.quality, list.created_at);
                    self.add_part(bucket_index, None, vec![summary])?;
                }
            }
        }
        Ok(())
    }

    fn add_part(
        &mut self,
        bucket_index: usize,
        node: Option<NodePosition>,
        summaries: Vec<Summary>,
    ) -> Outcome<()> {
        if self.parts.len() >= MAX_SPAN_COUNT {
            return Err(TOO_MANY_SPANS.into());
        }
        self.parts.push(Part {
            bucket_index,
            node,
            summaries,
        });
        Ok(())
    }

    /// Replaces each node that conflicts with another part by its children. Returns whether there was one.
    fn split_conflicting_nodes(&mut self) -> Outcome<bool> {
        let options = &self.request.options;
        let mut groups = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (index, part) in self.parts.iter().enumerate() {
            for summary in &part.summaries {
                let (indices, group) = groups
                    .entry(options.get_group(summary.quality))
                    .or_default();
                indices.push(index);
                group.push((summary, part.bucket_index));
            }
        }
        let mut has_conflict = vec![false; self.parts.len()];
        for (indices, group) in groups.into_values() {
            for (index, value) in indices
                .into_iter()
                .zip(Summary::find_conflicts(&group, options))
            {
                has_conflict[index] |= value;
            }
        }
        let mut is_split = false;
        for (part, has_conflict) in std::mem::take(&mut self.parts)
            .into_iter()
            .zip(has_conflict)
        {
            match part.node {
                Some(node) if has_conflict => {
                    is_split = true;
                    self.add_children(part.bucket_index, node)?;
                }
                _ => self.parts.push(part),
            }
        }
        Ok(is_split)
    }

    fn build_rows(&mut self) -> Outcome<Vec<AvailabilityRow>> {
        while self.parts.iter().any(|part| part.node.is_some()) && self.split_conflicting_nodes()? {
        }
        let mut spans = Vec::new();
        for part in std::mem::take(&mut self.parts) {
            let bucket = self.trees[part.bucket_index].bucket;
            let is_open = self.request.buckets.get(bucket) == Some(&true);
            for summary in &part.summaries {
                spans.extend(summary.list_available_spans(is_open));
            }
        }
        let rows = self.request.options.build_rows(spans, self.windows);
        Ok(rows.ok_or(TOO_MANY_SPANS)?)
    }
}

impl FindAvailability {
    /// Returns the matching channels from `first_names` on.
    fn select_channels(&self, view: &ReadView) -> Outcome<BTreeMap<[String; 4], SelectedChannel>> {
        let buckets = Vec::from_iter(self.request.buckets.keys().cloned());
        let prefix = (self.generation, ROOT_TAG);
        let (mut channels, mut examined_count) = (BTreeMap::<_, SelectedChannel>::new(), 0);
        for selectors in (self.selectors).chunk_by(|left, right| left.patterns == right.patterns) {
            let filter = NameFilter::new(&buckets, &selectors[0].patterns);
            let windows = selectors.iter().map(|selector| Interval {
                start: Time(*selector.interval.start()),
                end: Time(*selector.interval.end()),
            });
            let windows = Interval::compute_union(windows.collect());
            let mut next_key = filter.find_first_key(&[], None);
            while let Some(start) = next_key.take() {
                for root in ROOTS.scan_prefix(view, prefix, (prefix, &start[..]))? {
                    let root = root?;
                    let [first, second, third, fourth] = &root.names;
                    let seek = filter.find_seek(&[&root.bucket, first, second, third, fourth]);
                    examined_count += if seek.is_some() { 1 } else { windows.len() };
                    if examined_count > MAX_EXAMINED_ROOT_COUNT {
                        return Err(TOO_MANY_SPANS.into());
                    }
                    if let Some(key) = seek {
                        next_key = key;
                        break;
                    }
                    if root.names >= self.first_names {
                        let channel = channels.entry(root.names).or_default();
                        channel.windows.extend(&windows);
                        channel.roots_by_bucket.insert(root.bucket, root.node);
                    }
                }
            }
        }
        Ok(channels)
    }
}

impl Query for FindAvailability {
    type Response = AvailabilityPage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<AvailabilityPage> {
        if !require_generation(view, self.generation)?.has_applied(&self.min_counts) {
            return Err(Rejection::IndexNotReady.into());
        }
        let (mut page, mut read_count, mut row_count) = (AvailabilityPage::default(), 0, 0);
        for (names, channel) in self.select_channels(view)? {
            if read_count >= MAX_PAGE_READ_COUNT || row_count >= MAX_PAGE_ROW_COUNT {
                page.next_names = Some(names);
                break;
            }
            let (buckets, roots): (Vec<_>, Vec<_>) = channel.roots_by_bucket.into_iter().unzip();
            let trees = buckets.iter().map(|bucket| TreeKey {
                generation: self.generation,
                bucket,
                names: &names,
            });
            let mut descent = Descent {
                view,
                request: &self.request,
                trees: trees.collect(),
                windows: &Interval::compute_union(channel.windows),
                parts: Vec::new(),
                read_count: 0,
            };
            for (bucket_index, root) in roots.into_iter().enumerate() {
                descent.add_node(bucket_index, ROOT_LEVEL, root)?;
            }
            let rows = descent.build_rows()?;
            if rows.len() > MAX_SPAN_COUNT {
                return Err(TOO_MANY_SPANS.into());
            }
            read_count += descent.read_count;
            row_count += rows.len();
            if !rows.is_empty() {
                page.channels.push((names, rows));
            }
        }
        Ok(page)
    }
}
