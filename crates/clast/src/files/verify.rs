//! `clast verify`: recomputing a content hash from a local file.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use clast_codec::{Hash, hash_chunk_bytes, hash_file};
use clast_gateway::status::StatReport;
use clast_planner::split_range;
use serde::Serialize;

use super::ObjectUrl;
use crate::output::{Report, ReportArguments};

#[derive(Args)]
pub struct VerifyArguments {
    /// The local file
    file: PathBuf,
    /// The stored file
    #[arg(value_name = "s3://BUCKET/KEY")]
    url: ObjectUrl,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Serialize)]
struct VerifyReport {
    matches: bool,
    content_hash: Hash,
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
        )
    }
}

impl VerifyArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let stat = self
            .url
            .fetch_stat(&self.report.connection.create_client()?)
            .await?;
        let matches = has_same_content(&self.file, &stat).await?;
        self.report.output.print_report(&VerifyReport {
            matches,
            content_hash: stat.content_hash,
        })?;
        ensure!(matches, "{:?} differs from {}", self.file, self.url);
        Ok(())
    }
}

/// Returns whether the file at `path` has the size and content hash in `stat`.
pub async fn has_same_content(path: &Path, stat: &StatReport) -> anyhow::Result<bool> {
    let (owned_path, stat) = (path.to_owned(), stat.clone());
    let comparison = tokio::task::spawn_blocking(move || {
        let file = File::open(owned_path)?;
        io::Result::Ok(
            file.metadata()?.len() == stat.size
                && compute_content_hash(file, &stat)? == stat.content_hash,
        )
    });
    comparison
        .await?
        .with_context(|| format!("cannot read {path:?}"))
}

/// Hashes `file` with the chunk boundaries of the stored file: each part starts a new chunk.
fn compute_content_hash(mut file: File, stat: &StatReport) -> io::Result<Hash> {
    let chunk_size = stat.profile.chunk_size();
    let mut buffer = vec![0; chunk_size];
    let mut chunk_hashes = Vec::new();
    for range in stat
        .part_sizes
        .iter()
        .flat_map(|&size| split_range(0..size, chunk_size as u64))
    {
        let chunk = &mut buffer[..(range.end - range.start) as usize];
        file.read_exact(chunk)?;
        chunk_hashes.push(hash_chunk_bytes(stat.profile, chunk));
    }
    Ok(hash_file(chunk_hashes))
}
