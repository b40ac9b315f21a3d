//! `clast gateway`.

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{ArgAction, Args};
use clast_api::{
    AccessLog, ApiConfig, CorsOrigin, CorsPolicy, Endpoints, SiteEndpoint, TlsFiles, bind_address,
    check_address,
};
use clast_gateway::status::StartupMonitor;
use clast_gateway::{AccessKeyPair, Gateway, GatewayConfig, UnregisteredGateway};
use clast_planner::repair::RepairMode;
use clast_rpc::{Bundle, read_secret_file};
use clast_stripes::read::DiskCacheConfig;
use humantime::Duration;
use tokio_util::sync::CancellationToken;

use super::stored_listener::{remove_listener, store_listener, take_listener};
use super::{ServerArguments, resolve_address};
use crate::units::{parse_capacity, parse_duration, parse_timeout};

const MIN_SECRET_LENGTH: usize = 16;
/// A gateway that has not found its cluster after this time opens its ports, to report why. In an
/// ordinary start they stay closed, so that clients move on to another gateway.
const MAX_LISTEN_DELAY: std::time::Duration = std::time::Duration::from_secs(5);

#[derive(Args)]
pub struct GatewayArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// Address of the S3 endpoint
    #[arg(long, env = "CLAST_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:9000", value_parser = resolve_address)]
    listen: SocketAddr,
    /// Address of the admin endpoint
    #[arg(long, env = "CLAST_ADMIN_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:9100", value_parser = resolve_address)]
    admin_listen: SocketAddr,
    /// PEM certificate chain; both endpoints then serve HTTPS only. A renewed file is used without a restart
    #[arg(long, env = "CLAST_TLS_CERTIFICATE", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of the certificate
    #[arg(long, env = "CLAST_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
    /// S3 region that the gateway reports
    #[arg(long, env = "CLAST_REGION", default_value = "us-east-1")]
    region: String,
    /// Base URL of a server whose fdsnws-station service the gateway proxies
    #[arg(long, env = "CLAST_STATION_URL", value_name = "URL")]
    station_url: Option<clast_api::StationProxy>,
    /// Domains for virtual-host addresses: a request to BUCKET.DOMAIN is for that bucket
    #[arg(
        long,
        alias = "domain",
        env = "CLAST_DOMAINS",
        value_name = "DOMAIN",
        value_delimiter = ',',
        default_value = "localhost,s3.localhost",
        value_parser = clast_api::parse_domain
    )]
    domains: Vec<String>,
    /// Where clients reach the gateways of each site. `clast get` and the Python package then read each range from the site that stores it
    #[arg(
        long,
        env = "CLAST_SITE_ENDPOINTS",
        value_name = "SITE=URL",
        value_delimiter = ','
    )]
    site_endpoints: Vec<SiteEndpoint>,
    /// Origins of web pages that may send signed requests and use presigned URLs; `*` allows all
    #[arg(
        long,
        env = "CLAST_CORS_ORIGINS",
        value_name = "ORIGIN",
        value_delimiter = ','
    )]
    cors_origins: Vec<CorsOrigin>,
    /// Whether web pages of any origin may read public data
    #[arg(long, env = "CLAST_CORS_PUBLIC_READS", default_value_t = true, action = ArgAction::Set)]
    cors_public_reads: bool,
    /// Addresses of reverse proxies. Their X-Forwarded-For header tells anonymous clients apart
    #[arg(
        long,
        env = "CLAST_TRUSTED_PROXIES",
        value_name = "ADDRESS",
        value_delimiter = ','
    )]
    trusted_proxies: Vec<IpAddr>,
    /// File to which a JSON line is appended for each request. It is reopened after a rename
    #[arg(long, env = "CLAST_ACCESS_LOG", value_name = "FILE")]
    access_log: Option<PathBuf>,
    /// Time for which a client may stay idle, or stall a request or response
    #[arg(long, env = "CLAST_CLIENT_TIMEOUT", value_name = "DURATION", default_value = "2m", value_parser = parse_timeout)]
    client_timeout: Duration,
    /// Connections per endpoint; further ones get 503 SlowDown
    #[arg(
        long,
        env = "CLAST_MAX_CONNECTIONS",
        value_name = "COUNT",
        default_value = "8192"
    )]
    max_connections: std::num::NonZeroU32,
    /// TOML file with an administrator's `access_key` and `secret_key`, which is added to the cluster if it is new
    #[arg(long, env = "CLAST_ADMIN_KEY_FILE", value_name = "FILE")]
    admin_key_file: Option<PathBuf>,
    /// Time for which a gateway that cannot reach the metadata keeps honouring access keys and anonymous reads
    #[arg(long, env = "CLAST_ACCESS_CACHE_TTL", value_name = "DURATION", default_value = "15m", value_parser = parse_duration)]
    access_cache_ttl: Duration,
    /// File in which to keep known node addresses, so that a restart works without the seeds. Certificate revocations go to FILE.revocations
    #[arg(long, env = "CLAST_PEER_CACHE", value_name = "FILE")]
    peer_cache: Option<PathBuf>,
    /// Size of the data cache in memory; 0 turns it off
    #[arg(
        long,
        env = "CLAST_CACHE_SIZE",
        value_name = "SIZE",
        default_value = "1GiB"
    )]
    cache_size: ByteSize,
    /// Address at which other gateways use that cache. 0.0.0.0 stands for the address from which the gateway reaches the nodes, and port 0 for any free port
    #[arg(long, env = "CLAST_CACHE_LISTEN", value_name = "HOST:PORT", default_value = "0.0.0.0:0", value_parser = resolve_address)]
    cache_listen: SocketAddr,
    /// Size of the cache of manifests, which saves a read its catalog lookup; 0 turns it off
    #[arg(
        long,
        env = "CLAST_MANIFEST_CACHE_SIZE",
        value_name = "SIZE",
        default_value = "32MiB"
    )]
    manifest_cache_size: ByteSize,
    /// Directory of a second data cache, on a local SSD. It is kept across restarts
    #[arg(long, env = "CLAST_DISK_CACHE_DIRECTORY", value_name = "DIR")]
    disk_cache_directory: Option<PathBuf>,
    /// Size of the cache in --disk-cache-directory
    #[arg(long, env = "CLAST_DISK_CACHE_SIZE", value_name = "SIZE", value_parser = parse_capacity)]
    disk_cache_size: Option<ByteSize>,
    /// Memory for reads in progress, including their send buffers [default: 168MiB per thread, at least 896MiB]
    #[arg(long, env = "CLAST_READ_MEMORY", value_name = "SIZE", value_parser = parse_capacity)]
    read_memory: Option<ByteSize>,
    /// Memory for uploads in progress
    #[arg(long, env = "CLAST_WRITE_MEMORY", value_name = "SIZE", default_value = "576MiB", value_parser = parse_capacity)]
    write_memory: ByteSize,
    /// Space for slow uploads in the temporary directory [default: half of its free space, at most 4GiB]
    #[arg(long, env = "CLAST_SPOOL_SIZE", value_name = "SIZE", value_parser = parse_capacity)]
    spool_size: Option<ByteSize>,
    /// Time without a new part after which a multipart upload is aborted
    #[arg(long, env = "CLAST_UPLOAD_EXPIRY", value_name = "DURATION", default_value = "7d", value_parser = parse_timeout)]
    upload_expiry: Duration,
    /// Time between two checkpoints, after which the recovery of a catalog shard must scan the volumes
    #[arg(long, env = "CLAST_CHECKPOINT_INTERVAL", value_name = "DURATION", default_value = "12h", value_parser = parse_timeout)]
    checkpoint_interval: Duration,
    /// File bytes per volume
    #[arg(long, env = "CLAST_VOLUME_SIZE", value_name = "SIZE", default_value = "1TiB", value_parser = parse_capacity)]
    volume_size: ByteSize,
    /// Limit on the volumes that the gateway fills at once, which is otherwise about one for 32 disks
    #[arg(
        long,
        env = "CLAST_MAX_ACTIVE_VOLUMES",
        value_name = "COUNT",
        default_value = "32"
    )]
    max_active_volumes: std::num::NonZeroUsize,
    /// Time for which a node may be down before its slots are repaired
    #[arg(long, env = "CLAST_REPAIR_DELAY", value_name = "DURATION", default_value = "15m", value_parser = parse_duration)]
    repair_delay: Duration,
    /// Time for which much of a site may be down before it is repaired from other sites
    #[arg(long, env = "CLAST_SITE_OUTAGE_DELAY", value_name = "DURATION", default_value = "6h", value_parser = parse_duration)]
    site_outage_delay: Duration,
    /// Duration of one audit pass over all stored fragments
    #[arg(long, env = "CLAST_SCRUB_INTERVAL", value_name = "DURATION", default_value = "30d", value_parser = parse_duration)]
    scrub_interval: Duration,
    /// `systematic` restores lost source symbols exactly; `fresh` always mints random combinations
    #[arg(
        long,
        env = "CLAST_REPAIR_MODE",
        value_name = "MODE",
        default_value = "systematic"
    )]
    repair_mode: RepairMode,
}

