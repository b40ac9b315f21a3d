//! `clast cluster nodes` and `maintenance`.

use std::io::{self, Write};

use clap::{ArgGroup, Args};
use clast_gateway::status::NodeListEntry;
use clast_maintenance::membership::{MaintenanceReport, MaintenanceRequest};

use super::disks::format_usage;
use crate::output::{Report, ReportArguments, escape_controls};
use crate::units::parse_timeout;

#[derive(Args)]
pub struct ListArguments {
    /// List only the nodes of this site
    #[arg(long)]
    site: Option<String>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
#[command(group(ArgGroup::new("selection").required(true).args(["names", "site"])))]
#[command(group(ArgGroup::new("window").required(true).args(["duration", "end"])))]
pub struct MaintenanceArguments {
    /// Node names
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Select all nodes of this site
    #[arg(long)]
    site: Option<String>,
    /// Postpone repair for this long from now, such as 4h; at most 30d
    #[arg(long = "for", value_parser = parse_timeout)]
    duration: Option<humantime::Duration>,
    /// End the maintenance now
    #[arg(long)]
    end: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl ListArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let parameter = self.site.as_deref().map(|site| ("site", site));
        let nodes: Vec<NodeListEntry> = client.get_report("nodes", parameter.as_slice()).await?;
        self.report.output.print_report(&nodes)
    }
}

impl MaintenanceArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let request = MaintenanceRequest {
            names: self.names.into_iter().collect(),
            site: self.site,
            duration_seconds: self.duration.map(|duration| duration.as_secs()),
        };
        let report: MaintenanceReport = client.post_command("nodes/maintenance", &request).await?;
        self.report.output.print_report(&report)
    }
}

impl Report for MaintenanceReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let names = self.nodes.join(", ");
        match &self.maintenance_end {
            Some(time) => writeln!(
                output,
                "The repair of {names} is postponed until {time}.\n\
                 Run `clast cluster ok-to-stop` before you stop a node."
            ),
            None => writeln!(output, "The maintenance of {names} has ended."),
        }
    }
}

impl Report for Vec<NodeListEntry> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "NODE\tSITE\tSTATE\tVERSION\tFORMAT\tSLOTS\tUSED\tADDRESS\tNOTE"
        )?;
        self.iter().try_for_each(|entry| write_row(entry, output))
    }
}

fn write_row(entry: &NodeListEntry, output: &mut dyn Write) -> io::Result<()> {
    let node = &entry.node;
    let notes = [
        (node.membership != "active").then(|| node.membership.clone()),
        node.is_quarantined.then(|| "quarantined".into()),
        node.is_slow.then(|| "slow".into()),
        (node.maintenance_end.as_ref()).map(|time| format!("maintenance until {time}")),
    ];
    let fields = [
        Some(node.name.clone()),
        Some(node.site.clone()),
        Some(if node.is_up { "up" } else { "down" }.into()),
        entry.version.clone(),
        entry.supported_format.map(|format| format.to_string()),
        Some(node.slot_count.to_string()),
        (node.capacity_bytes > 0).then(|| format_usage((node.capacity_bytes, node.free_bytes))),
        Some(node.address.clone()),
        Some(Vec::from_iter(notes.into_iter().flatten()).join("; ")),
    ];
    let fields = fields.map(|field| escape_controls(field.as_deref().unwrap_or("-")));
    writeln!(output, "{}", fields.join("\t"))
}
