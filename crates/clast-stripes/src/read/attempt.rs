//! One attempt to fetch the symbols of a window: requests runs, and replans until they suffice.
//!
//! A failed or corrupt slot is replaced at once. Any other is replaced by the rule in `hedge`. The
//! attempt ends as soon as the records that have arrived determine the symbols, which cancels the losers.

use std::ops::Range;

use clast_planner::read::{ReadPlan, SlotStatus, plan_read};
use clast_protocol::record::Record;
use clast_runtime::peers::{Forecast, MAX_SILENCE, SILENCE_THRESHOLD};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::budget::{MemoryReservation, RecoveryBudget};
use super::fragments::{DecodeMismatch, FragmentSet};
use super::hedge::{PendingRequests, RequestId, is_hedge_cheaper, is_late, is_timeout_near};
use super::holders::{Holders, RequestError, RequestResult, SumRequest, SumResponse, Trigger};
use super::metrics::{FetchCause, ReadMetrics};
use super::recoded::SumSet;
use super::window::{IndexSet, SymbolMap, Window, collect_indices, get_index_range, iter_indices};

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
    /// The start of a request whose client has few attempts left.
    RepeatedRequest,
    /// A later part of a client's request.
    Continuation,
    /// The gateway's own work.
    Internal,
}

enum Response {
    Run(usize, Range<usize>, RequestResult),
    /// Contains the index of the request.
    Sum(usize, SumResponse),
}

