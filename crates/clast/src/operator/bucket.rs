//! `clast bucket`.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Subcommand};
use clast_client::BucketEntry;
use clast_gateway::SetAnonymousRead;

use crate::connection::ConnectionArguments;
use crate::output::{Report, ReportArguments};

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
    /// List the buckets
    List(ReportArguments),
    /// Show or set whether anyone may get and list a bucket's files without credentials
    AnonymousRead {
        /// BUCKET or s3://BUCKET
        #[arg(value_parser = parse_bucket)]
        bucket: String,
        /// The new setting
        #[arg(value_name = "on|off", action = ArgAction::Set, value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        anonymous_read: Option<bool>,
        #[command(flatten)]
        report: ReportArguments,
    },
}

pub(super) fn parse_bucket(text: &str) -> anyhow::Result<String> {
    let bucket = text.trim_start_matches("s3://").trim_end_matches('/');
    ensure!(
        !bucket.is_empty() && !bucket.contains('/'),
        "expected BUCKET or s3://BUCKET"
    );
    Ok(bucket.to_owned())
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
                report,
            } => {
                let (client, path) = (report.connection.create_client()?, "buckets/anonymous-read");
                let setting: SetAnonymousRead = match anonymous_read {
                    Some(anonymous_read) => {
                        let command = SetAnonymousRead {
                            bucket,
                            anonymous_read,
                        };
                        client.post_command(path, &command).await?
                    }
                    None => client.get_report(path, &[("bucket", &bucket)]).await?,
                };
                report.output.print_report(&setting)
            }
            Self::List(report) => report
                .output
                .print_report(&report.connection.create_client()?.list_buckets().await?),
        }
    }
}

impl Report for Vec<BucketEntry> {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        self.iter()
            .try_for_each(|bucket| writeln!(output, "{}\t{}", bucket.creation_date, bucket.name))
    }
}

impl Report for SetAnonymousRead {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let state = if self.anonymous_read { "on" } else { "off" };
        writeln!(output, "Anonymous reads of {} are {state}.", self.bucket)
    }
}
