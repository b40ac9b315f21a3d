//! Commands that transfer and inspect files.

mod comparison;
mod content_hash;
mod corrections;
mod coverage;
mod durability;
mod find;
mod get;
mod list;
mod local;
mod output_file;
mod put;
mod salvage;
mod source_file;
mod stat;
mod time_ranges;
mod transfer;
mod verify;
mod versions;

pub use corrections::{SupersedeArguments, WithdrawArguments};
pub use find::FindArguments;
pub use get::GetArguments;
pub use list::ListArguments;
pub use output_file::{OutputFile, refuse_descriptor};
pub use put::PutArguments;
pub use stat::StatArguments;
pub use verify::VerifyArguments;
