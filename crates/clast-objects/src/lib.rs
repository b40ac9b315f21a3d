//! Objects: gives stored content a name in the catalog, and finds it again.
//!
//! Keys are write-once, so a cached manifest always has the right content. If a later revision has
//! replaced its chunks, the read path finds the replacements. For the same reason, a follower in the
//! gateway's site may supply a manifest. The absence of a key and listings can change, so they are always
//! linearizable reads (P3).

mod backfill;
mod cache;
mod commit;
mod comparison;
mod concatenation;
mod convergence;
mod copy;
mod correction;
mod correction_status;
mod error;
#[cfg(feature = "fault-injection")]
pub mod faults;
mod holders;
mod indexer;
mod inspection;
mod loss;
mod mac;
mod maintenance;
mod manifest_copy;
mod multipart;
mod part_groups;
mod parts;
mod proposal;
mod publication;
mod quota;
mod reachability;
mod redundancy;
mod relocation;
mod repeated_rewrites;
mod restoration;
mod revision;
mod shared_copy;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use bytes::Bytes;
use clast_metadata::{FileName, ListRequest, Listing, Manifest, ObjectSummary, PublishedObject};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::damage::DamageReporter;
use clast_runtime::history::HistoryGuard;
use clast_runtime::worker::TaskGroup;
use clast_stripes::read::{Reader, is_released};
use clast_stripes::write::{
    Content, ContentObserver, ContentRequest, ContentTarget, ReceiveError, Writer,
};
use futures::Stream;
use tokio::sync::Semaphore;

pub use self::backfill::BackfillReport;
pub use self::cache::create_cache;
use self::cache::{CachedObject, CachedStatus, ManifestCache};
pub use self::commit::Committed;
pub use self::comparison::have_equal_checksums;
pub use self::correction::{
    CorrectionError, SupersessionCommand, WithdrawalCommand, WithdrawalReport,
};
pub use self::error::ObjectError;
pub use self::indexer::Indexer;
pub use self::inspection::{
    BatchInspectionReport, BatchInspectionRequest, DurableFile, InspectionReport,
};
pub use self::loss::LossReport;
pub use self::manifest_copy::{InvalidManifestCopy, ManifestAssembler, ManifestCopy};
pub use self::multipart::{Assembly, Completion};
pub use self::parts::IncomingPart;
pub use self::quota::QuotaSubject;
pub use self::reachability::HolderMonitor;
pub use self::restoration::{RestorationReport, RestorationRequest};

/// The highest part number, as in S3.
pub const MAX_PART_NUMBER: u32 = 10_000;

/// The smallest size of any part but the last, as in S3.
pub const MIN_PART_SIZE: u64 = 5 << 20;

/// The longest key in bytes of UTF-8, as in S3.
pub const MAX_KEY_LENGTH: usize = 1024;

const READINESS_TIMEOUT: Duration = Duration::from_secs(3);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// Checks that `key` has 1 to [`MAX_KEY_LENGTH`] bytes.
pub fn validate_key(key: &str) -> Result<(), ObjectError> {
    match key.len() {
        1..=MAX_KEY_LENGTH => Ok(()),
        length => Err(ObjectError::InvalidKey { length }),
    }
}

/// Stores, finds and lists objects. Callers check that the bucket exists and may be accessed.
#[derive(Clone)]
pub struct Objects {
    cluster: Arc<ClusterHandle>,
    history: HistoryGuard,
    damage_reporter: DamageReporter,
    writer: Arc<Writer>,
    reader: Reader,
    indexer: Arc<dyn Indexer>,
    manifests: Arc<ManifestCache>,
    quotas: Arc<quota::QuotaTable>,
    check_limits: Arc<holders::CheckLimits>,
    holder_monitor: Arc<HolderMonitor>,
    stripe_read_permits: Arc<Semaphore>,
    part_batches: Arc<part_groups::PartBatches<parts::WaitingPart>>,
    recent_stripes: Arc<parts::RecentStripes>,
    repeated_rewrites: Arc<repeated_rewrites::RepeatedRewrites>,
    /// The last recovery epoch that each shard has reported.
    recovery_epochs: Arc<[AtomicU32]>,
}

