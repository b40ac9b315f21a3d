//! Chooses the gateways that probe a node, and those of them whose votes decide its liveness.
//!
//! The gateways of one site share its links, so probers are in distinct sites where possible. Most of
//! them may still share a network fault. A gateway is *impaired* if it suspects a much
//! larger share of its nodes than another gateway does, and that gateway can then overrule it.

use std::collections::{BTreeMap, BTreeSet};

use clast_planner::rendezvous::select_gateways;
use clast_planner::{GatewayId, Membership, Node, NodeId, SiteId, Topology};

const PROBERS_PER_NODE: usize = 3;
/// The largest excess over the lowest share of suspected nodes. One site of six is below it.
const MAX_EXCESS_SHARE: f64 = 0.25;

/// Gateways with their sites.
pub(super) type Gateways = BTreeMap<GatewayId, SiteId>;

/// The gateways that probe one node.
pub(super) struct Probers {
    pub all: Gateways,
    /// Never empty, unless `all` is.
    pub unimpaired: Gateways,
}

impl Probers {
    /// Returns whether `votes` are a majority once the impaired gateways among them abstain. An
    /// impaired gateway that reaches the node still counts against them.
    pub fn has_unimpaired_majority(&self, votes: &BTreeSet<GatewayId>) -> bool {
        let mut probers = self.all.clone();
        probers
            .retain(|gateway, _| self.unimpaired.contains_key(gateway) || !votes.contains(gateway));
        has_majority(votes, &probers)
    }
}

/// Returns whether most `probers` are among `votes`, and no single failed link explains that.
pub(super) fn has_majority(votes: &BTreeSet<GatewayId>, probers: &Gateways) -> bool {
    let voters = (probers.iter()).filter(|(gateway, _)| votes.contains(gateway));
    let required_site_count = BTreeSet::from_iter(probers.values()).len().min(2);
    voters.clone().count() > probers.len() / 2
        && BTreeSet::from_iter(voters.map(|(_, site)| site)).len() >= required_site_count
}

/// How many of its nodes each live gateway reaches, according to the committed votes.
#[derive(Default)]
pub(super) struct Connectivity {
    assigned_counts: BTreeMap<GatewayId, usize>,
    impaired_gateways: BTreeSet<GatewayId>,
}

impl Connectivity {
    pub fn new(topology: &Topology, gateways: &Gateways) -> Self {
        let mut assigned_counts = BTreeMap::<GatewayId, usize>::new();
        let mut suspected_counts = BTreeMap::<GatewayId, usize>::new();
        for node in topology.nodes() {
            if node.membership != Membership::Removed {
                for gateway in select_regular_probers(node.id, gateways).into_keys() {
                    *assigned_counts.entry(gateway).or_default() += 1;
                    *suspected_counts.entry(gateway).or_default() +=
                        usize::from(node.suspected_by.contains(&gateway));
                }
            }
        }
        let shares = (suspected_counts.iter())
            .map(|(&gateway, &count)| (gateway, count as f64 / assigned_counts[&gateway] as f64));
        let min_share = shares.clone().map(|(_, share)| share).fold(1.0, f64::min);
        let impaired_gateways = shares
            .filter_map(|(gateway, share)| {
                (share - min_share > MAX_EXCESS_SHARE).then_some(gateway)
            })
            .collect();
        Self {
            assigned_counts,
            impaired_gateways,
        }
    }

    /// Returns the number of nodes of which `gateway` is a regular prober.
    pub fn count_assigned_nodes(&self, gateway: GatewayId) -> usize {
        self.assigned_counts.get(&gateway).copied().unwrap_or(0)
    }

    /// Impaired gateways keep their nodes, or their votes could never be withdrawn. A node that has
    /// only such probers gets a further one.
    pub fn select_probers(&self, node: &Node, gateways: &Gateways) -> Probers {
        let is_unimpaired = |gateway: &GatewayId| !self.impaired_gateways.contains(gateway);
        let mut all = select_regular_probers(node.id, gateways);
        if !all.keys().any(is_unimpaired) {
            let candidates = gateways.keys().copied().filter(is_unimpaired);
            let selected = select_gateways(node.id.0.into(), candidates, 1).into_iter();
            all.extend(selected.map(|gateway| (gateway, gateways[&gateway])));
        }
        let mut unimpaired = all.clone();
        if all.keys().any(is_unimpaired) {
            unimpaired.retain(|gateway, _| is_unimpaired(gateway));
        }
        Probers { all, unimpaired }
    }
}

