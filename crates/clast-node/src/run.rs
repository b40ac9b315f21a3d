//! The life cycle of a node process.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clast_common::retry::sleep_with_jitter;
use clast_metadata::{
    ExpectedSlot, ExpectedSlotState, MetadataClient, MetadataError, NodeRegistration, Rejection,
};
use clast_planner::{SlotFileId, WriteEpoch};
use clast_protocol::{AddRevocations, ExchangeTraffic, ProbeFormats};
use clast_raft::{HostError, RaftClient, RaftHost};
use clast_rpc::{Bundle, Client, CredentialError, Role, Router, TransportConfig};
use tokio::net::TcpListener;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::disks::{follow_disks, maintain_disk_list, open_remaining_directories};
use crate::history::check_data_ownership;
use crate::metadata::{LocationError, MetadataService};
use crate::released::deallocate_periodically;
use crate::shutdown::prepare_shutdown;
use crate::store::restrictions::register_restriction_handlers;
use crate::store::{Condition, Store};
use crate::{DirectoryError, SlotRequirement, StorageNode};

const REVOCATION_FILE_NAME: &str = "revocations.toml";
const REGISTRATION_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Bounds the search for another process of this node that precedes the start of the Raft host.
const NAME_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The range of the time for which a metadata store stays closed after its directory became unavailable.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(500);
const MAX_RESTART_DELAY: Duration = Duration::from_mins(10);
/// A node that gets no probe for this long asks whether it was retired.
const RETIREMENT_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The settings of a node process.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub bundle: Bundle,
    pub listen: SocketAddr,
    /// The address at which other processes reach this one. Defaults to the bound address.
    pub advertise: Option<SocketAddr>,
    pub seeds: Vec<SocketAddr>,
    /// Usually one per disk.
    pub data_directories: Vec<PathBuf>,
    /// Holds the Raft store. Defaults to one of the data directories.
    pub metadata_directory: Option<PathBuf>,
    /// The file in which the node lists its disks. It must be on none of them.
    pub disk_list_path: PathBuf,
    /// Whether this node may take part in creating a new cluster.
    pub may_bootstrap: bool,
    pub transport: TransportConfig,
    /// How long a voter may be down before a leader on this node replaces it.
    pub voter_replacement_delay: Duration,
}

