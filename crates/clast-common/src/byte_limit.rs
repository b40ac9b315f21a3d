//! A semaphore whose permits are bytes.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A bound on bytes in use. An item above the bound is admitted alone. Clones share the bound.
#[derive(Clone)]
pub struct ByteLimit {
    semaphore: Arc<Semaphore>,
    capacity: usize,
}

/// Bytes of one [`ByteLimit`], which return to it on drop. The default has none.
#[derive(Default)]
pub struct ByteReservation(Option<OwnedSemaphorePermit>);

impl ByteLimit {
    pub fn new(capacity: usize) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(capacity)),
            capacity,
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.capacity - self.semaphore.available_permits()
    }

    /// Waits for `byte_count` bytes. Callers are served in the order of their arrival.
    pub async fn reserve_bytes(&self, byte_count: usize) -> ByteReservation {
        let permit = Arc::clone(&self.semaphore).acquire_many_owned(self.count_permits(byte_count));
        ByteReservation(Some(permit.await.expect("semaphore is never closed")))
    }

    /// Reserves `byte_count` bytes if that needs no waiting.
    pub fn try_reserve_bytes(&self, byte_count: usize) -> Option<ByteReservation> {
        let mut reservation = ByteReservation::default();
        self.try_grow_reservation(&mut reservation, byte_count)
            .then_some(reservation)
    }

    /// Grows `reservation`, which must be empty or of this limit, to at least `total_bytes`.
    /// Returns false and leaves it unchanged if that would need waiting.
    pub fn try_grow_reservation(
        &self,
        reservation: &mut ByteReservation,
        total_bytes: usize,
    ) -> bool {
        let reserved_count = (reservation.0.as_ref()).map_or(0, OwnedSemaphorePermit::num_permits);
        let missing_count = self
            .count_permits(total_bytes)
            .saturating_sub(reserved_count as u32);
        if missing_count == 0 {
            return true;
        }
        let Ok(permit) = Arc::clone(&self.semaphore).try_acquire_many_owned(missing_count) else {
            return false;
        };
        match &mut reservation.0 {
            Some(reserved) => reserved.merge(permit),
            None => reservation.0 = Some(permit),
        }
        true
    }

    fn count_permits(&self, byte_count: usize) -> u32 {
        byte_count.min(self.capacity).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_grows_by_the_difference_or_not_at_all() {
        let limit = ByteLimit::new(100);
        let _other = limit.try_reserve_bytes(30).unwrap();
        let mut reservation = limit.try_reserve_bytes(40).unwrap();
        assert!(!limit.try_grow_reservation(&mut reservation, 71));
        assert_eq!(limit.get_used_bytes(), 70);
        assert!(limit.try_grow_reservation(&mut reservation, 70));
        assert!(limit.try_grow_reservation(&mut reservation, 10));
        assert_eq!(limit.get_used_bytes(), 100);
        drop(reservation);
        assert_eq!(limit.get_used_bytes(), 30);
    }

    #[tokio::test]
    async fn item_above_the_capacity_is_admitted_alone() {
        let limit = ByteLimit::new(100);
        let small = limit.reserve_bytes(1).await;
        let mut large = Box::pin(limit.reserve_bytes(1000));
        assert!(futures::poll!(&mut large).is_pending());
        drop(small);
        let _large = large.await;
        assert!(limit.try_reserve_bytes(1).is_none());
    }
}
