//! Requests for the records of one window, and what their outcomes say about the holders.

use std::{ops::Range, time::Duration};

use clast_codec::{Layout, Matrix};
use clast_planner::{Node, NodeId, SlotFileId, SlotIndex, Topology, Volume, read::SlotStatus};
use clast_protocol::record::Record;
use clast_protocol::{IoClass, IoReport, Read, SlotError};
use clast_rpc::{
    CallError, Client, ConnectionMonitor, HashedPayload, Method, Payload, Peer, TransportError,
};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::damage::{DamageReport, DamageReporter};
use clast_runtime::peers::{DiskLoad, Forecast, OpenRequest, PeerHealth, PendingRead};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::holders::{Holders, RequestError, RequestResult};
use super::metrics::ReadMetrics;
use super::timing::ResponseTiming;
use super::window::Window;
use crate::progress::MAX_TRANSFER_DURATION;

/// The cluster is congested while requests to nodes queue for longer than this on average.
pub(super) const CONGESTION_THRESHOLD: Duration = Duration::from_millis(120);
/// A disk takes seconds to give up on a bad sector, and the node then tries each block again.
const BAD_SECTOR_TIMEOUT: Duration = Duration::from_mins(1);
/// A disk whose reads take this long on average, without their queueing, is faulty and not busy.
const MAX_SERVICE_TIME: Duration = Duration::from_millis(150);
/// A busy disk still serves some reads. A node that only refuses them for this long is faulty.
const MAX_REFUSAL_DURATION: Duration = Duration::from_secs(5);
/// New client requests are refused at a disk with a longer queue, so that a backlog drains quickly.
pub(super) const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// A gateway may always have this many reads at a node, which keeps a backlogged disk busy.
const MIN_OPEN_REQUEST_COUNT: u32 = 4;
/// The extra cost of a source in a site with an unavailable slot. Local recoveries have no other
/// disks to choose. It is about one read, because a higher cost leaves those disks underused.
const DAMAGED_SITE_COST: Duration = Duration::from_millis(15);

/// The weight of the congestion delay in the cost of a source. On a full link, every further run
/// displaces another, and latencies are so uneven that a tenth of the fetches take four times the mean.
const CONGESTION_COST_FACTOR: u32 = 4;

/// The holders of one window, according to one view of the cluster.
pub(super) struct RecordSource<'a> {
    pub cluster: &'a ClusterHandle,
    pub peer_health: &'a PeerHealth,
    pub damage_reporter: &'a DamageReporter,
    pub metrics: &'a ReadMetrics,
    pub topology: &'a Topology,
    pub volume: &'a Volume,
    pub window: Window<'a>,
    /// The connection of each request, until that has ended.
    pub awaited_connections: Mutex<Vec<ConnectionMonitor>>,
    pub last_response: Mutex<Option<ResponseTiming>>,
}

