//! Start-up and shutdown of a gateway.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use clast_metadata::{ClusterView, ClusterWatcher, MetadataClient, MetadataError};
use clast_planner::GatewaySession;
use clast_raft::RaftClient;
use clast_rpc::{Bundle, Client, GatewayKeys};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::access_keys::install_initial_key;
use crate::activation::{activate_if_new, activate_when_supported};
use crate::certifier::Certifier;
use crate::config::GatewayConfig;
use crate::context::{Context, DamageReport};
use crate::health;
use crate::keys::Keys;
use crate::object::Objects;
use crate::peers::PeerHealth;
use crate::read::Reader;
use crate::security::{self, AccessClock, KeyStore};
use crate::session_lock::SessionLock;
use crate::status::{
    ActivityLog, StartupMonitor, TrafficLog, TrafficSampler, measure_node_latencies,
};
use crate::usage::Accounting;
use crate::waveform::QueryResources;
use crate::write::Writer;

const DAMAGE_QUEUE_CAPACITY: usize = 1024;
const START_RETRY_DELAY: Duration = Duration::from_millis(200);
const START_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// The reason why a gateway cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The bundle has no master secret.
    #[error("the bundle of {name:?} was issued for a node, not for a gateway")]
    WrongRole {
        /// The name in the bundle's certificate.
        name: String,
    },
    /// The bundle lacks the secret of the current tag key.
    #[error(
        "the tag key was rotated; this gateway needs a bundle issued with --secret-generation {secret_generation}"
    )]
    OutdatedBundle {
        /// The generation of the current key's secret.
        secret_generation: u16,
    },
    /// Another process renews the lease of this gateway's name.
    #[error("gateway {name} is already running in another process; stop that one first")]
    AlreadyRunning {
        /// The name in the bundle's certificate.
        name: String,
    },
    /// Another process has the same `peer_cache`.
    #[error("{path} is locked: a gateway with this peer_cache is already running")]
    Locked {
        /// The lock file.
        path: PathBuf,
    },
    /// The directory of `peer_cache` is unusable.
    #[error("cannot write {path} in the directory of peer_cache")]
    StateDirectory {
        /// The lock file.
        path: PathBuf,
        /// The error of the operating system.
        source: std::io::Error,
    },
    /// The stored certificate revocations are unreadable.
    #[error(transparent)]
    Revocations(#[from] clast_rpc::CredentialError),
    /// The `cluster` group rejected a command.
    #[error("cannot register the gateway: {0}")]
    Registration(MetadataError),
}

/// A running gateway.
pub struct Gateway {
    pub(crate) context: Arc<Context>,
    pub(crate) activity: ActivityLog,
    pub(crate) accounting: Arc<Accounting>,
    pub(crate) traffic: TrafficLog,
    pub(crate) reader: Reader,
    pub(crate) objects: Objects,
    pub(crate) queries: QueryResources,
    _session_lock: Option<SessionLock>,
}

/// A gateway that has found its cluster and passed every check, but has not taken its name yet.
pub struct UnregisteredGateway {
    context: Context,
    damage_receiver: mpsc::Receiver<DamageReport>,
    session_lock: Option<SessionLock>,
    previous_session: GatewaySession,
}

impl UnregisteredGateway {
    /// Waits until the `cluster` group answers, and changes nothing in it. `monitor` reports on the wait.
    pub async fn connect(
        config: GatewayConfig,
        monitor: &StartupMonitor,
    ) -> Result<Self, StartError> {
        let session_lock = config.peer_cache.as_deref().map(SessionLock::acquire);
        let session_lock = session_lock.transpose()?;
        let name = config.bundle.identity().name.clone();
        let (damage_sender, damage_receiver) = mpsc::channel(DAMAGE_QUEUE_CAPACITY);
        let context = join_cluster(config, JoinMode::Serve(monitor), damage_sender).await?;
        security::check_secret_generation(&context)?;

        let view = context.cluster.get_view();
        let previous = view.gateways().find(|record| record.name == name);
        let ended_session = session_lock.as_ref().and_then(|lock| lock.ended_session);
        if let Some(previous) = previous.filter(|record| Some(record.session) != ended_session)
            && health::is_lease_maintained(&context, previous).await
        {
            return Err(StartError::AlreadyRunning { name });
        }
        Ok(Self {
            context,
            damage_receiver,
            session_lock,
            previous_session: previous.map(|record| record.session).unwrap_or_default(),
        })
    }

