//! Admission control: a limit on the bytes that requests hold, shared fairly between access keys.
//!
//! Freed memory goes to the waiting access key that holds the least. Each key has its own bounded
//! queue, so the backlog of one key neither delays nor displaces the requests of another.
//!
//! Bytes are granted whether or not their waiter is polled. So the owner of a future that waits for
//! them must keep polling it, or must await only what needs none of these bytes.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The gateway's own requests are admitted under this name, which no access key can have.
pub const INTERNAL_ACCESS_KEY: &str = "(internal)";

#[derive(Clone, Copy)]
pub struct AdmissionLimits {
    pub total_bytes: usize,
    pub bytes_per_key: usize,
    /// A new request is refused at once if its key has this many waiters.
    pub waiters_per_key: usize,
    /// A new request is refused after waiting for this long.
    pub queue_timeout: Duration,
}

pub struct Admission {
    limits: AdmissionLimits,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    used_bytes_by_key: HashMap<Arc<str>, usize>,
    /// No queue is empty.
    queues: HashMap<Arc<str>, VecDeque<Waiter>>,
    next_waiter_number: u64,
}

struct Waiter {
    /// Orders the waiters of keys that hold equally much.
    number: u64,
    byte_count: usize,
    sender: oneshot::Sender<Permit>,
}

impl State {
    fn push_waiter(
        &mut self,
        access_key: &Arc<str>,
        byte_count: usize,
    ) -> oneshot::Receiver<Permit> {
        let (sender, receiver) = oneshot::channel();
        self.next_waiter_number += 1;
        let waiter = Waiter {
            number: self.next_waiter_number,
            byte_count,
            sender,
        };
        (self.queues.entry(access_key.clone()).or_default()).push_back(waiter);
        receiver
    }

    fn get_usage(&self, access_key: &str) -> usize {
        self.used_bytes_by_key.get(access_key).copied().unwrap_or(0)
    }
}

impl Admission {
    pub fn new(limits: AdmissionLimits) -> Self {
        Self {
            limits,
            state: Mutex::default(),
        }
    }

    pub fn get_free_bytes(&self) -> usize {
        self.limits
            .total_bytes
            .saturating_sub(self.state.lock().used_bytes)
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().queues.is_empty()
    }

    /// Admits the start of a request, or returns `None` if the queue is full or too slow.
    pub async fn admit_request(
        self: &Arc<Self>,
        access_key: &Arc<str>,
        byte_count: usize,
    ) -> Option<Permit> {
        let receiver = {
            let mut state = self.state.lock();
            if let Some(queue) = state.queues.get_mut(access_key)
                && queue.len() >= self.limits.waiters_per_key
            {
                queue.retain(|waiter| !waiter.sender.is_closed());
                if queue.len() >= self.limits.waiters_per_key {
                    return None;
                }
            }
            state.push_waiter(access_key, byte_count)
        };
        let permit = self.wait_for_permit(receiver);
        tokio::time::timeout(self.limits.queue_timeout, permit)
            .await
            .ok()
    }

    /// Admits more bytes for a request that is under way. Refusing it would waste its work.
    pub async fn admit_continuation(
        self: &Arc<Self>,
        access_key: &Arc<str>,
        byte_count: usize,
    ) -> Permit {
        let receiver = self.state.lock().push_waiter(access_key, byte_count);
        self.wait_for_permit(receiver).await
    }

    /// Admits a request only if it need not wait.
    pub fn try_admit_request(
        self: &Arc<Self>,
        access_key: &Arc<str>,
        byte_count: usize,
    ) -> Option<Permit> {
        let mut state = self.state.lock();
        self.can_admit_request(state.used_bytes, state.get_usage(access_key), byte_count)
            .then(|| self.create_permit(&mut state, access_key.clone(), byte_count))
    }

    /// A request above the limits is admitted alone.
    fn can_admit_request(&self, used_bytes: usize, key_usage: usize, byte_count: usize) -> bool {
        used_bytes == 0
            || used_bytes + byte_count <= self.limits.total_bytes
                && key_usage + byte_count <= self.limits.bytes_per_key
    }

    /// Admits read-ahead, which may use only the first half of the capacity, and overtakes no waiter.
    pub fn try_admit_read_ahead(
        self: &Arc<Self>,
        access_key: &Arc<str>,
        byte_count: usize,
    ) -> Option<Permit> {
        let mut state = self.state.lock();
        (state.queues.is_empty() && state.used_bytes + byte_count <= self.limits.total_bytes / 2)
            .then(|| self.create_permit(&mut state, access_key.clone(), byte_count))
    }

    async fn wait_for_permit(self: &Arc<Self>, receiver: oneshot::Receiver<Permit>) -> Permit {
        self.grant_permits();
        let mut wait = PendingWait {
            admission: self,
            receiver,
        };
        (&mut wait.receiver)
            .await
            .expect("a waiter is discarded only after its receiver")
    }

    fn create_permit(
        self: &Arc<Self>,
        state: &mut State,
        access_key: Arc<str>,
        byte_count: usize,
    ) -> Permit {
        state.used_bytes += byte_count;
        *state
            .used_bytes_by_key
            .entry(access_key.clone())
            .or_default() += byte_count;
        Permit {
            admission: self.clone(),
            access_key,
            byte_count,
        }
    }

    fn grant_permits(self: &Arc<Self>) {
        while let Some((sender, permit)) = self.dequeue_waiter() {
            if let Err(mut permit) = sender.send(permit) {
                // Dropping a full permit would recurse once for each cancelled waiter.
                permit.return_bytes(permit.byte_count);
            }
        }
    }

