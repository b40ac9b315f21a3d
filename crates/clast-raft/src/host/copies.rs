//! The node's part in copies of replicas: it limits their rate, and deletes what they leave behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Host, RaftHost};
use crate::protocol::{ForSource, Refusal};
use crate::replica::Replica;
use crate::space::SpaceLevel;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// An export waits this much longer for a silent reader than the leader does.
const EXPORT_GRACE_PERIOD: Duration = Duration::from_mins(2);
/// A replica keeps up to this many entries for a member that is catching up. At 500 entries a
/// second they outlast a copy of an hour.
pub(super) const MAX_RETAINED_ENTRY_COUNT: u64 = 2_000_000;

/// The rows that this node sends, for all its groups.
#[derive(Default)]
pub(super) struct CopyTraffic {
    sent_size: AtomicU64,
    /// When the last chunk may be sent.
    send_time: Mutex<Option<Instant>>,
}

impl RaftHost {
    /// Returns the bytes of rows that this process has sent to the replicas of other nodes.
    pub fn count_copied_bytes(&self) -> u64 {
        self.0.copy_traffic.sent_size.load(Ordering::Relaxed)
    }
}

impl Host {
    /// Returns the bytes per second at which this node sends rows.
    pub(super) fn get_copy_rate(&self) -> u64 {
        #[cfg(feature = "fault-injection")]
        if let Some(rate) = clast_faults::get_fault("raft_copy_rate") {
            return rate;
        }
        self.config.timing.copy_rate
    }

    /// Waits until the copy rate allows another `size` bytes.
    pub(super) async fn throttle_copy(&self, size: usize) {
        let duration = Duration::from_secs_f64(size as f64 / self.get_copy_rate() as f64);
        let send_time = {
            let (mut send_time, now) = (self.copy_traffic.send_time.lock(), Instant::now());
            let next_time = send_time.map_or(now, |time| now.max(time + duration));
            *send_time.insert(next_time)
        };
        sleep_until(send_time).await;
        (self.copy_traffic.sent_size).fetch_add(size as u64, Ordering::Relaxed);
    }

    /// Returns the replica that `request` asks, if the node `name` may copy it.
    pub(super) async fn find_copy_source<T>(
        &self,
        request: &ForSource<T>,
        name: &str,
    ) -> Result<Arc<Replica>, Refusal> {
        let group = request.group;
        let replica = self.get_replica(group);
        self.check_storage(group)?;
        match replica.or_else(|_| self.get_replica(group)) {
            Ok(replica) if replica.bootstrap_id == request.bootstrap_id => {
                self.check_membership(&replica, name).await?;
                Ok(replica)
            }
            Err(refusal) if self.shutdown.is_cancelled() => Err(refusal),
            _ => Err(Refusal::Rejected(format!(
                "the node has no replica of group {group}"
            ))),
        }
    }
}

/// Deletes exports and partial copies that are no longer needed. Runs until it is cancelled.
pub(super) async fn expire_copies(host: &Host, replica: &Arc<Replica>) {
    let idle_timeout = host.config.timing.voter_replacement_delay + EXPORT_GRACE_PERIOD;
    loop {
        sleep(EXPIRY_INTERVAL).await;
        replica.expire_import().await;
        if let Some(index) = replica.get_exported_index() {
            // An export keeps the log, and the tables that compactions have replaced.
            let entry_count = (replica.store.get_view().get_applied_index()).saturating_sub(index);
            let purged_log_id =
                (replica.get_instance()).and_then(|instance| instance.get_metrics().purged);
            let is_forced = entry_count > MAX_RETAINED_ENTRY_COUNT
                || purged_log_id.is_some_and(|log_id| log_id.index > index)
                || (entry_count > host.config.timing.retained_entry_count
                    && host.get_space_level() == SpaceLevel::Full);
            let idle_timeout = if is_forced {
                Duration::ZERO
            } else {
                idle_timeout
            };
            replica.clone().expire_export(idle_timeout).await;
        }
    }
}
