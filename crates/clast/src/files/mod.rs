//! Commands that transfer and inspect files.

mod comparison;
mod content_hash;
mod corrections;
mod durability;
mod get;
mod list;
mod local;
mod put;
mod salvage;
mod stat;
mod transfer;
mod verify;

pub use corrections::{SupersedeArguments, WithdrawArguments};
pub use get::{GetArguments, create_temporary_file};
pub use list::ListArguments;
pub use put::PutArguments;
pub use stat::StatArguments;
pub use verify::VerifyArguments;
