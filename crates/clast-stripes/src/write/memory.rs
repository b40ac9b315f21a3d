//! Bounds the memory of all stripes between their first byte and their commit.
//!
//! A stripe reserves all its memory at once. With a reservation for each chunk, concurrent uploads
//! could each hold a part of a stripe, and none could complete one.

use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_metadata::Stripe;
use clast_planner::stripe::{StripeGeometry, StripeLayout};
use clast_protocol::record::get_record_length;
use clast_runtime::admission::{Admission, Demand, Resource};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::WriteError;
use super::retention::{RetainedStripes, RetentionGuard};
use super::section::Reservation;
use super::stripe::{StripeBuffer, StripeData};
use crate::progress::{MAX_TRANSFER_DURATION, run_while_progressing};

/// An admitted request is refused once no stripe has been granted memory for this long.
const CONTINUATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Grants memory to stripes, fairly between access keys.
pub(super) struct MemoryBudget {
    profile: Profile,
    budget_bytes: usize,
    admission: Admission,
    last_grant_time: Mutex<Option<Instant>>,
    pub(super) retained: RetainedStripes,
}

impl MemoryBudget {
    #[cfg(test)]
    pub(super) fn with_size(profile: Profile, write_data: usize) -> Self {
        let limits = clast_runtime::admission::MemoryLimits {
            write_data,
            ..Default::default()
        };
        Self::new(profile, Admission::new(limits))
    }

    pub(super) fn new(profile: Profile, admission: Admission) -> Self {
        Self {
            profile,
            budget_bytes: admission.get_limit(Resource::WriteData).total_bytes,
            last_grant_time: Mutex::default(),
            retained: RetainedStripes::default(),
            admission,
        }
    }

    pub(super) fn open_account(&self, access_key: &str) -> MemoryAccount<'_> {
        MemoryAccount {
            budget: self,
            access_key: access_key.into(),
            is_admitted: false,
        }
    }

    /// Returns whether a reservation for a full chunk would have to wait.
    pub(super) fn is_exhausted(&self) -> bool {
        let cost = self.get_cost(self.profile.chunk_size());
        let needs_memory = || self.admission.get_free_bytes(Resource::WriteData) < cost;
        self.retained.evict_stripes(needs_memory);
        needs_memory()
    }

    /// Keeps `data`, which is committed as `stripe`, until a reservation would wait for its memory.
    pub(super) fn retain_stripe(&self, stripe: Stripe, data: StripeData) -> RetentionGuard {
        let guard = self.retained.insert_stripe(stripe, data);
        self.evict_for_waiters();
        guard
    }

    fn evict_for_waiters(&self) {
        self.retained.evict_stripes(|| self.has_waiters());
    }

    pub(super) fn has_waiters(&self) -> bool {
        self.admission.is_awaited(Resource::WriteData)
    }

    /// Returns the number of full chunks that the budget holds.
    pub(super) fn get_chunk_capacity(&self) -> usize {
        self.budget_bytes / self.get_cost(self.profile.chunk_size())
    }

    /// A stripe that exceeds the budget takes all of it.
    fn get_cost(&self, stripe_length: usize) -> usize {
        let geometry = StripeGeometry::new(self.profile, stripe_length as u64, 0);
        let chunk_length = StripeLayout::new(self.profile, geometry).chunk_length();
        let record_count = geometry.depth() * self.profile.get_max_slot_count();
        (get_record_length(&self.profile, chunk_length) * record_count).min(self.budget_bytes)
    }
}

/// One request's access to the budget.
pub(super) struct MemoryAccount<'budget> {
    pub(super) budget: &'budget MemoryBudget,
    pub(super) access_key: Arc<str>,
    /// Overload refuses new requests, so that those under way can finish.
    pub(super) is_admitted: bool,
}

impl MemoryAccount<'_> {
    /// Reserves the memory of all records of a stripe of `length` bytes.
    pub(super) async fn reserve_buffer(
        &mut self,
        length: usize,
    ) -> Result<StripeBuffer, WriteError> {
        let admission = &self.budget.admission;
        let demand = Demand::new(Resource::WriteData, self.budget.get_cost(length));
        let admit_stripe = async {
            if std::mem::replace(&mut self.is_admitted, true) {
                let permit = admission.admit_continuation(&self.access_key, demand);
                let deadline = Instant::now() + CONTINUATION_TIMEOUT;
                let get_grant_time = || *self.budget.last_grant_time.lock();
                let wait =
                    run_while_progressing(deadline, CONTINUATION_TIMEOUT, get_grant_time, permit);
                timeout(MAX_TRANSFER_DURATION, wait).await.ok()?
            } else {
                admission.admit_request(&self.access_key, demand).await
            }
        };
        // The eviction follows the enqueuing, so no stripe can be retained in between.
        let (permit, ()) = futures::join!(admit_stripe, async { self.budget.evict_for_waiters() });
        let reservation = Reservation {
            _permit: permit.ok_or(WriteError::Overloaded)?,
        };
        *self.budget.last_grant_time.lock() = Some(Instant::now());
        Ok(StripeBuffer::new(self.budget.profile, length, reservation))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns how many of five admitted requests get the whole budget, if each keeps it for `duration`.
    async fn count_granted_stripes(duration: Duration) -> usize {
        let budget = MemoryBudget::with_size(Profile::SMALL, 1);
        let store_stripe = async |_| {
            let mut account = budget.open_account("key");
            account.is_admitted = true;
            let _buffer = account.reserve_buffer(1).await.ok()?;
            tokio::time::sleep(duration).await;
            Some(())
        };
        join_all((0..5).map(store_stripe))
            .await
            .iter()
            .flatten()
            .count()
    }

    #[tokio::test(start_paused = true)]
    async fn admitted_request_waits_as_long_as_other_stripes_progress() {
        assert_eq!(count_granted_stripes(CONTINUATION_TIMEOUT * 2 / 3).await, 5);
        assert_eq!(count_granted_stripes(CONTINUATION_TIMEOUT * 2).await, 1);
    }
}
