//! The records that this node retains as a hop of traced chain runs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::AuditProver;
use clast_protocol::record::Record;
use clast_protocol::{AuditTrace, InputFault, SlotError, TraceId, TraceReport, TraceSide};
use parking_lot::Mutex;

use crate::audit::fold_records;

/// Frees the trace of a gateway that died. It exceeds the timeouts of a run and its diagnosis.
const TRACE_LIFETIME: Duration = Duration::from_mins(15);

/// The open traces. Only a gateway opens one, so other nodes cannot make this node retain records.
#[derive(Clone, Default)]
pub struct TraceTable(Arc<Mutex<HashMap<TraceId, Arc<Mutex<Trace>>>>>);

impl TraceTable {
    pub fn begin_trace(&self, id: TraceId) {
        self.0.lock().entry(id).or_default();
        let table = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(TRACE_LIFETIME).await;
            table.end_trace(id);
        });
    }

    pub fn end_trace(&self, id: TraceId) {
        self.0.lock().remove(&id);
    }

    pub fn get_trace(&self, id: TraceId) -> Result<Arc<Mutex<Trace>>, SlotError> {
        self.0.lock().get(&id).cloned().ok_or(SlotError::NotOpen)
    }

    /// Implements [`AuditTrace`]. Computes for too long to run on the runtime's threads.
    pub fn build_proofs(&self, request: AuditTrace) -> Result<(TraceReport, Vec<u8>), SlotError> {
        let trace = self.get_trace(request.trace)?.lock().clone();
        let rows = match request.side {
            TraceSide::Input => trace.inputs,
            TraceSide::Output => trace.outputs,
        };
        let mut proofs = Vec::new();
        for records in &rows {
            let mut prover = AuditProver::new(&request.seed);
            fold_records(&mut prover, records);
            proofs.append(&mut prover.finish());
        }
        let records = rows.first().into_iter().flatten();
        let report = TraceReport {
            records: records.map(|record| *record.identity()).collect(),
            input_fault: trace.input_fault,
        };
        Ok((report, proofs))
    }
}

/// One hop's observations in one run. The records are listed by row.
#[derive(Clone, Default)]
pub struct Trace {
    inputs: Vec<Vec<Record>>,
    outputs: Vec<Vec<Record>>,
    input_fault: Option<InputFault>,
}

impl Trace {
    pub fn retain_batch(&mut self, inputs: Vec<Vec<Record>>, outputs: Vec<Vec<Record>>) {
        for (rows, batch) in [(&mut self.inputs, inputs), (&mut self.outputs, outputs)] {
            rows.resize_with(batch.len(), Vec::new);
            for (row, records) in rows.iter_mut().zip(batch) {
                row.extend(records);
            }
        }
    }

    pub fn record_input_fault(&mut self, fault: InputFault) {
        self.input_fault = self.input_fault.max(Some(fault));
    }
}
