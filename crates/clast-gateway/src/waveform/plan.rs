//! Chooses the blocks that a query reads, and checks its limits before any record is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clast_mseed::{Block, Channel, IndexVersion, Interval, Quality, Span, merge_spans};
use futures::{StreamExt, TryStreamExt, stream};

use super::batch::MAX_READ_GAP;
use super::planned_file::PlannedFile;
use super::search::{ChannelMatch, MAX_CONCURRENT_LOADS, MAX_SPAN_COUNT};
use super::{QueryPermit, Search, WaveformError};
use crate::Gateway;

const MAX_SELECTED_BYTES: u64 = 10 << 30;
const MAX_BLOCK_COUNT: u64 = 1_000_000;

/// Which of the records in a window are returned, and in which form.
#[derive(Clone, Copy, Debug)]
pub struct RecordOptions {
    /// Continuous segments with fewer seconds than this in the window are omitted.
    pub minimum_length: f64,
    /// Whether only the longest continuous segment of each channel is returned.
    pub is_longest_only: bool,
    /// Whether the samples outside the windows are removed from records.
    pub trims_records: bool,
    /// Whether miniSEED 3 records are converted to version 2.
    pub converts_to_version2: bool,
}

pub(super) struct PlannedBlock {
    /// An index into the files of the plan.
    pub file_index: usize,
    pub index_version: IndexVersion,
    pub quality: Quality,
    pub block: Block,
}

/// Decides which records of one channel are returned.
pub(super) struct RecordFilter {
    pub channel: Channel,
    /// The requested times, ascending and disjoint.
    pub windows: Vec<Interval>,
    /// The selected continuous segments, cut to `windows`.
    segments: Vec<Interval>,
    /// For each quality, the times that better qualities cover without a gap.
    superseded: BTreeMap<Quality, Vec<Interval>>,
}

impl RecordFilter {
    /// Returns whether `interval` has a requested time for which `quality` is the best.
    pub fn is_selected(&self, quality: Quality, interval: Interval) -> bool {
        let superseded = self.superseded.get(&quality).map_or(&[][..], Vec::as_slice);
        let mut requested = interval.intersect_all(&self.segments);
        requested.any(|part| part.intersect_all(superseded).next() != Some(part))
    }
}

/// The reads for one channel.
pub(super) struct ChannelPlan {
    pub filter: Arc<RecordFilter>,
    /// By ascending start time.
    pub blocks: Vec<PlannedBlock>,
}

impl ChannelPlan {
    /// Returns the bytes of the blocks and time intervals.
    pub fn get_memory_size(&self) -> usize {
        let lists = self
            .filter
            .superseded
            .values()
            .chain([&self.filter.windows, &self.filter.segments]);
        self.blocks.capacity() * size_of::<PlannedBlock>()
            + lists.map(Vec::capacity).sum::<usize>() * size_of::<Interval>()
    }
}

/// The index entries of one channel that overlap its windows.
#[derive(Default)]
struct Candidates {
    blocks: Vec<PlannedBlock>,
    spans: Vec<(Quality, Span)>,
}

impl Candidates {
    /// Returns the continuous segments of the qualities above `min_quality`, cut to the windows.
    fn find_segments(&self, found: &ChannelMatch, min_quality: Option<Quality>) -> Vec<Interval> {
        let spans = self
            .spans
            .iter()
            .filter(|(quality, _)| Some(*quality) > min_quality);
        let merged = merge_spans(spans.map(|&(_, span)| (span, ())).collect(), 0.0);
        let clipped = merged
            .into_iter()
            .flat_map(|(span, ())| found.clip_span(span));
        clipped.map(|span| span.interval).collect()
    }

