//! `clast node`.

use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::{ArgAction, Args};
use clast_node::{NodeConfig, run_node};
use clast_rpc::Bundle;
use humantime::Duration;

use super::paths::create_path_parser;
use super::{ServerArguments, resolve_address};
use crate::memory::NODE_BUFFER_POOL_SIZE;
use crate::units::{parse_capacity, parse_duration};

#[derive(Args)]
pub struct NodeArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// Address to listen on
    #[arg(long, env = "CLAST_LISTEN", value_name = "HOST:PORT", default_value = "0.0.0.0:7000", value_parser = resolve_address)]
    listen: SocketAddr,
    /// Address at which other processes reach this node [default: the listen address]
    #[arg(long, env = "CLAST_ADVERTISE", value_name = "HOST:PORT", value_parser = resolve_address)]
    advertise: Option<SocketAddr>,
    /// Data directories, one per disk
    #[arg(
        long,
        alias = "data-directory",
        env = "CLAST_DATA_DIRECTORIES",
        value_name = "DIR",
        value_delimiter = ',',
        required = true,
        value_parser = create_path_parser()
    )]
    data_directories: Vec<PathBuf>,
    /// Directory for metadata, ideally on an SSD. Existing metadata is moved there [default: the first data directory]
    #[arg(long, env = "CLAST_METADATA_DIRECTORY", value_name = "DIR", value_parser = create_path_parser())]
    metadata_directory: Option<PathBuf>,
    /// Whether this node may take part in creating a new cluster
    #[arg(long, env = "CLAST_MAY_BOOTSTRAP", default_value_t = true, action = ArgAction::Set)]
    may_bootstrap: bool,
    /// Time for which a voter may be unreachable before it is replaced
    #[arg(long, env = "CLAST_VOTER_REPLACEMENT_DELAY", value_name = "DURATION", default_value = "60s", value_parser = parse_duration)]
    voter_replacement_delay: Duration,
    /// Most memory in free buffers that are kept for reuse; less costs CPU time
    #[arg(long, env = "CLAST_BUFFER_POOL_SIZE", value_name = "SIZE", default_value_t = NODE_BUFFER_POOL_SIZE, value_parser = parse_capacity)]
    pub buffer_pool_size: ByteSize,
}

impl NodeArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let bundle = Bundle::load(&self.server.bundle)?;
        let file_name = format!("{}.disks", bundle.identity().name);
        // systemd sets this variable to the unit's `StateDirectory=` paths.
        let state_directory =
            env::var_os("STATE_DIRECTORY").and_then(|paths| env::split_paths(&paths).next());
        let config = NodeConfig {
            bundle,
            disk_list_path: match state_directory {
                Some(directory) => directory.join(file_name),
                None => self.server.bundle.with_file_name(file_name),
            },
            listen: self.listen,
            advertise: self.advertise,
            seeds: self.server.seeds.clone(),
            data_directories: self.data_directories,
            metadata_directory: self.metadata_directory,
            may_bootstrap: self.may_bootstrap,
            transport: self.server.get_transport_config(),
            voter_replacement_delay: self.voter_replacement_delay.into(),
        };
        self.server
            .run_server(config.bundle.clone(), async |shutdown| {
                Ok(run_node(config, shutdown).await?)
            })
    }
}
