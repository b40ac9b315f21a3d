//! Shares the connection limit of an endpoint between callers.
//!
//! A connection counts for the caller of its last request, and at first for its address. At the limit,
//! a new one replaces one of the caller that has the most, provided that its own address has fewer. So
//! one caller can use the whole limit only while no other needs it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The replaced connections that may still be open, as for the end of a response.
pub(crate) const MAX_REPLACED_COUNT: usize = 128;
/// How long a new connection waits for one of those to close.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// The connections that one endpoint serves.
pub(crate) struct ConnectionLimit {
    max_count: usize,
    table: Mutex<ConnectionTable>,
}

#[derive(Default)]
struct ConnectionTable {
    /// By caller, and then in the order of admission. No inner map is empty.
    connections: HashMap<Arc<str>, BTreeMap<u64, Arc<ConnectionState>>>,
    count: usize,
    /// The open connections that have left `connections`.
    replaced_count: usize,
    next_id: u64,
}

#[derive(Default)]
struct ConnectionState {
    has_request: AtomicBool,
    /// Whether the request can still be answered with a refusal.
    is_refusable: AtomicBool,
    has_had_request: AtomicBool,
    replacement: CancellationToken,
    closure: CancellationToken,
}

impl ConnectionTable {
    fn insert_connection(&mut self, caller: Arc<str>, id: u64, state: Arc<ConnectionState>) {
        (self.connections.entry(caller).or_default()).insert(id, state);
        self.count += 1;
    }

    fn remove_connection(&mut self, caller: &str, id: u64) -> Option<Arc<ConnectionState>> {
        let connections = self.connections.get_mut(caller)?;
        let state = connections.remove(&id)?;
        if connections.is_empty() {
            self.connections.remove(caller);
        }
        self.count -= 1;
        Some(state)
    }

    /// Returns the connection that a new one of `caller` may replace: the oldest idle one, or else the
    /// newest with a refusable request.
    fn find_replaceable_connection(&self, caller: &str) -> Option<(Arc<str>, u64)> {
        let new_count = self.connections.get(caller).map_or(0, BTreeMap::len) + 1;
        let larger = (self.connections.iter()).filter(|(_, entries)| entries.len() > new_count);
        let candidates = larger.filter_map(|(other, connections)| {
            let (&id, _) = (connections.iter())
                .find(|(_, state)| !state.has_request.load(Ordering::Relaxed))
                .or_else(|| {
                    (connections.iter())
                        .rfind(|(_, state)| state.is_refusable.load(Ordering::Relaxed))
                })?;
            Some((connections.len(), other, id))
        });
        candidates.max().map(|(_, other, id)| (other.clone(), id))
    }
}

impl ConnectionLimit {
    pub(crate) fn new(max_count: usize) -> Arc<Self> {
        let table = Mutex::default();
        Arc::new(Self { max_count, table })
    }

