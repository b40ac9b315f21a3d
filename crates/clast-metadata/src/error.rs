//! Errors of the state machines and their client.

use clast_planner::{Timestamp, VolumeId};
use clast_raft::{RaftError, StoreError};
use serde::{Deserialize, Serialize};

use crate::FileName;

/// Why a metadata call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetadataError {
    /// No quorum answered. A command may have been applied, or may still be.
    #[error("metadata is unavailable: {0}")]
    Unavailable(String),
    /// The state machine refused the request.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The request was unauthorized or too large, or a message did not decode.
    #[error("metadata request failed: {0}")]
    Protocol(String),
}

impl From<RaftError> for MetadataError {
    fn from(error: RaftError) -> Self {
        match error {
            RaftError::Rejected(reason) => Self::Protocol(reason),
            RaftError::Unavailable { .. } => Self::Unavailable(error.to_string()),
        }
    }
}

/// Why a state machine refused a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// A node named a slot file of another node.
    #[error("the slot file belongs to another node")]
    PermissionDenied,
    /// The request is malformed or exceeds a limit.
    #[error("invalid argument: {0}")]
    InvalidArgument(String),
    /// The node has never registered.
    #[error("the node is not registered")]
    NoSuchNode,
    /// The node was removed, which is permanent.
    #[error("the node was removed from the cluster; it can join again under a new name")]
    NodeRemoved,
    /// The volume does not exist.
    #[error("volume {0} does not exist")]
    NoSuchVolume(VolumeId),
    /// The bucket does not exist.
    #[error("the bucket does not exist")]
    NoSuchBucket,
    /// The access key does not exist.
    #[error("the access key does not exist")]
    NoSuchAccessKey,
    /// The session is not the gateway's latest.
    #[error("another process has registered with this gateway's name")]
    SessionSuperseded,
    /// A recovery ended the session. The gateway must discard its state and register again.
    #[error("a recovery has ended the gateway's session")]
    SessionEnded,
    /// The group was restored and is not reconciled yet. The client reports it as unavailable.
    #[error("the Raft group is closed until `clast cluster recover` finishes")]
    Recovering,
    /// The shard has lost changes, as after its restore from a backup. The client reports it as unavailable.
    #[error("the catalog shard is older than the slot files; run `clast cluster recover`")]
    OutdatedShard,
    /// The session must renew its lease first.
    #[error("the gateway's lease has expired")]
    LeaseExpired,
    /// A compare-and-swap failed: refresh and plan again. An earlier attempt of the same call may
    /// have been applied before another command changed the entry.
    #[error("the entry was changed by a concurrent command")]
    Conflict,
    /// The holders would violate I3, or one of them cannot accept slots.
    #[error("invalid placement: {0}")]
    InvalidPlacement(String),
    /// A search has more results than its caller accepts.
    #[error("the search selects more than {max_row_count} rows, or examines too many")]
    TooManyRows {
        /// The caller's limit.
        max_row_count: usize,
    },
    /// A search could omit this file. The client reports it as unavailable.
    #[error("the time index of key {:?} of bucket {:?} was lost, and is not rebuilt yet; if the file is unreadable, upload it again, exclude it or acknowledge its loss", .0.key, .0.bucket)]
    UnindexedKey(FileName),
    /// A derived index is being built, or must be built again.
    #[error("the catalog's index for this query is being built")]
    IndexNotReady,
    /// A query has made the times up to this one final, so the change needs a later time.
    #[error("the time of the change is already final")]
    FinalTime(Timestamp),
    /// The multipart upload is unknown or closed.
    #[error("the multipart upload does not exist or is closed")]
    NoSuchUpload,
    /// A part reached the catalog after its staging volume had been selected for deletion.
    #[error("the staging volume of the part was closed before the part was recorded")]
    StagingVolumeFenced,
    /// A part or a shared manifest copy reached the catalog after an operator had begun to release one of its chunks.
    #[error("a chunk was released as unreferenced before the catalog recorded it")]
    RangeFenced,
    /// A part was uploaded again after the completion read it.
    #[error("part {part_number} is missing or was replaced")]
    PartChanged {
        /// The first such part.
        part_number: u32,
    },
}

/// The failure of a request inside a state machine.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ExecutionError {
    /// Rolls the command back and reaches the caller.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Stops the replica.
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub(crate) type Outcome<T> = Result<T, ExecutionError>;

/// Returns [`Rejection::InvalidArgument`] with the formatted message unless the condition holds.
macro_rules! ensure_argument {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Rejection::InvalidArgument(format!($($message)+)).into());
        }
    };
}
pub(crate) use ensure_argument;
