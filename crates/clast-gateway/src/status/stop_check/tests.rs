use std::collections::HashSet;
use std::sync::Arc;

use clast_codec::{Profile, draw_certified_matrix};
use clast_planner::{Generation, NodeId, SiteId, Slot, SlotIndex, Transfer, Volume, VolumeId};
use clast_raft::{GroupDescription, GroupId, VoterSurvey};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::StopFindingKind::*;
use super::*;
use crate::status::groups::GroupCheck;

/// Twenty nodes that the node table lists as up. The first ones hold a volume of 100 bytes, and the
/// last nine vote.
struct Fixture {
    observations: Observations,
    volume: Volume,
}

impl Fixture {
    fn new(profile: Profile) -> Self {
        let nodes = (0..20).map(|index| Node {
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            ..Node::new(NodeId(index), format!("node-{index}"), SiteId(0))
        });
        let voters = Vec::from_iter(nodes.clone().skip(11).map(|node| node.name));
        let survey = VoterSurvey {
            voter_sets: vec![voters.iter().map(|name| (name.clone(), true)).collect()],
            description: GroupDescription {
                group: GroupId::Cluster,
                leader: voters.last().cloned(),
                voters,
            },
            unreachable_voters: Vec::new(),
            damaged_replicas: Default::default(),
            full_members: Default::default(),
        };
        let matrix =
            draw_certified_matrix(profile.group_layout(), &mut ChaCha8Rng::seed_from_u64(1));
        let slots = nodes
            .clone()
            .take(profile.group_layout().slot_count())
            .map(|node| Slot::new(node.id, Generation(1)));
        let mut volume = Volume::new(VolumeId(1), Arc::new(matrix), slots.collect());
        volume.committed_length = 100;
        let observations = Observations {
            profile,
            request: StopRequest::default(),
            probes: nodes
                .clone()
                .map(|node| (node.id, Ok(HashSet::new())))
                .collect(),
            topology: Arc::new(nodes.collect()),
            groups: vec![GroupCheck {
                survey,
                query_error: None,
            }],
            has_other_gateway: true,
        };
        Self {
            observations,
            volume,
        }
    }

    fn list_reasons(&mut self, names: &[&str]) -> Vec<StopFindingKind> {
        self.observations.request.names = names.iter().map(|&name| name.to_owned()).collect();
        let report = self.observations.assess_stop([&self.volume].into_iter());
        assert_eq!(report.is_safe, report.reasons.is_empty());
        report.reasons.iter().map(|reason| reason.kind).collect()
    }
}

#[test]
fn each_batch_keeps_both_margins() {
    let Fixture {
        mut observations,
        volume,
    } = Fixture::new(Profile::SMALL);
    let topology = observations.topology.clone();
    let mut list_batch_sizes = |first_index| {
        let nodes = topology.nodes().filter(|node| node.id.0 >= first_index);
        let report = observations.assess_batches(nodes.collect(), &[&volume]);
        assert!(report.is_safe);
        Vec::from_iter(report.batches.iter().map(Vec::len))
    };
    // A batch has at most one of the nine holders and two of the nine voters.
    assert_eq!(list_batch_sizes(0), [5, 3, 3, 3, 2, 1, 1, 1, 1]);
    assert_eq!(list_batch_sizes(9), [4, 2, 2, 2, 1]);
}

#[test]
fn every_profile_lets_one_holder_stop() {
    for tolerance in 1..=3 {
        let mut fixture = Fixture::new(Profile::new(4, 3, 3, tolerance, 1024).unwrap());
        assert_eq!(fixture.list_reasons(&["node-0"]), []);
        assert_eq!(fixture.list_reasons(&["node-0", "node-1"]), [LossMargin]);
    }
}

#[test]
fn a_holder_counts_only_as_far_as_its_probe_shows() {
    let mut fixture = Fixture::new(Profile::SMALL);
    let lost_file = fixture.volume.get_slot_file(SlotIndex(1));
    for probe in [Err("starting"), Ok([lost_file].into())] {
        fixture.observations.probes.insert(NodeId(1), probe);
        assert_eq!(fixture.list_reasons(&["node-0"]), [LossMargin]);
        assert_eq!(fixture.list_reasons(&["node-1"]), []);
    }
    fixture.observations.probes.remove(&NodeId(1));
    assert_eq!(fixture.list_reasons(&["node-0"]), [LossMargin]);
}

