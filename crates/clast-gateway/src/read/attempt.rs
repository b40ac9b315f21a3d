//! One attempt to fetch symbols of a chunk: requests fragments, and replans until a plan completes.
//!
//! A failed or corrupt slot is replaced at once. Open requests count as late only when no response
//! at all has arrived for the hedge delay, so a read that merely queues behind others does not hedge.
//! A hedge cancels nothing: whichever plan has all of its fragments first ends the attempt.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use clast_planner::read::{ReadPlan, SlotStatus};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{
    sync::SemaphorePermit,
    time::{Instant, sleep},
};

use super::{
    fragments::{DecodeMismatch, FragmentSet},
    hedge::MAX_HEDGE_DELAY,
    request::{RecordBatch, RecordSource, RequestError, RequestResult},
};

#[derive(Debug, thiserror::Error)]
pub(super) enum AttemptError {
    #[error("the volume is not in this gateway's copy of the volume table")]
    UnknownVolume,
    #[error("{failed_count} of its {slot_count} slots are unreachable or damaged")]
    InsufficientRank {
        failed_count: usize,
        slot_count: usize,
    },
    #[error("its fragments did not arrive in time")]
    Timeout,
    #[error("fragments with valid tags decode to bytes that do not match the chunk hash")]
    UnexplainedMismatch,
}

pub(super) struct Attempt<'a> {
    source: &'a RecordSource<'a>,
    indices: &'a Arc<[usize]>,
    statuses: Vec<SlotStatus>,
    /// The plans whose slots have all been requested.
    plans: Vec<Arc<ReadPlan>>,
    requests: FuturesUnordered<BoxFuture<'a, (usize, RequestResult)>>,
    fragments: FragmentSet<'a>,
    extra_memory: Vec<SemaphorePermit<'a>>,
    last_progress_at: Instant,
}

impl<'a> Attempt<'a> {
    pub fn new(source: &'a RecordSource<'a>, indices: &'a Arc<[usize]>) -> Self {
        let profile = source.fetcher.context.profile;
        Self {
            source,
            indices,
            statuses: vec![SlotStatus::Available; profile.slot_count()],
            plans: Vec::new(),
            requests: FuturesUnordered::new(),
            fragments: FragmentSet::new(profile, &source.volume.matrix, source.chunk, indices),
            extra_memory: Vec::new(),
            last_progress_at: Instant::now(),
        }
    }

    /// Returns the verified symbols. Only the first plan uses `batch`: later ones differ by chunk.
    pub async fn fetch_symbols(
        mut self,
        batch: Option<&'a RecordBatch>,
    ) -> Result<Vec<Bytes>, AttemptError> {
        self.start_plan(batch)?;
        let mut timer = pin!(sleep(self.source.fetcher.hedge_policy.get_delay()));
        loop {
            tokio::select! {
                biased;
                Some((slot, result)) = self.requests.next() => self.handle_response(slot, result),
                () = &mut timer => timer.as_mut().reset(self.handle_timer()?),
            }
            if let Some(symbols) = self.try_finish()? {
                self.open_breakers_of_late_slots();
                return Ok(symbols);
            }
        }
    }

    fn handle_response(&mut self, slot: usize, result: RequestResult) {
        self.last_progress_at = Instant::now();
        match result.map(|bytes| self.fragments.insert_record(slot, &bytes)) {
            Ok(Ok(())) => self.statuses[slot] = SlotStatus::Requested,
            Ok(Err(_)) => self.mark_damaged(slot),
            Err(RequestError::Damaged) => {
                self.source.report_damage(slot, true);
                self.mark_failed(slot);
            }
            Err(RequestError::Unavailable) => self.mark_failed(slot),
        }
    }

    /// Hedges if the open requests are late, and returns when to check again.
    fn handle_timer(&mut self) -> Result<Instant, AttemptError> {
        let (now, delay) = (Instant::now(), self.source.fetcher.hedge_policy.get_delay());
        if now >= self.source.deadline {
            return Err(AttemptError::Timeout);
        }
        if now < self.last_progress_at + delay {
            return Ok(self.last_progress_at + delay);
        }
        for (slot, status) in self.statuses.iter_mut().enumerate() {
            if *status == SlotStatus::Requested && !self.fragments.has_record(slot) {
                *status = SlotStatus::Late;
            }
        }
        self.start_plan(None)?;
        Ok(now + delay)
    }

    fn mark_failed(&mut self, slot: usize) {
        self.statuses[slot] = SlotStatus::Failed;
        self.plans.retain(|plan| !plan.slots.contains(&slot));
    }

    fn mark_damaged(&mut self, slot: usize) {
        self.source.report_damage(slot, false);
        self.mark_failed(slot);
    }

