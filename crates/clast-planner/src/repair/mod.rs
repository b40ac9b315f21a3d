//! Repair planning: pure functions of cluster state, time and a seed.
//!
//! One operation serves death, corruption, join and drain. Its steps are:
//!
//! 1. [`RepairSchedule`] selects the slots that are due, and orders the volumes.
//! 2. [`choose_next_newcomers`] assigns nodes to those that go first. The others follow their commit.
//! 3. [`draw_targets`] selects their rows. The caller certifies the matrix that [`apply_targets`]
//!    returns (I1), and draws again if it is rejected.
//! 4. [`ChainPlanner`] solves for the weights over the cheapest helpers, range by range.
//!
//! For a volume that has all its slots, [`MovePlanner`] replaces steps 1 and 2.

mod chain;
mod constraints;
mod evacuation;
mod feasibility;
mod helper_order;
mod hops;
mod local_checks;
mod move_budget;
#[cfg(test)]
mod move_tests;
mod moves;
mod newcomers;
mod partial;
mod schedule;
mod slot_order;
mod targets;
#[cfg(test)]
mod tests;

pub use chain::{Chain, ChainPlanner, RangePlan, UnrepairableRange, is_usable};

pub use feasibility::{
    check_repairable, find_all_undecodable_ranges, find_ranges_beyond_tolerance,
    find_rank_deficient_ranges, find_undecodable_ranges, find_unreferenced_holes,
    find_unrepairable_ranges, list_active_transfers,
};

pub use constraints::ChainConstraints;
pub use evacuation::{
    Evacuation, EvacuationError, holds_needed_fragments, list_needed_files, plan_evacuation,
};
pub use hops::Hop;
pub use move_budget::MoveBudget;
pub use moves::{MovePlanner, Rebalancing, list_draining_slots};
pub use newcomers::{Newcomer, SpaceRequirements, choose_newcomers, choose_next_newcomers};
pub use partial::{AuditedFiles, PartialPlan, Substitution};
pub use schedule::{Assessment, RepairDelays, RepairPriority, RepairSchedule};
pub use slot_order::select_next_slots;
pub use targets::{
    MAX_DRAW_COUNT, ParseRepairModeError, RepairMode, Target, apply_targets, draw_targets,
};

use crate::{NodeId, SiteId, Topology};

fn get_site(topology: &Topology, node: NodeId) -> Option<SiteId> {
    topology.get_node(node).map(|node| node.site)
}
