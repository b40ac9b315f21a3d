//! Excludes, supersedes and withdraws objects.
//!
//! A correction is reserved, copied and published like a manifest (I8). A withdrawal is also
//! recorded in the `cluster` group, from whose view every gateway refuses reads.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use clast_common::retry::sleep_with_jitter;
use clast_metadata::{
    AnnouncementId, ClusterWatcher, Correction, CorrectionAction, Exclusion, FileName, KeyState,
    MAX_PAGE_LENGTH, Manifest, ManifestInsert, MetadataClient, MetadataError, Rejection,
};
use clast_planner::Timestamp;
use clast_rpc::encoding::encode;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::proposal::{
    MAX_ATTEMPT_COUNT, compute_retry_time, describe_exhausted_attempts, wait_until_effective,
};
use crate::{ObjectError, Objects};

const MAX_REASON_LENGTH: usize = 1000;
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_LOOKUPS: usize = 128;

/// Withdraws an object, or undoes that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawalCommand {
    /// The object.
    pub name: FileName,
    /// Why the object is withdrawn. It is required unless `undo` is set.
    pub reason: Option<String>,
    /// Whether the object becomes readable again.
    #[serde(default)]
    pub undo: bool,
}

/// The result of a [`WithdrawalCommand`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WithdrawalReport {
    /// The object.
    #[serde(flatten)]
    pub name: FileName,
    /// Whether the object is now closed.
    pub withdrawn: bool,
    /// Whether the catalog lacks the key, which may return with an unreconciled volume.
    #[serde(default)]
    pub is_absent: bool,
    /// The readable objects that share stored chunks with a withdrawn one.
    pub copies: Vec<FileName>,
    /// The registered gateways that have not confirmed the change.
    pub unconfirmed_gateways: Vec<String>,
}

/// Replaces one file of a bucket by another in time queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SupersessionCommand {
    /// The bucket of both files.
    pub bucket: String,
    /// The key that is no longer served.
    pub old_key: String,
    /// The key that replaces it.
    pub new_key: String,
}

/// Why a correction failed.
#[derive(Debug, thiserror::Error)]
pub enum CorrectionError {
    /// The request is refused, and nothing has changed.
    #[error("{0}")]
    Invalid(String),
    /// The correction may have taken effect, and a retry is safe.
    #[error(transparent)]
    Object(#[from] ObjectError),
}

/// Tells the `cluster` group whenever the view of the gateway `name` has a new withdrawal.
pub(crate) async fn acknowledge_withdrawals(
    metadata: MetadataClient,
    cluster: ClusterWatcher,
    name: String,
) {
    let (mut views, mut acknowledged_number) = (cluster.subscribe(), 0);
    loop {
        let number = views.borrow_and_update().get_withdrawal_number();
        if number == acknowledged_number {
            if views.changed().await.is_err() {
                return;
            }
        } else if metadata
            .acknowledge_withdrawals(name.clone(), number)
            .await
            .is_ok()
        {
            acknowledged_number = number;
        } else {
            sleep_with_jitter(RETRY_INTERVAL).await;
        }
    }
}

fn log_correction(name: &FileName, action: &CorrectionAction, access_key: &str) {
    tracing::info!(
        name.bucket,
        name.key,
        ?action,
        access_key,
        "corrected an object"
    );
}

impl Objects {
    /// Returns whether the local view closes `key`. Authorization bounds the age of that view.
    pub fn is_withdrawn(&self, bucket: &str, key: &str) -> bool {
        self.cluster.get_view().is_withdrawn(bucket, key)
    }

    /// Returns whether the key `name` is reserved or published.
    pub async fn is_reserved(&self, name: &FileName) -> Result<bool, ObjectError> {
        let state = self.cluster.metadata.get_key_state(name.clone()).await?;
        Ok(state.is_some())
    }

    /// Publishes the key `name`, applies `action` to it, and returns once a copy in a volume records it.
    pub async fn correct_object(
        &self,
        name: &FileName,
        action: CorrectionAction,
        access_key: &str,
    ) -> Result<KeyState, CorrectionError> {
        let mut state = self.load_state(name).await?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            state = self.publish_state(state).await?;
            if action.get_exclusion().is_some() {
                // A reservation that outlasts an outage would have the queries of this file refused until its end.
                (self.writer.wait_for_volume().await).map_err(ObjectError::from)?;
            }
            let is_reserved;
            (state, is_reserved) = self
                .reserve_correction(state, &action, access_key, Timestamp::now())
                .await?;
            if is_reserved {
                return Ok(self.publish_state(state).await?);
            }
        }
        Err(describe_exhausted_attempts().into())
    }

