//! Keeps volumes of one class open for stripes.
//!
//! An archive pool fills several *active* volumes at once, whose unit rows cover the cluster's disks.
//! A staging pool has a volume only while it receives stripes, and replaces it regularly, because only
//! a sealed volume can be deleted.

use std::sync::Arc;
use std::time::Duration;

use clast_common::retry::sleep_with_jitter;
use clast_planner::spread::compute_active_volume_count;
use clast_planner::{VolumeClass, VolumeId};
use clast_protocol::record::ChunkKind;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::worker::TaskGroup;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::WriteError;
use super::appender::Appender;
use super::committer::Committer;
use super::opener::{OpenError, OpenRequest, Opener};
use super::selector::VolumeSelector;
use super::stripe::StripeData;
use super::volume_task::{CommitReceiver, VolumeError, VolumeHandle, VolumeTask};
use crate::pending::AbandonedChunks;

/// A single active volume has a successor, so that no stripe waits when it is sealed.
const MIN_OPEN_VOLUME_COUNT: usize = 2;
/// Up to this many gateways open all their active volumes in advance. More share that number, because a
/// failed node seals empty volumes too, and every gateway receives each of their changes.
const MAX_EAGER_GATEWAY_COUNT: usize = 16;
/// A gateway opens one more for this many recent bytes, whose weight halves in `DEMAND_HALF_LIFE`.
const BYTES_PER_OPEN_VOLUME: f64 = 64e6;
const DEMAND_HALF_LIFE: Duration = Duration::from_secs(30);

/// A staging volume is sealed when it has received no stripe for this long.
const STAGING_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A staging volume is replaced at this age.
const STAGING_ROTATION_INTERVAL: Duration = Duration::from_mins(1);

const DEMAND_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(1);
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Chunks wait for a volume until opening one has been failing for this long.
const OUTAGE_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// This gateway's open volumes of one class.
pub(super) struct VolumePool {
    cluster: Arc<ClusterHandle>,
    max_active_volumes: usize,
    abandoned_chunks: AbandonedChunks,
    tasks: TaskGroup,
    class: VolumeClass,
    opener: Arc<Opener>,
    committer: Arc<Committer>,
    state: Mutex<PoolState>,
    selector: Mutex<VolumeSelector>,
    /// Notified when a volume is removed, or a stripe starts to wait for one.
    volume_needed: Notify,
    open_attempted: Notify,
}

#[derive(Default)]
struct PoolState {
    /// Oldest first.
    volumes: Vec<VolumeHandle>,
    /// How many volumes should receive stripes. Unless it exceeds 1, only the first does.
    active_count: usize,
    /// When a volume was last opened.
    open_time: Option<Instant>,
    /// When a stripe was last submitted.
    submission_time: Option<Instant>,
    /// The submitted bytes, weighted by their age at `submission_time`.
    recent_bytes: f64,
    /// The bytes submitted since a volume was last opened.
    submitted_bytes: u64,
    /// Whether a stripe has found no volume since one was last opened.
    has_waiting_stripe: bool,
    /// Whether the latest attempt found holders for a new volume, but did not need it yet.
    is_deferred: bool,
    /// Why the latest attempt to open a volume failed.
    open_error: Option<String>,
    /// The end of the first of the consecutive failed attempts.
    failing_since: Option<Instant>,
    /// Whether attempts kept failing beyond the grace period.
    is_unavailable: bool,
}

fn has_elapsed(start_time: Option<Instant>, period: Duration) -> bool {
    start_time.is_some_and(|time| time.elapsed() >= period)
}

impl PoolState {
    fn describe_outage(&self) -> WriteError {
        let cause = self.open_error.as_deref();
        WriteError::Unavailable(cause.unwrap_or("no volume is open yet").to_owned())
    }

