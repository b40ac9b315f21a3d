//! One hop's work on one batch: read, fetch, verify and combine.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use clast_buffer::Buffer;
use clast_planner::{SiteId, Timestamp};
use clast_protocol::record::{Record, parse_records, recode_records};
use clast_protocol::{
    ChainClaims, ChainError, ChainHop, ChainPlan, InputFault, Recode, RepairTraffic, SlotError,
};
use clast_rpc::{Payload, Peer, Ticket};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::SemaphorePermit;

use super::tickets::{VerifiedTicket, refuse_request};
use super::trace::Trace;
use crate::service::StorageNode;
use crate::store::{RecordScanner, ScanEntry};
use crate::validator::RecordValidator;

/// The unverified responses of a hop's senders, for one batch.
pub struct Inputs<'a> {
    pub traffic: RepairTraffic,
    pub payloads: Vec<Bytes>,
    _permit: SemaphorePermit<'a>,
}

/// One output of one sender, for one batch.
struct InputRow {
    sender: usize,
    validator: RecordValidator,
    records: Vec<Record>,
    /// The bytes after `records`.
    unverified: Bytes,
}

impl InputRow {
    /// Verifies that the next record is valid, and of the same chunk as `stored`.
    fn verify_next_record(&mut self, stored: &Record) -> Result<&Record, String> {
        let offset = stored.identity().address.offset;
        let record = self
            .validator
            .verify_record(&self.unverified, offset)
            .map_err(|error| format!("at offset {offset}: {error}"))?;
        if record.identity() != stored.identity() {
            return Err(format!(
                "record at offset {offset} differs from the stored header"
            ));
        }
        self.unverified.advance(record.length());
        Ok(self.records.push_mut(record))
    }
}

/// This node's part in one chain run, under a verified ticket.
pub struct Hop {
    pub node: Arc<StorageNode>,
    pub ticket: Arc<VerifiedTicket>,
    trace: Option<Arc<Mutex<Trace>>>,
}

impl Hop {
    /// Verifies that `ticket` has this node send to the node named `receiver`, or to the targets if
    /// that is `None`.
    pub fn verify_ticket(
        node: Arc<StorageNode>,
        ticket: Ticket<ChainClaims>,
        receiver: Option<&str>,
    ) -> Result<Arc<Self>, ChainError> {
        let ticket = node.tickets.lock().verify_ticket(&node.bundle, ticket)?;
        let plan = &ticket.claims.plan;
        let planned_receiver = plan.get_receiver(ticket.index);
        if planned_receiver.map(|hop| hop.peer.name.as_deref()) != receiver.map(Some) {
            return Err(refuse_request(format!(
                "ticket does not let {} send to {}",
                node.bundle.identity().name,
                receiver.unwrap_or("the targets")
            )));
        }
        let trace = plan.trace.map(|id| node.traces.get_trace(id));
        Ok(Arc::new(Self {
            trace: trace.transpose().map_err(refuse_request)?,
            node,
            ticket,
        }))
    }

    pub fn plan(&self) -> &ChainPlan {
        &self.ticket.claims.plan
    }

    /// Uses up `range` of the ticket.
    pub fn claim_range(&self, range: Range<u64>) -> Result<(), ChainError> {
        if self.trace.is_some() && range.start >= self.plan().span.get_stop_offset() {
            return Err(refuse_request(format!(
                "range {range:?} is beyond the trace's length limit"
            )));
        }
        let mut tickets = self.node.tickets.lock();
        tickets
            .record_use(&self.ticket.claims, range, Timestamp::now())
            .map_err(refuse_request)
    }

    /// Opens `range` of this hop's slot file.
    pub fn open_scanner(&self, range: Range<u64>) -> Result<RecordScanner, ChainError> {
        let entry = self.get_entry();
        let to_error = |error| self.wrap_error(error);
        let slot = self
            .node
            .get_stored_slot(entry.slot_file)
            .map_err(to_error)?;
        let validator = self.create_validator(&entry.row);
        Ok(RecordScanner::new(
            slot,
            self.plan().class,
            validator,
            range,
        ))
    }

