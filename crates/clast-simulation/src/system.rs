//! Replaces the functions of the C library through which time, randomness and the number of cores
//! enter the program. The linker prefers these definitions, so they cover the standard library,
//! tokio and `rand` without any change to the simulated code.
//!
//! Only the thread that has called [`start_simulation`] is affected.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use libc::{c_int, c_uint};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The Unix time at which every schedule starts.
const START_SECONDS: i64 = 1_800_000_000;

thread_local! {
    static TIME: Cell<Option<Duration>> = const { Cell::new(None) };
    static CLOCK_OFFSET_SECONDS: Cell<i64> = const { Cell::new(0) };
    static ENTROPY: RefCell<Option<StdRng>> = const { RefCell::new(None) };
    static IDLE_WAKER: Cell<Option<Waker>> = const { Cell::new(None) };
    static IDLE_TIMEOUT_MS: Cell<Option<c_int>> = const { Cell::new(None) };
}

/// Must precede this thread's first `HashMap` and its first use of `rand`, which cache their entropy.
pub fn start_simulation(seed: u64) {
    TIME.set(Some(Duration::ZERO));
    ENTROPY.set(Some(StdRng::seed_from_u64(!seed)));
}

/// Exits without the destructors of thread-local variables, which would drop all processes.
pub fn exit_immediately(status: c_int) -> ! {
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(status) }
}

/// Returns the virtual time since the start of the simulation.
pub fn get_time() -> Duration {
    TIME.get().unwrap_or_default()
}

/// Sets the virtual time, and the error of the wall clock.
pub fn set_clocks(time: Duration, offset_seconds: i64) {
    TIME.set(Some(time));
    CLOCK_OFFSET_SECONDS.set(offset_seconds);
}

/// Completes when the current runtime has no runnable task, with the time until its next timer.
pub async fn wait_until_idle() -> Option<Duration> {
    let timeout_ms = poll_fn(|context| {
        IDLE_WAKER.set(Some(context.waker().clone()));
        IDLE_TIMEOUT_MS.take().map_or(Poll::Pending, Poll::Ready)
    });
    timeout_ms.await.try_into().ok().map(Duration::from_millis)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, output: *mut libc::timespec) -> c_int {
    let Some(time) = TIME.get() else {
        // SAFETY: the system call has the contract of this function.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, output) } as c_int;
    };
    let offset_seconds = match clock {
        libc::CLOCK_REALTIME => CLOCK_OFFSET_SECONDS.get(),
        _ => 0,
    };
    let time = libc::timespec {
        tv_sec: START_SECONDS + offset_seconds + time.as_secs() as i64,
        tv_nsec: time.subsec_nanos().into(),
    };
    // SAFETY: the caller passes a writable `timespec`.
    unsafe { output.write(time) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize {
    ENTROPY.with_borrow_mut(|entropy| {
        let Some(rng) = entropy else {
            // SAFETY: the system call has the contract of this function.
            return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) } as isize;
        };
        // SAFETY: the caller passes `length` writable bytes.
        (0..length).for_each(|index| unsafe { buffer.add(index).write(rng.random()) });
        length as isize
    })
}

/// A runtime calls this when it has nothing to run. Simulated processes have no sockets.
#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    descriptor: c_int,
    events: *mut libc::epoll_event,
    capacity: c_int,
    timeout_ms: c_int,
) -> c_int {
    if TIME.get().is_none() {
        // SAFETY: without a signal mask, `epoll_pwait` has the contract of this function.
        return unsafe {
            libc::epoll_pwait(descriptor, events, capacity, timeout_ms, std::ptr::null())
        };
    }
    if timeout_ms != 0 {
        IDLE_TIMEOUT_MS.set(Some(timeout_ms));
        IDLE_WAKER.take().into_iter().for_each(Waker::wake);
    }
    0
}

/// Reports one core, because several limits on concurrency derive from their number.
#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(
    pid: libc::pid_t,
    size: usize,
    set: *mut libc::cpu_set_t,
) -> c_int {
    // SAFETY: the caller passes a writable set of `size` bytes.
    unsafe {
        set.cast::<u8>().write_bytes(0, size);
        if TIME.get().is_none() {
            return libc::syscall(libc::SYS_sched_getaffinity, pid, size, set).min(0) as c_int;
        }
        set.cast::<u8>().write(1);
    }
    0
}

/// Grants every lock, because no kernel closes the descriptors that a killed process has leaked.
#[unsafe(no_mangle)]
extern "C" fn flock(descriptor: c_int, operation: c_int) -> c_int {
    match TIME.get() {
        Some(_) => 0,
        // SAFETY: the system call accesses no memory.
        None => unsafe { libc::syscall(libc::SYS_flock, descriptor, operation) as c_int },
    }
}
