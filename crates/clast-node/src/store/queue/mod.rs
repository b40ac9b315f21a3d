//! The queue through which all I/O of one data directory passes. See docs/disks.md.
//!
//! Its lock is never held during I/O. It has no timer: waiting requests and reports notice a stall.

mod probe;
mod request;
mod scheduler;
mod statistics;
mod worker;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread, ThreadId};
use std::time::{Duration, Instant};

use clast_protocol::{ClassCounters, DiskHealth, DiskState, IoClass, IoReport, SlotError};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use self::probe::ProbeState;
pub use self::request::{Extent, MAX_OPERATION_LENGTH, ReadSource};
use self::request::{Request, Work};
use self::scheduler::{QueueId, Scheduler};
pub use self::scheduler::{SYNC_COST, compute_transfer_cost};
use self::statistics::Statistics;
use super::disk::{self, FaultKind};
use super::mount::MountState;

/// Longer than the 7 s for which a disk with limited error recovery retries a sector.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A disk that is merely overloaded ends an operation at least this often.
const MAX_BUSY_SILENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The limit on the waiting requests of each class.
const MAX_QUEUED_COUNT: usize = 4096;
const WRITE_CHECK_PATH: &str = "volumes/write-check";

/// Returns how long a request may wait. While one has waited for half of that, new ones are refused.
fn get_queue_timeout(queue: QueueId) -> Duration {
    match queue {
        Some(IoClass::ClientRead) => Duration::from_secs(4),
        _ => Duration::from_secs(30),
    }
}

/// A handle to the queue of one disk.
#[derive(Clone)]
pub struct DiskQueue(Arc<Shared>);

impl PartialEq for DiskQueue {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

struct Shared {
    path: PathBuf,
    stall_timeout: Duration,
    state: Mutex<State>,
    mount: MountState,
    is_failed: AtomicBool,
    write_check: Mutex<()>,
}

struct State {
    scheduler: Scheduler<Request, ThreadId>,
    statistics: Statistics,
    probe: ProbeState,
    /// The error that failed the disk.
    failure_cause: String,
    last_request_id: u64,
    is_stalled: bool,
    worker_count: usize,
    /// A stack, so that surplus workers reach their idle timeout.
    idle_workers: Vec<Thread>,
    /// A worker has been woken or started, and has not looked at the queues yet.
    is_worker_waking: bool,
}

impl State {
    fn select_queue(&self) -> Option<QueueId> {
        let selected = (self.scheduler).select_queue(Instant::now(), self.statistics.slowdown);
        selected.filter(|_| !self.is_stalled)
    }

    fn refuse_request(&mut self, queue: QueueId, queue_delay: Duration) -> SlotError {
        // Callers wait out an overload, but must go around a disk that has stopped answering.
        let last_end_time = self.statistics.last_end_time;
        let progress_time = self.scheduler.find_oldest_progress();
        if progress_time.is_some_and(|time| time.max(last_end_time).elapsed() > MAX_BUSY_SILENCE) {
            return SlotError::DiskStalled;
        }
        if let Some(class) = queue {
            self.statistics.counters[class as usize].refused_count += 1;
        }
        SlotError::Overloaded { queue_delay }
    }
}

impl DiskQueue {
    /// Returns the queue of the data directory at `path`. Does no I/O and starts no thread.
    pub fn new(path: &Path) -> Self {
        Self::with_stall_timeout(path, STALL_TIMEOUT)
    }

    fn with_stall_timeout(path: &Path, stall_timeout: Duration) -> Self {
        Self(Arc::new(Shared {
            path: path.to_owned(),
            stall_timeout,
            state: Mutex::new(State {
                scheduler: Scheduler::default(),
                statistics: Statistics::new(Instant::now()),
                probe: ProbeState::default(),
                failure_cause: String::new(),
                last_request_id: 0,
                is_stalled: false,
                worker_count: 0,
                idle_workers: Vec::new(),
                is_worker_waking: false,
            }),
            mount: MountState::new(path),
            is_failed: AtomicBool::new(false),
            write_check: Mutex::new(()),
        }))
    }

