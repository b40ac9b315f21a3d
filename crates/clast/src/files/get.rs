//! `clast get`.

use std::fs::Permissions;
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::Client;
use clast_planner::{RangeSet, split_range};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use super::content_hash::has_same_content;
use super::salvage::{Salvager, create_probe_client};
use super::transfer::{FileTransfer, Outcome, PART_SIZE, TransferArguments, TransferContext};
use crate::object_url::ObjectUrl;

#[derive(Args)]
pub struct GetArguments {
    /// A key, or a directory prefix whose files are downloaded recursively
    #[arg(value_name = "s3://BUCKET/KEY")]
    source: ObjectUrl,
    /// The file or directory to write. A file gets its name only when it is complete
    #[arg(value_name = "FILE")]
    destination: PathBuf,
    /// Byte offsets, both inclusive as in HTTP; START- reads to the end
    #[arg(long, value_name = "START-END", value_parser = parse_range)]
    range: Option<Range<u64>>,
    /// Save what can be read of a damaged file, with zeros in its gaps, and list the gaps
    #[arg(long)]
    salvage: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

fn parse_range(text: &str) -> anyhow::Result<Range<u64>> {
    let (first, last) = text.split_once('-').context("expected START-END")?;
    let first: u64 = first.trim().parse().context("START is not a byte offset")?;
    let last = match last.trim() {
        "" => u64::MAX,
        last => last.parse().context("END is not a byte offset")?,
    };
    ensure!(first <= last, "START exceeds END");
    Ok(first..last.saturating_add(1))
}

impl GetArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.transfer.report.connection.create_client()?;
        let object_size = if self.source.is_directory() {
            None
        } else {
            client
                .get_object_size(&self.source.bucket, &self.source.key)
                .await?
        };
        let files = match object_size {
            Some(size) => vec![Ok(self.plan_file(size)?)],
            None => self.plan_directory(&client).await?,
        };
        let probe_client = self
            .salvage
            .then(|| create_probe_client(&client))
            .transpose()?;
        let download_missing = async |context: &TransferContext, file: &FileTransfer| {
            if self.range.is_none()
                && file.path.is_file()
                && has_same_content(
                    &file.path,
                    &file.url.fetch_cached_stat(&context.client).await?,
                )
                .await?
            {
                return Ok(Outcome::Skipped);
            }
            let salvager = (probe_client.as_ref())
                .map(|probe_client| Salvager::new(&context.client, probe_client, &file.url));
            download_file(context, file, salvager)
                .await
                .with_context(|| format!("cannot download to {:?}", file.path))
        };
        self.transfer
            .transfer_files(client, files, download_missing)
            .await
    }

    fn plan_file(&self, size: u64) -> anyhow::Result<FileTransfer> {
        let mut range = 0..size;
        if let Some(requested) = &self.range {
            ensure!(
                requested.start < size,
                "--range starts at {}, but {} has {size} bytes",
                requested.start,
                self.source
            );
            range = requested.start..requested.end.min(size);
        }
        let path = if self.destination.is_dir() || self.destination.to_string_lossy().ends_with('/')
        {
            join_key(
                &self.destination,
                self.source.key.rsplit('/').next().unwrap_or_default(),
            )?
        } else {
            self.destination.clone()
        };
        Ok(FileTransfer {
            path,
            url: self.source.clone(),
            range,
        })
    }

    async fn plan_directory(
        &self,
        client: &Client,
    ) -> anyhow::Result<Vec<anyhow::Result<FileTransfer>>> {
        let prefix = self.source.join("");
        let entries = client.list_objects(&prefix.bucket, &prefix.key).await?;
        ensure!(!entries.is_empty(), "{} does not exist", self.source);
        ensure!(
            self.range.is_none(),
            "--range needs a single file, but {} is a directory",
            self.source
        );
        let files = entries
            .iter()
            .filter(|entry| entry.size > 0 || !entry.key.ends_with('/'))
            .map(|entry| {
                let relative_key = entry
                    .key
                    .strip_prefix(&prefix.key)
                    .context("the listing has a key outside the prefix")?;
                Ok(FileTransfer {
                    path: join_key(&self.destination, relative_key)?,
                    url: prefix.join(relative_key),
                    range: 0..entry.size,
                })
            });
        Ok(files.collect())
    }
}

