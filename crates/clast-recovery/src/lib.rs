//! Disaster recovery: restores the Raft groups that have lost their quorum.
//!
//! It runs in the operator's process with a gateway's bundle, and registers no session. Every step
//! is idempotent and a restored group stays closed until the last one, so a recovery that is
//! interrupted, or that stops because of missing data, is continued by running it again.
//!
//! | Module | Job |
//! |---|---|
//! | `survey` | Asks the nodes about their replicas |
//! | `slot_files`, `volumes` | List and audit the slot files, and commit the volume entries |
//! | `reconcile`, `runs`, `coverage`, `matrix`, `holders` | Derive one volume's entry from its files. No I/O |
//! | `catalog` | Finds released ranges and manifest copies, and inserts the copies |
//! | `checkpoints` | Stores the results of that scan in a serving gateway, and restores shards from them |
//! | `conflicts`, `withdrawals` | Keep both contents of a key that was written twice, and close the withdrawn one |
//! | `reindexing` | Rebuilds the time indices that were unreadable, in a serving gateway |
//! | `objects` | Checks the manifests against the volume table |
//! | `revocations` | Keeps revoked nodes out, and restores their revocations |
//! | `restriction_delivery`, `restrictions` | Copy removals, key revocations and withdrawals to the nodes, and restore them |
//! | `tag_secrets` | Stops a recovery whose bundle cannot verify the newest volumes |
//! | `voters` | Waits for the new voters of a restored group |
//! | `reconciler`, `adoption` | Repeat these steps in a serving gateway, for slot files that return later |
//! | `rollback` | Detects groups that have a quorum, but are older than the slot files |
//! | `volume_marks` | Detects an old `cluster` group while the holders of the newer volumes are absent |
//! | `finalization` | Ends the wait for those files at the operator's request |

mod adoption;
mod catalog;
mod checkpoints;
mod conflicts;
mod coverage;
mod finalization;
mod holders;
mod layout;
mod manifests;
mod matrix;
mod objects;
mod reconcile;
mod reconciler;
mod reindexing;
mod releases;
mod replaced_copies;
mod report;
mod restriction_delivery;
mod restrictions;
mod revocations;
mod rollback;
mod runs;
mod slot_files;
mod survey;
mod tag_secrets;
mod volume_marks;
mod volumes;
mod voters;
mod wait_reasons;
mod withdrawals;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use clast_common::retry::retry_while;
use clast_metadata::{
    MetadataClient, MetadataError, NodeCount, OPEN_SHARD_EPOCH, SuspendedAccess, UpdateSecurity,
    encode_recovery_start,
};
use clast_planner::Membership;
use clast_planner::epochs::MAX_RECOVERY_EPOCH;
use clast_raft::{ClusterSurvey, GroupId, RaftClient, RaftError};
pub use clast_raft::{GroupAssessment, QuorumState};
use clast_rpc::{Bundle, Client, FormatVersion, GatewayKeys, Peer, TransportConfig};
use clast_runtime::admission::Admission;
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::{
    ClusterHandle, ConnectError, activate_format, get_gateway_keys, get_peer,
};
use clast_runtime::damage::DamageReporter;
use clast_runtime::names::format_names;
use clast_runtime::peers::PeerHealth;
use clast_runtime::worker::TaskGroup;
use clast_stripes::read::{ReadConfig, Reader};
use clast_waveform::marks::list_undecided_marks;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, timeout};

use self::catalog::ScanScope;
pub use self::checkpoints::CheckpointBuilder;
pub use self::conflicts::describe_key_conflicts;
pub use self::finalization::{FinalizationError, FinalizationRequest, VolumeFinalizer};
pub use self::reconciler::create_reconciler;
use self::report::describe_suspended_access;
pub use self::report::{GroupPlan, Losses, ObjectName, RecoveryPlan, RecoveryReport, VolumeRange};
pub use self::restriction_delivery::RestrictionSender;
use self::restrictions::Restrictions;
pub use self::restrictions::create_withdrawal_collector;
pub use self::revocations::create_revocation_collector;
pub use self::rollback::HistoryChecker;
use self::rollback::{TailAction, examine_tails};
use self::survey::survey_nodes;
pub use self::volume_marks::{check_volume_marks, create_mark_sender};
use self::voters::{VoterProgress, wait_for_voters};
pub use self::wait_reasons::{WaitReasons, describe_unreconciled_volumes};

