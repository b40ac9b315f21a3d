//! Range reads: key selection and scheduling.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Exp1, Zipf};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Dataset, OperationReport, Recorder, Target};

/// How reads choose an object. The offset within the object is always uniform.
#[derive(Clone, Copy, Debug)]
pub struct KeyDistribution {
    /// The fraction of reads that follow Zipf's law; the others are uniform.
    pub zipf_fraction: f64,
    pub zipf_exponent: f64,
}

/// Which bytes of its object a read requests.
#[derive(Clone, Copy, Debug)]
pub enum RangeSelection {
    /// This many bytes, at an offset that is a multiple of that length.
    Aligned(u64),
    /// This many bytes, at any offset.
    Unaligned(u64),
    WholeObject,
}

/// A period in which an open loop has another rate.
#[derive(Clone, Debug)]
pub struct Burst {
    /// Relative to the start of the workload.
    pub period: Range<Duration>,
    pub rate: f64,
}

/// A stream of range reads.
#[derive(Clone, Debug)]
pub struct ReadLoad {
    pub dataset: Dataset,
    pub ranges: RangeSelection,
    pub distribution: KeyDistribution,
    /// Mean rate per second of Poisson arrivals (open loop). `None` keeps `concurrency` reads in flight (closed loop).
    pub rate: Option<f64>,
    pub burst: Option<Burst>,
    /// Limit on reads in flight. In an open loop, time spent waiting for this limit counts as latency.
    pub concurrency: u32,
}

struct SharedState {
    target: Target,
    dataset: Dataset,
    recorder: Mutex<Recorder>,
    wrong_bytes: AtomicU64,
}

impl ReadLoad {
    /// Schedules reads during `period`, and returns their report and the count of wrong bytes.
    pub(crate) async fn run(
        &self,
        target: &Target,
        period: Range<Instant>,
    ) -> anyhow::Result<(OperationReport, u64)> {
        if let RangeSelection::Aligned(size) | RangeSelection::Unaligned(size) = self.ranges {
            let object_size = *self.dataset.object_sizes.start();
            ensure!(
                (1..=object_size).contains(&size),
                "the read size ({size}) must be between 1 and the object size ({object_size})"
            );
        }
        let state = Arc::new(SharedState {
            target: target.clone(),
            dataset: self.dataset.clone(),
            recorder: Mutex::new(Recorder::new(period.start)),
            wrong_bytes: AtomicU64::new(0),
        });
        // On a worker thread, the scheduler starts a read without waking another thread.
        tokio::spawn(self.clone().schedule_reads(state.clone(), period)).await??;
        let report = state.recorder.lock().build_report();
        Ok((report, state.wrong_bytes.load(Ordering::Relaxed)))
    }

    async fn schedule_reads(
        self,
        state: Arc<SharedState>,
        period: Range<Instant>,
    ) -> anyhow::Result<()> {
        let zipf = Zipf::new(
            self.dataset.object_count as f64,
            self.distribution.zipf_exponent,
        )
        .context("invalid object count or Zipf exponent")?;
        let permits = Arc::new(Semaphore::new(self.concurrency as usize));
        let mut rng = StdRng::from_os_rng();
        let mut scheduled_time = period.start;
        for request_index in 0.. {
            let permit = permits.clone().acquire_owned().await?;
            scheduled_time = match self.get_rate(scheduled_time - period.start) {
                Some(rate) => {
                    scheduled_time + Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate)
                }
                None => Instant::now(),
            };
            if scheduled_time >= period.end {
                break;
            }
            if scheduled_time > Instant::now() {
                tokio::time::sleep_until(scheduled_time).await;
            }
            let (object_index, range) = self.choose_range(&zipf, &mut rng);
            let read_size = range.end - range.start;
            let state = state.clone();
            tokio::spawn(async move {
                state.recorder.lock().record_start(scheduled_time);
                let (client, dataset) = (state.target.get_client(request_index), &state.dataset);
                let read = match &state.target.routing {
                    Some(routing) => {
                        routing
                            .check_range(client, dataset, object_index, range)
                            .await
                    }
                    None => dataset.check_range(client, object_index, range).await,
                };
                let latency = scheduled_time.elapsed();
                state.recorder.lock().record_result(
                    scheduled_time,
                    latency,
                    read.result.map(|()| read_size),
                );
                state
                    .wrong_bytes
                    .fetch_add(read.wrong_bytes, Ordering::Relaxed);
                drop(permit);
            });
        }
        drop(permits.acquire_many(self.concurrency).await?);
        Ok(())
    }

    fn get_rate(&self, elapsed: Duration) -> Option<f64> {
        match &self.burst {
            Some(burst) if burst.period.contains(&elapsed) => Some(burst.rate),
            _ => self.rate,
        }
    }

    fn choose_range(&self, zipf: &Zipf<f64>, rng: &mut StdRng) -> (u64, Range<u64>) {
        let object_index = if rng.random_bool(self.distribution.zipf_fraction) {
            rng.sample(zipf) as u64 - 1
        } else {
            rng.random_range(0..self.dataset.object_count)
        };
        let object_size = self.dataset.get_object_size(object_index);
        let (offset, size) = match self.ranges {
            RangeSelection::Aligned(size) => (rng.random_range(0..object_size / size) * size, size),
            RangeSelection::Unaligned(size) => (rng.random_range(0..=object_size - size), size),
            RangeSelection::WholeObject => (0, object_size),
        };
        (object_index, offset..offset + size)
    }
}
