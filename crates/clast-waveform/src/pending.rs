//! Keeps a query from missing a change that `asof` will show for the time of that query.
//!
//! An upload or correction counts from the time that it had at its reservation, but is invisible until it is
//! published. That time never changes, so neither a clock nor a restored backup can alter a past answer. Instead,
//! a query that the change concerns waits for the publication, and is refused if that takes too long.
//!
//! A change is announced before it has a time, and a shard returns those changes with the first page of each search.
//! So a query that meets none has seen every change whose time precedes it.

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{DatedChange, FileName, MetadataError};
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::Mutex;
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::TryRecvError;
use tokio::time::{Instant, sleep};

use crate::{Search, WaveformError, Waveforms};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A query waits until a change is this old. By then, a sweep has usually published that of a failed request.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(10);
/// The wait for an older change, which may only come from a slow clock.
const MIN_WAIT: Duration = Duration::from_secs(1);
/// A query then cancels an announcement, whose gateway has probably failed.
const MAX_ANNOUNCEMENT_WAIT: Duration = Duration::from_secs(2);

type Listing = Result<Arc<[DatedChange]>, MetadataError>;

/// The latest listing of the pending changes, which concurrent queries share.
#[derive(Default)]
pub(crate) struct PendingChanges {
    /// The start and result of that listing. It is locked while the next one runs.
    latest: Mutex<Option<(Instant, Listing)>>,
}

impl Waveforms {
    /// Returns the result of a run of `run_query` that misses no change which concerns `search` and precedes this call.
    ///
    /// A query of the present normally runs at once, and again if its search has met such a change.
    pub async fn run_after_pending_changes<T, E, F>(
        &self,
        search: &Search,
        run_query: impl Fn() -> F,
    ) -> Result<T, E>
    where
        E: From<WaveformError>,
        F: Future<Output = Result<T, E>>,
    {
        let format = self.cluster.rpc.get_active_format();
        if search.buckets.is_empty()
            || search.as_of.is_none() && format < FormatVersion::DATED_CHANGES
        {
            return run_query().await;
        }
        if search.as_of.is_none() && format >= FormatVersion::ANNOUNCEMENTS {
            let receiver = self.cluster.metadata.subscribe_to_pending_changes();
            let result = run_query().await?;
            if !self.has_met_change(receiver, search).boxed().await {
                return Ok(result);
            }
        }
        search.permit.shrink_memory(0);
        self.wait_for_publication(search).boxed().await?;
        run_query().await
    }

    /// Returns whether one of the changes that `receiver` has may concern `search`.
    async fn has_met_change(
        &self,
        mut receiver: Receiver<Arc<[DatedChange]>>,
        search: &Search,
    ) -> bool {
        let mut lists = Vec::new();
        for _ in 0..receiver.len() {
            match receiver.try_recv() {
                Ok(changes) => lists.push(changes),
                Err(TryRecvError::Lagged(_)) => return true,
                Err(_) => break,
            }
        }
        let changes = Vec::from_iter(lists.iter().flat_map(|changes| changes.iter()));
        !self.select_concerning(changes, search).await.is_empty()
    }

    /// Returns the result of a listing that has started after this call.
    pub(crate) async fn list_pending_changes(&self) -> Listing {
        let call_time = Instant::now();
        let mut latest = self.pending_changes.latest.lock().await;
        if let Some((start_time, listing)) = &*latest
            && *start_time > call_time
        {
            return listing.clone();
        }
        let start_time = Instant::now();
        let listing: Listing = (self.cluster.metadata.list_dated_changes().await).map(Arc::from);
        *latest = Some((start_time, listing.clone()));
        listing
    }

    /// Returns false if what the shard has reported of `change` rules out an effect on `search`.
    fn may_concern(&self, change: &DatedChange, search: &Search) -> bool {
        self.is_effective(change, &search.buckets, search.as_of)
            && (change.interval.as_ref()).is_none_or(|interval| search.depends_on_times(interval))
            && (change.rows.as_ref()).is_none_or(|rows| search.depends_on_rows(rows))
    }

