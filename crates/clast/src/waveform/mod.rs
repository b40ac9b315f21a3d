//! `clast waveform`.

mod checkpoint;
mod reindex;

use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use clast_client::Request;
use clast_metadata::CorrectionAction;
use clast_waveform::{ExclusionCommand, IndexReport, STREAM_ERROR_MARKER};
use http::Method;
use serde::Serialize;

use crate::files::{OutputFile, SupersedeArguments};
use crate::object_url::ObjectUrl;
use crate::operator::parse_bucket;
use crate::output::{Report, ReportArguments, escape_controls};

/// The text form of `stat` lists at most this many channels, and as many skipped ranges.
const MAX_LISTED_COUNT: usize = 20;
/// The end of an aborted response that is searched for its cause.
const MAX_STREAM_ERROR_LENGTH: usize = 4 << 10;

#[derive(Subcommand)]
pub enum WaveformCommand {
    /// Download the miniSEED records of a time window
    Get(GetArguments),
    /// Replace a file by a newer one in time queries; both stay readable through S3
    Supersede(SupersedeArguments),
    /// Hide a file from time queries; its bytes stay readable through S3
    Exclude(FileArguments),
    /// Show an excluded or superseded file in time queries again
    Include(FileArguments),
    /// Read the files that an earlier release indexed, and correct their time indices
    Reindex(reindex::ReindexArguments),
}

impl WaveformCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Get(arguments) => arguments.run().await,
            Self::Supersede(arguments) => arguments.run().await,
            Self::Exclude(arguments) => arguments.set_exclusion(true).await,
            Self::Include(arguments) => arguments.set_exclusion(false).await,
            Self::Reindex(arguments) => arguments.run().await,
        }
    }
}

#[derive(Args)]
pub struct GetArguments {
    /// The channels, such as CH.BALST..LHE; each code may have *, ? and commas
    #[arg(value_name = "NET.STA.LOC.CHA", value_parser = parse_codes)]
    codes: [String; 4],
    /// The first time, in UTC, such as 2025-11-10T12:00:00
    start: String,
    /// The last time
    end: String,
    /// The file to write
    file: PathBuf,
    /// Search only this bucket, marked or not [default: the buckets marked with `clast bucket waveforms`]
    #[arg(long, value_parser = parse_bucket)]
    bucket: Option<String>,
    /// R, D, Q or M, or B for the best that is stored
    #[arg(long, value_name = "CODE", default_value = "B")]
    quality: String,
    /// Do not convert miniSEED 3 records to version 2
    #[arg(long)]
    original: bool,
    /// Keep the first and last record whole, with their samples outside the window
    #[arg(long)]
    no_trim: bool,
    #[command(flatten)]
    report: ReportArguments,
}

fn parse_codes(text: &str) -> anyhow::Result<[String; 4]> {
    let codes = Vec::from_iter(text.split('.').map(str::to_owned));
    codes
        .try_into()
        .ok()
        .context("expected four codes separated by dots")
}

#[derive(Serialize)]
struct DownloadReport {
    file: String,
    size: u64,
}

impl Report for DownloadReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(output, "Wrote {} to {}", ByteSize(self.size), self.file)
    }
}

