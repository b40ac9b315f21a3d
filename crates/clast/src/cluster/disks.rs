//! `clast cluster disks` and `replace-disk`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Args;
use clast_gateway::status::{DiskReport, ReplaceDiskRequest};
use clast_planner::DiskState;

use crate::output::{Report, ReportArguments, escape_controls};

#[derive(Args)]
pub struct ListArguments {
    /// Node name [default: all nodes]
    name: Option<String>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct ReplaceArguments {
    /// Node name
    name: String,
    /// Data directory, as `clast cluster disks` shows it
    directory: String,
    #[command(flatten)]
    report: ReportArguments,
}

impl ListArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let parameter = self.name.as_deref().map(|name| ("node", name));
        let disks: Vec<DiskReport> = client.get_report("disks", parameter.as_slice()).await?;
        self.report.output.print_report(&disks)
    }
}

impl ReplaceArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let request = ReplaceDiskRequest {
            node: self.name,
            directory: self.directory,
        };
        let disks: Vec<DiskReport> = client.post_command("disks/replace", &request).await?;
        self.report.output.print_report(&disks)
    }
}

impl Report for Vec<DiskReport> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "NODE\tDIRECTORY\tSTATE\tERRORS\tLATENCY\tQUEUED\tUSED\tDEVICE\tSERIAL\tNOTE"
        )?;
        self.iter().try_for_each(|disk| write_row(disk, output))
    }
}

pub(super) fn format_usage((capacity_bytes, free_bytes): (u64, u64)) -> String {
    let percent = capacity_bytes.saturating_sub(free_bytes) as f64 * 100.0 / capacity_bytes as f64;
    format!("{percent:.0}% of {}", ByteSize(capacity_bytes))
}

fn write_row(disk: &DiskReport, output: &mut dyn Write) -> io::Result<()> {
    let format_time = |seconds: f64| format!("{:.1} ms", seconds * 1000.0);
    let optional_fields = [
        disk.service_seconds.map(format_time),
        disk.queue_seconds.map(format_time),
        disk.capacity_bytes.zip(disk.free_bytes).map(format_usage),
        disk.device.as_deref().map(escape_controls),
        disk.serial_number.as_deref().map(escape_controls),
    ];
    let notes = [
        (!disk.is_current).then_some("last known state"),
        disk.is_draining.then_some("draining"),
        (disk.has_failed && disk.state != DiskState::Failed).then_some("has failed before"),
        (!disk.cause.is_empty()).then_some(disk.cause.as_str()),
    ];
    writeln!(
        output,
        "{}\t{}\t{}\t{}\t{}\t{}",
        disk.node,
        escape_controls(&disk.directory),
        disk.state,
        disk.error_count,
        optional_fields
            .map(|text| text.unwrap_or("-".into()))
            .join("\t"),
        escape_controls(&Vec::from_iter(notes.into_iter().flatten()).join("; "))
    )
}
