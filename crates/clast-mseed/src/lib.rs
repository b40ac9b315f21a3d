//! miniSEED 2 and 3: header parsing, the time index of a file, trimming, and conversion to version 2.
//!
//! The crate does no I/O. Any input is accepted without a panic, in time linear in its length.

mod assembler;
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
mod scanner;
mod span;
mod steim;
mod time;
mod trim;

pub use assembler::Assembler;
pub use channel::Channel;
pub use convert::{ConversionError, convert_record, convert_to_version2};
pub use format::{Directory, DirectoryEntry, Extent, FormatError, IndexVersion, PREAMBLE_LENGTH};
pub use header::{Header, HeaderError, MAX_RECORD_LENGTH, Quality, parse_header};
pub use index::{Block, FileIndex, IndexLimitError, SeriesId, SeriesIndex, SkippedRange, Summary};
pub use indexer::{Indexer, index_bytes};
pub use scanner::{Record, SkipReason, iter_records, split_block};
pub use span::{TimeSpan, join_spans, merge_spans};
pub use time::{Interval, InvalidTime, Time};
pub use trim::trim_record;
