//! Decides which slots are due for repair, and which volume goes first.
//!
//! A node or disk that is down may return with its data, so its slots wait for `repair_delay`. When
//! much of a site fails together, the cause is usually power or network and repair would cross sites,
//! so those slots wait for `site_outage_delay`. Lost and damaged slots have nothing to wait for.
//! A maintenance window postpones both delays, unless the volume is critical.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clast_codec::Profile;

use super::get_site;
use crate::{
    Liveness, Membership, Node, NodeId, SiteId, SlotIndex, SlotState, Timestamp, Topology, Volume,
    VolumeId,
};

/// A site outage is the failure of at least this many nodes of one site...
const MIN_OUTAGE_NODE_COUNT: usize = 3;
/// ...that are at least this share of the nodes that were up before it.
const MIN_OUTAGE_PERCENT: usize = 20;
/// Failures this close in time are simultaneous even when `repair_delay` is shorter.
const MIN_OUTAGE_WINDOW: Duration = Duration::from_secs(10);
/// The longest that a due slot waits for others of its volume that are almost due.
const MAX_COALESCING_WINDOW: Duration = Duration::from_secs(30);

/// How long repair waits for nodes to return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RepairDelays {
    /// The time from a node's failure to the repair of its slots.
    pub repair_delay: Duration,
    /// The time from a site outage to repair that crosses sites.
    pub site_outage_delay: Duration,
}

/// The order of volumes in the repair queue: the smallest value goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RepairPriority {
    /// How many more slots the volume is proved to survive without.
    pub margin: i64,
    /// Whether no slot is unavailable.
    pub has_all_slots: bool,
    /// The volume.
    pub volume: VolumeId,
}

impl RepairPriority {
    /// Returns the priority of `volume`.
    pub fn new(profile: Profile, volume: &Volume, topology: &Topology) -> Self {
        let lost = volume.find_unavailable_slots(topology);
        Self {
            margin: volume.get_layout(profile).get_margin(lost),
            has_all_slots: lost.is_empty(),
            volume: volume.id,
        }
    }

    /// Returns whether slots are unavailable, and at most two more losses are tolerated.
    pub fn is_urgent(&self) -> bool {
        !self.has_all_slots && self.margin <= 2
    }

    /// Returns whether at most one more loss is tolerated.
    pub fn is_critical(&self) -> bool {
        self.margin <= 1
    }
}

/// The repair that one volume needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assessment {
    /// The volume's position in the repair queue.
    pub priority: RepairPriority,
    /// Whether at most one more loss is tolerated. In the default profile, one group that is down leaves two.
    pub is_critical: bool,
    /// When repair should start.
    pub start_time: Timestamp,
    due_times: Vec<(SlotIndex, Timestamp)>,
    coalescing_window: Duration,
}

impl Assessment {
    /// Returns each slot that needs repair, and when it is due.
    pub fn due_times(&self) -> &[(SlotIndex, Timestamp)] {
        &self.due_times
    }

    /// Returns when repair should start for the slots that are not yet due at `time`.
    pub fn get_start_time_after(&self, time: Timestamp) -> Option<Timestamp> {
        let due_times = self.due_times.iter().map(|&(_, due_time)| due_time);
        coalesce_due_times(
            due_times.filter(|&due_time| due_time > time),
            self.coalescing_window,
        )
    }

    /// Returns the slots whose delay has passed at `now`, in ascending order.
    pub fn get_due_slots(&self, now: Timestamp) -> Vec<SlotIndex> {
        let due_times = self.due_times.iter();
        due_times
            .filter_map(|&(slot, due_time)| (due_time <= now).then_some(slot))
            .collect()
    }
}

/// Assesses volumes against one topology. Construction visits every node; assessment visits none
/// but the volume's holders.
pub struct RepairSchedule<'a> {
    profile: Profile,
    delays: RepairDelays,
    topology: &'a Topology,
    outage_nodes: BTreeSet<NodeId>,
    writable_node_counts: BTreeMap<SiteId, usize>,
}

impl<'a> RepairSchedule<'a> {
    /// Identifies the site outages in `topology`.
    pub fn new(profile: Profile, delays: RepairDelays, topology: &'a Topology) -> Self {
        let window = delays.repair_delay.max(MIN_OUTAGE_WINDOW);
        Self {
            profile,
            delays,
            topology,
            outage_nodes: find_outage_nodes(topology, window),
            writable_node_counts: count_nodes_by_site(topology, Node::is_writable),
        }
    }

    /// Returns the repair that `volume` needs, or `None` if it is healthy. The result does not
    /// depend on the time, so it holds until the volume or the topology changes.
    pub fn assess_volume(&self, volume: &Volume) -> Option<Assessment> {
        let priority = RepairPriority::new(self.profile, volume, self.topology);
        let is_critical = priority.is_critical();
        let due_times: Vec<_> = volume
            .iter_slots()
            .filter_map(|(slot, _)| Some((slot, self.get_due_time(volume, slot, is_critical)?)))
            .collect();

        let times = due_times.iter().map(|&(_, due_time)| due_time);
        let coalescing_window = (self.delays.repair_delay / 2).min(MAX_COALESCING_WINDOW);
        let start_time = coalesce_due_times(times, coalescing_window)?;
        Some(Assessment {
            priority,
            is_critical,
            start_time,
            due_times,
            coalescing_window,
        })
    }

