//! `clast integrity`.

use std::io::{self, Write};

use anyhow::Context;
use clap::{Args, Subcommand};
use clast_client::Client;
use clast_maintenance::integrity::{
    AcknowledgementRequest, FindingsReport, QuarantineRequest, UnreadableFile,
    UnreadableFileCursor, UnreadableFilePage,
};
use clast_metadata::FileName;
use futures::{Stream, stream};

use crate::connection::ConnectionArguments;
use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls, write_byte_ranges};

#[derive(Subcommand)]
pub enum IntegrityCommand {
    /// List the quarantined nodes and each node's latest findings
    Findings(ReportArguments),
    /// List the files that have a chunk which the usable slots cannot decode, with the bytes and times that they lack
    Unreadable(ReportArguments),
    /// Acknowledge the loss of an unreadable file, so that it no longer alerts. Nothing is deleted
    Acknowledge(AcknowledgeArguments),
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

#[derive(Args)]
pub struct AcknowledgeArguments {
    /// The lost file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    /// Remove the acknowledgement, so that the loss alerts again
    #[arg(long)]
    undo: bool,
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
            Self::Acknowledge(arguments) => arguments.set_acknowledgement().await,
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
        Some(UnreadableFileCursor::default()),
        move |position| async move {
            let Some(UnreadableFileCursor { name, volume }) = position else {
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
        self.name.write_text(output)?;
        write_byte_ranges(&self.byte_ranges, output)?;
        let Some(time_ranges) = &self.time_ranges else {
            return writeln!(output, "  the time index is unreadable");
        };
        time_ranges.iter().try_for_each(|range| {
            let channel = escape_controls(&range.channel);
            writeln!(
                output,
                "  {channel} {} {} to {}",
                range.quality, range.start, range.end
            )
        })
    }
}

impl AcknowledgeArguments {
    async fn set_acknowledgement(self) -> anyhow::Result<()> {
        let client = self.connection.create_client()?;
        let request = AcknowledgementRequest {
            name: FileName::new(&self.url.bucket, &self.url.key),
            is_acknowledged: !self.undo,
        };
        (client.post_command("loss-acknowledgement", &request).await)
            .with_context(|| format!("cannot change the acknowledgement of {}", self.url))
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
