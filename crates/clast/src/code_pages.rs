//! Maps the program's code with huge pages.
//!
//! A request runs a little code in each of about a hundred pages, and after a context switch each
//! of them misses the TLB. Huge pages, which all processes of a machine share, save a quarter of a
//! node's user time.

#![allow(unsafe_code)]

use std::ffi::c_int;

const HUGE_PAGE_SIZE: usize = 2 << 20;
const MADV_COLLAPSE: c_int = 25;

// The linker puts this section after `.text`. Its alignment makes addresses congruent to file
// offsets, and makes lld pad the code to a huge page boundary.
std::arch::global_asm!(
    ".pushsection .text_end, \"ax\"",
    ".balign {alignment}",
    ".globl clast_text_end",
    "clast_text_end: .long 0",
    ".popsection",
    alignment = const HUGE_PAGE_SIZE,
);

unsafe extern "C" {
    /// The entry point, at the start of `.text`.
    static _start: u8;
    static clast_text_end: u8;
}

/// Has no effect if the kernel or the program's file system does not support it.
pub fn map_code_with_huge_pages() {
    let end = &raw const clast_text_end;
    let length = end.addr().saturating_sub((&raw const _start).addr());
    let length = length - length % HUGE_PAGE_SIZE;
    let start = end.wrapping_sub(length).cast_mut().cast();
    // SAFETY: `MADV_COLLAPSE` changes neither the content nor the protection of any memory.
    unsafe { libc::madvise(start, length, MADV_COLLAPSE) };
}
