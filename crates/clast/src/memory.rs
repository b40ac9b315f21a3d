//! The allocator, and when memory returns to the operating system.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mimalloc::MiMalloc;
use mimalloc::sys::mi_option_arena_purge_min_size;
use rustix::thread::disable_transparent_huge_pages;

const TRIM_INTERVAL: Duration = Duration::from_secs(5);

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

/// Frees unused buffers, and asks each thread to trim its heap.
pub async fn trim_periodically() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        clast_codec::trim_buffer_pool();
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
