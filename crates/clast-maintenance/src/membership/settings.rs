//! The admin API's form of the cluster's run-time settings.

use std::time::Duration;

use clast_codec::LayoutKind;
use clast_metadata::{ClusterSettings, MetadataError, Rejection};
use clast_planner::layout_fit::check_layout_fit;
use clast_planner::repair::RepairMode;
use clast_rpc::FormatVersion;
use serde::{Deserialize, Serialize};

use super::MembershipCommands;
use crate::pacing::get_scrub_interval;

/// A change of the settings in [`SettingsReport`]. An absent field keeps its value.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettingsUpdate {
    /// The new rate per node.
    pub node_repair_rate: Option<u64>,
    /// Makes the rate of each node follow its disks again, unless `node_repair_rate` is present.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reset_node_repair_rate: bool,
    /// The new rate per pair of sites.
    pub site_repair_rate: Option<u64>,
    /// Turns rebalancing on or off.
    pub rebalance: Option<bool>,
    /// The new duration of one audit pass.
    pub scrub_interval_seconds: Option<u64>,
    /// The new delay before a dead node is retired.
    pub retirement_delay_seconds: Option<u64>,
    /// The new depth of stripes.
    pub max_stripe_depth: Option<usize>,
    /// The new layout of volumes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layout: Option<LayoutKind>,
    /// Resumes or pauses the backfill.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backfill: Option<bool>,
    /// The new rate of the backfill.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backfill_rate: Option<u64>,
    /// The new rate of a build of the availability trees.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tree_build_rate: Option<u64>,
}

/// The settings in effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsReport {
    /// The most bytes per second that repair makes one node send, and receive.
    pub node_repair_rate: u64,
    /// Unless `node_repair_rate` was set, a node has this rate for each disk if that is more.
    #[serde(default)]
    pub node_repair_rate_per_disk: Option<u64>,
    /// The most bytes per second that repair sends from one site to another.
    pub site_repair_rate: u64,
    /// Whether slots move to balance a site and to reunite a group.
    pub rebalance: bool,
    /// The duration of one audit pass over all stored data.
    pub scrub_interval_seconds: u64,
    /// How long a node that holds nothing is down before it leaves the node table.
    pub retirement_delay_seconds: u64,
    /// The number of chunks that a new stripe interleaves.
    pub max_stripe_depth: usize,
    /// The layout of new volumes, where the nodes allow it.
    #[serde(default)]
    pub layout: LayoutKind,
    /// Whether the backfill of manifest copies may run.
    #[serde(default)]
    pub backfill: bool,
    /// The most keys per second that it copies.
    #[serde(default)]
    pub backfill_rate: u64,
    /// The most rows per second that a build of the availability trees indexes in each shard.
    #[serde(default)]
    pub tree_build_rate: u64,
}

impl SettingsUpdate {
    fn apply_to(self, settings: &mut ClusterSettings, format: FormatVersion) {
        if self.node_repair_rate.is_some() || self.reset_node_repair_rate {
            settings.set_node_repair_rate(self.node_repair_rate);
            settings.is_node_repair_rate_fixed &= format >= FormatVersion::STREAM_ADMISSION;
        }
        let scrub_interval = self.scrub_interval_seconds.map(Duration::from_secs);
        let retirement_delay = self.retirement_delay_seconds.map(Duration::from_secs);
        *settings = ClusterSettings {
            site_repair_rate: self.site_repair_rate.unwrap_or(settings.site_repair_rate),
            rebalance: self.rebalance.unwrap_or(settings.rebalance),
            scrub_interval: scrub_interval.or(settings.scrub_interval),
            retirement_delay: retirement_delay.unwrap_or(settings.retirement_delay),
            max_stripe_depth: self.max_stripe_depth.or(settings.max_stripe_depth),
            layout: self.layout.or(settings.layout),
            is_backfill_paused: !self.backfill.unwrap_or(!settings.is_backfill_paused),
            backfill_rate: self.backfill_rate.or(settings.backfill_rate),
            tree_build_rate: self.tree_build_rate.or(settings.tree_build_rate),
            ..*settings
        };
    }
}

impl MembershipCommands {
    /// Fails if this gateway would open no volume with a grid. The state machine checks the profile.
    fn check_grid(&self) -> Result<(), MetadataError> {
        let reject =
            |reason| Rejection::InvalidArgument(format!("the layout cannot be grid: {reason}"));
        if self.repair_mode == RepairMode::Fresh {
            return Err(
                reject("repair_mode is fresh, which needs the layout groups".to_owned()).into(),
            );
        }
        if let Some(layout) = self.cluster.profile.get_layout(LayoutKind::Grid) {
            check_layout_fit(layout, self.cluster.get_view().topology())
                .map_err(|error| reject(error.to_string()))?;
        }
        Ok(())
    }

    /// Applies `update` for the whole cluster, and reports the resulting settings.
    pub async fn update_settings(
        &self,
        update: SettingsUpdate,
    ) -> Result<SettingsReport, MetadataError> {
        let cluster = &self.cluster;
        if update.layout == Some(LayoutKind::Grid) {
            self.check_grid()?;
        }
        let settings = cluster
            .metadata
            .update_settings(|settings| update.apply_to(settings, cluster.rpc.get_active_format()))
            .await?;
        cluster.refresh_view().await?;
        let layout = settings
            .get_layout(cluster.bundle.parameters(), self.repair_mode)
            .kind();
        Ok(SettingsReport {
            node_repair_rate: settings.node_repair_rate,
            node_repair_rate_per_disk: settings.get_repair_rate_per_disk(),
            site_repair_rate: settings.site_repair_rate,
            rebalance: settings.rebalance,
            scrub_interval_seconds: get_scrub_interval(cluster, self.default_scrub_interval)
                .as_secs(),
            retirement_delay_seconds: settings.retirement_delay.as_secs(),
            max_stripe_depth: settings.get_max_stripe_depth(layout),
            layout,
            backfill: !settings.is_backfill_paused,
            backfill_rate: settings.get_backfill_rate(),
            tree_build_rate: settings.get_tree_build_rate(),
        })
    }
}