    /// Returns when the slot at `index` is due, or `None` if it needs no repair.
    fn get_due_time(
        &self,
        volume: &Volume,
        index: SlotIndex,
        is_critical: bool,
    ) -> Option<Timestamp> {
        const IMMEDIATELY: Timestamp = Timestamp(0);
        let slot = &volume.slots[index.as_usize()];
        if slot.is_available(self.topology) {
            return (!slot.damaged.is_empty()).then_some(IMMEDIATELY);
        }
        let returnable_holder = self.topology.get_node(slot.node).filter(|node| {
            slot.state == SlotState::Active
                && !matches!(node.membership, Membership::Removing | Membership::Removed)
                && !node.quarantined
        });
        let Some((holder, since)) =
            returnable_holder.and_then(|node| Some((node, node.get_down_time(slot.generation)?)))
        else {
            return Some(IMMEDIATELY);
        };
        let mut delay = self.delays.repair_delay;
        if !is_critical
            && self.outage_nodes.contains(&slot.node)
            && !self.is_repairable_within_site(volume, index, holder.site)
        {
            delay = delay.max(self.delays.site_outage_delay);
        }
        let maintenance_end = holder.maintenance_end.filter(|_| !is_critical);
        Some(add_duration(since, delay)).max(maintenance_end)
    }

    /// Returns whether `site` has all group neighbours of the slot at `index`, and a spare node.
    fn is_repairable_within_site(&self, volume: &Volume, index: SlotIndex, site: SiteId) -> bool {
        let layout = volume.get_layout(self.profile);
        let group_slots = &volume.slots[layout.group_slots(layout.group_of(index.as_usize()))];
        let neighbour_count = group_slots
            .iter()
            .filter(|slot| slot.is_available(self.topology))
            .filter(|slot| get_site(self.topology, slot.node) == Some(site))
            .count();
        let writable_holder_count = volume
            .slots
            .iter()
            .filter_map(|slot| self.topology.get_node(slot.node))
            .filter(|node| node.site == site && node.is_writable())
            .count();
        let writable_node_count = self.writable_node_counts.get(&site).copied().unwrap_or(0);
        neighbour_count + 1 == group_slots.len() && writable_node_count > writable_holder_count
    }
}

/// Nodes that fail together are detected a little apart. Starting when the last of them is due lets
/// one chain, one certification and one commit cover them all.
fn coalesce_due_times(
    times: impl Iterator<Item = Timestamp> + Clone,
    window: Duration,
) -> Option<Timestamp> {
    let latest_start_time = add_duration(times.clone().min()?, window);
    times.filter(|&time| time <= latest_start_time).max()
}

fn add_duration(time: Timestamp, duration: Duration) -> Timestamp {
    let milliseconds = u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
    Timestamp(time.0.saturating_add(milliseconds))
}

fn count_nodes_by_site(
    topology: &Topology,
    predicate: impl Fn(&Node) -> bool,
) -> BTreeMap<SiteId, usize> {
    let mut counts = BTreeMap::new();
    for node in topology.nodes().filter(|node| predicate(node)) {
        *counts.entry(node.site).or_default() += 1;
    }
    counts
}

/// Returns since when `node` is down, or else when its latest slot went down with a disk.
fn get_failure_time(node: &Node) -> Option<Timestamp> {
    match node.liveness {
        Liveness::Down { since } => Some(since),
        Liveness::Up => node.disks.down_slots.values().copied().max(),
    }
}

/// Returns the nodes that failed within `window` of much of their site. Nodes that died one at a
/// time over months and were never removed do not add up to an outage.
fn find_outage_nodes(topology: &Topology, window: Duration) -> BTreeSet<NodeId> {
    let mut failures_by_site = BTreeMap::<SiteId, Vec<(Timestamp, NodeId)>>::new();
    for node in topology
        .nodes()
        .filter(|node| node.membership != Membership::Removed)
    {
        if let Some(since) = get_failure_time(node) {
            failures_by_site
                .entry(node.site)
                .or_default()
                .push((since, node.id));
        }
    }
    let up_node_counts = count_nodes_by_site(topology, |node| get_failure_time(node).is_none());
    let mut outage_nodes = BTreeSet::new();
    for (site, mut failures) in failures_by_site {
        failures.sort_unstable();
        let up_node_count = up_node_counts.get(&site).copied().unwrap_or(0);
        for &(since, node) in &failures {
            let start = failures.partition_point(|&(time, _)| add_duration(time, window) < since);
            let end = failures.partition_point(|&(time, _)| time <= add_duration(since, window));
            let failure_count = end - start;
            if failure_count >= MIN_OUTAGE_NODE_COUNT
                && failure_count * 100 >= MIN_OUTAGE_PERCENT * (failure_count + up_node_count)
            {
                outage_nodes.insert(node);
            }
        }
    }
    outage_nodes
}
