//! Finds the volumes that a recovery could not read in full, and notices when their files return.
//!
//! It runs in every serving gateway, and covers unreconciled volumes and those of a lost history that
//! the volume table lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use clast_metadata::ClusterView;
use clast_objects::Objects;
use clast_planner::{Node, NodeId, SlotFileId, VolumeId};
use clast_protocol::SlotHeader;
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::{ClusterHandle, is_assigned};
use clast_runtime::worker::Worker;
use clast_stripes::read::Reader;
use futures::future::join;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::adoption::adopt_files;
use crate::reindexing::reindex_keys;
use crate::slot_files::{get_witnessed_length, iter_live_nodes, list_slot_files};
use crate::volumes::MAX_CONCURRENT_VOLUME_COUNT;
use crate::wait_reasons::{WaitReason, WaitReasons};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A volume is tried again although no file has returned, because an audit or a read may have
/// failed. The delay starts at the minimum and doubles.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_hours(7 * 24);

/// Returns the worker that adopts returning slot files, and rebuilds lost time indices.
pub fn create_reconciler(
    cluster: &Arc<ClusterHandle>,
    reader: Reader,
    objects: Objects,
    certifier: Arc<Certifier>,
    wait_reasons: WaitReasons,
) -> Worker {
    let reindexing = reindex_keys(cluster.clone(), reader.clone(), objects.clone());
    let mut reconciler = Reconciler {
        cluster: cluster.clone(),
        certifier,
        wait_reasons,
        reader,
        objects,
        view: Arc::default(),
        node_revisions: BTreeMap::new(),
        candidates: BTreeMap::new(),
    };
    let reconciliation = async move {
        loop {
            sleep(POLL_INTERVAL).await;
            reconciler.update_view();
            reconciler.find_returned_files().await;
            reconciler.reconcile_due_volumes().await;
        }
    };
    // The keys that it restores would advance the position of an old shard.
    Worker::new(join(reconciliation, reindexing).map(drop)).require_history_check()
}

struct Reconciler {
    cluster: Arc<ClusterHandle>,
    certifier: Arc<Certifier>,
    wait_reasons: WaitReasons,
    reader: Reader,
    objects: Objects,
    view: Arc<ClusterView>,
    /// The revision of each node's entry when its files were last listed. A restart raises it.
    node_revisions: BTreeMap<NodeId, u64>,
    candidates: BTreeMap<VolumeId, Candidate>,
}

/// A volume of this gateway that awaits reconciliation.
#[derive(Default)]
struct Candidate {
    seen_files: BTreeSet<(NodeId, SlotFileId, Option<u64>)>,
    /// The time and the delay of the next attempt, or `None` if it is due.
    retry: Option<(Instant, Duration)>,
}

fn is_candidate(cluster: &ClusterHandle, view: &ClusterView, id: VolumeId) -> bool {
    let is_of_lost_history =
        !id.is_staging() && id.get_recovery_epoch() < view.next_generation().get_recovery_epoch();
    (view.get_volume(id)).map_or(is_of_lost_history, |volume| volume.is_unreconciled())
        && is_assigned(cluster, view, id.0)
}

impl Reconciler {
    fn update_view(&mut self) {
        let (cluster, view) = (&self.cluster, self.cluster.get_view());
        if !view
            .iter_working_gateways()
            .eq(self.view.iter_working_gateways())
        {
            self.view = Arc::default();
            self.node_revisions.clear();
        }
        self.candidates
            .retain(|&id, _| is_candidate(cluster, &view, id));
        (self.wait_reasons.0.lock()).retain(|id, _| self.candidates.contains_key(id));
        let mut has_reconciled_volume = false;
        for id in view.diff_volumes(&self.view) {
            if is_candidate(cluster, &view, id) {
                let [before, after] = [&self.view, &view].map(|view| {
                    (view.get_volume(id)).map(|volume| (&volume.slots, &volume.unreferenced))
                });
                let candidate = self.candidates.entry(id).or_default();
                if before != after {
                    candidate.reset_backoff();
                }
            }
            let [was_marked, is_marked] = [&self.view, &view].map(|view| {
                view.get_volume(id)
                    .is_some_and(|volume| volume.is_unreconciled())
            });
            has_reconciled_volume |= was_marked && !is_marked;
        }
        if has_reconciled_volume {
            // The keys of a candidate may have waited for chunks of that volume.
            self.candidates
                .values_mut()
                .for_each(|candidate| candidate.retry = None);
        }
        self.view = view;
    }

