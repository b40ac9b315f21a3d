//! What `put` and `get` share: parallelism, progress, skipping and the summary.

use std::io::{self, Write};
use std::num::NonZeroU16;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::Args;
use clast_client::Client;
use clast_metadata::TimeRange;
use clast_planner::RangeSet;
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments, write_byte_ranges};

/// Bytes per request of a download; a multiple of the default chunk size.
pub const PART_SIZE: u64 = 16 << 20;

#[derive(Args)]
pub struct TransferArguments {
    /// Limit on requests in flight
    #[arg(long, value_name = "COUNT", default_value = "8")]
    pub concurrency: NonZeroU16,
    #[command(flatten)]
    pub report: ReportArguments,
}

/// One file to upload or download.
pub struct FileTransfer {
    pub path: PathBuf,
    pub url: ObjectUrl,
    /// The bytes of the source to transfer.
    pub range: Range<u64>,
    /// The time range of an upload.
    pub stated_range: Option<StatedRange>,
}

/// A valid time range with the user's spelling of it.
#[derive(Clone)]
pub struct StatedRange {
    pub range: TimeRange,
    /// The user metadata of the upload.
    pub metadata: [(&'static str, String); 3],
}

impl FileTransfer {
    /// Returns whether a file with the `stored` range has the one that is stated, if any is.
    pub fn accepts_range(&self, stored: &Option<TimeRange>) -> bool {
        (self.stated_range.as_ref()).is_none_or(|stated| Some(&stated.range) == stored.as_ref())
    }

    pub fn size(&self) -> u64 {
        self.range.end - self.range.start
    }
}

pub enum Outcome {
    Transferred,
    /// The destination already has the same content.
    Skipped,
    /// The destination has the same content, and the cluster has restored its redundancy.
    Restored,
    /// The destination has zeros in place of these bytes of the source.
    Salvaged(RangeSet),
}

/// The state that the files of one command share.
pub struct TransferContext {
    pub client: Client,
    pub concurrency: usize,
    /// One permit per part in memory.
    pub part_permits: Semaphore,
    pub progress: ProgressBar,
}

#[derive(Default, Serialize)]
struct TransferReport {
    transferred_file_count: u64,
    transferred_bytes: u64,
    skipped_file_count: u64,
    restored_file_count: u64,
    failed_file_count: u64,
    elapsed_seconds: f64,
    /// The transferred files that have gaps.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    incomplete_files: Vec<IncompleteFile>,
}

#[derive(Serialize)]
struct IncompleteFile {
    url: String,
    gaps: Vec<Range<u64>>,
}

impl TransferArguments {
    /// Applies `transfer_file` to all `entries` in parallel and prints a summary. One failure does not stop the others,
    /// nor does an entry that is an error.
    pub async fn transfer_files(
        &self,
        client: Client,
        entries: Vec<anyhow::Result<FileTransfer>>,
        transfer_file: impl AsyncFn(&TransferContext, &FileTransfer) -> anyhow::Result<Outcome>,
    ) -> anyhow::Result<()> {
        let (mut report, mut files) = (TransferReport::default(), Vec::new());
        for entry in &entries {
            match entry {
                Ok(file) => files.push(file),
                Err(error) => {
                    report.failed_file_count += 1;
                    eprintln!("error: {error:#}");
                }
            }
        }
        let style = ProgressStyle::with_template(
            "{wide_bar} {bytes}/{total_bytes} {bytes_per_sec}, {eta} left",
        )?;
        let progress =
            ProgressBar::new(files.iter().map(|file| file.size()).sum()).with_style(style);
        let concurrency = self.concurrency.get().into();
        let context = TransferContext {
            client,
            concurrency,
            part_permits: Semaphore::new(concurrency),
            progress,
        };
        let mut results = stream::iter(files)
            .map(async |file| (file, transfer_file(&context, file).await))
            .buffer_unordered(concurrency);
        while let Some((file, result)) = results.next().await {
            match result {
                Ok(Outcome::Transferred) => {
                    report.transferred_file_count += 1;
                    report.transferred_bytes += file.size();
                }
                Ok(Outcome::Salvaged(gaps)) => {
                    report.transferred_file_count += 1;
                    report.transferred_bytes += file.size() - gaps.total_length();
                    report.incomplete_files.push(IncompleteFile {
                        url: file.url.to_string(),
                        gaps: gaps.iter().collect(),
                    });
                }
                Ok(Outcome::Skipped) => {
                    report.skipped_file_count += 1;
                    context.progress.dec_length(file.size());
                }
                Ok(Outcome::Restored) => {
                    report.restored_file_count += 1;
                    context.progress.dec_length(file.size());
                }
                Err(error) => {
                    report.failed_file_count += 1;
                    context
                        .progress
                        .suspend(|| eprintln!("error: {}: {error:#}", file.url));
                }
            }
        }
        context.progress.finish_and_clear();
        report.elapsed_seconds = context.progress.elapsed().as_secs_f64();
        self.report.output.print_report(&report)?;
        ensure!(
            report.failed_file_count == 0,
            "{} of {} files failed",
            report.failed_file_count,
            entries.len()
        );
        ensure!(
            report.incomplete_files.is_empty(),
            "{} of {} files were saved with zeros in their gaps",
            report.incomplete_files.len(),
            entries.len()
        );
        Ok(())
    }
}

impl Report for TransferReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let restored = match self.restored_file_count {
            0 => String::new(),
            count => format!(", {count} restored to full redundancy"),
        };
        for file in &self.incomplete_files {
            writeln!(output, "{} has gaps:", file.url)?;
            write_byte_ranges(&file.gaps, output)?;
        }
        writeln!(
            output,
            "{} transferred ({} in {:.1} s), {} already present{restored}, {} failed",
            self.transferred_file_count,
            ByteSize(self.transferred_bytes),
            self.elapsed_seconds,
            self.skipped_file_count,
            self.failed_file_count
        )
    }
}