    fn dequeue_waiter(self: &Arc<Self>) -> Option<(oneshot::Sender<Permit>, Permit)> {
        let state = &mut *self.state.lock();
        let (access_key, _) = (state.queues.iter())
            .min_by_key(|(key, queue)| (state.get_usage(key), queue[0].number))?;
        let access_key = access_key.clone();
        let usage = state.get_usage(&access_key);
        let queue = state.queues.get_mut(&access_key)?;
        let waiter = queue.pop_front_if(|waiter| {
            self.can_admit_request(state.used_bytes, usage, waiter.byte_count)
                || waiter.sender.is_closed()
        })?;
        if queue.is_empty() {
            state.queues.remove(&access_key);
        }
        Some((
            waiter.sender,
            self.create_permit(state, access_key, waiter.byte_count),
        ))
    }
}

/// A cancelled wait admits the requests that it held back.
struct PendingWait<'a> {
    admission: &'a Arc<Admission>,
    receiver: oneshot::Receiver<Permit>,
}

impl Drop for PendingWait<'_> {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            self.receiver.close();
            self.admission.grant_permits();
        }
    }
}

/// Admitted bytes. Dropping the permit releases the remainder.
pub struct Permit {
    admission: Arc<Admission>,
    access_key: Arc<str>,
    byte_count: usize,
}

impl Permit {
    /// Releases up to `byte_count` bytes to the waiting requests.
    pub fn release_bytes(&mut self, byte_count: usize) {
        if self.byte_count > 0 {
            self.return_bytes(byte_count.min(self.byte_count));
            self.admission.grant_permits();
        }
    }

    fn return_bytes(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        let mut state = self.admission.state.lock();
        state.used_bytes -= byte_count;
        if let Some(usage) = state.used_bytes_by_key.get_mut(&self.access_key) {
            *usage -= byte_count;
            if *usage == 0 {
                state.used_bytes_by_key.remove(&self.access_key);
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.release_bytes(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    const LIMITS: AdmissionLimits = AdmissionLimits {
        total_bytes: 100,
        bytes_per_key: 75,
        waiters_per_key: 1024,
        queue_timeout: Duration::from_secs(5),
    };

    #[tokio::test(start_paused = true)]
    async fn saturating_key_is_refused_while_another_is_admitted() {
        let admission = Arc::new(Admission::new(LIMITS));
        let [busy_key, other_key] = ["busy", "other"].map(Arc::from);
        let permit = admission.admit_request(&busy_key, 75).await.unwrap();
        assert!(admission.try_admit_read_ahead(&other_key, 1).is_none());
        assert!(admission.admit_request(&busy_key, 10).await.is_none());

        let mut waiters = Vec::new();
        for _ in 0..LIMITS.waiters_per_key {
            let mut waiter = Box::pin(admission.admit_request(&busy_key, 10));
            assert!(poll!(&mut waiter).is_pending());
            waiters.push(waiter);
        }
        assert!(
            admission
                .admit_request(&busy_key, 10)
                .now_or_never()
                .unwrap()
                .is_none()
        );
        assert!(admission.admit_request(&other_key, 25).await.is_some());

        drop((waiters, permit));
        let state = admission.state.lock();
        assert!(
            state.used_bytes == 0 && state.used_bytes_by_key.is_empty() && state.queues.is_empty()
        );
    }

    #[tokio::test(start_paused = true)]
    async fn oversized_waiter_is_overtaken_by_neither_read_ahead_nor_later_waiters() {
        let admission = Arc::new(Admission::new(LIMITS));
        let keys = Vec::from_iter((0..16).map(|index| Arc::from(format!("key-{index}"))));
        let permit = admission.admit_request(&keys[0], 10).await.unwrap();
        let mut oversized = Box::pin(admission.admit_continuation(&keys[1], 80));
        assert!(poll!(&mut oversized).is_pending());
        assert!(admission.try_admit_read_ahead(&keys[0], 10).is_none());
        let mut waiters = Vec::new();
        for key in &keys[2..] {
            waiters.push(Box::pin(admission.admit_continuation(key, 1)));
            assert!(poll!(waiters.last_mut().unwrap()).is_pending());
        }
        drop(permit);
        assert!(poll!(&mut oversized).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_waiter_admits_those_behind_it() {
        let (admission, key) = (Arc::new(Admission::new(LIMITS)), Arc::from("key"));
        let _permit = admission.admit_request(&key, 10).await.unwrap();
        let mut large_waiter = Box::pin(admission.admit_request(&key, 70));
        let mut small_waiter = Box::pin(admission.admit_continuation(&key, 1));
        assert!(poll!(&mut large_waiter).is_pending() && poll!(&mut small_waiter).is_pending());
        drop(large_waiter);
        assert!(poll!(&mut small_waiter).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn freed_bytes_go_to_the_key_that_holds_the_least() {
        let admission = Arc::new(Admission::new(LIMITS));
        let [large_key, small_key] = ["large", "small"].map(Arc::from);
        let mut large_permit = admission.admit_request(&large_key, 70).await.unwrap();
        let _small_permit = admission.admit_request(&small_key, 30).await.unwrap();
        let mut large_waiter = Box::pin(admission.admit_continuation(&large_key, 10));
        let mut small_waiter = Box::pin(admission.admit_request(&small_key, 10));
        assert!(poll!(&mut large_waiter).is_pending() && poll!(&mut small_waiter).is_pending());
        large_permit.release_bytes(10);
        let granted = small_waiter.await.unwrap();
        assert!(poll!(&mut large_waiter).is_pending());
        drop(granted);
        assert!(poll!(&mut large_waiter).is_ready());
    }
}
