//! Lists the times that have samples.
//!
//! While the availability trees cannot answer, a query searches for each file. One without gaps is then
//! answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{
    AvailabilityOptions, AvailabilityRow, AvailableSpan, Channel, Interval, MAX_MARGIN_SECONDS,
    MAX_SPAN_COUNT, Quality, TimeSpan,
};
use clast_runtime::compute::run_job;
use futures::{FutureExt, TryStreamExt};

use crate::search::{ChannelMatch, Source};
use crate::sections::ChannelSource;
use crate::{ROW_UNIT, Search, WaveformError, Waveforms};

/// The estimated memory of a span, with its row and text in the answer.
pub(crate) const SPAN_BYTES: usize = 384;
pub(crate) const TOO_MANY_SPANS: WaveformError = WaveformError::TooLarge {
    limit: MAX_SPAN_COUNT as u64,
    unit: "time spans",
};
/// The seconds around the windows in which every channel's spans are loaded. They suffice down to 0.1 Hz.
pub(crate) const INITIAL_MARGIN: f64 = 15.0;
const MARGIN_REDUCTION_FACTOR: f64 = 100.0;

/// The margins in seconds of the channels that need more than [`INITIAL_MARGIN`].
type Margins = BTreeMap<Channel, f64>;

/// The rows of each channel, by time, quality and sample rate.
pub type Availability = BTreeMap<Channel, Vec<AvailabilityRow>>;

impl Waveforms {
    /// Returns the rows that `search` selects.
    pub async fn find_availability(
        &self,
        search: &Search,
        options: AvailabilityOptions,
    ) -> Result<Availability, WaveformError> {
        let find_rows = || async {
            if let Some(rows) = self.query_trees(search, options).boxed().await? {
                return Ok(rows);
            }
            match self.find_availability_by_file(search, options).await {
                Err(WaveformError::TooLarge {
                    limit,
                    unit: ROW_UNIT,
                }) => Err(WaveformError::TooLarge {
                    limit,
                    unit: "combinations of request line, channel and file within 36 hours of its \
                           windows, which is the limit until the availability trees can answer it",
                }),
                result => result,
            }
        };
        (search.permit.run_with_memory(search.is_narrow(), find_rows)).await
    }

    async fn find_availability_by_file(
        &self,
        search: &Search,
        options: AvailabilityOptions,
    ) -> Result<Availability, WaveformError> {
        let (mut channels, mut margins) = self.find_channels_with_margins(search, &options).await?;
        let mut available = self.load_spans(search, &mut channels, &margins).await?;
        let mut has_wider_margin = false;
        for (channel, spans) in &available {
            let margin = compute_edge_margin(spans, &channels[channel].windows);
            if margin > get_margin(&margins, channel) {
                margins.insert(channel.clone(), margin);
                has_wider_margin = true;
            }
        }
        if has_wider_margin {
            drop((channels, available));
            search.permit.reuse_memory();
            channels =
                (self.find_channels_within_margins(search, INITIAL_MARGIN, &margins)).await?;
            available = self.load_spans(search, &mut channels, &margins).await?;
        }
        let permit = search.permit.clone();
        run_job(move || {
            let (mut availability, mut row_count) = (Availability::new(), 0);
            for (channel, spans) in available {
                let rows = options.build_rows(spans, &channels[&channel].windows);
                let rows = rows.ok_or(TOO_MANY_SPANS)?;
                row_count += rows.len();
                if row_count > MAX_SPAN_COUNT {
                    return Err(TOO_MANY_SPANS);
                }
                permit.reserve_memory(rows.len() * SPAN_BYTES)?;
                availability.insert(channel, rows);
            }
            Ok(availability)
        })
        .await
    }

    /// Also finds the channels that have a whole window between two files, and their margins. Any channel
    /// can be that slow, whatever its band code, so a smaller search could give a wrong answer.
    async fn find_channels_with_margins(
        &self,
        search: &Search,
        options: &AvailabilityOptions,
    ) -> Result<(BTreeMap<Channel, ChannelMatch>, Margins), WaveformError> {
        let mut windows = search.selectors.iter().map(|selector| selector.window);
        let margin = match windows.any(|window| window.get_duration() < MAX_MARGIN_SECONDS) {
            true => MAX_MARGIN_SECONDS,
            false => INITIAL_MARGIN,
        };
        let channels = self.find_channels(search, margin).await?;
        let margins = channels.iter().filter_map(|(channel, found)| {
            let margin = compute_gap_margin(found, options);
            (margin > INITIAL_MARGIN).then(|| (channel.clone(), margin))
        });
        let margins = margins.collect();
        Ok((channels, margins))
    }

