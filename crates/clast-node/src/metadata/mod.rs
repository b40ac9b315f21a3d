//! The node's Raft host, which has its own threads, connections and directory, so that a hung
//! metadata disk and a hung data disk cannot block each other.

mod location;
mod relocation;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clast_common::task::run_blocking;
use clast_metadata::create_machines;
use clast_raft::{HostConfig, RaftHost, Timing};
use clast_rpc::{Client, Router};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

pub use self::location::LocationError;
use self::location::{Location, STORE_NAME, SearchOptions};
use crate::{NodeConfig, NodeError, StorageNode};

const MAX_THREAD_COUNT: usize = 4;
/// A metadata disk that does not answer within this time at start-up is not used.
const LOCATION_TIMEOUT: Duration = Duration::from_secs(30);
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct MetadataService {
    pub host: Arc<RaftHost>,
    handle: Handle,
    /// The data directory that has the store, if one does.
    data_directory: Option<PathBuf>,
    /// Holds the lock of the metadata directory.
    location: Mutex<Option<Arc<Location>>>,
    /// Whether this process has had a store.
    has_had_store: bool,
    /// Cancelled when the data directory with the store has been closed.
    detached: CancellationToken,
    _runtime: BackgroundRuntime,
}

/// A runtime whose destructor does not wait for its threads, which may hang.
struct BackgroundRuntime(Option<Runtime>);

impl Drop for BackgroundRuntime {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl MetadataService {
    /// Starts the host, and returns a router with its methods. `has_had_store` is that of the
    /// previous service of this process.
    pub async fn start(
        config: &NodeConfig,
        node: &StorageNode,
        address: SocketAddr,
        has_had_store: bool,
    ) -> Result<(Self, Router), NodeError> {
        let bundle = config.bundle.clone();
        let (location, directory_error) = match prepare_location(config, node, has_had_store).await
        {
            Err(error) if error.is_disk_failure() || has_had_store => {
                (None, Some(error.to_string()))
            }
            result => (Some(result?), None),
        };
        let parent = config.metadata_directory.as_ref();
        let host_config = HostConfig {
            directory: match &location {
                Some(location) => location.parent.join(STORE_NAME),
                None => (parent.unwrap_or(&config.data_directories[0])).join(STORE_NAME),
            },
            directory_error,
            advertised_address: address,
            seeds: config.seeds.clone(),
            // An absent disk may have the `history` file that forbids a bootstrap.
            may_bootstrap: config.may_bootstrap && !node.store.has_absent_directory(),
            data: node.describe_data(),
            voter_count: bundle.parameters().profile.voter_count(),
            timing: Timing {
                voter_replacement_delay: config.voter_replacement_delay,
                ..Timing::default()
            },
        };
        let thread_count = Handle::current().metrics().num_workers();
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count.min(MAX_THREAD_COUNT))
            .thread_name("raft")
            .enable_all()
            .build()
            .map_err(NodeError::Runtime)?;
        let transport = config.transport;
        let task = runtime.spawn(async move {
            let (client, mut router) = (Client::new(&bundle, transport), Router::new());
            let machines = create_machines(bundle.parameters().profile);
            let host = RaftHost::start(host_config, &bundle, client, machines, &mut router).await;
            host.map(|host| (host, router))
        });
        let (handle, runtime) = (runtime.handle().clone(), BackgroundRuntime(Some(runtime)));
        let (host, router) = (task.await).map_err(|error| NodeError::Runtime(error.into()))??;
        // The host has checked that the store is this node's.
        if let Some(location) = location.clone() {
            let _ = timeout(
                LOCATION_TIMEOUT,
                run_blocking(move || location.write_records()),
            )
            .await;
        }
        let service = Self {
            host: Arc::new(host),
            handle,
            data_directory: (location.as_deref().and_then(Location::find_data_directory))
                .and_then(|index| node.store.list_directories().into_iter().nth(index)),
            has_had_store: has_had_store || location.is_some(),
            location: Mutex::new(location),
            detached: CancellationToken::new(),
            _runtime: runtime,
        };
        node.store
            .set_metadata_directory(service.data_directory.clone());
        Ok((service, router))
    }

