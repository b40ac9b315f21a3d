//! Finds the running process of a node's name, so that a second one does not disturb it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::Peer;
use clast_rpc::encoding::decode;

use super::{DESCRIBE_TIMEOUT, RaftClient};
use crate::GroupId;
use crate::directory::CandidateTable;
use crate::protocol::Operation;

impl RaftClient {
    /// Returns whether the `cluster` group has a leader, without waiting for an election.
    pub async fn has_cluster_leader(&self) -> bool {
        let search = self.discovery.find_leader(GroupId::Cluster, Duration::ZERO);
        search.await.is_some()
    }

    /// Returns the registered address of the node `name` if a process with its certificate answers
    /// there. Does not wait for an election, which may need the caller.
    pub async fn find_running_node(&self, name: &str) -> Option<SocketAddr> {
        let group = GroupId::Cluster;
        let search = async {
            self.discovery.find_leader(group, Duration::ZERO).await?;
            let request = self.execute_operation(group, Operation::GetCandidateTable, Bytes::new());
            let table: CandidateTable = decode(&request.await.ok()?.body).ok()?;
            let address = table
                .candidates
                .iter()
                .find(|node| node.name == name)?
                .address;
            let inspection =
                self.discovery
                    .peers
                    .inspect_peer(Peer::new(name, address), group, &[]);
            inspection.await.map(|_| address)
        };
        tokio::time::timeout(DESCRIBE_TIMEOUT, search).await.ok()?
    }
}
