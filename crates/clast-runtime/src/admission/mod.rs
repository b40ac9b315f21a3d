//! The one queue in which the requests of a gateway wait for memory and for the nodes.
//!
//! A *caller* is an access key, or the address of an anonymous client.
//!
//! | Module | Job |
//! |---|---|
//! | `resource` | What requests wait for |
//! | `queue` | Who is admitted next, and who is refused |
//! | `fetch_limit` | How many reads the nodes get at once |
//!
//! Bytes are granted whether or not their waiter is polled. So the owner of a future that waits for
//! them must keep polling it, or must await only what needs none of these bytes.

mod fetch_limit;
mod queue;
mod resource;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

pub use self::fetch_limit::NodeLoad;
use self::fetch_limit::{FetchLimit, FinishedFetch, INITIAL_WINDOW};
use self::queue::{FairQueue, Ticket, WaiterKind};
pub use self::resource::{Demand, Limit, Resource};

/// The gateway's own requests are admitted under this name, which no access key can have.
pub const INTERNAL_ACCESS_KEY: &str = "(internal)";

tokio::task_local! {
    static ATTEMPT_NUMBER: u32;
}

/// Runs `request`, which its client sends for the `attempt_number`th time.
pub fn run_attempt<F: Future>(attempt_number: u32, request: F) -> impl Future<Output = F::Output> {
    ATTEMPT_NUMBER.scope(attempt_number, request)
}

/// Returns the number that [`run_attempt`] has given to the current task, or 1.
pub fn get_attempt_number() -> u32 {
    ATTEMPT_NUMBER.try_get().unwrap_or(1)
}

/// The limits that depend on a gateway's settings, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryLimits {
    pub read_data: usize,
    pub send_buffers: usize,
    pub write_data: usize,
}

/// Clones share the queue.
#[derive(Clone)]
pub struct Admission(Arc<Mutex<State>>);

struct State {
    queue: FairQueue<oneshot::Sender<Permit>>,
    fetch_limit: FetchLimit,
}

impl Admission {
    pub fn new(memory: MemoryLimits) -> Self {
        let fetch_limit = FetchLimit::new(Instant::now());
        let limits = Resource::ALL.map(|resource| match resource {
            Resource::Fetches => fetch_limit.get_limit(),
            Resource::ReadData => Limit::new(memory.read_data),
            Resource::SendBuffers => Limit::new(memory.send_buffers),
            // A slow upload cannot keep its memory, and an archive usually has one key for ingest.
            Resource::WriteData => Limit {
                total_bytes: memory.write_data,
                bytes_per_caller: memory.write_data,
            },
            Resource::Listings => Limit::new(128 << 20),
            Resource::QueryRequests => Limit::new(384 << 20),
            Resource::SmallQueries => Limit::new(640 << 20),
            Resource::LargeQueries => Limit::new(1536 << 20),
        });
        let queue = FairQueue::new(limits);
        Self(Arc::new(Mutex::new(State { queue, fetch_limit })))
    }

    pub fn get_limit(&self, resource: Resource) -> Limit {
        self.0.lock().queue.limits[resource as usize]
    }

    pub fn get_free_bytes(&self, resource: Resource) -> usize {
        let queue = &self.0.lock().queue;
        (queue.limits[resource as usize].total_bytes).saturating_sub(queue.get_used_bytes(resource))
    }

    /// Returns whether a request waits because it lacks `resource`.
    pub fn is_awaited(&self, resource: Resource) -> bool {
        self.0.lock().queue.is_awaited(resource)
    }

    /// Returns the length above which a fetch should be split, so that a caller has two in flight.
    pub fn get_max_fetch_length(&self) -> usize {
        match self.get_limit(Resource::Fetches).bytes_per_caller {
            INITIAL_WINDOW.. => usize::MAX,
            byte_count => byte_count / 2,
        }
    }

    /// Admits the start of a request, or returns `None` if it would wait for too long.
    pub async fn admit_request(&self, caller: &Arc<str>, demand: Demand) -> Option<Permit> {
        let attempt_number = get_attempt_number();
        (self.wait_for_permit(caller, demand, WaiterKind::Request { attempt_number })).await
    }

    /// Admits more bytes for a request that is under way.
    pub async fn admit_continuation(&self, caller: &Arc<str>, demand: Demand) -> Permit {
        let permit = self.wait_for_permit(caller, demand, WaiterKind::Continuation);
        permit.await.expect("a continuation is never refused")
    }

    /// Admits more bytes for a request that cannot wait for them.
    pub fn try_admit_growth(&self, caller: &Arc<str>, demand: Demand) -> Option<Permit> {
        let is_admitted = self.0.lock().queue.try_acquire(caller, &demand);
        is_admitted.then(|| self.create_permit(caller.clone(), demand))
    }

    /// Admits a fetch that no client awaits yet, if that delays no caller that fetches less.
    pub fn try_admit_read_ahead(&self, caller: &Arc<str>, demand: Demand) -> Option<Permit> {
        let is_admitted = self.0.lock().queue.try_acquire_read_ahead(caller, &demand);
        is_admitted.then(|| self.create_permit(caller.clone(), demand))
    }

    /// Lets the limit of the fetches change although none of them finishes.
    pub fn update_fetch_limit(&self, load: NodeLoad) {
        let mut state = self.0.lock();
        let used_bytes = state.queue.get_used_bytes(Resource::Fetches);
        state.fetch_limit.record_usage(used_bytes, 0);
        state.update_fetch_limit(load);
        self.grant_permits(state, Resource::Fetches);
    }

