//! The `clast` program: servers, development cluster, and client and operator commands.

mod bench;
mod cluster;
mod connection;
mod demo;
mod dev;
mod files;
mod fragment;
mod memory;
mod object_url;
mod operator;
mod output;
mod private_file;
mod profile;
mod repair_summary;
mod runtime;
mod server;
mod simulate;
mod units;
mod waveform;
mod waveform_service;

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use runtime::run_async;

/// Tells a service manager not to restart a gateway, which would supersede its replacement, or a
/// removed node.
const SUPERSEDED_EXIT_STATUS: u8 = 3;

/// An S3-compatible archive that stores files as network-coded fragments
#[derive(Parser)]
#[command(name = "clast", version, args_override_self = true)]
enum Command {
    /// Store a file on a temporary cluster, kill 10 of its holders, read it back and repair it
    Demo,
    /// Run a cluster on this machine
    #[command(subcommand)]
    Dev(dev::DevCommand),
    /// Upload a file or a directory
    Put(files::PutArguments),
    /// Download a file, a byte range or every file under a prefix
    Get(files::GetArguments),
    /// List the files under a prefix
    Ls(files::ListArguments),
    /// List the files whose stated time range overlaps a window
    Find(files::FindArguments),
    /// Show a file's size, hashes and volumes
    Stat(files::StatArguments),
    /// Check that a stored file is readable and has the content of a local file
    Verify(files::VerifyArguments),
    /// Close a file that was uploaded by mistake to all reads; its bytes and its key stay
    Withdraw(files::WithdrawArguments),
    /// Fetch waveforms by channel and time, and hide superseded files
    #[command(subcommand)]
    Waveform(waveform::WaveformCommand),
    /// Create and list buckets
    #[command(subcommand)]
    Bucket(operator::BucketCommand),
    /// Manage access keys
    #[command(subcommand)]
    Key(operator::KeyCommand),
    /// Report requests and bytes by access key, bucket and seismic network
    Usage(operator::UsageArguments),
    /// Show the number and size of the files in each bucket
    Du(operator::SizeArguments),
    /// Show whether the data is safe, and the state of nodes, repair and metadata
    Status(output::ReportArguments),
    /// Audit all stored data now, and repair any damage
    Scrub(operator::ScrubArguments),
    /// List damaged and forged data, and manage quarantine
    #[command(subcommand)]
    Integrity(operator::IntegrityCommand),
    /// Inspect volumes
    #[command(subcommand)]
    Volume(operator::VolumeCommand),
    /// Create a cluster, and manage its credentials and members
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run a storage node
    Node(server::NodeArguments),
    /// Run several storage nodes on this machine, and restart those that fail
    Nodes(server::SupervisorArguments),
    /// Run a gateway
    Gateway(Box<server::GatewayArguments>),
    /// Generate load on any S3 endpoint and check every byte
    Bench(bench::BenchArguments),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Export the fragments of a chunk, and recode or decode them offline
    #[command(subcommand)]
    Fragment(fragment::FragmentCommand),
    /// Simulate years of node churn, and compare repair with blind recoding and Reed-Solomon
    Simulate(simulate::SimulateArguments),
}

fn run_command() -> anyhow::Result<()> {
    memory::allow_huge_pages(false);
    let parser = server::apply_config_file(Command::command())?;
    let command = Command::from_arg_matches(&parser.get_matches())?;
    memory::allow_huge_pages(true);
    match &command {
        Command::Gateway(_) => {}
        Command::Node(arguments) => memory::configure_node_memory(arguments.buffer_pool_size),
        Command::Nodes(_) => memory::configure_node_memory(memory::NODE_BUFFER_POOL_SIZE),
        _ => memory::configure_client_memory(),
    }
    runtime::raise_descriptor_limit()?;
    clast_codec::Kernel::try_selected()?;
    match command {
        Command::Demo => run_async(demo::run_demo()),
        Command::Dev(command) => run_async(command.run()),
        Command::Put(arguments) => run_async(arguments.run()),
        Command::Get(arguments) => run_async(arguments.run()),
        Command::Ls(arguments) => run_async(arguments.run()),
        Command::Find(arguments) => run_async(arguments.run()),
        Command::Stat(arguments) => run_async(arguments.run()),
        Command::Verify(arguments) => run_async(arguments.run()),
        Command::Withdraw(arguments) => run_async(arguments.run()),
        Command::Waveform(command) => run_async(command.run()),
        Command::Key(command) => run_async(command.run()),
        Command::Bucket(command) => run_async(command.run()),
        Command::Usage(arguments) => run_async(arguments.run()),
        Command::Du(arguments) => run_async(arguments.run()),
        Command::Status(arguments) => run_async(operator::show_status(arguments)),
        Command::Scrub(arguments) => run_async(arguments.run()),
        Command::Integrity(command) => run_async(command.run()),
        Command::Volume(command) => run_async(command.run()),
        Command::Cluster(command) => run_async(command.run()),
        Command::Node(arguments) => arguments.run(),
        Command::Nodes(arguments) => arguments.run(),
        Command::Gateway(arguments) => arguments.run(),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "clast", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
        Command::Bench(arguments) => run_async(arguments.run()),
        Command::Fragment(command) => command.run(),
        Command::Simulate(arguments) => arguments.run(),
    }
}

fn main() -> ExitCode {
    let Err(error) = run_command() else {
        return ExitCode::SUCCESS;
    };
    let is_output_closed = error
        .downcast_ref::<std::io::Error>()
        .is_some_and(|error| error.kind() == ErrorKind::BrokenPipe);
    if !is_output_closed {
        eprintln!("error: {error:#}");
    }
    match (error.downcast_ref(), error.downcast_ref()) {
        (Some(clast_api::ServeError::Superseded), _)
        | (_, Some(clast_gateway::StartError::AlreadyRunning { .. })) => {
            ExitCode::from(SUPERSEDED_EXIT_STATUS)
        }
        _ if error
            .downcast_ref()
            .is_some_and(clast_node::NodeError::is_removal) =>
        {
            ExitCode::from(SUPERSEDED_EXIT_STATUS)
        }
        _ => ExitCode::FAILURE,
    }
}
