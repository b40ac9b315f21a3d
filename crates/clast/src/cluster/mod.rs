//! `clast cluster`: creation, credentials, membership and recovery of a cluster.

mod init;
mod issue;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster's certificate authority, master secret and first administrator key
    Init(init::InitArguments),
    /// Write a credential bundle for each named node or gateway
    Issue(issue::IssueArguments),
}

impl ClusterCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => arguments.run(),
            Self::Issue(arguments) => arguments.run(),
        }
    }
}
