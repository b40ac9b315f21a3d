//! Announces changes and gives them their times, and tells queries which changes their searches have met.

use std::sync::Arc;
use std::time::Duration;

use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use futures::future::{join_all, try_join};
use tokio::sync::broadcast::Receiver;
use tokio::time::{Instant, timeout};

use super::{MetadataClient, Result, Transport};
use crate::catalog::announcements::{AnnounceChange, CancelAnnouncements};
use crate::{AnnouncementId, DatedChange, FileName, Manifest, SecondaryRow};

/// A subscriber lags once it has not received this many lists.
pub(super) const MAX_OBSERVATION_COUNT: usize = 1024;
/// A leader's clock that is further ahead of the local one needs the agreement of the other leaders.
const MAX_UNCONFIRMED_LEAD: Duration = Duration::from_secs(1);
/// Bounds the delay that a group without a quorum adds to that agreement.
const CLOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// A leader's time, and when it arrived.
struct ClockReading(Timestamp, Instant);

impl ClockReading {
    /// Returns a lower bound on the present time of that leader.
    fn estimate_time(&self) -> Timestamp {
        Timestamp(self.0.0.saturating_add(self.1.elapsed().as_millis() as u64))
    }
}

impl<T: Transport> MetadataClient<T> {
    /// Announces the upload of `manifest` with `rows`, or else a correction of it. Returns the announcement, unless the format
    /// lacks them, and a time after every search that has missed it, even if the local clock is slow.
    pub async fn announce_change(
        &self,
        manifest: &Manifest,
        rows: Option<&[SecondaryRow]>,
    ) -> Result<(Option<AnnouncementId>, Timestamp)> {
        if self.transport.get_active_format() < FormatVersion::ANNOUNCEMENTS {
            return Ok((None, Timestamp::now()));
        }
        let shard = self.compute_shard(&manifest.bucket, &manifest.key);
        let announcement = self.propose_to_shard(shard, AnnounceChange::new(manifest, rows));
        let (id, reading) = try_join(announcement, self.read_clock(Some(shard))).await?;
        let mut time = reading.estimate_time();
        if time.saturating_duration_since(Timestamp::now()) > MAX_UNCONFIRMED_LEAD {
            time = self.find_agreed_time().await;
        }
        // Times are rounded down, and a search of the same millisecond may have preceded the commit.
        Ok((
            Some(id),
            Timestamp(time.max(Timestamp::now()).0.saturating_add(1)),
        ))
    }

    async fn read_clock(&self, shard: Option<u32>) -> Result<ClockReading> {
        let times = self.get_group_times(shard).await?;
        Ok(ClockReading(times.leader_time, Instant::now()))
    }

    /// Returns the earliest time of the leaders, so that a fast one postdates nothing. Returns the local time
    /// unless several answer.
    async fn find_agreed_time(&self) -> Timestamp {
        let shards = (0..self.transport.get_catalog_shard_count()).map(Some);
        let read_clock = |shard| timeout(CLOCK_TIMEOUT, self.read_clock(shard));
        let results = join_all(shards.chain([None]).map(read_clock)).await;
        let readings = Vec::from_iter(results.into_iter().flatten().flatten());
        let time = readings.iter().map(ClockReading::estimate_time).min();
        (time.filter(|_| readings.len() > 1)).unwrap_or_else(Timestamp::now)
    }

    /// Cancels the announcements of the key `name` up to `last_id`, so that their changes need a later time.
    pub async fn cancel_announcements(
        &self,
        name: FileName,
        last_id: AnnouncementId,
    ) -> Result<()> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        (self.propose_to_shard(shard, CancelAnnouncements { name, last_id })).await
    }

    /// Returns a receiver of the changes that are pending in the states which later searches and availability queries
    /// of this client and its clones read. They are complete from [`FormatVersion::ANNOUNCEMENTS`] on.
    pub fn subscribe_to_pending_changes(&self) -> Receiver<Arc<[DatedChange]>> {
        self.observed_changes.subscribe()
    }

    /// Moves `changes` to the subscribers.
    pub(super) fn report_pending_changes(&self, changes: &mut Vec<DatedChange>) {
        if !changes.is_empty() {
            // This fails if there are none.
            let _ = self.observed_changes.send(std::mem::take(changes).into());
        }
    }
}