    fn get_recent_bytes(&self) -> f64 {
        let age = (self.submission_time).map_or(Duration::ZERO, |time| time.elapsed());
        self.recent_bytes * 0.5_f64.powf(age.div_duration_f64(DEMAND_HALF_LIFE))
    }

    fn record_submission(&mut self, length: u64) {
        self.recent_bytes = self.get_recent_bytes() + length as f64;
        self.submission_time = Some(Instant::now());
        self.submitted_bytes += length;
    }

    /// Returns how many archive volumes should be open in a cluster with `gateway_count` gateways.
    fn compute_target_count(&self, gateway_count: usize) -> usize {
        let eager_count = self.active_count * MAX_EAGER_GATEWAY_COUNT / gateway_count.max(1);
        let demanded_count = (self.get_recent_bytes() / BYTES_PER_OPEN_VOLUME) as usize;
        (eager_count + demanded_count)
            .min(self.active_count)
            .max(MIN_OPEN_VOLUME_COUNT)
    }

    /// Returns whether the data justifies a new volume although others with room await repair.
    /// Volumes are never merged, so one that is created without need stays nearly empty.
    fn is_volume_urgent(&self, volume_size: u64) -> bool {
        self.has_waiting_stripe || self.submitted_bytes > volume_size / 2
    }

    /// Closes an idle staging volume, and returns whether a new one is needed.
    fn update_staging_demand(&mut self, volume_size: u64) -> bool {
        if has_elapsed(
            self.open_time.max(self.submission_time),
            STAGING_IDLE_TIMEOUT,
        ) {
            self.volumes.clear();
        }
        let is_needed = match self.volumes.len() {
            0 => self.has_waiting_stripe,
            1 if self.is_volume_urgent(volume_size) => true,
            _ => has_elapsed(self.open_time, STAGING_ROTATION_INTERVAL),
        };
        if !is_needed {
            // Without further attempts, nothing else would end an outage.
            self.clear_failures();
        }
        is_needed
    }

    fn add_volume(&mut self, class: VolumeClass, volume: VolumeHandle) {
        if class == VolumeClass::Staging && has_elapsed(self.open_time, STAGING_ROTATION_INTERVAL) {
            self.volumes.clear();
        }
        self.volumes.push(volume);
        self.open_time = Some(Instant::now());
        self.submitted_bytes = 0;
        self.has_waiting_stripe = false;
        self.is_deferred = false;
        self.clear_failures();
    }

    fn record_deferral(&mut self) {
        self.is_deferred = true;
        self.clear_failures();
    }

    fn clear_failures(&mut self) {
        self.open_error = None;
        self.failing_since = None;
        self.is_unavailable = false;
    }

    fn record_failure(&mut self, error: &OpenError) {
        self.is_deferred = false;
        self.open_error = Some(error.to_string());
        self.failing_since = match error {
            OpenError::Starting | OpenError::AvoidableHolder(_) => None,
            OpenError::UncheckedVolume(_) => self.failing_since,
            _ => self.failing_since.or(Some(Instant::now())),
        };
        let was_unavailable = self.is_unavailable;
        self.is_unavailable =
            (self.failing_since).is_some_and(|since| since.elapsed() >= OUTAGE_GRACE_PERIOD);
        if self.is_unavailable && !was_unavailable {
            tracing::warn!(%error, "cannot open a volume");
        }
    }
}

impl VolumePool {
    /// Creates a pool for each of `classes`, and the tasks that fill them.
    pub(super) fn start_pools<const N: usize>(
        cluster: &Arc<ClusterHandle>,
        max_active_volumes: usize,
        opener: Opener,
        abandoned_chunks: &AbandonedChunks,
        tasks: &TaskGroup,
        classes: [VolumeClass; N],
    ) -> [Arc<Self>; N] {
        let opener = Arc::new(opener);
        let committer = Arc::new(Committer::start(cluster, tasks));
        classes.map(|class| {
            let pool = Arc::new(Self {
                cluster: Arc::clone(cluster),
                max_active_volumes,
                abandoned_chunks: abandoned_chunks.clone(),
                tasks: tasks.clone(),
                class,
                opener: Arc::clone(&opener),
                committer: Arc::clone(&committer),
                state: Mutex::default(),
                selector: Mutex::new(VolumeSelector::new(cluster.profile.chunk_size() as u64)),
                volume_needed: Notify::new(),
                open_attempted: Notify::new(),
            });
            tasks.spawn(Arc::clone(&pool).open_volumes());
            pool
        })
    }

