//! Lists the times that have samples. A file without gaps is answered from its catalog row alone.

use std::collections::BTreeMap;

use clast_mseed::{Channel, Quality, Span};
use clast_planner::Timestamp;
use futures::{StreamExt, TryStreamExt, stream};

use super::search::{ChannelMatch, MAX_CONCURRENT_LOADS, MAX_SPAN_COUNT, Source};
use super::{Search, WaveformError};
use crate::Gateway;

/// The estimated memory of a span, with its row and text in the answer.
const SPAN_BYTES: usize = 384;

/// Samples without a gap in one file, cut to a query's window.
#[derive(Clone, Copy, Debug)]
pub struct AvailableSpan {
    /// The times and the sample rate.
    pub span: Span,
    /// The quality of the records.
    pub quality: Quality,
    /// When the file was stored.
    pub created_at: Timestamp,
    /// Whether the file's bucket can be read without credentials.
    pub is_open: bool,
}

impl Gateway {
    /// Returns the spans that `search` selects.
    pub async fn find_spans(
        &self,
        search: &Search,
    ) -> Result<BTreeMap<Channel, Vec<AvailableSpan>>, WaveformError> {
        let channels = self.find_channels(search).await?;
        let loads = channels.iter().flat_map(|(channel, found)| {
            found.sources.iter().map(move |source| async move {
                let spans = self
                    .load_spans(channel, found, source, &search.permit.access_key)
                    .await?;
                Ok::<_, WaveformError>((channel, source, spans))
            })
        });
        let mut loads = stream::iter(loads).buffered(MAX_CONCURRENT_LOADS).boxed();
        let (mut available, mut span_count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while let Some((channel, source, spans)) = loads.try_next().await? {
            span_count += spans.len() as u64;
            WaveformError::check_limit(span_count, MAX_SPAN_COUNT, "time spans")?;
            search.permit.reserve_memory(spans.len() * SPAN_BYTES)?;
            let is_open = self.has_anonymous_grant(&source.bucket);
            let spans = spans.into_iter().map(|span| AvailableSpan {
                span,
                quality: source.quality,
                created_at: source.created_at,
                is_open,
            });
            available.entry(channel.clone()).or_default().extend(spans);
        }
        Ok(available)
    }

    async fn load_spans(
        &self,
        channel: &Channel,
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
        let (_, series) = self.load_series(channel, source, access_key).await?;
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
