//! `clast get`.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::{Client, FileLayout, RoutedRange, SiteRouter};
use clast_planner::{RangeSet, split_range};
use futures::future::Either;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::RwLock;
use tokio::task::spawn_blocking;

use super::content_hash::has_same_content;
use super::output_file::OutputFile;
use super::salvage::{Salvager, create_probe_client};
use super::transfer::{FileTransfer, Outcome, PART_SIZE, TransferArguments, TransferContext};
use crate::object_url::ObjectUrl;

const MIN_ROUTED_SIZE: u64 = 4 << 20;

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
        let mut files = match object_size {
            Some(size) => vec![Ok(self.plan_file(size)?)],
            None => self.plan_directory(&client).await?,
        };
        let probe_client = self
            .salvage
            .then(|| create_probe_client(&client))
            .transpose()?;
        // A path with a link may lead to the file of another key, so it waits for all other paths.
        files.sort_by_cached_key(|file| {
            file.as_ref()
                .is_ok_and(|file| self.find_link(&file.path).is_some())
        });
        let (link_lock, router) = (RwLock::new(()), SiteRouter::default());
        let download_missing = async |context: &TransferContext, file: &FileTransfer| {
            let _guard = match self.find_link(&file.path) {
                None => Either::Left(link_lock.read().await),
                Some(_) => Either::Right(link_lock.write().await),
            };
            // A short file of a directory is not worth the request. A salvage needs one gateway's verdict.
            let mut layout = FileLayout::default();
            if !self.salvage && (object_size.is_some() || file.size() >= MIN_ROUTED_SIZE) {
                layout = (context.client.get_layout(&file.url.bucket, &file.url.key)).await?;
            }
            if object_size.is_some() {
                context
                    .progress
                    .suspend(|| warn_of_correction(&file.url, &layout));
            }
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
            let is_whole = object_size.is_none_or(|size| size == file.size());
            let download = async {
                let output = self.create_output(&file.path)?;
                download_file(context, &router, file, &layout, output, salvager, is_whole).await
            };
            download
                .await
                .with_context(|| format!("cannot download to {:?}", file.path))
        };
        self.transfer
            .transfer_files(client, files, download_missing)
            .await
    }

    /// Returns the first symbolic link in the part of `path` that comes from a key.
    fn find_link<'a>(&self, path: &'a Path) -> Option<&'a Path> {
        let paths = path
            .ancestors()
            .take_while(|&path| path != self.destination);
        paths.filter(|path| path.is_symlink()).last()
    }

    /// Only a link that the user has named may redirect a write to an existing file.
    fn create_output(&self, path: &Path) -> anyhow::Result<OutputFile> {
        if path == self.destination {
            return OutputFile::create(path);
        }
        if let Some(link) = self.find_link(path).filter(|&link| link != path) {
            ensure!(
                path.symlink_metadata().is_err(),
                "it has other content, and lies behind the symbolic link {link:?}; remove the link or the file"
            );
        }
        OutputFile::create_without_following(path)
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
            stated_range: None,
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
                    stated_range: None,
                    path: join_key(&self.destination, relative_key)?,
                    url: prefix.join(relative_key),
                    range: 0..entry.size,
                })
            });
        Ok(files.collect())
    }
}

fn warn_of_correction(url: &ObjectUrl, layout: &FileLayout) {
    match &layout.superseded_by {
        Some(successor) => eprintln!("warning: {url} is superseded by the key {successor:?}"),
        None if layout.is_excluded => eprintln!("warning: {url} is excluded from time queries"),
        None => {}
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

/// Fills and persists `output`. If `transfer` `is_whole`, compares it with the content hash first.
async fn download_file(
    context: &TransferContext,
    router: &SiteRouter,
    transfer: &FileTransfer,
    layout: &FileLayout,
    output: OutputFile,
    salvager: Option<Salvager<'_>>,
    is_whole: bool,
) -> anyhow::Result<Outcome> {
    let (file, ObjectUrl { bucket, key }) =
        (Arc::new(output.as_file().try_clone()?), &transfer.url);
    let download_part = async |part: RoutedRange<'_>| {
        let _permit = context.part_permits.acquire().await?;
        let extents = match &salvager {
            Some(salvager) => salvager.read_part(part.range).await?,
            None => vec![(
                part.range.clone(),
                Some(
                    router
                        .get_range(&context.client, bucket, key, &part)
                        .await?,
                ),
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
    let site_parts = layout.split_range(transfer.range.clone());
    let parts = site_parts.iter().flat_map(|part| {
        split_range(part.range.clone(), PART_SIZE).map(|range| RoutedRange { range, ..*part })
    });
    let parts = stream::iter(parts).map(download_part);
    let gaps = RangeSet::from_iter(
        parts
            .buffer_unordered(context.concurrency)
            .try_concat()
            .await?,
    );
    let size = transfer.size();
    // Syncing here keeps the long wait outside `persist`, during which a signal cannot delete the file.
    spawn_blocking(move || file.set_len(size).and_then(|()| file.sync_data())).await??;
    if is_whole && gaps.is_empty() {
        let stat = transfer.url.fetch_cached_stat(&context.client).await?;
        ensure!(
            has_same_content(output.get_temporary_path(), &stat).await?,
            "the received bytes do not match the content hash {}; they changed after they left the gateway",
            stat.content_hash
        );
    }
    ensure!(
        gaps.is_empty()
            || !transfer
                .path
                .metadata()
                .is_ok_and(|metadata| metadata.len() > 0),
        "{} bytes are unreadable, and the existing file may have them; choose another destination",
        gaps.total_length()
    );
    spawn_blocking(move || output.persist()).await??;
    Ok(match gaps.is_empty() {
        true => Outcome::Transferred,
        false => Outcome::Salvaged(gaps),
    })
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
