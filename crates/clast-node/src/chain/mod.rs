//! A helper's side of a recode chain. [`clast_protocol::ChainPlan`] describes the chain.
//!
//! Except for a trace, hops keep no records between batches. The last hop has several batches in
//! flight, so all hops read, compute and send at the same time.

mod admission;
mod hop;
mod links;
mod tickets;
mod trace;

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use clast_common::task::run_blocking;
use clast_protocol::record::{Record, get_record_length};
use clast_protocol::{ChainError, ChainReport, Deliver, Recode, RepairTraffic, RunChain};
use clast_rpc::{Identity, Payload};
use futures::future::{self, try_join_all};
use futures::{Stream, TryStreamExt, stream};

pub use self::admission::StreamAdmission;
use self::hop::{Hop, Inputs};
pub use self::links::{build_padding, warm_up_links};
pub use self::tickets::TicketLog;
use self::tickets::refuse_request;
pub use self::trace::TraceTable;
use crate::service::StorageNode;
use crate::store::RecordScanner;

/// A batch ends with the record that takes one row past this length, or all output rows together
/// past [`BATCH_OUTPUT_LENGTH`]. With that record, a batch is still one disk operation.
const BATCH_LENGTH: u64 = 4608 << 10;
const BATCH_OUTPUT_LENGTH: u64 = 3 * BATCH_LENGTH;
/// A traced batch is forwarded by every hop in turn.
const SHORT_BATCH_LENGTH: u64 = 1 << 20;
/// One batch is read, one is sent and combined, and one is written.
const MAX_CONCURRENT_BATCH_COUNT: usize = 3;

/// The last hop's stored records of one batch.
struct Batch {
    range: Range<u64>,
    records: Vec<Record>,
}

/// Implements [`Recode`].
pub async fn serve_batch(
    node: Arc<StorageNode>,
    caller: &Identity,
    Recode { ticket, range }: Recode,
) -> Result<(RepairTraffic, Payload), ChainError> {
    let profile = node.get_profile();
    let hop = Hop::verify_ticket(node, ticket, Some(&caller.name))?;
    let max_length = BATCH_LENGTH + get_record_length(&profile, profile.chunk_size()) as u64;
    if range.end.saturating_sub(range.start) > max_length {
        return Err(refuse_request(format!(
            "range {range:?} exceeds {max_length} bytes"
        )));
    }
    hop.claim_range(range.clone())?;
    #[cfg(feature = "fault-injection")]
    if range.start > hop.plan().span.range.start
        && clast_faults::is_fault_set("hang_after_first_batch")
    {
        future::pending::<()>().await;
    }

    let (mut traffic, outputs) = if hop.get_entry().is_source() {
        (
            RepairTraffic::default(),
            hop.share_stored_range(range).await?,
        )
    } else {
        recode_range(&hop, range).await?
    };
    if let Some(receiver) = hop.plan().get_receiver(hop.ticket.index) {
        traffic += hop.count_traffic(&receiver.peer, receiver.site, outputs.len());
    }
    Ok((traffic, outputs))
}

async fn recode_range(
    hop: &Arc<Hop>,
    range: Range<u64>,
) -> Result<(RepairTraffic, Payload), ChainError> {
    let mut scanner = hop.open_scanner(range.clone())?;
    let reading = hop.read_records(&mut scanner, range.end);
    let (records, inputs) = match hop.plan().trace {
        // Forwarding a range that is not on record boundaries would make an honest hop fail too.
        Some(_) => (reading.await?, hop.fetch_inputs(range).await?),
        None => tokio::try_join!(reading, hop.fetch_inputs(range))?,
    };
    let (traffic, outputs) = compute_outputs(hop, inputs, records).await?;
    Ok((traffic, outputs.into()))
}

/// Implements [`RunChain`].
pub async fn drive_chain(
    node: Arc<StorageNode>,
    RunChain { ticket }: RunChain,
) -> Result<ChainReport, ChainError> {
    let hop = Hop::verify_ticket(node, ticket, None)?;
    let plan = hop.plan();
    plan.check_target_rows()?;
    hop.claim_range(plan.span.range.clone())?;
    let scanner = hop.open_scanner(plan.span.range.clone())?;
    let empty_report = ChainReport {
        end: plan.span.range.start,
        traffic: RepairTraffic::default(),
    };
    let report = read_batches(&hop, scanner)
        .map_ok(|batch| complete_batch(&hop, batch))
        // In order, which bounds the deliveries that a newcomer defers.
        .try_buffered(MAX_CONCURRENT_BATCH_COUNT)
        .try_fold(empty_report, |mut total, report| {
            total.end = total.end.max(report.end);
            total.traffic += report.traffic;
            future::ok(total)
        })
        .await?;
    #[cfg(feature = "fault-injection")]
    let report = crate::forgery::intercept_report(plan, report)?;
    Ok(report)
}

/// Splits the span into batches. It stops early on a slow chain, so that the gateway's timeout
/// need not depend on the span's length and expires only if this hop stalls.
fn read_batches(
    hop: &Arc<Hop>,
    scanner: RecordScanner,
) -> impl Stream<Item = Result<Batch, ChainError>> {
    let plan = hop.plan();
    let deadline = Instant::now() + plan.hop_timeout / 2;
    let batch_length = if plan.trace.is_some() {
        SHORT_BATCH_LENGTH
    } else {
        BATCH_LENGTH.min(BATCH_OUTPUT_LENGTH / plan.targets.len() as u64)
    };
    stream::try_unfold(scanner, move |mut scanner| async move {
        let start = scanner.position();
        let stop_offset = plan
            .span
            .get_stop_offset()
            .min(start.saturating_add(batch_length));
        if start >= stop_offset || (start > plan.span.range.start && Instant::now() > deadline) {
            return Ok(None);
        }
        let records = hop.read_records(&mut scanner, stop_offset).await?;
        let range = start..scanner.position();
        Ok(Some((Batch { range, records }, scanner)))
    })
}

async fn complete_batch(hop: &Arc<Hop>, batch: Batch) -> Result<ChainReport, ChainError> {
    let Batch { range, records } = batch;
    let inputs = hop.fetch_inputs(range.clone()).await?;
    let (mut traffic, mut outputs) = compute_outputs(hop, inputs, records).await?;
    let plan = hop.plan();
    let mut deliveries = Vec::with_capacity(plan.targets.len());
    for (index, target) in plan.targets.iter().enumerate() {
        let records = outputs.split_to((range.end - range.start) as usize);
        traffic += hop.count_traffic(&target.peer, target.site, records.len());
        let request = Deliver {
            slot_file: target.slot_file,
            transfer: hop.ticket.claims.transfer,
            offset: range.start,
            class: plan.class,
        };
        deliveries.push(async move {
            hop.node
                .client
                .call(&target.peer, &request, records.into(), plan.hop_timeout)
                .await
                .map_err(|error| ChainError::from_delivery(index, error))
        });
    }
    try_join_all(deliveries).await?;
    let end = range.end;
    Ok(ChainReport { end, traffic })
}

/// Returns the traffic of the senders, and this hop's outputs.
async fn compute_outputs(
    hop: &Arc<Hop>,
    inputs: Inputs<'_>,
    records: Vec<Record>,
) -> Result<(RepairTraffic, Bytes), ChainError> {
    let (hop, payloads) = (Arc::clone(hop), inputs.payloads);
    let outputs = run_blocking(move || hop.combine_batch(payloads, &records)).await?;
    Ok((inputs.traffic, outputs))
}