impl GatewayArguments {
    pub fn run(self) -> anyhow::Result<()> {
        // Once an upgrade has replaced the file, the kernel appends " (deleted)" to this path.
        let program_path = std::env::current_exe();
        let stored_listener = take_listener(self.listen).context("cannot inherit the listener")?;
        let disk_cache = check_disk_cache(self.disk_cache_directory, self.disk_cache_size)?;
        let config = GatewayConfig {
            bundle: Bundle::load(&self.server.bundle)?,
            seeds: self.server.seeds.clone(),
            peer_cache: self.peer_cache,
            transport: self.server.get_transport_config(),
            cache_size: self.cache_size.0,
            cache_listen: Some(self.cache_listen),
            manifest_cache_size: self.manifest_cache_size.0,
            disk_cache,
            read_memory: self.read_memory.map(|size| size.0 as usize),
            write_memory: self.write_memory.0 as usize,
            spool_size: self.spool_size.map(|size| size.0),
            upload_expiry: self.upload_expiry.into(),
            checkpoint_interval: self.checkpoint_interval.into(),
            volume_size: self.volume_size.0,
            max_active_volumes: self.max_active_volumes.get(),
            repair_delay: self.repair_delay.into(),
            site_outage_delay: self.site_outage_delay.into(),
            scrub_interval: self.scrub_interval.into(),
            repair_mode: self.repair_mode,
            access_cache_ttl: self.access_cache_ttl.into(),
            initial_access_key: self
                .admin_key_file
                .as_deref()
                .map(load_access_key)
                .transpose()?,
        };
        let api_config = ApiConfig {
            listen: self.listen,
            admin_listen: self.admin_listen,
            tls: check_tls_files(self.tls_certificate, self.tls_key)?,
            region: self.region,
            station_proxy: self.station_url,
            domains: self.domains,
            site_endpoints: self.site_endpoints,
            cors: CorsPolicy {
                origins: self.cors_origins,
                allows_public_reads: self.cors_public_reads,
            },
            trusted_proxies: self.trusted_proxies,
            access_log: self
                .access_log
                .as_deref()
                .map(open_access_log)
                .transpose()?,
            client_timeout: self.client_timeout.into(),
            max_connection_count: self.max_connections.get() as usize,
        };
        self.server
            .run_server(config.bundle.clone(), async |shutdown| {
                let start = start_gateway(config, api_config, stored_listener, shutdown.clone());
                let Some((gateway, endpoints)) =
                    shutdown.run_until_cancelled(start).await.transpose()?
                else {
                    return Ok(());
                };
                let mut serving = std::pin::pin!(endpoints.serve_gateway(gateway.clone()));
                let result = match shutdown.run_until_cancelled(&mut serving).await {
                    Some(result) => result,
                    None => {
                        gateway.announce_stop();
                        serving.await
                    }
                };
                if gateway.needs_restart() {
                    return program_path
                        .and_then(restart_process)
                        .context("cannot restart after a recovery");
                }
                gateway.shut_down().await;
                Ok(result?)
            })
    }
}

