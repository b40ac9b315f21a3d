//! `clast simulate`.

mod chart;
mod table;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use clast_codec::{LayoutKind, Profile};
use clast_planner::simulation::{SimulationConfig, run_simulation};

use crate::output::OutputArguments;
use crate::profile::{parse_profile, select_layout};

#[derive(Args)]
pub struct SimulateArguments {
    /// Number of nodes, spread over one site per group of the profile
    #[arg(long, value_name = "COUNT", default_value = "600")]
    nodes: usize,
    /// Number of nodes that a site outage destroys
    #[arg(long, value_name = "COUNT", default_value = "20")]
    outage_nodes: usize,
    /// Number of tracked volumes
    #[arg(long, value_name = "COUNT", default_value = "4")]
    volumes: NonZeroUsize,
    /// Run until every volume has had this many slots repaired
    #[arg(long, value_name = "COUNT", default_value = "200")]
    repairs: NonZeroUsize,
    /// Steps of the randomized search for a small fatal loss, for each volume and sample
    #[arg(long, value_name = "COUNT", default_value = "500")]
    search_steps: usize,
    /// `default`, `small` or SYMBOLS,GROUPS,GROUP_SIZE,TOLERANCE,CHUNK_SIZE
    #[arg(long, default_value = "default", value_parser = parse_profile)]
    profile: Profile,
    /// `grid` or `groups` [default: grid, if the profile has one]
    #[arg(long)]
    layout: Option<LayoutKind>,
    /// Seed of all random choices
    #[arg(long, default_value = "1")]
    seed: u64,
    /// Also draw rank and loss tolerance over time in this file
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    svg: Option<PathBuf>,
    #[command(flatten)]
    output: OutputArguments,
}

impl SimulateArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let report = run_simulation(SimulationConfig {
            profile: self.profile,
            layout: select_layout(self.profile, self.layout)?.kind(),
            node_count: self.nodes,
            outage_node_count: self.outage_nodes,
            volume_count: self.volumes,
            repair_count: self.repairs,
            search_step_count: self.search_steps,
            seed: self.seed,
        })?;
        self.output.print_report(&report)?;
        if let Some(path) = self.svg {
            std::fs::write(&path, chart::Chart(&report).to_string())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}
