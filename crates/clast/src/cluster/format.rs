//! `clast cluster format`.

use std::io::{self, Write};

use anyhow::bail;
use clap::Args;
use clast_gateway::activation::FormatReport;
use http::StatusCode;

use crate::output::{Report, ReportArguments};

#[derive(Args)]
pub struct FormatArguments {
    /// Keep the active version until --activate, so that an upgrade can still be rolled back
    #[arg(long, conflicts_with_all = ["activate", "force_activation"])]
    hold: bool,
    /// End a hold and activate the latest version, which cannot be undone
    #[arg(long)]
    activate: bool,
    /// Activate the latest version without waiting for the processes that are down, which can then
    /// return only after an upgrade
    #[arg(long)]
    force_activation: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl FormatArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let path = if self.hold {
            "format/hold"
        } else if self.force_activation {
            "format/activate"
        } else if self.activate {
            "format/release"
        } else {
            return self.report.show_report::<FormatReport>("format").await;
        };
        let client = self.report.connection.create_client()?;
        match client.post_command::<FormatReport>(path, &()).await {
            Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => bail!(
                "the gateway is too old for this command; upgrade one gateway, and name it with --endpoint: {error}"
            ),
            result => self.report.output.print_report(&result?),
        }
    }
}

impl Report for FormatReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "Format version {} is active.", self.active_version)?;
        if self.is_held {
            let subject = match self.active_version < self.latest_version {
                true => format!("Version {}", self.latest_version),
                false => "It is the latest. The version of the next upgrade".to_owned(),
            };
            writeln!(
                output,
                "{subject} is held until you run `clast cluster format --activate`."
            )?;
        } else if self.active_version < self.latest_version {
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
