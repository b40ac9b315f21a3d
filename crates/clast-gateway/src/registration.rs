//! Joins the cluster, and takes the name of the gateway.

use std::sync::Arc;

use clast_metadata::{ClusterWatcher, MetadataClient};
use clast_planner::GatewaySession;
use clast_raft::RaftClient;
use clast_runtime::cluster::{ClusterHandle, retry_while_unavailable};

use crate::access_keys::install_initial_key;
use crate::activation::activate_if_new;
use crate::cache_listener::CacheListener;
use crate::config::GatewayConfig;
use crate::error::StartError;
use crate::gateway::Gateway;
use crate::lease::is_lease_maintained;
use crate::security::{self, AccessClock};
use crate::session_lock::SessionLock;
use crate::status::StartupMonitor;
use crate::wiring::start_gateway;

/// A gateway that has found its cluster and passed every check, but has not taken its name yet.
pub struct UnregisteredGateway {
    config: GatewayConfig,
    cluster: ClusterHandle,
    session_lock: Option<SessionLock>,
    cache_listener: Option<CacheListener>,
    previous_session: GatewaySession,
}

impl UnregisteredGateway {
    /// Waits until the `cluster` group answers, and changes none of its tables. `monitor` reports on the wait.
    pub async fn connect(
        config: GatewayConfig,
        monitor: &StartupMonitor,
    ) -> Result<Self, StartError> {
        let session_lock = config.peer_cache.as_deref().map(SessionLock::acquire);
        let session_lock = session_lock.transpose()?;
        let name = config.bundle.identity().name.clone();
        let create_metadata_client = |raft: RaftClient| {
            monitor.raft.get_or_init(|| raft.clone());
            MetadataClient::new(raft)
        };
        let cluster = ClusterHandle::connect(
            &config.bundle,
            config.seeds.clone(),
            config.peer_cache.clone(),
            config.transport,
            create_metadata_client,
        )
        .await?;
        security::check_secret_generation(&cluster)?;

        let view = cluster.get_view();
        let previous = view.gateways().find(|record| record.name == name);
        let ended_session = session_lock.as_ref().and_then(|lock| lock.ended_session);
        if let Some(previous) = previous.filter(|record| Some(record.session) != ended_session)
            && is_lease_maintained(&cluster, previous).await
        {
            return Err(StartError::AlreadyRunning { name });
        }
        Ok(Self {
            cache_listener: CacheListener::bind(&config, &view)?,
            config,
            cluster,
            session_lock,
            previous_session: previous.map(|record| record.session).unwrap_or_default(),
        })
    }

    /// Registers, which ends any other session of this name, and starts the background tasks.
    pub async fn register(self) -> Result<Arc<Gateway>, StartError> {
        let (mut cluster, config) = (self.cluster, self.config);
        let initial_key = config.initial_access_key.as_ref();
        retry_while_unavailable(|| activate_if_new(&cluster)).await?;
        retry_while_unavailable(|| install_initial_key(&cluster, initial_key)).await?;
        let initial_view = cluster.get_view();
        cluster.session = retry_while_unavailable(|| cluster.metadata.register_gateway()).await?;
        cluster.metadata.raft().pin_histories();
        if let Some(lock) = &self.session_lock {
            lock.record_session(cluster.session);
        }
        // A recovery skips session numbers. It may have come after the view was loaded and the key
        // was installed, and have invalidated both.
        if cluster.session.number != self.previous_session.number + 1 {
            let load_view = || ClusterWatcher::start(cluster.metadata.clone());
            cluster.watcher = retry_while_unavailable(load_view).await?;
            retry_while_unavailable(|| install_initial_key(&cluster, initial_key)).await?;
        }
        let cluster = Arc::new(cluster);
        retry_while_unavailable(|| security::report_secret_generation(&cluster)).await?;
        let access_clock = AccessClock::new(cluster.watcher.clone(), config.access_cache_ttl);
        // With the keys in the local view, they keep working if the quorum is lost right away.
        retry_while_unavailable(|| access_clock.confirm_view()).await?;
        security::check_secret_generation(&cluster)?;
        Ok(Arc::new(start_gateway(
            config,
            cluster,
            initial_view,
            Arc::new(access_clock),
            self.session_lock,
            self.cache_listener,
        )))
    }
}
