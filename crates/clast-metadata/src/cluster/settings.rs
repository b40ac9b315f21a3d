//! Settings that an operator changes at run time for the whole cluster.

use std::ops::RangeInclusive;
use std::time::Duration;

use clast_codec::{Layout, LayoutKind, Profile};
use clast_planner::repair::RepairMode;
use clast_planner::stripe::MAX_NOMINAL_DEPTH;
use clast_raft::{ReadView, Transaction};
use clast_rpc::{ClusterParameters, FormatVersion, Identity};
use serde::{Deserialize, Serialize};

use super::changes::{Entity, record_change};
use super::schema::SETTINGS;
use super::volumes::find_layout;
use crate::Rejection;
use crate::error::{Outcome, ensure_argument};
use crate::request::{Command, Query};

/// The minimum keeps a mistyped rate, such as one without a unit, from stopping repair.
const RATE_RANGE: RangeInclusive<u64> = 64 << 10..=1 << 40;
/// The default rate of a node with few disks.
const DEFAULT_NODE_RATE: u64 = 256 << 20;
/// A quarter of a hard disk's rate. With 19 disks, that leaves client reads room on a link of 10 Gbit/s.
const DEFAULT_RATE_PER_DISK: u64 = 48 << 20;
const DURATION_RANGE: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_hours(3650 * 24);

const STRIPE_DEPTH_RANGE: RangeInclusive<usize> = 1..=MAX_NOMINAL_DEPTH;
/// Deeper stripes make the global recoveries of this layout too expensive.
const DEFAULT_GROUPS_STRIPE_DEPTH: usize = 8;
const DEFAULT_GRID_STRIPE_DEPTH: usize = 16;

const BACKFILL_RATE_RANGE: RangeInclusive<u64> = 1..=1_000_000_000;
const DEFAULT_BACKFILL_RATE: u64 = 5000;
/// About half of the one thread on which a replica applies commands.
const DEFAULT_TREE_BUILD_RATE: u64 = 3000;

/// The run-time settings of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterSettings {
    /// The most bytes per second that repair makes one node send, and receive. See [`Self::get_node_repair_rate`].
    pub node_repair_rate: u64,
    /// Whether an operator has set `node_repair_rate` to the value that it has by default.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_node_repair_rate_fixed: bool,
    /// The most bytes per second that repair sends from one site to another.
    pub site_repair_rate: u64,
    /// Whether slots move to balance a site and to reunite a group.
    pub rebalance: bool,
    /// The duration of one audit pass. `None` leaves it to each gateway's configuration.
    pub scrub_interval: Option<Duration>,
    /// How long a node that holds nothing is down before it leaves the node table.
    pub retirement_delay: Duration,
    /// `None` selects the default. See [`Self::get_max_stripe_depth`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_stripe_depth: Option<usize>,
    /// Whether the backfill of manifest copies is paused.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_backfill_paused: bool,
    /// `None` selects the default. See [`Self::get_backfill_rate`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backfill_rate: Option<u64>,
    /// `None` selects the default. See [`Self::get_tree_build_rate`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tree_build_rate: Option<u64>,
    /// `None` selects the layout that the cluster was created with. See [`Self::get_layout`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layout: Option<LayoutKind>,
    /// Compare-and-swap token; increases with every change.
    pub revision: u64,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            node_repair_rate: DEFAULT_NODE_RATE,
            is_node_repair_rate_fixed: false,
            site_repair_rate: 1 << 30,
            rebalance: true,
            scrub_interval: None,
            retirement_delay: Duration::from_hours(7 * 24),
            max_stripe_depth: None,
            is_backfill_paused: false,
            backfill_rate: None,
            tree_build_rate: None,
            layout: None,
            revision: 0,
        }
    }
}

impl ClusterSettings {
    /// Sets the rate of every node, or with `None` makes it follow each node's disks.
    pub fn set_node_repair_rate(&mut self, rate: Option<u64>) {
        self.node_repair_rate = rate.unwrap_or(DEFAULT_NODE_RATE);
        self.is_node_repair_rate_fixed = rate == Some(DEFAULT_NODE_RATE);
    }

    /// Returns the rate that each disk gives its node, unless an operator has set the nodes' rate.
    pub fn get_repair_rate_per_disk(&self) -> Option<u64> {
        (self.node_repair_rate == DEFAULT_NODE_RATE && !self.is_node_repair_rate_fixed)
            .then_some(DEFAULT_RATE_PER_DISK)
    }

    /// Returns the most bytes per second that repair makes a node with `disk_count` disks send, and receive.
    pub fn get_node_repair_rate(&self, disk_count: usize) -> u64 {
        let disk_rate = self.get_repair_rate_per_disk().unwrap_or(0);
        self.node_repair_rate.max(disk_rate * disk_count as u64)
    }

    /// Returns the layout of new volumes, where the nodes allow it.
    ///
    /// [`RepairMode::Fresh`] redraws every row, which would break the checks of cross groups.
    pub fn get_layout(&self, parameters: &ClusterParameters, repair_mode: RepairMode) -> Layout {
        let (profile, kind) = (
            parameters.profile,
            self.layout.unwrap_or(parameters.initial_layout),
        );
        (profile.get_layout(kind))
            .filter(|_| repair_mode == RepairMode::Systematic)
            .unwrap_or(profile.group_layout())
    }