    /// Returns whether the store is in the data directory at `path`.
    pub fn is_stored_in(&self, path: &Path) -> bool {
        self.data_directory.as_deref() == Some(path)
    }

    /// Stops the host once its store has failed, since the slots may be readable. Never returns.
    pub async fn stop_after_failure(&self) {
        let error = self.host.wait_for_failure().await;
        tracing::error!(%error, "the metadata store is not in use; this node does not vote");
        self.shut_down().await;
        std::future::pending().await
    }

    /// Returns whether this or an earlier service of the process has had a store.
    pub fn has_had_store(&self) -> bool {
        self.has_had_store
    }

    /// Declares that the data directory with the store is no longer in use.
    pub fn detach_store(&self) {
        self.detached.cancel();
    }

    /// Stops the host once its directory is unavailable, and returns when a new service can use the
    /// store, but not before a further `min_delay`.
    pub async fn wait_for_returned_store(
        &self,
        config: &NodeConfig,
        node: &StorageNode,
        min_delay: Duration,
    ) {
        (self
            .detached
            .run_until_cancelled(self.host.wait_until_detached()))
        .await;
        self.shut_down().await;
        drop(self.location.lock().take());
        sleep(min_delay).await;
        let mut logged_cause = String::new();
        loop {
            // Without a timeout, a hung disk occupies one thread at most.
            let cause = match search_location(config, node, self.has_had_store).await {
                Ok(location) => match run_blocking(move || location.check_writable()).await {
                    Ok(()) => return tracing::info!("the metadata store is available again"),
                    Err(error) => error.to_string(),
                },
                Err(error) => error.to_string(),
            };
            if cause != logged_cause {
                tracing::warn!(cause, "waiting for the metadata store");
                logged_cause = cause;
            }
            sleep(SEARCH_INTERVAL).await;
        }
    }

    /// Closes the replicas, unless their disk hangs.
    pub async fn shut_down(&self) {
        let host = self.host.clone();
        let task = self.handle.spawn(async move { host.shut_down().await });
        if timeout(SHUTDOWN_TIMEOUT, task).await.is_err() {
            tracing::warn!("the metadata store did not close within {SHUTDOWN_TIMEOUT:?}");
        }
    }

    /// Keeps slot files out of the space that the replicas need. Never returns.
    pub async fn reserve_space(&self, node: &StorageNode) {
        let mut measurements = self.host.watch_space_usage();
        measurements.mark_changed();
        while measurements.changed().await.is_ok() {
            let usage = *measurements.borrow();
            (node.store).set_metadata_reserve(usage.device, usage.compute_reserve());
        }
    }
}

async fn search_location(
    config: &NodeConfig,
    node: &StorageNode,
    has_had_store: bool,
) -> Result<Location, LocationError> {
    let (configured, directories) = (
        config.metadata_directory.clone(),
        node.store.list_directories(),
    );
    let options = SearchOptions {
        record_path: std::path::absolute(config.disk_list_path.with_extension("metadata")).ok(),
        has_closed_directory: node.store.has_closed_directory(),
        closed_directories: (config.data_directories.iter())
            .filter_map(|path| std::path::absolute(path).ok())
            .filter(|path| !directories.contains(path))
            .collect(),
        has_had_store,
    };
    run_blocking(move || Location::choose(configured.as_deref(), directories, &options)).await
}

async fn prepare_location(
    config: &NodeConfig,
    node: &StorageNode,
    has_had_store: bool,
) -> Result<Arc<Location>, LocationError> {
    let search = search_location(config, node, has_had_store);
    let location = timeout(LOCATION_TIMEOUT, search).await;
    let location = location.map_err(|_| LocationError::Timeout(LOCATION_TIMEOUT))??;
    run_blocking(move || location.move_store().map(|()| Arc::new(location))).await
}
