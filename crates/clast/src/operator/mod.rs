//! Commands for operators.

mod bucket;
mod integrity;
mod key;
mod key_export;
mod scrub;
mod status;
mod usage;
mod volume;

pub use bucket::{BucketCommand, parse_bucket};
pub use integrity::IntegrityCommand;
pub use key::KeyCommand;
pub use scrub::ScrubArguments;
pub use status::show_status;
pub use usage::{SizeArguments, UsageArguments};
pub use volume::VolumeCommand;
