//! The commands that reconcile a restored `cluster` group with the nodes and their slot files.
//!
//! Each recovery epoch has its own range of every kind of number: see [`clast_planner::epochs`].

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use clast_codec::Profile;
use clast_planner::epochs::{
    COUNTER_VALUES_PER_EPOCH, VOLUME_IDS_PER_EPOCH, WRITE_EPOCHS_PER_EPOCH,
};
use clast_planner::{
    Generation, Liveness, Membership, Node, NodeId, Timestamp, Volume, VolumeEpoch, WriteEpoch,
};
use clast_raft::{ReadView, Transaction};
use clast_rpc::{FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::changes::{ChangePage, ListChanges};
use super::gateways::{seal_gateway_volumes, store_gateway};
use super::nodes::{RegisterNode, load_node, store_node};
use super::registration::{CallerDescription, RegistrationClaim};
use super::retirement::take_retired_node;
use super::schema::{
    GATEWAYS, NODE_REGISTRATIONS, NODES, RETIRED_NODES, Registration, SITES, Sequence, VOLUMES,
    issue_generation,
};
use super::security::restore_rotation;
use super::volume_store::{release_matrix, retain_matrix, store_volume};
use super::volumes::{check_matrix_shape, find_layout, issue_write_epoch, start_write_epoch};
use crate::error::{Outcome, ensure_argument};
use crate::recovery::{RECOVERY_EPOCH, check_recovery_epoch};
use crate::request::{Command, Query};
use crate::table::Table;
use crate::versioned::Versioned;
use crate::{NodeRegistration, Rejection, UniqueId};

/// The number of node IDs, and of gateway IDs, in each recovery epoch.
const PROCESS_IDS_PER_EPOCH: u64 = 1_000_000;

/// One row: gateway sessions with a lower number were ended by a recovery.
const MIN_SESSION_NUMBER: Table<u64> = Table::new(201);

pub(super) fn get_min_session_number(view: &ReadView) -> Outcome<u64> {
    Ok(MIN_SESSION_NUMBER.get(view, ())?.unwrap_or(0))
}

/// The first command after the survivor's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct BeginClusterRecovery {
    pub recovery_epoch: u32,
}

impl Command for BeginClusterRecovery {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let epoch = u64::from(self.recovery_epoch);
        for (sequence, range_size) in [
            (Sequence::Node, PROCESS_IDS_PER_EPOCH),
            (Sequence::Gateway, PROCESS_IDS_PER_EPOCH),
            (Sequence::Volume, VOLUME_IDS_PER_EPOCH),
            (Sequence::Generation, COUNTER_VALUES_PER_EPOCH),
            (Sequence::Revision, COUNTER_VALUES_PER_EPOCH),
        ] {
            sequence.skip_numbers(transaction, epoch * range_size)?;
        }
        MIN_SESSION_NUMBER.put(transaction, (), &(epoch * COUNTER_VALUES_PER_EPOCH))?;
        RECOVERY_EPOCH.put(transaction, (), &self.recovery_epoch)
    }
}

/// Ends every gateway's session and seals its volumes. No write that began earlier can then commit
/// its manifest copy, and the gateways restart without their caches.
#[derive(Serialize, Deserialize)]
pub(crate) struct EndSessions {}

impl Command for EndSessions {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(self, transaction: &mut Transaction, _: Profile) -> Outcome<()> {
        let mut min_number = get_min_session_number(transaction)?;
        for mut record in GATEWAYS.scan_all(transaction, ())? {
            min_number = min_number.max(record.session.number + 1);
            record.is_live = false;
            store_gateway(transaction, &record)?;
            seal_gateway_volumes(transaction, record.session.gateway)?;
        }
        MIN_SESSION_NUMBER.put(transaction, (), &min_number)
    }
}

/// Marks exactly the `reachable` nodes as up, and registers those that the table lacks.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreNodes {
    pub recovery_epoch: u32,
    pub request: UniqueId,
    pub time: Timestamp,
    /// The site and the address, by name.
    pub reachable: BTreeMap<String, (String, SocketAddr)>,
}

