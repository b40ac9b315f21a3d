//! Fences: signed statements that a recovery has superseded a group's earlier replicas.
//!
//! Voters that were taken for destroyed may return and form a quorum of the old group. Every
//! inspection therefore carries all fences in both directions, so one contact with any informed
//! process stops such a voter. A gateway key signs them, because they pass through untrusted nodes.

use std::collections::BTreeMap;
use std::path::PathBuf;

use clast_rpc::{Bundle, Ticket};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::storage::{read_file, write_file};
use crate::types::{BootstrapId, Member};
use crate::{GroupId, StoreError};

/// Supersedes the replicas of `group` whose recovery epoch is lower.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FenceClaims {
    pub group: GroupId,
    pub recovery_epoch: u32,
    /// Distinguishes concurrent recoveries that chose the same epoch.
    pub nonce: u64,
    /// The only voter of the restored group, which has no follower to confirm that it leads.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_voter: Option<Member>,
}

pub(crate) type FenceTicket = Ticket<FenceClaims>;

type FenceTable = BTreeMap<GroupId, (FenceClaims, FenceTicket)>;

/// The latest fence of each group that this process knows of.
pub(crate) struct Fences {
    bundle: Bundle,
    path: Option<PathBuf>,
    table: RwLock<FenceTable>,
    /// The tickets in the file.
    stored_tickets: tokio::sync::Mutex<Vec<FenceTicket>>,
}

impl Fences {
    /// Loads the fences in `path`. Those of an unreadable file are received again from peers.
    pub(crate) fn load(bundle: &Bundle, path: Option<PathBuf>) -> Self {
        let stored: Vec<FenceTicket> = (path.as_deref().map_or(Ok(None), read_file))
            .inspect_err(|error| tracing::warn!(%error, "ignoring the unreadable fence file"))
            .unwrap_or_default()
            .unwrap_or_default();
        let fences = Self {
            bundle: bundle.clone(),
            path,
            table: RwLock::default(),
            stored_tickets: stored.clone().into(),
        };
        fences.insert_tickets(stored);
        fences
    }

    /// Returns the lowest recovery epoch in which a replica of `group` may run.
    pub(crate) fn get_epoch(&self, group: GroupId) -> u32 {
        self.table
            .read()
            .get(&group)
            .map_or(0, |(claims, _)| claims.recovery_epoch)
    }

    /// Returns the first voter of the last recovery of `group`.
    pub(crate) fn get_first_voter(&self, group: GroupId) -> Option<Member> {
        self.table.read().get(&group)?.0.first_voter.clone()
    }

    pub(crate) fn is_superseded(&self, group: GroupId, bootstrap_id: BootstrapId) -> bool {
        bootstrap_id.recovery_epoch < self.get_epoch(group)
    }

    pub(crate) fn list_tickets(&self) -> Vec<FenceTicket> {
        let table = self.table.read();
        table.values().map(|(_, ticket)| ticket.clone()).collect()
    }

    /// Brings the file up to date.
    pub(crate) async fn store_tickets(&self) -> Result<(), StoreError> {
        let mut stored_tickets = self.stored_tickets.lock().await;
        let tickets = self.list_tickets();
        if let Some(path) = &self.path
            && tickets != *stored_tickets
        {
            write_file(path, &tickets).await?;
            *stored_tickets = tickets;
        }
        Ok(())
    }

    /// Adopts and stores the `tickets` of an inspection. The next inspection retries a failed write.
    pub(crate) async fn receive_tickets(&self, tickets: Vec<FenceTicket>) {
        self.insert_tickets(tickets);
        if let Err(error) = self.store_tickets().await {
            tracing::debug!(%error, "cannot write the fence file");
        }
    }

    /// Adopts the authentic, newer `tickets` without storing them.
    pub(crate) fn insert_tickets(&self, mut tickets: Vec<FenceTicket>) {
        let known_tickets = self.list_tickets();
        tickets.retain(|ticket| !known_tickets.contains(ticket));
        for ticket in tickets {
            // An honest peer sends no invalid ticket, so the rest are not worth verifying.
            let Ok(claims) = self.bundle.verify_ticket(&ticket) else {
                return;
            };
            let mut table = self.table.write();
            let current = table.get(&claims.group);
            let get_version =
                |claims: &FenceClaims| (claims.recovery_epoch, claims.first_voter.is_some());
            if current.is_none_or(|(current, _)| get_version(current) < get_version(&claims)) {
                table.insert(claims.group, (claims, ticket));
            }
        }
    }
}
