//! `clast integrity`.

use std::io::{self, Write};

use clap::{Args, Subcommand};
use clast_gateway::integrity::{FindingsReport, QuarantineRequest};

use crate::connection::ConnectionArguments;
use crate::output::{Report, ReportArguments};

#[derive(Subcommand)]
pub enum IntegrityCommand {
    /// List the quarantined nodes and each node's latest findings
    Findings(ReportArguments),
    /// Quarantine a node, so that its slots are rebuilt on other nodes
    Quarantine(NodeArguments),
    /// End a node's quarantine, and clear the evidence that counts towards another
    Lift(NodeArguments),
}

#[derive(Args)]
pub struct NodeArguments {
    /// Node name
    name: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl IntegrityCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Findings(report) => report.show_report::<FindingsReport>("findings").await,
            Self::Quarantine(arguments) => arguments.set_quarantine(true).await,
            Self::Lift(arguments) => arguments.set_quarantine(false).await,
        }
    }
}

impl NodeArguments {
    async fn set_quarantine(self, is_quarantined: bool) -> anyhow::Result<()> {
        let client = self.connection.create_client()?;
        let request = QuarantineRequest {
            node: self.name,
            is_quarantined,
        };
        Ok(client.post_command("quarantine", &request).await?)
    }
}

impl Report for FindingsReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        for entry in &self.quarantined_nodes {
            match &entry.cause {
                Some(cause) => writeln!(
                    output,
                    "{} is quarantined for {} since {}",
                    entry.node, cause.kind, cause.time
                )?,
                None => writeln!(output, "{} is quarantined by an operator", entry.node)?,
            }
        }
        if self.findings.is_empty() {
            return writeln!(output, "No findings");
        }
        writeln!(output, "TIME\tKIND\tNODE\tPEER\tVOLUME\tSLOT\tRANGE")?;
        for finding in &self.findings {
            let peer = finding.peer.as_deref().unwrap_or("-");
            writeln!(
                output,
                "{}\t{}\t{}\t{peer}\t{}\t{}\t{:?}",
                finding.time,
                finding.kind,
                finding.node,
                finding.volume,
                finding.slot,
                finding.range
            )?;
        }
        Ok(())
    }
}