#[test]
fn a_damaged_range_counts() {
    let mut fixture = Fixture::new(Profile::SMALL);
    fixture.volume.slots[1].damaged.insert(10..20);
    assert_eq!(fixture.list_reasons(&["node-0"]), [LossMargin]);
    assert_eq!(fixture.list_reasons(&["node-1"]), []);
}

#[test]
fn data_that_may_arrive_before_the_stop_counts() {
    let mut fixture = Fixture::new(Profile::SMALL);
    fixture.volume.committed_length = 0;
    assert_eq!(fixture.list_reasons(&["node-0", "node-1"]), [LossMargin]);
    assert_eq!(fixture.list_reasons(&["node-0", "node-9"]), []);
    fixture.volume.transfers.push(Transfer {
        slot: SlotIndex(1),
        node: NodeId(9),
        generation: Generation(2),
        row: Vec::new(),
        audited_length: 0,
        omitted: Default::default(),
    });
    assert_eq!(fixture.list_reasons(&["node-0", "node-9"]), [LossMargin]);
}

#[test]
fn ignoring_an_undecodable_range_still_protects_the_rest() {
    let mut fixture = Fixture::new(Profile::SMALL);
    for slot in &mut fixture.volume.slots[3..] {
        slot.damaged.insert(0..10);
    }
    assert_eq!(fixture.list_reasons(&["node-0"]), [Undecodable]);
    fixture.observations.request.ignore_undecodable = true;
    assert_eq!(fixture.list_reasons(&["node-0"]), []);
    fixture.volume.slots[3].damaged.insert(10..20);
    assert_eq!(fixture.list_reasons(&["node-0"]), [LossMargin]);
}

#[test]
fn the_holder_of_a_salvaged_file_keeps_running_during_the_repair() {
    let mut fixture = Fixture::new(Profile::SMALL);
    fixture.observations.request.ignore_undecodable = true;
    let volume = &mut fixture.volume;
    for slot in &mut volume.slots[3..] {
        slot.damaged.insert(0..10);
    }
    let (id, row) = (volume.get_slot_file(SlotIndex(3)), Vec::new());
    let node = NodeId(9);
    (volume.salvaged_files).push(clast_planner::SalvagedFile { id, node, row });
    volume.transfers.push(Transfer {
        slot: SlotIndex(3),
        node: NodeId(3),
        generation: Generation(2),
        row: Vec::new(),
        audited_length: 0,
        omitted: Default::default(),
    });
    assert_eq!(fixture.list_reasons(&["node-9"]), [Undecodable]);
    assert_eq!(fixture.list_reasons(&["node-10"]), []);
    fixture.volume.transfers.clear();
    assert_eq!(fixture.list_reasons(&["node-9"]), []);
}

#[test]
fn both_voter_sets_of_a_membership_change_keep_their_margin() {
    let mut fixture = Fixture::new(Profile::SMALL);
    assert_eq!(fixture.list_reasons(&["node-11", "node-12"]), []);
    let voter_sets = &mut fixture.observations.groups[0].survey.voter_sets;
    voter_sets.push(voter_sets[0].clone());
    voter_sets[0].insert("node-13".into(), false);
    assert_eq!(
        fixture.list_reasons(&["node-11", "node-12"]),
        [QuorumMargin]
    );
    assert_eq!(fixture.list_reasons(&["node-11", "node-13"]), []);
}

#[test]
fn only_its_leader_may_stop_while_a_group_fails_queries() {
    let mut fixture = Fixture::new(Profile::SMALL);
    fixture.observations.groups[0].query_error = Some("checksum mismatch".into());
    assert_eq!(fixture.list_reasons(&["node-18"]), [MetadataUnavailable]);
    assert_eq!(fixture.list_reasons(&["node-19"]), []);
    assert_eq!(
        fixture.list_reasons(&["node-17", "node-18", "node-19"]),
        [QuorumMargin]
    );
}

#[test]
fn a_gateway_needs_only_another_gateway() {
    let mut fixture = Fixture::new(Profile::SMALL);
    fixture.observations.groups[0].survey.description.leader = None;
    assert_eq!(fixture.list_reasons(&["node-9"]), [MetadataUnavailable]);
    assert_eq!(fixture.list_reasons(&["gateway-0"]), []);
    fixture.observations.has_other_gateway = false;
    assert_eq!(fixture.list_reasons(&["gateway-0"]), [LastGateway]);
}
