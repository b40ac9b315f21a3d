//! `clast status`.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use clast_gateway::status::{RaftGroupReport, StatusReport, TrafficReport};
use clast_gateway::usage::SpaceReport;
use clast_metadata::TreeReport;
use clast_objects::BackfillReport;

use crate::output::{Report, ReportArguments, escape_controls};

const MAX_LISTED_VOLUME_COUNT: usize = 10;
const MAX_LISTED_DISK_COUNT: usize = 10;

pub async fn show_status(arguments: ReportArguments) -> anyhow::Result<()> {
    arguments.show_report::<StatusReport>("status").await
}

impl Report for StatusReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        write_verdict(self, output)?;
        if self.is_starting {
            return write_voters(self, output);
        }
        if !self.faulty_disks.is_empty() {
            let listed_disks = self.faulty_disks.iter().take(MAX_LISTED_DISK_COUNT);
            Vec::from_iter(listed_disks.cloned()).write_text(output)?;
            if self.faulty_disks.len() > MAX_LISTED_DISK_COUNT {
                let count = self.faulty_disks.len();
                writeln!(
                    output,
                    "{count} disks are faulty; `clast cluster disks` lists all."
                )?;
            }
            writeln!(output)?;
        }
        writeln!(
            output,
            "Nodes\t{} up, {} down, {} quarantined{}",
            self.nodes_up,
            self.nodes_down,
            self.nodes_quarantined,
            if self.is_current { "" } else { " (last known)" }
        )?;
        writeln!(
            output,
            "Volumes\t{}, of which {} degraded",
            self.volume_count, self.degraded_volume_count
        )?;
        if let count @ 1.. = self.scrub.undecodable_volume_count {
            writeln!(
                output,
                "Undecodable ranges\tin {count} of them, acknowledged in {}",
                self.scrub.acknowledged_volume_count
            )?;
        }
        if let Some(space) = &self.space {
            space.write_text(output)?;
        }
        if let Some(traffic) = &self.traffic {
            traffic.write_text(output)?;
        }
        write_moves(self, output)?;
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
        if self.durability.missing_bytes > 0 {
            write_progress(self, output)?;
        }
        if self.stuck_volume_count > 0 {
            writeln!(
                output,
                "Stuck volumes\t{}; `clast volume files ID` lists the files of one",
                self.stuck_volume_count
            )?;
        }
        for volume in self.stuck_volumes.iter().take(MAX_LISTED_VOLUME_COUNT) {
            writeln!(
                output,
                "  volume {}\t{}",
                volume.id,
                escape_controls(&volume.reason)
            )?;
        }
        writeln!(
            output,
            "Scrub\t{} volumes overdue, {} with damage that awaits repair",
            self.scrub.overdue_volume_count, self.damaged_volume_count
        )?;
        if let Some(backfill) = &self.backfill {
            backfill.write_text(output)?;
        }
        if let Some(trees) = &self.availability_trees {
            trees.write_text(output)?;
        }
        self.raft_groups
            .iter()
            .try_for_each(|group| group.write_text(output))
    }
}

impl Report for SpaceReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let [used, capacity, stored] =
            [self.used_bytes, self.capacity_bytes, self.stored_bytes].map(ByteSize);
        write!(
            output,
            "Space\t{used} of {capacity} used, {stored} by volumes"
        )?;
        match (self.growth_bytes_per_day, self.days_until_full) {
            (Some(growth), Some(day_count)) => {
                let growth = ByteSize(growth.unsigned_abs());
                writeln!(
                    output,
                    "; growing by {growth} a day, full in {day_count} days"
                )
            }
            (Some(_), None) => writeln!(output, "; not growing"),
            (None, _) => writeln!(output),
        }
    }
}

impl Report for TrafficReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        write!(
            output,
            "Traffic\t{}/s read in {:.1} requests/s, {}/s written",
            ByteSize(self.rates.read_byte_rate as u64),
            self.rates.read_rate,
            ByteSize(self.rates.written_byte_rate as u64)
        )?;
        if let (Some(median), Some(p99)) = (self.latency_p50_seconds, self.latency_p99_seconds) {
            let (median, p99) = (1e3 * median, 1e3 * p99);
            write!(
                output,
                "; first bytes after {median:.1} ms, p99 {p99:.1} ms"
            )?;
        }
        match self.missing_gateway_count {
            0 => writeln!(output),
            count => writeln!(output, "; {count} of the gateways did not report"),
        }
    }
}

impl Report for BackfillReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        if self.unfinished_shard_count == 0 {
            return Ok(());
        }
        write!(
            output,
            "Manifest backfill\t{} keys checked, {} copied",
            self.examined_key_count, self.copied_key_count
        )?;
        if let Some(count) = self.remaining_key_count {
            write!(output, ", about {count} left")?;
        }
        if self.is_paused {
            return writeln!(output, "; paused until `clast cluster set --backfill on`");
        }
        write!(output, "; {:.0} keys/s", self.keys_per_second)?;
        if let Some(duration) = self.remaining_seconds.map(Duration::from_secs) {
            write!(output, ", about {}", humantime::format_duration(duration))?;
        }
        writeln!(output)
    }
}