    async fn find_returned_files(&mut self) {
        let (cluster, view) = (self.cluster.clone(), self.view.clone());
        if self.candidates.is_empty() && view.next_generation().get_recovery_epoch() == 0 {
            return;
        }
        (self.node_revisions).retain(|&id, revision| {
            (view.topology().get_node(id)).is_some_and(|node| node.revision == *revision)
        });
        let mut nodes = Vec::from_iter(iter_live_nodes(view.topology()));
        nodes.retain(|node| !self.node_revisions.contains_key(&node.id));
        let is_selected = |id| is_candidate(&cluster, &view, id);
        let listing = list_slot_files(&cluster, nodes.clone(), &is_selected).await;
        nodes.retain(|node| listing.nodes.contains(&node.id));
        (self.node_revisions).extend(nodes.iter().map(|node| (node.id, node.revision)));
        // A node that returns without a file can end the wait too.
        for (&id, candidate) in self.candidates.iter_mut().filter(|_| !nodes.is_empty()) {
            // Such a volume may remain for good, so only a file or the backoff repeats its audits.
            if (view.get_volume(id)).is_some_and(|volume| volume.has_written_off_files()) {
                continue;
            }
            let mut slots = view
                .get_volume(id)
                .into_iter()
                .flat_map(|volume| &volume.slots);
            let awaits_nodes = matches!(
                self.wait_reasons.0.lock().get(&id),
                Some(WaitReason::AbsentNodes(_))
            );
            let is_empty = (view.get_volume(id)).is_some_and(|volume| volume.committed_length == 0);
            if awaits_nodes || is_empty || slots.any(|slot| !slot.damaged.is_empty()) {
                candidate.retry = None;
            }
        }
        for (id, headers) in listing.headers {
            let candidate = self.candidates.entry(id).or_default();
            candidate.add_files(&headers);
            // The restart check leaves the short file of an old disk to the audit.
            let length = view
                .get_volume(id)
                .map_or(0, |volume| volume.committed_length);
            if headers.iter().any(|(_, header)| header.length < length) {
                candidate.retry = None;
            }
        }
    }

    async fn reconcile_due_volumes(&mut self) {
        let (cluster, reader, view) = (&self.cluster, &self.reader, &self.view);
        let (objects, certifier, wait_reasons) =
            (&self.objects, &self.certifier, &self.wait_reasons);
        let due_ids = BTreeSet::from_iter(self.candidates.iter().filter_map(|(&id, candidate)| {
            (candidate
                .retry
                .is_none_or(|(time, _)| time <= Instant::now()))
            .then_some(id)
        }));
        if due_ids.is_empty() {
            return;
        }
        let nodes = iter_live_nodes(view.topology()).collect();
        let listing = &list_slot_files(cluster, nodes, &|id| due_ids.contains(&id)).await;
        let mut attempts = Vec::new();
        for (&id, candidate) in &mut self.candidates {
            if due_ids.contains(&id) {
                let attempt = async move {
                    candidate.add_files(listing.get_headers(id));
                    let adoption =
                        adopt_files(cluster, certifier, reader, objects, view, id, listing);
                    let reason = adoption
                        .await
                        .unwrap_or_else(|error| Some(WaitReason::Failure(error.to_string())));
                    if let Some(reason) = reason {
                        tracing::warn!(volume = %id, %reason, "reconciliation will be retried");
                        wait_reasons.0.lock().insert(id, reason);
                    }
                    candidate.schedule_retry();
                };
                attempts.push(attempt.boxed());
            }
        }
        (stream::iter(attempts).buffer_unordered(MAX_CONCURRENT_VOLUME_COUNT))
            .count()
            .await;
    }
}

impl Candidate {
    /// Makes the volume due if one of `headers` is new and is not the work of a repair.
    fn add_files(&mut self, headers: &[(&Node, SlotHeader)]) {
        for (node, header) in headers {
            let length = get_witnessed_length(header);
            if length.is_some() && self.seen_files.insert((node.id, header.slot_file, length)) {
                self.retry = None;
            }
        }
    }

    /// A repair or a mark can end the wait, however long the delay has grown.
    fn reset_backoff(&mut self) {
        let max_time = Instant::now() + MIN_RETRY_DELAY;
        self.retry = (self.retry).map(|(time, _)| (time.min(max_time), MIN_RETRY_DELAY));
    }

    fn schedule_retry(&mut self) {
        let delay =
            (self.retry).map_or(MIN_RETRY_DELAY, |(_, delay)| MAX_RETRY_DELAY.min(2 * delay));
        self.retry = Some((Instant::now() + delay, delay));
    }
}
