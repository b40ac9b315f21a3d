//! Recycled, page-aligned buffers from one pool per process.
//!
//! Safe code must zero a new buffer, and its pages may have to be mapped first, which costs more
//! than computing its contents. A recycled buffer is already mapped and initialized, and the most
//! recently freed one is likely to be in a CPU cache.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::{fmt, mem};

use bytes::Bytes;
use parking_lot::Mutex;

const ALIGNMENT: usize = 4096;
/// Size classes per power of two, as in the allocator, which would round up finer ones.
const CLASSES_PER_DOUBLING: usize = 4;
const MAX_CLASS_STEP: usize = 128 << 10;
/// Smaller requests take only allocations of their own size class.
const MIN_INEXACT_SIZE: usize = 192 << 10;

static POOL: Mutex<Pool> = Mutex::new(Pool::new(PoolLimits {
    max_idle_bytes: 224 << 20,
    max_size_ratio: 1,
}));

/// Which buffers a pool keeps, and for which requests.
#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    /// The total size of the idle buffers.
    pub max_idle_bytes: usize,
    /// A large request may take an idle buffer of this many times its size. Above 1,
    /// [`Buffer::get_allocation_size`] is only a lower bound.
    pub max_size_ratio: usize,
}

struct Pool {
    classes_by_size: BTreeMap<usize, SizeClass>,
    idle_bytes: usize,
    limits: PoolLimits,
    acquired_bytes: u64,
}

#[derive(Default)]
struct SizeClass {
    /// A stack of idle allocations.
    allocations: Vec<Vec<u8>>,
    /// The lowest height of the stack since the last trim.
    unused_count: usize,
}

impl Pool {
    const fn new(limits: PoolLimits) -> Self {
        Self {
            classes_by_size: BTreeMap::new(),
            idle_bytes: 0,
            limits,
            acquired_bytes: 0,
        }
    }

    /// Removes the smallest idle allocation that suits a request for `size` bytes.
    fn pop_best_fit(&mut self, size: usize) -> Option<Vec<u8>> {
        self.acquired_bytes += size as u64;
        let ratio = if size < MIN_INEXACT_SIZE {
            1
        } else {
            self.limits.max_size_ratio
        };
        let mut classes = self.classes_by_size.range(size..=ratio * size);
        let (&size, _) = classes.find(|(_, class)| !class.allocations.is_empty())?;
        self.pop_allocation(size)
    }

    fn pop_allocation(&mut self, size: usize) -> Option<Vec<u8>> {
        let class = self.classes_by_size.get_mut(&size)?;
        let allocation = class.allocations.pop()?;
        class.unused_count = class.unused_count.min(class.allocations.len());
        self.idle_bytes -= size;
        Some(allocation)
    }

    /// Stores `allocation`, and returns the allocations evicted to stay within `max_idle_bytes`.
    /// Other size classes are evicted first, so that the pool follows a change of workload.
    fn push_allocation(&mut self, allocation: Vec<u8>) -> Vec<Vec<u8>> {
        let size = allocation.len();
        if size > self.limits.max_idle_bytes {
            return vec![allocation];
        }
        self.idle_bytes += size;
        let class = self.classes_by_size.entry(size).or_default();
        class.allocations.push(allocation);
        let mut evicted = Vec::new();
        while self.idle_bytes > self.limits.max_idle_bytes {
            let other_class = self
                .classes_by_size
                .iter()
                .rfind(|(other_size, class)| **other_size != size && !class.allocations.is_empty());
            let evicted_size = other_class.map_or(size, |(other_size, _)| *other_size);
            evicted.extend(self.pop_allocation(evicted_size));
        }
        evicted
    }

    /// Removes the allocations that have been idle since the previous call.
    fn take_unused_allocations(&mut self) -> Vec<Vec<u8>> {
        let mut unused = Vec::new();
        for (size, class) in &mut self.classes_by_size {
            self.idle_bytes -= size * class.unused_count;
            unused.extend(class.allocations.drain(..class.unused_count));
            class.unused_count = class.allocations.len();
        }
        unused
    }

    fn take_classes(&mut self) -> BTreeMap<usize, SizeClass> {
        self.idle_bytes = 0;
        mem::take(&mut self.classes_by_size)
    }
}

/// Replaces the limits of this process's pool.
pub fn set_buffer_pool_limits(limits: PoolLimits) {
    POOL.lock().limits = limits;
}

/// Frees the buffers that have been idle since the previous call.
pub fn trim_buffer_pool() {
    let _freed_after_unlock = POOL.lock().take_unused_allocations();
}

/// Frees every idle buffer.
pub fn clear_buffer_pool() {
    let _freed_after_unlock = POOL.lock().take_classes();
}

