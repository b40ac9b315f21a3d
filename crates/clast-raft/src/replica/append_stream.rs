//! Reduces the messages, fsyncs and state writes that one commit costs a wide group.
//!
//! Only a leader answers clients, so a follower needs the commit index no sooner than the next
//! heartbeat, and a commit does not wait for a follower that is not among the fastest.
//! Every measure here only delays information, which Raft's safety does not depend on.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use openraft::raft::AppendEntriesRequest;
use parking_lot::Mutex;

use crate::types::{LogId, ReplicaId, TypeConfig};

/// The followers beyond a quorum that get every entry at once, so that one stall delays no commit.
const SPARE_FOLLOWER_COUNT: usize = 2;
/// The other followers get their entries in batches, at this interval.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);

type Request = AppendEntriesRequest<TypeConfig>;

/// The last log index that one leader has delivered to each of its followers.
pub(super) type Deliveries = Mutex<BTreeMap<ReplicaId, Weak<AtomicU64>>>;

/// An entry of [`Deliveries`], which exists as long as the leader has a client of the follower.
#[derive(Clone)]
pub(super) struct Follower {
    deliveries: Arc<Deliveries>,
    delivered_index: Arc<AtomicU64>,
}

impl Follower {
    pub(super) fn new(deliveries: Arc<Deliveries>, id: ReplicaId) -> Self {
        let mut indices = deliveries.lock();
        indices.retain(|_, index| index.strong_count() > 0);
        let delivered_index = indices.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        indices.insert(id, Arc::downgrade(&delivered_index));
        drop(indices);
        Self {
            deliveries,
            delivered_index,
        }
    }

    /// Records the delivery of `index`, and returns whether enough other followers were faster.
    fn record_delivery(&self, index: u64) -> bool {
        self.delivered_index.store(index, Ordering::Relaxed);
        let (mut follower_count, mut copy_count) = (0_usize, 0);
        for delivered_index in self.deliveries.lock().values().filter_map(Weak::upgrade) {
            follower_count += 1;
            copy_count += usize::from(delivered_index.load(Ordering::Relaxed) >= index);
        }
        copy_count > follower_count.div_ceil(2) + SPARE_FOLLOWER_COUNT
    }
}

/// The requests for one follower. Each is taken only when the previous one has been acknowledged.
pub(super) struct AppendStream<S> {
    requests: S,
    follower: Follower,
    /// The last index of the previous request, if it had entries.
    sent_index: Option<u64>,
    /// The commit index of the first request, once that has been taken.
    leader_commit: Option<Option<LogId>>,
}

impl<S: Stream<Item = Request> + Unpin> AppendStream<S> {
    pub(super) fn wrap_requests(requests: S, follower: Follower) -> impl Stream<Item = Request> {
        let state = Self {
            requests,
            follower,
            sent_index: None,
            leader_commit: None,
        };
        stream::unfold(state, |mut state| async move {
            Some((state.take_request().await?, state))
        })
    }

    async fn take_request(&mut self) -> Option<Request> {
        if self
            .sent_index
            .is_some_and(|index| self.follower.record_delivery(index))
        {
            tokio::time::sleep(BATCH_INTERVAL).await;
        }
        let mut request = self.requests.next().await?;
        // A heartbeat or a probe is the first request of its stream. A later request without entries
        // only announces a commit.
        while self.leader_commit.is_some() && request.entries.is_empty() {
            request = self.requests.next().await?;
        }
        // The follower then applies all entries between two heartbeats in one transaction.
        request.leader_commit = *self.leader_commit.get_or_insert(request.leader_commit);
        self.sent_index = request.entries.last().map(|entry| entry.log_id.index);
        Some(request)
    }
}