impl Report for TreeReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let Some(stored_file_count) = self.stored_file_count else {
            return Ok(());
        };
        writeln!(
            output,
            "Availability trees\tbeing built: {} of at most {stored_file_count} files indexed, {} of the shards unfinished",
            self.indexed_file_count, self.unfinished_shard_count
        )
    }
}

impl Report for RaftGroupReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let leader = self.leader.as_deref().unwrap_or("unknown");
        write!(
            output,
            "Raft {}\t{} voters, leader {leader}",
            self.name,
            self.voters.len()
        )?;
        if !self.unreachable_voters.is_empty() {
            write!(
                output,
                "; no answer from {}",
                escape_controls(&self.unreachable_voters.join(", "))
            )?;
        }
        if self.leader.is_none() {
            return writeln!(output);
        }
        if let Some(margin) = self.quorum_margin {
            write!(output, ", quorum margin {margin}")?;
        }
        writeln!(output)?;
        if let Some(error) = &self.query_error {
            writeln!(output, "  failing queries\t{}", escape_controls(error))?;
        }
        self.damaged_replicas.iter().try_for_each(|(node, cause)| {
            writeln!(
                output,
                "  damaged replica\t{node}: {}",
                escape_controls(cause)
            )
        })
    }
}

/// Writes a line for each drain, join and recent removal.
fn write_moves(report: &StatusReport, output: &mut dyn Write) -> io::Result<()> {
    let mut write_line = |label: &str, node: &str, text: &str| {
        let [node, text] = [node, text].map(escape_controls);
        writeln!(output, "{label} {node}\t{text}")
    };
    for drain in report.drains.iter().chain(&report.disk_drains) {
        match &drain.directory {
            None => write_line("Drain of", &drain.node, &drain.summary)?,
            Some(path) => write_line(
                "Drain on",
                &drain.node,
                &format!("{path}: {}", drain.summary),
            )?,
        }
    }
    for join in &report.joins {
        write_line("Join of", &join.node, &join.summary)?;
    }
    (report.removals.iter())
        .try_for_each(|removal| write_line("Removal of", &removal.node, &removal.summary))
}

fn write_progress(report: &StatusReport, output: &mut dyn Write) -> io::Result<()> {
    let progress = &report.repair.progress;
    let format_seconds = |seconds| humantime::format_duration(Duration::from_secs(seconds));
    // A gateway of the previous release reports no `remaining_bytes`.
    let remaining_bytes = report
        .durability
        .missing_bytes
        .saturating_sub(progress.in_flight_bytes);
    write!(output, "Left to restore\t{}", ByteSize(remaining_bytes))?;
    if let Some(seconds) = progress.remaining_seconds {
        write!(output, ", about {}", format_seconds(seconds))?;
    }
    if let Some(reason) = &progress.blocked_reason {
        write!(output, "; blocked: {}", escape_controls(reason))?;
    } else if let Some(seconds) = progress.next_start_seconds {
        let (size, duration) = (ByteSize(progress.waiting_bytes), format_seconds(seconds));
        write!(
            output,
            "; {size} of it waits, and the first slot is due in {duration}"
        )?;
    }
    writeln!(output)?;
    if let count @ 1.. = report.repair.active_transfer_count {
        let size = ByteSize(progress.in_flight_bytes);
        writeln!(
            output,
            "Slots in transfer\t{count}, with {size} already stored"
        )?;
    }
    Ok(())
}

/// Lists the only nodes that a starting gateway knows.
fn write_voters(report: &StatusReport, output: &mut dyn Write) -> io::Result<()> {
    report.nodes.iter().try_for_each(|node| {
        let mut groups = report.raft_groups.iter();
        let state = match groups.find_map(|group| group.damaged_replicas.get(&node.name)) {
            Some(cause) => cause,
            None if node.is_up => "answers",
            None => "does not answer",
        };
        let fields = [&node.name, &node.site, &node.address, state].map(escape_controls);
        writeln!(output, "{}", fields.join("\t"))
    })
}

fn write_verdict(report: &StatusReport, output: &mut dyn Write) -> io::Result<()> {
    let StatusReport {
        verdict, notices, ..
    } = report;
    let separator = if verdict.warnings.is_empty() {
        " "
    } else {
        "\n"
    };
    write!(output, "{}.{separator}", verdict.headline)?;
    for warning in &verdict.warnings {
        writeln!(output, "  ! {}", escape_controls(warning))?;
    }
    writeln!(output, "{}\n", escape_controls(&verdict.explanation))?;
    if !verdict.actions.is_empty() {
        writeln!(output, "What to do:")?;
        for (number, action) in (1..).zip(&verdict.actions) {
            writeln!(output, "  {number}. {}", escape_controls(action))?;
        }
        writeln!(output)?;
    } else if notices.is_empty() {
        writeln!(output, "What to do: nothing.\n")?;
    }
    notices
        .iter()
        .try_for_each(|notice| writeln!(output, "Notice: {}\n", escape_controls(&notice.message)))
}
