//! One attempt to fetch the symbols of a window: requests runs, and replans until they suffice.
//!
//! A failed or corrupt slot is replaced at once, and so is one whose holder turns out to be
//! unreachable. A holder that is overloaded, or much busier than the others, is replaced only within the
//! budget of hedges. A hedge cancels nothing: the attempt ends as soon as the records that have arrived
//! determine the symbols.

use std::{ops::Range, time::Duration};

use clast_planner::read::{ReadPlan, SlotStatus, plan_detour, plan_read};
use clast_protocol::record::Record;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::sleep;

use super::budget::{MemoryReservation, RecoveryBudget};
use super::fragments::{DecodeMismatch, FragmentSet};
use super::holders::{Holders, Lateness, RequestError, RequestResult, Trigger};
use super::metrics::{FetchCause, ReadMetrics};
use super::recoded::{SumEvent, SumSet};
use super::window::{IndexSet, SymbolMap, Window, collect_indices, get_index_range, iter_indices};

/// The delay after which a hedge that exceeded a budget is tried again.
const HEDGE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A shorter queue does not justify the traffic of a detour, however idle the other disks are.
const MIN_DETOUR_DELAY: Duration = Duration::from_millis(80);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum AttemptError {
    #[error("the volume is not in this gateway's copy of the volume table")]
    UnknownVolume,
    #[error("its space was released")]
    Released,
    #[error("the catalog does not tell where it is stored now: {0}")]
    FailedLookup(String),
    #[error("{failed_count} of its {slot_count} slots are unreachable or damaged")]
    InsufficientRank {
        failed_count: usize,
        slot_count: usize,
    },
    #[error("its fragments did not arrive in time")]
    Timeout,
    #[error("a holder's disk or the recovery memory of this gateway is overloaded")]
    Overloaded,
    #[error("fragments with valid tags decode to bytes that do not match the chunk hash")]
    UnexplainedMismatch,
}

/// For whom a fetch runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadOrigin {
    /// The start of a client's request, which is cheap to refuse.
    NewRequest,
    /// A later part of a client's request.
    Continuation,
    /// The gateway's own work.
    Internal,
}

enum Event<'a> {
    Response(usize, Range<usize>, RequestResult),
    /// Contains the future of the response.
    Late(usize, Lateness, BoxFuture<'a, Event<'a>>),
    Sum(SumEvent<'a>),
    HedgeRetry,
}

pub(super) struct Attempt<'a, H> {
    holders: &'a H,
    window: Window<'a>,
    origin: ReadOrigin,
    budget: &'a RecoveryBudget,
    metrics: &'a ReadMetrics,
    statuses: Vec<SlotStatus>,
    /// For each slot, the chunks whose records have been requested.
    requested_chunks: Vec<IndexSet>,
    overdue_slots: IndexSet,
    /// These have the status `Failed`, but are no evidence of a loss (I11).
    overloaded_slots: IndexSet,
    /// The fewest records from which any plan so far decodes a symbol.
    min_input_count: usize,
    events: FuturesUnordered<BoxFuture<'a, Event<'a>>>,
    fragments: FragmentSet<'a>,
    sums: SumSet<'a, H>,
    memory: MemoryReservation<'a>,
}

impl<'a, H: Holders> Attempt<'a, H> {
    pub fn new(
        holders: &'a H,
        window: Window<'a>,
        origin: ReadOrigin,
        budget: &'a RecoveryBudget,
        metrics: &'a ReadMetrics,
    ) -> Self {
        let slot_count = holders.get_layout().slot_count();
        Self {
            holders,
            window,
            origin,
            budget,
            metrics,
            statuses: vec![SlotStatus::Available; slot_count],
            requested_chunks: vec![0; slot_count],
            overdue_slots: 0,
            overloaded_slots: 0,
            min_input_count: usize::MAX,
            events: FuturesUnordered::new(),
            fragments: FragmentSet::new(window, holders.get_matrix()),
            sums: SumSet::new(holders, window),
            memory: MemoryReservation::new(budget),
        }
    }

    /// Returns the verified symbols. The caller applies the timeout.
    pub async fn fetch_symbols(mut self) -> Result<SymbolMap, AttemptError> {
        let mut trigger = Some(Trigger::Start);
        while self.fragments.get_missing_symbols() != 0 {
            if let Some(trigger) = trigger {
                self.start_plan(trigger).await?;
            }
            let event = self.events.next().await;
            trigger = self.handle_event(event.ok_or_else(|| self.build_rank_error())?);
            if self.decode_symbols()? {
                trigger = Some(Trigger::Failure);
            }
        }
        iter_indices(self.overdue_slots).for_each(|slot| self.holders.report_stuck_slot(slot));
        self.metrics
            .decoded_symbols
            .inc_by(self.fragments.decoded_count);
        Ok(self.fragments.into_symbols())
    }

