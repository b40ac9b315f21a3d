//! The part of an attempt that fetches one weighted sum per site instead of that site's runs.
//!
//! What a combiner says about other nodes is never believed. A source whose term is missing, wrong
//! or overdue is requested as a plain run, whose outcome is this gateway's own evidence. The sums
//! of the other sites remain in use.

use clast_planner::read::{ReadPlan, SlotStatus};
use clast_planner::recoded_read::{plan_site_sums, reuse_sums};
use clast_protocol::MAX_COMBINE_LENGTH;

use super::fragments::FragmentSet;
use super::holders::{Holders, SumRequest, SumResponse, Trigger};
use super::window::{IndexSet, Window, collect_indices, get_index_range, iter_indices};

#[derive(Clone, Copy, PartialEq, Eq)]
enum SumStatus {
    /// The sums have arrived or are expected on time.
    Requested,
    Overdue,
    Failed,
}

/// The sums that one attempt has requested.
pub(super) struct SumSet<'a, H> {
    holders: &'a H,
    window: Window<'a>,
    requests: Vec<(SumRequest, SumStatus)>,
    /// Sources whose terms did not arrive, or not in time.
    unsummed_slots: IndexSet,
    /// Sources that this attempt does not recode again.
    plain_slots: IndexSet,
}

impl<'a, H: Holders> SumSet<'a, H> {
    pub fn new(holders: &'a H, window: Window<'a>) -> Self {
        Self {
            holders,
            window,
            requests: Vec::new(),
            unsummed_slots: 0,
            plain_slots: 0,
        }
    }

    /// Returns the length of the sums that the attempt will hold after it sends `new_requests`.
    pub fn compute_memory(&self, new_requests: &[SumRequest]) -> usize {
        (self.requests.iter())
            .filter_map(|(request, status)| (*status != SumStatus::Failed).then_some(request))
            .chain(new_requests)
            .map(|request| request.compute_length(self.window))
            .sum()
    }

    /// Adapts `plan` to the earlier sums, and returns the requests that replace some of its runs.
    pub fn plan_requests(
        &self,
        plan: &mut ReadPlan,
        statuses: &[SlotStatus],
        fragments: &FragmentSet,
    ) -> Vec<SumRequest> {
        let symbols = plan.decode_plan.iter().flat_map(|plan| plan.symbols());
        let chunks = symbols.fold(0, |set, &symbol| {
            set | fragments.find_chunks_without(symbol)
        });
        let (layout, matrix) = (self.holders.get_layout(), self.holders.get_matrix());
        let unsummed_slots = Vec::from_iter(iter_indices(self.unsummed_slots));
        let rows = self.list_rows(chunks);
        reuse_sums(plan, layout, matrix, statuses, &rows, &unsummed_slots);

        let get_site = |slot: usize| {
            // A direct run crosses the link anyway, so this gateway adds its term.
            let may_recode = statuses.get(slot) == Some(&SlotStatus::Available)
                && !plan.is_direct(slot)
                && self.plain_slots & 1 << slot == 0;
            may_recode.then(|| self.holders.get_recoding_site(slot))?
        };
        let requests: Vec<_> = (plan.decode_plan.iter())
            .flat_map(|plan| plan_site_sums(plan, get_site))
            .map(|sums| SumRequest {
                combiner_slot: self.holders.choose_combiner(&sums.slots),
                chunks: get_index_range(chunks),
                sums,
            })
            .filter(|request| request.compute_length(self.window) as u64 <= MAX_COMBINE_LENGTH)
            .collect();
        if !requests.is_empty() {
            // A spare could replace an input only with other weights in every sum.
            plan.spare_slots.clear();
        }
        requests
    }

    /// Lists the coefficient vectors of the usable sums that cover all of `chunks`.
    fn list_rows(&self, chunks: IndexSet) -> Vec<Vec<u8>> {
        let usable_requests = self.requests.iter().filter(|(request, status)| {
            *status == SumStatus::Requested
                && chunks & !collect_indices(request.chunks.clone()) == 0
        });
        usable_requests
            .flat_map(|(request, _)| request.sums.compute_rows(self.holders.get_matrix()))
            .collect()
    }

    /// Records that `request` is sent, and returns its index.
    pub fn insert_request(&mut self, request: SumRequest) -> usize {
        self.requests.push((request, SumStatus::Requested));
        self.requests.len() - 1
    }

    /// Keeps later plans from relying on request `index`. Unless a source is known to be at fault,
    /// they read its sources as plain runs.
    pub fn mark_overdue(&mut self, index: usize, has_suspect_source: bool) {
        let slots = self.withdraw_request(index, SumStatus::Overdue);
        if !has_suspect_source {
            self.holders.report_overdue_sums(&self.requests[index].0);
            self.plain_slots |= slots;
        }
    }

    /// Returns the reason for a new plan, if there is one.
    pub fn handle_response(
        &mut self,
        index: usize,
        response: SumResponse,
        statuses: &mut [SlotStatus],
        fragments: &mut FragmentSet,
    ) -> Option<Trigger> {
        match response {
            SumResponse::Sums {
                bytes,
                omitted_slots,
            } => {
                let (request, status) = &mut self.requests[index];
                *status = SumStatus::Requested;
                iter_indices(omitted_slots).for_each(|slot| request.sums.omit_slot(slot));
                self.unsummed_slots |= omitted_slots;
                self.plain_slots |= omitted_slots;
                let rows = request.sums.compute_rows(self.holders.get_matrix());
                match fragments.insert_sums(index, &rows, request.chunks.clone(), bytes) {
                    Ok(()) if omitted_slots == 0 => return None,
                    Ok(()) => {}
                    Err(_) => self.discard_wrong_sums(index, fragments),
                }
            }
            SumResponse::Unreachable(slot) => {
                self.withdraw_request(index, SumStatus::Failed);
                // A plain request for the slot has a response of its own.
                if statuses[slot] != SlotStatus::Requested {
                    statuses[slot] = statuses[slot].max(SlotStatus::Late);
                }
            }
            SumResponse::Failed => {
                self.plain_slots |= self.withdraw_request(index, SumStatus::Failed);
            }
        }
        Some(Trigger::Failure)
    }

    pub fn discard_wrong_sums(&mut self, index: usize, fragments: &mut FragmentSet) {
        fragments.remove_sums(index);
        self.holders.report_wrong_sums(&self.requests[index].0);
        self.plain_slots |= self.withdraw_request(index, SumStatus::Failed);
    }

    /// Keeps later plans from relying on request `index`, and returns its sources.
    fn withdraw_request(&mut self, index: usize, status: SumStatus) -> IndexSet {
        self.requests[index].1 = status;
        let slots = collect_indices(self.requests[index].0.sums.slots.iter().copied());
        self.unsummed_slots |= slots;
        slots
    }
}
