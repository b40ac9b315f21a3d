//! A gateway's authenticated connection to its cluster.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clast_codec::{Profile, TagKey};
use clast_common::retry::retry_while;
use clast_metadata::{Bucket, ClusterView, ClusterWatcher, MetadataClient, MetadataError};
use clast_planner::{GatewaySession, Node, Timestamp, rendezvous};
use clast_protocol::record::{ChunkIdentity, Record};
use clast_raft::{BootstrapId, RaftClient};
use clast_rpc::{Activation, Bundle, Client, FormatVersion, GatewayKeys, Peer, TransportConfig};
use tokio::time::Instant;

use crate::keys::Keys;

const START_WARNING_INTERVAL: Duration = Duration::from_secs(10);
const START_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The number of manifests that one scan holds in memory.
pub const MAX_CONCURRENT_LOOKUP_COUNT: usize = 16;

/// The reason why a process cannot act as a gateway of the cluster.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The bundle has no master secret.
    #[error("the bundle of {name:?} was issued for a node, not for a gateway")]
    WrongRole {
        /// The name in the bundle's certificate.
        name: String,
    },
    /// The stored certificate revocations are unreadable.
    #[error(transparent)]
    Revocations(#[from] clast_rpc::CredentialError),
    /// The `cluster` group rejected a command.
    #[error("cannot register the gateway: {0}")]
    Registration(MetadataError),
}

/// The identity of a gateway, and its clients of the nodes and the metadata.
///
/// Its active format is at least [`FormatVersion::OLDEST_RUNNING`].
///
/// It holds no settings, metrics or state of a subsystem. A type that needs those is given them.
pub struct ClusterHandle {
    /// The credentials of this process.
    pub bundle: Bundle,
    /// The keys that are derived from `bundle`.
    pub keys: Keys,
    /// The code parameters of the cluster.
    pub profile: Profile,
    /// Identifies this process as the owner of volumes. It outlives the expiry of the lease, but
    /// the volumes that were open at the expiry are sealed.
    pub session: GatewaySession,
    /// Pooled connections to nodes.
    pub rpc: Client,
    /// The client of the Raft groups.
    pub metadata: MetadataClient,
    /// The local copy of the state of the `cluster` group.
    pub watcher: ClusterWatcher,
}

impl ClusterHandle {
    /// Waits until the `cluster` group answers. Registers no session, so the bundle's gateway may be
    /// running too.
    pub async fn connect(
        bundle: &Bundle,
        seeds: Vec<SocketAddr>,
        peer_cache: Option<PathBuf>,
        transport: TransportConfig,
        create_metadata_client: impl FnOnce(RaftClient) -> MetadataClient,
    ) -> Result<Self, ConnectError> {
        let profile = bundle.parameters().profile;
        let keys = Keys::new(profile, get_gateway_keys(bundle)?);
        activate_format(bundle, FormatVersion::OLDEST_RUNNING)?;
        if let Some(path) = &peer_cache {
            bundle
                .revocations()
                .attach_file(path.with_added_extension("revocations"))?;
        }
        let rpc = Client::new(bundle, transport);
        let metadata =
            create_metadata_client(RaftClient::new(rpc.clone(), bundle, seeds, peer_cache));
        let watcher = retry_while_unavailable(|| ClusterWatcher::start(metadata.clone())).await?;
        Ok(Self {
            bundle: bundle.clone(),
            keys,
            profile,
            session: GatewaySession::default(),
            rpc,
            metadata,
            watcher,
        })
    }

    /// Returns the local view, which may lag.
    pub fn get_view(&self) -> Arc<ClusterView> {
        self.watcher.get_view()
    }

    /// Returns a view with every change that was committed before the call.
    pub async fn refresh_view(&self) -> Result<Arc<ClusterView>, MetadataError> {
        self.watcher.refresh().await
    }

