//! The allocator, and when memory returns to the operating system.
//!
//! A busy process keeps its free buffers. Mapping them again can cost more than the requests that
//! need them, which prolongs the backlog that caused the need. journal/read-tail.md has the measurements.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clast_buffer::{
    PoolLimits, clear_buffer_pool, count_acquired_bytes, set_buffer_pool_limits, trim_buffer_pool,
};
use mimalloc::MiMalloc;
use mimalloc::sys::{
    mi_option_arena_purge_immediate_size, mi_option_arena_purge_min_size, mi_option_purge_delay,
};
use rustix::thread::disable_transparent_huge_pages;

pub const NODE_BUFFER_POOL_SIZE: ByteSize = ByteSize::mib(160);
/// A server that acquires fewer buffer bytes in one [`TRIM_INTERVAL`] releases all free buffers.
const IDLE_ACQUISITION_THRESHOLD: u64 = 1 << 20;
const TRIM_INTERVAL: Duration = Duration::from_secs(10);
/// A busier server releases the buffers that were free for this long.
const RETENTION_DURATION: Duration = Duration::from_mins(2);

/// glibc keeps freed memory in one arena per thread, which doubles the memory of a gateway.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

static TRIM_COUNT: AtomicU64 = AtomicU64::new(0);

/// Chooses whether new memory may be in huge pages. They make a gateway's reads 5% cheaper, and add
/// 9 MiB to an idle node.
pub fn allow_huge_pages(is_allowed: bool) {
    // An emulator or a sandbox may refuse the call, which only costs memory.
    disable_transparent_huge_pages(!is_allowed).ok();
    // With 0, the allocator releases only whole huge pages.
    let min_purge_kibibytes = if is_allowed { 0 } else { 64 };
    mimalloc::option_set(mi_option_arena_purge_min_size, min_purge_kibibytes);
}

/// Configures a node, of which one machine may run many.
pub fn configure_node_memory(buffer_pool_size: ByteSize) {
    allow_huge_pages(false);
    // A burst of repair starts dozens of threads, each with its own sparsely used allocator pages of
    // 512 KiB. Taken from freed memory that is still mapped, those would be resident in full.
    mimalloc::option_set(mi_option_arena_purge_immediate_size, 512);
    // Batches vary in length, and would otherwise map new pages for every size class.
    set_buffer_pool_limits(PoolLimits {
        max_idle_bytes: buffer_pool_size.0 as usize,
        max_size_ratio: 3,
    });
}

/// Keeps freed memory mapped in a client, whose HTTP buffers do not come from the buffer pool.
pub fn configure_client_memory() {
    mimalloc::option_set(mi_option_purge_delay, RETENTION_DURATION.as_millis() as _);
}

/// Frees unused buffers, and asks each thread to trim its heap.
pub async fn trim_periodically() {
    let mut trim_time = Instant::now();
    loop {
        let previous_bytes = count_acquired_bytes();
        tokio::time::sleep(TRIM_INTERVAL).await;
        if count_acquired_bytes() - previous_bytes < IDLE_ACQUISITION_THRESHOLD {
            clear_buffer_pool();
        } else if trim_time.elapsed() >= RETENTION_DURATION {
            trim_buffer_pool();
            trim_time = Instant::now();
        }
        TRIM_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// Releases the calling thread's free pages, once per [`TRIM_INTERVAL`]. No other thread can.
pub fn trim_thread_heap() {
    thread_local!(static LAST_TRIM_COUNT: Cell<u64> = const { Cell::new(0) });
    let trim_count = TRIM_COUNT.load(Ordering::Relaxed);
    if LAST_TRIM_COUNT.replace(trim_count) != trim_count {
        mimalloc::collect(true);
    }
}
