//! Serves the state and the log to members that are too far behind for the leader's log.
//!
//! A replica has at most one export, which all readers share, and keeps the log that follows it.
//! Only its creation needs a running instance, so a restarted source continues before it rejoins.

use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_common::task::run_blocking;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;

use super::Replica;
use crate::protocol::{OpenExport, ReadExport, ReadLog, Refusal};
use crate::storage::{Export, ExportDescription, RowChunk, Severity, Store};
use crate::types::Entry;

#[derive(Default)]
pub(super) struct CopySource {
    /// Locked only on blocking threads.
    export: Mutex<Option<Export>>,
    /// The applied index of the export.
    exported_index: Mutex<Option<u64>>,
    /// The last request that needed the export or the log after it.
    request_time: Mutex<Option<Instant>>,
}

impl CopySource {
    /// Opens the export of `store`, and deletes an incomplete or damaged one. Blocks.
    pub(super) fn open(store: &Store) -> Self {
        let source = Self::default();
        let export = Export::open(store)
            .inspect_err(|error| tracing::warn!(%error, "discarding an export"))
            .unwrap_or_default();
        match export {
            Some(export) => {
                *source.exported_index.lock() = export.description.get_log_id().index();
                *source.export.lock() = Some(export);
                source.record_request();
            }
            None => source.delete_export(store, &mut None),
        }
        source
    }

    fn record_request(&self) {
        *self.request_time.lock() = Some(Instant::now());
    }

    /// `export` is the locked [`Self::export`]. Blocks.
    fn delete_export(&self, store: &Store, export: &mut Option<Export>) {
        *export = None;
        *self.exported_index.lock() = None;
        if let Err(error) = Export::delete_files(store) {
            tracing::warn!(%error, "cannot delete an export");
        }
    }
}

impl Replica {
    /// Returns the index after which the log must be kept for the readers of the export.
    pub(crate) fn get_exported_index(&self) -> Option<u64> {
        *self.copy_source.exported_index.lock()
    }

    /// Returns the current export, or a new one, which includes the entry at `request.min_index`.
    pub(crate) async fn open_export(
        self: Arc<Self>,
        request: OpenExport,
    ) -> Result<ExportDescription, Refusal> {
        self.check_source()?;
        let instance = self.get_instance().ok_or(Refusal::UnknownReplica)?;
        // Copies of a state that has not been compared could outvote the correct ones. The leader
        // decides that for itself.
        if !instance.raft.is_leader()
            && self.needs_comparison(&self.lock_lifecycle().await?.identity)
        {
            return Err(Refusal::from_transient("the state has not been compared"));
        }
        if self.store.get_view().get_applied_index() < request.min_index {
            let reason = format!("entry {} is not applied", request.min_index);
            return Err(Refusal::Unavailable(reason));
        }
        run_blocking(move || {
            let (source, store) = (&self.copy_source, &self.store);
            let mut export = source.export.lock();
            source.record_request();
            let is_usable = |export: &&Export| {
                export.description.bootstrap_id == self.bootstrap_id
                    && export.description.get_log_id().index() >= Some(request.min_index)
            };
            if let Some(export) = export.as_ref().filter(is_usable) {
                return Ok(export.description.clone());
            }
            source.delete_export(store, &mut export);
            let state = store.flush_state()?;
            *source.exported_index.lock() = Some(state.get_applied_index());
            let vote = self.log.get_vote().ok_or(Refusal::UnknownReplica)?;
            let created = Export::create(store, state, self.bootstrap_id, vote)?;
            tracing::info!(group = %self.group, "exported the state");
            Ok(export.insert(created).description.clone())
        })
        .await
    }

    /// Fails with [`Refusal::Rejected`] if the copy cannot be continued.
    pub(crate) async fn read_export(
        self: Arc<Self>,
        request: ReadExport,
    ) -> Result<RowChunk, Refusal> {
        self.check_source()?;
        run_blocking(move || {
            let export = self.copy_source.export.lock();
            let id = request.export_id;
            let export = (export.as_ref())
                .filter(|export| export.description.id == id)
                .ok_or_else(|| Refusal::Rejected(format!("export {id} has been deleted")))?;
            self.copy_source.record_request();
            Ok(export
                .read_chunk(&request.start_key)
                .inspect_err(|error| self.store.record_read_error(Severity::Unreadable, error))?)
        })
        .await
    }

    /// Returns committed entries from `request.start_index` on, or none if the log lacks that one.
    pub(crate) async fn read_log(&self, request: ReadLog) -> Result<Vec<Entry>, Refusal> {
        self.check_source()?;
        let entries = self.log.read_applied_entries(request.start_index).await;
        let entries = entries.map_err(Refusal::from_transient)?;
        if !entries.is_empty() {
            self.copy_source.record_request();
        }
        Ok(entries)
    }

    /// Deletes the export if no request has needed it for `idle_timeout`.
    pub(crate) async fn expire_export(self: Arc<Self>, idle_timeout: Duration) {
        let is_expired = move |source: &CopySource| {
            (source.request_time.lock()).is_none_or(|time| time.elapsed() >= idle_timeout)
        };
        if is_expired(&self.copy_source) {
            run_blocking(move || {
                let mut export = self.copy_source.export.lock();
                if is_expired(&self.copy_source) {
                    self.copy_source.delete_export(&self.store, &mut export);
                }
            })
            .await;
        }
    }

    fn check_source(&self) -> Result<(), Refusal> {
        self.store.get_damage().map_or(Ok(()), |damage| {
            let reason = format!("the replica is damaged: {}", damage.cause);
            Err(Refusal::Rejected(reason))
        })
    }
}
