//! `clast bucket`.

use std::collections::HashMap;
use std::io::{self, Write};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Subcommand};
use clast_client::{BucketEntry, Client};
use clast_gateway::usage::BucketSizeReport;
use clast_gateway::{SetAnonymousRead, SetQuota};
use clast_waveform::{MarkCommand, MarkReport};
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::output::{Report, ReportArguments};
use crate::units::parse_utc_time;
use crate::waveform_service::{MARK_PATH, WaveformService, describe_mark, warn_of_unknown_marks};

#[derive(Subcommand)]
pub enum BucketCommand {
    /// Create a bucket, unless it exists
    Create {
        /// BUCKET or s3://BUCKET
        #[arg(value_parser = parse_bucket)]
        bucket: String,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// List the buckets, and where their miniSEED is served
    List(ReportArguments),
    /// Show or set whether anyone may get and list a bucket's files without credentials
    AnonymousRead {
        /// BUCKET or s3://BUCKET
        #[arg(value_parser = parse_bucket)]
        bucket: String,
        /// The new setting
        #[arg(value_name = "on|off", action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        anonymous_read: Option<bool>,
        /// With `on`: keep the bucket private until this UTC date or time, such as 2029-01-01
        #[arg(long = "from", value_name = "DATE", requires = "anonymous_read", value_parser = parse_utc_time)]
        public_from: Option<SystemTime>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Show or set the most bytes that a bucket's files and unfinished uploads may have
    Quota {
        /// BUCKET or s3://BUCKET
        #[arg(value_parser = parse_bucket)]
        bucket: String,
        /// The new quota, such as 20TB
        #[arg(value_name = "SIZE|none", value_parser = parse_quota)]
        quota: Option<Quota>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Show or set whether a bucket's miniSEED is served at /fdsnws/
    ///
    /// Whoever may write to such a bucket can override the records of the others. Every bucket is also served alone at a
    /// base URL of its own, which this command shows.
    Waveforms {
        /// BUCKET or s3://BUCKET
        #[arg(value_parser = parse_bucket)]
        bucket: String,
        /// The new setting
        #[arg(value_name = "on|off", action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        waveforms: Option<bool>,
        #[command(flatten)]
        report: ReportArguments,
    },
}

pub fn parse_bucket(text: &str) -> anyhow::Result<String> {
    let bucket = text.trim_start_matches("s3://").trim_end_matches('/');
    ensure!(
        !bucket.is_empty() && !bucket.contains('/'),
        "expected BUCKET or s3://BUCKET"
    );
    Ok(bucket.to_owned())
}

/// In bytes, or `None` for no quota.
#[derive(Clone)]
pub struct Quota(Option<u64>);

fn parse_quota(text: &str) -> anyhow::Result<Quota> {
    if text == "none" {
        return Ok(Quota(None));
    }
    let size = text
        .parse::<ByteSize>()
        .ok()
        .filter(|size| size.0 < u64::MAX);
    Ok(Quota(Some(
        size.context("expected a size below 16EiB, such as 20TB, or none")?
            .0,
    )))
}

impl BucketCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { bucket, connection } => connection
                .create_client()?
                .create_bucket(&bucket)
                .await
                .with_context(|| format!("cannot create bucket {bucket:?}")),
            Self::AnonymousRead {
                bucket,
                anonymous_read,
                public_from,
                report,
            } => {
                let (client, path) = (report.connection.create_client()?, "buckets/anonymous-read");
                let setting: SetAnonymousRead = match anonymous_read {
                    Some(anonymous_read) => {
                        let command = SetAnonymousRead {
                            bucket,
                            anonymous_read,
                            public_from: public_from.map(Into::into),
                        };
                        client.post_command(path, &command).await?
                    }
                    None => client.get_report(path, &[("bucket", &bucket)]).await?,
                };
                report.output.print_report(&setting)
            }
            Self::Quota {
                bucket,
                quota,
                report,
            } => {
                let client = report.connection.create_client()?;
                if let Some(Quota(quota)) = quota {
                    let command = SetQuota {
                        bucket: bucket.clone(),
                        quota,
                    };
                    client
                        .post_command::<SetQuota>("buckets/quota", &command)
                        .await?;
                }
                let [size]: [BucketSizeReport; 1] = client
                    .get_report("buckets/sizes", &[("bucket", &bucket)])
                    .await?;
                report.output.print_report(&size)
            }
            Self::Waveforms {
                bucket,
                waveforms,
                report,
            } => {
                let client = report.connection.create_client()?;
                let service = match waveforms {
                    Some(waveforms) => {
                        let command = MarkCommand { bucket, waveforms };
                        WaveformService::new(
                            &client,
                            client.post_command(MARK_PATH, &command).await?,
                        )
                    }
                    None => WaveformService::fetch(&client, &bucket).await?,
                };
                report.output.print_report(&service)
            }
            Self::List(report) => report
                .output
                .print_report(&list_buckets(&report.connection.create_client()?).await?),
        }
    }
}

#[derive(Serialize)]
struct BucketRow {
    #[serde(flatten)]
    entry: BucketEntry,
    /// `None` if the gateway does not report marks.
    #[serde(flatten)]
    service: Option<WaveformService>,
}

async fn list_buckets(client: &Client) -> anyhow::Result<Vec<BucketRow>> {
    let entries = client.list_buckets().await?;
    let marks = client.get_report::<Vec<MarkReport>>("buckets", &[]).await;
    let marks = marks.inspect_err(warn_of_unknown_marks).unwrap_or_default();
    let mut marks: HashMap<_, _> = marks
        .into_iter()
        .map(|mark| (mark.bucket.clone(), mark))
        .collect();
    let rows = entries.into_iter().map(|entry| BucketRow {
        service: marks
            .remove(&entry.name)
            .map(|mark| WaveformService::new(client, mark)),
        entry,
    });
    Ok(rows.collect())
}

impl Report for Vec<BucketRow> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        for BucketRow { entry, service } in self {
            write!(output, "{}\t{}", entry.creation_date, entry.name)?;
            if let Some(service) = service {
                write!(
                    output,
                    "\tminiSEED {}\t{}",
                    describe_mark(service.report.mark),
                    service.base_url
                )?;
            }
            writeln!(output)?;
        }
        Ok(())
    }
}

impl Report for SetAnonymousRead {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = match self.public_from {
            _ if self.anonymous_read => "on".to_owned(),
            Some(time) => format!(
                "off until {}",
                humantime::format_rfc3339_seconds(time.into())
            ),
            None => "off".to_owned(),
        };
        writeln!(output, "Anonymous reads of {} are {state}.", self.bucket)
    }
}

impl Report for BucketSizeReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let (used, unfinished) = (
            ByteSize(self.get_used_bytes()),
            ByteSize(self.unfinished_size),
        );
        let quota = match self.quota.zip(self.compute_quota_percent()) {
            Some((quota, percent)) => {
                format!("That is {percent}% of its quota of {}", ByteSize(quota))
            }
            None => "It has no quota".to_owned(),
        };
        let bound = if self.is_complete { "" } else { "at least " };
        writeln!(
            output,
            "{} uses {bound}{used}, with {unfinished} in unfinished uploads. {quota}.",
            self.bucket
        )
    }
}
