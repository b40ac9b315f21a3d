//! Moves a damaged replica out of use, and keeps its files until its group is whole again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_rpc::FormatVersion;
use itertools::Itertools;

use super::Host;
use super::reopen::probe_disk;
use crate::protocol::Refusal;
use crate::replica::{Replica, ReplicaIdentity, STORE_DIRECTORY};
use crate::space::{SpaceLevel, compute_opening_size};
use crate::storage::{
    create_directory, list_directory, measure_tables, move_directory, read_file, write_file,
};
use crate::types::collect_voters;
use crate::{GroupId, StoreError};

pub(super) const DAMAGED_DIRECTORY: &str = "damaged";
/// Holds the description of the damage, in the directory of a damaged replica.
const CAUSE_FILE: &str = "cause";
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The progress of [`Host::replace_directory`], which a full disk can interrupt at any step.
struct Replacement {
    directory: PathBuf,
    /// The description of the damage, until `directory` has been moved.
    cause: Option<String>,
    /// The identity of the empty replica, which is read before that move.
    identity: Option<ReplicaIdentity>,
}

impl Host {
    /// Returns why this node's replica of `group` is damaged, is being rebuilt, or cannot grow.
    pub(super) fn get_damage_cause(&self, group: GroupId) -> Option<String> {
        let damage = (self.get_replica(group).ok()).and_then(|replica| replica.store.get_damage());
        (damage.map(|damage| damage.cause))
            .or_else(|| self.rebuild_causes.read().get(&group).cloned())
            .or_else(|| {
                (self.get_space_level() == SpaceLevel::Full).then(|| self.describe_full_disk())
            })
    }

    /// Replaces the stored replica of `group` if it is damaged. The caller holds `replica_set_lock`.
    pub(super) async fn replace_damaged_replica(
        self: &Arc<Self>,
        group: GroupId,
    ) -> Result<(), Refusal> {
        if let Some(replica) = self.get_stored_replica(group)
            && let Some(damage) = replica.store.get_damage()
        {
            replica.shut_down().await;
            (self
                .replace_directory(&replica.directory, damage.cause)
                .await)
                .inspect_err(|error| self.report_failure(format!("group {group}: {error}")))?;
            self.check_storage(group)?;
        }
        Ok(())
    }

    /// Moves the damaged replica in `directory` to the damaged directory, and creates its empty
    /// replacement if that can take part in a cold start. Otherwise a leader creates one.
    ///
    /// After a transient error this continues in the background, and [`Self::check_storage`] fails meanwhile.
    pub(super) async fn replace_directory(
        self: &Arc<Self>,
        directory: &Path,
        cause: String,
    ) -> Result<(), StoreError> {
        let mut replacement = Replacement {
            directory: directory.to_owned(),
            cause: Some(cause),
            identity: None,
        };
        let result = self.advance_replacement(&mut replacement).await;
        match (result, self.parse_group(directory)) {
            (Err(error), Some(group)) if error.may_be_transient() => {
                tracing::error!(%group, %error, "cannot replace a damaged replica yet");
                self.peers.mark_cluster_seen();
                (self.disk.pending_replacements.write()).insert(group, error.to_string());
                (self.replicas.write()).retain(|_, replica| replica.directory != directory);
                self.spawn_replacement(group, replacement);
                Ok(())
            }
            (result, _) => result,
        }
    }

    /// Finishes `replacement` as soon as no transient error prevents that.
    fn spawn_replacement(self: &Arc<Self>, group: GroupId, mut replacement: Replacement) {
        let host = self.clone();
        self.spawn_task(async move {
            loop {
                let attempt = async {
                    probe_disk(&host, &host.replicas_directory, compute_opening_size(0)).await?;
                    let _guard = host.replica_set_lock.lock().await;
                    host.advance_replacement(&mut replacement).await
                };
                match attempt.await {
                    Ok(()) => return drop(host.disk.pending_replacements.write().remove(&group)),
                    Err(error) if error.may_be_transient() => {
                        tokio::time::sleep(POLL_INTERVAL).await
                    }
                    Err(error) => return host.report_failure(format!("group {group}: {error}")),
                }
            }
        });
    }

