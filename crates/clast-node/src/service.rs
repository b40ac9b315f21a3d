//! The storage node's RPC handlers.
//!
//! Their only periodic task starts the probes of the disks.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clast_codec::Profile;
use clast_common::task::run_blocking;
use clast_metadata::MetadataClient;
use clast_planner::{SlotFileId, Timestamp};
use clast_protocol::record::get_record_length;
use clast_protocol::{
    AdmitStream, Append, Audit, AuditReport, AuditTrace, BeginTrace, BeginTransfer, Combine,
    CountHoleBytes, DISK_PROBE_TIMEOUT, Deallocate, DeleteSlot, Deliver, EndTrace, ExchangePadding,
    FindSlotHeaders, FinishTransfer, GetElapsedTime, GetMetrics, InterruptTransfer, IoClass,
    IoReport, ListDiskContent, ListSlotHeaders, ListSlots, MAX_READ_LENGTH, NodeMetrics,
    NodeReport, NodeTimes, OpenSlot, Probe, ProbeDisks, Read, ReadSource, Recode, ReleaseStream,
    ReloadDiskDrains, RepairTraffic, RunChain, SlotError, SurveySlot, WarmUpLinks,
};
use clast_raft::RaftClient;
use clast_rpc::{Bundle, Client, FormatVersion, Identity, Method, Payload, Router};
use parking_lot::{Mutex, RwLock};

use crate::audit;
use crate::chain::{self, StreamAdmission, TicketLog, TraceTable};
use crate::combine::{self, ReadTicketLog};
use crate::metrics::RequestCounters;
use crate::store::{DirectoryError, RecordScanner, SlotFile, SlotRequirement, Store};
use crate::validator::RecordValidator;

/// The least time between two measurements of free space. Probes trigger them.
const DIRECTORY_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// One seek in this interval takes 0.2% of a hard disk's time.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// The storage half of a node: everything except Raft and registration.
pub struct StorageNode {
    pub(crate) bundle: Bundle,
    pub(crate) client: Client,
    pub(crate) store: Store,
    /// Knows the current history of the `cluster` group.
    pub(crate) raft: RwLock<Option<RaftClient>>,
    pub(crate) tickets: Mutex<TicketLog>,
    pub(crate) read_tickets: Mutex<ReadTicketLog>,
    pub(crate) traces: TraceTable,
    pub(crate) repair_traffic: Mutex<RepairTraffic>,
    /// Set by each probe.
    pub(crate) was_probed: AtomicBool,
    pub(crate) is_stopping: AtomicBool,
    pub(crate) start_time: Instant,
    stream_admission: StreamAdmission,
    boot_id: u64,
    request_counters: RequestCounters,
    has_checked_slots: AtomicBool,
    last_directory_refresh: Mutex<Instant>,
}

impl StorageNode {
    /// Locks and scans the data directories. The node answers only probes until
    /// [`check_slots`](Self::check_slots) has run.
    pub async fn open(
        bundle: Bundle,
        client: Client,
        data_directories: &[PathBuf],
    ) -> Result<Arc<Self>, DirectoryError> {
        let store = Store::new(&bundle, data_directories)?;
        store.open_stamped_directories().await?;
        store.open_empty_directories().await?;
        store.publish_directories();
        Ok(Self::with_store(bundle, client, store))
    }

    pub(crate) fn with_store(bundle: Bundle, client: Client, store: Store) -> Arc<Self> {
        let node = Arc::new(Self {
            store,
            bundle,
            client,
            raft: RwLock::default(),
            tickets: Mutex::default(),
            read_tickets: Mutex::default(),
            traces: TraceTable::default(),
            repair_traffic: Mutex::default(),
            was_probed: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            start_time: Instant::now(),
            stream_admission: StreamAdmission::default(),
            boot_id: rand::random(),
            request_counters: RequestCounters::default(),
            has_checked_slots: AtomicBool::new(false),
            last_directory_refresh: Mutex::new(Instant::now()),
        });
        tokio::spawn(probe_disks_periodically(Arc::downgrade(&node)));
        node
    }

