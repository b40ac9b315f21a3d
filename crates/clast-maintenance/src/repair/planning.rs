//! Chooses the newcomers and rows of a repair or move, and decides when that plan is obsolete.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clast_metadata::ClusterView;
use clast_planner::capacity::can_store;
use clast_planner::repair::{
    ChainConstraints, ChainPlanner, MAX_DRAW_COUNT, MoveBudget, MovePlanner, Newcomer, Rebalancing,
    RepairMode, SpaceRequirements, Target, apply_targets, check_repairable, draw_targets,
    find_ranges_beyond_tolerance, find_unrepairable_ranges, list_draining_slots,
};
use clast_planner::{Node, NodeId, SlotIndex, SlotState, Topology, Transfer, Volume};
use clast_runtime::certifier::Certifier;
use clast_runtime::cluster::ClusterHandle;
use clast_runtime::peers::{PeerHealth, Role};
use parking_lot::Mutex;

use super::downtime::UnstableNodes;
use super::omission::is_written_off;
use super::receivers::ReceiverLoads;
use super::reverification::{ReverifiedRanges, Reverifier};
use super::silence::is_silent;
use super::{RepairError, may_omit_ranges};

/// Added to the slot count of a silent, slow or unstable node, which makes it the last choice of its site.
const AVOIDED_NODE_PENALTY: usize = 1 << 36;
/// After a volume is created, another is expected for this long.
const GROWTH_DURATION: Duration = Duration::from_secs(15);

pub(super) struct TargetPlanner {
    cluster: Arc<ClusterHandle>,
    mode: RepairMode,
    peer_health: PeerHealth,
    certifier: Arc<Certifier>,
    unstable_nodes: UnstableNodes,
    /// The highest number of volumes, and when it was first seen.
    volume_count_peak: Mutex<(usize, Instant)>,
    pub reverifier: Reverifier,
}

impl TargetPlanner {
    pub fn new(
        cluster: Arc<ClusterHandle>,
        mode: RepairMode,
        peer_health: PeerHealth,
        certifier: Arc<Certifier>,
        unstable_nodes: UnstableNodes,
    ) -> Self {
        Self {
            cluster,
            mode,
            peer_health,
            certifier,
            unstable_nodes,
            volume_count_peak: Mutex::new((0, Instant::now())),
            reverifier: Reverifier::default(),
        }
    }

    /// The emptiest node attracts every move of its site, so a broken one would fail them all in turn.
    pub fn record_newcomer_failure(&self, node: NodeId) {
        self.peer_health.record_failure(node, Role::Newcomer);
    }

    /// Returns whether `transfer` replaces a holder that keeps restarting, and so outlasts its
    /// returns. A file that omits a range is no substitute for the holder's.
    pub fn replaces_unstable_holder(&self, volume: &Volume, transfer: &Transfer) -> bool {
        let holder = volume.slots[transfer.slot.as_usize()].node;
        holder != transfer.node
            && transfer.omitted.is_empty()
            && self.unstable_nodes.contains(holder)
    }

