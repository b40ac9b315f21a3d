//! `clast dev`: a cluster of processes on this machine.

mod cluster;
mod https;
mod options;
mod process;
mod readiness;
mod state;

use std::path::PathBuf;

use clap::{Args, Subcommand};
use rustix::process::Signal;

pub use cluster::DevCluster;
pub use options::UpOptions;

#[derive(Subcommand)]
pub enum DevCommand {
    /// Create or restart a cluster, and return when a write would succeed
    Up {
        #[command(flatten)]
        location: Location,
        #[command(flatten)]
        options: UpOptions,
    },
    /// Stop every process and keep the data
    Down(Location),
    /// Send SIGKILL to nodes or gateways
    Kill(Selection),
    /// Start nodes or gateways again on whatever their data directories hold
    Start(Selection),
    /// Kill nodes or gateways and delete their data permanently
    Destroy(Selection),
    /// Start new nodes and print their names
    Add {
        #[command(flatten)]
        location: Location,
        /// Site of the new nodes, such as site-0
        #[arg(long)]
        site: String,
        /// Number of nodes
        #[arg(long, default_value_t = 1)]
        count: u16,
    },
}

#[derive(Args)]
pub struct Location {
    /// Directory of the cluster's data, credentials and logs
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

#[derive(Args)]
pub struct Selection {
    #[command(flatten)]
    location: Location,
    /// Process names, such as node-3 or gateway-0
    #[arg(value_name = "NAME", required_unless_present = "all")]
    names: Vec<String>,
    /// Select every process
    #[arg(long, conflicts_with = "names")]
    all: bool,
}

impl Selection {
    fn open_cluster(self) -> anyhow::Result<(DevCluster, Vec<String>)> {
        let cluster = DevCluster::open(&self.location.directory)?;
        let names = if self.all {
            cluster.list_names()
        } else {
            self.names
        };
        Ok((cluster, names))
    }
}

impl DevCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Up { location, options } => {
                let mut cluster = DevCluster::open_or_create(&location.directory, &options)?;
                cluster.start_cluster().await?;
                print_usage(&cluster);
                Ok(())
            }
            Self::Down(location) => {
                let mut cluster = DevCluster::open(&location.directory)?;
                cluster.stop_processes(&cluster.list_names(), Signal::TERM)
            }
            Self::Kill(selection) => {
                let (mut cluster, names) = selection.open_cluster()?;
                cluster.stop_processes(&names, Signal::KILL)
            }
            Self::Start(selection) => {
                let (mut cluster, names) = selection.open_cluster()?;
                cluster.start_processes(&names).await
            }
            Self::Destroy(selection) => {
                let (mut cluster, names) = selection.open_cluster()?;
                cluster.destroy_processes(&names)
            }
            Self::Add {
                location,
                site,
                count,
            } => {
                let mut cluster = DevCluster::open(&location.directory)?;
                let names = cluster.add_nodes(&site, count)?;
                cluster.start_processes(&names).await?;
                println!("{}", names.join("\n"));
                Ok(())
            }
        }
    }
}

fn print_usage(cluster: &DevCluster) {
    let file = cluster.build_cluster_file();
    let path = cluster.get_cluster_file_path();
    println!(
        "Clast is ready: {} nodes and {} gateways.",
        file.nodes.len(),
        file.gateways.len()
    );
    for gateway in &file.gateways {
        println!(
            "  {}: S3 at {}, admin at {}",
            gateway.name, gateway.endpoint, gateway.admin_endpoint
        );
    }
    if let Some(ca_bundle) = &file.ca_bundle {
        println!("\nHTTPS clients must trust {}.", ca_bundle.display());
    }
    println!(
        "\nS3 clients need the access_key and secret_key in {}. To use the CLI:",
        path.display()
    );
    println!(
        "  export CLAST_CLUSTER='{}'",
        path.to_string_lossy().replace('\'', r"'\''")
    );
    println!("  clast bucket create waveforms");
    println!("  clast put FILE s3://waveforms/KEY");
}