impl GetArguments {
    async fn run(self) -> anyhow::Result<()> {
        let mut query = vec![
            ("start", self.start.as_str()),
            ("end", &self.end),
            ("quality", &self.quality),
            (
                "format",
                if self.original {
                    "original"
                } else {
                    "miniseed"
                },
            ),
        ];
        query.extend(
            ["net", "sta", "loc", "cha"]
                .into_iter()
                .zip(self.codes.iter().map(String::as_str)),
        );
        query.extend(self.no_trim.then_some(("trim", "false")));
        let (resource, scope) = match &self.bucket {
            Some(bucket) => (
                format!("waveforms/buckets/{bucket}"),
                format!("bucket {bucket}"),
            ),
            None => (
                "waveforms".to_owned(),
                "the marked buckets; --bucket searches another".to_owned(),
            ),
        };
        let request = Request::for_admin(Method::GET, &resource, &query);
        let client = self.report.connection.create_client()?;
        let describe_write = || format!("cannot write {}", self.file.display());
        let file = OutputFile::create(&self.file).with_context(describe_write)?;
        let mut output = BufWriter::new(file.as_file());
        let (mut written, mut tail) = (Ok(0), Vec::new());
        let write_bytes = |bytes: &[u8]| {
            tail.extend(&bytes[bytes.len().saturating_sub(MAX_STREAM_ERROR_LENGTH)..]);
            tail.drain(..tail.len().saturating_sub(MAX_STREAM_ERROR_LENGTH));
            if let Ok(size) = written {
                written = output.write_all(bytes).map(|()| size + bytes.len() as u64);
            }
        };
        if let Err(error) = client.stream_response(&request, write_bytes).await {
            match String::from_utf8_lossy(&tail).rsplit_once(STREAM_ERROR_MARKER) {
                Some((_, message)) => bail!("{}", escape_controls(message.trim_end())),
                None => return Err(error.into()),
            }
        }
        let size = written.with_context(describe_write)?;
        ensure!(
            size > 0,
            "no data for {} from {} to {} in {scope}",
            self.codes.join("."),
            self.start,
            self.end
        );
        output.flush().with_context(describe_write)?;
        drop(output);
        file.persist().with_context(describe_write)?;
        let file = self.file.display().to_string();
        self.report
            .output
            .print_report(&DownloadReport { file, size })
    }
}

#[derive(Args)]
pub struct FileArguments {
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    #[command(flatten)]
    report: ReportArguments,
}

impl FileArguments {
    async fn set_exclusion(self, excluded: bool) -> anyhow::Result<()> {
        let ObjectUrl { bucket, key } = self.url;
        let command = ExclusionCommand {
            bucket,
            key,
            excluded,
        };
        let client = self.report.connection.create_client()?;
        let applied: ExclusionCommand =
            client.post_command("waveforms/exclusion", &command).await?;
        self.report.output.print_report(&applied)
    }
}

impl Report for ExclusionCommand {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let url = ObjectUrl {
            bucket: self.bucket.clone(),
            key: self.key.clone(),
        };
        let state = if self.excluded {
            "excluded from"
        } else {
            "included in"
        };
        writeln!(output, "{url} is {state} time queries")
    }
}

impl Report for IndexReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = if self.state.excluded {
            "; excluded from time queries"
        } else {
            ""
        };
        writeln!(
            output,
            "Time index\t{} miniSEED records in {} bytes{state}",
            self.record_count, self.indexed_bytes
        )?;
        if self.state.withdrawn {
            writeln!(output, "State\twithdrawn")?;
        }
        for correction in &self.state.corrections {
            let action = match &correction.action {
                CorrectionAction::Exclude => "excluded".to_owned(),
                CorrectionAction::Supersede(key) => format!("superseded by {key:?}"),
                CorrectionAction::Include => "included".to_owned(),
                CorrectionAction::Withdraw(reason) => format!("withdrawn because of {reason:?}"),
                CorrectionAction::Reinstate => "withdrawal undone".to_owned(),
            };
            write!(output, "Correction\t{action}")?;
            if correction.time.0 > 0 {
                let time = humantime::format_rfc3339_millis(correction.time.into());
                write!(
                    output,
                    " at {time} with access key {}",
                    correction.access_key
                )?;
            }
            writeln!(output)?;
        }
        if self.index_version == Some(1) {
            writeln!(
                output,
                "Index version\t1, which may omit unusual records; see `clast waveform reindex`"
            )?;
        }
        let channels = self.channels.iter().map(|found| {
            format!(
                "{} {} {} to {}",
                found.channel, found.quality, found.start, found.end
            )
        });
        write_list(output, "Channel", channels)?;
        let ranges = self.skipped.iter().map(|range| {
            format!(
                "{} bytes at offset {}: {}",
                range.length, range.offset, range.reason
            )
        });
        write_list(output, "Not indexed", ranges)
    }
}

fn write_list(
    output: &mut dyn Write,
    label: &str,
    mut lines: impl Iterator<Item = String>,
) -> io::Result<()> {
    for line in lines.by_ref().take(MAX_LISTED_COUNT) {
        writeln!(output, "{label}\t{line}")?;
    }
    match lines.count() {
        0 => Ok(()),
        omitted_count => writeln!(output, "{label}\t--json lists {omitted_count} more"),
    }
}
