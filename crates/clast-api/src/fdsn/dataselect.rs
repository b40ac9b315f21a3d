//! fdsnws-dataselect.
//!
//! An answer of up to `BUFFER_LENGTH` is complete before its status is sent. A longer one is
//! chunked, and a failure closes the connection without the last chunk, which clients report.

use std::sync::Arc;

use bytes::Bytes;
use clast_gateway::Gateway;
use clast_waveform::{
    QueryPermit, RecordOptions, RecordSource, RecordStream, STREAM_ERROR_MARKER, Search,
    WaveformError,
};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use http::Version;
use http_body::Frame;
use http_body_util::StreamBody;
use s3s::{Body, HttpResponse};
use tokio::sync::oneshot;

use super::create_response;
use super::error::FdsnError;
use super::request::Query;
use crate::accounting::update_record;
use crate::admitted::attach_permit;

const CONTENT_TYPE: &str = "application/vnd.fdsn.mseed";
const BUFFER_LENGTH: usize = 1 << 20;

/// Returns the records of `search`, or `None` if there are none.
pub(super) async fn select_records(
    gateway: &Arc<Gateway>,
    search: &Search,
    mut query: Query,
    http_version: Version,
) -> Result<Option<HttpResponse>, FdsnError> {
    let formats = [("miniseed", true), ("mseed", true), ("original", false)];
    let options = RecordOptions {
        minimum_length: query.take_number("minimumlength")?.unwrap_or(0.0),
        is_longest_only: query.take_boolean("longestonly")?.unwrap_or(false),
        trims_records: query.take_boolean("trim")?.unwrap_or(true),
        converts_to_version2: query.take_choice("format", &formats)?,
    };
    query.finish()?;
    let mut records = gateway.waveforms().read_records(search, options).await?;
    let (mut runs, mut length, mut sources) = (Vec::new(), 0, Vec::new());
    while let Some(run) = records.try_next().await? {
        length += run.bytes.len();
        runs.push(run.bytes);
        sources.extend(run.sources);
        if length <= BUFFER_LENGTH {
            continue;
        }
        if http_version < Version::HTTP_11 {
            return Err(FdsnError::from_too_large(format!(
                "an answer above {BUFFER_LENGTH} bytes needs HTTP/1.1, which can signal truncation"
            )));
        }
        let body = stream_records(runs, records, search.permit.clone());
        return Ok(Some(create_record_response(body, sources)));
    }
    search.permit.shrink_memory(length);
    let answer = attach_permit(runs.concat(), search.permit.clone());
    Ok((length > 0).then(|| create_record_response(answer.into(), sources)))
}

/// The `sources` of the buffered records stay with the response, because it may be discarded.
fn create_record_response(body: Body, sources: Vec<RecordSource>) -> HttpResponse {
    let mut response = create_response(CONTENT_TYPE, body);
    response.extensions_mut().insert(sources);
    response
}

fn stream_records(
    first_runs: Vec<Bytes>,
    later_records: RecordStream,
    permit: Arc<QueryPermit>,
) -> Body {
    let later_records = later_records.map_ok(|run| {
        update_record(|record| record.add_sources(run.sources));
        run.bytes
    });
    let frames = stream::iter(first_runs)
        .map(Ok)
        .chain(later_records)
        .flat_map(move |result| match result {
            Ok(bytes) => stream::iter([Ok(attach_permit(bytes, permit.clone()))]).left_stream(),
            Err(error) => abort_response(error).right_stream(),
        });
    Body::http_body_unsync(StreamBody::new(frames.map_ok(Frame::data)))
}

/// Ends with `error`. Its message comes first if the client must change the query.
fn abort_response(error: WaveformError) -> impl Stream<Item = Result<Bytes, WaveformError>> {
    tracing::warn!(%error, "aborting a dataselect response");
    let (sender, receiver) = oneshot::channel::<()>();
    let message = matches!(
        error,
        WaveformError::Unconvertible { .. } | WaveformError::TooLarge { .. }
    )
    .then(|| {
        Ok(attach_permit(
            format!("{STREAM_ERROR_MARKER}{error}\n"),
            sender,
        ))
    });
    // The connection discards its unsent bytes at an error.
    stream::iter(message).chain(receiver.map(|_| Err(error)).into_stream())
}
