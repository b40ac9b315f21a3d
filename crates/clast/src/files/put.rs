//! `clast put`.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use clap::Args;
use clast_client::{Client, UploadAttributes};
use futures::{StreamExt, TryStreamExt, stream};

use super::comparison::{ComparisonScope, FileState, compare_files};
use super::content_hash::{has_content_hash, has_same_content};
use super::corrections::supersede_file;
use super::durability::{BatchInspector, ensure_durability};
use super::local::SelectionArguments;
use super::source_file::SourceFile;
use super::time_ranges::TimeRangeArguments;
use super::transfer::{FileTransfer, Outcome, TransferArguments, TransferContext};
use super::versions::plan_version;
use crate::object_url::ObjectUrl;
use crate::waveform_service::UnservedDetector;

const MAX_PART_COUNT: u64 = 10_000;
/// A full stripe of the default profile with a grid.
const MIN_PART_SIZE: u64 = 64 << 20;
const CONFLICT_MESSAGE: &str = "the key holds other content, and keys are write-once";
const RANGE_CONFLICT_MESSAGE: &str = "the key holds this content with another time range or none; add --supersede to store a new version";

#[derive(Args)]
pub struct PutArguments {
    /// A file, or a directory whose files are uploaded recursively
    #[arg(value_name = "FILE")]
    source: PathBuf,
    /// The key, or a prefix if it ends with a slash or the source is a directory
    #[arg(value_name = "s3://BUCKET/KEY")]
    destination: ObjectUrl,
    /// Store nothing, and list each file as absent (to upload), identical (to skip) or different (a conflict)
    #[arg(long)]
    dry_run: bool,
    /// Store a file that has changed as KEY#2, KEY#3 and so on, and replace its previous version in time queries
    #[arg(long, conflicts_with = "dry_run")]
    supersede: bool,
    #[command(flatten)]
    selection: SelectionArguments,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    time_ranges: TimeRangeArguments,
}

impl PutArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.transfer.report.connection.create_client()?;
        let mut entries = self.selection.list_files(&self.source, &self.destination)?;
        (self.time_ranges).assign_ranges(&self.source, entries.iter_mut().flatten())?;
        if self.dry_run {
            let (scope, states) = (
                ComparisonScope::ContentHash,
                [FileState::Absent, FileState::Identical],
            );
            return compare_files(
                &self.transfer,
                &client,
                &self.destination,
                &entries,
                scope,
                &states,
            )
            .await;
        }
        let detector = UnservedDetector::default();
        let inspector = BatchInspector::new(&self.destination.bucket, entries.iter().flatten());
        let superseding_files = entries.iter().flatten().filter(|_| self.supersede);
        let source_keys = HashSet::from_iter(superseding_files.map(|file| file.url.key.clone()));
        let store_file = async |context: &TransferContext, file: &FileTransfer| {
            if self.supersede {
                let (outcome, url) = store_version(context, file, &source_keys).await?;
                detector.examine_file(&context.client, &url).await;
                return Ok(outcome);
            }
            let key = &file.url.key;
            let report = inspector.fetch_report(&context.client, key).await;
            let outcome = if let Some(stored) = report.and_then(|report| report.durable.get(key)) {
                let comparison = has_content_hash(
                    &file.path,
                    stored.profile,
                    &stored.part_sizes,
                    stored.content_hash,
                );
                ensure!(comparison.await?, CONFLICT_MESSAGE);
                ensure!(
                    file.accepts_range(&stored.time_range),
                    RANGE_CONFLICT_MESSAGE
                );
                if !stored.has_time_index {
                    return Ok(Outcome::Skipped);
                }
                Outcome::Skipped
            } else if report.is_none_or(|report| !report.absent.contains(key))
                && let Some(outcome) = check_stored_file(&context.client, file).await?
            {
                outcome
            } else {
                upload_file(context, file, None).await?
            };
            detector.examine_file(&context.client, &file.url).await;
            Ok(outcome)
        };
        let result = self
            .transfer
            .transfer_files(client, entries, store_file)
            .await;
        detector.print_warning();
        result
    }
}