impl Objects {
    /// Creates the object layer on top of the write and read paths, and starts its background work.
    #[expect(clippy::too_many_arguments)]
    pub fn new(
        cluster: Arc<ClusterHandle>,
        history: HistoryGuard,
        holder_monitor: HolderMonitor,
        damage_reporter: DamageReporter,
        writer: Arc<Writer>,
        reader: Reader,
        indexer: Arc<dyn Indexer>,
        manifest_cache_size: u64,
        tasks: &TaskGroup,
    ) -> Self {
        let shards = 0..cluster.metadata.raft().get_catalog_shard_count();
        let objects = Self {
            recovery_epochs: shards.map(|_| AtomicU32::new(0)).collect(),
            cluster,
            history,
            damage_reporter,
            writer,
            reader,
            indexer,
            manifests: Arc::new(ManifestCache::new(manifest_cache_size)),
            quotas: Arc::default(),
            check_limits: Arc::default(),
            part_batches: Arc::default(),
            recent_stripes: Arc::default(),
            repeated_rewrites: Arc::default(),
            holder_monitor: Arc::new(holder_monitor),
            stripe_read_permits: Arc::new(Semaphore::new(relocation::MAX_CONCURRENT_READS)),
        };
        objects.spawn_maintenance(tasks);
        objects
    }

    /// Fails if this gateway's local state already rules out a write.
    pub fn check_writable(&self) -> Result<(), ObjectError> {
        Ok(self.writer.check_ready()?)
    }

    /// Succeeds if a write would: a volume is open, and every Raft group has a quorum with free space.
    pub async fn check_ready(&self) -> Result<(), ObjectError> {
        self.check_writable()?;
        self.history.check_suspicion()?;
        // A listing reads every catalog shard.
        let request = ListRequest {
            bucket: String::new(),
            prefix: String::new(),
            delimiter: None,
            start_after: None,
            limit: 1,
        };
        let reads = futures::future::try_join(
            self.cluster.refresh_view(),
            self.cluster.metadata.list_objects(&request),
        );
        let describe_timeout = |_| {
            ObjectError::Unavailable(format!("no metadata quorum within {READINESS_TIMEOUT:?}"))
        };
        let result = tokio::time::timeout(READINESS_TIMEOUT, reads).await;
        result.map_err(describe_timeout)??;
        let space = self.cluster.metadata.raft().check_write_space().await;
        space.map_err(|error| ObjectError::Unavailable(error.to_string()))
    }

    /// Stores `body`, which must have `size` bytes, and shows them to `observer`.
    ///
    /// The content has no name until it is passed to [`Self::commit_object`] or
    /// [`Self::commit_part`], as `target` says, so the caller can check its checksums first.
    pub async fn write_content<E, O: ContentObserver>(
        &self,
        body: impl Stream<Item = Result<Bytes, E>>,
        size: u64,
        target: ContentTarget,
        access_key: &str,
        observer: O,
    ) -> Result<(Content, O), ReceiveError<E>> {
        let request = ContentRequest {
            target,
            size,
            index_builder: self.indexer.create_builder(self.cluster.profile, size),
            access_key,
            shared_stripes: None,
        };
        self.writer.write_content(body, request, observer).await
    }

