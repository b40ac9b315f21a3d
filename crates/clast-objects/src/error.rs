//! The failures of object operations.

use clast_metadata::{MetadataError, Rejection};
use clast_stripes::read::ReadError;
use clast_stripes::write::{IndexError, IndexTooLarge, WriteError};

use crate::{MAX_KEY_LENGTH, MAX_PART_NUMBER, MIN_PART_SIZE};

/// Why an object operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ObjectError {
    /// Too few nodes are reachable. A write may still have taken effect, and a retry is safe.
    #[error("{0}")]
    Unavailable(String),
    /// The gateway is at its memory limit.
    #[error("the gateway has too many requests in progress")]
    Overloaded,
    /// The key holds other content.
    #[error("the key already holds different content, and keys are write-once")]
    Conflict,
    /// The key holds the same content, but searches would not find it by the stated time range.
    #[error(
        "the key already holds this content with another time range or none, and keys are write-once; copy it to a new key with the new range"
    )]
    TimeRangeConflict,
    /// The write does not fit in its bucket.
    #[error(
        "bucket {bucket:?} has used {used_bytes} bytes of its quota of {quota}, so {size} more do not fit; abort its unfinished multipart uploads, or ask an administrator to raise the quota"
    )]
    QuotaExceeded {
        /// The bucket's name.
        bucket: String,
        /// Its quota in bytes.
        quota: u64,
        /// The bytes of its objects and open uploads.
        used_bytes: u64,
        /// The size of the write.
        size: u64,
    },
    /// The upload is unknown, aborted or completed.
    #[error("the multipart upload does not exist, or was aborted or completed")]
    NoSuchUpload,
    /// A part number is out of range.
    #[error("part number {part_number} is not between 1 and {MAX_PART_NUMBER}")]
    InvalidPartNumber {
        /// The number in the request.
        part_number: u32,
    },
    /// A completion lists a part that the upload does not have.
    #[error("part {part_number} was not uploaded, or has a different ETag")]
    InvalidPart {
        /// The first such part.
        part_number: u32,
    },
    /// The part list of a completion is empty or not strictly ascending.
    #[error("the part list must be nonempty and in ascending order of part number")]
    InvalidPartOrder,
    /// A part other than the last is smaller than [`MIN_PART_SIZE`].
    #[error("part {part_number} has {size} bytes, but all except the last need {MIN_PART_SIZE}")]
    PartTooSmall {
        /// The first such part.
        part_number: u32,
        /// Its size.
        size: u64,
    },
    /// The object has more chunks than a manifest can list.
    #[error(
        "an object of {size} bytes needs more than the limit of {} chunks",
        clast_metadata::MAX_CHUNK_COUNT
    )]
    ObjectTooLarge {
        /// The size of the object.
        size: u64,
    },
    /// The time index of the object would exceed a limit.
    #[error(transparent)]
    IndexTooLarge(#[from] IndexTooLarge),
    /// The parts of an upload exceed what the catalog accepts.
    #[error("{0}")]
    UploadTooLarge(String),
    /// The key is empty or longer than [`MAX_KEY_LENGTH`].
    #[error("the key has {length} bytes, but must have between 1 and {MAX_KEY_LENGTH}")]
    InvalidKey {
        /// The length of the key in bytes.
        length: usize,
    },
    /// The catalog returned a record that no gateway wrote under that name.
    #[error("a catalog record failed its MAC check")]
    Unauthentic,
}

impl From<MetadataError> for ObjectError {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::Rejected(Rejection::NoSuchUpload) => Self::NoSuchUpload,
            MetadataError::Rejected(Rejection::PartChanged { part_number }) => {
                Self::InvalidPart { part_number }
            }
            error => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<WriteError> for ObjectError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Overloaded => Self::Overloaded,
            WriteError::Unavailable(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<IndexError> for ObjectError {
    fn from(error: IndexError) -> Self {
        match error {
            IndexError::TooLarge(error) => error.into(),
            IndexError::Overloaded => Self::Overloaded,
        }
    }
}

impl From<ReadError> for ObjectError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::SlowDown => Self::Overloaded,
            error => Self::Unavailable(error.to_string()),
        }
    }
}