    /// Reserves `action` for the published `state`, at `time` unless that is final. Returns the key's
    /// state, and false if `state` was outdated.
    async fn reserve_correction(
        &self,
        state: KeyState,
        action: &CorrectionAction,
        access_key: &str,
        mut time: Timestamp,
    ) -> Result<(KeyState, bool), CorrectionError> {
        let (metadata, name) = (&self.cluster.metadata, state.manifest.get_name());
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let mut announcement = None;
            if action.get_exclusion().is_some() {
                let result = metadata.announce_change(&state.manifest, None).await;
                let (id, min_time) = result.map_err(ObjectError::from)?;
                (announcement, time) = (id, time.max(min_time));
                #[cfg(feature = "fault-injection")]
                crate::faults::wait_while_set("pause_announced_change").await;
            }
            let exclusion = self.build_exclusion(&state, action, access_key, time)?;
            let reservation = self.reserve_exclusion(state.clone(), &exclusion, announcement);
            let state = match reservation.await {
                Err(MetadataError::Rejected(Rejection::FinalTime(final_time))) => {
                    time = compute_retry_time(final_time, attempt_index);
                    continue;
                }
                result => self.authenticate_state(&name, result.map_err(ObjectError::from)?)?,
            };
            let is_reserved = state.exclusion == exclusion;
            if is_reserved {
                log_correction(&name, action, access_key);
                let latest = state.exclusion.history.last();
                wait_until_effective(latest.map_or(time, |latest| latest.time)).await;
            }
            return Ok((state, is_reserved));
        }
        Err(describe_exhausted_attempts().into())
    }

    /// Reserves `exclusion` as the successor of the published `state`. Returns the key's state, which
    /// is not authenticated yet, and has another exclusion if `state` was outdated.
    async fn reserve_exclusion(
        &self,
        state: KeyState,
        exclusion: &Exclusion,
        announcement: Option<AnnouncementId>,
    ) -> Result<KeyState, MetadataError> {
        let expected = state.get_version();
        let insert = ManifestInsert {
            manifest: state.manifest,
            owned_chunks: [].into(),
            secondary_rows: Vec::new(),
        };
        (self.cluster.metadata)
            .reserve_announced_change(expected, insert, exclusion.clone(), announcement)
            .await
    }

    fn build_exclusion(
        &self,
        state: &KeyState,
        action: &CorrectionAction,
        access_key: &str,
        time: Timestamp,
    ) -> Result<Exclusion, CorrectionError> {
        let correction = Correction {
            time,
            access_key: access_key.to_owned(),
            action: action.clone(),
        };
        let mut exclusion = state.exclusion.clone();
        exclusion.set_revision(state.compute_next_revision(exclusion.revision));
        exclusion.update_withdrawal(action);
        // Each segment of a manifest copy has the history. Writers must leave room for a withdrawal.
        let divisor = if correction.action.get_exclusion().is_some() {
            4
        } else {
            3
        };
        let max_length = self.cluster.profile.chunk_size() / divisor;
        exclusion.add_correction(correction);
        if encode(&exclusion.history).len() > max_length {
            return Err(CorrectionError::Invalid(format!(
                "the key's history of corrections would exceed {max_length} bytes"
            )));
        }
        Ok(exclusion)
    }

    /// Excludes the old file, once it is certain that time queries serve the new one.
    ///
    /// The keys may be in different shards. Between reading and changing the old key, the command raises
    /// the revision of the new one, so that a concurrent supersession of that key must start again.
    /// Supersessions that form a cycle therefore cannot all succeed.
    pub async fn supersede_object(
        &self,
        command: &SupersessionCommand,
        access_key: &str,
    ) -> Result<(), CorrectionError> {
        let SupersessionCommand {
            bucket,
            old_key,
            new_key,
        } = command;
        let (old_name, new_name) = (
            FileName::new(bucket, old_key),
            FileName::new(bucket, new_key),
        );
        let action = CorrectionAction::Supersede(new_key.clone());
        for _ in 0..MAX_ATTEMPT_COUNT {
            let old = self.load_published_state(&old_name).await?;
            let new = self.load_state(&new_name).await?;
            if old.exclusion.get_successor() == Some(new_key)
                && self.has_served_successor(&new).await?
            {
                return Ok(());
            }
            if let Some(problem) = self.find_successor_problem(&old, &new).await? {
                return Err(CorrectionError::Invalid(format!(
                    "{new_key:?} cannot supersede {old_key:?}, because {problem}"
                )));
            }
            if old.exclusion.get_successor() == Some(new_key) {
                self.publish_state(new).await?;
                return Ok(());
            }
            // Another gateway's clock has dated the successor, and every past time must have one file.
            let correction_times = new
                .exclusion
                .history
                .iter()
                .map(|correction| correction.time);
            let min_time = correction_times.fold(new.manifest.created_at, Timestamp::max);
            let metadata = &self.cluster.metadata;
            let check = metadata.check_supersession_time(&old_name, Timestamp::now());
            check.await.map_err(ObjectError::from)?;
            if self.raise_revision(new).await? {
                let time = Timestamp::now().max(min_time);
                if let (state, true) = self
                    .reserve_correction(old, &action, access_key, time)
                    .await?
                {
                    self.publish_state(state).await?;
                    return Ok(());
                }
            }
            sleep_with_jitter(RETRY_INTERVAL).await;
        }
        Err(describe_exhausted_attempts().into())
    }

    /// Returns whether one or more supersessions lead from `state` to a file that is served.
    async fn has_served_successor(&self, state: &KeyState) -> Result<bool, ObjectError> {
        let (mut exclusion, mut visited_keys) = (state.exclusion.clone(), HashSet::new());
        while let Some(key) = exclusion.get_successor()
            && visited_keys.insert(key.to_owned())
        {
            let name = FileName::new(&state.manifest.bucket, key);
            exclusion = self.load_published_state(&name).await?.exclusion;
            if !exclusion.is_excluded {
                return Ok(!exclusion.is_withdrawn());
            }
        }
        Ok(false)
    }

    /// Returns why `new` cannot supersede `old`, if it cannot.
    async fn find_successor_problem(
        &self,
        old: &KeyState,
        new: &KeyState,
    ) -> Result<Option<&'static str>, ObjectError> {
        Ok(if old.manifest.key == new.manifest.key {
            Some("it is the same key")
        } else if new.exclusion.is_excluded || new.exclusion.is_withdrawn() {
            Some("it is itself excluded, superseded or withdrawn")
        } else if new.manifest.attributes.time_range.is_none()
            && old.manifest.attributes.time_range.is_some()
        {
            Some("it has no stated time range")
        } else if !self.has_rows(&new.manifest).await? && self.has_rows(&old.manifest).await? {
            Some("it has no miniSEED records with samples")
        } else {
            None
        })
    }

    /// Returns whether the index of `manifest` has anything for a time query to find.
    async fn has_rows(&self, manifest: &Manifest) -> Result<bool, ObjectError> {
        Ok(!self.read_rows(manifest).await?.is_empty())
    }

    /// Publishes `state`, and gives its key a later version. Returns false if the key has been
    /// corrected since `state`.
    ///
    /// A version that another request has reserved serves too, so supersessions by one file do not compete.
    async fn raise_revision(&self, state: KeyState) -> Result<bool, ObjectError> {
        let (version, mut exclusion) = (state.get_version(), state.exclusion.clone());
        let mut state = self.publish_version(state).await?;
        if state.get_version() == version && !state.copy_chunks.is_empty() {
            exclusion.set_revision(state.compute_next_revision(exclusion.revision));
            let name = state.manifest.get_name();
            let reserved = self.authenticate_state(
                &name,
                self.reserve_exclusion(state, &exclusion, None).await?,
            )?;
            state = self.publish_version(reserved).await?;
        }
        Ok(state.get_version() != version
            && state.exclusion.history == exclusion.history
            && !state.exclusion.is_excluded)
    }

    /// Maps each superseded key of `bucket` from `first_key` to `last_key` to its successor. It omits
    /// withdrawn keys, as a listing does.
    pub async fn list_successors(
        &self,
        bucket: &str,
        first_key: &str,
        last_key: &str,
    ) -> Result<BTreeMap<String, String>, ObjectError> {
        let (first, last) = (
            FileName::new(bucket, first_key),
            FileName::new(bucket, last_key),
        );
        let keys = self
            .cluster
            .metadata
            .list_corrected_keys(&first, Some(&last))
            .await?;
        Ok(keys
            .into_iter()
            .filter(|key| !self.is_withdrawn(bucket, &key.name.key))
            .filter_map(|key| Some((key.name.key, key.successor?)))
            .collect())
    }

    /// Returns whether a [`WithdrawalCommand`] applies to the key `name` even if it is absent, because it
    /// may return with an unreconciled volume, or has been withdrawn for that reason.
    pub fn may_withdraw_absent_key(&self, name: &FileName) -> bool {
        let (metadata, view) = (&self.cluster.metadata, self.cluster.get_view());
        metadata.get_shard_epoch(name) > 0
            && (view.is_withdrawn(&name.bucket, &name.key)
                || view.volumes().any(|volume| volume.is_unreconciled()))
    }

    /// Applies `command`, and waits until every reachable gateway obeys it.
    pub async fn withdraw_object(
        &self,
        command: WithdrawalCommand,
        access_key: &str,
    ) -> Result<WithdrawalReport, CorrectionError> {
        let WithdrawalCommand { name, reason, undo } = command;
        let action = match (reason, undo) {
            (None, true) => CorrectionAction::Reinstate,
            (Some(reason), false) if (1..=MAX_REASON_LENGTH).contains(&reason.len()) => {
                CorrectionAction::Withdraw(reason)
            }
            _ => {
                return Err(CorrectionError::Invalid(format!(
                    "expected either undo or a reason of 1 to {MAX_REASON_LENGTH} bytes"
                )));
            }
        };
        let manifest = self.get_manifest(&name.bucket, &name.key).await?;
        if manifest.is_none() && self.may_withdraw_absent_key(&name) {
            let withdrawal =
                (self.cluster.metadata).record_withdrawal_of_absent_key(name.clone(), !undo);
            withdrawal.await.map_err(ObjectError::from)?;
            tracing::info!(
                name.bucket,
                name.key,
                ?action,
                access_key,
                "corrected an absent key"
            );
        } else {
            self.correct_object(&name, action, access_key).await?;
        }
        let unconfirmed_gateways = self.wait_for_acknowledgements().await?;
        let copies = if manifest.is_some() && !undo {
            (self.find_copies(&*self.reload_manifest(&name).await?)).await?
        } else {
            Vec::new()
        };
        Ok(WithdrawalReport {
            name,
            withdrawn: !undo,
            is_absent: manifest.is_none(),
            copies,
            unconfirmed_gateways,
        })
    }

    /// Returns the gateways that have not acknowledged all withdrawals, after waiting for the live ones.
    async fn wait_for_acknowledgements(&self) -> Result<Vec<String>, ObjectError> {
        let number = self.cluster.refresh_view().await?.get_withdrawal_number();
        let deadline = Instant::now() + ACKNOWLEDGEMENT_TIMEOUT;
        loop {
            let numbers = self
                .cluster
                .metadata
                .get_withdrawal_acknowledgements()
                .await?;
            let view = self.cluster.get_view();
            let mut gateways = Vec::from_iter(view.gateways());
            gateways.retain(|gateway| {
                !gateway.is_removed() && numbers.get(&gateway.name) < Some(&number)
            });
            if !gateways.iter().any(|gateway| gateway.is_live) || Instant::now() >= deadline {
                return Ok(gateways
                    .iter()
                    .map(|gateway| gateway.name.clone())
                    .collect());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the readable objects in the volumes of `manifest` that have any of its chunks.
    async fn find_copies(&self, manifest: &Manifest) -> Result<Vec<FileName>, ObjectError> {
        let metadata = &self.cluster.metadata;
        let chunks = manifest.stripes.iter_chunks();
        let (volumes, hashes): (BTreeSet<_>, HashSet<_>) = chunks
            .map(|chunk| (chunk.address.volume, chunk.hash))
            .unzip();
        let mut names = BTreeSet::new();
        for volume in volumes {
            let mut start_after = Some(FileName::default());
            while let Some(name) = start_after {
                let page = metadata.list_volume_files(volume, name).await?;
                start_after = page.get(MAX_PAGE_LENGTH - 1).cloned();
                names.extend(page);
            }
        }
        names.retain(|name| !self.is_withdrawn(&name.bucket, &name.key));
        let lookups = stream::iter(names)
            .map(|name| async move { metadata.get_manifest(&name.bucket, &name.key).await });
        let (mut lookups, mut copies) = (lookups.buffered(MAX_CONCURRENT_LOOKUPS), Vec::new());
        while let Some(other) = lookups.try_next().await? {
            let copy = other.filter(|other| {
                other
                    .stripes
                    .iter_chunks()
                    .any(|chunk| hashes.contains(&chunk.hash))
            });
            copies.extend(copy.as_ref().map(Manifest::get_name));
        }
        Ok(copies)
    }
}
