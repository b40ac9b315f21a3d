//! The duration and traffic of the repair that follows a failure.

use std::fmt;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clast_client::Client;
use clast_gateway::status::StatusReport;
use serde::Serialize;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The change in a cluster's repair counters from a failure until no volume is degraded.
#[derive(Serialize)]
pub struct RepairSummary {
    /// Includes failure detection and the repair delay.
    elapsed_seconds: f64,
    slot_count: u64,
    chain_count: u64,
    /// Summed over the chains.
    helper_count: u64,
    restored_bytes: u64,
    transferred_bytes: u64,
    cross_site_bytes: u64,
}

/// Waits, without limit, until `failed_nodes` count as down and no volume is degraded.
pub async fn measure_repair(
    client: &Client,
    before: &StatusReport,
    failed_nodes: &[String],
    failure_time: Instant,
) -> RepairSummary {
    let after = loop {
        if let Ok(status) = client.get_report::<StatusReport>("status", &[]).await
            && status.degraded_volume_count == 0
            && !status
                .nodes
                .iter()
                .any(|node| node.is_up && failed_nodes.contains(&node.name))
        {
            break status.repair;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let before = &before.repair;
    RepairSummary {
        elapsed_seconds: failure_time.elapsed().as_secs_f64(),
        slot_count: after.fresh_slot_count + after.exact_slot_count
            - before.fresh_slot_count
            - before.exact_slot_count,
        chain_count: after.chain_count - before.chain_count,
        helper_count: after.helper_count - before.helper_count,
        restored_bytes: after.restored_bytes - before.restored_bytes,
        transferred_bytes: after.transferred_bytes - before.transferred_bytes,
        cross_site_bytes: after.cross_site_bytes - before.cross_site_bytes,
    }
}

impl fmt::Display for RepairSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_ratio =
            |numerator: u64, denominator: u64| numerator as f64 / denominator.max(1) as f64;
        writeln!(
            formatter,
            "Repair completed {:.1} s after the failure.",
            self.elapsed_seconds
        )?;
        writeln!(
            formatter,
            "  Slots recoded: {} ({}), from {:.1} helpers per chain.",
            self.slot_count,
            ByteSize(self.restored_bytes),
            get_ratio(self.helper_count, self.chain_count)
        )?;
        write!(
            formatter,
            "  Network bytes per byte restored: {:.2}, of which {:.2} between sites.",
            get_ratio(self.transferred_bytes, self.restored_bytes),
            get_ratio(self.cross_site_bytes, self.restored_bytes)
        )
    }
}