    /// Runs the blocking `work` in `class`, or before every class if that is `None`.
    ///
    /// Dropping the future withdraws work that has not started. After [`SlotError::DiskStalled`],
    /// the work may still be running.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        class: Option<IoClass>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SlotError> {
        let work = Work::Call(Box::new(|| Box::new(work())));
        Ok(self.submit_work(class, work).await?.0)
    }

    /// Runs a short blocking operation on metadata, before every class.
    pub async fn run_control<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, SlotError> {
        self.run_operation(None, work).await
    }

    /// Queues a control operation that is never refused or withdrawn, and outlasts a stall. The
    /// caller bounds the number of such operations.
    pub fn spawn_control(&self, work: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.scheduler.get_queue(None).push_back(Request {
            id: 0,
            arrival_time: Instant::now(),
            work: Work::Call(Box::new(|| {
                work();
                Box::new(())
            })),
            reply: None,
        });
        self.wake_worker(&mut state);
    }

    /// Reads at least `range` of `source`, in one operation with the adjacent reads of `class`.
    pub async fn read_extent(
        &self,
        class: IoClass,
        source: Arc<dyn ReadSource>,
        range: std::ops::Range<u64>,
    ) -> Result<(Extent, IoReport), SlotError> {
        let reading =
            self.submit_work::<Result<Extent, SlotError>>(Some(class), Work::Read(source, range));
        let (result, report) = reading.await?;
        Ok((result?, report))
    }

