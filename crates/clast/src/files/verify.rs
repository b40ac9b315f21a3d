//! `clast verify`: compares local files with stored ones, and checks that the latter are readable.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use clap::Args;
use clast_codec::{Hash, Profile, hash_chunk_bytes, hash_file};
use clast_gateway::status::StatReport;
use clast_planner::split_range;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::ObjectUrl;
use super::comparison::{ComparisonScope, FileState, compare_files};
use super::local::SelectionArguments;
use super::transfer::TransferArguments;
use crate::output::Report;

#[derive(Args)]
pub struct VerifyArguments {
    /// The local file, or a directory whose files are verified recursively
    file: PathBuf,
    /// The key, or a prefix if it ends with a slash or FILE is a directory
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    #[command(flatten)]
    selection: SelectionArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Serialize)]
struct VerifyReport {
    matches: bool,
    content_hash: Hash,
    readable: bool,
    /// Whether the stored file has its full redundancy (P1).
    durable: bool,
}

impl Report for VerifyReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let verdict = if self.matches {
            "matches"
        } else {
            "does not match"
        };
        writeln!(
            output,
            "The file {verdict} content hash {}.",
            self.content_hash
        )?;
        let condition = match (self.readable, self.durable) {
            (true, true) => "is readable and has its full redundancy",
            (true, false) => {
                "is readable, but has reduced redundancy until a repair or `clast put` restores it"
            }
            (false, _) => "cannot be read",
        };
        writeln!(output, "The stored file {condition}.")
    }
}

impl VerifyArguments {
    pub async fn run(mut self) -> anyhow::Result<()> {
        let client = self.transfer.report.connection.create_client()?;
        let mut entries = self.selection.list_files(&self.file, &self.url)?;
        ensure!(!entries.is_empty(), "{:?} has no file to verify", self.file);
        if self.file.is_dir() {
            let (scope, states) = (
                ComparisonScope::StoredChunks,
                [FileState::Identical, FileState::Degraded],
            );
            return compare_files(&self.transfer, &client, &self.url, &entries, scope, &states)
                .await;
        }
        self.url = entries.remove(0)?.url;
        let stat = self.url.fetch_stat(&client).await?;
        let (matches, inspection) = tokio::try_join!(
            has_same_content(&self.file, &stat),
            self.url.inspect_chunks(&client)
        )?;
        self.transfer.report.output.print_report(&VerifyReport {
            matches,
            content_hash: stat.content_hash,
            readable: inspection.read_error.is_none(),
            durable: inspection.durable,
        })?;
        ensure!(matches, "{:?} differs from {}", self.file, self.url);
        if let Some(cause) = inspection.read_error {
            bail!(
                "{} is unreadable: {cause}. Keep {:?}, and restore the key with `clast put`",
                self.url,
                self.file
            );
        }
        Ok(())
    }
}

/// Returns whether the file at `path` has the size and content hash in `stat`.
pub async fn has_same_content(path: &Path, stat: &StatReport) -> anyhow::Result<bool> {
    has_content_hash(path, stat.profile, &stat.part_sizes, stat.content_hash).await
}

/// Returns whether the file at `path` consists of `part_sizes`, and has the hash `expected` with them.
pub async fn has_content_hash(
    path: &Path,
    profile: Profile,
    part_sizes: &[u64],
    expected: Hash,
) -> anyhow::Result<bool> {
    let compare_file = async {
        let file = File::open(path)?;
        io::Result::Ok(
            file.metadata()?.len() == part_sizes.iter().sum::<u64>()
                && compute_content_hash(Arc::new(file), profile, part_sizes).await? == expected,
        )
    };
    compare_file
        .await
        .with_context(|| format!("cannot read {path:?}"))
}

/// Hashes `file` with the section boundaries of the stored file: each part starts a new section.
async fn compute_content_hash(
    file: Arc<File>,
    profile: Profile,
    part_sizes: &[u64],
) -> io::Result<Hash> {
    let mut part_end = 0;
    let ranges = part_sizes.iter().flat_map(|&size| {
        part_end += size;
        split_range(part_end - size..part_end, profile.chunk_size() as u64)
    });
    let hash_range = async |range: Range<u64>| {
        let file = file.clone();
        let job = tokio::task::spawn_blocking(move || {
            let mut section = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut section, range.start)?;
            io::Result::Ok(hash_chunk_bytes(profile, &section))
        });
        job.await?
    };
    let thread_count = std::thread::available_parallelism()?.get();
    let hashes = stream::iter(ranges).map(hash_range).buffered(thread_count);
    Ok(hash_file(hashes.try_collect::<Vec<_>>().await?))
}
