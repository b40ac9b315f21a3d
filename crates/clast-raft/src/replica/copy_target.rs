//! Brings a replica that is too far behind for the leader's log up to a committed entry.
//!
//! The leader only requests steps. Each step copies a segment of a source's export, installs the
//! complete copy, or appends the entries that follow it. All progress is on disk, so any leader can
//! continue it, under any Raft ID of this replica.

use std::time::{Duration, Instant};

use clast_common::task::{run_blocking, spawn_blocking};
use clast_rpc::{CallError, Method};
use openraft::raft::AppendEntriesRequest;
use openraft::{LogIdOptionExt, Snapshot};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{Instance, Replica};
use crate::protocol::{CatchUp, ForSource, OpenExport, ReadExport, ReadLog, Refusal};
use crate::storage::{Import, ImportProgress, RowChunk, Store, StoreError};
use crate::types::{LogId, Member, Vote};

/// A segment ends with the chunk that reaches this compressed size, and then fits into one table.
const SEGMENT_SIZE: usize = 48 << 20;
/// It also ends after this long, which bounds the work that a restart repeats.
const SEGMENT_DURATION: Duration = Duration::from_secs(2);
const EXPORT_TIMEOUT: Duration = Duration::from_secs(30);
const LOG_TIMEOUT: Duration = Duration::from_secs(10);
const APPLY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A failing source is awaited for as long as it would take to receive its rows again, or for this long.
const MIN_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct CopyTarget {
    import: Option<Import>,
    /// The first of the consecutive failures of the import's source.
    failing_since: Option<Instant>,
    /// The source of the last abandoned import, which is tried last.
    failed_source: Option<String>,
}

impl CopyTarget {
    /// Blocks.
    pub(super) fn open(store: &Store) -> Result<Self, StoreError> {
        Ok(Self {
            import: Import::open(store)?,
            ..Self::default()
        })
    }
}

impl Replica {
    /// Performs one step, and returns this replica's vote once it has applied `request.log_id`.
    /// Must not be cancelled. Sources send `copy_rate` bytes per second.
    pub(crate) async fn catch_up(
        &self,
        instance: &Instance,
        mut request: CatchUp,
        copy_rate: u64,
    ) -> Result<Option<Vote>, Refusal> {
        let target = &mut *self.copy_target.lock().await;
        // The metrics lag behind the store, except that a stalled store skips entries.
        let metrics = instance.get_metrics();
        let applied_log_id = (self.store.read_applied_log_id().await?).max(metrics.last_applied);
        self.delete_obsolete_import(target, applied_log_id.index())
            .await;
        if applied_log_id >= Some(request.log_id) {
            return Ok(Some(metrics.vote));
        }
        match &target.import {
            Some(import) if import.progress.next_key.is_some() => {
                self.copy_segment(target, copy_rate).await?;
            }
            Some(import) => self.install_import(instance, import, request.vote).await?,
            None => {
                let failed_source = target.failed_source.as_ref();
                (request.sources).sort_by_key(|source| Some(&source.name) == failed_source);
                if !self
                    .copy_entries(instance, &request, applied_log_id)
                    .await?
                {
                    target.import = self.start_import(&request, applied_log_id).await?;
                }
            }
        }
        Ok(None)
    }

    /// Deletes a partial copy that the replica has overtaken, unless a step is running.
    pub(crate) async fn expire_import(&self) {
        if let Ok(mut target) = self.copy_target.try_lock() {
            let applied_index = self.store.get_view().get_applied_index();
            self.delete_obsolete_import(&mut target, Some(applied_index))
                .await;
        }
    }

    async fn delete_obsolete_import(&self, target: &mut CopyTarget, applied_index: Option<u64>) {
        let is_obsolete = |import: &mut Import| {
            let export = &import.progress.export;
            export.bootstrap_id != self.bootstrap_id || export.get_log_id().index() <= applied_index
        };
        if let Some(import) = target.import.take_if(is_obsolete) {
            self.delete_import(import).await;
        }
    }

    async fn delete_import(&self, import: Import) {
        let store = self.store.clone();
        if let Err(error) = run_blocking(move || import.delete(&store)).await {
            tracing::warn!(group = %self.group, %error, "cannot delete a partial copy");
        }
    }

    /// Appends and applies entries after `applied_log_id`. Returns false if no source has them.
    async fn copy_entries(
        &self,
        instance: &Instance,
        request: &CatchUp,
        applied_log_id: Option<LogId>,
    ) -> Result<bool, Refusal> {
        let start_index = applied_log_id.next_index();
        for source in &request.sources {
            let call = self.call_source(source, ReadLog { start_index }, LOG_TIMEOUT);
            let mut entries = call.await.unwrap_or_default();
            // The leader has these committed entries too, so it could have sent this request.
            entries.retain(|entry| entry.log_id.index <= request.log_id.index);
            let Some(last_log_id) = entries.last().map(|entry| entry.log_id) else {
                continue;
            };
            let append = AppendEntriesRequest {
                vote: request.vote,
                prev_log_id: applied_log_id,
                entries,
                leader_commit: Some(last_log_id),
            };
            if let Err(error) = instance.handle_append(append).await? {
                return Err(Refusal::Unavailable(format!("cannot append: {error:?}")));
            }
            let wait = instance.raft.wait(Some(APPLY_TIMEOUT));
            let application =
                wait.applied_index_at_least(Some(last_log_id.index), "copied entries");
            return application
                .await
                .map(|_| true)
                .map_err(Refusal::from_transient);
        }
        Ok(false)
    }

