//! `clast status`.

use std::io::{self, Write};

use bytesize::ByteSize;
use clast_gateway::status::StatusReport;

use crate::output::{Report, ReportArguments};

pub async fn show_status(arguments: ReportArguments) -> anyhow::Result<()> {
    arguments.show_report::<StatusReport>("status").await
}

impl Report for StatusReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        if !self.is_current {
            writeln!(
                output,
                "The metadata has no quorum. This is the last known state."
            )?;
        }
        match self
            .profile
            .tolerance()
            .checked_sub(self.max_unavailable_slot_count)
        {
            Some(margin) => writeln!(
                output,
                "Every volume is readable and survives {margin} more node losses.\n"
            )?,
            None => writeln!(
                output,
                "A volume has {} slots unavailable, which exceeds the certified tolerance.\n",
                self.max_unavailable_slot_count
            )?,
        }
        writeln!(
            output,
            "Nodes\t{} up, {} down, {} quarantined",
            self.nodes_up, self.nodes_down, self.nodes_quarantined
        )?;
        writeln!(
            output,
            "Volumes\t{}, of which {} degraded",
            self.volume_count, self.degraded_volume_count
        )?;
        let repair = &self.repair;
        writeln!(
            output,
            "Repair\t{} restored in {} fresh and {} exact slots; {} transferred, {} between sites",
            ByteSize(repair.restored_bytes),
            repair.fresh_slot_count,
            repair.exact_slot_count,
            ByteSize(repair.transferred_bytes),
            ByteSize(repair.cross_site_bytes)
        )?;
        for group in &self.raft_groups {
            writeln!(
                output,
                "Raft {}\t{} voters, leader {}",
                group.name,
                group.voters.len(),
                group.leader.as_deref().unwrap_or("unknown")
            )?;
        }
        Ok(())
    }
}