    /// Reads the stored records that start before `stop_offset`.
    pub async fn read_records(
        &self,
        scanner: &mut RecordScanner,
        stop_offset: u64,
    ) -> Result<Vec<Record>, ChainError> {
        let mut records = Vec::new();
        let to_error = |error| self.wrap_error(error);
        while let entries = scanner.read_entries(stop_offset).await.map_err(to_error)?
            && !entries.is_empty()
        {
            for entry in entries {
                match entry {
                    ScanEntry::Record(record) => records.push(record),
                    ScanEntry::Damaged(range) => {
                        let hop = self.ticket.index;
                        return Err(ChainError::HopDamaged { hop, range });
                    }
                }
            }
        }
        Ok(records)
    }

    /// Returns a source's output: `range` of its slot file, which only the receiver verifies.
    pub async fn share_stored_range(&self, range: Range<u64>) -> Result<Payload, ChainError> {
        let to_error = |error| self.wrap_error(error);
        let slot = self
            .node
            .get_stored_slot(self.get_entry().slot_file)
            .map_err(to_error)?;
        let (records, _) = slot
            .read_range(self.plan().class, range)
            .await
            .map_err(to_error)?;
        #[cfg(feature = "fault-injection")]
        let records = crate::forgery::intercept_source(self.node.get_profile(), records);
        Ok(records.into())
    }

