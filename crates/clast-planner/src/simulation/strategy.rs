//! The compared ways to replace lost slots.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use clast_codec::{
    Layout, LayoutKind, Matrix, Profile, certify_update, combine_rows, draw_certified_matrix,
    draw_combination,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Serialize;

use super::{LossClass, Traffic};
use crate::repair::{
    Chain, ChainConstraints, ChainPlanner, MAX_DRAW_COUNT, Newcomer, RepairMode, UnrepairableRange,
    apply_targets, draw_targets, select_next_slots,
};
use crate::{NodeId, SiteId, Topology, Volume};

/// A way to replace lost slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Strategy {
    /// What a cluster does.
    Certified {
        /// Which rows are replaced by fresh ones.
        mode: RepairMode,
    },
    /// Dense random rows. A newcomer combines the fragments of random survivors, with no check.
    Blind {
        /// The number of survivors that send a fragment to each newcomer.
        helper_count: usize,
    },
    /// The traffic of an MDS code with the same symbol and slot counts.
    ReedSolomon {
        /// Whether helpers forward partial sums site by site. Otherwise one newcomer downloads
        /// `symbol_count` fragments, decodes, and sends the other newcomers theirs.
        is_chained: bool,
    },
}

impl Strategy {
    /// The strategies that a simulation compares.
    pub const ALL: [Self; 7] = [
        Self::Certified {
            mode: RepairMode::Systematic,
        },
        Self::Certified {
            mode: RepairMode::Fresh,
        },
        Self::Blind { helper_count: 4 },
        Self::Blind { helper_count: 7 },
        Self::Blind { helper_count: 12 },
        Self::ReedSolomon { is_chained: false },
        Self::ReedSolomon { is_chained: true },
    ];

    /// A cluster that draws every row afresh opens no grid.
    pub(super) fn supports_layout(self, layout: LayoutKind) -> bool {
        layout.is_groups()
            || self
                != Self::Certified {
                    mode: RepairMode::Fresh,
                }
    }

    /// Whether the matrix is simulated. That of a Reed-Solomon code never changes.
    pub(super) fn has_coefficients(self) -> bool {
        !matches!(self, Self::ReedSolomon { .. })
    }

    pub(super) fn draw_initial_matrix(self, layout: Layout, rng: &mut impl Rng) -> Matrix {
        if let Self::Certified { .. } = self {
            return draw_certified_matrix(layout, rng);
        }
        let mut matrix = Matrix::zero(layout.slot_count(), layout.symbol_count());
        (0..layout.slot_count()).for_each(|slot| rng.fill(matrix.row_mut(slot)));
        matrix
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Certified { mode } => write!(formatter, "Clast, {mode}"),
            Self::Blind { helper_count } => write!(formatter, "Blind, {helper_count} helpers"),
            Self::ReedSolomon { is_chained: false } => formatter.write_str("Reed-Solomon"),
            Self::ReedSolomon { is_chained: true } => formatter.write_str("Reed-Solomon, chained"),
        }
    }
}

/// The slots that one volume lost in one failure, and their next holders.
pub(super) struct RepairTask<'a> {
    pub profile: Profile,
    pub topology: &'a Topology,
    pub volume: &'a Volume,
    /// Nonempty, in slot order.
    pub newcomers: &'a [Newcomer],
}

pub(super) struct RepairOutcome {
    pub matrix: Matrix,
    /// The results of those commits of a certified repair that changed a row.
    pub new_matrices: Vec<Matrix>,
    pub traffic: Traffic,
    pub rejected_draw_count: u64,
    helpers: BTreeSet<NodeId>,
}

impl RepairOutcome {
    fn record_read(&mut self, helper: NodeId) {
        self.helpers.insert(helper);
        self.traffic.read_fragment_count += 1;
    }
}