    /// Returns a planner that avoids the nodes that recently failed as newcomers, are slow or keep restarting.
    pub fn build_move_planner<'a>(&self, view: &'a ClusterView) -> MovePlanner<'a> {
        let health = &self.peer_health;
        let is_late =
            |node: &Node| health.has_failed(node.id, Role::Newcomer) || health.is_slow(node);
        MovePlanner::new(
            self.cluster.profile,
            view.topology(),
            view.count_planned_slots(),
            |node| !is_late(node) && !self.unstable_nodes.contains(node.id),
            self.select_rebalancing(view),
        )
        .with_budget(MoveBudget::new(
            self.cluster.profile,
            view.topology(),
            view.volumes_with_transfers().map(AsRef::as_ref),
        ))
    }

    fn select_rebalancing(&self, view: &ClusterView) -> Rebalancing {
        let (volume_count, growth_time) = &mut *self.volume_count_peak.lock();
        if view.volume_count() > *volume_count {
            (*volume_count, *growth_time) = (view.volume_count(), Instant::now());
        }
        if !view.settings().rebalance {
            Rebalancing::Disabled
        } else if growth_time.elapsed() < GROWTH_DURATION {
            Rebalancing::Deferred
        } else {
            Rebalancing::Immediate
        }
    }

    pub fn select_moves(
        &self,
        view: &ClusterView,
        volume: &Volume,
    ) -> Result<Vec<Newcomer>, RepairError> {
        let (planner, topology) = (self.build_move_planner(view), view.topology());
        if !volume.transfers.is_empty() || !volume.has_all_slots(topology) {
            if !topology.permits_transfers(self.cluster.profile, volume) {
                return Ok(Vec::new());
            }
            // The transfers are known to satisfy I1 and I3 only together.
            let resumed = volume.transfers.iter().map(|transfer| {
                let newcomer = Newcomer {
                    slot: transfer.slot,
                    node: transfer.node,
                };
                let is_useful = planner.is_move_useful(volume, newcomer)
                    || (self.replaces_unstable_holder(volume, transfer)
                        && planner.is_usable_target(transfer.node));
                is_useful.then_some(newcomer)
            });
            return Ok(resumed.collect::<Option<_>>().unwrap_or_default());
        }
        let moves = planner.plan_moves(volume, &mut rand::rng());
        match list_draining_slots(topology, volume).first() {
            Some(&slot) if moves.is_empty() => {
                Err(describe_missing_newcomer(topology, volume, slot))
            }
            _ => Ok(moves),
        }
    }

    /// Returns those of `slots` that a transfer can improve, and the audits that this relies on.
    /// Fails if there are none although one of `slots` is blocked as a whole.
    pub async fn select_repairable_slots(
        &self,
        view: &ClusterView,
        volume: &Volume,
        mut slots: Vec<SlotIndex>,
    ) -> Result<(Vec<SlotIndex>, ReverifiedRanges), RepairError> {
        if slots.is_empty() {
            return Ok((slots, ReverifiedRanges::default()));
        }
        let (cluster, profile, topology) = (&self.cluster, self.cluster.profile, view.topology());
        let reverified = self
            .reverifier
            .audit_volume(cluster, topology, volume)
            .await;
        let cleared = reverified.clear_marks(volume);
        let planner = ChainPlanner {
            profile,
            topology,
            volume: &cleared,
            constraints: &ChainConstraints::default(),
        };
        let is_written_off = is_written_off(profile, view, &cleared);
        let can_improve = |index: SlotIndex| {
            let (slot, row) = (
                &volume.slots[index.as_usize()],
                volume.matrix.row(index.as_usize()),
            );
            let unrepairable = find_unrepairable_ranges(profile, topology, &cleared, row);
            if planner.can_restore_range(index, &unrepairable, &reverified.files) {
                return Ok(true);
            }
            if !is_written_off {
                check_repairable(profile, topology, &cleared, index)?;
            }
            if !unrepairable.is_empty() && !may_omit_ranges(cluster) {
                return Err(RepairError::FormatInactive);
            }
            Ok(!slot.is_available(topology) || unrepairable != slot.damaged)
        };
        let mut last_error = None;
        slots.retain(|&slot| {
            can_improve(slot).map_err(|error| last_error = Some(error)) == Ok(true)
        });
        match last_error {
            Some(error) if slots.is_empty() => Err(error),
            _ => Ok((slots, reverified)),
        }
    }

    /// Assigns nodes to `slots`, and fails only if none of them gets one.
    pub fn select_newcomers(
        &self,
        view: &ClusterView,
        volume: &Volume,
        slots: Vec<SlotIndex>,
        failed_newcomers: &BTreeSet<NodeId>,
    ) -> Result<Vec<Newcomer>, RepairError> {
        let (profile, topology) = (self.cluster.profile, view.topology());
        let space =
            SpaceRequirements::new(volume, view.volumes_with_transfers().map(AsRef::as_ref));
        let newcomers = ReceiverLoads::predict_loads(profile, view, volume.id).choose_newcomers(
            volume,
            &slots,
            |node| {
                !failed_newcomers.contains(&node.id)
                    && can_store(node, space.get_required_bytes(node.id))
            },
            |node| {
                let is_avoided = is_silent(&self.peer_health, node)
                    || self.unstable_nodes.contains(node)
                    || topology
                        .get_node(node)
                        .is_some_and(|node| self.peer_health.is_slow(node));
                usize::from(is_avoided) * AVOIDED_NODE_PENALTY
            },
        );
        if newcomers.is_empty() {
            return Err(describe_missing_newcomer(topology, volume, slots[0]));
        }
        Ok(newcomers)
    }

    /// Fills the certifier's cache with the verdicts that a repair of `slots` will need.
    pub async fn certify_in_advance(
        &self,
        view: &ClusterView,
        volume: &Volume,
        slots: &[SlotIndex],
    ) {
        // The rows do not depend on the newcomers.
        let newcomers = Vec::from_iter(slots.iter().map(|&slot| Newcomer {
            slot,
            node: volume.slots[slot.as_usize()].node,
        }));
        self.draw_certified_targets(view, volume, &newcomers, Duration::MAX)
            .await;
    }

    /// Restores the rows exactly if no draw is certified within `timeout`, or if a range is beyond the
    /// tolerance. A fresh row could lower the rank there, or fail to be spanned where the old one is.
    pub async fn draw_certified_targets(
        &self,
        view: &ClusterView,
        volume: &Volume,
        newcomers: &[Newcomer],
        timeout: Duration,
    ) -> Vec<Target> {
        let (profile, certifier) = (self.cluster.profile, &self.certifier);
        let draw = |mode, draw_index| {
            draw_targets(
                profile,
                view.topology(),
                volume,
                newcomers,
                mode,
                draw_index,
            )
        };
        // The rows of the transfers under way were certified when those began.
        let staged_targets = Vec::from_iter(volume.transfers.iter().map(Target::from));
        let staged_matrix = apply_targets(&volume.matrix, &staged_targets);
        let search = async {
            for draw_index in 0..MAX_DRAW_COUNT {
                let targets = draw(Some(self.mode), draw_index);
                let updated = apply_targets(&volume.matrix, &targets);
                if updated == staged_matrix
                    || certifier
                        .certify_update(
                            volume.get_layout(profile),
                            Arc::clone(&volume.matrix),
                            updated,
                        )
                        .await
                {
                    return Some(targets);
                }
            }
            None
        };
        if !timeout.is_zero()
            && find_ranges_beyond_tolerance(profile, view.topology(), volume).is_empty()
            && let Ok(Some(targets)) = tokio::time::timeout(timeout, search).await
        {
            return targets;
        }
        draw(None, 0)
    }
}

