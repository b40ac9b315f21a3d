//! The interface through which a read attempt reaches a volume's holders.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use clast_codec::{Layout, Matrix};
use clast_planner::SiteId;
use clast_planner::read::SlotStatus;
use clast_planner::recoded_read::SiteSums;
use clast_protocol::record::Record;
use clast_rpc::HashedPayload;
use clast_runtime::peers::Forecast;
use tokio::time::Instant;

use super::window::{IndexSet, Window, collect_indices};

#[derive(Clone, Copy)]
pub(super) enum RequestError {
    /// The node or the slot file cannot be reached.
    Unavailable,
    /// The node has the slot file but did not supply a committed range of it.
    Damaged,
    /// The disk works, but has refused the request.
    Overloaded,
}

pub(super) type RequestResult = Result<HashedPayload, RequestError>;

/// The holders of one window. `chunks` and `chunk` are indices in that window.
pub(super) trait Holders: Combiners + Sync {
    fn get_layout(&self) -> Layout;
    fn get_matrix(&self) -> &Matrix;
    /// Returns the status of `slot` before any request.
    fn assess_slot(&self, slot: usize) -> SlotStatus;
    /// Returns, for each slot, the cost of using it as a source of a recovery.
    fn estimate_costs(&self) -> Vec<Duration>;
    /// Predicts the read of `slot` that has been pending for `age`, or a new one.
    fn forecast_run(&self, slot: usize, age: Option<Duration>) -> Forecast;
    /// Returns when a holder that owes a response last sent anything.
    fn get_progress_time(&self) -> Option<Instant>;
    /// Probes the holder of `slot`, which a request awaits, unless it has just answered.
    fn probe_holder(&self, slot: usize);
    /// Returns whether the disk of `slot` should get no read of a new client request.
    fn is_backlogged(&self, slot: usize) -> bool;
    /// Returns whether requests queue throughout the cluster, so that a recovery would add to an overload.
    fn is_congested(&self) -> bool;
    /// Returns as many unverified bytes as the records of `chunks` have.
    fn read_run(
        &self,
        slot: usize,
        chunks: Range<usize>,
    ) -> impl Future<Output = RequestResult> + Send;
    fn has_valid_tag(&self, record: &Record, row: &[u8]) -> bool;
    /// Queues a record for repair.
    fn report_damage(&self, slot: usize, chunk: usize, is_read_error: bool);
    /// Reports that a hedge has overtaken a request to `slot`, whose node answers probes.
    fn report_overtaken_run(&self, slot: usize);
}

/// The reason for a plan.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trigger {
    Start,
    /// The first plan, which goes around a busy disk or a silent node.
    Detour,
    Failure,
    Late,
    Overload,
}

/// A request to one combiner.
#[derive(Clone)]
pub(super) struct SumRequest {
    pub sums: SiteSums,
    /// One of `sums.slots`.
    pub combiner_slot: usize,
    pub chunks: Range<usize>,
}

impl SumRequest {
    /// Returns the total length of the sums.
    pub fn compute_length(&self, window: Window) -> usize {
        self.sums.weights.len() * window.sum_record_lengths(collect_indices(self.chunks.clone()))
    }
}

pub(super) enum SumResponse {
    /// Unverified bytes of the expected length, without the terms of `omitted_slots`.
    Sums {
        bytes: Bytes,
        omitted_slots: IndexSet,
    },
    /// This gateway cannot reach the holder of this slot.
    Unreachable(usize),
    Failed,
}

/// The holders of one window, as combiners and their sources.
pub(super) trait Combiners {
    /// Returns the site of `slot`, unless its records should be read as they are.
    fn get_recoding_site(&self, slot: usize) -> Option<SiteId>;
    /// Returns one of `slots`.
    fn choose_combiner(&self, slots: &[usize]) -> usize;
    fn read_sums(&self, request: SumRequest) -> impl Future<Output = SumResponse> + Send;
    fn report_overdue_sums(&self, request: &SumRequest);
    fn report_wrong_sums(&self, request: &SumRequest);
}
