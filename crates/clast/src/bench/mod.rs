//! `clast bench`: the command line of the load generator.

mod outage;
mod report;

use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use clast_client::{Client, ClientConfig};
use clast_load::{
    Burst, Dataset, KeyDistribution, LayoutRouting, LoadReport, RangeSelection, ReadLoad, Target,
    Workload, WriteLoad, run_workload,
};
use humantime::{Duration, Timestamp};

use crate::output::ReportArguments;
use outage::OutageArguments;
use report::BenchReport;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum WorkloadKind {
    /// Range reads of a stored dataset for --duration, with ingest if --ingest-rate or --unlimited-ingest is given
    Read,
    /// Upload a new dataset as fast as possible
    Put,
}

#[derive(Clone, Copy, ValueEnum)]
enum Distribution {
    Uniform,
    Zipf,
    /// Half uniform and half Zipf
    Mixed,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum LayoutUse {
    /// Request the layout of each object once
    Cached,
    /// Request it before every read
    Uncached,
}

#[derive(Args)]
pub struct BenchArguments {
    /// What to measure
    #[arg(long, default_value = "read")]
    workload: WorkloadKind,
    /// Bucket for the dataset; created if absent. The files that this command stores are never deleted
    #[arg(long, default_value = "clast-bench")]
    bucket: String,
    /// Number of objects in the dataset
    #[arg(long, value_name = "COUNT", default_value = "64")]
    object_count: NonZeroU64,
    /// Size of each object, ingested ones included
    #[arg(long, value_name = "SIZE", default_value = "64MiB")]
    object_size: ByteSize,
    /// Spread the sizes of the objects evenly from --object-size to this size
    #[arg(long, value_name = "SIZE")]
    max_object_size: Option<ByteSize>,
    /// Upload longer objects in parts of this size, 10 at a time [default: PutObject]
    #[arg(long, value_name = "SIZE", value_parser = parse_part_size)]
    part_size: Option<NonZeroUsize>,
    /// Seed of the read dataset. Objects that an earlier run stored are reused
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Do not look up and store the objects first
    #[arg(long)]
    assume_stored: bool,
    /// Store only every COUNT-th object from INDEX on, so that several machines can share that work
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = parse_share, conflicts_with = "assume_stored")]
    store_share: (u64, usize),
    /// Size of each read
    #[arg(long, value_name = "SIZE", default_value = "4MiB")]
    read_size: ByteSize,
    /// Read at any byte offset, not at multiples of the read size
    #[arg(long)]
    unaligned: bool,
    /// Read whole objects instead of ranges
    #[arg(long, conflicts_with_all = ["read_size", "unaligned"])]
    whole_objects: bool,
    /// Read from the sites that store the bytes, as `clast get` does [default: plain S3 requests]
    #[arg(long, value_name = "MODE")]
    layouts: Option<LayoutUse>,
    /// How reads choose a key
    #[arg(long, default_value = "uniform")]
    distribution: Distribution,
    /// Exponent of the Zipf distribution
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.9, value_parser = parse_positive)]
    zipf_exponent: f64,
    /// Reads per second, as Poisson arrivals (open loop) [default: closed loop]
    #[arg(long, value_parser = parse_positive)]
    rate: Option<f64>,
    /// Reads per second during a burst, instead of --rate
    #[arg(long, value_name = "RATE", value_parser = parse_positive, requires = "rate")]
    burst_rate: Option<f64>,
    /// Time from the start of the measurement to the burst
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "0s",
        requires = "burst_rate"
    )]
    burst_after: Duration,
    /// Duration of the burst
    #[arg(
        long,
        value_name = "DURATION",
        default_value = "10s",
        requires = "burst_rate"
    )]
    burst_duration: Duration,
    /// Limit on reads in flight [default: 32, or no limit with --rate]
    #[arg(long, value_name = "COUNT")]
    concurrency: Option<NonZeroU32>,
    /// Ingest during the reads, in MB/s
    #[arg(long, value_name = "RATE", value_parser = parse_positive)]
    ingest_rate: Option<f64>,
    /// Ingest during the reads as fast as the endpoints accept
    #[arg(long, conflicts_with = "ingest_rate")]
    unlimited_ingest: bool,
    /// Limit on uploads in flight
    #[arg(long, value_name = "COUNT", default_value = "8")]
    writers: NonZeroU32,
    /// Duration of the measured reads
    #[arg(long, default_value = "10s")]
    duration: Duration,
    /// Duration of the unmeasured reads and ingest before them
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    warmup: Duration,
    /// Start the measurement at this time, such as 2027-01-10T12:00:00Z, together with other machines
    #[arg(long, value_name = "TIME")]
    start_at: Option<Timestamp>,
    /// Time after which a request counts as failed
    #[arg(long, value_name = "DURATION", default_value = "60s")]
    timeout: Duration,
    /// Local server processes whose CPU time is reported [default: those in the cluster file]
    #[arg(long, value_name = "PID", value_delimiter = ',')]
    server_pids: Vec<i32>,
    /// Print "measurement started" and "measurement finished" on standard error, for tools that sample counters
    #[arg(long)]
    print_phases: bool,
    /// Write the read latencies of each second to this file, as JSON lists of [milliseconds or null for a failure, count]
    #[arg(long, value_name = "FILE")]
    histogram_file: Option<PathBuf>,
    #[command(flatten)]
    outage: OutageArguments,
    #[command(flatten)]
    report: ReportArguments,
}