    async fn wait_for_permit(
        &self,
        caller: &Arc<str>,
        demand: Demand,
        kind: WaiterKind,
    ) -> Option<Permit> {
        let (ticket, receiver) = {
            let (mut state, now) = (self.0.lock(), Instant::now());
            if demand.group == Resource::Fetches
                && kind != WaiterKind::Continuation
                && &**caller != INTERNAL_ACCESS_KEY
                && state.queue.is_light_reader(caller)
            {
                state.fetch_limit.record_light_read(now);
            }
            if state.queue.try_acquire_first(caller, &demand) {
                return Some(self.create_permit(caller.clone(), demand));
            }
            let (sender, receiver) = oneshot::channel();
            let ticket = state.queue.push_waiter(caller, demand, kind, sender, now)?;
            self.grant_permits(state, demand.group);
            (ticket, receiver)
        };
        let mut waiter = Waiter {
            admission: self,
            caller,
            ticket,
            receiver,
        };
        match ticket.deadline {
            Some(deadline) => timeout_at(deadline, &mut waiter.receiver).await.ok()?.ok(),
            None => (&mut waiter.receiver).await.ok(),
        }
    }

    fn create_permit(&self, caller: Arc<str>, demand: Demand) -> Permit {
        Permit {
            admission: self.clone(),
            caller,
            demand,
        }
    }

    fn grant_permits(&self, mut state: MutexGuard<'_, State>, group: Resource) {
        let admitted = Vec::from_iter(std::iter::from_fn(|| state.queue.pop_admitted(group)));
        // The permit of a waiter that has just left is dropped, which takes the lock.
        drop(state);
        for (caller, demand, sender) in admitted {
            let _ = sender.send(self.create_permit(caller, demand));
        }
    }
}

impl State {
    fn update_fetch_limit(&mut self, load: NodeLoad) {
        let now = Instant::now();
        if self.fetch_limit.is_round_finished(now) {
            self.fetch_limit.finish_round(load, now);
            self.queue.limits[Resource::Fetches as usize] = self.fetch_limit.get_limit();
        }
    }
}

/// Leaves the queue when it is dropped, which admits the requests that it held back.
struct Waiter<'a> {
    admission: &'a Admission,
    caller: &'a str,
    ticket: Ticket,
    receiver: oneshot::Receiver<Permit>,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if !self.receiver.is_terminated() {
            let mut state = self.admission.0.lock();
            if let Some((demand, _)) = state.queue.remove_waiter(self.caller, &self.ticket) {
                self.admission.grant_permits(state, demand.group);
            }
        }
    }
}

/// Admitted bytes. Dropping the permit releases the remainder.
pub struct Permit {
    admission: Admission,
    caller: Arc<str>,
    demand: Demand,
}

impl Permit {
    pub fn get_byte_count(&self) -> usize {
        let resources = self.demand.iter_resources();
        resources
            .map(|resource| self.demand.amounts[resource])
            .sum()
    }

    /// Moves the bytes of `resource` to a permit of their own.
    pub fn split_off(&mut self, resource: Resource) -> Self {
        self.split_bytes(resource, self.demand.amounts[resource])
    }

    /// Like [`Self::split_off`], for `byte_count` of those bytes.
    pub fn split_bytes(&mut self, resource: Resource, byte_count: usize) -> Self {
        self.demand.amounts[resource] -= byte_count;
        (self.admission).create_permit(self.caller.clone(), Demand::new(resource, byte_count))
    }

    /// Releases up to `byte_count` bytes of each resource to the waiting requests.
    pub fn release_bytes(&mut self, byte_count: usize) {
        let mut released = self.demand;
        for resource in Resource::ALL {
            released.amounts[resource] = self.demand.amounts[resource].min(byte_count);
            self.demand.amounts[resource] -= released.amounts[resource];
        }
        if released.iter_resources().next().is_some() {
            let mut state = self.admission.0.lock();
            state.queue.release(&self.caller, &released);
            self.admission.grant_permits(state, released.group);
        }
    }

    /// Releases the permit of a fetch that began at `start_time`, and adapts the limit to `load`.
    ///
    /// A read from the cache shows no latency of the nodes. So while light callers read, the permit
    /// is kept until a thread has run its other tasks and polled its sockets, and that time is measured.
    pub fn finish_fetch(self, start_time: Instant, load: NodeLoad) {
        let mut fetch = FinishedFetch {
            start_time,
            byte_count: self.get_byte_count(),
            scheduling_delay: Default::default(),
        };
        if !(self.admission.0.lock().fetch_limit).has_light_callers(Instant::now()) {
            return self.record_fetch(&fetch, load);
        }
        tokio::spawn(async move {
            let yield_time = Instant::now();
            tokio::task::yield_now().await;
            fetch.scheduling_delay = yield_time.elapsed();
            self.record_fetch(&fetch, load);
        });
    }

    fn record_fetch(&self, fetch: &FinishedFetch, load: NodeLoad) {
        let mut state = self.admission.0.lock();
        let total_bytes = state.queue.get_used_bytes(Resource::Fetches);
        let caller_bytes = state.queue.get_usage(&self.caller)[Resource::Fetches];
        state.fetch_limit.record_usage(total_bytes, caller_bytes);
        state.fetch_limit.record_fetch(fetch);
        state.update_fetch_limit(load);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.release_bytes(usize::MAX);
    }
}
