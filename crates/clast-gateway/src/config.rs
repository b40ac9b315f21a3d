//! The settings of a gateway.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use clast_maintenance::repair::RepairConfig;
use clast_planner::repair::{RepairDelays, RepairMode};
use clast_rpc::{Bundle, TransportConfig};
use clast_stripes::read::{DiskCacheConfig, ReadConfig};
use clast_stripes::write::WriteConfig;

use crate::security::AccessKeyPair;

/// The settings of a gateway. [`GatewayConfig::new`] gives the production defaults.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// The credentials, which must have been issued for the gateway role.
    pub bundle: Bundle,
    /// Addresses of nodes through which the cluster is discovered.
    pub seeds: Vec<SocketAddr>,
    /// A file that caches node addresses, so that a restart works after every seed is gone.
    pub peer_cache: Option<PathBuf>,
    /// The settings of connections to nodes.
    pub transport: TransportConfig,
    /// The capacity of the data cache in bytes. Zero disables the cache.
    pub cache_size: u64,
    /// Where other gateways reach that cache, if it is shared. An unspecified IP address stands for the
    /// one from which the gateway reaches the nodes.
    pub cache_listen: Option<SocketAddr>,
    /// The capacity of the manifest cache in bytes. Zero disables the cache.
    pub manifest_cache_size: u64,
    /// The data cache on a local disk, if there is one.
    pub disk_cache: Option<DiskCacheConfig>,
    /// The bytes that reads in progress may hold. The default depends on the number of threads.
    pub read_memory: Option<usize>,
    /// The bytes that uncommitted stripes and their coded fragments may hold.
    pub write_memory: usize,
    /// The bytes of slow uploads in the temporary directory. The default depends on its free space.
    pub spool_size: Option<u64>,
    /// How long a multipart upload may receive no part before it is aborted.
    pub upload_expiry: Duration,
    /// The time between two passes that store checkpoints of the new manifest copies.
    pub checkpoint_interval: Duration,
    /// The number of file bytes at which a volume is full.
    pub volume_size: u64,
    /// The most volumes that are filled at once.
    pub max_active_volumes: usize,
    /// How long a node is down before its slots are repaired on other nodes.
    pub repair_delay: Duration,
    /// The delay of inter-site repair while much of one site is down.
    pub site_outage_delay: Duration,
    /// The duration of one audit pass over all stored data.
    pub scrub_interval: Duration,
    /// Whether a lost unit row is restored exactly or replaced by a fresh row.
    pub repair_mode: RepairMode,
    /// How long access keys and anonymous reads are honoured without contact to the `cluster` group.
    pub access_cache_ttl: Duration,
    /// An administrator key, installed unless the cluster has ever had a key with its ID.
    pub initial_access_key: Option<AccessKeyPair>,
}

impl GatewayConfig {
    /// Returns the production defaults, but opens no socket for the cache.
    pub fn new(bundle: Bundle, seeds: Vec<SocketAddr>) -> Self {
        Self {
            bundle,
            seeds,
            peer_cache: None,
            transport: TransportConfig::default(),
            cache_size: 1 << 30,
            cache_listen: None,
            manifest_cache_size: 32 << 20,
            disk_cache: None,
            read_memory: None,
            write_memory: 576 << 20,
            spool_size: None,
            upload_expiry: Duration::from_hours(7 * 24),
            checkpoint_interval: Duration::from_hours(12),
            volume_size: 1 << 40,
            max_active_volumes: 32,
            repair_delay: Duration::from_mins(15),
            site_outage_delay: Duration::from_hours(6),
            scrub_interval: Duration::from_hours(30 * 24),
            repair_mode: RepairMode::default(),
            access_cache_ttl: Duration::from_mins(15),
            initial_access_key: None,
        }
    }

    pub(crate) fn get_read_config(&self, is_cache_shared: bool) -> ReadConfig {
        ReadConfig {
            cache_size: self.cache_size,
            disk_cache: self.disk_cache.clone(),
            shared_cache_transport: is_cache_shared.then_some(self.transport),
            read_memory: self.read_memory,
        }
    }

    pub(crate) fn get_write_config(&self) -> WriteConfig {
        WriteConfig {
            write_memory: self.write_memory,
            volume_size: self.volume_size,
            repair_mode: self.repair_mode,
            spool_size: self.spool_size,
            max_active_volumes: self.max_active_volumes,
        }
    }

    pub(crate) fn get_repair_config(&self) -> RepairConfig {
        RepairConfig {
            delays: RepairDelays {
                repair_delay: self.repair_delay,
                site_outage_delay: self.site_outage_delay,
            },
            mode: self.repair_mode,
        }
    }
}