    /// Returns the reason for a new plan, if there is one.
    fn handle_event(&mut self, event: Event<'a>) -> Option<Trigger> {
        match event {
            Event::Response(slot, chunks, result) => self.handle_response(slot, chunks, result),
            Event::Late(slot, lateness, response) => {
                self.events.push(response);
                if self.statuses[slot] == SlotStatus::Failed {
                    return None;
                }
                self.statuses[slot] = SlotStatus::Late;
                if lateness == Lateness::Overdue {
                    self.overdue_slots |= 1 << slot;
                }
                Some(Trigger::Late)
            }
            Event::Sum(SumEvent::Response(index, response)) => {
                let (statuses, fragments) = (&mut self.statuses, &mut self.fragments);
                (self.sums).handle_response(index, response, statuses, fragments)
            }
            Event::Sum(SumEvent::Overdue(index, response)) => {
                self.events.push(response.map(Event::Sum).boxed());
                self.sums.mark_overdue(index);
                Some(Trigger::Late)
            }
            Event::HedgeRetry => {
                // A late source of a sum has no open request whose response would clear its status.
                for (slot, status) in self.statuses.iter_mut().enumerate() {
                    if (*status, self.requested_chunks[slot]) == (SlotStatus::Late, 0)
                        && self.holders.assess_slot(slot) == SlotStatus::Available
                    {
                        *status = SlotStatus::Available;
                    }
                }
                Some(Trigger::Late)
            }
        }
    }

    fn handle_response(
        &mut self,
        slot: usize,
        chunks: Range<usize>,
        result: RequestResult,
    ) -> Option<Trigger> {
        self.overdue_slots &= !(1 << slot);
        if self.statuses[slot] == SlotStatus::Late {
            self.statuses[slot] = SlotStatus::Requested;
        }
        match result.map(|bytes| self.fragments.insert_run(slot, chunks.clone(), &bytes)) {
            Ok(0) => return None,
            Ok(invalid_chunks) => {
                iter_indices(invalid_chunks)
                    .for_each(|chunk| self.holders.report_damage(slot, chunk, false));
            }
            Err(RequestError::Damaged) if chunks.len() > 1 => {
                // The damage may be confined to one record, and only that one needs repair.
                chunks
                    .for_each(|chunk| self.send_request(slot, chunk..chunk + 1, FetchCause::Retry));
                return None;
            }
            Err(RequestError::Damaged) => self.holders.report_damage(slot, chunks.start, true),
            Err(RequestError::Unavailable) => {}
            Err(RequestError::Overloaded) => {
                self.mark_overloaded(slot);
                return Some(Trigger::Overload);
            }
        }
        self.statuses[slot] = SlotStatus::Failed;
        Some(Trigger::Failure)
    }

    fn mark_overloaded(&mut self, slot: usize) {
        self.statuses[slot] = SlotStatus::Failed;
        self.overloaded_slots |= 1 << slot;
    }

    /// Decodes what the records determine, and returns whether that exposed a corrupt one.
    fn decode_symbols(&mut self) -> Result<bool, AttemptError> {
        let (holders, mut has_failed) = (self.holders, false);
        let has_valid_tag = |record: &Record, row: &[u8]| holders.has_valid_tag(record, row);
        while let Err(DecodeMismatch {
            chunk,
            corrupt_slots,
            corrupt_requests,
        }) = self
            .fragments
            .decode_chunks(self.min_input_count, has_valid_tag)
        {
            if corrupt_slots.is_empty() && corrupt_requests.is_empty() {
                return Err(AttemptError::UnexplainedMismatch);
            }
            for slot in corrupt_slots {
                holders.report_damage(slot, chunk, false);
                self.statuses[slot] = SlotStatus::Failed;
            }
            for index in corrupt_requests {
                self.sums.discard_wrong_sums(index, &mut self.fragments);
            }
            has_failed = true;
        }
        Ok(has_failed)
    }

