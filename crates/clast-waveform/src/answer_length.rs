//! Limits the length of an answer. A plan knows only the stored length of its records, which trimming
//! to many windows and conversion can multiply.

use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};

use crate::plan::{ChannelPlan, MAX_SELECTED_BYTES, PlannedBlock};
use crate::{RecordRun, RecordStream, WaveformError};

/// Trimming to one window and conversion make ordinary records at most this many times longer.
const MAX_GROWTH_FACTOR: u64 = 16;
const SAMPLE_COUNT: u64 = 64;
const MAX_CONCURRENT_SAMPLES: usize = 8;
/// An answer is measured if its estimate exceeds this part of the limit.
const MEASUREMENT_THRESHOLD: f64 = 0.9;

/// Makes `records` fail beyond the limit.
pub(crate) fn limit_length(records: RecordStream) -> RecordStream {
    let mut length = 0;
    let limited = records.map(move |run| {
        let run = run?;
        length += run.bytes.len() as u64;
        WaveformError::check_limit(length, MAX_SELECTED_BYTES, "bytes").map(|()| run)
    });
    limited.boxed()
}

/// Fails if the answer of `plans` exceeds the limit, while the client can still get a status for that.
///
/// Only producing an answer shows its length. That is done in advance if samples of its blocks grow so
/// much that it may reach the limit.
pub(crate) async fn check_length(
    plans: &[ChannelPlan],
    stream_records: impl Fn(Vec<ChannelPlan>) -> RecordStream + Sync,
) -> Result<(), WaveformError> {
    let blocks = || {
        plans
            .iter()
            .flat_map(|plan| plan.blocks.iter().map(move |planned| (plan, planned)))
    };
    let total_weight: u64 = blocks()
        .map(|(plan, planned)| compute_weight(plan, planned))
        .sum();
    if total_weight <= MAX_SELECTED_BYTES / MAX_GROWTH_FACTOR {
        return Ok(());
    }
    let (step, mut position, mut samples) = (total_weight / SAMPLE_COUNT, 0, Vec::new());
    for (plan, planned) in blocks() {
        let weight = compute_weight(plan, planned);
        let step_count = (position + weight) / step - position / step;
        position += weight;
        if step_count > 0 {
            let records = stream_records(vec![ChannelPlan {
                filter: plan.filter.clone(),
                blocks: vec![planned.clone()],
            }]);
            let factor = (step_count * step) as f64 / weight as f64;
            let scale_length = move |length: u64| length as f64 * factor;
            samples.push(
                measure_length(records)
                    .map(move |length| length.map(scale_length))
                    .boxed(),
            );
        }
    }
    let estimates: Vec<f64> = stream::iter(samples)
        .buffer_unordered(MAX_CONCURRENT_SAMPLES)
        .try_collect()
        .boxed()
        .await?;
    let stored_length: f64 = blocks()
        .map(|(_, planned)| f64::from(planned.block.record_bytes))
        .sum();
    let threshold = stored_length.max(MEASUREMENT_THRESHOLD * MAX_SELECTED_BYTES as f64);
    if estimates.iter().sum::<f64>().floor() > threshold {
        measure_length(stream_records(plans.to_vec())).await?;
    }
    Ok(())
}

/// Returns the length of a block if each of its windows took all of its records.
fn compute_weight(plan: &ChannelPlan, planned: &PlannedBlock) -> u64 {
    let (interval, windows) = (planned.block.get_interval(), &plan.filter.windows);
    let window_count = windows.partition_point(|window| window.start <= interval.end)
        - windows.partition_point(|window| window.end < interval.start);
    u64::from(planned.block.record_bytes) * window_count as u64
}

async fn measure_length(records: RecordStream) -> Result<u64, WaveformError> {
    let add_run = |length, run: RecordRun| future::ok(length + run.bytes.len() as u64);
    limit_length(records).try_fold(0, add_run).await
}