/// Returns `None` if the file must be uploaded.
async fn check_stored_file(
    client: &Client,
    transfer: &FileTransfer,
) -> anyhow::Result<Option<Outcome>> {
    let ObjectUrl { bucket, key } = &transfer.url;
    if client.get_object_size(bucket, key).await?.is_none() {
        return Ok(None);
    }
    let stat = transfer.url.fetch_stat(client).await?;
    ensure!(
        has_same_content(&transfer.path, &stat).await?,
        CONFLICT_MESSAGE
    );
    ensure!(
        transfer.accepts_range(&stat.time_range),
        RANGE_CONFLICT_MESSAGE
    );
    // A skip tells the user that the file is saved, so it needs P1 as an upload does.
    ensure_durability(client, &transfer.url).await
}

/// Stores `file` as the next version of its key, unless it is unchanged. Returns the URL of the
/// version that has the content. `source_keys` are the keys of all files of the command.
async fn store_version(
    context: &TransferContext,
    file: &FileTransfer,
    source_keys: &HashSet<String>,
) -> anyhow::Result<(Outcome, ObjectUrl)> {
    let client = &context.client;
    let plan = plan_version(client, file, source_keys).await?;
    let outcome = match plan.is_stored {
        true => ensure_durability(client, &plan.url).await?,
        false => None,
    };
    let outcome = match outcome {
        Some(outcome) => outcome,
        None => {
            let version = FileTransfer {
                url: plan.url.clone(),
                path: file.path.clone(),
                range: file.range.clone(),
                stated_range: file.stated_range.clone(),
            };
            upload_file(context, &version, plan.tags.as_deref()).await?
        }
    };
    for previous in &plan.replaced_urls {
        supersede_file(client, previous, &plan.successor_url).await?;
    }
    Ok((outcome, plan.url))
}

async fn upload_file(
    context: &TransferContext,
    transfer: &FileTransfer,
    tags: Option<&str>,
) -> anyhow::Result<Outcome> {
    let client = &context.client;
    let ObjectUrl { bucket, key } = &transfer.url;
    let source = SourceFile::open(&transfer.path, transfer.size())?;
    let attributes = UploadAttributes {
        tags,
        user_metadata: (transfer.stated_range.as_ref()).map_or(&[], |stated| &stated.metadata),
    };
    if source.size < 2 * MIN_PART_SIZE {
        let _permit = context.part_permits.acquire().await?;
        let (body, digest) = source.read_part(transfer.range.clone()).await?;
        source.confirm_part(digest).await?;
        client
            .put_object_with_attributes(bucket, key, body, attributes)
            .await?;
        context.progress.inc(transfer.size());
        return Ok(Outcome::Transferred);
    }
    let upload_id = client
        .create_upload_with_attributes(bucket, key, attributes)
        .await?;
    let result = upload_parts(context, &transfer.url, &upload_id, source).await;
    if result.is_err() {
        // The first error is the one to report, and the cluster expires an upload that is not aborted.
        client.abort_upload(bucket, key, &upload_id).await.ok();
    }
    result.map(|()| Outcome::Transferred)
}

async fn upload_parts(
    context: &TransferContext,
    url: &ObjectUrl,
    upload_id: &str,
    source: Arc<SourceFile>,
) -> anyhow::Result<()> {
    let part_size = source
        .size
        .div_ceil(MAX_PART_COUNT)
        .next_multiple_of(MIN_PART_SIZE);
    // The last part absorbs the remainder.
    let part_count = source.size / part_size;
    let ranges = (1..=part_count).map(|number| {
        let end = if number == part_count {
            source.size
        } else {
            number * part_size
        };
        (number - 1) * part_size..end
    });
    let (mut parts, digests): (Vec<_>, Vec<_>) = stream::iter(ranges.zip(1..))
        .map(async |(range, part_number)| {
            let _permit = context.part_permits.acquire().await?;
            let (body, digest) = source.read_part(range.clone()).await?;
            let part = context
                .client
                .upload_part(&url.bucket, &url.key, upload_id, part_number, body)
                .await?;
            context.progress.inc(range.end - range.start);
            anyhow::Ok((part, digest))
        })
        .buffer_unordered(context.concurrency)
        .try_collect()
        .await?;
    stream::iter(digests)
        .map(Ok)
        .try_for_each_concurrent(context.concurrency, async |digest| {
            let _permit = context.part_permits.acquire().await?;
            source.confirm_part(digest).await
        })
        .await?;
    parts.sort_by_key(|part| part.part_number);
    Ok(context
        .client
        .complete_upload(&url.bucket, &url.key, upload_id, &parts)
        .await?)
}
