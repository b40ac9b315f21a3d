//! fdsnws-availability: joins the spans of all files into the rows of an answer.

use std::cmp::Ordering;

use clast_gateway::Gateway;
use clast_mseed::{Channel, Interval, join_spans, merge_spans};
use clast_waveform::{AvailableSpan, Search};
use s3s::HttpResponse;

use super::create_response;
use super::error::FdsnError;
use super::request::Query;
use super::table::{Format, Layout, Row};
use crate::admitted::attach_permit;

type RowOrder = fn(&Row<'_>, &Row<'_>) -> Ordering;

const ROW_ORDERS: [(&str, RowOrder); 5] = [
    ("nslc_time_quality_samplerate", |_, _| Ordering::Equal),
    ("latestupdate", |left, right| {
        left.updated_at.cmp(&right.updated_at)
    }),
    ("latestupdate_desc", |left, right| {
        right.updated_at.cmp(&left.updated_at)
    }),
    ("timespancount", |left, right| {
        left.span_count.cmp(&right.span_count)
    }),
    ("timespancount_desc", |left, right| {
        right.span_count.cmp(&left.span_count)
    }),
];

struct Options {
    layout: Layout,
    /// Spans that overlap, or are at most this many seconds apart, are merged.
    max_gap: Option<f64>,
    order: RowOrder,
    limit: usize,
    includes_restricted: bool,
}

impl Options {
    fn parse(mut query: Query, is_extent: bool) -> Result<Self, FdsnError> {
        let [merges_quality, merges_rate, merges_overlap] =
            query.take_flags("merge", ["quality", "samplerate", "overlap"])?;
        let max_gap = if is_extent {
            None
        } else {
            query.take_number("mergegaps")?
        };
        let formats = [
            ("text", Format::Text),
            ("geocsv", Format::GeoCsv),
            ("json", Format::Json),
            ("request", Format::Request),
        ];
        let options = Self {
            layout: Layout {
                format: query.take_choice("format", &formats)?,
                is_extent,
                has_quality: !merges_quality,
                has_sample_rate: !merges_rate,
                has_update_time: is_extent || query.take_flags("show", ["latestupdate"])? == [true],
            },
            max_gap: max_gap
                .filter(|&gap| gap > 0.0)
                .or(merges_overlap.then_some(0.0)),
            order: query.take_choice("orderby", &ROW_ORDERS)?,
            limit: query
                .take_number("limit")?
                .filter(|&limit| limit > 0)
                .unwrap_or(usize::MAX),
            includes_restricted: query.take_boolean("includerestricted")?.unwrap_or(true),
        };
        query.finish().map(|()| options)
    }

    /// Returns the rows of one channel, by time, quality and sample rate.
    fn build_rows<'a>(&self, channel: &'a Channel, spans: &mut Vec<AvailableSpan>) -> Vec<Row<'a>> {
        let get_quality =
            |found: &AvailableSpan| self.layout.has_quality.then(|| found.quality.to_code());
        spans.retain(|found| found.is_open || self.includes_restricted);
        spans.sort_by_key(|found| (get_quality(found), found.span.sample_rate.to_bits()));
        let groups = spans.chunk_by(|left, right| {
            get_quality(left) == get_quality(right)
                && (!self.layout.has_sample_rate || left.span.has_same_rate(&right.span))
        });
        let mut rows =
            Vec::from_iter(groups.flat_map(|group| self.build_group_rows(channel, group)));
        rows.sort_by_key(|row| row.interval);
        rows
    }

    fn build_group_rows<'a>(&self, channel: &'a Channel, group: &[AvailableSpan]) -> Vec<Row<'a>> {
        let spans = group
            .iter()
            .map(|found| (found.span, found.created_at))
            .collect();
        let spans = match self.max_gap {
            Some(max_gap) => merge_spans(spans, max_gap),
            None => join_spans(spans),
        };
        let restriction = match group.iter().filter(|found| found.is_open).count() {
            0 => "RESTRICTED",
            open_count if open_count < group.len() => "PARTIAL",
            _ => "OPEN",
        };
        let rows = spans.into_iter().map(|(span, updated_at)| Row {
            channel,
            quality: group[0].quality.to_code(),
            sample_rate: group[0].span.sample_rate,
            interval: span.interval,
            updated_at,
            span_count: 1,
            restriction,
        });
        if !self.layout.is_extent {
            return rows.collect();
        }
        Vec::from_iter(rows.reduce(|extent, row| Row {
            interval: Interval::extend_to(extent.interval, row.interval),
            updated_at: extent.updated_at.max(row.updated_at),
            span_count: extent.span_count + 1,
            ..extent
        }))
    }
}

/// Returns the spans or extents of `search`, or `None` if there are none.
pub(super) async fn list_availability(
    gateway: &Gateway,
    search: &Search,
    query: Query,
    is_extent: bool,
) -> Result<Option<HttpResponse>, FdsnError> {
    let options = Options::parse(query, is_extent)?;
    let mut channels = gateway
        .waveforms()
        .find_spans(search, !options.layout.has_quality)
        .await?;
    let permit = search.permit.clone();
    let build_response = move || {
        let mut rows = Vec::from_iter(
            channels
                .iter_mut()
                .flat_map(|(channel, spans)| options.build_rows(channel, spans)),
        );
        rows.sort_by(options.order);
        rows.truncate(options.limit);
        (!rows.is_empty()).then(|| {
            let (content_type, text) = options.layout.format_rows(&rows);
            permit.shrink_memory(text.capacity());
            create_response(content_type, attach_permit(text, permit))
        })
    };
    tokio::task::spawn_blocking(build_response)
        .await
        .map_err(FdsnError::from_unavailable)
}
