//! Ingest at a fixed rate or as fast as possible.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::{Dataset, OperationReport, Recorder, Target};

/// A stream of PutObject requests. It ends with the workload, or when the whole dataset is written.
#[derive(Clone)]
pub struct WriteLoad {
    pub dataset: Dataset,
    /// `None` writes as fast as the target accepts.
    bytes_per_second: Option<f64>,
    /// One body buffer for each writer that is not running. Clones share them.
    buffers: Arc<Mutex<Vec<Bytes>>>,
}

struct SharedState {
    load: WriteLoad,
    target: Target,
    period: Range<Instant>,
    next_position: Mutex<Position>,
    recorder: Mutex<Recorder>,
}

/// The position of an object in the stream of writes.
#[derive(Default)]
struct Position {
    index: u64,
    /// The sum of the sizes of the earlier objects.
    byte_offset: u64,
}

impl SharedState {
    fn take_next_position(&self) -> Position {
        let mut position = self.next_position.lock();
        let next_position = Position {
            index: position.index + 1,
            byte_offset: position.byte_offset + self.load.dataset.get_object_size(position.index),
        };
        std::mem::replace(&mut position, next_position)
    }
}

impl WriteLoad {
    /// Maps the buffers at once, because that is the client's cost and must not be timed.
    pub fn new(dataset: Dataset, bytes_per_second: Option<f64>, writer_count: u32) -> Self {
        let buffers = (0..dataset.object_count.min(writer_count.into()))
            .map(|_| vec![1; *dataset.object_sizes.end() as usize].into())
            .collect();
        Self {
            dataset,
            bytes_per_second,
            buffers: Arc::new(Mutex::new(buffers)),
        }
    }

    /// Schedules writes during `period`, and returns their report and the indices of the acknowledged objects.
    pub(crate) async fn run(
        &self,
        target: &Target,
        period: Range<Instant>,
    ) -> (OperationReport, Vec<u64>) {
        let state = Arc::new(SharedState {
            load: self.clone(),
            target: target.clone(),
            recorder: Mutex::new(Recorder::new(period.start)),
            period,
            next_position: Mutex::default(),
        });
        let writers: JoinSet<_> = (self.buffers.lock().drain(..))
            .map(|buffer| run_writer(state.clone(), buffer))
            .collect();
        let acknowledged_indices = writers.join_all().await.concat();
        let report = state.recorder.lock().build_report();
        (report, acknowledged_indices)
    }
}

async fn run_writer(state: Arc<SharedState>, mut buffer: Bytes) -> Vec<u64> {
    let WriteLoad {
        dataset,
        bytes_per_second,
        ..
    } = &state.load;
    let mut acknowledged_indices = Vec::new();
    loop {
        let Position { index, byte_offset } = state.take_next_position();
        let scheduled_time = bytes_per_second.map_or_else(Instant::now, |rate| {
            state.period.start + Duration::from_secs_f64(byte_offset as f64 / rate)
        });
        if index >= dataset.object_count || scheduled_time >= state.period.end {
            state.load.buffers.lock().push(buffer);
            return acknowledged_indices;
        }
        if scheduled_time > Instant::now() {
            tokio::time::sleep_until(scheduled_time).await;
        }
        state.recorder.lock().record_start(scheduled_time);
        let result = dataset
            .write_object(state.target.get_client(index), index, &mut buffer)
            .await;
        if result.is_ok() {
            acknowledged_indices.push(index);
        }
        state.recorder.lock().record_result(
            scheduled_time,
            scheduled_time.elapsed(),
            result.map(|()| dataset.get_object_size(index)),
        );
    }
}
