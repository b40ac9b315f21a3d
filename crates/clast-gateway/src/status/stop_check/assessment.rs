//! Decides, without I/O, what the probes of a stop check mean.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use clast_codec::Profile;
use clast_planner::placement::place_volume;
use clast_planner::repair::{find_rank_deficient_ranges, list_needed_files};
use clast_planner::{
    Liveness, Membership, Node, NodeId, SlotFileId, SlotState, Timestamp, Topology, Volume,
};
use clast_runtime::names::format_names;

use super::StopFindingKind::{
    LastGateway, LossMargin, MetadataUnavailable, QuorumMargin, UnavailableNodes, Undecodable,
    WritesStop,
};
use super::{StopFinding, StopReport, StopRequest};
use crate::status::durability::compute_loss_margin;
use crate::status::groups::GroupCheck;
use crate::status::verdict::MIN_SAFE_MARGIN;

/// The lost and down slot files of a node that serves, or the state of one that does not.
pub(super) type ProbeResult = Result<HashSet<SlotFileId>, &'static str>;

pub(super) struct Observations {
    pub(super) profile: Profile,
    pub(super) request: StopRequest,
    pub(super) topology: Arc<Topology>,
    pub(super) probes: HashMap<NodeId, ProbeResult>,
    pub(super) groups: Vec<GroupCheck>,
    pub(super) has_other_gateway: bool,
}

#[derive(Default)]
pub(super) struct VolumeAssessment {
    /// `None` if the volume has no data that a stop could affect.
    pub(super) loss_margin: Option<i64>,
    has_undecodable_range: bool,
}