    /// Registers, which ends any other session of this name, and starts the background tasks.
    pub async fn register(self) -> Result<Arc<Gateway>, StartError> {
        let (mut context, damage_receiver) = (self.context, self.damage_receiver);
        retry_while_unavailable(|| activate_if_new(&context)).await?;
        retry_while_unavailable(|| install_initial_key(&context)).await?;
        let initial_view = context.cluster.get_view();
        context.session = retry_while_unavailable(|| context.metadata.register_gateway()).await?;
        context.metadata.raft().pin_histories();
        if let Some(lock) = &self.session_lock {
            lock.record_session(context.session);
        }
        // A recovery skips session numbers. It may have come after the view was loaded and the key
        // was installed, and have invalidated both.
        if context.session.number != self.previous_session.number + 1 {
            let load_view = || ClusterWatcher::start(context.metadata.clone());
            context.cluster = retry_while_unavailable(load_view).await?;
            retry_while_unavailable(|| install_initial_key(&context)).await?;
        }
        let context = Arc::new(context);
        retry_while_unavailable(|| security::report_secret_generation(&context)).await?;
        // With the keys in the local view, they keep working if the quorum is lost right away.
        retry_while_unavailable(|| context.confirm_view()).await?;
        security::check_secret_generation(&context)?;
        security::spawn(&context);
        context.spawn(crate::connections::maintain_connections(context.clone()));
        context.spawn(activate_when_supported(context.clone()));
        context.spawn(measure_node_latencies(context.clone()));

        context.spawn(crate::recovery::monitor_history(context.clone()));
        crate::repair::spawn(&context);
        crate::release::spawn(&context, initial_view);
        crate::integrity::spawn(&context);
        health::spawn(&context, damage_receiver);
        let reader = Reader::new(context.clone());
        let writer = Writer::new(context.clone());
        let traffic = spawn_traffic_sampler(&context, &reader, &writer);
        let objects = Objects::new(context.clone(), writer, reader.clone());
        crate::recovery::spawn_reconciler(&context, reader.clone(), objects.clone());
        crate::repair::spawn_range_examiner(&context, objects.clone());
        let accounting = Arc::new(Accounting::new(&context.metadata, &context.cluster));
        context.spawn(accounting.clone().run_tasks(context.session.gateway));
        Ok(Arc::new(Gateway {
            accounting,
            queries: QueryResources::new(context.metadata.clone()),
            activity: ActivityLog::spawn(&context, reader.clone()),
            traffic,
            context,
            reader,
            objects,
            _session_lock: self.session_lock,
        }))
    }
}

fn spawn_traffic_sampler(context: &Context, reader: &Reader, writer: &Writer) -> TrafficLog {
    let (log, metrics) = (TrafficLog::default(), reader.metrics());
    let sampler = TrafficSampler {
        bundle: context.config.bundle.clone(),
        session: context.session,
        rpc: context.rpc.clone(),
        cluster: context.cluster.clone(),
        counters: [
            &metrics.requests,
            &metrics.failures,
            &metrics.served_bytes,
            &writer.written_bytes,
        ]
        .map(Clone::clone),
    };
    context.spawn(sampler.record_reports(log.clone()));
    log
}

