//! `clast volume`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Subcommand;
use clast_gateway::status::{SlotStatus, VolumeReport};
use clast_maintenance::membership::FileName;
use clast_maintenance::release::ReleaseRequest;
use clast_recovery::FinalizationRequest;
use futures::{StreamExt, TryStreamExt, stream};

use crate::output::{Report, ReportArguments, escape_controls};

const MAX_CONCURRENT_RELEASE_COUNT: usize = 32;

#[derive(Subcommand)]
pub enum VolumeCommand {
    /// List the volumes
    List(ReportArguments),
    /// Show a volume's holders and coefficient matrix
    Show {
        /// Volume ID
        id: u64,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// List the files that have a chunk in a volume
    Files {
        /// Volume ID
        id: u64,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Stop waiting for the slot files of a volume that is unreconciled or has an undecodable tail
    Finalize {
        /// Volume ID
        id: u64,
        /// Accept that the keys which only those files can restore are absent until they return
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Permanently free the ranges that are marked as unreferenced
    ReleaseUnreferenced {
        /// Volume ID
        #[arg(required_unless_present = "all")]
        id: Option<u64>,
        /// Select every volume that has such ranges
        #[arg(long, conflicts_with = "id")]
        all: bool,
        /// If too many nodes are absent to rule out metadata from a backup, free only the undecodable ranges
        #[arg(long)]
        ignore_absent_nodes: bool,
        #[command(flatten)]
        report: ReportArguments,
    },
}

impl VolumeCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::List(report) => report.show_report::<Vec<VolumeReport>>("volumes").await,
            Self::Files { id, report } => list_files(id, &report).await,
            Self::Finalize {
                id,
                accept_data_loss,
                report,
            } => {
                let client = report.connection.create_client()?;
                let request = FinalizationRequest { accept_data_loss };
                let path = format!("volumes/{id}/finalize");
                let volume: VolumeReport = client.post_command(&path, &request).await?;
                report.output.print_report(&volume)
            }
            Self::ReleaseUnreferenced {
                id,
                ignore_absent_nodes,
                report,
                ..
            } => {
                release_unreferenced_ranges(
                    id,
                    ReleaseRequest {
                        ignore_absent_nodes,
                    },
                    &report,
                )
                .await
            }
            Self::Show { id, report } => {
                report
                    .show_report::<VolumeReport>(&format!("volumes/{id}"))
                    .await
            }
        }
    }
}

/// Releases the marked ranges of volume `id`, or of all volumes, and prints the resulting reports.
async fn release_unreferenced_ranges(
    id: Option<u64>,
    request: ReleaseRequest,
    report: &ReportArguments,
) -> anyhow::Result<()> {
    let client = &report.connection.create_client()?;
    let release_volume = |id: u64| async move {
        let path = format!("volumes/{id}/release-unreferenced");
        client.post_command::<VolumeReport>(&path, &request).await
    };
    if let Some(id) = id {
        return report.output.print_report(&release_volume(id).await?);
    }
    let mut volumes: Vec<VolumeReport> = client.get_report("volumes", &[]).await?;
    volumes.retain(|volume| !volume.unreferenced.is_empty());
    let releases = stream::iter(volumes).map(|volume| release_volume(volume.id));
    let releases = releases.buffered(MAX_CONCURRENT_RELEASE_COUNT);
    let volumes: Vec<VolumeReport> = releases.try_collect().await?;
    report.output.print_report(&volumes)
}

async fn list_files(id: u64, report: &ReportArguments) -> anyhow::Result<()> {
    let client = &report.connection.create_client()?;
    let path = &format!("volumes/{id}/files");
    let pages = stream::try_unfold(FileName::default(), |FileName { bucket, key }| async move {
        let query = [("after-bucket", &*bucket), ("after-key", &*key)];
        let page: Vec<FileName> = client.get_report(path, &query).await?;
        Ok(page.last().cloned().map(|last| (page, last)))
    });
    report.output.print_pages(pages).await
}

impl Report for FileName {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "s3://{}/{}",
            self.bucket,
            escape_controls(&self.key)
        )
    }
}

fn write_summaries(output: &mut dyn Write, volumes: &[VolumeReport]) -> io::Result<()> {
    writeln!(output, "VOLUME\tEPOCH\tSLOT LENGTH\tACTIVE SLOTS\tWRITER")?;
    for volume in volumes {
        writeln!(
            output,
            "{}{}\t{}\t{}\t{}/{}\t{}",
            volume.id,
            if volume.class.is_archive() {
                ""
            } else {
                " (staging)"
            },
            volume.epoch,
            ByteSize(volume.committed_length),
            volume
                .slots
                .iter()
                .filter(|slot| slot.state == SlotStatus::Active)
                .count(),
            volume.slots.len(),
            volume.owner.as_deref().unwrap_or("(sealed)")
        )?;
    }
    Ok(())
}

impl Report for Vec<VolumeReport> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        write_summaries(output, self)
    }
}

impl Report for VolumeReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        write_summaries(output, std::slice::from_ref(self))?;
        if self.is_unreconciled {
            writeln!(
                output,
                "\nUnreconciled: kept as it is until the files that a recovery could not reach return."
            )?;
        }
        if self.is_finalized {
            writeln!(
                output,
                "\nFinalized: takes no new data, and keeps what absent slot files could complete."
            )?;
        }
        writeln!(output, "\nSLOT\tGROUP\tSITE\tNODE\tSTATE\tCOEFFICIENTS")?;
        for (index, slot) in self.slots.iter().enumerate() {
            writeln!(
                output,
                "{index}\t{}\t{}\t{}\t{}\t{}",
                slot.group, slot.site, slot.node, slot.state, slot.coefficients
            )?;
        }
        if !self.undecodable.is_empty() {
            writeln!(
                output,
                "\nUndecodable ranges: {:?}. `clast integrity unreadable` lists their files.",
                self.undecodable
            )?;
        }
        if !self.unreferenced.is_empty() && !self.is_finalized {
            writeln!(
                output,
                "\nUnreferenced ranges: {:?}. `clast volume release-unreferenced {}` frees them.",
                self.unreferenced, self.id
            )?;
        }
        for file in &self.retained_files {
            writeln!(
                output,
                "A former file of slot {} is retained on {} for ranges {:?}.",
                file.slot, file.node, file.ranges
            )?;
        }
        Ok(())
    }
}
