//! Queued requests, and the merging of adjacent reads.

use std::any::Any;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use clast_planner::RangeSet;
use clast_protocol::{IoReport, SlotError};
use tokio::sync::oneshot;

/// Merged reads, scans and groups of appends stay within this length. A hard disk takes 30 ms for it.
pub const MAX_OPERATION_LENGTH: u64 = 4864 << 10;

/// A file whose reads can be merged.
pub trait ReadSource: Send + Sync {
    /// Blocks.
    fn read_extent(&self, range: Range<u64>, bypasses_cache: bool) -> Result<Extent, SlotError>;
}

/// The result of one read operation.
#[derive(Clone)]
pub struct Extent {
    pub offset: u64,
    pub bytes: Bytes,
    /// The ranges that are unreadable or beyond the end of the file. They are zero in `bytes`.
    pub missing: RangeSet,
}

impl Extent {
    pub fn slice_range(&self, range: &Range<u64>) -> Bytes {
        let get_index = |offset| (offset - self.offset) as usize;
        (self.bytes).slice(get_index(range.start)..get_index(range.end))
    }
}

pub(super) type Output = Box<dyn Any + Send>;

pub(super) enum Work {
    Call(Box<dyn FnOnce() -> Output + Send>),
    /// Its output is a `Result<Extent, SlotError>` that covers at least the range.
    Read(Arc<dyn ReadSource>, Range<u64>),
}

pub(super) struct Request {
    pub id: u64,
    pub arrival_time: Instant,
    pub work: Work,
    /// `None` if the work must run although nobody waits for it.
    pub reply: Option<oneshot::Sender<(std::thread::Result<Output>, IoReport)>>,
}

impl Request {
    /// Removes the reads of `queue` that adjoin or overlap this one, and extends it to cover them.
    pub fn merge_reads(&mut self, queue: &mut VecDeque<Self>) -> Vec<Self> {
        let Work::Read(source, range) = &mut self.work else {
            return Vec::new();
        };
        let take_next = || {
            let (index, union) = queue.iter().enumerate().find_map(|(index, request)| {
                let Work::Read(other_source, other) = &request.work else {
                    return None;
                };
                let union = range.start.min(other.start)..range.end.max(other.end);
                let can_merge = Arc::ptr_eq(source, other_source)
                    && other.start <= range.end
                    && range.start <= other.end
                    && union.end - union.start <= MAX_OPERATION_LENGTH;
                can_merge.then_some((index, union))
            })?;
            *range = union;
            queue.remove(index)
        };
        std::iter::from_fn(take_next).collect()
    }
}
