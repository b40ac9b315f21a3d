//! The two server processes and the options that they share.

mod config_file;
mod gateway;
mod node;
mod paths;
mod signals;
mod stored_listener;
mod supervisor;

use std::io::IsTerminal;
use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use clast_rpc::{Bundle, TransportConfig};
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

pub use config_file::apply_config_file;
pub use gateway::GatewayArguments;
pub use node::NodeArguments;
pub use supervisor::SupervisorArguments;

/// These libraries log routine events, such as a refused request or an unreachable peer, as errors.
const LIBRARY_LOG_FILTER: &str = "s3s=off,openraft=off,fjall=warn,lsm_tree=error";
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);
const EXPIRY_WARNING_INTERVAL: Duration = Duration::from_hours(6);

#[derive(Args)]
struct ServerArguments {
    /// TOML file whose keys are these options, with underscores. Flags and variables take precedence
    #[arg(long, env = "CLAST_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Credential bundle of this process
    #[arg(long, env = "CLAST_BUNDLE", value_name = "FILE")]
    bundle: PathBuf,
    /// Addresses of nodes through which to find the cluster
    #[arg(long, alias = "seed", env = "CLAST_SEEDS", value_name = "HOST:PORT", value_delimiter = ',', required = true, value_parser = resolve_address)]
    seeds: Vec<SocketAddr>,
    /// Encrypt connections between loopback addresses too
    #[arg(long, env = "CLAST_ENCRYPT_LOOPBACK")]
    encrypt_loopback: bool,
    /// Number of network threads [default: one per core]
    #[arg(long, env = "CLAST_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Log level, or a list of MODULE=LEVEL
    #[arg(long, env = "CLAST_LOG", value_name = "FILTER", default_value = "info", value_parser = parse_log_filter)]
    log: String,
    /// Format of the log on standard error
    #[arg(
        long,
        env = "CLAST_LOG_FORMAT",
        value_name = "FORMAT",
        default_value = "text",
        ignore_case = true
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl ServerArguments {
    fn get_transport_config(&self) -> TransportConfig {
        TransportConfig {
            encrypt_loopback: self.encrypt_loopback,
        }
    }

    /// Sets up logging and a runtime, and runs `serve` with a token that a termination signal cancels.
    fn run_server(
        &self,
        bundle: Bundle,
        serve: impl AsyncFnOnce(CancellationToken) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        #[cfg(feature = "fault-injection")]
        if let Some(path) = &self.config {
            clast_faults::enable_faults(path);
        }
        let filter = EnvFilter::new(format!("{LIBRARY_LOG_FILTER},{}", self.log));
        let logger = tracing_subscriber::fmt()
            .with_env_filter(filter)
            // Reporting a failed write to a closed terminal or pipe would panic.
            .log_internal_errors(false)
            .with_writer(std::io::stderr);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        let thread_count = self
            .threads
            .map_or_else(std::thread::available_parallelism, Ok)?
            .get();
        let mut builder = match thread_count {
            1 => Builder::new_current_thread(),
            _ => Builder::new_multi_thread(),
        };
        let runtime = builder
            .worker_threads(thread_count)
            .on_thread_park(crate::memory::trim_thread_heap)
            .enable_all()
            .build()?;
        let result = runtime.block_on(async {
            let shutdown = crate::runtime::create_shutdown_token()?;
            signals::handle_reload_signals(|signal| {
                tracing::info!(
                    signal,
                    "still running; a changed setting or bundle needs a restart"
                );
            })?;
            tokio::spawn(log_shutdown(shutdown.clone()));
            tokio::spawn(warn_before_expiry(bundle));
            tokio::spawn(crate::memory::trim_periodically());
            serve(shutdown).await
        });
        runtime.shutdown_background();
        result
    }
}

async fn log_shutdown(shutdown: CancellationToken) {
    shutdown.cancelled().await;
    tracing::info!("stopping: received SIGTERM or SIGINT");
}

async fn warn_before_expiry(bundle: Bundle) {
    let certificate = bundle.certificate();
    loop {
        if certificate.get_remaining_validity() < EXPIRY_WARNING_PERIOD {
            let expires_at = humantime::format_rfc3339_seconds(certificate.expires_at);
            tracing::warn!(%expires_at, "renew this process's certificate with `clast cluster issue`");
        }
        tokio::time::sleep(EXPIRY_WARNING_INTERVAL).await;
    }
}

fn parse_log_filter(text: &str) -> anyhow::Result<String> {
    EnvFilter::try_new(text)?;
    // `EnvFilter` takes a misspelled level for a module name, and then logs nothing.
    for level in text.split(',').filter(|item| !item.contains('=')) {
        level.trim().parse::<LevelFilter>()?;
    }
    Ok(text.to_owned())
}

/// Parses `HOST:PORT`.
pub fn resolve_address(text: &str) -> anyhow::Result<SocketAddr> {
    text.trim()
        .to_socket_addrs()?
        .next()
        .context("the host name has no address")
}
