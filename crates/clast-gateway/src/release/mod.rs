//! Frees the space of chunks that no manifest does or ever can refer to.
//!
//! Every such chunk passes through the release queue of a catalog shard. The catalog queues the
//! chunks that it has seen, `pending` adds those of requests that failed earlier, and `expiry`
//! aborts idle multipart uploads. `drain` empties the queues. `staging` frees staging volumes instead.
//!
//! A range to which nothing only *seems* to refer is not freed (I10). `references` searches the catalog,
//! `marks` records the result, and `unreferenced` frees marked ranges at an operator's request.
//! `orphans` starts a search when a gateway's session ends.

mod drain;
mod expiry;
mod marks;
mod orphans;
mod pending;
mod references;
mod staging;
mod unreferenced;

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::{ClusterView, MetadataError};
use prometheus_client::metrics::counter::Counter;

pub(crate) use self::marks::{describe_marked_volumes, mark_ranges};
pub(crate) use self::pending::{AbandonedChunks, PendingChunk, queue_abandoned_chunks};
pub(crate) use self::references::{
    ReferenceSearch, find_unreferenced_ranges, replace_manifest_copies,
};
pub use self::unreferenced::ReleaseError;
use crate::context::{Context, is_assigned};
use crate::metrics::AddMetric;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_EXPIRY_SCAN_INTERVAL: Duration = Duration::from_hours(1);

/// Starts the background tasks. `initial_view` precedes the registration of this gateway's session.
pub(crate) fn spawn(context: &Arc<Context>, initial_view: Arc<ClusterView>) {
    let mut registry = context.metrics.lock();
    let released_bytes: Counter =
        registry.add_metric("released_bytes", "Chunk bytes released, before coding");
    let expired_uploads: Counter =
        registry.add_metric("expired_uploads", "Idle multipart uploads aborted");
    let deleted_volumes: Counter = registry.add_metric(
        "deleted_staging_volumes",
        "Staging volumes deleted after their uploads closed",
    );
    drop(registry);
    context.spawn_after_history_check(
        staging::StagingCollector::new(Arc::clone(context), deleted_volumes).run_passes(),
    );
    context.spawn_after_history_check(orphans::run_orphan_marker(
        Arc::clone(context),
        initial_view,
    ));
    context.spawn(marks::run_mark_verifier(Arc::clone(context)));
    let scan_interval =
        (context.config.upload_expiry / 4).clamp(POLL_INTERVAL, MAX_EXPIRY_SCAN_INTERVAL);

    spawn_periodic(context, POLL_INTERVAL, |context| async move {
        queue_abandoned_chunks(&context).await
    });
    spawn_periodic(context, POLL_INTERVAL, move |context| {
        drain::drain_queues(context, released_bytes.clone())
    });
    spawn_periodic(context, scan_interval, move |context| {
        expiry::expire_uploads(context, expired_uploads.clone())
    });
}

fn spawn_periodic<F>(
    context: &Arc<Context>,
    interval: Duration,
    run_pass: impl Fn(Arc<Context>) -> F + Send + 'static,
) where
    F: Future<Output = Result<(), MetadataError>> + Send,
{
    let task_context = Arc::clone(context);
    context.spawn_after_history_check(async move {
        loop {
            tokio::time::sleep(interval).await;
            let pass = run_pass(Arc::clone(&task_context));
            if let Err(error) = pass.await {
                tracing::debug!(%error, "releasing space will be retried");
            }
        }
    });
}

/// Returns whether this gateway should now do the share of the work that `key` identifies.
fn is_responsible(context: &Context, key: u64) -> bool {
    is_assigned(context, &context.cluster.get_view(), key)
}
