//! Chooses the blocks that a query reads, and checks its limits before any record is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use clast_mseed::{
    Block, Channel, IndexVersion, Interval, MAX_SPAN_COUNT, Quality, TimeSpan, merge_spans,
};
use futures::TryStreamExt;

use crate::planned_file::PlannedFile;
use crate::read_queue::MAX_READ_GAP;
use crate::search::ChannelMatch;
use crate::sections::{ChannelSource, LoadedSections};
use crate::{QueryPermit, Search, WaveformError, Waveforms};

pub(crate) const MAX_SELECTED_BYTES: u64 = 10 << 30;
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

impl RecordOptions {
    fn omits_segments(self) -> bool {
        self.minimum_length > 0.0 || self.is_longest_only
    }
}

#[derive(Clone)]
pub(crate) struct PlannedBlock {
    /// A key of [`PlannedFiles`].
    pub file_index: usize,
    pub index_version: IndexVersion,
    pub quality: Quality,
    pub block: Block,
}

pub(crate) type PlannedFiles = BTreeMap<usize, PlannedFile>;

/// How a recorder has treated a leap second, which its records do not reveal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LeapSecond {
    /// The times are those of the index and of libmseed.
    Counted,
    /// A record that contains it ends one second later.
    Ignored,
}

impl LeapSecond {
    const ALL: [Self; 2] = [Self::Counted, Self::Ignored];
}

/// Decides which records of one channel are returned.
pub(crate) struct RecordFilter {
    pub channel: Channel,
    /// The times to which records are trimmed, ascending and disjoint.
    pub windows: Vec<Interval>,
    /// The selected continuous segments, cut to `windows`.
    segments: Vec<Interval>,
    /// For each quality, the times that better qualities cover without a gap.
    superseded: BTreeMap<(Quality, LeapSecond), Vec<Interval>>,
}

impl RecordFilter {
    /// Returns whether a record or block has a requested time for which `quality` is the best, with
    /// either treatment of a leap second. `get_interval` returns its times.
    pub fn is_selected(
        &self,
        quality: Quality,
        get_interval: impl Fn(LeapSecond) -> Interval,
    ) -> bool {
        LeapSecond::ALL.into_iter().any(|leap_second| {
            let superseded = self.superseded.get(&(quality, leap_second));
            let superseded = superseded.map_or(&[][..], Vec::as_slice);
            let mut requested = get_interval(leap_second).intersect_all(&self.segments);
            requested.any(|part| part.intersect_all(superseded).next() != Some(part))
        })
    }
}

/// The reads for one channel.
#[derive(Clone)]
pub(crate) struct ChannelPlan {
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

struct CandidateSpan {
    quality: Quality,
    /// As the index has it.
    span: TimeSpan,
    /// Whether its last record may contain a leap second.
    may_end_later: bool,
}

impl CandidateSpan {
    fn get_span(&self, leap_second: LeapSecond) -> TimeSpan {
        let mut span = self.span;
        if self.may_end_later && leap_second == LeapSecond::Ignored {
            span.interval = span.interval.restore_leap_second();
        }
        span
    }
}

/// The blocks of one channel that overlap its windows, and its spans in or near them.
#[derive(Default)]
struct Candidates {
    blocks: Vec<PlannedBlock>,
    spans: Vec<CandidateSpan>,
}

impl Candidates {
    /// Returns how many seconds around the windows can affect the selection of records, if any.
    ///
    /// A segment that continues in another span or file reaches the edge of a window, even though
    /// its first or last sample in the window does not.
    fn compute_margin(&self, found: &ChannelMatch, options: RecordOptions) -> Option<f64> {
        let has_several_qualities = self
            .spans
            .array_windows()
            .any(|[left, right]| left.quality != right.quality);
        let depends_on_segments = has_several_qualities || options.omits_segments();
        let spans = (self.spans.iter())
            .flat_map(|span| LeapSecond::ALL.map(|leap_second| span.get_span(leap_second)));
        let margins = spans.filter_map(|span| {
            let margin = span.compute_margin()?;
            let Interval { start, end } = span.interval;
            let first_index = found.windows.partition_point(|window| window.end < start);
            let windows = found.windows[first_index..].iter();
            let mut windows = windows.take_while(|window| window.start <= end);
            let is_near_edge =
                |start, end| start < end && Interval { start, end }.get_duration() <= margin;
            let needs_margin = |window: &Interval| {
                // A short window may be between two files of a better quality.
                window.get_duration() <= margin
                    || depends_on_segments
                        && (is_near_edge(window.start, start) || is_near_edge(end, window.end))
            };
            windows.any(needs_margin).then_some(margin)
        });
        margins.reduce(f64::max)
    }

