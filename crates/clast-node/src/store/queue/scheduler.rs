//! Decides which operation of one disk starts next. No I/O, and no clock of its own.
//!
//! Shares are counted in *cost*: the time that a hard disk takes for an operation. While the disk is
//! continuously busy, each class accumulates a *deficit*, which is its share of all cost minus its
//! own cost. Client reads go first until a deficit reaches its limit. An idle disk clears the
//! deficits, so below saturation nothing overtakes a read.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use clast_protocol::IoClass;

pub const SEEK_COST: Duration = Duration::from_millis(8);
pub const SYNC_COST: Duration = Duration::from_millis(8);
const BYTES_PER_SECOND: f64 = 220e6;

/// A deep queue in the device lets it shorten its seeks.
pub const MAX_RUNNING_COUNT: usize = 16;
/// The limit on the running operations of a class that uses spare time. One that is behind its
/// share may have twice as many, or longer operations would crowd it out of the device.
const MAX_CLASS_RUNNING_COUNT: usize = 4;
/// The device has spare time if its running operations should take less than this. One operation
/// of a hard disk exceeds it, and several of an SSD do not.
const SPARE_TIME_THRESHOLD: Duration = Duration::from_millis(4);
/// An older operation probably waits for something else than the device, such as a journal commit.
const MAX_EXCLUSIVE_DURATION: Duration = Duration::from_millis(100);
/// How far a deficit can exceed its limit. A class whose operations arrive in bursts needs this to
/// get its share.
const MAX_BURST_COST: Duration = Duration::from_millis(100);

pub fn compute_transfer_cost(length: u64) -> Duration {
    Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND)
}

/// Returns the guaranteed fraction of a saturated disk's time. Client reads get the rest.
fn get_share(class: IoClass) -> f64 {
    match class {
        IoClass::ClientRead => 0.0,
        IoClass::Append | IoClass::Repair => 0.2,
        IoClass::UrgentRepair => 0.35,
        // Scrubbing 20 TB in 30 days takes 5%.
        IoClass::Background => 0.07,
    }
}

/// Returns the deficit at which `class` overtakes client reads.
fn get_deficit_limit(class: IoClass) -> Duration {
    let busy_period = match class {
        IoClass::Append => Duration::from_millis(250),
        _ => Duration::from_millis(1500),
    };
    busy_period.mul_f64(get_share(class))
}

/// `None` is a control operation, such as an open, which goes before every class.
pub type QueueId = Option<IoClass>;

fn get_queue_index(queue: QueueId) -> usize {
    queue.map_or(IoClass::ALL.len(), |class| class as usize)
}

fn iter_shared_classes() -> impl Iterator<Item = IoClass> + Clone {
    (IoClass::ALL.into_iter()).filter(|&class| class != IoClass::ClientRead)
}

/// A running operation. `W` identifies its worker.
pub struct Operation<W> {
    worker: W,
    pub queue: QueueId,
    pub cost: Duration,
    pub start_time: Instant,
    /// When the device last answered it.
    progress_time: Instant,
}

pub struct Scheduler<T, W> {
    queues: [VecDeque<T>; IoClass::ALL.len() + 1],
    deficits: [Duration; IoClass::ALL.len()],
    /// Each class's cost divided by its share. The lowest gets the spare time.
    virtual_times: [Duration; IoClass::ALL.len()],
    current_virtual_time: Duration,
    running: Vec<Operation<W>>,
}

impl<T, W> Default for Scheduler<T, W> {
    fn default() -> Self {
        Self {
            queues: Default::default(),
            deficits: Default::default(),
            virtual_times: Default::default(),
            current_virtual_time: Duration::ZERO,
            running: Vec::new(),
        }
    }
}

impl<T, W: PartialEq> Scheduler<T, W> {
    /// Returns the waiting requests of `queue`, oldest first.
    pub fn get_queue(&mut self, queue: QueueId) -> &mut VecDeque<T> {
        &mut self.queues[get_queue_index(queue)]
    }

    pub fn take_requests(&mut self) -> Vec<T> {
        self.queues.iter_mut().flat_map(std::mem::take).collect()
    }