/// Maps `relative_key` to a path under `directory`, refusing keys that would leave it or collide with another key.
fn join_key(directory: &Path, relative_key: &str) -> anyhow::Result<PathBuf> {
    ensure!(
        !relative_key
            .split('/')
            .any(|segment| ["", ".", ".."].contains(&segment)),
        "key {relative_key:?} has an empty, `.` or `..` segment; download it by itself to a named file"
    );
    Ok(directory.join(relative_key))
}

/// Creates a file that can replace `destination`, and returns it with the path to persist it at.
pub fn create_temporary_file(
    destination: &Path,
) -> anyhow::Result<(tempfile::NamedTempFile, PathBuf)> {
    ensure!(
        destination.is_file() || !destination.exists(),
        "the destination is not a regular file"
    );
    let path = destination
        .canonicalize()
        .or_else(|_| std::path::absolute(destination))?;
    let directory = path
        .parent()
        .context("the destination has no parent directory")?;
    std::fs::create_dir_all(directory)?;
    let file = tempfile::Builder::new()
        .prefix(".clast-")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(directory)?;
    Ok((file, path))
}

async fn download_file(
    context: &TransferContext,
    transfer: &FileTransfer,
    salvager: Option<Salvager<'_>>,
) -> anyhow::Result<Outcome> {
    let (file, path) = create_temporary_file(&transfer.path)?;
    let (file, temporary_path) = file.into_parts();
    let (file, ObjectUrl { bucket, key }) = (Arc::new(file), &transfer.url);
    let download_part = async |part: Range<u64>| {
        let _permit = context.part_permits.acquire().await?;
        let extents = match &salvager {
            Some(salvager) => salvager.read_part(part).await?,
            None => vec![(
                part.clone(),
                Some(context.client.get_range(bucket, key, part).await?),
            )],
        };
        let mut gaps = Vec::new();
        for (range, bytes) in extents {
            let (offset, length) = (range.start - transfer.range.start, range.end - range.start);
            if let Some(bytes) = bytes {
                ensure!(
                    bytes.len() as u64 == length,
                    "expected {length} bytes, received {}",
                    bytes.len()
                );
                let file = file.clone();
                spawn_blocking(move || file.write_all_at(&bytes, offset)).await??;
            } else {
                gaps.push(range);
            }
            context.progress.inc(length);
        }
        Ok(gaps)
    };
    let parts = stream::iter(split_range(transfer.range.clone(), PART_SIZE)).map(download_part);
    let gaps = RangeSet::from_iter(
        parts
            .buffer_unordered(context.concurrency)
            .try_concat()
            .await?,
    );
    let size = transfer.size();
    spawn_blocking(move || file.set_len(size).and_then(|()| file.sync_data())).await??;
    if gaps.is_empty() {
        temporary_path.persist(path)?;
        return Ok(Outcome::Transferred);
    }
    ensure!(
        !path.metadata().is_ok_and(|metadata| metadata.len() > 0),
        "{} bytes are unreadable, and the existing file may have them; choose another destination",
        gaps.total_length()
    );
    temporary_path.persist(path)?;
    Ok(Outcome::Salvaged(gaps))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_inclusive_and_open_ranges() {
        assert_eq!(parse_range("0-0").unwrap(), 0..1);
        assert_eq!(parse_range("5-").unwrap(), 5..u64::MAX);
        assert!(
            ["9-3", "-5", "7", "a-b"]
                .iter()
                .all(|text| parse_range(text).is_err())
        );
    }

    #[test]
    fn keys_cannot_leave_the_destination() {
        let directory = Path::new("output");
        assert_eq!(
            join_key(directory, "CH.BALST..LHE/a").unwrap(),
            Path::new("output/CH.BALST..LHE/a")
        );
        assert!(
            ["../a", "/etc/a", "a//b", "a/./b"]
                .iter()
                .all(|key| join_key(directory, key).is_err())
        );
    }
}