    async fn submit_work<T: 'static>(
        &self,
        queue: QueueId,
        work: Work,
    ) -> Result<(T, IoReport), SlotError> {
        let (reply, mut receiver) = oneshot::channel();
        let arrival_time = Instant::now();
        let request = Request {
            id: 0,
            arrival_time,
            work,
            reply: Some(reply),
        };
        let guard = self.enqueue_request(queue, request)?;
        let (output, report) = loop {
            if let Ok(result) = tokio::time::timeout(POLL_INTERVAL, &mut receiver).await {
                break result.map_err(|_| SlotError::DiskStalled)?;
            }
            if self.is_stalled() {
                return Err(SlotError::DiskStalled);
            }
            let queue_delay = arrival_time.elapsed();
            if queue_delay > get_queue_timeout(queue) && guard.withdraw_request().is_some() {
                return Err(self.0.state.lock().refuse_request(queue, queue_delay));
            }
            self.wake_worker(&mut self.0.state.lock());
        };
        // The request has left the queue, so a search for it would be wasted.
        std::mem::forget(guard);
        let output = output.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Ok((*output.downcast().expect("work returns a T"), report))
    }

    fn enqueue_request(
        &self,
        queue: QueueId,
        mut request: Request,
    ) -> Result<RequestGuard<'_>, SlotError> {
        let mut state = self.0.state.lock();
        if state.is_stalled {
            return Err(SlotError::DiskStalled);
        }
        state.last_request_id += 1;
        let id = state.last_request_id;
        let requests = state.scheduler.get_queue(queue);
        let oldest = requests.iter().find(|oldest| oldest.reply.is_some());
        let queue_delay = request.arrival_time - oldest.unwrap_or(&request).arrival_time;
        if requests.len() >= MAX_QUEUED_COUNT || queue_delay > get_queue_timeout(queue) / 2 {
            return Err(state.refuse_request(queue, queue_delay));
        }
        request.id = id;
        requests.push_back(request);
        self.wake_worker(&mut state);
        Ok(RequestGuard {
            disk: self,
            queue,
            id,
        })
    }

    /// Returns whether the disk is stalled. A new stall fails every waiting request.
    pub fn is_stalled(&self) -> bool {
        let mut state = self.0.state.lock();
        let progress_time = state.scheduler.find_oldest_progress();
        if state.is_stalled
            || progress_time.is_none_or(|time| time.elapsed() < self.0.stall_timeout)
        {
            return state.is_stalled;
        }
        state.is_stalled = true;
        let mut requests = state.scheduler.take_requests();
        let detached = requests.extract_if(.., |request| request.reply.is_none());
        state.scheduler.get_queue(None).extend(detached);
        drop(state);
        tracing::error!(path = %self.0.path.display(), timeout = ?self.0.stall_timeout,
            "disk is stalled; its slots are down until its operations end");
        true
    }

    pub async fn wait_until_stalled(&self) {
        while !self.is_stalled() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Adds `cost` to the operation that this thread runs, and restarts its stall timeout.
    pub fn charge_operation(&self, cost: Duration) {
        let scheduler = &mut self.0.state.lock().scheduler;
        scheduler.charge_operation(thread::current().id(), cost, Instant::now());
    }

    /// Restarts the stall timeout of the operation that this thread runs.
    pub fn record_progress(&self) {
        self.charge_operation(Duration::ZERO);
    }

    /// Counts an I/O error, which also shows that the disk answers.
    pub fn record_error(&self) {
        self.record_progress();
        self.0.state.lock().statistics.error_count += 1;
    }

    /// Returns false if the disk had failed already.
    pub fn mark_failed(&self) -> bool {
        !self.0.is_failed.swap(true, Ordering::Relaxed)
    }

    pub fn is_failed(&self) -> bool {
        self.0.is_failed.load(Ordering::Relaxed)
    }

    pub fn get_mount(&self) -> &MountState {
        &self.0.mount
    }

    /// Fails the disk if `result` is an error that a working, mounted disk does not return. Blocks.
    pub fn record_check(&self, result: std::io::Result<()>) {
        if let Err(error) = result
            && !self.0.mount.explains_error(&error)
            && disk::classify_error(&error) == FaultKind::Failure
        {
            self.record_error();
            if self.mark_failed() {
                self.0.state.lock().failure_cause = error.to_string();
                tracing::error!(path = %self.0.path.display(), %error,
                    "data directory failed; its slots are lost");
            }
        }
    }

    /// Fails the disk unless a synced write works, which tells one bad file from a bad device.
    /// A disk that denies the write is only down, until a probe can write. Blocks.
    pub fn check_writable(&self) {
        let _guard = self.0.write_check.lock();
        self.charge_operation(2 * SYNC_COST);
        let path = self.0.path.join(WRITE_CHECK_PATH);
        match disk::create_file(&path, &[0]).and_then(|()| disk::remove_file(&path)) {
            Err(error) if disk::classify_error(&error) == FaultKind::Inaccessible => {
                self.record_denied_write(error);
            }
            result => self.record_check(result),
        }
    }

    pub fn get_health(&self) -> DiskHealth {
        let is_stalled = self.is_stalled();
        let State {
            statistics,
            probe,
            failure_cause,
            ..
        } = &*self.0.state.lock();
        let (state, cause) = if self.is_failed() {
            (DiskState::Failed, failure_cause.clone())
        } else if is_stalled {
            let cause = format!("an operation had no answer for {:?}", self.0.stall_timeout);
            (DiskState::Stalled, cause)
        } else if let Some(cause) = probe.describe_failure(Instant::now()) {
            (DiskState::Stalled, cause)
        } else if statistics.is_slow {
            (DiskState::Slow, String::new())
        } else {
            (DiskState::Healthy, String::new())
        };
        DiskHealth {
            state,
            cause,
            error_count: statistics.error_count,
            service_time: statistics.service_time,
            queue_delay: statistics.queue_delay,
        }
    }

    pub fn get_counters(&self, class: IoClass) -> ClassCounters {
        let mut state = self.0.state.lock();
        ClassCounters {
            queued_count: state.scheduler.get_queue(Some(class)).len() as u64,
            ..state.statistics.counters[class as usize]
        }
    }
}

/// Withdraws a waiting request when dropped.
struct RequestGuard<'a> {
    disk: &'a DiskQueue,
    queue: QueueId,
    id: u64,
}

impl RequestGuard<'_> {
    /// Returns the request unless it has started, so that it is dropped outside the lock.
    fn withdraw_request(&self) -> Option<Request> {
        let mut state = self.disk.0.state.lock();
        let requests = state.scheduler.get_queue(self.queue);
        let index = requests.iter().position(|request| request.id == self.id)?;
        requests.remove(index)
    }
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        if self.withdraw_request().is_some()
            && let Some(class) = self.queue
        {
            self.disk.0.state.lock().statistics.counters[class as usize].cancelled_count += 1;
        }
    }
}

#[cfg(test)]
mod tests;