fn parse_positive(text: &str) -> anyhow::Result<f64> {
    let value: f64 = text.parse()?;
    ensure!(
        (1e-3..=1e9).contains(&value),
        "expected a number from 0.001 to 1e9"
    );
    Ok(value)
}

fn parse_part_size(text: &str) -> anyhow::Result<NonZeroUsize> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(
        (ByteSize::mib(5)..=ByteSize::gib(5)).contains(&size),
        "expected a size from 5 MiB to 5 GiB"
    );
    Ok(usize::try_from(size.0)?.try_into()?)
}

fn parse_share(text: &str) -> anyhow::Result<(u64, usize)> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!(index < count as u64, "expected an INDEX below {count}");
    Ok((index, count))
}

impl BenchArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let workload = self.build_workload()?;
        let target = self.create_target()?;
        let outage = self
            .outage
            .plan_outage(&self.report.connection, workload.duration)?;
        target.clients[0].create_bucket(&self.bucket).await?;
        if let Some(reads) = &workload.reads {
            self.store_dataset(&reads.dataset, &target).await?;
            let mut warmup = workload.clone();
            warmup.duration = self.warmup.into();
            if let Some(reads) = &mut warmup.reads {
                reads.burst = None;
            }
            if let Some(writes) = &mut warmup.writes {
                writes.dataset.seed = rand::random();
            }
            let wrong_bytes = run_workload(&target, &warmup, || ()).await?.wrong_bytes;
            ensure!(
                wrong_bytes == 0,
                "the warm-up read {wrong_bytes} wrong bytes"
            );
        }
        if let Some(start_time) = &self.start_at {
            let delay = (start_time.duration_since(SystemTime::now())).with_context(|| {
                format!("--start-at {start_time} passed before the warm-up ended")
            })?;
            tokio::time::sleep(delay).await;
        }
        let outage_report = async {
            match &outage {
                Some(outage) => outage.run(&target.clients[0]).await.map(Some),
                None => Ok(None),
            }
        };
        self.print_phase("measurement started");
        let load = run_workload(&target, &workload, || {
            self.print_phase("measurement finished")
        });
        let (load, outage) = tokio::try_join!(load, outage_report)?;
        self.write_histograms(&load)?;
        let (wrong_bytes, lost_file_count) = (load.wrong_bytes, load.lost_file_count);
        self.report
            .output
            .print_report(&BenchReport { load, outage })?;
        ensure!(
            wrong_bytes == 0 && lost_file_count == 0,
            "{wrong_bytes} wrong bytes and {lost_file_count} lost files"
        );
        Ok(())
    }

    async fn store_dataset(&self, dataset: &Dataset, target: &Target) -> anyhow::Result<()> {
        if self.assume_stored {
            return Ok(());
        }
        let (first_index, step) = self.store_share;
        let indices = (first_index..dataset.object_count).step_by(step);
        dataset.store_objects(target, indices).await
    }

    fn print_phase(&self, message: &str) {
        if self.print_phases {
            eprintln!("{message}");
        }
    }

    fn write_histograms(&self, load: &LoadReport) -> anyhow::Result<()> {
        let Some(path) = &self.histogram_file else {
            return Ok(());
        };
        let histograms = load
            .reads
            .as_ref()
            .map_or(&[][..], |reads| &reads.histograms_by_second);
        std::fs::write(path, serde_json::to_vec(histograms)?)
            .with_context(|| format!("cannot write --histogram-file {}", path.display()))
    }

    fn create_target(&self) -> anyhow::Result<Target> {
        let create_client = |config| {
            Client::new(ClientConfig {
                max_attempts: 1,
                timeout: self.timeout.into(),
                ..config
            })
        };
        let clients = self
            .report
            .connection
            .get_client_configs()?
            .into_iter()
            .map(create_client)
            .collect::<Result<_, _>>()?;
        let server_pids = match self.report.connection.load_cluster_file()? {
            Some(file) if self.server_pids.is_empty() => {
                file.iter_pids().map(|(_, pid)| pid).collect()
            }
            _ => self.server_pids.as_slice().into(),
        };
        Ok(Target {
            clients,
            routing: (self.layouts)
                .map(|mode| Arc::new(LayoutRouting::new(mode == LayoutUse::Cached))),
            server_pids,
        })
    }

    fn build_workload(&self) -> anyhow::Result<Workload> {
        /// A PUT workload ends with its dataset, long before this.
        const PUT_TIME_LIMIT: std::time::Duration = std::time::Duration::from_hours(24 * 365);
        ensure!(
            self.object_size.0 > 0 && self.object_size <= ByteSize::gib(5),
            "--object-size must be from 1 byte to 5 GiB"
        );
        let max_object_size = self.max_object_size.unwrap_or(self.object_size);
        ensure!(
            (self.object_size..=ByteSize::gib(5)).contains(&max_object_size),
            "--max-object-size must be from --object-size to 5 GiB"
        );
        let dataset = Dataset {
            bucket: self.bucket.clone(),
            seed: self.seed,
            object_sizes: self.object_size.0..=max_object_size.0,
            object_count: self.object_count.get(),
            part_size: self.part_size,
        };
        let build_writes = |object_count| {
            let dataset = Dataset {
                seed: rand::random(),
                object_count,
                ..dataset.clone()
            };
            WriteLoad::new(
                dataset,
                self.ingest_rate.map(|rate| rate * 1e6),
                self.writers.get(),
            )
        };
        if self.workload == WorkloadKind::Put {
            return Ok(Workload {
                reads: None,
                writes: Some(build_writes(dataset.object_count)),
                duration: PUT_TIME_LIMIT,
            });
        }
        let writes =
            (self.unlimited_ingest || self.ingest_rate.is_some()).then(|| build_writes(u64::MAX));
        let zipf_fraction = match self.distribution {
            Distribution::Uniform => 0.0,
            Distribution::Zipf => 1.0,
            Distribution::Mixed => 0.5,
        };
        let reads = ReadLoad {
            dataset,
            ranges: match (self.whole_objects, self.unaligned) {
                (true, _) => RangeSelection::WholeObject,
                (false, true) => RangeSelection::Unaligned(self.read_size.0),
                (false, false) => RangeSelection::Aligned(self.read_size.0),
            },
            distribution: KeyDistribution {
                zipf_fraction,
                zipf_exponent: self.zipf_exponent,
            },
            rate: self.rate,
            burst: self.burst_rate.map(|rate| Burst {
                period: *self.burst_after..self.burst_after.saturating_add(*self.burst_duration),
                rate,
            }),
            concurrency: self.concurrency.map_or(
                if self.rate.is_some() { u32::MAX } else { 32 },
                NonZeroU32::get,
            ),
        };
        Ok(Workload {
            reads: Some(reads),
            writes,
            duration: self.duration.into(),
        })
    }
}
