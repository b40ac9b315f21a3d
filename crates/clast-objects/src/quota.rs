//! Enforces the quotas of buckets, without a metadata write.
//!
//! A gateway takes a *sample* of a bucket's usage from all shards, and adds its own *unseen* bytes: those of
//! the commands that had not finished when that read began. It admits a command only if the sum fits, and
//! only while fewer than [`MAX_UNSEEN_BYTES`] are unseen. Once the usage exceeds the quota, every new sample
//! shows that, so each gateway can add at most those bytes and one more command.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{FileName, MetadataError, UploadRef};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::{ObjectError, Objects};

const MAX_UNSEEN_BYTES: u64 = 256 << 20;
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);

/// What a write adds to its bucket.
#[derive(Clone, Copy)]
pub enum QuotaSubject<'a> {
    /// An object with this name.
    Object(&'a FileName),
    /// The part of this upload with this number.
    Part(&'a UploadRef, u32),
}

impl QuotaSubject<'_> {
    fn get_bucket(&self) -> &str {
        match self {
            Self::Object(name) => &name.bucket,
            Self::Part(upload, _) => &upload.bucket,
        }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    used_bytes: u64,
    start_time: Instant,
    /// [`Ledger::finished_bytes`] at `start_time`.
    finished_bytes: u64,
}

/// What this gateway knows of one bucket. The sums wrap around.
#[derive(Default)]
struct Ledger {
    sample: Option<Sample>,
    admitted_bytes: u64,
    finished_bytes: u64,
}

#[derive(Debug, PartialEq)]
enum Decision {
    Admit,
    Refuse { used_bytes: u64 },
    TakeSample,
    WaitForCommand,
}

struct Demand {
    size: u64,
    quota: u64,
    /// What the other gateways may have added. With less room, a sample must be later than `arrival_time`,
    /// so that only concurrent commands can overshoot.
    margin: u64,
    arrival_time: Instant,
}

impl Ledger {
    /// Returns the unseen bytes, and the usage with them and `size`.
    fn estimate_usage(&self, sample: Sample, size: u64) -> (u64, u64) {
        let unseen_bytes = self.admitted_bytes.wrapping_sub(sample.finished_bytes);
        (
            unseen_bytes,
            (sample.used_bytes.saturating_add(unseen_bytes)).saturating_add(size),
        )
    }

    fn decide_demand(&self, demand: &Demand) -> Decision {
        let Some(
            sample @ Sample {
                used_bytes,
                start_time,
                ..
            },
        ) = self.sample
        else {
            return Decision::TakeSample;
        };
        let (unseen_bytes, estimate) = self.estimate_usage(sample, demand.size);
        let is_usable = start_time >= demand.arrival_time
            || demand.arrival_time - start_time < MAX_SAMPLE_AGE
                && estimate.saturating_add(demand.margin) <= demand.quota;
        if !is_usable {
            Decision::TakeSample
        } else if used_bytes.saturating_add(demand.size) > demand.quota {
            Decision::Refuse { used_bytes }
        } else if estimate <= demand.quota && unseen_bytes < MAX_UNSEEN_BYTES {
            Decision::Admit
        } else if self.finished_bytes != sample.finished_bytes {
            // The sample may include unseen bytes, so the estimate alone justifies no refusal.
            Decision::TakeSample
        } else {
            Decision::WaitForCommand
        }
    }
}

#[derive(Default)]
struct BucketState {
    ledger: Mutex<Ledger>,
    /// Serves demands in order, so that those which wait share a sample. It holds the last failure to take
    /// one, with its time.
    queue: tokio::sync::Mutex<Option<(Instant, MetadataError)>>,
    command_finished: Notify,
}

/// The state of each bucket with a quota that this gateway has written to.
#[derive(Default)]
pub(crate) struct QuotaTable(Mutex<HashMap<String, Arc<BucketState>>>);

/// Must be held until the command that adds its bytes to the catalog has finished.
pub(crate) struct QuotaPermit {
    state: Arc<BucketState>,
    size: u64,
}

impl Drop for QuotaPermit {
    fn drop(&mut self) {
        let mut ledger = self.state.ledger.lock();
        ledger.finished_bytes = ledger.finished_bytes.wrapping_add(self.size);
        self.state.command_finished.notify_one();
    }
}

impl Objects {
    /// Refuses a write of `size` bytes before its body is read, if it is known not to fit.
    pub async fn check_quota(
        &self,
        subject: QuotaSubject<'_>,
        size: u64,
    ) -> Result<(), ObjectError> {
        let Some((quota, state)) = self.find_quota(subject.get_bucket()) else {
            return Ok(());
        };
        let has_room = |ledger: &Ledger| {
            (ledger.sample).is_some_and(|sample| ledger.estimate_usage(sample, size).1 <= quota)
        };
        if has_room(&state.ledger.lock()) {
            return Ok(());
        }
        self.acquire_quota(subject, size).await.map(drop)
    }

    /// Admits a command that adds `size` bytes. Returns `None` if it needs no permit.
    pub(crate) async fn acquire_quota(
        &self,
        subject: QuotaSubject<'_>,
        size: u64,
    ) -> Result<Option<QuotaPermit>, ObjectError> {
        match self.admit_bytes(subject.get_bucket(), size).await {
            // The retry of a write that has filled the bucket must succeed too.
            Err(ObjectError::QuotaExceeded { .. }) if self.is_counted(subject, size).await? => {
                Ok(None)
            }
            result => result,
        }
    }

    fn find_quota(&self, bucket: &str) -> Option<(u64, Arc<BucketState>)> {
        let quota = self.cluster.get_view().get_bucket(bucket)?.quota?;
        let mut states = self.quotas.0.lock();
        Some((quota, states.entry(bucket.to_owned()).or_default().clone()))
    }

    /// Like [`Self::acquire_quota`], without the exception for a retry.
    pub(crate) async fn admit_bytes(
        &self,
        bucket: &str,
        size: u64,
    ) -> Result<Option<QuotaPermit>, ObjectError> {
        let Some((_, state)) = self.find_quota(bucket) else {
            return Ok(None);
        };
        let arrival_time = Instant::now();
        let mut failure = state.queue.lock().await;
        while let Some((quota, state)) = self.find_quota(bucket) {
            let gateway_count = self.cluster.get_view().live_gateways().count().max(1);
            let demand = Demand {
                size,
                quota,
                margin: gateway_count as u64 * MAX_UNSEEN_BYTES,
                arrival_time,
            };
            let decision = state.ledger.lock().decide_demand(&demand);
            match decision {
                Decision::Admit => {
                    let mut ledger = state.ledger.lock();
                    ledger.admitted_bytes = ledger.admitted_bytes.wrapping_add(size);
                    drop(ledger);
                    return Ok(Some(QuotaPermit { state, size }));
                }
                Decision::Refuse { used_bytes } => {
                    let bucket = bucket.to_owned();
                    return Err(ObjectError::QuotaExceeded {
                        bucket,
                        quota,
                        used_bytes,
                        size,
                    });
                }
                Decision::WaitForCommand => state.command_finished.notified().await,
                Decision::TakeSample => match &*failure {
                    Some((time, error)) if *time > arrival_time => {
                        return Err(error.clone().into());
                    }
                    _ => {
                        if let Err(error) = self.take_sample(bucket, &state).await {
                            *failure = Some((Instant::now(), error.clone()));
                            return Err(error.into());
                        }
                    }
                },
            }
        }
        Ok(None)
    }

    /// Also refreshes the view, so that no write is refused after its quota was raised.
    async fn take_sample(&self, bucket: &str, state: &BucketState) -> Result<(), MetadataError> {
        let (start_time, finished_bytes) = (Instant::now(), state.ledger.lock().finished_bytes);
        let usage = self.cluster.metadata.get_bucket_usage(bucket);
        let (used_bytes, _) = tokio::try_join!(usage, self.cluster.refresh_view())?;
        state.ledger.lock().sample = Some(Sample {
            used_bytes,
            start_time,
            finished_bytes,
        });
        Ok(())
    }

    /// Returns whether the usage already includes what a write of `size` bytes to `subject` would leave.
    async fn is_counted(&self, subject: QuotaSubject<'_>, size: u64) -> Result<bool, ObjectError> {
        match subject {
            QuotaSubject::Object(name) => self.is_reserved(name).await,
            QuotaSubject::Part(upload, number) => {
                let listing = self.list_parts(upload, number - 1, 1).await?;
                Ok((listing.parts.iter()).any(|part| part.number == number && part.size >= size))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const QUOTA: u64 = 40 * MAX_UNSEEN_BYTES;

    #[derive(Default)]
    struct ModelGateway {
        ledger: Ledger,
        demand: Option<Demand>,
        /// The sizes of the admitted commands that the catalog has not applied.
        sent: Vec<u64>,
        /// The sizes of those that it has applied, but whose response has not arrived.
        applied: Vec<u64>,
        is_refused: bool,
    }

    /// Interleaves the steps of the gateways until all are refused, and returns the final usage. Commands
    /// are slow and samples never expire, which is the worst case.
    fn fill_bucket(gateway_count: usize, max_size: u64, rng: &mut StdRng) -> u64 {
        let mut gateways = Vec::from_iter((0..gateway_count).map(|_| ModelGateway::default()));
        let (mut used_bytes, mut now) = (0, Instant::now());
        while (gateways.iter()).any(|gateway| !gateway.is_refused || !gateway.sent.is_empty()) {
            now += Duration::from_nanos(1);
            let ModelGateway {
                ledger,
                demand,
                sent,
                applied,
                is_refused,
            } = &mut gateways[rng.random_range(0..gateway_count)];
            match rng.random_range(0..20) {
                0 => {
                    used_bytes += sent.last().unwrap_or(&0);
                    applied.extend(sent.pop());
                }
                1 => ledger.finished_bytes += applied.pop().unwrap_or(0),
                _ if *is_refused => {}
                _ => {
                    let current = demand.get_or_insert_with(|| Demand {
                        size: rng.random_range(1..=max_size),
                        quota: QUOTA,
                        margin: 0,
                        arrival_time: now,
                    });
                    match ledger.decide_demand(current) {
                        Decision::Admit => {
                            ledger.admitted_bytes += current.size;
                            sent.extend(demand.take().map(|demand| demand.size));
                        }
                        Decision::Refuse { .. } => {
                            assert!(used_bytes + current.size > QUOTA);
                            *is_refused = true;
                        }
                        Decision::TakeSample => {
                            ledger.sample = Some(Sample {
                                used_bytes,
                                start_time: now,
                                finished_bytes: ledger.finished_bytes,
                            });
                        }
                        Decision::WaitForCommand => assert!(sent.len() + applied.len() > 0),
                    }
                }
            }
        }
        used_bytes
    }

    #[test]
    fn overshoot_is_bounded_and_no_write_that_fits_is_refused() {
        let rng = &mut StdRng::seed_from_u64(1);
        for max_size in [
            MAX_UNSEEN_BYTES / 20,
            MAX_UNSEEN_BYTES,
            8 * MAX_UNSEEN_BYTES,
        ] {
            for _ in 0..20 {
                assert!(fill_bucket(1, max_size, rng) <= QUOTA);
                assert!(
                    fill_bucket(12, max_size, rng) <= QUOTA + 12 * (MAX_UNSEEN_BYTES + max_size)
                );
            }
        }
    }
}
