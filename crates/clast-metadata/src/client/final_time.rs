//! Makes past times final, lists the changes that are pending at them, and compares the local clock with those of the leaders.

use std::time::Duration;

use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use futures::future::try_join_all;

use super::{MetadataClient, Result, Transport};
use crate::catalog::corrections::RECENT_SUPERSESSION_AGE;
use crate::catalog::dated_changes::ListDatedChanges;
use crate::final_time::{GetGroupTimes, GroupTimes, RaiseFinalTime};
use crate::{DatedChange, FileName, MAX_PAGE_LENGTH, MetadataError};

const MAX_CLOCK_SKEW: Duration = RECENT_SUPERSESSION_AGE.checked_div(2).unwrap();
/// How far a final time may be ahead of a leader's clock.
const MAX_FINAL_TIME_LEAD: Duration = Duration::from_secs(1);
/// The final time stays this far behind the clocks, so that few changes in flight need another time.
const FINAL_TIME_LAG_MILLISECONDS: u64 = 500;

impl<T: Transport> MetadataClient<T> {
    /// Returns whether `time` is final in every group, or their format has no final times yet.
    pub async fn is_time_final(&self, time: Timestamp) -> Result<bool> {
        let groups = self.list_group_times().await?;
        Ok((groups.iter()).all(|(_, times)| times.final_time >= Some(time)))
    }

    /// Makes `time` final in every group, with the later times that have certainly passed.
    pub async fn finalize_time(&self, time: Timestamp) -> Result<()> {
        // All later changes would get a time in the future, so no group is changed before every
        // leader agrees. This gateway and some leaders may share a wrong clock.
        let mut groups = self.list_group_times().await?;
        let leader_times = groups.iter().map(|(_, times)| times.leader_time);
        let now = leader_times.fold(Timestamp::now(), Timestamp::min);
        groups.retain(|(_, times)| times.final_time < Some(time));
        for (_, times) in &groups {
            check_clock_skew(time, times.leader_time, MAX_FINAL_TIME_LEAD)?;
        }
        let time = time.max(Timestamp(now.0.saturating_sub(FINAL_TIME_LAG_MILLISECONDS)));
        let raise_time = |(shard, _)| async move {
            match shard {
                Some(shard) => self.propose_to_shard(shard, RaiseFinalTime { time }).await,
                None => self.propose_to_cluster(RaiseFinalTime { time }).await,
            }
        };
        try_join_all(groups.into_iter().map(raise_time))
            .await
            .map(drop)
    }

    /// Returns the pending changes of all shards that alter what searches find. Before
    /// [`FormatVersion::DATED_CHANGES`], every pending key counts as one, from the beginning of time.
    pub async fn list_dated_changes(&self) -> Result<Vec<DatedChange>> {
        let list_changes = |shard| async move {
            if self.transport.get_active_format() >= FormatVersion::DATED_CHANGES {
                return self.query_shard(shard, ListDatedChanges {}).await;
            }
            let names = self.list_pending_keys(shard).await?;
            if names.len() >= MAX_PAGE_LENGTH {
                let message = "too many writes are pending to tell whether asof is final";
                return Err(MetadataError::Unavailable(message.to_owned()));
            }
            Ok(Vec::from_iter(names.into_iter().map(|name| DatedChange {
                name,
                time: Timestamp(0),
                rows: None,
                time_range: None,
                interval: None,
                announcement: None,
            })))
        };
        let shards = 0..self.transport.get_catalog_shard_count();
        Ok(try_join_all(shards.map(list_changes)).await?.concat())
    }

    /// Returns the times of `shard`, or of `cluster` for `None`.
    pub(super) async fn get_group_times(&self, shard: Option<u32>) -> Result<GroupTimes> {
        match shard {
            Some(shard) => self.query_shard(shard, GetGroupTimes {}).await,
            None => self.query_cluster(GetGroupTimes {}).await,
        }
    }

    /// Returns the times of each shard, and of `cluster` as `None`.
    async fn list_group_times(&self) -> Result<Vec<(Option<u32>, GroupTimes)>> {
        let query_group = |shard| async move { Ok((shard, self.get_group_times(shard).await?)) };
        let shards = (0..self.transport.get_catalog_shard_count()).map(Some);
        try_join_all(shards.chain([None]).map(query_group)).await
    }

    /// Fails if the shard of the key `name` could take a supersession at `time` for an old one, which
    /// overlapping searches would not notice.
    pub async fn check_supersession_time(&self, name: &FileName, time: Timestamp) -> Result<()> {
        let shard = self.compute_shard(&name.bucket, &name.key);
        check_clock_skew(
            self.query_shard(shard, GetGroupTimes {}).await?.leader_time,
            time,
            MAX_CLOCK_SKEW,
        )
    }
}

/// Fails if `later` exceeds `earlier` by more than `max_skew`.
fn check_clock_skew(later: Timestamp, earlier: Timestamp, max_skew: Duration) -> Result<()> {
    let skew = later.saturating_duration_since(earlier);
    if skew <= max_skew {
        return Ok(());
    }
    Err(MetadataError::Unavailable(format!(
        "the clocks of this gateway and a metadata leader differ by {} s, but at most {} s are \
         allowed; synchronize them",
        skew.as_secs(),
        max_skew.as_secs()
    )))
}