    /// Finds the files that are in the windows of `search`, or from which a span can continue into one.
    pub(crate) async fn find_contributing_channels(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        let mut channels = self.find_near_channels(search).await?;
        for found in channels.values_mut() {
            let mut sources = std::mem::take(&mut found.sources);
            sources.retain(|source| {
                found.is_near(source.extent.restore_leap_second(), compute_max_gap(source))
            });
            found.sources = sources;
        }
        Ok(channels)
    }

    /// Finds the files within [`INITIAL_MARGIN`] of the windows, or up to [`MAX_MARGIN_SECONDS`] in a slow band.
    async fn find_near_channels(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, ChannelMatch>, WaveformError> {
        let mut slow_margin = MAX_MARGIN_SECONDS;
        loop {
            match (self.find_channels_by_band(search, INITIAL_MARGIN, slow_margin)).await {
                // Rows outside the windows must not make a query exceed its limits.
                Err(WaveformError::TooLarge { .. }) if slow_margin > INITIAL_MARGIN => {
                    slow_margin = INITIAL_MARGIN.max(slow_margin / MARGIN_REDUCTION_FACTOR);
                    search.permit.reuse_memory();
                }
                result => return result,
            }
        }
    }

    /// Returns the uncut spans of `channels` within `margins` of their windows, and drops other sources.
    async fn load_spans(
        &self,
        search: &Search,
        channels: &mut BTreeMap<Channel, ChannelMatch>,
        margins: &Margins,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        for (channel, found) in channels.iter_mut() {
            found.retain_near_sources(get_margin(margins, channel));
        }
        let (mut available, mut span_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut add_spans = |entry: ChannelSource<'_>, spans: &[TimeSpan]| {
            let ChannelSource {
                channel,
                found,
                source,
                ..
            } = entry;
            let margin = get_margin(margins, channel);
            let is_open = self.cluster.has_anonymous_grant(&source.bucket);
            let spans = spans
                .iter()
                .filter(|span| source.extent.intersect(span.interval).is_some())
                .filter(|span| found.is_near(span.interval, margin))
                .map(|&span| AvailableSpan {
                    span,
                    quality: source.quality.to_code(),
                    updated_at: source.created_at.0,
                    is_open,
                    omitted_span_count: 0,
                });
            let output = available.entry(channel.clone()).or_default();
            let previous_count = output.len();
            output.extend(spans.take(MAX_SPAN_COUNT + 1));
            let added_count = output.len() - previous_count;
            span_count += added_count;
            if span_count > MAX_SPAN_COUNT {
                return Err(TOO_MANY_SPANS);
            }
            search
                .permit
                .reserve_memory(added_count * size_of::<AvailableSpan>())
        };
        let mut sources_with_gaps = Vec::new();
        for entry in ChannelSource::list_sources(&*channels) {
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

fn get_margin(margins: &Margins, channel: &Channel) -> f64 {
    margins.get(channel).copied().unwrap_or(INITIAL_MARGIN)
}

/// Returns the longest time in seconds between `source` and a span that may continue it.
fn compute_max_gap(source: &Source) -> f64 {
    let Some(sample_rate) = source.sample_rate else {
        return MAX_MARGIN_SECONDS;
    };
    let span = TimeSpan {
        interval: source.extent,
        sample_rate,
    };
    span.compute_margin().unwrap_or(0.0)
}

/// Returns the longest time between two files of one group that has a whole window of `found`,
/// and that may be a sample period.
fn compute_gap_margin(found: &ChannelMatch, options: &AvailabilityOptions) -> f64 {
    let get_group = |quality: Quality| options.get_group(quality.to_code());
    let mut sources = Vec::from_iter(&found.sources);
    sources.sort_by_key(|source| (get_group(source.quality), source.extent));
    let mut margin = 0.0_f64;
    for sources in
        sources.chunk_by(|left, right| get_group(left.quality) == get_group(right.quality))
    {
        let mut previous = sources[0];
        for &source in &sources[1..] {
            let gap = Interval {
                start: previous.extent.end,
                end: source.extent.start,
            };
            let mut parts = gap.intersect_all(&found.windows);
            if gap.get_duration() <= compute_max_gap(previous).min(compute_max_gap(source))
                && parts.any(|part| gap.start < part.start && part.end < gap.end)
            {
                margin = margin.max(gap.get_duration());
            }
            if source.extent.end > previous.extent.end {
                previous = source;
            }
        }
    }
    margin
}

/// Returns the seconds around `windows` in which a span can continue one of `spans`.
fn compute_edge_margin(spans: &[AvailableSpan], windows: &[Interval]) -> f64 {
    let margins = spans.iter().filter_map(|found| {
        let (margin, Interval { start, end }) = (found.span.compute_margin()?, found.span.interval);
        let is_near_edge = |time| {
            let interval = Interval {
                start: time,
                end: time,
            }
            .add_margin(margin);
            interval.intersect_all(windows).any(|part| part != interval)
        };
        (is_near_edge(start) || is_near_edge(end)).then_some(margin)
    });
    margins.fold(0.0, f64::max)
}
