//! `clast cluster set`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clap::Args;
use clap::builder::BoolishValueParser;
use clast_maintenance::membership::{SettingsReport, SettingsUpdate};
use humantime::Duration;

use crate::output::{Report, ReportArguments};
use crate::units::parse_duration;

/// Bytes per second, or `None` for `auto`.
#[derive(Clone, Copy)]
struct NodeRate(Option<u64>);

#[derive(Args)]
pub struct SetArguments {
    /// Most repair traffic per second that one node sends, and receives, such as 100MiB; auto follows its disks
    #[arg(long, value_name = "SIZE|auto", value_parser = parse_node_rate)]
    node_repair_rate: Option<NodeRate>,
    /// Most repair traffic per second from one site to another
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    site_repair_rate: Option<u64>,
    /// Whether slots move to balance a site and to reunite a group
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    rebalance: Option<bool>,
    /// Duration of one audit pass over all stored fragments; overrides the gateways' option
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    scrub_interval: Option<Duration>,
    /// Time after which a node that is down and holds nothing leaves the node table
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    retirement_delay: Option<Duration>,
    /// Chunks that a stripe of a new file interleaves, from 1 to 32; more saves seeks, fewer saves CPU in an outage
    #[arg(long, value_name = "N")]
    max_stripe_depth: Option<usize>,
    /// Layout of new volumes: grid, which takes 4% more disk and carries more reads in an outage, or groups
    #[arg(long)]
    layout: Option<clast_codec::LayoutKind>,
    /// Whether gateways store manifest copies of the keys that lack one; off pauses that
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    backfill: Option<bool>,
    /// Most keys per second that the backfill copies in the whole cluster
    #[arg(long, value_name = "COUNT")]
    backfill_rate: Option<u64>,
    /// Most rows per second that a build of the availability trees indexes in each catalog shard
    #[arg(long, value_name = "COUNT")]
    tree_build_rate: Option<u64>,
    #[command(flatten)]
    report: ReportArguments,
}

impl SetArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let update = SettingsUpdate {
            node_repair_rate: self.node_repair_rate.and_then(|rate| rate.0),
            reset_node_repair_rate: matches!(self.node_repair_rate, Some(NodeRate(None))),
            site_repair_rate: self.site_repair_rate,
            rebalance: self.rebalance,
            scrub_interval_seconds: self.scrub_interval.map(|interval| interval.as_secs()),
            retirement_delay_seconds: self.retirement_delay.map(|delay| delay.as_secs()),
            max_stripe_depth: self.max_stripe_depth,
            layout: self.layout,
            backfill: self.backfill,
            backfill_rate: self.backfill_rate,
            tree_build_rate: self.tree_build_rate,
        };
        let client = self.report.connection.create_client()?;
        let report: SettingsReport = client.post_command("settings", &update).await?;
        self.report.output.print_report(&report)
    }
}

fn parse_rate(text: &str) -> Result<u64, String> {
    let size = text.strip_suffix("/s").unwrap_or(text);
    size.parse().map(|ByteSize(byte_count)| byte_count)
}

fn parse_node_rate(text: &str) -> Result<NodeRate, String> {
    let rate = (text != "auto").then(|| parse_rate(text));
    rate.transpose().map(NodeRate)
}

impl Report for SettingsReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let format_seconds = |seconds| Duration::from(std::time::Duration::from_secs(seconds));
        let disk_rate = (self.node_repair_rate_per_disk)
            .map(|rate| format!(", or {}/s per disk if that is more", ByteSize(rate)))
            .unwrap_or_default();
        writeln!(
            output,
            "node-repair-rate\t{}/s{disk_rate}\nsite-repair-rate\t{}/s\nrebalance\t{}\nscrub-interval\t{}\nretirement-delay\t{}\nmax-stripe-depth\t{}",
            ByteSize(self.node_repair_rate),
            ByteSize(self.site_repair_rate),
            if self.rebalance { "on" } else { "off" },
            format_seconds(self.scrub_interval_seconds),
            format_seconds(self.retirement_delay_seconds),
            self.max_stripe_depth,
        )?;
        writeln!(
            output,
            "backfill\t{}\nbackfill-rate\t{} keys/s\ntree-build-rate\t{} rows/s in each shard\nlayout\t{}",
            if self.backfill { "on" } else { "off" },
            self.backfill_rate,
            self.tree_build_rate,
            self.layout
        )
    }
}
