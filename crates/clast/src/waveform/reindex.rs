//! `clast waveform reindex`.

use std::io::{self, Write};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::{Client, ClientError};
use clast_metadata::FileName;
use clast_waveform::ReindexOutcome;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tokio::sync::Semaphore;
use tokio::time::{Instant, interval, interval_at};

use super::checkpoint::{Checkpoint, ReindexReport};
use crate::object_url::ObjectUrl;
use crate::output::{Report, ReportArguments};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two lines of progress if standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Results are recorded in key order. Each request slot may be this many files ahead of a slow one.
const REORDER_FACTOR: usize = 16;
/// So many failures in a row mean that the cluster is unavailable.
const MAX_CONSECUTIVE_FAILURE_COUNT: usize = 100;

#[derive(Args)]
pub struct ReindexArguments {
    /// The bucket, and the text with which the keys start
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    url: ObjectUrl,
    /// The number of files that the gateway reads at once
    #[arg(long, value_name = "COUNT", default_value = "4")]
    concurrency: NonZeroU16,
    /// The file from which an unfinished run resumes [default: one in ~/.local/state/clast/]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Start at the first key, even if an earlier run is unfinished
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    report: ReportArguments,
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
        let path = match &self.checkpoint {
            Some(path) => path.clone(),
            None => Checkpoint::get_default_path(&client, &self.url)?,
        };
        let mut checkpoint = Checkpoint::load(&path, &self.url)?;
        if self.restart {
            checkpoint = Checkpoint::new(&self.url);
        } else if !checkpoint.last_key.is_empty() {
            eprintln!(
                "resuming after key {:?}; --restart starts at the first key",
                checkpoint.last_key
            );
        }
        checkpoint.save(&path)?;
        let result = self.reindex_files(&client, &mut checkpoint, &path).await;
        let report = checkpoint.get_report();
        if result.is_ok() && report.failed_count == 0 || checkpoint.last_key.is_empty() {
            std::fs::remove_file(&path).with_context(|| format!("cannot delete {path:?}"))?;
        } else {
            checkpoint.save(&path)?;
        }
        result?;
        ensure!(report.count_files() > 0, "no key starts with {}", self.url);
        self.report.output.print_report(&report)?;
        ensure!(
            report.failed_count == 0,
            "{} of {} files failed; repeat the command to retry them",
            report.failed_count,
            report.count_files()
        );
        Ok(())
    }

    /// Lists the keys that follow `start_after`.
    fn list_keys(
        &self,
        client: &Client,
        start_after: &str,
    ) -> impl Stream<Item = Result<String, ClientError>> {
        (client.list_pages_after(&self.url.bucket, &self.url.key, start_after))
            .map_ok(|page| stream::iter(page).map(|entry| Ok(entry.key)))
            .try_flatten()
    }

    /// Retries the failed keys of `checkpoint`, and continues after its last key.
    async fn reindex_files(
        &self,
        client: &Client,
        checkpoint: &mut Checkpoint,
        path: &Path,
    ) -> anyhow::Result<()> {
        let concurrency = usize::from(self.concurrency.get());
        let (start_after, permits) = (checkpoint.last_key.clone(), Semaphore::new(concurrency));
        let rebuild_index = async |key: String| {
            let _permit = permits.acquire().await;
            let name = FileName::new(&self.url.bucket, &key);
            Ok((key, client.post_command("waveforms/index", &name).await))
        };
        let keys = stream::iter(checkpoint.failed_keys.clone()).map(Ok);
        let keys = keys.chain(self.list_keys(client, &start_after));
        let mut results = pin!(
            keys.map_ok(rebuild_index)
                .try_buffered(concurrency * REORDER_FACTOR)
        );

        let initial_count = checkpoint.get_report().count_files();
        let counting = (self.list_keys(client, &start_after))
            .try_fold(initial_count, async |count, _| Ok(count + 1));
        let mut counting = pin!(counting.fuse());
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} files, {eta} left")?;
        let progress = ProgressBar::no_length()
            .with_style(style)
            .with_position(initial_count);
        progress.reset_eta();
        let mut save_timer = interval(CHECKPOINT_INTERVAL);
        let mut log_timer = interval_at(Instant::now() + CHECKPOINT_INTERVAL, LOG_INTERVAL);
        let mut consecutive_failure_count = 0;
        loop {
            let (key, result) = tokio::select! {
                next = results.try_next() => match next.with_context(|| format!("cannot list {}", self.url))? {
                    Some(next) => next,
                    None => return Ok(()),
                },
                Ok(file_count) = &mut counting => {
                    progress.set_length(file_count);
                    continue;
                }
                _ = save_timer.tick() => {
                    checkpoint.save(path)?;
                    continue;
                }
                _ = log_timer.tick(), if progress.is_hidden() => {
                    log_progress(&progress);
                    continue;
                }
            };
            let is_new_failure = result.is_err() && key > start_after;
            consecutive_failure_count = if is_new_failure {
                consecutive_failure_count + 1
            } else {
                0
            };
            let url = ObjectUrl {
                key,
                ..self.url.clone()
            };
            match &result {
                Ok(ReindexOutcome::Corrected) => {
                    progress.suspend(|| eprintln!("corrected the index of {url}"))
                }
                Ok(_) => {}
                Err(error) => progress.suspend(|| eprintln!("cannot index {url}: {error}")),
            }
            checkpoint.record_outcome(url.key, result.ok());
            progress.set_position(checkpoint.get_report().count_files());
            ensure!(
                consecutive_failure_count < MAX_CONSECUTIVE_FAILURE_COUNT,
                "{consecutive_failure_count} files in a row failed; repeat the command to resume"
            );
        }
    }
}

fn log_progress(progress: &ProgressBar) {
    let total = progress.length().map(|count| format!(" of {count}"));
    eprintln!(
        "examined {}{} files",
        progress.position(),
        total.unwrap_or_default()
    );
}
