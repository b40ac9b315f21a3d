//! The write path: turns bytes into stripes that are durable on all holders and committed.
//!
//! A request receives its body stripe by stripe (`content`, `body`, `section`, `stripe`) within a memory budget
//! (`memory`, `spool`, `retention`, `staged_copy`, `parts`) and submits each to an open volume (`pool`, `selector`).
//! A task per volume (`volume_task`) encodes and appends the stripes (`appender`) and advances the
//! committed length (`committer`). These are the first two steps of I8; `clast-objects`
//! performs the others.
//!
//! Every failure has the same remedy: the volume is sealed at its committed length, the stripes
//! beyond it are submitted to another volume, and a replacement is opened (`opener`). `holders`
//! decides when a slow holder counts as such a failure, and which nodes the replacement avoids.

mod appender;
mod body;
mod committer;
mod content;
mod full_volumes;
mod holders;
mod index;
mod md5;
mod memory;
mod opener;
mod parts;
mod pool;
mod retention;
mod section;
mod selector;
mod spool;
mod staged_copy;
mod stripe;
mod volume_task;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use clast_metadata::Stripe;
use clast_planner::VolumeClass;
use clast_planner::repair::RepairMode;
use clast_protocol::IoClass;
use clast_protocol::record::{ChunkKind, get_record_length};
use clast_rpc::MAX_PAYLOAD_LENGTH;
use clast_runtime::admission::{Admission, INTERNAL_ACCESS_KEY};
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::metrics::AddMetric;
use clast_runtime::worker::TaskGroup;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

pub use self::body::{MAX_CONTENT_SIZE, ReceiveError};
pub use self::content::ContentRequest;
pub use self::content::{Content, ContentObserver, ContentTarget};
pub use self::index::{EncodedIndex, IndexBuilder, IndexError, IndexTooLarge, StoredIndex};
use self::md5::Md5Scheduler;
use self::memory::MemoryBudget;
pub use self::opener::{HolderCheck, Opener};
pub use self::parts::{BufferedPart, StoredStripe};
use self::pool::VolumePool;
pub use self::retention::RetentionGuard;
pub use self::selector::FileId;
use self::spool::Spool;
pub use self::staged_copy::StagedCopy;
use self::stripe::StripeBuffer;
pub use self::stripe::{PendingStripe, StripeData};
use crate::pending::{AbandonedChunks, PendingChunk};
use crate::progress::run_while_progressing;

/// A stripe fails when this gateway has committed none for this long. It is below the 60 s read
/// timeout of the AWS SDKs, so that clients see the cause.
const STORE_TIMEOUT: Duration = Duration::from_secs(50);
/// A stripe that has failed in this many volumes is not just waiting behind others, so their commits
/// do not extend its timeout.
const MAX_QUEUED_RETRY_COUNT: usize = 3;

/// Why bytes could not be stored. A retry may succeed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum WriteError {
    /// Too few storage nodes or metadata voters are reachable.
    #[error("writes are unavailable: {0}")]
    Unavailable(String),
    /// The gateway has no memory for another stripe.
    #[error("the gateway has too many uploads in progress")]
    Overloaded,
}

/// The limits on uploads in progress.
#[derive(Clone, Debug)]
pub struct WriteConfig {
    /// The bytes that uncommitted stripes and their coded fragments may hold.
    pub write_memory: usize,
    /// The bytes of slow uploads in the temporary directory. The default depends on its free space.
    pub spool_size: Option<u64>,
    /// The most volumes that are filled at once.
    pub max_active_volumes: usize,
    /// The file bytes at which a volume is full.
    pub volume_size: u64,
    /// Determines the layouts that new volumes can have.
    pub repair_mode: RepairMode,
}

/// Stores stripes in this gateway's open volumes.
pub struct Writer {
    cluster: Arc<ClusterHandle>,
    config: WriteConfig,
    /// The stored chunks that their requests have given up.
    pub abandoned_chunks: AbandonedChunks,
    memory: MemoryBudget,
    md5_scheduler: Arc<Md5Scheduler>,
    archive_pool: Arc<VolumePool>,
    staging_pool: Arc<VolumePool>,
    spool: Spool,
    pub written_bytes: Counter,
    retry_count: Counter,
    last_commit_time: Mutex<Option<Instant>>,
}

impl Writer {
    /// Creates a writer and starts opening volumes in the background.
    pub fn new(
        cluster: Arc<ClusterHandle>,
        config: &WriteConfig,
        admission: Admission,
        opener: Opener,
        tasks: &TaskGroup,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let memory = MemoryBudget::new(cluster.profile, admission);
        let abandoned_chunks = AbandonedChunks::default();
        let [archive_pool, staging_pool] = VolumePool::start_pools(
            &cluster,
            config.max_active_volumes,
            opener,
            &abandoned_chunks,
            tasks,
            [VolumeClass::Archive, VolumeClass::Staging],
        );

        Arc::new(Self {
            cluster,
            config: config.clone(),
            abandoned_chunks,
            memory,
            md5_scheduler: Md5Scheduler::new(),
            archive_pool,
            staging_pool,
            spool: Spool::new(
                config.spool_size,
                registry.add_metric(
                    "spooled_bytes",
                    "Bytes of slow uploads in the temporary directory",
                ),
            ),
            written_bytes: registry
                .add_metric("written_bytes", "Bytes committed to volumes, before coding"),
            last_commit_time: Mutex::default(),
            retry_count: registry.add_metric(
                "write_retries",
                "Stripes submitted again because their volume failed before the commit",
            ),
        })
    }