impl Gateway {
    /// Stops the background tasks and releases the lease, which seals this gateway's volumes.
    pub async fn shut_down(&self) {
        let queueing = crate::release::queue_abandoned_chunks(&self.context);
        let (queueing, usage_commit) = tokio::join!(
            tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, queueing),
            tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, self.accounting.ledger.commit_usage()),
        );
        if !matches!(usage_commit, Ok(Ok(()))) {
            tracing::warn!("the usage report may lack this gateway's latest requests");
        }
        if !matches!(queueing, Ok(Ok(()))) {
            tracing::warn!("the chunks of recently failed requests keep their space");
        }
        self.context.shutdown.cancel();
        let release = health::release_lease(&self.context);
        let outcome = tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, release).await;
        if !matches!(outcome, Ok(Ok(true))) {
            tracing::info!("the lease was not released; another gateway will expire it");
        }
    }

    /// Resolves after [`Gateway::shut_down`], or once another process has registered with this
    /// gateway's certificate.
    pub async fn wait_until_stopped(&self) {
        self.context.shutdown.cancelled().await;
    }

    /// Whether a recovery or a removal ended this gateway's session, so that the process must restart.
    pub fn needs_restart(&self) -> bool {
        self.context.needs_restart.load(Ordering::Acquire)
    }

    /// The read path.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Object writes, lookups and listings.
    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    /// Usage, rate limits and bucket totals.
    pub fn accounting(&self) -> &Arc<Accounting> {
        &self.accounting
    }

    /// The commands on access keys.
    pub fn key_store(&self) -> KeyStore<'_> {
        self.context.get_key_store()
    }

    /// The metrics of this gateway.
    pub fn metrics(&self) -> &Mutex<Registry> {
        &self.context.metrics
    }

    /// Applies `find` to the local view, and on a miss to a refreshed view, so that `None` is
    /// linearizable and a hit costs no metadata request.
    pub(crate) async fn find_in_view<T>(
        &self,
        find: impl Fn(&ClusterView) -> Option<T>,
    ) -> Result<Option<T>, MetadataError> {
        if let Some(value) = find(&self.context.cluster.get_view()) {
            return Ok(Some(value));
        }
        let view = self.context.cluster.refresh().await?;
        Ok(find(&view))
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.context.shutdown.cancel();
    }
}

/// Why a process joins the cluster with a gateway's bundle.
pub(crate) enum JoinMode<'a> {
    Serve(&'a StartupMonitor),
    /// Also reads a `cluster` group that is closed for a recovery.
    Recover,
}

pub(crate) fn get_gateway_keys(bundle: &Bundle) -> Result<&GatewayKeys, StartError> {
    bundle.gateway_keys().ok_or_else(|| StartError::WrongRole {
        name: bundle.identity().name.clone(),
    })
}

/// Registers no session, so the bundle's gateway may be running too.
pub(crate) async fn join_cluster(
    config: GatewayConfig,
    mode: JoinMode<'_>,
    damage_sender: mpsc::Sender<DamageReport>,
) -> Result<Context, StartError> {
    let bundle = &config.bundle;
    let profile = bundle.parameters().profile;
    let gateway_keys = get_gateway_keys(bundle)?;
    let keys = Keys::new(profile, gateway_keys);
    if let Some(path) = &config.peer_cache {
        bundle
            .revocations()
            .attach_file(path.with_added_extension("revocations"))?;
    }
    let rpc = Client::new(bundle, config.transport);
    let raft = RaftClient::new(
        rpc.clone(),
        bundle,
        config.seeds.clone(),
        config.peer_cache.clone(),
    );
    let metadata = match mode {
        JoinMode::Serve(monitor) => {
            monitor.raft.get_or_init(|| raft.clone());
            MetadataClient::new(raft)
        }
        JoinMode::Recover => MetadataClient::for_recovery(raft),
    };
    let cluster = retry_while_unavailable(|| ClusterWatcher::start(metadata.clone())).await?;
    let shutdown = CancellationToken::new();
    let peer_health = PeerHealth::new(
        rpc.clone(),
        cluster.clone(),
        shutdown.clone(),
        profile.tolerance(),
    );
    Ok(Context {
        config,
        profile,
        session: GatewaySession::default(),
        rpc,
        metadata,
        cluster,
        keys,
        certifier: Certifier::new(profile),
        peer_health,
        metrics: Mutex::new(Registry::with_prefix("clast")),
        shutdown,
        abandoned_chunks: Default::default(),
        finding_counters: Default::default(),
        access_clock: AccessClock::default(),
        node_latencies: Default::default(),
        history_state: Default::default(),
        wait_reasons: Default::default(),
        needs_restart: AtomicBool::new(false),
        damage_sender,
    })
}

async fn retry_while_unavailable<T, F>(request: impl Fn() -> F) -> Result<T, StartError>
where
    F: Future<Output = Result<T, MetadataError>>,
{
    let mut last_warning = Instant::now();
    loop {
        match request().await {
            Err(error @ MetadataError::Unavailable { .. }) => {
                if last_warning.elapsed() >= START_WARNING_INTERVAL {
                    tracing::warn!(%error, "waiting for the cluster group");
                    last_warning = Instant::now();
                }
                tokio::time::sleep(START_RETRY_DELAY).await;
            }
            result => return result.map_err(StartError::Registration),
        }
    }
}
