//! `clast cluster ok-to-stop`.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{bail, ensure};
use clap::Args;
use clast_gateway::status::{StopReport, StopRequest};
use http::StatusCode;

use crate::output::{Report, ReportArguments, escape_controls};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct StopCheckArguments {
    /// Nodes and gateways that would be stopped at the same time
    #[arg(value_name = "NAME", required_unless_present = "site")]
    names: Vec<String>,
    /// Divide the nodes of this site into batches that can be stopped one after another
    #[arg(long, conflicts_with = "names")]
    site: Option<String>,
    /// Repeat the check until stopping them is safe
    #[arg(long)]
    wait: bool,
    /// Refuse, instead of warning, if writes would stop
    #[arg(long)]
    require_writes: bool,
    /// Leave out ranges that do not decode even with all their holders running
    #[arg(long)]
    ignore_undecodable: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl StopCheckArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let report = self.fetch_report().await?;
        self.report.output.print_report(&report)?;
        ensure!(
            report.is_safe,
            "do not stop {}:{}",
            self.site.unwrap_or_else(|| self.names.join(", ")),
            format_reasons(&report)
        );
        Ok(())
    }

    async fn fetch_report(&self) -> anyhow::Result<StopReport> {
        let client = self.report.connection.create_client()?;
        let request = StopRequest {
            names: self.names.iter().cloned().collect(),
            site: self.site.clone(),
            require_writes: self.require_writes,
            ignore_undecodable: self.ignore_undecodable,
        };
        let mut last_reasons = String::new();
        loop {
            let reasons = match client
                .post_command::<StopReport>("ok-to-stop", &request)
                .await
            {
                Ok(report) if report.is_safe || !self.wait => return Ok(report),
                Ok(report) => format_reasons(&report),
                Err(error) if error.status() == Some(StatusCode::NOT_FOUND) => bail!(
                    "the gateway is too old to make this check; upgrade the gateways before the nodes: {error}"
                ),
                Err(error) if self.wait && error.is_retryable() => {
                    format!(" {:#}", anyhow::Error::new(error))
                }
                Err(error) => return Err(error.into()),
            };
            if reasons != last_reasons {
                eprintln!("Waiting:{reasons}");
                last_reasons = reasons;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

fn format_reasons(report: &StopReport) -> String {
    let messages = report
        .reasons
        .iter()
        .map(|reason| escape_controls(&reason.message));
    messages
        .flat_map(|message| ["\n  - ".to_owned(), message])
        .collect()
}

impl Report for StopReport {
    /// The reasons follow on standard error.
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let scope = match self.batches.len() {
            0 | 1 => "",
            _ => " one batch at a time",
        };
        match self
            .loss_margin
            .zip(self.quorum_margin)
            .filter(|_| self.is_safe)
        {
            Some((loss_margin, quorum_margin)) => writeln!(
                output,
                "It is safe to stop{scope}. That leaves a loss margin of {loss_margin} and a quorum margin of {quorum_margin}."
            )?,
            None => writeln!(output, "It is not safe to stop.")?,
        }
        for (number, names) in (1..).zip(&self.batches) {
            writeln!(output, "Batch {number}: {}", names.join(" "))?;
        }
        self.warnings.iter().try_for_each(|warning| {
            writeln!(output, "Warning: {}", escape_controls(&warning.message))
        })
    }
}
