//! Attributes each request to its key, bucket and networks, for usage, rate limits and the access log.
//!
//! A connection serves one request at a time. So it has one task-local [`RequestRecord`], which
//! handlers fill in through [`update_record`], and which reuses its buffers.

mod access_log;
mod body;
mod record;
mod upload_rate;

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;

pub use self::access_log::AccessLog;
pub(crate) use self::body::MeteredBody;
pub(crate) use self::record::{RequestRecord, Service};
pub(crate) use self::upload_rate::{delay_upload_response, limit_upload_rate};

tokio::task_local! {
    static RECORD: Arc<Mutex<RequestRecord>>;
}

/// Runs `connection`, whose requests use `record`.
pub(crate) fn track_requests<F: Future>(
    record: RequestRecord,
    connection: F,
) -> impl Future<Output = F::Output> {
    RECORD.scope(Arc::new(record.into()), connection)
}

/// Lets `operation` update the record of the current request from another task.
pub(crate) fn share_record<F: Future>(operation: F) -> impl Future<Output = F::Output> {
    match RECORD.try_with(Arc::clone) {
        Ok(record) => RECORD.scope(record, operation).left_future(),
        Err(_) => operation.right_future(),
    }
}

/// Applies `update` to the record of the current request. Returns `None` in a task that has no
/// record.
pub(crate) fn update_record<T>(update: impl FnOnce(&mut RequestRecord) -> T) -> Option<T> {
    (RECORD.try_with(|record| update(&mut record.lock()))).ok()
}
