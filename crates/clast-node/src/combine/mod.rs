//! A node's side of a recoded read: as the combiner of its site, or as a source.

mod tickets;

use std::fmt::Display;
use std::sync::Arc;

use bytes::Bytes;
use clast_buffer::Buffer;
use clast_common::task::run_blocking;
use clast_planner::Timestamp;
use clast_protocol::record::{Record, recode_records};
use clast_protocol::{
    Combine, CombineSource, IoClass, IoReport, MAX_COMBINE_LENGTH, ReadSource, SlotError,
    SourceError,
};
use clast_rpc::{CallError, Identity, Payload};
use futures::future::join_all;

pub use self::tickets::ReadTicketLog;
use crate::service::StorageNode;
use crate::validator::RecordValidator;

/// The verified records of one source, and its weight in each sum.
struct Term {
    weights: Vec<u8>,
    records: Vec<Record>,
}

fn refuse_request(reason: impl Display) -> SlotError {
    let message = reason.to_string();
    SlotError::InvalidRequest { message }
}

/// Implements [`ReadSource`].
pub async fn serve_source(
    node: &StorageNode,
    caller: &Identity,
    ReadSource { ticket, slot_file }: ReadSource,
) -> Result<(IoReport, Payload), SlotError> {
    let claims = node.bundle.verify_ticket(&ticket).map_err(refuse_request)?;
    (node.read_tickets.lock())
        .record_use(&claims, &caller.name, slot_file, Timestamp::now())
        .map_err(refuse_request)?;
    let reading = node.read_range(slot_file, IoClass::ClientRead, claims.range);
    let (records, report) = reading.await?;
    #[cfg(feature = "fault-injection")]
    let records = crate::forgery::intercept_combiner_input(node.get_profile(), records);
    Ok((report, records.into()))
}

/// Implements [`Combine`].
pub async fn combine_sources(
    node: Arc<StorageNode>,
    request: Combine,
) -> Result<(Vec<Result<IoReport, SourceError>>, Payload), SlotError> {
    check_request(&request)?;
    #[cfg(feature = "fault-injection")]
    crate::forgery::intercept_combine().await;
    let fetches = (request.sources.iter()).map(|source| fetch_records(&node, &request, source));
    let responses = join_all(fetches).await;

    let (mut terms, mut results) = (Vec::<Term>::new(), Vec::new());
    for (CombineSource { weights, .. }, response) in request.sources.into_iter().zip(responses) {
        results.push(response.and_then(|(records, report)| {
            let identities = records.iter().map(Record::identity);
            if let Some(first) = terms.first()
                && !identities.eq(first.records.iter().map(Record::identity))
            {
                let message = "record headers differ from those of the first source".to_owned();
                return Err(SlotError::InvalidRecord { message }.into());
            }
            terms.push(Term { weights, records });
            Ok(report)
        }));
    }
    let sums = run_blocking(move || compute_sums(&terms)).await;
    #[cfg(feature = "fault-injection")]
    let sums = crate::forgery::intercept_sums(node.get_profile(), sums);
    Ok((results, sums.into()))
}

fn check_request(Combine { sources, range, .. }: &Combine) -> Result<(), SlotError> {
    let sum_count = sources.first().map_or(0, |source| source.weights.len());
    if (sources.iter()).any(|source| source.weights.len() != sum_count) {
        return Err(refuse_request(format!(
            "every source needs {sum_count} weights"
        )));
    }
    let length = (range.end.saturating_sub(range.start)).saturating_mul(sum_count as u64);
    if !(1..=MAX_COMBINE_LENGTH).contains(&length) {
        return Err(refuse_request(format!(
            "{sum_count} sums of range {range:?} must have 1 to {MAX_COMBINE_LENGTH} bytes"
        )));
    }
    Ok(())
}

/// Returns valid records that cover exactly the range of `request`.
async fn fetch_records(
    node: &StorageNode,
    request: &Combine,
    source: &CombineSource,
) -> Result<(Vec<Record>, IoReport), SourceError> {
    let (slot_file, range) = (source.slot_file, &request.range);
    let (bytes, report) = if source.peer.name.as_deref() == Some(&node.bundle.identity().name) {
        let reading = node.read_range(slot_file, IoClass::ClientRead, range.clone());
        let result = tokio::time::timeout(request.source_timeout, reading).await;
        result.map_err(|_| SourceError::Timeout)??
    } else {
        call_source(node, request, source).await?
    };
    if bytes.len() as u64 != range.end - range.start {
        let message = format!("received {} bytes for range {range:?}", bytes.len());
        return Err(SlotError::InvalidRecord { message }.into());
    }
    let validator = RecordValidator::for_survey(node.get_profile(), slot_file.volume);
    Ok((validator.verify_records(bytes, range.start)?, report))
}

async fn call_source(
    node: &StorageNode,
    request: &Combine,
    source: &CombineSource,
) -> Result<(Bytes, IoReport), SourceError> {
    #[cfg(feature = "fault-injection")]
    crate::forgery::intercept_source_call()?;
    let read = ReadSource {
        ticket: request.ticket.clone(),
        slot_file: source.slot_file,
    };
    let call = (node.client).call(
        &source.peer,
        &read,
        Payload::empty(),
        request.source_timeout,
    );
    match call.await {
        Ok((report, bytes)) => Ok((bytes, report)),
        Err(CallError::Remote(error)) => Err(error.into()),
        Err(error) if error.is_timeout() => Err(SourceError::Timeout),
        Err(error) => Err(SourceError::Unreachable {
            message: error.to_string(),
        }),
    }
}

/// Returns the sums of `terms`, whose records belong to the same chunks, one after another.
fn compute_sums(terms: &[Term]) -> Bytes {
    let Some(first) = terms.first() else {
        return Bytes::new();
    };
    let sum_count = first.weights.len();
    let weights = Vec::from_iter(
        (0..sum_count).flat_map(|index| terms.iter().map(move |term| term.weights[index])),
    );
    let sum_length: usize = first.records.iter().map(Record::length).sum();
    let mut buffer = Buffer::acquire(sum_count * sum_length);
    let mut start = 0;
    for (index, record) in first.records.iter().enumerate() {
        let inputs = Vec::from_iter(terms.iter().map(|term| &term.records[index]));
        let sums = buffer.chunks_exact_mut(sum_length);
        let mut outputs = Vec::from_iter(sums.map(|sum| &mut sum[start..][..record.length()]));
        recode_records(&weights, &inputs, &mut outputs);
        start += record.length();
    }
    buffer.into_bytes()
}
