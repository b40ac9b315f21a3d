//! The allocator, and when memory returns to the operating system.

use std::time::Duration;

use mimalloc::MiMalloc;
use rustix::thread::disable_transparent_huge_pages;

const TRIM_INTERVAL: Duration = Duration::from_secs(5);

/// glibc keeps freed memory in one arena per thread, which doubles the memory of a gateway.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Chooses whether new memory may be in huge pages. They make a gateway's reads 5% cheaper, and add
/// 9 MiB to an idle node.
pub fn allow_huge_pages(is_allowed: bool) {
    // An emulator or a sandbox may refuse the call, which only costs memory.
    disable_transparent_huge_pages(!is_allowed).ok();
}

/// Frees unused buffers, and makes the allocator release free pages even if the process is idle.
pub async fn trim_periodically() {
    loop {
        tokio::time::sleep(TRIM_INTERVAL).await;
        clast_codec::trim_buffer_pool();
        mimalloc::collect(false);
    }
}