    /// Applies `find` to the local view, and on a miss to a refreshed view, so that `None` is
    /// linearizable and a hit costs no metadata request.
    pub async fn find_in_view<T>(
        &self,
        find: impl Fn(&ClusterView) -> Option<T>,
    ) -> Result<Option<T>, MetadataError> {
        if let Some(value) = find(&self.watcher.get_view()) {
            return Ok(Some(value));
        }
        let view = self.watcher.refresh().await?;
        Ok(find(&view))
    }

    /// Returns whether the local view, whatever its age, opens the bucket `name` to anonymous reads.
    pub fn has_anonymous_grant(&self, name: &str) -> bool {
        let view = self.watcher.get_view();
        let Some(&Bucket {
            anonymous_grant: Some(grant),
            public_from,
            ..
        }) = view.get_bucket(name)
        else {
            return false;
        };
        public_from.is_none_or(|time| time <= Timestamp::now())
            && grant == self.keys.compute_anonymous_grant(name, public_from)
    }

    /// Returns whether `record` is the authentic fragment with coefficients `row`.
    pub fn has_valid_tag(&self, record: &Record, row: &[u8]) -> bool {
        let identity = record.identity();
        self.find_tag_key(identity).is_some_and(|key| {
            key.verify_fragment(
                &identity.get_tag_context(),
                row,
                record.payload(),
                record.tag(),
            )
        })
    }

    /// Returns the key that verifies the record `identity`, or `None` if the record is invalid
    /// because its key is unknown or was replaced before its volume was created.
    pub fn find_tag_key(&self, identity: &ChunkIdentity) -> Option<Arc<TagKey>> {
        let view = self.watcher.get_view();
        if identity.key_id < view.security().get_tag_key_id(identity.address.volume) {
            return None;
        }
        self.keys.get_tag_key(identity.key_id)
    }

    /// Returns the history of the `cluster` group for which this process acts.
    pub fn get_history(&self) -> Option<BootstrapId> {
        self.metadata.raft().get_history()
    }
}

/// Activates `version` unless a later one is active. The connections of `bundle` carry it to the nodes.
pub fn activate_format(bundle: &Bundle, version: FormatVersion) -> Result<(), ConnectError> {
    let activation = Activation::sign(get_gateway_keys(bundle)?, version);
    let result = bundle.active_format().apply_activation(activation);
    result.expect("a gateway accepts its own activation");
    Ok(())
}

/// Returns the RPC address and certified name of `node`.
pub fn get_peer(node: &Node) -> Peer {
    Peer::new(node.name.as_str(), node.address)
}

/// Returns whether rendezvous hashing assigns `key` to this gateway.
pub fn is_assigned(cluster: &ClusterHandle, view: &ClusterView, key: u64) -> bool {
    rendezvous::select_gateways(key, view.iter_working_gateways(), 1) == [cluster.session.gateway]
}

/// Completes when `find` returns a value for the current view or a later one.
pub async fn wait_for_view<T>(
    cluster: &ClusterHandle,
    find: impl Fn(&ClusterView) -> Option<T>,
) -> T {
    let mut views = cluster.watcher.subscribe();
    loop {
        let view = Arc::clone(&views.borrow_and_update());
        if let Some(value) = find(&view) {
            return value;
        }
        if views.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

/// Fails if `bundle` was issued for a node.
pub fn get_gateway_keys(bundle: &Bundle) -> Result<&GatewayKeys, ConnectError> {
    bundle
        .gateway_keys()
        .ok_or_else(|| ConnectError::WrongRole {
            name: bundle.identity().name.clone(),
        })
}

/// Repeats a `request` of the start-up until the `cluster` group answers it.
pub async fn retry_while_unavailable<T, F>(request: impl Fn() -> F) -> Result<T, ConnectError>
where
    F: Future<Output = Result<T, MetadataError>>,
{
    let mut last_warning = Instant::now();
    let response = retry_while(START_RETRY_DELAY, request, |error| {
        let is_unavailable = matches!(error, MetadataError::Unavailable(_));
        if is_unavailable && last_warning.elapsed() >= START_WARNING_INTERVAL {
            tracing::warn!(%error, "waiting for the cluster group");
            last_warning = Instant::now();
        }
        is_unavailable
    });
    response.await.map_err(ConnectError::Registration)
}
