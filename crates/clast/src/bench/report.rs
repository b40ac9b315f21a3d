//! The output of `clast bench`.

use std::io::{self, Write};

use clast_load::{LatencyReport, LoadReport, OperationReport};
use serde::Serialize;

use super::outage::OutageReport;
use crate::output::{Report, escape_controls};

#[derive(Serialize)]
pub struct BenchReport {
    #[serde(flatten)]
    pub load: LoadReport,
    pub outage: Option<OutageReport>,
}

impl Report for BenchReport {
    fn write_text(&self, output: &mut dyn Write) -> io::Result<()> {
        let load = &self.load;
        for (label, operations) in [("Reads", &load.reads), ("Writes", &load.writes)] {
            if let Some(operations) = operations {
                write_operations(output, label, operations)?;
            }
        }
        let request_count = load
            .reads
            .as_ref()
            .or(load.writes.as_ref())
            .map_or(0, |operations| operations.success_count);
        let unit = if load.reads.is_some() {
            "read"
        } else {
            "write"
        };
        for (label, cpu_seconds) in [
            ("Server", load.server_cpu_seconds),
            ("Client", load.client_cpu_seconds),
        ] {
            if let Some(seconds) = cpu_seconds {
                writeln!(
                    output,
                    "{label} CPU\t{seconds:.1} s, {:.2} ms per {unit}",
                    seconds * 1e3 / request_count as f64
                )?;
            }
        }
        writeln!(output, "Cores\t{}", load.core_count)?;
        writeln!(output, "Wrong bytes\t{}", load.wrong_bytes)?;
        writeln!(output, "Lost files\t{}", load.lost_file_count)?;
        if let Some(outage) = &self.outage {
            write!(
                output,
                "Outage\t{} nodes killed and {} paused. ",
                outage.killed_nodes.len(),
                outage.paused_nodes.len()
            )?;
            match &outage.repair {
                Some(summary) => writeln!(output, "{summary}")?,
                None => writeln!(output, "Repair did not complete within the run.")?,
            }
        }
        Ok(())
    }
}

fn write_operations(
    output: &mut dyn Write,
    label: &str,
    report: &OperationReport,
) -> io::Result<()> {
    writeln!(
        output,
        "{label}\t{:.1}/s, {:.1} MB/s ({} succeeded and {} failed in {:.1} s)",
        report.requests_per_second,
        report.megabytes_per_second,
        report.success_count,
        report.failure_count,
        report.elapsed_seconds
    )?;
    writeln!(output, "  latency\t{}", format_latency(&report.latency))?;
    writeln!(
        output,
        "  worst 10 s\t{} (from {} s)",
        format_latency(&report.worst_window),
        report.worst_window_start_seconds
    )?;
    writeln!(
        output,
        "  started after\t{}",
        format_latency(&report.start_delay)
    )?;
    if let Some(latency) = &report.failure_latency {
        writeln!(output, "  failed after\t{}", format_latency(latency))?;
    }
    if let Some(error) = &report.first_error {
        writeln!(
            output,
            "  errors\t{:?}; first: {}",
            report.errors,
            escape_controls(error)
        )?;
    }
    Ok(())
}

fn format_latency(latency: &LatencyReport) -> String {
    [
        ("p50", latency.p50_ms),
        ("p90", latency.p90_ms),
        ("p99", latency.p99_ms),
        ("p99.9", latency.p999_ms),
        ("max", latency.max_ms),
    ]
    .map(|(label, value)| {
        value.map_or(format!("{label} failed"), |value| {
            format!("{label} {value:.1} ms")
        })
    })
    .join(", ")
}
