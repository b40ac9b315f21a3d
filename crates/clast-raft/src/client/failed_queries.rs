//! Remembers the queries that a leader has failed, until one answers them.
//!
//! Damage in one table fails only the queries that read it, so no fixed test query would find it.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use clast_rpc::CallError;
use parking_lot::Mutex;

use super::{MAX_ROUTE_AGE, REQUEST_TIMEOUT, RaftClient};
use crate::GroupId;
use crate::protocol::{Execute, Operation, Refusal};

const MAX_QUERY_COUNT_PER_GROUP: usize = 8;

/// The latest distinct queries of each group that its leader answered with an error.
#[derive(Default)]
pub(super) struct FailedQueries(Mutex<HashMap<GroupId, VecDeque<Bytes>>>);

impl FailedQueries {
    /// Records `body` if `request` is a query and a retry of it may succeed.
    pub(super) fn record_refusal(&self, request: &Execute, body: &Bytes, refusal: &Refusal) {
        let is_query = matches!(
            request.operation,
            Operation::Query | Operation::Watch { .. }
        );
        if !is_query || !matches!(refusal, Refusal::Unavailable(_)) {
            return;
        }
        let mut groups = self.0.lock();
        let queries = groups.entry(request.group).or_default();
        if !queries.contains(body) {
            queries.truncate(MAX_QUERY_COUNT_PER_GROUP - 1);
            queries.push_front(body.clone());
        }
    }

    fn list_queries(&self, group: GroupId) -> VecDeque<Bytes> {
        self.0.lock().get(&group).cloned().unwrap_or_default()
    }

    fn remove_query(&self, group: GroupId, query: &Bytes) {
        self.0
            .lock()
            .entry(group)
            .or_default()
            .retain(|other| other != query);
    }
}

impl RaftClient {
    /// Sends each query that `group` has failed to its leader again, and returns the first error.
    ///
    /// Only an answer clears a failure. The queries continue if the returned future is dropped, so
    /// one that is slower than the caller's timeout does not count as failed indefinitely.
    pub async fn repeat_failed_queries(&self, group: GroupId) -> Result<(), String> {
        for query in self.failed_queries.list_queries(group) {
            let task = tokio::spawn(self.clone().repeat_query(group, query));
            task.await.map_err(|error| error.to_string())??;
        }
        Ok(())
    }

    async fn repeat_query(self, group: GroupId, query: Bytes) -> Result<(), String> {
        let leader = self.discovery.find_route(group, MAX_ROUTE_AGE).await;
        let leader = leader.ok_or("no leader with a quorum was found")?;
        let request = Execute {
            recovery_epoch: None,
            leadership: None,
            group,
            operation: Operation::Query,
        };
        let rpc = &self.discovery.peers.rpc;
        let call = leader.send_request(rpc, &request, query.clone(), REQUEST_TIMEOUT);
        match call.await {
            // A rejection is the answer to an invalid query, which a healthy leader gives too.
            Ok(_) | Err(CallError::Remote(Refusal::Rejected(_))) => {
                self.failed_queries.remove_query(group, &query);
                Ok(())
            }
            Err(error) => Err(format!("leader {leader}: {error}")),
        }
    }
}