fn select_regular_probers(node: NodeId, gateways: &Gateways) -> Gateways {
    let mut ranking = select_gateways(node.0.into(), gateways.keys().copied(), gateways.len());
    let mut used_sites = BTreeSet::new();
    let first_of_sites = ranking.extract_if(.., |gateway| used_sites.insert(gateways[gateway]));
    (Vec::from_iter(first_of_sites).into_iter().chain(ranking))
        .take(PROBERS_PER_NODE)
        .map(|gateway| (gateway, gateways[&gateway]))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clast_metadata::NodeUsage;
    use clast_planner::Timestamp;

    use super::super::liveness::{Observer, Verdict, plan_update};
    use super::*;

    const NODE_COUNT: u32 = 60;

    /// Runs `round_count` probe rounds in which gateway `i` fails to reach the nodes below
    /// `unreachable_counts[i]`. Returns the number of nodes that are down after each round.
    fn run_rounds(
        topology: &mut Topology,
        unreachable_counts: &[u32],
        round_count: usize,
    ) -> Vec<usize> {
        let ids = 0..unreachable_counts.len() as u16;
        let gateways = Gateways::from_iter(ids.map(|id| (GatewayId(id.into()), SiteId(id))));
        let run_round = |_| {
            let connectivity = Connectivity::new(topology, &gateways);
            for mut node in Vec::from_iter(topology.nodes().cloned()) {
                let probers = connectivity.select_probers(&node, &gateways);
                for &gateway in probers.all.keys() {
                    let unreachable_count = unreachable_counts[gateway.0 as usize];
                    let verdict = match node.id.0 < unreachable_count {
                        true => Verdict::Suspect(Duration::ZERO),
                        false => Verdict::Healthy(NodeUsage {
                            capacity_bytes: 0,
                            free_bytes: 0,
                        }),
                    };
                    let observer = Observer {
                        gateway,
                        is_isolated: unreachable_count > NODE_COUNT / 2,
                    };
                    if let Some(update) =
                        plan_update(&node, &probers, observer, verdict, Timestamp(1))
                    {
                        node.liveness = update.liveness.unwrap_or(node.liveness);
                        node.suspected_by = update.suspected_by.unwrap_or(node.suspected_by);
                    }
                }
                topology.insert_node(node);
            }
            topology.nodes().filter(|node| !node.is_up()).count()
        };
        (0..round_count).map(run_round).collect()
    }

    fn build_topology() -> Topology {
        Topology::from_iter((0..NODE_COUNT).map(|id| Node::new(NodeId(id), "node", SiteId(0))))
    }

    #[test]
    fn gateways_that_reach_one_site_never_declare_a_node_down() {
        assert_eq!(run_rounds(&mut build_topology(), &[50, 50, 0], 4), [0; 4]);
    }

    #[test]
    fn one_connected_gateway_overrules_all_impaired_ones_and_finds_later_failures() {
        for counts in [&[20, 20, 0][..], &[50, 50, 50, 50, 50, 0]] {
            let mut topology = build_topology();
            assert_eq!(run_rounds(&mut topology, counts, 5)[1..], [0; 4]);
            let counts = Vec::from_iter(counts.iter().map(|&count| count.max(3)));
            assert_eq!(run_rounds(&mut topology, &counts, 3), [3; 3]);
        }
    }

    #[test]
    fn the_gateways_of_one_site_are_no_majority() {
        for site_count in [2, 6] {
            let ids = 0..2 * site_count;
            let gateways =
                Gateways::from_iter(ids.map(|id| (GatewayId(id.into()), SiteId(id / 2))));
            for node in build_topology().nodes() {
                let probers = Connectivity::default().select_probers(node, &gateways).all;
                assert_eq!(probers.len(), PROBERS_PER_NODE);
                assert!(!has_majority(&[0, 1].map(GatewayId).into(), &probers));
                assert!(has_majority(&probers.keys().copied().collect(), &probers));
            }
        }
    }

    #[test]
    fn an_impaired_gateway_keeps_up_the_nodes_that_it_reaches() {
        let gateways = Gateways::from([0, 1].map(|id| (GatewayId(id.into()), SiteId(id))));
        let mut topology = build_topology();
        for mut node in Vec::from_iter(topology.nodes().cloned()) {
            node.suspected_by.insert(GatewayId((node.id.0 < 10).into()));
            topology.insert_node(node);
        }
        let node = topology.get_node(NodeId(0)).unwrap();
        let probers = Connectivity::new(&topology, &gateways).select_probers(node, &gateways);
        assert_eq!(Vec::from_iter(probers.unimpaired.keys()), [&GatewayId(1)]);
        let observer = Observer {
            gateway: GatewayId(1),
            is_isolated: false,
        };
        let verdict = Verdict::Suspect(Duration::ZERO);
        assert!(plan_update(node, &probers, observer, verdict, Timestamp(1)).is_none());
    }

    #[test]
    fn real_failures_are_declared_in_the_first_round() {
        for failure_count in [10, 20, 50] {
            let down_counts = run_rounds(&mut build_topology(), &[failure_count; 8], 3);
            assert_eq!(down_counts, [failure_count as usize; 3]);
        }
    }
}
