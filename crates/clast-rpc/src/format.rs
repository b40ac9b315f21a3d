//! Format versions and their activation.
//!
//! A gateway activates a version by signing it. Each connection carries that [`Activation`] ahead of
//! its next frame, and the receiver stores it before it reads on. So a process has activated a
//! version before it sees any message that depends on it, whichever way the message travelled.

use std::{
    fmt,
    sync::{
        OnceLock,
        atomic::{AtomicU16, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::{
    GatewayKeys, Ticket, TicketError,
    credentials::TicketVerificationKey,
    encoding::{decode, encode},
};

/// One version of all stored and wire formats of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// The format of Clast 0.1 and 0.2, which needs no activation.
    pub const V1: Self = Self(1);
    /// The format of Clast 0.3.
    pub const V2: Self = Self(2);
    /// Volume entries have the fields `unreconciled` and `unreferenced`.
    pub const UNREFERENCED_MARKS: Self = Self(3);
    /// Acknowledged losses in the `cluster` group.
    pub const LOSS_ACKNOWLEDGEMENTS: Self = Self(4);
    /// A command can extend a sealed volume over its uncommitted tail.
    pub const KEPT_TAILS: Self = Self(5);
    /// Manifests and parts with interleaved stripes, and the setting `max_stripe_depth`.
    pub const INTERLEAVED_STRIPES: Self = Self(6);
    /// Staging volumes, and parts that refer to them.
    pub const STAGING_VOLUMES: Self = Self(7);
    /// The command that keeps a tail also lists the ranges of it that each slot lacks.
    pub const TAIL_DAMAGE: Self = Self(8);
    /// A catalog shard can refuse new references to ranges of a volume.
    pub const RANGE_FENCES: Self = Self(9);
    /// Chunks with the manifest copies of several keys, and the progress and settings of the backfill.
    pub const SHARED_COPIES: Self = Self(10);
    /// Scrub requests with a scope, their cancellation, and partial passes.
    pub const SCRUB_SCOPES: Self = Self(11);
    /// Objects and uploads with S3 tags, or with stored headers that are not ASCII.
    pub const EXTENDED_ATTRIBUTES: Self = Self(12);
    /// Usage, bucket totals, changes of access keys, and anonymous reads that start on a date.
    pub const ACCOUNTING: Self = Self(13);
    /// The history of a key's exclusions, supersessions, and withdrawals.
    pub const CORRECTIONS: Self = Self(14);
    /// Maintenance windows in the node table.
    pub const MAINTENANCE_WINDOWS: Self = Self(15);
    /// The stricter commands that `docs/formats.md` lists for this version.
    pub const V16: Self = Self(16);
    /// The commands and rules that `docs/formats.md` lists for this version.
    pub const V17: Self = Self(17);
    /// The commands and rules that `docs/formats.md` lists for this version.
    pub const V18: Self = Self(18);
    /// Volume entries have the field `finalization`.
    pub const FINALIZED_VOLUMES: Self = Self(19);
    /// A shard lists the pending changes that time queries wait for.
    pub const DATED_CHANGES: Self = Self(20);
    /// The availability trees, and the index of the secondary rows by time.
    pub const DERIVED_INDICES: Self = Self(21);
    /// The responses to reads and appends name their disk.
    pub const NAMED_DISKS: Self = Self(22);
    /// Volumes with the grid layout, and the setting `layout`.
    pub const GRID_LAYOUT: Self = Self(23);
    /// Gateways publish the addresses of their caches, and call each other there.
    pub const SHARED_CACHE: Self = Self(24);
    /// The drain of single disks, their block devices, and the records of drains and removals.
    pub const DISK_DRAINS: Self = Self(25);
    /// A replica that is behind the leader's log copies the export of another member.
    pub const REPLICA_EXPORTS: Self = Self(26);
    /// Nodes admit the streams of recode chains, and the setting `is_node_repair_rate_fixed`.
    pub const STREAM_ADMISSION: Self = Self(27);
    /// The `cluster` group lists checkpoints of the manifest copies.
    pub const CHECKPOINTS: Self = Self(28);
    /// A follower answers queries that tolerate a stale state.
    pub const FOLLOWER_READS: Self = Self(29);
    /// The setting `tree_build_rate`, and the count of the files that a build of the trees has indexed.
    pub const TREE_BUILD_PROGRESS: Self = Self(29);
    /// The traffic samples of gateways have the latencies of their reads.
    pub const SHARED_LATENCIES: Self = Self(30);
    /// The `cluster` group lists the latest corrections, and a manifest lookup returns the key's status.
    pub const CORRECTION_NOTICES: Self = Self(31);
    /// Objects and uploads with a stated time range, and the search for them.
    pub const TIME_RANGES: Self = Self(32);
    /// The quotas of buckets, and the sizes of their open uploads.
    pub const QUOTAS: Self = Self(32);
    /// Several parts of an upload can own one stripe together.
    pub const PART_GROUPS: Self = Self(33);
    /// Gateways store the number of nodes on every node.
    pub const NODE_COUNTS: Self = Self(34);
    /// A change is announced before it gets its time, and searches return the pending changes.
    pub const ANNOUNCEMENTS: Self = Self(34);
    /// The hops of a recode chain exchange padding between sites.
    pub const WARM_LINKS: Self = Self(35);

    /// The oldest version in which a cluster runs. A peer that does not support it is refused, so a
    /// gateway activates it without asking. Earlier versions remain only in stored data and logs.
    pub const OLDEST_RUNNING: Self = Self::V18;
    /// The highest version that this program supports. A capability above it is unfinished, and no
    /// cluster can activate it.
    pub const LATEST: Self = Self::WARM_LINKS;
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Serialize, Deserialize)]
struct ActivationClaims {
    activated_format: FormatVersion,
}

/// A gateway's signed statement that a version is active. Untrusted nodes can relay it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activation(#[serde(with = "hex")] pub(crate) Vec<u8>);

impl Activation {
    /// Signs the activation of `version`.
    pub fn sign(keys: &GatewayKeys, version: FormatVersion) -> Self {
        Self(encode(&keys.sign_ticket(&ActivationClaims {
            activated_format: version,
        })))
    }
}

/// Why an [`Activation`] was refused.
#[derive(Debug, thiserror::Error)]
pub enum ActivationError {
    /// No gateway of this cluster signed it.
    #[error("invalid format activation: {0}")]
    Invalid(#[from] TicketError),
    /// This program is too old for its cluster.
    #[error("format version {0} is active, but this program supports only {latest}", latest = FormatVersion::LATEST)]
    Unsupported(FormatVersion),
}

type StoreActivation = Box<dyn Fn(FormatVersion, &Activation) + Send + Sync>;

/// The format version that one process knows to be active. It never decreases.
pub struct ActiveFormat {
    key: TicketVerificationKey,
    version: AtomicU16,
    /// The proof of `version` or of a later one.
    activation: RwLock<Option<Activation>>,
    store_activation: OnceLock<StoreActivation>,
    update_lock: Mutex<()>,
}

impl ActiveFormat {
    pub(crate) fn new(key: TicketVerificationKey) -> Self {
        Self {
            key,
            version: AtomicU16::new(FormatVersion::V1.0),
            activation: RwLock::default(),
            store_activation: OnceLock::new(),
            update_lock: Mutex::default(),
        }
    }

    /// Returns the active version.
    pub fn get_version(&self) -> FormatVersion {
        FormatVersion(self.version.load(Ordering::Acquire))
    }

    /// Returns the proof of the active version, unless that is version 1.
    pub fn get_activation(&self) -> Option<Activation> {
        self.activation.read().clone()
    }

    /// Sets the function that stores each later activation before it takes effect. It may block.
    /// Only the first call has an effect.
    pub fn attach_store(&self, store: impl Fn(FormatVersion, &Activation) + Send + Sync + 'static) {
        self.store_activation.get_or_init(|| Box::new(store));
    }

    /// Verifies `activation` and, if its version is higher than the active one, stores it and stops
    /// all exchanges with older programs. Blocks if a store is attached.
    pub fn apply_activation(&self, activation: Activation) -> Result<(), ActivationError> {
        let ticket: Ticket<ActivationClaims> = decode(&activation.0).map_err(TicketError::from)?;
        let version = self.key.verify_ticket(&ticket)?.activated_format;
        if version > FormatVersion::LATEST {
            return Err(ActivationError::Unsupported(version));
        }
        let _guard = self.update_lock.lock();
        if version > self.get_version() {
            if let Some(store_activation) = self.store_activation.get() {
                store_activation(version, &activation);
            }
            *self.activation.write() = Some(activation);
            self.version.store(version.0, Ordering::Release);
            tracing::info!(%version, "the format version is active");
        }
        Ok(())
    }
}
