//! `clast fragment`.

mod export;
mod offline;

use clap::Subcommand;
use clast_protocol::fragment::StripeDescriptor;

use crate::runtime::run_async;

#[derive(Subcommand)]
pub enum FragmentCommand {
    /// Save the fragments of one stripe or chunk, one file per chunk and reachable slot
    Export(export::ExportArguments),
    /// Write a random combination of fragment files. Needs no key and no cluster
    Recode(offline::CombineArguments),
    /// Decode and verify a stripe of a file from fragment files. Needs no key and no cluster
    Decode(offline::DecodeArguments),
}

impl FragmentCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Export(arguments) => run_async(arguments.run()),
            Self::Recode(arguments) => arguments.recode_fragment(),
            Self::Decode(arguments) => arguments.decode_fragments(),
        }
    }
}

fn describe_stripe(stripe: &StripeDescriptor) -> String {
    format!(
        "{} bytes at file offset {}, depth {}, rotation {} and hash {}",
        stripe.geometry.length(),
        stripe.file_offset,
        stripe.geometry.depth(),
        stripe.geometry.rotation(),
        stripe.hash
    )
}
