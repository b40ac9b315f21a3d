//! `clast integrity`.

use std::io::{self, Write};

use clap::{Args, Subcommand};
use clast_client::Client;
use clast_gateway::integrity::{
    FindingsReport, QuarantineRequest, UnreadableFile, UnreadableFilePage,
};
use futures::{Stream, stream};

use crate::connection::ConnectionArguments;
use crate::output::{Report, ReportArguments};

#[derive(Subcommand)]
pub enum IntegrityCommand {
    /// List the quarantined nodes and each node's latest findings
    Findings(ReportArguments),
    /// List the files that have a chunk which the usable slots cannot decode
    Unreadable(ReportArguments),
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
            Self::Unreadable(report) => {
                let client = report.connection.create_client()?;
                report
                    .output
                    .print_pages(list_unreadable_files(&client))
                    .await
            }
            Self::Quarantine(arguments) => arguments.set_quarantine(true).await,
            Self::Lift(arguments) => arguments.set_quarantine(false).await,
        }
    }
}

/// Returns the pages of the list of unreadable files. Any of them may be empty.
pub(super) fn list_unreadable_files(
    client: &Client,
) -> impl Stream<Item = anyhow::Result<Vec<UnreadableFile>>> {
    stream::try_unfold(
        Some(UnreadableFile::default()),
        move |position| async move {
            let Some(UnreadableFile { name, volume }) = position else {
                return Ok(None);
            };
            let query = [
                ("after-volume", &*volume.to_string()),
                ("after-bucket", &name.bucket),
                ("after-key", &name.key),
            ];
            let page: UnreadableFilePage = client.get_report("unreadable-files", &query).await?;
            Ok(Some((page.files, page.next)))
        },
    )
}

impl Report for UnreadableFile {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        self.name.write_text(output)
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
