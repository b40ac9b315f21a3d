//! What a gateway knows about the cache of another, and its calls to that gateway.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::Profile;
use clast_rpc::{Client, HashedPayload, Payload, Peer};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::protocol::{ReadRun, ReportMisses, StoreRun};
use crate::read::run::{RunKey, RunRead};
use crate::read::window::IndexSet;

/// A connection delivers one response at a time, and about one per round trip after a lost packet.
pub(super) const CONNECTION_COUNT: usize = 4;
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// A long listing is requested less often, which limits it to about 20 kB/s.
const REPORT_INTERVAL_PER_RUN: Duration = Duration::from_millis(1);
const MAX_REPORT_LENGTH: usize = 8192;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// An older listing is not used.
const LISTING_LIFETIME: Duration = Duration::from_secs(10);
/// A response is late after two round trips, this margin, and its length at [`MIN_BYTES_PER_SECOND`].
const LATE_MARGIN: Duration = Duration::from_millis(40);
const MIN_BYTES_PER_SECOND: f64 = 100e6;
/// Nor is it late before this multiple of the congestion delay: a second request would share the full link.
const CONGESTION_FACTOR: u32 = 4;
/// The connections to an owner get their padding after this many reads, so that it is a bounded share
/// of the traffic with any number of gateways.
const WARM_UP_READ_COUNT: u64 = 32;
/// A connection is replaced after this many consecutive responses that took over 1.5 round trips and
/// [`SLOW_MARGIN`]. journal/slow-connections.md has the reason.
const MAX_SLOW_COUNT: u32 = 3;
const SLOW_MARGIN: Duration = Duration::from_millis(15);
const REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

/// What a read should do about a run of an owner.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// Request it from the owner.
    Read,
    /// Fetch it from the nodes, and send the owner the chunks that are not in this set.
    Store(IndexSet),
    /// Fetch it from the nodes.
    Skip,
}

#[derive(Default)]
struct ConnectionState {
    /// For each open read, when it is late.
    due_times: Vec<Instant>,
    slow_count: u32,
}

impl ConnectionState {
    fn has_late_read(&self, now: Instant) -> bool {
        self.due_times.iter().any(|&time| time <= now)
    }
}

/// Does no I/O.
#[derive(Default)]
struct OwnerState {
    listing: HashMap<RunKey, IndexSet>,
    listing_time: Option<Instant>,
    missed_keys: Vec<RunKey>,
    /// Follows a shorter sample at once, and a longer one slowly.
    round_trip: Option<Duration>,
    connections: [ConnectionState; CONNECTION_COUNT],
    replacement_time: Option<Instant>,
    read_count: u64,
}

impl OwnerState {
    /// A paused or slow owner is unusable from its first late reads until one connection has caught up.
    fn is_usable(&self, now: Instant) -> bool {
        (self.listing_time).is_some_and(|time| now - time < LISTING_LIFETIME)
            && !(self.connections.iter()).all(|connection| connection.has_late_read(now))
    }

    fn route_run(&mut self, run: &RunRead, now: Instant) -> Route {
        if self.missed_keys.len() < MAX_REPORT_LENGTH {
            self.missed_keys.push(run.key);
        }
        match self.listing.get(&run.key).filter(|_| self.is_usable(now)) {
            None => Route::Skip,
            Some(&chunks) if run.get_chunk_set() & !chunks == 0 => Route::Read,
            Some(&chunks) => Route::Store(chunks),
        }
    }

    fn record_listing(&mut self, listing: HashMap<RunKey, IndexSet>, start_time: Instant) {
        let (now, sample) = (Instant::now(), start_time.elapsed());
        let round_trip = self.round_trip.unwrap_or(sample);
        self.round_trip = Some(sample.min(round_trip + round_trip / 64));
        (self.listing, self.listing_time) = (listing, Some(now));
    }

