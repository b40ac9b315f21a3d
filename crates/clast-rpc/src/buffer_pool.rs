//! A process-wide pool of payload buffers.
//!
//! Allocators return fragment-sized blocks to the kernel, so each new one costs a page fault and a
//! zeroing per 4 KiB. The pool reuses the most recently freed buffer of a size class, and empties
//! itself after a delay so that an idle process holds no buffers and runs no timer.

use std::{
    collections::BTreeMap,
    mem,
    ops::{Deref, DerefMut},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;

const MIN_POOLED_CAPACITY: usize = 16 << 10;
const MAX_POOLED_BYTES: usize = 96 << 20;
const SIZE_CLASSES_PER_DOUBLING: usize = 16;
const RELEASE_DELAY: Duration = Duration::from_secs(5);

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

struct Pool {
    buffers_by_capacity: BTreeMap<usize, Vec<Vec<u8>>>,
    byte_count: usize,
    is_release_scheduled: bool,
}

impl Pool {
    const fn new() -> Self {
        Self {
            buffers_by_capacity: BTreeMap::new(),
            byte_count: 0,
            is_release_scheduled: false,
        }
    }

    fn pop_buffer(&mut self, capacity: usize) -> Option<Vec<u8>> {
        let buffer = self.buffers_by_capacity.get_mut(&capacity)?.pop()?;
        self.byte_count -= capacity;
        Some(buffer)
    }
}

/// Empties the pool when dropped, which also happens if its runtime shuts down first.
struct ReleaseGuard;

impl Drop for ReleaseGuard {
    fn drop(&mut self) {
        let _freed_after_unlock = mem::replace(&mut *POOL.lock(), Pool::new());
    }
}

/// A `Vec<u8>` whose allocation is recycled when it is dropped on a Tokio runtime.
pub struct PooledBuffer(Vec<u8>);

impl PooledBuffer {
    /// Returns an empty buffer with room for at least `capacity` bytes.
    pub fn with_capacity(capacity: usize) -> Self {
        if capacity < MIN_POOLED_CAPACITY {
            return Self(Vec::with_capacity(capacity));
        }
        let class_step = (1 << capacity.ilog2()) / SIZE_CLASSES_PER_DOUBLING;
        let capacity = capacity.next_multiple_of(class_step);
        let recycled = POOL.lock().pop_buffer(capacity);
        Self(recycled.unwrap_or_else(|| Vec::with_capacity(capacity)))
    }

    /// Returns a buffer of `length` zero bytes.
    pub fn zeroed(length: usize) -> Self {
        let mut buffer = Self::with_capacity(length);
        buffer.resize(length, 0);
        buffer
    }

    /// Converts the buffer without copying. It is recycled when its last slice is dropped.
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let capacity = self.0.capacity();
        if capacity < MIN_POOLED_CAPACITY {
            return;
        }
        let Ok(runtime) = Handle::try_current() else {
            return;
        };
        let mut pool = POOL.lock();
        if pool.byte_count + capacity > MAX_POOLED_BYTES {
            return;
        }
        self.0.clear();
        pool.byte_count += capacity;
        pool.buffers_by_capacity
            .entry(capacity)
            .or_default()
            .push(mem::take(&mut self.0));
        let was_release_scheduled = mem::replace(&mut pool.is_release_scheduled, true);
        drop(pool);
        if !was_release_scheduled {
            let guard = ReleaseGuard;
            runtime.spawn(async move {
                tokio::time::sleep(RELEASE_DELAY).await;
                drop(guard);
            });
        }
    }
}

impl Deref for PooledBuffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
