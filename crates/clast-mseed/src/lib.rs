//! miniSEED 2 and 3: header parsing, the time index of a file, and conversion to version 2.
//!
//! The crate does no I/O. Any input is accepted without a panic, in time linear in its length.

mod assembler;
mod convert;
mod format;
mod header;
mod index;
mod indexer;
mod scanner;
mod span;
mod steim;
mod time;

pub use assembler::Assembler;
pub use convert::{ConversionError, convert_to_version2};
pub use format::{Directory, DirectoryEntry, Extent, FormatError, PREAMBLE_LENGTH};
pub use header::{Channel, Header, HeaderError, MAX_RECORD_LENGTH, Quality, parse_header};
pub use index::{Block, FileIndex, IndexLimitError, SeriesId, SeriesIndex, SkippedRange, Summary};
pub use indexer::{Indexer, index_bytes};
pub use scanner::{Record, SkipReason, iter_records};
pub use span::{Span, join_spans, merge_spans};
pub use time::{Interval, InvalidTime, Time};