/// The requests that a plan adds to the earlier ones.
struct NewRequests {
    plan: ReadPlan,
    runs: Vec<(usize, Range<usize>)>,
    sums: Vec<SumRequest>,
    /// The slots that `runs` and `sums` read.
    slots: IndexSet,
    /// The recovery memory of the attempt, once they are sent.
    extra_bytes: usize,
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
    pending: PendingRequests,
    /// Hedged runs that have not arrived, although their nodes answer probes.
    overdue_slots: IndexSet,
    /// These have the status `Failed`, but are no evidence of a loss (I11).
    overloaded_slots: IndexSet,
    has_overload_hedge: bool,
    /// The runs that were requested to replace pending ones of nodes that answer probes.
    racing_run_count: usize,
    /// The fewest records from which any plan so far decodes a symbol.
    min_input_count: usize,
    responses: FuturesUnordered<BoxFuture<'a, Response>>,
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
            pending: PendingRequests::default(),
            overdue_slots: 0,
            overloaded_slots: 0,
            has_overload_hedge: false,
            racing_run_count: 0,
            min_input_count: usize::MAX,
            responses: FuturesUnordered::new(),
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
            trigger = match self.wait_for_response().await? {
                Response::Run(slot, chunks, result) => self.handle_response(slot, chunks, result),
                Response::Sum(index, response) => {
                    self.pending.remove_request(RequestId::Sum(index));
                    let (statuses, fragments) = (&mut self.statuses, &mut self.fragments);
                    (self.sums).handle_response(index, response, statuses, fragments)
                }
            };
            if self.decode_symbols()? {
                trigger = Some(Trigger::Failure);
            }
        }
        iter_indices(self.overdue_slots).for_each(|slot| self.holders.report_overtaken_run(slot));
        if self.racing_run_count > 0 && self.fragments.decoded_count == 0 {
            self.budget.record_unused_hedges(self.racing_run_count);
            (self.metrics.unused_hedge_runs).inc_by(self.racing_run_count as u64);
        }
        self.metrics
            .decoded_symbols
            .inc_by(self.fragments.decoded_count);
        Ok(self.fragments.into_symbols())
    }

    /// Returns the next response, and hedges the requests that become late meanwhile.
    async fn wait_for_response(&mut self) -> Result<Response, AttemptError> {
        while let Some(check_time) = self.pending.get_check_time() {
            if let Ok(response) = timeout_at(check_time, self.responses.next()).await {
                return response.ok_or_else(|| self.build_rank_error());
            }
            self.mark_late_requests();
            let forecasts = self.pending.list_late_forecasts();
            if !forecasts.is_empty() {
                let requests = self.plan_requests()?;
                if self.pay_for_hedge(&requests, 0, &forecasts).await? {
                    let overdue_slots = self.pending.remove_hedged_requests();
                    if overdue_slots != 0 {
                        self.racing_run_count += requests.slots.count_ones() as usize;
                    }
                    self.overdue_slots |= overdue_slots;
                    self.send_requests(requests, Trigger::Late);
                }
            }
        }
        (self.responses.next().await).ok_or_else(|| self.build_rank_error())
    }

    /// Updates the forecasts of the pending requests, and keeps later plans from relying on late ones.
    fn mark_late_requests(&mut self) {
        let (holders, now) = (self.holders, Instant::now());
        for request in &mut self.pending.requests {
            let age = now - request.start_time;
            let forecasts = iter_indices(request.slots).map(|slot| {
                if age >= SILENCE_THRESHOLD {
                    holders.probe_holder(slot);
                }
                (slot, holders.forecast_run(slot, Some(age)))
            });
            // A sum waits for its slowest source, so it is late only if it would be late for each.
            let decisive = forecasts.min_by_key(|&(_, forecast)| match forecast {
                Forecast::Lost => (0, None),
                Forecast::Silent(_) => (1, None),
                Forecast::Delayed(delay) => (2, Some(delay)),
            });
            let (slot, forecast) = decisive.expect("a request reads a slot");
            if request.forecast.is_none() {
                if !is_late(forecast) {
                    continue;
                }
                let is_slot_late = match request.id {
                    RequestId::Run { .. } => true,
                    RequestId::Sum(index) => {
                        let is_suspect = !matches!(forecast, Forecast::Delayed(_));
                        self.sums.mark_overdue(index, is_suspect);
                        // A plain request for the slot has a forecast of its own.
                        is_suspect && self.statuses[slot] != SlotStatus::Requested
                    }
                };
                if is_slot_late {
                    self.statuses[slot] = self.statuses[slot].max(SlotStatus::Late);
                }
            }
            request.forecast = Some(forecast);
        }
        self.pending.schedule_check(now);
    }

    /// Returns whether `requests` may replace runs with `forecasts`, and if so spends the budgets.
    /// The `free_slots` would be read in any case.
    async fn pay_for_hedge(
        &mut self,
        requests: &NewRequests,
        free_slots: IndexSet,
        forecasts: &[Forecast],
    ) -> Result<bool, AttemptError> {
        if forecasts.iter().all(|&forecast| forecast == Forecast::Lost) {
            return self.reserve_memory(requests).await.map(|()| true);
        }
        let delays = forecasts.iter().map(|forecast| forecast.get_delay());
        let delay = delays.max().unwrap_or_default();
        let (slots, costs) = (requests.slots & !free_slots, self.holders.estimate_costs());
        let get_cost = |slot| match self.statuses[slot] {
            SlotStatus::Suspect => MAX_SILENCE,
            _ => costs[slot],
        };
        let is_justified = is_hedge_cheaper(delay, iter_indices(slots).map(get_cost))
            || is_timeout_near(delay, self.holders.get_progress_time(), Instant::now());
        Ok(is_justified
            && (self.memory)
                .try_reserve_for_hedge(requests.extra_bytes, slots.count_ones() as usize))
    }

    async fn reserve_memory(&mut self, requests: &NewRequests) -> Result<(), AttemptError> {
        let is_reserved = self.memory.reserve_bytes(requests.extra_bytes).await;
        is_reserved.then_some(()).ok_or(AttemptError::Overloaded)
    }

    /// Returns the reason for a new plan, if there is one.
    fn handle_response(
        &mut self,
        slot: usize,
        chunks: Range<usize>,
        result: RequestResult,
    ) -> Option<Trigger> {
        let first_chunk = chunks.start;
        (self.pending).remove_request(RequestId::Run { slot, first_chunk });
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
        let (holders, mut requests) = (self.holders, self.plan_requests()?);
        if (trigger, self.origin) == (Trigger::Start, ReadOrigin::NewRequest) {
            while let Some(slot) =
                iter_indices(requests.slots).find(|&slot| holders.is_backlogged(slot))
            {
                self.mark_overloaded(slot);
                if holders.is_congested() {
                    return Err(AttemptError::Overloaded);
                }
                (trigger, requests) = (Trigger::Overload, self.plan_requests()?);
            }
        }
        if trigger == Trigger::Start {
            self.budget
                .record_direct_runs(requests.plan.direct_slots.len());
            if let Some(detour) = self.find_detour(&requests).await? {
                (trigger, requests) = (Trigger::Detour, detour);
            }
        }
        let run_count = requests.slots.count_ones() as usize;
        if trigger == Trigger::Overload && run_count > 0 {
            // To refuse a recovery that has begun would waste its runs.
            let has_begun = std::mem::replace(&mut self.has_overload_hedge, true);
            if holders.is_congested() || !self.budget.try_spend_hedges(run_count, has_begun) {
                return Err(AttemptError::Overloaded);
            }
        }
        self.reserve_memory(&requests).await?;
        self.send_requests(requests, trigger);
        Ok(())
    }

    fn plan_requests(&mut self) -> Result<NewRequests, AttemptError> {
        let mut plan = self.find_plan()?;
        let sums = (self.sums).plan_requests(&mut plan, &self.statuses, &self.fragments);
        let mut runs = self.list_new_runs(&plan);
        let slots = collect_indices(runs.iter().map(|&(slot, _)| slot));
        runs.retain(|(slot, _)| !sums.iter().any(|request| request.sums.slots.contains(slot)));
        Ok(NewRequests {
            extra_bytes: self.compute_extra_memory(&plan, &runs) + self.sums.compute_memory(&sums),
            plan,
            runs,
            sums,
            slots,
        })
    }

    /// Returns a hedge that replaces the most delayed direct run of `requests` before it is sent.
    async fn find_detour(
        &mut self,
        requests: &NewRequests,
    ) -> Result<Option<NewRequests>, AttemptError> {
        let forecasts = (requests.plan.direct_slots.iter())
            .map(|&(_, slot)| (slot, self.holders.forecast_run(slot, None)));
        let latest = forecasts.max_by_key(|(_, forecast)| forecast.get_delay());
        let Some((slot, forecast)) = latest.filter(|&(_, forecast)| is_late(forecast)) else {
            return Ok(None);
        };
        let status = std::mem::replace(&mut self.statuses[slot], SlotStatus::Late);
        let detour = self.plan_requests();
        self.statuses[slot] = status;
        let detour = detour?;
        let is_paid = detour.slots & 1 << slot == 0
            && (self.pay_for_hedge(&detour, requests.slots, &[forecast])).await?;
        Ok(is_paid.then_some(detour))
    }

    fn send_requests(&mut self, requests: NewRequests, trigger: Trigger) {
        for request in requests.sums {
            for &slot in &request.sums.slots {
                let cause = self.get_cause(trigger, &requests.plan, slot);
                self.metrics.count_run(cause, request.chunks.len());
                self.metrics.recoded_runs.inc();
            }
            let index = self.sums.insert_request(request.clone());
            let slots = collect_indices(request.sums.slots.iter().copied());
            (self.pending).insert_request(RequestId::Sum(index), slots, Instant::now());
            let response = self.holders.read_sums(request);
            (self.responses).push(response.map(move |sums| Response::Sum(index, sums)).boxed());
        }
        for (slot, chunks) in requests.runs {
            self.send_request(slot, chunks, self.get_cause(trigger, &requests.plan, slot));
        }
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

    /// A silent node is no source of a recovery, although a direct read may still wait for it. On a full
    /// link some nodes are always silent, and avoiding them would make most recoveries global.
    fn assess_slots(&mut self) {
        let is_congested = self.holders.is_congested();
        for (slot, status) in self.statuses.iter_mut().enumerate() {
            if matches!(status, SlotStatus::Available | SlotStatus::Suspect) {
                *status = self.holders.assess_slot(slot);
                if !is_congested && let Forecast::Silent(_) = self.holders.forecast_run(slot, None)
                {
                    *status = SlotStatus::Suspect.max(*status);
                }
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
        let first_chunk = chunks.start;
        let id = RequestId::Run { slot, first_chunk };
        self.pending.insert_request(id, 1 << slot, Instant::now());
        let response = self.holders.read_run(slot, chunks.clone());
        let response = response.map(move |result| Response::Run(slot, chunks, result));
        self.responses.push(response.boxed());
    }
}