    /// Returns an empty import from the first source that exports a state after `applied_log_id`.
    async fn start_import(
        &self,
        request: &CatchUp,
        applied_log_id: Option<LogId>,
    ) -> Result<Option<Import>, Refusal> {
        let min_index = applied_log_id.next_index().max(1);
        for source in &request.sources {
            match (self.call_source(source, OpenExport { min_index }, EXPORT_TIMEOUT)).await {
                Ok(export) if export.vote.leader_id <= request.vote.leader_id => {
                    tracing::info!(group = %self.group, node = source.name, "copying the state");
                    let (store, source) = (self.store.clone(), source.clone());
                    let import = run_blocking(move || Import::create(&store, source, export));
                    return Ok(Some(import.await?));
                }
                Ok(_) => {}
                Err(error) => {
                    tracing::debug!(group = %self.group, node = source.name, %error, "cannot open an export");
                }
            }
        }
        sleep(RETRY_DELAY).await;
        Ok(None)
    }

    /// Continues the import of `target`, and abandons it if its source or its storage has failed.
    async fn copy_segment(&self, target: &mut CopyTarget, copy_rate: u64) -> Result<(), Refusal> {
        let Some(mut import) = target.import.take() else {
            return Ok(());
        };
        let (progress, store) = (import.progress.clone(), self.store.clone());
        let started_at = Instant::now();
        let (sender, mut receiver) = mpsc::channel(1);
        let ingestion = spawn_blocking(move || {
            let chunks = std::iter::from_fn(|| receiver.blocking_recv());
            (import.add_segment(&store, chunks), import)
        });
        let transfer = self.fetch_segment(&progress, sender).await;
        let (storage, import) = ingestion.await.map_err(Refusal::from_transient)?;
        if transfer.is_ok() || import.progress.received_size > progress.received_size {
            target.failing_since = None;
        }
        let repeat_duration = Duration::from_secs(progress.received_size / copy_rate);
        let cause = match (storage, transfer) {
            (Ok(()), Ok(())) => None,
            (Err(error), _) => Some(error.to_string()),
            (_, Err(CallError::Remote(Refusal::Rejected(reason)))) => Some(reason),
            (_, Err(error)) => {
                let failing_since = *target.failing_since.get_or_insert(started_at);
                sleep(RETRY_DELAY).await;
                (failing_since.elapsed() > repeat_duration.max(MIN_SOURCE_TIMEOUT)
                    && !self.closed.is_cancelled())
                .then(|| error.to_string())
            }
        };
        let Some(cause) = cause else {
            target.import = Some(import);
            return Ok(());
        };
        tracing::warn!(group = %self.group, node = progress.source.name, cause, "abandoning a partial copy");
        self.delete_import(import).await;
        (target.failed_source, target.failing_since) = (Some(progress.source.name), None);
        sleep(RETRY_DELAY).await;
        Ok(())
    }

    async fn fetch_segment(
        &self,
        progress: &ImportProgress,
        sender: mpsc::Sender<RowChunk>,
    ) -> Result<(), CallError<Refusal>> {
        let (started_at, mut size) = (Instant::now(), 0);
        let mut next_key = progress.next_key.clone();
        while let Some(start_key) = next_key
            && size < SEGMENT_SIZE
            && started_at.elapsed() < SEGMENT_DURATION
        {
            let request = ReadExport {
                export_id: progress.export.id,
                start_key,
            };
            let chunk = (self.call_source(&progress.source, request, EXPORT_TIMEOUT)).await?;
            size += chunk.compressed_rows.len();
            next_key = chunk.digest.end_key.clone();
            // The ingestion reports its own failure.
            if sender.send(chunk).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn install_import(
        &self,
        instance: &Instance,
        import: &Import,
        vote: Vote,
    ) -> Result<(), Refusal> {
        let ImportProgress { source, export, .. } = &import.progress;
        let snapshot = Snapshot {
            meta: export.meta.clone(),
            snapshot: import.build_snapshot(self.store.clone()),
        };
        // A deposed leader may lack entries of the export.
        let build_error = || Refusal::Unavailable(format!("a later leader has deposed {vote}"));
        if vote.leader_id < export.vote.leader_id {
            return Err(build_error());
        }
        let response = instance.raft.install_full_snapshot(vote, snapshot).await;
        if response.map_err(Refusal::from_transient)?.vote != vote {
            return Err(build_error());
        }
        let size = import.progress.received_size;
        tracing::info!(group = %self.group, node = source.name, size, "installed a copy of the state");
        Ok(())
    }

    async fn call_source<T>(
        &self,
        source: &Member,
        message: T,
        timeout: Duration,
    ) -> Result<<ForSource<T> as Method>::Response, CallError<Refusal>>
    where
        ForSource<T>: Method<Error = Refusal>,
    {
        let request = ForSource {
            group: self.group,
            bootstrap_id: self.bootstrap_id,
            message,
        };
        let call = self.peers.call_member(source, &request, timeout);
        (self.closed.run_until_cancelled(call).await)
            .unwrap_or(Err(CallError::Remote(Refusal::UnknownReplica)))
    }
}
