//! Shares the connection limit of an endpoint between client addresses.
//!
//! At the limit, a new connection replaces an idle one of the address that has the most, provided that
//! its own address has fewer. So one client can use the whole limit only while no other needs it.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio_util::sync::CancellationToken;

/// The replaced connections that may still be open, as for the end of a response.
pub(crate) const MAX_REPLACED_COUNT: usize = 128;

/// The connections that one endpoint serves.
pub(crate) struct ConnectionLimit {
    max_count: usize,
    table: Mutex<ConnectionTable>,
}

#[derive(Default)]
struct ConnectionTable {
    /// By address, and then in the order of admission. No inner map is empty.
    connections: HashMap<IpAddr, BTreeMap<u64, Arc<ConnectionState>>>,
    count: usize,
    /// The open connections that have left `connections`.
    replaced_count: usize,
    next_id: u64,
}

struct ConnectionState {
    has_request: AtomicBool,
    has_had_request: AtomicBool,
    closure: CancellationToken,
}

impl ConnectionTable {
    fn remove_connection(&mut self, address: IpAddr, id: u64) -> Option<Arc<ConnectionState>> {
        let connections = self.connections.get_mut(&address)?;
        let state = connections.remove(&id)?;
        if connections.is_empty() {
            self.connections.remove(&address);
        }
        self.count -= 1;
        Some(state)
    }

    /// Returns the connection that a new one from `address` may replace.
    fn find_replaceable_connection(&self, address: IpAddr) -> Option<(IpAddr, u64)> {
        let new_count = self.connections.get(&address).map_or(0, BTreeMap::len) + 1;
        let candidates = self.connections.iter().filter_map(|(&other, connections)| {
            let mut entries = connections
                .iter()
                .take_while(|_| connections.len() > new_count);
            let (&id, _) = entries.find(|(_, state)| !state.has_request.load(Ordering::Relaxed))?;
            Some((connections.len(), other, id))
        });
        candidates.max().map(|(_, other, id)| (other, id))
    }
}

impl ConnectionLimit {
    pub(crate) fn new(max_count: usize) -> Arc<Self> {
        let table = Mutex::default();
        Arc::new(Self { max_count, table })
    }

    /// Admits a connection from `address`. `closure` is cancelled if another one replaces it.
    pub(crate) fn try_admit_connection(
        self: &Arc<Self>,
        address: IpAddr,
        closure: CancellationToken,
    ) -> Option<ConnectionPermit> {
        let mut table = self.lock_table();
        if table.count >= self.max_count {
            if table.replaced_count >= MAX_REPLACED_COUNT {
                return None;
            }
            let (other, id) = table.find_replaceable_connection(address)?;
            table.remove_connection(other, id)?.closure.cancel();
            table.replaced_count += 1;
        }
        let has_request = AtomicBool::new(false);
        let (id, state) = (
            table.next_id,
            Arc::new(ConnectionState {
                has_request,
                has_had_request: AtomicBool::new(false),
                closure,
            }),
        );
        table
            .connections
            .entry(address)
            .or_default()
            .insert(id, state.clone());
        table.next_id += 1;
        table.count += 1;
        Some(ConnectionPermit {
            limit: self.clone(),
            address,
            id,
            state,
        })
    }

    fn lock_table(&self) -> MutexGuard<'_, ConnectionTable> {
        self.table.lock().expect("no holder panics")
    }
}

/// The right of one connection to be served.
pub(crate) struct ConnectionPermit {
    limit: Arc<ConnectionLimit>,
    address: IpAddr,
    id: u64,
    state: Arc<ConnectionState>,
}

impl ConnectionPermit {
    /// Protects the connection from replacement until the guard is dropped.
    pub(crate) fn start_request(&self) -> RequestGuard {
        self.state.has_request.store(true, Ordering::Relaxed);
        self.state.has_had_request.store(true, Ordering::Relaxed);
        RequestGuard(self.state.clone())
    }

    /// Returns whether another connection has replaced this one, and this one has never had a request.
    /// Otherwise the end of its last response may still be unsent.
    pub(crate) fn is_obsolete(&self) -> bool {
        let table = self.limit.lock_table();
        let connections = table.connections.get(&self.address);
        !connections.is_some_and(|connections| connections.contains_key(&self.id))
            && !self.state.has_had_request.load(Ordering::Relaxed)
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut table = self.limit.lock_table();
        if table.remove_connection(self.address, self.id).is_none() {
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
            limit.try_admit_connection([10, 0, 0, host].into(), CancellationToken::new())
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
        assert_eq!(limit.lock_table().count, 2);
    }

    #[test]
    fn replaced_connections_that_stay_open_are_limited() {
        let limit = ConnectionLimit::new(4 * MAX_REPLACED_COUNT);
        let admit_connection = |host: u8| {
            limit.try_admit_connection([10, 0, 0, host].into(), CancellationToken::new())
        };
        let admit_all = |host| Vec::from_iter(std::iter::from_fn(|| admit_connection(host)));
        let mut permits = admit_all(1);
        let other_permits = admit_all(2);
        assert_eq!(other_permits.len(), MAX_REPLACED_COUNT);
        permits.remove(0);
        assert_eq!(admit_all(2).len(), 1);
    }

    #[test]
    fn replaced_connection_is_aborted_only_if_it_has_sent_no_response() {
        let limit = ConnectionLimit::new(4);
        let admit_connection = |host: u8| {
            let closure = CancellationToken::new();
            limit
                .try_admit_connection([10, 0, 0, host].into(), closure)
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
