//! Collects the restrictions that the nodes have stored, and applies them to a restored `cluster` group.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{
    AccessKey, FileName, Manifest, MetadataError, NodeCount, OPEN_SHARD_EPOCH, Restriction,
    Withdrawal,
};
use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_protocol::{ListRestrictions, MAX_RESTRICTION_COUNT, RestrictionTicket};
use clast_rpc::encoding::decode;
use clast_rpc::{FormatVersion, Payload, Peer, Ticket};
use clast_runtime::cluster::{ClusterHandle, get_peer};
use clast_runtime::worker::Worker;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::retry_request;
use crate::slot_files::{NODE_TIMEOUT, iter_live_nodes};

const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
const COLLECTION_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the delay that a hung node adds to the withdrawals of the others.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The authentic restrictions of some nodes.
#[derive(Default)]
pub(crate) struct Restrictions {
    tickets: HashSet<RestrictionTicket>,
    removed_nodes: Vec<String>,
    revoked_keys: Vec<AccessKey>,
    withdrawals: BTreeMap<FileName, Withdrawal>,
    /// The latest size of the lost node table.
    pub node_count: Option<NodeCount>,
    /// The number of nodes whose listing failed.
    pub failed_listing_count: usize,
}

impl Restrictions {
    pub(crate) async fn collect(cluster: &ClusterHandle, peers: &[Peer]) -> Self {
        let restrictions = Mutex::<Self>::default();
        if cluster.rpc.get_active_format() >= FormatVersion::V17 {
            let mut listings = Vec::new();
            for peer in peers {
                listings.push(add_tickets_of_node(
                    cluster,
                    peer,
                    &restrictions,
                    NODE_TIMEOUT,
                ));
            }
            let mut results: Vec<bool> = stream::iter(listings)
                .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
                .collect()
                .await;
            results.retain(|is_listed| !is_listed);
            restrictions.lock().failed_listing_count = results.len();
        }
        let mut restrictions = restrictions.into_inner();
        restrictions.removed_nodes.sort_unstable();
        restrictions
    }

    /// Returns whether `bytes` is an authentic ticket.
    fn add_ticket(&mut self, cluster: &ClusterHandle, bytes: &RestrictionTicket) -> bool {
        if self.tickets.contains(bytes) {
            return true;
        }
        let ticket = decode::<Ticket<Restriction>>(bytes).ok();
        match ticket.and_then(|ticket| cluster.bundle.verify_ticket(&ticket).ok()) {
            Some(Restriction::RemovedNode(name)) => self.removed_nodes.push(name),
            Some(Restriction::RevokedKey(key)) => self.revoked_keys.push(key),
            Some(Restriction::Withdrawal(withdrawal)) => {
                let known = self.withdrawals.get(&withdrawal.name);
                if known.is_none_or(|known| known.revision < withdrawal.revision) {
                    self.withdrawals.insert(withdrawal.name.clone(), withdrawal);
                }
            }
            Some(Restriction::NodeCount(count)) => {
                self.node_count = self.node_count.max(Some(count))
            }
            None => return false,
        }
        self.tickets.insert(bytes.clone())
    }

    /// Must precede the registration of the reachable nodes.
    pub(crate) async fn restore_removals_and_revocations(
        &self,
        cluster: &ClusterHandle,
        epoch: u32,
    ) -> Result<(), MetadataError> {
        if self.removed_nodes.is_empty() && self.revoked_keys.is_empty() {
            return Ok(());
        }
        let (nodes, keys) = (&self.removed_nodes, &self.revoked_keys);
        retry_request(|| {
            (cluster.metadata).restore_restrictions(epoch, nodes.clone(), keys.clone())
        })
        .await
    }

    /// Drops a withdrawal that precedes the write of `manifest`, which an earlier recovery allowed because
    /// it had lost both the key and its withdrawal.
    pub(crate) fn discard_earlier_withdrawal(&mut self, manifest: &Manifest) {
        let name = manifest.get_name();
        if (self.withdrawals.get(&name))
            .is_some_and(|withdrawal| precedes_write(withdrawal, manifest))
        {
            self.withdrawals.remove(&name);
        }
    }