    /// Plans for the current statuses, and requests the records that have not been requested yet.
    async fn start_plan(&mut self, mut trigger: Trigger) -> Result<(), AttemptError> {
        let mut plan = self.find_plan()?;
        if (trigger, self.origin) == (Trigger::Start, ReadOrigin::NewRequest) {
            let holders = self.holders;
            while let Some(&slot) = plan.slots.iter().find(|&&slot| holders.is_backlogged(slot)) {
                self.mark_overloaded(slot);
                if holders.is_congested() {
                    return Err(AttemptError::Overloaded);
                }
                (trigger, plan) = (Trigger::Overload, self.find_plan()?);
            }
        }
        if trigger == Trigger::Start
            && let Some(detour) = self.find_detour(&plan)
        {
            (trigger, plan) = (Trigger::Detour, detour);
        }
        let sum_requests = (self.sums).plan_requests(&mut plan, &self.statuses, &self.fragments);
        let mut runs = self.list_new_runs(&plan);
        let run_count = runs.len();
        runs.retain(|(slot, _)| {
            !(sum_requests.iter()).any(|request| request.sums.slots.contains(slot))
        });
        if trigger == Trigger::Overload
            && run_count > 0
            && (self.holders.is_congested() || !self.budget.try_spend_hedges(run_count))
        {
            return Err(AttemptError::Overloaded);
        }
        let extra_bytes =
            self.compute_extra_memory(&plan, &runs) + self.sums.compute_memory(&sum_requests);
        if trigger == Trigger::Late && self.has_unconfirmed_outage() {
            if !(self.budget.try_spend_hedges(run_count) && self.memory.try_reserve(extra_bytes)) {
                self.events
                    .push(sleep(HEDGE_RETRY_DELAY).map(|()| Event::HedgeRetry).boxed());
                return Ok(());
            }
        } else if !self.memory.reserve_bytes(extra_bytes).await {
            return Err(AttemptError::Overloaded);
        }
        for request in sum_requests {
            for &slot in &request.sums.slots {
                let cause = self.get_cause(trigger, &plan, slot);
                self.metrics.count_run(cause, request.chunks.len());
                self.metrics.recoded_runs.inc();
            }
            let event = self.sums.send_request(request);
            self.events.push(event.map(Event::Sum).boxed());
        }
        if matches!(trigger, Trigger::Start | Trigger::Detour) {
            self.budget.record_direct_runs(plan.direct_slots.len());
        }
        for (slot, chunks) in runs {
            self.send_request(slot, chunks, self.get_cause(trigger, &plan, slot));
        }
        Ok(())
    }

    fn has_unconfirmed_outage(&self) -> bool {
        let is_unconfirmed = |slot: usize| {
            self.statuses[slot] == SlotStatus::Late && !self.holders.is_outage_confirmed(slot)
        };
        self.sums.has_overdue_request() || (0..self.statuses.len()).any(is_unconfirmed)
    }

    /// Returns whether the unit rows of the missing symbols are available, so that no other slot matters.
    fn can_read_directly(&self) -> bool {
        let (missing_symbols, mut direct_symbols) = (self.fragments.get_missing_symbols(), 0);
        for (slot, &status) in self.statuses.iter().enumerate() {
            if let Some(symbol) = self.holders.get_matrix().unit_symbol(slot)
                && missing_symbols & 1 << symbol != 0
            {
                if [status, self.holders.assess_slot(slot)] != [SlotStatus::Available; 2] {
                    return false;
                }
                direct_symbols |= 1 << symbol;
            }
        }
        direct_symbols == missing_symbols
    }

    fn find_plan(&mut self) -> Result<ReadPlan, AttemptError> {
        if !self.can_read_directly() {
            self.assess_slots();
        }
        let symbols = Vec::from_iter(iter_indices(self.fragments.get_missing_symbols()));
        let (layout, matrix) = (self.holders.get_layout(), self.holders.get_matrix());
        let estimate_costs = || self.holders.estimate_costs();
        let plan = plan_read(layout, matrix, &self.statuses, &symbols, estimate_costs)
            .ok_or_else(|| self.build_rank_error())?;
        self.update_min_input_count(&plan);
        Ok(plan)
    }

    /// Returns a plan without the busiest disk of `plan`, if that pays and the budgets allow it.
    fn find_detour(&mut self, plan: &ReadPlan) -> Option<ReadPlan> {
        let holders = self.holders;
        let delays =
            (plan.direct_slots.iter()).map(|&(_, slot)| (slot, holders.get_standing_delay(slot)));
        let busiest = delays
            .max_by_key(|&(_, delay)| delay)
            .filter(|&(_, delay)| delay >= MIN_DETOUR_DELAY && !holders.is_congested())?;
        self.assess_slots();
        let (layout, matrix) = (holders.get_layout(), holders.get_matrix());
        let detour = plan_detour(
            layout,
            matrix,
            &self.statuses,
            plan,
            busiest,
            &holders.estimate_costs(),
        )?;
        let runs = self.list_new_runs(&detour);
        let new_run_count = runs
            .iter()
            .filter(|(slot, _)| !plan.slots.contains(slot))
            .count();
        if !(self.budget.try_spend_hedges(new_run_count)
            && self
                .memory
                .try_reserve(self.compute_extra_memory(&detour, &runs)))
        {
            return None;
        }
        self.update_min_input_count(&detour);
        Some(detour)
    }

