//! An open- and closed-loop load generator for any S3 endpoint. It checks every byte that it reads, and reads back
//! every file that it writes.

mod content;
mod cpu;
mod dataset;
mod reads;
mod recorder;
mod routing;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use clast_client::Client;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use content::Content;
use cpu::CpuMeter;
pub use dataset::Dataset;
pub use reads::{Burst, KeyDistribution, RangeSelection, ReadLoad};
use recorder::Recorder;
pub use recorder::{LatencyReport, OperationReport};
pub use routing::LayoutRouting;
pub use writes::WriteLoad;

const CPU_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The system under load.
#[derive(Clone)]
pub struct Target {
    /// One client per endpoint, without retries. Requests are spread evenly over them.
    pub clients: Arc<[Client]>,
    /// Sends timed reads to the sites that store their bytes. `None` sends plain S3 requests only.
    pub routing: Option<Arc<LayoutRouting>>,
    /// Local server processes whose CPU time is reported.
    pub server_pids: Arc<[i32]>,
}

impl Target {
    fn get_client(&self, request_index: u64) -> &Client {
        &self.clients[request_index as usize % self.clients.len()]
    }

    /// Returns the number of requests in flight while a dataset is stored or read back.
    fn get_untimed_concurrency(&self) -> usize {
        (2 * self.clients.len()).clamp(4, 12)
    }
}

/// Reads and writes that run at the same time.
#[derive(Clone)]
pub struct Workload {
    pub reads: Option<ReadLoad>,
    pub writes: Option<WriteLoad>,
    /// No request is scheduled after this time.
    pub duration: Duration,
}

/// The result of [`run_workload`].
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LoadReport {
    pub core_count: usize,
    pub reads: Option<OperationReport>,
    pub writes: Option<OperationReport>,
    /// Bytes that differed from what was written, in timed reads and in the final read-back.
    pub wrong_bytes: u64,
    /// Acknowledged writes that could not be read back.
    pub lost_file_count: u64,
    pub server_cpu_seconds: Option<f64>,
    pub client_cpu_seconds: Option<f64>,
}

/// Runs `workload`, whose read dataset must be stored already, and then reads back its writes.
/// Calls `on_requests_finished` between the two.
pub async fn run_workload(
    target: &Target,
    workload: &Workload,
    on_requests_finished: impl FnOnce(),
) -> anyhow::Result<LoadReport> {
    let mut server_meter = CpuMeter::start(&target.server_pids);
    let mut client_meter = CpuMeter::start(&[std::process::id() as i32]);
    let start = Instant::now();
    let period = start..start + workload.duration;
    let requests = async {
        tokio::join!(
            async { Some(workload.reads.as_ref()?.run(target, period.clone()).await) },
            async { Some(workload.writes.as_ref()?.run(target, period.clone()).await) },
        )
    };
    let mut requests = std::pin::pin!(requests);
    let (reads, writes) = loop {
        match tokio::time::timeout(CPU_SAMPLE_INTERVAL, &mut requests).await {
            Ok(results) => break results,
            Err(_) => server_meter.sample_seconds(),
        };
    };
    on_requests_finished();
    let (reads, wrong_bytes) = reads.transpose()?.unzip();
    let (writes, acknowledged_indices) = writes.unzip();
    let mut report = LoadReport {
        core_count: std::thread::available_parallelism()?.get(),
        reads,
        writes,
        wrong_bytes: wrong_bytes.unwrap_or(0),
        lost_file_count: 0,
        server_cpu_seconds: server_meter.sample_seconds(),
        client_cpu_seconds: client_meter.sample_seconds(),
    };
    if let Some((load, indices)) = workload.writes.as_ref().zip(acknowledged_indices) {
        let verification = load.dataset.verify_objects(target, indices).await;
        report.wrong_bytes += verification.wrong_bytes;
        report.lost_file_count = verification.lost_file_count;
    }
    Ok(report)
}
