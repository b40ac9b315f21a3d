//! Lists the times that have samples. A file without gaps is answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{Channel, Quality, TimeSpan};
use clast_planner::Timestamp;
use futures::TryStreamExt;

use crate::search::MAX_SPAN_COUNT;
use crate::sections::ChannelSource;
use crate::{Search, WaveformError, Waveforms};

/// The estimated memory of a span, with its row and text in the answer.
const SPAN_BYTES: usize = 384;

/// Samples without a gap in one file, cut to a query's window.
#[derive(Clone, Copy, Debug)]
pub struct AvailableSpan {
    /// The times and the sample rate.
    pub span: TimeSpan,
    /// The quality of the records.
    pub quality: Quality,
    /// When the file was stored.
    pub created_at: Timestamp,
    /// Whether the file's bucket can be read without credentials.
    pub is_open: bool,
}

impl Waveforms {
    /// Returns the spans that `search` selects.
    pub async fn find_spans(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        search
            .permit
            .run_with_memory(search.is_narrow(), || self.collect_spans(search))
            .await
    }

    async fn collect_spans(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let channels = self.find_channels(search, 0.0).await?;
        let (mut available, mut span_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        let mut add_spans = |entry: ChannelSource<'_>, spans: &[TimeSpan]| {
            let ChannelSource {
                channel,
                found,
                source,
                ..
            } = entry;
            let is_open = self.cluster.has_anonymous_grant(&source.bucket);
            let spans = spans
                .iter()
                .filter(|span| source.extent.intersect(span.interval).is_some())
                .flat_map(|&span| found.clip_span(span))
                .map(|span| AvailableSpan {
                    span,
                    quality: source.quality,
                    created_at: source.created_at,
                    is_open,
                });
            let output = available.entry(channel.clone()).or_default();
            let previous_count = output.len();
            output.extend(spans.take(MAX_SPAN_COUNT as usize + 1));
            let added_count = output.len() - previous_count;
            span_count += added_count as u64;
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            search.permit.reserve_memory(added_count * SPAN_BYTES)
        };
        let mut sources_with_gaps = Vec::new();
        for entry in ChannelSource::list_sources(&channels) {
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