    /// Repeats [`Self::try_admit_connection`] while too many replaced connections are open. A caller that
    /// reconnects after each replacement keeps their number at the limit.
    pub(crate) async fn wait_for_admission(
        self: &Arc<Self>,
        caller: &Arc<str>,
        closure: &CancellationToken,
    ) -> Option<ConnectionPermit> {
        let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
        loop {
            let permit = self.try_admit_connection(caller, closure.clone());
            if permit.is_some()
                || Instant::now() >= deadline
                || self
                    .table
                    .lock()
                    .find_replaceable_connection(caller)
                    .is_none()
            {
                return permit;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Admits a connection of `caller`. `closure` is cancelled if another one replaces it.
    pub(crate) fn try_admit_connection(
        self: &Arc<Self>,
        caller: &Arc<str>,
        closure: CancellationToken,
    ) -> Option<ConnectionPermit> {
        let mut table = self.table.lock();
        if table.count >= self.max_count {
            if table.replaced_count >= MAX_REPLACED_COUNT {
                return None;
            }
            let (other, id) = table.find_replaceable_connection(caller)?;
            let replaced = table.remove_connection(&other, id)?;
            replaced.replacement.cancel();
            replaced.closure.cancel();
            table.replaced_count += 1;
        }
        let state = Arc::new(ConnectionState {
            closure,
            ..Default::default()
        });
        let id = table.next_id;
        table.next_id += 1;
        table.insert_connection(caller.clone(), id, state.clone());
        Some(ConnectionPermit {
            limit: self.clone(),
            caller: Mutex::new(caller.clone()),
            id,
            state,
        })
    }
}

/// The right of one connection to be served.
pub(crate) struct ConnectionPermit {
    limit: Arc<ConnectionLimit>,
    caller: Mutex<Arc<str>>,
    id: u64,
    state: Arc<ConnectionState>,
}

impl ConnectionPermit {
    pub(crate) fn assign_caller(&self, name: &str) {
        let mut caller = self.caller.lock();
        if **caller != *name {
            let mut table = self.limit.table.lock();
            if let Some(state) = table.remove_connection(&caller, self.id) {
                *caller = name.into();
                table.insert_connection(caller.clone(), self.id, state);
            }
        }
    }

    /// Protects the connection from replacement until the guard is dropped.
    pub(crate) fn start_request(&self) -> RequestGuard {
        self.state.has_request.store(true, Ordering::Relaxed);
        self.state.has_had_request.store(true, Ordering::Relaxed);
        RequestGuard(self.state.clone())
    }

    /// Suspends that protection during `request`, which must be safe to cancel.
    pub(crate) async fn run_until_replaced<F: Future>(&self, request: F) -> Option<F::Output> {
        self.state.is_refusable.store(true, Ordering::Relaxed);
        let output = self.state.replacement.run_until_cancelled(request).await;
        self.state.is_refusable.store(false, Ordering::Relaxed);
        output
    }

    /// Returns whether another connection has replaced this one, and this one has never had a request.
    /// Otherwise the end of its last response may still be unsent.
    pub(crate) fn is_obsolete(&self) -> bool {
        self.state.replacement.is_cancelled() && !self.state.has_had_request.load(Ordering::Relaxed)
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut table = self.limit.table.lock();
        if (table.remove_connection(self.caller.get_mut(), self.id)).is_none() {
            table.replaced_count -= 1;
        }
    }
}

/// A request in progress.
pub(crate) struct RequestGuard(Arc<ConnectionState>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.has_request.store(false, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_connections_are_replaced_until_the_addresses_have_equal_shares() {
        let limit = ConnectionLimit::new(4);
        let admit_connection = |host: u8| {
            limit.try_admit_connection(&host.to_string().into(), CancellationToken::new())
        };
        let permits = [1; 4].map(|host| admit_connection(host).unwrap());
        assert!(admit_connection(1).is_none());
        let mut requests = Vec::from_iter(permits.iter().map(ConnectionPermit::start_request));
        assert!(admit_connection(2).is_none());

        requests.truncate(1);
        let other_permits = [2; 3].map(admit_connection);
        assert_eq!(
            other_permits.each_ref().map(Option::is_some),
            [true, true, false]
        );
        let closures = permits
            .each_ref()
            .map(|permit| permit.state.closure.is_cancelled());
        assert_eq!(closures, [false, true, true, false]);
        drop(permits);
        assert_eq!(limit.table.lock().count, 2);
    }

    #[tokio::test]
    async fn waiting_request_of_a_key_gives_way_to_a_connection_from_the_same_address() {
        let limit = ConnectionLimit::new(3);
        let admit_connection = || limit.try_admit_connection(&"proxy".into(), Default::default());
        let permits = [(); 3].map(|()| admit_connection().unwrap());
        let _requests = permits.each_ref().map(ConnectionPermit::start_request);
        let mut wait = std::pin::pin!(permits[1].run_until_replaced(std::future::pending::<()>()));
        assert!(futures::poll!(&mut wait).is_pending());
        assert!(admit_connection().is_none());

        for permit in &permits {
            permit.assign_caller("greedy");
        }
        assert!(admit_connection().is_some());
        assert_eq!(wait.await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn replaced_connections_that_stay_open_are_limited() {
        let limit = ConnectionLimit::new(4 * MAX_REPLACED_COUNT);
        let admit_connection = |host: u8| {
            limit.try_admit_connection(&host.to_string().into(), CancellationToken::new())
        };
        let admit_all = |host| Vec::from_iter(std::iter::from_fn(|| admit_connection(host)));
        let mut permits = admit_all(1);
        let other_permits = admit_all(2);
        assert_eq!(other_permits.len(), MAX_REPLACED_COUNT);
        permits.remove(0);
        let admitted = admit_all(2);
        assert_eq!(admitted.len(), 1);

        let (caller, closure) = ("3".into(), CancellationToken::new());
        assert!(limit.wait_for_admission(&caller, &closure).await.is_none());
        let mut wait = std::pin::pin!(limit.wait_for_admission(&caller, &closure));
        assert!(futures::poll!(&mut wait).is_pending());
        permits.remove(0);
        assert!(wait.await.is_some());
    }

    #[test]
    fn replaced_connection_is_aborted_only_if_it_has_sent_no_response() {
        let limit = ConnectionLimit::new(4);
        let admit_connection = |host: u8| {
            let closure = CancellationToken::new();
            limit
                .try_admit_connection(&host.to_string().into(), closure)
                .unwrap()
        };
        let permits = [1; 4].map(admit_connection);
        drop(permits[0].start_request());
        let _other_permits = [2; 2].map(admit_connection);
        assert!(permits[0].state.closure.is_cancelled());
        assert_eq!(
            permits.each_ref().map(ConnectionPermit::is_obsolete),
            [false, true, false, false]
        );
    }
}