impl RepairTask<'_> {
    pub fn classify_loss(&self) -> LossClass {
        let layout = self.volume.get_layout(self.profile);
        let get_group = |newcomer: &Newcomer| layout.group_of(newcomer.slot.as_usize());
        let group_count = BTreeSet::from_iter(self.newcomers.iter().map(get_group)).len();
        match self.newcomers.len() {
            1 => LossClass::Single,
            count if count == group_count => LossClass::MultipleInDistinctGroups,
            _ => LossClass::MultipleInOneGroup,
        }
    }

    pub fn compute_surviving_rank(&self) -> usize {
        let slots = self.list_survivors().into_iter().map(|(slot, _)| slot);
        self.volume.matrix.select_rows(slots).compute_rank()
    }

    pub fn repair_with(
        &self,
        strategy: Strategy,
        rng: &mut impl Rng,
    ) -> Result<RepairOutcome, UnrepairableRange> {
        let mut outcome = RepairOutcome {
            matrix: Matrix::clone(&self.volume.matrix),
            new_matrices: Vec::new(),
            traffic: Traffic {
                repair_count: 1,
                restored_fragment_count: self.newcomers.len(),
                ..Traffic::default()
            },
            rejected_draw_count: 0,
            helpers: BTreeSet::new(),
        };
        match strategy {
            Strategy::Certified { mode } => self.recode_in_commits(mode, &mut outcome)?,
            Strategy::Blind { helper_count } => {
                self.recode_blindly(helper_count, rng, &mut outcome)
            }
            Strategy::ReedSolomon { is_chained } => {
                self.count_mds_traffic(is_chained, &mut outcome)
            }
        }
        outcome.traffic.helper_count = outcome.helpers.len();
        Ok(outcome)
    }

    fn recode_in_commits(
        &self,
        mode: RepairMode,
        outcome: &mut RepairOutcome,
    ) -> Result<(), UnrepairableRange> {
        let (mut volume, mut remaining) = (self.volume.clone(), self.newcomers.to_vec());
        // An empty volume would be repaired in one commit.
        volume.committed_length = 1;
        while !remaining.is_empty() {
            let slots = Vec::from_iter(remaining.iter().map(|newcomer| newcomer.slot));
            let slots = select_next_slots(
                volume.get_layout(self.profile),
                self.topology,
                &volume,
                &slots,
            );
            let newcomers = &Vec::from_iter(
                remaining.extract_if(.., |newcomer| slots.contains(&newcomer.slot)),
            );
            RepairTask {
                volume: &volume,
                newcomers,
                ..*self
            }
            .recode_certified(mode, outcome)?;
            for newcomer in newcomers {
                volume.slots[newcomer.slot.as_usize()].node = newcomer.node;
            }
            if outcome.matrix != *volume.matrix {
                outcome.new_matrices.push(outcome.matrix.clone());
                volume.matrix = Arc::new(outcome.matrix.clone());
            }
        }
        Ok(())
    }

    fn recode_certified(
        &self,
        mode: RepairMode,
        outcome: &mut RepairOutcome,
    ) -> Result<(), UnrepairableRange> {
        let Self {
            profile,
            topology,
            volume,
            newcomers,
        } = *self;
        let draw =
            |mode, draw_index| draw_targets(profile, topology, volume, newcomers, mode, draw_index);
        let targets = (0..MAX_DRAW_COUNT)
            .map(|draw_index| draw(Some(mode), draw_index))
            .find(|targets| {
                let updated = apply_targets(&volume.matrix, targets);
                let is_certified =
                    certify_update(volume.get_layout(profile), &volume.matrix, &updated).is_ok();
                outcome.rejected_draw_count += u64::from(!is_certified);
                is_certified
            })
            .unwrap_or_else(|| draw(None, 0));
        let planner = ChainPlanner {
            profile,
            topology,
            volume,
            constraints: &ChainConstraints::default(),
        };
        for chain in planner.plan_range(&targets, 0..1)?.chains {
            for (target, row) in chain.targets.iter().zip(chain.compute_rows(&volume.matrix)) {
                outcome.matrix.set_row(target.slot.as_usize(), &row);
            }
            chain
                .hops
                .iter()
                .for_each(|hop| outcome.record_read(hop.node));
            outcome.traffic.transferred_fragment_count += chain.count_transferred_fragments();
            outcome.traffic.cross_site_fragment_count += chain.count_cross_site_fragments(topology);
        }
        Ok(())
    }

    fn recode_blindly(&self, helper_count: usize, rng: &mut impl Rng, outcome: &mut RepairOutcome) {
        let survivors = self.list_survivors();
        for newcomer in self.newcomers {
            // The zero row keeps the combination defined when a failure leaves no survivor.
            let zero_row = vec![0; self.profile.symbol_count()];
            let mut rows = vec![&zero_row[..]];
            for &(slot, helper) in survivors.choose_multiple(rng, helper_count) {
                rows.push(self.volume.matrix.row(slot));
                outcome.record_read(helper);
                self.count_transfer(helper, newcomer.node, &mut outcome.traffic);
            }
            let row = draw_combination(&rows, rng);
            outcome.matrix.set_row(newcomer.slot.as_usize(), &row);
        }
    }

    fn count_mds_traffic(&self, is_chained: bool, outcome: &mut RepairOutcome) {
        let decoder = self.newcomers[0].node;
        for &Newcomer { node, .. } in self.newcomers {
            if !is_chained && node != decoder {
                self.count_transfer(decoder, node, &mut outcome.traffic);
                continue;
            }
            let mut receiver = node;
            for helper in self.choose_mds_helpers(node) {
                outcome.record_read(helper);
                self.count_transfer(helper, receiver, &mut outcome.traffic);
                receiver = if is_chained { helper } else { node };
            }
        }
    }

    /// Returns `symbol_count` survivors in the fewest sites, starting with that of `newcomer`.
    fn choose_mds_helpers(&self, newcomer: NodeId) -> Vec<NodeId> {
        let mut helpers = Vec::from_iter(self.list_survivors().into_iter().map(|(_, node)| node));
        let sites = Vec::from_iter(helpers.iter().map(|&node| self.get_site(node)));
        helpers.sort_by_cached_key(|&node| {
            let site = self.get_site(node);
            let outside_count = sites.iter().filter(|&&other| other != site).count();
            (site != self.get_site(newcomer), outside_count, site)
        });
        helpers.truncate(self.profile.symbol_count());
        helpers
    }

    /// Returns the index and holder of each surviving slot.
    fn list_survivors(&self) -> Vec<(usize, NodeId)> {
        (self.volume.slots.iter().enumerate())
            .filter(|(_, slot)| slot.is_available(self.topology))
            .map(|(index, slot)| (index, slot.node))
            .collect()
    }

    fn count_transfer(&self, sender: NodeId, receiver: NodeId, traffic: &mut Traffic) {
        traffic.transferred_fragment_count += 1;
        traffic.cross_site_fragment_count +=
            usize::from(self.get_site(sender) != self.get_site(receiver));
    }

    fn get_site(&self, node: NodeId) -> Option<SiteId> {
        self.topology.get_node(node).map(|node| node.site)
    }
}

impl Chain {
    /// Executes the chain on the rows of `matrix`, and returns what each target receives.
    fn compute_rows(&self, matrix: &Matrix) -> Vec<Vec<u8>> {
        self.hops.iter().fold(Vec::new(), |mut rows, hop| {
            rows.push(matrix.row(hop.slot.as_usize()).to_vec());
            if hop.is_source() {
                return rows;
            }
            let inputs = Vec::from_iter(rows.iter().map(Vec::as_slice));
            let outputs = hop.weights.iter();
            outputs
                .map(|weights| combine_rows(weights, &inputs))
                .collect()
        })
    }
}