/// Returns the total size of the buffers that this process has acquired.
pub fn count_acquired_bytes() -> u64 {
    POOL.lock().acquired_bytes
}

/// Returns `count` buffers of `length` bytes, after `fill` has overwritten them.
pub fn fill_buffers(
    count: usize,
    length: usize,
    fill: impl FnOnce(&mut [&mut [u8]]),
) -> Vec<Bytes> {
    let mut buffers: Vec<Buffer> = (0..count).map(|_| Buffer::acquire(length)).collect();
    fill(&mut Vec::from_iter(
        buffers.iter_mut().map(Buffer::deref_mut),
    ));
    buffers.into_iter().map(Buffer::into_bytes).collect()
}

/// A byte buffer that returns to the pool when dropped.
pub struct Buffer {
    allocation: Vec<u8>,
    start: usize,
    length: usize,
}

impl Buffer {
    /// Returns a buffer of `length` bytes, aligned to 4096.
    ///
    /// It may contain bytes from an earlier use, so overwrite all of it.
    pub fn acquire(length: usize) -> Self {
        let size = Self::get_allocation_size(length);
        let recycled = POOL.lock().pop_best_fit(size);
        let allocation = recycled.unwrap_or_else(|| vec![0; size]);
        let start = allocation.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        Self {
            allocation,
            start,
            length,
        }
    }

    /// Returns the memory that a buffer of `length` bytes occupies.
    pub fn get_allocation_size(length: usize) -> usize {
        let size = length + ALIGNMENT;
        let class_step = size.next_power_of_two() / (2 * CLASSES_PER_DOUBLING);
        size.next_multiple_of(class_step.min(MAX_CLASS_STEP))
    }

    /// Shortens the buffer to at most `length` bytes.
    pub fn truncate(&mut self, length: usize) {
        self.length = self.length.min(length);
    }

    /// Converts without copying. The buffer returns to the pool when the last clone is dropped.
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
        let _freed_after_unlock = POOL.lock().push_allocation(mem::take(&mut self.allocation));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 1 << 20;

    fn create_pool(max_idle_bytes: usize) -> Pool {
        Pool::new(PoolLimits {
            max_idle_bytes,
            max_size_ratio: 3,
        })
    }

    #[test]
    fn buffers_have_the_requested_length_and_page_alignment() {
        for length in [0, 1, 4095, 4096, 4097, 131_072, 131_073, 3_000_000] {
            let mut buffer = Buffer::acquire(length);
            assert_eq!((buffer.len(), buffer.as_ptr().addr() % 4096), (length, 0));
            buffer.truncate(100);
            assert_eq!(buffer.into_bytes().len(), length.min(100));
        }
    }

    /// No other test of this executable uses the size class.
    #[test]
    fn buffer_is_recycled_unzeroed_after_its_last_slice_is_dropped() {
        let mut buffer = Buffer::acquire(7_100_000);
        buffer.fill(7);
        let slice = buffer.into_bytes().slice(10..20);
        assert_eq!(Buffer::acquire(7_100_000)[0], 0);
        drop(slice);
        assert!(Buffer::acquire(7_090_000).iter().all(|&byte| byte == 7));
    }

    #[test]
    fn full_pool_evicts_other_sizes_and_stays_within_its_limit() {
        let mut pool = create_pool(LIMIT);
        for _ in 0..500 {
            pool.push_allocation(vec![0; 8192]);
        }
        assert_eq!(pool.idle_bytes, LIMIT);
        pool.push_allocation(vec![9; 200_000]);
        pool.push_allocation(vec![0; 2 * LIMIT]);
        assert!(pool.idle_bytes <= LIMIT);
        assert_eq!(pool.pop_allocation(200_000).unwrap()[0], 9);
    }

    #[test]
    fn only_large_requests_take_a_larger_allocation() {
        let mut pool = create_pool(2 * LIMIT);
        for size in [16 << 10, 300 << 10, 600 << 10, 1000 << 10] {
            pool.push_allocation(vec![0; size]);
        }
        let sizes = [8, 200, 200, 200].map(|size| Some(pool.pop_best_fit(size << 10)?.len() >> 10));
        assert_eq!(sizes, [None, Some(300), Some(600), None]);
    }

    #[test]
    fn trimming_removes_only_allocations_that_stayed_idle() {
        let mut pool = create_pool(LIMIT);
        pool.push_allocation(vec![1]);
        pool.push_allocation(vec![2]);
        assert!(pool.take_unused_allocations().is_empty());
        let reused = pool.pop_allocation(1).unwrap();
        pool.push_allocation(reused);
        assert_eq!(pool.take_unused_allocations(), [[1]]);
        assert_eq!(pool.take_unused_allocations(), [[2]]);
        assert_eq!(pool.idle_bytes, 0);
    }
}
