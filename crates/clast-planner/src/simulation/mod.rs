//! Years of node churn, on coefficients alone.
//!
//! Every [`Strategy`] repairs the same sequence of losses. The certified ones call the placement,
//! row selection, certifier and chain planner that gateways call, and commit the rows that the
//! planned chains actually compute. Each failure is repaired before the next one, so the simulation
//! measures what repair does to the code, and not the risk that failures overlap in time.

mod cluster;
mod report;
mod strategy;
mod traffic;

use std::num::NonZeroUsize;
use std::sync::Arc;

use clast_codec::{Layout, LayoutKind, Profile, certify, search_fatal_loss};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use self::cluster::Cluster;
pub use self::report::{CertificationCounts, Sample, SimulationReport, StrategyReport};
use self::strategy::RepairTask;
pub use self::strategy::Strategy;
pub use self::traffic::{LossClass, Traffic};
use crate::placement::PlacementError;
use crate::repair::UnrepairableRange;

const MAX_NODE_COUNT: usize = 100_000;
const MAX_VOLUME_COUNT: usize = 10_000;
/// The number of intervals between samples.
const SAMPLE_INTERVAL_COUNT: usize = 40;

/// The parameters of a simulation. Equal parameters give equal reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SimulationConfig {
    /// The code parameters. The cluster has one site per group.
    pub profile: Profile,
    /// The layout of the certified strategies. The others have as many slots.
    pub layout: LayoutKind,
    /// The number of live nodes. An empty node in the same site replaces each lost one.
    pub node_count: usize,
    /// The number of nodes that a site outage destroys.
    pub outage_node_count: usize,
    /// The number of tracked volumes.
    pub volume_count: NonZeroUsize,
    /// The run ends when every volume has had this many slots repaired.
    pub repair_count: NonZeroUsize,
    /// The effort of [`search_fatal_loss`] for each volume and sample.
    pub search_step_count: usize,
    /// The seed of all random choices.
    pub seed: u64,
}

impl SimulationConfig {
    fn get_layout(&self) -> Result<Layout, SimulationError> {
        (self.profile.get_layout(self.layout)).ok_or(SimulationError::NoLayout(self.layout))
    }
}

/// The reason why a simulation did not finish.
#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    /// A parameter exceeds its limit.
    #[error("{0} is {1}, but must be at most {2}")]
    TooLarge(&'static str, usize, usize),
    /// The profile lacks the layout.
    #[error("the profile has no layout `{0}`")]
    NoLayout(LayoutKind),
    /// The cluster is too small for the profile.
    #[error(transparent)]
    Placement(#[from] PlacementError),
    /// A failure exceeded what the profile tolerates.
    #[error(transparent)]
    Unrepairable(#[from] UnrepairableRange),
}

/// Simulates each of [`Strategy::ALL`] that the layout supports, on its own thread.
pub fn run_simulation(config: SimulationConfig) -> Result<SimulationReport, SimulationError> {
    for (name, value, limit) in [
        ("node_count", config.node_count, MAX_NODE_COUNT),
        ("volume_count", config.volume_count.get(), MAX_VOLUME_COUNT),
    ] {
        if value > limit {
            return Err(SimulationError::TooLarge(name, value, limit));
        }
    }
    let strategies = std::thread::scope(|scope| {
        let strategies =
            (Strategy::ALL.into_iter()).filter(|strategy| strategy.supports_layout(config.layout));
        let threads = strategies
            .map(|strategy| scope.spawn(move || Simulation::new(config, strategy)?.run_to_end()));
        Vec::from_iter(threads)
            .into_iter()
            .map(|thread| thread.join().expect("a simulation does not panic"))
            .collect::<Result<_, _>>()
    })?;
    Ok(SimulationReport { config, strategies })
}

struct Simulation {
    config: SimulationConfig,
    cluster: Cluster,
    /// Separate generators keep the failures independent of the strategy, and the rows independent
    /// of `search_step_count`.
    coding_rng: ChaCha8Rng,
    search_rng: ChaCha8Rng,
    report: StrategyReport,
}

impl Simulation {
    fn new(config: SimulationConfig, strategy: Strategy) -> Result<Self, SimulationError> {
        let mut seeds = ChaCha8Rng::seed_from_u64(config.seed);
        let [cluster_rng, mut coding_rng, search_rng] =
            std::array::from_fn(|_| ChaCha8Rng::from_rng(&mut seeds));
        let layout = config.get_layout()?;
        let matrix = strategy.draw_initial_matrix(layout, &mut coding_rng);
        Ok(Self {
            config,
            cluster: Cluster::new(config, layout, &Arc::new(matrix), cluster_rng)?,
            coding_rng,
            search_rng,
            report: StrategyReport::new(strategy, config.volume_count.get()),
        })
    }

    fn run_to_end(mut self) -> Result<StrategyReport, SimulationError> {
        let repair_count = self.config.repair_count.get();
        let interval = repair_count.div_ceil(SAMPLE_INTERVAL_COUNT);
        for threshold in (0..repair_count).step_by(interval).chain([repair_count]) {
            while (self.report.repaired_slot_counts.iter()).any(|&count| count < threshold) {
                self.report.node_loss_count += self.cluster.fail_random_nodes();
                self.report.event_count += 1;
                for volume_index in 0..self.cluster.volumes.len() {
                    self.repair_volume(volume_index)?;
                }
            }
            if self.report.strategy.has_coefficients() {
                self.record_sample();
            }
        }
        Ok(self.report)
    }

    fn repair_volume(&mut self, volume_index: usize) -> Result<(), SimulationError> {
        let newcomers = self.cluster.choose_newcomers(volume_index);
        if newcomers.is_empty() {
            return Ok(());
        }
        let (profile, report) = (self.config.profile, &mut self.report);
        let task = RepairTask {
            profile,
            topology: &self.cluster.topology,
            volume: &self.cluster.volumes[volume_index],
            newcomers: &newcomers,
        };
        let outcome = task.repair_with(report.strategy, &mut self.coding_rng)?;
        *report.traffic.entry(task.classify_loss()).or_default() += outcome.traffic;
        report.repaired_slot_counts[volume_index] += newcomers.len();
        report.max_lost_slot_count = report.max_lost_slot_count.max(newcomers.len());
        if report.strategy.has_coefficients() {
            let rank = task.compute_surviving_rank();
            report.min_rank = Some(report.min_rank.map_or(rank, |min| min.min(rank)));
        }
        if let Some(counts) = &mut report.certification {
            counts.rejected_draw_count += outcome.rejected_draw_count;
            // Repair relies on `certify_update`. The complete search checks that shortcut.
            for matrix in &outcome.new_matrices {
                counts.new_matrix_count += 1;
                counts.certified_count +=
                    u64::from(certify(task.volume.get_layout(profile), matrix).is_ok());
            }
        }
        (self.cluster).commit_repair(volume_index, &newcomers, outcome.matrix);
        Ok(())
    }

    fn record_sample(&mut self) {
        let mut sample = Sample {
            event_count: self.report.event_count,
            node_loss_count: self.report.node_loss_count,
            rank: usize::MAX,
            fatal_loss_size: usize::MAX,
        };
        let step_count = self.config.search_step_count;
        for volume in &self.cluster.volumes {
            let loss = search_fatal_loss(&volume.matrix, step_count, &mut self.search_rng);
            sample.rank = sample.rank.min(volume.matrix.compute_rank());
            sample.fatal_loss_size = sample.fatal_loss_size.min(loss.len());
        }
        self.report.samples.push(sample);
    }
}
