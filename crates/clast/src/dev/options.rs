//! The options of `clast dev up`.

use std::net::Ipv4Addr;

use bytesize::ByteSize;
use clap::{Args, value_parser};
use clast_codec::{LayoutKind, Profile};
use clast_planner::repair::RepairMode;
use humantime::Duration;
use toml::Table;

use crate::profile::parse_profile;
use crate::units::{parse_capacity, parse_duration};

/// An option that is absent keeps the value that an existing cluster has.
#[derive(Args, Default)]
pub struct UpOptions {
    /// Number of storage nodes [default: 60]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=10_000))]
    pub nodes: Option<u16>,
    /// Number of sites [default: 6]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=100))]
    pub sites: Option<u16>,
    /// Number of gateways [default: 2]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..=100))]
    pub gateways: Option<u16>,
    /// Address on which the gateways of a new cluster listen [default: 127.0.0.1]
    #[arg(long, value_name = "ADDRESS", conflicts_with = "https")]
    pub host: Option<Ipv4Addr>,
    /// S3 port of the first gateway; admin ports start 100 higher; 0 picks free ports [default: 9000]
    #[arg(long, value_parser = value_parser!(u16).range(..=65_000))]
    pub port: Option<u16>,
    /// default (48 nodes or more), small (9 or more), or SYMBOLS,GROUPS,GROUP_SIZE,TOLERANCE,CHUNK_SIZE
    #[arg(long, value_parser = parse_profile)]
    pub profile: Option<Profile>,
    /// Layout of a new cluster's volumes: grid or groups [default: grid, if the profile has one]
    #[arg(long)]
    pub layout: Option<LayoutKind>,
    /// Number of catalog shards [default: 2]
    #[arg(long, value_name = "COUNT")]
    pub catalog_shards: Option<u32>,
    /// Size of each gateway's data cache; 0 turns it off [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    pub cache_size: Option<ByteSize>,
    /// File bytes per volume [default: 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    pub volume_size: Option<ByteSize>,
    /// Limit on the volumes that each gateway fills at once [default: 32]
    #[arg(long, value_name = "COUNT")]
    pub max_active_volumes: Option<std::num::NonZeroUsize>,
    /// Time for which a node may be down before its slots are repaired [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub repair_delay: Option<Duration>,
    /// Time for which much of a site may be down before it is repaired from other sites [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub site_outage_delay: Option<Duration>,
    /// Duration of one audit pass over all stored fragments [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub scrub_interval: Option<Duration>,
    /// Time for which a metadata voter may be unreachable before it is replaced [default: 10s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub voter_replacement_delay: Option<Duration>,
    /// Time for which a gateway that cannot reach the metadata keeps honouring access keys [default: 15m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub access_cache_ttl: Option<Duration>,
    /// systematic or fresh [default: systematic]
    #[arg(long, value_name = "MODE")]
    pub repair_mode: Option<RepairMode>,
    /// Base URL of a server whose fdsnws-station service the gateways proxy
    #[arg(long, value_name = "URL")]
    pub station_url: Option<String>,
    /// Encrypt internal connections, as a cluster on several machines does
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub encrypt_loopback: Option<bool>,
    /// Serve both endpoints over HTTPS; cluster.json gives the CA file as `ca_bundle`
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub https: Option<bool>,
}

/// The configuration keys that all nodes, and all gateways, of a cluster share.
#[derive(Clone, PartialEq, serde::Deserialize, serde::Serialize)]
pub struct Settings {
    pub node: Table,
    pub gateway: Table,
    #[serde(default)]
    pub https: bool,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            https: false,
            node: toml::toml! {
                threads = 1
                voter_replacement_delay = "10s"
            },
            gateway: toml::toml! {
                cache_size = "256MiB"
                volume_size = "256MiB"
                repair_delay = "5s"
                site_outage_delay = "30s"
                scrub_interval = "10m"
            },
        }
    }
}

impl UpOptions {
    /// Returns `settings` with the options that are present applied.
    pub(super) fn override_settings(&self, mut settings: Settings) -> Settings {
        set_option(
            &mut settings.node,
            "encrypt_loopback",
            self.encrypt_loopback,
        );
        settings.https = self.https.unwrap_or(settings.https);
        set_option(
            &mut settings.node,
            "voter_replacement_delay",
            self.voter_replacement_delay,
        );
        let gateway = &mut settings.gateway;
        set_option(gateway, "encrypt_loopback", self.encrypt_loopback);
        set_option(gateway, "cache_size", self.cache_size.map(|size| size.0));
        set_option(gateway, "volume_size", self.volume_size.map(|size| size.0));
        set_option(gateway, "max_active_volumes", self.max_active_volumes);
        set_option(gateway, "repair_delay", self.repair_delay);
        set_option(gateway, "site_outage_delay", self.site_outage_delay);
        set_option(gateway, "scrub_interval", self.scrub_interval);
        set_option(gateway, "access_cache_ttl", self.access_cache_ttl);
        set_option(gateway, "repair_mode", self.repair_mode);
        set_option(gateway, "station_url", self.station_url.as_ref());
        settings
    }
}

fn set_option(table: &mut Table, key: &str, value: Option<impl ToString>) {
    table.extend(value.map(|value| (key.to_owned(), value.to_string().into())));
}
