//! Tells a leader the condition of its voters, and makes it step down if its own replica is damaged
//! or its disk is slow or full.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Host;
use super::leadership::list_successors;
use crate::GroupId;
use crate::protocol::ReplicaReport;
use crate::replica::Instance;
use crate::space::SpaceLevel;
use crate::types::ReplicaId;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const DISK_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
        loop {
            let voters = self.instance.list_responsive_voters();
            let reports = self.host.peers.inspect_instances(self.group, &voters).await;
            let is_full = |report: &&ReplicaReport| report.disk.space == SpaceLevel::Full;
            let full_count = reports.values().filter(is_full).count();
            let voter_count = self
                .instance
                .get_metrics()
                .membership_config
                .voter_ids()
                .count();
            let needs_full_voter = full_count > 0 && voters.len() - full_count <= voter_count / 2;
            (self.instance.needs_full_voter).store(needs_full_voter, Ordering::Relaxed);
            *self.reports.lock() = reports;
            if let Ok(cause) = timeout(POLL_INTERVAL, self.wait_for_impairment()).await {
                self.transfer_leadership(cause).await;
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns why another voter should lead.
    async fn wait_for_impairment(&self) -> &'static str {
        let store = &self.instance.store;
        while (timeout(DISK_POLL_INTERVAL, store.wait_for_damage()).await).is_err() {
            if store.activity.is_slow() {
                return "the metadata disk is slow or hung";
            }
            if self.host.get_space_level() == SpaceLevel::Full {
                return "the metadata disk is full";
            }
        }
        "the replica is damaged"
    }

    pub(super) fn lacks_space(&self, id: ReplicaId) -> bool {
        (self.reports.lock().get(&id)).is_some_and(|report| report.disk.space >= SpaceLevel::Low)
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

    async fn transfer_leadership(&self, cause: &str) {
        let store = &self.instance.store;
        // A slow or full successor is better only than a leader that serves nothing.
        let accepts_any_disk = store.is_damaged() || store.activity.is_stalled();
        let successor = list_successors(self.instance, &self.reports.lock())
            .into_iter()
            .filter(|successor| accepts_any_disk || successor.report.disk.can_lead())
            .min_by_key(|successor| successor.lag)
            .map(|successor| successor.id);
        if let Some(id) = successor {
            tracing::warn!(group = %self.group, successor = %id, "stepping down: {cause}");
            // The supervisor handles an instance that has failed.
            let _ = self.instance.raft.trigger().transfer_leader(id).await;
        }
    }
}