    /// Returns whether `change` alters the files that `buckets` serve at the time `as_of`.
    pub(crate) fn is_effective(
        &self,
        change: &DatedChange,
        buckets: &[String],
        as_of: Option<Timestamp>,
    ) -> bool {
        let DatedChange { name, time, .. } = change;
        buckets.contains(&name.bucket)
            // The time of an announced change will be after a final one.
            && as_of.is_none_or(|as_of| change.announcement.is_none() && *time <= as_of)
            && !self.objects.is_withdrawn(&name.bucket, &name.key)
    }

    /// Returns those of `changes` that can alter the answer to `search`. One with an unreadable index can.
    async fn select_concerning(
        &self,
        mut changes: Vec<&DatedChange>,
        search: &Search,
    ) -> Vec<DatedChange> {
        changes.retain(|change| self.may_concern(change, search));
        changes.sort_by_key(|change| (change.time, &change.name, change.announcement));
        changes.dedup();
        let check_index = |change: DatedChange| async move {
            let is_concerning = change.rows.is_some()
                || (self.objects.load_rows(&change.name).await)
                    .map_or(true, |rows| search.depends_on_rows(&rows));
            is_concerning.then_some(change)
        };
        let checks = stream::iter(Vec::from_iter(changes.into_iter().cloned())).map(check_index);
        let results: Vec<_> = checks.buffered(MAX_CONCURRENT_LOOKUPS).collect().await;
        results.into_iter().flatten().collect()
    }

    /// Waits for the changes that concern `search` now.
    async fn wait_for_publication(&self, search: &Search) -> Result<(), WaveformError> {
        let listing = self.list_pending_changes().await?;
        let changes = self.select_concerning(listing.iter().collect(), search);
        self.wait_for_changes(changes.await, search.as_of).await
    }

    /// Waits until none of `changes` is pending. Later ones do not count, so ingest cannot starve a query.
    pub(crate) async fn wait_for_changes(
        &self,
        mut changes: Vec<DatedChange>,
        as_of: Option<Timestamp>,
    ) -> Result<(), WaveformError> {
        let (start_time, now) = (Instant::now(), Timestamp::now());
        while !changes.is_empty() {
            let elapsed = start_time.elapsed();
            let mut cancellations = Vec::new();
            for change in &changes {
                let age = now.saturating_duration_since(change.time);
                match change.announcement {
                    Some(id) if elapsed > MAX_ANNOUNCEMENT_WAIT => cancellations.push(
                        (self.cluster.metadata).cancel_announcements(change.name.clone(), id),
                    ),
                    None if elapsed > MAX_CHANGE_AGE.saturating_sub(age).max(MIN_WAIT) => {
                        return Err(describe_pending_change(&change.name, as_of));
                    }
                    _ => {}
                }
            }
            try_join_all(cancellations).await?;
            sleep(POLL_INTERVAL).await;
            let listing = self.list_pending_changes().await?;
            changes = Vec::from_iter(
                (changes.iter()).filter_map(|change| find_current_state(&listing, change).cloned()),
            );
        }
        Ok(())
    }
}

/// Returns the entry of `listing` that is `change`, or else the reservation that may have followed its announcement.
fn find_current_state<'a>(
    listing: &'a [DatedChange],
    change: &DatedChange,
) -> Option<&'a DatedChange> {
    let mut entries = listing.iter().filter(|other| other.name == change.name);
    let is_same = |other: &&DatedChange| {
        (other.time, other.announcement) == (change.time, change.announcement)
    };
    (entries.clone().find(is_same)).or_else(|| {
        entries.find(|other| change.announcement.is_some() && other.announcement.is_none())
    })
}

fn describe_pending_change(name: &FileName, as_of: Option<Timestamp>) -> WaveformError {
    let (subject, alternative) = match as_of {
        Some(_) => ("asof", "choose an earlier time"),
        None => ("the answer", "set asof to a time before that change"),
    };
    ObjectError::Unavailable(format!(
        "{subject} is not final, because an upload or correction of {:?} in bucket {} is pending; \
         retry once writes are available, or {alternative}",
        name.key, name.bucket
    ))
    .into()
}