    pub(super) fn check_ready(&self) -> Result<(), WriteError> {
        self.check_history()?;
        let state = self.lock_state();
        if state.volumes.is_empty() && !state.is_deferred {
            return Err(state.describe_outage());
        }
        Ok(())
    }

    fn check_history(&self) -> Result<(), WriteError> {
        (self.opener.history.check_history())
            .map_err(|error| WriteError::Unavailable(error.to_string()))
    }

    /// Queues `data` on a volume, and waits for one if none is open.
    pub(super) async fn submit_stripe(
        &self,
        kind: ChunkKind,
        data: &StripeData,
    ) -> Result<CommitReceiver, WriteError> {
        let mut state = self.lock_open_state().await?;
        let index = if state.active_count > 1 {
            let ids = Vec::from_iter(state.volumes.iter().map(|handle| handle.volume.id));
            (self.selector.lock()).select_volume(&ids, data.file_id, data.geometry().length())
        } else {
            0
        };
        let receiver = state.volumes[index].submit_stripe(kind, data.clone());
        state.record_submission(data.geometry().length());
        self.remove_closed_volumes(&mut state);
        Ok(receiver)
    }

    /// Waits until a volume is open, and fails in an outage.
    pub(super) async fn wait_for_volume(&self) -> Result<(), WriteError> {
        self.lock_open_state().await.map(drop)
    }

