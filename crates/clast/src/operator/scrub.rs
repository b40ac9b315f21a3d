//! `clast scrub`.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytesize::ByteSize;
use clap::Args;
use clast_client::Client;
use clast_maintenance::integrity::{ScrubReport, ScrubTarget};
use clast_metadata::FileName;
use futures::TryStreamExt;

use super::integrity::list_unreadable_files;
use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, escape_controls};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the longest backoff of the repair queue.
const REPAIR_IDLE_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Args)]
pub struct ScrubArguments {
    /// Audit only the files whose keys start with this
    #[arg(value_name = "s3://BUCKET/PREFIX", group = "target")]
    prefix: Option<ObjectUrl>,
    /// Audit only the slots of this node
    #[arg(long, value_name = "NAME", group = "target")]
    node: Option<String>,
    /// Audit only this volume
    #[arg(long, value_name = "ID", group = "target")]
    volume: Option<u64>,
    /// End the requested scrub. The periodic one continues
    #[arg(long, conflicts_with_all = ["wait", "status"])]
    cancel: bool,
    /// Wait until the audits have ended and all damage is repaired
    #[arg(long)]
    wait: bool,
    /// Report on the current scrub instead of starting one
    #[arg(long, conflicts_with = "target")]
    status: bool,
    #[command(flatten)]
    report: ReportArguments,
}

impl ScrubArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let target = (self.node.map(ScrubTarget::Node))
            .or(self.volume.map(ScrubTarget::Volume))
            .or((self.prefix).map(|url| ScrubTarget::Prefix(FileName::new(&url.bucket, &url.key))));
        let mut report: ScrubReport = if self.status {
            client.get_report("scrub", &[]).await?
        } else if self.cancel {
            client.post_command("scrub/cancel", &target).await?
        } else {
            // At `scrub`, a gateway of the previous release would ignore a target and audit everything.
            let path = if target.is_some() {
                "scrub/start"
            } else {
                "scrub"
            };
            client.post_command(path, &target).await?
        };
        if self.wait {
            report = wait_for_scrub(&client, report).await?;
        }
        self.report.output.print_report(&report)?;
        let unacknowledged_count =
            report.undecodable_volume_count - report.acknowledged_volume_count;
        ensure!(
            !self.wait || unacknowledged_count == 0,
            "{} volumes have a range that cannot be decoded; `clast integrity unreadable` lists the files",
            unacknowledged_count
        );
        ensure!(
            !self.wait || report.unrepaired_slot_count == 0,
            "{} slots are damaged and no repair is running; `clast status` shows the cause",
            report.unrepaired_slot_count
        );
        ensure!(
            !self.wait || !report.is_target_skipped,
            "no slot was audited, because the holders are down, quarantined or unreachable"
        );
        Ok(())
    }
}

/// Returns the first report without pending work, or the last one if repair does not run.
async fn wait_for_scrub(client: &Client, mut report: ScrubReport) -> anyhow::Result<ScrubReport> {
    let mut activity_time = Instant::now();
    while activity_time.elapsed() < REPAIR_IDLE_TIMEOUT && has_pending_work(client, &report).await?
    {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (previous_bytes, had_target) = (report.checkpointed_bytes, report.target.is_some());
        report = client.get_report("scrub", &[]).await?;
        ensure!(
            !had_target || report.target.is_some(),
            "the scrub was cancelled"
        );
        // A repair from reverified slots shows only in its checkpoints.
        if report.pending_volume_count + report.active_transfer_count > 0
            || report.checkpointed_bytes != previous_bytes
        {
            activity_time = Instant::now();
        }
    }
    Ok(report)
}

/// An undecodable range to which no file refers is about to be marked. Any other stays.
async fn has_pending_work(client: &Client, report: &ScrubReport) -> anyhow::Result<bool> {
    if report.pending_volume_count + report.unrepaired_slot_count > 0 {
        return Ok(true);
    }
    let has_unreadable_file = list_unreadable_files(client)
        .try_any(async |files| files.iter().any(|file| !file.is_acknowledged));
    Ok(
        report.undecodable_volume_count > report.acknowledged_volume_count
            && (report.active_transfer_count > 0 || !has_unreadable_file.await?),
    )
}

impl Report for ScrubReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let interval = humantime::format_duration(Duration::from_secs(self.interval_seconds));
        writeln!(output, "Interval\t{interval}")?;
        if let Some(target) = &self.target {
            writeln!(
                output,
                "Last request\t{}",
                escape_controls(&target.to_string())
            )?;
        }
        writeln!(
            output,
            "Volumes\t{}, {} pending, {} overdue",
            self.volume_count, self.pending_volume_count, self.overdue_volume_count
        )?;
        if self.remaining_bytes > 0 {
            writeln!(
                output,
                "In progress\t{} left in the started volumes",
                ByteSize(self.remaining_bytes)
            )?;
        }
        writeln!(
            output,
            "Oldest pass\t{}",
            self.oldest_pass_time.as_deref().unwrap_or("none yet")
        )?;
        writeln!(
            output,
            "Slots\t{} found damaged, {} awaiting repair, {} not audited",
            self.damaged_slot_count, self.unrepaired_slot_count, self.skipped_slot_count
        )
    }
}
