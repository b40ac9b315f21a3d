//! `clast cluster format`.

use std::io::{self, Write};

use clap::Args;
use clast_gateway::activation::FormatReport;

use crate::output::{Report, ReportArguments};

#[derive(Args)]
pub struct FormatArguments {
    /// Activate the latest version without waiting for the processes that are down, which can then
    /// return only after an upgrade
    #[arg(long)]
    force_activation: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl FormatArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        if !self.force_activation {
            return self.report.show_report::<FormatReport>("format").await;
        }
        let client = self.report.connection.create_client()?;
        let report: FormatReport = client.post_command("format/activate", &()).await?;
        self.report.output.print_report(&report)
    }
}

impl Report for FormatReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "Format version {} is active.", self.active_version)?;
        if self.active_version < self.latest_version {
            writeln!(
                output,
                "Version {} is activated when every node and gateway has advertised it.",
                self.latest_version
            )?;
        }
        for (label, names) in [
            ("Up, but not upgraded", &self.outdated_processes),
            (
                "Down, and to be started with the new program",
                &self.down_processes,
            ),
        ] {
            if !names.is_empty() {
                writeln!(output, "{label}: {}", names.join(", "))?;
            }
        }
        Ok(())
    }
}