fn describe_missing_newcomer(topology: &Topology, volume: &Volume, slot: SlotIndex) -> RepairError {
    let holder = topology.get_node(volume.slots[slot.as_usize()].node);
    let site = holder.and_then(|node| topology.get_site_name(node.site));
    RepairError::NoNewcomer {
        holder: holder.map(|node| node.name.clone()).unwrap_or_default(),
        site: site.unwrap_or_default().to_owned(),
    }
}

/// Returns whether the transfers of `planned` cannot or should not commit: the volume has a newer
/// epoch, a newcomer is unusable, or a stable holder has returned with its data or has stopped draining.
pub(super) fn is_plan_obsolete(
    planner: &TargetPlanner,
    view: &ClusterView,
    planned: &Volume,
    planned_topology: &Topology,
) -> bool {
    let Some(current) = view
        .get_volume(planned.id)
        .filter(|current| current.epoch >= planned.epoch)
    else {
        return false;
    };
    let topology = view.topology();
    let is_writable =
        |topology: &Topology, node| topology.get_node(node).is_some_and(Node::is_writable);
    let can_stay = |topology, volume: &Volume, slot: SlotIndex| {
        let slot = &volume.slots[slot.as_usize()];
        slot.is_intact() && slot.is_available(topology) && !slot.is_draining(topology)
    };
    current.epoch > planned.epoch
        || current.transfers.iter().any(|transfer| {
            !is_writable(topology, transfer.node)
                || (can_stay(topology, current, transfer.slot)
                    && !can_stay(planned_topology, planned, transfer.slot)
                    && !planner.replaces_unstable_holder(current, transfer))
        })
}

/// Returns whether a slot of `volume` has been lost or has gained a damaged range since `previous`.
pub(super) fn has_new_damage(volume: &Volume, previous: &Volume) -> bool {
    volume
        .slots
        .iter()
        .zip(&previous.slots)
        .any(|(slot, previous)| {
            (previous.state, slot.state) == (SlotState::Active, SlotState::Lost)
                || !slot.damaged.difference(&previous.damaged).is_empty()
        })
}
