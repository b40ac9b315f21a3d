//! The subsystems of a running gateway, and its shutdown.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_maintenance::integrity::IntegrityCommands;
use clast_maintenance::membership::MembershipCommands;
use clast_maintenance::release::RangeReleaser;
use clast_metadata::ClusterView;
use clast_objects::Objects;
use clast_recovery::{RestrictionSender, VolumeFinalizer};
use clast_runtime::admission::Admission;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::TaskGroup;
use clast_stripes::pending::{AbandonedChunks, queue_abandoned_chunks};
use clast_stripes::read::Reader;
use clast_waveform::Waveforms;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;

use crate::access_keys::AccessKeys;
use crate::activation::FormatCommands;
use crate::buckets::Buckets;
use crate::lease::{announce_stop, release_lease};
use crate::security::{CredentialCommands, KeyStore};
use crate::session_lock::SessionLock;
use crate::status::{DiskCommands, StatusReporter};
use crate::usage::Accounting;

const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// A running gateway.
pub struct Gateway {
    pub(crate) cluster: Arc<ClusterHandle>,
    pub(crate) tasks: TaskGroup,
    /// Set before `tasks` is cancelled if a recovery or a removal has ended the session.
    pub(crate) needs_restart: Arc<AtomicBool>,
    pub(crate) abandoned_chunks: AbandonedChunks,
    pub(crate) accounting: Arc<Accounting>,
    pub(crate) admission: Admission,
    pub(crate) reader: Reader,
    pub(crate) objects: Objects,
    pub(crate) waveforms: Arc<Waveforms>,
    pub(crate) buckets: Buckets,
    pub(crate) access_keys: AccessKeys,
    pub(crate) credentials: CredentialCommands,
    pub(crate) formats: FormatCommands,
    pub(crate) integrity: IntegrityCommands,
    pub(crate) membership: MembershipCommands,
    pub(crate) disks: DiskCommands,
    pub(crate) releaser: RangeReleaser,
    pub(crate) finalizer: VolumeFinalizer,
    pub(crate) restrictions: RestrictionSender,
    pub(crate) status: Arc<StatusReporter>,
    pub(crate) _session_lock: Option<SessionLock>,
}

impl Gateway {
    /// Returns the queue in which all requests wait.
    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Makes `ok-to-stop` disregard this gateway, which only finishes its requests. Returns at once.
    pub fn announce_stop(&self) {
        let cluster = self.cluster.clone();
        (self.tasks).spawn(async move { announce_stop(&cluster).await });
    }

    /// Stops the background tasks and releases the lease, which seals this gateway's volumes.
    pub async fn shut_down(&self) {
        let queueing = queue_abandoned_chunks(self.cluster.clone(), self.abandoned_chunks.clone());
        let (queueing, usage_commit) = tokio::join!(
            tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, queueing),
            tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, self.accounting.ledger.commit_usage()),
        );
        if !matches!(usage_commit, Ok(Ok(()))) {
            tracing::warn!("the usage report may lack this gateway's latest requests");
        }
        if !matches!(queueing, Ok(Ok(()))) {
            tracing::warn!("the chunks of recently failed requests keep their space");
        }
        self.tasks.cancel_tasks();
        let release = release_lease(&self.cluster);
        let outcome = tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, release).await;
        if !matches!(outcome, Ok(Ok(true))) {
            tracing::info!("the lease was not released; another gateway will expire it");
        }
    }

    /// Resolves after [`Gateway::shut_down`], or once another process has registered with this
    /// gateway's certificate.
    pub async fn wait_until_stopped(&self) {
        self.tasks.wait_until_cancelled().await;
    }

    /// Whether a recovery or a removal ended this gateway's session, so that the process must restart.
    pub fn needs_restart(&self) -> bool {
        self.needs_restart.load(Ordering::Acquire)
    }

    /// Returns the local view of the `cluster` group.
    pub fn get_view(&self) -> Arc<ClusterView> {
        self.cluster.get_view()
    }

    /// The read path.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Object writes, lookups and listings.
    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    /// Time queries and time indices.
    pub fn waveforms(&self) -> &Arc<Waveforms> {
        &self.waveforms
    }

    /// Buckets and their anonymous access.
    pub fn buckets(&self) -> &Buckets {
        &self.buckets
    }

    /// The lookup of access keys.
    pub fn access_keys(&self) -> &AccessKeys {
        &self.access_keys
    }

    /// The commands on certificates and the tag key.
    pub fn credentials(&self) -> &CredentialCommands {
        &self.credentials
    }

    /// The commands on the format version.
    pub fn formats(&self) -> &FormatCommands {
        &self.formats
    }

    /// The commands on scrubs, findings and losses.
    pub fn integrity(&self) -> &IntegrityCommands {
        &self.integrity
    }

    /// The commands on nodes and settings.
    pub fn membership(&self) -> &MembershipCommands {
        &self.membership
    }

    /// The commands on disks.
    pub fn disks(&self) -> &DiskCommands {
        &self.disks
    }

    /// The release of unreferenced ranges.
    pub fn releaser(&self) -> &RangeReleaser {
        &self.releaser
    }

    /// The finalization of unreconciled volumes.
    pub fn finalizer(&self) -> &VolumeFinalizer {
        &self.finalizer
    }

    /// The copies of removals, revocations and withdrawals on the nodes.
    pub fn restrictions(&self) -> &RestrictionSender {
        &self.restrictions
    }

    /// Status reports and metrics.
    pub fn status(&self) -> &Arc<StatusReporter> {
        &self.status
    }

    /// Usage, rate limits and bucket totals.
    pub fn accounting(&self) -> &Arc<Accounting> {
        &self.accounting
    }

    /// The commands on access keys.
    pub fn key_store(&self) -> KeyStore<'_> {
        KeyStore::new(&self.cluster)
    }

    /// Fails if the metadata is older than the slot files. The authorization of a request includes
    /// this check, unless it uses [`AccessKeys::get_operator_key`].
    pub async fn confirm_history(&self) -> Result<(), clast_metadata::MetadataError> {
        self.status.history.confirm_history().await
    }

    /// The metrics of this gateway.
    pub fn metrics(&self) -> &Mutex<Registry> {
        &self.status.registry
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.tasks.cancel_tasks();
    }
}