impl Observations {
    /// Visits every slot, so call it on a blocking thread.
    pub(super) fn assess_stop<'a>(&self, volumes: impl Iterator<Item = &'a Volume>) -> StopReport {
        let mut report = StopReport::default();
        let remaining = self.build_remaining_topology(&self.request.names);
        self.assess_volumes(&remaining, volumes, &mut report);
        self.assess_groups(&remaining, &mut report);
        // A gateway holds neither slots nor votes, so its stop lowers no margin.
        if !self
            .topology
            .nodes()
            .any(|node| self.request.names.contains(&node.name))
        {
            report.warnings.append(&mut report.reasons);
        }
        if !self.has_other_gateway {
            let message = "No other gateway is running, so reads, writes and repair would stop.";
            report
                .reasons
                .push(LastGateway.with_message(message.into()));
        }
        self.assess_writes(&remaining, &mut report);
        report.warnings.extend(self.describe_unavailable_nodes());
        report.warnings.extend(self.describe_unavailable_slots());
        report.is_safe = report.reasons.is_empty();
        report
    }

    /// With a tolerance below 3, the usual margin would not let any holder stop.
    pub(super) fn get_required_margin(&self) -> i64 {
        MIN_SAFE_MARGIN.min(self.profile.tolerance() as i64 - 1)
    }

    /// Returns why `node` does not count even if it keeps running.
    fn find_failure(&self, node: &Node) -> Option<&'static str> {
        match self.probes.get(&node.id) {
            Some(Ok(_)) => (!node.is_up()).then_some("down"),
            Some(&Err(state)) => Some(state),
            None => Some("new"),
        }
    }

    pub(super) fn build_remaining_topology(&self, stopped_names: &BTreeSet<String>) -> Topology {
        let mut remaining = Topology::clone(&self.topology);
        for node in self.topology.nodes() {
            if stopped_names.contains(&node.name) || self.find_failure(node).is_some() {
                let liveness = Liveness::Down {
                    since: Timestamp(0),
                };
                remaining.insert_node(Node {
                    liveness,
                    ..node.clone()
                });
            }
        }
        remaining
    }

    fn describe_unavailable_nodes(&self) -> impl Iterator<Item = StopFinding> {
        let mut names_by_state = BTreeMap::<_, Vec<_>>::new();
        for node in self
            .topology
            .nodes()
            .filter(|node| node.membership != Membership::Removed)
        {
            if let Some(state) = self.find_failure(node) {
                names_by_state.entry(state).or_default().push(&node.name);
            }
        }
        names_by_state.into_iter().filter_map(|(state, names)| {
            let message = format!(
                "Nodes that are {state} do not count: {}.",
                format_names(names)?
            );
            Some(UnavailableNodes.with_message(message))
        })
    }

    fn describe_unavailable_slots(&self) -> Option<StopFinding> {
        let holders = (self.topology.nodes()).filter(
            |node| matches!(self.probes.get(&node.id), Some(Ok(files)) if !files.is_empty()),
        );
        let names = format_names(holders.map(|node| &node.name))?;
        Some(UnavailableNodes.with_message(format!(
            "Slots that are lost or on a disk that did not answer do not count. These nodes have some: {names}."
        )))
    }

    /// Marks the slots as lost that their holders cannot serve, and those that may move to a stopped
    /// node between this check and the stop.
    fn apply_probes<'a>(
        &self,
        volume: &'a Volume,
        stopped_nodes: &HashSet<NodeId>,
    ) -> Cow<'a, Volume> {
        let reported_slots = volume.iter_slots().filter(|&(index, slot)| {
            matches!(self.probes.get(&slot.node), Some(Ok(lost)) if lost.contains(&volume.get_slot_file(index)))
        });
        let moves = volume
            .transfers
            .iter()
            .filter(|transfer| stopped_nodes.contains(&transfer.node));
        let mut result = Cow::Borrowed(volume);
        for index in reported_slots
            .map(|(index, _)| index)
            .chain(moves.map(|transfer| transfer.slot))
        {
            result.to_mut().slots[index.as_usize()].state = SlotState::Lost;
        }
        result
    }

    pub(super) fn assess_volume(
        &self,
        remaining: &Topology,
        volume: &Volume,
        stopped_nodes: &HashSet<NodeId>,
    ) -> VolumeAssessment {
        // An empty volume that can take appends may have data by the time of the stop.
        if volume.get_referenced_length() == 0 && !volume.is_healthy(&self.topology) {
            return VolumeAssessment::default();
        }
        let mut undecodable = find_rank_deficient_ranges(self.profile, volume, |_, slot| {
            slot.state == SlotState::Active
        });
        let has_undecodable_range = !undecodable.difference(&volume.unreferenced).is_empty();
        let is_lost =
            has_undecodable_range && undecodable.total_length() == volume.get_stored_length();
        undecodable.extend(volume.unreferenced.iter());
        let volume = self.apply_probes(volume, stopped_nodes);
        VolumeAssessment {
            loss_margin: (!is_lost)
                .then(|| compute_loss_margin(self.profile, remaining, &volume, &undecodable)),
            has_undecodable_range,
        }
    }

    fn assess_volumes<'a>(
        &self,
        remaining: &Topology,
        volumes: impl Iterator<Item = &'a Volume>,
        report: &mut StopReport,
    ) {
        let (profile, required_margin) = (self.profile, self.get_required_margin());
        let stopped_nodes = self
            .topology
            .nodes()
            .filter(|node| self.request.names.contains(&node.name));
        let stopped_nodes = stopped_nodes.map(|node| node.id).collect();
        let (mut margins, mut undecodable_ids) = (Vec::new(), Vec::new());
        for volume in volumes {
            let assessment = self.assess_volume(remaining, volume, &stopped_nodes);
            margins.extend(assessment.loss_margin.map(|margin| (margin, volume.id)));
            if assessment.has_undecodable_range {
                undecodable_ids.push(volume.id.to_string());
                self.assess_needed_files(volume, report);
            }
        }
        margins.sort_unstable();
        let loss_margin = margins
            .first()
            .map_or(profile.tolerance() as i64, |&(margin, _)| margin);
        report.loss_margin = Some(loss_margin);

        let weak_volumes = margins
            .iter()
            .take_while(|&&(margin, _)| margin < required_margin);
        if let Some(ids) = format_names(&Vec::from_iter(weak_volumes.map(|(_, id)| id.to_string())))
        {
            report.reasons.push(LossMargin.with_message(format!(
                "The loss margin would be {loss_margin}, but must be at least {required_margin}. \
                 These volumes would be below that: {ids}."
            )));
        }
        if let Some(ids) = format_names(&undecodable_ids) {
            report.add_finding(
                !self.request.ignore_undecodable,
                Undecodable.with_message(format!(
                    "These volumes have a range that their holders cannot decode: {ids}. \
                 `clast integrity unreadable` lists the files, and --ignore-undecodable leaves \
                 those ranges out."
                )),
            );
        }
    }

    /// No margin counts these files, and `ignore_undecodable` leaves out their ranges.
    fn assess_needed_files(&self, volume: &Volume, report: &mut StopReport) {
        // Only running nodes matter here, and an acknowledgement does not give up their files.
        let (ranges, nodes) = Default::default();
        let files = list_needed_files(self.profile, &self.topology, volume, &ranges, &nodes);
        let files = files.into_iter();
        let holders = files.filter_map(|(_, node)| self.topology.get_node(node));
        let holders =
            holders.filter(|node| node.is_up() && self.request.names.contains(&node.name));
        if let Some(names) = format_names(BTreeSet::from_iter(holders.map(|node| &node.name))) {
            // Repair takes what it can use as soon as it finds it. A file that remains may be useless.
            let is_in_use = !volume.transfers.is_empty();
            let message = format!(
                "These nodes have superseded files that may hold the last fragments of an undecodable \
                 range of volume {}{}: {names}.",
                volume.id,
                if is_in_use {
                    ", which is being repaired"
                } else {
                    ""
                }
            );
            report.add_finding(is_in_use, Undecodable.with_message(message));
        }
    }

    pub(super) fn assess_writes(&self, remaining: &Topology, report: &mut StopReport) {
        if let Err(error) = place_volume(
            self.profile.group_layout(),
            remaining,
            |_| true,
            |_| 0,
            &mut rand::rng(),
        ) {
            report.add_finding(
                self.request.require_writes,
                WritesStop.with_message(format!("Writes would stop: {error}.")),
            );
        }
    }

    pub(super) fn assess_groups(&self, remaining: &Topology, report: &mut StopReport) {
        let live_nodes = remaining.nodes().filter(|node| node.is_up());
        let live_names: HashSet<_> = live_nodes.map(|node| node.name.as_str()).collect();
        let required_margin = self.get_required_margin();
        for GroupCheck {
            survey,
            query_error,
        } in &self.groups
        {
            let group = survey.description.group;
            let margin = survey.compute_quorum_margin(|name| !live_names.contains(name));
            report.quorum_margin = Some(margin.min(report.quorum_margin.unwrap_or(margin)));
            let Some(leader) = &survey.description.leader else {
                let message = format!("The Raft group {group} has no leader.");
                report
                    .reasons
                    .push(MetadataUnavailable.with_message(message));
                continue;
            };
            if let Some(error) = query_error {
                // Stopping the leader that fails them is the remedy.
                let message = format!("The Raft group {group} fails queries: {error}.");
                report.add_finding(
                    !self.request.names.contains(leader),
                    MetadataUnavailable.with_message(message),
                );
            }
            if survey.lacks_write_space(|name| !live_names.contains(name)) {
                let message = format!(
                    "Writes would stop: every quorum of {group} would need a voter whose metadata disk is full."
                );
                report.add_finding(
                    self.request.require_writes,
                    WritesStop.with_message(message),
                );
            }
            if margin < required_margin {
                let inactive_voters = format_names(&survey.list_inactive_voters()).map(|names| {
                    format!(" These voters are down, cannot write or have not rejoined: {names}.")
                });
                report.reasons.push(QuorumMargin.with_message(format!(
                    "The quorum margin of {group} would be {margin}, but must be at least {required_margin}.{}",
                    inactive_voters.unwrap_or_default()
                )));
            }
        }
    }
}

impl StopReport {
    fn add_finding(&mut self, is_reason: bool, finding: StopFinding) {
        if is_reason {
            self.reasons.push(finding);
        } else {
            self.warnings.push(finding);
        }
    }
}
