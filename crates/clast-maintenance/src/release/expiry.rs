//! Aborts multipart uploads that have received no part for `upload_expiry`.
//!
//! An abort and a completion are ordered by the catalog, so a wrong clock can fail an upload but
//! cannot damage an object.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ListRequest, MAX_PAGE_LENGTH, MetadataError, Rejection, Upload};
use clast_objects::MAX_PART_NUMBER;
use clast_planner::Timestamp;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::history::HistoryGuard;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prometheus_client::metrics::counter::Counter;

use super::is_responsible;
use crate::clock::fetch_earliest_time;

pub(super) async fn expire_uploads(
    cluster: Arc<ClusterHandle>,
    history: HistoryGuard,
    upload_expiry: Duration,
    expired_count: Counter,
) -> Result<(), MetadataError> {
    // In metadata from a backup, an open upload may have been completed since.
    // An expiry cannot be undone and is never urgent, so it also waits out a loss beyond the tolerance.
    let view = cluster.get_view();
    let holders = BTreeSet::from_iter(view.volumes().flat_map(|volume| volume.iter_nodes()));
    let down_holders =
        (view.topology().nodes()).filter(|node| !node.is_up() && holders.contains(&node.id));
    if !history.is_history_consistent() || down_holders.count() > cluster.profile.tolerance() {
        return Ok(());
    }
    let mut earliest_time = None;
    let buckets = Vec::from_iter(view.buckets().cloned());
    for bucket in buckets {
        let mut uploads = list_open_uploads(&cluster, bucket.name);
        while is_responsible(&cluster, bucket.created_at.0)
            && let Some(upload) = uploads.try_next().await?
        {
            let now = match earliest_time {
                Some(time) => time,
                None => *earliest_time.insert(fetch_earliest_time(&cluster).await),
            };
            let is_recent = |time| now.saturating_duration_since(time) < upload_expiry;
            match abort_if_idle(&cluster, &history, &upload, is_recent, &expired_count).await {
                Err(MetadataError::Rejected(Rejection::NoSuchUpload)) => {}
                result => result?,
            }
        }
    }
    Ok(())
}

/// Lists the open uploads of `bucket`, one page at a time.
pub(super) fn list_open_uploads(
    cluster: &ClusterHandle,
    bucket: String,
) -> BoxStream<'_, Result<Upload, MetadataError>> {
    let request = ListRequest {
        bucket,
        limit: MAX_PAGE_LENGTH,
        ..ListRequest::default()
    };
    let pages = stream::try_unfold(Some((request, None)), move |cursor| async move {
        let Some((mut request, id_marker)) = cursor else {
            return Ok::<_, MetadataError>(None);
        };
        let page = cluster.metadata.list_uploads(&request, id_marker).await?;
        request.start_after = page.next_marker;
        let id_marker = page.items.last().map(|upload| upload.id);
        let cursor = request
            .start_after
            .is_some()
            .then_some((request, id_marker));
        Ok(Some((stream::iter(page.items).map(Ok), cursor)))
    });
    pages.try_flatten().boxed()
}

async fn abort_if_idle(
    cluster: &ClusterHandle,
    history: &HistoryGuard,
    upload: &Upload,
    is_recent: impl Fn(Timestamp) -> bool,
    expired_count: &Counter,
) -> Result<(), MetadataError> {
    if is_recent(upload.created_at) {
        return Ok(());
    }
    let name = upload.to_ref();
    let listing = cluster
        .metadata
        .list_parts(&name, 0, MAX_PART_NUMBER as usize)
        .await?;
    if !listing.parts.iter().any(|part| is_recent(part.created_at)) {
        history.check_shards(&cluster.metadata).await?;
        cluster.metadata.abort_upload(&name).await?;
        tracing::info!(name.bucket, name.key, %name.id, "aborted an expired multipart upload");
        expired_count.inc();
    }
    Ok(())
}
