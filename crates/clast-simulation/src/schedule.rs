//! One schedule: a cluster, rounds of faults under load, and the checks after each.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use crate::Arguments;
use crate::cluster::{Cluster, Parameters};
use crate::faults::{FaultKind, Schedule};
use crate::invariants::check_invariants;
use crate::network::{SimulatedNetwork, get_trace_checksum};
use crate::process::{Process, run_processes};
use crate::system::{exit_immediately, get_time, start_simulation};
use crate::workload::Workload;

const ROUND_COUNT: usize = 2;
const MAX_CONCURRENT_FAULT_COUNT: usize = 4;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Runs the schedule of `seed`, prints its outcome in one line, and exits. The thread must be new.
pub fn run_schedule(seed: u64, arguments: &Arguments) -> ! {
    start_simulation(seed);
    clast_rpc::simulation::install_network(&SimulatedNetwork);
    let write_time: fn(&mut Writer) -> std::fmt::Result = |writer| {
        let name = clast_faults::is_simulated().then(|| Process::current().name());
        write!(
            writer,
            "{:.6} {}",
            get_time().as_secs_f64(),
            name.unwrap_or_default()
        )
    };
    let log = tracing_subscriber::fmt::layer()
        .with_timer(write_time)
        .with_ansi(false)
        .with_writer(std::io::stderr);
    tracing_subscriber::registry()
        .with(log)
        .with(arguments.log.clone())
        .init();
    // A runtime would catch the panic of a task.
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        default_hook(panic);
        report_outcome(Err(anyhow::anyhow!("{panic}")));
    }));
    run_processes(async { report_outcome(run_cluster(seed, arguments).await) })
}

fn report_outcome(result: anyhow::Result<()>) -> Infallible {
    let summary = format!(
        "after {:.0?}, trace {:016x}",
        get_time(),
        get_trace_checksum()
    );
    match &result {
        Ok(()) => println!("passed {summary}"),
        Err(error) => println!(
            "FAILED {summary}: {}",
            format!("{error:#}").replace('\n', " ")
        ),
    }
    exit_immediately(result.is_err().into())
}

async fn run_cluster(seed: u64, arguments: &Arguments) -> anyhow::Result<()> {
    // With a generator of their own, the faults of a seed stay the same when the simulated code changes.
    let rng = &mut StdRng::seed_from_u64(seed);
    let parameters = Parameters::draw(rng);
    tracing::info!(?parameters);
    let cluster = Cluster::start(parameters, arguments.planted_bug.clone())?;
    let schedule = Schedule {
        cluster,
        workload: Workload::new(cluster),
    };
    tokio::select! {
        biased;
        result = schedule.check_periodically() => result,
        result = schedule.run_rounds(&arguments.kinds, rng) => result,
    }
}

impl Schedule {
    async fn check_periodically(self) -> anyhow::Result<()> {
        loop {
            sleep(CHECK_INTERVAL.max(get_time() / 16)).await;
            self.cluster.history.check_consistency()?;
            check_invariants(self.cluster)?;
        }
    }

    async fn run_rounds(self, kinds: &[FaultKind], rng: &mut StdRng) -> anyhow::Result<()> {
        self.retry_request(|gateway| async move {
            Ok(gateway
                .buckets()
                .create_bucket(crate::requests::BUCKET)
                .await?)
        })
        .await?;
        self.wait_until_healed(false).await?;
        self.run_burst().await;
        for _ in 0..ROUND_COUNT {
            let faults = self.draw_round(kinds, rng);
            try_join_all(
                faults
                    .iter()
                    .map(|(kind, victims)| self.inject_fault(*kind, victims)),
            )
            .await?;
            self.wait_until_healed(faults.iter().any(|(kind, _)| kind.needs_scrub()))
                .await?;
            if rng.random() {
                self.release_unreferenced_ranges().await?;
            }
        }
        let _guard = self.workload.suspend_operations().await;
        self.wait_for_staging_cleanup().await?;
        self.read_all_files(&[]).await?;
        check_invariants(self.cluster)?;
        tracing::info!(counts = ?self.cluster.history.lock_checker().event_counts);
        Ok(self.cluster.history.check_consistency()?)
    }

    /// Draws concurrent faults with distinct victims, of which at most the tolerated number lose data.
    fn draw_round(self, kinds: &[FaultKind], rng: &mut StdRng) -> Vec<(FaultKind, Vec<String>)> {
        let (scenarios, kinds): (Vec<FaultKind>, Vec<_>) =
            kinds.iter().partition(|kind| kind.is_scenario());
        let get_weight = |&kind: &FaultKind| if kind == FaultKind::LostGroups { 3 } else { 1 };
        if let Ok(&scenario) = scenarios.choose_weighted(rng, get_weight)
            && (kinds.is_empty() || rng.random_bool(0.25))
        {
            let link_faults = kinds.iter().filter(|kind| kind.is_link_fault());
            let link_fault = link_faults
                .choose(rng)
                .filter(|_| scenario == FaultKind::LostGroups && rng.random_bool(0.3));
            return [&scenario]
                .into_iter()
                .chain(link_fault)
                .map(|&kind| (kind, Vec::new()))
                .collect();
        }
        let (mut nodes, mut gateways) = (self.cluster.nodes.clone(), self.cluster.gateways.clone());
        nodes.shuffle(rng);
        gateways.shuffle(rng);
        let tolerance = self.cluster.profile.tolerance();
        let (mut faults, mut remaining_loss_count) = (Vec::new(), tolerance);
        for _ in 0..rng.random_range(1..=MAX_CONCURRENT_FAULT_COUNT) {
            let kind = *kinds.choose(rng).expect("there is a kind of fault");
            let mut node_count = rng.random_range(1..=tolerance);
            if kind.destroys_data() {
                node_count = node_count.min(remaining_loss_count);
                remaining_loss_count -= node_count;
            }
            let victims = match kind.has_gateway_victim() {
                true => Vec::from_iter(gateways.pop()),
                false => nodes.split_off(nodes.len() - node_count),
            };
            faults.extend((!victims.is_empty()).then_some((kind, victims)));
        }
        faults
    }
}
