//! Compares local files with stored ones and reports each, for `verify` and `put --dry-run`.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{self, Write};

use anyhow::Context;
use bytesize::ByteSize;
use clast_client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::content_hash::has_same_content;
use super::transfer::{FileTransfer, TransferArguments};
use crate::object_url::ObjectUrl;
use crate::output::{Report, escape_controls};

/// How much of a stored file is checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ComparisonScope {
    ContentHash,
    StoredChunks,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    Identical,
    /// Identical and readable, with reduced redundancy.
    Degraded,
    Absent,
    Different,
    Unreadable,
    /// The comparison failed.
    Failed,
}

impl fmt::Display for FileState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Serialize)]
struct FileComparison {
    /// `None` if the directory entry is unusable.
    url: Option<String>,
    size: u64,
    state: FileState,
    error: Option<String>,
}

impl Report for FileComparison {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let details = Vec::from_iter(
            self.url
                .iter()
                .chain(&self.error)
                .map(|text| escape_controls(text)),
        );
        writeln!(
            output,
            "{:<10}  {}",
            self.state.to_string(),
            details.join(": ")
        )?;
        output.flush()
    }
}

/// Prints the state of each of `entries`, which are under `destination`, and then the totals on standard error.
/// Fails unless every state is among `accepted_states`.
pub async fn compare_files(
    arguments: &TransferArguments,
    client: &Client,
    destination: &ObjectUrl,
    entries: &[anyhow::Result<FileTransfer>],
    scope: ComparisonScope,
    accepted_states: &[FileState],
) -> anyhow::Result<()> {
    // HeadObject does not distinguish an absent bucket from an absent key.
    Box::pin(client.list_pages(&destination.bucket, &destination.key))
        .try_next()
        .await?;
    let mut totals = BTreeMap::<FileState, (usize, u64)>::new();
    let comparisons = stream::iter(entries)
        .map(|entry| compare_entry(client, entry, scope))
        .buffered(arguments.concurrency.get().into())
        .map(|comparison| {
            let (file_count, byte_count) = totals.entry(comparison.state).or_default();
            *file_count += 1;
            *byte_count += comparison.size;
            Ok(vec![comparison])
        });
    arguments.report.output.print_pages(comparisons).await?;
    let descriptions = totals.iter().map(|(state, &(file_count, byte_count))| {
        format!(", {file_count} {state} ({})", ByteSize(byte_count))
    });
    eprintln!("{} files{}", entries.len(), String::from_iter(descriptions));
    totals.retain(|state, _| !accepted_states.contains(state));
    let failure_count: usize = totals.values().map(|(file_count, _)| file_count).sum();
    anyhow::ensure!(
        failure_count == 0,
        "{failure_count} of {} files failed the comparison",
        entries.len()
    );
    Ok(())
}

async fn compare_entry(
    client: &Client,
    entry: &anyhow::Result<FileTransfer>,
    scope: ComparisonScope,
) -> FileComparison {
    let describe_failure = |error: &anyhow::Error| (FileState::Failed, Some(format!("{error:#}")));
    let (state, error) = match entry {
        Ok(file) => (compare_file(client, file, scope).await)
            .unwrap_or_else(|error| describe_failure(&error)),
        Err(error) => describe_failure(error),
    };
    FileComparison {
        url: entry.as_ref().ok().map(|file| file.url.to_string()),
        size: entry.as_ref().map_or(0, FileTransfer::size),
        state,
        error,
    }
}

/// Returns the state of `file`, with the cause if it is unreadable.
async fn compare_file(
    client: &Client,
    file: &FileTransfer,
    scope: ComparisonScope,
) -> anyhow::Result<(FileState, Option<String>)> {
    let url = &file.url;
    if client
        .get_object_size(&url.bucket, &url.key)
        .await?
        .is_none()
    {
        File::open(&file.path).with_context(|| format!("cannot read {:?}", file.path))?;
        return Ok((FileState::Absent, None));
    }
    let stat = url.fetch_stat(client).await?;
    if !file.accepts_range(&stat.time_range) || !has_same_content(&file.path, &stat).await? {
        return Ok((FileState::Different, None));
    }
    if scope == ComparisonScope::ContentHash {
        return Ok((FileState::Identical, None));
    }
    let inspection = url.inspect_chunks(client).await?;
    let state = match (&inspection.read_error, inspection.durable) {
        (Some(_), _) => FileState::Unreadable,
        (None, false) => FileState::Degraded,
        (None, true) => FileState::Identical,
    };
    Ok((state, inspection.read_error))
}
