//! Collects the restrictions that the nodes have stored, and applies them to a restored `cluster` group.

use std::collections::{BTreeMap, HashSet};

use clast_metadata::{AccessKey, FileName, Manifest, MetadataError, Restriction, Withdrawal};
use clast_planner::epochs::COUNTER_VALUES_PER_EPOCH;
use clast_protocol::{ListRestrictions, MAX_RESTRICTION_COUNT, RestrictionTicket};
use clast_rpc::encoding::decode;
use clast_rpc::{FormatVersion, Payload, Peer, Ticket};
use clast_runtime::cluster::ClusterHandle;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::retry_request;
use crate::slot_files::NODE_TIMEOUT;

const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;

/// The authentic restrictions of some nodes.
#[derive(Default)]
pub(crate) struct Restrictions {
    tickets: HashSet<RestrictionTicket>,
    removed_nodes: Vec<String>,
    revoked_keys: Vec<AccessKey>,
    withdrawals: BTreeMap<FileName, Withdrawal>,
}

impl Restrictions {
    pub(crate) async fn collect(cluster: &ClusterHandle, peers: &[Peer]) -> Self {
        let restrictions = Mutex::<Self>::default();
        if cluster.rpc.get_active_format() >= FormatVersion::V17 {
            let mut listings = Vec::new();
            for peer in peers {
                listings.push(add_tickets_of_node(cluster, peer, &restrictions));
            }
            stream::iter(listings)
                .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
                .count()
                .await;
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
    /// it had lost both the key and its withdrawal. A correction's revision is beyond its write's epoch.
    pub(crate) fn discard_earlier_withdrawal(&mut self, manifest: &Manifest) {
        let (name, epoch) = (manifest.get_name(), u64::from(manifest.recovery_epoch));
        let withdrawal = self.withdrawals.get(&name);
        if withdrawal
            .is_some_and(|withdrawal| withdrawal.revision / COUNTER_VALUES_PER_EPOCH <= epoch)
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

async fn add_tickets_of_node(
    cluster: &ClusterHandle,
    peer: &Peer,
    restrictions: &Mutex<Restrictions>,
) {
    let mut request = ListRestrictions {
        start_after: RestrictionTicket::new(),
    };
    while let Ok((mut page, _)) = (cluster.rpc)
        .call(peer, &request, Payload::empty(), NODE_TIMEOUT)
        .await
    {
        let is_last = page.len() < MAX_RESTRICTION_COUNT;
        page.retain(|ticket| restrictions.lock().add_ticket(cluster, ticket));
        // Only an authentic ticket advances the listing, so a lying node cannot prolong it.
        match page.pop() {
            Some(last) if !is_last && last > request.start_after => request.start_after = last,
            _ => return,
        }
    }
}