    /// Locks the state once it has an open volume.
    async fn lock_open_state(&self) -> Result<MutexGuard<'_, PoolState>, WriteError> {
        loop {
            let open_attempted = self.open_attempted.notified();
            self.check_history()?;
            {
                let mut state = self.lock_state();
                if !state.volumes.is_empty() {
                    return Ok(state);
                }
                if state.is_unavailable {
                    return Err(state.describe_outage());
                }
                state.has_waiting_stripe = true;
            }
            self.volume_needed.notify_one();
            open_attempted.await;
        }
    }

    /// Locks the state, in which every volume then accepts stripes.
    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        let mut state = self.state.lock();
        self.remove_closed_volumes(&mut state);
        state
    }

    fn remove_closed_volumes(&self, state: &mut PoolState) {
        let previous_count = state.volumes.len();
        state.volumes.retain(VolumeHandle::accepts_stripes);
        if state.volumes.len() < previous_count {
            self.volume_needed.notify_one();
        }
    }

    /// Gives no more stripes to the volumes that faster ones can replace. They commit what they have.
    fn retire_slow_volumes(&self) {
        let (view, policy) = (self.cluster.get_view(), &self.opener.policy);
        self.state.lock().volumes.retain(|handle| {
            let is_slow = policy.should_replace_volume(view.topology(), &handle.volume);
            if is_slow {
                tracing::info!(volume = %handle.volume.id, "replacing a volume with a slow holder");
            }
            !is_slow
        });
    }

    fn update_demand(&self) -> bool {
        self.retire_slow_volumes();
        match self.class {
            VolumeClass::Archive => {
                let view = self.cluster.get_view();
                let active_count =
                    compute_active_volume_count(self.cluster.profile, view.topology())
                        .min(self.max_active_volumes);
                let mut state = self.lock_state();
                state.active_count = active_count;
                let gateway_count = view.live_gateways().count();
                state.volumes.len() < state.compute_target_count(gateway_count)
            }
            VolumeClass::Staging => self
                .lock_state()
                .update_staging_demand(self.opener.volume_size),
        }
    }

    fn build_open_request(&self) -> OpenRequest {
        let state = self.lock_state();
        OpenRequest {
            class: self.class,
            active_count: state.active_count.max(1),
            is_urgent: state.is_volume_urgent(self.opener.volume_size),
            open_volumes: Vec::from_iter(state.volumes.iter().map(|handle| handle.volume.clone())),
        }
    }

    async fn open_volumes(self: Arc<Self>) {
        loop {
            while !self.update_demand() {
                // An orphaned volume may appear in the view after the last `open_volume` call.
                self.opener.seal_orphaned_volumes(self.class);
                let demand = self.volume_needed.notified();
                let _ = tokio::time::timeout(DEMAND_CHECK_INTERVAL, demand).await;
            }
            let result = self.opener.open_volume(&self.build_open_request()).await;
            let has_failed = result.is_err();
            match result {
                Ok(appender) => self.start_volume(appender),
                Err(OpenError::Deferred) => {
                    self.state.lock().record_deferral();
                    let demand = self.volume_needed.notified();
                    let _ = tokio::time::timeout(DEFERRAL_INTERVAL, demand).await;
                    continue;
                }
                Err(error) => self.state.lock().record_failure(&error),
            }
            self.open_attempted.notify_waiters();
            if has_failed {
                sleep_with_jitter(OPEN_RETRY_INTERVAL).await;
            }
        }
    }

    fn start_volume(self: &Arc<Self>, appender: Appender) {
        let (volume, write_epoch) = (appender.volume.id, appender.volume.current_write_epoch());
        tracing::debug!(%volume, %write_epoch, "opened a volume");
        let (handle, mut task) = VolumeTask::new(
            &self.cluster,
            self.opener.volume_size,
            self.abandoned_chunks.clone(),
            appender,
        );
        self.state.lock().add_volume(self.class, handle);
        let pool = Arc::clone(self);
        self.tasks.spawn(async move {
            if let Err(error) = task.run(&pool.committer).await {
                tracing::info!(%volume, %error, "closing a volume before it is full");
                pool.handle_volume_error(volume, &error);
            }
            pool.opener.seal_volume(volume, write_epoch);
            task.discard_uncommitted_records().await;
        });
    }

    fn handle_volume_error(&self, volume: VolumeId, error: &VolumeError) {
        if let VolumeError::Holder(error) = error {
            if error.is_disk_full {
                self.opener.record_full_disk(volume, error.nodes[0]);
            }
            // Otherwise a stripe could wait for the same stalled holder in one volume after another.
            let mut state = self.state.lock();
            (state.volumes).retain(|volume| !volume.has_any_holder(&error.nodes));
        }
        self.volume_needed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use clast_metadata::MetadataError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn volumes_that_cannot_be_checked_are_no_outage() {
        for (build_error, expected) in [
            (OpenError::UncheckedVolume as fn(_) -> _, false),
            (OpenError::Metadata, true),
        ] {
            let mut state = PoolState::default();
            for _ in 0..2 {
                state.record_failure(&build_error(MetadataError::Unavailable(String::new())));
                tokio::time::advance(OUTAGE_GRACE_PERIOD).await;
            }
            assert_eq!(state.is_unavailable, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn among_many_gateways_only_a_writer_opens_all_its_volumes() {
        let mut state = PoolState {
            active_count: 18,
            ..PoolState::default()
        };
        let counts = [1, 16, 48, 222].map(|count| state.compute_target_count(count));
        assert_eq!(counts, [18, 18, 6, 2]);
        state.record_submission(300_000_000);
        assert_eq!(state.compute_target_count(222), 5);
        state.record_submission(2_000_000_000);
        assert_eq!(state.compute_target_count(222), 18);
        tokio::time::advance(10 * DEMAND_HALF_LIFE).await;
        assert_eq!(state.compute_target_count(222), 2);
    }
}
