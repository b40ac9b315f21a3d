//! Drains, removals and reactivations that depend on the membership of the other nodes.

use std::collections::BTreeSet;

use clast_codec::Profile;
use clast_planner::{Membership, NodeId};
use clast_raft::Transaction;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::nodes::update_node;
use super::schema::NODES;
use crate::error::Outcome;
use crate::request::Command;
use crate::{NodeUpdate, Rejection};

/// Applies all of `updates` if every one of `remaining_nodes` is active, and otherwise none.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeMembership {
    pub updates: Vec<NodeUpdate>,
    pub remaining_nodes: BTreeSet<NodeId>,
}

impl Command for ChangeMembership {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V16
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        for id in self.remaining_nodes {
            let node = NODES.get(transaction, id)?;
            if node.is_none_or(|node| node.membership != Membership::Active) {
                return Err(Rejection::Conflict.into());
            }
        }
        for update in &self.updates {
            if !update_node(transaction, update)? {
                return Err(Rejection::Conflict.into());
            }
        }
        Ok(())
    }
}
