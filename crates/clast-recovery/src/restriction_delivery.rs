//! Copies removals of nodes, revocations of administrator keys, withdrawals and the node count to every node.
//!
//! Each is a signed ticket, so a recovery needs only one honest node that has it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use clast_planner::{Node, NodeId};
use clast_protocol::{AddRestrictions, MAX_RESTRICTION_COUNT, RestrictionTicket};
use clast_rpc::encoding::encode;
use clast_rpc::{FormatVersion, Payload};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::worker::Worker;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::slot_files::iter_live_nodes;

const DELIVERY_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the delay that a hung node adds to an operator's command.
const COMMAND_DELAY_LIMIT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_NODE_COUNT: usize = 64;

/// Delivers the restrictions. Clones share their progress.
#[derive(Clone)]
pub struct RestrictionSender {
    cluster: Arc<ClusterHandle>,
    progress: Arc<Mutex<Progress>>,
}

#[derive(Default)]
struct Progress {
    /// Of the view before the last complete listing.
    fingerprint: Option<Fingerprint>,
    withdrawal_number: u64,
    /// Only grows.
    tickets: Vec<RestrictionTicket>,
    known_tickets: HashSet<RestrictionTicket>,
    /// The length of the prefix of `tickets` that each node has confirmed, with the revision of its
    /// entry. A restart on an empty disk changes that.
    confirmed_counts: HashMap<NodeId, (u64, usize)>,
}

/// Changes with every new restriction.
#[derive(PartialEq)]
struct Fingerprint {
    format: FormatVersion,
    withdrawal_number: u64,
    revoked_key_count: usize,
    nodes: Vec<NodeId>,
}

impl RestrictionSender {
    pub fn new(cluster: Arc<ClusterHandle>) -> Self {
        Self {
            cluster,
            progress: Arc::default(),
        }
    }

    pub fn create_worker(&self) -> Worker {
        let sender = self.clone();
        Worker::from_pass("deliver restrictions", DELIVERY_INTERVAL, move || {
            let sender = sender.clone();
            async move { sender.run_pass(sender.cluster.get_view()).await }
        })
    }

    /// Delivers what has been committed before this call. The worker repeats any call that fails.
    pub async fn flush_restrictions(&self) {
        let pass = async { self.run_pass(self.cluster.refresh_view().await?).await };
        drop(timeout(COMMAND_DELAY_LIMIT, pass).await);
    }

    async fn run_pass(&self, view: Arc<ClusterView>) -> Result<(), MetadataError> {
        self.load_tickets(&view).await?;
        let mut deliveries = Vec::new();
        for node in iter_live_nodes(view.topology()) {
            deliveries.push(self.deliver_tickets(node));
        }
        stream::iter(deliveries)
            .buffer_unordered(MAX_CONCURRENT_NODE_COUNT)
            .count()
            .await;
        Ok(())
    }

    async fn load_tickets(&self, view: &ClusterView) -> Result<(), MetadataError> {
        let revoked_keys = view
            .access_keys()
            .filter(|key| key.is_permanently_revoked());
        let fingerprint = Some(Fingerprint {
            format: self.cluster.rpc.get_active_format(),
            withdrawal_number: view.get_withdrawal_number(),
            revoked_key_count: revoked_keys.count(),
            nodes: view.topology().nodes().map(|node| node.id).collect(),
        });
        if self.progress.lock().fingerprint == fingerprint {
            return Ok(());
        }
        loop {
            let number = self.progress.lock().withdrawal_number;
            let page = self.cluster.metadata.list_restrictions(number).await?;
            let sign = |restriction| {
                RestrictionTicket::from(encode(&self.cluster.keys.gateway.sign_ticket(restriction)))
            };
            let mut tickets = Vec::from_iter(page.restrictions.iter().map(sign));
            let mut progress = self.progress.lock();
            tickets.retain(|ticket| progress.known_tickets.insert(ticket.clone()));
            progress.tickets.extend(tickets);
            let number = page.withdrawal_number.unwrap_or(number);
            progress.withdrawal_number = progress.withdrawal_number.max(number);
            if page.withdrawal_number.is_none() || number >= view.get_withdrawal_number() {
                progress.fingerprint = fingerprint;
                return Ok(());
            }
        }
    }

    async fn deliver_tickets(&self, node: &Node) {
        loop {
            let (start, tickets) = {
                let progress = self.progress.lock();
                let start = match progress.confirmed_counts.get(&node.id) {
                    Some(&(revision, count)) if revision >= node.revision => count,
                    _ => 0,
                };
                let batch = progress.tickets[start..].iter().take(MAX_RESTRICTION_COUNT);
                (start, Vec::from_iter(batch.cloned()))
            };
            if tickets.is_empty() {
                return;
            }
            let confirmation = (node.revision, start + tickets.len());
            let (peer, request) = (get_peer(node), AddRestrictions { tickets });
            let call = (self.cluster.rpc).call(&peer, &request, Payload::empty(), REQUEST_TIMEOUT);
            if let Err(error) = call.await {
                return tracing::debug!(node = node.name, %error, "cannot deliver restrictions");
            }
            let mut progress = self.progress.lock();
            let entry = progress.confirmed_counts.entry(node.id).or_default();
            if entry.0 > node.revision {
                return;
            }
            *entry = confirmation.max(*entry);
        }
    }
}
