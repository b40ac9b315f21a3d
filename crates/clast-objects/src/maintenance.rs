//! The background work on the keys of a catalog shard. Its state is in the shard, and every step is
//! idempotent, so any gateway can continue it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::{FileName, KeyState, Manifest};
use clast_runtime::admission::INTERNAL_ACCESS_KEY;
use clast_runtime::cluster::is_assigned;
use clast_runtime::worker::TaskGroup;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::correction::acknowledge_withdrawals;
use crate::redundancy::Evidence;
use crate::{ObjectError, Objects};

const SWEEP_INTERVAL: Duration = Duration::from_secs(4);
const MAX_CONCURRENT_PUBLICATIONS: usize = 16;
/// The last retry of a server-side copy follows its first failure by about 4.5 hours.
const MAX_RETRY_SWEEP_COUNT: u32 = 1 << 12;
const MAX_RETRIED_COPY_COUNT: usize = 10_000;

impl Objects {
    pub(crate) fn spawn_maintenance(&self, tasks: &TaskGroup) {
        let (cluster, backfill_lock) = (&self.cluster, Arc::default());
        let name = cluster.bundle.identity().name.clone();
        tasks.spawn(acknowledge_withdrawals(
            cluster.metadata.clone(),
            cluster.watcher.clone(),
            name,
        ));
        for shard in 0..cluster.metadata.raft().get_catalog_shard_count() {
            tasks.spawn(self.clone().sweep_pending_keys(shard));
            tasks.spawn(self.clone().sweep_superseded_chunks(shard));
            tasks.spawn(self.clone().run_backfill(shard, Arc::clone(&backfill_lock)));
        }
    }

    /// Publishes the keys that two consecutive sweeps find pending.
    async fn sweep_pending_keys(self, shard: u32) {
        let mut previous_names = BTreeSet::new();
        loop {
            self.wait_for_sweep(shard).await;
            let names = self.cluster.metadata.list_pending_keys(shard).await;
            let names = BTreeSet::from_iter(names.unwrap_or_default());
            let stalled_names = Vec::from_iter(&names & &previous_names);
            if let Err(error) = self.publish_keys(stalled_names).await {
                tracing::warn!(shard, %error, "publishing pending keys will be retried");
            }
            previous_names = names;
        }
    }

    /// Restores the server-side copies that share superseded chunks, and releases the chunks.
    async fn sweep_superseded_chunks(self, shard: u32) {
        let (objects, metadata) = (&self, &self.cluster.metadata);
        // The number of sweeps since each copy failed. Keeping its chunks queued instead would let one
        // unrestorable copy block the queue.
        let failed_copies = &Mutex::new(BTreeMap::<FileName, u32>::new());
        let restore_key = |name: FileName| async move {
            let result = objects.restore_copy(&name).await;
            let mut failed_copies = failed_copies.lock();
            if let Err(error) = result {
                tracing::warn!(name.bucket, name.key, %error, "a server-side copy keeps its degraded chunks");
                if failed_copies.len() < MAX_RETRIED_COPY_COUNT {
                    failed_copies.entry(name).or_default();
                }
            } else {
                failed_copies.remove(&name);
            }
        };
        loop {
            self.wait_for_sweep(shard).await;
            let mut due_names = Vec::new();
            if self.writer.check_ready().is_ok() {
                failed_copies.lock().retain(|name, sweep_count| {
                    *sweep_count += 1;
                    due_names.extend(sweep_count.is_power_of_two().then(|| name.clone()));
                    *sweep_count <= MAX_RETRY_SWEEP_COUNT
                });
            }
            stream::iter(due_names).for_each(restore_key).await;
            while self.writer.check_ready().is_ok()
                && let view = self.cluster.get_view()
                && let may_lack_keys = view.volumes().any(|volume| volume.is_awaiting_files())
                && let min_volume = view.find_min_releasable_volume()
                && let Ok(1..) = metadata
                    .resolve_superseded_chunks(shard, may_lack_keys, min_volume, restore_key)
                    .await
            {}
        }
    }

    async fn restore_copy(&self, name: &FileName) -> Result<(), ObjectError> {
        #[cfg(feature = "fault-injection")]
        crate::faults::check_fault("fail_copy_restoration")?;
        self.restore_key(name).await
    }

    pub(crate) fn maintains_shard(&self, shard: u32) -> bool {
        let view = self.cluster.get_view();
        is_assigned(&self.cluster, &view, shard.into())
    }

    pub(crate) async fn wait_for_sweep(&self, shard: u32) {
        sleep(SWEEP_INTERVAL).await;
        while !self.maintains_shard(shard) {
            sleep(SWEEP_INTERVAL).await;
        }
    }

    /// A client that synchronizes a directory skips a listed key. So a new key stays invisible while it
    /// is unreadable, until its holders return or another write restores it.
    async fn publish_unless_lost(&self, state: KeyState) -> Result<(), ObjectError> {
        let (metadata, manifest) = (&self.cluster.metadata, &state.manifest);
        let published = metadata.get_manifest(&manifest.bucket, &manifest.key);
        if published.await?.is_some() {
            return self.publish_state(state).await.map(drop);
        }
        // Known damage comes first, or each sweep would have the holders read all of a lost key.
        for evidence in [Evidence::ConfirmedSince(Instant::now()), Evidence::None] {
            let mut chunks = Vec::from_iter(manifest.iter_chunks());
            let degraded = self.find_degraded_chunks(chunks.clone(), evidence).await?;
            chunks.retain(|chunk| degraded.contains(&chunk.address));
            if let Some(cause) = self
                .find_read_error(chunks, &manifest.stripes, INTERNAL_ACCESS_KEY)
                .await?
            {
                let Manifest { bucket, key, .. } = manifest;
                return Err(ObjectError::Unavailable(format!(
                    "the unacknowledged key {key:?} of bucket {bucket:?} is unreadable: {cause}"
                )));
            }
        }
        self.publish_state(state).await.map(drop)
    }

    /// Attempts all of `names`, and returns the first error.
    async fn publish_keys(&self, names: Vec<FileName>) -> Result<(), ObjectError> {
        let publish_key = |name: FileName| async move {
            match self.load_state(&name).await {
                // It has been logged, and no client can read it.
                Err(ObjectError::Unauthentic) => Ok(()),
                state => self.publish_unless_lost(state?).await,
            }
        };
        let results = stream::iter(names).map(publish_key);
        let results = results.buffer_unordered(MAX_CONCURRENT_PUBLICATIONS);
        results.collect::<Vec<_>>().await.into_iter().collect()
    }
}
