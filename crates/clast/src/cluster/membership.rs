//! `clast cluster drain`, `remove` and `activate`.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use clap::Args;
use clast_client::Client;
use clast_gateway::status::{NodeReport, StatusReport};
use clast_maintenance::membership::{MembershipReport, MembershipRequest};

use crate::output::{Report, ReportArguments};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct NodeArguments {
    /// Node names
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct EvacuationArguments {
    /// Only check, and show what would move
    #[arg(long, conflicts_with = "wait")]
    dry_run: bool,
    /// Return when the nodes can be switched off
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    nodes: NodeArguments,
}

impl NodeArguments {
    /// Posts the nodes to the admin API's `path`, and prints the report.
    pub async fn post_request(&self, path: &str, dry_run: bool) -> anyhow::Result<()> {
        let names = self.names.iter().cloned().collect();
        let client = self.report.connection.create_client()?;
        let report: MembershipReport = client
            .post_command(path, &MembershipRequest { names, dry_run })
            .await?;
        self.report.output.print_report(&report)
    }
}

impl EvacuationArguments {
    pub async fn run(self, path: &str) -> anyhow::Result<()> {
        self.nodes.post_request(path, self.dry_run).await?;
        if self.wait {
            let client = self.nodes.report.connection.create_client()?;
            wait_until_evacuated(&client, &self.nodes.names).await?;
        }
        Ok(())
    }
}

async fn wait_until_evacuated(client: &Client, names: &[String]) -> anyhow::Result<()> {
    let mut last_progress = String::new();
    loop {
        let status: StatusReport = client.get_report("status", &[]).await?;
        let nodes: Vec<_> = status
            .nodes
            .iter()
            .filter(|node| names.contains(&node.name))
            .collect();
        let find_node = |membership| -> Option<&NodeReport> {
            nodes
                .iter()
                .copied()
                .find(|node| node.membership == membership)
        };
        let slot_count: usize = nodes.iter().map(|node| node.slot_count).sum();
        let file_count: usize = nodes.iter().map(|node| node.retained_file_count).sum();
        let voters = status.raft_groups.iter().flat_map(|group| &group.voters);
        let replica_count = voters.filter(|voter| names.contains(voter)).count();
        // The voters of a group without a leader may be unknown.
        let leaderless_count = status.iter_leaderless_groups().count();
        if status.is_current {
            if let Some(node) = find_node("active") {
                anyhow::bail!("node {} was activated again", node.name);
            }
            if let Some(node) = nodes.iter().find(|node| is_removal_blocked(node)) {
                anyhow::bail!(
                    "node {} is down, and may hold the last fragments of an undecodable range. Its \
                     removal ends after you start it, or upload the files that `clast integrity \
                     unreadable` lists again and run `clast volume release-unreferenced --all`. If \
                     the node is destroyed, acknowledge their loss and repeat this command",
                    node.name
                );
            }
            if slot_count + replica_count + leaderless_count == 0 && find_node("removing").is_none()
            {
                return Ok(());
            }
        }
        let progress = format!(
            "{slot_count} slots, {file_count} retained files and {replica_count} Raft replicas left; {} volumes stuck, {leaderless_count} groups without a leader",
            status.stuck_volume_count
        );
        if progress != last_progress {
            eprintln!("{progress}");
            last_progress = progress;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn is_removal_blocked(node: &NodeReport) -> bool {
    node.membership == "removing"
        && !node.is_up
        && node.slot_count == 0
        && node.retained_file_count > 0
}

impl Report for MembershipReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        for name in &self.gateways {
            let verb = if self.is_applied {
                "Removed"
            } else {
                "Would remove"
            };
            writeln!(output, "{verb} gateway {name}.")?;
        }
        if !self.nodes.is_empty() {
            writeln!(
                output,
                "NODE\tNEW STATE\tSLOTS TO MOVE\tTO OTHER SITES\tDATA"
            )?;
        }
        for node in &self.nodes {
            writeln!(
                output,
                "{}\t{}\t{}\t{}\t{}",
                node.name,
                self.membership,
                node.slot_count,
                node.cross_site_slot_count,
                ByteSize(node.byte_count)
            )?;
        }
        if !self.is_applied {
            writeln!(output, "\nThis was a dry run. Nothing has changed.")?;
        }
        Ok(())
    }
}
