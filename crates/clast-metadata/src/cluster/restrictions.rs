//! The decisions of operators that gateways copy to every node, so that a recovery cannot undo them, and
//! the number of nodes, so that it knows how many have not answered.

use clast_codec::Profile;
use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_planner::{Membership, Node, NodeId, SiteId};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::access::store_access_key;
use super::nodes::store_node;
use super::recovery::PLACEHOLDER_PREFIX;
use super::schema::{
    ACCESS_KEYS, NODE_REGISTRATIONS, NODES, RETIRED_NODES, Registration, Sequence, WITHDRAWALS,
};
use crate::error::Outcome;
use crate::recovery::check_recovery_epoch;
use crate::request::{Command, Query};
use crate::{AccessKey, KeyScope, MAX_PAGE_LENGTH, UniqueId, Withdrawal};

/// The claims of a ticket that nodes store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restriction {
    /// This name never joins again.
    RemovedNode(String),
    /// An administrator key, which `admin_key_file` would install again.
    RevokedKey(AccessKey),
    /// Of several for one key, the highest revision applies.
    Withdrawal(Withdrawal),
    /// Of several, the greatest applies.
    NodeCount(NodeCount),
}

/// The size of the node table. Later values are greater, and all gateways sign the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeCount {
    recovery_epoch: u32,
    /// The names that have ever joined.
    joined_count: usize,
    /// Those of them that are retired or removed.
    departed_count: usize,
}

impl NodeCount {
    /// Returns the number of nodes that may hold a slot.
    pub fn count_members(self) -> usize {
        self.joined_count.saturating_sub(self.departed_count)
    }

    fn load(view: &ReadView) -> Outcome<Self> {
        let mut nodes = NODES.scan_all(view, ())?;
        nodes.retain(|node| !node.name.starts_with(PLACEHOLDER_PREFIX));
        let mut retired_nodes = RETIRED_NODES.scan_all(view, ())?;
        retired_nodes.retain(|node| !node.name.starts_with(PLACEHOLDER_PREFIX));
        let removed_nodes = (nodes.iter()).filter(|node| node.membership == Membership::Removed);
        let revision = Sequence::Revision.peek_number(view)?;
        Ok(Self {
            recovery_epoch: (revision / COUNTER_VALUES_PER_EPOCH) as u32,
            joined_count: nodes.len() + retired_nodes.len(),
            departed_count: removed_nodes.count() + retired_nodes.len(),
        })
    }
}

/// The answer to a listing of the restrictions.
#[derive(Debug, Serialize, Deserialize)]
pub struct RestrictionPage {
    /// The node count, all removals and revocations, and the next withdrawals.
    pub restrictions: Vec<Restriction>,
    /// The sequence number of the last of these withdrawals, if there is one.
    pub withdrawal_number: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetRestrictions {
    pub after_withdrawal_number: u64,
}

impl Query for GetRestrictions {
    type Response = RestrictionPage;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<RestrictionPage> {
        let mut restrictions = Vec::new();
        if view.get_format_version() >= FormatVersion::NODE_COUNTS {
            restrictions.push(Restriction::NodeCount(NodeCount::load(view)?));
        }
        for node in RETIRED_NODES.scan_all(view, ())? {
            if node.membership == Membership::Removed && !node.name.starts_with(PLACEHOLDER_PREFIX)
            {
                restrictions.push(Restriction::RemovedNode(node.name));
            }
        }
        for key in ACCESS_KEYS.scan_all(view, ())? {
            // An entry without a secret records the hold of a format version.
            if key.is_permanently_revoked()
                && key.scope == KeyScope::Admin
                && !key.encrypted_secret.is_empty()
            {
                restrictions.push(Restriction::RevokedKey(key));
            }
        }
        let mut withdrawals = WITHDRAWALS.scan_all(view, ())?;
        withdrawals.retain(|&(number, _)| number > self.after_withdrawal_number);
        withdrawals.sort_by_key(|&(number, _)| number);
        withdrawals.truncate(MAX_PAGE_LENGTH);
        let withdrawal_number = withdrawals.last().map(|&(number, _)| number);
        restrictions.extend(
            (withdrawals.into_iter()).map(|(_, withdrawal)| Restriction::Withdrawal(withdrawal)),
        );
        Ok(RestrictionPage {
            restrictions,
            withdrawal_number,
        })
    }
}

/// Repeats removals and revocations in a restored group.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreRestrictions {
    pub recovery_epoch: u32,
    pub removed_nodes: Vec<String>,
    pub revoked_keys: Vec<AccessKey>,
}

impl Command for RestoreRestrictions {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        FormatVersion::V17
    }

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        check_recovery_epoch(transaction, self.recovery_epoch)?;
        for name in self.removed_nodes {
            restore_removal(transaction, name)?;
        }
        for key in self.revoked_keys {
            let mut key = ACCESS_KEYS.get(transaction, &key.id)?.unwrap_or(key);
            (key.revoked, key.suspended) = (true, false);
            store_access_key(transaction, &key)?;
        }
        Ok(())
    }
}

fn restore_removal(transaction: &mut Transaction, name: String) -> Outcome<()> {
    let id = match NODE_REGISTRATIONS.get(transaction, &name)? {
        Some(registration) => NodeId(registration.id),
        None => {
            let id = Sequence::Node.issue_number(transaction)?;
            let registration = Registration {
                id,
                number: 0,
                request: UniqueId::default(),
            };
            NODE_REGISTRATIONS.put(transaction, &name, &registration)?;
            NodeId(id)
        }
    };
    match NODES.get(transaction, id)? {
        Some(node) if node.membership == Membership::Removed => Ok(()),
        // The table may list it as a holder or a voter, so it leaves in the usual way.
        Some(node) => store_node(
            transaction,
            Node {
                membership: Membership::Removing,
                ..node
            },
        ),
        None => {
            let retired = RETIRED_NODES.get(transaction, id)?;
            let mut node = retired.unwrap_or_else(|| Node::new(id, name, SiteId(0)));
            node.membership = Membership::Removed;
            RETIRED_NODES.put(transaction, id, &node)
        }
    }
}
