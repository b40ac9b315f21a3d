//! `clast cluster drain`, `remove` and `activate`.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use clap::Args;
use clast_client::Client;
use clast_gateway::status::{NodeReport, StatusReport};
use clast_maintenance::membership::{DiskDrainRequest, MembershipReport, MembershipRequest};

use crate::output::{Report, ReportArguments, escape_controls};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
struct NodeArguments {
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
    /// Show the progress, and return when the hardware can be switched off
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[derive(Args)]
struct DiskSelection {
    /// Select only this disk of one node: a data directory, device or serial number [repeatable]
    #[arg(long = "disk", value_name = "DISK")]
    disks: Vec<String>,
}

#[derive(Args)]
pub struct DrainArguments {
    #[command(flatten)]
    selection: DiskSelection,
    #[command(flatten)]
    evacuation: EvacuationArguments,
}

#[derive(Args)]
pub struct ActivateArguments {
    #[command(flatten)]
    selection: DiskSelection,
    #[command(flatten)]
    nodes: NodeArguments,
}

impl DrainArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        if self.selection.disks.is_empty() {
            return self.evacuation.run("nodes/drain").await;
        }
        let EvacuationArguments {
            dry_run,
            wait,
            nodes,
        } = self.evacuation;
        let directories = (self.selection.post_request(&nodes, "disks/drain", dry_run)).await?;
        if wait {
            let client = nodes.report.connection.create_client()?;
            wait_for_status(&client, |status| {
                check_disks(status, &nodes.names[0], &directories)
            })
            .await?;
        }
        Ok(())
    }
}

impl ActivateArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        if self.selection.disks.is_empty() {
            return self.nodes.post_request("nodes/activate", false).await;
        }
        let result = self
            .selection
            .post_request(&self.nodes, "disks/activate", false);
        result.await.map(drop)
    }
}

impl DiskSelection {
    /// Posts the disks to the admin API's `path`, prints the report, and returns their data directories.
    async fn post_request(
        self,
        nodes: &NodeArguments,
        path: &str,
        dry_run: bool,
    ) -> anyhow::Result<Vec<String>> {
        let [node] = &nodes.names[..] else {
            anyhow::bail!(
                "--disk needs exactly one node name, not {}",
                nodes.names.len()
            );
        };
        let request = DiskDrainRequest {
            node: node.clone(),
            disks: self.disks.into_iter().collect(),
            dry_run,
        };
        let client = nodes.report.connection.create_client()?;
        let report: MembershipReport = client.post_command(path, &request).await?;
        nodes.report.output.print_report(&report)?;
        Ok(report.directories)
    }
}

impl NodeArguments {
    /// Posts the nodes to the admin API's `path`, and prints the report.
    async fn post_request(&self, path: &str, dry_run: bool) -> anyhow::Result<()> {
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
            wait_for_status(&client, |status| check_nodes(status, &self.nodes.names)).await?;
        }
        Ok(())
    }
}

/// Whether a drain has finished, and a line for each of its nodes or disks.
struct DrainState {
    is_finished: bool,
    lines: Vec<String>,
}

/// Polls the status until `check` finds the drain finished, and prints each new state.
async fn wait_for_status(
    client: &Client,
    check: impl Fn(&StatusReport) -> anyhow::Result<DrainState>,
) -> anyhow::Result<()> {
    let mut last_lines = Vec::new();
    loop {
        let DrainState { is_finished, lines } = check(&client.get_report("status", &[]).await?)?;
        for line in lines.iter().filter(|line| !last_lines.contains(*line)) {
            eprintln!("{}", escape_controls(line));
        }
        if is_finished {
            return Ok(());
        }
        last_lines = lines;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn check_nodes(status: &StatusReport, names: &[String]) -> anyhow::Result<DrainState> {
    let nodes = Vec::from_iter(
        status
            .nodes
            .iter()
            .filter(|node| names.contains(&node.name)),
    );
    let find_node = |membership| nodes.iter().find(|node| node.membership == membership);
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
    }
    let mut voters = status.raft_groups.iter().flat_map(|group| &group.voters);
    let is_finished = status.is_current
        && nodes.iter().all(|node| node.slot_count == 0)
        && !voters.any(|voter| names.contains(voter))
        // The voters of a group without a leader may be unknown.
        && status.iter_leaderless_groups().next().is_none()
        && find_node("removing").is_none();
    let drains = status
        .drains
        .iter()
        .map(|drain| (&drain.node, &drain.summary));
    let removals = (status.removals.iter()).map(|removal| (&removal.node, &removal.summary));
    let summaries = drains
        .chain(removals)
        .filter(|(name, _)| names.contains(name));
    let lines = Vec::from_iter(summaries.map(|(name, summary)| format!("{name}: {summary}")));
    Ok(DrainState { is_finished, lines })
}

fn check_disks(
    status: &StatusReport,
    node: &str,
    directories: &[String],
) -> anyhow::Result<DrainState> {
    let mut state = DrainState {
        is_finished: status.is_current,
        lines: Vec::new(),
    };
    for directory in directories {
        let mut drains = status.disk_drains.iter();
        let drain =
            drains.find(|drain| drain.node == node && drain.directory.as_ref() == Some(directory));
        anyhow::ensure!(
            drain.is_some() || !status.is_current,
            "the disk of {node} at {directory:?} was activated again, or has been replaced"
        );
        state.is_finished &= drain.is_some_and(|drain| drain.is_safe_to_stop);
        (state.lines).extend(drain.map(|drain| format!("{node}:{directory}: {}", drain.summary)));
    }
    Ok(state)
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
            let subject = if self.directories.is_empty() {
                "NODE"
            } else {
                "DISK"
            };
            writeln!(
                output,
                "{subject}\tNEW STATE\tSLOTS TO MOVE\tTO OTHER SITES\tDATA"
            )?;
        }
        for node in &self.nodes {
            let name = match &self.directories[..] {
                [] => node.name.clone(),
                directories => format!("{}:{}", node.name, directories.join(",")),
            };
            writeln!(
                output,
                "{}\t{}\t{}\t{}\t{}",
                escape_controls(&name),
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