    /// Returns the authenticated manifest of `key`, or `None` if no write of it is published.
    pub async fn get_manifest(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<Arc<Manifest>>, ObjectError> {
        let object = self.find_object(bucket, key).await?;
        Ok(object.map(|object| object.manifest))
    }

    async fn find_object(
        &self,
        bucket: &str,
        key: &str,
    ) -> Result<Option<CachedObject>, ObjectError> {
        let possibly_stale = match self.manifests.get(bucket, key) {
            Some(object) => Some(object),
            None => Box::pin(self.load_follower_object(bucket, key)).await,
        };
        if let Some(mut object) = possibly_stale {
            let view = self.cluster.get_view();
            if (object.manifest.iter_chunks()).any(|chunk| is_released(&view, &chunk)) {
                object.manifest = self.refresh_manifest(&object.manifest).await;
            }
            return Ok(Some(object));
        }
        let notice_number = self.get_notice_number();
        let object = self.cluster.metadata.get_object(bucket, key).await?;
        if object.is_none() {
            self.history.confirm_absence().await?;
        }
        #[cfg(feature = "fault-injection")]
        let object = faults::cache_absence(key, object);
        let Some(object) = object else {
            return Ok(None);
        };
        let mac_key = &self.cluster.keys.manifest_mac;
        mac::verify_manifest(mac_key, bucket, key, &object.manifest)?;
        Ok(Some(self.cache_object(object, notice_number)))
    }

    /// Returns and caches `key`, if a follower in this gateway's site has an authentic manifest of it.
    async fn load_follower_object(&self, bucket: &str, key: &str) -> Option<CachedObject> {
        let (mac_key, notice_number) = (&self.cluster.keys.manifest_mac, self.get_notice_number());
        let is_authentic =
            |manifest: &_| mac::verify_manifest(mac_key, bucket, key, manifest).is_ok();
        let lookup = (self.cluster.metadata).find_follower_object(bucket, key, is_authentic);
        Some(self.cache_object(lookup.await?, notice_number))
    }

    fn cache_object(&self, object: PublishedObject, notice_number: u64) -> CachedObject {
        let PublishedObject { manifest, status } = object;
        let object = CachedObject {
            status: status.map(|status| CachedStatus::new(&manifest, status, notice_number)),
            manifest: Arc::new(manifest),
        };
        self.manifests.insert_object(object.clone());
        object
    }

    /// Fails unless a key that the catalog lacks is known to be absent.
    pub async fn confirm_absence(&self) -> Result<(), ObjectError> {
        Ok(self.history.confirm_absence().await?)
    }

    /// Returns the latest revision of `manifest`, or `manifest` itself if its shard does not answer.
    /// The result has the right content, but no report may be based on its addresses.
    async fn refresh_manifest(&self, manifest: &Arc<Manifest>) -> Arc<Manifest> {
        let name = manifest.get_name();
        match tokio::time::timeout(REFRESH_TIMEOUT, Box::pin(self.reload_manifest(&name))).await {
            Ok(Ok(latest)) => latest,
            _ => Arc::clone(manifest),
        }
    }

    /// Returns the latest revision of the manifest of the published key `name`.
    pub async fn reload_manifest(&self, name: &FileName) -> Result<Arc<Manifest>, ObjectError> {
        let lookup = self.cluster.metadata.get_latest_manifest(name.clone());
        let manifest = lookup.await?.ok_or_else(describe_missing_key)?;
        let mac_key = &self.cluster.keys.manifest_mac;
        mac::verify_manifest(mac_key, &name.bucket, &name.key, &manifest)?;
        Ok(self.manifests.insert(manifest))
    }

    /// Returns one page of keys, which reflects every acknowledged write.
    pub async fn list_objects(
        &self,
        request: &ListRequest,
    ) -> Result<Listing<ObjectSummary>, ObjectError> {
        self.history.confirm_absence().await?;
        let mut listing = self.cluster.metadata.list_objects(request).await?;
        // The shards omit withdrawn keys too, unless a recovery has lost the withdrawal.
        let view = self.cluster.get_view();
        listing
            .items
            .retain(|item| !view.is_withdrawn(&request.bucket, &item.key));
        Ok(listing)
    }
}

fn describe_missing_key() -> ObjectError {
    ObjectError::Unavailable("the key is not published, or a recovery has removed it".to_owned())
}
