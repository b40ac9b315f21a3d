//! Measures how the cost of metadata depends on the number of volumes and files.
//!
//! One process hosts the real Raft groups behind real connections, and a second runs a real
//! gateway. Only the slot files are absent. Every figure is taken at a tenth of the requested size
//! and at the full size. docs/metadata.md has the command and the results.

mod bulk_load;
mod catalog;
mod gateway;
mod hosts;
mod local_shards;
mod measurement;
#[expect(
    dead_code,
    reason = "the benchmark uses only the allocator and its trimming"
)]
#[path = "../../src/memory.rs"]
mod memory;
mod replacement;
mod time_queries;
mod time_ranges;
mod transfers;
mod volumes;

use std::path::PathBuf;
use std::time::Instant;

use bytesize::ByteSize;
use clap::Parser;
use clast_codec::Profile;
use clast_raft::GroupId;
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::runtime::Builder;

use crate::catalog::Content;
use crate::hosts::Cluster;
use crate::measurement::{print_result, read_anonymous_memory};
use crate::volumes::VolumeShape;

const PROFILE: Profile = Profile::DEFAULT;

/// Loads volumes and manifests through Raft, and measures operations on them.
#[derive(Parser)]
struct Options {
    /// Number of volumes at the full size
    #[arg(long, default_value_t = 14_000, value_parser = clap::value_parser!(u64).range(10..))]
    volumes: u64,
    /// Number of manifests at the full size
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(90_000..))]
    files: u64,
    /// Number of nodes in each of the six sites
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(30..))]
    nodes_per_site: u32,
    /// Number of catalog shards
    #[arg(long, default_value_t = 32)]
    shards: u32,
    /// Number of voters of each group. A real cluster has 23, and each stores all of its group
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=23))]
    voters: u8,
    /// Directory for the temporary stores. With several, the nodes take them in turn
    #[arg(long = "directory", value_name = "DIR", default_values_os_t = [std::env::temp_dir()])]
    directories: Vec<PathBuf>,
    /// Measure only availability queries and wide searches, on one copy of the shards in this directory.
    /// A run with the same options continues with what an earlier one has left there
    #[arg(long, value_name = "DIR")]
    time_queries: Option<PathBuf>,
    /// Like --time-queries, for stated time ranges. The directory must be new
    #[arg(long, value_name = "DIR", conflicts_with = "time_queries")]
    time_ranges: Option<PathBuf>,
    /// Round-trip time between sites for those queries, in milliseconds
    #[arg(long, default_value_t = 30)]
    round_trip_ms: u64,
    /// Number of consecutive files that one further station has for those queries. The default is ten years
    #[arg(long, default_value_t = 315_576, value_parser = clap::value_parser!(u64).range(2..))]
    long_station_files: u64,
    /// Measure only repairs and moves, of volumes whose data is all released
    #[arg(long, conflicts_with = "time_queries")]
    transfers: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
    #[command(flatten)]
    gateway: Option<gateway::ChildOptions>,
}

async fn measure_cluster(options: &Options) -> anyhow::Result<()> {
    let cluster = Cluster::start(options).await?;
    let (mut volume_count, mut file_count) = (0, 0);
    for divisor in [10, 1] {
        let new_volume_count = options.volumes / divisor - volume_count;
        let new_files = file_count..options.files / divisor;
        (volume_count, file_count) = (options.volumes / divisor, new_files.end);
        println!("{volume_count} volumes, {file_count} files");
        let start = Instant::now();
        tokio::try_join!(
            volumes::load_volumes(&cluster, new_volume_count, VolumeShape::FULL),
            bulk_load::load_manifests(&cluster.client, new_files, Content::Chunks)
        )?;
        print_result("Loading", format!("{:.1?}", start.elapsed()));
        print_result("Memory of all nodes", read_anonymous_memory()?);
        let [cluster_size, catalog_size] = ["cluster", "catalog"]
            .map(|prefix| cluster.measure_table_size(prefix) / u64::from(options.voters));
        print_result("Tables of the cluster group", ByteSize(cluster_size));
        print_result("Tables of all shards", ByteSize(catalog_size));
        catalog::measure_queries(&cluster.client, file_count).await?;
        gateway::run_child(&cluster).await?;
        for group in [GroupId::Cluster, GroupId::Catalog(0)] {
            replacement::measure_replacement(&cluster, group).await?;
        }
    }
    cluster.shut_down().await;
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit)?;
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_env("CLAST_LOG"))
        .with_writer(std::io::stderr)
        .init();
    let options = Options::parse();
    memory::allow_huge_pages(options.gateway.is_some());
    let mut builder = match options.gateway {
        Some(_) => Builder::new_current_thread(),
        None => Builder::new_multi_thread(),
    };
    let runtime = builder
        .enable_all()
        .on_thread_park(memory::trim_thread_heap)
        .build()?;
    runtime.spawn(memory::trim_periodically());
    if let Some(directory) = &options.time_ranges {
        return runtime.block_on(time_ranges::measure_time_ranges(&options, directory));
    }
    match (&options.gateway, &options.time_queries) {
        (Some(options), _) => runtime.block_on(gateway::measure_gateway(options)),
        (None, Some(directory)) => {
            runtime.block_on(time_queries::measure_time_queries(&options, directory))
        }
        (None, None) if options.transfers => {
            runtime.block_on(transfers::measure_transfers(&options))
        }
        (None, None) => runtime.block_on(measure_cluster(&options)),
    }
}