    /// Registers a read that is late at `due_time`, and returns the index of its connection.
    fn open_read(&mut self, due_time: Instant, now: Instant) -> usize {
        let connections = self.connections.iter_mut().enumerate();
        let (index, connection) = connections
            .min_by_key(|(_, connection)| {
                (connection.has_late_read(now), connection.due_times.len())
            })
            .expect("an owner has connections");
        connection.due_times.push(due_time);
        self.read_count += 1;
        index
    }

    /// Returns whether the connection `index` should be replaced after a read that took `latency`.
    fn close_read(
        &mut self,
        index: usize,
        due_time: Instant,
        latency: Duration,
        now: Instant,
    ) -> bool {
        let (round_trip, connection) = (
            self.round_trip.unwrap_or_default(),
            &mut self.connections[index],
        );
        let position = connection
            .due_times
            .iter()
            .position(|&time| time == due_time);
        connection
            .due_times
            .swap_remove(position.expect("the read is open"));
        // The window does not limit a connection within a site.
        let is_slow = round_trip > SLOW_MARGIN / 2 && latency > round_trip * 3 / 2 + SLOW_MARGIN;
        connection.slow_count = u32::from(is_slow) * (connection.slow_count + 1);
        let is_due = connection.slow_count >= MAX_SLOW_COUNT
            && (self.replacement_time).is_none_or(|time| now - time >= REPLACEMENT_INTERVAL);
        if is_due {
            (connection.slow_count, self.replacement_time) = (0, Some(now));
        }
        is_due
    }
}

/// Another gateway, as the owner of its share of the runs.
pub(super) struct Owner {
    pub peer: Peer,
    /// Each has its own connections.
    clients: Arc<[Client; CONNECTION_COUNT]>,
    state: Mutex<OwnerState>,
    new_miss: Notify,
}

impl Owner {
    pub fn new(peer: Peer, clients: Arc<[Client; CONNECTION_COUNT]>) -> Self {
        Self {
            peer,
            clients,
            state: Mutex::default(),
            new_miss: Notify::new(),
        }
    }

    /// Returns whether the owner has recently answered, and in time.
    pub fn is_usable(&self) -> bool {
        self.state.lock().is_usable(Instant::now())
    }

    /// Counts a miss of `run` for the next report, and returns what to do about it.
    pub fn route_run(&self, run: &RunRead) -> Route {
        let route = self.state.lock().route_run(run, Instant::now());
        self.new_miss.notify_one();
        route
    }

    /// Disregards the listing's entry for `key` until the next listing.
    pub fn forget_run(&self, key: RunKey) {
        self.state.lock().listing.remove(&key);
    }

    /// Returns the time after which a response of `length` bytes is late.
    pub fn get_late_delay(&self, length: usize, congestion_delay: Duration) -> Duration {
        let transfer_time = Duration::from_secs_f64(length as f64 / MIN_BYTES_PER_SECOND);
        let round_trip = self.state.lock().round_trip.unwrap_or_default();
        (2 * round_trip + LATE_MARGIN + transfer_time).max(CONGESTION_FACTOR * congestion_delay)
    }

    /// Returns the unverified payload for `run`, or `None` if the call fails. It must not be cancelled,
    /// because the response occupies its connection whether or not a read still waits for it.
    pub async fn read_run(
        &self,
        profile: Profile,
        run: RunRead,
        due_time: Instant,
    ) -> Option<HashedPayload> {
        let start_time = Instant::now();
        let index = self.state.lock().open_read(due_time, start_time);
        let (client, ranges) = (&self.clients[index], run.locate_symbols(profile));
        let result = (client.call_and_hash(&self.peer, &ReadRun(run), ranges, CALL_TIMEOUT)).await;
        let now = Instant::now();
        if (self.state.lock()).close_read(index, due_time, now - start_time, now) {
            let (client, peer) = (client.clone(), self.peer.clone());
            tokio::spawn(async move { client.replace_connection(&peer, CALL_TIMEOUT).await });
        }
        result.ok().map(|((), payload)| payload)
    }