    /// Returns the continuous segments of the qualities above `min_quality`, cut to the windows.
    fn find_segments(
        &self,
        found: &ChannelMatch,
        min_quality: Option<Quality>,
        leap_second: LeapSecond,
    ) -> Vec<Interval> {
        let spans = self
            .spans
            .iter()
            .filter(|span| Some(span.quality) > min_quality)
            .map(|span| (span.get_span(leap_second), ()));
        let merged = merge_spans(spans.collect(), 0.0);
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
        let mut segments = self.find_segments(found, None, LeapSecond::Ignored);
        segments.retain(|segment| segment.get_duration() >= options.minimum_length);
        if options.is_longest_only {
            segments.sort_by(|left, right| right.get_duration().total_cmp(&left.get_duration()));
            segments.truncate(1);
        }
        let qualities = BTreeSet::from_iter(self.spans.iter().map(|span| span.quality));
        let superseded = qualities
            .into_iter()
            .flat_map(|quality| LeapSecond::ALL.map(|leap_second| (quality, leap_second)))
            .map(|key @ (quality, leap_second)| {
                (key, self.find_segments(found, Some(quality), leap_second))
            });
        let filter = RecordFilter {
            channel,
            // A record can have samples in both a selected and an omitted segment.
            windows: match options.omits_segments() {
                true => segments.clone(),
                false => found.windows.clone(),
            },
            segments,
            superseded: superseded.collect(),
        };
        self.blocks.retain(|planned| {
            filter.is_selected(planned.quality, |_| planned.block.get_interval())
        });
        self.blocks.sort_by_key(|planned| {
            (
                planned.block.get_interval().start,
                planned.file_index,
                planned.quality,
            )
        });
        ChannelPlan {
            filter: Arc::new(filter),
            blocks: self.blocks,
        }
    }
}

impl Waveforms {
    pub(crate) async fn plan_reads(
        &self,
        search: &Search,
        options: RecordOptions,
    ) -> Result<(Vec<ChannelPlan>, PlannedFiles), WaveformError> {
        let mut margins = BTreeMap::new();
        loop {
            let mut channels = (self.find_channels_within_margins(search, 0.0, &margins)).await?;
            let get_margin = |channel: &Channel| margins.get(channel).copied().unwrap_or(0.0);
            for (channel, found) in &mut channels {
                found.retain_near_sources(get_margin(channel));
                (found.sources)
                    .dedup_by(|left, right| left.get_series_key() == right.get_series_key());
            }
            let (candidates, files) = self
                .collect_candidates(&channels, get_margin, &search.permit)
                .await?;
            // Only the first search reveals the sample rates, which determine the margins of a second one.
            if margins.is_empty() {
                margins.extend(channels.iter().zip(&candidates).filter_map(
                    |((channel, found), candidates)| {
                        Some((channel.clone(), candidates.compute_margin(found, options)?))
                    },
                ));
                if !margins.is_empty() {
                    continue;
                }
            }
            let plans =
                channels
                    .into_iter()
                    .zip(candidates)
                    .map(|((channel, found), candidates)| {
                        candidates.into_plan(channel, &found, options)
                    });
            return Ok((plans.collect(), files));
        }
    }

    async fn collect_candidates(
        &self,
        channels: &BTreeMap<Channel, ChannelMatch>,
        get_margin: impl Fn(&Channel) -> f64,
        permit: &QueryPermit,
    ) -> Result<(Vec<Candidates>, PlannedFiles), WaveformError> {
        let mut loads = self.load_sections(ChannelSource::list_sources(channels), permit);
        let mut files = PlannedFiles::new();
        let mut candidates = Vec::from_iter(channels.iter().map(|_| Candidates::default()));
        let (mut span_count, mut block_count, mut byte_count) = (0, 0, 0);
        while let Some(LoadedSections {
            file_index,
            manifest,
            sections,
        }) = loads.try_next().await?
        {
            let file = files
                .entry(file_index)
                .or_insert_with(|| PlannedFile::new(manifest.bucket.clone(), manifest.key.clone()));
            for (entry, series) in sections {
                let Candidates { blocks, spans } = &mut candidates[entry.channel_index];
                let (source, windows) = (entry.source, &entry.found.windows);
                let (first_block_index, first_span_index) = (blocks.len(), spans.len());
                let margin = get_margin(entry.channel);
                for &span in &series.spans {
                    let candidate = CandidateSpan {
                        quality: source.quality,
                        span,
                        may_end_later: series.may_end_with_leap_second(span),
                    };
                    let interval = candidate.get_span(LeapSecond::Ignored).interval;
                    if entry.found.is_near(interval, margin) {
                        span_count += 1;
                        spans.push(candidate);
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
                file.add_stripes(
                    &manifest.stripes,
                    ranges.map(|range| range.start..range.end + MAX_READ_GAP),
                );
                WaveformError::check_limit(span_count, MAX_SPAN_COUNT as u64, "time spans")?;
                WaveformError::check_limit(block_count, MAX_BLOCK_COUNT, "byte ranges")?;
                WaveformError::check_limit(byte_count, MAX_SELECTED_BYTES, "bytes")?;
                permit.reserve_memory(
                    size_of_val(&blocks[first_block_index..])
                        + size_of_val(&spans[first_span_index..]),
                )?;
            }
        }
        Ok((candidates, files))
    }
}
