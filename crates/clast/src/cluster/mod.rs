//! `clast cluster`: creation, credentials, membership and recovery of a cluster.

mod disks;
mod format;
mod init;
mod issue;
mod membership;
mod nodes;
mod recover;
mod revoke;
mod settings;
mod stop_check;

use clap::Subcommand;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a cluster's certificate authority, master secret and first administrator key
    Init(init::InitArguments),
    /// Write a credential bundle for each named node or gateway
    Issue(issue::IssueArguments),
    /// Exit with 0 only if live probes show that these nodes and gateways can be stopped now
    OkToStop(stop_check::StopCheckArguments),
    /// Show the state, site, version and fullness of each node
    Nodes(nodes::ListArguments),
    /// Postpone the repair of nodes or a site that will be down for a known time
    Maintenance(nodes::MaintenanceArguments),
    /// Move all slots off nodes, which stay in the cluster, or off single disks of a node
    Drain(membership::DrainArguments),
    /// Move all slots off nodes, then remove the nodes permanently; or remove stopped gateways
    Remove(membership::EvacuationArguments),
    /// Undo a drain, or cancel a removal that has not finished
    Activate(membership::ActivateArguments),
    /// Show the state, errors, latency, fullness, device and serial number of each disk
    Disks(disks::ListArguments),
    /// Make a node use a data directory as it is now, and clear the record of its disk's failure
    ReplaceDisk(disks::ReplaceArguments),
    /// Change settings of the running cluster; without options, show them
    Set(settings::SetArguments),
    /// Show the active format version, and the processes for which an upgrade waits
    Format(format::FormatArguments),
    /// Revoke every certificate issued so far for nodes or gateways, and close their connections
    Revoke(revoke::RevokeArguments),
    /// Switch new data to a new homomorphic tag key
    RotateTagKey(crate::output::ReportArguments),
    /// Restore service after most voters of a Raft group are destroyed
    Recover(recover::RecoverArguments),
}

impl ClusterCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => arguments.run(),
            Self::Recover(arguments) => arguments.run().await,
            Self::Issue(arguments) => arguments.run(),
            Self::OkToStop(arguments) => arguments.run().await,
            Self::Nodes(arguments) => arguments.run().await,
            Self::Maintenance(arguments) => arguments.run().await,
            Self::Drain(arguments) => arguments.run().await,
            Self::Remove(arguments) => arguments.run("nodes/remove").await,
            Self::Activate(arguments) => arguments.run().await,
            Self::Disks(arguments) => arguments.run().await,
            Self::ReplaceDisk(arguments) => arguments.run().await,
            Self::Set(arguments) => arguments.run().await,
            Self::Format(arguments) => arguments.run().await,
            Self::Revoke(arguments) => arguments.run().await,
            Self::RotateTagKey(arguments) => revoke::rotate_tag_key(arguments).await,
        }
    }
}