    /// Succeeds if a volume is open on nodes that are up.
    pub fn check_ready(&self) -> Result<(), WriteError> {
        self.archive_pool.check_ready()
    }

    /// Waits for an open volume as a write does, and fails in an outage of writes.
    pub async fn wait_for_volume(&self) -> Result<(), WriteError> {
        self.archive_pool.wait_for_volume().await
    }

    /// Returns the nominal depth of new stripes.
    ///
    /// The last stripe of a body, which may be twice as deep, must fit in the memory budget, in an
    /// empty volume and in one append. These limits are rounded to a power of two, so that aligned
    /// reads take whole runs.
    pub fn get_max_depth(&self) -> usize {
        let (cluster, chunk_size) = (&self.cluster, self.cluster.profile.chunk_size());
        let max_chunk_count = (self.memory.get_chunk_capacity())
            .min((self.config.volume_size / chunk_size as u64) as usize)
            .min(MAX_PAYLOAD_LENGTH / 2 / get_record_length(&cluster.profile, chunk_size));
        let settings = *cluster.get_view().settings();
        let layout = settings.get_layout(cluster.bundle.parameters(), self.config.repair_mode);
        let setting = settings.get_max_stripe_depth(layout.kind());
        setting.min(1 << (max_chunk_count / 2).max(1).ilog2())
    }

    /// Returns the size from which a part is stored by itself, in an archive volume.
    pub fn get_min_long_part_size(&self) -> u64 {
        let staging_depth = self.cluster.get_view().settings().get_staging_depth();
        match self.get_max_depth() {
            1 => 0,
            max_depth => (max_depth.min(staging_depth) * self.cluster.profile.chunk_size()) as u64,
        }
    }

    /// Waits for the memory that storing a stripe of `length` bytes takes, on the share of `access_key`.
    pub async fn reserve_buffer(
        &self,
        length: usize,
        access_key: &str,
    ) -> Result<StripeBuffer, WriteError> {
        let mut account = self.memory.open_account(access_key);
        account.is_admitted = true;
        account.reserve_buffer(length).await
    }

    /// Stores `bytes` as the chunks of plain stripes.
    pub async fn store_chunks(
        &self,
        kind: ChunkKind,
        bytes: &[u8],
        io_class: IoClass,
    ) -> Result<Vec<PendingChunk>, WriteError> {
        let mut chunks = Vec::new();
        // A recovery assembles a manifest copy from the chunks of one volume.
        let file_id =
            (bytes.len() > self.cluster.profile.chunk_size()).then(FileId::generate_random);
        for slice in bytes.chunks(self.cluster.profile.chunk_size()) {
            let mut buffer = self
                .reserve_buffer(slice.len(), INTERNAL_ACCESS_KEY)
                .await?;
            buffer.append_bytes(slice);
            let mut data = buffer.into_stripe(None);
            data.io_class = io_class;
            data.file_id = file_id;
            chunks.extend(self.store_stripe(kind, data).await?.chunks);
        }
        Ok(chunks)
    }

    /// Returns once `data` is durable on all holders of one archive volume, below its committed length.
    pub async fn store_stripe(
        &self,
        kind: ChunkKind,
        data: StripeData,
    ) -> Result<PendingStripe, WriteError> {
        self.store_stripe_in_class(VolumeClass::Archive, kind, data)
            .await
    }

    async fn store_stripe_in_class(
        &self,
        class: VolumeClass,
        kind: ChunkKind,
        data: StripeData,
    ) -> Result<PendingStripe, WriteError> {
        let pool = match class {
            VolumeClass::Archive => &self.archive_pool,
            VolumeClass::Staging => &self.staging_pool,
        };
        let retry_count = AtomicUsize::new(0);
        let attempts = async {
            loop {
                match pool.submit_stripe(kind, &data).await?.await {
                    Ok(result) => return result,
                    Err(_volume_failed) => self.retry_count.inc(),
                };
                retry_count.fetch_add(1, Ordering::Relaxed);
            }
        };
        let get_progress_time = || {
            (*self.last_commit_time.lock())
                .filter(|_| retry_count.load(Ordering::Relaxed) < MAX_QUEUED_RETRY_COUNT)
        };
        let deadline = Instant::now() + STORE_TIMEOUT;
        let chunks = run_while_progressing(deadline, STORE_TIMEOUT, get_progress_time, attempts)
            .await
            .ok_or_else(|| {
                WriteError::Unavailable(format!(
                    "no volume committed a stripe in {STORE_TIMEOUT:?}"
                ))
            })??;
        *self.last_commit_time.lock() = Some(Instant::now());
        self.written_bytes.inc_by(data.geometry().length());
        let references = chunks.iter().map(PendingChunk::get_reference);
        let stripe = Stripe::new(data.geometry(), references);
        Ok(PendingStripe { stripe, chunks })
    }
}
