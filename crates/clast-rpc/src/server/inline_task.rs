//! A task that can continue on the thread that wakes it.
//!
//! A disk thread that has read a run also encrypts and sends it, while the bytes are in its CPU cache
//! and without waking a network thread. Sockets never block, so a slow peer does not delay the disk.

use std::{
    cell::Cell,
    sync::Arc,
    task::{Context, Wake, Waker},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

thread_local!(static MAY_POLL_INLINE: Cell<bool> = const { Cell::new(false) });

/// Calls `wake`. If that wakes a handler of the read lane, it continues on this thread until it
/// waits again or has sent its response. The caller must hold no lock.
pub fn resume_handler_inline(wake: impl FnOnce()) {
    MAY_POLL_INLINE.set(true);
    wake();
    MAY_POLL_INLINE.set(false);
}

/// Polls `future` now, and then whenever it is woken.
pub(super) fn start_inline_task(future: BoxFuture<'static, ()>) {
    let task = InlineTask {
        runtime: Handle::current(),
        state: Mutex::new(State::Running),
    };
    Arc::new(task).poll_future(future);
}

struct InlineTask {
    runtime: Handle,
    state: Mutex<State>,
}

enum State {
    Waiting(BoxFuture<'static, ()>),
    /// A thread or a Tokio task has the future, or it is complete.
    Running,
    /// As `Running`, and the future needs another poll.
    Woken,
}

impl InlineTask {
    fn poll_future(self: Arc<Self>, mut future: BoxFuture<'static, ()>) {
        let waker = Waker::from(Arc::clone(&self));
        if future
            .as_mut()
            .poll(&mut Context::from_waker(&waker))
            .is_pending()
        {
            let previous = std::mem::replace(&mut *self.state.lock(), State::Waiting(future));
            if let State::Woken = previous {
                waker.wake();
            }
        }
    }

    /// Returns the future, or else makes its current owner poll it again.
    fn take_future(&self) -> Option<BoxFuture<'static, ()>> {
        let mut state = self.state.lock();
        let State::Waiting(future) = std::mem::replace(&mut *state, State::Woken) else {
            return None;
        };
        *state = State::Running;
        Some(future)
    }
}

impl Wake for InlineTask {
    fn wake(self: Arc<Self>) {
        let Some(future) = self.take_future() else {
            return;
        };
        let runtime = self.runtime.clone();
        if MAY_POLL_INLINE.take() {
            let _context = runtime.enter();
            self.poll_future(future);
        } else {
            runtime.spawn(async { self.poll_future(future) });
        }
    }
}