    /// Requests `range` from the previous hop that combines, and then from the sources, whose
    /// fragments would otherwise wait in memory for the rest of the chain. The first batch asks all at
    /// once, because no other batch overlaps its latency.
    pub async fn fetch_inputs(&self, range: Range<u64>) -> Result<Inputs<'_>, ChainError> {
        let plan = self.plan();
        let mut senders = plan.get_senders(self.ticket.index).peekable();
        let mut responses = Vec::new();
        if range.start > plan.span.range.start
            && let Some(sender) = senders.next_if(|&sender| !plan.hops[sender].is_source())
        {
            responses.push(self.call_sender(sender, range.clone()).await?);
        }
        let permit = self.ticket.batch_permits.acquire().await;
        let calls = senders.map(|sender| self.call_sender(sender, range.clone()));
        responses.extend(try_join_all(calls).await?);
        let mut inputs = Inputs {
            traffic: RepairTraffic::default(),
            payloads: Vec::with_capacity(responses.len()),
            _permit: permit.expect("semaphore is never closed"),
        };
        for (traffic, payload) in responses {
            inputs.traffic += traffic;
            inputs.payloads.push(payload);
        }
        Ok(inputs)
    }

    async fn call_sender(
        &self,
        sender: usize,
        range: Range<u64>,
    ) -> Result<(RepairTraffic, Bytes), ChainError> {
        let (plan, ticket) = (self.plan(), self.ticket.signed.clone());
        let (peer, timeout) = (&plan.hops[sender].peer, plan.get_batch_timeout(sender));
        self.node
            .client
            .call(peer, &Recode { ticket, range }, Payload::empty(), timeout)
            .await
            .map_err(|error| ChainError::from_hop_call(plan, sender, error))
            .inspect_err(|_| self.record_input_fault(InputFault::Missing))
    }

    /// Verifies `inputs` and combines them with `stored`, which is not empty. Returns the outputs
    /// one after another. Computes for too long to run on the runtime's threads.
    pub fn combine_batch(
        &self,
        inputs: Vec<Bytes>,
        stored: &[Record],
    ) -> Result<Bytes, ChainError> {
        let batch_length: usize = stored.iter().map(Record::length).sum();
        let profile = self.node.get_profile();
        let mut input_rows = self.split_inputs(inputs, batch_length)?;
        let weight_rows = &self.get_entry().weights;
        let weights = weight_rows.concat();
        let mut buffer = Buffer::acquire(weight_rows.len() * batch_length);
        let mut start = 0;
        // One chunk at a time, so that the CRCs and the product read the same cached bytes.
        for record in stored {
            let mut inputs = Vec::with_capacity(input_rows.len() + 1);
            for row in &mut input_rows {
                let sender = row.sender;
                let input = row.verify_next_record(record);
                inputs.push(input.map_err(|message| self.reject_edge(sender, message))?);
            }
            inputs.push(record);
            let mut outputs: Vec<&mut [u8]> = buffer
                .chunks_exact_mut(batch_length)
                .map(|output| &mut output[start..start + record.length()])
                .collect();
            recode_records(&weights, &inputs, &mut outputs);
            start += record.length();
        }
        let outputs = buffer.into_bytes();
        #[cfg(feature = "fault-injection")]
        let outputs = crate::forgery::intercept_computed_output(profile, outputs);
        if let Some(trace) = &self.trace {
            let parse_row = |row| {
                parse_records(&profile, outputs.slice_ref(row))
                    .flatten()
                    .collect()
            };
            let output_records = outputs.chunks(batch_length).map(parse_row).collect();
            let input_records = input_rows.into_iter().map(|row| row.records).collect();
            trace.lock().retain_batch(input_records, output_records);
        }
        #[cfg(feature = "fault-injection")]
        let outputs = crate::forgery::intercept_sent_output(profile, self.plan(), outputs);
        Ok(outputs)
    }

    fn record_input_fault(&self, fault: InputFault) {
        if let Some(trace) = &self.trace {
            trace.lock().record_input_fault(fault);
        }
    }

    /// Adds `length` bytes sent to `receiver` in `site` to this node's counters, and returns them.
    /// What a node sends to itself is not traffic.
    pub fn count_traffic(&self, receiver: &Peer, site: SiteId, length: usize) -> RepairTraffic {
        let entry = self.get_entry();
        let count_if = |condition: bool| if condition { length as u64 } else { 0 };
        let traffic = RepairTraffic {
            transferred_bytes: count_if(receiver.name != entry.peer.name),
            cross_site_bytes: count_if(site != entry.site),
        };
        *self.node.repair_traffic.lock() += traffic;
        traffic
    }

    /// Divides each sender's outputs into rows of `batch_length` bytes.
    fn split_inputs(
        &self,
        inputs: Vec<Bytes>,
        batch_length: usize,
    ) -> Result<Vec<InputRow>, ChainError> {
        let plan = self.plan();
        let mut rows = Vec::with_capacity(self.ticket.input_rows.len());
        for (sender, outputs) in plan.get_senders(self.ticket.index).zip(inputs) {
            #[cfg(feature = "fault-injection")]
            let outputs = crate::forgery::intercept_input(self.node.get_profile(), outputs);
            let length = outputs.len();
            let expected_length = plan.hops[sender].weights.len().max(1) * batch_length;
            if length != expected_length {
                let message = format!("batch has {length} bytes, expected {expected_length}");
                return Err(self.reject_edge(sender, message));
            }
            for output in outputs.chunks(batch_length) {
                rows.push(InputRow {
                    sender,
                    validator: self.create_validator(&self.ticket.input_rows[rows.len()]),
                    unverified: outputs.slice_ref(output),
                    records: Vec::new(),
                });
            }
        }
        Ok(rows)
    }

    fn reject_edge(&self, sender: usize, message: String) -> ChainError {
        self.record_input_fault(InputFault::Invalid);
        ChainError::BadEdge { sender, message }
    }

    pub fn get_entry(&self) -> &ChainHop {
        &self.plan().hops[self.ticket.index]
    }

    fn create_validator(&self, row: &[u8]) -> RecordValidator {
        let volume = self.get_entry().slot_file.volume;
        RecordValidator::for_span(self.node.get_profile(), volume, row, &self.plan().span)
    }

    fn wrap_error(&self, error: SlotError) -> ChainError {
        let hop = self.ticket.index;
        ChainError::HopFailed { hop, error }
    }
}