impl RecordSource<'_> {
    /// Sends `request`. The timeout of the attempt cancels it.
    pub(super) async fn call_holder<M: Method>(
        &self,
        peer: &Peer,
        request: &M,
        hashed_ranges: Vec<Range<usize>>,
    ) -> Result<(M::Response, HashedPayload), CallError<M::Error>> {
        let rpc = &self.cluster.rpc;
        let index = {
            let mut connections = self.awaited_connections.lock();
            connections.push(rpc.monitor_connection(peer, M::LANE));
            connections.len() - 1
        };
        let result = (rpc.call_and_hash(peer, request, hashed_ranges, MAX_TRANSFER_DURATION)).await;
        self.awaited_connections.lock()[index] = ConnectionMonitor::default();
        result
    }

    pub(super) fn locate_record(&self, slot: usize, chunk: usize) -> (SlotFileId, NodeId) {
        let offset = self.window.reads[chunk].chunk.address.offset;
        self.volume
            .locate_record(SlotIndex::from_usize(slot), offset)
    }

    pub(super) fn get_holder(&self, slot: usize) -> Option<&Node> {
        self.topology.get_node(self.locate_record(slot, 0).1)
    }

    pub(super) fn get_load(&self, slot: usize) -> DiskLoad {
        let (file, node) = self.locate_record(slot, 0);
        self.peer_health.get_load(node, file.generation)
    }

    /// Registers a read of `slot`, unless its holder is unknown.
    pub(super) fn open_request(&self, slot: usize) -> Option<OpenRequest<'_>> {
        let generation = self.locate_record(slot, 0).0.generation;
        Some((self.peer_health).open_request(self.get_holder(slot)?, generation))
    }

    fn build_request(&self, slot: usize, chunks: Range<usize>) -> Read {
        let range = self.window.get_record_range(chunks);
        Read {
            slot_file: self.locate_record(slot, 0).0,
            offset: range.start,
            length: range.end - range.start,
            class: IoClass::ClientRead,
        }
    }

    /// Returns the trial read for the disk of `slot`, and the search for bad sectors that follows it.
    fn prepare_trial(
        &self,
        slot: usize,
        holder: &Node,
    ) -> (Read, impl Future<Output = ()> + use<>) {
        let chunks = 0..self.window.reads.len();
        let requests = chunks.clone().map(|chunk| Read {
            slot_file: self.locate_record(slot, chunk).0,
            class: IoClass::Background,
            ..self.build_request(slot, chunk..chunk + 1)
        });
        let check = report_unreadable_records(
            self.cluster.rpc.clone(),
            get_peer(holder),
            requests.collect(),
            self.damage_reporter.clone(),
        );
        (self.build_request(slot, chunks), check)
    }

    fn report_stuck_disk(&self, slot: usize, holder: &Node) {
        let (trial, check) = self.prepare_trial(slot, holder);
        self.peer_health.record_stuck_read(holder, trial, check);
    }

    pub(super) fn is_in_other_site(&self, holder: &Node) -> bool {
        let own_site = &self.cluster.bundle.identity().site;
        self.topology.get_site_name(holder.site) != Some(own_site)
    }

    /// Notes the response of `slot` to a request at `start_time`, which is a run unless `is_sum`.
    pub(super) fn time_response(
        &self,
        slot: usize,
        is_sum: bool,
        start_time: Instant,
        report: IoReport,
    ) {
        let is_needed = |symbol: usize| {
            self.window
                .reads
                .iter()
                .any(|read| read.symbols & 1 << symbol != 0)
        };
        *self.last_response.lock() = Some(ResponseTiming {
            slot,
            is_direct: !is_sum && self.volume.matrix.unit_symbol(slot).is_some_and(is_needed),
            start_time,
            end_time: Instant::now(),
            report,
        });
    }

    /// Records the phases of a fetch that began at `start_time` and has just succeeded.
    pub(super) fn record_fetch(&self, start_time: Instant) {
        if let Some(response) = *self.last_response.lock()
            && let Some(holder) = self.get_holder(response.slot)
            && let Some(site) = self.topology.get_site_name(holder.site)
        {
            (self.metrics.fetch_times).record_fetch(start_time, &response, &holder.name, site);
        }
    }

    pub(super) fn count_response(&self, holder: &Node, byte_count: u64) {
        self.metrics.fetched_bytes.inc_by(byte_count);
        if self.is_in_other_site(holder) {
            self.metrics.cross_site_bytes.inc_by(byte_count);
        }
    }
}