    fn assess_slots(&mut self) {
        for (slot, status) in self.statuses.iter_mut().enumerate() {
            if matches!(status, SlotStatus::Available | SlotStatus::Suspect) {
                *status = self.holders.assess_slot(slot);
            }
        }
    }

    fn update_min_input_count(&mut self, plan: &ReadPlan) {
        for (_, inputs) in plan.decode_plan.iter().flat_map(|plan| plan.iter_inputs()) {
            self.min_input_count = self.min_input_count.min(inputs.count());
        }
    }

    fn build_rank_error(&self) -> AttemptError {
        if self.overloaded_slots != 0 {
            return AttemptError::Overloaded;
        }
        let failed_slots = self
            .statuses
            .iter()
            .filter(|&&status| status == SlotStatus::Failed);
        AttemptError::InsufficientRank {
            failed_count: failed_slots.count(),
            slot_count: self.statuses.len(),
        }
    }

    /// Returns each slot of `plan` that has unrequested records, with the chunks of those records.
    fn list_new_runs(&self, plan: &ReadPlan) -> Vec<(usize, Range<usize>)> {
        let mut chunks_by_slot = vec![0; self.statuses.len()];
        for &(symbol, slot) in &plan.direct_slots {
            chunks_by_slot[slot] = self.fragments.find_chunks_without(symbol);
        }
        for (symbol, inputs) in plan.decode_plan.iter().flat_map(|plan| plan.iter_inputs()) {
            let chunks = self.fragments.find_chunks_without(symbol);
            // The other inputs are sums.
            let slots = inputs.filter(|&input| input < self.statuses.len());
            for slot in slots.chain(plan.spare_slots.iter().copied()) {
                chunks_by_slot[slot] |= chunks;
            }
        }
        let runs = chunks_by_slot
            .into_iter()
            .enumerate()
            .filter_map(|(slot, chunks)| {
                let new_chunks = chunks & !self.requested_chunks[slot];
                (new_chunks != 0).then(|| (slot, get_index_range(new_chunks)))
            });
        runs.collect()
    }

    /// Returns the record bytes that this attempt will hold beyond those of its symbols.
    fn compute_extra_memory(&self, plan: &ReadPlan, runs: &[(usize, Range<usize>)]) -> usize {
        if plan.decode_plan.is_none() {
            return 0;
        }
        let slots = self.statuses.iter().zip(&self.requested_chunks);
        let held_bytes: usize = slots
            .filter_map(|(&status, &chunks)| (status != SlotStatus::Failed).then_some(chunks))
            .chain(
                runs.iter()
                    .map(|(_, chunks)| collect_indices(chunks.clone())),
            )
            .map(|chunks| self.window.sum_record_lengths(chunks))
            .sum();
        let admitted_bytes = (self.window.reads.iter().enumerate())
            .map(|(index, read)| {
                read.symbols.count_ones() as usize * self.window.sum_record_lengths(1 << index)
            })
            .sum();
        held_bytes.saturating_sub(admitted_bytes)
    }

    fn get_cause(&self, trigger: Trigger, plan: &ReadPlan, slot: usize) -> FetchCause {
        match trigger {
            _ if self.origin == ReadOrigin::Internal => FetchCause::Internal,
            Trigger::Failure => FetchCause::Retry,
            Trigger::Late | Trigger::Overload => FetchCause::Hedge,
            Trigger::Start | Trigger::Detour if plan.is_direct(slot) => FetchCause::Direct,
            Trigger::Detour => FetchCause::Hedge,
            Trigger::Start if plan.is_global => FetchCause::GlobalRecovery,
            Trigger::Start => FetchCause::LocalRecovery,
        }
    }

    fn send_request(&mut self, slot: usize, chunks: Range<usize>, cause: FetchCause) {
        self.metrics.count_run(cause, chunks.len());
        if matches!(
            self.statuses[slot],
            SlotStatus::Available | SlotStatus::Suspect
        ) {
            self.statuses[slot] = SlotStatus::Requested;
        }
        self.requested_chunks[slot] |= collect_indices(chunks.clone());
        let holders = self.holders;
        let mut response = (holders.read_run(slot, chunks.clone()))
            .map(move |result| Event::Response(slot, chunks, result))
            .boxed();
        self.events.push(Box::pin(async move {
            tokio::select! {
                biased;
                event = &mut response => event,
                lateness = holders.wait_until_late(slot) => Event::Late(slot, lateness, response),
            }
        }));
    }
}
