//! `clast waveform reindex`.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::pin::pin;

use anyhow::{Context, ensure};
use clap::Args;
use clast_gateway::object::ReindexOutcome;
use clast_metadata::FileName;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::files::ObjectUrl;
use crate::output::{Report, ReportArguments};

#[derive(Args)]
pub struct ReindexArguments {
    /// The bucket, and the text with which the keys start
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: ObjectUrl,
    /// The number of files that the gateway reads at once
    #[arg(long, value_name = "COUNT", default_value = "4")]
    concurrency: NonZeroUsize,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Default, Serialize)]
struct ReindexReport {
    corrected_count: u64,
    unchanged_count: u64,
    current_count: u64,
    failed_count: u64,
}

impl Report for ReindexReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        writeln!(
            output,
            "Files: {} corrected, {} unchanged, {} already current, {} failed",
            self.corrected_count, self.unchanged_count, self.current_count, self.failed_count
        )
    }
}

impl ReindexArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.report.connection.create_client()?;
        let rebuild_index = async |key: String| {
            let bucket = self.url.bucket.clone();
            let name = FileName {
                bucket: bucket.clone(),
                key: key.clone(),
            };
            let result = client.post_command("waveforms/index", &name).await;
            (ObjectUrl { bucket, key }, result)
        };
        let (mut report, mut file_count) = (ReindexReport::default(), 0);
        let mut pages = pin!(client.list_pages(&self.url.bucket, &self.url.key));
        while let Some(page) = pages
            .try_next()
            .await
            .with_context(|| format!("cannot list {}", self.url))?
        {
            file_count += page.len();
            let requests = stream::iter(page).map(|entry| rebuild_index(entry.key));
            let mut results = requests.buffer_unordered(self.concurrency.get());
            while let Some((url, result)) = results.next().await {
                match result {
                    Ok(ReindexOutcome::Current) => report.current_count += 1,
                    Ok(ReindexOutcome::Unchanged) => report.unchanged_count += 1,
                    Ok(ReindexOutcome::Corrected) => {
                        eprintln!("corrected the index of {url}");
                        report.corrected_count += 1;
                    }
                    Err(error) => {
                        eprintln!("cannot index {url}: {error}");
                        report.failed_count += 1;
                    }
                }
            }
        }
        ensure!(file_count > 0, "no key starts with {}", self.url);
        self.report.output.print_report(&report)?;
        ensure!(
            report.failed_count == 0,
            "{} of {file_count} files failed; repeat the command",
            report.failed_count
        );
        Ok(())
    }
}
