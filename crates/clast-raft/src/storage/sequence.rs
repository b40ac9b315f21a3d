//! Numbers the write batches of a keyspace, so that a lost batch shows when the store is opened.
//!
//! Each batch writes its number to a ring of rows in its own keyspace, so the row is flushed,
//! replayed or lost together with the batch. The rows are local to the replica, and a program that
//! does not write them leaves the numbers consecutive.

use fjall::{Keyspace, OwnedWriteBatch};

use super::StoreError;

/// Exceeds the number of batches in the five memtables that a keyspace can have, which are the
/// batches that exist only in journals.
const RING_LENGTH: u64 = 1 << 18;

pub(super) const LOG_RING_PREFIX: &[u8] = b"batch/";
/// Among the Raft layer's rows, which no state machine scans.
pub(super) const STATE_RING_PREFIX: &[u8] = b"\0batch/";

pub(super) struct BatchSequence {
    keyspace: Keyspace,
    prefix: &'static [u8],
    batch_count: u64,
}

impl BatchSequence {
    /// Reads the ring under `prefix`, and fails if it lacks a batch before the last one.
    pub(super) fn open(keyspace: Keyspace, prefix: &'static [u8]) -> Result<Self, StoreError> {
        let (mut first_number, mut batch_count, mut row_count) = (u64::MAX, 0, 0);
        for row in keyspace.prefix(prefix) {
            let bytes = (*row.value()?).try_into();
            let number = u64::from_be_bytes(
                bytes.map_err(|error| StoreError::Corrupt(format!("batch number: {error}")))?,
            );
            first_number = first_number.min(number);
            batch_count = batch_count.max(number.saturating_add(1));
            row_count += 1;
        }
        if row_count != batch_count.min(RING_LENGTH) || first_number < batch_count - row_count {
            return Err(StoreError::Corrupt(format!(
                "keyspace {} has lost some of its {batch_count} write batches",
                keyspace.name()
            )));
        }
        Ok(Self {
            keyspace,
            prefix,
            batch_count,
        })
    }

    pub(super) fn get_batch_count(&self) -> u64 {
        self.batch_count
    }

    /// Commits `batch`, which writes only to this keyspace, under the next number.
    pub(super) fn commit_batch(&mut self, mut batch: OwnedWriteBatch) -> Result<(), StoreError> {
        let key = [self.prefix, &(self.batch_count % RING_LENGTH).to_be_bytes()].concat();
        batch.insert(&self.keyspace, key, self.batch_count.to_be_bytes());
        batch.commit()?;
        self.batch_count += 1;
        Ok(())
    }
}
