//! Waveforms by channel and time.
//!
//! | Module | Job |
//! |---|---|
//! | `indexer`, `ingest` | Build the index of an upload |
//! | `index_budget` | Limits the memory of the indices that are being built |
//! | `reindex`, `index_check` | Replace an outdated index |
//! | `attachment` | Reads a stored index, and derives its catalog rows |
//! | `admission` | Limits the number and the memory of queries |
//! | `marks` | Sets and reports where each bucket is served |
//! | `search` | Finds the files that a query touches |
//! | `finality` | Ensures that the answer for a past time never changes |
//! | `sections` | Loads their manifests and the indices of their channels |
//! | `read_queue` | Keeps the reads of small queries from waiting behind large ones |
//! | `plan`, `batch`, `records`, `merge` | Choose the blocks, combine them into reads, and merge their records |
//! | `answer_length` | Limits the length of an answer after trimming and conversion |
//! | `availability` | Lists the times that have samples |
//! | `trees` | Builds and queries the catalog's availability trees |
//! | `time_ranges` | Finds files of any format by the times that their uploader has stated |
//!
//! A file's rows are inserted with its manifest, and a search is a linearizable read of every
//! catalog shard. Every failure after that fails the query, so no answer omits an acknowledged file.

mod admission;
mod answer_length;
mod attachment;
mod availability;
mod bands;
mod batch;
mod finality;
mod index_budget;
mod index_check;
mod indexer;
pub mod ingest;
pub mod marks;
mod merge;
mod pending;
mod plan;
mod planned_file;
mod read_queue;
mod records;
mod reindex;
mod report;
mod row_dependence;
mod search;
mod sections;
pub mod time_ranges;
mod trees;

use std::sync::Arc;

use clast_metadata::{MetadataError, Rejection, SearchBatcher};
use clast_mseed::{Channel, ConversionError, Time};
use clast_objects::{ObjectError, Objects};
use clast_runtime::admission::Admission;
use clast_runtime::cluster::ClusterHandle;
use clast_stripes::read::Reader;
use tokio::sync::{Mutex, Semaphore};

pub use self::admission::QueryPermit;
pub use self::attachment::{derive_rows, read_directory};
pub use self::availability::Availability;
pub use self::finality::{AS_OF_SYNTAX, parse_as_of};
pub use self::indexer::WaveformIndexer;
pub use self::marks::{BUCKET_PATH_PREFIX, MarkCommand, MarkReport, format_base_path};
pub use self::merge::{RecordRun, RecordSource, RecordStream};
pub use self::plan::RecordOptions;
pub use self::records::STREAM_ERROR_MARKER;
pub use self::reindex::ReindexOutcome;
pub use self::report::{
    ChannelReport, CorrectionReport, ExclusionCommand, IndexReport, SkippedReport,
};
pub use self::search::{Search, Selector};

/// What the limit of a catalog search counts.
const ROW_UNIT: &str = "combinations of request line, channel and file";

/// Answers time queries, and holds the limits and caches that they share.
pub struct Waveforms {
    cluster: Arc<ClusterHandle>,
    reader: Reader,
    objects: Objects,
    admission: Admission,
    batcher: SearchBatcher,
    sections: sections::SectionLoader,
    read_ahead_permits: Arc<Semaphore>,
    /// Lets concurrent queries share the commands that make their times final.
    finalization_lock: Mutex<()>,
    pending_changes: pending::PendingChanges,
}

impl Waveforms {
    /// Starts the task that batches catalog searches.
    pub fn new(
        cluster: Arc<ClusterHandle>,
        reader: Reader,
        objects: Objects,
        admission: Admission,
    ) -> Self {
        Self {
            admission,
            batcher: SearchBatcher::start(cluster.metadata.clone()),
            sections: sections::SectionLoader::new(),
            read_ahead_permits: Arc::new(Semaphore::new(records::SHARED_BATCH_COUNT)),
            finalization_lock: Mutex::default(),
            pending_changes: pending::PendingChanges::default(),
            cluster,
            reader,
            objects,
        }
    }

    /// Returns the key of digest authentication nonces, which is the same on all gateways.
    pub fn derive_nonce_key(&self) -> [u8; 32] {
        blake3::derive_key("clast v1 digest nonce", &self.cluster.keys.manifest_mac)
    }
}

/// Why a query has no complete answer.
#[derive(Debug, thiserror::Error)]
pub enum WaveformError {
    /// The query exceeds a limit.
    #[error("the query selects more than {limit} {unit}; request fewer channels or a shorter time")]
    TooLarge {
        /// The limit.
        limit: u64,
        /// What the limit counts.
        unit: &'static str,
    },
    /// The queries in progress exceed a limit together. A retry may succeed.
    #[error(
        "the queries in progress use all the memory of this caller or gateway; run fewer at once"
    )]
    Overloaded,
    /// A selected miniSEED 3 record has no version 2 form.
    #[error(
        "the miniSEED 3 record of {channel} at {start} cannot be converted to version 2: {cause}; \
         request format=original to get the records as they are stored"
    )]
    Unconvertible {
        /// The record's channel.
        channel: Box<Channel>,
        /// The record's start time.
        start: Time,
        /// What version 2 cannot represent.
        cause: Box<ConversionError>,
    },
    /// The records or the index of one file cannot be read now.
    #[error("cannot read {channel} from {key:?} in bucket {bucket}: {cause}")]
    Unreadable {
        /// The file's bucket.
        bucket: String,
        /// The file's key.
        key: String,
        /// A channel of the query that needs the unreadable bytes.
        channel: Box<Channel>,
        /// Why the read failed.
        cause: Box<ObjectError>,
    },
    /// A file has another index than when the query found it. A new search finds that one.
    #[error("the time index of a selected file was rebuilt during each attempt of the query")]
    IndexChanged,
    /// The catalog cannot be read now, or the gateway is overloaded.
    #[error(transparent)]
    Unavailable(#[from] ObjectError),
}

impl WaveformError {
    /// Names the file and the channel of a failed read, and logs it unless it was only refused.
    fn from_failed_read(bucket: &str, key: &str, channel: &Channel, cause: ObjectError) -> Self {
        if matches!(cause, ObjectError::Overloaded) {
            return cause.into();
        }
        tracing::warn!(bucket, key, %channel, %cause, "a time query cannot read a file");
        Self::Unreadable {
            bucket: bucket.to_owned(),
            key: key.to_owned(),
            channel: channel.clone().into(),
            cause: cause.into(),
        }
    }

    fn check_limit(value: u64, limit: u64, unit: &'static str) -> Result<(), Self> {
        (value <= limit)
            .then_some(())
            .ok_or(Self::TooLarge { limit, unit })
    }
}

impl From<MetadataError> for WaveformError {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::Rejected(Rejection::TooManyRows { max_row_count }) => Self::TooLarge {
                limit: max_row_count as u64,
                unit: ROW_UNIT,
            },
            error => Self::Unavailable(error.into()),
        }
    }
}
