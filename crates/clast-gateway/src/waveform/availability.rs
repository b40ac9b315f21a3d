//! Lists the times that have samples. A file without gaps is answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{Channel, Quality, Span};
use clast_planner::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};

use super::search::{ChannelMatch, MAX_CONCURRENT_LOADS, MAX_SPAN_COUNT, Source};
use super::{Search, WaveformError};
use crate::Gateway;

/// The spans of each file, cut to the query's windows, with their quality and upload time.
pub type AvailableSpans = BTreeMap<Channel, Vec<(Quality, Span, Timestamp)>>;

impl Gateway {
    /// Returns the spans that `search` selects.
    pub async fn find_spans(&self, search: &Search) -> Result<AvailableSpans, WaveformError> {
        let channels = self.find_channels(search).await?;
        let loads = channels.iter().flat_map(|(channel, found)| {
            found.sources.iter().map(move |source| async move {
                let spans = self.load_spans(found, source, &search.access_key).await?;
                Ok::<_, WaveformError>((channel, source, spans))
            })
        });
        let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_LOADS).boxed();
        let (mut available, mut span_count) = (AvailableSpans::new(), 0);
        while let Some((channel, source, spans)) = loads.try_next().await? {
            span_count += spans.len() as u64;
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            let spans = spans
                .into_iter()
                .map(|span| (source.quality, span, source.created_at));
            available.entry(channel.clone()).or_default().extend(spans);
        }
        Ok(available)
    }

    async fn load_spans(
        &self,
        found: &ChannelMatch,
        source: &Source,
        access_key: &str,
    ) -> Result<Vec<Span>, WaveformError> {
        if let Some(sample_rate) = source.sample_rate {
            return Ok(found
                .clip_span(Span {
                    interval: source.extent,
                    sample_rate,
                })
                .collect());
        }
        let (_, series) = self.load_series(source, access_key).await?;
        let spans = series
            .spans
            .iter()
            .filter(|span| source.extent.intersect(span.interval).is_some());
        Ok(spans
            .flat_map(|&span| found.clip_span(span))
            .take(MAX_SPAN_COUNT as usize + 1)
            .collect())
    }
}
