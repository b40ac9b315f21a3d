//! The state of the node's metadata disk, and the requests that a stalled or full one refuses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_rpc::FormatVersion;
use parking_lot::RwLock;
use tokio::sync::watch;

use super::{Host, RaftHost};
use crate::protocol::Refusal;
use crate::replica::Instance;
use crate::space::SpaceLevel;
use crate::storage::{Activity, STALL_TIMEOUT, resize_ballast};
use crate::{GroupId, SpaceUsage};

const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces `MEASUREMENT_INTERVAL` on a node without a replica.
const IDLE_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct DiskState {
    /// Whether start-up has tried to open every stored replica.
    pub is_open: AtomicBool,
    /// Whether start-up has failed for a cause that may end by itself.
    pub has_transient_failure: AtomicBool,
    /// Why each stored replica that is not open is closed. It must not look like an empty disk.
    pub closed_replicas: RwLock<BTreeMap<GroupId, String>>,
    /// The error that delays the replacement of each damaged replica.
    pub pending_replacements: RwLock<BTreeMap<GroupId, String>>,
    /// Times the starts of replicas, which may have no store yet.
    pub activity: Activity,
    /// Wakes the measurements of a node that had no replica.
    pub replica_added: tokio::sync::Notify,
    pub probe: super::probe::DiskProbe,
    usage: watch::Sender<SpaceUsage>,
}

impl RaftHost {
    /// Returns a receiver of the measurements of the metadata disk.
    pub fn watch_space_usage(&self) -> watch::Receiver<SpaceUsage> {
        self.0.disk.usage.subscribe()
    }
}

impl Host {
    /// Fails if the node cannot tell the state of its replica of `group`, or cannot change it.
    pub(super) fn check_storage(&self, group: GroupId) -> Result<(), Refusal> {
        let cause = if let Some(failure) = self.failure.get() {
            failure.clone()
        } else if !self.disk.is_open.load(Ordering::Acquire) {
            crate::STORE_OPENING_MESSAGE.to_owned()
        } else if let Some(cause) = self.disk.closed_replicas.read().get(&group) {
            cause.clone()
        } else if let Some(error) = self.disk.pending_replacements.read().get(&group) {
            format!("cannot replace a damaged replica yet: {error}")
        } else if (self.get_stored_replica(group))
            .is_some_and(|replica| replica.store.activity.is_stalled())
        {
            self.describe_stall()
        } else {
            return Ok(());
        };
        Err(self.build_storage_refusal(cause))
    }

    /// Fails unless the node can run a replica of `group`, which is a new one of `new_size` bytes
    /// if that is set.
    pub(super) async fn check_replica_start(
        &self,
        group: GroupId,
        new_size: Option<u64>,
    ) -> Result<(), Refusal> {
        self.check_storage(group)?;
        if self.disk.activity.is_stalled() {
            return Err(self.build_storage_refusal(self.describe_stall()));
        }
        if let Some(size) = new_size
            && !self.measure_space().await.can_add_replica(size)
        {
            let directory = self.config.directory.display();
            let cause = format!("{directory} has no room for a replica of {size} bytes");
            return Err(self.build_storage_refusal(cause));
        }
        Ok(())
    }

    /// Fails if `instance`, which leads `group`, must refuse commands because of full voters.
    pub(super) fn check_write_space(
        &self,
        group: GroupId,
        instance: &Instance,
    ) -> Result<(), Refusal> {
        // The cluster group must still register the nodes that will replace its voters.
        if group != GroupId::Cluster && instance.needs_full_voter.load(Ordering::Relaxed) {
            let cause = "the metadata disks of its voters are full; add nodes or free space";
            return Err(self.build_storage_refusal(cause.to_owned()));
        }
        Ok(())
    }

    pub(super) fn build_storage_refusal(&self, cause: String) -> Refusal {
        match self.client.get_active_format() {
            FormatVersion::V1 => Refusal::Unavailable(cause),
            _ => Refusal::Storage(cause),
        }
    }

    pub(super) fn get_space_level(&self) -> SpaceLevel {
        self.disk.usage.borrow().get_level()
    }

    pub(super) fn describe_full_disk(&self) -> String {
        let directory = self.config.directory.display();
        match self.disk.usage.borrow().reserved_size >> 20 {
            0 => format!("the disk of {directory} is full"),
            size => {
                format!("the disk of {directory} is full, except for {size} MiB reserved for root")
            }
        }
    }

    pub(super) fn describe_stall(&self) -> String {
        let directory = self.config.directory.display();
        format!("a write to {directory} has not ended within {STALL_TIMEOUT:?}")
    }

    /// Returns the previous measurement if this one fails.
    async fn measure_space(&self) -> SpaceUsage {
        let directory = self.config.directory.clone();
        match run_blocking(move || SpaceUsage::measure_directory(&directory)).await {
            Ok(usage) => drop(self.disk.usage.send_replace(usage)),
            Err(error) => tracing::debug!(%error, "cannot measure the metadata disk"),
        }
        *self.disk.usage.borrow()
    }
}

/// Measures the disk and maintains its ballast. Runs until it is cancelled.
pub(super) async fn monitor_space(host: Arc<Host>) {
    loop {
        let (usage, directory) = (host.measure_space().await, host.config.directory.clone());
        if let Err(error) = run_blocking(move || resize_ballast(&directory, &usage)).await {
            tracing::debug!(%error, "cannot resize the ballast file");
        }
        let interval = match usage.replica_count {
            0 => IDLE_MEASUREMENT_INTERVAL,
            _ => MEASUREMENT_INTERVAL,
        };
        let _ = tokio::time::timeout(interval, host.disk.replica_added.notified()).await;
    }
}
