//! A failure of nodes in one site of a development cluster during a benchmark.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use clast_client::Client;
use rustix::process::Signal;
use serde::Serialize;

use crate::connection::ConnectionArguments;
use crate::dev::DevCluster;
use crate::repair_summary::{RepairSummary, measure_repair};

#[derive(Args)]
#[command(next_help_heading = "Outage (needs the --cluster file of `clast dev up`)")]
pub struct OutageArguments {
    /// Number of nodes to kill. They stay down
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    kill: u16,
    /// Number of nodes to pause until the end of the run
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pause: u16,
    /// Site of those nodes
    #[arg(long, value_name = "SITE", default_value = "site-0")]
    outage_site: String,
    /// Time of the outage, from the start of the measurement
    #[arg(long, value_name = "DURATION", default_value = "20s")]
    outage_at: humantime::Duration,
}

/// A planned outage. Dropping it resumes the paused nodes.
pub struct Outage {
    directory: PathBuf,
    killed_nodes: Vec<String>,
    paused_nodes: Vec<String>,
    delay: Duration,
    repair_timeout: Duration,
}

#[derive(Serialize)]
pub struct OutageReport {
    pub killed_nodes: Vec<String>,
    pub paused_nodes: Vec<String>,
    /// `None` if repair did not complete within the run.
    pub repair: Option<RepairSummary>,
}

impl OutageArguments {
    /// Chooses the nodes that fail during a run of `duration`, if any.
    pub fn plan_outage(
        &self,
        connection: &ConnectionArguments,
        duration: Duration,
    ) -> anyhow::Result<Option<Outage>> {
        let node_count = usize::from(self.kill) + usize::from(self.pause);
        if node_count == 0 {
            return Ok(None);
        }
        let repair_timeout = duration
            .checked_sub(*self.outage_at)
            .context("--outage-at exceeds --duration")?;
        let mut directory = connection
            .get_cluster_path()
            .context("--kill and --pause need --cluster")?
            .canonicalize()?;
        directory.pop();
        let nodes = DevCluster::open(&directory)?
            .build_cluster_file()
            .nodes
            .into_iter();
        let running_nodes =
            nodes.filter(|node| node.site == self.outage_site && node.pid.is_some());
        let mut killed_nodes: Vec<_> = running_nodes
            .map(|node| node.name)
            .take(node_count)
            .collect();
        ensure!(
            killed_nodes.len() == node_count,
            "site {:?} has {} running nodes, but the outage needs {node_count}",
            self.outage_site,
            killed_nodes.len()
        );
        let paused_nodes = killed_nodes.split_off(self.kill.into());
        Ok(Some(Outage {
            directory,
            killed_nodes,
            paused_nodes,
            delay: *self.outage_at,
            repair_timeout,
        }))
    }
}

impl Outage {
    /// Fails the nodes at the planned time, and waits for repair until the end of the run.
    pub async fn run(&self, client: &Client) -> anyhow::Result<OutageReport> {
        let (before, ()) = tokio::join!(
            client.get_report("status", &[]),
            tokio::time::sleep(self.delay)
        );
        let before = before?;
        let failure_time = Instant::now();
        let directory = self.directory.clone();
        let report = OutageReport {
            killed_nodes: self.killed_nodes.clone(),
            paused_nodes: self.paused_nodes.clone(),
            repair: None,
        };
        let report = tokio::task::spawn_blocking(move || {
            let mut cluster = DevCluster::open(&directory)?;
            cluster.signal_processes(&report.paused_nodes, Signal::STOP)?;
            cluster.stop_processes(&report.killed_nodes, Signal::KILL)?;
            anyhow::Ok(report)
        })
        .await??;
        let failed_nodes = [&self.killed_nodes[..], &self.paused_nodes].concat();
        let repair = measure_repair(client, &before, &failed_nodes, failure_time);
        let repair = tokio::time::timeout_at((failure_time + self.repair_timeout).into(), repair)
            .await
            .ok();
        Ok(OutageReport { repair, ..report })
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        let result = DevCluster::open(&self.directory)
            .and_then(|cluster| cluster.signal_processes(&self.paused_nodes, Signal::CONT));
        if let Err(error) = result {
            eprintln!("error: cannot resume the paused nodes: {error:#}");
        }
    }
}
