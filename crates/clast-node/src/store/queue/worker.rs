//! The threads of one disk. They start on demand and exit when idle.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread;
use std::time::{Duration, Instant};

use clast_protocol::{IoClass, IoReport};
use parking_lot::MutexGuard;

use super::request::{Output, Work};
use super::scheduler::{MAX_RUNNING_COUNT, QueueId, compute_transfer_cost};
use super::{DiskQueue, State};

const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// A probe must find a worker while the scheduler has the most operations running.
const MAX_WORKER_COUNT: usize = MAX_RUNNING_COUNT + 1;

impl DiskQueue {
    /// Wakes or starts one worker if an operation can start. That worker does the same, so a fast
    /// device needs few threads.
    pub(super) fn wake_worker(&self, state: &mut State) {
        if state.is_worker_waking || !(state.can_start_probe() || state.select_queue().is_some()) {
            return;
        }
        #[cfg(feature = "fault-injection")]
        if clast_faults::is_simulated() {
            return self.spawn_simulated_worker(state);
        }
        if let Some(worker) = state.idle_workers.pop() {
            state.is_worker_waking = true;
            worker.unpark();
        } else if state.worker_count < MAX_WORKER_COUNT {
            let queue = self.clone();
            let builder = thread::Builder::new().name("clast-disk".to_owned());
            match builder.spawn(move || queue.run_worker()) {
                Ok(_) => {
                    state.is_worker_waking = true;
                    state.worker_count += 1;
                }
                // Each waiting request tries again.
                Err(error) => tracing::warn!(%error, "cannot start a disk thread"),
            }
        }
    }

    /// Runs the operations in a task, after a random access time.
    #[cfg(feature = "fault-injection")]
    fn spawn_simulated_worker(&self, state: &mut State) {
        // A killed process closes its files without a runtime.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            return;
        };
        state.is_worker_waking = true;
        let queue = self.clone();
        runtime.spawn(async move {
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..8))).await;
            let mut state = queue.0.state.lock();
            state.is_worker_waking = false;
            queue.run_ready_operations(&mut state);
        });
    }

    fn run_worker(&self) {
        let mut state = self.0.state.lock();
        state.is_worker_waking = false;
        loop {
            self.run_ready_operations(&mut state);
            if !wait_for_work(&mut state) {
                state.worker_count -= 1;
                return;
            }
        }
    }

    fn run_ready_operations(&self, state: &mut MutexGuard<State>) {
        loop {
            if state.is_stalled && state.scheduler.find_oldest_progress().is_none() {
                self.end_stall(state);
            } else if state.can_start_probe() {
                self.run_probe(state);
            } else if let Some(queue) = state.select_queue() {
                self.run_next_operation(state, queue);
            } else {
                return;
            }
        }
    }

    /// Returns the disk to service, or fails it, by the result of a synced write (I9).
    fn end_stall(&self, state: &mut MutexGuard<State>) {
        let worker = thread::current().id();
        (state.scheduler).start_operation(worker, None, Instant::now());
        MutexGuard::unlocked(state, || self.check_writable());
        let check = state.scheduler.finish_operation(worker);
        if self.is_failed() || check.start_time.elapsed() < self.0.stall_timeout {
            state.is_stalled = false;
            tracing::info!(path = %self.0.path.display(), "disk is no longer stalled");
        }
    }

    fn run_next_operation(&self, state: &mut MutexGuard<State>, queue: QueueId) {
        let (worker, start_time) = (thread::current().id(), Instant::now());
        let requests = state.scheduler.get_queue(queue);
        let mut request = requests.pop_front().expect("selected queue is not empty");
        let merged = request.merge_reads(requests);
        state.scheduler.start_operation(worker, queue, start_time);
        if let Work::Read(_, range) = &request.work {
            let cost = compute_transfer_cost(range.end - range.start);
            state.scheduler.charge_operation(worker, cost, start_time);
        }
        self.wake_worker(state);

        let perform = AssertUnwindSafe(|| perform_work(request.work, queue, merged.len() + 1));
        let outputs = match MutexGuard::unlocked(state, || catch_unwind(perform)) {
            Ok(outputs) => outputs.into_iter().map(Ok).collect(),
            Err(panic) => vec![Err(panic)],
        };

        let (operation, end_time) = (state.scheduler.finish_operation(worker), Instant::now());
        let service_time = state.statistics.record_operation(&operation, end_time);
        let build_report = |arrival_time: Instant| IoReport {
            queue_delay: (end_time - arrival_time).saturating_sub(service_time),
            service_time,
            disk: None,
        };
        if let Some(class) = queue {
            let arrival_times = merged.iter().map(|request| request.arrival_time);
            for report in arrival_times
                .chain([request.arrival_time])
                .map(build_report)
            {
                state.statistics.record_request(class, report.queue_delay);
            }
        }
        // Dropping a request or an output can close a file, which takes the lock.
        MutexGuard::unlocked(state, || {
            let others = (merged.into_iter()).map(|request| (request.arrival_time, request.reply));
            let replies = [(request.arrival_time, request.reply)]
                .into_iter()
                .chain(others);
            for ((arrival_time, reply), output) in replies.zip(outputs) {
                if let Some(reply) = reply {
                    reply.send((output, build_report(arrival_time))).ok();
                }
            }
        });
    }
}

/// Returns one output for each of the `request_count` requests that `work` serves. Blocks.
fn perform_work(work: Work, queue: QueueId, request_count: usize) -> Vec<Output> {
    match work {
        Work::Call(function) => vec![function()],
        Work::Read(source, range) => {
            let result = source.read_extent(range, queue != Some(IoClass::ClientRead));
            let results = std::iter::repeat_n(result, request_count);
            results.map(|result| Box::new(result) as Output).collect()
        }
    }
}

/// Returns false if no work arrived within [`IDLE_TIMEOUT`].
fn wait_for_work(state: &mut MutexGuard<State>) -> bool {
    let (worker, deadline) = (thread::current().id(), Instant::now() + IDLE_TIMEOUT);
    state.idle_workers.push(thread::current());
    loop {
        MutexGuard::unlocked(state, || thread::park_timeout(deadline - Instant::now()));
        let mut idle_workers = state.idle_workers.iter();
        let Some(index) = idle_workers.position(|idle| idle.id() == worker) else {
            state.is_worker_waking = false;
            return true;
        };
        if Instant::now() >= deadline {
            state.idle_workers.remove(index);
            return false;
        }
    }
}
