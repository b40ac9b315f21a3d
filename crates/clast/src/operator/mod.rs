//! Commands for operators.

mod bucket;
mod integrity;
mod key;
mod scrub;
mod status;
mod volume;

pub use bucket::{BucketCommand, parse_bucket};
pub use integrity::IntegrityCommand;
pub use key::KeyCommand;
pub use scrub::ScrubArguments;
pub use status::show_status;
pub use volume::VolumeCommand;