    /// Runs the steps that `replacement` has not finished. The caller holds `replica_set_lock`.
    async fn advance_replacement(
        self: &Arc<Self>,
        replacement: &mut Replacement,
    ) -> Result<(), StoreError> {
        self.check_directory_identity().await?;
        let directory = &*replacement.directory;
        let group = self.parse_group(directory);
        let parent = self.config.directory.join(DAMAGED_DIRECTORY);
        let target = parent.join(directory.file_name().unwrap_or_default());
        if let Some(cause) = &replacement.cause
            && (directory.try_exists()).map_err(StoreError::for_path(directory))?
        {
            // This write fails if the cause is the whole device. The replica may then be intact.
            write_file(&directory.join(CAUSE_FILE), cause).await?;
            // A coordinator of format 1 would take the replacement for a voter that has its log.
            replacement.identity = ReplicaIdentity::for_replacement(directory)
                .filter(|_| self.client.get_active_format() >= FormatVersion::V2);
            create_directory(&parent).await?;
            // A failing disk must not fill up, so only the first and the latest copy of a group are kept.
            let earlier_copies = (self.list_damaged_copies(group)?.into_iter())
                .sorted_by_cached_key(|path| path.metadata().and_then(|data| data.modified()).ok());
            for path in earlier_copies.skip(1) {
                remove_directory(&path).await;
            }
            move_directory(directory, &target).await?;
        }
        if let Some(cause) = replacement.cause.take() {
            tracing::error!(directory = %target.display(), cause, "moved a damaged replica; it will be rebuilt");
            if let Some(group) = group {
                (self.replicas.write()).retain(|_, replica| replica.directory != directory);
                self.track_rebuild(group, target, cause);
            }
        }
        if let Some(identity) = replacement.identity.clone()
            && self.get_stored_replica(identity.group).is_none()
        {
            self.create_replica(identity).await?;
        }
        Ok(())
    }

    fn list_damaged_copies(&self, group: Option<GroupId>) -> Result<Vec<PathBuf>, StoreError> {
        let mut paths = list_directory(&self.config.directory.join(DAMAGED_DIRECTORY))?;
        paths.retain(|path| self.parse_group(path) == group);
        Ok(paths)
    }

    /// Fails if the replica of `group` must be rebuilt, and would not fit beside its damaged copies.
    /// A full disk would stop the node's other replicas too, and the copies would never be deleted.
    pub(super) async fn check_rebuild_space(&self, group: GroupId) -> Result<(), Refusal> {
        let copies = self.list_damaged_copies(Some(group))?;
        if copies.is_empty() {
            return Ok(());
        }
        if let Some(replica) = self.get_stored_replica(group)
            && replica.store.get_view().get_applied_index() > 0
        {
            return Ok(());
        }
        let sizes = (copies.into_iter()).map(|path| measure_tables(&path.join(STORE_DIRECTORY)));
        let required_size = run_blocking(|| sizes.max().unwrap_or(0)).await;
        let usage = rustix::fs::statvfs(&self.config.directory).map_err(Refusal::from_transient)?;
        let free_size = usage.f_bavail.saturating_mul(usage.f_frsize);
        if free_size < required_size {
            let reason = format!(
                "rebuilding the replica of group {group} needs {required_size} bytes, but only {free_size} are free"
            );
            tracing::warn!(reason, "refusing a replica");
            return Err(Refusal::Rejected(reason));
        }
        Ok(())
    }

    /// Continues to track the damaged replicas that an earlier process moved.
    pub(super) fn resume_rebuilds(self: &Arc<Self>) -> Result<(), StoreError> {
        for path in list_directory(&self.config.directory.join(DAMAGED_DIRECTORY))? {
            if let Some(group) = self.parse_group(&path) {
                let cause = read_file(&path.join(CAUSE_FILE)).ok().flatten();
                let cause = cause.unwrap_or_else(|| format!("{} is damaged", path.display()));
                self.track_rebuild(group, path, cause);
            }
        }
        Ok(())
    }

    /// Returns the group that the name of the replica directory `path` starts with.
    pub(super) fn parse_group(&self, path: &Path) -> Option<GroupId> {
        let name = path.file_stem()?;
        (self.client.list_groups()).find(|group| *name == *group.to_string())
    }

    fn track_rebuild(self: &Arc<Self>, group: GroupId, directory: PathBuf, cause: String) {
        self.peers.mark_cluster_seen();
        self.rebuild_causes.write().insert(group, cause);
        let host = self.clone();
        self.spawn_task(async move {
            while !host.is_group_whole(group).await {
                if let Ok(replica) = host.get_replica(group)
                    && is_rebuilt(&replica).await
                {
                    host.rebuild_causes.write().remove(&group);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            host.rebuild_causes.write().remove(&group);
            remove_directory(&directory).await;
            tracing::info!(%group, "deleted a damaged replica, because its group is whole");
        });
    }

    /// Whether `group` has all its voters, and each runs an intact replica that has been compared.
    async fn is_group_whole(&self, group: GroupId) -> bool {
        let Some(leader) = self
            .client
            .discovery
            .find_leader(group, POLL_INTERVAL)
            .await
        else {
            return false;
        };
        let report = self.peers.inspect_peer(leader, group, &[]).await;
        let Some(leader) = report.and_then(|report| report.replica) else {
            return false;
        };
        let voters = collect_voters(&leader.log.effective);
        let reports = self.peers.inspect_instances(group, &voters).await;
        leader.is_leader()
            && leader.log.preceding.is_none()
            && reports.len() == voters.len().max(self.voter_count)
            && (reports.values()).all(|report| report.is_intact_voter() && !report.needs_comparison)
    }
}

async fn is_rebuilt(replica: &Replica) -> bool {
    (replica.get_report().await).is_ok_and(|report| report.is_intact_voter())
}

async fn remove_directory(directory: &Path) {
    if let Err(error) = tokio::fs::remove_dir_all(directory).await
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!(directory = %directory.display(), %error, "cannot delete a damaged replica");
    }
}