async fn start_gateway(
    config: GatewayConfig,
    api_config: ApiConfig,
    stored_listener: Option<TcpListener>,
    shutdown: CancellationToken,
) -> anyhow::Result<(Arc<Gateway>, Endpoints)> {
    check_address(api_config.admin_listen)?;
    if stored_listener.is_none() {
        check_address(api_config.listen)?;
    }
    let monitor = Arc::new(StartupMonitor::new(&config));
    let mut connection = pin!(UnregisteredGateway::connect(config, &monitor));
    let early_result = tokio::time::timeout(MAX_LISTEN_DELAY, &mut connection).await;
    let gateway = early_result.ok().transpose()?;
    let s3_listener = open_s3_listener(&api_config, stored_listener)?;
    let endpoints = api_config.open_endpoints(s3_listener, monitor.clone(), shutdown)?;
    let gateway = match gateway {
        Some(gateway) => gateway,
        None => connection.await?,
    };
    // Registration ends any other session of this name, so it is the last step.
    Ok((gateway.register().await?, endpoints))
}

/// Behind a proxy, the port closes during a restart, because the proxy then uses another gateway at once.
fn open_s3_listener(
    config: &ApiConfig,
    stored_listener: Option<TcpListener>,
) -> anyhow::Result<tokio::net::TcpListener> {
    let is_stored = stored_listener.is_some();
    let listener = match stored_listener {
        Some(listener) => {
            listener.set_nonblocking(true)?;
            listener.try_into()?
        }
        None => bind_address(config.listen)?,
    };
    let result = match (is_stored, config.trusted_proxies.is_empty()) {
        (false, true) => store_listener(listener.as_fd()),
        (true, false) => remove_listener(),
        _ => Ok(()),
    };
    if let Err(error) = result {
        tracing::warn!(%error, "cannot pass the S3 listener to the service manager");
    }
    Ok(listener)
}

