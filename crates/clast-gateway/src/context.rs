//! The state that all subsystems of a gateway share.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clast_codec::Profile;
use clast_metadata::{ClusterView, ClusterWatcher, MetadataClient};
use clast_planner::{GatewaySession, Node, SlotFileId, rendezvous};
use clast_raft::BootstrapId;
use clast_rpc::{Client, Peer};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::certifier::Certifier;
use crate::config::GatewayConfig;
use crate::integrity::FindingCounters;
use crate::keys::Keys;
use crate::peers::PeerHealth;
use crate::recovery::{HistoryWatch, WaitReasons};
use crate::release::AbandonedChunks;
use crate::security::{AccessClock, KeyStore};
use crate::status::NodeLatencies;

/// The state that all subsystems of a gateway share.
pub struct Context {
    /// The settings of this gateway.
    pub config: GatewayConfig,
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
    pub cluster: ClusterWatcher,
    /// The keys that only gateways hold.
    pub keys: Keys,
    /// Certifies coefficient matrices.
    pub certifier: Certifier,
    /// The health and load of each node, as this gateway has observed them.
    pub peer_health: PeerHealth,
    /// The metrics of this gateway. Names get the prefix `clast_`.
    pub metrics: Mutex<Registry>,
    /// Cancelled when the gateway stops.
    pub shutdown: CancellationToken,
    pub(crate) abandoned_chunks: AbandonedChunks,
    pub(crate) finding_counters: FindingCounters,
    pub(crate) access_clock: AccessClock,
    pub(crate) node_latencies: NodeLatencies,
    pub(crate) history_state: HistoryWatch,
    pub(crate) wait_reasons: WaitReasons,
    /// Set before `shutdown` is cancelled if a recovery or a removal has ended the session.
    pub(crate) needs_restart: AtomicBool,
    pub(crate) damage_sender: mpsc::Sender<DamageReport>,
}

/// A range of a slot file that failed verification.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamageReport {
    /// The slot file that was read.
    pub file: SlotFileId,
    /// The range, in record space and on record boundaries.
    pub range: Range<u64>,
    /// Whether the node answered with an error, which is not a lie, instead of an invalid record.
    pub is_read_error: bool,
}

impl Context {
    /// Queues `report` to be committed to the volume table. Never blocks.
    pub fn report_damage(&self, report: DamageReport) {
        // The next read or audit of the range repeats a report that is dropped here.
        if let Err(error) = self.damage_sender.try_send(report) {
            tracing::debug!(%error, "dropped a damage report");
        }
    }

    /// Returns the history of the `cluster` group for which this process acts.
    pub(crate) fn get_history(&self) -> Option<BootstrapId> {
        self.metadata.raft().get_history()
    }

    pub(crate) fn get_key_store(&self) -> KeyStore<'_> {
        KeyStore {
            metadata: &self.metadata,
            cluster: &self.cluster,
            cipher: &self.keys.secret_cipher,
        }
    }

    /// Spawns a background task that is dropped at shutdown.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }
}

/// Returns the RPC address and certified name of `node`.
pub fn get_peer(node: &Node) -> Peer {
    Peer::new(node.name.as_str(), node.address)
}

/// Returns whether rendezvous hashing assigns `key` to this gateway.
pub(crate) fn is_assigned(context: &Context, view: &ClusterView, key: u64) -> bool {
    rendezvous::select_gateways(key, view.live_gateways(), 1) == [context.session.gateway]
}

/// Completes when `find` returns a value for the current view or a later one.
pub(crate) async fn wait_for_view<T>(
    context: &Context,
    find: impl Fn(&ClusterView) -> Option<T>,
) -> T {
    let mut views = context.cluster.subscribe();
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
