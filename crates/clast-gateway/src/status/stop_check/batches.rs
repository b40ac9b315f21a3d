//! Divides the nodes of a site into batches that can be stopped one after another. No I/O.

use std::collections::{BTreeSet, HashMap, HashSet};

use clast_planner::{Node, NodeId, Volume};

use super::StopReport;
use super::assessment::Observations;

/// How many further slots each volume may lose, and which of them depend on each node.
struct VolumeBudgets {
    budgets: Vec<i64>,
    /// Indices into `budgets`.
    indices_by_node: HashMap<NodeId, Vec<usize>>,
}

impl Observations {
    /// Plans batches of `nodes`, and checks each as if it were named in a request. Returns the report
    /// of the first that fails. Visits every slot, so call it on a blocking thread.
    pub(super) fn assess_batches(&mut self, nodes: Vec<&Node>, volumes: &[&Volume]) -> StopReport {
        let mut report = StopReport {
            is_safe: true,
            ..StopReport::default()
        };
        for batch in self.plan_batches(nodes, volumes) {
            report.batches.push(batch.iter().cloned().collect());
            self.request.names = batch;
            let result = self.assess_stop(volumes.iter().copied());
            if !result.is_safe {
                return result;
            }
            let select_lower = |left: Option<i64>, right| left.into_iter().chain(right).min();
            report.loss_margin = select_lower(report.loss_margin, result.loss_margin);
            report.quorum_margin = select_lower(report.quorum_margin, result.quorum_margin);
            for warning in result.warnings {
                if !report.warnings.contains(&warning) {
                    report.warnings.push(warning);
                }
            }
        }
        report
    }

    /// Fills each batch greedily. Its first node is taken unchecked, so every node is in one.
    fn plan_batches(&self, mut nodes: Vec<&Node>, volumes: &[&Volume]) -> Vec<BTreeSet<String>> {
        let initial = self.compute_budgets(&nodes, volumes);
        let mut batches = Vec::new();
        while !nodes.is_empty() {
            let (mut batch, mut budgets) = (BTreeSet::new(), initial.budgets.clone());
            nodes.retain(|node| {
                let indices = &initial.indices_by_node[&node.id];
                batch.insert(node.name.clone());
                let is_accepted = batch.len() == 1
                    || (indices.iter().all(|&index| budgets[index] > 0)
                        && self.keeps_quorums_and_writes(&batch));
                if is_accepted {
                    indices.iter().for_each(|&index| budgets[index] -= 1);
                } else {
                    batch.remove(&node.name);
                }
                !is_accepted
            });
            batches.push(batch);
        }
        batches
    }

    fn compute_budgets(&self, nodes: &[&Node], volumes: &[&Volume]) -> VolumeBudgets {
        let remaining = self.build_remaining_topology(&BTreeSet::new());
        let mut indices_by_node: HashMap<_, _> =
            nodes.iter().map(|node| (node.id, Vec::new())).collect();
        let mut budgets = Vec::new();
        for volume in volumes {
            let assessment = self.assess_volume(&remaining, volume, &HashSet::new());
            let Some(margin) = assessment.loss_margin else {
                continue;
            };
            let slots = (volume.slots.iter()).filter(|slot| slot.is_available(&remaining));
            let receivers = volume.transfers.iter().map(|transfer| transfer.node);
            for node in slots.map(|slot| slot.node).chain(receivers) {
                (indices_by_node.entry(node)).and_modify(|indices| indices.push(budgets.len()));
            }
            budgets.push(margin - self.get_required_margin());
        }
        VolumeBudgets {
            budgets,
            indices_by_node,
        }
    }

    fn keeps_quorums_and_writes(&self, stopped_names: &BTreeSet<String>) -> bool {
        let mut report = StopReport::default();
        let remaining = self.build_remaining_topology(stopped_names);
        self.assess_groups(&remaining, &mut report);
        self.assess_writes(&remaining, &mut report);
        report.reasons.is_empty()
    }
}
