//! `clast bucket`.

use std::io::{self, Write};

use anyhow::{Context, ensure};
use clap::Subcommand;
use clast_client::BucketEntry;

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
}

fn parse_bucket(text: &str) -> anyhow::Result<String> {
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