    /// The restart check (I7): marks slot files that fail `requirements` as lost, then serves.
    pub async fn check_slots(self: &Arc<Self>, requirements: Vec<SlotRequirement>) {
        #[cfg(feature = "fault-injection")]
        if let Some(delay_ms) = clast_faults::get_fault("restart_check_delay_ms") {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        self.store.check_slots(&requirements).await;
        self.has_checked_slots.store(true, Ordering::Release);
    }

    /// Registers every method of [`clast_protocol`].
    pub fn register_methods(self: &Arc<Self>, router: &mut Router) {
        self.register_method(router, async |node, _, _: Probe, _| {
            add_empty_payload(Ok(node.build_report()))
        });
        self.register_method(router, async |node, _, _: ProbeDisks, _| {
            let unconfirmed_slots = node.store.list_unconfirmed_slots(DISK_PROBE_TIMEOUT).await;
            let mut report = node.build_report();
            report.down_slots.extend(unconfirmed_slots);
            add_empty_payload(Ok(report))
        });
        self.register_method(router, async |node, _, _: GetMetrics, _| {
            let (report, operations) = (node.build_report(), node.request_counters.get_totals());
            let times = NodeTimes {
                now: Timestamp::now(),
                certificate_expiry: node.bundle.certificate().expires_at.into(),
            };
            add_empty_payload(Ok(NodeMetrics {
                report,
                operations,
                times,
                lost_slot_count: node.store.count_lost_slots(),
                disk_queues: node.store.list_queue_counters(),
            }))
        });
        self.register_method(router, async |node, _, request: OpenSlot, _| {
            add_empty_payload(node.open_slot(request).await)
        });
        self.register_method(router, async |node, _, request: Append, records| {
            add_empty_payload(node.append_records(request, records).await)
        });
        self.register_method(router, async |node, _, request: Read, _| {
            let range = request.offset..request.offset.saturating_add(request.length);
            let reading = node.read_range(request.slot_file, request.class, range);
            let (bytes, report) = reading.await?;
            Ok((report, bytes.into()))
        });
        self.register_method(router, async |node, _, request: Combine, _| {
            combine::combine_sources(node, request).await
        });
        self.register_method(router, async |node, caller, request: ReadSource, _| {
            combine::serve_source(&node, &caller, request).await
        });
        self.register_method(router, async |node, _, _: ListSlots, _| {
            add_empty_payload(node.get_store().map(Store::list_slots))
        });
        self.register_method(router, async |node, _, request: Deallocate, _| {
            add_empty_payload(node.deallocate_ranges(request).await)
        });
        self.register_method(router, async |node, _, request: DeleteSlot, _| {
            let DeleteSlot { slot_file, history } = request;
            node.check_history(history)?;
            add_empty_payload(node.get_store()?.delete_slot(slot_file).await)
        });
        self.register_method(router, async |node, _, request: Audit, _| {
            #[cfg(feature = "fault-injection")]
            if clast_faults::is_fault_set("refuse_audits") {
                return Err(SlotError::Timeout);
            }
            let (report, proof) = node.audit_span(request).await?;
            Ok((report, proof.into()))
        });
        self.register_method(router, async |node, _, _: ListSlotHeaders, _| {
            add_empty_payload(node.list_slot_headers(|_| true))
        });
        self.register_method(router, async |node, _, request: FindSlotHeaders, _| {
            add_empty_payload(node.list_slot_headers(|id| request.matches_file(id)))
        });
        self.register_method(router, async |node, _, request: SurveySlot, _| {
            add_empty_payload(node.survey_slot(request).await)
        });
        self.register_method(router, async |node, _, request: CountHoleBytes, _| {
            add_empty_payload(node.count_hole_bytes(request).await)
        });
        self.register_method(router, async |node, _, request: GetElapsedTime, _| {
            add_empty_payload(node.get_elapsed_time(request))
        });
        self.register_method(router, async |node, _, ListDiskContent { disk }, _| {
            add_empty_payload(node.get_store().map(|store| store.list_disk_content(disk)))
        });
        self.register_method(router, async |node, _, _: ReloadDiskDrains, _| {
            let raft = node.raft.read().clone();
            let metadata =
                MetadataClient::new(raft.ok_or_else(|| SlotError::NotReady.to_string())?);
            let result = node.store.reload_drains(&metadata).await;
            add_empty_payload(result.map_err(|error| error.to_string()))
        });
        self.register_chain_methods(router);
        self.register_trace_methods(router);
    }

    fn register_chain_methods(self: &Arc<Self>, router: &mut Router) {
        self.register_method(router, async |node, _, request: BeginTransfer, _| {
            add_empty_payload(node.begin_transfer(request).await)
        });
        self.register_method(router, async |node, _, request: AdmitStream, _| {
            let disk = node.get_stored_slot(request.slot_file)?.get_disk_id();
            add_empty_payload(Ok(node.stream_admission.admit_stream(disk, request).await))
        });
        self.register_method(router, async |node, _, ReleaseStream { permit }, _| {
            node.stream_admission.release_permit(permit);
            add_empty_payload(Ok(()))
        });
        self.register_method(router, async |node, _, request: WarmUpLinks, _| {
            chain::warm_up_links(&node.client, request).await;
            add_empty_payload(Ok(()))
        });
        self.register_method(router, async |_, _, request: ExchangePadding, _| {
            Ok(((), chain::build_padding(request.response_length)))
        });
        self.register_method(router, async |node, _, request: RunChain, _| {
            add_empty_payload(chain::drive_chain(node, request).await)
        });
        self.register_method(router, async |node, caller, request: Recode, _| {
            chain::serve_batch(node, &caller, request).await
        });
        self.register_method(router, async |node, caller, request: Deliver, records| {
            #[cfg(feature = "fault-injection")]
            let records = crate::forgery::intercept_delivery(node.get_profile(), records);
            let slot = node.get_slot(request.slot_file)?;
            add_empty_payload(slot.store_delivery(caller, request, records).await)
        });
        self.register_method(router, async |node, _, request: InterruptTransfer, _| {
            let slot = node.get_slot(request.slot_file)?;
            add_empty_payload(
                slot.run_operation(request.class, move |slot| slot.interrupt_transfer(request))
                    .await,
            )
        });
        self.register_method(router, async |node, _, request: FinishTransfer, _| {
            let slot = node.get_slot(request.slot_file)?;
            add_empty_payload(
                slot.run_operation(request.class, move |slot| slot.finish_transfer(request))
                    .await,
            )
        });
    }

    fn register_trace_methods(self: &Arc<Self>, router: &mut Router) {
        self.register_method(router, async |node, _, BeginTrace { trace }, _| {
            node.traces.begin_trace(trace);
            add_empty_payload(Ok(()))
        });
        self.register_method(router, async |node, _, request: AuditTrace, _| {
            let (report, proofs) = run_blocking(move || node.traces.build_proofs(request)).await?;
            Ok((report, proofs.into()))
        });
        self.register_method(router, async |node, _, EndTrace { trace }, _| {
            node.traces.end_trace(trace);
            add_empty_payload(Ok(()))
        });
    }

    fn register_method<M: Method, F>(
        self: &Arc<Self>,
        router: &mut Router,
        handler: impl Fn(Arc<Self>, Arc<Identity>, M, Bytes) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(M::Response, Payload), M::Error>> + Send + 'static,
    {
        let node = Arc::clone(self);
        router.register(move |caller, request, payload: Bytes| {
            let (node, start_time, length) = (Arc::clone(&node), Instant::now(), payload.len());
            let response = handler(Arc::clone(&node), caller, request, payload);
            futures::FutureExt::inspect(response, move |result| {
                (node.request_counters).record_request::<M>(start_time, length, result);
            })
        });
    }

    pub(crate) fn get_profile(&self) -> Profile {
        self.bundle.parameters().profile
    }

    pub(crate) fn get_slot(&self, id: SlotFileId) -> Result<Arc<SlotFile>, SlotError> {
        self.get_store()?.get_slot(id)
    }

    pub(crate) fn get_store(&self) -> Result<&Store, SlotError> {
        let is_ready = self.has_checked_slots.load(Ordering::Acquire);
        is_ready.then_some(&self.store).ok_or(SlotError::NotReady)
    }

    fn build_report(self: &Arc<Self>) -> NodeReport {
        self.was_probed.store(true, Ordering::Relaxed);
        if self.last_directory_refresh.lock().elapsed() > DIRECTORY_REFRESH_INTERVAL {
            *self.last_directory_refresh.lock() = Instant::now();
            self.store.refresh_directories();
        }
        #[cfg(feature = "fault-injection")]
        crate::forgery::lose_slots(&self.store);
        let usage = self.store.get_space_usage();
        let is_stopping = self.is_stopping.load(Ordering::Acquire);
        NodeReport {
            // Read before `lost_slots`, so that a ready report has the restart check's findings.
            ready: !is_stopping && self.get_store().is_ok_and(Store::has_usable_directory),
            is_stopping,
            boot_id: self.boot_id,
            capacity_bytes: usage.capacity,
            free_bytes: usage.free,
            used_bytes: usage.used,
            lost_slots: self.store.list_lost_slots(),
            down_slots: self.store.list_down_slots(),
            directories: self.store.list_directory_reports(),
            draining_disks: self.store.list_draining_disks(),
            repair_traffic: *self.repair_traffic.lock(),
        }
    }

    async fn open_slot(&self, request: OpenSlot) -> Result<(), SlotError> {
        self.check_history(request.history)?;
        let slot = match request.length {
            0 => self.get_store()?.get_or_insert_slot(request.slot_file, 0)?,
            _ => self.get_slot(request.slot_file)?,
        };
        slot.open_write_epoch(
            request.write_epoch,
            request.length,
            request.optional_tail_length,
            request.layout,
        )
        .await
    }

    async fn append_records(&self, request: Append, records: Bytes) -> Result<IoReport, SlotError> {
        let slot = self.get_slot(request.slot_file)?;
        RecordValidator::for_append(self.get_profile(), &request)
            .verify_records(records.clone(), request.offset)?;
        let append =
            slot.append_records(request.write_epoch, request.offset, records, request.class);
        Ok(self.name_disk(&slot, append.await?))
    }

    /// Adds the disk of `slot` to `report`.
    fn name_disk(&self, slot: &SlotFile, report: IoReport) -> IoReport {
        let is_active = self.client.get_active_format() >= FormatVersion::NAMED_DISKS;
        let disk = is_active.then(|| slot.get_disk_id());
        IoReport { disk, ..report }
    }

    pub(crate) async fn deallocate_ranges(&self, request: Deallocate) -> Result<(), SlotError> {
        self.check_history(request.history)?;
        let slot = self.get_slot(request.slot_file)?;
        slot.run_operation(IoClass::Append, move |slot| {
            slot.deallocate_ranges(&request)
        })
        .await
    }

    /// Returns the unverified bytes of `range`.
    pub(crate) async fn read_range(
        &self,
        slot_file: SlotFileId,
        class: IoClass,
        range: Range<u64>,
    ) -> Result<(Bytes, IoReport), SlotError> {
        let length = range.end.saturating_sub(range.start);
        // Earlier releases accepted profiles whose records exceed `MAX_READ_LENGTH`.
        let profile = self.get_profile();
        let max_length =
            MAX_READ_LENGTH.max(get_record_length(&profile, profile.chunk_size()) as u64);
        if length > max_length {
            let message = format!("read length {length} exceeds {max_length}");
            return Err(SlotError::InvalidRequest { message });
        }
        let slot = self.get_slot(slot_file)?;
        let (bytes, report) = slot.read_range(class, range).await?;
        #[cfg(feature = "fault-injection")]
        let bytes = crate::forgery::intercept_read(self.get_profile(), bytes)?;
        Ok((bytes, self.name_disk(&slot, report)))
    }

    async fn audit_span(&self, request: Audit) -> Result<(AuditReport, Vec<u8>), SlotError> {
        let Audit {
            slot_file,
            row,
            span,
            seed,
            omits_proof,
            class,
        } = request;
        let slot = self.get_stored_slot(slot_file)?;
        let validator =
            RecordValidator::for_span(self.get_profile(), slot_file.volume, &row, &span);
        slot.run_operation(class, SlotFile::reopen_file).await?;
        let scanner = RecordScanner::new(slot, class, validator, span.range.clone());
        let seed = (!omits_proof).then_some(&seed);
        audit::build_proof(scanner, span.get_stop_offset(), seed).await
    }

    async fn begin_transfer(&self, request: BeginTransfer) -> Result<(), SlotError> {
        let slot =
            (self.get_store()?).get_or_insert_slot(request.slot_file, request.committed_length)?;
        let (profile, volume) = (self.get_profile(), request.slot_file.volume);
        let validator = RecordValidator::for_span(profile, volume, &request.row, &request.span);
        #[cfg(feature = "fault-injection")]
        crate::forgery::intercept_transfer(&slot).await;
        slot.run_operation(request.class, move |slot| {
            slot.begin_transfer(request, validator)
        })
        .await
    }
}

async fn probe_disks_periodically(node: Weak<StorageNode>) {
    while let Some(node) = node.upgrade() {
        node.store.start_probes();
        drop(node);
        tokio::time::sleep(DISK_PROBE_INTERVAL).await;
    }
}

fn add_empty_payload<T, E>(result: Result<T, E>) -> Result<(T, Payload), E> {
    result.map(|response| (response, Payload::empty()))
}
