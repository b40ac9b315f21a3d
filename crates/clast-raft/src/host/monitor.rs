//! Tells a leader which voters are damaged or not yet compared, and makes a damaged leader step down.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Host;
use crate::GroupId;
use crate::protocol::ReplicaReport;
use crate::replica::Instance;
use crate::types::ReplicaId;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct VoterMonitor<'a> {
    host: &'a Host,
    instance: &'a Instance,
    group: GroupId,
    /// The last report of each voter that runs and answers, the leader included.
    reports: Mutex<BTreeMap<ReplicaId, ReplicaReport>>,
}

impl<'a> VoterMonitor<'a> {
    pub(super) fn new(host: &'a Host, instance: &'a Instance, group: GroupId) -> Self {
        Self {
            host,
            instance,
            group,
            reports: Mutex::default(),
        }
    }

    /// Runs until it is cancelled.
    pub(super) async fn monitor_voters(&self) {
        let store = &self.instance.store;
        loop {
            let voters = self.instance.list_responsive_voters();
            let reports = self.host.peers.inspect_instances(self.group, &voters).await;
            *self.reports.lock() = reports;
            if store.is_damaged() {
                self.transfer_leadership().await;
                sleep(POLL_INTERVAL).await;
            } else {
                let _ = timeout(POLL_INTERVAL, store.wait_for_damage()).await;
            }
        }
    }

    pub(super) fn is_damaged(&self, id: ReplicaId) -> bool {
        (self.reports.lock().get(&id)).is_some_and(|report| report.is_damaged)
    }

    /// Whether an intact voter has never been compared in full.
    pub(super) fn needs_comparison(&self) -> bool {
        (self.reports.lock().values())
            .any(|report| report.needs_comparison && report.is_intact_voter())
    }

    /// Whether the leader's state may replace that of a damaged voter. Copies of a state that has not
    /// been compared could outvote the correct ones.
    pub(super) fn can_rebuild(&self) -> bool {
        !self.instance.store.is_damaged()
            && (self.reports.lock().get(&self.instance.id))
                .is_some_and(|report| !report.needs_comparison)
    }

    async fn transfer_leadership(&self) {
        let metrics = self.instance.get_metrics();
        let is_intact =
            |id| (self.reports.lock().get(id)).is_some_and(ReplicaReport::is_intact_voter);
        // A voter that needs a snapshot would never catch up, and the transfer would stop the group.
        let successor = (metrics.replication.iter().flatten())
            .filter(|&(id, matched)| {
                *id != self.instance.id && *matched >= metrics.purged && is_intact(id)
            })
            .max_by_key(|(_, matched)| **matched);
        if let Some((&id, _)) = successor {
            tracing::warn!(group = %self.group, successor = %id, "stepping down: the replica is damaged");
            // The supervisor handles an instance that has failed.
            let _ = self.instance.raft.trigger().transfer_leader(id).await;
        }
    }
}