impl Holders for RecordSource<'_> {
    fn get_layout(&self) -> Layout {
        self.volume.get_layout(self.window.profile)
    }

    fn get_matrix(&self) -> &Matrix {
        &self.volume.matrix
    }

    /// A down or quarantined node, a lost slot and a damaged range are only suspect: the view may be
    /// stale, a disk may have returned, and whatever they return is verified. A slot whose records
    /// are in several files cannot supply a run, but each chunk can still be read by itself.
    fn assess_slot(&self, slot: usize) -> SlotStatus {
        let (entry, chunk_count) = (&self.volume.slots[slot], self.window.reads.len());
        if !entry.damaged.is_empty()
            && entry
                .damaged
                .overlaps(&self.window.get_record_range(0..chunk_count))
        {
            let location = self.locate_record(slot, 0);
            if (1..chunk_count).any(|chunk| self.locate_record(slot, chunk) != location) {
                return SlotStatus::Failed;
            }
        } else if entry.is_available(self.topology)
            && self
                .peer_health
                .forecast_read(entry.node, entry.generation, None)
                != Forecast::Lost
        {
            return SlotStatus::Available;
        }
        SlotStatus::Suspect
    }

    fn estimate_costs(&self) -> Vec<Duration> {
        let slots = 0..self.volume.slots.len();
        let get_site = |slot| self.get_holder(slot).map(|holder| holder.site);
        let is_unavailable = |&slot: &usize| {
            self.assess_slot(slot) != SlotStatus::Available
                || matches!(self.forecast_run(slot, None), Forecast::Silent(_))
        };
        let damaged_sites = Vec::from_iter(slots.clone().filter(is_unavailable).map(get_site));
        // The queues of links and processors, which no disk reports.
        let congestion_cost = CONGESTION_COST_FACTOR
            * (self.peer_health.get_congestion_delay()).saturating_sub(CONGESTION_THRESHOLD);
        let estimate_cost = |slot| {
            let is_site_damaged = damaged_sites.contains(&get_site(slot));
            self.get_load(slot).estimate_delay()
                + congestion_cost
                + DAMAGED_SITE_COST * u32::from(is_site_damaged)
        };
        slots.map(estimate_cost).collect()
    }

    fn forecast_run(&self, slot: usize, age: Option<Duration>) -> Forecast {
        let (file, node) = self.locate_record(slot, 0);
        let pending = age.map(|age| {
            let range = self.window.get_record_range(0..self.window.reads.len());
            let length = range.end - range.start;
            PendingRead { age, length }
        });
        (self.peer_health).forecast_read(node, file.generation, pending)
    }

    fn get_progress_time(&self) -> Option<Instant> {
        let connections = self.awaited_connections.lock();
        (connections
            .iter()
            .filter_map(ConnectionMonitor::get_receive_time))
        .max()
    }

    fn probe_holder(&self, slot: usize) {
        if let Some(holder) = self.get_holder(slot) {
            self.peer_health.probe_if_silent(holder);
        }
    }

    fn is_backlogged(&self, slot: usize) -> bool {
        let load = self.get_load(slot);
        load.queue_delay > MAX_QUEUE_DELAY && load.open_request_count >= MIN_OPEN_REQUEST_COUNT
    }

    fn is_congested(&self) -> bool {
        self.peer_health.get_congestion_delay() > CONGESTION_THRESHOLD
    }

    async fn read_run(&self, slot: usize, chunks: Range<usize>) -> RequestResult {
        let peer_health = self.peer_health;
        let holder = self.get_holder(slot).ok_or(RequestError::Unavailable)?;
        let symbol = self.volume.matrix.unit_symbol(slot);
        let hashed_ranges = symbol.map(|symbol| self.window.locate_symbols(chunks.clone(), symbol));
        let (peer, request) = (get_peer(holder), self.build_request(slot, chunks));
        let open_request = peer_health.open_request(holder, request.slot_file.generation);
        let start_time = Instant::now();
        let call = self.call_holder(&peer, &request, hashed_ranges.unwrap_or_default());
        match call.await {
            Ok((report, payload)) if payload.get_bytes().len() as u64 == request.length => {
                tracing::trace!(node = holder.name, length = request.length,
                    latency = ?start_time.elapsed(), ?report, "received a run");
                self.time_response(slot, false, start_time, report);
                if open_request.record_response(report, request.length) {
                    self.metrics.slow_connections.inc();
                }
                if report.service_time > MAX_SERVICE_TIME
                    && self.get_load(slot).service_time > MAX_SERVICE_TIME
                {
                    self.report_stuck_disk(slot, holder);
                }
                self.count_response(holder, request.length);
                Ok(payload)
            }
            Ok(_)
            | Err(CallError::Remote(SlotError::OutOfRange { .. } | SlotError::Unreadable))
            | Err(CallError::OutcomeUnknown(TransportError::Protocol(_))) => {
                Err(RequestError::Damaged)
            }
            Err(CallError::Remote(SlotError::Overloaded { .. })) => {
                if open_request.record_refusal() > MAX_REFUSAL_DURATION {
                    self.report_stuck_disk(slot, holder);
                }
                Err(RequestError::Overloaded)
            }
            Err(error) => {
                tracing::debug!(node = holder.name, file = ?request.slot_file, %error, "read failed");
                if is_node_failure(&error) {
                    peer_health.record_connection_error(holder);
                }
                Err(RequestError::Unavailable)
            }
        }
    }

    fn has_valid_tag(&self, record: &Record, row: &[u8]) -> bool {
        self.cluster.has_valid_tag(record, row)
    }

    fn report_damage(&self, slot: usize, chunk: usize, is_read_error: bool) {
        let report = DamageReport {
            is_read_error,
            file: self.locate_record(slot, chunk).0,
            range: self.window.get_record_range(chunk..chunk + 1),
        };
        tracing::warn!(file = ?report.file, range = ?report.range, "a read found a damaged record");
        self.metrics.corrupt_fragments.inc();
        self.damage_reporter.report_damage(report);
    }

    fn report_overtaken_run(&self, slot: usize) {
        if let Some(holder) = self.get_holder(slot) {
            let (trial, check) = self.prepare_trial(slot, holder);
            self.peer_health.record_overtaken_read(holder, trial, check);
        }
    }
}

/// Repeats the `requests` of a read that was completed from other slots, and so could not see
/// whether the disk of `peer` finally gave up on a bad sector.
async fn report_unreadable_records(
    rpc: Client,
    peer: Peer,
    requests: Vec<Read>,
    damage_reporter: DamageReporter,
) {
    for request in requests {
        match (rpc.call(&peer, &request, Payload::empty(), BAD_SECTOR_TIMEOUT)).await {
            Ok(_) => {}
            Err(CallError::Remote(SlotError::Unreadable)) => {
                damage_reporter.report_damage(DamageReport {
                    file: request.slot_file,
                    range: request.offset..request.offset + request.length,
                    is_read_error: true,
                });
            }
            Err(_) => return,
        }
    }
}

/// Returns whether `error` concerns the whole node and not just one slot file.
pub(super) fn is_node_failure(error: &CallError<SlotError>) -> bool {
    match error {
        CallError::Remote(error) => matches!(error, SlotError::NotReady),
        CallError::OutcomeUnknown(TransportError::Protocol(_)) => false,
        CallError::NotSent(_) | CallError::OutcomeUnknown(_) => true,
    }
}
