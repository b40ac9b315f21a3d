//! `clast fragment`.

mod export;
mod offline;

use clap::Subcommand;

use crate::runtime::run_async;

#[derive(Subcommand)]
pub enum FragmentCommand {
    /// Save the fragments of one chunk, one file per reachable slot
    Export(export::ExportArguments),
    /// Write a random combination of fragment files. Needs no key and no cluster
    Recode(offline::CombineArguments),
    /// Decode and verify a chunk from fragment files. Needs no key and no cluster
    Decode(offline::CombineArguments),
}

impl FragmentCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Export(arguments) => run_async(arguments.run()),
            Self::Recode(arguments) => arguments.recode_fragment(),
            Self::Decode(arguments) => arguments.decode_chunk(),
        }
    }
}
