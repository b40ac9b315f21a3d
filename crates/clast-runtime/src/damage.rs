//! Reports of damaged records, from the code that reads them to the task that commits them.

use std::ops::Range;

use clast_planner::SlotFileId;
use tokio::sync::mpsc;

/// A range of a slot file that failed verification.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamageReport {
    /// The slot file that was read.
    pub file: SlotFileId,
    /// The range, in record space and on record boundaries.
    pub range: Range<u64>,
    /// Whether the node answered with an error, which is not a lie, instead of an invalid record.
    pub is_read_error: bool,
}

const QUEUE_CAPACITY: usize = 1024;

/// The sending end of the queue of damage reports.
#[derive(Clone)]
pub struct DamageReporter(mpsc::Sender<DamageReport>);

impl DamageReporter {
    /// Returns both ends of a new queue.
    pub fn create_queue() -> (Self, mpsc::Receiver<DamageReport>) {
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        (Self(sender), receiver)
    }

    /// Queues `report` to be committed to the volume table. Never blocks.
    pub fn report_damage(&self, report: DamageReport) {
        // The next read or audit of the range repeats a report that is dropped here.
        if let Err(error) = self.0.try_send(report) {
            tracing::debug!(%error, "dropped a damage report");
        }
    }
}