/// Why a node could not start or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("bundle {name} was issued for a gateway, not for a node")]
    WrongRole { name: String },
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error(
        "cannot load the certificate revocations: {error}; replace {} with the file of that name \
         from another node, with mode 0600, and start this node again",
        path.display()
    )]
    Revocations {
        path: PathBuf,
        error: CredentialError,
    },
    #[error("node {name} is already running at {address}; stop that process first")]
    AlreadyRunning { name: String, address: SocketAddr },
    #[error("cannot listen on {address}: {error}")]
    Listen {
        address: SocketAddr,
        error: io::Error,
    },
    #[error("other processes cannot connect to {0}; set a specific advertised address")]
    UnspecifiedAddress(SocketAddr),
    #[error(transparent)]
    MetadataDirectory(#[from] LocationError),
    #[error("cannot start the threads of the metadata store")]
    Runtime(#[source] io::Error),
    #[error("metadata replica failed")]
    Raft(#[from] HostError),
    #[error("cluster refused to register this node")]
    Registration(#[from] MetadataError),
}

impl NodeError {
    /// Returns whether the node has been removed from its cluster, so that no restart can succeed.
    pub fn is_removal(&self) -> bool {
        matches!(
            self,
            Self::Registration(MetadataError::Rejected(Rejection::NodeRemoved))
        )
    }
}

/// Runs a node until `shutdown` is cancelled. Works on a current-thread runtime.
pub async fn run_node(config: NodeConfig, shutdown: CancellationToken) -> Result<(), NodeError> {
    let bundle = config.bundle.clone();
    if bundle.identity().role != Role::Node {
        let name = bundle.identity().name.clone();
        return Err(NodeError::WrongRole { name });
    }
    let client = Client::new(&bundle, config.transport);
    let raft = RaftClient::new(client.clone(), &bundle, config.seeds.clone(), None);
    // The directory locks also protect the Raft store, so they come first.
    let store = Store::new(&bundle, &config.data_directories)?;
    let opening = async {
        store.open_stamped_directories().await?;
        attach_revocation_file(&config, &store)?;
        open_remaining_directories(&config, &store, &raft).await?;
        attach_revocation_file(&config, &store)
    };
    match shutdown.run_until_cancelled(opening).await {
        Some(result) => result?,
        None => return Ok(()),
    }
    let node = StorageNode::with_store(bundle.clone(), client, store);

    // The Raft host tells its peers this address, which would divert a running node's messages.
    let name = bundle.identity().name.clone();
    // An election may need this node, so without a leader the check follows the start of its host.
    let running_node = match raft.has_cluster_leader().await {
        true => timeout(NAME_CHECK_TIMEOUT, raft.find_running_node(&name, None))
            .await
            .ok(),
        false => None,
    };
    if let Some(Ok(Some(address))) = running_node {
        return Err(NodeError::AlreadyRunning { name, address });
    }
    let needs_name_check = !matches!(running_node, Some(Ok(None)));
    let (listener, address) = bind_listener(&config)?;

    let (mut has_had_store, mut restart_delay) = (false, MIN_RESTART_DELAY);
    loop {
        let (service, router) =
            MetadataService::start(&config, &node, address, has_had_store).await?;
        let server = start_server(&config, &node, &service, router, &listener)?;
        tracing::info!(%address, "node is listening and waiting for the cluster");

        let (host, metadata) = (
            &service.host,
            MetadataClient::new(service.host.get_client()),
        );
        let membership = async {
            if needs_name_check {
                check_exclusive_name(metadata.raft(), &name, address).await?;
            }
            Ok(maintain_membership(&node, Some(host), &metadata, address).await?)
        };
        let final_result = tokio::select! {
            () = shutdown.cancelled() => {
                prepare_shutdown(&node, host, &metadata, address).await;
                Some(Ok(()))
            }
            () = service.stop_after_failure() => Some(Ok(())),
            () = service.reserve_space(&node) => Some(Ok(())),
            () = service.wait_for_returned_store(&config, &node, restart_delay) => None,
            () = follow_disks(&node, &service) => None,
            never = maintain_disk_list(&node, &config.disk_list_path) => match never {},
            Err(error) = membership => Some(Err(error)),
        };
        drop(server);
        if let Some(result) = final_result {
            drop(listener);
            service.shut_down().await;
            return result;
        }
        tracing::info!("restarting the metadata service, because a disk has returned");
        service.shut_down().await;
        attach_revocation_file(&config, &node.store)?;
        has_had_store = service.has_had_store();
        // Each restart closes the node's connections, so a disk that keeps failing must cause few.
        restart_delay = match host.has_opened_directory() {
            true => MIN_RESTART_DELAY,
            false => (2 * restart_delay).min(MAX_RESTART_DELAY),
        };
    }
}

/// Waits for a leader of `cluster`, and fails if another process than the one at `own_address` runs
/// the node `name`. A registration would supersede that process, and lose its slots.
async fn check_exclusive_name(
    raft: &RaftClient,
    name: &str,
    own_address: SocketAddr,
) -> Result<(), NodeError> {
    let mut failure_count = 0;
    loop {
        match raft.find_running_node(name, Some(own_address)).await {
            Ok(None) => return Ok(()),
            Ok(Some(address)) => {
                let name = name.to_owned();
                return Err(NodeError::AlreadyRunning { name, address });
            }
            Err(error) => delay_registration(&error, &mut failure_count).await,
        }
    }
}

async fn delay_registration(error: &impl std::error::Error, failure_count: &mut u64) {
    *failure_count += 1;
    if failure_count.is_power_of_two() {
        tracing::warn!(%error, failure_count, "cannot register yet; retrying");
    }
    sleep_with_jitter(REGISTRATION_RETRY_DELAY).await;
}

/// Serves the methods of `node` and of the Raft host, which are in `router`, on a duplicate of `listener`.
fn start_server(
    config: &NodeConfig,
    node: &Arc<StorageNode>,
    service: &MetadataService,
    mut router: Router,
    listener: &std::net::TcpListener,
) -> Result<AbortOnDropHandle<()>, NodeError> {
    let address = config.listen;
    let listener = (listener.try_clone().and_then(TcpListener::from_std))
        .map_err(|error| NodeError::Listen { address, error })?;
    AddRevocations::register_handler(&mut router, config.bundle.clone());
    ProbeFormats::register_handler(&mut router);
    ExchangeTraffic::register_handler(&mut router);
    register_restriction_handlers(&mut router, node);
    crate::disks::register_replacement_handler(&mut router, node.clone(), service.host.clone());
    node.register_methods(&mut router);
    *node.raft.write() = Some(service.host.get_client());
    let (bundle, shutdown) = (config.bundle.clone(), CancellationToken::new());
    let server = clast_rpc::serve(listener, bundle, config.transport, router, shutdown);
    Ok(AbortOnDropHandle::new(tokio::spawn(server)))
}

/// Runs a node of the simulation, which has no Raft host. `serve` receives `router` with the node's
/// methods added.
#[cfg(feature = "fault-injection")]
pub async fn run_simulated_node(
    node: Arc<StorageNode>,
    raft: RaftClient,
    address: SocketAddr,
    mut router: Router,
    serve: impl FnOnce(Router),
) -> Result<(), MetadataError> {
    ProbeFormats::register_handler(&mut router);
    register_restriction_handlers(&mut router, &node);
    node.register_methods(&mut router);
    *node.raft.write() = Some(raft.clone());
    serve(router);
    maintain_membership(&node, None, &MetadataClient::new(raft), address).await
}

/// Joins the cluster and runs a member's periodic tasks. Only a simulated node has no `host`.
async fn maintain_membership(
    node: &Arc<StorageNode>,
    host: Option<&RaftHost>,
    metadata: &MetadataClient,
    address: SocketAddr,
) -> Result<(), MetadataError> {
    join_cluster(node, host, metadata, address).await?;
    tokio::select! {
        never = deallocate_periodically(node, metadata) => match never {},
        result = maintain_registration(node, host, metadata, address) => result,
    }
}

/// Loads and uses the file of the open data directory that has one, otherwise of the first, and its
/// copy beside the disk list.
fn attach_revocation_file(config: &NodeConfig, store: &Store) -> Result<(), NodeError> {
    let directories = store.list_directories().into_iter();
    let paths = directories.map(|directory| directory.join(REVOCATION_FILE_NAME));
    let path = paths.min_by_key(|path| !path.exists());
    let copy_path = config.disk_list_path.with_extension("revocations");
    (config
        .bundle
        .revocations()
        .attach_file_with_copy(path.clone(), copy_path))
    .map_err(|error| {
        let path = path.unwrap_or_default();
        NodeError::Revocations { path, error }
    })
}

/// Returns the listener and the address to advertise.
fn bind_listener(config: &NodeConfig) -> Result<(std::net::TcpListener, SocketAddr), NodeError> {
    let address = config.listen;
    let to_error = |error| NodeError::Listen { address, error };
    let listener = clast_rpc::bind_listener(address).map_err(to_error)?;
    let advertised = config
        .advertise
        .unwrap_or(listener.local_addr().map_err(to_error)?);
    if advertised.ip().is_unspecified() {
        return Err(NodeError::UnspecifiedAddress(advertised));
    }
    Ok((listener.into_std().map_err(to_error)?, advertised))
}

/// Joins the cluster again after a retirement during a long partition or pause, or after the end of
/// another process that had registered with the same certificate.
/// Fails once the node has been removed.
async fn maintain_registration(
    node: &Arc<StorageNode>,
    host: Option<&RaftHost>,
    metadata: &MetadataClient,
    address: SocketAddr,
) -> Result<(), MetadataError> {
    loop {
        tokio::time::sleep(RETIREMENT_CHECK_INTERVAL).await;
        let was_probed = node.was_probed.swap(false, Ordering::Relaxed);
        if !was_probed && metadata.needs_registration(address).await == Ok(true) {
            join_cluster(node, host, metadata, address).await?;
        }
    }
}

/// Registers the node and runs the restart check. Registration seals the node's volumes, so
/// nothing that its previous process acknowledged can be committed after the check.
async fn join_cluster(
    node: &Arc<StorageNode>,
    host: Option<&RaftHost>,
    metadata: &MetadataClient,
    address: SocketAddr,
) -> Result<(), MetadataError> {
    let mut failure_count = 0_u64;
    let (is_open, assignment) = loop {
        let attempt = async {
            if let Some(host) = host {
                check_data_ownership(host, metadata).await?;
            }
            (node.store).apply_disk_records(&metadata.list_own_disks().await?);
            node.store.reload_drains(metadata).await?;
            node.store.publish_directories();
            let usage = node.store.get_space_usage();
            let registration = NodeRegistration {
                address,
                capacity_bytes: usage.capacity,
                free_bytes: usage.free,
            };
            let is_open = is_cluster_open(metadata, address).await;
            let assignment = metadata.register_node(registration).await?;
            // A group that has never been restored was only electing a leader.
            let history = metadata.raft().get_history();
            let is_original = history.is_some_and(|history| history.recovery_epoch == 0);
            Ok((is_open || is_original, assignment))
        };
        match attempt.await {
            Err(error @ MetadataError::Unavailable(..)) => {
                delay_registration(&error, &mut failure_count).await;
            }
            result => break result?,
        }
    };
    if let Some(host) = host {
        host.record_membership().await;
    }
    let is_intact = |id| node.store.find_slot(id, Condition::Intact).is_ok();
    // A restored table can name files that were deleted after a move in the lost history.
    let (deferred, requirements): (Vec<_>, _) = (assignment.slots.iter())
        .filter(|slot| !is_ahead_of_table(node, slot))
        .filter_map(get_requirement)
        .partition(|required| !is_open && !is_intact(required.slot_file));
    node.check_slots(requirements).await;
    let lost_slots = node.store.list_lost_slots();
    tracing::info!(
        node = %assignment.node,
        slot_count = assignment.slots.len(),
        lost_slot_count = lost_slots.len(),
        "node is ready"
    );
    if !lost_slots.is_empty()
        && let Err(error) = metadata.mark_own_slots_lost(lost_slots).await
    {
        tracing::warn!(%error, "cannot report lost slots; the next probe will");
    }
    if !deferred.is_empty() {
        let files = deferred.iter().map(|required| required.slot_file);
        check_deferred_files(node, metadata, address, files.collect()).await?;
    }
    Ok(())
}

/// Whether the file of `slot` has a write epoch of a recovery that the volume table lacks. That table is from a backup or
/// an old survivor, and a recovery since then may have shortened the volume, so its length does not apply.
fn is_ahead_of_table(node: &StorageNode, slot: &ExpectedSlot) -> bool {
    let file = node.store.find_slot(slot.file, Condition::Intact);
    (file.ok().zip(slot.write_epochs.last())).is_some_and(|(file, (write_epoch, _))| {
        file.get_write_epoch().get_recovery_epoch() > write_epoch.get_recovery_epoch()
    })
}

/// Whether `cluster` answers a query that it refuses during a recovery.
async fn is_cluster_open(metadata: &MetadataClient, address: SocketAddr) -> bool {
    let result = metadata.needs_registration(address).await;
    !matches!(result, Err(MetadataError::Unavailable(..)))
}

/// Runs the restart check of the missing `files` once a recovery has reconciled the volume table.
async fn check_deferred_files(
    node: &Arc<StorageNode>,
    metadata: &MetadataClient,
    address: SocketAddr,
    files: HashSet<SlotFileId>,
) -> Result<(), MetadataError> {
    let mut slots = loop {
        if is_cluster_open(metadata, address).await {
            match metadata.get_own_slots().await {
                Err(MetadataError::Unavailable(..)) => {}
                result => break result?.slots,
            }
        }
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
    };
    slots.retain(|slot| slot.state == ExpectedSlotState::Active && files.contains(&slot.file));
    let requirements = slots.iter().filter_map(get_requirement);
    node.check_slots(requirements.collect()).await;
    Ok(())
}

/// Returns `None` for a staged slot, and a length of 0 if the volume is empty.
fn get_requirement(slot: &ExpectedSlot) -> Option<SlotRequirement> {
    let is_unreconciled = (slot.write_epochs.last())
        .is_some_and(|&(epoch, start)| epoch.is_reserved() && start == slot.committed_length);
    if slot.state == ExpectedSlotState::Staged {
        return None;
    }
    // A recovery marks the slot of a file that the lost history never created, or deleted after a move.
    let is_optional = slot.committed_length == 0 || slot.state == ExpectedSlotState::Lost;
    // The entry of an unreconciled volume may cover records that were never committed, and a short
    // file may have the only copy of others. So it must only exist, and the reconciler audits it.
    if is_unreconciled {
        return Some(SlotRequirement {
            slot_file: slot.file,
            length: 0,
            write_epoch: WriteEpoch::UNFINISHED,
            committed_length: 0,
            is_optional,
        });
    }
    // A recovery can keep a tail that most files lack, and lists it as their damage.
    let mut optional_ranges = slot.released.clone();
    optional_ranges.extend(slot.damaged.iter());
    // A volume that is released in full still needs its files, or it could never be reopened.
    let length = match optional_ranges.find_gaps(0..slot.committed_length).last() {
        Some(range) => range.end,
        None if slot.damaged.is_empty() => slot.committed_length,
        None => 0,
    };
    // A write epoch is committed before holders learn of it, so only one with records counts.
    let write_epoch = (slot.write_epochs.iter())
        .rfind(|&&(_, start)| start < length)
        .map_or(WriteEpoch::UNFINISHED, |&(write_epoch, _)| write_epoch);
    Some(SlotRequirement {
        slot_file: slot.file,
        length,
        write_epoch,
        committed_length: slot.committed_length,
        is_optional,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_required_length(
        committed_length: u64,
        released: Vec<(u64, u64)>,
        damaged: Vec<(u64, u64)>,
    ) -> Option<u64> {
        let slot = ExpectedSlot {
            file: SlotFileId::default(),
            state: ExpectedSlotState::Active,
            committed_length,
            write_epochs: vec![(WriteEpoch(1), 0)],
            released: released.into(),
            damaged: damaged.into(),
        };
        get_requirement(&slot).map(|requirement| requirement.length)
    }

    #[test]
    fn file_whose_records_are_all_listed_as_damage_may_be_empty() {
        assert_eq!(get_required_length(1536, vec![], vec![(0, 1536)]), Some(0));
    }

    #[test]
    fn missing_file_is_no_new_loss_if_its_slot_is_already_lost() {
        for (state, expected) in [
            (ExpectedSlotState::Active, false),
            (ExpectedSlotState::Lost, true),
        ] {
            let slot = ExpectedSlot {
                file: SlotFileId::default(),
                state,
                committed_length: 1536,
                write_epochs: vec![(WriteEpoch(1), 0)],
                released: Default::default(),
                damaged: Default::default(),
            };
            let requirement = get_requirement(&slot).unwrap();
            assert_eq!(
                (requirement.is_optional, requirement.length),
                (expected, 1536)
            );
        }
    }

    #[test]
    fn only_an_empty_volume_requires_no_bytes() {
        assert_eq!(get_required_length(0, vec![], vec![]), Some(0));
        assert_eq!(
            get_required_length(1536, vec![(512, 1536)], vec![]),
            Some(512)
        );
        assert_eq!(
            get_required_length(1536, vec![(0, 1536)], vec![]),
            Some(1536)
        );
    }

    #[test]
    fn file_of_an_unreconciled_volume_must_exist_but_may_be_empty() {
        let reserved_epoch = WriteEpoch(1).get_next(true).unwrap();
        let slot = ExpectedSlot {
            file: SlotFileId::default(),
            state: ExpectedSlotState::Active,
            committed_length: 512,
            write_epochs: vec![(WriteEpoch(1), 0), (reserved_epoch, 512)],
            released: Default::default(),
            damaged: Default::default(),
        };
        let requirement = get_requirement(&slot).unwrap();
        assert_eq!((requirement.length, requirement.is_optional), (0, false));
    }

    #[test]
    fn tail_that_is_listed_as_damaged_is_not_required() {
        assert_eq!(
            get_required_length(1536, vec![], vec![(512, 1536)]),
            Some(512)
        );
    }
}
