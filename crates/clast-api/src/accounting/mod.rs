//! Attributes each request to its key, bucket and networks, for usage, rate limits and the access log.
//!
//! A connection serves one request at a time, in one task. So it has one task-local [`RequestRecord`],
//! which handlers fill in through [`update_record`]. It needs no lock, and reuses its buffers.

mod access_log;
mod body;
mod record;

use std::cell::RefCell;

pub use self::access_log::AccessLog;
pub(crate) use self::body::{MeteredBody, limit_upload_rate};
pub(crate) use self::record::{RequestRecord, Service};

tokio::task_local! {
    static RECORD: RefCell<RequestRecord>;
}

/// Runs `connection`, whose requests use `record`.
pub(crate) fn track_requests<F: Future>(
    record: RequestRecord,
    connection: F,
) -> impl Future<Output = F::Output> {
    RECORD.scope(record.into(), connection)
}

/// Applies `update` to the record of the current request. Returns `None` in any other task than that
/// of a connection.
pub(crate) fn update_record<T>(update: impl FnOnce(&mut RequestRecord) -> T) -> Option<T> {
    (RECORD.try_with(|record| update(&mut record.borrow_mut()))).ok()
}