impl Command for RestoreNodes {
    type Response = ();
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn apply(mut self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        check_recovery_epoch(transaction, self.recovery_epoch)?;
        for mut node in NODES.scan_all(transaction, ())? {
            match self.reachable.remove(&node.name) {
                _ if node.membership == Membership::Removed => continue,
                Some((_, address)) => (node.address, node.liveness) = (address, Liveness::Up),
                None if node.is_up() => node.liveness = Liveness::Down { since: self.time },
                None => {}
            }
            node.suspected_by.clear();
            let min_revision = u64::from(self.recovery_epoch) * COUNTER_VALUES_PER_EPOCH;
            node.revision = node.revision.max(min_revision);
            store_node(transaction, node)?;
        }
        for (name, (site, address)) in self.reachable {
            // Only a retired node has a registration but no entry.
            let latest = NODE_REGISTRATIONS.get(transaction, &name)?;
            if let Some(latest) = &latest
                && let Some(node) = RETIRED_NODES.get(transaction, NodeId(latest.id))?
                && node.membership == Membership::Removed
            {
                continue;
            }
            let caller = CallerDescription {
                name,
                site,
                registration_count: latest.map_or(0, |latest| latest.number),
            };
            let request = self.request;
            let command = RegisterNode {
                claim: RegistrationClaim { caller, request },
                // The first probe reports the usage.
                registration: NodeRegistration {
                    address,
                    capacity_bytes: 0,
                    free_bytes: 0,
                },
            };
            command.apply(transaction, profile)?;
        }
        Ok(())
    }
}

/// Inserts or replaces a volume's entry, sealed and with a new, empty write epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct RestoreVolume {
    pub recovery_epoch: u32,
    pub volume: Volume,
    /// The key of the volume's audited records.
    pub tag_key_id: Option<u32>,
}

impl Command for RestoreVolume {
    type Response = Volume;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn get_required_format(&self) -> FormatVersion {
        self.volume.get_required_format()
    }

    fn apply(mut self, transaction: &mut Transaction, profile: Profile) -> Outcome<Volume> {
        check_recovery_epoch(transaction, self.recovery_epoch)?;
        let last = find_last_write_epoch(transaction, &self.volume, self.recovery_epoch)?;
        let write_epoch = if transaction.get_format_version() >= FormatVersion::UNREFERENCED_MARKS {
            // Only `ReconcileVolume` clears the field.
            let stored = VOLUMES.get(transaction, self.volume.id)?;
            self.volume.unreconciled |= stored.is_some_and(|stored| stored.is_unreconciled());
            issue_write_epoch(last, self.volume.unreconciled)?
        } else {
            let describe_failure =
                || Rejection::InvalidArgument("write epochs are exhausted".to_owned());
            WriteEpoch(last.0.checked_add(1).ok_or_else(describe_failure)?)
        };
        let volume = complete_slots(transaction, profile, self.volume)?;
        if let Some(key_id) = self.tag_key_id {
            restore_rotation(transaction, volume.id, key_id)?;
        }
        replace_volume(transaction, volume, write_epoch, self.recovery_epoch)
    }
}

/// Returns the write epoch that the next one of `volume` in `recovery_epoch` must exceed.
pub(super) fn find_last_write_epoch(
    view: &ReadView,
    volume: &Volume,
    recovery_epoch: u32,
) -> Outcome<WriteEpoch> {
    let stored = VOLUMES
        .get(view, volume.id)?
        .map(|stored| stored.current_write_epoch());
    let minimum = WriteEpoch(recovery_epoch.saturating_mul(WRITE_EPOCHS_PER_EPOCH));
    Ok((stored.unwrap_or_default().max(minimum)).max(volume.current_write_epoch()))
}

/// Stores `volume`, sealed and with the empty `write_epoch`.
pub(super) fn replace_volume(
    transaction: &mut Transaction,
    mut volume: Volume,
    write_epoch: WriteEpoch,
    recovery_epoch: u32,
) -> Outcome<Volume> {
    let previous = VOLUMES.get(transaction, volume.id)?;
    let epoch = previous.as_ref().map_or(0, |previous| previous.epoch.0);
    let min_epoch = u64::from(recovery_epoch) * COUNTER_VALUES_PER_EPOCH;
    start_write_epoch(&mut volume, write_epoch);
    volume.epoch = VolumeEpoch(epoch.max(min_epoch) + 1);
    volume.owner = None;
    volume.transfers.clear();

    let matrix = retain_matrix(transaction, &volume.matrix)?;
    let previous_nodes = BTreeSet::from_iter(previous.iter().flat_map(Volume::iter_nodes));
    store_volume(
        transaction,
        &volume.clone().with_matrix(matrix),
        &previous_nodes,
    )?;
    if let Some(previous) = previous {
        release_matrix(transaction, previous.matrix)?;
    }
    Ok(volume)
}

