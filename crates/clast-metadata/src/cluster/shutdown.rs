//! A node's announcement that it is stopping.

use std::net::SocketAddr;

use clast_codec::Profile;
use clast_planner::{Liveness, Node, NodeId, Timestamp};
use clast_raft::Transaction;
use clast_rpc::{FormatVersion, Identity, Role};
use serde::{Deserialize, Serialize};

use super::nodes::{load_node, store_node};
use super::registration::CallerDescription;
use super::schema::{GATEWAYS, NODE_REGISTRATIONS};
use crate::Rejection;
use crate::error::Outcome;
use crate::request::Command;

/// Marks the caller as down, unless another process has registered its name since.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceShutdown {
    pub caller: CallerDescription,
    pub address: SocketAddr,
    pub time: Timestamp,
}

impl Command for AnnounceShutdown {
    type Response = ();

    fn is_permitted(&self, caller: &Identity) -> bool {
        caller.role == Role::Node && caller.name == self.caller.name
    }

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V2
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let latest = NODE_REGISTRATIONS.get(transaction, &self.caller.name)?;
        let latest = latest.ok_or(Rejection::NoSuchNode)?;
        let node = load_node(transaction, NodeId(latest.id))?;
        let is_current =
            latest.number == self.caller.registration_count && node.address == self.address;
        // Without a gateway, the whole cluster is stopping. That outage must not use up the repair
        // delay of the nodes that are the last to start again.
        let has_gateway = GATEWAYS
            .scan_all(transaction, ())?
            .iter()
            .any(|record| record.is_live);
        if !(is_current && has_gateway && node.is_up()) {
            return Ok(());
        }
        let liveness = Liveness::Down { since: self.time };
        store_node(transaction, Node { liveness, ..node })
    }
}