/// How long a group may lack a leader, or lack voters without having a learner, before the recovery fails.
const GROUP_TIMEOUT: Duration = Duration::from_secs(180);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Why a recovery did not run to its end.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// The seeds lead to no node of an existing cluster.
    #[error("no node of an existing cluster answered; check the seeds and the bundle")]
    NoCluster,
    /// There is nothing to recover, unless the listed absent nodes show otherwise.
    #[error(
        "every Raft group still has a quorum of voters, and no manifest copy shows that one is old, so there is nothing to recover{}",
        describe_absent_nodes(.0)
    )]
    HasQuorum(Vec<String>),
    /// The open `cluster` group cannot record which volumes must be scanned again.
    #[error(
        "the keys in unreadable volumes could not return before format 2 is active; see `clast cluster format --help`"
    )]
    InactiveFormat,
    /// The bundle lacks the secret of a tag key that is in use.
    #[error(
        "the tag key was rotated, so this bundle cannot verify the newest volumes; repeat the command with a gateway bundle issued with --secret-generation {secret_generation}"
    )]
    OutdatedBundle {
        /// The generation of that key's secret.
        secret_generation: u16,
    },
    /// No range of write epochs is left.
    #[error("the cluster has used all {MAX_RECOVERY_EPOCH} recovery epochs")]
    EpochsExhausted,
    /// A group did not become usable.
    #[error("group {0} did not get a leader and its voters within {GROUP_TIMEOUT:?}")]
    Timeout(GroupId),
    /// The bundle is not a gateway's.
    #[error(transparent)]
    Connect(#[from] ConnectError),
    /// A node failed during the restore of a group.
    #[error(transparent)]
    Raft(#[from] RaftError),
    /// A restored group failed.
    #[error(transparent)]
    Metadata(#[from] MetadataError),
}

/// How a recovery reaches the cluster.
#[derive(Clone, Debug)]
pub struct RecoveryConfig {
    /// The credentials, which must have been issued for the gateway role.
    pub bundle: Bundle,
    /// Addresses of nodes through which the cluster is discovered.
    pub seeds: Vec<SocketAddr>,
    /// The settings of connections to nodes.
    pub transport: TransportConfig,
}

/// The operator's choices.
pub struct RecoveryOptions {
    /// Opens the groups even if data is missing.
    pub accept_data_loss: bool,
    /// Opens the groups even if only absent nodes may know that a file is withdrawn.
    pub accept_lost_withdrawals: bool,
    /// Saves reading one slot of every volume that matches its entry, if only `cluster` is restored. Off by default, because
    /// a missed release shows as undecodable data for a while; use it if the survivor is known to
    /// be current. See journal/disaster-recovery.md.
    pub skip_release_scan: bool,
    /// Scans the records that checkpoints cover too, which also compares their copies with the open
    /// shards. Off by default, because that takes time for every file of the archive; use it if an open
    /// shard may be from a backup. See journal/checkpoints.md.
    pub ignore_checkpoints: bool,
}

/// A surveyed cluster.
pub struct Recovery {
    config: RecoveryConfig,
    keys: GatewayKeys,
    raft: RaftClient,
    survey: ClusterSurvey,
    /// Present once the `cluster` group has a leader.
    cluster: Option<Arc<ClusterHandle>>,
    /// The proof that the metadata is older than the slot files.
    lost_history: Option<String>,
}

impl Recovery {
    /// Surveys the nodes that the seeds of `config` lead to. Changes nothing. If it finds no other
    /// reason for a recovery, it reads every manifest copy, and passes that step to `report_step`.
    pub async fn survey_cluster(
        config: RecoveryConfig,
        report_step: impl Fn(&str),
    ) -> Result<Self, RecoveryError> {
        let keys = get_gateway_keys(&config.bundle)?.clone();
        activate_format(&config.bundle, FormatVersion::OLDEST_RUNNING)?;
        let tolerance = config.bundle.parameters().profile.tolerance();
        let create_clients = || {
            let rpc = Client::new(&config.bundle, config.transport);
            (
                rpc.clone(),
                RaftClient::new(rpc, &config.bundle, config.seeds.clone(), None),
            )
        };
        let (rpc, mut raft) = create_clients();
        let mut survey = survey_nodes(&raft, Vec::new(), tolerance).await;
        let peers = list_peers(&survey);
        if revocations::collect_revocations(&rpc, &config.bundle, &peers).await {
            // The first client may still have a connection to a revoked node, or its answers.
            (_, raft) = create_clients();
            survey = survey_nodes(&raft, peers, tolerance).await;
        }
        if !survey.has_cluster() {
            return Err(RecoveryError::NoCluster);
        }
        let mut recovery = Self {
            config,
            keys,
            raft,
            survey,
            cluster: None,
            lost_history: None,
        };
        if recovery.get_quorum_state(GroupId::Cluster) == QuorumState::Lost {
            return Ok(recovery);
        }
        let cluster = recovery.connect_to_cluster().await?;
        recovery.wait_for_restart_checks(&cluster).await?;
        let mut closed_groups = recovery.list_unfinished_groups().await?;
        let groups = recovery.raft.list_groups();
        closed_groups
            .extend(groups.filter(|&group| recovery.get_quorum_state(group) == QuorumState::Lost));
        recovery.lost_history = recovery
            .prove_lost_history(&cluster, &closed_groups, TailAction::Leave)
            .await?;
        if recovery.lost_history.is_none() && closed_groups.is_empty() {
            report_step("comparing the manifest copies in all volumes with the catalog");
            let (epochs, mut holes, mut report) = Default::default();
            let reader = create_reader(&cluster);
            recovery.lost_history = catalog::scan_volumes(
                &cluster,
                reader,
                &epochs,
                ScanScope::AllRecords,
                &mut holes,
                &mut report,
            )
            .await?;
        }
        Ok(recovery)
    }

    /// Returns what [`Self::run`] would do, or [`RecoveryError::HasQuorum`] if that is nothing.
    pub async fn plan_recovery(&self) -> Result<RecoveryPlan, RecoveryError> {
        let unfinished_groups = self.list_unfinished_groups().await?;
        let groups = Vec::from_iter(self.raft.list_groups().map(|group| GroupPlan {
            name: group.to_string(),
            assessment: self.survey.assess_group(group),
            is_unfinished: unfinished_groups.contains(&group),
        }));
        if self.lost_history.is_none() && !groups.iter().any(GroupPlan::needs_recovery) {
            let absent_nodes =
                (self.cluster.as_deref()).map(|cluster| self.list_unreachable_nodes(cluster));
            return Err(RecoveryError::HasQuorum(absent_nodes.unwrap_or_default()));
        }
        let nodes = self.survey.list_nodes().into_iter();
        let reachable_nodes = nodes.map(|node| node.name).collect();
        Ok(RecoveryPlan {
            reachable_nodes,
            lost_history: self.lost_history.clone(),
            groups,
        })
    }

    /// Restores and reconciles the groups. `report_step` receives each step as it starts.
    pub async fn run(
        mut self,
        options: RecoveryOptions,
        report_step: impl Fn(&str),
    ) -> Result<RecoveryReport, RecoveryError> {
        let mut report = RecoveryReport::default();
        // The second attempt has no open group, so it finds no proof.
        loop {
            report_step("restoring the Raft groups");
            if self.lost_history.is_some() {
                self.stop_groups().await?;
                report.lost_history = self.lost_history.take();
            }
            self.lost_history = self
                .attempt_recovery(&options, &mut report, &report_step)
                .await?;
            if self.lost_history.is_none() {
                return Ok(report);
            }
            report.losses = Losses::default();
            report.aborted_uploads.clear();
        }
    }

    /// Restores and reconciles the lost groups. Ends early with a description of the proof, if a group
    /// that has a quorum turns out to be older than the slot files.
    async fn attempt_recovery(
        &mut self,
        options: &RecoveryOptions,
        report: &mut RecoveryReport,
        report_step: &impl Fn(&str),
    ) -> Result<Option<String>, RecoveryError> {
        let restores_cluster = self.get_quorum_state(GroupId::Cluster) == QuorumState::Lost;
        let (cluster, epochs) = self.restore_groups().await?;
        let metadata = &cluster.metadata;
        report.recovered_groups = epochs.keys().map(GroupId::to_string).collect();
        report.unreachable_nodes = self.list_unreachable_nodes(&cluster);
        retry_request(|| metadata.end_sessions()).await?;
        let closed_groups = Vec::from_iter(epochs.keys().copied());
        let proof = self
            .prove_lost_history(&cluster, &closed_groups, TailAction::Commit)
            .await?;
        if proof.is_some() {
            return Ok(proof);
        }

        let cluster_epoch = epochs.get(&GroupId::Cluster).copied();
        let certifier = Certifier::default();
        let mut restrictions = Restrictions::default();
        let mut holes = if let Some(epoch) = cluster_epoch {
            report_step("reconciling the volume table with the slot files");
            restrictions = Restrictions::collect(&cluster, &list_peers(&self.survey)).await;
            (restrictions.restore_removals_and_revocations(&cluster, epoch)).await?;
            retry_request(|| metadata.restore_nodes(epoch, self.survey.list_nodes())).await?;
            tag_secrets::check_unlisted_volumes(&cluster).await?;
            report.suspended = retry_request(|| metadata.suspend_access(epoch)).await?;
            withdrawals::restore_withdrawals(metadata).await?;
            volumes::restore_volumes(&cluster, &certifier, epoch, report).await?
        } else {
            volumes::find_irrecoverable_holes(&cluster, &certifier).await?
        };
        let scan_epochs = self.add_incomplete_shards(epochs.clone());
        // An open shard that is as old as the survivor lacks only copies that the survivor lacked too.
        // What an earlier run has added to the volume table is unknown.
        let is_partial = options.skip_release_scan && restores_cluster && scan_epochs.len() == 1;
        let scope = if is_partial {
            ScanScope::Volumes(&report.updated_volumes | &report.added_volumes)
        } else if cluster_epoch.is_some() || options.ignore_checkpoints {
            // A restored `cluster` lacks releases, which only the audits find.
            ScanScope::AllRecords
        } else {
            ScanScope::AfterCheckpoints
        };
        report_step("scanning the volumes for manifest copies and released ranges");
        let reader = create_reader(&cluster);
        let proof =
            catalog::scan_volumes(&cluster, reader, &scan_epochs, scope, &mut holes, report)
                .await?;
        if proof.is_some() {
            return Ok(proof);
        }
        report_step("checking the objects against the volume table");
        objects::check_objects(&cluster, &epochs, &mut holes, &mut restrictions, report).await?;
        restrictions.restore_withdrawals(&cluster).await?;
        withdrawals::propagate_withdrawals(metadata, &epochs).await?;
        let view = retry_request(|| cluster.refresh_view()).await?;
        report.waveform_marks = list_undecided_marks(&view);
        let member_count = restrictions.node_count.map_or(0, NodeCount::count_members);
        report.absent_node_count = (self.list_unreachable_nodes(&cluster).len())
            .max(member_count.saturating_sub(self.survey.list_nodes().len()));
        // An open `cluster` group has every volume and withdrawal, and an open shard every key of its own.
        report.may_lack_volumes = cluster_epoch.is_some()
            && epochs.len() > 1
            && withdrawals::may_lack_volumes(
                cluster.profile,
                report.absent_node_count + restrictions.failed_listing_count,
                report.unknown_holder_count,
            );
        report.may_lack_withdrawals = report.may_lack_volumes;
        if ((report.may_lack_volumes || !report.losses.is_empty()) && !options.accept_data_loss)
            || (report.may_lack_withdrawals && !options.accept_lost_withdrawals)
        {
            return Ok(None);
        }

        report_step("waiting for the new voters, then opening the groups");
        let unread_ranges = report.losses.unreadable_ranges.iter();
        (report.unreconciled_volumes).extend(unread_ranges.map(|range| range.volume));
        if let Some(epoch) = cluster_epoch {
            volumes::finalize_volumes(&cluster, epoch, &holes, report).await?;
        } else if cluster.rpc.get_active_format() >= FormatVersion::V2 {
            for &volume in &report.unreconciled_volumes {
                retry_request(|| metadata.mark_volume_unreconciled(volume)).await?;
            }
        } else if !report.unreconciled_volumes.is_empty() {
            return Err(RecoveryError::InactiveFormat);
        }
        for &group in epochs.keys() {
            wait_for_voters(group, || self.assess_voters(&cluster, group)).await?;
        }
        // No later run has a report, so a kill after the opening must not lose this part of it.
        if report.suspended != SuspendedAccess::default() {
            report_step(&describe_suspended_access(&report.suspended));
        }
        // `cluster` opens last, so that a run that continues this one reports the suspended access too.
        for (&group, &epoch) in epochs.iter().rev() {
            retry_request(|| metadata.finish_recovery(group, epoch)).await?;
        }
        let revocations = self.config.bundle.revocations().list_revocations();
        if cluster_epoch.is_some() && !revocations.is_empty() {
            let build_update = || UpdateSecurity::RevokeCertificates(revocations.clone());
            retry_request(|| metadata.update_security(build_update())).await?;
        }
        report.is_complete = true;
        Ok(None)
    }

    /// Adds the open shards that may still lack keys since an earlier recovery. Only `cluster` records
    /// which volumes await their scan, so its restore needs a scan of all.
    fn add_incomplete_shards(&self, mut epochs: BTreeMap<GroupId, u32>) -> BTreeMap<GroupId, u32> {
        for group in self.raft.list_groups() {
            if epochs.contains_key(&GroupId::Cluster) && self.survey.has_been_restored(group) {
                epochs.entry(group).or_insert(OPEN_SHARD_EPOCH);
            }
        }
        epochs
    }

    /// A node that has just started shows no file yet, so it would hide the proof of a lost history.
    async fn wait_for_restart_checks(&self, cluster: &ClusterHandle) -> Result<(), MetadataError> {
        let (view, members) = (cluster.get_view(), self.survey.list_nodes());
        let nodes = (members.iter()).filter_map(|member| view.topology().find_node(&member.name));
        slot_files::list_slot_files(cluster, nodes.collect(), &|_| false).await;
        retry_request(|| cluster.refresh_view()).await.map(drop)
    }

    /// Lists the groups that have a quorum and an unfinished recovery.
    async fn list_unfinished_groups(&self) -> Result<Vec<GroupId>, MetadataError> {
        let mut groups = Vec::new();
        for group in self.raft.list_groups() {
            if let Some(cluster) = &self.cluster
                && self.get_quorum_state(group) != QuorumState::Lost
                && (retry_request(|| cluster.metadata.get_recovery_epoch(group)).await?).is_some()
            {
                groups.push(group);
            }
        }
        Ok(groups)
    }

    /// Returns a description of the proof that an open group is old, if the positions of the shards or
    /// the headers and tails of the slot files give one. The other groups are `closed_groups`.
    async fn prove_lost_history(
        &self,
        cluster: &ClusterHandle,
        closed_groups: &[GroupId],
        tail_action: TailAction,
    ) -> Result<Option<String>, MetadataError> {
        let shards = 0..self.raft.get_catalog_shard_count();
        let (closed_shards, open_shards): (BTreeSet<_>, BTreeSet<_>) =
            shards.partition(|&shard| closed_groups.contains(&GroupId::Catalog(shard)));
        let proof =
            retry_request(|| cluster.metadata.find_outdated_shard(open_shards.clone())).await?;
        if proof.is_some() || closed_groups.contains(&GroupId::Cluster) {
            return Ok(proof);
        }
        if let Some(proof) = volume_marks::compare_volume_marks(cluster).await? {
            return Ok(Some(proof));
        }
        retry_request(|| examine_tails(cluster, &closed_shards, tail_action)).await
    }

    /// Ends the quorum of every open group, so that this run or a later one restores all of them.
    async fn stop_groups(&mut self) -> Result<(), RecoveryError> {
        self.repeat_survey().await;
        let unfinished_groups = self.list_unfinished_groups().await?;
        let mut groups = Vec::from_iter(self.raft.list_groups());
        groups.retain(|group| !unfinished_groups.contains(group));
        self.cluster = None;
        (self
            .survey
            .fence_groups(&groups, self.get_next_epoch()?, &self.keys))
        .await?;
        self.repeat_survey().await;
        Ok(())
    }

    async fn repeat_survey(&mut self) {
        let tolerance = self.config.bundle.parameters().profile.tolerance();
        self.survey = survey_nodes(&self.raft, list_peers(&self.survey), tolerance).await;
    }

    fn get_next_epoch(&self) -> Result<u32, RecoveryError> {
        Some(self.survey.get_next_epoch()?)
            .filter(|&epoch| epoch <= MAX_RECOVERY_EPOCH)
            .ok_or(RecoveryError::EpochsExhausted)
    }

    fn get_quorum_state(&self, group: GroupId) -> QuorumState {
        self.survey.assess_group(group).quorum
    }

    async fn restore_if_lost(&self, group: GroupId, epoch: u32) -> Result<(), RaftError> {
        if self.get_quorum_state(group) != QuorumState::Lost {
            return Ok(());
        }
        let command = encode_recovery_start(group, epoch);
        (self.survey.restore_group(group, epoch, &self.keys, command)).await
    }

    /// Gives every lost group a leader, and returns the epoch of each unfinished recovery.
    async fn restore_groups(
        &mut self,
    ) -> Result<(Arc<ClusterHandle>, BTreeMap<GroupId, u32>), RecoveryError> {
        let next_epoch = self.get_next_epoch()?;
        self.restore_if_lost(GroupId::Cluster, next_epoch).await?;
        // The node table may lead to survivors of a shard that the seeds did not.
        let cluster = self.connect_to_cluster().await?;
        let mut epochs = BTreeMap::new();
        for group in self.raft.list_groups() {
            if group != GroupId::Cluster {
                self.restore_if_lost(group, next_epoch).await?;
            }
            let epoch = retry_request(|| cluster.metadata.get_recovery_epoch(group)).await?;
            epochs.extend(epoch.map(|epoch| (group, epoch)));
        }
        Ok((cluster, epochs))
    }

    /// Loads the state of the `cluster` group, and extends the survey to its node table.
    async fn connect_to_cluster(&mut self) -> Result<Arc<ClusterHandle>, RecoveryError> {
        if let Some(cluster) = &self.cluster {
            return Ok(cluster.clone());
        }
        let seeds = Vec::from_iter(self.survey.list_nodes().iter().map(|node| node.address));
        let (bundle, transport) = (&self.config.bundle, self.config.transport);
        let join = timeout(
            GROUP_TIMEOUT,
            ClusterHandle::connect(bundle, seeds, None, transport, MetadataClient::for_recovery),
        );
        let cluster = join
            .await
            .map_err(|_| RecoveryError::Timeout(GroupId::Cluster))??;
        tag_secrets::check_recorded_key(&cluster)?;
        let view = cluster.get_view();
        let members =
            (view.topology().nodes()).filter(|node| node.membership != Membership::Removed);
        self.survey = survey_nodes(
            &self.raft,
            members.map(get_peer).collect(),
            cluster.profile.tolerance(),
        )
        .await;
        Ok(self.cluster.insert(Arc::new(cluster)).clone())
    }

    fn list_unreachable_nodes(&self, cluster: &ClusterHandle) -> Vec<String> {
        let (view, reachable) = (cluster.get_view(), self.survey.list_nodes());
        (view.topology().nodes())
            .filter(|node| node.membership != Membership::Removed)
            .filter(|node| {
                reachable
                    .binary_search_by_key(&&node.name, |node| &node.name)
                    .is_err()
            })
            .map(|node| node.name.clone())
            .collect()
    }

    /// Compares the voters of `group` with the number that the reachable nodes allow.
    async fn assess_voters(&self, cluster: &ClusterHandle, group: GroupId) -> VoterProgress {
        let (view, raft) = (cluster.get_view(), cluster.metadata.raft());
        let candidates = self.survey.list_nodes().into_iter().filter(|node| {
            let entry = view.topology().find_node(&node.name);
            self.survey.can_host_replica(&node.name, group)
                && entry.is_some_and(|entry| entry.is_writable())
        });
        let expected_count = candidates.count().min(cluster.profile.voter_count());
        if raft.describe_groups().await.iter().any(|description| {
            description.group == group
                && description.leader.is_some()
                && description.voters.len() >= expected_count
        }) {
            VoterProgress::Complete
        } else if raft.has_reachable_learner(group).await {
            VoterProgress::CatchingUp
        } else {
            VoterProgress::Stalled
        }
    }
}

fn describe_absent_nodes(names: &[String]) -> String {
    format_names(names).map_or(String::new(), |names| {
        format!(" so far. If a backup was restored, start these nodes and run the command again, because their slot files were not examined: {names}")
    })
}

fn list_peers(survey: &ClusterSurvey) -> Vec<Peer> {
    let nodes = survey.list_nodes().into_iter();
    nodes
        .map(|node| Peer::new(node.name.as_str(), node.address))
        .collect()
}

/// Repeats `request` through the elections and membership changes of a restored group.
async fn retry_request<T, F>(request: impl Fn() -> F) -> Result<T, MetadataError>
where
    F: Future<Output = Result<T, MetadataError>>,
{
    let deadline = Instant::now() + GROUP_TIMEOUT;
    retry_while(RETRY_DELAY, request, |error| {
        matches!(error, MetadataError::Unavailable(_)) && Instant::now() < deadline
    })
    .await
}

/// Returns a reader without a cache, whose damage reports and metrics are dropped.
fn create_reader(cluster: &Arc<ClusterHandle>) -> Reader {
    let (tasks, (damage_reporter, _)) = (TaskGroup::default(), DamageReporter::create_queue());
    Reader::new(
        cluster.clone(),
        &ReadConfig::default(),
        Admission::new(ReadConfig::default().compute_memory_limits()),
        PeerHealth::new(cluster, tasks.clone()),
        damage_reporter,
        &tasks,
        &mut Registry::default(),
    )
}
