//! Recycled, page-aligned buffers.
//!
//! An allocator returns large blocks to the operating system, so a new 128 KiB buffer costs 32 page
//! faults and as many page clears: more than computing its contents. A recycled buffer is already
//! mapped and initialized, so it can be handed out as `&mut [u8]` at no cost.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

const ALIGNMENT: usize = 4096;
/// Size classes per power of two, which limits unused capacity to a quarter of the length.
const CLASSES_PER_DOUBLING: usize = 4;

/// A thread-safe pool of [`Buffer`]s. Clones share one pool.
#[derive(Clone)]
pub struct BufferPool(Arc<Mutex<FreeLists>>);

struct FreeLists {
    /// Idle allocations by their length.
    allocations: BTreeMap<usize, Vec<Vec<u8>>>,
    idle_bytes: usize,
    max_idle_bytes: usize,
}

impl FreeLists {
    fn pop_allocation(&mut self, size: usize) -> Option<Vec<u8>> {
        let allocation = self.allocations.get_mut(&size)?.pop()?;
        self.idle_bytes -= size;
        Some(allocation)
    }

    /// Stores `allocation`, and returns the allocations evicted to stay within `max_idle_bytes`.
    /// Other size classes are evicted first, so that the pool follows a change of workload.
    fn push_allocation(&mut self, allocation: Vec<u8>) -> Vec<Vec<u8>> {
        let size = allocation.len();
        if size > self.max_idle_bytes {
            return vec![allocation];
        }
        self.idle_bytes += size;
        self.allocations.entry(size).or_default().push(allocation);
        let mut evicted = Vec::new();
        while self.idle_bytes > self.max_idle_bytes {
            let other_class = self
                .allocations
                .iter()
                .rfind(|(class, list)| **class != size && !list.is_empty());
            let evicted_size = other_class.map_or(size, |(class, _)| *class);
            evicted.extend(self.pop_allocation(evicted_size));
        }
        evicted
    }
}

impl BufferPool {
    /// Creates an empty pool that retains at most `max_idle_bytes` of unused buffers.
    pub fn new(max_idle_bytes: usize) -> Self {
        Self(Arc::new(Mutex::new(FreeLists {
            allocations: BTreeMap::new(),
            idle_bytes: 0,
            max_idle_bytes,
        })))
    }

    /// Returns a buffer of `length` bytes, aligned to 4096.
    ///
    /// It may contain bytes from an earlier use of this pool, so overwrite all of it.
    pub fn acquire(&self, length: usize) -> Buffer {
        let class_step = (length.next_power_of_two() / (2 * CLASSES_PER_DOUBLING)).max(ALIGNMENT);
        let size = length.next_multiple_of(class_step) + ALIGNMENT;
        let recycled = self.0.lock().pop_allocation(size);
        let allocation = recycled.unwrap_or_else(|| vec![0; size]);
        let start = allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        Buffer {
            allocation,
            start,
            length,
            pool: self.clone(),
        }
    }

    /// Returns `count` buffers of `length` bytes, after `fill` has overwritten them.
    pub(crate) fn fill_buffers(
        &self,
        count: usize,
        length: usize,
        fill: impl FnOnce(&mut [&mut [u8]]),
    ) -> Vec<Bytes> {
        let mut buffers: Vec<Buffer> = (0..count).map(|_| self.acquire(length)).collect();
        fill(&mut Vec::from_iter(
            buffers.iter_mut().map(Buffer::deref_mut),
        ));
        buffers.into_iter().map(Buffer::into_bytes).collect()
    }

    /// The total size of the unused buffers that the pool retains.
    pub fn idle_bytes(&self) -> usize {
        self.0.lock().idle_bytes
    }

    /// Frees all unused buffers.
    pub fn clear(&self) {
        let mut free_lists = self.0.lock();
        free_lists.allocations.clear();
        free_lists.idle_bytes = 0;
    }
}

impl fmt::Debug for BufferPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("BufferPool")
            .field("idle_bytes", &self.idle_bytes())
            .finish()
    }
}

/// A byte buffer that returns to its [`BufferPool`] when dropped.
pub struct Buffer {
    allocation: Vec<u8>,
    start: usize,
    length: usize,
    pool: BufferPool,
}

impl Buffer {
    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Converts without copying. The buffer returns to its pool when the last clone is dropped.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..][..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..][..self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Buffer")
            .field("length", &self.length)
            .finish()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let allocation = std::mem::take(&mut self.allocation);
        // The binding frees the evicted allocations after the lock is released.
        let _evicted = self.pool.0.lock().push_allocation(allocation);
    }
}