    pub async fn store_run(&self, run: RunRead, payload: Payload) {
        let request = StoreRun(run);
        let call = self.clients[0].call(&self.peer, &request, payload, CALL_TIMEOUT);
        if let Err(error) = call.await {
            tracing::debug!(peer = %self.peer, ?error, "cannot store a run in another cache");
        }
    }

    /// Reports misses and receives listings. Sends nothing while there is no miss, and never returns.
    pub async fn exchange_reports(self: Arc<Self>) {
        let mut is_reachable = true;
        loop {
            self.new_miss.notified().await;
            let request = ReportMisses(std::mem::take(&mut self.state.lock().missed_keys));
            let start_time = Instant::now();
            let call = self.clients[0].call(&self.peer, &request, Payload::empty(), CALL_TIMEOUT);
            let listing = match call.await {
                Ok((listing, _)) => HashMap::from_iter(listing),
                Err(error) => {
                    if std::mem::replace(&mut is_reachable, false) {
                        tracing::warn!(peer = %self.peer, ?error, "cannot reach the cache of another gateway");
                    }
                    self.state.lock().listing_time = None;
                    sleep(CALL_TIMEOUT).await;
                    continue;
                }
            };
            is_reachable = true;
            let interval = MIN_REPORT_INTERVAL.max(REPORT_INTERVAL_PER_RUN * listing.len() as u32);
            self.state.lock().record_listing(listing, start_time);
            let read_count = self.state.lock().read_count;
            if read_count >= WARM_UP_READ_COUNT && !self.peer.address.ip().is_loopback() {
                let owner = self.clone();
                tokio::spawn(async move { owner.warm_up_connections().await });
            }
            sleep(interval).await;
        }
    }

    /// Does nothing for a connection that is warm.
    async fn warm_up_connections(&self) {
        let clients = self.clients.iter();
        join_all(clients.map(|client| client.warm_up_connection(&self.peer, CALL_TIMEOUT))).await;
    }
}

#[cfg(test)]
mod tests {
    use clast_codec::Hash;

    use super::*;

    fn create_run(key: RunKey, chunk_indices: &[usize]) -> RunRead {
        RunRead {
            key,
            volume: Default::default(),
            symbol_index: 0,
            chunk_length: 1,
            chunks: Vec::from_iter(chunk_indices.iter().map(|&index| (index, Hash::default()))),
        }
    }

    fn record_listing(state: &mut OwnerState) {
        state.record_listing(HashMap::from([(1, 0b0110), (2, 0)]), Instant::now());
    }

    #[tokio::test(start_paused = true)]
    async fn only_listed_chunks_are_read_and_only_from_a_recent_listing() {
        let (mut state, now) = (OwnerState::default(), Instant::now());
        record_listing(&mut state);
        for (run, time, expected) in [
            (create_run(1, &[1, 2]), now, Route::Read),
            (create_run(1, &[2, 3]), now, Route::Store(0b0110)),
            (create_run(2, &[0]), now, Route::Store(0)),
            (create_run(3, &[0]), now, Route::Skip),
            (create_run(1, &[1]), now + LISTING_LIFETIME, Route::Skip),
        ] {
            assert_eq!(state.route_run(&run, time), expected);
        }
        assert_eq!(state.missed_keys, [1, 1, 2, 3, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn late_read_blocks_its_connection_and_late_reads_on_all_block_the_owner() {
        let (mut state, now) = (OwnerState::default(), Instant::now());
        record_listing(&mut state);
        let (due_time, later_time) = (now + LATE_MARGIN, now + 2 * LATE_MARGIN);
        assert_eq!(state.open_read(due_time, now), 0);
        let indices = [(); 6].map(|()| state.open_read(later_time, due_time));
        assert_eq!(indices, [1, 2, 3, 1, 2, 3]);
        assert!(state.is_usable(due_time) && !state.is_usable(later_time));
        state.close_read(0, due_time, later_time - now, later_time);
        assert!(state.is_usable(later_time));
    }
}
