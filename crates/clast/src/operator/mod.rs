//! Commands for operators.

mod bucket;
mod status;
mod volume;

pub use bucket::BucketCommand;
pub use status::show_status;
pub use volume::VolumeCommand;