    fn into_plan(
        mut self,
        channel: Channel,
        found: &ChannelMatch,
        options: RecordOptions,
    ) -> ChannelPlan {
        let mut segments = self.find_segments(found, None);
        segments.retain(|segment| segment.get_duration() >= options.minimum_length);
        if options.is_longest_only {
            segments.sort_by(|left, right| right.get_duration().total_cmp(&left.get_duration()));
            segments.truncate(1);
        }
        let qualities = BTreeSet::from_iter(self.spans.iter().map(|&(quality, _)| quality));
        let superseded = qualities
            .into_iter()
            .map(|quality| (quality, self.find_segments(found, Some(quality))));
        let filter = RecordFilter {
            channel,
            windows: found.windows.clone(),
            segments,
            superseded: superseded.collect(),
        };
        self.blocks
            .retain(|planned| filter.is_selected(planned.quality, planned.block.get_interval()));
        self.blocks
            .sort_by_key(|planned| planned.block.get_interval().start);
        ChannelPlan {
            filter: Arc::new(filter),
            blocks: self.blocks,
        }
    }
}

impl Gateway {
    pub(super) async fn plan_reads(
        &self,
        search: &Search,
        options: RecordOptions,
    ) -> Result<(Vec<ChannelPlan>, Vec<PlannedFile>), WaveformError> {
        let mut channels = self.find_channels(search).await?;
        for found in channels.values_mut() {
            found
                .sources
                .dedup_by(|left, right| left.get_series_key() == right.get_series_key());
        }
        let (candidates, files) = self.collect_candidates(&channels, &search.permit).await?;
        let plans = channels
            .into_iter()
            .zip(candidates)
            .map(|((channel, found), candidates)| candidates.into_plan(channel, &found, options));
        Ok((plans.collect(), files))
    }

    async fn collect_candidates(
        &self,
        channels: &BTreeMap<Channel, ChannelMatch>,
        permit: &QueryPermit,
    ) -> Result<(Vec<Candidates>, Vec<PlannedFile>), WaveformError> {
        let mut sources = Vec::new();
        for (index, (channel, found)) in channels.iter().enumerate() {
            sources.extend(
                found
                    .sources
                    .iter()
                    .map(|source| (index, channel, &found.windows, source)),
            );
        }
        // In file order, a manifest stays in the cache for as long as it is needed.
        sources.sort_by_key(|(.., source)| source.get_series_key());
        let loads = sources
            .into_iter()
            .map(|(index, channel, windows, source)| async move {
                let loaded = self.load_series(channel, source, &permit.access_key).await;
                loaded.map(|(manifest, series)| (index, windows, source, manifest, series))
            });
        let (mut files, mut previous_mac) = (Vec::new(), None);
        let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_LOADS).boxed();
        let mut candidates = Vec::from_iter(channels.iter().map(|_| Candidates::default()));
        let (mut span_count, mut block_count, mut byte_count) = (0, 0, 0);
        while let Some((index, windows, source, manifest, series)) = loads.try_next().await? {
            let Candidates { blocks, spans } = &mut candidates[index];
            if previous_mac.replace(manifest.mac) != Some(manifest.mac) {
                files.push(PlannedFile::new(
                    manifest.bucket.clone(),
                    manifest.key.clone(),
                ));
            }
            let (file_index, first_block_index) = (files.len() - 1, blocks.len());
            let first_span_index = spans.len();
            for &span in &series.spans {
                if span.interval.intersect_all(windows).next().is_some() {
                    span_count += 1;
                    spans.push((source.quality, span));
                }
            }
            for block in series.find_blocks(windows) {
                block_count += 1;
                byte_count += u64::from(block.record_bytes);
                blocks.push(PlannedBlock {
                    file_index,
                    index_version: source.index_version,
                    quality: source.quality,
                    block,
                });
            }
            // A read may continue through the gap after a block.
            let ranges = blocks[first_block_index..]
                .iter()
                .map(|planned| planned.block.get_range());
            files[file_index].add_stripes(
                &manifest.stripes,
                ranges.map(|range| range.start..range.end + MAX_READ_GAP),
            );
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            WaveformError::check_limit(block_count, MAX_BLOCK_COUNT, "byte ranges")?;
            WaveformError::check_limit(byte_count, MAX_SELECTED_BYTES, "bytes")?;
            permit.reserve_memory(
                size_of_val(&blocks[first_block_index..]) + size_of_val(&spans[first_span_index..]),
            )?;
        }
        Ok((candidates, files))
    }
}
