//! Keeps a query from missing a change that `asof` will show for the time of that query.
//!
//! An upload or correction counts from the time that it had at its reservation, but is invisible until it is
//! published. That time never changes, so neither a clock nor a restored backup can alter a past answer. Instead,
//! a query that the change concerns waits for the publication, and is refused if that takes too long.

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{DatedChange, MetadataError};
use clast_objects::ObjectError;
use clast_planner::Timestamp;
use clast_rpc::FormatVersion;
use futures::future::try_join;
use futures::{FutureExt, StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Search, WaveformError, Waveforms};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A query waits until a change is this old. By then, a sweep has usually published that of a failed request.
const MAX_CHANGE_AGE: Duration = Duration::from_secs(10);
/// The wait for an older change, which may only come from a slow clock.
const MIN_WAIT: Duration = Duration::from_secs(1);

type Listing = Result<Arc<[DatedChange]>, MetadataError>;

/// The latest listing of the pending changes, which concurrent queries share.
#[derive(Default)]
pub(crate) struct PendingChanges {
    /// The start and result of that listing. It is locked while the next one runs.
    latest: Mutex<Option<(Instant, Listing)>>,
    /// The latest successful result.
    known: parking_lot::Mutex<Arc<[DatedChange]>>,
}

impl Waveforms {
    /// Returns the result of a run of `run_query` that misses no reserved change which concerns `search`.
    ///
    /// A query of the present normally runs beside the listing of those changes, and again if there are any.
    pub async fn run_after_pending_changes<T, E, F>(
        &self,
        search: &Search,
        run_query: impl Fn() -> F,
    ) -> Result<T, E>
    where
        E: From<WaveformError>,
        F: Future<Output = Result<T, E>>,
    {
        let has_dates = self.cluster.rpc.get_active_format() >= FormatVersion::DATED_CHANGES;
        if search.buckets.is_empty() || search.as_of.is_none() && !has_dates {
            return run_query().await;
        }
        let known = self.pending_changes.known.lock().clone();
        let lookup = self.find_concerning_changes(search).boxed();
        // A concurrent search could miss a change that is published just before the listing.
        let changes = if search.as_of.is_some()
            || known.iter().any(|change| self.may_concern(change, search))
        {
            lookup.await?
        } else {
            let (result, changes) = try_join(run_query(), lookup.map(Ok)).await?;
            match changes? {
                changes if changes.is_empty() => return Ok(result),
                changes => changes,
            }
        };
        search.permit.shrink_memory(0);
        self.wait_for_changes(changes, search.as_of).boxed().await?;
        run_query().await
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
        if let Ok(changes) = &listing {
            self.pending_changes.known.lock().clone_from(changes);
        }
        *latest = Some((start_time, listing.clone()));
        listing
    }

    /// Returns false if what the shard has reported of `change` rules out an effect on `search`.
    fn may_concern(&self, change: &DatedChange, search: &Search) -> bool {
        self.is_effective(change, &search.buckets, search.as_of)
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
            && as_of.is_none_or(|as_of| *time <= as_of)
            && !self.objects.is_withdrawn(&name.bucket, &name.key)
    }

    /// Returns the pending changes that can alter the answer to `search`. One with an unreadable index can.
    async fn find_concerning_changes(
        &self,
        search: &Search,
    ) -> Result<Vec<DatedChange>, WaveformError> {
        let listing = self.list_pending_changes().await?;
        let candidates = (listing.iter()).filter(|change| self.may_concern(change, search));
        let check_index = |change: DatedChange| async move {
            let is_concerning = change.rows.is_some()
                || (self.objects.load_rows(&change.name).await)
                    .map_or(true, |rows| search.depends_on_rows(&rows));
            is_concerning.then_some(change)
        };
        let checks = stream::iter(Vec::from_iter(candidates.cloned())).map(check_index);
        let results: Vec<_> = checks.buffered(MAX_CONCURRENT_LOOKUPS).collect().await;
        Ok(results.into_iter().flatten().collect())
    }

    /// Waits until none of `changes` is pending. Later ones do not count, so ingest cannot starve a query.
    pub(crate) async fn wait_for_changes(
        &self,
        mut changes: Vec<DatedChange>,
        as_of: Option<Timestamp>,
    ) -> Result<(), WaveformError> {
        let (start_time, now) = (Instant::now(), Timestamp::now());
        changes.sort_by_key(|change| change.time);
        while let Some(DatedChange { name, time, .. }) = changes.first() {
            let max_wait = MAX_CHANGE_AGE.saturating_sub(now.saturating_duration_since(*time));
            if start_time.elapsed() > max_wait.max(MIN_WAIT) {
                let (subject, alternative) = match as_of {
                    Some(_) => ("asof", "choose an earlier time"),
                    None => ("the answer", "set asof to a time before that change"),
                };
                return Err(ObjectError::Unavailable(format!(
                    "{subject} is not final, because an upload or correction of {:?} in bucket {} is pending; \
                     retry once writes are available, or {alternative}",
                    name.key, name.bucket
                ))
                .into());
            }
            sleep(POLL_INTERVAL).await;
            let listing = self.list_pending_changes().await?;
            changes.retain(|change| {
                (listing.iter()).any(|other| other.time == change.time && other.name == change.name)
            });
        }
        Ok(())
    }
}