    pub(crate) async fn restore_withdrawals(
        &self,
        cluster: &ClusterHandle,
    ) -> Result<(), MetadataError> {
        let mut commands = Vec::new();
        for withdrawal in self.withdrawals.values() {
            commands.push(retry_request(|| {
                cluster.metadata.record_withdrawal(withdrawal.clone())
            }));
        }
        stream::iter(commands)
            .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await
    }
}

/// A correction's revision is beyond the recovery epoch of the write to which it applies.
fn precedes_write(withdrawal: &Withdrawal, manifest: &Manifest) -> bool {
    withdrawal.revision / COUNTER_VALUES_PER_EPOCH <= u64::from(manifest.recovery_epoch)
}

/// Returns the worker that restores the withdrawals of the nodes which a recovery of `cluster` did not reach.
pub fn create_withdrawal_collector(cluster: Arc<ClusterHandle>) -> Worker {
    let task = async move {
        let (restrictions, mut listed_nodes) = (Mutex::<Restrictions>::default(), HashSet::new());
        loop {
            tokio::time::sleep(COLLECTION_INTERVAL).await;
            let view = cluster.get_view();
            if view.next_generation().get_recovery_epoch() == 0
                || cluster.rpc.get_active_format() < FormatVersion::V17
            {
                continue;
            }
            let mut listings = Vec::new();
            for node in iter_live_nodes(view.topology()) {
                if !listed_nodes.contains(&node.id) {
                    let (id, peer, cluster, restrictions) =
                        (node.id, get_peer(node), &cluster, &restrictions);
                    listings.push(async move {
                        let listing =
                            add_tickets_of_node(cluster, &peer, restrictions, COLLECTION_TIMEOUT);
                        listing.await.then_some(id)
                    });
                }
            }
            let ids = stream::iter(listings).buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
            listed_nodes.extend(ids.collect::<Vec<_>>().await.into_iter().flatten());
            let withdrawals = std::mem::take(&mut restrictions.lock().withdrawals);
            for (name, withdrawal) in withdrawals {
                if let Err(error) = restore_late_withdrawal(&cluster, &withdrawal).await {
                    tracing::debug!(name.bucket, name.key, %error, "restoring a withdrawal will be retried");
                    restrictions.lock().withdrawals.insert(name, withdrawal);
                }
            }
        }
    };
    Worker::new(task).require_history_check()
}

/// Gives `withdrawal` to the open `cluster` group and to the shard of its key, unless they have a later one.
async fn restore_late_withdrawal(
    cluster: &ClusterHandle,
    withdrawal: &Withdrawal,
) -> Result<(), MetadataError> {
    let (metadata, name) = (&cluster.metadata, &withdrawal.name);
    let state = metadata.get_key_state(name.clone()).await?;
    let known = state
        .as_ref()
        .and_then(|state| state.exclusion.to_withdrawal(name));
    if state.is_some_and(|state| precedes_write(withdrawal, &state.manifest)) {
        return Ok(());
    }
    let recorded = metadata.get_withdrawal(name.clone()).await?;
    if recorded.is_none_or(|recorded| recorded.revision < withdrawal.revision) {
        metadata.record_withdrawal(withdrawal.clone()).await?;
    }
    match known {
        Some(known) => {
            metadata
                .propagate_withdrawal(OPEN_SHARD_EPOCH, &known)
                .await
        }
        None => Ok(()),
    }
}

/// Returns false if a request fails or exceeds `timeout`.
async fn add_tickets_of_node(
    cluster: &ClusterHandle,
    peer: &Peer,
    restrictions: &Mutex<Restrictions>,
    timeout: Duration,
) -> bool {
    let mut request = ListRestrictions {
        start_after: RestrictionTicket::new(),
    };
    while let Ok((mut page, _)) = (cluster.rpc)
        .call(peer, &request, Payload::empty(), timeout)
        .await
    {
        let is_last = page.len() < MAX_RESTRICTION_COUNT;
        page.retain(|ticket| restrictions.lock().add_ticket(cluster, ticket));
        // Only an authentic ticket advances the listing, so a lying node cannot prolong it.
        match page.pop() {
            Some(last) if !is_last && last > request.start_after => request.start_after = last,
            _ => return true,
        }
    }
    false
}
