//! miniSEED 2 and 3: header parsing, the time index of a file, trimming, and conversion to version 2.
//!
//! The crate does no I/O. Any input is accepted without a panic, in time linear in its length.

mod assembler;
mod availability;
mod blockette;
mod channel;
mod convert;
mod encoding;
mod extra_headers;
mod format;
mod header;
mod index;
mod indexer;
mod legacy;
mod parse;
mod scanner;
mod span;
mod steim;
mod time;
mod trim;
mod version;

pub use index::{
    Block, FileIndex, IndexLimitError, SeriesId, SeriesIndex, SkipReason, SkippedRange, Summary,
};

pub use scanner::{Record, iter_records, split_block};

pub use parse::parse_header;

pub use header::{Header, HeaderError, MAX_RECORD_LENGTH, Quality};

pub use version::IndexVersion;

pub use format::{Directory, DirectoryEntry, Extent, FormatError, PREAMBLE_LENGTH};

pub use assembler::{Assembler, BoundaryCheck};
pub use availability::{
    AccessRestriction, AvailabilityOptions, AvailabilityRow, AvailableSpan, MAX_SPAN_COUNT,
};
pub use channel::Channel;
pub use convert::{ConversionError, convert_record, convert_to_version2};
pub use indexer::{Indexer, index_bytes};
pub use span::{MAX_MARGIN_SECONDS, MAX_SAMPLE_DISTANCE, TimeSpan, join_spans, merge_spans};
pub use time::{Interval, InvalidTime, Time};
pub use trim::{TrimmedRecords, trim_record};
