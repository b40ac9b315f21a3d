//! Limits the memory of the indices that a gateway is building.
//!
//! The size of an index is unknown until its content has arrived, so a reservation grows with it.
//! Nothing waits for memory, because an upload would meanwhile hold the write memory that others need
//! to finish. Instead, one index at a time may be outside the budget, so that some request succeeds.

use bytes::Bytes;
use clast_mseed::{FileIndex, IndexLimitError, Indexer};
use clast_stripes::write::{IndexError, IndexTooLarge};
use parking_lot::Mutex;

const BUDGET_BYTES: usize = 192 << 20;
/// An index up to this size needs no reservation, so small uploads and other formats are never refused.
const UNRESERVED_BYTES: usize = 256 << 10;

/// The memory that the indices of all uploads, completions and reindexing requests of a process share.
pub(crate) static INDEX_BUDGET: IndexBudget = IndexBudget::new(BUDGET_BYTES);

pub(crate) struct IndexBudget(Mutex<BudgetState>);

struct BudgetState {
    free_bytes: usize,
    has_exempt_index: bool,
}

impl IndexBudget {
    const fn new(free_bytes: usize) -> Self {
        Self(Mutex::new(BudgetState {
            free_bytes,
            has_exempt_index: false,
        }))
    }

    pub(crate) fn create_reservation(&'static self) -> IndexReservation {
        IndexReservation {
            budget: self,
            byte_count: 0,
            is_exempt: false,
        }
    }
}

/// The memory of one index. Dropping it releases that.
pub(crate) struct IndexReservation {
    budget: &'static IndexBudget,
    byte_count: usize,
    is_exempt: bool,
}

impl IndexReservation {
    /// Sets the reservation to `size` bytes. After a failure it is empty.
    pub fn resize(&mut self, size: usize) -> Result<(), IndexError> {
        let mut state = self.budget.0.lock();
        state.free_bytes += std::mem::take(&mut self.byte_count);
        state.has_exempt_index &= !std::mem::take(&mut self.is_exempt);
        let byte_count = size.saturating_sub(UNRESERVED_BYTES);
        if byte_count <= state.free_bytes {
            state.free_bytes -= byte_count;
            self.byte_count = byte_count;
        } else if state.has_exempt_index {
            return Err(IndexError::Overloaded);
        } else {
            (state.has_exempt_index, self.is_exempt) = (true, true);
        }
        Ok(())
    }

    /// Keeps the reservation, at the size of the `encoded` index, for as long as that exists.
    pub fn attach_to(mut self, encoded: Vec<u8>) -> Result<Bytes, IndexError> {
        self.resize(encoded.capacity())?;
        Ok(Bytes::from_owner(ReservedBytes {
            encoded,
            _reservation: self,
        }))
    }
}

impl Drop for IndexReservation {
    fn drop(&mut self) {
        self.resize(0).expect("an empty reservation fits");
    }
}

struct ReservedBytes {
    encoded: Vec<u8>,
    _reservation: IndexReservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.encoded
    }
}

/// An [`Indexer`] that discards its index once that exceeds the budget.
pub(crate) struct BudgetedIndexer(Option<(Indexer, IndexReservation)>);

impl BudgetedIndexer {
    pub fn new(indexer: Indexer, budget: &'static IndexBudget) -> Self {
        Self(Some((indexer, budget.create_reservation())))
    }

    pub fn push_bytes(&mut self, bytes: &[u8]) -> Result<(), IndexError> {
        let (indexer, reservation) = self.0.as_mut().ok_or(IndexError::Overloaded)?;
        indexer.push(bytes);
        (reservation.resize(indexer.get_memory_size())).inspect_err(|_| self.0 = None)
    }

    pub fn finish_index(self) -> Result<(FileIndex, IndexReservation), IndexError> {
        let (indexer, reservation) = self.0.ok_or(IndexError::Overloaded)?;
        Ok((indexer.finish().map_err(convert_limit_error)?, reservation))
    }
}

pub(crate) fn convert_limit_error(error: IndexLimitError) -> IndexError {
    IndexError::TooLarge(IndexTooLarge(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Indexes `channel_count` records of 128 bytes, each of which has its own station.
    fn start_index(budget: &'static IndexBudget, channel_count: usize) -> BudgetedIndexer {
        let mut indexer = BudgetedIndexer::new(Indexer::default(), budget);
        for station in 0..channel_count {
            let mut record = format!("000001D {station:05}  HHZXX").into_bytes();
            record.extend([7, 232, 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 1]);
            record.extend([
                0, 0, 0, 1, 0, 0, 0, 0, 0, 64, 0, 48, 3, 232, 0, 0, 3, 1, 7, 0,
            ]);
            record.resize(128, 0);
            indexer.push_bytes(&record).ok();
        }
        indexer
    }

    #[test]
    fn indices_beyond_the_budget_are_refused_except_one() {
        static BUDGET: IndexBudget = IndexBudget::new(1 << 20);
        let [reserved, exempt, refused, small] =
            [1500, 5000, 1500, 100].map(|channel_count| start_index(&BUDGET, channel_count));
        assert!(matches!(
            refused.finish_index(),
            Err(IndexError::Overloaded)
        ));
        for (indexer, expected) in [(reserved, 1500), (exempt, 5000), (small, 100)] {
            assert_eq!(indexer.finish_index().unwrap().0.series.len(), expected);
        }
        let state = BUDGET.0.lock();
        assert_eq!((state.free_bytes, state.has_exempt_index), (1 << 20, false));
    }

    #[test]
    fn encoded_index_keeps_its_reservation() {
        static BUDGET: IndexBudget = IndexBudget::new(0);
        let attach_bytes = || BUDGET.create_reservation().attach_to(vec![0; 1 << 20]);
        let encoded = attach_bytes().unwrap();
        assert!(attach_bytes().is_err());
        drop(encoded);
        assert!(attach_bytes().is_ok());
    }
}
