//! Frees the space of chunks that no manifest does or ever can refer to.
//!
//! Every such chunk passes through the release queue of a catalog shard. The catalog queues the
//! chunks that it has seen, the write path adds those of requests that failed earlier, and `expiry`
//! aborts idle multipart uploads. `drain` empties the queues. `staging` frees staging volumes instead.
//! `deallocation` sends the requests to the holders.
//!
//! A range to which nothing only *seems* to refer is not freed (I10). `references` searches the catalog,
//! `marks` records the result, and `unreferenced` frees marked ranges at an operator's request, after `holes` has
//! audited those that a returning key could need.
//! `orphans` starts a search when a gateway's session ends.

mod deallocation;
mod drain;
mod expiry;
mod holes;
mod marks;
mod orphans;
mod references;
mod staging;
mod unreferenced;

use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_runtime::history::HistoryGuard;
use clast_runtime::metrics::AddMetric;
use clast_runtime::worker::Worker;
use clast_stripes::pending::{AbandonedChunks, queue_abandoned_chunks};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

use self::deallocation::MissedDeallocations;
pub(crate) use self::deallocation::deallocate_slot;
pub use self::marks::{describe_marked_volumes, mark_ranges};
pub(crate) use self::references::ReferenceSearch;
pub use self::references::{find_unreferenced_ranges, replace_manifest_copies};
pub use self::unreferenced::{RangeReleaser, ReleaseError, ReleaseRequest};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_EXPIRY_SCAN_INTERVAL: Duration = Duration::from_hours(1);

/// Returns the workers. `initial_view` precedes the registration of this gateway's session.
pub fn create_workers(
    cluster: &Arc<ClusterHandle>,
    initial_view: Arc<ClusterView>,
    upload_expiry: Duration,
    abandoned_chunks: AbandonedChunks,
    history: HistoryGuard,
    registry: &mut Registry,
) -> Vec<Worker> {
    let released_bytes: Counter =
        registry.add_metric("released_bytes", "Chunk bytes released, before coding");
    let expired_uploads: Counter =
        registry.add_metric("expired_uploads", "Idle multipart uploads aborted");
    let deleted_volumes: Counter = registry.add_metric(
        "deleted_staging_volumes",
        "Staging volumes deleted after their uploads closed",
    );

    let missed = MissedDeallocations::default();
    let queueing = Worker::from_pass("queue abandoned chunks", POLL_INTERVAL, {
        let (cluster, abandoned_chunks) = (cluster.clone(), abandoned_chunks.clone());
        move || queue_abandoned_chunks(cluster.clone(), abandoned_chunks.clone())
    });
    let draining = Worker::from_pass("drain release queues", POLL_INTERVAL, {
        let (cluster, history) = (cluster.clone(), history.clone());
        let missed = missed.clone();
        move || {
            drain::drain_queues(
                cluster.clone(),
                missed.clone(),
                history.clone(),
                released_bytes.clone(),
            )
        }
    });
    let scan_interval = (upload_expiry / 4).clamp(POLL_INTERVAL, MAX_EXPIRY_SCAN_INTERVAL);
    let expiry = Worker::from_pass("expire uploads", scan_interval, {
        let cluster = cluster.clone();
        move || {
            expiry::expire_uploads(
                cluster.clone(),
                history.clone(),
                upload_expiry,
                expired_uploads.clone(),
            )
        }
    });
    let collector =
        staging::StagingCollector::new(cluster.clone(), missed.clone(), deleted_volumes);
    vec![
        Worker::new(collector.run_passes()).require_history_check(),
        Worker::new(orphans::run_orphan_marker(
            cluster.clone(),
            initial_view,
            abandoned_chunks,
        ))
        .require_history_check(),
        Worker::new(marks::run_mark_verifier(cluster.clone())),
        Worker::new(missed.run_retries(cluster.clone())).require_history_check(),
        queueing.require_history_check(),
        draining.require_history_check(),
        expiry.require_history_check(),
    ]
}

/// Returns whether this gateway should now do the share of the work that `key` identifies.
fn is_responsible(cluster: &ClusterHandle, key: u64) -> bool {
    is_assigned(cluster, &cluster.get_view(), key)
}