/// Replaces this process with a new run of its command line. Unlike an exit, that needs no service
/// manager, and it leaves no request or cache of the ended session behind.
fn restart_process(program_path: PathBuf) -> std::io::Result<()> {
    // The new run inherits no listener, and must bind the address.
    remove_listener()?;
    let mut arguments = std::env::args_os();
    let mut command = std::process::Command::new(program_path);
    command
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments);
    Err(command.exec())
}

fn check_disk_cache(
    directory: Option<PathBuf>,
    size: Option<ByteSize>,
) -> anyhow::Result<Option<DiskCacheConfig>> {
    ensure!(
        directory.is_some() == size.is_some(),
        "disk_cache_directory and disk_cache_size must be set together"
    );
    Ok(
        (directory.zip(size)).map(|(directory, ByteSize(capacity))| DiskCacheConfig {
            directory,
            capacity,
        }),
    )
}

/// Reports an unusable certificate before the gateway waits for the cluster.
fn check_tls_files(
    certificate: Option<PathBuf>,
    private_key: Option<PathBuf>,
) -> anyhow::Result<Option<TlsFiles>> {
    ensure!(
        certificate.is_some() == private_key.is_some(),
        "tls_certificate and tls_key must be set together"
    );
    let Some((certificate, private_key)) = certificate.zip(private_key) else {
        return Ok(None);
    };
    let files = TlsFiles {
        certificate,
        private_key,
    };
    files.load_key()?;
    Ok(Some(files))
}

fn open_access_log(path: &Path) -> anyhow::Result<Arc<AccessLog>> {
    let result = AccessLog::open(path).map(Arc::new);
    result.with_context(|| format!("cannot open access_log {}", path.display()))
}

fn load_access_key(path: &Path) -> anyhow::Result<AccessKeyPair> {
    let text = read_secret_file(path)?;
    // The full parser error quotes the line, which may hold the secret.
    let key: AccessKeyPair = toml::from_str(&text).map_err(|error| {
        anyhow::anyhow!("invalid key file {}: {}", path.display(), error.message())
    })?;
    anyhow::ensure!(
        !key.access_key.trim().is_empty() && key.secret_key.trim().len() >= MIN_SECRET_LENGTH,
        "invalid key file {}: access_key must not be empty, and secret_key needs at least {MIN_SECRET_LENGTH} characters",
        path.display()
    );
    Ok(key)
}
