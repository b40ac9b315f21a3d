//! Range reads: key selection and scheduling.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::{Exp, Zipf};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{Dataset, OperationReport, Recorder, Target};

/// How reads choose an object. The offset within the object is always uniform.
#[derive(Clone, Copy, Debug)]
pub struct KeyDistribution {
    /// The fraction of reads that follow Zipf's law; the others are uniform.
    pub zipf_fraction: f64,
    pub zipf_exponent: f64,
}

/// A stream of range reads.
#[derive(Clone, Debug)]
pub struct ReadLoad {
    pub dataset: Dataset,
    pub read_size: u64,
    /// Whether offsets are multiples of `read_size`.
    pub is_aligned: bool,
    pub distribution: KeyDistribution,
    /// Mean rate per second of Poisson arrivals (open loop). `None` keeps `concurrency` reads in flight (closed loop).
    pub rate: Option<f64>,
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
    pub(super) async fn run(
        &self,
        target: &Target,
        period: Range<Instant>,
    ) -> anyhow::Result<(OperationReport, u64)> {
        ensure!(
            (1..=*self.dataset.object_sizes.start()).contains(&self.read_size),
            "the read size ({}) must be between 1 and the object size ({})",
            self.read_size,
            self.dataset.object_sizes.start()
        );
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
        let intervals = self
            .rate
            .map(Exp::new)
            .transpose()
            .context("invalid read rate")?;
        let permits = Arc::new(Semaphore::new(self.concurrency as usize));
        let mut rng = StdRng::from_os_rng();
        let mut scheduled_time = period.start;
        for request_index in 0.. {
            let permit = permits.clone().acquire_owned().await?;
            scheduled_time = match intervals {
                Some(intervals) => scheduled_time + Duration::from_secs_f64(rng.sample(intervals)),
                None => Instant::now(),
            };
            if scheduled_time >= period.end {
                break;
            }
            if scheduled_time > Instant::now() {
                tokio::time::sleep_until(scheduled_time).await;
            }
            let (object_index, range) = self.choose_range(&zipf, &mut rng);
            let state = state.clone();
            tokio::spawn(async move {
                let read = state
                    .dataset
                    .check_range(state.target.get_client(request_index), object_index, range)
                    .await;
                let result = read.result.map(|()| scheduled_time.elapsed());
                state
                    .recorder
                    .lock()
                    .record_result(scheduled_time, self.read_size, result);
                state
                    .wrong_bytes
                    .fetch_add(read.wrong_bytes, Ordering::Relaxed);
                drop(permit);
            });
        }
        drop(permits.acquire_many(self.concurrency).await?);
        Ok(())
    }

    fn choose_range(&self, zipf: &Zipf<f64>, rng: &mut StdRng) -> (u64, Range<u64>) {
        let object_index = if rng.random_bool(self.distribution.zipf_fraction) {
            rng.sample(zipf) as u64 - 1
        } else {
            rng.random_range(0..self.dataset.object_count)
        };
        let object_size = self.dataset.get_object_size(object_index);
        let offset = if self.is_aligned {
            rng.random_range(0..object_size / self.read_size) * self.read_size
        } else {
            rng.random_range(0..=object_size - self.read_size)
        };
        (object_index, offset..offset + self.read_size)
    }
}
