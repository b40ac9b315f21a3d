//! fdsnws-availability: joins the spans of all files into the rows of an answer.

use std::cmp::Ordering;

use clast_gateway::Gateway;
use clast_mseed::AvailabilityOptions;
use clast_waveform::Search;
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
    joining: AvailabilityOptions,
    order: RowOrder,
    limit: usize,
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
            order: query.take_choice("orderby", &ROW_ORDERS)?,
            limit: query
                .take_number("limit")?
                .filter(|&limit| limit > 0)
                .unwrap_or(usize::MAX),
            joining: AvailabilityOptions {
                is_extent,
                merges_qualities: merges_quality,
                merges_rates: merges_rate,
                max_gap: max_gap
                    .filter(|&gap| gap > 0.0)
                    .or(merges_overlap.then_some(0.0)),
                includes_restricted: query.take_boolean("includerestricted")?.unwrap_or(true),
            },
        };
        query.finish().map(|()| options)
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
    let channels = gateway
        .waveforms()
        .find_availability(search, options.joining)
        .await?;
    let permit = search.permit.clone();
    let build_response = move || {
        let mut rows = Vec::from_iter(
            (channels.iter())
                .flat_map(|(channel, rows)| rows.iter().map(|row| Row::new(channel, row))),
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
