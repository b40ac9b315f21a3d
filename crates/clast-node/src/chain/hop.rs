//! One hop's work on one batch: read, fetch, verify and combine.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use clast_codec::Buffer;
use clast_planner::{SiteId, Timestamp};
use clast_rpc::{Payload, Peer, Ticket};
use parking_lot::Mutex;

use super::trace::Trace;
use crate::protocol::{
    ChainClaims, ChainError, ChainHop, ChainPlan, InputFault, Recode, RepairTraffic, SlotError,
};
use crate::record::{Record, parse_records, recode_records};
use crate::service::StorageNode;
use crate::store::{RecordScanner, ScanEntry};
use crate::validator::RecordValidator;

/// This node's part in one chain run, under a verified ticket.
pub struct Hop {
    pub node: Arc<StorageNode>,
    pub claims: ChainClaims,
    pub index: usize,
    ticket: Ticket<ChainClaims>,
    /// The coefficient vectors that the previous hop must send.
    input_rows: Vec<Vec<u8>>,
    trace: Option<Arc<Mutex<Trace>>>,
}

/// Returns the error for a request that its ticket does not authorize.
pub fn refuse_request(reason: impl Display) -> ChainError {
    ChainError::InvalidPlan {
        message: reason.to_string(),
    }
}

fn has_name(peer: &Peer, name: &str) -> bool {
    peer.name.as_deref() == Some(name)
}

impl Hop {
    /// Verifies that `ticket` has this node directly before the node named `successor`, or last if
    /// that is `None`.
    pub fn verify_ticket(
        node: Arc<StorageNode>,
        ticket: Ticket<ChainClaims>,
        successor: Option<&str>,
    ) -> Result<Arc<Self>, ChainError> {
        let claims = node.bundle.verify_ticket(&ticket).map_err(refuse_request)?;
        let hops = &claims.plan.hops;
        let name = &node.bundle.identity().name;
        let is_requested_hop = |&index: &usize| {
            let next_name = hops.get(index + 1).map(|hop| hop.peer.name.as_deref());
            has_name(&hops[index].peer, name) && next_name == successor.map(Some)
        };
        let index = (0..hops.len()).find(is_requested_hop).ok_or_else(|| {
            let receiver = successor.unwrap_or("the targets");
            refuse_request(format!("ticket does not let {name} send to {receiver}"))
        })?;
        // Also checks the shape of this hop's own weights.
        claims.plan.compute_rows(index + 1)?;
        let trace = claims.plan.trace.map(|id| node.traces.get_trace(id));
        Ok(Arc::new(Self {
            trace: trace.transpose().map_err(refuse_request)?,
            input_rows: claims.plan.compute_rows(index)?,
            node,
            claims,
            index,
            ticket,
        }))
    }

    pub fn plan(&self) -> &ChainPlan {
        &self.claims.plan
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
            .record_use(&self.claims, range, Timestamp::now())
            .map_err(refuse_request)
    }

    /// Opens `range` of this hop's slot file. Blocks.
    pub fn open_scanner(&self, range: Range<u64>) -> Result<RecordScanner, ChainError> {
        let entry = self.get_entry();
        let to_error = |error| self.wrap_error(error);
        let slot = self.node.get_slot(entry.slot_file).map_err(to_error)?;
        let file = slot.open_file().map_err(to_error)?;
        let validator = self.create_validator(&entry.row);
        Ok(RecordScanner::new(slot, file, validator, range))
    }

    /// Reads the stored records that start before `stop_offset`. Blocks.
    pub fn read_records(
        &self,
        scanner: &mut RecordScanner,
        stop_offset: u64,
    ) -> Result<Vec<Record>, ChainError> {
        let mut records = Vec::new();
        let to_error = |error| self.wrap_error(error);
        while let Some(entry) = scanner.read_entry(stop_offset).map_err(to_error)? {
            match entry {
                ScanEntry::Record(record) => records.push(record),
                ScanEntry::Damaged(range) => {
                    let hop = self.index;
                    return Err(ChainError::HopDamaged { hop, range });
                }
            }
        }
        Ok(records)
    }

    /// Returns the traffic so far and the previous hop's unverified outputs for `range`.
    pub async fn fetch_inputs(
        &self,
        range: Range<u64>,
    ) -> Result<(RepairTraffic, Bytes), ChainError> {
        let Some(sender) = self.index.checked_sub(1) else {
            return Ok(Default::default());
        };
        let plan = self.plan();
        let ticket = self.ticket.clone();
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
    pub fn combine_batch(&self, inputs: Bytes, stored: &[Record]) -> Result<Bytes, ChainError> {
        let batch_length: usize = stored.iter().map(Record::length).sum();
        let profile = self.node.get_profile();
        #[cfg(feature = "fault-injection")]
        let inputs = crate::forgery::intercept_input(profile, inputs);
        let input_records = self
            .verify_inputs(inputs, stored, batch_length)
            .inspect_err(|_| self.record_input_fault(InputFault::Invalid))?;
        let weight_rows = &self.get_entry().weights;
        let weights = weight_rows.concat();
        let mut buffer = Buffer::acquire(weight_rows.len() * batch_length);
        let mut start = 0;
        for (index, record) in stored.iter().enumerate() {
            let inputs = input_records.iter().map(|row| &row[index]);
            let inputs: Vec<&Record> = inputs.chain([record]).collect();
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

    /// Returns the records of each input row. They must describe the same chunks as `stored`.
    fn verify_inputs(
        &self,
        mut inputs: Bytes,
        stored: &[Record],
        batch_length: usize,
    ) -> Result<Vec<Vec<Record>>, ChainError> {
        let reject_edge = |message| ChainError::BadEdge {
            sender: self.index - 1,
            message,
        };
        let (length, expected_length) = (inputs.len(), self.input_rows.len() * batch_length);
        if length != expected_length {
            return Err(reject_edge(format!(
                "batch has {length} bytes, expected {expected_length}"
            )));
        }
        let offset = stored[0].identity().address.offset;
        let verify_row = |row: &Vec<u8>| {
            let records = self
                .create_validator(row)
                .verify_records(inputs.split_to(batch_length), offset)
                .map_err(|error| reject_edge(error.to_string()))?;
            let identities = records.iter().map(Record::identity);
            if !identities.eq(stored.iter().map(Record::identity)) {
                let message = format!("batch at offset {offset} differs from the stored headers");
                return Err(reject_edge(message));
            }
            Ok(records)
        };
        self.input_rows.iter().map(verify_row).collect()
    }

    fn get_entry(&self) -> &ChainHop {
        &self.plan().hops[self.index]
    }

    fn create_validator(&self, row: &[u8]) -> RecordValidator {
        let volume = self.get_entry().slot_file.volume;
        RecordValidator::for_span(self.node.get_profile(), volume, row, &self.plan().span)
    }

    fn wrap_error(&self, error: SlotError) -> ChainError {
        let hop = self.index;
        ChainError::HopFailed { hop, error }
    }
}