    /// Returns the symbols if a plan is complete. Replans if failures have left no plan.
    fn try_finish(&mut self) -> Result<Option<Vec<Bytes>>, AttemptError> {
        let fetcher = self.source.fetcher;
        loop {
            if self.plans.is_empty() {
                self.start_plan(None)?;
            }
            let is_complete = |plan: &&Arc<ReadPlan>| {
                plan.slots
                    .iter()
                    .all(|&slot| self.fragments.has_record(slot))
            };
            let Some(plan) = self.plans.iter().find(is_complete) else {
                return Ok(None);
            };
            let Some(decode_plan) = &plan.decode_plan else {
                break;
            };
            fetcher
                .metrics
                .decoded_symbols
                .inc_by(decode_plan.symbols().len() as u64);
            match self.fragments.decode_symbols(decode_plan, &fetcher.context) {
                Ok(()) => break,
                Err(DecodeMismatch { corrupt_slots }) if corrupt_slots.is_empty() => {
                    return Err(AttemptError::UnexplainedMismatch);
                }
                Err(DecodeMismatch { corrupt_slots }) => {
                    corrupt_slots
                        .into_iter()
                        .for_each(|slot| self.mark_damaged(slot));
                }
            }
        }
        Ok(self.fragments.get_symbols())
    }

    /// Plans for the current statuses and sends the missing requests. If the hedge or memory limit
    /// forbids them, the timer tries again.
    fn start_plan(&mut self, batch: Option<&'a RecordBatch>) -> Result<(), AttemptError> {
        let (source, fetcher) = (self.source, self.source.fetcher);
        let plan = self.find_plan()?;
        let mut new_slots = plan.slots.clone();
        new_slots.retain(|&slot| is_unrequested(self.statuses[slot]));
        let Some(memory) = self.reserve_memory(new_slots.len()) else {
            return Ok(());
        };
        let is_hedge = !self.plans.is_empty();
        if is_hedge {
            let is_overdue = self.last_progress_at.elapsed() >= MAX_HEDGE_DELAY;
            if !is_overdue && !fetcher.hedge_policy.try_spend_tokens(new_slots.len()) {
                return Ok(());
            }
            fetcher
                .metrics
                .hedged_fragments
                .inc_by(new_slots.len() as u64);
        }
        if !new_slots.is_empty() {
            fetcher
                .metrics
                .requested_fragments
                .inc_by(new_slots.len() as u64);
            self.extra_memory.push(memory);
            self.last_progress_at = Instant::now();
        }
        for slot in new_slots {
            self.statuses[slot] = SlotStatus::Requested;
            self.requests.push(
                source
                    .read_record(slot, batch)
                    .map(move |result| (slot, result))
                    .boxed(),
            );
        }
        self.plans.retain(|earlier| !Arc::ptr_eq(earlier, &plan));
        self.plans.push(plan);
        Ok(())
    }

    fn find_plan(&mut self) -> Result<Arc<ReadPlan>, AttemptError> {
        for (slot, status) in self.statuses.iter_mut().enumerate() {
            if is_unrequested(*status) {
                *status = self.source.assess_slot(slot);
            }
        }
        let (plans, matrix) = (&self.source.fetcher.plans, &self.source.volume.matrix);
        let plan = plans.get_plan(matrix, &self.statuses, self.indices);
        plan.ok_or_else(|| AttemptError::InsufficientRank {
            failed_count: self.count_slots(SlotStatus::Failed),
            slot_count: self.statuses.len(),
        })
    }

    fn count_slots(&self, status: SlotStatus) -> usize {
        self.statuses
            .iter()
            .filter(|&&other| other == status)
            .count()
    }

    /// Reserves the memory that `request_count` more fragments need beyond what this attempt has.
    fn reserve_memory(&self, request_count: usize) -> Option<SemaphorePermit<'a>> {
        let held_count =
            self.count_slots(SlotStatus::Requested) + self.count_slots(SlotStatus::Late);
        let extra_count = (held_count + request_count).saturating_sub(self.indices.len());
        let range = self.source.get_record_range();
        let reserved_bytes = self
            .extra_memory
            .iter()
            .map(SemaphorePermit::num_permits)
            .sum();
        let byte_count =
            (extra_count * (range.end - range.start) as usize).saturating_sub(reserved_bytes);
        self.source
            .fetcher
            .extra_memory
            .try_acquire_many(byte_count.try_into().ok()?)
            .ok()
    }

    fn open_breakers_of_late_slots(&self) {
        for (slot, status) in self.source.volume.slots.iter().zip(&self.statuses) {
            if *status == SlotStatus::Late {
                self.source
                    .fetcher
                    .context
                    .circuit_breakers
                    .record_failure(slot.node);
            }
        }
    }
}

fn is_unrequested(status: SlotStatus) -> bool {
    matches!(status, SlotStatus::Available | SlotStatus::Suspect)
}