    /// Returns the depth of new interleaved stripes. The last of a body may be twice as deep.
    pub fn get_max_stripe_depth(&self, layout: LayoutKind) -> usize {
        self.max_stripe_depth.unwrap_or(match layout {
            LayoutKind::Groups => DEFAULT_GROUPS_STRIPE_DEPTH,
            LayoutKind::Grid => DEFAULT_GRID_STRIPE_DEPTH,
        })
    }

    /// Returns the number of chunks below which a part of a multipart upload is staged.
    ///
    /// The grid's deeper default does not raise it, because that would save less than writing twice costs.
    pub fn get_staging_depth(&self) -> usize {
        self.get_max_stripe_depth(LayoutKind::Groups)
    }

    /// Returns the most keys per second that the backfill copies in the whole cluster.
    pub fn get_backfill_rate(&self) -> u64 {
        self.backfill_rate.unwrap_or(DEFAULT_BACKFILL_RATE)
    }

    /// Returns the most rows per second that a build of the availability trees indexes in each shard.
    pub fn get_tree_build_rate(&self) -> u64 {
        self.tree_build_rate.unwrap_or(DEFAULT_TREE_BUILD_RATE)
    }
}

pub(super) fn load_settings(view: &ReadView) -> Outcome<ClusterSettings> {
    Ok(SETTINGS.get(view, ())?.unwrap_or_default())
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSettings {}

impl Query for GetSettings {
    type Response = ClusterSettings;

    fn execute(self, view: &ReadView, _: &Identity) -> Outcome<ClusterSettings> {
        load_settings(view)
    }
}

/// Replaces the settings whose revision precedes that of `settings`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReplaceSettings {
    pub settings: ClusterSettings,
}

impl Command for ReplaceSettings {
    type Response = ();

    fn get_required_format(&self) -> FormatVersion {
        if self.settings.tree_build_rate.is_some() {
            return FormatVersion::TREE_BUILD_PROGRESS;
        }
        if self.settings.is_node_repair_rate_fixed {
            return FormatVersion::STREAM_ADMISSION;
        }
        if self.settings.layout.is_some() {
            return FormatVersion::GRID_LAYOUT;
        }
        if self.settings.is_backfill_paused || self.settings.backfill_rate.is_some() {
            return FormatVersion::SHARED_COPIES;
        }
        (self.settings.max_stripe_depth)
            .map_or(FormatVersion::V1, |_| FormatVersion::INTERLEAVED_STRIPES)
    }

    fn apply(self, transaction: &mut Transaction, profile: Profile) -> Outcome<()> {
        let settings = self.settings;
        for (name, rate) in [
            ("node_repair_rate", settings.node_repair_rate),
            ("site_repair_rate", settings.site_repair_rate),
        ] {
            ensure_argument!(
                RATE_RANGE.contains(&rate),
                "{name} is {rate} bytes per second, outside {RATE_RANGE:?}"
            );
        }
        for (name, duration) in [
            ("scrub_interval", settings.scrub_interval),
            ("retirement_delay", Some(settings.retirement_delay)),
        ] {
            ensure_argument!(
                duration.is_none_or(|duration| DURATION_RANGE.contains(&duration)),
                "{name} is {:?}, outside {DURATION_RANGE:?}",
                duration.unwrap_or_default()
            );
        }
        let layout = find_layout(profile, settings.layout.unwrap_or_default())?;
        let depth = settings.get_max_stripe_depth(layout.kind());
        ensure_argument!(
            STRIPE_DEPTH_RANGE.contains(&depth),
            "max_stripe_depth is {depth}, outside {STRIPE_DEPTH_RANGE:?}"
        );
        let rate = settings.get_backfill_rate();
        ensure_argument!(
            BACKFILL_RATE_RANGE.contains(&rate),
            "backfill_rate is {rate} keys per second, outside {BACKFILL_RATE_RANGE:?}"
        );
        ensure_argument!(
            settings.get_tree_build_rate() > 0,
            "tree_build_rate is 0 rows per second, expected at least 1"
        );
        let current = load_settings(transaction)?;
        if current == settings {
            return Ok(());
        }
        if current.revision + 1 != settings.revision {
            return Err(Rejection::Conflict.into());
        }
        SETTINGS.put(transaction, (), &settings)?;
        record_change(transaction, Entity::Settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_repair_rate_follows_the_disks_unless_it_is_set() {
        let mut settings = ClusterSettings::default();
        for (rate, expected_mebibytes) in [
            (Some(1 << 20), [1, 1]),
            (Some(256 << 20), [256, 256]),
            (None, [256, 912]),
        ] {
            settings.set_node_repair_rate(rate);
            let rates = [1, 19].map(|disk_count| settings.get_node_repair_rate(disk_count) >> 20);
            assert_eq!(rates, expected_mebibytes);
        }
        assert_eq!(settings, ClusterSettings::default());
    }
}
