//! Request counters. They need no timer, task or socket, so they cost an idle node nothing.

use std::collections::BTreeMap;
use std::time::Instant;

use clast_protocol::{
    Append, Audit, Combine, Deliver, Operation, OperationCounters, Read, ReadSource, Recode,
};
use clast_rpc::{Method, Payload};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct RequestCounters(Mutex<BTreeMap<Operation, OperationCounters>>);

impl RequestCounters {
    pub fn record_request<M: Method>(
        &self,
        start_time: Instant,
        received_length: usize,
        result: &Result<(M::Response, Payload), M::Error>,
    ) {
        let operation = match M::ID {
            Read::ID | ReadSource::ID | Combine::ID => Operation::Read,
            Append::ID => Operation::Append,
            Audit::ID => Operation::Audit,
            Recode::ID => Operation::Recode,
            Deliver::ID => Operation::Deliver,
            _ => Operation::Other,
        };
        let duration = start_time.elapsed();
        let mut operations = self.0.lock();
        let counters = operations.entry(operation).or_default();
        counters.request_count += 1;
        counters.duration_seconds += duration.as_secs_f64();
        counters.received_bytes += received_length as u64;
        match result {
            Ok((_, payload)) => counters.sent_bytes += payload.len() as u64,
            Err(_) => counters.error_count += 1,
        }
    }

    pub fn get_totals(&self) -> BTreeMap<Operation, OperationCounters> {
        self.0.lock().clone()
    }
}
