//! The results of a simulation.

use std::collections::BTreeMap;

use serde::Serialize;

use super::traffic::{LossClass, Traffic};
use super::{SimulationConfig, Strategy};

/// The results of all strategies on one sequence of failures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SimulationReport {
    /// The parameters.
    pub config: SimulationConfig,
    /// One entry for each of [`Strategy::ALL`] that the layout supports.
    pub strategies: Vec<StrategyReport>,
}

/// The results of one strategy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StrategyReport {
    /// How lost slots were replaced.
    pub strategy: Strategy,
    /// The number of failures, each of one or more nodes.
    pub event_count: usize,
    /// The number of lost nodes.
    pub node_loss_count: usize,
    /// The number of repaired slots of each volume.
    pub repaired_slot_counts: Vec<usize>,
    /// The most slots that one volume lost at once.
    pub max_lost_slot_count: usize,
    /// The lowest rank of a volume's surviving rows after any failure. Absent for Reed-Solomon.
    pub min_rank: Option<usize>,
    /// Present for the certified strategies.
    pub certification: Option<CertificationCounts>,
    /// Totals for each kind of loss that occurred.
    pub traffic: BTreeMap<LossClass, Traffic>,
    /// The state of the fully repaired volumes over time. Empty for Reed-Solomon.
    pub samples: Vec<Sample>,
}

impl StrategyReport {
    pub(super) fn new(strategy: Strategy, volume_count: usize) -> Self {
        Self {
            strategy,
            event_count: 0,
            node_loss_count: 0,
            repaired_slot_counts: vec![0; volume_count],
            max_lost_slot_count: 0,
            min_rank: None,
            certification: matches!(strategy, Strategy::Certified { .. }).then(Default::default),
            traffic: BTreeMap::new(),
            samples: Vec::new(),
        }
    }

    /// Returns the size of the smallest fatal loss in any sample.
    pub fn find_min_fatal_loss_size(&self) -> Option<usize> {
        let sizes = self.samples.iter().map(|sample| sample.fatal_loss_size);
        sizes.min()
    }
}

/// The certifier's verdicts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CertificationCounts {
    /// The commits that changed a matrix.
    pub new_matrix_count: u64,
    /// Those of them whose matrix passed a second, complete certification.
    pub certified_count: u64,
    /// The draws that were discarded because some tolerated loss would have been fatal.
    pub rejected_draw_count: u64,
}

/// The minima over the tracked volumes at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Sample {
    /// The failures so far.
    pub event_count: usize,
    /// The nodes lost so far.
    pub node_loss_count: usize,
    /// The rank.
    pub rank: usize,
    /// The size of the smallest fatal loss that a randomized search found, or 0 below full rank.
    /// The true tolerance is less than this.
    pub fatal_loss_size: usize,
}
