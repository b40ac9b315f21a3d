//! Finds the running process of a node's name, so that a second one does not disturb it.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use clast_rpc::encoding::decode;
use clast_rpc::{CallError, Peer};

use super::{RaftClient, RaftError};
use crate::GroupId;
use crate::directory::CandidateTable;
use crate::protocol::Operation;

impl RaftClient {
    /// Returns whether the `cluster` group has a leader, without waiting for an election.
    pub async fn has_cluster_leader(&self) -> bool {
        let search = self.discovery.find_route(GroupId::Cluster, Duration::ZERO);
        search.await.is_some()
    }

    /// Returns the registered address of the node `name` if a process with its certificate answers
    /// there, other than the caller, which may listen at `own_address`. Fails without a leader.
    pub async fn find_running_node(
        &self,
        name: &str,
        own_address: Option<SocketAddr>,
    ) -> Result<Option<SocketAddr>, RaftError> {
        let group = GroupId::Cluster;
        let request = self.execute_operation(group, Operation::GetCandidateTable, Bytes::new());
        let table: CandidateTable = decode(&request.await?.body)
            .map_err(|error| RaftError::Rejected(format!("invalid list of nodes: {error}")))?;
        let node = table.candidates.iter().find(|node| node.name == name);
        let Some(address) =
            (node.map(|node| node.address)).filter(|&address| Some(address) != own_address)
        else {
            return Ok(None);
        };
        let inspection =
            (self.discovery.peers).try_inspect_peer(Peer::new(name, address), group, &[]);
        // The registered address may also lead to the caller, and a refusal does not say whose it is.
        let is_running = match inspection.await {
            Ok(report) => Some(report.member.address) != own_address,
            Err(error) => own_address.is_none() && matches!(error, CallError::Remote(_)),
        };
        Ok(is_running.then_some(address))
    }
}