    /// Returns the earliest time since which a running operation has had no answer.
    pub fn find_oldest_progress(&self) -> Option<Instant> {
        self.running.iter().map(|entry| entry.progress_time).min()
    }

    /// Returns the queue whose first request should start now. `slowdown` is the device's time per
    /// unit of cost.
    pub fn select_queue(&self, now: Instant, slowdown: f64) -> Option<QueueId> {
        if self.running.len() >= MAX_RUNNING_COUNT {
            return None;
        }
        if self.can_start(None, MAX_CLASS_RUNNING_COUNT) {
            return Some(None);
        }
        let get_virtual_time = |class: &IoClass| self.virtual_times[*class as usize];
        let overdue = iter_shared_classes()
            .filter(|&class| self.deficits[class as usize] >= get_deficit_limit(class))
            .filter(|&class| self.can_start(Some(class), 2 * MAX_CLASS_RUNNING_COUNT))
            .min_by_key(get_virtual_time);
        if overdue.is_some() {
            return Some(overdue);
        }
        if self.can_start(Some(IoClass::ClientRead), MAX_RUNNING_COUNT) {
            return Some(Some(IoClass::ClientRead));
        }
        let class = iter_shared_classes()
            .filter(|&class| self.can_start(Some(class), MAX_CLASS_RUNNING_COUNT))
            .min_by_key(get_virtual_time)?;
        self.has_spare_time(now, slowdown).then_some(Some(class))
    }

    fn can_start(&self, queue: QueueId, max_running_count: usize) -> bool {
        let running = self.running.iter().filter(|entry| entry.queue == queue);
        !self.queues[get_queue_index(queue)].is_empty() && running.count() < max_running_count
    }

    fn has_spare_time(&self, now: Instant, slowdown: f64) -> bool {
        let is_recent = |entry: &&Operation<W>| now - entry.start_time < MAX_EXCLUSIVE_DURATION;
        let recent = self.running.iter().filter(is_recent);
        let cost: Duration = recent.map(|entry| entry.cost).sum();
        cost.mul_f64(slowdown) < SPARE_TIME_THRESHOLD
    }

    /// Records that `worker` starts an operation, and charges it one seek.
    pub fn start_operation(&mut self, worker: W, queue: QueueId, now: Instant) {
        if let Some(class) = queue.filter(|&class| class != IoClass::ClientRead) {
            // A class that was idle starts level with the others.
            let time = &mut self.virtual_times[class as usize];
            *time = self.current_virtual_time.max(*time);
            self.current_virtual_time = *time;
        }
        self.running.push(Operation {
            worker,
            queue,
            cost: SEEK_COST,
            start_time: now,
            progress_time: now,
        });
        self.charge_queue(queue, SEEK_COST);
    }

    /// Adds `cost` to the operation of `worker`, if it has one, and restarts its stall timeout.
    pub fn charge_operation(&mut self, worker: W, cost: Duration, now: Instant) {
        if let Some(entry) = self.running.iter_mut().find(|entry| entry.worker == worker) {
            entry.cost += cost;
            entry.progress_time = now;
            let queue = entry.queue;
            self.charge_queue(queue, cost);
        }
    }

    fn charge_queue(&mut self, queue: QueueId, cost: Duration) {
        for class in iter_shared_classes() {
            let deficit = &mut self.deficits[class as usize];
            *deficit += cost.mul_f64(get_share(class));
            if queue == Some(class) {
                *deficit = deficit.saturating_sub(cost);
                self.virtual_times[class as usize] += cost.div_f64(get_share(class));
            }
            *deficit = (get_deficit_limit(class) + MAX_BURST_COST).min(*deficit);
        }
    }

    pub fn finish_operation(&mut self, worker: W) -> Operation<W> {
        let index = self.running.iter().position(|entry| entry.worker == worker);
        let operation = (self.running).swap_remove(index.expect("worker has an operation"));
        if self.running.is_empty() && self.queues.iter().all(VecDeque::is_empty) {
            self.deficits = Default::default();
        }
        operation
    }
}

#[cfg(test)]
mod tests;