/// Checks the shape of `volume`, and gives each slot without a holder or a generation a removed node
/// and a generation without a file.
pub(super) fn complete_slots(
    transaction: &mut Transaction,
    profile: Profile,
    mut volume: Volume,
) -> Outcome<Volume> {
    let layout = find_layout(profile, volume.layout)?;
    check_matrix_shape(&volume.matrix, layout)?;
    let slot_count = volume.slots.len();
    ensure_argument!(
        slot_count == layout.slot_count(),
        "the volume has {slot_count} slots"
    );
    for index in 0..slot_count {
        if volume.slots[index].node == NodeId::default() {
            volume.slots[index].node = register_placeholder(transaction, profile, &volume, index)?;
        }
        // A placeholder is retired once its slots are repaired, and a holder must be in the table.
        if transaction.get_format_version() >= FormatVersion::V2
            && let Some(node) = take_retired_node(transaction, volume.slots[index].node)?
        {
            if node.membership != Membership::Removed {
                return Err(Rejection::Conflict.into());
            }
            store_node(transaction, node)?;
        }
        if volume.slots[index].generation == Generation::default() {
            volume.slots[index].generation = issue_generation(transaction)?;
        }
    }
    Ok(volume)
}

pub(super) const PLACEHOLDER_PREFIX: &str = "(unknown holder ";

pub(super) fn is_placeholder(view: &ReadView, id: NodeId) -> Outcome<bool> {
    Ok((NODES.get(view, id)?).is_some_and(|node| node.name.starts_with(PLACEHOLDER_PREFIX)))
}

/// Returns the removed node that stands for the unknown holder of slot `index`. It is in the site of
/// the slot's group, so that repair puts the slot there.
fn register_placeholder(
    transaction: &mut Transaction,
    profile: Profile,
    volume: &Volume,
    index: usize,
) -> Outcome<NodeId> {
    let layout = volume.get_layout(profile);
    let neighbours = volume.slots[layout.group_slots(layout.group_of(index))].iter();
    let site = match neighbours.map(|slot| slot.node).find(|node| node.0 != 0) {
        Some(neighbour) => load_node(transaction, neighbour)?.site,
        None => {
            let holders = volume.iter_nodes().filter(|node| node.0 != 0);
            let holders = holders.map(|node| load_node(transaction, node));
            let holders = holders.collect::<Outcome<Vec<_>>>()?;
            let sites = SITES
                .scan_all(transaction, ())?
                .into_iter()
                .map(|site| site.id);
            let emptiest =
                sites.min_by_key(|&site| holders.iter().filter(|node| node.site == site).count());
            emptiest.ok_or(Rejection::NoSuchNode)?
        }
    };
    let name = format!("{PLACEHOLDER_PREFIX}{site}/{index})");
    if let Some(registration) = NODE_REGISTRATIONS.get(transaction, &name)? {
        return Ok(NodeId(registration.id));
    }
    let registration = Registration {
        id: Sequence::Node.issue_number(transaction)?,
        number: 0,
        request: UniqueId::default(),
    };
    NODE_REGISTRATIONS.put(transaction, &name, &registration)?;
    let mut node = Node::new(NodeId(registration.id), name, site);
    node.membership = Membership::Removed;
    node.liveness = Liveness::Down {
        since: Timestamp(0),
    };
    store_node(transaction, node)?;
    Ok(NodeId(registration.id))
}

/// [`ListChanges`] for the recovery itself, which alone may see a state that is not reconciled.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnreconciledChanges(pub ListChanges);

impl Query for ListUnreconciledChanges {
    type Response = ChangePage;
    const IS_ALLOWED_IN_RECOVERY: bool = true;

    fn execute(self, view: &ReadView, caller: &Identity) -> Outcome<ChangePage> {
        self.0.execute(view, caller)
    }
}
